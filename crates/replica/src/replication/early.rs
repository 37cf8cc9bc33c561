//! The changes that a shard has received behind a gap in their stream.
//!
//! A catch-up closes the gap only as far as its source had come when it began. If a change that came meanwhile is
//! dropped, there is a new gap when it ends, and under steady load that could go on for ever. So a change that has
//! been handed to its object takes no room here: all of those together are a few ranges of numbers.

use std::collections::BTreeMap;
use std::ops::{Bound, RangeInclusive};
use std::time::Duration;

use bytes::Bytes;
use trellis_lattice::{Dot, Origin, Seen};

use crate::host::weight;

/// Each lost frame begins a range, and one that is forgotten only costs a catch-up that the loss needs anyway.
const MAX_RANGES: usize = 8192;

#[derive(Default)]
pub struct Early {
    /// Encoded, with when they came.
    kept: BTreeMap<Dot, (Duration, Bytes)>,
    weight: usize,
    /// From a first dot through a last number, with when the range last grew. No two touch.
    handed_on: BTreeMap<Dot, (u64, Duration)>,
    /// Covers both. Nearly every change is its stream's newest, and need not be searched for among thousands.
    newest: Seen,
}

/// What is known of a dot that a stream has reached.
#[derive(Debug, PartialEq, Eq)]
pub enum Next {
    Kept(Bytes),
    /// Its object has it, and so have those of the dots through this one.
    HandedOnThrough(Dot),
}

pub fn all_of(origin: Origin) -> RangeInclusive<Dot> {
    Dot { origin, number: 0 }..=Dot { origin, number: u64::MAX }
}

impl Early {
    pub fn is_empty(&self) -> bool {
        self.kept.is_empty() && self.handed_on.is_empty()
    }

    /// The [weight] of those that take room.
    pub fn kept(&self) -> usize {
        self.weight
    }

    pub fn has(&self, dot: Dot) -> bool {
        self.newest.has(dot) && (self.kept.contains_key(&dot) || self.range_with(dot).is_some())
    }

    /// The first kept change at `from` or beyond.
    pub fn first_kept(&self, from: Bound<Dot>) -> Option<Dot> {
        self.kept.range((from, Bound::Unbounded)).next().map(|(dot, _)| *dot)
    }

    pub fn last_of(&self, origin: Origin) -> u64 {
        let kept = self.kept.range(all_of(origin)).next_back().map(|(dot, _)| dot.number);
        kept.max(self.handed_on.range(all_of(origin)).next_back().map(|(_, (last, _))| *last)).unwrap_or(0)
    }

    pub fn keep(&mut self, now: Duration, dot: Dot, encoded: Bytes) {
        if !self.newest.add(dot) {
            self.remove(dot);
        }
        self.weight += weight::of_bytes(encoded.len());
        self.kept.insert(dot, (now, encoded));
    }

    fn remove(&mut self, dot: Dot) -> Option<Bytes> {
        let (_, encoded) = self.kept.remove(&dot)?;
        self.weight -= weight::of_bytes(encoded.len());
        Some(encoded)
    }

    fn forget(&mut self, is_done: impl Fn(Dot, Duration) -> bool) {
        for (_, (_, encoded)) in self.kept.extract_if(.., |dot, (came, _)| is_done(*dot, *came)) {
            self.weight -= weight::of_bytes(encoded.len());
        }
    }

    /// The stream will pass over it. So its object must have merged it, or the caller must hold `have` back for it.
    pub fn note_handed_on(&mut self, now: Duration, dot: Dot) {
        if !self.newest.add(dot) && self.range_with(dot).is_some() {
            return;
        }
        let first = self.range_with(Dot { number: dot.number.saturating_sub(1), ..dot }).unwrap_or(dot);
        let next = dot.number.checked_add(1).and_then(|number| self.handed_on.remove(&Dot { number, ..dot }));
        self.handed_on.insert(first, (next.map_or(dot.number, |(last, _)| last), now));
        if self.handed_on.len() > MAX_RANGES {
            let lowest = *self.handed_on.range(all_of(dot.origin)).next().expect("one was just added").0;
            self.handed_on.remove(&lowest);
        }
    }

    /// Its object has given it up, so the stream must not pass over it.
    pub fn take_back(&mut self, dot: Dot) {
        let Some(first) = self.range_with(dot) else { return };
        let (last, grew) = self.handed_on.remove(&first).expect("just found");
        if first < dot {
            self.handed_on.insert(first, (dot.number - 1, grew));
        }
        if dot.number < last {
            self.handed_on.insert(Dot { number: dot.number + 1, ..dot }, (last, grew));
        }
    }

