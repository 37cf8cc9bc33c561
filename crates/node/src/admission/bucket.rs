//! A token bucket in one atomic number (the generic cell rate algorithm), so that threads share it without a lock.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// It may go into debt: some costs are known only afterwards, and one request may cost more than a whole burst.
/// Times are uptimes.
pub struct Bucket {
    per_second: u64,
    burst: Duration,
    /// When all that was charged will have been earned back, in nanoseconds.
    full_at: AtomicU64,
}

impl Bucket {
    /// It starts full, with what it earns in `burst`.
    pub const fn new(per_second: u64, burst: Duration) -> Self {
        Self { per_second, burst, full_at: AtomicU64::new(0) }
    }

    pub fn charge(&self, units: u64, now: Duration) {
        let nanos = units.saturating_mul(1_000_000_000) / self.per_second;
        self.full_at.fetch_max(now.as_nanos() as u64, Relaxed);
        self.full_at.fetch_add(nanos, Relaxed);
    }

    /// How long until it is out of debt.
    pub fn debt(&self, now: Duration) -> Duration {
        Duration::from_nanos(self.full_at.load(Relaxed)).saturating_sub(now + self.burst)
    }

    /// Charges nothing if it is in debt, so that asking in vain does not put off the recovery.
    pub fn try_charge(&self, units: u64, now: Duration) -> bool {
        let is_solvent = self.debt(now).is_zero();
        if is_solvent {
            self.charge(units, now);
        }
        is_solvent
    }

    pub fn is_full(&self, now: Duration) -> bool {
        Duration::from_nanos(self.full_at.load(Relaxed)) <= now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn it_gives_one_burst_and_then_its_rate_however_often_it_is_asked() {
        let bucket = Bucket::new(100, 2 * SECOND);
        let granted = |now| (0..10_000).filter(|_| bucket.try_charge(1, now)).count();
        assert_eq!([50, 51, 52, 500].map(|seconds| granted(seconds * SECOND)), [201, 100, 100, 201]);
    }

    #[test]
    fn a_cost_beyond_the_burst_is_let_in_and_paid_off() {
        let bucket = Bucket::new(100, SECOND);
        assert!(bucket.try_charge(1000, SECOND));
        assert_eq!(bucket.debt(SECOND), 9 * SECOND);
        assert!(!bucket.try_charge(1, 9 * SECOND) && !bucket.is_full(10 * SECOND));
        assert!(bucket.is_full(11 * SECOND));
    }
}
