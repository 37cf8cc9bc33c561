//! Retiring origins, so that a bag's version vector does not grow with every life of every replica.
//!
//! A retirement is a step of `agreed`. It takes some origins' last dots out of both version vectors, and
//! counts itself under [`Origin::RETIRED`], so that one dot stands for all that has been retired up to it.
//!
//! An origin that has no row left is forgotten outright. One that has is an *elder*. Its dots keep their
//! names, because a removal from before the retirement may still turn up, and it stays in the inner vectors
//! that packed dots and deltas go by. A removal that has seen its retirement has seen its dots.

use crate::points::Points;
use crate::wire::Reader;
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

    /// Brings the outer vectors up to date.
    #[inline]
    pub fn follow(&mut self, inner: &Points) {
        let Some(roll) = &mut self.0 else { return };
        let elders: Seen = roll.elders.iter().map(|(dot, _)| *dot).collect();
        let without_elders = |seen: &Seen| seen.iter().filter(|dot| !elders.has(*dot)).collect();
        roll.outer = Points { agreed: without_elders(&inner.agreed), merged: without_elders(&inner.merged) };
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
