//! Retiring origins, so that a bag's version vector does not grow with every life of every replica.
//!
//! A retirement is a step of `agreed`. It takes some origins' last dots out of both version vectors, and
//! counts itself under [`Origin::RETIRED`], so that one dot stands for all that has been retired up to it.
//!
//! An origin that has no dot left is forgotten outright. One that has is an *elder*. Its dots keep their
//! names, because a removal from before the retirement may still turn up, and it stays in the inner vectors
//! that packed dots and deltas go by. A removal that has seen its retirement has seen its dots.

use super::Bag;
use super::pile::Standing;
use super::shelf::Stored;
use crate::points::Points;
use crate::table::Stamp;
use crate::wire::{Put, Reader};
use crate::{Dot, Malformed, Origin, Point, Seen};

/// Nearly every bag has retired nothing, and pays one pointer and no stored byte for it.
#[derive(Clone, Debug, Default)]
pub(super) struct Retired(Option<Box<Roll>>);

#[derive(Clone, Debug, Default)]
struct Roll {
    /// Each with the number of its retirement, oldest first.
    elders: Vec<(Dot, u64)>,
    /// The bag's version vectors without the elders.
    outer: Points,
}

impl Retired {
    fn new(elders: Vec<(Dot, u64)>, inner: &Points) -> Self {
        let mut retired = Self(Some(Box::new(Roll { elders, outer: Points::default() })));
        retired.follow(inner);
        retired
    }

    fn elders(&self) -> &[(Dot, u64)] {
        self.0.as_ref().map_or(&[], |roll| &roll.elders)
    }

    pub fn heap_bytes(&self) -> usize {
        let bytes = |roll: &Roll| size_of::<Roll>() + size_of_val(&roll.elders[..]) + roll.outer.heap_bytes();
        self.0.as_deref().map_or(0, bytes)
    }

    #[inline]
    pub fn outer(&self) -> Option<&Points> {
        self.0.as_ref().map(|roll| &roll.outer)
    }

    /// The last dot of `origin` that `seen` covers, by name or by its retirement.
    #[inline]
    pub fn reach(&self, seen: &Seen, origin: Origin) -> u64 {
        let covered = |(dot, by): &&(Dot, u64)| dot.origin == origin && *by <= seen.retirements();
        self.elders().iter().filter(covered).map(|(dot, _)| dot.number).fold(seen.get(origin), u64::max)
    }

    #[inline]
    pub fn see(&mut self, dot: Dot) {
        if let Some(roll) = &mut self.0 {
            roll.outer.merged.add(dot);
        }
    }

    /// Brings the outer vectors up to date.
    #[inline]
    pub fn follow(&mut self, inner: &Points) {
        let Some(roll) = &mut self.0 else { return };
        let elders: Seen = roll.elders.iter().map(|(dot, _)| *dot).collect();
        let without_elders = |seen: &Seen| seen.iter().filter(|dot| !elders.has(*dot)).collect();
        roll.outer = Points { agreed: without_elders(&inner.agreed), merged: without_elders(&inner.merged) };
    }

    /// An elder is written as its origin's place in `agreed`, and how far it is behind that.
    pub fn write(&self, inner: &Points, out: &mut Vec<u8>) {
        let Some(roll) = &self.0 else { return };
        out.put_number(roll.elders.len() as u64);
        for (dot, retirement) in &roll.elders {
            out.put_number(inner.agreed.iter().take_while(|known| known.origin < dot.origin).count() as u64);
            out.put_number(inner.agreed.get(dot.origin) - dot.number);
            out.put_number(*retirement);
        }
    }

    pub fn read(reader: &mut Reader, inner: &Points) -> Result<Self, Malformed> {
        if inner.agreed.retirements() == 0 {
            return Ok(Self::default());
        }
        let mut elders = Vec::new();
        for _ in 0..reader.number()? {
            let place = usize::try_from(reader.number()?).map_err(|_| Malformed)?;
            let last = inner.agreed.iter().nth(place).filter(Dot::is_edit).ok_or(Malformed)?;
            let number = last.number.checked_sub(reader.number()?).ok_or(Malformed)?;
            elders.push((Dot { number, ..last }, reader.number()?));
        }
        Ok(Self::new(elders, inner))
    }
}

impl Bag {
    pub fn retire(&mut self, last_dots: &Seen) {
        let mark = Dot { origin: Origin::RETIRED, number: self.seen.agreed.retirements().saturating_add(1) };
        let mut elders = self.retired.elders().to_vec();
        let is_due = |dot: &Dot| dot.is_edit() && self.seen.agreed.has(*dot);
        elders.extend(last_dots.iter().filter(is_due).map(|dot| (dot, mark.number)));
        self.seen.join(&Seen::from_iter([mark]), Point::Agreed);
        self.retired = Retired::new(elders, &self.seen);
        self.end_early_removals(mark);
        self.forget_spent_elders();
    }

    /// Carries out the removals whose sessions had seen this retirement before this bag did.
    fn end_early_removals(&mut self, mark: Dot) {
        let stamp = Stamp { news: &self.seen.merged, all: &self.seen.merged };
        for (point, early) in
            [(Point::Agreed, &mut self.agreed_early), (Point::Merged, &mut self.merged_early)]
        {
            for (item, floor) in early.iter().filter(|(_, floor)| floor.has(mark)) {
                self.shelf.update(item, stamp, |pile| {
                    pile.remove(point, |run| self.retired.reach(floor, run.origin))
                });
            }
            early.forget_through(mark);
        }
    }

    fn forget_spent_elders(&mut self) {
        let mut spent: Seen = self.retired.elders().iter().map(|(dot, _)| *dot).collect();
        spent.retain(|dot| self.seen.agreed.get(dot.origin) == dot.number);
        let mut spare = |origin| spent.retain(|dot| dot.origin != origin);
        self.shelf.visit(&self.seen.merged, None, |_, stored| match stored {
            Stored::Packed(dots) => {
                dots.filter(|it| it.standing != Standing::Fresh).for_each(|it| spare(it.origin))
            }
            Stored::Tall(pile) => {
                pile.runs()
                    .iter()
                    .filter(|run| !run.live(Point::Agreed).is_empty())
                    .for_each(|run| spare(run.origin));
            }
        });

        let old = self.seen.merged.clone();
        self.seen.agreed.retain(|dot| !spent.has(dot));
        self.seen.merged.retain(|dot| !spent.has(dot));
        self.shelf.repack(&old, &self.seen.merged);
        self.shelf.rebuild(&self.seen);
        let elders = self.retired.elders().iter().filter(|(dot, _)| !spent.has(*dot));
        self.retired = Retired::new(elders.copied().collect(), &self.seen);
    }
}
