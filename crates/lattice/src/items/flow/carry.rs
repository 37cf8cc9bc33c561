//! What a checkout leaves standing: an item's [exhausted group](super::network), if a decrease in it waits for an increase.
//!
//! Those rows use each other up, so the receipt has nothing of them, and they show nothing by themselves. They stay as
//! they are, but for a note. So an increase that comes late counts just as it would have without the checkout.
//! But a set that comes late is [no rival](super::past) of the kept ones, just as it is none of those that the receipt had.
//!
//! Every other decrease has been served in full by what the receipt had.

use std::collections::{BTreeMap, BTreeSet};

use super::taking::{self, Taking};
use crate::EditId;
use crate::items::binding::Notes;
use crate::items::carry::{is_carried, waits};
use crate::items::count::Fate;
use crate::items::pile::{Judged, Pile};
use crate::items::row::{Kind, Row, edit_of};
use crate::items::sum::is_made;

#[inline]
pub(in crate::items) fn is_kept(row: &Row) -> bool {
    row.binding.notes().contains(Notes::KEPT)
}

/// The pile's rows once all that is agreed is bought, if they change.
pub(in crate::items) fn rows_after_checkout(pile: Pile, rows: &Judged) -> Option<Vec<u8>> {
    let (taking, origins, mut bytes) = (taking::take(pile.cx, rows), pile.cx.seen.origins(), Vec::new());
    let mut kept = exhausted_group(&taking, rows);
    if !kept.iter().map(|at| &rows[*at].0).any(|row| row.kind == Kind::Decrease && waits(pile, row)) {
        kept.clear();
    }
    // The rounds that still have a set are numbered anew, and the one that ends now comes last.
    let round_of = |at: &usize| taking.rounds.get(at).map(|round| round.wrapping_sub(1));
    let rounds = Vec::from_iter(BTreeSet::from_iter(kept.iter().filter_map(round_of)));
    for (at, (row, _)) in rows.iter().enumerate() {
        let notes = (row.binding.notes() - Notes::KEPT) | Notes::KEPT.when(kept.contains(&at));
        // Among the masks, a row that does not rest must say that it is spent.
        let is_spent = row.is_spent || is_carried(row) && !kept.contains(&at);
        let round = kept.get(&at).and_then(round_of);
        let past_round = round.map_or(0, |round| rounds.partition_point(|it| *it <= round));
        let binding = row.binding.with_past_round(past_round as u64);
        Row { is_spent, ..row.rebound(&binding) }.write_with_notes(notes, &mut bytes, origins);
    }
    pile.beyond(&pile.cx.seen.agreed).for_each(|it| bytes.extend_from_slice(it.bytes));
    (rows.iter().any(|it| is_carried(&it.0)) || !kept.is_empty()).then_some(bytes)
}

/// The rows that speak for the exhausted lots and takers.
pub(super) fn exhausted(Taking { flow, lots, takers, .. }: &Taking) -> BTreeSet<usize> {
    let takers = takers.iter().enumerate().filter(|it| flow.is_exhausted(it.0)).map(|it| *it.1);
    takers.chain(flow.exhausted_lots().into_iter().map(|it| lots[it])).collect()
}

/// The rows of the exhausted group, with all their copies.
pub(super) fn exhausted_group(taking: &Taking, rows: &[(Row, Fate)]) -> BTreeSet<usize> {
    let (speakers, mut largest_sets) = (exhausted(taking), BTreeMap::<u64, i64>::new());
    for (at, round) in taking.rounds.iter().filter(|it| speakers.contains(it.0)) {
        let largest = largest_sets.entry(*round).or_default();
        *largest = rows[*at].0.amount.max(*largest);
    }
    let exhausted = || speakers.iter().map(|at| &rows[*at].0);
    let edits = BTreeSet::from_iter(exhausted().filter(|it| it.id != EditId::NONE).map(edit_of));
    let is_in_group = |at: &usize| match &rows[*at] {
        (_, Fate::Spent) => false,
        // The rows that a sum has left unsealed still rely on its seal.
        (row, _) if is_made(row) && row.amount == 0 => true,
        (row, _) if row.kind == Kind::Set => {
            Some(&row.amount) <= taking.rounds.get(at).and_then(|round| largest_sets.get(round))
        }
        (row, _) => speakers.contains(at) || row.kind.has_amount() && edits.contains(&edit_of(row)),
    };
    (0..rows.len()).filter(is_in_group).collect()
}
