//! Prefix sums over edits, and the two monotonic stacks that say where in a sequence a number is reached.

use std::ops::Range;

use super::super::compact::{Compact, Record};

/// The fields by which the tables here are searched. An entry's key is its number.
const NUMBER: usize = 0;
const PLACE: usize = 1;

/// Which of a decrease's two amounts to add up. For an increase they are the same.
#[derive(Clone, Copy)]
pub(super) enum Column {
    /// The most that it could take.
    Most,
    Taken,
}

/// What a [`Run`] must know of one edit.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Figures {
    /// By [`Column`]. Neither is negative.
    pub amounts: [i64; 2],
    /// Of an increase: how far the plain sum of the edits that it saw is below zero. By [`Column`] too.
    pub debts: [i64; 2],
}

/// Of each standing edit.
pub(super) type AllFigures = Compact<Figures, 4>;

impl Record<4> for Figures {
    #[inline(always)]
    fn to_fields(self) -> [i64; 4] {
        [self.amounts[0], self.amounts[1], self.debts[0], self.debts[1]]
    }

    #[inline(always)]
    fn from_fields([most, taken, most_debt, taken_debt]: [i64; 4]) -> Self {
        Self { amounts: [most, taken], debts: [most_debt, taken_debt] }
    }
}

/// Some standing edits in the order of a key, which is the number in their dots or their writer's number.
#[derive(Clone, Debug, Default)]
pub(super) struct Run {
    entries: Compact<Entry, 5>,
    /// So many entries are in order and have their totals. Beyond them, no total that has changed may be read.
    summed: usize,
}

#[derive(Clone, Copy, Debug)]
struct Entry {
    key: u64,
    at: u32,
    /// The place with the largest debt in the [`span`] that ends here, as in a Fenwick tree.
    deepest: u32,
    /// Up to and including this one.
    totals: [i64; 2],
}

impl Record<5> for Entry {
    #[inline(always)]
    fn to_fields(self) -> [i64; 5] {
        let [most, taken] = self.totals;
        // The two are mostly equal.
        [self.key as i64, self.at.into(), self.deepest.into(), most, taken.wrapping_sub(most)]
    }

    #[inline(always)]
    fn from_fields([key, at, deepest, most, more]: [i64; 5]) -> Self {
        Self {
            key: key as u64,
            at: at as u32,
            deepest: deepest as u32,
            totals: [most, most.wrapping_add(more)],
        }
    }
}

/// How many entries the `deepest` at a place is chosen from.
fn span(place: usize) -> usize {
    1 << place.trailing_ones()
}

impl Run {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn key(&self, place: usize) -> u64 {
        self.entries.at(place).key
    }

    /// Where among the standing edits the one at this place is.
    pub fn edit(&self, place: usize) -> usize {
        self.entries.at(place).at as usize
    }

    pub fn edits_from(&self, place: usize) -> impl Iterator<Item = usize> {
        self.entries.iter_from(place).map(|entry| entry.at as usize)
    }

    pub fn count_through(&self, key: u64) -> usize {
        match self.entries.last() {
            Some(last) if last.key > key => self.entries.partition_point(self.len(), NUMBER, |it| it <= key),
            _ => self.entries.len(),
        }
    }

    pub fn count_below(&self, key: u64) -> usize {
        key.checked_sub(1).map_or(0, |key| self.count_through(key))
    }

    /// Of the first `count` edits.
    pub fn total(&self, count: usize, column: Column) -> i128 {
        count.checked_sub(1).map_or(0, |last| self.entries.at(last).totals[column as usize].into())
    }

    pub fn total_through(&self, key: u64, column: Column) -> i128 {
        self.total(self.count_through(key), column)
    }

    /// The last of the places with the largest debt. The column must be the one that they were summed up by.
    pub fn deepest(&self, places: Range<usize>, figures: &AllFigures, debts: Column) -> Option<usize> {
        let debt = |place: usize| figures.at(self.edit(place)).debts[debts as usize];
        let (mut end, mut deepest) = (places.end, None);
        while end > places.start {
            let (next, length) = match span(end - 1) {
                length if end - length >= places.start => (self.entries.at(end - 1).deepest as usize, length),
                _ => (end - 1, 1),
            };
            deepest = deepest.filter(|place| debt(*place) >= debt(next)).or(Some(next));
            end -= length;
        }
        deepest
    }

