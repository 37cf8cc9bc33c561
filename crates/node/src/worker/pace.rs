//! When a node's threads wake.
//!
//! A wake-up, a frame and a sync each cost as much as dozens of requests, whatever they carry. Under load a
//! worker therefore turns only on the beat, and lets its inputs gather. All workers share the beat, so their
//! batches share a sync, and the threads that read peers' sockets nap until just before it. A rest that gathers next to
//! nothing has only made somebody wait, so after one of those the worker goes back to turning for every input,
//! and tries resting again later.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use super::uptime;

const BEAT_MICROS: u64 = 2000;
/// How long before the beat the sockets are read.
const LEAD: Duration = Duration::from_micros(250);
/// How many deliveries a rest must gather to be worth it.
const WORTHWHILE: usize = 3;
const TURNS_BETWEEN_TRIES: u32 = 16;

fn beat_after(time: Duration) -> Duration {
    Duration::from_micros((time.as_micros() as u64 / BEAT_MICROS + 1) * BEAT_MICROS)
}

#[derive(Default)]
pub struct Pace {
    rested: bool,
    eager_turns: u32,
}

impl Pace {
    /// Until when to rest after a turn that began at `began` and took in this many deliveries.
    pub fn rest_until(&mut self, deliveries: usize, began: Duration, crowd: &Crowd) -> Option<Duration> {
        if std::mem::take(&mut self.rested) {
            if deliveries < WORTHWHILE {
                self.eager_turns = TURNS_BETWEEN_TRIES;
            } else {
                crowd.until_micros.store(beat_after(began).as_micros() as u64, Relaxed);
            }
        }
        if self.eager_turns > 0 {
            self.eager_turns -= 1;
            return None;
        }
        self.rested = true;
        Some(beat_after(began))
    }
}

/// Whether the workers are on the beat.
#[derive(Default)]
pub struct Crowd {
    until_micros: AtomicU64,
}

impl Crowd {
    /// For a thread that is about to wait for its sockets: nothing that it read before the next beat
    /// would be looked at, so it may as well read it all at once.
    pub fn nap(&self) {
        let (beat, now) = (Duration::from_micros(self.until_micros.load(Relaxed)), uptime());
        // A turn that is still under way has not yet named the beat after it.
        let beat = if now > beat && beat_after(now) == beat_after(beat) { beat_after(beat) } else { beat };
        std::thread::sleep(beat.saturating_sub(LEAD).saturating_sub(now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rests(deliveries: usize) -> usize {
        let (mut pace, crowd, now) = (Pace::default(), Crowd::default(), Duration::from_micros(5_200));
        (0..100)
            .filter(|_| pace.rest_until(deliveries, now, &crowd) == Some(Duration::from_millis(6)))
            .count()
    }

    #[test]
    fn a_crowd_is_served_on_the_beat_and_a_lone_client_at_once() {
        assert_eq!(rests(5), 100);
        assert!(rests(1) < 10);
    }
}
