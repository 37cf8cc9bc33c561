//! How the rows that a checkout has [kept](super::carry) count in later rounds.
//!
//! Each round's sets are rivals only of each other. And nothing that a checkout had may show again, though a late removal
//! can take a kept decrease and leave the increase that it used up. So the kept rows count only as far as a checkout
//! would keep them now. The others have *lapsed*: they give nothing, and take nothing.

use std::collections::BTreeSet;

use super::carry::{exhausted_group, is_kept};
use super::taking::take_all;
use crate::EditId;
use crate::items::count::{Context, Fate};
use crate::items::row::{Kind, Row, edit_of};
use crate::items::sum::{Sum, is_made};

/// The [round](crate::items::binding::Order::past_round) of a set, from its copies. A late copy does not say it.
pub(in crate::items) fn round_of<'a>(copies: impl Iterator<Item = Row<'a>>) -> u64 {
    copies.map(|it| it.binding.order().past_round).max().unwrap_or(0)
}

/// Such a row may have lapsed.
#[inline]
pub(in crate::items) fn is_kept_increase(cx: Context, row: &Row) -> bool {
    row.kind.is_increase() && cx.bought.has(row.dot) && is_kept(row)
}

/// The lapsed rows, with all their copies.
///
/// None while a sum stands. No sum is made beside a lapsed row, and any later removal takes the sum too.
pub(in crate::items) fn lapsed(cx: Context, rows: &[(Row, Fate)]) -> BTreeSet<usize> {
    let standing = || rows.iter().filter(|it| it.1 != Fate::Spent).map(|it| &it.0);
    if !standing().any(|row| is_kept_increase(cx, row))
        || standing().any(|row| Sum::sealed_by(*row).is_some())
    {
        return BTreeSet::new();
    }
    let edit = |row: &Row| (edit_of(row), row.kind == Kind::Set);
    let kept = BTreeSet::from_iter(standing().filter(|it| is_kept(it) && it.id != EditId::NONE).map(edit));
    let is_past = |(row, fate): &(Row, Fate)| {
        *fate != Fate::Spent && row.kind.has_amount() && (is_kept(row) || kept.contains(&edit(row)))
    };
    let places = Vec::from_iter((0..rows.len()).filter(|at| is_past(&rows[*at])));
    let past = Vec::from_iter(places.iter().map(|at| rows[*at]));
    let group = exhausted_group(&take_all(cx, &past), &past);
    (0..past.len()).filter(|at| !group.contains(at) && !is_made(&past[*at].0)).map(|at| places[at]).collect()
}
