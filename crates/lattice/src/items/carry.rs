//! Carrying a decrease over a checkout that lacks the increase which it saw.
//!
//! A session may add at a replica that is cut off, and decrease at the majority. A checkout there would buy the decrease
//! alone, and the add would later show in full. So what such a decrease has not taken from the receipt is *carried*: it
//! gets a row of its own, which the checkout leaves. That counts like any decrease, once an increase that it saw has come.
//!
//! Only an entry of format 5 carries. The next checkout spends the row, or carries what is left of it.
//! An [erase](super::erased) carries just as a checkout does.

use std::collections::{BTreeMap, BTreeSet};

use super::binding::{Binding, NewBinding, Notes};
use super::count::{self, Effect, Fate};
use super::pile::{Judged, Pile};
use super::row::{Edit, Kind, Row, edit_of, unpack};
use super::{Items, MAX_BATCH};
use crate::spans::Spans;
use crate::{EditId, Point, Seen};

/// A carried row has its decrease's dot, and so a part that neither a batch nor a [sum](super::sum) has.
const FIRST_PART: u8 = 150;
const _: () = assert!(FIRST_PART as usize + MAX_BATCH < u8::MAX as usize);

#[inline]
pub(super) fn is_carried(row: &Row) -> bool {
    row.part >= FIRST_PART
}

impl Items {
    /// The items whose rows change if all that is agreed is bought now, each with its new rows.
    pub(super) fn carry(&self) -> Vec<(Vec<u8>, Vec<u8>)> {
        let mut changes = Vec::new();
        self.piles.visit(self.context(), None, |item, pile| {
            let decreases = pile.packed().filter(|it| it.is_decrease() && pile.cx.seen.agreed.has(it.dot));
            let may_change =
                |row: Row| !pile.cx.is_spent_alone(&row) && (is_carried(&row) || waits(pile, &row));
            if unpack(decreases).any(may_change) {
                changes.push((item.to_vec(), rows_after_checkout(item, pile)));
            }
        });
        changes
    }
}

/// Whether it may have seen an increase that is not agreed. The first copy of an edit that had no id may have seen any.
fn waits(pile: Pile, row: &Row) -> bool {
    let (agreed, is_repeat) =
        (&pile.cx.seen.agreed, |it: &Row| it.binding.notes().contains(Notes::REPEATS_A_NODES_ID));
    row.binding.waits_beyond(agreed)
        || is_repeat(row)
            && pile.rows_with(row.id).all(|it| is_repeat(&it) || !agreed.has(it.dot) || !it.is_copy_of(row))
}

/// Another copy of a carried decrease may go lower, or have seen more. So one that the checkout lacks gets a carried row too.
/// Every replica makes that by itself.
#[inline]
pub(super) fn remainder_of<'a, 'b>(
    item: &[u8],
    late: &Row<'a>,
    mut agreed: impl Iterator<Item = Row<'b>>,
) -> Option<Row<'a>> {
    let is_remainder = |it: &Row| {
        (it.id, it.part.checked_sub(FIRST_PART)) == (late.id, Some(late.part))
            && it.batch == late.body(item).max(1)
    };
    let Row { part, amount, batch, .. } = agreed.find(is_remainder)?;
    Some(Row { part, amount, batch, is_spent: false, ..*late })
}

/// What a waiting decrease has yet to take.
struct Remainder {
    amount: i64,
    /// The receipt had enough for it, but earlier waiting ones took that. So it takes their place among the adds that come.
    is_displaced: bool,
}

/// The others are served first, since they have seen nothing else. Then each waiting one takes what it finds at its place.
fn remainders(pile: Pile, agreed: &Judged) -> BTreeMap<Edit, Remainder> {
    let whole = |row: &Row| (edit_of(row), Remainder { amount: -row.amount, is_displaced: false });
    let mut left = BTreeMap::from_iter(waiting(pile, agreed).map(whole));
    let counted = pile.count(Point::Agreed);
    let counting = agreed.iter().filter(|(row, fate)| row.kind.has_amount() && *fate == Fate::Counts);
    let mut line = Vec::from_iter(counting.map(|(row, _)| Row { place: counted.place(row), ..*row }));
    line.sort_by_key(|row| (count::slot(row.place, row.amount), row.dot, row.part));
    let effects = Vec::from_iter(count::effects(line.iter()));
    let mut others_from = vec![Effect::default(); line.len() + 1];
    for (at, row) in line.iter().enumerate().rev() {
        let own = if left.contains_key(&edit_of(row)) { Effect::default() } else { effects[at] };
        others_from[at] = own.then(others_from[at + 1]);
    }
    let (mut all_before, mut others_before) = (Effect::default(), Effect::default());
    for ((row, own), after) in line.iter().zip(effects).zip(&others_from[1..]) {
        let found = |before: Effect| before.then(*after).give - before.then(own).then(*after).give;
        match left.get_mut(&edit_of(row)) {
            Some(left) => {
                left.is_displaced = found(others_before) == left.amount && found(all_before) < left.amount;
                left.amount -= found(all_before);
            }
            None => others_before = others_before.then(own),
        }
        all_before = all_before.then(own);
    }
    left
}

fn waiting<'a>(pile: Pile, agreed: &'a Judged) -> impl Iterator<Item = &'a Row<'a>> {
    let standing = agreed.iter().filter(|(row, fate)| row.kind == Kind::Decrease && *fate != Fate::Spent);
    standing.map(|it| &it.0).filter(move |row| waits(pile, row))
}

