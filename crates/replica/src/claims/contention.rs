//! Whether other regions use an object so much that a tentative entry would be withdrawn, or wait behind one that is.

use std::time::Duration;

/// It takes over ten uses a second, or a burst of eight.
const MILLIS_PER_USE: u64 = 100;
const THRESHOLD_MILLIS: u64 = 750;
const MAX_MILLIS: u64 = 2000;

/// A leaky bucket, as the uptime in milliseconds at which it will be empty.
#[derive(Clone, Copy, Default)]
pub struct Contention(u64);

impl Contention {
    /// Another region's edit or operation has come.
    pub fn note(&mut self, now: Duration) {
        let now = now.as_millis() as u64;
        self.0 = (self.0.max(now) + MILLIS_PER_USE).min(now + MAX_MILLIS);
    }

    pub fn exists(self, now: Duration) -> bool {
        self.0 > now.as_millis() as u64 + THRESHOLD_MILLIS
    }
}

#[test]
fn it_takes_over_ten_uses_a_second_and_ends_soon_after_them() {
    for (every, exists) in [(110, false), (80, true)] {
        let mut contention = Contention::default();
        (0..=100).for_each(|nth| contention.note(Duration::from_millis(nth * every)));
        assert_eq!(
            [0, 1300].map(|later| contention.exists(Duration::from_millis(100 * every + later))),
            [exists, false]
        );
    }
}
