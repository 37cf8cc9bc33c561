//! A bag of named quantities, as two points in one lattice. Lists and counters are built on it.
//!
//! Every edit that adds to an item or sets it is a dot of that item. A removal takes away the dots that it
//! had seen and leaves nothing behind: a dot that is seen but not held has been removed. The two points
//! share one copy of the dots, each of which is marked with the points at which it is live.
//!
//! - [`pile`] has the dots of one item, and [`tally`] adds them up;
//! - [`shelf`] keeps the piles in a table, in the form that [`packed`] gives them;
//! - [`early`] holds removals that outran their dots;
//! - [`delta`] takes differences and joins them;
//! - [`retired`] keeps the version vectors short.

mod delta;
mod early;
mod packed;
mod pile;
mod retired;
mod shelf;
mod tally;

use early::Early;
pub(crate) use pile::Kind;
use pile::{Entry, Standing};
use retired::Retired;
use shelf::Shelf;

use crate::points::Points;
use crate::table::Stamp;
use crate::wire::{Reader, is_text};
use crate::{Dot, Malformed, Point, Seen};

/// The longest name of an item, in bytes.
pub const MAX_NAME: usize = 256;

#[inline]
pub(crate) fn is_name(bytes: &[u8]) -> bool {
    (1..=MAX_NAME).contains(&bytes.len()) && is_text(bytes)
}

/// What one edit does to one item.
pub(crate) struct Change<'a> {
    pub item: &'a [u8],
    /// First removes the item's dots that the author had seen, and those that this covers.
    pub clears: Option<Seen>,
    /// Then becomes a dot of the item.
    pub puts: Option<(Kind, i64)>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Bag {
    seen: Points,
    shelf: Shelf,
    agreed_early: Early,
    merged_early: Early,
    retired: Retired,
}

impl Bag {
    pub fn decode(mut reader: Reader) -> Result<Self, Malformed> {
        let seen = Points::read(&mut reader)?;
        let agreed_early = Early::read(&mut reader, &seen.agreed)?;
        let merged_early = Early::read(&mut reader, &seen.merged)?;
        let retired = Retired::read(&mut reader, &seen)?;
        Ok(Self { shelf: Shelf::decode(reader.0, &seen)?, seen, agreed_early, merged_early, retired })
    }

    /// Must come last in an object's bytes.
    pub fn encode(&self, out: &mut Vec<u8>) {
        self.seen.write(out);
        self.agreed_early.write(out);
        self.merged_early.write(out);
        self.retired.write(&self.seen, out);
        self.shelf.encode(&self.seen.merged, out);
    }

    pub fn heap_bytes(&self) -> usize {
        let early = self.agreed_early.heap_bytes() + self.merged_early.heap_bytes();
        self.seen.heap_bytes() + self.shelf.heap_bytes() + self.retired.heap_bytes() + early
    }

    pub fn prefetch(&self) {
        self.shelf.prefetch();
    }

    pub fn seen(&self, point: Point) -> &Seen {
        self.retired.outer().unwrap_or(&self.seen).at(point)
    }

    /// How many items `merged` shows.
    pub fn shown(&self) -> usize {
        self.shelf.shown()
    }

    /// The quantity that `merged` shows, if the item has any dot. A sum below zero shows as 0.
    pub fn quantity(&self, item: &[u8]) -> Option<i64> {
        self.shelf.quantity(item, &self.seen.merged)
    }

    pub fn sum(&self, item: &[u8], point: Point) -> i128 {
        self.shelf.sum(item, &self.seen.merged, point)
    }

    /// Writes the sized name and the quantity of each item that shows, with ASCII numbers.
    pub fn view(&self, point: Point, out: &mut Vec<u8>) {
        self.shelf.view(&self.seen.merged, point, out);
    }

    pub fn unagreed_edits(&self) -> usize {
        self.shelf.unagreed() + self.merged_early.len().saturating_sub(self.agreed_early.len())
    }

    /// Sees an edit that changes no item.
    pub fn pass(&mut self, dot: Dot) -> Result<(), Malformed> {
        self.see_next(dot)?;
        self.merged_early.forget_through(dot);
        Ok(())
    }

    #[inline]
    pub fn apply(&mut self, dot: Dot, id: u64, author: &Seen, change: &Change) -> Result<(), Malformed> {
        let Change { item, ref clears, puts } = *change;
        let removed_early = self.merged_early.removes(item, dot);
        self.pass(dot)?;
        if let Some(beyond) = clears {
            self.merged_early.keep(item, beyond, &self.seen.merged);
        }
        let puts = puts.filter(|_| !removed_early && !clears.as_ref().is_some_and(|beyond| beyond.has(dot)));
        let stamp = Stamp { news: &Seen::from_iter([dot]), all: &self.seen.merged };
        self.shelf.update(item, stamp, |pile| {
            if let Some(beyond) = clears {
                let reach = |seen, origin| self.retired.reach(seen, origin);
                pile.remove(Point::Merged, |run| reach(author, run.origin).max(reach(beyond, run.origin)));
            }
            if let Some((kind, amount)) = puts {
                let id = if kind == Kind::Add { id } else { 0 };
                pile.push(dot.origin, Standing::Fresh, Entry { number: dot.number, id, amount, kind });
            }
        });
        Ok(())
    }

    /// Removes every agreed dot from both points. What is seen stays, so no delta brings them back.
    pub fn clear_agreed(&mut self) {
        let stamp = Stamp { news: &Seen::default(), all: &self.seen.merged };
        let clear = |_: &[u8], (), pile: &mut pile::Pile| {
            pile.remove(Point::Agreed, |run| self.seen.agreed.get(run.origin));
        };
        self.shelf.sweep(None, stamp, |_, _| Some(()), clear);
    }

    pub fn wants_folding(&self) -> bool {
        self.shelf.tall().any(|(_, pile)| pile.wants_folding())
    }

    pub fn fold(&mut self, stable: &Seen) {
        let stamp = Stamp { news: &Seen::default(), all: &self.seen.merged };
        let tall: Vec<_> = self.shelf.tall().map(|(item, _)| item.clone()).collect();
        for item in tall {
            self.shelf.update(&item, stamp, |pile| pile.fold(stable));
        }
    }

    #[inline]
    fn see_next(&mut self, dot: Dot) -> Result<(), Malformed> {
        if self.seen.merged.has(dot) || !dot.is_edit() {
            return Err(Malformed);
        }
        self.see(std::iter::once(dot));
        self.retired.see(dot);
        Ok(())
    }

    /// The only way in which `merged` may gain an origin, since packed dots depend on the origins' places.
    #[inline]
    fn see(&mut self, dots: impl Iterator<Item = Dot>) {
        let mut old = None;
        for dot in dots {
            let merged = &mut self.seen.merged;
            if old.is_none()
                && merged.get(dot.origin) == 0
                && merged.iter().any(|known| known.origin > dot.origin)
            {
                old = Some(merged.clone());
            }
            merged.add(dot);
        }
        if let Some(old) = old {
            self.shelf.repack(&old, &self.seen.merged);
        }
    }
}
