//! The [void](crate::items::awaited::voids) removals of a long pile.

use std::collections::BTreeSet;

use super::Source;
use super::tally::{FIELDS, FIRST_DOT, Tally, dots_under};
use super::update::Update;
use crate::EditId;
use crate::items::awaited::{followed, spares, voids};
use crate::items::row::{Kind, Row};
use crate::items::tree::Only;
use crate::items::work::ROW_COUNTED;

impl Tally {
    /// Says whether the copy of this new removal voids one that has been counted. All its removals follow the same edits.
    pub(super) fn note_removal(&mut self, source: Source, later: &Row) -> bool {
        if self.removers.get((later.id, later.dot)).is_some() {
            return false;
        }
        self.removers.insert(Only((later.id, later.dot)));
        let mut has_voided = false;
        for id in followed(later) {
            if self.awaiting.get((id, later.dot)).is_none() {
                self.awaiting.insert(Only((id, later.dot)));
                let is_voided = |removal: Row| {
                    source.cx.covers(removal.binding, later)
                        && source
                            .rows_at(later.dot)
                            .any(|it| voids(source.cx, &it, &removal, source.rows_at(removal.dot)))
                };
                has_voided |=
                    dots_under(&self.removers, id).flat_map(|dot| source.rows_at(dot)).any(is_voided);
            }
        }
        has_voided
    }

    /// The rows of the copies whose removals follow this edit.
    pub fn awaiting<'a>(&self, source: Source<'a>, id: EditId) -> impl Iterator<Item = Row<'a>> {
        dots_under(&self.awaiting, id).flat_map(move |dot| source.rows_at(dot))
    }

    pub(super) fn is_void(&self, source: Source, removal: &Row) -> bool {
        let voids_it = |later: Row| voids(source.cx, &later, removal, source.rows_at(removal.dot));
        removal.binding.order().is_void || self.awaiting(source, removal.id).any(voids_it)
    }

    /// Whether the `remove` is void, or a put of its batch is.
    pub(super) fn spares_any(&self, source: Source, remove: &Row) -> bool {
        let is_void = |part: Row| spares(&part, remove, part.field) && self.is_void(source, &part);
        if remove.batch == 0 { is_void(*remove) } else { source.rows_at(remove.dot).any(is_void) }
    }

    fn takes_put(&self, source: Source, remove: &Row, put: &Row) -> bool {
        source.cx.work.add(ROW_COUNTED);
        remove.id != put.id
            && source.cx.covers(remove.binding, put)
            && !source
                .rows_at(remove.dot)
                .any(|it| spares(&it, remove, put.field) && self.is_void(source, &it))
    }

    pub(super) fn is_taken_by_a_sparing_remove(&self, source: Source, put: &Row) -> bool {
        let mut is_taken = false;
        self.sparing.visit(&(..), |run| {
            let mut removes = run.iter().filter_map(|Only((dot, part))| source.row(*dot, *part));
            is_taken = is_taken || removes.any(|it| self.takes_put(source, &it, put));
        });
        is_taken
    }

    /// Nothing else gives back what a removal has taken.
    pub(super) fn count_anew(&mut self, source: Source) {
        let mut dots = BTreeSet::new();
        self.copies.visit(&(..), |copies| dots.extend(copies.iter().map(|it| it.0.1)));
        *self = Self { awaiting: std::mem::take(&mut self.awaiting), ..Self::default() };
        self.extend(source, dots.into_iter().flat_map(|dot| source.rows_at(dot)));
    }
}

impl Update<'_, '_> {
    /// For a `remove` that [spares any](Tally::spares_any).
    pub(super) fn remove_sparingly(&mut self, remove: &Row) {
        let (source, mut puts) = (self.source, Vec::new());
        if !self.tally.is_void(source, remove) {
            self.remove_by(&Row { kind: Kind::Set, ..*remove });
        }
        self.tally.sparing.insert(Only((remove.dot, remove.part)));
        self.tally.standing.visit(&((*FIELDS.start(), FIRST_DOT, 0)..), |run| {
            puts.extend(run.iter().filter_map(|it| source.row(it.dot, it.part)));
        });
        puts.retain(|put| self.tally.takes_put(source, remove, put));
        for put in puts {
            self.tally.entry_of(&put).into_iter().for_each(|entry| self.spend(entry));
        }
    }
}
