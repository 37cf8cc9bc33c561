//! The evidence that a row is no repeat of a collected edit, though what is [left of those](super::forgotten) cannot tell.
//!
//! A list keeps only 16 bits of some ids, and only bounds of others. A collection may come to that while a new edit is on its
//! way, whose id then passes for a forgotten one. But the edit's replica has held it against all the edits that it had.
//! So from format 7 on, a row that may meet that fate says which those were. If they include every edit that is not known
//! exactly any more, it [disputes](super::dispute) nothing. That holds for every replica that the cuts have waited for.

use super::Items;
use super::bind::Terms;
use super::count::Context;
use super::departed::{Departed, hash_of};
use super::row::{Age, Row};
use crate::points::Points;
use crate::wire::{Put, Reader};
use crate::{Dot, Seen};

impl Items {
    /// For an edit that this replica has found to be new. Empty if no collection that has yet to come here can mistake it.
    pub(super) fn novelty(&self, terms: &Terms) -> Vec<u8> {
        let is_at_risk = || match terms.age {
            Age::Numbered(writer, number) => {
                self.settled().forgotten.may_give_up(writer, number, self.young as usize)
            }
            age => terms.submission.is_old(age),
        };
        let mut bytes = Vec::new();
        if terms.submission.is_of_format_7 && is_at_risk() {
            self.seen.write(&mut bytes);
            self.retired.departed().inspect(|it| bytes.put(&it.checksum().to_le_bytes()));
        }
        bytes
    }
}

/// `inexact` has the edits whose ids may not be known exactly.
///
/// All that it reads changes only in a collection or a retirement. Both judge the rows that are not agreed anew.
pub(super) fn is_proven(cx: Context, row: &Row, inexact: &Seen) -> bool {
    let mut reader = Reader(row.binding.novelty());
    let Ok(Points { agreed, merged: had, .. }) = Points::read(&mut reader) else { return false };
    let checksum_then = reader.fixed().unwrap_or(0);
    // Origins that have departed since are in no vector any more. Its replica must have agreed on each to its last dot.
    let had_the_departed = |record: &Departed| {
        let adds_up = |has_left: &dyn Fn(&Dot) -> bool| {
            let left = agreed.iter().filter(Dot::is_edit).filter(has_left);
            left.map(hash_of).fold(checksum_then, u64::wrapping_add) == record.checksum()
        };
        adds_up(&|dot| record.has(*dot) == Some(true))
            || adds_up(&|dot| record.has(*dot).unwrap_or(inexact.get(dot.origin) == 0))
    };
    had.covers(inexact)
        && (had.retirements() == cx.seen.agreed.retirements()
            || cx.retired.departed().is_some_and(had_the_departed))
}
