//! Where a bag keeps its piles: the items that show in one table, and all others in a second.
//!
//! So a read costs the same however much is remembered of removed items. An item's entry in a table is a number,
//! then its packed rows. Among the items that show, the number is the quantity, so that a read adds nothing up.
//! Among the others it is 1 if some edit still stands. A tall pile stays unpacked beside the tables.

use std::collections::BTreeMap;

use super::packed::{Packed, check_dot, put_rows};
use super::pile::{Pile, Size, Summary, TALL, Tall};
use super::row::{Context, Row};
use super::sum::Scene;
use super::tally::Tally;
use super::{ITEM_OVERHEAD, dense, is_name};
use crate::table::{Body, Name, Rows, Stamp, Table, Verdict};
use crate::wire::{Put, Reader, clamp};
use crate::{Malformed, Point, Seen};

#[derive(Clone, Debug, Default)]
pub(super) struct Shelf {
    shown: Table,
    hidden: Table,
    ledger: Ledger,
}

/// What is kept about the items, and must change with them.
#[derive(Clone, Debug, Default)]
struct Ledger {
    shown: u32,
    at_zero: u32,
    /// Of the items that have a standing edit: their names, and [`ITEM_OVERHEAD`] for each.
    weight: usize,
    tall: Option<Box<TallPiles>>,
}

#[derive(Clone, Debug, Default)]
struct TallPiles {
    piles: BTreeMap<Name, Box<Tall>>,
    size: Size,
}

/// What a sweep makes of an item.
pub(super) enum Redo {
    Keep,
    /// These rows take the place of all its others. Their summary is worked out unless it is given.
    Rows(Vec<Row>, Option<Summary>),
    Summary(Summary),
}

#[inline(always)]
fn split<'a>(body: &'a [u8], is_shown: bool, origins: &'a Seen) -> (Summary, Packed<'a>) {
    let mut reader = Reader(body);
    let number = (reader.ascii_number().unwrap_or(0) as i64).max(0);
    (
        Summary { quantity: if is_shown { number } else { 0 }, stands: number > 0 },
        Packed::new(reader.0, origins),
    )
}

#[inline(always)]
fn put_summary(body: &mut impl Put, summary: Summary) {
    body.put_ascii_number(summary.quantity.max(summary.stands.into()) as u64);
}

