//! Edits that a request with `await_after` names, and that its replica lacks.
//!
//! A session cannot tell a lost copy of its earlier edit from a late one. So the later edit is taken without it, and its rows
//! stay until a copy has come, from which they then take their part. No copy may ever come, so the wait has an end, and a list
//! has only so many.

use std::collections::BTreeMap;

use super::binding::Order;
use super::count::Context;
use super::row::{Row, unpack};
use super::work::ROW_READ;
use super::{Items, Part};
use crate::{Cut, EditId, Rejected, Submission};

/// Each counts once for every row that awaits it.
const MAX_AWAITED: usize = 4096;
/// No node takes an edit that is over 30 days old.
const DAYS_AWAITED: u64 = 31;
/// For the edits that a replica cannot judge, which it awaits unasked.
const NO_LAST_DAY: u64 = u32::MAX as u64;
const MILLIS_A_DAY: u64 = 86_400_000;

impl Submission<'_> {
    /// See [`Order::last_day`]. A replica whose clock is behind must not shorten the wait.
    pub(super) fn last_day_awaited(&self) -> u64 {
        let latest = self.request.after.iter().map(|id| id.unix_millis()).fold(self.unix_millis, u64::max);
        match (self.request.await_after, self.is_of_format_6) {
            (true, _) => latest / MILLIS_A_DAY + DAYS_AWAITED,
            (false, true) => NO_LAST_DAY,
            (false, false) => 0,
        }
    }
}

impl Order {
    pub fn has_lapsed(&self, cut: &Cut) -> bool {
        (1..u64::from(cut.days.0)).contains(&self.last_day)
    }
}

impl Items {
    /// Refuses as if the request had no `await_after`, if these parts would await too many edits.
    pub(super) fn check_room_to_await(&self, parts: &[Part], lacking: usize) -> Result<(), Rejected> {
        let mut awaited = lacking * parts.iter().filter(|it| it.takes()).count();
        if awaited > 0 {
            self.piles.visit(self.context(), None, |_, pile| {
                let rows = pile.packed().inspect(|_| self.work.add(ROW_READ)).filter(|it| !it.is_old_add());
                awaited += unpack(rows).map(|row| row.binding.order().awaited).sum::<usize>();
            });
        }
        if awaited <= MAX_AWAITED { Ok(()) } else { Err(Rejected::LacksEarlierEdit) }
    }
}

/// Whether the row was taken without some edit that it names, from format 6 on.
#[inline]
pub(super) fn has_awaited(row: &Row) -> bool {
    !row.binding.is_empty() && row.binding.order().last_day > 0
}

/// Whether the removal was bound anew, under a token that has seen `later`, which awaits it and takes what it leaves.
/// Each would take the other, and the item would vanish. So the removal is *void*: it takes nothing, not even what followed `later`.
///
/// `parts` has the rows of the removal's copy, and may have others.
pub(super) fn voids<'a>(
    cx: Context,
    later: &Row,
    removal: &Row,
    mut parts: impl Iterator<Item = Row<'a>>,
) -> bool {
    let are_both_over = |left: Row| {
        (left.id, left.dot) == (removal.id, removal.dot)
            && left.kind.can_stand()
            && [removal, later].iter().all(|it| it.kind.reaches(it.field, left.field))
    };
    later.id != removal.id
        && has_awaited(later)
        && later.binding.names().any(|id| id == removal.id)
        && cx.covers(removal.binding, later)
        && parts.any(are_both_over)
}

/// The indexes of the removals that another of these rows [voids], in order.
#[inline]
pub(super) fn void_removals<'r, 'a: 'r>(
    cx: Context,
    rows: impl Iterator<Item = &'r Row<'a>> + Clone,
) -> Vec<usize> {
    let mut awaiting = BTreeMap::<EditId, Vec<&Row>>::new();
    for later in rows.clone().filter(|it| it.kind.is_removal() && has_awaited(it)) {
        later.binding.names().for_each(|id| awaiting.entry(id).or_default().push(later));
    }
    if awaiting.is_empty() {
        return Vec::new();
    }
    let is_void = |row: &Row| {
        let mut later = awaiting.get(&row.id).into_iter().flatten();
        row.kind.is_removal() && later.any(|it| voids(cx, it, row, rows.clone().copied()))
    };
    rows.clone().enumerate().filter(|it| is_void(it.1)).map(|it| it.0).collect()
}
