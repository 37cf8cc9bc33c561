//! The evidence that a row is no repeat of a collected edit, though what is [left of those](super::forgotten) cannot tell.
//!
//! A list keeps only 16 bits of some ids, and only bounds of others. A collection may come to that while a new edit is on its
//! way, whose id then passes for a forgotten one. But the edit's replica has held it against all the edits that it had.
//! So from format 7 on, a row that may meet that fate says which those were. If they include every edit that is not known
//! exactly any more, it [disputes](super::dispute) nothing. That holds for every replica that the cuts have waited for.

use super::Items;
use super::bind::Terms;
use super::count::Context;
use super::departed::Departed;
use super::row::{Age, Row};
use crate::wire::{Put, Reader};
use crate::{Malformed, Origin, Seen};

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
            bytes.put_seen(&self.seen.merged);
            self.retired.departed().and_then(Departed::last).inspect(|it| bytes.put(&it.0.to_le_bytes()));
        }
        bytes
    }
}

/// What the row's replica had, and the last origin that had departed there.
fn read(bytes: &[u8]) -> Result<(Seen, Option<Origin>), Malformed> {
    let mut reader = Reader(bytes);
    Ok((reader.seen()?, reader.fixed().ok().map(Origin)))
}

/// `inexact` has the edits whose ids may not be known exactly.
pub(super) fn is_proven(cx: Context, row: &Row, inexact: &Seen) -> bool {
    let Ok((had, last_departed)) = read(row.binding.novelty()) else { return false };
    let had_the_departed = || {
        let since = cx.retired.departed().and_then(|it| it.since(last_departed));
        since.is_some_and(|dots| dots.iter().all(|dot| had.has(*dot)))
    };
    let retirements = cx.seen.agreed.retirements();
    let mut inexact = inexact.iter().filter(|dot| cx.seen.merged.get(dot.origin) > 0);
    inexact.all(|dot| had.has(dot)) && (had.retirements() == retirements || had_the_departed())
}
