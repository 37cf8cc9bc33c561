//! Which ids are too old to judge, whatever the clocks do.
//!
//! Forgetting cannot be undone: if outcomes were dropped up to a time that lies in the future, no id could be
//! judged until that time came. So the *horizon*, before which they may be dropped, moves no faster than this
//! process is seen to run. It jumps only to make up for time that was spent down, once the clocks have been believed
//! for as long as an outcome lives, and no further than the ids of recorded outcomes bear out. No peer moves it.
//!
//! Old ids are refused sooner than that, but only by clocks that all regions agree on, and that fit what this node
//! or a peer believed before. A new cluster has no earlier belief, so it goes by the earliest clock that it has seen.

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
    /// A running peer has vouched for the reference, so clocks that are ahead of it show no downtime. They are wrong.
    is_vouched_for: bool,
    /// The cluster is being founded, so there can be no earlier belief.
    is_founding: bool,
    /// The earliest time that any region's clock has shown since this start, moved on since.
    earliest: Duration,
    /// The latest time in the id of an outcome that was recorded or copied since this start.
    newest_id: Duration,
    believed: Option<Timeline>,
    /// What a majority of the clocks say instead, since they leapt.
    rival: Option<Timeline>,
}

/// A reading of the clocks, and all later ones that followed from it without a leap.
#[derive(Clone, Copy, Default)]
struct Timeline {
    now: Duration,
    /// For how long the clocks have kept to it.
    age: Duration,
    /// For how much of that the clocks of all regions have.
    unanimous_for: Duration,
    /// For how much of it old ids have been refused. None if they are not.
    confirmed_for: Option<Duration>,
}

