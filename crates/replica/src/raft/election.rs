//! Who leads. Raft's own timers are never run, so an idle group costs nothing.
//!
//! The mesh says when a leader is gone, and probes of the order lane say when only its heartbeats get through.
//! The others then stand in a fixed order, so votes seldom split. The seats that are best placed come first, and which
//! of them is the very first differs from shard to shard. A leader prods only followers that lag, and hands over when it
//! ails or when another seat comes first.

use std::time::Duration;

use raft::StateRole;
use raft::eraftpb::MessageType;
use rand::Rng;
use smallvec::SmallVec;
use trellis_mesh::{Health, cost_to_match, is_shunned};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::group::raft_id;
use super::raft_log::LogEnd;
use super::silent_leader::CALLED_OFF_WITHIN;
use crate::host::context::Context;
use crate::host::queues::BLOCKED;
use crate::replica::Replica;
use crate::{Seat, Seats};

/// Added to every wait that goes by round trips, for the disks and the threads.
pub const SLACK: Duration = Duration::from_millis(60);
/// Takes the place of [`SLACK`] in an election that needs the votes of ailing replicas. Each of its four messages may wait for
/// a slow sync. It doubles with each term that has had no leader, up to [`MAX_DOUBLINGS`] times.
const SLOW_DISK_SLACK: Duration = Duration::from_millis(500);
const MAX_DOUBLINGS: u64 = 3;
/// While most replicas ail, a leader gets so many times as long. Probes and commits then wait for slow syncs at both
/// ends, whoever leads, and an election takes seconds.
const SLOW_DISK_FACTOR: u32 = 3;
/// A pre-vote changes nothing, so it is simply asked again until the voters have lost the leader too.
const PRE_VOTE_AGAIN: Duration = Duration::from_millis(70);
/// Replicas find a leader silent at most so far apart, since each allows for its own link's jitter.
const EARLY_GRANT_LASTS: Duration = Duration::from_millis(250);
/// An ailing leader gets this long to hand over by itself.
const AILING_GRACE: Duration = Duration::from_millis(250);
const HANDOVER_LIMIT: Duration = Duration::from_secs(1);
/// A leader that leaves an entry uncommitted for this long may be replaced, though this replica hears it well.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(3);
/// A replica that has known no leader for this long, in one term, probes its lanes to all the others.
const DOUBT_PEERS_AFTER: Duration = Duration::from_secs(2);
/// The first seat must have been fit for this long before it gets its shard back.
const STEADY: Duration = Duration::from_secs(3);
/// A handover delays the claims of a quarter of a second. Spread over this time, that is under two in a thousand.
const REBALANCE_WITHIN: Duration = Duration::from_secs(150);
/// The same for a leader that is a little further than the best, which costs each claim less than a handover costs one.
const IMPROVE_WITHIN: Duration = Duration::from_secs(75);
/// And for one that stalls, or is further by more than [`BADLY_PLACED`].
const MOVE_WITHIN: Duration = Duration::from_secs(12);
/// The first leaders after a whole cluster's start are elected before the costs of leading are known, and often are all one
/// node. For this long after its start, such a leader hands over at the first quiet moment. See journal/spreading-load.md.
const FIRST_PLACEMENT: Duration = Duration::from_secs(20);
const BADLY_PLACED: Duration = Duration::from_millis(50);
/// A follower that lacks only a commit has nearly always had it from a coordinator. One that must copy the shard may take minutes.
const PROD_AT_LEISURE_AFTER: Duration = Duration::from_secs(1);
/// A shard that has ordered nothing for this long need not wait for that.
const IDLE_AFTER: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Election {
    /// The term in which this replica has been without a leader, and since when.
    leaderless: Option<(u64, Duration)>,
    next_try: Duration,
    /// The step by which that was reckoned.
    step: Duration,
    /// Who has granted it a pre-vote since then.
    granted: Seats,
    /// Who would have, but has a longer log. And the longest of those.
    longer: (Seats, Option<(LogEnd, Seat)>),
    /// Until then, the one of those that it has nominated is counting its votes.
    nominee_until: Duration,
    /// Grants that came before this replica had lost the leader too: whose, for which term, with which log, and when.
    early_grants: Vec<(Seat, u64, LogEnd, Duration)>,
    /// The terms that it has stood in since there was last a leader.
    candidacies: u32,
    /// The last term in which a candidate with a worse log asked for its vote.
    outdid_in: Option<u64>,
    /// For each follower, how far it had come, and when it last moved or was prodded.
    followers: [((u64, u64), Duration); Seat::MOST],
    /// A follower's lagging commit when another replica asked for a pre-vote, and when that first was.
    timed_commit: Option<((u64, u64), Duration)>,
    last_proposal: Duration,
    first_fit_since: Option<Duration>,
    /// It has known another leader since its start.
    has_followed: bool,
    /// When Raft was asked to hand over.
    handover: Option<Duration>,
}

