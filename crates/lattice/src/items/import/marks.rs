//! What an object remembers of the imports from one history that were not whole.
//!
//! A copy that was left out may have bought what an older one still shows. And a copy whose claim kept some edits out may
//! be followed by one that has released them. Once an erase is imported, nothing else tells whether it found anything here.
//! So each of those leaves a dot with no row.

use super::{Draft, Pair};
use crate::import::{Doubt, Erases, Lacked};
use crate::{Dot, Origin};

pub struct Marks {
    /// Its number is twice that of the latest marker which was in doubt, less one until such a copy is imported.
    pub doubted: Origin,
    /// Its number is that of the first marker whose claims kept edits out.
    pub left_out: Origin,
    /// Its number is the position of the latest erase that was imported.
    pub erased: Origin,
    /// The live object needs an erase of its own, at this position or later.
    pub erase_due: Origin,
}

impl Marks {
    pub fn all(&self) -> [Origin; 4] {
        [self.doubted, self.left_out, self.erased, self.erase_due]
    }
}

impl Pair<'_> {
    /// `drafted` has the rows to come, and what is to be said of them.
    pub(super) fn conclude(&self, drafted: Result<(Draft, Lacked), Doubt>) -> Lacked {
        let doubted = self.own.certain.get(self.marks.doubted);
        let resolved = Dot { origin: self.marks.doubted, number: self.marker.number.saturating_mul(2) };
        let in_doubt = Dot { number: resolved.number - 1, ..resolved };
        // Copies of one turn differ in their edits, and only the operator's word makes the same copy pass.
        let is_behind = doubted % 2 == 1
            && (doubted > in_doubt.number
                || doubted == in_doubt.number && !self.kinship.counts_possible_repeats);
        let erase_due = self.erase_due(drafted.as_ref().is_ok_and(|(_, it)| !it.taken.is_empty()));
        let lacked = match drafted {
            Err(doubt) if doubted >= in_doubt.number => Lacked { doubt: Some(doubt), ..Lacked::default() },
            Err(doubt) => Lacked { doubt: Some(doubt), delta: Draft::of_mark(in_doubt), ..Lacked::default() },
            Ok((draft, Lacked { withheld, left_out, .. })) if is_behind => {
                let doubt = draft.has_rows().then_some(Doubt::Earlier);
                Lacked { doubt, withheld, left_out, ..Lacked::default() }
            }
            Ok((mut draft, lacked)) => {
                if doubted % 2 == 1 {
                    draft.mark(resolved);
                }
                let erased = Dot { origin: self.marks.erased, number: self.kinship.erases.theirs };
                for mark in [erased, erase_due].into_iter().filter(|it| !self.own.certain.has(*it)) {
                    draft.mark(mark);
                }
                Lacked { delta: draft.finish(), ..lacked }
            }
        };
        let lacks_erase = self.kinship.erases.theirs > 0 && self.kinship.erases.own < erase_due.number;
        Lacked { is_outdated: self.is_outdated(), lacks_erase, ..lacked }
    }

    /// The mark of that name, after an import that `takes` from the live object or does not.
    fn erase_due(&self, takes: bool) -> Dot {
        let Erases { theirs, own, position, parted_at, .. } = self.kinship.erases;
        let has_old_text = || own <= parted_at && (own < position || self.has_edits_of_theirs());
        let is_due = theirs > self.own.certain.get(self.marks.erased) && (takes || has_old_text());
        let origin = self.marks.erase_due;
        Dot { origin, number: if is_due { position + 1 } else { self.own.certain.get(origin) } }
    }

    /// By their dots, or as repeats of those that the other copy has dropped.
    fn has_edits_of_theirs(&self) -> bool {
        let (own, mut has_any) = (self.own.items, !self.own.possible.meet(&self.theirs.possible).is_empty());
        own.piles.visit(own.context(), None, |_, pile| {
            has_any |= pile.rows().any(|row| self.theirs.has_dropped_edit_of(&row));
        });
        has_any
    }

    /// Whether a later turn of the other history has been imported.
    pub(super) fn is_outdated(&self) -> bool {
        self.own.certain.get(self.marker.origin) > self.marker.number
    }

    /// Whether the claims of some imported copy have kept edits out.
    pub(super) fn has_left_out_edits(&self) -> bool {
        self.own.certain.get(self.marks.left_out) > 0
    }
}
