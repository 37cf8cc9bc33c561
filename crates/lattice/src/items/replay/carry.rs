//! Carrying a decrease over a checkout that lacks the increase which it saw.
//!
//! A session may add at a replica that is cut off, and decrease at the majority. A checkout there would buy the decrease
//! alone, and the add would later show in full. So what such a decrease has not taken from the receipt is *carried*: it
//! gets a row of its own, which the checkout leaves. That counts like any decrease, once an increase that it saw has come.
//!
//! Only an entry of format 5 carries. The next checkout spends the row, or carries what is left of it.
//! An [erase](crate::items::erased) carries just as a checkout does.

use std::collections::{BTreeMap, BTreeSet};

use super::loans::Loans;
use crate::bounds::MAX_PAST_ROUNDS;
use crate::items::MAX_BATCH;
use crate::items::binding::NewBinding;
use crate::items::carry::waits;
use crate::items::count::{Effect, Fate};
use crate::items::pile::{Judged, Pile};
use crate::items::row::{Edit, Kind, Row, edit_of, unpack};
use crate::items::sum::Role;
use crate::{Point, Seen};

/// A carried row has its decrease's dot, and so a part that neither a batch nor a [sum](crate::items::sum) has.
const FIRST_PART: u8 = 150;
const _: () = assert!(Role::UsedSet as usize + MAX_PAST_ROUNDS < FIRST_PART as usize);
const _: () = assert!(FIRST_PART as usize + MAX_BATCH < u8::MAX as usize);

#[inline]
pub(in crate::items) fn is_remainder(row: &Row) -> bool {
    row.part >= FIRST_PART
}

/// Another copy of a carried decrease may go lower, or have seen more. So one that the checkout lacks gets a carried row too.
/// Every replica makes that by itself.
#[inline]
pub(in crate::items) fn remainder_of<'a, 'b>(
    item: &[u8],
    late: &Row<'a>,
    mut agreed: impl Iterator<Item = Row<'b>>,
) -> Option<Row<'a>> {
    let is_its_remainder = |it: &Row| {
        (it.id, it.part.checked_sub(FIRST_PART)) == (late.id, Some(late.part))
            && it.batch == late.body(item).max(1)
    };
    let Row { part, amount, batch, .. } = agreed.find(is_its_remainder)?;
    Some(Row { part, amount, batch, is_spent: false, is_of_flow: false, ..*late })
}

/// What a waiting decrease has yet to take.
struct Remainder {
    amount: i64,
    /// The receipt had enough for it, but earlier waiting ones took that. So it takes their place among the adds that come.
    is_displaced: bool,
}

impl Remainder {
    /// Whether that decrease has taken from the receipt.
    fn is_less_than(&self, decrease: &Row) -> bool {
        self.amount < -decrease.amount
    }
}

/// The others are served first, since they have seen nothing else. Then each waiting one takes what it finds at its place.
fn remainders(pile: Pile, agreed: &Judged) -> BTreeMap<Edit, Remainder> {
    let whole = |row: &Row| (edit_of(row), Remainder { amount: -row.amount, is_displaced: false });
    let mut left = BTreeMap::from_iter(waiting(pile, agreed).map(whole));
    let counted = pile.count(Point::Agreed);
    let counting = agreed.iter().filter(|(row, fate)| row.kind.has_amount() && *fate == Fate::Counts);
    let mut line = Vec::from_iter(counting.map(|(row, _)| Row { place: counted.place(row), ..*row }));
    line.sort_by_key(|row| (super::slot(row.place, row.amount), row.dot, row.part));
    let effects = Vec::from_iter(super::effects(line.iter()));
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
    let standing = standing.map(|it| &it.0);
    let open = Loans::of(standing.clone().copied().filter(|row| is_remainder(row) && waits(pile, row))).lent;
    standing.filter(move |row| waits(pile, row) || !Loans::of([**row]).borrowed.is_disjoint(&open))
}

/// The [loan](super::loans) of one checkout.
struct NewLoan {
    number: u64,
    /// The earlier loans by which its lenders may have counted.
    inherited: BTreeSet<u64>,
    /// What its lenders wait for. Its borrowers must be kept as long.
    awaits: Seen,
}

impl NewLoan {
    /// None if no decrease is displaced.
    fn of(pile: Pile, agreed: &Judged, left: &BTreeMap<Edit, Remainder>) -> Option<Self> {
        let lenders = || waiting(pile, agreed).filter(|row| left[&edit_of(row)].is_less_than(row)).copied();
        let awaits = lenders().flat_map(|row| row.binding.awaits());
        left.values().any(|it| it.is_displaced).then(|| Self {
            number: Loans::of(waiting(pile, agreed).copied()).unused_number(),
            inherited: Loans::of(lenders()).borrowed,
            awaits: awaits.filter(|dot| !pile.cx.seen.agreed.has(*dot)).collect(),
        })
    }

    fn bind(&self, row: &Row, left: &Remainder) -> NewBinding {
        let (mut loans, mut awaits) = (Loans::of([*row]), Seen::from_iter(row.binding.awaits()));
        loans.lent.extend(left.is_less_than(row).then_some(self.number));
        if left.is_displaced {
            loans.borrowed.extend(self.inherited.iter().chain([&self.number]));
            awaits.join(&self.awaits);
        }
        row.binding.with_loans(awaits.iter(), &loans.encode())
    }
}

pub(in crate::items) fn rows_after_checkout(item: &[u8], pile: Pile, agreed: &Judged) -> Vec<u8> {
    let (left, mut rows) = (remainders(pile, agreed), Vec::new());
    let loan = NewLoan::of(pile, agreed, &left);
    // A displaced decrease borrows the others' sight. They stay, with nothing to take, also to hold those adds down or doubt them.
    let may_rely_on_others = waiting(pile, agreed).any(|row| {
        let left = &left[&edit_of(row)];
        left.is_displaced || left.amount > 0 && is_remainder(row)
    });
    let left_of = |row: &Row| left.get(&edit_of(row)).filter(|it| it.amount > 0 || may_rely_on_others);
    let bindings =
        Vec::from_iter(agreed.iter().map(|(row, _)| Some(loan.as_ref()?.bind(row, left_of(row)?))));
    for (&(row, fate), binding) in agreed.iter().zip(&bindings) {
        rows.extend((!is_remainder(&row)).then_some(row));
        if let Some(left) = left_of(&row).filter(|_| fate != Fate::Spent) {
            let part = if is_remainder(&row) { row.part } else { FIRST_PART + row.part };
            let binding = binding.as_ref().map_or(row.binding, NewBinding::get);
            // A repeat must still be known by its body, once this is the edit's only row.
            rows.push(Row {
                part,
                amount: -left.amount,
                batch: row.body(item).max(1),
                binding,
                is_of_flow: false,
                ..row
            });
        }
    }
    let carried =
        BTreeMap::from_iter(rows.iter().copied().filter(is_remainder).map(|it| ((it.id, it.part), it)));
    for late in unpack(pile.beyond(&pile.cx.seen.agreed)).filter(|it| !is_remainder(it)) {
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