    /// Notes that the edit with this key has new figures, or is about to be pushed. Says whether all was summed so far.
    pub fn touch(&mut self, key: u64) -> bool {
        let was_summed = self.summed == self.entries.len();
        if self.summed.checked_sub(1).is_some_and(|last| self.key(last) >= key) {
            self.summed = self.entries.partition_point(self.summed, NUMBER, |it| it < key);
        }
        was_summed
    }

    pub fn push(&mut self, key: u64, at: usize) {
        self.entries.push(Entry { key, at: at as u32, deepest: 0, totals: [0; 2] });
    }

    /// `rank` orders edits with one key, so that nothing depends on the order of their arrival.
    pub fn sort<Rank: Ord>(&mut self, rank: impl Fn(usize) -> Rank) {
        let order = |a: &Entry, b: &Entry| {
            a.key.cmp(&b.key).then_with(|| rank(a.at as usize).cmp(&rank(b.at as usize)))
        };
        if !self.entries.iter_from(self.summed).is_sorted_by(|a, b| order(a, b).is_le()) {
            let mut sorted = Vec::from_iter(self.entries.iter_from(self.summed));
            sorted.sort_unstable_by(order);
            (self.summed..).zip(sorted).for_each(|(place, entry)| self.entries.set(place, entry));
        }
    }

    /// Brings the totals up to date as far as a key. The largest debt goes by the column `debts`.
    pub fn sum_through(&mut self, key: u64, figures: &AllFigures, debts: Column) {
        let debt = |at: usize| figures.at(at).debts[debts as usize];
        while let Some(entry) = self.entries.get(self.summed).filter(|entry| entry.key <= key) {
            let before = self.summed.checked_sub(1).map(|last| self.entries.at(last));
            let (totals, own) =
                (before.map_or([0; 2], |it| it.totals), figures.at(entry.at as usize).amounts);
            let earlier = self.deepest(self.summed + 1 - span(self.summed)..self.summed, figures, debts);
            let deeper = earlier.filter(|place| debt(self.edit(*place)) > debt(entry.at as usize));
            let summed = Entry {
                deepest: deeper.unwrap_or(self.summed) as u32,
                totals: [0, 1].map(|column| totals[column].saturating_add(own[column])),
                ..entry
            };
            self.entries.set(self.summed, summed);
            self.summed += 1;
        }
    }
}

/// The numbers of a sequence that are higher than all before them, with their places.
#[derive(Clone, Debug, Default)]
pub(super) struct Highs(Compact<(u64, u32), 2>);

impl Highs {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn push(&mut self, number: u64, place: usize) {
        if self.0.last().is_none_or(|(high, _)| high < number) {
            self.0.push((number, place as u32));
        }
    }

    pub fn first_above(&self, number: u64) -> Option<usize> {
        self.0.last().filter(|(high, _)| *high > number)?;
        Some(self.0.at(self.0.partition_point(self.0.len(), NUMBER, |high| high <= number)).1 as usize)
    }
}

/// For each number that a suffix of a sequence never falls below, the place where the longest such suffix begins.
#[derive(Clone, Debug, Default)]
pub(super) struct Lows(Compact<(u64, u32), 2>);

impl Lows {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Returns the first place that had a higher number, and no lower one after it, or else `place`.
    pub fn push(&mut self, number: u64, place: usize) -> usize {
        let mut from = place as u32;
        while let Some((_, start)) = self.0.pop_if(|(low, _)| low > number) {
            from = start;
        }
        if self.last() < number {
            self.0.push((number, from));
        }
        from as usize
    }

    pub fn last(&self) -> u64 {
        self.0.last().map_or(0, |(low, _)| low)
    }

    /// The lowest number from this place on.
    pub fn lowest_from(&self, place: usize) -> u64 {
        let count = self.0.partition_point(self.0.len(), PLACE, |from| from as usize <= place);
        count.checked_sub(1).map_or(0, |last| self.0.at(last).0)
    }

    /// The first place from which on every number is at least this one, which must not be 0.
    pub fn first_at_least(&self, number: u64) -> Option<usize> {
        (self.last() >= number)
            .then(|| self.0.at(self.0.partition_point(self.0.len(), NUMBER, |low| low < number)).1 as usize)
    }
}
