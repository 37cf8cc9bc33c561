//! Agreeing on an entry whose rows differ from this replica's, under the same version vector.
//!
//! Every replica makes an origin's [shadows](super::shadow) under one name. If one has saved the edits 9 to 20 and another
//! only 20, their vectors are equal and their rows are not. If each agreed on its own, two shoppers could win one item.
//! So a replica holds its rows against those that an entry carries, and takes the entry's if they differ.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Items;
use super::delta::for_each_item;
use super::row::Packed;
use crate::Malformed;
use crate::points::Points;
use crate::wire::{Put, Reader};

impl Items {
    /// Whether the rows that a delta is about to make agreed have other dots here than in it. It has been merged.
    pub(super) fn differs_from(&self, items: Reader, span: &Points) -> bool {
        let agreed = &self.seen.agreed;
        if agreed.covers(&span.merged) {
            return false;
        }
        let is_due = |row: &Packed| !agreed.has(row.dot) && span.merged.has(row.dot);
        let (mut theirs, mut own) = (0, 0);
        _ = for_each_item(items, span, |_, rows| {
            rows.filter(is_due).for_each(add_dots(&mut theirs));
            Ok(())
        });
        self.piles.visit(self.context(), Some(agreed), |_, pile| {
            let mut add = add_dots(&mut own);
            pile.for_each_beyond(agreed, |row| Some(row).filter(is_due).into_iter().for_each(&mut add));
        });
        theirs != own
    }

    /// Puts the delta's rows in place of those that `merged` has for its dots. Later rows go in again behind them.
    #[cold]
    pub(super) fn take_the_rows_of(&mut self, items: Reader, span: &Points) -> Result<(), Malformed> {
        let (agreed, mut later) = (self.seen.agreed.clone(), Vec::new());
        self.unagreed_beyond(&span.merged, &mut later);
        let (cx, piles) = self.piles_mut();
        piles.rewrite(cx, cx, |pile, out| {
            pile.packed().filter(|row| agreed.has(row.dot)).for_each(|row| out.put(row.bytes));
            pile.unagreed_rows() > 0
        });
        (self.unagreed, self.index, self.unreplicated, self.doubts) = (0, None, None, None);
        self.find_doubts();
        let mut later = Reader(&later);
        let own_span = Points::read(&mut later)?;
        self.insert_unless(items, span, |dot| agreed.has(dot))?;
        self.insert_unless(later, &own_span, |_| false)
    }
}

/// Each dot counts once, since what is [carried](super::carry) of a row depends on the turn. A dot's rows lie together.
#[inline]
fn add_dots(sum: &mut u64) -> impl FnMut(Packed) {
    let mut last = None;
    move |Packed { dot, .. }| {
        if last.replace(dot) != Some(dot) {
            *sum = sum.wrapping_add(xxh3_64_with_seed(&dot.number.to_le_bytes(), dot.origin.0));
        }
    }
}
