//! The [void](crate::items::awaited::voids) removals of a long pile.

use std::collections::BTreeSet;

use super::Source;
use super::tally::{Tally, dots_under};
use crate::EditId;
use crate::items::awaited::{followed, voids};
use crate::items::row::Row;
use crate::items::tree::Only;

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

    /// Nothing else gives back what a removal has taken.
    pub(super) fn count_anew(&mut self, source: Source) {
        let mut dots = BTreeSet::new();
        self.copies.visit(&(..), |copies| dots.extend(copies.iter().map(|it| it.0.1)));
        *self = Self { awaiting: std::mem::take(&mut self.awaiting), ..Self::default() };
        self.extend(source, dots.into_iter().flat_map(|dot| source.rows_at(dot)));
    }
}
