//! How many moves may begin. A seat that changes hands delays its shard's claims for a moment, so while the
//! cluster is in use, few enough do so that the slowest 1% of claims do not notice. An idle one need not wait.

use std::time::Duration;

/// A cluster counts as in use for this long after an edit has passed through the steward.
const IN_USE_FOR: Duration = Duration::from_secs(10);
/// What is not used within this time lapses, so that moves never come in a burst.
const SAVED_UP_FOR: Duration = Duration::from_millis(1500);

/// Times are uptimes.
pub struct Pace {
    moves_per_s: u32,
    /// The allowance has been used up to this time.
    used_until: Duration,
    edits: u64,
    in_use_until: Duration,
}

impl Pace {
    pub fn new(moves_per_s: u32) -> Self {
        Self { moves_per_s, used_until: Duration::ZERO, edits: 0, in_use_until: Duration::ZERO }
    }

    /// Runs `begin` with an allowance, and charges what it takes. `edits` is how many this node has seen so far.
    pub fn allow<T>(&mut self, now: Duration, edits: u64, begin: impl FnOnce(&mut usize) -> T) -> T {
        if std::mem::replace(&mut self.edits, edits) != edits {
            self.in_use_until = now + IN_USE_FOR;
        }
        if now >= self.in_use_until {
            return begin(&mut { usize::MAX });
        }
        self.used_until = self.used_until.max(now.saturating_sub(SAVED_UP_FOR));
        let allowed = (now.saturating_sub(self.used_until) * self.moves_per_s).as_secs() as usize;
        let mut left = allowed;
        let result = begin(&mut left);
        self.used_until += Duration::from_secs((allowed - left) as u64) / self.moves_per_s;
        result
    }
}

#[test]
fn moves_are_paced_only_while_edits_come() {
    let mut pace = Pace::new(10);
    let mut take_all =
        |tenths: u64, edits| pace.allow(Duration::from_millis(100 * tenths), edits, std::mem::take);
    assert_eq!(take_all(100, 0), usize::MAX);
    assert_eq!(take_all(101, 1), 15);
    assert_eq!((102..=201).map(|tenths| take_all(tenths, tenths)).sum::<usize>(), 100);
    assert_eq!(take_all(301, 201), usize::MAX);
}
