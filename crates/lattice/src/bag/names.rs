//! Which names a bag's rows have, whatever their items. Only the replica that takes an edit asks.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};

use super::collect::Collected;
use super::packed::Label;
use super::shelf::Shelf;
use crate::{EditName, Numbered, Seen};

/// What a bag knows of one name.
#[derive(Clone, Copy, Default)]
pub(super) struct Found {
    /// How many rows have it.
    pub rows: u32,
    /// Its writer's numbers up to here have all arrived, or no longer matter.
    pub through: u64,
    pub highest: u64,
    /// Some of its writer's edits are over a minute old. A number beside an id leaves no trace of a gap below it then.
    pub has_lapsed: bool,
}

impl Found {
    pub fn has_gap_below(self, number: u64) -> bool {
        self.through < number.saturating_sub(1)
    }
}

/// The numbers of one writer that have arrived.
#[derive(Clone, Debug, Default)]
struct Numbers {
    through: u64,
    /// Each with whether it is an edit's only name.
    beyond: BTreeMap<u64, bool>,
    /// How many of those are.
    behind_gap: usize,
    has_lapsed: bool,
}

impl Numbers {
    fn through(through: u64) -> Self {
        Self { through, has_lapsed: through > 0, ..Self::default() }
    }

    fn note(&mut self, number: u64, naming: Naming) {
        self.has_lapsed |= naming == Naming::Lapsed;
        if naming == Naming::Lapsed || number <= self.through.saturating_add(1) {
            self.through = self.through.max(number);
        } else {
            let by_number = self.beyond.entry(number).or_default();
            if naming == Naming::ByNumber && !std::mem::replace(by_number, true) {
                self.behind_gap += 1;
            }
        }
        while let Some(next) = self.beyond.first_entry()
            && *next.key() <= self.through.saturating_add(1)
        {
            self.through = self.through.max(*next.key());
            self.behind_gap -= usize::from(next.remove());
        }
    }

    fn found(&self, rows: u32) -> Found {
        let highest = self.beyond.keys().next_back().copied().unwrap_or(self.through);
        Found { rows, through: self.through, highest, has_lapsed: self.has_lapsed }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Naming {
    ByNumber,
    ById,
    /// The id is forgotten. Numbers beside an id last only as long, so the lower ones no longer matter.
    Lapsed,
}

impl Naming {
    #[inline]
    fn of(name: EditName) -> Self {
        match name.id {
            _ if name.by_number => Self::ByNumber,
            0 => Self::Lapsed,
            _ => Self::ById,
        }
    }
}

/// Looks through a small shelf. `forgotten` is the number up to which the writer's rows may be gone.
/// The writer's numbers are found only if that is given.
pub(super) fn search(shelf: &Shelf, origins: &Seen, wanted: EditName, forgotten: Option<u64>) -> Found {
    let writer = wanted.numbered.filter(|_| forgotten.is_some()).map(|it| it.writer);
    let (mut rows, mut numbers) = (0, Numbers::through(forgotten.unwrap_or(0)));
    let mut own = smallvec::SmallVec::<[(u64, Naming); 32]>::new();
    shelf.visit(origins, None, |_, pile| {
        pile.for_each_label(|Label { name, .. }| {
            rows += u32::from(if wanted.by_number {
                name == wanted
            } else {
                name.id == wanted.id && name.id != 0
            });
            own.extend(
                name.numbered.filter(|it| Some(it.writer) == writer).map(|it| (it.number, Naming::of(name))),
            );
        });
    });
    own.sort_unstable();
    own.into_iter().for_each(|(number, naming)| numbers.note(number, naming));
    numbers.found(rows)
}

/// The same for a large shelf, in constant time. It is no part of the state, and is made again after a collection.
#[derive(Clone, Debug, Default)]
pub(super) struct NameIndex {
    keys: HashSet<u64>,
    /// How many further rows have each name. Nearly all have none.
    repeats: HashMap<u64, u32>,
    writers: HashMap<u64, Numbers>,
    behind_gaps: usize,
}

impl NameIndex {
    pub fn of(shelf: &Shelf, origins: &Seen, collected: &Collected) -> Self {
        let mut index = Self::default();
        shelf.visit(origins, None, |_, pile| pile.for_each_label(|label| index.note(label.name, collected)));
        index
    }

    /// How many edits that a number alone names are waiting for a lower number.
    pub fn behind_gaps(&self) -> usize {
        self.behind_gaps
    }

    pub fn heap_bytes(&self) -> usize {
        self.keys.capacity() * (size_of::<u64>() + 2)
            + self.repeats.capacity() * size_of::<(u64, u32)>()
            + self.writers.capacity() * size_of::<(u64, Numbers)>()
    }

    pub fn note(&mut self, name: EditName, collected: &Collected) {
        if let Some(key) = name.key().filter(|key| !self.keys.insert(*key)) {
            *self.repeats.entry(key).or_default() += 1;
        }
        // A collection lets no lapsed number close a gap of such a writer, so none may hide it here.
        let hides_gap =
            |it: &Numbered| Naming::of(name) == Naming::Lapsed && collected.writers().remembers(it.writer);
        if let Some(it) = name.numbered.filter(|it| !hides_gap(it)) {
            let forgotten = || Numbers::through(collected.forgotten_through(it.writer));
            let numbers = self.writers.entry(it.writer).or_insert_with(forgotten);
            self.behind_gaps -= numbers.behind_gap;
            numbers.note(it.number, Naming::of(name));
            self.behind_gaps += numbers.behind_gap;
        }
    }

    pub fn find(&self, wanted: EditName, forgotten: u64) -> Found {
        let key = wanted.key().filter(|key| self.keys.contains(key));
        let rows = key.map_or(0, |key| 1 + self.repeats.get(&key).unwrap_or(&0));
        match wanted.numbered.and_then(|it| self.writers.get(&it.writer)) {
            None => Numbers::through(forgotten).found(rows),
            Some(numbers) => numbers.found(rows),
        }
    }
}
