//! Items that nobody can count, since an edit has come after a collection dropped what it would have to be held against.
//!
//! Only a disk that was old, emptied, copied or given up brings such an edit. It may be another copy of one whose id is
//! [forgotten](super::forgotten), or have seen a part of a [sum](super::sum). Its row is kept, with a [note](Notes) that
//! every replica makes alike. The item is then [in doubt](super::doubt) until it is set or removed. No note changes a count.
//!
//! A counter has no such edits. An addition of 0 ends its dispute, and lets the suspect rows count.

use std::collections::BTreeMap;

use super::bind::Terms;
use super::binding::{NewBinding, Notes, Order};
use super::count::{Context, Fate};
use super::forgotten::{Forgotten, Memory, stands_for};
use super::pile::{Counted, Pile};
use super::row::{Age, Kind, Row};
use super::sum::Sum;
use super::{Items, Part, novelty};
use crate::bounds::crossed;
use crate::{EditId, Point, Seen, Span};

/// Each item with suspect rows. With it, whether it was disputed, and what `merged` was then.
#[derive(Clone, Debug, Default)]
pub(super) struct Disputes(BTreeMap<Vec<u8>, Option<(bool, Seen)>>);

impl Disputes {
    pub fn note(&mut self, item: &[u8]) {
        self.0.insert(item.into(), None);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn judge_anew(&mut self) {
        self.0.values_mut().for_each(|it| *it = None);
    }

    /// The first item that matters and is disputed in `merged`.
    pub fn first(&mut self, items: &Items, matters: impl Fn(&[u8]) -> bool) -> Option<&[u8]> {
        self.0.retain(|item, judged| {
            if judged.as_ref().is_none_or(|(_, merged)| *merged != items.seen.merged) {
                let pile = items.piles.get(items.context(), item);
                let judge = || (is_disputed(pile, Point::Merged), items.seen.merged.clone());
                *judged = pile.rows().any(|row| is_suspect(&row)).then(judge);
            }
            judged.is_some()
        });
        let disputed = self.0.iter().filter(|(_, judged)| matches!(judged, Some((true, _))));
        disputed.map(|(item, _)| &item[..]).find(|item| matters(item))
    }

    pub fn is_any_agreed(&self, items: &Items) -> bool {
        self.0.keys().any(|item| is_disputed(items.piles.get(items.context(), item), Point::Agreed))
    }
}

impl Terms<'_> {
    /// What only the replica that takes the edit can know.
    pub fn notes(&self) -> Notes {
        let submission = self.submission;
        let is_repeat = matches!(self.age, Age::DatedByANode(_)) && !submission.request.is_first_copy;
        let is_vetted = submission.token.is_extended()
            && submission.is_old(self.age)
            && !submission.is_unverified
            && submission.request.answered.is_none();
        Notes::REPEATS_A_NODES_ID.when(is_repeat) | Notes::OLD_ID_WAS_NEW.when(is_vetted)
    }
}

impl Items {
    /// The binding of an edit that ends a counter's dispute, if this is one.
    pub(super) fn consent(&self, Part { item, kind, amount, .. }: &Part) -> Option<NewBinding> {
        let ends_dispute = (*kind, *amount) == (Kind::Count, 0)
            && self.may_be_in_doubt()
            && is_disputed(self.piles.get(self.context(), item), Point::Merged);
        let saw = self.seen(Point::Merged).iter();
        ends_dispute.then(|| NewBinding::new(saw, [].into_iter(), [].into_iter(), Order::default()))
    }
}

#[inline]
pub(super) fn is_suspect(row: &Row) -> bool {
    row.binding.notes().intersects(Notes::SUSPICIONS)
}

/// What a collection has left of an item, as a row that is not agreed finds it.
pub(super) struct Remains<'a> {
    pub cx: Context<'a>,
    pub forgotten: &'a Forgotten,
    /// See [`Settled::everywhere`](super::settled::Settled::everywhere). Any other edit's id is known exactly.
    pub everywhere: &'a Seen,
    pub sum: Option<Sum<'a>>,
}

impl Remains<'_> {
    /// Whether the row is spent, and its notes. `copies` gives the agreed rows with its id.
    #[inline]
    pub fn judge<'r, I: Iterator<Item = Row<'r>>>(&self, row: &Row, copies: impl Fn() -> I) -> (bool, Notes) {
        let notes = row.binding.notes() - Notes::SUSPICIONS;
        let memory = self.forgotten.recall(row.id, row.age);
        let is_alone =
            || !copies().any(|it| stands_for(&it, row) && !it.binding.notes().contains(Notes::MAY_REPEAT));
        let has_mark = || self.forgotten.has_mark(row.id, row.age);
        let is_spent =
            (memory == Memory::Taken || notes.contains(Notes::FOLLOWS_A_COPY) && has_mark()) && is_alone();
        if !row.is_listed || notes.contains(Notes::IMPORTED) {
            return (is_spent, notes);
        }
        let is_new = || {
            let is_new = novelty::is_proven(self.cx, row, self.everywhere);
            crossed!(MARK_BITS, is_new && has_mark());
            is_new
        };
        let may_repeat = memory != Memory::New
            && row.kind.can_stand()
            && !is_spent
            && self.forgotten.may_have_had(row)
            && !is_new();
        let may_cut = self.sum.is_some_and(|sum| may_cut_into(self.cx, sum, row));
        (is_spent, notes | Notes::MAY_REPEAT.when(may_repeat) | Notes::MAY_CUT_INTO_SUM.when(may_cut))
    }
}

