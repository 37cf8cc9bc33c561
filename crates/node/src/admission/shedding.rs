//! Which requests a worker refuses when all together ask too much of it, before they have cost anything much.
//!
//! The sign of overload is a queue that stays late; a burst or a hiccup drains by itself and refuses nobody.
//! On a busy worker that takes long, so a queue is also left alone for as long as it shrinks.
//! The first to go are the requests of any *flow* that takes an unfair share, so that its flood is over before its
//! neighbours notice. Only if the queue is still late does everybody's excess go. A flow is a household or a list
//! ([`Account::flow`](super::Account::flow)).
//!
//! The merge of a backlog must not starve claims. So while one goes on they are *favoured*: other calls go in their place.

use std::time::Duration;

use foldhash::HashMap;
use trellis_api::Overload;

use super::turnstile::{Review, Turnstile};
use super::under_way::UnderWay;
use crate::memory::QueueLimits;

/// A request that has queued for this long is late.
const LATE: Duration = Duration::from_millis(20);
/// For how long the queue must have been late before floods are shed, and before anything is.
const SHED_FLOODS_AFTER: Duration = Duration::from_millis(100);
const SHED_ALL_AFTER: Duration = Duration::from_millis(600);
/// The wait at which a queue is held in an overload. A shared machine can be slow for this long, and recover.
const TOO_LATE: Duration = Duration::from_millis(200);
/// A longer queue is served whole while its wait falls by one part in this many of the time that passes.
const MIN_DRAIN_PART: u32 = 20;
/// Waits differ by this much from one loop iteration to the next.
const DRAIN_JITTER: Duration = Duration::from_millis(50);
/// Clients take edits that wait for longer as the sign of a stalled node.
const MAX_DRAINING: Duration = Duration::from_secs(1);
/// A favoured request that has waited longer might end in doubt.
const TOO_LATE_IF_FAVOURED: Duration = Duration::from_secs(2);
/// So that a flood of claims cannot shut edits out, only one request in so many is spared, and only so many in a row.
const REQUESTS_PER_FAVOUR: u32 = 4;
const MAX_FAVOURS: u32 = 512;
/// After shedding a flood, a worker sheds the next without delay for this long.
const WARY_FOR: Duration = Duration::from_secs(1);
/// A flow counts as alone once no other has asked for this long.
const COMPANY_FOR: Duration = Duration::from_secs(1);
/// Of this many requests that are let in, one flow may have `FAIR_SHARE`.
const WINDOW: usize = 2048;
const FAIR_SHARE: u32 = 64;

/// The reads of watches have places of their own, since one that is passed on keeps its place while it waits.
const MOST_WATCHING: usize = 131_072;
pub const MAX_PLACES: usize = 2 * QueueLimits::MAX.requests + MOST_WATCHING;
/// Once half of all places are taken, one flow may have one in this many.
const FAIR_PART: usize = 64;

/// Tells a flooding flow from its neighbours while there is not room for all.
#[derive(Default)]
pub struct Shares {
    granted: usize,
    by_flow: HashMap<u64, u32>,
}

impl Shares {
    pub fn grant(&mut self, flow: u64) -> bool {
        if self.granted == WINDOW {
            self.forget();
        }
        let share = self.by_flow.entry(flow).or_default();
        let is_fair = *share < FAIR_SHARE;
        if is_fair {
            *share += 1;
            self.granted += 1;
        }
        is_fair
    }

    pub fn forget(&mut self) {
        if std::mem::take(&mut self.granted) > 0 {
            self.by_flow.clear();
        }
    }
}

/// Tells the queue that a stall has left from that of an overload.
#[derive(Default)]
struct Backlog {
    /// The wait as shedding fell due, with some slack. Zero once the queue has failed to shrink from that.
    ceiling: Duration,
}

impl Backlog {
    fn is_draining(&mut self, waited: Duration, late_for: Duration) -> bool {
        match late_for.checked_sub(SHED_ALL_AFTER) {
            None => self.ceiling = (waited + DRAIN_JITTER).min(MAX_DRAINING),
            Some(since) if waited + since / MIN_DRAIN_PART > self.ceiling => self.ceiling = Duration::ZERO,
            Some(_) => {}
        }
        !self.ceiling.is_zero()
    }
}

