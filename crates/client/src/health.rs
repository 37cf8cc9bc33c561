//! Telling a silent node from a slow answer.
//!
//! A claim may rightly take half a second, so the age of a request says nothing about its node. Pings do: a node
//! answers them at once. A link that has been quiet for a moment is pinged, and it is silent when that ping is
//! overdue and nothing else has come either. Time is counted in the owner's ticks, so a client that was itself
//! held up blames nobody.

use std::time::{Duration, Instant};

pub(crate) const TICK: Duration = Duration::from_millis(25);
const PING_WHEN_WAITING: Duration = Duration::from_millis(50);
const PING_WHEN_IDLE: Duration = Duration::from_secs(1);
/// TCP backs off for ever longer during a cut, so a new connection notices the heal sooner.
const REDIAL_AFTER: Duration = Duration::from_secs(6);

#[derive(Default)]
pub(crate) struct Health {
    /// Since anything was heard.
    quiet: Duration,
    since_ping: Duration,
    ping_sent: Option<Instant>,
    round_trip: Option<Duration>,
    silent: bool,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Advice {
    Wait,
    Ping,
    Leave,
    Redial,
}

impl Health {
    pub fn is_silent(&self) -> bool {
        self.silent
    }

    /// Since anything was heard.
    pub fn quiet(&self) -> Duration {
        self.quiet
    }

    pub fn round_trip(&self) -> Option<Duration> {
        self.round_trip
    }

    pub fn heard(&mut self) {
        self.quiet = Duration::ZERO;
        self.silent = false;
    }

    pub fn pinged(&mut self, now: Instant) {
        self.ping_sent = Some(now);
        self.since_ping = Duration::ZERO;
    }

    /// Gives the ping's round trip, if one was awaited.
    pub fn ping_answered(&mut self, now: Instant) -> Option<Duration> {
        let sample = now.saturating_duration_since(self.ping_sent.take()?);
        // We want the distance, not the queue: fall at once, and rise slowly.
        self.round_trip = Some(match self.round_trip {
            Some(known) => sample.min(known + known / 8 + Duration::from_millis(1)),
            None => sample,
        });
        Some(sample)
    }

    pub fn tick(&mut self, calls_waiting: bool, patience: Duration) -> Advice {
        self.quiet += TICK;
        self.since_ping += TICK;
        if self.ping_sent.is_none() {
            let due = self.since_ping >= PING_WHEN_IDLE || (calls_waiting && self.quiet >= PING_WHEN_WAITING);
            return if due { Advice::Ping } else { Advice::Wait };
        }
        let unanswered = self.quiet.min(self.since_ping);
        if unanswered >= REDIAL_AFTER.max(patience * 2) {
            return Advice::Redial;
        }
        self.silent |= unanswered > patience + self.round_trip.unwrap_or(patience);
        if self.silent { Advice::Leave } else { Advice::Wait }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATIENCE: Duration = Duration::from_millis(100);

    /// How long a call waits on a node that answers pings after `round_trip` until `dies`, before it is moved.
    fn left_after(round_trip: Duration, dies: Duration) -> Option<Duration> {
        let start = Instant::now();
        let mut health = Health::default();
        health.pinged(start);
        health.ping_answered(start + round_trip);
        let mut answer_due = None;
        (1..200).map(|tick| TICK * tick).find(|&now| {
            if answer_due.take_if(|due| *due <= now && now < dies).is_some() {
                health.heard();
                health.ping_answered(start + now);
            }
            let advice = health.tick(true, PATIENCE);
            if advice == Advice::Ping {
                health.pinged(start + now);
                answer_due = Some(now + round_trip);
            }
            advice == Advice::Leave
        })
    }

    #[test]
    fn a_long_wait_at_a_node_that_answers_pings_is_not_silence() {
        for round_trip in [1, 150, 600] {
            assert_eq!(left_after(Duration::from_millis(round_trip), Duration::MAX), None);
        }
    }

    #[test]
    fn a_near_node_that_stops_is_left_within_a_fifth_of_a_second() {
        let dies = Duration::from_secs(1);
        assert!(left_after(Duration::from_millis(1), dies).unwrap() <= dies + Duration::from_millis(200));
    }
}
