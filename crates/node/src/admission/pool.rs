//! Something of which a node has a fixed amount, and each holder's share of it.
//!
//! A holder may have a multiple of what is still *free*, as a switch shares its buffers (Choudhury and Hahne's dynamic
//! thresholds). So the heaviest is refused first, shares shrink as holders come, and the pool never quite runs out
//! for one that holds nothing.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// A count that threads change without a lock. Two may both take the last of a share, which the pool's slack allows.
#[derive(Default)]
pub struct Level(AtomicUsize);

impl Level {
    pub fn get(&self) -> usize {
        self.0.load(Relaxed)
    }

    pub fn raise(&self, by: usize) {
        self.0.fetch_add(by, Relaxed);
    }

    pub fn lower(&self, by: usize) {
        self.0.fetch_sub(by, Relaxed);
    }
}

/// In sixteenths of what is free.
#[derive(Clone, Copy)]
pub struct Share(usize);

impl Share {
    /// Alone in the pool, such a holder gets this much of it.
    pub const FIFTH: Self = Self(4);
    pub const THIRD: Self = Self(8);
    pub const THREE_QUARTERS: Self = Self(3 * 16);
    pub const SEVEN_EIGHTHS: Self = Self(7 * 16);

    /// For what stays long. A holder that filled its share with watches would have no room for their answers.
    pub fn lasting(self) -> Self {
        Self(self.0 * 3 / 4)
    }
}

pub struct Pool {
    capacity: usize,
    pub(super) used: Level,
}

impl Pool {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, used: Level::default() }
    }

    pub fn capacity(&self) -> usize {
        self.capacity
    }

    /// Whether a holder that has `held` may take more.
    pub fn allows(&self, held: usize, share: Share) -> bool {
        self.allows_ignoring(0, held, share)
    }

    /// The same, as if `ignored` of what is used were free.
    pub fn allows_ignoring(&self, ignored: usize, held: usize, share: Share) -> bool {
        let free = (self.capacity + ignored).saturating_sub(self.used.get());
        held.saturating_mul(16) < free.saturating_mul(share.0)
    }

    /// Then it is not one holder's doing that its share is small.
    pub fn is_nearly_full(&self) -> bool {
        self.used.get() > self.capacity - self.capacity / 6
    }
}

#[test]
fn greedy_holders_get_ever_less_and_leave_room_for_a_newcomer() {
    let pool = Pool::new(10_000);
    let fill = |share| (0..).take_while(|held| pool.allows(*held, share)).map(|_| pool.used.raise(1)).count();
    let taken = [Share::FIFTH, Share::FIFTH, Share::SEVEN_EIGHTHS, Share::FIFTH].map(fill);
    assert_eq!(taken, [2000, 1600, 5600, 160]);
    assert!(pool.allows(0, Share::FIFTH) && pool.is_nearly_full());
}
