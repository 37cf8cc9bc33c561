//! Taking the edits of a copy from another history: a folder that was set aside, or another cluster's.
//!
//! Origins are random, so a dot names one edit in every history, and rows keep theirs. Turns and retirements are counted,
//! so they mean nothing elsewhere. The delta therefore has no agreed part, and its bindings spell out what was retired.

use std::collections::BTreeSet;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::binding::NewBinding;
use super::count::Fate;
use super::erased::is_mask;
use super::pile::Pile;
use super::row::{Age, Row};
use super::{Items, MAX_BATCH, sum};
use crate::points::Points;
use crate::wire::Put;
use crate::{Dot, EditId, Lacked, MAX_AMOUNT, Point, Seen};

impl Items {
    /// See [`Object::lacked_of`](crate::Object::lacked_of). An item `is_claimed` if only the other history has its claim.
    pub fn lacked_of(&self, other: &Self, retired: &Seen, is_claimed: impl Fn(&[u8]) -> bool) -> Lacked {
        let known: Seen = self.seen.merged.iter().chain(retired.iter()).filter(Dot::is_edit).collect();
        let is_new = |dot: Dot| !known.has(dot) && !known.has(Dot { origin: dot.origin.original(), ..dot });
        let mut span = Points::default();
        other.seen.merged.iter().filter(|it| it.is_edit() && is_new(*it)).for_each(|dot| _ = span.see(dot));
        // A sum does not say which edits are in it, so one that this object has would count twice.
        let takes_sums = known.is_empty()
            || other.seen.merged.retirements() == 0 && known.meet(&other.seen.merged).is_empty();

        let (mut delta, mut edits) = (Vec::new(), BTreeSet::new());
        span.write(&mut delta);
        other.piles.visit(other.context(), None, |item, pile| {
            if is_mask(item) {
                return;
            }
            let (mut bytes, sum_id) = (Vec::new(), id_of_sum(item, &pile));
            let rows = portable_rows(&pile, is_claimed(item), takes_sums.then_some(sum_id));
            for row in rows.into_iter().filter(|row| is_new(row.dot)) {
                let binding = self.rebind(other, &row, sum_id);
                let age = if row.age == Age::Old { Age::Dated(0) } else { row.age };
                Row { binding: binding.get(), age, is_spent: false, ..row }.write(&mut bytes, span.origins());
                edits.insert(row.dot);
            }
            if !bytes.is_empty() {
                delta.put_sized(item);
                delta.put_sized(&bytes);
            }
        });
        if edits.is_empty() {
            delta.clear();
        }
        Lacked { delta, edits: edits.len() as u64 }
    }

    /// The items that show here by edits which `other` has had, and no longer show there.
    pub fn gone_from(&self, other: &Self) -> Vec<Vec<u8>> {
        let mut gone = Vec::new();
        self.piles.visit(self.context(), None, |item, pile| {
            if pile.quantity(Point::Merged) > 0 && other.quantity(item, Point::Merged) == 0 {
                let counted = pile.count(Point::Merged);
                let was_there = |row: Row| row.kind.is_increase() && other.seen.merged.has(row.dot);
                if pile.rows().any(|row| was_there(row) && counted.fate(&row) == Fate::Counts) {
                    gone.push(item.to_vec());
                }
            }
        });
        gone
    }

    fn rebind(&self, other: &Self, row: &Row, sum_id: EditId) -> NewBinding {
        let named = row.binding.retirements();
        // A retirement that `other` never took came in a token, from this history if it has one of that number.
        let is_ours = named > other.seen.agreed.retirements() && named <= self.seen.agreed.retirements();
        let dots = row.binding.saw().filter(|dot| dot.is_edit() || is_ours);
        let saw: Seen = dots.chain(other.retired.stood_for(named)).collect();
        let names = row.binding.names().map(|id| if id == EditId::SUM { sum_id } else { id });
        row.binding.with(saw.iter(), names, row.binding.awaits().filter(Dot::is_edit), row.binding.order())
    }
}

fn id_of_sum(item: &[u8], pile: &Pile) -> EditId {
    let seed = pile.rows().find(sum::is_subtotal).map_or(0, |row| row.dot.origin.0 ^ row.dot.number);
    EditId(xxh3_64_with_seed(item, seed).max(EditId::SUM.0 + 1))
}

/// The rows that may go to another history. With a `sum_id`, a sum goes as one edit of that id.
///
/// Checkouts and claims stay behind. So the edits that they took must stay too, or those could be won again.
fn portable_rows<'a>(pile: &Pile<'a>, is_claimed: bool, mut sum_id: Option<EditId>) -> Vec<Row<'a>> {
    let is_taken = |row: &Row| {
        row.kind.can_stand()
            && (pile.cx.is_spent_alone(row) || is_claimed && pile.cx.seen.agreed.has(row.dot))
    };
    let taken: BTreeSet<_> = pile.rows().filter(is_taken).map(|row| (row.id, row.part)).collect();
    let counted = pile.count(Point::Merged);
    let is_in_sum = |row: &Row| sum::is_subtotal(row) && !is_taken(row) && counted.fate(row) == Fate::Counts;
    let mut rows = Vec::new();
    for row in pile.rows() {
        if row.id > EditId::SUM && !taken.contains(&(row.id, row.part)) {
            rows.push(row);
        } else if is_in_sum(&row)
            && let Some(id) = sum_id.take()
        {
            let mut left = pile.rows().filter(is_in_sum).fold(0i64, |sum, it| sum.saturating_add(it.amount));
            let place = pile.rows().filter(is_in_sum).map(|it| it.place).min().unwrap_or_default();
            let is_free = |part: &u8| !pile.rows().any(|it| (it.dot, it.part) == (row.dot, *part));
            for part in (0..MAX_BATCH as u8).filter(is_free) {
                let amount = left.clamp(-MAX_AMOUNT, MAX_AMOUNT);
                rows.push(Row { id, part, place, amount, ..row });
                left -= amount;
                if left == 0 {
                    break;
                }
            }
        }
    }
    rows.sort_by_key(|row| (row.dot, row.part));
    rows
}
