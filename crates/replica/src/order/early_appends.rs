//! Raft appends that have overtaken a longer one.
//!
//! A long append travels in [pages](crate::host::paging), and the short ones that its leader sends next arrive before
//! it. Raft would reject those, and the leader would start over from the long one. Every long entry would then cost
//! several round trips, and a shard that makes them faster than that would never commit again.
//!
//! So a follower keeps them until the pages have come. To Raft that is only a delay in the network.

use std::collections::BTreeMap;

use super::raft_log::LogEnd;

/// Twice what a leader has in flight. More are dropped, as the network might have dropped them.
const MAX_KEPT: usize = 1024;

/// Each is filed under its leader's term, and the index of the entry before its own.
pub struct EarlyAppends<T>(BTreeMap<LogEnd, T>);

impl<T> Default for EarlyAppends<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T> EarlyAppends<T> {
    pub fn keep(&mut self, place: LogEnd, append: T) {
        if self.0.len() < MAX_KEPT {
            self.0.insert(place, append);
        }
    }

    /// The first that need wait no longer. Those of an ended term never do, and keep no later one waiting.
    pub fn take_next(&mut self, term: u64, must_wait: impl Fn(&T) -> bool) -> Option<T> {
        let first = self.0.first_entry()?;
        (first.key().term < term || !must_wait(first.get())).then(|| first.remove())
    }
}

#[test]
fn appends_come_out_in_the_order_of_the_log_and_none_passes_one_that_waits() {
    let mut early = EarlyAppends::default();
    for (term, index) in [(2, 9), (2, 5), (1, 7), (2, 7)] {
        early.keep(LogEnd { term, index }, index);
    }
    let mut take =
        |waiting| std::iter::from_fn(|| early.take_next(2, |it| *it == waiting)).collect::<Vec<_>>();
    assert_eq!([take(7), take(0)], [[7, 5], [7, 9]]);
}