impl Expiry {
    pub fn new(life: Duration, uptime: Duration) -> Self {
        Self {
            life,
            horizon: Duration::ZERO,
            trusted: Duration::ZERO,
            last_uptime: uptime,
            reference: Duration::ZERO,
            is_vouched_for: false,
            is_founding: false,
            earliest: Duration::MAX,
            newest_id: Duration::ZERO,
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

    /// Whether that is more than a time from the disk, which is behind by however long the node was down.
    pub fn vouches(&self) -> bool {
        self.is_confirmed() || self.is_vouched_for
    }

    fn is_confirmed(&self) -> bool {
        self.believed.is_some_and(|it| it.confirmed_for.is_some())
    }

    /// Takes another's [`present`](Self::present), and whether that one [`vouches`](Self::vouches) for it.
    pub fn corroborate(&mut self, millis: u64, is_vouched_for: bool) {
        if !self.is_confirmed() {
            self.reference = self.reference.max(Duration::from_millis(millis));
            self.is_vouched_for |= is_vouched_for;
        }
    }

    pub fn note_outcome(&mut self, id_millis: u64) {
        self.newest_id = self.newest_id.max(Duration::from_millis(id_millis));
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

    /// Whether the clocks are beyond doubt.
    pub fn is_trusted(&self) -> bool {
        !self.trusted.is_zero()
    }

    pub fn advance(&mut self, clock: Clock) {
        let step =
            clock.uptime.saturating_sub(std::mem::replace(&mut self.last_uptime, clock.uptime)).min(MAX_STEP);
        self.believed.iter_mut().chain(&mut self.rival).for_each(|timeline| timeline.now += step);
        self.reference += if self.reference.is_zero() { Duration::ZERO } else { step };
        self.trusted = Duration::ZERO;
        let readings = [clock.wall_micros, clock.passed_micros, clock.passed_everywhere_micros];
        let known = readings.into_iter().filter(|micros| *micros > 0).map(Duration::from_micros);
        self.earliest = known.fold(self.earliest.saturating_add(step), Duration::min);
        if clock.passed_micros == 0 {
            return;
        }
        let passed = Duration::from_micros(clock.passed_micros);
        self.horizon = self.horizon.max(passed.saturating_sub(self.life).min(self.horizon + step));

        let is_unanimous = self.agree(passed, Duration::from_micros(clock.passed_everywhere_micros));
        // The belief may be from wrong clocks at the founding. It would make ids expire if they went wrong again.
        if is_unanimous
            && passed + self.life / 2 < self.reference
            && self.horizon < passed.saturating_sub(self.life)
        {
            (self.believed, self.reference, self.is_vouched_for) = (None, Duration::ZERO, false);
        }
        let Some(Timeline { age, confirmed_for: Some(confirmed_for), .. }) =
            self.follow(passed, step, is_unanimous)
        else {
            return;
        };
        (self.reference, self.is_founding) = (passed, false);
        // A majority is not enough. The votes of regions that are reached only through relays may be from before a
        // correction of their clocks.
        let overrules = age >= self.life * LIVES_TO_OVERRULE;
        if !is_unanimous && !overrules {
            return;
        }
        self.trusted = passed;
        // Until then young ids may have run, whose outcomes would go early if the clocks are wrong.
        if confirmed_for >= self.life {
            let borne_out = if overrules { passed } else { passed.min(self.newest_id) };
            self.horizon = self.horizon.max(borne_out.saturating_sub(self.life));
        }
    }

    fn agree(&self, one: Duration, other: Duration) -> bool {
        one.abs_diff(other) <= (self.life / TOLERANCE_DIVISOR).max(MAX_STEP)
    }

    /// Counts a reading towards its timeline, and returns that if it is the believed one.
    fn follow(&mut self, now: Duration, step: Duration, is_unanimous: bool) -> Option<Timeline> {
        let extend = |timeline: Option<Timeline>| {
            timeline.filter(|it| self.agree(it.now, now)).map(|it| Timeline {
                now,
                age: it.age + step,
                unanimous_for: it.unanimous_for + step * u32::from(is_unanimous),
                confirmed_for: it.confirmed_for.map(|time| time + step),
            })
        };
        let (believed, rival) = (extend(self.believed), extend(self.rival));
        let mut timeline = believed.or(rival).unwrap_or(Timeline { now, ..Timeline::default() });
        let overrules = timeline.age >= self.life * LIVES_TO_OVERRULE;
        if believed.is_none() && self.is_confirmed() && !overrules {
            self.rival = Some(timeline);
            return None;
        }
        let is_near = |time: Duration| now.abs_diff(time) <= self.life / 2;
        let fits = is_near(self.reference)
            || self.is_founding && is_near(self.earliest)
            || !self.is_vouched_for && timeline.unanimous_for >= self.life;
        if is_unanimous && fits || overrules {
            timeline.confirmed_for.get_or_insert_default();
        }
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
            expiry.corroborate((now - downtime) * 1000, false);
            Self { expiry, uptime: 0, now }
        }

        /// While a majority of the regions, and the slowest, are ahead by so many seconds.
        fn run(&mut self, seconds: u64, majority_ahead: u64, slowest_ahead: u64) {
            for _ in 0..seconds {
                (self.uptime, self.now) = (self.uptime + 1, self.now + 1);
                let [passed_micros, passed_everywhere_micros] =
                    [majority_ahead, slowest_ahead].map(|ahead| (self.now + ahead) * 1_000_000);
                let uptime = Duration::from_secs(self.uptime);
                self.expiry.note_outcome(self.now * 1000);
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
        node.expiry.corroborate(node.now * 1000, true);
        node.run(1, 0, 0);
        assert_eq!(node.lags(), [0, MONTH]);
        node.run(HOUR, 0, 0);
        assert_eq!(node.lags(), [0, 0]);
    }

    #[test]
    fn one_region_that_stays_behind_holds_the_horizon_back_for_only_a_day_and_an_hour() {
        let mut node = Node::start(MONTH);
        node.now -= HOUR;
        node.run(24 * HOUR + 1, HOUR, 0);
        node.now += HOUR;
        assert_eq!(node.lags()[0], 0, "old ids are refused on time after a day");
        node.now -= HOUR;
        node.run(HOUR, HOUR, 0);
        node.now += HOUR;
        assert_eq!(node.lags(), [0, 0]);
    }

    #[test]
    fn clocks_that_are_believed_too_soon_take_no_outcome_of_a_right_id_early() {
        let mut node = Node::start(0);
        node.run(20 * HOUR, MONTH, MONTH);
        assert!(node.expiry.horizon() <= (node.now - HOUR) * 1000);
        node.run(1, 0, 0);
        assert_eq!(node.lags(), [0, 0]);
    }

    #[test]
    fn a_majority_that_is_wrong_for_an_hour_is_not_believed_when_the_rest_join_it_for_a_moment() {
        let mut node = Node::start(0);
        node.run(2 * HOUR, MONTH, 0);
        node.run(2, MONTH, MONTH);
        assert_eq!(node.lags(), [0, 0]);
    }
}
