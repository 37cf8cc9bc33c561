//! The [void](crate::items::awaited::voids) removals of a long pile.

use std::collections::BTreeSet;
use std::iter::successors;

use super::Source;
use super::tally::{FIRST_DOT, Tally};
use crate::items::awaited::{has_awaited, voids};
use crate::items::row::Row;
use crate::items::tree::Only;

impl Tally {
    /// Says whether this new removal voids one that has been counted.
    pub(super) fn note_awaiting(&mut self, source: Source, later: &Row) -> bool {
        let mut has_voided = false;
        for id in has_awaited(later).then(|| later.binding.names()).into_iter().flatten() {
            let key = (id, later.dot, later.part);
            if self.awaiting.get(key).is_none() {
                self.awaiting.insert(Only(key));
                has_voided |=
                    self.rows_with(source, id).any(|it| voids(source.cx, later, &it, source.rows_at(it.dot)));
            }
        }
        has_voided
    }

    pub(super) fn is_void(&self, source: Source, removal: &Row) -> bool {
        let first_from =
            |dot, part| self.awaiting.first_from((removal.id, dot, part)).filter(|it| it.0.0 == removal.id);
        successors(first_from(FIRST_DOT, 0), |Only((_, dot, part))| first_from(*dot, part + 1))
            .filter_map(|Only((_, dot, part))| source.row(dot, part))
            .any(|later| voids(source.cx, &later, removal, source.rows_at(removal.dot)))
    }

    /// Nothing else gives back what a removal has taken.
    pub(super) fn count_anew(&mut self, source: Source) {
        let mut dots = BTreeSet::new();
        self.copies.visit(&(..), |copies| dots.extend(copies.iter().map(|it| it.0.1)));
        *self = Self { awaiting: std::mem::take(&mut self.awaiting), ..Self::default() };
        self.extend(source, dots.into_iter().flat_map(|dot| source.rows_at(dot)));
    }
}
