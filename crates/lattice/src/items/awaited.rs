//! Edits that a request with `await_after` names, and that its replica lacks.
//!
//! A session cannot tell a lost copy of its earlier edit from a late one. So the later edit is taken without it, and its rows
//! stay until a copy has come, from which they then take their part. No copy may ever come, so the wait has an end, and a list
//! has only so many.

use super::binding::Order;
use super::pile::Pile;
use super::row::{Row, unpack};
use super::work::ROW_READ;
use super::{Items, Part};
use crate::{Cut, EditId, Rejected, Submission};

/// Each counts once for every row that awaits it.
const MAX_AWAITED: usize = 4096;
/// No node takes an edit that is over 30 days old.
const DAYS_AWAITED: u64 = 31;
const MILLIS_A_DAY: u64 = 86_400_000;

impl Submission<'_> {
    /// See [`Order::last_day`]. A replica whose clock is behind must not shorten the wait.
    pub(super) fn last_day_awaited(&self) -> u64 {
        let latest = self.request.after.iter().map(|id| id.unix_millis()).fold(self.unix_millis, u64::max);
        if self.request.await_after { latest / MILLIS_A_DAY + DAYS_AWAITED } else { 0 }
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

    /// An edit that a later one awaits is never bound anew. Under a token that has seen that one, a `set` would take it and
    /// be taken by it, and the item would vanish. So a removal among `rows` sees nothing, if such an edit takes what it leaves.
    pub(super) fn keep_before_later_edits(&self, id: EditId, pile: Pile, rows: &mut [Row]) {
        if !rows.iter().any(|it| it.kind.is_removal()) || !pile.may_be_removed_by_name(id) {
            return;
        }
        let awaits_it =
            |row: &Row| row.binding.order().last_day > 0 && row.binding.names().any(|it| it == id);
        for later in pile.rows().inspect(|_| self.work.add(ROW_READ)).filter(awaits_it) {
            for at in 0..rows.len() {
                let are_both_over = |left: &Row| {
                    left.kind.can_stand()
                        && [&rows[at], &later].iter().all(|it| it.kind.reaches(it.field, left.field))
                };
                if pile.cx.covers(rows[at].binding, &later) && rows.iter().any(are_both_over) {
                    rows[at].binding = rows[at].binding.without_sight();
                }
            }
        }
    }
}
