//! Where a bag keeps its piles: one row of a table for each item that has a dot.
//!
//! A row's body is the quantity that `merged` shows, so that a read adds nothing up, then the packed dots.
//! A pile is unpacked on the stack for the moment that it changes. A tall pile would make that slow, so it
//! stays unpacked beside the table, and its row has only the quantity.
//!
//! Packed dots name their origins by place in `merged`'s version vector, which callers pass as `origins`.

use std::collections::BTreeMap;

use super::is_name;
use super::packed::{Packed, put_dot, put_pile};
use super::pile::{Entry, Pile, Standing, TALL};
use crate::points::Points;
use crate::table::{Body, Name, Row, Rows, Stamp, Table, Verdict, put_row};
use crate::wire::{Put, Reader, clamp};
use crate::{Malformed, Point, Seen};

#[derive(Clone, Debug, Default)]
pub(super) struct Shelf {
    table: Table,
    ledger: Ledger,
}

/// What is kept about the rows, and must change with them.
#[derive(Clone, Debug, Default)]
struct Ledger {
    shown: u32,
    unagreed: u32,
    tall: Option<Box<TallPiles>>,
}

#[derive(Clone, Debug, Default)]
struct TallPiles {
    piles: BTreeMap<Name, Box<Pile>>,
    dots: usize,
}

/// An item's dots, in whichever form they are kept.
#[derive(Clone, Copy)]
pub(super) enum Stored<'a> {
    Packed(Packed<'a>),
    Tall(&'a Pile),
}

impl Stored<'_> {
    fn sum(self, point: Point) -> i128 {
        let mut pile = Pile::default();
        match self {
            Self::Packed(packed) => packed.unpack_into(&mut pile),
            Self::Tall(tall) => return tall.sum(point),
        }
        pile.sum(point)
    }

    /// False only if no dot lies between the two points of `span`.
    #[inline]
    pub fn may_meet(self, span: &Points) -> bool {
        match self {
            Self::Packed(mut packed) => {
                packed.any(|it| !span.agreed.has(it.dot()) && span.merged.has(it.dot()))
            }
            Self::Tall(pile) => {
                pile.runs().iter().filter_map(|run| run.last()).any(|dot| !span.agreed.has(dot))
            }
        }
    }
}

/// Shown quantities are never negative, and are stored as ASCII numbers for views to copy.
fn shown(sum: i128) -> i64 {
    clamp(sum).max(0)
}

#[inline(always)]
fn packed<'a>(body: &'a [u8], origins: &'a Seen) -> Packed<'a> {
    let mut reader = Reader(body);
    let usual = reader.ascii_number().unwrap_or(0) as i64;
    Packed { bytes: reader.0, origins, usual }
}

impl Shelf {
    pub fn shown(&self) -> usize {
        self.ledger.shown as usize
    }

    pub fn unagreed(&self) -> usize {
        self.ledger.unagreed as usize
    }

    pub fn heap_bytes(&self) -> usize {
        // A tall pile's dot is an entry, and a slot in each of two half-empty hash tables.
        self.table.heap_bytes()
            + self.ledger.tall.as_ref().map_or(0, |tall| tall.dots * 4 * size_of::<Entry>())
    }

    pub fn prefetch(&self) {
        self.table.prefetch();
    }

    pub fn tall(&self) -> impl Iterator<Item = (&Name, &Pile)> {
        self.ledger.tall.iter().flat_map(|tall| &tall.piles).map(|(name, pile)| (name, &**pile))
    }

    /// The quantity that `merged` shows, if the item has any dot.
    pub fn quantity(&self, item: &[u8], origins: &Seen) -> Option<i64> {
        self.table.get(item).map(|body| packed(body, origins).usual)
    }

    pub fn sum(&self, item: &[u8], origins: &Seen, point: Point) -> i128 {
        self.table.get(item).map_or(0, |body| self.ledger.stored(item, body, origins).sum(point))
    }

