//! Which edits of a long item are sealed, so that a later collection can [sum](super::sum) them.
//!
//! A token that lacks a sealed edit can no longer take from the item. So an edit is sealed only once it has enough
//! *followers*: edits that were made at a replica which had it. A token that lacks it lacks all of those too, but for its session's own.
//!
//! A decrease's binding tells some of what its replica had. Sessions that do not read tell little, so some adds of a long item say it too.

use std::collections::{BTreeMap, BTreeSet};

use crate::bounds::{MAX_ELDERS, crossed};
use crate::items::Items;
use crate::items::bind::Terms;
use crate::items::binding::{NewBinding, Order};
use crate::items::collect::is_old;
use crate::items::count::{Context, Fate};
use crate::items::pile::Pile;
use crate::items::row::{Age, Kind, Row};
use crate::items::sum::is_made;
use crate::{Cut, Dot, EditId, Origin, Point, Seen, Span};

/// Beyond so many times the edits that a cut leaves unsummed, the size of the item counts for more than old tokens do.
const MAX_SPARED_SHARES: usize = 8;

/// Of a long item's edits, one in so many says what its replica had, if it is an add.
const WITNESS_SHARE: u64 = 16;
/// A vector of more origins is given that much more seldom, or each edit would cost more with every restart.
const WITNESS_ORIGINS: usize = 64;

impl Items {
    /// One of these new rows, if any, and a binding for it that has all that this replica has. An add takes nothing by that.
    #[inline]
    pub(in crate::items) fn witness(
        &self,
        terms: &Terms,
        item: &[u8],
        rows: &[Row],
    ) -> Option<(usize, NewBinding)> {
        let share = || WITNESS_SHARE * (1 + self.seen.merged.iter().len() / WITNESS_ORIGINS) as u64;
        let is_due = self.piles.has_long()
            && terms.submission.is_of_format_6
            && terms.id.0 % share() < rows.len() as u64
            && self.piles.get(self.context(), item).long.is_some();
        let at = rows.iter().position(|row| is_due && row.kind == Kind::Add && row.binding.is_empty())?;
        let had = self.seen.merged.iter().filter(Dot::is_edit);
        Some((at, NewBinding::new(had, [].into_iter(), [].into_iter(), Order::default())))
    }
}

/// Whether the rows take from the item, though they have not seen all that is sealed.
pub(in crate::items) fn is_cut_by(pile: Pile, rows: &[Row]) -> bool {
    let takes = |row: &&Row| matches!(row.kind, Kind::Set | Kind::Remove) || row.amount < 0;
    let sealed: Seen = pile.count(Point::Merged).seals().flat_map(|seal| seal.binding.saw()).collect();
    rows.iter().find(takes).is_some_and(|row| !has_seen_all(pile.cx, row, &sealed))
}

pub(super) fn has_seen_all(cx: Context, row: &Row, sealed: &Seen) -> bool {
    sealed.iter().all(|dot| cx.reach(row.binding, dot.origin) >= dot.number)
}

/// A seal beyond `sealed`, and the dot of an edit in it, if that is worth a sum. Only an item's first waits for twice `unsummed` edits.
pub(super) fn widen(
    pile: Pile,
    rows: &[(Row, Fate)],
    sealed: &Seen,
    (cut, passed): (&Cut, &Seen),
    unsummed: usize,
) -> Option<(Dot, Seen)> {
    let is_edit =
        |(row, fate): &&(Row, Fate)| *fate == Fate::Counts && row.kind.has_amount() && !is_made(row);
    let mut edits = Vec::from_iter(rows.iter().filter(is_edit).map(|it| &it.0));
    if edits.len() <= if sealed.is_empty() { 2 * unsummed } else { unsummed } {
        return None;
    }
    if edits.len() <= MAX_SPARED_SHARES * unsummed && edits.iter().any(|row| may_be_of_a_flush(row, cut)) {
        return None;
    }
    edits.sort_by_key(|row| (row.dot, row.part));
    let (held_back, open): (Vec<&Row>, Vec<&Row>) = edits.iter().partition(|row| sealed.has(row.dot));
    let passed = without_own_removals(pile.cx, rows, &edits, (cut, passed));
    let open = Vec::from_iter(open.into_iter().map(|row| row.dot).filter(|dot| passed.has(*dot)));
    let (followers, max_spared) = (Followers::of(pile.cx, &edits, unsummed), MAX_SPARED_SHARES * unsummed);
    let mut enough = unsummed;
    while open.iter().filter(|dot| !followers.has(**dot, enough)).count() > max_spared {
        enough /= 2;
    }
    // A sealed decrease cannot be summed before the increases that it saw.
    let in_the_way =
        if held_back.len() > max_spared { seen_by(pile.cx, &held_back, &edits) } else { Seen::NONE };
    let new = Vec::from_iter(open.into_iter().filter(|it| followers.has(*it, enough) || in_the_way.has(*it)));
    if new.len() <= unsummed / 8 && !new.iter().any(|dot| in_the_way.has(*dot)) {
        return None;
    }
    let mut wider = Seen::from_iter(sealed.iter().chain(new.iter().copied()));
    let mut retirements = Vec::from_iter(wider.iter().filter_map(|dot| pile.cx.retired.retirement_of(dot)));
    retirements.sort_unstable();
    if let Some(&number) = retirements.iter().nth_back(MAX_ELDERS) {
        crossed!(MAX_ELDERS, true);
        wider.add(Dot { origin: Origin::RETIRED, number });
    }
    Some((new[0], wider))
}

