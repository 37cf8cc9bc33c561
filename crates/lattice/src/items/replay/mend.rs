//! Mending the batches that a build of format 4 has stored with their parts out of [order](super::order).
//!
//! Such a copy has a change by 0 behind an increase, or a decrease above a later add. What it comes to depends on whether
//! any other row holds one down, and in a long pile on the order in which they came. So replicas could differ in it.
//!
//! No such copy is made any more, but old nodes count them as they are. So they change only in an entry that says so,
//! as every entry of format 5 does. It mends those that are agreed, before its operations run.

use super::order::{self, are_parts_in_order};
use crate::items::Items;
use crate::items::row::{Kind, Row};

impl Items {
    /// It may also say so of copies that have since been collected.
    pub fn needs_mending(&self) -> bool {
        self.needs_mending
    }

    /// Says whether any row has changed.
    pub fn mend(&mut self, turn: u64) -> bool {
        (self.turn, self.is_in_format_6, self.is_in_format_7) = (turn.try_into().ok(), false, false);
        if !self.needs_mending {
            return false;
        }
        let (cx, mut mended, mut is_any_left) = (self.context(), Vec::new(), false);
        self.piles.visit(cx, None, |item, pile| {
            if are_parts_in_order(pile.rows()) {
                return;
            }
            let (mut rows, mut has_changed) = (Vec::from_iter(pile.rows()), false);
            for copy in rows.chunk_by_mut(|a, b| a.dot == b.dot).filter(|it| !are_parts_in_order(it.iter())) {
                if cx.seen.agreed.has(copy[0].dot) {
                    put_in_order(copy);
                    has_changed = true;
                } else {
                    is_any_left = true;
                }
            }
            if has_changed {
                let mut bytes = Vec::new();
                rows.iter().for_each(|row| row.write(&mut bytes, cx.seen.origins()));
                mended.push((item.to_vec(), bytes));
            }
        });
        self.needs_mending = is_any_left;
        let has_changed = !mended.is_empty();
        self.rewrite_agreed(turn, mended);
        has_changed
    }
}

/// Makes the rows of one copy mean what they would if it were accepted today.
fn put_in_order(copy: &mut [Row]) {
    let mut has_increase = false;
    for row in copy.iter_mut() {
        has_increase |= row.kind.is_increase();
        row.is_spent |= has_increase && row.kind == Kind::Decrease && row.amount == 0;
    }
    order::settle(copy.iter_mut().filter(|row| !row.is_spent && row.batch != 0));
}
