//! A bag's newest edits, which [tokens name](crate::NamedEdits) until every replica has them.

use smallvec::SmallVec;

use super::Bag;
use super::pile::Pile;
use super::row::Row;
use crate::{Dot, EditHash, NamedEdits, Point, Seen};

/// The last edits of each origin, in the order of their dots. It is no part of the state. A large bag keeps one, so that
/// an answer need not look at every row.
#[derive(Clone, Debug, Default)]
pub(super) struct Newest(Vec<(Dot, EditHash)>);

impl Newest {
    pub fn note(&mut self, item: &[u8], row: &Row) {
        let Some(fingerprint) = row.fingerprint() else { return };
        let first = self.0.partition_point(|(dot, _)| dot.origin < row.dot.origin);
        let at = self.0.partition_point(|(dot, _)| *dot < row.dot);
        self.0.insert(at, (row.dot, EditHash::new(item, fingerprint)));
        if self.0.get(first + NamedEdits::MAX).is_some_and(|(dot, _)| dot.origin == row.dot.origin) {
            self.0.remove(first);
        }
    }

    /// Lets go of the origins that have been retired.
    pub fn keep_within(&mut self, seen: &Seen) {
        self.0.retain(|(dot, _)| seen.has(*dot));
    }

    pub fn heap_bytes(&self) -> usize {
        self.0.capacity() * size_of::<(Dot, EditHash)>()
    }

    /// Dots of different origins have no order, so the origins take turns.
    fn newest_first(&self, is_wanted: impl Fn(Dot) -> bool) -> Vec<EditHash> {
        let mut ranked = SmallVec::<[(usize, EditHash); NamedEdits::MAX]>::new();
        for of_origin in self.0.chunk_by(|a, b| a.0.origin == b.0.origin) {
            let wanted = of_origin.iter().rev().filter(|(dot, _)| is_wanted(*dot));
            ranked.extend(wanted.map(|(_, hash)| *hash).enumerate());
        }
        ranked.sort_by_key(|(rank, _)| *rank);
        ranked.iter().take(NamedEdits::MAX).map(|(_, hash)| *hash).collect()
    }
}

impl Bag {
    pub fn unreplicated_edits(&self, token: &Seen, everywhere: &Seen) -> Vec<EditHash> {
        let is_wanted = |dot: Dot| token.has(dot) && !everywhere.has(dot);
        if everywhere.covers(self.seen(Point::Merged)) {
            Vec::new()
        } else if self.shelf.is_small() {
            self.find_newest(everywhere).newest_first(is_wanted)
        } else {
            self.newest.get_or_init(|| Box::new(self.find_newest(everywhere))).newest_first(is_wanted)
        }
    }

    fn find_newest(&self, since: &Seen) -> Newest {
        let mut newest = Newest::default();
        self.shelf.visit(&self.seen.merged, Some(since), |item, pile| {
            if !matches!(pile, Pile::Packed(packed) if packed.dots().all(|dot| since.has(dot))) {
                let rows = pile.unarchived_rows();
                rows.iter().filter(|row| !since.has(row.dot)).for_each(|row| newest.note(item, row));
            }
        });
        newest
    }
}
