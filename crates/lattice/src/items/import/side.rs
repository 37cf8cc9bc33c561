//! Whether one copy of an object has had an edit.
//!
//! Its version vector says so exactly, but for the origins that it has retired. Those are remembered by its shard, whose
//! vector may claim too much. The object itself still tells of many edits that it cannot have had.

use std::borrow::Cow;

use crate::import::Remembered;
use crate::items::Items;
use crate::items::blanked::is_blanked;
use crate::items::erased::is_mask;
use crate::items::forgotten::{Forgotten, Memory};
use crate::items::row::{Age, Row};
use crate::{Dot, Origin, Seen};

/// What an imported row has in place of [`Age::Old`], which never travels.
pub const LONG_AGO: Age = Age::Dated(0);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Had {
    Yes,
    No,
    Unknown,
}

/// Its vectors hold [names](Self::name), and each covers the one before it.
pub struct Side<'a> {
    pub items: &'a Items,
    pub named: Seen,
    pub certain: Seen,
    pub possible: Seen,
    pub forgotten: Cow<'a, Forgotten>,
    /// Stands for [`Origin::MIGRATED`], if that may mean something else in the other copy.
    migrated: Option<Origin>,
}

impl<'a> Side<'a> {
    pub fn new(items: &'a Items, remembered: &Remembered, migrated: Option<Origin>) -> Self {
        let (none, seen) = (Seen::default, &items.seen.merged);
        let mut side = Self {
            items,
            named: none(),
            certain: none(),
            possible: none(),
            forgotten: items.all_forgotten(),
            migrated,
        };
        side.named = seen.iter().filter(Dot::is_edit).map(|dot| side.name(dot)).collect();
        // Only an origin's earliest dots are ever retired.
        let may_be_retired = |dot: &Dot| dot.is_edit() && seen.retirements() > 0 && seen.get(dot.origin) == 0;
        let with = |known: &Seen, retired: &Seen| -> Seen {
            known.iter().chain(retired.iter().filter(may_be_retired).map(|dot| side.name(dot))).collect()
        };
        let certain = with(&side.named, &remembered.certain);
        (side.possible, side.certain) = (with(&certain, &remembered.claimed), certain);
        side
    }

    /// A mask does not say of which item it is, so it cannot come as a row. Its edit counts as dropped.
    pub fn with_erased_ids(mut self) -> Self {
        let dated = self.masks().into_iter().filter(|row| row.age != LONG_AGO);
        let erased = Vec::from_iter(dated.map(|row| (row.id, row.age)));
        if !erased.is_empty() {
            self.forgotten.to_mut().note_exactly(&erased);
        }
        self
    }

    /// Whether an erased removal has seen an edit that is elsewhere. Its mask cannot come, so that edit would count.
    pub fn has_waiting_mask(&self) -> bool {
        self.masks().into_iter().any(|Row { binding, .. }| {
            binding.awaits().any(|dot| dot.is_edit() && !self.is_certain_of(self.name(dot)))
                || binding.names().take(binding.order().awaited).any(|id| !self.items.has_row_with(id))
        })
    }

    /// The rows of erased edits.
    pub fn masks(&self) -> Vec<Row<'a>> {
        let mut masks = Vec::new();
        self.items.piles.visit(self.items.context(), None, |item, pile| {
            if is_mask(item) || self.items.is_erasing() {
                masks.extend(pile.rows().filter(|row| is_mask(item) || is_blanked(row)));
            }
        });
        masks
    }

    /// Whether no collection has dropped any.
    pub fn has_every_row(&self) -> bool {
        self.items.settled().passed.is_empty() && self.items.seen.merged.retirements() == 0
    }

    /// What a dot of this copy is called in both, whether or not an import has given it an [alias](Origin::alias).
    pub fn name(&self, dot: Dot) -> Dot {
        let renamed = self.migrated.filter(|_| dot.origin == Origin::MIGRATED);
        Dot { origin: renamed.unwrap_or_else(|| dot.origin.alias()), ..dot }
    }

    /// The same for an edit and its shadow.
    pub fn edit_name(&self, dot: Dot) -> Dot {
        self.name(dot).original()
    }

    pub fn is_certain_of(&self, name: Dot) -> bool {
        self.certain.has(name) || self.certain.has(name.original())
    }

    /// For a row that is to be imported. In doubt, a removed edit might come back.
    pub fn has_had(&self, name: Dot, row: &Row) -> Had {
        match () {
            () if self.is_certain_of(name) => Had::Yes,
            () if self.possible.has(name.original()) && !self.cannot_have_dropped(row) => Had::Unknown,
            () => Had::No,
        }
    }

    /// For a live row of which this copy has none. A wrong yes would remove an acknowledged edit.
    pub fn has_dropped(&self, name: Dot, row: &Row) -> Had {
        match name.original() {
            name if self.named.has(name) || self.has_dropped_edit_of(row) => Had::Yes,
            name if !self.possible.has(name) || self.cannot_have_dropped(row) => Had::No,
            name if self.certain.has(name) => Had::Yes,
            _ => Had::Unknown,
        }
    }

    /// Whether it has surely had no checkout, reset or erase that took anything.
    pub fn has_never_bought(&self) -> bool {
        self.items.settled().bought.is_empty() && !self.items.is_erasing() && self.has_every_row()
    }

    pub fn has_dropped_edit_of(&self, row: &Row) -> bool {
        row.age != Age::Old && self.forgotten.recall(row.id, row.age) == Memory::Taken
    }

    /// Whether the row may repeat an edit that this copy has dropped, and knows only by its time.
    pub fn may_have_dropped_id_of(&self, row: &Row) -> bool {
        row.age != LONG_AGO && matches!(self.forgotten.recall(row.id, row.age), Memory::Expired(_))
    }

    /// Every row that is merged raises the clock, and every row that is dropped leaves its age.
    fn cannot_have_dropped(&self, row: &Row) -> bool {
        row.place > self.items.clock
            || self.cannot_have_dropped_any()
            || row.age != LONG_AGO && self.forgotten.recall(row.id, row.age) == Memory::New
    }

    fn cannot_have_dropped_any(&self) -> bool {
        *self.forgotten == Forgotten::NONE
    }
}
