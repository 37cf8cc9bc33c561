//! The record of the origins that [retirements](super::retired) have taken out of an object altogether.
//!
//! An old token, change or disk may name a dot that the object does not. The object has either retired that edit or never
//! had it. The shard's progress can tell, but only while it is right: if it counts an edit by mistake, that edit is lost in
//! silence. So the object keeps its own record, which is agreed like the rest of it.
//!
//! It must not grow with every restart. So it has the last dots of the latest origins, and a Bloom filter of the earlier
//! ones. Only of an origin that the filter may have must the shard still be asked. Of those that were never retired, that is
//! one in 900 after 25 origins, one in 13 after 100, and one in 3 after 200.

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::bounds::{MAX_DEPARTED, crossed};
use crate::wire::{Put, Reader};
use crate::{Dot, Malformed, Origin};

const FILTER_WORDS: usize = 8;
const FILTER_BITS: usize = FILTER_WORDS * 64;
const BITS_PER_ORIGIN: usize = 3;
/// The first number of its bytes has this if the sum follows.
const HAS_SUM: u64 = 64;
const _: () = assert!(2 * MAX_DEPARTED + 1 < HAS_SUM as usize);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Departed {
    /// Oldest first.
    latest: Vec<Dot>,
    earlier: Option<Box<[u64; FILTER_WORDS]>>,
    /// The sum of the [hashes](hash_of) of the last dots that have left `latest` in format 7.
    earlier_sum: u64,
}

impl Departed {
    /// The origin leaves with all its dots up to this one.
    pub fn note(&mut self, last: Dot, is_of_format_7: bool) {
        let checksum = self.checksum().wrapping_add(hash_of(last));
        self.latest.retain(|it| it.origin != last.origin);
        if crossed!(MAX_DEPARTED, self.latest.len() == MAX_DEPARTED) {
            let (oldest, filter) = (self.latest.remove(0), self.earlier.get_or_insert_default());
            bits_of(oldest.origin).for_each(|(word, bit)| filter[word] |= bit);
        }
        self.latest.push(last);
        if is_of_format_7 {
            self.earlier_sum = self.earlier_sum.wrapping_add(checksum.wrapping_sub(self.checksum()));
        }
    }

    /// None if the record cannot tell.
    pub fn has(&self, dot: Dot) -> Option<bool> {
        if let Some(last) = self.latest.iter().find(|it| it.origin == dot.origin) {
            return Some(dot.number <= last.number);
        }
        let is_in =
            |filter: &[u64; FILTER_WORDS]| bits_of(dot.origin).all(|(word, bit)| filter[word] & bit != 0);
        if self.earlier.as_deref().is_some_and(is_in) { None } else { Some(false) }
    }

    /// It grows by the [hash](hash_of) of each last dot that is noted, so it tells whether some dots are all that have left.
    pub fn checksum(&self) -> u64 {
        self.latest.iter().fold(self.earlier_sum, |sum, dot| sum.wrapping_add(hash_of(*dot)))
    }

    pub fn heap_bytes(&self) -> usize {
        self.latest.capacity() * size_of::<Dot>() + self.earlier.as_deref().map_or(0, size_of_val)
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        out.put_number(
            2 * self.latest.len() as u64
                + u64::from(self.earlier.is_some())
                + HAS_SUM * u64::from(self.earlier_sum != 0),
        );
        if self.earlier_sum != 0 {
            out.put(&self.earlier_sum.to_le_bytes());
        }
        for last in &self.latest {
            out.put(&last.origin.0.to_le_bytes());
            out.put_number(last.number);
        }
        self.earlier.iter().flat_map(|it| **it).for_each(|word| out.put(&word.to_le_bytes()));
    }

    pub fn read(reader: &mut Reader) -> Result<Self, Malformed> {
        let (head, mut record) = (reader.number_up_to(2 * HAS_SUM - 1)?, Self::default());
        let counts = Some(head % HAS_SUM).filter(|it| it / 2 <= MAX_DEPARTED as u64).ok_or(Malformed)?;
        if head >= HAS_SUM {
            record.earlier_sum = reader.fixed()?;
        }
        for _ in 0..counts / 2 {
            record.latest.push(Dot { origin: Origin(reader.fixed()?), number: reader.number()? });
        }
        if counts % 2 == 1 {
            for word in record.earlier.get_or_insert_default().iter_mut() {
                *word = reader.fixed()?;
            }
        }
        Ok(record)
    }
}

pub(super) fn hash_of(last: Dot) -> u64 {
    xxh3_64_with_seed(&last.number.to_le_bytes(), last.origin.0)
}

/// Each with the number of its word.
fn bits_of(origin: Origin) -> impl Iterator<Item = (usize, u64)> {
    let hash = xxh3_64(&origin.0.to_le_bytes());
    let places = (0..BITS_PER_ORIGIN).map(move |nth| usize::from((hash >> (16 * nth)) as u16) % FILTER_BITS);
    places.map(|place| (place / 64, 1 << (place % 64)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn dot(origin: u64, number: u64) -> Dot {
        Dot { origin: Origin(origin), number }
    }

    fn record_of(origins: u64) -> Departed {
        let mut record = Departed::default();
        (0..origins).for_each(|origin| record.note(dot(origin, 5), true));
        record
    }

    #[test]
    fn it_knows_each_dot_of_the_latest_origins() {
        let mut record = record_of(8);
        let asked = [dot(0, 1), dot(0, 5), dot(0, 6), dot(8, 1)];
        assert_eq!(asked.map(|it| record.has(it)), [true, true, false, false].map(Some));
        record.note(dot(0, 6), true);
        assert_eq!((record.has(dot(0, 6)), record.has(dot(1, 5))), (Some(true), Some(true)));
    }

    #[test]
    fn it_never_denies_a_retired_dot_nor_claims_another_and_stays_small() {
        for (origins, most_unknown) in [(8, 0), (25, 20), (100, 900), (200, 3500), (5000, 10_000)] {
            let (record, mut bytes) = (record_of(origins), Vec::new());
            assert!((0..origins).all(|origin| record.has(dot(origin, 5)) != Some(false)));
            let others = Vec::from_iter((origins..origins + 10_000).map(|origin| record.has(dot(origin, 1))));
            let unknown = others.iter().filter(|it| it.is_none()).count();
            assert!(!others.contains(&Some(true)) && unknown <= most_unknown, "{unknown} of {origins}");
            record.write(&mut bytes);
            assert!(bytes.len() <= 137 + size_of_val(&record.earlier_sum));
            assert_eq!(Departed::read(&mut Reader(&bytes)), Ok(record));
        }
    }
}
