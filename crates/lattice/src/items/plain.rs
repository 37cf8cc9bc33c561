//! The short way to merge the common change: one [plain](Row::is_plain) edit under a new id, which comes after all its
//! item's rows. It reads the object's own fields and its one block of rows, and nothing of what is [settled](super::settled).
//!
//! Debug builds hold each result against that of the general way.

use smallvec::SmallVec;

use super::delta::check_row;
use super::row::{Row, weight_of};
use super::work::NAME_TAKEN;
use super::{Items, is_name};
use crate::wire::{Few, Origins, Reader};
use crate::{Dot, Origin, Seen};

/// With its dot and size, such a row fits in a [`Few`].
const MAX_COPIED_BYTES: usize = 56;
/// To compare takes time in proportion to all that the object remembers, which may be a million ids.
const MAX_COMPARED_BYTES: u32 = 16 << 10;

impl Items {
    /// Says whether it has merged the change. If not, it has changed nothing.
    #[inline]
    pub(super) fn apply_plain(&mut self, dot: Dot, author: &Seen, change: &[u8]) -> bool {
        let outline = self.settled.refresh(&self.seen);
        let mut reader = Reader(change);
        let (Ok(item), Ok(content), []) = (reader.sized(), reader.sized(), reader.0) else { return false };
        let mut origins = SmallVec::<[Origin; 8]>::new();
        author.iter().for_each(|it| origins.push(it.origin));
        let Ok(row) = Row::read_content(dot, content, Origins(&origins)) else { return false };
        let is_plain = outline.is_plain
            && self.index.is_none()
            && self.piles.is_small()
            && row.is_plain()
            && !row.is_spent
            && is_name(item)
            && check_row(item, &row).is_ok()
            && !self.seen.merged.has(dot)
            && !self.settled().forgotten.knows(outline.ids_end, row.id, row.age);
        if !is_plain {
            return false;
        }
        let general =
            (cfg!(debug_assertions) && outline.heap_bytes <= MAX_COMPARED_BYTES).then(|| self.clone());
        self.work.begin(1);
        self.seen.see(dot);
        self.retired.see(dot);
        let (mut few, mut many) = (Few::default(), SmallVec::<[u8; 256]>::new());
        let bytes: &[u8] =
            if content.len() <= MAX_COPIED_BYTES && row.binding.reads_the_same_under(self.seen.origins()) {
                row.copy(content, &mut few, self.seen.origins());
                &few
            } else {
                row.copy(content, &mut many, self.seen.origins());
                &many
            };
        let (cx, piles) = self.piles_mut();
        if piles.append(cx, item, &row, bytes) {
            self.note_plain(item, &row, bytes.len());
        } else {
            self.insert_one(item, row, content);
        }
        if let Some(mut general) = general {
            assert_eq!(general.apply_any(dot, author, change), Ok(()));
            assert_eq!(self.state(), general.state(), "invariant: both ways to merge leave the same object");
        }
        true
    }

    #[inline]
    fn note_plain(&mut self, item: &[u8], row: &Row, bytes: usize) {
        self.young = self.young.saturating_add(weight_of(bytes, || 0));
        self.unagreed = self.unagreed.saturating_add(1);
        self.clock = self.clock.max(row.place);
        self.unreplicated.take_if(|record| !record.note(item, row));
        if !row.binding.is_empty() {
            self.work.add(row.binding.names().count() * NAME_TAKEN);
            self.retired.note_named(row.binding.retirements(), &self.seen);
        }
    }

    /// All that a merge changes.
    fn state(&self) -> impl PartialEq + std::fmt::Debug {
        let mut bytes = Vec::new();
        self.encode(&mut bytes);
        let flags =
            [self.needs_mending, self.has_late_copy, self.doubts.is_some(), self.unreplicated.is_some()];
        (bytes, flags, self.young, self.unagreed, self.piles.size(), self.excess_work())
    }
}
