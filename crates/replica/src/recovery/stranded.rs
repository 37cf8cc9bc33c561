//! After an accepted loss, a new leader first proposes again the entries that were *stranded* behind the lost ones. Only then
//! does it [open its term](crate::claims::takeover).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trellis_lattice::{Key, Object};

use super::lineage::lineage_of;
use crate::RequestId;
use crate::catch_up::history::Unsendable;
use crate::claims::entry::Entry;
use crate::host::context::Context;
use crate::object::history::Recorded;
use crate::object::task::Task;
use crate::object::visit::Visit;
use crate::replica::Replica;

/// How far the leader of `term` has come with them.
#[derive(Default)]
pub struct Stranded {
    term: u64,
    began: Duration,
    phase: Phase,
}

#[derive(Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Elected,
    /// So many objects with stranded or undecided entries have yet to be read in.
    Recovering(usize),
    Done,
}

impl Replica {
    /// Says whether this replica leads, and may open its term.
    pub fn recover_stranded(&mut self, cx: &Context) -> bool {
        let Some(term) = self.group.leading_term() else {
            self.standing.stranded = Stranded::default();
            return false;
        };
        if !self.is_open_leader() && !self.has_gathered_best_copies(cx) {
            return false;
        }
        if self.standing.stranded.term != term {
            let phase = if self.fragments.is_accepted() { Phase::Elected } else { Phase::Recovering(0) };
            self.standing.stranded = Stranded { term, phase, ..Stranded::default() };
        }
        if self.standing.stranded.phase == Phase::Elected && self.group.has_committed_in_term() {
            let mut by_object = BTreeMap::<Key, Vec<Entry>>::new();
            for entry in self.fragments.stranded() {
                by_object.entry(entry.key.clone()).or_default().push(entry);
            }
            for (_, entry, _) in self.undecided.tentative() {
                by_object.entry(entry.key.clone()).or_default();
            }
            self.standing.stranded =
                Stranded { term, began: cx.now(), phase: Phase::Recovering(by_object.len()) };
            self.tasks
                .extend(by_object.into_iter().map(|(key, entries)| (key, Task::Recover(term, entries))));
        }
        if self.standing.stranded.phase == Phase::Recovering(0) && !self.is_storing_a_lineage() {
            self.standing.stranded.phase = Phase::Done;
        }
        self.standing.stranded.phase == Phase::Done
    }
}

/// The first of these rising turns that follows neither `reached` nor another of them.
fn first_after_a_gap(mut reached: u64, mut turns: impl Iterator<Item = u64>) -> Option<u64> {
    turns.find(|&turn| {
        let skips = turn > reached + 1;
        reached = reached.max(turn);
        skips
    })
}

