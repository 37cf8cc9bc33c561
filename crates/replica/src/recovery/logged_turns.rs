//! The turns that no row has any more, and that some log still has.
//!
//! An object whose turns are given up goes on from the best row that is left. Raft may never have brought that row its
//! last entries: there may be no leader, the links may be slow, or an earlier entry of another object may be in no log.
//! To wait for Raft could take for ever, and to go on without those entries would let their items be won again.
//!
//! So before anything is given up, every seat sends its log. The object takes what is its own, and only then begins
//! its new [lineage](super::lineage).
//!
//! Up to the first turn that no log has, each gives what it gave before. A later one ran on a state that is lost, and could come
//! out otherwise. So its operations are [restored](Object::restore_step) by their [stored outcomes](super::logged_outcomes).
//! One that was [never committed](super::log_copy) has no outcome to keep, and runs last, as a new one would.

use std::collections::{BTreeMap, BTreeSet};

use trellis_format::{FORMAT_5, Format};
use trellis_lattice::list::InDoubt;
use trellis_lattice::{Key, Object};
use trellis_mesh::{Lane, NodeId};

use super::log_copy::{LogCopy, never_committed};
use super::logged_outcomes::{FindLogged, Ids};
use super::object::Provisional;
use super::outliving::Outliving;
use super::{Case, RepairMessage, RepairWork, Retry};
use crate::claims::entry::{Entry, Operation};
use crate::disk::job::object_key;
use crate::host::context::Context;
use crate::object::history::Kept;
use crate::object::task::Task;
use crate::object::visit::Visit;
use crate::recovery::fragments::entries_that_stand;
use crate::replica::Replica;
use crate::store::Table;
use crate::{IdTimes, Outcome, RequestId, Seat, Seats};

#[derive(Default)]
pub struct LoggedTurns {
    copies: BTreeMap<Seat, LogCopy>,
    retry: Retry,
    /// Each object's entries, in the order of the log. None until every seat has answered.
    objects: Option<BTreeMap<Key, Vec<Entry>>>,
    /// Of the damaged objects' operations among them.
    ids: Ids,
    /// The nodes that have yet to look for those in their stores.
    unsearched: BTreeSet<NodeId>,
    outcomes: BTreeMap<Key, BTreeMap<RequestId, Outcome>>,
    never_committed: BTreeSet<RequestId>,
    /// The turns of the withdrawals that may have been overwritten. Their operations may then have run a turn earlier.
    doubtful_withdrawals: BTreeSet<(Key, u64)>,
}

impl LoggedTurns {
    pub fn are_known(&self) -> bool {
        self.objects.is_some() && self.unsearched.is_empty()
    }
}

impl Replica {
    pub(super) fn on_log_copy(&mut self, from: NodeId, case: Case, copy: LogCopy) {
        let is_wanted = self.damage.is_current(case) && self.damage.logged_turns.objects.is_none();
        if let Some(seat) = self.tenancy.seat_of(from).filter(|_| is_wanted) {
            self.damage.logged_turns.copies.insert(seat, copy);
        }
    }

    pub(super) fn gather_logged_turns(&mut self, cx: &mut Context, case: Case) {
        if !self.damage.is_accepted || self.damage.logged_turns.are_known() {
            return;
        }
        // A node that has lost its seat meanwhile may never answer.
        let is_awaited = |node: &NodeId| *node == cx.settings.node || self.tenancy.seat_of(*node).is_some();
        self.damage.logged_turns.unsearched.retain(is_awaited);
        let answered: Seats = self.damage.logged_turns.copies.keys().copied().collect();
        let silent = self.tenancy.others().minus(answered);
        if silent.is_empty() && self.damage.logged_turns.objects.is_none() {
            self.sort_logged_turns(cx);
        }
        if !self.damage.logged_turns.retry.is_due(cx) {
            return;
        }
        let round_trip = self.round_trip(cx, silent);
        self.damage.logged_turns.retry.hurry_if(true);
        self.damage.logged_turns.retry.note_asked(cx, round_trip);
        let LoggedTurns { objects, ids, unsearched, .. } = &self.damage.logged_turns;
        for seat in silent.iter().filter(|_| objects.is_none()) {
            self.send_repair(cx, self.tenancy.node(seat), Lane::Order, RepairMessage::LogWanted(case));
        }
        for &to in unsearched {
            if to == cx.settings.node {
                self.run_repair(cx, RepairWork::FindLogged(FindLogged { to, case, ids: ids.clone() }));
            } else {
                self.send_repair(cx, to, Lane::Bulk, RepairMessage::LoggedOutcomesWanted(case, ids.clone()));
            }
        }
    }

