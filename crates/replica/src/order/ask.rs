//! The asker: the replica that took an ordered request, from the door to the answer.
//!
//! Every refusal happens before the first offer. After it the request may take effect whatever becomes
//! of this replica, so the only error left is `Unknown`.

use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use trellis_lattice::{Object, Point};
use trellis_mesh::{Health, Lane};

use super::entry::Operation;
use super::lookup::{Barrier, Judgement, Repeat};
use super::offer::{Attempt, Bid, Offer, Report, Verdict, fast_quorum};
use crate::life::lives::Digest;
use crate::message::{Confirmed, Message};
use crate::object::fingerprint::Fingerprint;
use crate::object::history::{Kept, Recorded};
use crate::object::task::Caller;
use crate::object::visit::Visit;
use crate::{Answer, Frontier, Outcome, Refusal, RequestId, Seat, Seats, SyncLevel, Token, View};

/// How long to wait for peers that are in reach to finish rejoining.
const REJOIN_PATIENCE: Duration = Duration::from_millis(800);
/// How long to wait for a majority to find its leader.
const ELECTION_PATIENCE: Duration = Duration::from_secs(3);
/// How long `sync: all` waits for the last edits of a node that has just given up its seat.
const DRAIN_PATIENCE: Duration = Duration::from_secs(2);
/// How long after a request its step may be expected from Raft.
const COMMIT_PATIENCE: Duration = Duration::from_secs(2);
/// An offer is taken for lost after this and three round trips.
const OFFER_AGAIN: Duration = Duration::from_millis(400);
/// A request that is still undecided after this long makes the asker probe the lane to its leader.
const DOUBT_LEADER_AFTER: Duration = Duration::from_millis(700);
/// Beyond this, the leader's batches cost less than a bid for each operation.
const LONGEST_CHAIN: u64 = 16;

pub struct Ask {
    caller: Caller,
    /// An ordered read has one too, drawn at random.
    id: RequestId,
    step: Option<Bytes>,
    barrier: Option<Barrier>,
    sync: SyncLevel,
    brief: bool,
    offers: u32,
    offered: Option<Offered>,
}

/// The latest offer of an ask.
struct Offered {
    attempt: Attempt,
    term: u64,
    lives: Digest,
    at: Duration,
    witnesses: Seats,
    /// The turn that it bids for, while it can still be decided that way.
    turn: Option<u64>,
    holding: Seats,
    /// Witnesses that had no edit outside it.
    heard: Seats,
    undrained: Seats,
    /// They count as heard only if all are. See [`earlier_edits`](crate::life::earlier_edits).
    lacking_earlier_edits: Seats,
    heard_after: u64,
}

impl Ask {
    fn for_barrier(caller: Caller, barrier: Barrier, random: RequestId) -> Self {
        let (id, sync, barrier) = (barrier.own_id(random), SyncLevel::Session, Some(barrier));
        Self { caller, id, step: None, barrier, sync, brief: true, offers: 0, offered: None }
    }

    /// Whether a refusal would be a lie.
    fn may_take_effect(&self) -> bool {
        self.offers > 0 && self.barrier.is_none()
    }
    pub fn next_look(&self, term: u64) -> Duration {
        let underway = self.offered.as_ref().filter(|offered| offered.term == term);
        underway.map_or(Duration::ZERO, |offered| self.caller.deadline().min(offered.at + OFFER_AGAIN))
    }
}

#[allow(clippy::large_enum_variant, reason = "it is never stored")]
enum Next {
    Wait,
    Answer(Answer),
}

