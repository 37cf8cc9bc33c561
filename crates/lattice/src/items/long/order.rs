//! Keeping a [`Tally`]'s rows [in order](crate::items::order) as they come and go.

use std::collections::BTreeSet;
use std::iter::successors;

use super::tally::{FIRST_DOT, Key, Standing};
use super::update::Update;
use crate::EditId;
use crate::items::count::Fate;
use crate::items::order::{ceiling, held_by};
use crate::items::row::Row;
use crate::items::tree::{Entry, Only};

impl<'a> Update<'_, 'a> {
    /// For a row that has come, and stands.
    pub(super) fn note_order(&mut self, row: &Row) {
        held_by(row).for_each(|id| self.tally.holders.insert(Only((id, row.dot, row.part))));
        if self.tally.holders.len() > 0 {
            self.moved.push((row.dot, row.part));
        }
    }

    /// Puts in their places the rows that have `moved`, those that they hold down, and so on.
    pub(super) fn settle(&mut self) {
        let (mut due, mut ever_due) = (BTreeSet::new(), BTreeSet::new());
        for (dot, part) in std::mem::take(&mut self.moved) {
            let Some(row) = self.source.row(dot, part) else { continue };
            due.extend(self.speaker_of(&row).map(|entry| entry.key()));
            self.note_held(&row, None, &mut due);
        }
        let mut round = 0;
        while !due.is_empty() {
            round += 1;
            ever_due.extend(due.iter().copied());
            for key in std::mem::take(&mut due) {
                let (Some(entry), Some(row)) = (self.tally.standing.get(key), self.source.row(key.1, key.2))
                else {
                    continue;
                };
                // So long a chain has gone round a ring.
                let place = if round > ever_due.len() { 0 } else { self.place_for(&row) };
                if place != entry.place {
                    self.set_fate(entry, Fate::Duplicate);
                    let is_lowered = place < row.place;
                    self.set_fate(Standing { place, is_lowered, fate: Fate::Duplicate, ..entry }, entry.fate);
                    self.note_held(&row, Some(entry.place), &mut due);
                }
            }
        }
    }

    fn copies_of(&self, row: &Row<'a>) -> impl Iterator<Item = Row<'a>> {
        self.tally.rows_with(self.source, row.id).filter(move |it| it.is_copy_of(row))
    }

    pub(super) fn speaker_of(&self, row: &Row<'a>) -> Option<Standing> {
        let speaks = |entry: &Standing| entry.fate != Fate::Duplicate;
        let own = self.tally.entry_of(row)?;
        Some(own)
            .filter(speaks)
            .or_else(|| self.copies_of(row).filter_map(|it| self.tally.entry_of(&it)).find(speaks))
    }

    /// Notes the rows that this one's edit must lower, or may have let go of, since it came, went or `was_at` another place.
    fn note_held(&self, row: &Row<'a>, was_at: Option<u64>, due: &mut BTreeSet<Key>) {
        let place = self.speaker_of(row).map_or(u64::MAX, |entry| entry.place);
        for copy in self.copies_of(row) {
            let ids = held_by(&copy).chain((copy.batch != 0).then_some(copy.id));
            for earlier in ids.flat_map(|id| self.tally.rows_with(self.source, id)) {
                if let Some(entry) = self.tally.entry_of(&earlier).filter(|it| it.fate != Fate::Duplicate)
                    && let Some(new) = ceiling(&copy, place, &earlier)
                    && was_at.and_then(|place| ceiling(&copy, place, &earlier)) != Some(new)
                    && (entry.is_lowered || new < entry.place)
                {
                    due.insert(entry.key());
                }
            }
        }
    }

    fn place_for(&self, row: &Row<'a>) -> u64 {
        let own_batch = self.tally.rows_with(self.source, row.id).take_while(|_| row.batch != 0);
        let ceiling_by = |later: Row<'a>| ceiling(&later, self.speaker_of(&later)?.place, row);
        self.holders_of(row.id).chain(own_batch).filter_map(ceiling_by).fold(row.place, u64::min)
    }

    fn holders_of(&self, id: EditId) -> impl Iterator<Item = Row<'a>> {
        let first_from =
            move |dot, part| self.tally.holders.first_from((id, dot, part)).filter(|it| it.0.0 == id);
        successors(first_from(FIRST_DOT, 0), move |Only((_, dot, part))| first_from(*dot, part + 1))
            .filter_map(|Only((_, dot, part))| self.source.row(dot, part))
    }
}
