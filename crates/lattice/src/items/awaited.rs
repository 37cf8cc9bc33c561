//! Edits that a request with `await_after` names, and that its replica lacks.
//!
//! A session cannot tell a lost copy of its earlier edit from a late one. So the later edit is taken without it, and its rows
//! stay until a copy has come, from which they then take their part. No copy may ever come, so the wait has an end, and a list
//! has only so many.
//!
//! A caller may repeat the earlier edit under a token that has seen the later one. The count then [voids] it. That alone can give
//! back what a removal has taken, so a step asks for the [`Verdicts`] before it drops or masks a row.

use std::collections::{BTreeMap, BTreeSet};

use super::binding::{NewBinding, Order};
use super::blanked::{is_blanked, is_same_field};
use super::count::{Context, Fate};
use super::long::Long;
use super::pile::Judged;
use super::row::{Kind, Row, Rows, unpack};
use super::settled::Left;
use super::sum::is_made;
use super::work::{NAME_FOLLOWED, ROW_READ};
use super::{Items, Part};
use crate::bounds::excess;
use crate::{Cut, Dot, EditId, Point, Rejected, Submission};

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
    /// Its last day, if that ever comes.
    pub fn end_of_wait(&self) -> Option<u64> {
        Some(self.last_day).filter(|day| (1..NO_LAST_DAY).contains(day))
    }

    pub fn has_lapsed(&self, cut: &Cut) -> bool {
        self.end_of_wait().is_some_and(|day| day < u64::from(cut.days.0))
    }
}

/// Whether the dots that the row awaits may be those of its session's own edits, which the session can send again.
/// The shard may have passed such a dot for being lost. Were the row dropped then, nothing could take the new copy.
pub(super) fn may_await_a_resend(row: &Row) -> bool {
    !row.binding.unnamed().is_empty() || row.binding.names().next().is_some()
}

impl Left {
    /// Each further dot that is awaited starts the time anew.
    pub fn expect_resends(&mut self, before: &Self, cut: &Cut) {
        let running = before.last_day_of_resends.filter(|_| before.awaited.covers(&self.awaited));
        self.last_day_of_resends = running.or(Some(u64::from(cut.days.1) + DAYS_AWAITED));
    }

    pub fn expects_resends(&self, cut: &Cut) -> bool {
        self.last_day_of_resends.is_some() && !self.has_outwaited_resends(cut)
    }

    pub fn has_outwaited_resends(&self, cut: &Cut) -> bool {
        self.last_day_of_resends.is_some_and(|day| day < u64::from(cut.days.0))
    }
}

impl Items {
    /// Refuses as if the request had no `await_after`, if these parts would await too many edits.
    pub(super) fn check_room_to_await(&self, parts: &[Part], lacking: usize) -> Result<(), Rejected> {
        if lacking == 0 || !parts.iter().any(Part::takes) {
            return Ok(());
        }
        let has_room = |waits: usize| excess!(MAX_AWAITED, lacking + waits) == 0;
        let waits = self.waits();
        if has_room(waits.len()) || has_room(waits.iter().filter(|it| !self.has_row_with(it.1)).count()) {
            Ok(())
        } else {
            Err(Rejected::LacksEarlierEdit)
        }
    }

    /// Each edit whose rows say that it awaits another, with that one. It may have come since.
    fn waits(&self) -> BTreeSet<(EditId, EditId)> {
        let mut waits = BTreeSet::new();
        self.piles.visit(self.context(), None, |_, pile| {
            let rows = pile.packed().inspect(|_| self.work.add(ROW_READ)).filter(|it| !it.is_old_add());
            for row in unpack(rows).filter(|row| !row.binding.is_empty()) {
                let awaited = row.binding.order().awaited;
                self.work.add(awaited * NAME_FOLLOWED);
                waits.extend(row.binding.names().take(awaited).map(|id| (row.id, id)));
            }
        });
        waits
    }

    /// The awaited edits that are old. A row looks only in its own pile, but a batch awaits them all for each of its items.
    /// Before format 7 this serves only masks, which await an edit that comes to their item's pile.
    pub(super) fn arrived(&self, is_old: impl Fn(&Row) -> bool) -> BTreeSet<EditId> {
        debug_assert!(self.may_await || self.waits().is_empty(), "invariant: no wait goes unnoted");
        let is_due = self.turn.is_some()
            && (self.is_in_format_7 && self.may_await || self.is_in_format_6 && self.is_erasing());
        let (awaited, mut arrived) = (
            BTreeSet::from_iter(is_due.then(|| self.waits()).into_iter().flatten().map(|it| it.1)),
            BTreeSet::new(),
        );
        if !awaited.is_empty() {
            self.piles.visit(self.context(), None, |_, pile| {
                arrived
                    .extend(pile.rows().filter(|it| awaited.contains(&it.id) && is_old(it)).map(|it| it.id));
            });
        }
        arrived
    }
}

/// The edits that a removal of format 6 has in its `after`.
#[inline]
pub(super) fn followed<'a>(row: &Row<'a>) -> impl Iterator<Item = EditId> + use<'a> {
    let order =
        if row.kind.is_removal() && !row.binding.is_empty() { row.binding.order() } else { Order::default() };
    row.binding.names().take(if order.last_day > 0 { order.followed } else { 0 })
}

