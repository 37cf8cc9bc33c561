//! Which ids are too old to judge, whatever the clocks do.
//!
//! Forgetting cannot be undone: if outcomes were dropped up to a time that lies in the future, no id could be
//! judged until that time came. So the *horizon*, before which they may be dropped, moves no faster than this
//! process is seen to run. It jumps only to make up for time that was spent down, and only once the clocks of all
//! regions have kept to one time for as long as an outcome lives. No peer moves it.
//!
//! Old ids are refused sooner than that, but only by clocks that all regions agree on, and that fit what this node
//! or a peer believed before.

use std::time::Duration;

use trellis_mesh::Clock;

/// A host reads the clock at least once a second. More between two readings may be a leap of the uptime.
const MAX_STEP: Duration = Duration::from_secs(2);
/// Clocks agree while they are within this fraction of an outcome's life: a minute, by default.
const TOLERANCE_DIVISOR: u32 = 60;
/// A time that came by a leap, or that some region disputes, is believed after this many lives: a day.
const LIVES_TO_OVERRULE: u32 = 24;

/// Times are since the Unix epoch.
pub struct Expiry {
    life: Duration,
    horizon: Duration,
    /// The present, or zero while the clocks are in doubt.
    trusted: Duration,
    last_uptime: Duration,
    /// The latest time that this node or a peer is known to have believed, moved on since. Zero if none.
    reference: Duration,
    /// The cluster is being founded, so there can be no earlier belief.
    is_founding: bool,
    believed: Option<Timeline>,
    /// What a majority of the clocks say instead, since they leapt.
    rival: Option<Timeline>,
}

/// A reading of the clocks, and all later ones that followed from it without a leap.
#[derive(Clone, Copy)]
struct Timeline {
    now: Duration,
    /// For how long the clocks have kept to it.
    age: Duration,
    is_confirmed: bool,
}

impl Expiry {
    pub fn new(life: Duration, uptime: Duration) -> Self {
        let (horizon, trusted, reference, is_founding) = Default::default();
        Self {
            life,
            horizon,
            trusted,
            reference,
            is_founding,
            last_uptime: uptime,
            believed: None,
            rival: None,
        }
    }

    /// Takes a horizon from this node's own disk.
    pub fn restore(&mut self, horizon_millis: u64) {
        self.horizon = self.horizon.max(Duration::from_millis(horizon_millis));
    }

    /// What to tell peers, and the next start, of the time: a Unix millisecond, or 0.
    pub fn present(&self) -> u64 {
        self.reference.as_millis() as u64
    }

    /// Takes another's [`present`](Self::present).
    pub fn corroborate(&mut self, millis: u64) {
        if !self.believed.is_some_and(|it| it.is_confirmed) {
            self.reference = self.reference.max(Duration::from_millis(millis));
        }
    }

    pub fn trust_clocks(&mut self) {
        self.is_founding = self.reference.is_zero();
    }

    /// The outcomes of ids from before this Unix millisecond may be gone. It never goes back.
    pub fn horizon(&self) -> u64 {
        self.horizon.as_millis() as u64
    }

    /// Ids from before this Unix millisecond are to be refused. It may go back, so it must destroy nothing.
    pub fn expired_before(&self) -> u64 {
        self.horizon.max(self.trusted.saturating_sub(self.life)).as_millis() as u64
    }

    pub fn advance(&mut self, clock: Clock) {
        let step =
            clock.uptime.saturating_sub(std::mem::replace(&mut self.last_uptime, clock.uptime)).min(MAX_STEP);
        self.believed.iter_mut().chain(&mut self.rival).for_each(|timeline| timeline.now += step);
        self.reference += if self.reference.is_zero() { Duration::ZERO } else { step };
        self.trusted = Duration::ZERO;
        if clock.passed_micros == 0 {
            return;
        }
        let passed = Duration::from_micros(clock.passed_micros);
        self.horizon = self.horizon.max(passed.saturating_sub(self.life).min(self.horizon + step));

        let is_unanimous = self.agree(passed, Duration::from_micros(clock.passed_everywhere_micros));
        let Some(Timeline { age, is_confirmed, .. }) = self.follow(passed, step, is_unanimous) else {
            return;
        };
        let overrules = age >= self.life * LIVES_TO_OVERRULE;
        if is_confirmed || overrules {
            (self.trusted, self.reference, self.is_founding) = (passed, passed, false);
            if age >= self.life && is_unanimous || overrules {
                self.horizon = self.horizon.max(passed.saturating_sub(self.life));
            }
        }
    }

    fn agree(&self, one: Duration, other: Duration) -> bool {
        one.abs_diff(other) <= (self.life / TOLERANCE_DIVISOR).max(MAX_STEP)
    }