    pub fn take(&mut self, dot: Dot) -> Option<Next> {
        if let Some(encoded) = self.remove(dot) {
            return Some(Next::Kept(encoded));
        }
        let (number, _) = self.handed_on.remove(&self.range_with(dot)?)?;
        Some(Next::HandedOnThrough(Dot { number, ..dot }))
    }

    /// The one that is likeliest to build on no other that is kept.
    pub fn take_oldest(&mut self) -> Option<(Dot, Bytes)> {
        let first_of_next_origin = |(dot, _): &(&Dot, _)| {
            self.kept.range(Dot { origin: Origin(dot.origin.0.checked_add(1)?), number: 0 }..).next()
        };
        let firsts = std::iter::successors(self.kept.first_key_value(), first_of_next_origin);
        let oldest = *firsts.min_by_key(|(_, (came, _))| *came)?.0;
        self.remove(oldest).map(|encoded| (oldest, encoded))
    }

    pub fn forget_covered(&mut self, have: &Seen) {
        self.forget(|dot, _| have.has(dot));
        self.handed_on.retain(|first, (last, _)| have.get(first.origin) < *last);
    }

    pub fn forget_older_than(&mut self, age: Duration, now: Duration) {
        self.forget(|_, came| now >= came + age);
        self.handed_on.retain(|_, (_, grew)| now < *grew + age);
        if self.is_empty() {
            self.newest = Seen::default();
        }
    }

    /// The first dot of the range that has this one.
    fn range_with(&self, dot: Dot) -> Option<Dot> {
        let (first, (last, _)) = self.handed_on.range(..=dot).next_back()?;
        (first.origin == dot.origin && dot.number <= *last).then_some(*first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn dot(origin: u64, number: u64) -> Dot {
        Dot { origin: Origin(origin), number }
    }

    fn handed_on(numbers: impl IntoIterator<Item = u64>) -> Early {
        let mut early = Early::default();
        numbers.into_iter().for_each(|number| early.note_handed_on(Duration::ZERO, dot(1, number)));
        early
    }

    #[test]
    fn any_number_of_changes_that_were_handed_on_make_one_range() {
        let mut early = handed_on((10..5000).step_by(2).chain((11..5000).step_by(2)));
        assert_eq!((early.handed_on.len(), early.kept(), early.last_of(Origin(1))), (1, 0, 4999));
        assert_eq!([dot(1, 9), dot(2, 10), dot(1, 5000)].map(|it| early.take(it)), [None, None, None]);
        assert_eq!(early.take(dot(1, 77)), Some(Next::HandedOnThrough(dot(1, 4999))));
        assert!(early.is_empty());
    }

    #[test]
    fn a_change_is_known_in_whatever_order_it_came() {
        let mut early = handed_on([20, 10]);
        [30, 5].into_iter().for_each(|number| early.keep(Duration::ZERO, dot(1, number), Bytes::new()));
        assert!((1..40).filter(|number| early.has(dot(1, *number))).eq([5, 10, 20, 30]));
    }

    #[test]
    fn a_stream_stops_before_a_change_that_was_taken_back() {
        let mut early = handed_on(10..=20);
        early.take_back(dot(1, 15));
        let through = |number| Some(Next::HandedOnThrough(dot(1, number)));
        assert_eq!([10, 15, 16].map(|number| early.take(dot(1, number))), [through(14), None, through(20)]);
    }

    #[test]
    fn the_oldest_is_found_among_all_origins() {
        let mut early = Early::default();
        let arrivals = [dot(5, 7), dot(2, 3), dot(5, 8), dot(9, 1), dot(2, 4)];
        (0..).zip(arrivals).for_each(|(at, dot)| early.keep(Duration::from_secs(at), dot, Bytes::new()));
        assert!(std::iter::from_fn(|| early.take_oldest()).map(|(dot, _)| dot).eq(arrivals));
    }
}

#[test]
fn a_long_change_takes_the_room_of_many_until_it_leaves_in_any_way() {
    let (mut early, dot) = (Early::default(), |number| Dot { origin: Origin(1), number });
    for number in [2, 3, 4, 5, 5] {
        early.keep(Duration::from_secs(number), dot(number), vec![0; 99 * weight::USUAL_BYTES].into());
    }
    assert_eq!(early.kept(), 400);
    early.take_oldest();
    early.take(dot(5));
    early.forget_covered(&[dot(3)].into_iter().collect());
    assert_eq!(early.kept(), 100);
    early.forget_older_than(Duration::ZERO, Duration::from_secs(9));
    assert_eq!(early.kept(), 0);
}
