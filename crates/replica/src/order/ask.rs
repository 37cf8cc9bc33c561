//! The asker: the replica that took an ordered request, from the door to the answer.
//!
//! Every refusal happens before the first offer. After it the request may take effect whatever becomes
//! of this replica, so the only error left is `Unknown`.

use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use trellis_lattice::{Object, Point};
use trellis_mesh::Health;

use super::entry::Operation;
use super::offer::{Attempt, Offer, Verdict};
use crate::message::Message;
use crate::object::edit_ids::fingerprint;
use crate::object::history::{Kept, Recorded};
use crate::object::task::Caller;
use crate::object::visit::Visit;
use crate::{Answer, Frontier, Outcome, Refusal, RequestId, Seats, SyncLevel, View};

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

pub struct Ask {
    caller: Caller,
    /// An ordered read has one too, drawn at random.
    id: RequestId,
    step: Option<Bytes>,
    sync: SyncLevel,
    brief: bool,
    offers: u32,
    offered: Option<Offered>,
}

/// The latest offer of an ask.
struct Offered {
    term: u64,
    at: Duration,
}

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
        self.slot.busy().asks.push_back(Ask { caller, id, step, sync, brief, offers: 0, offered: None });
    }

    pub fn advance_asks(&mut self) {
        if self.slot.busy().asks.is_empty() {
            return;
        }
        let mut asks = std::mem::take(&mut self.slot.busy().asks);
        let patience = OFFER_AGAIN + 3 * self.replica.round_trip(self.cx, self.replica.tenancy.seats());
        let (term, now) = (self.replica.group.term(), self.cx.now());
        asks.retain_mut(|ask| {
            let underway = ask.offered.as_ref().is_some_and(|it| it.term == term && now < it.at + patience);
            let next = match self.obstacle(ask, underway) {
                Some(next) => next,
                None => {
                    let offer = self.offer(ask);
                    self.witness(offer);
                    Next::Wait
                }
            };
            match next {
                Next::Wait => return true,
                Next::Answer(Answer::Refused(refusal)) if ask.offers > 0 && refusal != Refusal::IdReused => {
                    self.answer(&ask.caller, Answer::Unknown);
                }
                Next::Answer(answer) => self.answer(&ask.caller, answer),
            }
            false
        });
        self.slot.busy().asks = asks;
    }

    /// What keeps the ask from being offered now, if anything.
    fn obstacle(&mut self, ask: &Ask, underway: bool) -> Option<Next> {
        let refuse = |refusal| Some(Next::Answer(Answer::Refused(refusal)));
        if self.replica.tenancy.seat.is_none() {
            return refuse(Refusal::NotHere);
        }
        if self.cx.now() >= ask.caller.deadline() {
            return refuse(Refusal::NoMajority);
        }
        if underway {
            return Some(Next::Wait);
        }
        if ask.step.is_some() {
            if ask.id.unix_millis() < self.cx.horizon {
                return refuse(Refusal::IdExpired);
            }
            match self.recorded(ask.id) {
                Recorded::Yes(outcome) => return Some(Next::Answer(self.repeat(ask, outcome))),
                Recorded::NotKnownYet => return Some(Next::Wait),
                Recorded::No => {}
            }
        }
        if let Err(refusal) = self.check_room() {
            return refuse(refusal);
        }
        let waited = self.cx.since(ask.caller.arrived);
        let wait_until =
            |patience| if waited < patience { Some(Next::Wait) } else { refuse(Refusal::NoMajority) };
        if !self.replica.has_majority(self.cx) {
            let in_reach =
                self.replica.seats_at_least(self.cx, Health::Ailing).len() >= self.replica.majority();
            return wait_until(match () {
                _ if self.cx.is_greeting() || ask.offers > 0 && in_reach => ELECTION_PATIENCE,
                _ if in_reach => REJOIN_PATIENCE,
                _ => Duration::ZERO,
            });
        }
        if !self.slot.covers(&ask.caller.session) {
            return self
                .seek_session(&ask.caller, Refusal::SessionUnreachable)
                .map_or(Some(Next::Wait), refuse);
        }
        if ask.sync == SyncLevel::All && ask.offers == 0 {
            let others = self.replica.tenancy.others();
            if self.replica.peers_in_reach(self.cx) != others && !self.cx.is_greeting() {
                return refuse(Refusal::NotAllHeard);
            }
            match self.hear_all_in_reach(&ask.caller) {
                None => return Some(Next::Wait),
                Some(heard) if !heard.covers(others) => return refuse(Refusal::NotAllHeard),
                Some(_) if self.replica.undrained().is_empty() && self.has_heard_tenants(others, ask) => {}
                Some(_) => {
                    let may_drain = self.replica.tenancy.predecessors().all(|node| self.cx.reaches(node));
                    let waits = may_drain && waited < DRAIN_PATIENCE;
                    return if waits { Some(Next::Wait) } else { refuse(Refusal::NotAllHeard) };
                }
            }
        }
        if self.replica.can_order(self.cx) { None } else { wait_until(ELECTION_PATIENCE) }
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
        let view = (!ask.brief).then(|| self.view(Point::Agreed));
        let unheard = outcome.unheard;
        answer(ask, Some(outcome), unheard, view, self.slot.frontier(Point::Agreed))
    }

    fn offer(&mut self, ask: &mut Ask) -> Offer {
        let replica = &*self.replica;
        let me = replica.tenancy.seat.expect("checked with the obstacles");
        let leader = replica.group.leader().expect("checked with the obstacles");
        let (needed, gather) = (Seats::NONE.with(me).with(leader), ask.sync == SyncLevel::Reachable);
        let witnesses = if gather { replica.voters(self.cx, Health::Well).or(needed) } else { needed };
        let offer = Offer {
            key: self.slot.key.clone(),
            operation: Operation {
                attempt: Attempt(self.cx.rng.random()),
                id: ask.id,
                asker: me,
                time: self.cx.clock.wall_micros,
                brief: ask.brief,
                unheard: if gather { self.replica.undrained() } else { Seats::NONE },
                step: ask.step.clone(),
            },
            term: self.replica.group.term(),
            leader,
            lives: self.replica.lives.digest(),
            witnesses,
            gather,
            seen: self.slot.seen().clone(),
        };
        self.cx.counters.slow_offered_again += u64::from(ask.offers > 0);
        self.cx.counters.ordered_away += u64::from(me != leader);
        ask.offers += 1;
        ask.offered = Some(Offered { term: offer.term, at: self.cx.now() });
        self.replica.tell(self.cx, witnesses, &Message::Offer(offer.clone()));
        offer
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
            let view = (!ask.brief).then(|| self.view(Point::Agreed));
            let answer =
                answer(&ask, outcome.clone(), operation.unheard, view, self.slot.frontier(Point::Agreed));
            self.answer(&ask.caller, answer);
        }
    }

    pub fn on_verdict(&mut self, verdict: Verdict) {
        // A later list will do only if the step was certainly not this ask's own. Raft will bring that one.
        let usable = |ask: &Ask| ask.brief || verdict.view.is_some() && (verdict.exact || ask.offers <= 1);
        while let Some(ask) = self.take_ask(|ask| ask.id == verdict.id && usable(ask)) {
            let view = verdict.view.clone().filter(|_| !ask.brief);
            let answer = answer(&ask, verdict.outcome.clone(), verdict.unheard, view, verdict.agreed.clone());
            self.answer(&ask.caller, answer);
        }
    }

    fn take_ask(&mut self, wanted: impl Fn(&Ask) -> bool) -> Option<Ask> {
        let asks = &mut self.slot.busy.as_mut()?.asks;
        asks.remove(asks.iter().position(wanted)?)
    }
}

fn answer(
    ask: &Ask,
    outcome: Option<Outcome>,
    unheard: Seats,
    view: Option<View>,
    agreed: Frontier,
) -> Answer {
    let token = ask.caller.token(agreed);
    match (&ask.step, outcome, view) {
        (Some(step), Some(outcome), _) if fingerprint(step) != outcome.fingerprint => {
            Answer::Refused(Refusal::IdReused)
        }
        (Some(_), Some(outcome), view) => {
            Answer::Decided { token, outcome: Outcome { unheard, ..outcome }, view }
        }
        (None, None, Some(view)) => Answer::Shown { token, view, unverified: false, unheard },
        _ => Answer::Unknown,
    }
}