/// Whether the removal was bound anew, under a token that has seen `later`, which [follows](followed) it and takes what it leaves.
/// Each would take the other, and the item would vanish. So the removal is *void*: it [spares] its field, even what followed `later`.
/// A `remove` is judged for the quantity alone. Any other field that it leaves has a put, with a verdict of its own.
///
/// An erase has the last word on the removals that it finds agreed, so nothing voids a mask.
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
            && leaves(removal, &left)
            && later.kind.reaches(later.field, left.field)
    };
    !cx.is_masked
        && later.id != removal.id
        && removal.kind.is_removal()
        && followed(later).any(|id| id == removal.id)
        && cx.covers(removal.binding, later)
        && parts.any(are_both_over)
}

/// Whether that part of the removal's copy can stand in the removal's own field.
fn leaves(removal: &Row, part: &Row) -> bool {
    part.kind.can_stand() && is_same_field(removal.field, part.field)
}

/// Whether the `void` removal keeps `by` from taking rows of this field: it is `by`, or a put that follows `by` in its batch.
pub(super) fn spares(void: &Row, by: &Row, field: &[u8]) -> bool {
    (void.id, void.dot) == (by.id, by.dot)
        && (void.part == by.part || void.kind == Kind::Put)
        && is_same_field(void.field, field)
}

/// The indexes of the removals that are marked as void, or that another of these rows [voids], in order.
#[inline]
pub(super) fn void_removals<'r, 'a: 'r>(
    cx: Context,
    rows: impl Iterator<Item = &'r Row<'a>> + Clone,
) -> Vec<usize> {
    let (mut awaiting, mut has_mark) = (BTreeMap::<EditId, Vec<&Row>>::new(), false);
    for row in rows.clone().filter(|it| it.kind.is_removal() && !it.binding.is_empty()) {
        has_mark |= row.binding.order().is_void;
        followed(row).for_each(|id| awaiting.entry(id).or_default().push(row));
    }
    if awaiting.is_empty() && !has_mark {
        return Vec::new();
    }
    let is_void = |row: &Row| {
        let mut later = awaiting.get(&row.id).into_iter().flatten();
        row.binding.order().is_void || later.any(|it| voids(cx, it, row, rows.clone().copied()))
    };
    rows.clone().enumerate().filter(|it| is_void(it.1)).map(|it| it.0).collect()
}

/// What a step must know of a pile's agreed removals, before it drops or masks any row.
#[derive(Default)]
pub(super) struct Verdicts {
    /// Their marks must stay, since what voids them may go first.
    void: BTreeSet<(Dot, u8)>,
    /// An edit that is not agreed may yet void these. What they take would then stand again.
    open: BTreeSet<(Dot, u8)>,
}

impl Verdicts {
    /// `may_see_more` says whether a removal may cover a row that is not agreed.
    pub fn of(cx: Context, rows: &Judged, may_see_more: impl Fn(&Row) -> bool) -> Self {
        let key = |row: &Row| (row.dot, row.part);
        let is_voidable = |row: &Row| !cx.is_masked || is_blanked(row);
        let void = void_removals(cx, rows.iter().map(|it| &it.0));
        let (void, mut open) =
            (BTreeSet::from_iter(void.into_iter().map(|at| key(&rows[at].0))), BTreeSet::new());
        for copy in rows.chunk_by(|a, b| a.0.dot == b.0.dot) {
            let parts = || copy.iter().map(|it| &it.0).filter(|it| !is_made(it));
            for row in parts().filter(|it| it.kind.is_removal() && !it.binding.is_empty() && is_voidable(it))
            {
                if parts().any(|it| leaves(row, it)) && !void.contains(&key(row)) && may_see_more(row) {
                    open.insert(key(row));
                }
            }
        }
        Self { void, open }
    }

    /// The binding of a void removal that has no mark yet.
    pub fn mark(&self, row: &Row) -> Option<NewBinding> {
        self.is_void(row).then(|| row.binding.with_void(true))?
    }

    pub fn is_void(&self, row: &Row) -> bool {
        self.void.contains(&(row.dot, row.part))
    }

    /// Whether it is a part of a copy with an open removal. The rule needs them all.
    pub fn is_open(&self, row: &Row) -> bool {
        !is_made(row) && self.open.range((row.dot, 0)..=(row.dot, u8::MAX)).next().is_some()
    }

    /// Gives the rows the fates that they would have if every open removal were void. What is spent then is so for good.
    /// Returns the index of each row whose fate that changes, with the fate that it had.
    pub fn spare(&self, cx: Context, rows: &mut Judged) -> Vec<(usize, Fate)> {
        if self.open.is_empty() {
            return Vec::new();
        }
        let (mut bytes, origins) = (Vec::new(), cx.seen.origins());
        for (row, _) in rows.iter() {
            let marked = self.open.get(&(row.dot, row.part)).and_then(|_| row.binding.with_void(true));
            row.rebound(&marked).write(&mut bytes, origins);
        }
        let long = Long::new(cx, Rows { bytes: &bytes, origins });
        let spare = |(at, (row, fate)): (usize, &mut (Row, Fate))| {
            let before = std::mem::replace(fate, long.tally(Point::Agreed).fate(row));
            (before != *fate).then_some((at, before))
        };
        rows.iter_mut().enumerate().filter_map(spare).collect()
    }
}