impl Shelf {
    #[inline]
    pub fn get<'a>(&'a self, item: &[u8], origins: &'a Seen) -> (Summary, Pile<'a>) {
        match self.shown.get(item) {
            Some(body) => self.ledger.open(item, body, true, origins),
            None => self.ledger.open(item, self.hidden.get(item).unwrap_or_default(), false, origins),
        }
    }

    /// Visits at least the items that have a row beyond `since`: those that show in order, then the others.
    #[inline]
    pub fn visit<'a>(
        &'a self,
        origins: &'a Seen,
        since: Option<&Seen>,
        mut visit: impl FnMut(&'a [u8], Pile<'a>),
    ) {
        for (table, is_shown) in [(&self.shown, true), (&self.hidden, false)] {
            table.visit(since, |rows| {
                rows.for_each(|row| {
                    visit(row.name, self.ledger.open(row.name, row.body, is_shown, origins).1)
                });
            });
        }
    }

    /// Writes the sized name and the quantity of each item that shows.
    pub fn view(&self, cx: Context, point: Point, out: &mut Vec<u8>) {
        out.reserve(self.shown.bytes());
        if point == Point::Agreed && cx.agreed != cx.merged {
            return self.view_agreed(cx, out);
        }
        self.shown.visit(None, |rows| {
            for row in rows {
                out.put(row.head);
                out.put_ascii_number(split(row.body, true, cx.merged).0.quantity as u64);
            }
        });
    }

    fn view_agreed(&self, cx: Context, out: &mut Vec<u8>) {
        let mut differing = Vec::new();
        self.visit(cx.merged, Some(cx.agreed), |item, pile| {
            if pile.count_fresh(cx.agreed) > 0 {
                differing.push((item, clamp(pile.value(cx, Point::Agreed))));
            }
        });
        differing.sort_unstable();
        let mut differing = differing.into_iter().peekable();
        let mut put = |(item, quantity): (&[u8], i64)| {
            if quantity > 0 {
                out.put_ascii_number(item.len() as u64);
                out.put(item);
                out.put_ascii_number(quantity as u64);
            }
        };
        self.shown.visit(None, |rows| {
            for row in rows {
                std::iter::from_fn(|| differing.next_if(|(item, _)| *item < row.name)).for_each(&mut put);
                let same = (row.name, split(row.body, true, cx.merged).0.quantity);
                put(differing.next_if(|(item, _)| *item == row.name).unwrap_or(same));
            }
        });
        differing.for_each(put);
    }

    /// Lets `decide` redo each item that shows, and each other one if `also_hidden`.
    pub fn sweep(
        &mut self,
        cx: Context,
        also_hidden: bool,
        mut decide: impl FnMut(&[u8], Summary, Pile) -> Redo,
    ) {
        let Self { shown, hidden, ledger } = self;
        let mut moving = Vec::new();
        for (table, is_shown) in [(&mut *shown, true), (&mut *hidden, false)] {
            if !is_shown && !also_hidden {
                continue;
            }
            table.sweep(None, Stamp { news: &Seen::default(), all: cx.merged }, |row, body| {
                let (before, pile) = ledger.open(row.name, row.body, is_shown, cx.merged);
                let after = match decide(row.name, before, pile) {
                    Redo::Keep => return Verdict::Keep,
                    Redo::Summary(summary) => {
                        put_summary(body, summary);
                        body.put(split(row.body, is_shown, cx.merged).1.bytes);
                        summary
                    }
                    Redo::Rows(rows, summary) => {
                        ledger.drop_tall(row.name);
                        ledger.store(cx, row.name, rows, summary, body)
                    }
                };
                ledger.recount(row.name, before, after);
                if !body.is_empty() && is_shown != (after.quantity > 0) {
                    moving.push((!is_shown, Name::from_slice(row.name), std::mem::take(body)));
                }
                if body.is_empty() { Verdict::Delete } else { Verdict::Write }
            });
        }
        for (is_shown, item, body) in moving {
            put(
                if is_shown { shown } else { hidden },
                &item,
                &body,
                Stamp { news: cx.merged, all: cx.merged },
            );
        }
    }

    /// Shows `note` every row. It trusts the stored quantities, except those of tall piles.
    pub fn decode(mut reader: Reader, cx: Context, mut note: impl FnMut(&Row)) -> Result<Self, Malformed> {
        let mut ledger = Ledger::default();
        let (shown_bytes, hidden_bytes) = (reader.sized()?, reader.0);
        let shown = ledger.decode_table(shown_bytes, true, cx, &mut note)?;
        let hidden = ledger.decode_table(hidden_bytes, false, cx, &mut note)?;
        // An item in both tables would have one tall pile for the two.
        let mut shown_names = Rows(shown_bytes).map(|row| row.name).peekable();
        let is_shown = |name: &[u8]| {
            while shown_names.next_if(|shown| *shown < name).is_some() {}
            shown_names.peek() == Some(&name)
        };
        let has_double = Rows(hidden_bytes).map(|row| row.name).any(is_shown);
        if has_double {
            return Err(Malformed);
        }
        let mut shelf = Self { shown, hidden, ledger };
        shelf.correct_tall_summaries(cx);
        Ok(shelf)
    }

    /// An earlier build may have counted a [long](super::long) item otherwise. A replica that kept its quantity would differ
    /// from one that has counted the item since, in reads and in outcomes.
    fn correct_tall_summaries(&mut self, cx: Context) {
        let mut piles = self.ledger.tall.iter().flat_map(|tall| &tall.piles);
        if piles.any(|(item, tall)| self.get(item, cx.merged).0 != tall.summary()) {
            self.sweep(cx, true, |_, _, pile| match pile {
                Pile::Tall(tall) => Redo::Summary(tall.summary()),
                Pile::Packed(_) => Redo::Keep,
            });
        }
    }
}

fn put(table: &mut Table, item: &[u8], new: &[u8], stamp: Stamp) {
    table.update(item, stamp, |_, body| {
        body.put(new);
        Verdict::Write
    });
}