impl<O: Object> Visit<'_, O> {
    pub fn ask(&mut self, caller: Caller, order: Option<(RequestId, Bytes)>, sync: SyncLevel, brief: bool) {
        if self.slot.busy().asks.len() >= self.cx.settings.limits.waiters {
            return self.refuse(&caller, Refusal::Overloaded);
        }
        let (id, step) =
            order.map_or_else(|| (RequestId(self.cx.rng.random()), None), |(id, step)| (id, Some(step)));
        self.slot.busy().asks.push_back(Ask {
            caller,
            id,
            step,
            barrier: None,
            sync,
            brief,
            offers: 0,
            offered: None,
        });
    }

    pub fn ask_barrier(&mut self, caller: Caller, barrier: Barrier) {
        if self.slot.busy().asks.len() >= self.cx.settings.limits.waiters {
            return self.refuse(&caller, Refusal::Overloaded);
        }
        let ask = Ask::for_barrier(caller, barrier, RequestId(self.cx.rng.random()));
        self.slot.busy().asks.push_back(ask);
    }

    pub fn advance_asks(&mut self) {
        if self.slot.busy().asks.is_empty() {
            return;
        }
        let mut asks = std::mem::take(&mut self.slot.busy().asks);
        let mut contended = asks.iter().any(|ask| ask.offered.as_ref().is_some_and(|it| it.turn.is_none()));
        let leader = self.replica.group.leader().into_iter().collect();
        let patience = OFFER_AGAIN
            + 3 * self.replica.round_trip(self.cx, self.replica.tenancy.seats())
            + 3 * self.replica.queueing(self.cx, leader, Lane::Order);
        let (term, now) = (self.replica.group.term(), self.cx.now());
        if asks.iter().any(|ask| ask.offered.is_some() && now > ask.caller.arrived + DOUBT_LEADER_AFTER) {
            self.replica.doubt_leader(self.cx);
        }
        let mut offers = Vec::new();
        asks.retain_mut(|ask| {
            let underway = ask.offered.as_ref().is_some_and(|it| it.term == term && now < it.at + patience);
            let next = match self.obstacle(ask, underway) {
                Some(next) => next,
                None => {
                    let offer = self.offer(ask, contended);
                    contended |= offer.bid.is_none();
                    offers.push(self.witness_own(offer));
                    Next::Wait
                }
            };
            match next {
                Next::Wait => return true,
                Next::Answer(Answer::Refused(refusal))
                    if ask.may_take_effect() && refusal != Refusal::IdReused =>
                {
                    self.answer(&ask.caller, Answer::Unknown);
                }
                Next::Answer(Answer::Refused(refusal)) if refusal != Refusal::NotHere => {
                    self.refuse(&ask.caller, ask.barrier.and_then(|it| it.token_refusal).unwrap_or(refusal));
                }
                Next::Answer(answer) => self.answer(&ask.caller, answer),
            }
            false
        });
        self.slot.busy().asks = asks;
        for report in offers {
            let seat = self.replica.tenancy.seat.expect("only a seat offers");
            self.tally_at_asker(seat, &report);
        }
    }

    /// What keeps the ask from being offered now, if anything.
    fn obstacle(&mut self, ask: &mut Ask, underway: bool) -> Option<Next> {
        let refuse = |refusal| Some(Next::Answer(Answer::Refused(refusal)));
        if self.replica.tenancy.seat.is_none() {
            return refuse(Refusal::NotHere);
        }
        // Those who count may be a majority and still elect nobody, while one of them bars every log in reach.
        let too_late = if self.replica.can_order(self.cx) || self.replica.is_electing_slowly(self.cx) {
            Refusal::TimedOut
        } else {
            Refusal::NoMajority
        };
        if self.cx.now() >= ask.caller.deadline() {
            return refuse(too_late);
        }
        if underway {
            return Some(Next::Wait);
        }
        if let Some(step) = &ask.step {
            match self.judge_id(ask.id) {
                Judgement::Recorded(Recorded::Yes(outcome)) => {
                    return Some(Next::Answer(self.repeat(ask, outcome)));
                }
                Judgement::MayBeWithheld(outcome) if ask.may_take_effect() => {
                    return Some(Next::Answer(self.repeat(ask, outcome)));
                }
                Judgement::Recorded(Recorded::NotKnownYet) => {
                    // The store may have lost the outcome, and a minority may wait for its repair in vain.
                    let reached = self.replica.seats_at_least(self.cx, Health::Ailing).len();
                    let is_minority = reached < self.replica.majority() && !self.cx.is_greeting();
                    let is_late = is_minority && self.cx.since(ask.caller.arrived) >= REJOIN_PATIENCE;
                    return if is_late { refuse(Refusal::NoMajority) } else { Some(Next::Wait) };
                }
                // The clock is a majority's only while one is in reach, and once their clocks have been heard.
                Judgement::Recorded(Recorded::No)
                    if self.is_too_far_ahead(ask.id) && self.replica.can_order(self.cx) =>
                {
                    let is_voted = self.cx.clock.unpassed_micros > 0;
                    let waits = !is_voted && self.cx.since(ask.caller.arrived) < ELECTION_PATIENCE;
                    return if waits { Some(Next::Wait) } else { refuse(Refusal::IdAhead) };
                }
                Judgement::Recorded(Recorded::No) => {}
                Judgement::TooOld if ask.may_take_effect() => return Some(Next::Answer(Answer::Unknown)),
                // It is judged again when it can be offered. The clocks may be wrong only until then.
                Judgement::TooOld if !self.replica.can_order(self.cx) => {}
                judgement @ (Judgement::TooOld | Judgement::MayBeWithheld(_)) => {
                    let repeat = Some(Repeat { fingerprints: Fingerprint::all_of(step), brief: ask.brief });
                    let barrier = Barrier::first(ask.id, &judgement, repeat);
                    *ask = Ask::for_barrier(ask.caller.clone(), barrier, RequestId(self.cx.rng.random()));
                }
            }
        }
        if let Err(refusal) = self.check_room() {
            return refuse(refusal);
        }
        if ask.offers == 0 && ask.step.as_ref().is_some_and(|step| !self.slot.object.has_room_for(step)) {
            return refuse(Refusal::TooLarge);
        }
        let waited = self.cx.since(ask.caller.arrived);
        let wait_until = |patience| if waited < patience { Some(Next::Wait) } else { refuse(too_late) };
        if !self.replica.has_majority(self.cx) {
            let reached = self.replica.seats_at_least(self.cx, Health::Ailing).len();
            let (in_reach, can_rejoin) =
                (reached >= self.replica.majority(), reached > self.replica.majority());
            return wait_until(match () {
                _ if self.cx.is_greeting() && can_rejoin || ask.offers > 0 && in_reach => ELECTION_PATIENCE,
                _ if self.cx.is_greeting() || in_reach => REJOIN_PATIENCE,
                _ => Duration::ZERO,
            });
        }
        if ask.barrier.is_none() && !self.covers_session(&ask.caller.token.frontier) {
            let Some(refusal) = self.seek_session(&ask.caller, Refusal::SessionUnreachable) else {
                return Some(Next::Wait);
            };
            if ask.offers > 0
                || refusal == Refusal::SessionLost
                || !self.may_be_given_up(ask.caller.token.frontier.turn)
            {
                return refuse(refusal);
            }
            let barrier = Barrier::for_token(refusal);
            *ask = Ask::for_barrier(ask.caller.clone(), barrier, RequestId(self.cx.rng.random()));
        }
        if ask.sync == SyncLevel::All && ask.offers == 0 {
            let others = self.replica.tenancy.others();
            if self.replica.peers_in_reach(self.cx) != others && !self.cx.is_greeting() {
                return refuse(Refusal::NotAllHeard);
            }
            match self.hear_all_in_reach(&ask.caller) {
                None => return Some(Next::Wait),
                Some(heard) if !heard.covers(others) || self.is_being_salvaged(others) => {
                    return refuse(Refusal::NotAllHeard);
                }
                Some(_) if self.replica.undrained().is_empty() && self.has_heard_tenants(others, ask) => {}
                Some(_) => {
                    let may_drain = self.replica.tenancy.predecessors().all(|node| self.cx.reaches(node));
                    let waits = may_drain && waited < DRAIN_PATIENCE;
                    return if waits { Some(Next::Wait) } else { refuse(Refusal::NotAllHeard) };
                }
            }
        }
        if self.replica.can_order(self.cx) && !self.has_unstored_lineage() {
            None
        } else {
            wait_until(ELECTION_PATIENCE)
        }
    }

    /// The seats that may have acknowledged edits which no report will name.
    fn unspoken_for(&self, witnesses: Seats) -> Seats {
        let own = self.replica.tenancy.seat.filter(|_| self.awaits_salvage());
        let unspoken = self.replica.undrained().or(own.into_iter().collect());
        let hears_all = witnesses.minus(unspoken).covers(self.replica.tenancy.seats());
        if hears_all { unspoken } else { unspoken.or(self.replica.lacking_earlier_edits()) }
    }

    /// Here, or at one of these seats, which have just answered a fetch.
    fn is_being_salvaged(&mut self, answered: Seats) -> bool {
        let lives = self.slot.busy().fetching.whole_lives;
        self.awaits_salvage() || answered.iter().any(|seat| lives[seat.index()].is_none())
    }

    /// A predecessor that the map has just let go handed its edits to seats that may have answered before that.
    fn has_heard_tenants(&mut self, others: Seats, ask: &Ask) -> bool {
        self.hear_from(others, ask.caller.arrived.max(self.replica.tenancy.changed_at)).covers(others)
    }

    /// Answers from the record.
    fn repeat(&mut self, ask: &Ask, outcome: Outcome) -> Answer {
        self.cx.counters.ordered_repeated += 1;
        if ask.offers > 0 && !ask.brief {
            // A fetch carried the object past this ask's own step, and the list right after it is gone.
            return Answer::Unknown;
        }
        let view = self.view_of_ask(ask);
        let unheard = outcome.unheard;
        let token = self.token_of_repeat(&ask.caller);
        answer(ask, Some(outcome), unheard, view, token)
    }

    fn offer(&mut self, ask: &mut Ask, contended: bool) -> Offer {
        let replica = &*self.replica;
        let me = replica.tenancy.seat.expect("checked with the obstacles");
        let leader = replica.group.leader().expect("checked with the obstacles");
        let (needed, gather) = (Seats::NONE.with(me).with(leader), ask.sync == SyncLevel::Reachable);
        let well = self.prompt_witnesses().or(needed);
        let bid = self.bid(ask, well, contended);
        let witnesses = match &bid {
            _ if gather => well,
            Some((_, inherited)) => self.nearest(well, needed.or(*inherited)),
            None => needed,
        };
        let offer = Offer {
            key: self.slot.key.clone(),
            operation: Operation {
                attempt: Attempt(self.cx.rng.random()),
                id: ask.id,
                asker: me,
                time: self.cx.expiry.stamp(&self.cx.clock),
                brief: ask.brief,
                unheard: if gather { self.unspoken_for(witnesses) } else { Seats::NONE },
                step: ask.step.clone(),
                expires: ask.barrier.map(Barrier::expired_times).unwrap_or_default(),
            },
            term: self.replica.group.term(),
            leader,
            lives: self.replica.lives.digest(),
            witnesses,
            gather,
            seen: self.slot.seen().clone(),
            bid: bid.map(|(bid, _)| bid),
        };
        ask.offers += 1;
        ask.offered = Some(Offered {
            attempt: offer.attempt(),
            term: offer.term,
            lives: offer.lives,
            at: self.cx.now(),
            witnesses,
            turn: offer.bid.as_ref().map(|bid| bid.turn),
            holding: Seats::NONE,
            heard: Seats::NONE,
            undrained: offer.operation.unheard,
            lacking_earlier_edits: if gather { self.replica.lacking_earlier_edits() } else { Seats::NONE },
            heard_after: 0,
        });
        self.replica.tell(self.cx, witnesses, &Message::Offer(Box::new(offer.clone())));
        offer
    }

    /// A bid for the next free turn, if one can win, with the witnesses of the offers that it builds on.
    fn bid(&mut self, ask: &Ask, well: Seats, contended: bool) -> Option<(Bid, Seats)> {
        let counters = &mut self.cx.counters;
        let lose = |reason: &mut u64| {
            *reason += 1;
            None
        };
        if ask.offers > 0 {
            return lose(&mut counters.slow_offered_again);
        }
        if well.len() < fast_quorum(self.cx.settings.regions) {
            return lose(&mut counters.slow_few_witnesses);
        }
        let chain = self.replica.holds.chain(&self.slot.key, self.replica.group.term(), &self.slot.head);
        let Some(chain) = chain.filter(|chain| {
            let usable = |link: &&Offer| link.operation.id != ask.id && well.covers(link.witnesses);
            !contended && (chain.len() as u64) < LONGEST_CHAIN && chain.iter().all(usable)
        }) else {
            return lose(&mut counters.slow_contended);
        };
        let depth = chain.len() as u8;
        let turn = self.slot.head.turn + u64::from(depth) + 1;
        let (parent, inherited) =
            chain.last().map_or((None, Seats::NONE), |last| (Some(last.attempt()), last.witnesses));
        drop(chain);
        let (delta, cut) = self.unagreed();
        // A bid is taken as soon as it is confirmed. Only an entry from Raft can wait for a job.
        let needs_job = cut.is_some() && self.is_too_large_to_collect_here();
        if delta.len() > self.cx.settings.limits.bid_bytes || needs_job {
            return lose(&mut self.cx.counters.slow_large);
        }
        self.cx.counters.ordered_chained += u64::from(parent.is_some());
        Some((Bid { turn, parent, depth, delta, cut, lives: self.replica.lives.rank() }, inherited))
    }

    pub fn tally_at_asker(&mut self, witness: Seat, report: &Report) {
        let Some(busy) = &mut self.slot.busy else { return };
        let mut offers = busy.asks.iter_mut().filter_map(|ask| ask.offered.as_mut());
        let Some(offered) = offers.find(|offered| offered.attempt == report.attempt) else { return };
        if report.unseen.is_empty() && !offered.undrained.has(witness) {
            offered.heard = offered.heard.with(witness);
        }
        let Some(turn) = offered.turn else { return };
        // A witness that has restarted since may have forgotten its hold.
        if !report.held || offered.lives != self.replica.lives.digest() {
            offered.turn = None;
            let counters = &mut self.cx.counters;
            *(if report.unseen.is_empty() {
                &mut counters.slow_contended
            } else {
                &mut counters.slow_unseen_edit
            }) += 1;
            return;
        }
        offered.holding = offered.holding.with(witness);
        offered.heard_after = offered.heard_after.max(report.heard_after);
        if offered.holding.covers(offered.witnesses) {
            let (confirmed, witnesses) =
                (Confirmed { term: offered.term, turn, attempt: offered.attempt }, offered.witnesses);
            let heard_after = offered.heard_after;
            self.replica.tell(
                self.cx,
                witnesses,
                &Message::Confirmed(self.slot.key.clone(), confirmed, heard_after),
            );
            self.on_confirmed(confirmed, heard_after);
        }
    }

    /// Whether one of these steps is owed to a client here, and Raft should be about to bring it. Adopting a
    /// peer's object would skip it, and with it the list that the answer must show.
    pub fn expects_step_among(&self, outcomes: &[Kept]) -> bool {
        let ahead =
            &outcomes[outcomes.partition_point(|kept| kept.outcome.position <= self.slot.head.position)..];
        self.slot.busy.iter().flat_map(|busy| &busy.asks).any(|ask| {
            let expects = ask.offers > 0 && !ask.brief && self.cx.since(ask.caller.arrived) < COMMIT_PATIENCE;
            expects && ahead.iter().any(|kept| kept.outcome.id == ask.id)
        })
    }

    /// An operation has just been taken here. Answers whoever asked for it.
    pub fn on_taken(&mut self, operation: &Operation, outcome: Option<Outcome>) {
        while let Some(ask) = self.take_ask(|ask| ask.id == operation.id) {
            let own = ask.offered.as_ref().filter(|offered| offered.attempt == operation.attempt);
            self.cx.counters.ordered_fast += u64::from(own.is_some_and(|it| it.holding.covers(it.witnesses)));
            let unheard = operation.unheard.minus(own.map_or(Seats::NONE, |offered| offered.heard));
            let view = self.view_of_ask(&ask);
            let agreed = self.slot.frontier(Point::Agreed);
            let token = self.token_that_has_seen(&ask.caller, &agreed, 0);
            self.conclude(ask, outcome.clone(), unheard, view, &agreed, token);
        }
    }

    pub fn on_verdict(&mut self, verdict: Verdict) {
        // A later list will do only if the step was certainly not this ask's own. Raft will bring that one.
        let usable = |ask: &Ask| ask.brief || verdict.view.is_some() && (verdict.exact || ask.offers <= 1);
        while let Some(ask) = self.take_ask(|ask| ask.id == verdict.id && usable(ask)) {
            let view = verdict.view.clone().filter(|_| !ask.brief);
            let token = match verdict.exact || view.is_some() {
                true => self.token_that_has_seen(&ask.caller, &verdict.agreed, verdict.clock),
                false => self.token_that_needs(&ask.caller, &verdict.agreed, verdict.clock),
            };
            self.conclude(ask, verdict.outcome.clone(), verdict.unheard, view, &verdict.agreed, token);
        }
    }

    fn conclude(
        &mut self,
        ask: Ask,
        outcome: Option<Outcome>,
        unheard: Seats,
        view: Option<View>,
        agreed: &Frontier,
        token: Token,
    ) {
        let offered = ask.offered.as_ref().filter(|_| !unheard.is_empty());
        let unheard = offered.map_or(unheard, |it| unheard.or(it.lacking_earlier_edits));
        match ask.barrier {
            Some(barrier) => self.on_barrier_passed(ask.caller, barrier, agreed),
            None => self.answer(&ask.caller, answer(&ask, outcome, unheard, view, token)),
        }
    }

    fn view_of_ask(&mut self, ask: &Ask) -> Option<View> {
        if ask.brief { None } else { self.view_for(ask.caller.view_bytes, Point::Agreed) }
    }

    fn take_ask(&mut self, wanted: impl Fn(&Ask) -> bool) -> Option<Ask> {
        let asks = &mut self.slot.busy.as_mut()?.asks;
        asks.remove(asks.iter().position(wanted)?)
    }
}

