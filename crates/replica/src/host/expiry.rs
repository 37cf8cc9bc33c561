//! Which ids are too old to judge, whatever the clocks do.
//!
//! Forgetting cannot be undone: an id whose outcome may have been dropped must never run. So the times of such ids,
//! the *forgotten* ones, are intervals whose ends move no faster than this process is seen to run. To make up for time
//! that was spent down, a new interval is begun once the clocks have been believed for as long as an outcome lives. It
//! reaches no further than the ids of recorded outcomes bear out, and it leaves out the time that the clocks skipped.
//! If they were wrong after all, right ids fall in that gap, and run.
//!
//! The *horizon* moves on in the same way, but falls back with the clocks. Ids before it are refused, gaps included.
//!
//! Old ids are refused sooner than that, but only by clocks that all regions agree on, and that fit what this node
//! or a peer believed before. A new cluster has no earlier belief, so it goes by the earliest clock that it has seen.

use std::ops::Range;
use std::time::Duration;

use trellis_mesh::Clock;

use crate::IdTimes;
use crate::object::history::EXPIRY_SLACK_MILLIS;

/// A host reads the clock at least once a second. More between two readings may be a leap of the uptime.
pub(super) const MAX_STEP: Duration = Duration::from_secs(2);
/// Clocks agree while they are within this fraction of an outcome's life: a minute, by default.
const TOLERANCE_DIVISOR: u32 = 60;
/// A stamp follows any smaller leap. A link that lags makes a right clock look seconds behind, and a low stamp ends a claim early.
const MIN_LEAP: Duration = Duration::from_secs(60);
/// A time that came by a leap, or that some region disputes, is believed after this many lives: a day.
const LIVES_TO_OVERRULE: u32 = 24;
/// As long as a list remembers a writer: 31 days.
const LIVES_TO_LAST: u32 = 31 * 24;
/// A timeline follows clocks that gain or lose at most this fraction of the time that passes. Many small leaps would
/// otherwise carry it anywhere.
const MAX_DRIFT_DIVISOR: u32 = 1000;

