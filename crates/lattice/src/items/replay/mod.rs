//! The [rule](super::rule) of formats 4 and 5: a quantity is a replay of the edits by place, increases first, which stops at zero.
//!
//! A set gives what it has above the largest set before it. Places are partly guessed, so a decrease can take from an add that
//! it never saw. All of this stays as it is, since nodes of those formats count so. It can go once they need not run.
//!
//! - [`order`] keeps each edit before those that have seen it, and [`mend`] repairs the batches that lack that order;
//! - [`carry`] keeps a decrease through a checkout that lacks its increase, and [`loans`] gives it the sight of those that displaced it;
//! - [`sum`] replaces the start of a replay, [`spared`] has what that leaves out, and [`sealed`] the edits that meet one.
//!
//! A [long](super::long) item's tally has its own `order` and `loans`, which go with these.

pub(super) mod carry;
pub(super) mod loans;
mod mend;
pub(super) mod order;
pub(super) mod sealed;
mod spared;
pub(super) mod sum;

use super::count::Effect;
use super::row::{Kind, Row};

/// The order of a replay. Amounts in one slot have one sign, so their order does not matter.
#[inline]
pub(super) fn slot(place: u64, amount: i64) -> u64 {
    2 * place + u64::from(amount < 0)
}

/// For rows that count, in the order of their slots.
#[inline]
pub(super) fn replay<'a>(line: impl Iterator<Item = &'a Row<'a>>) -> Effect {
    effects(line).fold(Effect::default(), Effect::then)
}

/// What each row of such a replay does.
#[inline]
pub(super) fn effects<'a>(line: impl Iterator<Item = &'a Row<'a>>) -> impl Iterator<Item = Effect> {
    let mut largest_set = 0;
    line.map(move |row| match row.kind {
        Kind::Set => Effect::of(worth_of_set(row.amount, &mut largest_set)),
        _ => Effect::of(row.amount),
    })
}

#[inline]
pub(super) fn worth_of_set(amount: i64, largest_set: &mut i64) -> i64 {
    let before = std::mem::replace(largest_set, amount.max(*largest_set));
    *largest_set - before
}
