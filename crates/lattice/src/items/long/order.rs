//! Keeping a [`Tally`](super::Tally)'s rows [in order](crate::items::replay::order) as they come and go.
//!
//! The edits that have changed are a *region*. It is settled by the rule of a short pile, under the ceilings from outside.
//! If that would move an edit outside, the region is doubled and settled anew. Most edits move nothing, and cost only
//! their own rows and those that they name. No update costs more than a few passes over the pile.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::iter::successors;

use super::tally::{FIRST_DOT, Standing, next_dot};
use super::update::Update;
use crate::items::count::Fate;
use crate::items::replay::order::{self, Hold, Side, holds_any, holds_of};
use crate::items::row::Row;
use crate::items::tree::Only;
use crate::items::work::{NAME_FOLLOWED, ROW_COUNTED};
use crate::{Dot, EditId};

type Region = BTreeSet<EditId>;

/// A standing row of a region, at its new place.
struct Placed<'a> {
    row: Row<'a>,
    own_place: u64,
    entry: Standing,
}

/// What some rows demand of one edit, on each [`Side`].
#[derive(Clone, Copy)]
struct Ceilings {
    on: [u64; 2],
    /// One of those rows has risen or is spent.
    has_eased: bool,
}

impl Default for Ceilings {
    fn default() -> Self {
        Self { on: [u64::MAX; 2], has_eased: false }
    }
}

impl Ceilings {
    fn lower(&mut self, side: Side, ceiling: u64) {
        self.on[side as usize] = self.on[side as usize].min(ceiling);
    }

    fn of(&self, row: &Row) -> u64 {
        Side::of(row.kind).map_or(u64::MAX, |side| self.on[side as usize])
    }
}

impl<'a> Update<'_, 'a> {
    /// For a row that has come, and stands.
    pub(super) fn note_order(&mut self, row: &Row) {
        holds_of(row).for_each(|hold| self.tally.holders.insert(Only((hold.id, row.dot))));
        self.note_moved(row.dot);
    }

    /// For a row that has come or gone. While nothing holds, nothing moves: each copy has its parts in order.
    pub(super) fn note_moved(&mut self, dot: Dot) {
        if self.tally.holders.len() > 0 && self.moved.last() != Some(&dot) {
            self.moved.push(dot);
        }
    }

    /// Puts in their places the rows that have `moved`, those that they hold down, and so on.
    pub(super) fn settle(&mut self) {
        let moved = BTreeSet::from_iter(std::mem::take(&mut self.moved));
        let rows = moved.into_iter().flat_map(|dot| self.source.rows_at(dot));
        let mut region: Region = rows.filter(|row| self.is_tied(row)).map(|row| row.id).collect();
        while !region.is_empty() {
            let (placed, spent) = self.place(&region);
            let disturbed = self.disturbed(&region, &placed, &spent);
            if disturbed.is_empty() {
                return placed.iter().for_each(|it| self.move_row(it));
            }
            self.widen(&mut region, disturbed);
        }
    }

    /// Whether it may have a say in another row's place, or another in its own.
    fn is_tied(&self, row: &Row) -> bool {
        row.id != EditId::NONE
            && (row.batch != 0
                || holds_any(row)
                || self.holders_of(row.id).next().is_some()
                || self.tally.entry_of(row).is_some_and(|it| it.has_duplicate))
    }

    fn follow(&self, row: &Row<'a>) -> impl Iterator<Item = Hold> + use<'a> {
        self.source.cx.work.add(row.binding.names().count() * NAME_FOLLOWED);
        holds_of(row)
    }

    fn holders_of(&self, id: EditId) -> impl Iterator<Item = Dot> {
        let first_from = move |dot| self.tally.holders.first_from((id, dot)).filter(|it| it.0.0 == id);
        successors(first_from(FIRST_DOT), move |Only((_, dot))| first_from(next_dot(*dot)?)).map(|it| it.0.1)
    }

    /// Settles the region's standing rows, as if all others stayed where they are. Also gives its spent rows.
    fn place(&self, region: &Region) -> (Vec<Placed<'a>>, Vec<Row<'a>>) {
        let mut outer = BTreeMap::<EditId, Ceilings>::new();
        let holders = BTreeSet::from_iter(region.iter().flat_map(|id| self.holders_of(*id)));
        for row in holders.into_iter().flat_map(|dot| self.source.rows_at(dot)) {
            let Some(entry) = self.tally.entry_of(&row).filter(|_| !region.contains(&row.id)) else {
                continue;
            };
            let row = Row { place: entry.place, ..row };
            for hold in self.follow(&row).filter(|hold| region.contains(&hold.id)) {
                outer.entry(hold.id).or_default().lower(hold.side, hold.ceiling(&row));
            }
        }
        let (mut placed, mut spent) = (Vec::new(), Vec::new());
        for row in region.iter().flat_map(|id| self.tally.rows_with(self.source, *id)) {
            let place = outer.get(&row.id).map_or(row.place, |it| it.of(&row).min(row.place));
            match self.tally.entry_of(&row) {
                Some(entry) => placed.push(Placed { row: Row { place, ..row }, own_place: row.place, entry }),
                None => spent.push(row),
            }
        }
        self.source.cx.work.add(placed.len() * ROW_COUNTED);
        order::settle(placed.iter_mut().map(|it| &mut it.row));
        (placed, spent)
    }

    /// The edits outside the region that its rows would lower, or may have let go of.
    fn disturbed(&self, region: &Region, placed: &[Placed<'a>], spent: &[Row<'a>]) -> Vec<EditId> {
        let mut named = BTreeMap::<EditId, Ceilings>::new();
        for Placed { row, entry, .. } in placed {
            for hold in self.follow(row) {
                let ceilings = named.entry(hold.id).or_default();
                ceilings.lower(hold.side, hold.ceiling(row));
                ceilings.has_eased |= row.place > entry.place;
            }
        }
        spent
            .iter()
            .flat_map(|row| self.follow(row))
            .for_each(|hold| named.entry(hold.id).or_default().has_eased = true);
        named.retain(|id, ceilings| {
            let may_move = |row: Row| {
                self.tally.entry_of(&row).is_some_and(|entry| {
                    ceilings.of(&row) < entry.place && entry.fate != Fate::Duplicate
                        || ceilings.has_eased && entry.is_lowered && ceilings.of(&row) > entry.place
                })
            };
            !region.contains(id) && self.tally.rows_with(self.source, *id).any(may_move)
        });
        named.into_keys().collect()
    }

    /// Takes in the disturbed edits, and then what the region holds, until it has twice as many or holds no other.
    /// One step at a time, a long chain would be settled once for each of its links.
    fn widen(&self, region: &mut Region, disturbed: Vec<EditId>) {
        let wanted = 2 * region.len();
        let mut queue = VecDeque::from_iter(disturbed.iter().chain(&*region).copied());
        region.extend(disturbed);
        while let Some(id) = queue.pop_front().filter(|_| region.len() < wanted) {
            for hold in self.tally.rows_with(self.source, id).flat_map(|row| self.follow(&row)) {
                if region.len() < wanted && region.insert(hold.id) {
                    queue.push_back(hold.id);
                }
            }
        }
    }

    fn move_row(&mut self, &Placed { row: Row { place, .. }, own_place, entry }: &Placed) {
        if place != entry.place {
            self.recount(entry, Fate::Duplicate);
            let is_lowered = place < own_place && entry.fate != Fate::Duplicate;
            self.recount(Standing { place, is_lowered, fate: Fate::Duplicate, ..entry }, entry.fate);
        }
    }
}
