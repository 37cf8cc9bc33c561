//! The difference `merged − agreed` of a bag, and how it is joined.
//!
//! A delta is the sender's two version vectors, its *span*, then a row for each item with something to say:
//! a *floor* that covers the agreed dots it has removed and its early removals, and its fresh dots.
//! A dot within the span that is not listed has been removed. So an item that came and went between two
//! agreements costs nothing, and the receiver has to look at its own dots within the span.
//!
//! A dot that the receiver has already seen is never taken again. That is what makes a stale delta safe:
//! it cannot bring back what a checkout bought, or undo a fold.

use std::cmp::Ordering;

use smallvec::SmallVec;

use super::early::Early;
use super::packed::{Packed, PackedDot, put_dot};
use super::pile::{Pile, Run, Standing};
use super::retired::Retired;
use super::shelf::Stored;
use super::{Bag, is_name};
use crate::points::Points;
use crate::table::{Body, Name, Row, Rows, Stamp, compare, put_row};
use crate::wire::{Put, Reader};
use crate::{Dot, Malformed, Point, Seen};

const USUAL_AMOUNT: i64 = 1;

impl Bag {
    pub fn unagreed(&self, delta: &mut Vec<u8>) {
        self.seen.write(delta);
        let mut early = self.unagreed_early().peekable();
        let mut body = Body::new();
        let origins = &self.seen.merged;
        let mut put_item = |item: &[u8], floor: Seen, stored: Option<Stored>| {
            body.clear();
            if put_unagreed(&mut body, origins, floor, stored) {
                put_row(delta, item, &body);
            }
        };
        if self.shelf.unagreed() > 0 {
            self.shelf.visit(origins, Some(&self.seen.agreed), |item, stored| {
                while let Some((before, floor)) = early.next_if(|(name, _)| *name < item) {
                    put_item(before, floor, None);
                }
                match (early.next_if(|(name, _)| *name == item), stored) {
                    (Some((_, floor)), _) => put_item(item, floor, Some(stored)),
                    (None, Stored::Packed(dots)) if { dots }.all(|dot| dot.standing == Standing::Agreed) => {}
                    (None, _) => put_item(item, Seen::default(), Some(stored)),
                }
            });
        }
        early.for_each(|(item, floor)| put_item(item, floor, None));
    }

    fn unagreed_early(&self) -> impl Iterator<Item = (&[u8], Seen)> {
        self.merged_early.iter().map(|(item, floor)| {
            (&item[..], floor.iter().filter(|&dot| !self.agreed_early.removes(item, dot)).collect())
        })
    }

    /// Joins a delta into `merged`, and into `agreed` too if that is the point.
    /// Dots that `forgotten` covers count as seen.
    pub fn join(&mut self, delta: &[u8], point: Point, forgotten: &Seen) -> Result<(), Malformed> {
        let mut reader = Reader(delta);
        let span = self.seen.read_span(&mut reader, point)?;
        let rows = Rows(reader.0);
        let mut has_early = false;
        rows.check(|row| {
            let (floor, fresh) = read_item(row.body, &span)?;
            has_early |= !span.merged.covers(&floor);
            fresh.check(&span, Standing::Fresh)?;
            if is_name(row.name) { Ok(()) } else { Err(Malformed) }
        })?;

        let before = self.seen.clone();
        let news: Seen =
            span.merged.iter().filter(|&dot| !before.merged.has(dot) && !forgotten.has(dot)).collect();
        self.see(news.iter());
        if point == Point::Agreed {
            self.seen.agreed.join(&span.merged);
        }
        self.retired.follow(&self.seen);
        if has_early {
            self.keep_early(rows, &span, point);
        }

        let Self { seen, shelf, agreed_early, merged_early, retired } = self;
        let stamp = Stamp { news: &news, all: &seen.merged };
        let mut join = Join {
            span: &span,
            before: &before,
            forgotten,
            point,
            agreed_early,
            merged_early,
            retired,
            outlived: Vec::new(),
        };
        // One pass over the recent items finds those that the span has removed, and most that the delta names.
        let (mut rows, mut elsewhere) = (rows.peekable(), SmallVec::<[Row; 8]>::new());
        let select = |item: &[u8], stored: Stored| {
            while let Some(row) = rows.peek() {
                match compare(row.name, item) {
                    Ordering::Less => elsewhere.extend(rows.next()),
                    Ordering::Equal => return rows.next().map(|row| row.body),
                    Ordering::Greater => break,
                }
            }
            stored.may_meet(&span).then_some(UNLISTED)
        };
        shelf.sweep(Some(&span.agreed), stamp, select, |item, body, pile| join.item(item, body, pile));
        for row in elsewhere.into_iter().chain(rows) {
            shelf.update(row.name, stamp, |pile| join.item(row.name, row.body, pile));
        }
        for item in join.outlived {
            shelf.update(&item, Stamp { news: &seen.merged, ..stamp }, |_| {});
        }

        forgotten.iter().for_each(|dot| self.merged_early.forget_through(dot));
        for dot in span.merged.iter() {
            self.merged_early.forget_through(dot);
            if point == Point::Agreed {
                self.agreed_early.forget_through(dot);
            }
        }
        Ok(())
    }