impl<O: Object> Visit<'_, O> {
    pub fn resume_recovery(&mut self) {
        let term = self.replica.group.leading_term();
        let stranded = self.slot.busy().leader.as_mut().and_then(|it| it.take_stranded(term?));
        if let Some((term, stranded)) = term.zip(stranded) {
            self.run(Task::Recover(term, stranded));
        }
    }

    pub fn recover(&mut self, term: u64, mut stranded: Vec<Entry>) {
        if self.replica.group.leading_term() != Some(term) || self.replica.standing.stranded.term != term {
            return;
        }
        self.take_early_entries_at_once();
        stranded.sort_by_key(|entry| entry.turn);
        if let Some(turn) = first_after_a_gap(self.last_turn(), stranded.iter().map(|it| it.turn)) {
            // Raft cannot carry it, and to drop it would let its item be won again. This waits for the repair.
            self.give_up_turns_before(turn);
            return self.run(Task::Recover(term, stranded));
        }
        let to_fetch = self.drop_repeats(&mut stranded).and_then(|()| self.turns_to_fetch(&stranded));
        let Some(to_fetch) = to_fetch else {
            return self.leader_state().expect("it leads").stranded = Some(stranded);
        };
        stranded.retain(|entry| !to_fetch.contains(&entry.turn));
        for turn in to_fetch {
            self.propose_again(Entry::placeholder(self.slot.key.clone(), turn));
        }
        for entry in stranded {
            // Replicas fetch a new lineage whole. One that has yet to would take this entry for a sign of a lost turn.
            if lineage_of(entry.turn) < lineage_of(self.slot.head.turn) {
                continue;
            }
            // A turn that this replica has taken may have come to it by a fetch, and be in no other's log.
            let is_taken = entry.turn <= self.slot.head.turn;
            if is_taken || entry.turn == self.last_turn() + 1 {
                self.cx.counters.entries_recovered += 1;
                self.propose_again(entry);
            }
        }
        if let Phase::Recovering(left) = &mut self.replica.standing.stranded.phase {
            *left -= 1;
        }
    }

    /// A withdrawal that was never committed may repeat an operation that has run. None while the outcomes are looked up.
    fn drop_repeats(&mut self, stranded: &mut [Entry]) -> Option<()> {
        let turn = self.slot.head.turn;
        for entry in stranded.iter_mut().filter(|it| it.withdraws.is_some() && it.turn > turn) {
            if let [operation] = &entry.operations[..]
                && self.has_outcome(operation.id)?
            {
                entry.withdraw();
            }
        }
        Some(())
    }

    /// The tentative turns that some row has taken. Their withdrawals may be lost, and `Open` would then run them at all
    /// other replicas. An outcome in that row settles nothing, since it may be the withdrawal's. None until the peers are heard.
    fn turns_to_fetch(&mut self, stranded: &[Entry]) -> Option<BTreeSet<u64>> {
        let is_in_doubt = |it: &&Entry| {
            it.key == self.slot.key
                && it.is_tentative()
                && it.operations.iter().any(|it| it.step.is_some())
                && !stranded.iter().any(|by| by.withdraws(it) && !by.operations.is_empty())
        };
        let entries = self.replica.undecided.tentative().map(|(_, entry, _)| entry).chain(stranded);
        let mut turns = BTreeSet::from_iter(entries.filter(is_in_doubt).map(|it| it.turn));
        let taken = self.slot.head.turn;
        if turns.last() > Some(&taken) && !self.has_heard_every_row(stranded) {
            return None;
        }
        turns.retain(|&turn| turn <= taken && lineage_of(turn) == lineage_of(taken));
        // A new lineage has taken these, perhaps as withdrawn by a stranded entry, which is not proposed again.
        let own = self.replica.undecided.tentative().filter(|(_, it, _)| it.key == self.slot.key);
        turns.extend(own.map(|(_, it, _)| it.turn).filter(|&turn| lineage_of(turn) < lineage_of(taken)));
        Some(turns)
    }

    /// An acceptance needs every seat anyway. So one that is silent is waited for, however long that takes.
    /// A peer that has lost the row need only show what is left of it, since its repair may need the term to open.
    fn has_heard_every_row(&mut self, stranded: &[Entry]) -> bool {
        let (others, since) = (self.replica.tenancy.others(), self.replica.standing.stranded.began);
        let heard = self.hear_from(others, since).or(self.slot.busy().fetching.not_ahead_since(since));
        let unsendable = self.slot.busy().fetching.unsendable.clone();
        others.minus(heard).iter().all(|seat| {
            unsendable.get(&seat).is_some_and(|row| row.echo.sent >= since && self.leads_up_to(row, stranded))
        })
    }

    /// Whether the entries here bring the object to that row's position at its turn, if they all run. No withdrawal of them is lost
    /// then. So they need not be fetched, and they make the outcomes again that the peer has lost.
    fn leads_up_to(&self, row: &Unsendable, stranded: &[Entry]) -> bool {
        let head = &self.slot.head;
        let entries = Vec::from_iter(self.replica.undecided.of(&self.slot.key).chain(stranded));
        let most_steps = |turn: u64| {
            let entry = entries.iter().find(|it| it.turn == turn).filter(|it| !it.is_placeholder())?;
            let runs = !entries.iter().any(|by| by.withdraws(entry));
            let steps = entry.operations.iter().filter(|it| runs && it.step.is_some()).count();
            Some(steps as u64 + u64::from(entry.expires_at.is_some()))
        };
        let steps: Option<u64> = (head.turn + 1..=row.turn).map(most_steps).sum();
        steps.is_some_and(|steps| head.position + steps == row.position)
    }

    fn has_outcome(&mut self, id: RequestId) -> Option<bool> {
        match self.recorded(id) {
            Recorded::NotKnownYet => None,
            recorded => Some(matches!(recorded, Recorded::Yes(_))),
        }
    }
}

#[test]
fn a_row_that_cannot_be_sent_settles_its_turns_only_if_every_one_of_them_ran() {
    use crate::catch_up::fetch::Echo;
    let mut rig = crate::rig::Rig::new(crate::Tenant::founder(crate::rig::ME));
    let mut stranded =
        [1, 2].map(|turn| Entry { awaits: crate::Seats::first(1), ..crate::claims::samples::entry(turn) });
    stranded.iter_mut().for_each(|it| it.operations[0].step = Some(Default::default()));
    let echo = Echo { asker: rig.replica().origin, sent: Duration::ZERO, bulk: false };
    let settles = |(turn, position)| rig.visit().leads_up_to(&Unsendable { echo, turn, position }, &stranded);
    assert_eq!([(1, 1), (2, 2), (2, 1), (3, 2)].map(settles), [true, true, false, false]);
}
