//! What the last edit has cost, beyond what any edit of as many parts does.
//!
//! Most edits cost what their size suggests. But one may name a thousand batches, or move all the rows of a long item,
//! and no price that is fixed before it is merged can foresee that. So the work is counted, in steps of about 100 ns.

use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::Relaxed;

/// What each of these takes.
pub(super) const ROW_READ: usize = 1;
pub(super) const ROW_COUNTED: usize = 8;
pub(super) const NAME_FOLLOWED: usize = 1;
/// It is looked up, stored, and filed in a tally.
pub(super) const NAME_TAKEN: usize = 8;
/// Enough for a part of a full batch in a long item.
const FREE_FOR_A_PART: usize = 400;
const STEPS_A_MICROSECOND: u32 = 10;

/// Below zero while the edit is within what is free. It is atomic only so that threads may share an object that none edits.
#[derive(Debug, Default)]
pub(super) struct Work(AtomicI32);

impl Clone for Work {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl Work {
    pub fn begin(&self, parts: usize) {
        self.0.store(-steps(parts * FREE_FOR_A_PART), Relaxed);
    }

    #[inline]
    pub fn add(&self, count: usize) {
        self.0.store(self.0.load(Relaxed).saturating_add(steps(count)), Relaxed);
    }

    pub fn excess_micros(&self) -> u32 {
        self.0.load(Relaxed).max(0).unsigned_abs() / STEPS_A_MICROSECOND
    }
}

#[inline]
fn steps(count: usize) -> i32 {
    i32::try_from(count).unwrap_or(i32::MAX)
}
