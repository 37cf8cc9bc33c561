//! Which names a bag's rows have, whatever their items. Only the replica that takes an edit asks.

use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};

use super::packed::Label;
use super::shelf::Shelf;
use crate::{EditName, Seen};

/// What a bag knows of one name.
#[derive(Clone, Copy, Default)]
pub(super) struct Found {
    pub has_row: bool,
    /// Its writer's numbers up to here have all arrived, or no longer matter.
    pub through: u64,
    pub highest: u64,
}

/// The numbers of one writer that have arrived.
#[derive(Clone, Debug, Default)]
struct Numbers {
    through: u64,
    beyond: BTreeSet<u64>,
}

impl Numbers {
    /// `is_lapsed` says that the lower numbers no longer matter.
    fn note(&mut self, number: u64, is_lapsed: bool) {
        if is_lapsed || number <= self.through.saturating_add(1) {
            self.through = self.through.max(number);
        } else {
            self.beyond.insert(number);
        }
        while self.beyond.first().is_some_and(|next| *next <= self.through.saturating_add(1)) {
            self.through = self.through.max(self.beyond.pop_first().unwrap_or(0));
        }
    }

    fn found(&self, has_row: bool) -> Found {
        Found { has_row, through: self.through, highest: self.beyond.last().copied().unwrap_or(self.through) }
    }
}

/// Numbers beside an id last only as long as the id.
fn is_lapsed(name: EditName) -> bool {
    name.key().is_none()
}

/// Looks through a small shelf. `forgotten` is the number up to which the writer's rows may be gone.
/// The writer's numbers are found only if that is given.
pub(super) fn search(shelf: &Shelf, origins: &Seen, wanted: EditName, forgotten: Option<u64>) -> Found {
    let writer = wanted.numbered.filter(|_| forgotten.is_some()).map(|it| it.writer);
    let (mut has_row, mut numbers) =
        (false, Numbers { through: forgotten.unwrap_or(0), ..Numbers::default() });
    let mut own = smallvec::SmallVec::<[(u64, bool); 32]>::new();
    shelf.visit(origins, None, |_, pile| {
        pile.for_each_label(|Label { name, .. }| {
            has_row |= if wanted.by_number { name == wanted } else { name.id == wanted.id && name.id != 0 };
            own.extend(
                name.numbered.filter(|it| Some(it.writer) == writer).map(|it| (it.number, is_lapsed(name))),
            );
        });
    });
    own.sort_unstable();
    own.into_iter().for_each(|(number, is_lapsed)| numbers.note(number, is_lapsed));
    numbers.found(has_row)
}

/// The same for a large shelf, in constant time. It is no part of the state, and is made again after a collection.
#[derive(Clone, Debug, Default)]
pub(super) struct NameIndex {
    keys: HashSet<u64>,
    writers: HashMap<u64, Numbers>,
}

impl NameIndex {
    pub fn of(shelf: &Shelf, origins: &Seen) -> Self {
        let mut index = Self::default();
        shelf.visit(origins, None, |_, pile| pile.for_each_label(|label| index.note(label.name)));
        index
    }

    pub fn heap_bytes(&self) -> usize {
        self.keys.capacity() * size_of::<u64>() + self.writers.capacity() * size_of::<(u64, Numbers)>()
    }

    pub fn note(&mut self, name: EditName) {
        self.keys.extend(name.key());
        if let Some(it) = name.numbered {
            self.writers.entry(it.writer).or_default().note(it.number, is_lapsed(name));
        }
    }

    pub fn find(&mut self, wanted: EditName, forgotten: u64) -> Found {
        let has_row = wanted.key().is_some_and(|key| self.keys.contains(&key));
        match wanted.numbered.and_then(|it| self.writers.get_mut(&it.writer)) {
            None => Found { has_row, through: forgotten, highest: forgotten },
            Some(numbers) => {
                numbers.note(forgotten, true);
                numbers.found(has_row)
            }
        }
    }
}
