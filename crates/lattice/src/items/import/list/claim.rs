//! What the other history's claim keeps out of an import, and takes back from an earlier one.

use std::collections::BTreeSet;

use super::{Item, Judged, Place, Sums, place, stands};
use crate::items::count::Fate;
use crate::items::import::{Pair, is_imported, is_of_sum};
use crate::items::replay;
use crate::items::row::{Kind, Row};

impl Item<'_> {
    /// Whether the other history's claim may have won this row of its own. It saw only rows that are agreed.
    pub(super) fn is_won(&self, row: &Row) -> bool {
        let is_agreed = self.pair.theirs.items.seen.agreed.has(row.dot);
        let is_copy = |it: &Row| it.is_copy_of(row);
        let is_among = |won: &BTreeSet<Place>| {
            won.contains(&place(row))
                || self.theirs.iter().any(|it| is_copy(&it.0) && won.contains(&place(&it.0)))
        };
        self.is_claimed && row.kind.has_amount() && self.won.as_ref().map_or(is_agreed, is_among)
    }

    /// Whether the import would have to guess what the claim won, or what a later decrease has taken of that.
    ///
    /// `takes_back` says that the claim is to take live rows.
    pub(super) fn must_be_withheld(&self, takes_back: bool) -> bool {
        let Pair { own, theirs, .. } = self.pair;
        let is_new = |row: &Row| !own.is_certain_of(theirs.name(row.dot));
        let was_withheld = self.pair.has_left_out_edits();
        let (won, mut later): (Vec<_>, Vec<_>) = amounts(&self.theirs).partition(|row| self.is_won(row));
        if self.won.is_none() {
            let has_new_sum = self.has_their_sum && matches!(self.sums, Sums::Apart | Sums::Later);
            let is_missing = |row: &&Row| is_new(row) || was_withheld && !self.stays(row);
            return self.is_claimed && (takes_back || has_new_sum || won.iter().any(is_missing));
        }
        later.sort_by_key(|row| replay::slot(row.place, row.amount));
        replay::replay(later.iter().copied()).take > 0
            && later
                .iter()
                .any(|row| row.kind == Kind::Decrease && (is_new(row) || was_withheld && !self.stays(row)))
            && won.iter().any(|row| self.stays(row))
            && !won.iter().all(|row| self.stays(row))
    }

    /// Whether another copy's claim may have kept out an edit that is free in this one. It cannot come a second time.
    pub(super) fn may_lack_released_edits(&self) -> bool {
        let Pair { own, theirs, .. } = self.pair;
        let is_missing =
            |row: &Row| own.is_certain_of(theirs.name(row.dot)) && !self.is_won(row) && self.is_kept_out(row);
        // An older copy is of no account, unless it would take what the newer one has left as it is.
        let takes_any =
            self.own.iter().any(|(row, _)| row.kind.has_amount() && self.taken.contains(&place(row)));
        let is_later = own.certain.get(self.pair.marks.left_out) < self.pair.marker.number;
        let matters =
            takes_any || !self.pair.is_outdated() && (is_later || self.is_claimed || self.has_claim_ended);
        self.pair.has_left_out_edits() && matters && amounts(&self.theirs).any(is_missing)
    }

    /// Whether the claim may take this live row. It leaves what the cluster had by itself, or its holder could not make it again.
    pub(super) fn may_take_back(&self, row: &Row) -> bool {
        let Pair { own, marker, .. } = self.pair;
        let was_withheld = self.won.is_none() && self.pair.has_left_out_edits();
        // A collection empties a set's binding, which would tell.
        let may_be_emptied = row.kind == Kind::Set && row.binding.is_empty() && !own.has_every_row();
        let may_be_summed = is_of_sum(row) && self.sums != Sums::Alike;
        let may_have_come = is_imported(row) || (may_be_emptied || may_be_summed) && !self.is_held_here;
        may_have_come && own.certain.get(marker.origin) > 0 && (self.pair.has_later_turns() || was_withheld)
    }

    /// Whether only the other copy will have its claim, or an edit that the claim has won.
    pub(super) fn is_claim_left_out(&self) -> bool {
        let lacks_edits = || amounts(&self.theirs).any(|row| self.is_won(row) && self.is_kept_out(row));
        self.is_claimed && (!self.is_held_here || lacks_edits())
    }

    /// Whether a row of the other copy will not stand here, though no client is known to have removed it.
    fn is_kept_out(&self, row: &Row) -> bool {
        let Pair { own, maker, .. } = self.pair;
        let takes = |by: &Row, it: &Row| {
            by.dot.origin != *maker
                && by.kind.reaches(by.field, it.field)
                && own.items.context().covers(by.binding, it)
        };
        !self.stays(row) && !self.live_copies(row).any(|(it, _)| self.own.iter().any(|(by, _)| takes(by, it)))
    }

    /// Whether a row of the other copy stands here, and is not to go.
    fn stays(&self, row: &Row) -> bool {
        self.live_copies(row).any(|it| stands(it) && !self.taken.contains(&place(&it.0)))
    }

    fn live_copies(&self, row: &Row) -> impl Iterator<Item = &(Row<'_>, Fate)> {
        let (is_sum, key) = (is_of_sum(row), (row.id, row.part));
        self.own
            .iter()
            .filter(move |(it, _)| if is_sum { self.is_live_sum(it) } else { (it.id, it.part) == key })
    }
}

pub(super) fn amounts<'a>(rows: &'a Judged) -> impl Iterator<Item = &'a Row<'a>> {
    rows.iter().filter(|it| it.1 == Fate::Counts && it.0.kind.has_amount()).map(|it| &it.0)
}
