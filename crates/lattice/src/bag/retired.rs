//! Retiring origins, so that a bag's version vector does not grow with every life of every replica.
//!
//! A retirement is a step of `agreed`. It takes some origins' last dots out of both version vectors, and
//! counts itself under [`Origin::RETIRED`], so that one dot stands for all that has been retired up to it.
//!
//! An origin that has no row left is forgotten outright. One that has is an *elder*. Its dots keep their
//! names, because a removal from before the retirement may still turn up, and it stays in the inner vectors
//! that packed dots and deltas go by. A removal that has seen its retirement has seen its dots.

use super::Bag;
use super::row::{Detail, Row};
use super::shelf::Redo;
use crate::points::Points;
use crate::wire::{Put, Reader};
use crate::{Dot, Malformed, Origin, Seen};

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
        self.stood_for(seen)
            .filter(|dot| dot.origin == origin)
            .fold(seen.get(origin), |last, dot| last.max(dot.number))
    }

    /// The elders that `seen` covers by their retirements.
    #[inline]
    pub fn stood_for(&self, seen: &Seen) -> impl Iterator<Item = Dot> {
        let retirements = seen.retirements();
        self.elders().iter().take_while(move |(_, by)| *by <= retirements).map(|(dot, _)| *dot)
    }

    /// Lets a retirement, which `seen` may claim, stand for the elders in it. Otherwise the rows of an item that is
    /// changed in every life of a replica would grow with the square of the lives.
    pub fn abbreviate(&self, seen: &mut Seen, retirements: u64) {
        let mark = Seen::from_iter([Dot { origin: Origin::RETIRED, number: retirements }]);
        let (before, elders) = (seen.iter().len(), self.stood_for(&mark).collect::<Seen>());
        seen.retain(|dot| !elders.has(dot));
        if seen.iter().len() < before {
            seen.join(&mark);
        }
    }

    /// The elders that have made no edit since, and whose origins are not `in_use`.
    pub fn idle_elders(&self, agreed: &Seen, in_use: &Seen) -> Seen {
        let is_idle = |dot: &Dot| agreed.get(dot.origin) == dot.number && in_use.get(dot.origin) == 0;
        self.elders().iter().map(|(dot, _)| *dot).filter(is_idle).collect()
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
        self.see(std::iter::once(mark));
        self.seen.agreed.add(mark);
        self.retired = Retired::new(elders, &self.seen);

        let mut in_use = Seen::default();
        self.shelf.visit(&self.seen.merged, None, |_, pile| {
            let rows = pile.rows();
            let agreed = rows.iter().filter(|row| self.seen.agreed.has(row.dot));
            agreed.flat_map(Row::dots).for_each(|dot| _ = in_use.add(dot));
        });
        let idle = self.retired.idle_elders(&self.seen.agreed, &in_use);
        self.drop_mentions(&idle);

        let old = self.seen.merged.clone();
        self.seen.agreed.retain(|dot| !idle.has(dot));
        self.seen.merged.retain(|dot| !idle.has(dot));
        let elders = self.retired.elders().iter().filter(|(dot, _)| !idle.has(*dot));
        self.retired = Retired::new(elders.copied().collect(), &self.seen);
        if let Some(collected) = &mut self.collected {
            collected.retire(&self.seen.agreed);
        }
        let (cx, shelf) = self.shelf_mut();
        shelf.repack(&old, cx.merged);
        shelf.rebuild(cx);
    }

    /// A token from after a retirement no longer names the retired origins. An old disk may have edits of theirs that it
    /// never agreed on, and cannot tell those from edits that the token does not cover.
    pub fn may_show_what_was_taken(&self) -> bool {
        let (cx, mut is_in_doubt) = (self.context(), false);
        if self.has_row_ahead {
            self.shelf.visit(cx.merged, Some(cx.agreed), |_, pile| {
                let rows = pile.rows();
                let mut takers = rows.iter().filter(|row| row.only_seen && row.is_ahead_of(cx.agreed));
                // Its own origin was alive after that retirement.
                let may_cover = |taker: &Row, row: &Row| {
                    row.counts() && row.dot.origin != taker.dot.origin && !cx.covers(&taker.saw, row)
                };
                is_in_doubt = is_in_doubt || takers.any(|taker| rows.iter().any(|row| may_cover(taker, row)));
            });
        }
        is_in_doubt
    }

    /// Follows `agreed`, all of which a row that is ahead of it covers.
    ///
    /// The log has a retirement before any row that saw it. So if such a row is itself agreed, its token is from turns
    /// that an operator has given up. It loses that retirement, or it would take every later add.
    pub(super) fn recount_rows_ahead(&mut self) {
        let mut is_any_left = false;
        let (cx, shelf) = self.shelf_mut();
        let last = Dot { origin: Origin::RETIRED, number: cx.agreed.retirements() };
        shelf.sweep(cx, true, |_, _, pile| {
            let rows = pile.rows();
            if !rows.iter().any(|row| row.is_ahead_of(cx.agreed)) {
                return Redo::Keep;
            }
            let mut rows = rows.into_owned();
            for row in rows.iter_mut().filter(|row| row.is_ahead_of(cx.agreed)) {
                if !cx.agreed.has(row.dot) {
                    is_any_left = true;
                    continue;
                }
                row.saw.set(last);
                if let Detail::Blind(blind) = &mut row.detail
                    && !blind.had.is_empty()
                {
                    blind.had.set(last);
                }
            }
            Redo::Rows(rows, None)
        });
        self.has_row_ahead = is_any_left;
    }

    /// A removal that saw an origin which is forgotten would seem to wait for it. This also counts every item anew,
    /// since a row whose session had seen this retirement before this bag did now knows the elders.
    fn drop_mentions(&mut self, idle: &Seen) {
        let (cx, shelf) = self.shelf_mut();
        shelf.sweep(cx, true, |_, _, pile| {
            let mut rows = pile.rows().into_owned();
            let is_touched = |row: &Row| {
                row.saw.iter().any(|dot| idle.has(dot) || !dot.is_edit()) || row.blind().is_some()
            };
            if !rows.iter().any(is_touched) {
                return Redo::Keep;
            }
            rows.iter_mut()
                .filter(|row| cx.agreed.has(row.dot))
                .for_each(|row| row.saw.retain(|dot| !idle.has(dot)));
            Redo::Rows(rows, None)
        });
    }
}
