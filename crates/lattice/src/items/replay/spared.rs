//! The edits that a [sum](crate::items::sum) leaves out, though it goes on beyond them.
//!
//! A token that lacks only a few edits lacks some origins' last ones. Those of a replica that was cut off have low places,
//! however late they were made. If they were sealed with their neighbours, no removal under that token could be taken.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::Seen;
use crate::items::count::Context;
use crate::items::pile::Counted;
use crate::items::row::{Kind, Row};

/// A decrease says what it has seen, and so takes about three times the room of an increase.
const DECREASE_WEIGHT: usize = 3;

fn weight(row: &Row) -> usize {
    if row.kind == Kind::Decrease { DECREASE_WEIGHT } else { 1 }
}

/// Of the `older` rows with which the replay begins, all but each origin's last `unsummed`, as far as there is room for those.
pub(in crate::items) fn rows_to_seal<'r, 'a>(
    cx: Context,
    counted: &Counted,
    line: &[&'r Row<'a>],
    older: usize,
    sealed: &Seen,
    unsummed: usize,
) -> Vec<&'r Row<'a>> {
    let mut by_dot = Vec::from_iter(0..line.len());
    by_dot.sort_by_key(|at| Reverse((line[*at].dot, line[*at].part)));
    let by_origin = by_dot.chunk_by(|a, b| line[*a].dot.origin == line[*b].dot.origin);
    let mut last = Vec::from_iter(by_origin.flat_map(|it| it.iter().copied().take(unsummed).enumerate()));
    last.retain(|(_, at)| *at < older && !sealed.has(line[*at].dot));
    last.sort_by_key(|&(followers, at)| (followers, at));

    let newest: usize = line[line.len() - unsummed..].iter().map(|row| weight(row)).sum();
    let (mut room, mut first_spared) =
        ((DECREASE_WEIGHT * unsummed - newest).max(unsummed / 2), BTreeMap::new());
    for row in last.into_iter().map(|(_, at)| line[at]) {
        let Some(left) = room.checked_sub(weight(row)) else { break };
        room = left;
        first_spared.insert(row.dot.origin, row.dot);
    }
    // Such a row may yet come to count otherwise, with no removal.
    let may_change = |row: &Row| row.binding.waits_beyond(&cx.seen.agreed) || counted.place(row) != row.place;
    let is_spared =
        |row: &Row| first_spared.get(&row.dot.origin).is_some_and(|it| *it <= row.dot) && !may_change(row);
    let older = || line[..older].iter().copied();
    let mut seal = Seen::from_iter(older().filter(|row| !is_spared(row)).map(|row| row.dot));
    // A sum is anchored at an increase.
    let increases = || older().filter(|row| row.kind.is_increase()).map(|row| row.dot);
    if sealed.is_empty() && !increases().any(|dot| seal.has(dot)) {
        increases().take(1).for_each(|dot| _ = seal.add(dot));
    }
    older().filter(|row| seal.has(row.dot)).collect()
}

/// How many rows of the replay the sum of these sealed ones spans.
pub(in crate::items) fn end_of_sum<'r, 'a: 'r>(
    cx: Context,
    line: impl Iterator<Item = &'r Row<'a>>,
    sealed: &Seen,
    passed: &Seen,
) -> usize {
    let is_settled = |row: &Row| passed.has(row.dot) && !row.binding.waits_beyond(&cx.seen.agreed);
    let start = line.take_while(|row| sealed.has(row.dot) || is_settled(row));
    start.enumerate().filter(|(_, row)| sealed.has(row.dot)).last().map_or(0, |(at, _)| at + 1)
}

/// What a sum must add to the rows that stay, by the place of the last increase.
pub(in crate::items) struct Due {
    pub amount: i64,
    pub last_place: u64,
    /// Beside that, what the decreases that stay would lack without it.
    pub advance: i64,
}

/// For the start of a replay. `first` has the sum's rows that go before all others.
pub(in crate::items) fn due_of_sum<'r>(
    start: &'r [Row<'r>],
    sealed: &Seen,
    first: impl Iterator<Item = &'r Row<'r>>,
) -> Due {
    let (head, tail) =
        start.split_at(start.iter().rposition(|row| row.kind.is_increase()).map_or(0, |at| at + 1));
    let spared = || head.iter().filter(|row| !sealed.has(row.dot));
    // The tail has only decreases, whose order does not matter.
    let all = super::replay(head.iter().chain(tail.iter().filter(|row| sealed.has(row.dot))));
    let without = super::replay(first.chain(spared()));
    Due {
        amount: all.give - without.give,
        last_place: head.last().map_or(0, |row| row.place),
        advance: without.take,
    }
}