impl Election {
    pub fn is_handing_over(&self) -> bool {
        self.handover.is_some()
    }

    pub fn note_proposal(&mut self, now: Duration) {
        self.last_proposal = now;
    }

    pub fn note_grant(&mut self, voter: Seat, for_term: u64, log: LogEnd, now: Duration) {
        if self.leaderless.is_none() {
            self.early_grants.retain(|(seat, ..)| *seat != voter);
            self.early_grants.push((voter, for_term, log, now));
        }
    }

    /// Begins a tally of pre-votes.
    fn count_early_grants(&mut self, for_term: u64, own_log: LogEnd, now: Duration) {
        (self.granted, self.longer, self.nominee_until) = Default::default();
        for (voter, term, log, came) in std::mem::take(&mut self.early_grants) {
            match term == for_term && now < came + EARLY_GRANT_LASTS {
                true if log > own_log => self.note_longer(voter, log),
                true => self.granted = self.granted.with(voter),
                false => {}
            }
        }
    }

    fn note_longer(&mut self, voter: Seat, log: LogEnd) {
        self.longer = (self.longer.0.with(voter), self.longer.1.max(Some((log, voter))));
    }
}

impl Replica {
    /// Whether an ordered operation could be offered now.
    pub fn can_order(&self, cx: &Context) -> bool {
        self.group.leader().is_some_and(|leader| cx.reaches(self.tenancy.node(leader)))
            && self.has_majority(cx)
    }

    /// Whether a majority has lately agreed to an election, which takes long since most replicas ail.
    pub fn is_electing_slowly(&self, cx: &Context) -> bool {
        let is_recent = |(_, since)| cx.since(since) < self.longest_wait(cx);
        self.has_majority(cx)
            && !self.is_majority_well(cx)
            && self.group.term() > self.group.log().end().term
            && self.election.leaderless.is_some_and(is_recent)
    }

    fn is_majority_well(&self, cx: &Context) -> bool {
        self.voters(cx, Health::Well).len() >= self.majority()
    }

    fn leader_timeout(&self, cx: &Context, usual: Duration) -> Duration {
        if self.is_majority_well(cx) { usual } else { usual * SLOW_DISK_FACTOR }
    }

    pub fn may_lead(&self) -> bool {
        self.standing.allows(self.group.log().end())
    }

    pub(super) fn may_vote(
        &mut self,
        cx: &mut Context,
        candidate: Seat,
        kind: MessageType,
        term: u64,
        log: LogEnd,
    ) -> bool {
        if kind == MessageType::MsgRequestVote && log < self.group.log().end() {
            self.election.outdid_in = self.election.outdid_in.max(Some(term));
        }
        if !self.standing.allows(log) {
            cx.counters.votes_barred += 1;
            return false;
        }
        if kind != MessageType::MsgRequestPreVote {
            return true;
        }
        let Some(leader) = self.group.leader() else { return self.is_worth_a_term(cx, candidate) };
        if leader == candidate && term > self.group.term() {
            self.forget_leader();
            return true;
        }
        if self.group.leading_term().is_some() {
            self.group.raft_mut().ping();
        }
        // The candidate may be the only one whose clients have noticed that the leader's frames do not arrive.
        self.doubt_leader(cx);
        self.time_commit(cx);
        // One replica that has lost sight of a sound leader must not unseat it.
        let grants =
            term > self.group.term() + 1 || !self.is_sound(cx, leader) && self.is_worth_a_term(cx, candidate);
        if grants && log >= self.group.log().end() {
            self.on_granting_pre_vote(cx, candidate);
        }
        grants
    }

