//! Which edits the other history's claim has won. No row says so, and its outcome has only the quantity.

use std::collections::{BTreeMap, BTreeSet};

use super::claim::amounts;
use super::{Judged, Place, place};
use crate::items::count::Fate;
use crate::items::import::side::Side;
use crate::items::replay;
use crate::items::row::{Kind, Row};
use crate::{Dot, Origin, Seen};

/// How many rows may be replayed for one item, over all that its claim may have seen.
const MAX_REPLAYED: usize = 1 << 18;

/// The rows that a claim has won, if that is certain. It is not once any that it may have seen were removed or dropped,
/// since later adds may come to the same quantity. `is_own` tells the rows that the cluster has had by itself.
pub(super) fn rows_won(
    side: &Side,
    rows: &Judged,
    quantity: Option<i64>,
    is_own: impl Fn(&Row) -> bool,
) -> Option<BTreeSet<Place>> {
    let is_seen =
        |row: &Row| side.items.seen.agreed.has(row.dot) && !side.items.settled().bought.has(row.dot);
    let is_removed =
        |(row, fate): &(Row, Fate)| *fate == Fate::Spent && row.kind.has_amount() && is_seen(row);
    if !side.has_every_row() || rows.iter().any(is_removed) {
        return None;
    }
    let mut line = Vec::from_iter(amounts(rows).filter(|row| is_seen(row)));
    if let [only] = line[..] {
        return Some([place(only)].into());
    }
    line.sort_by_key(|row| (replay::slot(row.place, row.amount), row.dot));
    let won = first_rows_worth(&line, quantity?)?;
    let own = BTreeSet::from_iter(line.iter().filter(|row| is_own(row)).map(|row| place(row)));
    let own_part = |rows: &[&Row]| worth(rows.iter().copied().filter(|row| own.contains(&place(row))));
    // An edit from behind a cut is agreed late, and may still come early in the replay.
    let is_as_good = |seen: &Seen| {
        let rows = Vec::from_iter(line.iter().copied().filter(|row| seen.has(row.dot)));
        Some(worth(rows.iter().copied())) != quantity || own_part(&rows) == own_part(won)
    };
    let is_all_there_is = won.len() == line.len() && line.iter().all(|row| row.kind == Kind::Add);
    (is_all_there_is || [0, line.len()].contains(&own.len()) || sights(&line)?.iter().all(is_as_good))
        .then(|| won.iter().map(|row| place(row)).collect())
}

/// The longest start of the replay that comes to the quantity.
///
/// What lies between two such starts comes to nothing. But its decreases would not count without what they saw, and a
/// set would count in full without its rival.
fn first_rows_worth<'a>(line: &'a [&'a Row<'a>], quantity: i64) -> Option<&'a [&'a Row<'a>]> {
    let (_, count) = totals(line.iter().copied()).zip(1..).filter(|(total, _)| *total == quantity).last()?;
    let has_set = |rows: &[&Row]| rows.iter().any(|row| row.kind == Kind::Set);
    let (won, later) = line.split_at(count);
    (!has_set(won) || !has_set(later)).then_some(won)
}

/// All that a step may have seen of these rows. None if they are too many.
fn sights(line: &[&Row]) -> Option<Vec<Seen>> {
    let mut by_origin = BTreeMap::<Origin, BTreeSet<Dot>>::new();
    for row in line {
        by_origin.entry(row.dot.origin).or_default().insert(row.dot);
    }
    by_origin.values().try_fold(vec![Seen::default()], |all, dots| {
        let with = |seen: &Seen| Vec::from_iter(dots.iter().map(|dot| seen.iter().chain([*dot]).collect()));
        (all.len() * (dots.len() + 1) <= MAX_REPLAYED / line.len())
            .then(|| all.iter().flat_map(with).chain(all.iter().cloned()).collect())
    })
}

/// The quantity after each row. Of concurrent sets only the largest counts.
fn totals<'a>(line: impl Iterator<Item = &'a Row<'a>>) -> impl Iterator<Item = i64> {
    line.scan((0i64, 0), |(total, largest_set), row| {
        let amount = match row.kind {
            Kind::Set => replay::worth_of_set(row.amount, largest_set),
            _ => row.amount,
        };
        *total = total.saturating_add(amount).max(0);
        Some(*total)
    })
}

fn worth<'a>(line: impl Iterator<Item = &'a Row<'a>>) -> i64 {
    totals(line).last().unwrap_or(0)
}
