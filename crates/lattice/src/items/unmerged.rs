//! Changes that a replica has acknowledged, and cannot merge until its peers have filled a hole before them.
//!
//! Their object does not show them. A removal that overlooked one would be answered as done, and leave its item on the list.

use super::row::{Kind, Row};
use crate::wire::{Origins, Reader};
use crate::{Dot, EditId, Recent, Submission};

/// Their bindings cannot be read without their author.
pub(super) fn rows(change: &[u8]) -> impl Iterator<Item = (&[u8], Row<'_>)> {
    let mut reader = Reader(change);
    std::iter::from_fn(move || {
        let (item, content) = (reader.sized().ok()?, reader.sized().ok()?);
        Some((item, Row::read_content(Row::NEXT_DOT, content, Origins::default()).ok()?))
    })
}

pub(crate) fn recent_of_change(dot: Dot, change: &[u8]) -> Option<Recent> {
    rows(change).next().map(|(item, row)| Row { dot, ..row }.recent(item))
}

/// None if it is empty.
pub fn id_of_change(change: &[u8]) -> Option<EditId> {
    rows(change).next().map(|(_, row)| row.id)
}

impl Submission<'_> {
    /// Whether the `change` that was prepared for it needs a fresh token, to take what the `unmerged` one with this dot has added.
    pub fn overlooks(&self, change: &[u8], dot: Dot, unmerged: &[u8]) -> bool {
        let is_named = |id: EditId| {
            self.token.names().any(|it| it.id == id) || self.request.after.iter().any(|it| id == (*it).into())
        };
        let is_in_the_way = |(item, other): (&[u8], Row)| {
            (other.kind == Kind::Put || other.kind.is_increase() && other.amount > 0)
                && !is_named(other.id)
                && !self.token.has_seen_of(item, dot)
                && rows(change).any(|(own, row)| own == item && row.kind.reaches(row.field, other.field))
        };
        let was_answered = self.token.names().any(|it| it.id == self.request.edit_id());
        self.request.must_be_fresh() && !was_answered && rows(unmerged).any(is_in_the_way)
    }
}
