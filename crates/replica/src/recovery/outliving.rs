//! The outcomes that outlive the turns which an operator gives up.
//!
//! Outcomes are stored by position, apart from their object's row. If the object went on from an older row, its next steps would
//! overwrite them, and two receipts would have one round. Until then no backup or refill would carry them, since those go by the row.
//!
//! So from format 6, the replica that begins a [lineage](super::lineage) first asks every seat for its outcomes beyond that row.
//! The object goes on after the last of their positions, and in no round that has ended. It keeps the receipts, which then spread like any outcome.
//! Any other would tell a retry of a win that the object does not show, so an outcome for nobody takes its place.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trellis_format::FORMAT_6;
use trellis_lattice::{Key, Object, list};
use trellis_mesh::{Lane, NodeId};

use super::{Case, RepairMessage, RepairResult, RepairWork};
use crate::disk::job::{decode_outcome, load, object_key, outcome_key, outcome_owner, shard_end};
use crate::host::context::Context;
use crate::object::history::Kept;
use crate::object::task::Task;
use crate::object::visit::Visit;
use crate::replica::Replica;
use crate::shard::Shard;
use crate::store::{Hole, Store, Table};
use crate::{Fingerprint, MAX_COUNT, Outcome, RequestId, Seats, ShardId};

/// Of one object.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Outliving {
    by_position: BTreeMap<u64, Remnant>,
    /// Beyond the round of each of them.
    next_round: u64,
    /// They show that every round before this one has ended.
    open_round: u64,
    /// An erase has taken the text of those with lower stamps, though not every store may have followed.
    erased_before: u64,
}

#[derive(Debug, Serialize, Deserialize)]
enum Remnant {
    Receipt(Box<Kept>),
    Other { id_millis: u64, stamp: u64 },
}

impl Remnant {
    /// Two replicas may have taken a position in different histories. The greater is kept.
    fn worth(&self) -> (bool, u64) {
        match self {
            Self::Receipt(kept) => (true, kept.outcome.stamp),
            Self::Other { stamp, .. } => (false, *stamp),
        }
    }
}

impl Outliving {
    fn add(&mut self, key: &Key, kept: Kept) {
        let Outcome { id, position, stamp, ref bytes, .. } = kept.outcome;
        if key.kind() == Some(list::KIND) {
            if let Some(round) = list::Outcome::round_of(bytes) {
                let next = round.saturating_add(1);
                self.note_rounds(next, if list::Outcome::ends_its_round(bytes) { next } else { round });
            }
            if list::Outcome::shows_an_erase(bytes) {
                self.note_erase(stamp.saturating_add(1));
            }
        }
        // One that was moved aside in format 5 has no position of its own.
        if position == kept.outcome.first_position() {
            let other = Remnant::Other { id_millis: id.unix_millis(), stamp };
            self.keep(position, kept.outcome.alias(key).map_or(other, |_| Remnant::Receipt(Box::new(kept))));
        }
    }

    fn keep(&mut self, position: u64, remnant: Remnant) {
        if self.by_position.get(&position).is_none_or(|it| it.worth() < remnant.worth()) {
            self.by_position.insert(position, remnant);
        }
    }

    fn join(&mut self, other: Self) {
        self.note_rounds(other.next_round, other.open_round);
        self.note_erase(other.erased_before);
        other.by_position.into_iter().for_each(|(position, remnant)| self.keep(position, remnant));
    }

    fn note_rounds(&mut self, next: u64, open: u64) {
        (self.next_round, self.open_round) = (self.next_round.max(next), self.open_round.max(open));
    }

    pub(super) fn note_erase(&mut self, stamp: u64) {
        self.erased_before = self.erased_before.max(stamp);
    }
}

/// One replica's question to all the seats, and their answers so far.
pub(super) struct Search {
    case: Case,
    after: u64,
    answered: BTreeSet<NodeId>,
    found: Outliving,
}

/// Reads one replica's answer.
pub struct FindOutliving {
    to: NodeId,
    case: Case,
    key: Key,
    after: u64,
    found: Outliving,
}

impl FindOutliving {
    /// An outcome never changes, so one beneath a hole is as good as any. Finding holes is left to the scrub.
    pub fn run<S: Store>(self, store: &S, shard: ShardId) -> Result<RepairResult, S::Error> {
        let Self { to, case, key, after, mut found } = self;
        let rows =
            outcome_key(shard, &key, after.min(MAX_COUNT) + 1)..outcome_key(shard, &key, u64::MAX >> 1);
        store.scan_remains(Table::Outcomes, &rows.start..&rows.end, &mut |_, value| {
            found.add(&key, decode_outcome(value));
            ControlFlow::Continue(())
        })?;
        Ok(RepairResult::Outliving(to, case, key, after, found))
    }
}

