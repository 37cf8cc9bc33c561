//! Differences between bags, and how they are joined.
//!
//! A delta is the sender's two version vectors, then the rows that lie between them, item by item. So a row travels in
//! the deltas until one of them is agreed, and never again, however long it is remembered.

use super::packed::{Coder, Packed, put_rows};
use super::pile::Pile;
use super::{Bag, is_name, put_clears, read_clears};
use crate::points::Points;
use crate::table::Body;
use crate::wire::{Put, Reader};
use crate::{Malformed, Point, Seen};

impl Bag {
    pub fn unagreed(&self, delta: &mut Vec<u8>) {
        self.seen.write(delta);
        if self.fresh > 0 {
            self.put_beyond(&self.seen.agreed, delta);
        }
    }

    pub fn unagreed_beyond(&self, seen: &Seen, delta: &mut Vec<u8>) {
        self.seen.write(delta);
        self.put_beyond(&self.seen.agreed.iter().chain(seen.iter()).collect(), delta);
    }

    /// Between collections a bag only gains rows and checkouts. So a replica that is some turns behind need not be sent
    /// all that is remembered, which is most when a region is away and nothing is collected.
    /// `put_front` writes the object's other parts.
    pub fn difference(
        &self,
        turn: u64,
        seen: &Seen,
        out: &mut Vec<u8>,
        put_front: impl FnOnce(&mut Vec<u8>),
    ) -> bool {
        if !self.has_difference(turn, seen) {
            return false;
        }
        put_front(out);
        put_clears(&self.clears[self.clears.partition_point(|clear| clear.turn <= turn)..], out);
        self.seen.write(out);
        self.put_beyond(&seen.iter().chain(self.retired.stood_for(seen)).collect(), out);
        true
    }

    pub fn has_difference(&self, turn: u64, seen: &Seen) -> bool {
        turn >= self.collected().last_turn() && seen.retirements() == self.seen.agreed.retirements()
    }

    pub fn join_difference(
        &mut self,
        mut reader: Reader,
        is_behind: bool,
        retired: &Seen,
    ) -> Result<(), Malformed> {
        let mut clears = read_clears(&mut reader)?;
        if !is_behind {
            return self.join(reader.0, Point::Merged, retired);
        }
        let span = Points::read(&mut reader)?;
        let agreed = &self.seen.agreed;
        if span.agreed.retirements() != agreed.retirements() || !span.agreed.covers(agreed) {
            return Err(Malformed);
        }
        self.merge_items(reader, &span, &Seen::NONE)?;
        self.agree_through(&span.agreed);
        clears.retain(|clear| self.clears.last().is_none_or(|last| last.turn < clear.turn));
        self.add_clears(clears);
        Ok(())
    }

    /// For a difference whose front has been read.
    pub fn delta_within(mut reader: Reader<'_>) -> Result<&[u8], Malformed> {
        read_clears(&mut reader).map(|_| reader.0)
    }

    fn put_beyond(&self, since: &Seen, out: &mut Vec<u8>) {
        let (origins, mut body) = (&self.seen.merged, Body::new());
        self.shelf.visit(origins, Some(since), |item, pile| {
            body.clear();
            match pile {
                Pile::Tall(tall) => {
                    put_rows(&mut body, origins, tall.beyond(since).iter().map(AsRef::as_ref))
                }
                Pile::Packed(packed) if packed.dots().all(|dot| since.has(dot)) => {}
                Pile::Packed(packed) if packed.dots().all(|dot| !since.has(dot)) => body.put(packed.bytes),
                Pile::Packed(packed) => {
                    let mut coder = Coder::new(origins);
                    packed
                        .rows()
                        .filter(|row| !since.has(row.dot))
                        .for_each(|row| coder.put(&mut body, &row));
                }
            }
            if !body.is_empty() {
                out.put_sized(item);
                out.put_sized(&body);
            }
        });
    }

    /// Joins a delta into `merged`, and into `agreed` too if that is the point.
    /// Dots that `retired` covers count as seen.
    pub fn join(&mut self, delta: &[u8], point: Point, retired: &Seen) -> Result<(), Malformed> {
        let mut items = Reader(delta);
        let span = self.seen.read_span(&mut items, point)?;
        self.merge_items(items, &span, retired)?;
        if point == Point::Agreed {
            self.agree_through(&span.merged);
        }
        Ok(())
    }

    fn merge_items(&mut self, items: Reader, span: &Points, retired: &Seen) -> Result<(), Malformed> {
        for_each_item(items, span, |item, packed| {
            packed.rows().check(&Seen::NONE, |_| ())?;
            if is_name(item) { Ok(()) } else { Err(Malformed) }
        })?;
        let is_new = |before: &Seen, dot| !before.has(dot) && !retired.has(dot);
        if !span.merged.iter().any(|dot| is_new(&self.seen.merged, dot)) {
            return Ok(());
        }
        let before = self.seen.merged.clone();
        self.see(span.merged.iter().filter(|dot| is_new(&before, *dot)));
        self.retired.follow(&self.seen);
        let mut new = Vec::new();
        for_each_item(items, span, |item, packed| {
            new.clear();
            if packed.dots().any(|dot| is_new(&before, dot)) {
                let rows = packed.rows().filter(|row| is_new(&before, row.dot));
                new.extend(rows.filter_map(|row| self.admit(row)));
            }
            if !new.is_empty() {
                self.insert(item, &mut new);
            }
            Ok(())
        })
    }

    fn agree_through(&mut self, seen: &Seen) {
        let before = if self.shelf.has_tall() { self.seen.agreed.clone() } else { Seen::NONE };
        if !self.seen.agreed.join(seen) {
            return;
        }
        self.retired.follow(&self.seen);
        let (cx, shelf) = self.shelf_mut();
        shelf.agree(cx, &before);
        let mut fresh = 0;
        if cx.agreed != cx.merged {
            shelf.visit(cx.merged, Some(cx.agreed), |_, pile| fresh += pile.count_fresh(cx.agreed));
        }
        self.fresh = fresh as u32;
        if self.has_row_ahead {
            self.recount_rows_ahead();
        }
    }
}

pub(super) fn for_each_item<'a>(
    mut items: Reader<'a>,
    span: &'a Points,
    mut visit: impl FnMut(&'a [u8], Packed<'a>) -> Result<(), Malformed>,
) -> Result<(), Malformed> {
    while !items.0.is_empty() {
        visit(items.sized()?, Packed::new(items.sized()?, &span.merged))?;
    }
    Ok(())
}
