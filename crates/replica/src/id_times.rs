//! A set of the times in ids, as a few intervals of Unix milliseconds.
//!
//! Forgetting an outcome cannot be undone, and neither can calling an id expired. If either were recorded as "all ids
//! before this time", clocks that are a month ahead would shut out every right id for a month. So both are recorded
//! as intervals, which leave out the time that the clocks skipped.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

/// Beyond this, the narrowest gap is filled. That refuses more ids, and never lets one run twice.
const MAX_INTERVALS: usize = 64;
/// Is added to the count of intervals. A smaller number stands for all times before it, and nothing follows it.
const LIST_TAG: u64 = 1 << 63;

/// The intervals are in order, and neither touch nor are empty. Most sets have none, and then take no memory.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct IdTimes(Option<Arc<Intervals>>);

/// An object's [used ids](crate::object::used_ids) fit inline, also while one is being added.
type Intervals = SmallVec<[Range<u64>; 5]>;

impl IdTimes {
    pub fn of(interval: Range<u64>) -> Self {
        Self::from_iter([interval])
    }

    pub fn intervals(&self) -> impl Iterator<Item = Range<u64>> + '_ {
        self.0.iter().flat_map(|intervals| intervals.iter().cloned())
    }

    pub fn gaps(&self) -> impl Iterator<Item = Range<u64>> + '_ {
        self.intervals().zip(self.intervals().skip(1)).map(|(below, above)| below.end..above.start)
    }

    pub fn contains(&self, millis: u64) -> bool {
        self.contains_with_margin(millis, 0)
    }

    /// The same as `self.shortened(margin).contains(millis)`.
    pub fn contains_with_margin(&self, millis: u64, margin: u64) -> bool {
        self.intervals().any(|it| it.start <= millis && millis.saturating_add(margin) < it.end)
    }

    pub fn covers(&self, other: &Range<u64>) -> bool {
        self.intervals().any(|it| it.start <= other.start && other.end <= it.end)
    }

    pub fn overlaps(&self, other: &Range<u64>) -> bool {
        self.intervals().any(|it| it.start < other.end && other.start < it.end)
    }

    /// It has every time before this one.
    pub fn first_gap(&self) -> u64 {
        self.intervals().next().filter(|it| it.start == 0).map_or(0, |it| it.end)
    }

    /// It has no time from this one on.
    pub fn end(&self) -> u64 {
        self.intervals().last().map_or(0, |it| it.end)
    }

    pub fn prefetch(&self) {
        self.0.as_deref().map(trellis_lattice::prefetch);
    }

    pub fn add(&mut self, interval: Range<u64>) {
        if !interval.is_empty() && !self.covers(&interval) {
            let intervals = Arc::make_mut(self.0.get_or_insert_default());
            intervals.push(interval);
            normalize(intervals);
        }
    }

    pub fn join(&mut self, other: &Self) {
        if !other.intervals().all(|it| self.covers(&it)) {
            *self = self.intervals().chain(other.intervals()).collect();
        }
    }

    /// Each interval ends so much sooner.
    pub fn shortened(&self, millis: u64) -> Self {
        self.with_ends(|end| end.saturating_sub(millis))
    }

    pub fn before(&self, millis: u64) -> Self {
        self.with_ends(|end| end.min(millis))
    }

    pub fn with_ends(&self, new_end: impl Fn(u64) -> u64) -> Self {
        self.intervals().map(|it| it.start..new_end(it.end)).collect()
    }
}

fn normalize(intervals: &mut Intervals) {
    intervals.sort_unstable_by_key(|it| it.start);
    intervals.dedup_by(|next, kept| {
        let touches = next.start <= kept.end;
        if touches {
            kept.end = kept.end.max(next.end);
        }
        touches
    });
    while intervals.len() > MAX_INTERVALS {
        let gap_below = |at: &usize| intervals[*at].start - intervals[at - 1].end;
        let at = (1..intervals.len()).min_by_key(gap_below).expect("there are several");
        intervals[at - 1].end = intervals.remove(at).end;
    }
}

impl FromIterator<Range<u64>> for IdTimes {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(intervals: I) -> Self {
        let mut intervals: Intervals = intervals.into_iter().filter(|it| !it.is_empty()).collect();
        normalize(&mut intervals);
        Self((!intervals.is_empty()).then(|| Arc::new(intervals)))
    }
}