    /// Writes the sized name and the quantity of each item that shows.
    pub fn view(&self, origins: &Seen, point: Point, out: &mut Vec<u8>) {
        let same_as_merged = point == Point::Merged || self.ledger.unagreed == 0;
        out.reserve(self.table.bytes());
        self.table.visit(None, |rows| {
            for row in rows {
                let quantity = if same_as_merged {
                    packed(row.body, origins).usual
                } else {
                    self.agreed_quantity(row, origins)
                };
                if quantity > 0 {
                    out.put(row.head);
                    out.put_ascii_number(quantity as u64);
                }
            }
        });
    }

    fn agreed_quantity(&self, row: Row, origins: &Seen) -> i64 {
        match self.ledger.stored(row.name, row.body, origins) {
            Stored::Packed(dots) if { dots }.all(|dot| dot.standing == Standing::Agreed) => dots.usual,
            stored => shown(stored.sum(Point::Agreed)),
        }
    }

    /// Visits, in order, at least the items that an edit beyond `since` has touched.
    pub fn visit(&self, origins: &Seen, since: Option<&Seen>, mut visit: impl FnMut(&[u8], Stored)) {
        self.table.visit(since, |rows| {
            rows.for_each(|row| visit(row.name, self.ledger.stored(row.name, row.body, origins)));
        });
    }

    /// Changes one item's pile. `stamp.all` is the origins.
    #[inline]
    pub fn update(&mut self, item: &[u8], stamp: Stamp, change: impl FnOnce(&mut Pile)) {
        self.table.update(item, stamp, |old, new| self.ledger.rewrite(item, old, stamp.all, new, change));
    }

    /// Offers items to `select` as [`visit`](Self::visit) does, and changes the piles of those it takes.
    pub fn sweep<T>(
        &mut self,
        since: Option<&Seen>,
        stamp: Stamp,
        mut select: impl FnMut(&[u8], Stored) -> Option<T>,
        mut change: impl FnMut(&[u8], T, &mut Pile),
    ) {
        self.table.sweep(since, stamp, |Row { name, body, .. }, new| {
            match select(name, self.ledger.stored(name, body, stamp.all)) {
                Some(why) => {
                    self.ledger.rewrite(name, Some(body), stamp.all, new, |pile| change(name, why, pile))
                }
                None => Verdict::Keep,
            }
        });
    }

    /// Packs every dot again, because new origins have moved the places of the old.
    pub fn repack(&mut self, old: &Seen, new: &Seen) {
        self.table.sweep(None, Stamp { news: &Seen::default(), all: new }, |row, body| {
            let dots = packed(row.body, old);
            body.put_ascii_number(dots.usual as u64);
            dots.for_each(|dot| put_dot(body, new, dots.usual, dot));
            Verdict::Write
        });
    }

    /// Starts afresh from its own rows, so that no stamp or empty run names an origin that is gone.
    pub fn rebuild(&mut self, points: &Points) {
        let mut rows = Vec::new();
        self.encode(&points.merged, &mut rows);
        *self = Self::decode(&rows, points).expect("a shelf decodes what it encodes");
    }

    /// The rows as they are in memory, except that tall piles are packed into theirs.
    pub fn encode(&self, origins: &Seen, out: &mut Vec<u8>) {
        if self.ledger.tall.is_none() {
            return self.table.write(out);
        }
        self.table.visit(None, |rows| {
            for row in rows {
                let mut body = row.body.to_vec();
                if let Stored::Tall(pile) = self.ledger.stored(row.name, row.body, origins) {
                    put_pile(&mut body, origins, packed(row.body, origins).usual, pile);
                }
                put_row(out, row.name, &body);
            }
        });
    }

    pub fn decode(rows: &[u8], points: &Points) -> Result<Self, Malformed> {
        let origins = &points.merged;
        let mut ledger = Ledger::default();
        Rows(rows).check(|row| ledger.admit(row, points))?;
        let stamp_of = |rows: Rows| {
            let mut stamp = Seen::default();
            for dot in rows.flat_map(|row| packed(row.body, origins)) {
                stamp.add(dot.dot());
                if dot.standing == Standing::Dropped {
                    stamp.join(&points.unagreed());
                }
            }
            stamp
        };
        let mut table = Table::from_rows(rows, stamp_of);
        for (item, pile) in ledger.tall.iter().flat_map(|tall| &tall.piles) {
            table.update(item, Stamp { news: &Seen::default(), all: origins }, |_, body| {
                body.put_ascii_number(shown(pile.sum(Point::Merged)) as u64);
                Verdict::Write
            });
        }
        Ok(Self { table, ledger })
    }
}