    /// Counts a reading towards its timeline, and returns that if it is the believed one.
    fn follow(&mut self, now: Duration, step: Duration, is_unanimous: bool) -> Option<Timeline> {
        let extend = |timeline: Option<Timeline>| {
            timeline.filter(|it| self.agree(it.now, now)).map(|it| Timeline { now, age: it.age + step, ..it })
        };
        let (believed, rival) = (extend(self.believed), extend(self.rival));
        let mut timeline =
            believed.or(rival).unwrap_or(Timeline { now, age: Duration::ZERO, is_confirmed: false });
        let is_entrenched = self.believed.is_some_and(|it| it.is_confirmed);
        if believed.is_none() && is_entrenched && timeline.age < self.life * LIVES_TO_OVERRULE {
            self.rival = Some(timeline);
            return None;
        }
        let fits =
            self.is_founding || now.abs_diff(self.reference) <= self.life / 2 || timeline.age >= self.life;
        timeline.is_confirmed |= is_unanimous && fits;
        (self.believed, self.rival) = (Some(timeline), None);
        self.believed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: u64 = 3600;
    const MONTH: u64 = 30 * 24 * HOUR;

    struct Node {
        expiry: Expiry,
        uptime: u64,
        now: u64,
    }

    impl Node {
        /// With a horizon on disk from so many seconds ago.
        fn start(downtime: u64) -> Self {
            let (mut expiry, now) = (Expiry::new(Duration::from_secs(HOUR), Duration::ZERO), 1_800_000_000);
            expiry.restore((now - downtime - HOUR) * 1000);
            expiry.corroborate((now - downtime) * 1000);
            Self { expiry, uptime: 0, now }
        }

        /// While a majority of the regions, and the slowest, are ahead by so many seconds.
        fn run(&mut self, seconds: u64, majority_ahead: u64, slowest_ahead: u64) {
            for _ in 0..seconds {
                (self.uptime, self.now) = (self.uptime + 1, self.now + 1);
                let [passed_micros, passed_everywhere_micros] =
                    [majority_ahead, slowest_ahead].map(|ahead| (self.now + ahead) * 1_000_000);
                let uptime = Duration::from_secs(self.uptime);
                self.expiry.advance(Clock {
                    uptime,
                    wall_micros: passed_micros,
                    passed_micros,
                    passed_everywhere_micros,
                });
            }
        }

        /// How far the refusals and the horizon lag behind an hour ago. Neither may be ahead.
        fn lags(&self) -> [u64; 2] {
            [self.expiry.expired_before(), self.expiry.horizon()]
                .map(|millis| (self.now - HOUR).checked_sub(millis / 1000).expect("it is early"))
        }
    }

    #[test]
    fn a_leap_of_any_clocks_expires_nothing_early() {
        for slowest_ahead in [0, MONTH] {
            let mut node = Node::start(0);
            node.run(2 * HOUR, 0, 0);
            node.run(20 * HOUR, MONTH, slowest_ahead);
            assert_eq!(node.lags(), [0, 0]);
            node.run(1, 0, 0);
            assert_eq!(node.lags(), [0, 0]);
        }
    }

    #[test]
    fn a_leap_of_the_uptime_expires_nothing_early() {
        let mut node = Node::start(5);
        node.run(10, 0, 0);
        node.uptime += 3 * HOUR;
        node.run(2 * HOUR, 3 * HOUR, 3 * HOUR);
        assert_eq!(node.lags(), [4, 4]);
    }

    #[test]
    fn a_start_under_wrong_clocks_forgets_nothing_and_leaves_no_trace() {
        for (slowest_ahead, seconds) in [(0, 20 * HOUR), (MONTH, HOUR - 1)] {
            let mut node = Node::start(0);
            node.run(seconds, MONTH, slowest_ahead);
            assert_eq!(node.lags(), [0, 0]);
            node.run(1, 0, 0);
            assert_eq!(node.lags(), [0, 0]);
        }
    }

    #[test]
    fn after_a_month_down_old_ids_are_refused_once_a_peer_agrees_and_forgotten_after_an_hour() {
        let mut node = Node::start(MONTH);
        node.run(1, 0, 0);
        assert_eq!(node.lags(), [MONTH, MONTH]);
        node.expiry.corroborate(node.now * 1000);
        node.run(1, 0, 0);
        assert_eq!(node.lags(), [0, MONTH]);
        node.run(HOUR, 0, 0);
        assert_eq!(node.lags(), [0, 0]);
    }

    #[test]
    fn one_region_that_stays_behind_holds_the_horizon_back_for_only_a_day() {
        let mut node = Node::start(MONTH);
        node.now -= HOUR;
        node.run(24 * HOUR + 1, HOUR, 0);
        node.now += HOUR;
        assert_eq!(node.lags(), [0, 0]);
    }
}