impl Ledger {
    #[inline(always)]
    fn open<'a>(
        &'a self,
        item: &[u8],
        body: &'a [u8],
        is_shown: bool,
        origins: &'a Seen,
    ) -> (Summary, Pile<'a>) {
        let (summary, packed) = split(body, is_shown, origins);
        let tall =
            self.tall.as_ref().filter(|_| packed.bytes.is_empty()).and_then(|tall| tall.piles.get(item));
        (summary, tall.map_or(Pile::Packed(packed), |tall| Pile::Tall(tall)))
    }

    #[inline]
    fn recount(&mut self, item: &[u8], before: Summary, after: Summary) {
        let is_at_zero = |summary: Summary| summary.stands && summary.quantity == 0;
        let weight = |summary: Summary| usize::from(summary.stands) * (item.len() + ITEM_OVERHEAD);
        self.shown = self.shown - u32::from(before.quantity > 0) + u32::from(after.quantity > 0);
        self.at_zero = self.at_zero - u32::from(is_at_zero(before)) + u32::from(is_at_zero(after));
        self.weight = self.weight - weight(before) + weight(after);
    }

    /// Puts together in `body` the entry of an item that is not tall so far. Without rows, it has none.
    fn store(
        &mut self,
        cx: Context,
        item: &[u8],
        mut rows: Vec<Row>,
        summary: Option<Summary>,
        body: &mut Body,
    ) -> Summary {
        if rows.is_empty() {
            return Summary::default();
        }
        if rows.len() > TALL {
            let summary = self.keep_tall(cx, item, rows);
            put_summary(body, summary);
            return summary;
        }
        rows.sort_unstable_by_key(Row::place);
        let summary =
            summary.unwrap_or_else(|| Summary::of(&Tally::of(Scene { rows: &rows, cx }, 0..rows.len())));
        put_summary(body, summary);
        put_rows(body, cx.merged, &rows);
        summary
    }

    fn keep_tall(&mut self, cx: Context, item: &[u8], rows: Vec<Row>) -> Summary {
        let (pile, tall) = (Box::new(Tall::new(cx, rows)), self.tall.get_or_insert_default());
        let summary = pile.summary();
        tall.size.change(Size::default(), pile.size());
        tall.piles.insert(Name::from_slice(item), pile);
        summary
    }

    fn drop_tall(&mut self, item: &[u8]) {
        if let Some(tall) = &mut self.tall {
            let dropped = tall.piles.remove(item).map_or(Size::default(), |pile| pile.size());
            tall.size.change(dropped, Size::default());
        }
        self.tall.take_if(|tall| tall.piles.is_empty());
    }

    fn decode_table(
        &mut self,
        bytes: &[u8],
        is_shown: bool,
        cx: Context,
        note: &mut impl FnMut(&Row),
    ) -> Result<Table, Malformed> {
        let mut tall = Vec::new();
        Rows(bytes).check(|row| {
            let (summary, packed) = split(row.body, is_shown, cx.merged);
            if !is_name(row.name) || is_shown && summary.quantity == 0 {
                return Err(Malformed);
            }
            self.recount(row.name, Summary::default(), summary);
            if !dense::is_dense(packed.bytes) {
                return if packed.rows().check(cx.agreed, &mut *note)? > TALL {
                    Err(Malformed)
                } else {
                    Ok(())
                };
            }
            let rows = dense::read_rows(packed.bytes, cx.merged)?;
            rows.iter().try_for_each(|row| check_dot(row, cx.agreed, cx.merged).map(&mut *note))?;
            if rows.len() <= TALL {
                return Err(Malformed);
            }
            let dots: Seen = rows.iter().map(|row| row.dot).collect();
            tall.push((row.name, &row.body[..row.body.len() - packed.bytes.len()], dots));
            self.keep_tall(cx, row.name, rows);
            Ok(())
        })?;
        let stamp_of =
            |rows: Rows| rows.flat_map(|row| split(row.body, is_shown, cx.merged).1.dots()).collect();
        let mut table = Table::from_rows(bytes, stamp_of);
        for (item, summary, dots) in tall {
            put(&mut table, item, summary, Stamp { news: &dots, all: cx.merged });
        }
        Ok(table)
    }
}