/// Folders, logs and backups of earlier versions have a plain number here, which must keep its meaning.
impl Serialize for IdTimes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.first_gap() == self.end() && self.end() < LIST_TAG {
            return self.end().serialize(serializer);
        }
        let count = self.intervals().count();
        let mut fields = serializer.serialize_tuple(1 + count)?;
        fields.serialize_element(&(LIST_TAG + count as u64))?;
        // Each bound is written as its distance from the one before, which is shorter.
        let mut last = 0;
        for Range { start, end } in self.intervals() {
            fields.serialize_element(&(start - std::mem::replace(&mut last, end), end - start))?;
        }
        fields.end()
    }
}

impl<'de> Deserialize<'de> for IdTimes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(1 + MAX_INTERVALS, Fields)
    }
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = IdTimes;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a time, or a few intervals")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<IdTimes, A::Error> {
        let missing = || A::Error::custom("too many intervals");
        let first: u64 = fields.next_element()?.ok_or_else(missing)?;
        let Some(count) = first.checked_sub(LIST_TAG) else { return Ok(IdTimes::of(0..first)) };
        let mut end = 0u64;
        (0..count)
            .map(|_| {
                let (gap, length) = fields.next_element()?.ok_or_else(missing)?;
                let start = end.saturating_add(gap);
                end = start.saturating_add(length);
                Ok(start..end)
            })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire;

    #[test]
    fn a_plain_number_is_read_as_all_times_before_it() {
        for number in [0, 1_800_000_000_000u64] {
            let bytes = wire::encode(&(number, 7u8));
            assert_eq!(wire::decode(&bytes), Ok((IdTimes::of(0..number), 7u8)));
            assert_eq!(wire::encode(&(IdTimes::of(0..number), 7u8)), bytes);
        }
    }

    #[test]
    fn intervals_are_read_back_unless_there_are_too_many() {
        let times: IdTimes = (0..MAX_INTERVALS as u64).map(|at| at * 10..at * 10 + 5).collect();
        assert_eq!(wire::decode(&wire::encode(&(&times, 7u8))), Ok((times, 7u8)));
        let too_many =
            [wire::encode(&(LIST_TAG + MAX_INTERVALS as u64 + 1)), vec![1; 2 * MAX_INTERVALS + 2]].concat();
        assert!(wire::decode::<IdTimes>(&too_many).is_err());
    }

    #[test]
    fn every_operation_on_small_sets_does_what_it_would_on_their_members() {
        const TIMES: u64 = 7;
        let of =
            |bits: u64| (0..TIMES).filter(|at| bits >> at & 1 == 1).map(|at| at..at + 1).collect::<IdTimes>();
        for (bits, other) in (0..1 << TIMES).flat_map(|bits| (0..1 << TIMES).map(move |other| (bits, other)))
        {
            let mut joined = of(bits);
            joined.join(&of(other));
            assert_eq!(joined, of(bits | other));
        }
        for (bits, times) in (0..1 << TIMES).map(|bits| (bits, of(bits))) {
            assert_eq!(wire::decode(&wire::encode(&times)).as_ref(), Ok(&times));
            assert_eq!(
                [times.first_gap(), times.end()],
                [bits.trailing_ones(), 64 - bits.leading_zeros()].map(u64::from)
            );
            for (at, length) in (0..=TIMES).flat_map(|at| (1..=TIMES).map(move |length| (at, length))) {
                let (range, mask, margin) = (at..at + length, ((1 << length) - 1) << at, length - 1);
                let has_all = bits & mask == mask;
                assert_eq!(times.before(at), of(bits & ((1 << at) - 1)));
                assert_eq!([times.covers(&range), times.overlaps(&range)], [has_all, bits & mask != 0]);
                assert_eq!(
                    [times.contains_with_margin(at, margin), times.shortened(margin).contains(at)],
                    [has_all; 2]
                );
            }
        }
    }

    #[test]
    fn however_many_times_are_added_it_has_them_all_and_keeps_the_widest_gap() {
        let added = || (0..100).map(|at| at * at).chain((0..100).map(|at| 1_000_000 + at * 7));
        let mut times = IdTimes::default();
        added().for_each(|at| times.join(&IdTimes::of(at..at + 1)));
        assert!(added().all(|at| times.contains(at)));
        assert_eq!((times.intervals().count(), times.contains(500_000)), (MAX_INTERVALS, false));
    }
}