    pub(super) fn on_logged_outcomes(&mut self, from: NodeId, case: Case, found: Vec<(Key, Outcome)>) {
        if self.damage.is_current(case) && self.damage.logged_turns.unsearched.remove(&from) {
            for (key, outcome) in found {
                self.damage.logged_turns.outcomes.entry(key).or_default().insert(outcome.id, outcome);
            }
        }
    }

    fn sort_logged_turns(&mut self, cx: &Context) {
        let mut copies = std::mem::take(&mut self.damage.logged_turns.copies);
        copies.extend(self.tenancy.seat.map(|me| (me, self.copy_log(cx))));
        let never_committed = never_committed(&Vec::from_iter(copies.values()), self.majority());
        let mut objects = BTreeMap::<Key, Vec<Entry>>::new();
        let committed = Vec::from_iter(copies.values().map(|copy| copy.committed));
        let untaken = Vec::from_iter(copies.values_mut().flat_map(|copy| std::mem::take(&mut copy.untaken)));
        for entry in entries_that_stand(copies.into_values().flat_map(LogCopy::into_links), &committed) {
            objects.entry(entry.key.clone()).or_default().push(entry);
        }
        for entry in untaken {
            objects.entry(entry.key.clone()).or_default().push(entry);
        }
        // A leader that was elected without the lost entries has a log that leads back to none of those behind them.
        // Those come last, since another entry may have overwritten one and taken its turn.
        let mut doubtful_withdrawals = BTreeSet::new();
        for entry in self.fragments.stranded() {
            let entries = objects.entry(entry.key.clone()).or_default();
            if entry.withdraws.is_some() && entries.iter().all(|it| it.turn != entry.turn) {
                doubtful_withdrawals.insert((entry.key.clone(), entry.turn));
            }
            entries.push(entry);
        }
        let mut ids = Ids::new();
        for (key, entries) in &objects {
            let row = object_key(self.id, key.as_bytes());
            let is_in_hole = self.damage.holes_of(Table::Objects).any(|hole| hole.matches(&row));
            // No row may be left to name such an object, and it would then pass for one that never was.
            if is_in_hole {
                self.damage.unexamined += 1;
                self.tasks.push_back((key.clone(), Task::Examine));
            }
            if is_in_hole || self.damage.is_provisional(key) {
                let logged = entries.iter().flat_map(|it| &it.operations);
                for operation in logged.filter(|it| it.step.is_some()) {
                    ids.entry(key.clone()).or_default().insert(operation.id);
                }
            }
        }
        let peers = self.tenancy.others().iter().map(|seat| self.tenancy.node(seat));
        let unsearched = peers.chain([cx.settings.node]).filter(|_| !ids.is_empty()).collect();
        self.damage.logged_turns = LoggedTurns {
            objects: Some(objects),
            ids,
            unsearched,
            never_committed,
            doubtful_withdrawals,
            ..LoggedTurns::default()
        };
        // A turn leaves a log once it is in a row, and an earlier answer about that row would lack it too.
        self.damage.objects.values_mut().for_each(Provisional::forget_answers);
    }
}

/// What an object keeps from one restored turn to the next.
#[derive(Default)]
struct Restoration {
    in_doubt: InDoubt,
    /// The times of the ids that have run, and whose outcomes cannot be shown.
    unanswerable: Vec<u64>,
    /// With only those of their operations.
    never_committed: Vec<Entry>,
    /// The stamp of the last erase among them, or 0.
    erased_at: u64,
}

impl Restoration {
    fn in_format(format: Format) -> Self {
        let in_doubt = if format < FORMAT_5 { InDoubt::of_format_4() } else { InDoubt::default() };
        Self { in_doubt, ..Self::default() }
    }
}

