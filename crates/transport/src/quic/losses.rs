//! How many copies of each datagram a link needs, by the packets that it has lately lost.
//!
//! A claim waits for about ten datagrams, and fewer than one claim in a hundred may miss any.

use std::time::{Duration, Instant};

/// For how long after a loss datagrams are repeated.
const LOSSY_FOR: Duration = Duration::from_secs(10);
/// From this share on, two copies are both lost too often.
const HEAVY_LOSS: f64 = 0.025;
/// A sample ends with either.
const SAMPLE_PACKETS: u64 = 600;
const SAMPLE_LOSSES: u64 = 20;

#[derive(Default)]
pub(super) struct Losses {
    last: Option<Instant>,
    sent: u64,
    lost: u64,
    is_heavy: bool,
}

impl Losses {
    pub fn note(&mut self, now: Instant, sent: u64, lost: u64) {
        self.last = if lost > 0 { Some(now) } else { self.last };
        (self.sent, self.lost) = (self.sent + sent, self.lost + lost);
        if self.sent >= SAMPLE_PACKETS || self.lost >= SAMPLE_LOSSES {
            self.is_heavy = self.lost as f64 >= HEAVY_LOSS * self.sent as f64;
            (self.sent, self.lost) = (0, 0);
        }
    }

    pub fn copies(&self, now: Instant) -> u8 {
        match self.last {
            Some(last) if now < last + LOSSY_FOR => 2 + u8::from(self.is_heavy),
            _ => 1,
        }
    }
}

#[test]
fn the_copies_follow_the_loss_up_and_down() {
    let (mut losses, mut now) = (Losses::default(), Instant::now());
    let copies = [u64::MAX, 100, 20, 100, u64::MAX].map(|one_in| {
        for packet in 1..=12_000 {
            now += Duration::from_millis(1);
            losses.note(now, 1, u64::from(packet % one_in == 0));
        }
        losses.copies(now)
    });
    assert_eq!(copies, [1, 2, 3, 2, 1]);
}
