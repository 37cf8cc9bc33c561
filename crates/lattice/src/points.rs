//! What an object has seen at its two points. The same pair heads a delta, as the span that it covers.

use crate::wire::{Put, Reader};
use crate::{Dot, Malformed, Origin, Point, Seen};

/// `merged` covers `agreed`.
#[derive(Clone, Debug, Default)]
pub(crate) struct Points {
    pub agreed: Seen,
    pub merged: Seen,
}

impl Points {
    pub fn at(&self, point: Point) -> &Seen {
        match point {
            Point::Agreed => &self.agreed,
            Point::Merged => &self.merged,
        }
    }

    /// Joins into `merged`, and into `agreed` too if that is the point.
    pub fn join(&mut self, seen: &Seen, point: Point) {
        self.merged.join(seen);
        if point == Point::Agreed {
            self.agreed.join(seen);
        }
    }

    pub fn heap_bytes(&self) -> usize {
        match self.merged.iter().len() {
            ..=2 => 0,
            origins => 2 * origins * size_of::<Dot>(),
        }
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        out.put_number(self.merged.iter().len() as u64);
        for dot in self.merged.iter() {
            out.put(&dot.origin.0.to_le_bytes());
            out.put_number(dot.number);
            out.put_number(dot.number - self.agreed.get(dot.origin));
        }
    }

    pub fn read(reader: &mut Reader) -> Result<Self, Malformed> {
        let (mut points, mut last) = (Self::default(), None);
        for _ in 0..reader.number()? {
            let (origin, number) = (Origin(reader.fixed()?), reader.number()?);
            let agreed = number.checked_sub(reader.number()?).ok_or(Malformed)?;
            if last.replace(origin) >= Some(origin) || !points.merged.add(Dot { origin, number }) {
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