impl<O: Object> Visit<'_, O> {
    /// Only just before a new lineage. Some of them may never be committed, so no copy that follows Raft may have them.
    ///
    /// Gives the last position up to which the object has the outcomes that it had before the loss.
    pub(super) fn take_logged_turns(&mut self, mut outliving: Outliving) -> u64 {
        let (logged, key) = (&self.replica.damage.logged_turns, &self.slot.key);
        let mut entries = logged.objects.as_ref().and_then(|all| all.get(key)).cloned().unwrap_or_default();
        let outcomes = logged.outcomes.get(key).cloned().unwrap_or_default();
        entries.retain(|entry| !entry.is_placeholder());
        entries.sort_by_key(|entry| entry.turn);
        // Only the first for a turn is taken, so no other may withdraw anything.
        entries.dedup_by_key(|entry| entry.turn);
        let withdrawn: BTreeSet<_> = entries.iter().filter_map(|entry| entry.withdraws).collect();
        let (mut ids, mut restoration) = (BTreeSet::new(), None::<Restoration>);
        for mut entry in entries {
            if withdrawn.contains(&entry.turn) {
                entry.withdraw()
            } else {
                entry.confirm(entry.awaits)
            }
            let head = &self.slot.head;
            if entry.turn <= head.turn {
                continue;
            }
            let is_next = entry.turn == head.turn + 1;
            // If a turn's first entry is lost, the one that repeats it may have an operation that ran in a later turn.
            let count = entry.operations.len();
            entry.operations.retain(|it| it.step.is_none() || ids.insert(it.id));
            let doubtful = &self.replica.damage.logged_turns.doubtful_withdrawals;
            let is_sure = !doubtful.contains(&(entry.key.clone(), entry.turn));
            if is_next && is_sure && entry.operations.len() == count && restoration.is_none() {
                self.take_entry(&entry);
                continue;
            }
            // A delta that builds on lost edits changes nothing. The cut and the retirement hold only with those edits.
            let has_its_edits = self.agree_on_edits_of(&entry) && entry.flags.covers_earlier_edits;
            self.slot.head.turn = entry.turn;
            if let Some(unix_micros) = entry.expires_at {
                self.expire(unix_micros);
            }
            let restoration = restoration.get_or_insert_with(|| Restoration::in_format(self.cx.format()));
            if !is_next {
                restoration.in_doubt.note_lost_turn();
            }
            for operation in std::mem::take(&mut entry.operations) {
                match outcomes.get(&operation.id) {
                    None if self.replica.damage.logged_turns.never_committed.contains(&operation.id) => {
                        entry.operations.push(operation)
                    }
                    outcome => self.restore(&operation, outcome, has_its_edits, restoration),
                }
            }
            restoration.never_committed.extend((!entry.operations.is_empty()).then_some(entry));
        }
        let Restoration { unanswerable, never_committed, erased_at, .. } = restoration.unwrap_or_default();
        // No reader of the feed has passed this index, so none misses a receipt that is restored.
        let (parted_at, unread) = (self.slot.head.position, self.replica.copied() + 1);
        self.index_outcomes(unread);
        outliving.note_erase(erased_at);
        self.pass_over(outliving, unread);
        // No step may change the object without a position. These come last, so that the stored outcomes keep theirs.
        for millis in unanswerable {
            self.slot.head.expired.join(&IdTimes::of(millis..millis + 1));
            self.record_for_nobody(millis);
        }
        never_committed.iter().for_each(|entry| self.run_afresh(entry));
        self.index_outcomes(unread);
        parted_at
    }

    fn agree_on_edits_of(&mut self, entry: &Entry) -> bool {
        let mut deltas = [&entry.delta].into_iter().chain(&entry.offered_edits);
        deltas.all(|delta| self.slot.object.agree_with(delta, entry.prevailing()).is_ok())
    }

    /// To drop the entry would do, but for disks that were put back without a sign. Those can hide a commit, and the item would be won again.
    /// So it is dropped only if it might miss its session's edits, or run twice.
    fn run_afresh(&mut self, entry: &Entry) {
        self.object_to_returned_edits();
        // The edits that the lost turns had agreed on are among these, if any replica has them.
        let merged = self.cx.bytes(|out| self.slot.object.unagreed(out));
        if self.slot.object.agree(&merged).is_err() || !self.agree_on_edits_of(entry) {
            return;
        }
        for operation in &entry.operations {
            let head = &mut self.slot.head;
            if let Some(step) = operation.admit(head).filter(|_| !head.may_have_run(operation.id)) {
                self.step(operation, step);
            }
        }
    }

    /// It never records an outcome that the caller may not have been told. A retry gets the stored one, or `IdExpired`.
    fn restore(
        &mut self,
        operation: &Operation,
        outcome: Option<&Outcome>,
        has_its_edits: bool,
        restoration: &mut Restoration,
    ) {
        let (slot, millis) = (&mut *self.slot, operation.id.unix_millis());
        let step = operation.admit(&mut slot.head);
        let is_in_row =
            outcome.is_some_and(|it| it.position <= slot.head.position && slot.head.may_have_run(it.id));
        let Some(step) = step.filter(|_| !is_in_row) else { return };
        let stored = outcome.map(|it| &it.bytes[..]);
        if stored.is_some() || !(has_its_edits && slot.object.is_futile(step)) {
            slot.object.set_time(operation.start_time());
            // Bytes that are malformed changed nothing the first time either.
            _ = slot.object.restore_step(step, stored, &mut restoration.in_doubt);
        }
        let stamp = outcome.map_or(operation.time, |it| it.stamp);
        slot.head.stamp = stamp.max(slot.head.stamp.saturating_add(1));
        slot.head.used_ids.note(operation.id, operation.time);
        self.cx.expiry.note_outcome(millis);
        // An object has an outcome for each position, so none can be kept beyond one that is lost.
        match outcome.filter(|it| it.position == slot.head.position + 1) {
            Some(outcome) => {
                slot.head.position += 1;
                slot.history.recent.push(Kept {
                    newest_id: slot.head.used_ids.newest(),
                    outcome: outcome.clone(),
                    index: 0,
                });
            }
            None => restoration.unanswerable.push(millis),
        }
        if trellis_lattice::is_erasure(&self.slot.key, step) {
            restoration.erased_at = stamp;
            self.note_erase(self.slot.head.position + u64::from(!restoration.unanswerable.is_empty()));
        }
    }
}