    /// The term and the commit of a follower that has entries beyond it.
    fn lagging_commit(&self) -> Option<(u64, u64)> {
        let log = &self.group.raft().raft_log;
        let is_waiting = log.last_index() > log.committed && self.group.leading_term().is_none();
        is_waiting.then_some((self.group.term(), log.committed))
    }

    fn time_commit(&mut self, cx: &Context) {
        let commit = self.lagging_commit();
        if commit != self.election.timed_commit.map(|(timed, _)| timed) {
            self.election.timed_commit = commit.map(|commit| (commit, cx.now()));
        }
    }

    /// The leader's frames may reach this follower and too few others. Those need its vote, and its longer log.
    fn is_commit_overdue(&self, cx: &Context) -> bool {
        let is_overdue = |(timed, since)| {
            cx.since(since) > self.leader_timeout(cx, COMMIT_TIMEOUT) && self.lagging_commit() == Some(timed)
        };
        self.election.timed_commit.is_some_and(is_overdue)
    }

    /// A candidate that ails may never hear its votes, and would keep starting terms. So the well go first.
    /// Once each has had its chance, perhaps only an ailing replica has the log to lead.
    fn is_worth_a_term(&self, cx: &Context, candidate: Seat) -> bool {
        let well = self.voters(cx, Health::Well).minus(self.blocked(cx));
        let patience = self.longest_wait(cx) + self.step(cx);
        well.has(candidate)
            || well.len() < self.majority()
            || self.election.leaderless.is_some_and(|(_, since)| cx.since(since) > patience)
    }

    /// The time that one candidate is given before the next stands.
    fn step(&self, cx: &Context) -> Duration {
        let failed_terms = self.group.term().saturating_sub(self.group.log().end().term);
        let slack = if self.is_majority_well(cx) {
            SLACK
        } else {
            SLOW_DISK_SLACK * (1 << failed_terms.min(MAX_DOUBLINGS))
        };
        2 * self.round_trip(cx, self.tenancy.seats()) + 4 * self.backlog_to_majority(cx) + slack
    }

    fn longest_wait(&self, cx: &Context) -> Duration {
        self.step(cx) * (self.tenancy.seats().len() as u32 + 1) + AILING_GRACE
    }

    pub fn forget_leader(&mut self) {
        let term = self.group.term();
        self.group.raft_mut().become_follower(term, raft::INVALID_ID);
    }

    /// Heartbeats have a connection of their own, so they do not show that the leader's frames get through.
    pub fn doubt_leader(&self, cx: &mut Context) {
        if let Some(leader) = self.group.leader().filter(|leader| Some(*leader) != self.tenancy.seat) {
            cx.outbox.queues.doubt(self.tenancy.node(leader));
        }
    }

    /// The others may have a leader whose frames have never arrived here. They refuse pre-votes, but do not name it.
    fn doubt_peers_if_long_leaderless(&self, cx: &mut Context) {
        let is_long = |(_, since)| cx.since(since) > self.leader_timeout(cx, DOUBT_PEERS_AFTER);
        if self.group.leader().is_none() && self.election.leaderless.is_some_and(is_long) {
            self.peers_in_reach(cx).iter().for_each(|seat| cx.outbox.queues.doubt(self.tenancy.node(seat)));
        }
    }

    /// The seats through which no claim could be decided in time, though they are in reach. None, unless a majority
    /// is better off: the fault may lie with this node's own links, or with everybody's.
    fn blocked(&self, cx: &Context) -> Seats {
        let nodes = cx.outbox.queues.blocked().iter();
        let nodes = nodes.filter(|(_, delay)| *delay > self.leader_timeout(cx, BLOCKED));
        let blocked: Seats = nodes.filter_map(|(node, _)| self.tenancy.seat_of(*node)).collect();
        let can_do_without = || self.voters(cx, Health::Ailing).minus(blocked).len() >= self.majority();
        if blocked.is_empty() || can_do_without() { blocked } else { Seats::NONE }
    }

