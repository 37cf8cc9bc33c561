//! Raft appends that have overtaken an earlier one.
//!
//! Short appends travel as datagrams, longer ones on a stream, and the longest in [pages](crate::host::paging). Raft would
//! reject those that come early, and the leader would start over. That costs several round trips, and a shard that
//! makes long entries faster than that would never commit again.
//!
//! So a follower keeps them for a round trip, or until the pages have come. To Raft that is only a delay in the network.

use std::collections::BTreeMap;

use super::raft_log::LogEnd;

/// Twice what a leader has in flight. More are dropped, as the network might have dropped them.
const MAX_KEPT: usize = 1024;

/// Each is filed under its leader's term, the index of the entry before its own, and its number of entries.
pub struct EarlyAppends<T>(BTreeMap<(LogEnd, usize), T>);

impl<T> Default for EarlyAppends<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T> EarlyAppends<T> {
    pub fn keep(&mut self, place: (LogEnd, usize), append: T) {
        if self.0.len() < MAX_KEPT {
            self.0.entry(place).or_insert(append);
        }
    }

    /// The first that need wait no longer. Those of an ended term never do, and keep no later one waiting.
    pub fn take_next(&mut self, term: u64, must_wait: impl Fn(&T) -> bool) -> Option<T> {
        // An emptied tree keeps its root, which is cold.
        if self.0.is_empty() {
            return None;
        }
        let first = self.0.first_entry()?;
        (first.key().0.term < term || !must_wait(first.get())).then(|| first.remove())
    }
}

#[test]
fn appends_come_out_in_the_order_of_the_log_and_none_passes_one_that_waits() {
    let mut early = EarlyAppends::default();
    for (term, index) in [(2, 9), (2, 5), (1, 7), (2, 7)] {
        early.keep((LogEnd { term, index }, 1), index);
    }
    let mut take =
        |waiting| std::iter::from_fn(|| early.take_next(2, |it| *it == waiting)).collect::<Vec<_>>();
    assert_eq!([take(7), take(0)], [[7, 5], [7, 9]]);
}
