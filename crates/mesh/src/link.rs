//! The direct link to one neighbour.
//!
//! A link is up only while it works both ways: heartbeats arrive, and they say that ours do. Each echoes the
//! time on ours, which gives the round trip and exposes heartbeats that a cut has held back.
//!
//! Heartbeats queue behind frames when a link suddenly narrows. So none is overdue while frames still arrive.

use std::time::Duration;

use crate::Link;
use crate::clocks::Offset;
use crate::heartbeat::{Echo, Heartbeat, micros};
use crate::quality::{Meter, Quality};
use crate::stumbles::Stumbles;

/// A heartbeat this late makes a node ask for relays, so that they are ready when the timeout comes.
const DOUBT: Duration = Duration::from_millis(70);
/// How late a heartbeat may be before the link is down. Long and jittery links get more, up to the most.
const LEAST_SLACK: Duration = Duration::from_millis(250);
const MOST_SLACK: Duration = Duration::from_millis(500);
/// A cut must be known within three seconds, and only a heartbeat tells of one on the way out.
const MAX_BEHIND_FRAMES: Duration = Duration::from_secs(2);
/// For so long after its loss, a link may only be late: while it is silent, and while the peer has yet to hear us again.
const LATE_WHILE_SILENT: Duration = Duration::from_millis(600);
const LATE_WHILE_UNHEARD: Duration = Duration::from_millis(1500);
/// A heartbeat this late is a stumble, though the link stayed up.
const STUMBLE: Duration = Duration::from_millis(150);
/// A longer silence was an outage, and says nothing about jitter.
const LONGEST_JITTER: Duration = Duration::from_millis(700);
/// A reading of the peer's clock that was held up longer than this is not used.
pub(crate) const CLOCK_ERROR: Duration = Duration::from_millis(50);
const PERIOD: Duration = Duration::from_millis(250);
const PERIODS_KEPT: usize = 8;

#[derive(Clone, Copy, Debug)]
struct Heard {
    life: u64,
    sent_micros: u64,
    at: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct DirectLink {
    heard: Option<Heard>,
    previous_life: Option<u64>,
    /// When it was last heard, moved forward by any time for which this node was not listening.
    quiet_since: Duration,
    interval: Duration,
    up: bool,
    lost_at: Option<Duration>,
    /// The peer has not heard from us as lately as it should.
    peer_doubts: bool,
    peer_stumbles: bool,
    peer_hears: bool,
    /// Until then, a peer that does not hear us is merely telling of our own pause.
    excused_until: Duration,
    leapt_at: Duration,
    /// The least sample of each recent period, newest first.
    round_trips: [Option<Duration>; PERIODS_KEPT],
    period_began: Duration,
    /// The least of `round_trips`: queues only ever add to it.
    round_trip: Duration,
    /// The worst recent lateness of a heartbeat. Halves in about four seconds.
    jitter: Duration,
    stumbles: Stumbles,
    pub meter: Meter,
    peer_quality: Quality,
    clock: Option<Offset>,
}

impl DirectLink {
    pub fn new(now: Duration) -> Self {
        Self { quiet_since: now, ..Self::default() }
    }

    /// Whether a heartbeat has been overtaken by a later one.
    pub fn is_outdated(&self, now: Duration, heartbeat: &Heartbeat) -> bool {
        let life = heartbeat.pulse.life;
        match self.heard {
            Some(heard) if heard.life == life => heartbeat.sent_micros < heard.sent_micros,
            _ => self.previous_life == Some(life) && self.is_hearing(now),
        }
    }

    pub fn hear(&mut self, now: Duration, heartbeat: &Heartbeat, own_life: u64, own_interval: Duration) {
        self.expire(now);
        let life = heartbeat.pulse.life;
        let earlier = self.heard.replace(Heard { life, sent_micros: heartbeat.sent_micros, at: now });
        let late = self.lateness(now);
        match earlier {
            Some(earlier) if earlier.life != life => {
                self.previous_life = Some(earlier.life);
                self.lose(now);
                // It may have come back somewhere else.
                self.meter = Meter::default();
            }
            Some(_) if late <= LONGEST_JITTER => self.jitter = late.max(self.jitter - self.jitter / 64),
            _ => {}
        }
        if self.up && late >= STUMBLE {
            self.stumble(now, late);
        }
        self.quiet_since = now;
        self.interval = heartbeat.pulse.interval();

        let echo = heartbeat.echo.filter(|echo| echo.life == own_life);
        self.peer_hears = echo.is_some_and(|echo| echo.hearing);
        let Some(echo) = echo else { return self.lose(now) };
        let held = Duration::from_micros(echo.held_micros);
        self.peer_doubts = held >= own_interval + DOUBT;
        self.peer_stumbles = !echo.steady;
        self.peer_quality = echo.quality.unwrap_or_default();
        if !echo.hearing {
            if now >= self.excused_until {
                self.lose(now);
            }
            return;
        }
        // As a link's first sample it would be a round trip of hours, and timers that were set by it would never fire.
        if echo.sent_micros < micros(self.leapt_at) {
            return;
        }
        let elapsed = now.saturating_sub(Duration::from_micros(echo.sent_micros));
        // The peer's uptime has leapt. Beside a round trip of nothing, every reading of its clock would look delayed.
        if held > elapsed + CLOCK_ERROR {
            return;
        }
        let round_trip = elapsed.saturating_sub(held);
        self.measure(now, round_trip);
        let delayed = round_trip.saturating_sub(self.round_trip);
        if delayed <= CLOCK_ERROR {
            self.clock = Some(Offset::of(heartbeat.system_micros, now, self.round_trip / 2));
        }
        if !self.up && delayed < LEAST_SLACK {
            self.up = true;
            if let Some(lost_at) = self.lost_at.take() {
                self.stumble(now, now - lost_at + self.timeout());
            }
        }
    }

