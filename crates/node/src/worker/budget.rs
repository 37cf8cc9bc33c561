//! One budget for a worker's background work: copying lists, serving copies, collecting garbage and scrubbing.
//!
//! Most of what such work costs comes later or on other threads: loading, logging, checkpoints and the store's rewrites. So the
//! budget goes by what is left over. It grows while the worker has idle time, and shrinks while it has too little.
//! See journal/spreading-load.md.

use std::mem::{replace, take};
use std::time::Duration;

/// The least that one message or one list is charged, since loading it is mostly not timed.
pub const MIN_PRICE: Duration = Duration::from_micros(40);
/// With less idle time than this, a hiccup leaves a queue that takes long to drain.
const WANTED_IDLE: f64 = 0.2;
/// Of the time that passes. A catch-up must end on a busy node too.
const MIN_SHARE: f64 = 1.0 / 24.0;
/// A share grows only so far beyond twice what has lately been spent, so that it starts gently and its cuts tell at once.
const MAX_UNUSED_SHARE: f64 = 0.125;
const REVIEW_EVERY: Duration = Duration::from_millis(100);
/// What is left at the next review of the most that has been spent. Fetches come back in clumps, a round trip apart.
const PEAK_FADES_TO: f64 = 0.8;
/// Shards collect on their timers, so credit must last from one tick to the next.
const SAVED_FOR: Duration = Duration::from_millis(50);
/// One dear message, or a pause of the process in the middle of one, must not stop a catch-up for long.
const MAX_DEBT: Duration = Duration::from_millis(2);

/// All times are uptimes.
pub struct Budget {
    /// It may be above 1, since a message may take less than it is charged.
    share: f64,
    peak_spent: f64,
    /// In seconds, as of `credited_at`.
    credit: f64,
    credited_at: Duration,
    /// When the last turn ended, and when the next was due. Any longer wait is one for a core.
    rest: (Duration, Duration),
    reviewed_at: Duration,
    /// Since then.
    idle: Duration,
    spent: Duration,
}

impl Budget {
    pub fn new(now: Duration) -> Self {
        let (share, (peak_spent, credit, idle, spent)) = (MAX_UNUSED_SHARE, Default::default());
        Self { share, peak_spent, credit, credited_at: now, rest: (now, now), reviewed_at: now, idle, spent }
    }

    pub fn begin_turn(&mut self, now: Duration) {
        let (from, until) = take(&mut self.rest);
        self.idle += now.min(until).saturating_sub(from);
        if now >= self.reviewed_at + REVIEW_EVERY {
            self.review(now);
        }
        let earned = self.share * (now - replace(&mut self.credited_at, now)).as_secs_f64();
        self.credit = (self.credit + earned).min(self.share * SAVED_FOR.as_secs_f64());
    }

    /// The share comes to rest where the mean idle time is as wanted, so single hiccups cost little.
    fn review(&mut self, now: Duration) {
        let period = now - replace(&mut self.reviewed_at, now);
        let [idle, spent] = [&mut self.idle, &mut self.spent].map(|it| take(it).div_duration_f64(period));
        if std::env::var_os("IDLE_LOG").is_some() {
            eprintln!("IDLE {:.2} {:.2} {:.3} {:.3}", now.as_secs_f64(), idle, self.share, spent);
        }
        let wanted = std::env::var("IDLE").map_or(WANTED_IDLE, |it| it.parse().unwrap());
        self.peak_spent = spent.max(self.peak_spent * PEAK_FADES_TO);
        self.share =
            (self.share * (idle - wanted).exp()).clamp(MIN_SHARE, 2.0 * self.peak_spent + MAX_UNUSED_SHARE);
    }

    /// Without a `next_beat` to rest for, the worker sleeps until something comes.
    pub fn end_turn(&mut self, now: Duration, next_beat: Option<Duration>) {
        self.rest = (now, next_beat.unwrap_or(Duration::MAX));
    }

    /// How many messages or lists may be begun now.
    pub fn allowance(&self) -> usize {
        (self.credit / MIN_PRICE.as_secs_f64()) as usize
    }

    pub fn spend(&mut self, count: usize, took: Duration) {
        let price = took.max(MIN_PRICE * count as u32);
        self.spent += price;
        self.credit = (self.credit - price.as_secs_f64()).max(-MAX_DEBT.as_secs_f64());
    }

    /// Until there is an allowance again.
    pub fn wait(&self) -> Duration {
        Duration::from_secs_f64((MIN_PRICE.as_secs_f64() - self.credit).max(0.0) / self.share)
    }
}

#[cfg(test)]
mod tests {
    use super::super::pace::{BEAT, beat_after};
    use super::*;

    /// A worker with an endless catch-up, whose other work takes that share of its time. Each message costs 100 µs in the next
    /// turn. Gives the messages and the idle percentage of each second.
    fn catch_up(loads: &[f64]) -> Vec<(usize, u128)> {
        let (mut budget, mut now, mut last_turn, mut taken) =
            (Budget::new(Duration::ZERO), Duration::ZERO, BEAT, 0);
        let second = |load: &f64| {
            let (end, mut messages, mut idle) = (now + Duration::from_secs(1), 0, Duration::ZERO);
            while now < end {
                budget.begin_turn(now);
                let (began, beat) = (now, beat_after(now));
                now += last_turn.min(5 * BEAT).mul_f64(*load) + Duration::from_micros(100) * taken as u32;
                taken = budget.allowance().min(64);
                budget.spend(taken, Duration::ZERO);
                budget.end_turn(now, Some(beat));
                (messages, idle, now) = (messages + taken, idle + beat.saturating_sub(now), now.max(beat));
                last_turn = now - began;
            }
            (messages, idle.as_millis() / 10)
        };
        loads.iter().map(second).collect()
    }

    #[test]
    fn a_catch_up_takes_the_time_that_is_left_though_its_cost_comes_later() {
        for (load, at_least) in [(0.1, 5000), (0.5, 2000)] {
            let (messages, idle) = catch_up(&[load; 5])[4];
            assert!(messages > at_least && (15..40).contains(&idle), "{messages} messages, {idle}% idle");
        }
    }

    #[test]
    fn it_goes_on_at_a_worker_that_is_never_idle_and_speeds_up_when_that_is_over() {
        let seconds = catch_up(&[1.0, 1.0, 1.0, 1.0, 0.1, 0.1, 0.1]);
        assert!((900..1100).contains(&seconds[3].0) && seconds[6].0 > 5000, "{seconds:?}");
    }
}
