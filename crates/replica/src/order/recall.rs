//! Taking office: a new leader first proposes again whatever may have been decided without Raft.
//!
//! It asks a majority, in its own term, what they hold; after answering they hold nothing more for an
//! earlier term. Only the last *opened* term matters. No offer is decided in a term before that term's
//! `Open` entry is committed, and that entry follows everything recovered from the terms before.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trellis_lattice::{Key, Object};
use trellis_mesh::{Health, Lane, NodeId};

use super::entry::{Command, Entry};
use super::group::Urgency;
use super::holds::possibly_decided;
use super::offer::{Attempt, Offer};
use crate::host::context::Context;
use crate::life::lives::Digest;
use crate::message::Message;
use crate::object::task::Task;
use crate::object::visit::Visit;
use crate::repair::lineage::lineage_of;
use crate::replica::Replica;
use crate::{Seat, Seats};

const ASK_AGAIN: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Office {
    term: u64,
    since: Duration,
    stage: Stage,
    /// Entries that followed lost ones, by object and oldest first.
    stranded: BTreeMap<Key, Vec<Entry>>,
    /// This leader was elected without entries whose loss an operator has accepted.
    follows_loss: bool,
}

#[derive(Default)]
enum Stage {
    #[default]
    Vacant,
    Recalling {
        asked: Option<Duration>,
        answers: Vec<(Seat, Vec<Offer>)>,
    },
    /// So many objects have yet to be read in.
    Recovering(usize),
    Open,
}

impl Office {
    /// Answers from an earlier life may be worth nothing.
    pub fn forget_answers(&mut self) {
        if let Stage::Recalling { answers, .. } = &mut self.stage {
            answers.clear();
        }
    }
}

impl Replica {
    fn holds_office(&self) -> bool {
        self.group.leading_term() == Some(self.office.term)
    }

    pub fn is_open_leader(&self) -> bool {
        self.holds_office() && matches!(self.office.stage, Stage::Open)
    }

    pub fn is_taking_office(&self) -> bool {
        self.group.leading_term().is_some() && !self.is_open_leader()
    }

    pub fn can_propose(&self) -> bool {
        self.is_open_leader() && !self.group.is_transferring()
    }

    /// Whether this is a leader that may hold offers. An object that is still being read in may meet an offer
    /// before the entries of earlier terms that wait for it, and would then give their turn away again.
    pub fn takes_bids(&self) -> bool {
        self.can_propose()
            && self.group.log().era == self.office.term
            && self.group.has_applied_in_term()
            && !self.election.is_handing_over()
    }

    pub fn advance_office(&mut self, cx: &mut Context) {
        let Some(term) = self.group.leading_term() else { return self.office = Office::default() };
        if self.office.term != term {
            self.office = Office {
                term,
                since: cx.now(),
                stage: Stage::Recalling { asked: None, answers: Vec::new() },
                stranded: BTreeMap::new(),
                follows_loss: self.fragments.is_accepted(),
            };
        }
        let (majority, others) = (self.majority(), self.tenancy.others());
        let again = ASK_AGAIN + self.round_trip(cx, others);
        if let Stage::Recalling { answers, .. } = &self.office.stage
            && answers.len() + 1 >= majority
            && self.group.has_committed_in_term()
        {
            let offers = self.offers_to_recover(answers);
            // A recovered offer vouches for no region, so a witness that may yet refute it is worth a wait.
            let silent = others.minus(answers.iter().map(|(seat, _)| *seat).collect());
            let expected = silent.and(self.voters(cx, Health::Well));
            let is_refutable = offers.iter().any(|offer| !offer.witnesses.and(expected).is_empty());
            if !is_refutable || cx.since(self.office.since) > again {
                self.start_recovery(offers);
            }
        }
        let may_open = matches!(self.office.stage, Stage::Recovering(0)) && !self.is_storing_a_lineage();
        match &mut self.office.stage {
            Stage::Recalling { asked, answers } if asked.is_none_or(|at| cx.since(at) > again) => {
                *asked = Some(cx.now());
                let silent = others.minus(answers.iter().map(|(seat, _)| *seat).collect());
                self.tell(cx, silent, &Message::Recall { term, lives: self.lives.digest() });
            }
            Stage::Recovering(_) if may_open => {
                cx.counters.terms_led += 1;
                self.propose(cx, &Command::Open, Urgency::Awaited);
                self.office.stage = Stage::Open;
            }
            _ => {}
        }
    }

    fn offers_to_recover(&self, answers: &[(Seat, Vec<Offer>)]) -> Vec<Offer> {
        let own = (self.tenancy.seat.expect("a leader has a seat"), self.holds.to_vec());
        let answers: Vec<_> =
            answers.iter().chain([&own]).map(|(seat, offers)| (*seat, offers.as_slice())).collect();
        assert!(answers.len() >= self.majority(), "invariant: recovery goes by a majority's holds");
        let mut offers = possibly_decided(&answers);
        offers.retain(|offer| offer.term == self.group.log().era);
        offers
    }

