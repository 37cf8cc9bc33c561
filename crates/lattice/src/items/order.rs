//! Where an edit goes in the replay of its item: before every edit that has seen it, whichever copies a replica has.
//!
//! Each copy is made above *some* copy of all that it has seen, and an edit's lowest copy counts. That would do if every
//! copy were at hand. But a replica may lack the low copy that a session heard of, and have a higher one. So a row names
//! the edits for which that can be so, and holds them down:
//!
//! - one that its token names, to that token's clock;
//! - one that its `after` names, or an earlier part of its batch, to just before wherever the row itself goes.
//!
//! Nothing is ever raised, which could pass a later edit that does not name it. And nothing goes below a place that a
//! real copy has, so it stays after all that it has seen. Only increases and decreases have an order between them.

use super::count::Fate;
use super::row::{Kind, Row};
use crate::EditId;

/// The highest place that `later`, going at `place`, leaves for `earlier`. None if it has no say.
pub(super) fn ceiling(later: &Row, place: u64, earlier: &Row) -> Option<u64> {
    let just_before = match later.kind {
        Kind::Decrease if earlier.kind.is_increase() => place,
        Kind::Add if earlier.kind == Kind::Decrease => place.saturating_sub(1),
        _ => return None,
    };
    if later.id == earlier.id {
        return (later.batch != 0 && later.batch == earlier.batch && earlier.part < later.part)
            .then_some(just_before);
    }
    let order = later.binding.order();
    let at = later.binding.names().take(order.held).position(|id| id == earlier.id)?;
    Some(if at < order.followed { just_before } else { order.clock })
}

/// The other edits that it may hold down.
#[inline]
pub(super) fn held_by<'a>(row: &Row<'a>) -> impl Iterator<Item = EditId> + use<'a> {
    let has_say = matches!(row.kind, Kind::Add | Kind::Decrease) && !row.binding.is_empty();
    row.binding.names().take(if has_say { row.binding.order().held } else { 0 })
}

/// Lowers the rows that speak for their edits to where those go.
///
/// Requests whose `after` lists form a ring hold each other down without end. They go at zero, with all that they hold.
pub(super) fn settle(rows: &mut [Row], fates: &[Fate]) {
    let speaks = |at: &usize| matches!(fates[*at], Fate::Counts | Fate::Idle);
    let speakers = Vec::from_iter((0..rows.len()).filter(speaks));
    let mut holds = Vec::new();
    for copy in (0..rows.len()).filter(|at| fates[*at] != Fate::Spent) {
        let speaker = speakers.iter().find(|at| **at == copy || rows[**at].is_copy_of(&rows[copy]));
        let held = speakers.iter().filter(|at| ceiling(&rows[copy], 0, &rows[**at]).is_some());
        holds.extend(held.filter_map(|earlier| Some((copy, *speaker?, *earlier))));
    }
    for round in 0.. {
        let mut has_moved = false;
        for &(copy, speaker, earlier) in holds.iter().rev() {
            let place = ceiling(&rows[copy], rows[speaker].place, &rows[earlier]);
            if let Some(place) = place.filter(|it| *it < rows[earlier].place) {
                (rows[earlier].place, has_moved) = (if round > speakers.len() { 0 } else { place }, true);
            }
        }
        if !has_moved {
            return;
        }
    }
}
