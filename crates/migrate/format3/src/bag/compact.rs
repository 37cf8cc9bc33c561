//! Tables of numbers that take only as many bytes as their values need.
//!
//! A tally keeps some twenty numbers for each standing edit, and none is let go while a replica is absent. As words they
//! would outgrow a node's memory within minutes. Nearly all are small, or close to their neighbours.

use std::marker::PhantomData;

use foldhash::HashMap;

use crate::{Dot, Origin};

/// A value that is `N` numbers.
pub(super) trait Record<const N: usize>: Copy {
    fn to_fields(self) -> [i64; N];
    fn from_fields(fields: [i64; N]) -> Self;
}

macro_rules! number_record {
    ($($number:ty),*) => {$(
        impl Record<1> for $number {
            #[inline(always)]
            fn to_fields(self) -> [i64; 1] {
                [self as i64]
            }

            #[inline(always)]
            fn from_fields([field]: [i64; 1]) -> Self {
                field as Self
            }
        }
    )*};
}
number_record!(i64, u64, usize);

impl Record<2> for (u64, u32) {
    #[inline(always)]
    fn to_fields(self) -> [i64; 2] {
        [self.0 as i64, self.1.into()]
    }

    #[inline(always)]
    fn from_fields([first, second]: [i64; 2]) -> Self {
        (first as u64, second as u32)
    }
}

/// A field is read and written as a whole word, so one of spare bytes follows the last record.
const WORD: usize = size_of::<i64>();

/// A vector of records. Each field is kept as its distance from that of the first record, in 0 to 8 bytes.
/// A record that needs more widens that field in all of them.
#[derive(Clone, Debug)]
pub(super) struct Compact<T, const N: usize = 1> {
    /// Empty while no field has a width.
    bytes: Vec<u8>,
    bases: [i64; N],
    widths: [u8; N],
    len: u32,
    record: PhantomData<T>,
}

impl<T, const N: usize> Default for Compact<T, N> {
    fn default() -> Self {
        Self { bytes: Vec::new(), bases: [0; N], widths: [0; N], len: 0, record: PhantomData }
    }
}

/// The signed number in the lowest `width` bytes of a word.
#[inline(always)]
fn narrowed(word: i64, width: u8) -> i64 {
    let unused = i64::BITS - 8 * u32::from(width);
    if width == 0 { 0 } else { word.wrapping_shl(unused).wrapping_shr(unused) }
}

