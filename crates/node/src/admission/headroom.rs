//! Long edits are taken only as fast as the process has memory to spare.
//!
//! Each byte of one is soon many: in its list, which keeps overwritten text for a minute, in the log, in frames and in a
//! checkpoint. Each of those has a bound, but they do not all fit at once, and none sees what the allocator holds back.
//! So this goes by the one figure that covers them all, the resident memory.

use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;

use super::HouseholdId;

const REVIEW_EVERY: Duration = Duration::from_millis(100);
/// A byte that is taken may need so many by the time that the figure shows it.
const GROWTH: usize = 16;
/// In each such period, each sender gets a part of the budget however full the node is. Others may have filled it.
const PERIOD: Duration = Duration::from_secs(4);
const PARTS: usize = 512;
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
    taken_in_period: HashMap<HouseholdId, usize>,
}

impl Headroom {
    pub fn new(budget_bytes: usize) -> Self {
        let allowance =
            Allowance { bytes: f64::INFINITY, reviewed: Duration::ZERO, taken_in_period: HashMap::default() };
        Self { budget: budget_bytes.max(MIN_BUDGET_BYTES), allowance: Mutex::new(allowance) }
    }

    /// `now` is an uptime.
    pub fn is_due(&self, now: Duration) -> bool {
        now >= self.allowance.lock().reviewed + REVIEW_EVERY
    }

    pub fn review(&self, resident_bytes: usize, now: Duration) {
        let allowance = &mut *self.allowance.lock();
        if now.as_secs() / PERIOD.as_secs() > allowance.reviewed.as_secs() / PERIOD.as_secs() {
            allowance.taken_in_period = HashMap::default();
        }
        let elapsed = now.saturating_sub(std::mem::replace(&mut allowance.reviewed, now));
        let spare = (self.budget / 4 * 3).saturating_sub(resident_bytes);
        let per_second = (spare / GROWTH) as f64;
        allowance.bytes = if resident_bytes < self.budget / 2 {
            per_second
        } else {
            (allowance.bytes + per_second * elapsed.as_secs_f64()).min(per_second)
        };
    }

    pub fn try_take(&self, sender: HouseholdId, bytes: usize) -> bool {
        let mut allowance = self.allowance.lock();
        let taken = allowance.taken_in_period.entry(sender).or_default();
        if *taken < self.budget / PARTS {
            *taken += bytes;
            return true;
        }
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
            std::iter::from_fn(|| headroom.try_take(HouseholdId::UNLIMITED, 1 << 20).then_some(())).count()
        };
        (0..600).map(take_all).sum::<usize>()
    };
    let [empty, fuller, full, over] = [100, 608, 768, 2000].map(mib_in_a_minute);
    assert!(empty > 20_000 && (620..650).contains(&fuller), "{empty}, {fuller}");
    assert!((29..32).contains(&full) && over == full, "{full}, {over}");
}