    /// A leader is sound if it is well, or if it ails or is silent and no majority is better off.
    fn is_sound(&self, cx: &Context, leader: Seat) -> bool {
        match cx.health(self.tenancy.node(leader)) {
            _ if self.blocked(cx).has(leader) || self.is_commit_overdue(cx) => false,
            Health::Down => false,
            Health::Well if !cx.peers.is_silent(self.tenancy.node(leader)) => true,
            Health::Well | Health::Ailing => !self.is_majority_well(cx),
        }
    }

    /// The seats that could lead, best first.
    fn candidates(&self, cx: &Context) -> SmallVec<[Seat; Seat::MOST]> {
        let mut seats: SmallVec<_> = self.voters(cx, Health::Ailing).iter().collect();
        let best = self.best_placed(cx);
        // The order after the first differs too, so that a dead node's shards do not all go to one other.
        let lot = |seat: &Seat| xxh3_64_with_seed(&[seat.0], self.id.0.into());
        // Costs come only over direct links, so two replicas may each take the other's old one for better than its own. They
        // would have one rank, and split the votes again and again. So after a term without a leader, costs have no say.
        let weighs_costs = self.group.leader().is_some() || self.group.term() <= self.group.log().end().term;
        let cost = |seat: Seat| {
            (weighs_costs && !best.has(seat)).then(|| cx.peers.cost_of_leading(self.tenancy.node(seat)))
        };
        let first = self.id.0 as usize % self.tenancy.seats().len();
        seats.sort_by_cached_key(|seat: &Seat| {
            (!self.is_fit(cx, *seat), cost(*seat), seat.index() != first, lot(seat))
        });
        seats
    }

    fn best_placed(&self, cx: &Context) -> Seats {
        let fit: Seats = self.voters(cx, Health::Well).iter().filter(|seat| self.is_fit(cx, *seat)).collect();
        let cost = |seat: Seat| cx.peers.cost_of_leading(self.tenancy.node(seat));
        let costs =
            self.tenancy.seats().iter().map(|seat| if fit.has(seat) { cost(seat) } else { Duration::MAX });
        let most = cost_to_match(costs).saturating_add(cx.settings.limits.leader_tolerance);
        fit.iter().filter(|seat| cost(*seat) <= most).collect()
    }

    fn is_fit(&self, cx: &Context, seat: Seat) -> bool {
        cx.health(self.tenancy.node(seat)) == Health::Well
            && !cx.peers.is_silent(self.tenancy.node(seat))
            && !self.tenancy.is_leaving(seat)
            && !self.blocked(cx).has(seat)
    }

