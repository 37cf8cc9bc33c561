//! The turns that no row has any more, and that some log still has.
//!
//! An object whose turns are given up goes on from the best row that is left. Raft may never have brought that row its
//! last entries: there may be no leader, the links may be slow, or an earlier entry of another object may be in no log.
//! To wait for Raft could take for ever, and to go on without those entries would let their items be won again.
//!
//! So before anything is given up, every seat sends its log and holds. The object takes what is its own, for as long as
//! each is its next turn, and only then begins its new [lineage](super::lineage).

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use trellis_lattice::{Key, Object};
use trellis_mesh::{Lane, NodeId};

use super::object::Provisional;
use super::{Case, RepairMessage, Retry};
use crate::disk::job::object_key;
use crate::host::context::Context;
use crate::life::adoption::{Adopter, Answer};
use crate::object::task::Task;
use crate::object::visit::Visit;
use crate::order::entry::Entry;
use crate::order::fragments::{Link, entries_that_stand};
use crate::order::offer::Offer;
use crate::order::raft_log::LogEnd;
use crate::order::recall::in_order;
use crate::replica::Replica;
use crate::store::Table;
use crate::{Seat, Seats};

/// All that one replica has of the shard's Raft log, and the offers that it holds.
#[derive(Debug, Serialize, Deserialize)]
pub struct LogCopy {
    committed: LogEnd,
    links: Vec<Link>,
    era: u64,
    holds: Vec<Offer>,
    /// It knows what its seat has promised.
    counts: bool,
}

#[derive(Default)]
pub struct LoggedTurns {
    copies: BTreeMap<Seat, LogCopy>,
    retry: Retry,
    /// None until every seat has answered.
    objects: Option<BTreeMap<Key, Turns>>,
}

/// One object's entries in the order of the log, and its held offers.
type Turns = (Vec<Entry>, Vec<Offer>);

impl LoggedTurns {
    pub(super) fn are_known(&self) -> bool {
        self.objects.is_some()
    }
}

impl Replica {
    pub(super) fn copy_log(&self) -> LogCopy {
        let log = self.group.log();
        let links = Link::of_log(log, 0).chain(self.fragments.to_vec()).collect();
        let (holds, counts) = (self.holds.to_vec(), self.may_promise());
        LogCopy { committed: log.committed(), links, era: log.era, holds, counts }
    }

    pub(super) fn on_log_copy(&mut self, from: NodeId, case: Case, copy: LogCopy) {
        let is_possible = copy.holds.iter().all(|offer| offer.can_be_held(self.tenancy.seats()));
        let is_wanted = self.damage.is_current(case) && !self.damage.logged_turns.are_known();
        if let Some(seat) = self.tenancy.seat_of(from).filter(|_| is_wanted && is_possible) {
            self.damage.logged_turns.copies.insert(seat, copy);
        }
    }

    pub(super) fn gather_logged_turns(&mut self, cx: &mut Context, case: Case) {
        if !self.damage.is_accepted || self.damage.logged_turns.are_known() {
            return;
        }
        let answered: Seats = self.damage.logged_turns.copies.keys().copied().collect();
        let silent = self.tenancy.others().minus(answered);
        if silent.is_empty() {
            return self.sort_logged_turns();
        }
        if self.damage.logged_turns.retry.is_due(cx) {
            let round_trip = self.round_trip(cx, silent);
            self.damage.logged_turns.retry.hurry_if(true);
            self.damage.logged_turns.retry.note_asked(cx, round_trip);
            for seat in silent.iter() {
                self.send_repair(cx, self.tenancy.node(seat), Lane::Order, RepairMessage::LogWanted(case));
            }
        }
    }

    /// Those of the last term that has any, unless a later one has opened: its leader has then recovered them.
    fn offers_that_stand(&self, copies: &BTreeMap<Seat, LogCopy>) -> Vec<Offer> {
        let answers =
            copies.iter().map(|(seat, it)| Answer { seat: *seat, counts: it.counts, holds: &it.holds });
        let answers = Vec::from_iter(answers);
        // No seat's holds weigh more than another's, so every replica picks the same.
        let nobody =
            Adopter { seat: Seat(0), seats: self.tenancy.seats().len(), holds: &[], is_vouched_for: false };
        let terms = copies.values().flat_map(|it| it.holds.iter().map(|offer| offer.term).chain([it.era]));
        let last_term = terms.max();
        let best = nobody.best_for_each_turn(&answers).into_iter().map(|(offer, _)| offer);
        best.filter(|offer| Some(offer.term) == last_term).cloned().collect()
    }

    fn sort_logged_turns(&mut self) {
        let mut copies = std::mem::take(&mut self.damage.logged_turns.copies);
        copies.extend(self.tenancy.seat.map(|me| (me, self.copy_log())));
        let mut objects = BTreeMap::<Key, Turns>::new();
        for offer in self.offers_that_stand(&copies) {
            objects.entry(offer.key.clone()).or_default().1.push(offer);
        }
        let committed = Vec::from_iter(copies.values().map(|copy| copy.committed));
        for entry in entries_that_stand(copies.into_values().flat_map(|copy| copy.links), &committed) {
            objects.entry(entry.key.clone()).or_default().0.push(entry);
        }
        // No row may be left to name such an object, and it would then pass for one that never was.
        for key in objects.keys() {
            let row = object_key(self.id, key.as_bytes());
            if self.damage.holes_of(Table::Objects).any(|hole| hole.matches(&row)) {
                self.damage.unexamined += 1;
                self.tasks.push_back((key.clone(), Task::Examine));
            }
        }
        self.damage.logged_turns.objects = Some(objects);
        // A turn leaves a log once it is in a row, and an earlier answer about that row would lack it too.
        self.damage.objects.values_mut().for_each(Provisional::forget_answers);
    }
}

impl<O: Object> Visit<'_, O> {
    /// Only just before a new lineage. Some of them may never be committed, so no copy that follows Raft may have them.
    pub(super) fn take_logged_turns(&mut self) {
        let objects = self.replica.damage.logged_turns.objects.as_ref();
        let (entries, offers) = objects.and_then(|all| all.get(&self.slot.key)).cloned().unwrap_or_default();
        let mut ids = BTreeSet::new();
        for (entry, parent) in in_order(entries, &offers, self.replica.tenancy.seats()) {
            let head = &self.slot.head;
            if entry.turn == head.turn + 1 && parent.is_none_or(|parent| head.tip == Some(parent)) {
                // If a turn's first entry is lost, the one that repeats it may have an operation that ran in a later turn.
                if !entry.operations.iter().filter(|it| it.step.is_some()).all(|it| ids.insert(it.id)) {
                    return;
                }
                self.take_entry(&entry);
            }
        }
    }
}