impl<T: Record<N>, const N: usize> Compact<T, N> {
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.len as usize
    }

    #[inline(always)]
    fn stride(&self) -> usize {
        self.offset_of(N)
    }

    #[inline(always)]
    fn offset_of(&self, field: usize) -> usize {
        self.widths[..field].iter().map(|width| usize::from(*width)).sum()
    }

    #[inline(always)]
    fn read(&self, offset: usize, field: usize) -> i64 {
        let Some(Ok(word)) = self.bytes.get(offset..offset + WORD).map(<[u8; WORD]>::try_from) else {
            return self.bases[field];
        };
        self.bases[field].wrapping_add(narrowed(i64::from_le_bytes(word), self.widths[field]))
    }

    #[inline(always)]
    pub fn at(&self, at: usize) -> T {
        assert!(at < self.len(), "no such record");
        let (mut offset, mut fields) = (at * self.stride(), [0; N]);
        for (field, value) in fields.iter_mut().enumerate() {
            *value = self.read(offset, field);
            offset += usize::from(self.widths[field]);
        }
        T::from_fields(fields)
    }

    #[inline(always)]
    pub fn get(&self, at: usize) -> Option<T> {
        if at < self.len() { Some(self.at(at)) } else { None }
    }

    #[inline(always)]
    pub fn last(&self) -> Option<T> {
        self.get(self.len().wrapping_sub(1))
    }

    pub fn iter_from(&self, first: usize) -> impl Iterator<Item = T> {
        (first..self.len()).map(|at| self.at(at))
    }

    /// As of a slice that has the records before `end`. It reads only one field, as a count.
    #[inline]
    pub fn partition_point(&self, end: usize, field: usize, is_before: impl Fn(u64) -> bool) -> usize {
        let (stride, offset) = (self.stride(), self.offset_of(field));
        let is_before = |at: usize| is_before(self.read(at * stride + offset, field) as u64);
        let (mut first, mut count) = (0, end.min(self.len()));
        while count > 1 {
            first += if is_before(first + count / 2) { count / 2 } else { 0 };
            count -= count / 2;
        }
        first + usize::from(count == 1 && is_before(first))
    }

    pub fn set(&mut self, at: usize, record: T) {
        assert!(at < self.len(), "no such record");
        let fields = record.to_fields();
        let distances: [i64; N] = std::array::from_fn(|it| fields[it].wrapping_sub(self.bases[it]));
        if distances.iter().zip(self.widths).any(|(distance, width)| narrowed(*distance, width) != *distance)
        {
            self.widen(distances);
        }
        let mut offset = at * self.stride();
        for (distance, width) in distances.into_iter().zip(self.widths).filter(|(_, width)| *width > 0) {
            let word = self.bytes[offset..].first_chunk_mut().expect("a spare word follows");
            let mask = (u64::MAX >> (u64::BITS - 8 * u32::from(width))) as i64;
            *word = (i64::from_le_bytes(*word) & !mask | distance & mask).to_le_bytes();
            offset += usize::from(width);
        }
    }

    /// Changes one record in place.
    pub fn update<R>(&mut self, at: usize, change: impl FnOnce(&mut T) -> R) -> R {
        let mut record = self.at(at);
        let result = change(&mut record);
        self.set(at, record);
        result
    }

    pub fn push(&mut self, record: T) {
        if self.len == 0 {
            self.bases = record.to_fields();
        }
        self.resize(self.len() + 1);
        self.set(self.len() - 1, record);
    }

    pub fn pop_if(&mut self, goes: impl FnOnce(T) -> bool) -> Option<T> {
        self.last().filter(|last| goes(*last)).inspect(|_| self.len -= 1)
    }

    fn resize(&mut self, len: usize) {
        self.len = u32::try_from(len).expect("an item has fewer rows");
        let needed = len * self.stride() + WORD;
        if self.stride() > 0 && needed > self.bytes.len() {
            let room = needed + (needed / 8).max(2 * WORD);
            self.bytes.reserve_exact(room - self.bytes.len());
            self.bytes.resize(room, 0);
        }
    }

    #[cold]
    fn widen(&mut self, distances: [i64; N]) {
        let mut wider = Self { bases: self.bases, widths: self.widths, ..Self::default() };
        for (width, distance) in wider.widths.iter_mut().zip(distances) {
            while narrowed(distance, *width) != distance {
                *width += 1;
            }
        }
        wider.resize(self.len());
        (0..self.len()).for_each(|at| wider.set(at, self.at(at)));
        *self = wider;
    }
}

impl<T: Record<N>, const N: usize> FromIterator<T> for Compact<T, N> {
    fn from_iter<I: IntoIterator<Item = T>>(records: I) -> Self {
        let mut all = Self::default();
        records.into_iter().for_each(|record| all.push(record));
        all
    }
}

/// A map from dots to indexes. Dots share their origins, and the upper halves of their numbers.
#[derive(Clone, Debug, Default)]
pub(super) struct DotMap(HashMap<(Origin, u32), HashMap<u32, u32>>);

impl DotMap {
    fn split(dot: Dot) -> ((Origin, u32), u32) {
        ((dot.origin, (dot.number >> 32) as u32), dot.number as u32)
    }

    pub fn insert(&mut self, dot: Dot, index: usize) {
        let (shared, own) = Self::split(dot);
        self.0.entry(shared).or_default().insert(own, index as u32);
    }

    pub fn get(&self, dot: Dot) -> Option<usize> {
        let (shared, own) = Self::split(dot);
        self.0.get(&shared)?.get(&own).map(|index| *index as usize)
    }
}