/// Times are since the Unix epoch.
pub struct Expiry {
    life: Duration,
    horizon: Duration,
    forgotten: IdTimes,
    /// Running time that the forgotten intervals have yet to grow by. It is under a millisecond.
    unspent: Duration,
    /// A life before the time of a majority of the clocks, believed or not. No interval grows past it.
    limit: Duration,
    /// The present, or zero while the clocks are in doubt.
    trusted: Duration,
    last_uptime: Duration,
    /// The latest time that this node or a peer is known to have believed, moved on since. Zero if none.
    reference: Duration,
    /// The latest reference that was given up since this start, as from wrong clocks. It may have been the right one.
    abandoned: Duration,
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
            forgotten: IdTimes::default(),
            unspent: Duration::ZERO,
            limit: Duration::ZERO,
            trusted: Duration::ZERO,
            last_uptime: uptime,
            reference: Duration::ZERO,
            abandoned: Duration::ZERO,
            is_vouched_for: false,
            is_founding: false,
            earliest: Duration::MAX,
            newest_id: Duration::ZERO,
            believed: None,
            rival: None,
        }
    }

    /// Takes what this node's own disk says is forgotten.
    pub fn restore(&mut self, forgotten: &IdTimes) {
        self.forgotten.join(forgotten);
        self.horizon = self.horizon.max(Duration::from_millis(forgotten.end()));
    }

    /// Takes what a peer has forgotten, as far as the clocks call it old. Outcomes that were copied from there would
    /// otherwise lie in a gap of this node's intervals, and never be dropped.
    pub fn learn(&mut self, forgotten: &IdTimes) {
        self.forgotten.join(&forgotten.before(self.limit.as_millis() as u64));
    }

    /// Forgets every id before the horizon. A hole in the store may have held ids from any gap, so it needs this to expire.
    pub fn close_gaps(&mut self) {
        self.forgotten.join(&IdTimes::of(0..self.horizon()));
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

    pub fn life(&self) -> Duration {
        self.life
    }

    /// The outcomes of these ids may be gone. It only grows.
    pub fn forgotten(&self) -> &IdTimes {
        &self.forgotten
    }

    /// A Unix millisecond that is at least a life ago, as far as running time shows. It may go back.
    pub fn horizon(&self) -> u64 {
        self.horizon.as_millis() as u64
    }

    /// The horizon, without a leap ahead until the cluster has run for as long again, or for a month. The leap may be time spent
    /// down, or the correction of clocks that were slow. So it alone does not show that a date from before it is a month old.
    pub fn lasting_horizon(&self) -> u64 {
        let span = self.life * LIVES_TO_LAST;
        let lasting =
            self.forgotten.intervals().filter(|it| Duration::from_millis(it.end - it.start) >= span);
        lasting.last().map_or(0, |it| it.end.min(self.horizon()))
    }

    /// A Unix millisecond that the present may have reached. Unlike the horizon, it does not fall back with slow clocks.
    pub fn latest(&self) -> u64 {
        (self.horizon.max(self.reference).max(self.abandoned).as_millis() as u64).max(self.forgotten.end())
    }

    /// The times of the ids whose outcomes every replica should have.
    ///
    /// Under clocks that were ahead, replicas may have dropped outcomes from a time that is yet to come. They need not agree
    /// on when that time begins, so the range then ends a life after the present at the latest.
    pub fn complete(&self) -> Range<u64> {
        let present = (self.limit + self.life).as_millis() as u64;
        let begun = self.forgotten.intervals().filter(|it| it.start <= present);
        let start = begun.map(|it| it.end).fold(self.expired_before(), u64::max);
        let next = self.forgotten.intervals().find(|it| it.start > start);
        start..next.map_or(u64::MAX, |it| it.start.min(present.max(start) + self.life.as_millis() as u64))
    }

    /// Those of the forgotten ids whose outcomes the store is to drop. It leaves out any whose time is yet to come.
    pub fn droppable(&self) -> IdTimes {
        self.forgotten.before(self.limit.as_millis() as u64).shortened(EXPIRY_SLACK_MILLIS)
    }

    pub fn is_droppable(&self, millis: u64) -> bool {
        self.forgotten.contains_with_margin(millis, EXPIRY_SLACK_MILLIS)
            && Duration::from_millis(millis + EXPIRY_SLACK_MILLIS) < self.limit
    }

    /// Ids from before this Unix millisecond are to be refused. It may go back, so it must destroy nothing.
    pub fn expired_before(&self) -> u64 {
        self.horizon.max(self.trusted.saturating_sub(self.life)).as_millis() as u64
    }

    /// The time for an operation's stamp, in Unix microseconds.
    ///
    /// Stamps rise along a list, so one that is too high keeps that list ahead of all others until its time comes. One that
    /// is too low does no lasting harm. So a stamp follows no leap ahead that some region's clock disputes.
    pub fn stamp(&self, clock: &Clock) -> u64 {
        let [wall, slowest] = [clock.wall_micros, clock.passed_everywhere_micros].map(Duration::from_micros);
        let undisputed = self.reference.max(slowest);
        // After a start of all nodes, any clock may be right that is not behind the time on their disks.
        let has_belief = self.vouches() || !self.reference.is_zero() && slowest + MIN_LEAP >= self.reference;
        let has_leapt = has_belief && !slowest.is_zero() && wall > undisputed + MIN_LEAP;
        if has_leapt { undisputed.as_micros() as u64 } else { clock.wall_micros }
    }

    /// Whether the clocks are beyond doubt.
    pub fn is_trusted(&self) -> bool {
        !self.trusted.is_zero()
    }

    pub fn advance(&mut self, clock: Clock) {
        let elapsed = clock.uptime.saturating_sub(std::mem::replace(&mut self.last_uptime, clock.uptime));
        let step = elapsed.min(MAX_STEP);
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
        self.limit = passed.saturating_sub(self.life);
        self.horizon = self.limit.min(self.horizon + step);
        self.grow_forgotten(step);

        let is_unanimous = self.agree(passed, Duration::from_micros(clock.passed_everywhere_micros));
        // The belief may be from wrong clocks at the founding. It would make ids expire if they went wrong again.
        // One that outcomes were dropped by has lasted long, and takes as long to give up.
        let has_lasted = |it: &Timeline| self.agree(it.now, passed) && it.unanimous_for >= self.life;
        if is_unanimous
            && passed + self.life / 2 < self.reference
            && (Duration::from_millis(self.forgotten.end()) < self.limit
                || self.believed.iter().chain(&self.rival).any(has_lasted))
        {
            self.abandoned = self.abandoned.max(self.reference);
            (self.believed, self.reference, self.is_vouched_for) = (None, Duration::ZERO, false);
        }
        let Some(Timeline { age, confirmed_for: Some(confirmed_for), .. }) =
            self.follow(passed, elapsed, is_unanimous)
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
            self.forget_between(passed.saturating_sub(age + self.life), borne_out.saturating_sub(self.life));
        }
    }

    fn grow_forgotten(&mut self, step: Duration) {
        let (millis, limit) = ((self.unspent + step).as_millis() as u64, self.limit.as_millis() as u64);
        self.unspent = self.unspent + step - Duration::from_millis(millis);
        if millis > 0 {
            self.forgotten = self.forgotten.with_ends(|end| end.max(limit.min(end + millis)));
        }
    }

    /// It begins a little sooner, at a round time, so that nodes which started together forget the same ids.
    fn forget_between(&mut self, start: Duration, end: Duration) {
        let [start, end] = [start, end].map(|time| time.as_millis() as u64);
        if start < end && !self.forgotten.covers(&(start..end)) {
            let rounded = start - start % EXPIRY_SLACK_MILLIS;
            self.forgotten.join(&IdTimes::of(rounded.saturating_sub(EXPIRY_SLACK_MILLIS)..end));
        }
    }

    fn agree(&self, one: Duration, other: Duration) -> bool {
        one.abs_diff(other) <= (self.life / TOLERANCE_DIVISOR).max(MAX_STEP)
    }

    /// Counts a reading towards its timeline, and returns that if it is the believed one.
    fn follow(&mut self, now: Duration, elapsed: Duration, is_unanimous: bool) -> Option<Timeline> {
        let step = elapsed.min(MAX_STEP);
        // Timelines have been moved on by the step alone, so after a pause they are behind by the rest.
        let (drift, paused) = (step / MAX_DRIFT_DIVISOR, elapsed - step);
        let extend = |timeline: Option<Timeline>| {
            timeline.filter(|it| self.agree(it.now, now)).map(|it| Timeline {
                now: now.clamp(it.now.saturating_sub(drift), it.now + paused + drift),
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
            expiry.restore(&IdTimes::of(0..(now - downtime - HOUR) * 1000));
            expiry.corroborate((now - downtime) * 1000, false);
            Self { expiry, uptime: 0, now }
        }

        fn found() -> Self {
            let mut expiry = Expiry::new(Duration::from_secs(HOUR), Duration::ZERO);
            expiry.trust_clocks();
            Self { expiry, ..Self::start(0) }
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
                    system_micros: passed_micros,
                    wall_micros: passed_micros,
                    passed_micros,
                    passed_everywhere_micros,
                    unpassed_micros: passed_micros,
                    latest_micros: passed_micros,
                });
            }
        }

        fn has_expired(&self, millis: u64) -> bool {
            millis < self.expiry.expired_before() || self.expiry.forgotten().contains(millis)
        }

        /// How far the refusals and the forgetting lag behind an hour ago. Neither may be ahead.
        fn lags(&self) -> [u64; 2] {
            [self.expiry.expired_before(), self.expiry.forgotten().end()]
                .map(|millis| (self.now - HOUR).checked_sub(millis / 1000).expect("it is early"))
        }
    }

    #[test]
    fn the_latest_time_does_not_fall_back_with_slow_clocks() {
        for (mut node, age) in [(Node::start(0), 2 * HOUR), (Node::found(), 60)] {
            node.run(age, 0, 0);
            let was = node.now;
            node.now -= 2 * MONTH;
            node.run(30 * HOUR, 0, 0);
            assert!(node.expiry.latest() >= (was - HOUR) * 1000);
        }
    }

    /// A day after its clocks were put right, and the date that it gave to a writer before.
    fn founded_under_slow_clocks(slow_for: u64) -> (Node, u64) {
        let mut node = Node::found();
        node.now -= 2 * MONTH;
        node.run(slow_for, 0, 0);
        let dated = node.expiry.latest();
        node.now += 2 * MONTH;
        node.run(26 * HOUR, 0, 0);
        (node, dated)
    }

    fn looks_a_month_old(node: &Node, dated: u64) -> bool {
        node.expiry.lasting_horizon() >= dated + MONTH * 1000
    }

    #[test]
    fn a_date_from_slow_clocks_at_the_founding_is_a_month_old_only_after_a_month() {
        for slow_for in [600, 3 * HOUR] {
            let (mut node, dated) = founded_under_slow_clocks(slow_for);
            node.run(MONTH - 27 * HOUR, 0, 0);
            assert!(!looks_a_month_old(&node, dated));
            node.run(27 * HOUR, 0, 0);
            assert!(looks_a_month_old(&node, dated));
        }
    }

    /// Catches `believe-any-clock`.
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
        assert!(node.expiry.forgotten().end() <= (node.now - HOUR) * 1000);
        node.run(1, 0, 0);
        assert_eq!(node.lags(), [0, 0]);
    }

    #[test]
    fn clocks_that_creep_ahead_expire_nothing_early() {
        let mut node = Node::start(0);
        node.run(2 * HOUR, 0, 0);
        for ahead in (40..3 * HOUR).step_by(40) {
            node.expiry.note_outcome((node.now + ahead) * 1000);
            node.run(2, ahead, ahead);
            assert!(!node.has_expired((node.now - HOUR + 61) * 1000));
        }
    }

    #[test]
    fn right_ids_run_as_soon_as_clocks_are_put_right_that_were_believed_for_days() {
        let mut node = Node::start(0);
        for _ in 0..50 {
            node.expiry.note_outcome((node.now + MONTH) * 1000);
            node.run(HOUR, MONTH, MONTH);
        }
        let dropped = (node.now + MONTH - 10 * HOUR) * 1000;
        assert!(node.expiry.forgotten().contains(dropped));
        node.run(1, 0, 0);
        assert!(!node.has_expired((node.now - HOUR) * 1000));
        assert!(node.has_expired(dropped));
        node.run(5 * HOUR, 0, 0);
        let forgotten = |age| node.expiry.forgotten().contains((node.now - age) * 1000);
        assert_eq!([forgotten(HOUR), forgotten(HOUR + 1)], [false, true]);
    }

    #[test]
    fn outcomes_are_compared_again_once_the_clocks_are_right() {
        let mut node = Node::start(0);
        node.expiry.note_outcome((node.now + MONTH + 4 * HOUR) * 1000);
        node.run(4 * HOUR, MONTH, MONTH);
        node.run(HOUR, 0, 0);
        let complete = node.expiry.complete();
        assert!(complete.contains(&(node.now * 1000)), "new outcomes are not compared");
        assert!(node.expiry.forgotten().end() > complete.end && !node.expiry.forgotten().overlaps(&complete));
    }

    #[test]
    fn a_majority_that_is_wrong_for_an_hour_is_not_believed_when_the_rest_join_it_for_a_moment() {
        let mut node = Node::start(0);
        node.run(2 * HOUR, MONTH, 0);
        node.run(2, MONTH, MONTH);
        assert_eq!(node.lags(), [0, 0]);
    }
}

/// Seed 8411684 in journal/fifty-thousand-seeds.md.
#[test]
fn links_that_lag_hold_back_no_stamp_however_short_an_outcomes_life() {
    let (mut expiry, now) = (Expiry::new(Duration::from_secs(12), Duration::ZERO), 1 << 50);
    let heard = now - 2_600_000;
    expiry.corroborate(heard / 1000, true);
    let clock = Clock { wall_micros: now, passed_everywhere_micros: heard, ..Clock::default() };
    assert_eq!(expiry.stamp(&clock), now);
}
