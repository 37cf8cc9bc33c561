//! What a checkout leaves standing: an item's [exhausted group](super::network), if a decrease in it waits for an increase.
//!
//! Those rows use each other up, so the receipt has nothing of them, and they show nothing by themselves. They stay as
//! they are, but for a note. So an increase that comes late counts just as it would have without the checkout.
//! But a set that comes late is no rival of the kept ones, just as it is none of those that the receipt had.
//!
//! Every other decrease has been served in full by what the receipt had.

use std::collections::BTreeSet;

use super::taking::{self, Taking};
use crate::EditId;
use crate::items::binding::Notes;
use crate::items::carry::{is_carried, waits};
use crate::items::count::{Context, Fate};
use crate::items::pile::{Judged, Pile};
use crate::items::row::{Kind, Row, edit_of};
use crate::items::sum::is_made;

#[inline]
pub(in crate::items) fn is_kept(row: &Row) -> bool {
    row.binding.notes().contains(Notes::KEPT)
}

/// A sum's rows are noted as kept by their dots, whichever sets they stand for. So its sets of past rounds have this place.
pub(super) const PAST_PLACE: u64 = 1;

/// A late copy of such a set does not say so itself.
#[inline]
pub(in crate::items) fn is_set_of_past_round(row: &Row) -> bool {
    row.kind == Kind::Set && if is_made(row) { row.place == PAST_PLACE } else { is_kept(row) }
}

/// The standing sets of past rounds, with all their copies. None once removals have taken every kept decrease that saw one.
/// Nothing uses them up then, so they show, and are rivals like any others.
pub(super) fn past_sets(cx: Context, rows: &[(Row, Fate)]) -> BTreeSet<usize> {
    let standing = || (0..rows.len()).filter(|at| rows[*at].1 != Fate::Spent).map(|at| (at, &rows[at].0));
    let mut sets = BTreeSet::new();
    for (at, set) in standing().filter(|it| is_set_of_past_round(it.1)) {
        sets.extend(standing().filter(|it| it.0 == at || it.1.is_copy_of(set)).map(|it| it.0));
    }
    let takers = || standing().map(|it| it.1).filter(|it| it.kind == Kind::Decrease && is_kept(it));
    let is_taken = |set: &Row| is_made(set) || takers().any(|by| cx.covers(by.binding, set));
    if sets.iter().any(|at| is_taken(&rows[*at].0)) { sets } else { BTreeSet::new() }
}

/// The pile's rows once all that is agreed is bought, if they change.
pub(in crate::items) fn rows_after_checkout(pile: Pile, rows: &Judged) -> Option<Vec<u8>> {
    let (kept, origins, mut bytes) = (waiting_group(pile, rows), pile.cx.seen.origins(), Vec::new());
    for (at, (row, _)) in rows.iter().enumerate() {
        let notes = (row.binding.notes() - Notes::KEPT) | Notes::KEPT.when(kept.contains(&at));
        // Among the masks, a row that does not rest must say that it is spent.
        let is_spent = row.is_spent || is_carried(row) && !kept.contains(&at);
        let is_sums_set = row.kind == Kind::Set && is_made(row) && kept.contains(&at);
        let place = if is_sums_set { PAST_PLACE } else { row.place };
        Row { is_spent, place, ..*row }.write_with_notes(notes, &mut bytes, origins);
    }
    pile.beyond(&pile.cx.seen.agreed).for_each(|it| bytes.extend_from_slice(it.bytes));
    (rows.iter().any(|it| is_carried(&it.0)) || !kept.is_empty()).then_some(bytes)
}

/// The rows that speak for the exhausted lots and takers.
pub(super) fn exhausted(Taking { flow, lots, takers, .. }: &Taking) -> BTreeSet<usize> {
    let takers = takers.iter().enumerate().filter(|it| flow.is_exhausted(it.0)).map(|it| *it.1);
    takers.chain(flow.exhausted_lots().into_iter().map(|it| lots[it])).collect()
}

/// The rows of the exhausted group, with all their copies. None unless one of its decreases waits.
fn waiting_group(pile: Pile, rows: &[(Row, Fate)]) -> BTreeSet<usize> {
    let taking = taking::take(pile.cx, rows);
    let speakers = exhausted(&taking);
    let largest_sets = [false, true].map(|is_past| {
        let stack = speakers.iter().filter(|at| taking.past_sets.contains(at) == is_past);
        stack.map(|at| &rows[*at].0).filter(|it| it.kind == Kind::Set).map(|it| it.amount).max()
    });
    let exhausted = || speakers.iter().map(|at| &rows[*at].0);
    let edits = BTreeSet::from_iter(exhausted().filter(|it| it.id != EditId::NONE).map(edit_of));
    let is_in_group = |at: &usize| match &rows[*at] {
        (_, Fate::Spent) => false,
        // The rows that a sum has left unsealed still rely on its seal.
        (row, _) if is_made(row) && row.amount == 0 => true,
        (row, _) if row.kind == Kind::Set => {
            Some(row.amount) <= largest_sets[usize::from(taking.past_sets.contains(at))]
        }
        (row, _) => speakers.contains(at) || row.kind.has_amount() && edits.contains(&edit_of(row)),
    };
    let group = BTreeSet::from_iter((0..rows.len()).filter(is_in_group));
    let is_waiting =
        group.iter().map(|at| &rows[*at].0).any(|row| row.kind == Kind::Decrease && waits(pile, row));
    if is_waiting { group } else { BTreeSet::new() }
}