    /// `arrived` are the seats that have just come into reach.
    pub fn tick_election(&mut self, cx: &mut Context, arrived: Seats) {
        self.tick_silent_leader(cx);
        let Some(me) = self.tenancy.seat.filter(|_| self.is_rejoined()) else { return };
        if cx.disk_full && self.group.leading_term().is_some() {
            // It would drop every answer, and its prodding would keep breaking up the others' campaigns.
            self.forget_leader();
            self.election.next_try = cx.now();
        }
        if cx.disk_full && self.has_stepped_down(me) && cx.now() >= self.election.next_try {
            // Its followers see only that it ails, which is no reason to replace it while most of them do too.
            self.election.next_try = cx.now() + self.longest_wait(cx);
            let successor = self.candidates(cx).into_iter().find(|seat| *seat != me);
            return successor.into_iter().for_each(|seat| self.nominate(cx, seat));
        }
        if self.group.leading_term().is_some() {
            (self.election.leaderless, self.election.candidacies) = (None, 0);
            self.prod_followers(cx, arrived);
            return self.consider_handover(cx, me);
        }
        self.election.handover = None;
        let leader = self.group.leader();
        if leader.is_some() {
            (self.election.candidacies, self.election.has_followed) = (0, true);
        }
        if leader.is_some_and(|leader| self.is_sound(cx, leader)) || !self.has_majority(cx) {
            return self.election.leaderless = None;
        }
        let (now, term, step) = (cx.now(), self.group.term(), self.step(cx));
        let is_leader_gone =
            self.is_leader_silent(cx) || leader.is_some_and(|it| !cx.reaches(self.tenancy.node(it)));
        // A wait that was reckoned while most replicas ailed would outlast their recovery by seconds.
        if self.election.leaderless.is_none_or(|(since_term, _)| since_term != term)
            || step < self.election.step / 4
        {
            self.election.step = step;
            let candidates = self.candidates(cx);
            let rank = candidates.iter().position(|seat| *seat == me).unwrap_or(0) as u32;
            if rank > 0 && is_leader_gone && self.may_promise() && self.may_lead() {
                self.grant_pre_vote(cx, candidates[0]);
            }
            let grace = match leader {
                _ if self.is_leader_silent(cx) => CALLED_OFF_WITHIN,
                Some(leader) if cx.reaches(self.tenancy.node(leader)) => AILING_GRACE,
                _ => Duration::ZERO,
            };
            // In a term that has not had a leader, some candidate is counting its votes.
            let voting = leader.is_none() && term > self.group.log().end().term;
            // In a bare majority only the best log can win. Worse ones that come first in the order could keep
            // starting terms, on pre-votes from outside it. So once terms keep failing, a better log goes next.
            let goes_next = self.election.outdid_in == Some(term)
                && term > self.group.log().end().term + 1
                && self.is_fit(cx, me);
            let (rank, candidacies) = if goes_next { (0, 0) } else { (rank, self.election.candidacies) };
            let wait = step * (rank + u32::from(voting)) + grace;
            // Each new term makes the others wait anew, so one that keeps losing must leave them more time.
            // It is left to chance how much, or two that split the votes would stay in step.
            let spread = step / 2 + step * 2 * candidacies;
            let spread = spread.min(self.longest_wait(cx).saturating_sub(wait));
            self.election.candidacies += u32::from(voting && self.group.raft().vote == raft_id(me));
            let jitter = if voting { spread.mul_f32(cx.rng.random()) } else { Duration::ZERO };
            (self.election.leaderless, self.election.next_try) = (Some((term, now)), now + wait + jitter);
            self.election.count_early_grants(term + 1, self.group.log().end(), now);
        }
        self.doubt_peers_if_long_leaderless(cx);
        // The wait may have been reckoned while links crawled.
        self.election.next_try = self.election.next_try.min(now + self.longest_wait(cx));
        if now >= self.election.next_try && self.may_lead() && cx.can_write() {
            cx.counters.campaigns += u64::from(self.group.raft().state != StateRole::PreCandidate);
            self.election.next_try = now
                + PRE_VOTE_AGAIN
                + self.backoff_for_lag(cx).max(4 * self.backlog_to_majority(cx))
                + cx.since(self.election.leaderless.map_or(now, |it| it.1)).min(step * 8) / 16;
            if is_leader_gone && self.election.granted.len() + 1 >= self.majority() {
                return self.campaign_now(cx);
            }
            if !self.nominate_longest_log(cx) {
                let _ = self.group.node_mut().campaign();
            }
        }
    }

    /// Whether it has led this term, and no longer does.
    fn has_stepped_down(&self, me: Seat) -> bool {
        self.group.leader().is_none()
            && self.group.raft().vote == raft_id(me)
            && self.group.log().end().term == self.group.term()
    }

    pub fn campaign_now(&mut self, cx: &Context) {
        if self.is_rejoined() && self.may_lead() && cx.can_write() && self.group.leading_term().is_none() {
            self.group.raft_mut().campaign(raft::CAMPAIGN_ELECTION);
        }
    }

    /// Raft forgets its pre-votes whenever it asks again or hears from the leader, which an ailing leader may
    /// make it do more often than a round trip. So they are kept here, and handed over with the one that wins.
    pub(super) fn note_pre_vote(&mut self, cx: &Context, voter: Seat, for_term: u64) {
        let term = self.group.term();
        if for_term != term + 1
            || self.election.leaderless.is_none_or(|(since_term, _)| since_term != term)
            || self.group.leader().is_some_and(|leader| self.is_sound(cx, leader))
        {
            return;
        }
        self.election.granted = self.election.granted.with(voter);
        let granted = self.election.granted;
        let is_due = !self.is_leader_silent(cx) || cx.now() >= self.election.next_try;
        if granted.len() + 1 >= self.majority()
            && is_due
            && self.group.leading_term().is_none()
            && self.may_lead()
        {
            let raft = self.group.raft_mut();
            raft.become_pre_candidate();
            for voter in granted.iter().map(raft_id).chain([raft.id]) {
                raft.mut_prs().record_vote(voter, true);
            }
        }
    }

