//! In a lasting overload, the door turns the excess away unread.
//!
//! By the time that a worker refuses a request, it has been decoded, its token opened and its list looked up, which
//! is a good part of what serving it would cost. So each worker says what share of the requests it can take, lowers
//! that while it has to refuse some, and raises it while it does not. The door cannot tell whose a request is
//! without reading it, so it goes by the worker that can take the most.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

const REVIEW_EVERY: Duration = Duration::from_millis(20);
/// A worker that gets no requests reviews nothing, so its word must lapse.
const HOLDS_FOR: Duration = Duration::from_millis(500);
const LEAST_SHARE: f64 = 1.0 / 64.0;
/// Both are gentle, since a change shows only after the queue's wait, which is several reviews.
const FALL: f64 = 0.12;
const RISE: f64 = 0.02;
const RISE_WHEN_IDLE: f64 = 0.06;

/// What one worker has told the door.
#[derive(Default)]
pub struct Turnstile {
    share_bits: AtomicU64,
    until_micros: AtomicU64,
}

impl Turnstile {
    /// The share of the requests to let in. Times are uptimes.
    pub fn share(&self, now: Duration) -> f64 {
        let has_lapsed = now.as_micros() as u64 >= self.until_micros.load(Relaxed);
        if has_lapsed { 1.0 } else { f64::from_bits(self.share_bits.load(Relaxed)) }
    }
}

/// A worker's count of its requests since it last reviewed its share.
#[derive(Default)]
pub struct Review {
    began: Duration,
    seen: u32,
    late: u32,
    refused: u32,
}

impl Review {
    pub fn count(&mut self, is_late: bool, is_refused: bool) {
        self.seen += 1;
        self.late += u32::from(is_late);
        self.refused += u32::from(is_refused);
    }

    pub fn hold_if_due(&mut self, turnstile: &Turnstile, now: Duration) {
        if now < self.began + REVIEW_EVERY {
            return;
        }
        let factor = match self {
            Self { late: 0, .. } => 1.0 + RISE_WHEN_IDLE,
            Self { refused: 0, .. } => 1.0 + RISE,
            _ => 1.0 - FALL * f64::from(self.refused) / f64::from(self.seen),
        };
        let share = (turnstile.share(now) * factor).clamp(LEAST_SHARE, 1.0);
        turnstile.share_bits.store(share.to_bits(), Relaxed);
        turnstile.until_micros.store((now + HOLDS_FOR).as_micros() as u64, Relaxed);
        *self = Self { began: now, ..Self::default() };
    }
}

#[test]
fn the_share_settles_near_what_a_worker_can_take_and_is_whole_soon_after() {
    let (turnstile, mut review, mut now) = (Turnstile::default(), Review::default(), Duration::ZERO);
    let mut run = |reviews: u32, offered: f64| {
        for _ in 0..reviews {
            now += REVIEW_EVERY;
            let let_in = (offered * turnstile.share(now)) as u32;
            (0..let_in).for_each(|number| review.count(let_in > 1000, number >= 1000));
            review.hold_if_due(&turnstile, now);
        }
        turnstile.share(now)
    };
    assert!((0.3..0.4).contains(&run(100, 3000.0)));
    assert_eq!(run(50, 500.0), 1.0);
}
