//! A time that has surely passed, if the clocks of most regions are right.
//!
//! The regions' votes are offsets from this node's uptime. When that leaps, they all leap with it until the next heartbeats.
//! So this time moves no faster than either of the machine's clocks, and follows a vote that is ahead only once that has lasted.

use std::time::Duration;

use trellis_mesh::Clock;

/// A vote must last for one to two of these.
const PERIOD: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub struct PassedTime {
    last: Clock,
    /// Microseconds that both of the machine's clocks have counted.
    counted: u64,
    /// The least by which the vote was ahead of that, in this period and in the one before.
    leads: [Option<i128>; 2],
    period_began: Duration,
}

impl PassedTime {
    pub fn advance(&mut self, clock: Clock) {
        let last = std::mem::replace(&mut self.last, clock);
        let by_uptime = clock.uptime.as_micros().saturating_sub(last.uptime.as_micros()) as u64;
        self.counted += by_uptime.min(clock.system_micros.saturating_sub(last.system_micros));
        if clock.uptime >= self.period_began + PERIOD {
            (self.leads, self.period_began) = ([None, self.leads[0]], clock.uptime);
        }
        let lead =
            (clock.passed_micros > 0).then(|| i128::from(clock.passed_micros) - i128::from(self.counted));
        self.leads[0] = self.leads[0].into_iter().chain(lead).min();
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
    assert_eq!([at(60, 102, 159), at(61, 103, 103)], [102, 103], "the uptime leaps");
    assert_eq!(at(81, 123, 123), 123, "the process is paused");
    assert_eq!([82, 83, 85].map(|uptime| at(uptime, uptime + 42, uptime + 900)), [124, 125, 985]);
}
