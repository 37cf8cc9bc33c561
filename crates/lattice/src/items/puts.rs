//! Which of a field's standing puts shows, and what the *hidden* ones cost.
//!
//! Puts stand side by side if neither has seen the other. All copies of a put must then fare alike, or a repeat at another
//! replica would change the field. So from format 7 on a put has a [`Rank`], which depends on nothing but its request.
//!
//! A hidden put shows again if the others are removed by someone who has not seen it. So it is kept until a removal has seen it.

use std::cmp::Reverse;

use super::Items;
use super::pile::{Counted, Pile};
use super::piles::weight_of_fields;
use super::row::{Kind, Row};
use super::work::{ROW_COUNTED, ROW_READ};
use crate::{EditRequest, Point};

/// The first bytes of an id, which have its time and any counter. A writer's number is below every id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank(pub [u8; 12]);

impl Rank {
    /// Of every other row. Puts from before format 7 go by their places, below those that have a rank.
    pub const NONE: Self = Self([0; 12]);

    pub fn of(request: &EditRequest) -> Self {
        let first_bits = request.id.map_or(request.number.into(), |id| u128::from_be_bytes(id.0) >> 32);
        Self(*first_bits.max(1).to_be_bytes().last_chunk().expect("it has 16 bytes"))
    }
}

/// Of puts that count, leaves those that show, in the order of their fields.
pub(super) fn keep_shown(puts: &mut Vec<Row>) {
    let place = |put: &Row| if put.rank == Rank::NONE { put.place } else { 0 };
    puts.sort_unstable_by_key(|put| (put.field, Reverse((put.rank, place(put), put.id, put.dot))));
    puts.dedup_by_key(|put| put.field);
}

/// Whether one of these new rows is a put whose text would not show. `tried` has them and the pile's.
pub(super) fn is_any_hidden(pile: Pile, tried: &Counted, rows: &[Row]) -> bool {
    // A put without a rank is placed above all that its replica has.
    let is_on_top = |put: &Row| {
        let top = pile.long.map(|long| long.tally(Point::Merged).top_rank);
        pile.summary.field_bytes == 0 || top.is_some_and(|top| top < put.rank || top == Rank::NONE)
    };
    let mut puts = rows.iter().filter(|row| row.kind == Kind::Put && !is_on_top(row)).peekable();
    if puts.peek().is_none() {
        return false;
    }
    pile.cx.work.add(pile.summary.puts * ROW_READ);
    let shown = tried.fields();
    puts.any(|put| !shown.iter().any(|it| (it.field, it.text) == (put.field, put.text)))
}

/// What the item's hidden puts count for in the [weight](super::piles::Size::weight).
pub(super) fn hidden_weight(item: &[u8], counted: &Counted) -> usize {
    let (all, shown) = (counted.summary(), counted.fields());
    let shown_bytes: usize = shown.iter().map(Row::field_bytes).sum();
    weight_of_fields(item, all.field_bytes - shown_bytes, all.puts - shown.len())
}

impl Items {
    /// Of all items. It takes time in proportion to the list, if that has any field.
    pub(super) fn hidden_weight(&self) -> usize {
        let mut weight = 0;
        if self.piles.size().field_bytes > 0 {
            self.piles.visit(self.context(), None, |item, pile| {
                self.work.add(ROW_READ);
                let has_several = || pile.long.is_some() || pile.short.filter(|it| it.is_put()).count() > 1;
                if pile.summary.field_bytes > 0 && has_several() {
                    self.work.add(ROW_COUNTED + pile.summary.puts * ROW_READ);
                    weight += hidden_weight(item, &pile.count(Point::Merged));
                }
            });
        }
        weight
    }
}
