//! What a checkout leaves standing: an item's [exhausted group](super::network), if a decrease in it waits for an increase.
//!
//! Those rows use each other up, so the receipt has nothing of them, and they show nothing by themselves. They stay as
//! they are, but for a note. So an increase that comes late counts just as it would have without the checkout.

use std::collections::BTreeSet;

use super::taking::{self, Taking};
use crate::EditId;
use crate::items::binding::Notes;
use crate::items::carry::{is_carried, waits};
use crate::items::count::Fate;
use crate::items::pile::{Judged, Pile};
use crate::items::row::{Kind, Row};

#[inline]
pub(in crate::items) fn is_kept(row: &Row) -> bool {
    row.binding.notes().contains(Notes::KEPT)
}

/// The pile's rows once all that is agreed is bought, if they change.
pub(in crate::items) fn rows_after_checkout(pile: Pile, rows: &Judged) -> Option<Vec<u8>> {
    let kept = waiting_group(pile, rows, &taking::take(pile.cx, rows));
    let (mut bytes, origins) = (Vec::new(), pile.cx.seen.origins());
    for (at, (row, _)) in rows.iter().enumerate() {
        let notes = (row.binding.notes() - Notes::KEPT) | Notes::KEPT.when(kept.contains(&at));
        // Among the masks, a row that does not rest must say that it is spent.
        let is_spent = row.is_spent || is_carried(row) && !kept.contains(&at);
        Row { is_spent, ..*row }.write_with_notes(notes, &mut bytes, origins);
    }
    pile.beyond(&pile.cx.seen.agreed).for_each(|it| bytes.extend_from_slice(it.bytes));
    (pile.has_carried() || !kept.is_empty()).then_some(bytes)
}

/// The rows of the exhausted group, with all their copies. None unless one of its decreases waits.
pub(in crate::items) fn waiting_group(pile: Pile, rows: &[(Row, Fate)], taking: &Taking) -> BTreeSet<usize> {
    let takers =
        (0..taking.takers.len()).filter(|it| taking.flow.is_exhausted(*it)).map(|it| taking.takers[it]);
    let mut group =
        BTreeSet::from_iter(takers.chain(taking.flow.exhausted_lots().into_iter().map(|it| taking.lots[it])));
    let largest_set =
        group.iter().map(|it| &rows[*it].0).filter(|it| it.kind == Kind::Set).map(|it| it.amount).max();
    let edits =
        BTreeSet::from_iter(group.iter().map(|it| (rows[*it].0.id, rows[*it].0.part, rows[*it].0.amount)));
    let has_sum = group.iter().any(|it| rows[*it].0.id <= EditId::SUM);
    group.extend((0..rows.len()).filter(|at| match &rows[*at] {
        (_, Fate::Spent) => false,
        (row, _) if row.kind == Kind::Seal || row.id == EditId::SUM => has_sum,
        (row, _) if row.kind == Kind::Set => Some(row.amount) <= largest_set,
        (row, fate) => *fate == Fate::Duplicate && edits.contains(&(row.id, row.part, row.amount)),
    }));
    let is_waiting =
        group.iter().map(|it| &rows[*it].0).any(|row| row.kind == Kind::Decrease && waits(pile, row));
    if is_waiting { group } else { BTreeSet::new() }
}