    /// That voter has found the leader silent too. The leader's last appends have reached it, and not this replica.
    pub(super) fn note_longer_log(&mut self, cx: &mut Context, voter: Seat, for_term: u64, log: LogEnd) {
        let term = self.group.term();
        if for_term == term + 1 && self.election.leaderless.is_some_and(|(since_term, _)| since_term == term)
        {
            self.election.note_longer(voter, log);
            // The first nominee can win without this voter, and a second would split the votes.
            if self.group.leader().is_none() && cx.now() >= self.election.nominee_until {
                self.nominate_longest_log(cx);
            }
        }
    }

    /// If a majority wants an election that this replica may not win, they need not await their turns to stand.
    fn nominate_longest_log(&mut self, cx: &mut Context) -> bool {
        let (voters, Some((_, longest))) = self.election.longer else { return false };
        let is_wanted = voters.or(self.election.granted).len() + 1 >= self.majority();
        if is_wanted {
            (self.election.longer, self.election.next_try) = (Default::default(), cx.now() + self.step(cx));
            self.election.nominee_until = self.election.next_try;
            self.nominate(cx, longest);
        }
        is_wanted
    }

    /// How far a follower has come, if that is short of this leader.
    pub fn lag(&self, seat: Seat) -> Option<(u64, u64)> {
        let raft = self.group.raft();
        let follower = raft.prs().get(raft_id(seat))?;
        let behind = follower.matched < raft.raft_log.last_index()
            || follower.committed_index < raft.raft_log.committed;
        behind.then_some((follower.matched, follower.committed_index))
    }

    pub fn has_leader_chores(&self, cx: &Context) -> bool {
        let me = self.tenancy.seat;
        self.group.leading_term().is_some()
            && (self.is_taking_over()
                || self.election.is_handing_over()
                || self.candidates(cx).first().copied() != me
                || self.peers_in_reach(cx).iter().any(|seat| self.lag(seat).is_some()))
    }

    /// Whether it can take no entry until it has copied the shard, and a majority commits without it.
    fn copies_at_leisure(&self, cx: &Context, seat: Seat) -> bool {
        let source = self.sources.get(self.tenancy.node(seat));
        let in_step =
            || self.voters(cx, Health::Well).iter().filter(|it| !self.will_miss_commit(*it)).count();
        self.will_miss_commit(seat)
            && source.is_some_and(|it| it.progress.copied < self.group.log().start.index)
            && in_step() >= self.majority()
    }

    fn prod_followers(&mut self, cx: &mut Context, arrived: Seats) {
        let mut prod = !arrived.is_empty();
        for seat in self.peers_in_reach(cx).iter() {
            let (lag, patience) = (self.lag(seat), self.round_trip(cx, Seats::NONE.with(seat)) + SLACK);
            // On a full link the follower is only late, and prods would take the room of its entries.
            let patience = patience + 4 * cx.peers.backlog(self.tenancy.node(seat));
            let has_entries = lag.is_some_and(|(matched, _)| matched + 1 == self.group.next_index());
            let is_confirmed = self.group.log().confirmation(self.group.log().committed()).is_some();
            let can_wait = has_entries && is_confirmed || self.copies_at_leisure(cx, seat);
            let patience = if can_wait { patience.max(PROD_AT_LEISURE_AFTER) } else { patience };
            let (known, since) = &mut self.election.followers[seat.index()];
            let stuck = lag == Some(*known);
            if !stuck || cx.since(*since) > patience {
                prod |= stuck;
                (*known, *since) = (lag.unwrap_or((u64::MAX, 0)), cx.now());
            }
        }
        if prod {
            self.group.raft_mut().ping();
        }
    }

