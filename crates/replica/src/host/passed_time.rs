//! A time that has surely passed, if the clocks of most regions are right.
//!
//! The regions' votes are offsets from this node's uptime. When that leaps, they all leap with it until the next heartbeats.
//! So this time moves no faster than either of the machine's clocks, and follows a vote that is ahead only once that has lasted.

use std::time::Duration;

use trellis_mesh::Clock;

/// A vote must last for one to two of these.
const PERIOD_MICROS: u64 = 1_500_000;
/// A host reads the clocks at least once a second. After a longer gap the votes are old, and both clocks may have leapt.
const MAX_STEP_MICROS: u64 = 1_100_000;
/// So much of each step of the uptime counts towards a period even if the other clock stands still.
const MIN_STEP_MICROS: u64 = 100_000;
/// After a suspension, for the heartbeats that renew the votes.
const TIME_TO_HEAR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct PassedTime {
    last: Clock,
    /// Microseconds that both of the machine's clocks have counted.
    counted: u64,
    /// The least by which the vote was ahead of that, in this period and in the one before.
    leads: [Option<i128>; 2],
    period_micros: u64,
    /// The uptime at which the machine's other clock last gained on it.
    resumed_at: Option<Duration>,
}

impl PassedTime {
    pub fn advance(&mut self, clock: Clock) {
        let last = std::mem::replace(&mut self.last, clock);
        let by_uptime = clock.uptime.as_micros().saturating_sub(last.uptime.as_micros()) as u64;
        let by_system = clock.system_micros.saturating_sub(last.system_micros);
        if last.system_micros > 0 && by_system > by_uptime + MIN_STEP_MICROS {
            self.resumed_at = Some(clock.uptime);
        }
        let step = by_uptime.min(by_system).min(MAX_STEP_MICROS);
        self.counted += step;
        self.period_micros += step.max(by_uptime.min(MIN_STEP_MICROS));
        if self.period_micros >= PERIOD_MICROS {
            (self.leads, self.period_micros) = ([None, self.leads[0]], 0);
        }
        let lead =
            (clock.passed_micros > 0).then(|| i128::from(clock.passed_micros) - i128::from(self.counted));
        self.leads[0] = self.leads[0].into_iter().chain(lead).min();
    }

    /// Whether the votes may be behind, since the uptime stood still while the machine was suspended.
    pub fn may_votes_lag(&self) -> bool {
        self.resumed_at.is_some_and(|at| self.last.uptime < at + TIME_TO_HEAR)
            && self.last.system_micros > self.last.latest_micros + MIN_STEP_MICROS
    }

    /// Unix microseconds, or 0 until a majority's clocks have been heard.
    pub fn micros(&self) -> u64 {
        self.leads.iter().flatten().min().map_or(0, |lead| (lead + i128::from(self.counted)) as u64)
    }
}

#[test]
fn a_vote_that_leaps_is_followed_only_once_it_has_lasted() {
    const SECOND: u64 = 1_000_000;
    let mut time = PassedTime::default();
    let mut at = |uptime, system: u64, passed: u64| {
        let (system_micros, passed_micros) = (system * SECOND, passed * SECOND);
        time.advance(Clock {
            uptime: Duration::from_secs(uptime),
            system_micros,
            passed_micros,
            ..Clock::default()
        });
        time.micros() / SECOND
    };
    assert_eq!([at(1, 100, 0), at(2, 101, 101)], [0, 101]);
    assert_eq!(
        [at(60, 101, 159), at(120, 101, 219), at(121, 102, 102)],
        [101, 101, 102],
        "the uptime leaps twice"
    );
    assert_eq!([at(900, 881, 881), at(901, 882, 104)], [103, 104], "both clocks leap");
    let followed = [902, 903, 904, 905, 906].map(|uptime| at(uptime, uptime - 19, uptime + 900));
    assert_eq!((followed[0], followed[4]), (105, 1806));
}

#[test]
fn votes_may_lag_after_a_suspension_until_they_agree_or_have_been_renewed() {
    let mut time = PassedTime::default();
    let mut at = |uptime, system: u64, latest: u64| {
        let (uptime, system_micros, latest_micros) =
            (Duration::from_millis(uptime), system * 1000, latest * 1000);
        time.advance(Clock { uptime, system_micros, latest_micros, ..Clock::default() });
        time.may_votes_lag()
    };
    assert_eq!([at(10, 5010, 5010), at(20, 9020, 5020), at(90, 9090, 9090)], [false, true, false]);
    assert_eq!([at(100, 99_100, 9100), at(1100, 100_100, 10_100)], [true, false], "its own clock is wrong");
}
