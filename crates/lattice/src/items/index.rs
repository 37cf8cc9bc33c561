//! Finding an edit by its id, and the newest edits, without knowing their items. A small object is simply searched.

use std::collections::VecDeque;

use super::Items;
use super::row::Row;
use super::tree::{Only, Tree};
use crate::bounds::{MAX_RECENT, excess};
use crate::token::{IdBound, Makers};
use crate::{EditId, Origin, Recent, RecentEdits, Seen};

/// Of a large object. It is made when it is first needed, and whatever drops rows drops it.
#[derive(Clone, Debug, Default)]
pub(super) struct Index {
    ids: Tree<Only<EditId>>,
    /// Oldest first, and the makers of the earlier ones.
    newest: Vec<(Origin, VecDeque<Recent>, Makers)>,
    /// Of all that it has noted as new.
    new_ids: IdBound,
}

impl Index {
    pub fn heap_bytes(&self) -> usize {
        self.ids.heap_bytes()
            + self
                .newest
                .iter()
                .map(|it| it.1.capacity() * size_of::<Recent>() + it.2.heap_bytes())
                .sum::<usize>()
    }

    pub fn note(&mut self, item: &[u8], row: &Row) {
        self.ids.insert(Only(row.id));
        self.note_if_new(item, row);
    }

    pub fn newest_beyond(&self, since: &Seen) -> RecentEdits {
        let mut edits = RecentEdits::new();
        for (origin, newest, makers) in &self.newest {
            let number = since.get(*origin);
            let (first, start) = (newest.partition_point(|it| it.dot.number <= number), edits.len());
            edits.extend(newest.range(first..).cloned());
            if first == 0 && newest.len() == MAX_RECENT {
                (edits[start].follows_unlisted, edits[start].ids) = (true, self.new_ids);
                let mut makers = makers.clone();
                makers.retain(|dot| !since.has(dot));
                edits[start].unlisted_makers = Some(makers.into());
            }
        }
        edits
    }

    fn note_if_new(&mut self, item: &[u8], row: &Row) {
        let at =
            self.newest.iter().rposition(|(origin, ..)| *origin == row.dot.origin).unwrap_or_else(|| {
                self.newest.push((row.dot.origin, VecDeque::new(), Makers::default()));
                self.newest.len() - 1
            });
        self.new_ids.join(row.id_bound());
        let (_, newest, makers) = &mut self.newest[at];
        if newest.len() == MAX_RECENT && row.dot < newest[0].dot {
            return makers.add(row.dot, row.maker());
        }
        if let Err(at) = newest.binary_search_by_key(&row.dot, |it| it.dot) {
            newest.insert(at, row.recent(item));
            newest.drain(..excess!(MAX_RECENT, newest.len())).for_each(|it| makers.add(it.dot, it.maker));
        }
    }
}

impl Items {
    pub fn warm_up(&mut self) {
        self.piles.warm_up();
        if self.index.is_some() || self.piles.is_small() {
            return;
        }
        let (mut index, mut ids, everywhere) = (Index::default(), Vec::new(), self.settled().everywhere());
        self.piles.visit(self.context(), None, |item, pile| {
            for row in pile.rows() {
                ids.push(row.id);
                if !everywhere.has(row.dot) {
                    index.note_if_new(item, &row);
                }
            }
        });
        ids.sort_unstable();
        ids.into_iter().for_each(|id| index.ids.insert(Only(id)));
        self.index = Some(Box::new(index));
    }

    /// It must have been [warmed up](Self::warm_up).
    #[inline]
    pub(super) fn has_row_with(&self, id: EditId) -> bool {
        if let Some(index) = &self.index {
            return index.ids.get(id).is_some();
        }
        let mut is_found = false;
        if self.piles.may_contain(&id.0.to_le_bytes()) {
            self.piles.visit(self.context(), None, |_, pile| is_found |= pile.rows_with(id).next().is_some());
        }
        is_found
    }
}
