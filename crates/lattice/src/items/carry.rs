//! Carrying a decrease over a checkout that lacks the increase which it saw.
//!
//! A session may add at a replica that is cut off, and decrease at the majority. A checkout there would buy the decrease
//! alone, and the add would later show in full. So what such a decrease has not taken from the receipt is *carried*: it
//! gets a row of its own, which the checkout leaves. That counts like any decrease, once an increase that it saw has come.
//!
//! Only an entry of format 5 carries. The next checkout spends the row, or carries what is left of it.

use std::collections::BTreeMap;

use super::count::{self, Fate};
use super::erased::is_mask;
use super::pile::{Judged, Pile};
use super::row::{Edit, Kind, Row, edit_of, unpack};
use super::{Items, MAX_BATCH};
use crate::Point;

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
            if !is_mask(item) && unpack(decreases).any(may_change) {
                changes.push((item.to_vec(), rows_after_checkout(item, pile)));
            }
        });
        changes
    }
}

/// Whether it may have seen an increase that is not agreed.
fn waits(pile: Pile, row: &Row) -> bool {
    row.binding.waits_beyond(&pile.cx.seen.agreed)
}

/// How much each waiting decrease has yet to take. The others are served first, since they have seen nothing else.
fn remainders(pile: Pile, agreed: &Judged) -> BTreeMap<Edit, i64> {
    let standing = agreed.iter().filter(|(row, fate)| row.kind == Kind::Decrease && *fate != Fate::Spent);
    let mut left = BTreeMap::from_iter(
        standing.filter(|it| waits(pile, &it.0)).map(|it| (edit_of(&it.0), -it.0.amount)),
    );
    let counted = pile.count(Point::Agreed);
    let counting = agreed.iter().filter(|(row, fate)| row.kind.has_amount() && *fate == Fate::Counts);
    let mut line = Vec::from_iter(counting.map(|(row, _)| Row { place: counted.place(row), ..*row }));
    line.sort_by_key(|row| (count::slot(row.place, row.amount), row.dot, row.part));
    // Each that is taken out of the replay gives back what it had found to take.
    let others = line.iter().filter(|row| !left.contains_key(&edit_of(row)));
    let mut taken = count::replay(others).give - counted.effect().give;
    for row in &line {
        if let Some(left) = left.get_mut(&edit_of(row)) {
            let share = taken.min(*left);
            (*left, taken) = (*left - share, taken - share);
        }
    }
    left
}

fn rows_after_checkout(item: &[u8], pile: Pile) -> Vec<u8> {
    let mut agreed = Judged::new();
    pile.judge_agreed(&mut agreed);
    let (left, mut rows) = (remainders(pile, &agreed), Vec::new());
    for &(row, fate) in &agreed {
        rows.extend((!is_carried(&row)).then_some(row));
        if let Some(left @ 1..) = left.get(&edit_of(&row)).filter(|_| fate != Fate::Spent) {
            let part = if is_carried(&row) { row.part } else { FIRST_PART + row.part };
            // A repeat must still be known by its body, once this is the edit's only row.
            rows.push(Row { part, amount: -left, batch: row.body(item).max(1), ..row });
        }
    }
    rows.extend(unpack(pile.beyond(&pile.cx.seen.agreed)));
    rows.sort_by_key(|row| (row.dot, row.part));
    let mut bytes = Vec::new();
    rows.iter().for_each(|row| row.write(&mut bytes, pile.cx.seen.origins()));
    bytes
}
