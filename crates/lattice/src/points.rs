//! What an object has seen at its two points. The same pair heads a delta, as the span that it covers.

use smallvec::SmallVec;

use crate::wire::{Origins, Put, Reader};
use crate::{Dot, Malformed, Origin, Point, Purpose, Seen};

/// `merged` covers `agreed`.
#[derive(Clone, Debug, Default)]
pub(crate) struct Points {
    pub agreed: Seen,
    pub merged: Seen,
    /// Those of `merged`, in the order in which they came. Rows name them by their places, which a new one does not move.
    origins: SmallVec<[Origin; 2]>,
}

impl Points {
    pub fn at(&self, point: Point) -> &Seen {
        match point {
            Point::Agreed => &self.agreed,
            Point::Merged => &self.merged,
        }
    }

    #[inline]
    pub fn origins(&self) -> Origins<'_> {
        Origins(&self.origins)
    }

    /// Includes `dot` in `merged`, and says whether it was new.
    #[inline]
    pub fn see(&mut self, dot: Dot) -> bool {
        let is_new = self.merged.add(dot);
        if self.merged.iter().len() > self.origins.len() {
            self.origins.push(dot.origin);
        }
        is_new
    }

    /// Takes out the origins whose last dots these are. Every row must then be written again.
    pub fn forget(&mut self, dots: &Seen) {
        self.agreed.retain(|dot| !dots.has(dot));
        self.merged.retain(|dot| !dots.has(dot));
        self.origins.retain(|origin| self.merged.get(*origin) > 0);
    }

    /// Joins into `merged`, and into `agreed` too if that is the point.
    pub fn join(&mut self, seen: &Seen, point: Point) {
        seen.iter().for_each(|dot| _ = self.see(dot));
        if point == Point::Agreed {
            self.agreed.join(seen);
        }
    }

    /// What is on the heap.
    pub fn prefetch(&self, purpose: Purpose) {
        if self.origins.spilled() {
            self.merged.prefetch();
            if purpose != Purpose::View {
                crate::prefetch(&self.origins[..]);
                self.agreed.prefetch();
            }
        }
    }

    pub fn heap_bytes(&self) -> usize {
        match self.merged.iter().len() {
            ..=2 => 0,
            origins => origins * size_of::<(Dot, Dot, Origin)>(),
        }
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        out.put_number(self.merged.iter().len() as u64);
        for &origin in &self.origins {
            let number = self.merged.get(origin);
            out.put(&origin.0.to_le_bytes());
            out.put_number(number);
            out.put_number(number - self.agreed.get(origin));
        }
    }

    pub fn read(reader: &mut Reader) -> Result<Self, Malformed> {
        let mut points = Self::default();
        for _ in 0..reader.number()? {
            let (origin, number) = (Origin(reader.fixed()?), reader.number()?);
            let agreed = number.checked_sub(reader.number()?).ok_or(Malformed)?;
            if points.merged.get(origin) > 0 || !points.see(Dot { origin, number }) {
                return Err(Malformed);
            }
            points.agreed.add(Dot { origin, number: agreed });
        }
        if points.agreed.retirements() == points.merged.retirements() { Ok(points) } else { Err(Malformed) }
    }

    /// Reads the head of a delta that is to be joined here. One made on a later `agreed` leaves out
    /// things that this object lacks, and is refused. No bytes at all are the empty delta.
    ///
    /// One from before a retirement may name dots that `agreed` has forgotten, so it is only for `merged`.
    pub fn read_span(&self, delta: &mut Reader, point: Point) -> Result<Self, Malformed> {
        if delta.0.is_empty() {
            return Ok(Self::default());
        }
        let span = Self::read(delta)?;
        let is_outdated = span.agreed.retirements() < self.agreed.retirements();
        let fits = if is_outdated { point == Point::Merged } else { self.agreed.covers(&span.agreed) };
        if fits { Ok(span) } else { Err(Malformed) }
    }
}