    pub fn echo(&self, now: Duration) -> Option<Echo> {
        self.heard.map(|heard| Echo {
            life: heard.life,
            sent_micros: heard.sent_micros,
            held_micros: micros(now.saturating_sub(heard.at)),
            hearing: self.is_hearing(now),
            steady: self.stumbles.is_steady(now),
            quality: Some(self.meter.quality()).filter(|it| it.is_worth_telling()),
        })
    }

    pub fn expire(&mut self, now: Duration) {
        if !self.is_hearing(now) {
            self.lose(now);
        }
    }

    pub fn lose(&mut self, now: Duration) {
        if std::mem::take(&mut self.up) {
            self.lost_at = Some(now);
        }
    }

    /// This node was not running for `pause`, so neither that silence nor the peer's complaint counts.
    pub fn excuse(&mut self, now: Duration, pause: Duration) {
        self.quiet_since = now.min(self.quiet_since + pause);
        self.excused_until = now + self.round_trip + self.timeout();
    }

    pub fn note_frame(&mut self, arrived: Duration) {
        if let Some(heard) = self.heard.filter(|_| self.up) {
            let due = arrived.min(heard.at + MAX_BEHIND_FRAMES);
            self.quiet_since = self.quiet_since.max(due.saturating_sub(self.interval));
        }
    }

    /// When the link's state next changes if nothing is heard.
    pub fn deadline(&self, now: Duration) -> Option<Duration> {
        let doubted = self.quiet_since + self.interval + DOUBT;
        let warnings = [doubted, self.silent_from()].into_iter().filter(|at| now < *at);
        self.up.then(|| warnings.fold(self.quiet_since + self.timeout(), Duration::min))
    }

    /// On a busy machine or a lossy link, that is no sooner than the timeout.
    pub fn silent_from(&self) -> Duration {
        self.quiet_since + self.interval + DOUBT + 4 * self.jitter
    }

    pub fn timeout(&self) -> Duration {
        self.interval + self.slack()
    }

    pub fn slack(&self) -> Duration {
        let for_distance = Duration::from_millis(200) + self.round_trip / 3;
        for_distance.max(2 * self.jitter).clamp(LEAST_SLACK, MOST_SLACK)
    }

    /// How long overdue the next heartbeat is.
    pub fn lateness(&self, now: Duration) -> Duration {
        now.saturating_sub(self.quiet_since + self.interval)
    }

    pub fn is_hearing(&self, now: Duration) -> bool {
        self.heard.is_some() && self.lateness(now) < self.slack()
    }

    pub fn is_up(&self) -> bool {
        self.up
    }

    /// It is down, but a lack of CPU at either end would explain that as well as a cut.
    pub fn may_be_late(&self, now: Duration) -> bool {
        self.lost_at.is_some_and(|lost_at| match self.is_hearing(now) {
            true => self.peer_hears || now < lost_at + LATE_WHILE_UNHEARD,
            false => now < lost_at + LATE_WHILE_SILENT,
        })
    }

    /// It is down, though each end hears the other.
    pub fn is_surely_late(&self, now: Duration) -> bool {
        self.lost_at.is_some() && self.is_hearing(now) && self.peer_hears
    }

    /// Up, has not been coming and going, and is quick enough for a claim. A full one will be, once claims are refused.
    pub fn is_steady(&self, now: Duration) -> bool {
        self.up
            && (self.round_trip <= Link::SLOWEST_SOUND || self.quality().is_full())
            && self.stumbles.is_steady(now)
            && !self.peer_stumbles
            && self.quality().is_steady()
    }

    /// By the worse direction, so that both ends judge alike.
    pub fn quality(&self) -> Quality {
        self.meter.quality().worst(self.peer_quality)
    }

    pub fn is_doubted(&self, now: Duration) -> bool {
        self.peer_doubts || self.lateness(now) >= DOUBT
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    pub fn clock(&self) -> Option<Offset> {
        self.clock.filter(|_| self.up)
    }

    /// This node's uptime may have leapt, so nothing that was timed across that moment counts.
    pub fn note_leap(&mut self, now: Duration) {
        (self.clock, self.leapt_at) = (None, now);
    }

    /// Samples are kept by time, not by count, or the backlog from a cut would crowd out the true ones.
    fn measure(&mut self, now: Duration, round_trip: Duration) {
        if now >= self.period_began + PERIOD {
            self.period_began = now;
            self.round_trips.rotate_right(1);
            self.round_trips[0] = None;
        }
        self.round_trips[0] = Some(self.round_trips[0].map_or(round_trip, |least| least.min(round_trip)));
        self.round_trip = self.round_trips.iter().flatten().copied().min().unwrap_or(round_trip);
        self.meter.note_round_trip(self.round_trip);
    }

    fn stumble(&mut self, now: Duration, length: Duration) {
        // One outage shows twice: as late heartbeats, and then in what they say about ours.
        if self.stumbles.since_last(now) > self.round_trip + 2 * self.interval {
            self.stumbles.note(now, length);
        }
    }
}
