//! How many applied Raft entries are kept for a seat that is catching up.
//!
//! It will need those that follow the index which it is copying. If they are gone by then it must catch up again, and
//! with any fixed number some shard is busy enough, or some copy slow enough, for that to go on for ever. But a first
//! copy may take hours, and the next has only what changed meanwhile. So each gets twice what the last one needed.

#[derive(Clone, Copy, Default)]
pub struct LogAllowance {
    /// The index that the seat was last known to be copying.
    target: Option<u64>,
    entries: u64,
}

impl LogAllowance {
    /// The index after which to keep the log, if the seat is copying anything. At `least` so many entries are allowed.
    pub fn keep_after(&mut self, target: Option<u64>, applied: u64, least: u64) -> Option<u64> {
        self.entries = match (std::mem::replace(&mut self.target, target), target) {
            (Some(last), Some(next)) if last < next => applied.saturating_sub(last).saturating_mul(2),
            (Some(_), Some(_)) => self.entries,
            _ => 0,
        };
        Some(target?.max(applied.saturating_sub(self.entries.max(least))))
    }
}

/// The most that one shard may keep, so that all fit in `budget` and only the largest lose any. `None` if they fit.
pub fn fair_share(mut sizes: Vec<usize>, mut budget: usize) -> Option<usize> {
    sizes.sort_unstable();
    for (size, others) in sizes.iter().zip((1..=sizes.len()).rev()) {
        if *size > budget / others {
            return Some(budget / others);
        }
        budget -= size;
    }
    None
}

#[test]
fn only_the_largest_logs_are_cut_and_all_then_fit() {
    let share = |budget| fair_share(vec![50, 0, 10, 100], budget);
    assert_eq!([160, 159, 110, 70, 0].map(share), [None, Some(99), Some(50), Some(30), Some(0)]);
}

#[test]
fn a_copy_that_outlasted_the_log_is_followed_by_one_that_may_take_twice_as_long() {
    let mut allowance = LogAllowance::default();
    let mut keep_after = |target, applied| allowance.keep_after(target, applied, 10);
    assert_eq!([keep_after(Some(100), 105), keep_after(Some(100), 200)], [Some(100), Some(190)]);
    assert_eq!(
        [200, 400, 450].map(|applied| keep_after(Some(200), applied)),
        [Some(200), Some(200), Some(250)]
    );
    assert_eq!([keep_after(None, 500), keep_after(Some(500), 600)], [None, Some(590)]);
}
