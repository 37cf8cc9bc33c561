//! When a worker's loop turns.
//!
//! A turn has fixed costs: a wake-up, a log batch, a frame to each peer, a write to each client. Under load a
//! worker therefore rests until the next millisecond, and lets its inputs gather. All workers rest until the
//! same instant, so their batches share a sync. A rest that gathers next to nothing has only made somebody wait,
//! so after one of those the worker goes back to turning for every input, and tries resting again later.

use std::time::Duration;

const BEAT_MICROS: u64 = 1000;
/// How many deliveries a rest must gather to be worth it.
const WORTHWHILE: usize = 2;
const TURNS_BETWEEN_TRIES: u32 = 16;

#[derive(Default)]
pub struct Pace {
    rested: bool,
    eager_turns: u32,
}

impl Pace {
    /// How long to rest after a turn that took in this many deliveries. Times are uptimes.
    pub fn rest(&mut self, deliveries: usize, began: Duration, now: Duration) -> Duration {
        if std::mem::take(&mut self.rested) && deliveries < WORTHWHILE {
            self.eager_turns = TURNS_BETWEEN_TRIES;
        }
        if self.eager_turns > 0 {
            self.eager_turns -= 1;
            return Duration::ZERO;
        }
        self.rested = true;
        let next_beat = (began.as_micros() as u64 / BEAT_MICROS + 1) * BEAT_MICROS;
        Duration::from_micros(next_beat).saturating_sub(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rests(deliveries: usize) -> usize {
        let (mut pace, now) = (Pace::default(), Duration::from_micros(5_200));
        (0..100).filter(|_| pace.rest(deliveries, now, now) == Duration::from_micros(800)).count()
    }

    #[test]
    fn a_crowd_is_served_on_the_beat_and_a_lone_client_at_once() {
        assert_eq!(rests(5), 100);
        assert!(rests(1) < 10);
    }
}