pub struct Shedding {
    /// What a flow is told that takes too much.
    unfair: Overload,
    review: Review,
    late_since: Option<Duration>,
    backlog: Backlog,
    wary_until: Duration,
    last_flow: Option<u64>,
    /// Until then, that flow has neighbours.
    company_until: Duration,
    shares: Shares,
    /// In requests.
    credit_for_favours: u32,
    /// Of each kind.
    max_under_way: usize,
    local: UnderWay,
    with_peers: UnderWay,
    watching: usize,
}

/// What a request may have to wait for. Each kind has places of its own, so that none crowds out another.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Awaits {
    Disk,
    /// Over a jammed link that takes seconds.
    Peers,
    /// A watch's read.
    Change,
}

impl Shedding {
    pub fn new(unfair: Overload, max_under_way: usize) -> Self {
        let (review, late_since, wary_until, shares, local, with_peers) = Default::default();
        let (last_flow, company_until, watching) = Default::default();
        Self {
            unfair,
            review,
            late_since,
            backlog: Backlog::default(),
            wary_until,
            last_flow,
            company_until,
            shares,
            credit_for_favours: 0,
            max_under_way,
            local,
            with_peers,
            watching,
        }
    }

    pub fn review_if_due(&mut self, turnstile: &Turnstile, now: Duration) {
        self.review.hold_if_due(turnstile, now);
    }

    /// For a request that has passed [`Self::judge_wait`], and must wait. It must be reported to [`Self::leave`].
    pub fn enter(&mut self, flow: u64, awaits: Awaits) -> Result<(), Overload> {
        let under_way = match awaits {
            Awaits::Disk => &mut self.local,
            Awaits::Peers => &mut self.with_peers,
            Awaits::Change if self.watching >= MOST_WATCHING => return Err(Overload::QueueFull),
            Awaits::Change => {
                self.watching += 1;
                return Ok(());
            }
        };
        if under_way.count() >= self.max_under_way {
            return Err(Overload::QueueFull);
        }
        let is_crowded = under_way.count() >= self.max_under_way / 2;
        let max_of_flow = if is_crowded { self.max_under_way / FAIR_PART } else { usize::MAX };
        if under_way.enter(flow, max_of_flow) { Ok(()) } else { Err(self.unfair) }
    }

    /// `now` is an uptime.
    pub fn leave(&mut self, flow: u64, awaits: Awaits, waited: Duration, now: Duration) {
        match awaits {
            Awaits::Disk => self.local.leave(flow),
            Awaits::Peers => {
                self.with_peers.note_wait(flow, waited, now);
                self.with_peers.leave(flow);
            }
            Awaits::Change => self.watching -= 1,
        }
    }

    /// Until then it does no harm to take a request for local that is not.
    pub fn is_filling(&self) -> bool {
        self.local.count() >= self.max_under_way / 4
    }

    pub fn shrink(&mut self) {
        self.local.shrink();
        self.with_peers.shrink();
    }

    pub fn under_way(&self) -> usize {
        self.local.count() + self.with_peers.count()
    }

    pub fn queue_ran_empty(&mut self) {
        self.late_since = None;
        self.shares.forget();
    }

    pub fn is_late(&self) -> bool {
        self.late_since.is_some()
    }

    /// `now` is an uptime.
    pub fn judge_wait(
        &mut self,
        flow: u64,
        is_favoured: bool,
        waited: Duration,
        now: Duration,
    ) -> Result<(), Overload> {
        self.credit_for_favours = (self.credit_for_favours + 1).min(MAX_FAVOURS * REQUESTS_PER_FAVOUR);
        if self.last_flow.replace(flow).is_some_and(|last| last != flow) {
            if now >= self.company_until {
                // The queue was late for one flow's sake, which must get no newcomer refused.
                self.late_since = None;
            }
            self.company_until = now + COMPANY_FOR;
        }
        if waited < LATE {
            self.review.count(false, false);
            self.queue_ran_empty();
            return Ok(());
        }
        let late_for = now - *self.late_since.get_or_insert(now);
        let is_draining = self.backlog.is_draining(waited, late_for);
        if late_for < SHED_FLOODS_AFTER && now >= self.wary_until {
            return Ok(());
        }
        if !self.shares.grant(flow) {
            // A flow that is alone is unfair to nobody, so it is shed only to bound the wait.
            if now >= self.company_until && waited < TOO_LATE {
                return Ok(());
            }
            self.wary_until = now + WARY_FOR;
            return Err(self.unfair);
        }
        let is_too_late = !is_draining && waited >= TOO_LATE;
        // The door lets these in whatever the review says, so their refusals must not close it for the others.
        if is_too_late && is_favoured {
            let credit = self.credit_for_favours.checked_sub(REQUESTS_PER_FAVOUR);
            self.credit_for_favours =
                credit.filter(|_| waited < TOO_LATE_IF_FAVOURED).ok_or(Overload::QueueLate)?;
            return Ok(());
        }
        self.review.count(true, is_too_late);
        if is_too_late { Err(Overload::QueueLate) } else { Ok(()) }
    }
}

