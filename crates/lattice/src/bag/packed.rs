//! Dots as bytes, the same in memory, on disk and in a delta.
//!
//! A dot is a head, its number, its amount unless that is the *usual* one, and its id if it is an addition.
//! The head holds its form, its standing, and the place of its origin in a version vector that is stored
//! beside it. The usual amount is the item's quantity in a list, and 1 in a delta.

use super::pile::{Entry, Kind, Pile, Standing};
use crate::points::Points;
use crate::wire::{Put, Reader};
use crate::{Dot, Malformed, Origin, Seen};

const USUAL_ADD: u64 = 0;
const ADD: u64 = 1;
const SET: u64 = 2;
const FOLDED: u64 = 3;

#[derive(Clone, Copy)]
pub(super) struct PackedDot {
    pub origin: Origin,
    pub standing: Standing,
    pub entry: Entry,
}

impl PackedDot {
    pub fn dot(&self) -> Dot {
        Dot { origin: self.origin, number: self.entry.number }
    }
}

/// Yields dots in the order of their origins, then their numbers.
#[derive(Clone, Copy)]
pub(super) struct Packed<'a> {
    pub bytes: &'a [u8],
    pub origins: &'a Seen,
    pub usual: i64,
}

impl Packed<'_> {
    #[inline(always)]
    fn read(&mut self) -> Result<PackedDot, Malformed> {
        let mut reader = Reader(self.bytes);
        let (head, number) = (reader.number()?, reader.number()?);
        let (kind, amount, id) = match head & 3 {
            USUAL_ADD => (Kind::Add, self.usual, reader.fixed()?),
            ADD => (Kind::Add, reader.signed()?, reader.fixed()?),
            SET => (Kind::Set, reader.signed()?, 0),
            _ => (Kind::Folded, reader.signed()?, 0),
        };
        let standing = match head >> 2 & 3 {
            0 => Standing::Dropped,
            1 => Standing::Agreed,
            2 => Standing::Fresh,
            _ => return Err(Malformed),
        };
        let place = usize::try_from(head >> 4).map_err(|_| Malformed)?;
        let origin = self.origins.iter().nth(place).ok_or(Malformed)?.origin;
        self.bytes = reader.0;
        Ok(PackedDot { origin, standing, entry: Entry { number, id, amount, kind } })
    }

    /// Checks bytes from outside: the dots make runs, and stand where `points` says, no lower than `lowest`.
    /// Returns how many there are.
    #[inline]
    pub fn check(mut self, points: &Points, lowest: Standing) -> Result<usize, Malformed> {
        let (mut count, mut last) = (0, None::<PackedDot>);
        while !self.bytes.is_empty() {
            let next = self.read()?;
            let dot = next.dot();
            let follows = |last: PackedDot| {
                last.dot() < dot && (last.origin != next.origin || last.standing <= next.standing)
            };
            let stands =
                next.standing >= lowest && (next.standing == Standing::Fresh) != points.agreed.has(dot);
            if !(stands && dot.number > 0 && points.merged.has(dot) && last.is_none_or(follows)) {
                return Err(Malformed);
            }
            (count, last) = (count + 1, Some(next));
        }
        Ok(count)
    }

    #[inline]
    pub fn unpack_into(self, pile: &mut Pile) {
        for dot in self {
            pile.push(dot.origin, dot.standing, dot.entry);
        }
    }
}

impl Iterator for Packed<'_> {
    type Item = PackedDot;

    #[inline(always)]
    fn next(&mut self) -> Option<PackedDot> {
        self.read().ok()
    }
}

/// `origins` has seen the dot.
#[inline]
pub(super) fn put_dot(out: &mut impl Put, origins: &Seen, usual: i64, dot: PackedDot) {
    let PackedDot { origin, standing, entry } = dot;
    let place = origins.iter().take_while(|known| known.origin < origin).count() as u64;
    let form = match entry.kind {
        Kind::Add if entry.amount == usual => USUAL_ADD,
        Kind::Add => ADD,
        Kind::Set => SET,
        Kind::Folded => FOLDED,
    };
    out.put_number(place << 4 | (standing as u64) << 2 | form);
    out.put_number(entry.number);
    if form != USUAL_ADD {
        out.put_signed(entry.amount);
    }
    if entry.kind == Kind::Add {
        out.put(&entry.id.to_le_bytes());
    }
}

#[inline]
pub(super) fn put_pile(out: &mut impl Put, origins: &Seen, usual: i64, pile: &Pile) {
    for run in pile.runs() {
        for (standing, &entry) in run.entries() {
            put_dot(out, origins, usual, PackedDot { origin: run.origin, standing, entry });
        }
    }
}
