//! Long edits are taken only as fast as the process has memory to spare.
//!
//! Each byte of one is soon many: in its list, which keeps overwritten text for a minute, in the log, in frames and in a
//! checkpoint. Each of those has a bound, but they do not all fit at once, and none sees what the allocator holds back.
//! So this goes by the one figure that covers them all, the resident memory.

use std::time::Duration;

use parking_lot::Mutex;

const REVIEW_EVERY: Duration = Duration::from_millis(100);
/// A byte that is taken may need so many by the time that the figure shows it.
const GROWTH: usize = 16;
/// Edits get a part of the budget each second however full the node is, since what fills it may never leave.
const SECONDS_FOR_BUDGET: usize = 2048;
/// A node needs about that much before it has any list.
const MIN_BUDGET_BYTES: usize = 256 << 20;

pub struct Headroom {
    budget: usize,
    allowance: Mutex<Allowance>,
}

struct Allowance {
    /// One edit may take it below zero.
    bytes: f64,
    reviewed: Duration,
}

impl Headroom {
    pub fn new(budget_bytes: usize) -> Self {
        let allowance = Allowance { bytes: f64::INFINITY, reviewed: Duration::ZERO };
        Self { budget: budget_bytes.max(MIN_BUDGET_BYTES), allowance: Mutex::new(allowance) }
    }

    /// `now` is an uptime.
    pub fn is_due(&self, now: Duration) -> bool {
        now >= self.allowance.lock().reviewed + REVIEW_EVERY
    }

    pub fn review(&self, resident_bytes: usize, now: Duration) {
        let allowance = &mut *self.allowance.lock();
        let elapsed = now.saturating_sub(std::mem::replace(&mut allowance.reviewed, now));
        let spare = (self.budget / 4 * 3).saturating_sub(resident_bytes);
        let per_second = (spare / GROWTH).max(self.budget / SECONDS_FOR_BUDGET) as f64;
        allowance.bytes = if resident_bytes < self.budget / 2 {
            (spare / GROWTH) as f64
        } else {
            (allowance.bytes + per_second * elapsed.as_secs_f64()).min(per_second)
        };
    }

    pub fn try_take(&self, bytes: usize) -> bool {
        let mut allowance = self.allowance.lock();
        let has_some = allowance.bytes > 0.0;
        if has_some {
            allowance.bytes -= bytes as f64;
        }
        has_some
    }
}

#[test]
fn long_edits_slow_down_as_memory_fills_and_never_stop() {
    let mib_in_a_minute = |resident_mib: usize| {
        let headroom = Headroom::new(1024 << 20);
        let take_all = |tenth: u64| {
            headroom.review(resident_mib << 20, Duration::from_millis(100 * tenth));
            std::iter::from_fn(|| headroom.try_take(1 << 20).then_some(())).count()
        };
        (0..600).map(take_all).sum::<usize>()
    };
    let [empty, fuller, full, over] = [100, 608, 768, 2000].map(mib_in_a_minute);
    assert!(empty > 20_000 && (590..620).contains(&fuller), "{empty}, {fuller}");
    assert!((29..32).contains(&full) && over == full, "{full}, {over}");
}