    fn start_recovery(&mut self, offers: Vec<Offer>) {
        let mut by_object = BTreeMap::<Key, Vec<Offer>>::new();
        for offer in offers {
            by_object.entry(offer.key.clone()).or_default().push(offer);
        }
        for entry in self.fragments.stranded() {
            by_object.entry(entry.key.clone()).or_default();
            self.office.stranded.entry(entry.key.clone()).or_default().push(entry);
        }
        self.office.stage = Stage::Recovering(by_object.len());
        let term = self.office.term;
        self.tasks.extend(by_object.into_iter().map(|(key, offers)| (key, Task::Recover(term, offers))));
    }

    pub fn on_recall(&mut self, cx: &mut Context, from: NodeId, term: u64, lives: Digest) {
        if self.current_seat(cx, from, lives).is_some() && self.may_promise() && self.group.term() == term {
            self.send(cx, from, Lane::Order, &Message::Recalled { term, lives, holds: self.holds.to_vec() });
        }
    }

    pub fn on_recalled(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        term: u64,
        lives: Digest,
        holds: Vec<Offer>,
    ) {
        if !holds.iter().all(|offer| offer.can_be_held(self.tenancy.seats())) {
            return cx.counters.messages_rejected += 1;
        }
        let Some(seat) = self.current_seat(cx, from, lives).filter(|_| term == self.office.term) else {
            return;
        };
        if let Stage::Recalling { answers, .. } = &mut self.office.stage {
            answers.retain(|(earlier, _)| *earlier != seat);
            answers.push((seat, holds));
        }
    }
}

/// What may be proposed again for one object, each with the offer that it must follow.
///
/// A held offer may stand in for a lost entry, but not if a stranded one has its operation: that would then run twice.
pub fn in_order(stranded: Vec<Entry>, held: &[Offer], seats: Seats) -> Vec<(Entry, Option<Attempt>)> {
    let ids: BTreeSet<_> = stranded.iter().flat_map(|entry| &entry.operations).map(|it| it.id).collect();
    let held = held.iter().filter(|offer| !ids.contains(&offer.operation.id));
    let held = held.map(|offer| (offer.entry(seats, Seats::NONE), offer.parent()));
    let mut entries: Vec<_> = stranded.into_iter().map(|entry| (entry, None)).chain(held).collect();
    entries.sort_by_key(|(entry, _)| entry.turn);
    entries
}

/// The first of these rising turns that follows neither `reached` nor another of them.
fn first_after_a_gap(mut reached: u64, mut turns: impl Iterator<Item = u64>) -> Option<u64> {
    turns.find(|&turn| {
        let skips = turn > reached + 1;
        reached = reached.max(turn);
        skips
    })
}

#[test]
fn an_offer_does_not_stand_in_for_a_lost_entry_if_a_later_one_has_its_operation() {
    let (offer, seats) = (super::samples::offer(1), Seats::first(5));
    let later = offer.clone().for_turn(2).entry(seats, Seats::NONE);
    let turns = |stranded| {
        Vec::from_iter(in_order(stranded, std::slice::from_ref(&offer), seats).iter().map(|it| it.0.turn))
    };
    assert_eq!((turns(vec![later]), turns(Vec::new())), (vec![2], vec![1]));
}

impl<O: Object> Visit<'_, O> {
    pub fn recover(&mut self, term: u64, offers: Vec<Offer>) {
        if !self.replica.holds_office() || self.replica.office.term != term {
            return;
        }
        // A decided offer would seem to skip a turn, and be left out, while the entry before it is being collected.
        self.take_early_entries_at_once();
        let stranded = self.replica.office.stranded.remove(&self.slot.key).unwrap_or_default();
        let entries = in_order(stranded.clone(), &offers, self.replica.tenancy.seats());
        if self.replica.office.follows_loss
            && let Some(turn) = first_after_a_gap(self.tail().0, entries.iter().map(|(it, _)| it.turn))
        {
            // Raft cannot carry it, and to drop it would let its item be won again. This waits for the repair.
            self.give_up_turns_before(turn);
            self.replica.office.stranded.insert(self.slot.key.clone(), stranded);
            return self.run(Task::Recover(term, offers));
        }
        for (entry, parent) in entries {
            // Replicas fetch a new lineage whole. One that has yet to would take this entry for a sign of a lost turn.
            if lineage_of(entry.turn) < lineage_of(self.slot.head.turn) {
                continue;
            }
            // A turn that this replica has taken may have come to it by word of mouth, not by Raft.
            let (taken, (tail, tip)) = (entry.turn <= self.slot.head.turn, self.tail());
            if taken || entry.turn == tail + 1 && parent.is_none_or(|parent| tip == Some(parent)) {
                self.cx.counters.offers_recovered += 1;
                let mut desk = std::mem::take(self.desk().expect("it leads"));
                self.propose(&mut desk, entry, Urgency::Awaited);
                self.slot.busy().desk = Some(desk);
            }
        }
        if let Stage::Recovering(left) = &mut self.replica.office.stage {
            *left -= 1;
        }
    }
}