impl Ledger {
    #[inline(always)]
    fn stored<'a>(&'a self, item: &[u8], body: &'a [u8], origins: &'a Seen) -> Stored<'a> {
        let dots = packed(body, origins);
        let tall = self.tall.as_ref().filter(|_| dots.bytes.is_empty()).and_then(|tall| tall.piles.get(item));
        tall.map_or(Stored::Packed(dots), |pile| Stored::Tall(pile))
    }

    /// Checks a row from outside, and counts it.
    #[inline]
    fn admit(&mut self, row: Row, points: &Points) -> Result<(), Malformed> {
        let dots = packed(row.body, &points.merged);
        let (sum, unagreed) = match (dots.check(points, Standing::Dropped)?, { dots }.next()) {
            (_, None) => return Err(Malformed),
            (1, Some(only)) => {
                let sum = if only.standing == Standing::Dropped { 0 } else { only.entry.amount };
                (sum.into(), usize::from(only.standing != Standing::Agreed))
            }
            (count, _) => {
                let mut pile = Pile::default();
                dots.unpack_into(&mut pile);
                if count > TALL {
                    pile.keep_tallies();
                }
                let totals = (pile.sum(Point::Merged), pile.unagreed());
                if count > TALL {
                    self.keep_tall(row.name, pile);
                }
                totals
            }
        };
        self.shown += u32::from(sum > 0);
        self.unagreed += unagreed as u32;
        if is_name(row.name) && dots.usual == shown(sum) { Ok(()) } else { Err(Malformed) }
    }

    fn keep_tall(&mut self, item: &[u8], pile: Pile) {
        let tall = self.tall.get_or_insert_default();
        tall.dots += pile.len();
        tall.piles.insert(Name::from_slice(item), Box::new(pile));
    }

    /// Puts together in `new` the body of a row whose pile changes.
    #[inline]
    fn rewrite(
        &mut self,
        item: &[u8],
        old: Option<&[u8]>,
        origins: &Seen,
        new: &mut Body,
        change: impl FnOnce(&mut Pile),
    ) -> Verdict {
        let dots = packed(old.unwrap_or_default(), origins);
        let mut unpacked = Pile::default();
        let tall = self.tall.as_deref_mut().filter(|_| old.is_some() && dots.bytes.is_empty());
        let (pile, tall_dots) = match tall.and_then(|tall| Some((tall.piles.get_mut(item)?, &mut tall.dots)))
        {
            Some((pile, tall_dots)) => (&mut **pile, Some(tall_dots)),
            None => {
                dots.unpack_into(&mut unpacked);
                (&mut unpacked, None)
            }
        };

        let (old_len, old_unagreed) = (pile.len(), pile.unagreed());
        change(pile);
        let len = pile.len();
        if len > TALL {
            pile.keep_tallies();
        }
        let quantity = shown(pile.sum(Point::Merged));
        self.shown = self.shown - u32::from(dots.usual > 0) + u32::from(quantity > 0);
        self.unagreed = self.unagreed - old_unagreed as u32 + pile.unagreed() as u32;
        new.put_ascii_number(quantity as u64);
        if len <= TALL {
            put_pile(new, origins, quantity, pile);
        }

        match (tall_dots, len > TALL) {
            (None, false) => {}
            (None, true) => self.keep_tall(item, unpacked),
            (Some(tall_dots), true) => *tall_dots = *tall_dots - old_len + len,
            (Some(tall_dots), false) => {
                *tall_dots -= old_len;
                self.tall.take_if(|tall| tall.piles.remove(item).is_some() && tall.piles.is_empty());
            }
        }
        if len == 0 { Verdict::Delete } else { Verdict::Write }
    }
}