    fn consider_handover(&mut self, cx: &mut Context, me: Seat) {
        let now = cx.now();
        let near = |seat: &Seat| !self.will_miss_commit(*seat) && self.is_fit(cx, *seat);
        let best =
            self.candidates(cx).into_iter().find(near).filter(|best| *best != me && self.is_open_leader());
        let Some(best) =
            best.filter(|_| self.election.handover.is_none_or(|since| now <= since + HANDOVER_LIMIT))
        else {
            self.group.raft_mut().abort_leader_transfer();
            (self.election.handover, self.election.first_fit_since) = (None, None);
            return;
        };
        let steady_at = *self.election.first_fit_since.get_or_insert(now) + STEADY;
        if self.election.handover.is_none() {
            let lot = xxh3_64(&self.id.0.to_le_bytes()) as f32 / u64::MAX as f32;
            let idle_at = (self.election.last_proposal + IDLE_AFTER).max(steady_at);
            let cost = |seat: Seat| cx.peers.cost_of_leading(self.tenancy.node(seat));
            let within = match () {
                _ if self.best_placed(cx).has(me) => REBALANCE_WITHIN,
                _ if cost(me) <= cost(best) + BADLY_PLACED => IMPROVE_WITHIN,
                _ => MOVE_WITHIN,
            };
            let is_first = !self.election.has_followed && cx.running_for() < FIRST_PLACEMENT;
            let idle_at = if is_first { steady_at } else { idle_at };
            if self.is_fit(cx, me) && now < idle_at.min(steady_at + within.mul_f32(lot)) {
                return;
            }
            // Over a full link a handover takes seconds and often fails, while the claims that it holds up end in doubt.
            let is_worth_it = is_shunned(cost(me)) && !is_shunned(cost(best));
            if self.is_fit(cx, me) && !is_worth_it && !cx.peers.backlog(self.tenancy.node(best)).is_zero() {
                return;
            }
            // The next leader confirms what is tentative, and names in `unheard` whoever has since reported an edit.
            let is_quiet = self.undecided.len() == 0
                && (self.group.dispatched == self.group.log().end().index
                    || is_first && self.group.unapplied_entries().all(|entry| !entry.is_tentative()));
            if self.is_fit(cx, me) && !is_quiet && now < steady_at + within.mul_f32(1.0 + lot) {
                return;
            }
            self.election.handover = Some(now);
            cx.counters.handovers += 1;
            self.group.node_mut().transfer_leader(raft_id(best));
        }
    }
}

/// Catches `weigh-costs-after-a-failed-term`. Each of the two has an old cost for the other, and takes it for the better.
#[test]
fn replicas_that_disagree_on_costs_stand_in_one_order_after_a_term_without_a_leader() {
    use trellis_mesh::NodeId;

    use crate::rig::{ME, Rig};
    let order = |best: u16, has_failed| {
        let mut rig = Rig::new(crate::Tenant::founder(ME));
        rig.replica().standing.rejoined = Seats::first(5);
        for node in 0..5 {
            rig.cx.peers.set_cost_of_leading(NodeId(node), if node == best { 100 } else { 900 });
        }
        rig.replica().group.raft_mut().become_follower(u64::from(has_failed), raft::INVALID_ID);
        rig.shard.replica.candidates(&rig.cx)
    };
    assert_eq!([1, 2].map(|best| order(best, false)[0]), [Seat(1), Seat(2)]);
    assert_eq!(order(1, true), order(2, true));
}

#[test]
fn the_best_two_that_are_left_share_the_shards_of_a_node_that_fails() {
    use trellis_mesh::NodeId;

    use crate::rig::{ME, Rig};
    let mut rig = Rig::new(crate::Tenant::founder(ME));
    rig.replica().standing.rejoined = Seats::first(5);
    for (node, millis) in (0..).zip([172, 157, 147, 147, 172]) {
        rig.cx.peers.set_cost_of_leading(NodeId(node), millis);
    }
    let best = |rig: &Rig| Vec::from_iter(rig.shard.replica.best_placed(&rig.cx).iter().map(|seat| seat.0));
    assert_eq!(best(&rig), [2, 3]);
    rig.set_health(NodeId(2), Health::Down);
    assert_eq!(best(&rig), [1, 3]);
}