/// What some decreases have seen, and the checkout lacks.
#[derive(Default)]
struct Expected {
    saw: Seen,
    spans: Spans,
    names: BTreeSet<EditId>,
    awaits: Seen,
}

impl Expected {
    fn by<'a>(pile: Pile, decreases: impl Iterator<Item = &'a Row<'a>>) -> Self {
        let (agreed, mut all, mut spans) = (&pile.cx.seen.agreed, Self::default(), Vec::new());
        for Row { binding, .. } in decreases {
            all.saw.join(&binding.saw().filter(|dot| !agreed.has(*dot)).collect());
            all.awaits.join(&binding.awaits().filter(|dot| !agreed.has(*dot)).collect());
            spans.extend(binding.spans().filter(|span| !agreed.has(span.last_dot())));
            all.names.extend(binding.names());
        }
        all.spans.extend(spans);
        all.names.retain(|id| *id > EditId::SUM && !pile.rows_with(*id).any(|row| agreed.has(row.dot)));
        all
    }

    fn beside(&self, own: Binding) -> NewBinding {
        let saw = Seen::from_iter(own.saw().chain(self.saw.iter()));
        let awaits = Seen::from_iter(own.awaits().chain(self.awaits.iter()));
        let (mut spans, own_names) = (self.spans.clone(), BTreeSet::from_iter(own.names()));
        spans.extend(own.spans());
        let names = own.names().chain(self.names.difference(&own_names).copied());
        own.with_all((saw.iter(), spans.iter()), names, awaits.iter(), own.order(), own.notes())
    }
}

/// Each displaced decrease expects what the first few do that have taken from the receipt, and those that have taken its
/// share. If each expected what all do, the rows would grow with the square of their number.
fn expected_by_displaced(
    pile: Pile,
    agreed: &Judged,
    left: &BTreeMap<Edit, Remainder>,
) -> BTreeMap<Edit, Expected> {
    const FIRST_TAKERS: usize = 16;
    let taken = |row: &Row| -row.amount - left[&edit_of(row)].amount;
    let mut copies = Vec::from_iter(waiting(pile, agreed).filter(|row| taken(row) > 0));
    copies.sort_by_key(|row| (edit_of(row), row.place, row.dot));
    let mut takers = Vec::from_iter(copies.chunk_by(|a, b| edit_of(a) == edit_of(b)));
    takers.sort_by_key(|it| (it[0].place, it[0].dot));
    let (mut next, mut spare) = (0, 0);
    let displaced = left.iter().filter(|(_, left)| left.is_displaced).map(|(edit, left)| {
        let first = next - usize::from(spare > 0);
        spare -= left.amount;
        while let Some(taker) = takers.get(next).filter(|_| spare < 0) {
            (next, spare) = (next + 1, spare + taken(taker[0]));
        }
        let others = takers.iter().take(FIRST_TAKERS).chain(&takers[first..next]);
        (*edit, Expected::by(pile, others.flat_map(|it| it.iter().copied())))
    });
    displaced.collect()
}

fn rows_after_checkout(item: &[u8], pile: Pile) -> Vec<u8> {
    let mut agreed = Judged::new();
    pile.judge_agreed(&mut agreed);
    let (left, mut rows) = (remainders(pile, &agreed), Vec::new());
    let expected = expected_by_displaced(pile, &agreed, &left);
    // A displaced decrease has only the others' sight. They stay, with nothing to take, to hold those adds down or doubt them.
    let may_rely_on_others = waiting(pile, &agreed).any(|row| {
        let left = &left[&edit_of(row)];
        left.is_displaced || left.amount > 0 && is_carried(row)
    });
    let left_of = |row: &Row| left.get(&edit_of(row)).filter(|it| it.amount > 0 || may_rely_on_others);
    let bindings =
        Vec::from_iter(agreed.iter().map(|(row, _)| Some(expected.get(&edit_of(row))?.beside(row.binding))));
    for (&(row, fate), binding) in agreed.iter().zip(&bindings) {
        rows.extend((!is_carried(&row)).then_some(row));
        if let Some(left) = left_of(&row).filter(|_| fate != Fate::Spent) {
            let part = if is_carried(&row) { row.part } else { FIRST_PART + row.part };
            let binding = binding.as_ref().map_or(row.binding, NewBinding::get);
            // A repeat must still be known by its body, once this is the edit's only row.
            rows.push(Row { part, amount: -left.amount, batch: row.body(item).max(1), binding, ..row });
        }
    }
    let carried =
        BTreeMap::from_iter(rows.iter().copied().filter(is_carried).map(|it| ((it.id, it.part), it)));
    for late in unpack(pile.beyond(&pile.cx.seen.agreed)).filter(|it| !is_carried(it)) {
        rows.push(late);
        rows.extend(
            (late.kind == Kind::Decrease)
                .then(|| {
                    remainder_of(
                        item,
                        &late,
                        carried.range((late.id, 0)..=(late.id, u8::MAX)).map(|it| *it.1),
                    )
                })
                .flatten(),
        );
    }
    rows.sort_by_key(|row| (row.dot, row.part));
    let mut bytes = Vec::new();
    rows.iter().for_each(|row| row.write(&mut bytes, pile.cx.seen.origins()));
    bytes
}