/// The objects within these holes of which the store has outcomes and no row. Nothing else may name them.
pub fn rowless_owners<S: Store>(store: &S, shard: ShardId, within: &[Hole]) -> Result<Vec<Key>, S::Error> {
    let (first, end, mut owners) = (object_key(shard, &[]), shard_end(shard), Vec::<Key>::new());
    store.scan_remains(Table::Outcomes, &first..&end, &mut |row_key, _| {
        let is_new = |name: &&[u8]| owners.last().is_none_or(|last| last.as_bytes() != *name);
        let is_within = |name: &&[u8]| within.iter().any(|hole| hole.matches(&object_key(shard, name)));
        let owner = outcome_owner(row_key).filter(is_new).filter(is_within).and_then(Key::from_bytes);
        owners.extend(owner);
        ControlFlow::Continue(())
    })?;
    let mut rowless = Vec::new();
    for key in owners {
        rowless.extend(load(store, shard, &key, &mut Vec::new())?.into_row().is_none().then_some(key));
    }
    Ok(rowless)
}

impl<O: Object> Shard<O> {
    /// Memory goes first: whatever leaves it afterwards is in the store by the time of the scan.
    pub(super) fn find_outliving(&self, cx: &mut Context, to: NodeId, case: Case, key: Key, after: u64) {
        let (recent, mut found) =
            (self.cache.get(&key).map(|slot| &slot.history.recent), Outliving::default());
        let later = recent.into_iter().flatten().filter(|kept| kept.outcome.position > after);
        later.for_each(|kept| found.add(&key, kept.clone()));
        self.replica.run_repair(cx, RepairWork::FindOutliving(FindOutliving { to, case, key, after, found }));
    }

    pub(super) fn on_outliving(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        (case, key, after): (Case, Key, u64),
        found: Outliving,
    ) {
        let Some(object) = self.replica.damage.objects.get_mut(&key) else { return };
        let Some(search) = object.outliving.as_mut().filter(|it| (it.case, it.after) == (case, after)) else {
            return;
        };
        search.found.join(found);
        if search.answered.insert(from) && self.replica.unanswered(cx, &key).is_empty() {
            // The peers' copies may have moved on meanwhile.
            self.replica.damage.objects.get_mut(&key).into_iter().for_each(|it| it.forget_answers());
            self.run(cx, &key, Task::Repair);
        }
    }
}

impl Replica {
    /// The nodes that have yet to say which outcomes of the object they have, this one among them.
    fn unanswered(&self, cx: &Context, key: &Key) -> Vec<NodeId> {
        let search = self.damage.objects.get(key).and_then(|it| it.outliving.as_ref());
        let nodes =
            self.tenancy.others().iter().map(|seat| self.tenancy.node(seat)).chain([cx.settings.node]);
        nodes.filter(|node| search.is_none_or(|it| !it.answered.contains(node))).collect()
    }
}

