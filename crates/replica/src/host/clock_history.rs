//! The times that most regions' clocks are known to have shown.
//!
//! An operation may run under an id from any of them. If it is [given up](crate::recovery::given_up), the present alone
//! does not bound that id, since the clocks may have fallen back.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_mesh::Clock;

use super::expiry::MAX_STEP;
use crate::IdTimes;

/// A reading that is further from the expected one is a leap. A link that lags makes a right clock look seconds behind.
const TOLERANCE_MILLIS: u64 = 10_000;
/// Ids that are not of the present are noted no closer than this.
const GRAIN_MILLIS: u64 = 10_000;

/// As it is stored, and told to a peer that rejoins.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShownTimes {
    pub all: IdTimes,
    /// Those from which the clocks have fallen back.
    pub undone: IdTimes,
    /// Covers the ids of the operations that some replica is known to have run.
    pub used: IdTimes,
}

#[derive(Default)]
pub struct ClockHistory {
    /// All but the `latest`.
    earlier: ShownTimes,
    /// Since the last leap. Empty until a majority's clocks have been heard.
    latest: Range<u64>,
    /// Covers the ids from then that have run.
    latest_used: Range<u64>,
    /// The uptime at the last leap, or at the first reading.
    latest_since: Duration,
    /// The Unix time that the clocks should show now.
    expected: Duration,
    last_uptime: Duration,
    leaps: u64,
    advances: u64,
}

impl ClockHistory {
    pub fn shown(&self) -> ShownTimes {
        let mut shown = self.earlier.clone();
        shown.all.add(self.latest.clone());
        shown.used.add(self.latest_used.clone());
        shown
    }

    /// The undone times, once the clocks have kept to one course for so long.
    pub fn undone_for(&self, span: Duration) -> Option<&IdTimes> {
        (!self.latest.is_empty() && self.last_uptime >= self.latest_since + span)
            .then_some(&self.earlier.undone)
    }

    /// How often the clocks have been seen to leap ahead.
    pub fn advances(&self) -> u64 {
        self.advances
    }

    pub fn note_run(&mut self, id_millis: u64) {
        if !(self.latest.start..self.latest.end + TOLERANCE_MILLIS).contains(&id_millis) {
            let start = id_millis - id_millis % GRAIN_MILLIS;
            return self.earlier.used.add(start..start + GRAIN_MILLIS);
        }
        let used = if self.latest_used.is_empty() { id_millis..id_millis } else { self.latest_used.clone() };
        self.latest_used = used.start.min(id_millis)..used.end.max(id_millis + 1);
    }

    /// It rises whenever there is more to store than the passing of time.
    pub fn leaps(&self) -> u64 {
        self.leaps
    }

    /// From this node's disk, or from a peer.
    pub fn learn(&mut self, shown: &ShownTimes) {
        self.earlier.all.join(&shown.all);
        self.earlier.undone.join(&shown.undone);
        self.earlier.used.join(&shown.used);
    }

    pub fn advance(&mut self, clock: Clock) {
        let elapsed = clock.uptime.saturating_sub(std::mem::replace(&mut self.last_uptime, clock.uptime));
        self.expected += elapsed.min(MAX_STEP);
        if clock.passed_micros > 0 {
            let passed = clock.passed_micros / 1000;
            // From the end, so that many small falls make a leap too.
            let near = self.latest.end.saturating_sub(TOLERANCE_MILLIS)
                ..=self.expected.as_millis() as u64 + TOLERANCE_MILLIS;
            if self.latest.is_empty() || !near.contains(&passed) {
                self.advances += u64::from(!self.latest.is_empty() && passed > self.latest.end);
                self.earlier.all.add(std::mem::replace(&mut self.latest, passed..passed + 1));
                self.earlier.used.add(std::mem::take(&mut self.latest_used));
                (self.latest_since, self.leaps) = (clock.uptime, self.leaps + 1);
            }
            self.expected = Duration::from_micros(clock.passed_micros);
        }
        // Behind a cut, the majority's clocks are taken to run on.
        if !self.latest.is_empty() {
            self.latest.end = self.latest.end.max(self.expected.as_millis() as u64);
        }
        let now = clock.unpassed_micros / 1000;
        if now > 0 && self.earlier.all.end() > now + TOLERANCE_MILLIS {
            self.note_undone(now);
        }
    }

    fn note_undone(&mut self, now: u64) {
        for times in self.earlier.all.intervals().filter(|it| it.end > now + TOLERANCE_MILLIS) {
            let times = times.start.max(now)..times.end;
            if !self.earlier.undone.covers(&times) {
                self.earlier.undone.add(times);
                self.leaps += 1;
            }
        }
    }
}

#[test]
fn only_times_that_the_clocks_have_shown_and_left_are_undone() {
    let (mut history, mut uptime) = (ClockHistory::default(), Duration::ZERO);
    let mut run = |seconds: Range<u64>| {
        for micros in seconds.map(|it| it * 1_000_000) {
            uptime += Duration::from_secs(1);
            history.advance(Clock {
                uptime,
                passed_micros: micros,
                unpassed_micros: micros,
                ..Clock::default()
            });
        }
        (history.shown().undone, history.leaps())
    };
    assert_eq!(run(1000..1100), (IdTimes::default(), 1));
    assert_eq!(run(1095..1200), (IdTimes::default(), 1));
    assert_eq!(run(9000..9100), (IdTimes::default(), 2));
    assert_eq!(run(1300..1400), (IdTimes::of(9_000_000..9_099_000), 4));
    assert!(!run(1393..1394).0.contains(1_390_000));
    assert!(run(1387..1388).0.contains(1_390_000));
}