/// The most room that a table of requests keeps, with this many in it.
pub fn roomy(used: usize) -> usize {
    256 + 4 * used
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Shedding {
        fn admit(
            &mut self,
            flow: u64,
            awaits: Awaits,
            arrived: Duration,
            now: Duration,
        ) -> Result<(), Overload> {
            self.judge_wait(flow, false, now.saturating_sub(arrived), now)
                .and_then(|()| self.enter(flow, awaits))
        }
    }

    /// Two seconds of a worker that serves a request in 10 µs and refuses one in 1 µs.
    /// Returns each request's list, and its wait if it was served.
    fn run(gap_micros: u64, list_of: impl Fn(u64) -> u64) -> Vec<(u64, Option<Duration>)> {
        let (mut shedding, mut now) =
            (Shedding::new(Overload::ListShare, QueueLimits::MAX.requests), Duration::ZERO);
        let serve = |number| {
            let (list, arrived) = (list_of(number), Duration::from_micros(number * gap_micros));
            now = now.max(arrived);
            let served = shedding
                .admit(list, Awaits::Disk, arrived, now)
                .map(|()| shedding.leave(list, Awaits::Disk, now - arrived, now))
                .is_ok();
            now += Duration::from_micros(if served { 10 } else { 1 });
            (list, served.then_some(now - arrived))
        };
        (0..2_000_000 / gap_micros).map(serve).collect()
    }

    #[test]
    fn a_flooded_list_is_shed_and_its_neighbours_are_not() {
        let answers = run(3, |number| if number % 10 == 0 { number } else { 1 });
        assert!(answers.iter().any(|&(list, wait)| list == 1 && wait.is_none()));
        assert!(answers.iter().all(|&(list, wait)| list == 1 || wait.is_some()));
    }

    #[test]
    fn at_three_times_its_capacity_a_worker_serves_most_of_that_and_keeps_waits_short() {
        let waits: Vec<_> = run(3, |number| number).into_iter().filter_map(|(_, wait)| wait).collect();
        assert!(waits.len() > 150_000, "{}", waits.len());
        assert!(waits[waits.len() / 2..].iter().all(|&wait| wait < 2 * TOO_LATE));
    }

    #[test]
    fn favoured_claims_are_not_shed_unless_they_are_the_flood() {
        let shed_claims_and_served_others = |one_claim_in: u64| {
            let (mut shedding, mut now) = (Shedding::new(Overload::ListShare, 2048), Duration::ZERO);
            let (mut shed, mut served) = (0, 0);
            for number in 0..400_000 {
                let lot = xxhash_rust::xxh3::xxh3_64(&u64::to_le_bytes(number));
                let (is_claim, arrived) =
                    (lot.is_multiple_of(one_claim_in), Duration::from_micros(5 * number));
                now = now.max(arrived);
                let is_served = shedding.judge_wait(number, is_claim, now - arrived, now).is_ok();
                now += Duration::from_micros(if is_served { 10 } else { 1 });
                shed += u32::from(is_claim && !is_served);
                served += u32::from(!is_claim && is_served && number >= 200_000);
            }
            (shed, served)
        };
        assert!(matches!(shed_claims_and_served_others(16), (0, 50_000..)));
        assert!(matches!(shed_claims_and_served_others(2), (1.., 10_000..)));
    }

    /// Its clients alone take all of the worker's time, and a catch-up adds a 24th. See journal/bugs/merge-got-claims-shed.md.
    #[test]
    #[should_panic(expected = "an edit is shed")]
    fn known_issue_a_busy_worker_sheds_no_edit_for_a_merge() {
        let (mut shedding, mut now) = (Shedding::new(Overload::ListShare, 2048), Duration::ZERO);
        for number in 0..400_000 {
            let waited = now - Duration::from_micros(24 * number);
            assert!(shedding.judge_wait(number, number % 16 == 0, waited, now).is_ok(), "an edit is shed");
            now += Duration::from_micros(25);
        }
    }

    #[test]
    fn a_lone_client_that_waits_for_each_long_batch_is_never_shed() {
        let (mut shedding, mut now) =
            (Shedding::new(Overload::ListShare, QueueLimits::MAX.requests), Duration::ZERO);
        for _ in 0..10 {
            let arrived = now;
            for _ in 0..3500 {
                now += Duration::from_micros(50);
                assert_eq!(shedding.admit(1, Awaits::Disk, arrived, now), Ok(()));
                shedding.leave(1, Awaits::Disk, now - arrived, now);
            }
        }
    }

    #[test]
    fn a_lone_flood_is_shed_and_a_neighbour_that_comes_late_is_not() {
        let answers = run(3, |number| if number > 400_000 && number % 10 == 0 { number } else { 1 });
        assert!(answers[..400_000].iter().any(|&(_, wait)| wait.is_none()));
        assert!(answers.iter().all(|&(list, wait)| wait.map_or(list == 1, |wait| wait < 2 * TOO_LATE)));
    }

    /// Ten hot lists ask for 1,500 claims a second and the others for 100. A starved leader decides 1,000, in order.
    /// This worker takes each in at once, so its queue is never late. See journal/bugs/hot-lists-on-starved-nodes.md.
    #[test]
    fn hot_lists_are_shed_before_their_claims_make_those_of_others_time_out() {
        const HOT_LISTS: u64 = 10;
        let mut shedding = Shedding::new(Overload::ListShare, QueueLimits::MAX.requests);
        let (mut under_way, mut decided) = (std::collections::VecDeque::new(), Duration::ZERO);
        for number in 1..32_000 {
            let now = Duration::from_micros(number * 625);
            while let Some((list, arrived, _)) = under_way.pop_front_if(|(_, _, decided)| *decided <= now) {
                shedding.leave(list, Awaits::Peers, now - arrived, now);
            }
            let list = if number % 16 == 0 { number } else { number % HOT_LISTS };
            let is_taken = shedding.admit(list, Awaits::Peers, now, now).is_ok();
            if is_taken {
                decided = decided.max(now) + Duration::from_millis(1);
                under_way.push_back((list, now, decided));
            }
            if list >= HOT_LISTS {
                assert!(is_taken, "an ordinary list's claim is refused");
                assert!(decided - now < Duration::from_secs(5), "an ordinary list's claim times out");
            }
        }
    }

    #[test]
    fn the_queue_after_a_pause_is_served_whole() {
        let mut shedding = Shedding::new(Overload::ListShare, QueueLimits::MAX.requests);
        let now = |number: u64| Duration::from_secs(1) + Duration::from_micros(number * 10);
        assert!((0..5000).all(|number| shedding.admit(1, Awaits::Disk, Duration::ZERO, now(number)).is_ok()));
    }

    #[test]
    fn a_busy_worker_sheds_nothing_after_a_stall_unless_its_queue_fails_to_shrink() {
        let shed_after = |stall_millis, gap_nanos: u64| {
            let mut shedding = Shedding::new(Overload::ListShare, QueueLimits::MAX.requests);
            let mut now = Duration::from_millis(stall_millis);
            let is_shed = |number: &u64| {
                let arrived = Duration::from_nanos(number * gap_nanos);
                now = now.max(arrived);
                let is_shed = shedding.judge_wait(*number, false, now - arrived, now).is_err();
                now += Duration::from_micros(if is_shed { 1 } else { 10 });
                is_shed
            };
            (0..500_000).filter(is_shed).count()
        };
        assert_eq!([shed_after(400, 11_000), shed_after(900, 12_000)], [0, 0]);
        assert!(shed_after(400, 10_000) > 0 && shed_after(2000, 12_000) > 0);
    }

    #[test]
    fn a_list_whose_requests_never_end_leaves_room_for_others() {
        let (mut shedding, now) =
            (Shedding::new(Overload::ListShare, QueueLimits::MAX.requests), Duration::ZERO);
        while shedding.admit(1, Awaits::Disk, now, now).is_ok() {}
        assert!(shedding.admit(2, Awaits::Disk, now, now).is_ok());
    }

    #[test]
    fn claims_that_never_end_leave_edits_their_places_even_on_the_same_list() {
        let (mut shedding, now) = (Shedding::new(Overload::ListShare, 2048), Duration::ZERO);
        (0..100).for_each(|list| while shedding.admit(list, Awaits::Peers, now, now).is_ok() {});
        assert_eq!(shedding.admit(100, Awaits::Peers, now, now), Err(Overload::QueueFull));
        assert!((0..1000).all(|_| shedding.admit(0, Awaits::Disk, now, now).is_ok()));
    }
}