    fn keep_early(&mut self, rows: Rows, span: &Points, point: Point) {
        for row in rows {
            let Ok((floor, _)) = read_item(row.body, span) else { continue };
            self.merged_early.keep(row.name, &floor, &self.seen.merged);
            if point == Point::Agreed {
                self.agreed_early.keep(row.name, &floor, &self.seen.agreed);
            }
        }
    }
}

/// What a delta says of an item by not listing it: an empty floor, and no dots.
const UNLISTED: &[u8] = &[0];

#[inline]
fn read_item<'a>(body: &'a [u8], span: &'a Points) -> Result<(Seen, Packed<'a>), Malformed> {
    let mut reader = Reader(body);
    Ok((reader.seen()?, Packed { bytes: reader.0, origins: &span.merged, usual: USUAL_AMOUNT }))
}

/// Says whether the item is worth listing.
fn put_unagreed(body: &mut Body, origins: &Seen, mut floor: Seen, stored: Option<Stored>) -> bool {
    match stored {
        None => body.put_seen(&floor),
        Some(Stored::Packed(dots)) => {
            for dropped in dots.filter(|dot| dot.standing == Standing::Dropped) {
                floor.add(dropped.dot());
            }
            body.put_seen(&floor);
            for fresh in dots.filter(|dot| dot.standing == Standing::Fresh) {
                put_dot(body, origins, USUAL_AMOUNT, fresh);
            }
        }
        Some(Stored::Tall(pile)) => {
            for dropped in pile.runs().iter().filter_map(Run::last_dropped) {
                floor.add(dropped);
            }
            body.put_seen(&floor);
            for run in pile.runs() {
                for &entry in run.fresh() {
                    let fresh = PackedDot { origin: run.origin, standing: Standing::Fresh, entry };
                    put_dot(body, origins, USUAL_AMOUNT, fresh);
                }
            }
        }
    }
    body[..] != *UNLISTED
}

/// What is the same for every item while one delta is joined.
struct Join<'a> {
    span: &'a Points,
    /// What the receiver had seen until now.
    before: &'a Points,
    forgotten: &'a Seen,
    point: Point,
    agreed_early: &'a Early,
    merged_early: &'a Early,
    retired: &'a Retired,
    /// Items that have gained an agreed dot that `merged` had already removed. The edits behind that
    /// are no news, so these rows need a stamp of their own.
    outlived: Vec<Name>,
}

impl Join<'_> {
    fn item(&mut self, item: &[u8], body: &[u8], pile: &mut Pile) {
        let Ok((floor, fresh)) = read_item(body, self.span) else { return };
        if self.point == Point::Agreed {
            pile.remove(Point::Agreed, |run| self.removed_through(run, Point::Agreed, &floor, fresh));
        }
        pile.remove(Point::Merged, |run| self.removed_through(run, Point::Merged, &floor, fresh));

        let mut is_outlived = false;
        for listed in fresh.filter(|listed| !floor.has(listed.dot())) {
            let dot = listed.dot();
            let is_seen = self.before.merged.has(dot) || self.forgotten.has(dot);
            let is_news = !is_seen && !self.merged_early.removes(item, dot);
            match self.point {
                Point::Merged if is_news => pile.push(dot.origin, Standing::Fresh, listed.entry),
                Point::Agreed if !self.before.agreed.has(dot) && !self.agreed_early.removes(item, dot) => {
                    is_outlived |= pile.agree(dot.origin, listed.entry, is_news) == Standing::Dropped;
                }
                _ => {}
            }
        }

        if is_outlived {
            self.outlived.push(Name::from_slice(item));
        }
        if self.point == Point::Agreed {
            // No sound delta leaves a dot fresh that `agreed` has now seen, but the bytes came from outside.
            pile.remove(Point::Merged, |run| {
                let seen = self.span.merged.get(run.origin);
                if run.fresh().first().is_some_and(|entry| entry.number <= seen) { seen } else { 0 }
            });
        }
    }

    /// The last dot of a run that the delta removes, by its floor or by leaving it out.
    /// Removals take a run from the front, so those that are left out come before the first that is listed.
    #[inline]
    fn removed_through(&self, run: &Run, point: Point, floor: &Seen, mut fresh: Packed) -> u64 {
        let origin = run.origin;
        let first_listed = fresh.find(|listed| listed.origin == origin);
        let unlisted =
            first_listed.map_or_else(|| self.span.merged.get(origin), |first| first.entry.number - 1);
        let number = run.last_through(point, unlisted);
        self.retired.reach(floor, origin).max(if self.span.agreed.has(Dot { origin, number }) {
            0
        } else {
            number
        })
    }
}