fn answer(ask: &Ask, outcome: Option<Outcome>, unheard: Seats, view: Option<View>, token: Token) -> Answer {
    match (&ask.step, outcome, view) {
        (Some(step), Some(outcome), _) if !outcome.fingerprint.matches(step) => {
            Answer::Refused(Refusal::IdReused)
        }
        // There was no room for the list. A repeat gets room, and the recorded outcome.
        (Some(_), Some(_), None) if !ask.brief => Answer::Unknown,
        (None, None, None) => Answer::Refused(Refusal::Overloaded),
        (Some(_), Some(outcome), view) => {
            Answer::Decided { token, outcome: Outcome { unheard, ..outcome }, view }
        }
        (None, None, Some(view)) => Answer::Shown { token, view, unverified: false, unheard },
        _ => Answer::Unknown,
    }
}

#[test]
fn a_list_that_is_full_of_claims_refuses_a_new_one_and_no_other_step() {
    use trellis_lattice::list::{self, Edit, MAX_CLAIM_BYTES, MAX_NAME};

    use crate::object::task::Task;
    use crate::rig::{ME, Rig};
    use crate::{Action, Tenant, Ticket};

    const CLAIMS: usize = MAX_CLAIM_BYTES / (2 * MAX_NAME);
    let name = |number: usize| format!("{number:0MAX_NAME$}");
    let id = |number: usize| RequestId((number as u128).to_be_bytes());
    let claim = |number| list::Operation::Claim { item: &name(number), shopper: &name(0) }.encode();
    let request = |action| Task::request(Ticket(0), Default::default(), action, Duration::ZERO);
    let mut rig = Rig::new(Tenant::founder(ME));
    for number in 0..CLAIMS {
        let add = Edit::Add { item: &name(number), quantity: 1 }.encode();
        rig.visit().run(request(Action::edit(id(number), add)));
    }
    let (delta, _) = rig.visit().unagreed();
    rig.slot.object.agree(&delta).unwrap();
    (0..CLAIMS).for_each(|number| rig.slot.object.step(&claim(number), &mut Vec::new()).unwrap());

    let mut refuses = |number| {
        let (operation, sync) = (claim(number).into(), SyncLevel::Session);
        rig.visit().run(request(Action::Order { id: id(number), operation, sync, brief: true }));
        rig.visit().advance_asks();
        rig.output().answers.iter().any(|(_, answer)| *answer == Answer::Refused(Refusal::TooLarge))
    };
    assert!(!refuses(0));
    assert!(refuses(CLAIMS));
}