/// Never so for a row whose replica had the sum's seal, as every sound one has.
fn may_cut_into(cx: Context, sum: Sum, row: &Row) -> bool {
    let fits = || row.binding.notes().contains(Notes::FITS_A_SEAL) && row.place >= sum.last_place();
    let takes = matches!(row.kind, Kind::Set | Kind::Remove) || row.amount < 0 && !fits();
    takes && !sum.is_covered_by(cx, row) || row.kind.is_increase() && sum.awaits(row.dot)
}

pub(super) fn is_disputed(pile: Pile, point: Point) -> bool {
    may_count_twice(pile, point) || is_sum_cut(pile, point)
}

pub(super) fn may_count_twice(pile: Pile, point: Point) -> bool {
    let (seen, counted) = (pile.cx.seen.at(point), pile.count(point));
    let may_repeat = |row: &Row| row.binding.notes().contains(Notes::MAY_REPEAT);
    let has_sure_copy = |row: &Row| {
        pile.rows_with(row.id).any(|it| seen.has(it.dot) && it.is_copy_of(row) && !may_repeat(&it))
    };
    let rows = || pile.rows().filter(|row| seen.has(row.dot));
    let consents =
        Vec::from_iter(rows().filter(|row| row.kind == Kind::Count && row.binding.saw().next().is_some()));
    let has_consent = |row: &Row| consents.iter().any(|it| pile.cx.covers(it.binding, row));
    rows().any(|row| {
        may_repeat(&row) && counted.fate(&row) == Fate::Counts && !has_sure_copy(&row) && !has_consent(&row)
    })
}

pub(super) fn is_sum_cut(pile: Pile, point: Point) -> bool {
    let Some(sum) = Sum::of(pile) else { return false };
    let (rows, counted) =
        (|| pile.rows().filter(|row| pile.cx.seen.at(point).has(row.dot)), pile.count(point));
    let takes_all =
        |row: Row| matches!(row.kind, Kind::Set | Kind::Remove) && sum.is_covered_by(pile.cx, &row);
    if sum.is_bought(pile.cx) || rows().any(takes_all) {
        return false;
    }
    let is_late_copy =
        |row: &Row| row.is_spent && !sum.has(row.dot) || row.binding.notes().contains(Notes::MAY_REPEAT);
    let mut late_copies =
        Vec::from_iter(rows().filter(|row| row.kind.is_increase() && is_late_copy(row)).map(|row| row.dot));
    late_copies.sort_unstable();
    let by_origin = late_copies.chunk_by(|a, b| a.origin == b.origin);
    let late_copies =
        by_origin.map(|dots| Span { last: dots[dots.len() - 1].number, ..Span::of(dots[0]) }).collect();
    let has_decrease = rows().any(|row| row.kind == Kind::Decrease && counted.fate(&row) != Fate::Spent);
    let trial = Trial {
        pile,
        counted: &counted,
        sum,
        late_copies,
        is_divisible: sum.has_only_adds() && !has_decrease,
    };
    rows().any(|row| row.binding.notes().contains(Notes::MAY_CUT_INTO_SUM) && !trial.counts_rightly(&row))
}

/// Holds rows against a sum that none has taken as a whole.
struct Trial<'c, 'a> {
    pile: Pile<'a>,
    counted: &'c Counted<'a>,
    sum: Sum<'a>,
    /// These may have other copies of summed increases.
    late_copies: Vec<Span>,
    /// A removal may take some of its subtotals, and leave the others.
    is_divisible: bool,
}

impl Trial<'_, '_> {
    fn counts_rightly(&self, row: &Row) -> bool {
        let Self { pile, counted, sum, .. } = *self;
        let reach = |span: &Span| pile.cx.reach(row.binding, span.origin);
        let has_seen_some = |span: &Span| {
            let overlaps =
                |it: Span| it.origin == span.origin && it.after < span.last && span.after < it.last;
            reach(span) > span.after || row.binding.spans().flat_map(Span::with_shadows).any(overlaps)
        };
        let may_know_by_id = self.late_copies.iter().any(has_seen_some)
            || row.binding.names().any(|id| {
                id == EditId::SUM
                    || pile.rows_with(id).all(|it| it.is_spent || id != row.id && is_suspect(&it))
            });
        let is_apart = || !may_know_by_id && !sum.blocks().any(|it| has_seen_some(&it));
        let is_spent = counted.fate(row) == Fate::Spent;
        match row.kind {
            kind if kind.is_increase() && !is_spent && (kind == Kind::Add || sum.awaits(row.dot)) => false,
            Kind::Set | Kind::Remove if self.is_divisible => {
                !may_know_by_id && sum.blocks().all(|it| reach(&it) >= it.last || !has_seen_some(&it))
            }
            Kind::Set | Kind::Remove => is_apart(),
            // A retirement may have shortened the seal since this replica noted the row.
            _ => is_spent || sum.is_covered_by(pile.cx, row) || is_apart(),
        }
    }
}