#[test]
fn a_withdrawal_whose_turn_another_entry_has_taken_cancels_no_claim() {
    use trellis_lattice::list::Operation::Claim;

    use crate::claims::samples::entry;
    use crate::rig::{ME, Rig, key};

    let mut rig = Rig::new(crate::Tenant::founder(ME));
    let delta = rig.visit().unagreed().0;
    let mut claim = Entry { awaits: Seats::first(1), delta: delta.clone(), ..entry(1) };
    claim.operations[0].step = Some(Claim { item: "milk", shopper: "ann", for_s: None }.encode().into());
    let overwritten = Entry { turn: 2, awaits: Seats::NONE, withdraws: Some(1), ..claim.clone() };
    let entries = vec![claim, Entry { delta, ..entry(2) }, overwritten];
    rig.replica().damage.logged_turns.objects = Some([(key(), entries)].into());
    rig.visit().take_logged_turns(Outliving::default());
    assert_eq!((rig.slot.head.turn, rig.slot.head.position), (2, 1));
}

#[test]
fn a_withdrawal_that_may_have_been_overwritten_gives_its_claim_no_new_outcome() {
    use trellis_lattice::list::Operation::Claim;

    use crate::claims::samples::entry;
    use crate::rig::{ME, Rig, key};

    for is_doubtful in [false, true] {
        let mut rig = Rig::new(crate::Tenant::founder(ME));
        let mut claim = Entry { awaits: Seats::first(1), delta: rig.visit().unagreed().0, ..entry(1) };
        claim.operations[0].step = Some(Claim { item: "milk", shopper: "ann", for_s: None }.encode().into());
        let (id, withdrawal) = (
            claim.operations[0].id,
            Entry { turn: 2, awaits: Seats::NONE, withdraws: Some(1), ..claim.clone() },
        );
        let logged = &mut rig.replica().damage.logged_turns;
        logged.objects = Some([(key(), vec![claim, withdrawal])].into());
        logged.doubtful_withdrawals.extend(is_doubtful.then(|| (key(), 2)));
        rig.visit().take_logged_turns(Outliving::default());
        let has_verdict = rig.slot.history.recent.iter().any(|it| !it.outcome.bytes.is_empty());
        assert_eq!((has_verdict, rig.slot.head.is_too_old(id)), (!is_doubtful, is_doubtful));
    }
}