/// Stops before each edit whose own removal covers its dot, as a repeat under a newer token does, or may yet be resent so.
/// That spares the edit by its id, and would take a sum's row at the same dot. An old removal is not resent, and
/// loses its binding once it waits for nothing.
fn without_own_removals(
    cx: Context,
    rows: &[(Row, Fate)],
    edits: &[&Row],
    (cut, passed): (&Cut, &Seen),
) -> Seen {
    let mut removals = BTreeMap::<EditId, Vec<&Row>>::new();
    for (row, _) in rows.iter().filter(|it| matches!(it.0.kind, Kind::Set | Kind::Remove)) {
        removals.entry(row.id).or_default().extend((!row.binding.is_empty()).then_some(row));
    }
    let is_at_risk = |edit: &&&Row| {
        let may_cover = |by: &&Row| {
            let covers = cx.covers(by.binding, &Row { id: EditId::NONE, ..***edit });
            let waits = by.binding.waits_beyond(passed);
            if is_old(by, passed, cut) { covers && waits } else { covers || waits }
        };
        removals.get(&edit.id).is_some_and(|it| it.iter().any(may_cover))
    };
    let at_risk = Vec::from_iter(edits.iter().filter(is_at_risk).map(|row| row.dot));
    let before_first = |last: Dot| {
        let first = at_risk.iter().find(|it| it.origin == last.origin);
        first.map_or(last, |it| last.min(Dot { number: it.number - 1, ..last }))
    };
    passed.iter().map(before_first).collect()
}

/// An outbox sends all its edits under the token of its last list, so a seal over its earlier ones would refuse the rest.
/// A writer's edit that is not yet old may be one of those. Its ageing brings another collection.
fn may_be_of_a_flush(row: &Row, cut: &Cut) -> bool {
    matches!(row.age, Age::DatedBy(_, millis) if millis >= cut.ids_before)
}

/// The last dot of each origin that the row's vector or spans cover.
fn last_seen<'a>(cx: Context<'a>, row: &Row<'a>) -> impl Iterator<Item = Dot> + use<'a> {
    let elders = cx.retired.stood_for(row.binding.retirements());
    row.binding.saw().filter(Dot::is_edit).chain(elders).chain(row.binding.spans().map(Span::last_dot))
}

/// A vector with all the `edits` that any of the rows has seen.
fn seen_by(cx: Context, rows: &[&Row], edits: &[&Row]) -> Seen {
    let names = BTreeSet::from_iter(rows.iter().flat_map(|row| row.binding.names()));
    let named = edits.iter().filter(|row| names.contains(&row.id)).map(|row| row.dot);
    rows.iter().flat_map(|row| last_seen(cx, row)).chain(named).collect()
}

/// For each origin, the last of its numbers that each of the item's newest edits follows, highest first.
struct Followers(BTreeMap<Origin, Vec<u64>>);

impl Followers {
    /// `edits` are in the order of their dots. It counts up to `most` followers.
    fn of(cx: Context, edits: &[&Row], most: usize) -> Self {
        let mut followed = BTreeMap::<Origin, Vec<u64>>::new();
        for run in edits.chunk_by(|a, b| a.dot.origin == b.dot.origin) {
            let mut had = Seen::NONE;
            for (at, row) in run.iter().enumerate() {
                let was_there = |dot: &Dot| row.binding.awaits().all(|it| it.origin != dot.origin);
                last_seen(cx, row).filter(was_there).for_each(|dot| _ = had.add(dot));
                had.add(Dot { number: row.dot.number - 1, ..row.dot });
                if run.len() - at <= most {
                    had.iter().for_each(|dot| followed.entry(dot.origin).or_default().push(dot.number));
                }
            }
        }
        followed.values_mut().for_each(|numbers| numbers.sort_unstable_by(|a, b| b.cmp(a)));
        Self(followed)
    }

    fn has(&self, dot: Dot, enough: usize) -> bool {
        let nth = |at: usize| self.0.get(&dot.origin)?.get(at).copied();
        enough == 0 || nth(enough - 1) >= Some(dot.number)
    }
}
