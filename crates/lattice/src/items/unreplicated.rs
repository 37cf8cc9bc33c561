//! The edits that some replica may lack. Every read's token names them, so a list that is in use keeps them at hand.

use super::Items;
use super::row::{Row, unpack};
use crate::{Point, Recent, RecentEdits, Seen};

/// A search through fewer young rows is quicker than a look at more memory.
const MIN_YOUNG_ROWS: u32 = 24;
/// Only a read shortens the record, so it is dropped if none comes.
const MAX_RECORDED: usize = 32;

/// All the rows of a small object that `since` does not cover. Whatever drops rows drops it.
#[derive(Clone, Debug)]
pub(super) struct Unreplicated {
    since: Seen,
    edits: RecentEdits,
}

impl Unreplicated {
    pub fn heap_bytes(&self) -> usize {
        size_of::<Self>() + usize::from(self.edits.spilled()) * self.edits.capacity() * size_of::<Recent>()
    }

    /// Says whether it is still worth keeping.
    pub fn note(&mut self, item: &[u8], row: &Row) -> bool {
        self.edits.push(row.recent(item));
        self.edits.len() < MAX_RECORDED
    }
}

impl Items {
    #[inline]
    pub fn unreplicated_edits(&mut self, everywhere: &Seen) -> RecentEdits {
        if everywhere.covers_edits_of(self.seen(Point::Merged)) {
            return RecentEdits::new();
        }
        // What is retired or behind a cut was everywhere, whatever this replica knows since its start.
        let mut since = self.seen.merged.meet(everywhere);
        since.join(self.settled().everywhere());
        self.retired.stood_for(u64::MAX).for_each(|dot| _ = since.add(dot));
        self.warm_up();
        if let Some(index) = &self.index {
            return index.newest_beyond(&since);
        }
        if let Some(record) = self.unreplicated.as_mut().filter(|it| since.covers(&it.since)) {
            record.edits.retain(|it| !since.has(it.dot));
            record.since.clone_from(&since);
            let edits = record.edits.clone();
            debug_assert_eq!(edits.len(), self.search_beyond(&since).len());
            return edits;
        }
        let edits = self.search_beyond(&since);
        let is_worth_keeping = self.young >= MIN_YOUNG_ROWS && edits.len() < MAX_RECORDED;
        self.unreplicated = is_worth_keeping.then(|| Box::new(Unreplicated { since, edits: edits.clone() }));
        edits
    }

    fn search_beyond(&self, since: &Seen) -> RecentEdits {
        let mut edits = RecentEdits::new();
        self.piles.visit(self.context(), None, |item, pile| {
            unpack(pile.short.filter(|row| !since.has(row.dot))).for_each(|row| edits.push(row.recent(item)));
        });
        edits
    }
}