impl<O: Object> Visit<'_, O> {
    /// Whether every seat has said which outcomes it has beyond the object. If not, asks.
    pub(super) fn has_found_outliving(&mut self) -> bool {
        let Some((case, _)) = self.replica.damage.case else { return false };
        if self.cx.format() < FORMAT_6 {
            return true;
        }
        let (key, position) = (self.slot.key.clone(), self.slot.head.position);
        let search = &mut self.provisional().outliving;
        search.take_if(|it| it.case != case || it.after > position);
        let is_new = search.is_none();
        let (answered, found) = Default::default();
        let after = search.get_or_insert(Search { case, after: position, answered, found }).after;
        let unanswered = self.replica.unanswered(self.cx, &key);
        if !unanswered.is_empty() && self.takes_turn_to_ask(is_new) {
            for &to in &unanswered {
                if to == self.cx.settings.node {
                    let work =
                        FindOutliving { to, case, key: key.clone(), after, found: Outliving::default() };
                    self.replica.run_repair(self.cx, RepairWork::FindOutliving(work));
                } else {
                    let wanted = RepairMessage::OutlivingWanted(case, key.clone(), after);
                    self.replica.send_repair(self.cx, to, Lane::Order, wanted);
                }
            }
        }
        unanswered.is_empty()
    }

    pub(super) fn take_outliving(&mut self) -> Outliving {
        self.provisional().outliving.take().map(|it| it.found).unwrap_or_default()
    }

    /// Moves the object on to the last of their positions. If its round has ended, it goes on in one that none of them has.
    /// The feed ends before the index `unread`.
    pub(super) fn pass_over(&mut self, outliving: Outliving, unread: u64) {
        let (Outliving { mut by_position, next_round, open_round, erased_before }, slot) =
            (outliving, &mut *self.slot);
        if open_round > slot.object.round() {
            slot.object.skip_to_round(next_round);
        }
        // The logged turns have made the others again.
        let given_up = by_position.split_off(&(slot.head.position + 1));
        let (count, mut index) = (given_up.len(), slot.history.recent.last().map_or(1, |it| it.index));
        for (position, remnant) in given_up {
            let outcome = match remnant {
                Remnant::Receipt(kept) => {
                    // The feed keeps the object's receipts in order.
                    index = kept.index.min(unread).max(index);
                    let mut outcome = kept.outcome;
                    outcome.redact_before(if outcome.stamp < erased_before { u64::MAX } else { 0 });
                    outcome
                }
                Remnant::Other { id_millis, stamp } => {
                    let (id, fingerprint) = (RequestId::of_nobody(id_millis, position), Fingerprint::of(&[]));
                    Outcome { id, fingerprint, position, stamp, unheard: Seats::NONE, bytes: Bytes::new() }
                }
            };
            // The object has not taken these steps. An import would think so if it had their very ids, or ended with their stamp.
            let just_after = RequestId::of_nobody(outcome.id.unix_millis() + 1, position);
            slot.head.used_ids.note(just_after, outcome.stamp);
            slot.head.stamp = slot.head.stamp.max(outcome.stamp.saturating_add(1));
            slot.head.position = position;
            self.cx.expiry.note_outcome(just_after.unix_millis());
            slot.history.recent.push(Kept { newest_id: slot.head.used_ids.newest(), outcome, index });
        }
        self.feed_newest(count);
    }
}

#[cfg(test)]
mod tests {
    use trellis_lattice::list::{List, Operation};

    use super::*;
    use crate::rig::{ME, Rig, key};

    const CHECKOUT: Operation = Operation::Checkout { shopper: "ann", round: 0 };
    const CLAIM: Operation = Operation::Claim { item: "milk", shopper: "ann", for_s: None };

    /// A list that was lost whole, after it has passed over the outcomes of these steps. Each seat has every other one.
    fn passed_over(steps: &[Operation]) -> Rig {
        let (mut list, mut seats) = (List::empty(&key()), [Outliving::default(), Outliving::default()]);
        for (position, step) in (1..).zip(steps) {
            let mut bytes = Vec::new();
            list.step(&step.encode(), &mut bytes).unwrap();
            let (id, fingerprint) = (RequestId([position as u8; 16]), Fingerprint::of(&step.encode()));
            let outcome = Outcome {
                id,
                fingerprint,
                position,
                stamp: 10 * position,
                unheard: Seats::NONE,
                bytes: bytes.into(),
            };
            seats[position as usize % 2].add(&key(), Kept { newest_id: 0, outcome, index: position });
        }
        let ([mut found, other], mut rig) = (seats, Rig::new(crate::Tenant::founder(ME)));
        found.join(other);
        rig.visit().pass_over(found, 100);
        rig
    }

    #[test]
    fn a_list_goes_on_after_every_position_and_in_no_round_that_has_ended() {
        for (steps, round) in
            [(&[CLAIM][..], 0), (&[CLAIM, CHECKOUT], 1), (&[CHECKOUT, CLAIM], 2), (&[Operation::Erase], 1)]
        {
            let rig = passed_over(steps);
            assert_eq!(
                (rig.slot.head.position, rig.slot.object.round()),
                (steps.len() as u64, round),
                "{steps:?}"
            );
            assert!(rig.slot.head.stamp > 10 * steps.len() as u64);
        }
    }

    #[test]
    fn only_a_receipt_is_kept_and_without_its_text_if_another_seat_has_a_later_erase() {
        for (last, is_redacted) in [(CLAIM, false), (Operation::Erase, true)] {
            let rig = passed_over(&[CHECKOUT, last]);
            let [receipt, other] = &rig.slot.history.recent[..] else {
                panic!("each position has an outcome")
            };
            assert_eq!(receipt.outcome.alias(&key()), Some(crate::receipts::alias(0)));
            assert_eq!(list::Outcome::is_redacted(&receipt.outcome.bytes), is_redacted);
            assert!(other.outcome.bytes.is_empty() && other.outcome.id != RequestId([2; 16]));
        }
    }
}
