//! Committed entries that may not go to their objects yet.
//!
//! A tentative entry runs its operation unless a later entry withdraws it. A replica that guessed could differ from the
//! others for good. So it waits here, with its object's later entries behind it, until one of three things is known:
//!
//! - its coordinator has confirmed it, and so will never ask for a withdrawal;
//! - a later entry withdraws it. It then takes its turn and agrees on its edits, without its operation;
//! - a later entry settles it. No leader appends a withdrawal after that.
//!
//! After an accepted loss, a [placeholder](Entry::placeholder) may take its place instead.
//!
//! What leaves is final, so objects know nothing of all this.

use std::collections::VecDeque;
use std::time::Duration;

use trellis_lattice::Key;

use crate::Seats;
use crate::claims::entry::Entry;

/// In the order of the log.
#[derive(Default)]
pub struct Undecided(VecDeque<Waiting>);

struct Waiting {
    index: u64,
    entry: Box<Entry>,
    since: Duration,
}

/// Takes an entry that is final, with its index. One object's come in the order of the log.
pub trait Release: FnMut(u64, Box<Entry>) {}
impl<F: FnMut(u64, Box<Entry>)> Release for F {}

impl Undecided {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn first_index(&self) -> Option<u64> {
        self.0.front().map(|it| it.index)
    }

    /// Takes the next committed entry.
    pub fn push(&mut self, index: u64, entry: Box<Entry>, now: Duration, mut release: impl Release) {
        if !entry.is_tentative() && self.0.iter().all(|it| it.entry.key != entry.key) {
            return release(index, entry);
        }
        if entry.is_placeholder() {
            self.0.iter_mut().filter(|it| entry.withdraws(&it.entry)).for_each(|it| it.entry = entry.clone());
            let key = entry.key.clone();
            self.0.push_back(Waiting { index, entry, since: now });
            return self.release(&key, release);
        }
        let withdrawn = self.0.iter().position(|it| entry.withdraws(&it.entry));
        self.0.push_back(Waiting { index, entry, since: now });
        if let Some(at) = withdrawn {
            self.0[at].entry.withdraw();
            self.release(&self.0[at].entry.key.clone(), release);
        }
    }

    /// `late` are the witnesses that its coordinator has done without.
    pub fn confirm(&mut self, index: u64, late: Seats, release: impl Release) {
        if let Ok(at) = self.0.binary_search_by_key(&index, |it| it.index) {
            self.0[at].entry.confirm(late);
            self.release(&self.0[at].entry.key.clone(), release);
        }
    }

    /// Confirms all up to this index, without their witnesses.
    pub fn settle(&mut self, through: u64, mut release: impl Release) {
        while let Some(it) = self.0.iter().find(|it| it.index <= through && it.entry.is_tentative()) {
            self.confirm(it.index, it.entry.awaits, &mut release);
        }
    }

    /// Puts placeholders in place of this object's tentative entries, or of every object's.
    pub fn give_up(&mut self, key: Option<&Key>, mut release: impl Release) {
        let is_in_doubt =
            |it: &&mut Waiting| it.entry.is_tentative() && key.is_none_or(|key| *key == it.entry.key);
        while let Some(Waiting { entry, .. }) = self.0.iter_mut().find(is_in_doubt) {
            let key = entry.key.clone();
            **entry = Entry::placeholder(key.clone(), entry.turn);
            self.release(&key, &mut release);
        }
    }

    /// Gives up all, since a snapshot has brought their effects.
    pub fn drain(&mut self) -> impl Iterator<Item = u64> {
        self.0.drain(..).map(|it| it.index)
    }

    /// The indexes of the entries of all other objects.
    pub fn beside<'a>(&'a self, key: &'a Key) -> impl Iterator<Item = u64> + 'a {
        self.0.iter().filter(move |it| it.entry.key != *key).map(|it| it.index)
    }

    pub fn of<'a>(&'a self, key: &'a Key) -> impl Iterator<Item = &'a Entry> {
        self.0.iter().map(|it| &*it.entry).filter(move |it| it.key == *key)
    }

    /// The tentative entries, each with its index and the time at which it was committed here.
    pub fn tentative(&self) -> impl Iterator<Item = (u64, &Entry, Duration)> {
        self.0.iter().filter(|it| it.entry.is_tentative()).map(|it| (it.index, &*it.entry, it.since))
    }

    fn release(&mut self, key: &Key, mut release: impl Release) {
        let first = |all: &VecDeque<Waiting>| all.iter().position(|it| it.entry.key == *key);
        while let Some(at) = first(&self.0).filter(|at| !self.0[*at].entry.is_tentative()) {
            let Waiting { index, entry, .. } = self.0.remove(at).expect("it was just found");
            release(index, entry);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::samples::entry;
    use super::*;
    use crate::Seat;

    const WITNESS: Seats = Seats::NONE.with(Seat(4));

    /// Indexes are turns. It notes what leaves, with each operation's unheard seats.
    #[derive(Default)]
    struct Rig(Undecided, Vec<(u64, Vec<Seats>)>);

    fn note(left: &mut Vec<(u64, Vec<Seats>)>) -> impl Release {
        |index, entry: Box<Entry>| left.push((index, entry.operations.iter().map(|it| it.unheard).collect()))
    }

    impl Rig {
        fn push(&mut self, entry: Entry) {
            self.0.push(entry.turn, Box::new(entry), Duration::ZERO, note(&mut self.1));
        }
    }

    fn tentative(turn: u64) -> Entry {
        Entry { awaits: WITNESS, ..entry(turn) }
    }

    #[test]
    fn a_tentative_entry_holds_up_its_own_object_and_no_other() {
        let mut rig = Rig::default();
        for entry in [tentative(1), tentative(2), entry(3), Entry { key: Key::new('l', "other"), ..entry(4) }]
        {
            rig.push(entry);
        }
        rig.0.confirm(2, WITNESS, note(&mut rig.1));
        assert_eq!(rig.1, [(4, vec![Seats::NONE])]);
        rig.0.confirm(1, Seats::NONE, note(&mut rig.1));
        assert_eq!(rig.1[1..], [(1, vec![Seats::NONE]), (2, vec![WITNESS]), (3, vec![Seats::NONE])]);
    }

    #[test]
    fn a_withdrawn_entry_loses_its_operation_and_a_settled_one_its_witnesses() {
        let mut rig = Rig::default();
        for entry in [tentative(1), tentative(2), Entry { withdraws: Some(2), ..tentative(3) }] {
            rig.push(entry);
        }
        rig.0.settle(2, note(&mut rig.1));
        assert_eq!((&rig.1[..], rig.0.len()), (&[(1, vec![WITNESS]), (2, vec![])][..], 1));
    }
}
