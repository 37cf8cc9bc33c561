//! The log, and what a replica may conclude from it. Follows `undecided.rs` and `settling.rs`.

use arrayvec::ArrayVec;

use crate::Set;

/// An edit goes by the number of its witness.
pub const WITNESSES: Set = Set::below(2);
const MOST_ENTRIES: usize = 8;
const MOST_ATTEMPTS: usize = 6;

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Attempt {
    pub id: u8,
    pub term: u8,
    pub leader_gathers: bool,
    /// The edits that were acknowledged before it began.
    pub due: Set,
    pub reported: Set,
    /// The edits that the reports name.
    pub unseen: Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Operation {
    pub attempt: u8,
    pub edits: Set,
    pub unheard: Set,
    /// It is tentative unless this is empty.
    pub awaits: Set,

    /// What its coordinator has said of it: the late witnesses, or the request to withdraw.
    pub confirmation: Option<Set>,
    pub withdrawal: Option<Withdrawal>,
    pub withdraws: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Withdrawal {
    pub unseen: Set,
    pub awaits: Set,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Entry {
    Take(Operation),
    /// It settles so many entries. A term's `Open` settles all before it.
    Settle(u8),
}

/// What the leader loses with its office.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Leader {
    pub edits: Set,
    /// The indexes of the entries that it knows to be confirmed.
    pub confirmed: Set,
    /// How many entries are of earlier terms, and how many it has settled.
    pub inherited: u8,
    pub settled: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    pub edits: Set,
    pub attempts: ArrayVec<Attempt, MOST_ATTEMPTS>,
    pub log: ArrayVec<Entry, MOST_ENTRIES>,
    /// How many entries are committed.
    pub commit: u8,
    pub term: u8,
    pub leader: Leader,
}

impl State {
    pub fn attempt(&self, attempt: u8) -> &Attempt {
        &self.attempts[usize::from(attempt)]
    }

    pub fn operation(&self, index: u8) -> Option<Operation> {
        let Entry::Take(operation) = self.log[usize::from(index)] else { return None };
        Some(operation)
    }

    pub fn operations(&self) -> impl Iterator<Item = (u8, Operation)> {
        (0..self.log.len() as u8).filter_map(|index| Some((index, self.operation(index)?)))
    }

    /// A withdrawn entry agrees on its edits too.
    pub fn agreed_at(&self, index: u8) -> Set {
        self.operations().filter(|(at, _)| *at <= index).fold(Set::NONE, |all, (_, it)| all.or(it.edits))
    }

    /// Whether the entry runs, at a replica that hears no confirmation. None while it is undecided there.
    pub fn fate_by_log(&self, index: u8) -> Option<bool> {
        let (entry, later) = self.log[..usize::from(self.commit)].get(usize::from(index)..)?.split_first()?;
        if !matches!(entry, Entry::Take(it) if !it.awaits.is_empty()) {
            return Some(true);
        }
        later.iter().find_map(|entry| match *entry {
            Entry::Take(it) => (it.withdraws == Some(index)).then_some(false),
            Entry::Settle(len) => (index < len).then_some(true),
        })
    }

    /// The unheard witnesses, for each way in which some replica may have run the entry.
    pub fn ways_to_run(&self, index: u8) -> ArrayVec<Set, 2> {
        let Some(it) = self.operation(index) else { return ArrayVec::new() };
        let is_by_leaders_word = index < self.taken() && !self.is_withdrawn(index);
        let by_log = (self.fate_by_log(index) == Some(true) || is_by_leaders_word).then_some(it.awaits);
        it.confirmation.into_iter().chain(by_log).map(|late| late.or(it.unheard)).collect()
    }
}
