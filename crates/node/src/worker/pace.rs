//! When a node's threads wake.
//!
//! A wake-up, a frame and a sync each cost as much as dozens of requests, whatever they carry. Under load a
//! worker therefore turns only on the beat, and lets its inputs gather. All workers share the beat, so their
//! batches share a sync, and the threads that read sockets nap until just before it. A rest that gathers next to
//! nothing has only made somebody wait, so after a few of those the workers go back to turning for every input,
//! and try resting again later.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use super::uptime;

pub static TRIAL: [AtomicU64; 2] = [AtomicU64::new(2000), AtomicU64::new(1000)];
pub fn the_beat() -> Duration {
    Duration::from_micros(TRIAL[0].load(Relaxed))
}
pub fn read_trial() {
    let text = std::fs::read_to_string("trial.txt").or_else(|_| std::fs::read_to_string(std::env::var("TRIAL").unwrap_or_default()));
    for (slot, word) in TRIAL.iter().zip(text.unwrap_or_default().split_whitespace()) {
        slot.store(word.parse().unwrap(), Relaxed);
    }
}
/// How long before the beat peers' sockets are read.
pub const LEAD: Duration = Duration::from_micros(250);
/// For how long one worthwhile rest keeps the whole node on the beat.
const KEPT_FOR: Duration = Duration::from_millis(6);
/// How many deliveries a rest must gather to be worth it.
const WORTHWHILE: usize = 3;
const TURNS_BETWEEN_TRIES: u32 = 16;

pub fn beat_after(time: Duration) -> Duration {
    let beat = the_beat().as_micros() as u64;
    Duration::from_micros((time.as_micros() as u64 / beat + 1) * beat)
}

/// Moves a running mean towards the latest sample.
pub fn smooth(usual: &mut Duration, sample: Duration) {
    *usual = (*usual * 15 + sample) / 16;
}

#[derive(Default)]
pub struct Pace {
    rested: bool,
    eager_turns: u32,
}

impl Pace {
    /// Whether to rest until `beat`, after a turn that took in this many deliveries.
    pub fn rests(&mut self, deliveries: usize, beat: Duration, crowd: &Crowd) -> bool {
        if self.rested && deliveries < WORTHWHILE {
            self.eager_turns = TURNS_BETWEEN_TRIES;
        } else if self.rested {
            crowd.until_micros.fetch_max((beat + KEPT_FOR).as_micros() as u64, Relaxed);
        } else {
            self.eager_turns = self.eager_turns.saturating_sub(1);
        }
        self.rested = self.eager_turns == 0 || crowd.keeps(beat);
        self.rested
    }
}

/// Whether the workers are on the beat.
#[derive(Default)]
pub struct Crowd {
    until_micros: AtomicU64,
}

impl Crowd {
    pub fn keeps(&self, beat: Duration) -> bool {
        (beat.as_micros() as u64) < self.until_micros.load(Relaxed)
    }

    /// For a thread that is about to wait for its sockets: nothing that it read before the next beat
    /// would be looked at, so it may as well read it all at once.
    pub fn nap(&self) {
        let now = uptime() + LEAD;
        if self.keeps(beat_after(now)) {
            std::thread::sleep(beat_after(now) - now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rests(deliveries: impl Fn(u32) -> usize) -> usize {
        let (mut pace, crowd) = (Pace::default(), Crowd::default());
        (1..=100).filter(|turn| pace.rests(deliveries(*turn), the_beat() * *turn, &crowd)).count()
    }

    #[test]
    fn a_crowd_is_served_on_the_beat_and_a_lone_client_at_once() {
        assert_eq!(rests(|_| 5), 100);
        assert_eq!(rests(|turn| if turn % 3 == 2 { 5 } else { 1 }), 100);
        assert!(rests(|_| 1) < 10);
    }
}
