//! The dots of one item, at both points at once.
//!
//! Whatever removes a dot has seen all the earlier dots of its origin, and removes those too. Agreement
//! also goes in each origin's order. So the dots of one origin, its *run*, are three stretches:
//!
//! ```text
//!   dropped | agreed | fresh
//!   ----------------             live in `agreed`
//!             --------------     live in `merged`
//! ```
//!
//! and everything that happens to an item moves one of the two borders, cuts the front, or appends.

use foldhash::HashSet;
use smallvec::SmallVec;

use super::tally::{self, Tally};
use crate::wire::clamp;
use crate::{Dot, Origin, Point, Seen};

/// An item with more dots than this is *tall*: it is kept unpacked, with running sums, and is worth folding.
pub(super) const TALL: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Add,
    Set,
    /// The sum of many additions. It has no id.
    Folded,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing {
    Dropped,
    Agreed,
    Fresh,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Entry {
    pub number: u64,
    pub id: u64,
    pub amount: i64,
    pub kind: Kind,
}

impl Entry {
    /// Equal for twins. Only additions need one: the largest of two equal sets counts once anyway.
    pub fn twin_key(&self) -> Option<(u64, i64)> {
        (self.kind == Kind::Add).then_some((self.id, self.amount))
    }
}

#[derive(Clone, Debug)]
pub(super) struct Run {
    pub origin: Origin,
    /// `dropped <= agreed <= entries.len()`, the two borders.
    dropped: usize,
    agreed: usize,
    entries: SmallVec<[Entry; 2]>,
}

impl Run {
    #[inline]
    pub fn live(&self, point: Point) -> &[Entry] {
        match point {
            Point::Agreed => &self.entries[..self.agreed],
            Point::Merged => &self.entries[self.dropped..],
        }
    }

    pub fn fresh(&self) -> &[Entry] {
        &self.entries[self.agreed..]
    }

    pub fn last_dropped(&self) -> Option<Dot> {
        self.entries[..self.dropped].last().map(|entry| Dot { origin: self.origin, number: entry.number })
    }

    pub fn last(&self) -> Option<Dot> {
        self.entries.last().map(|entry| Dot { origin: self.origin, number: entry.number })
    }

    #[inline]
    pub fn entries(&self) -> impl Iterator<Item = (Standing, &Entry)> {
        let standing = |at| match at {
            _ if at < self.dropped => Standing::Dropped,
            _ if at < self.agreed => Standing::Agreed,
            _ => Standing::Fresh,
        };
        self.entries.iter().enumerate().map(move |(at, entry)| (standing(at), entry))
    }

    #[inline]
    fn count_through(&self, number: u64) -> usize {
        self.entries.partition_point(|entry| entry.number <= number)
    }

    /// The number of the last dot that is live at `point` and no later than `number`, or 0.
    pub fn last_through(&self, point: Point, number: u64) -> u64 {
        let live = self.live(point);
        live[..live.partition_point(|entry| entry.number <= number)].last().map_or(0, |entry| entry.number)
    }
}

#[derive(Clone, Debug, Default)]
struct Tallies {
    agreed: Tally,
    merged: Tally,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Pile {
    /// In the order of the origins. A run may be empty.
    runs: SmallVec<[Run; 2]>,
    tallies: Option<Box<Tallies>>,
}

impl Pile {
    pub fn runs(&self) -> &[Run] {
        &self.runs
    }

    pub fn len(&self) -> usize {
        self.runs.iter().map(|run| run.entries.len()).sum()
    }

    /// How many things a delta has to say about this item.
    pub fn unagreed(&self) -> usize {
        self.runs.iter().map(|run| run.fresh().len() + usize::from(run.dropped > 0)).sum()
    }

    #[inline]
    pub fn sum(&self, point: Point) -> i128 {
        match (&self.tallies, point, &self.runs[..]) {
            (Some(tallies), Point::Agreed, _) => tallies.agreed.sum(),
            (Some(tallies), Point::Merged, _) => tallies.merged.sum(),
            (None, _, [run]) => tally::sum(run.live(point).iter()),
            (None, _, runs) => tally::sum(runs.iter().flat_map(|run| run.live(point))),
        }
    }

    /// From now on, [`sum`](Self::sum) takes constant time.
    pub fn keep_tallies(&mut self) {
        self.tallies.get_or_insert_with(|| {
            let mut tallies = Box::<Tallies>::default();
            for run in &self.runs {
                run.live(Point::Agreed).iter().for_each(|entry| tallies.agreed.include(entry));
                run.live(Point::Merged).iter().for_each(|entry| tallies.merged.include(entry));
            }
            tallies
        });
    }

    #[inline]
    fn run_of(&mut self, origin: Origin) -> usize {
        self.runs.binary_search_by_key(&origin, |run| run.origin).unwrap_or_else(|at| {
            self.runs.insert(at, Run { origin, dropped: 0, agreed: 0, entries: SmallVec::new() });
            at
        })
    }

    /// Appends a dot that is later than the rest of its run, and stands no further left.
    #[inline]
    pub fn push(&mut self, origin: Origin, standing: Standing, entry: Entry) {
        let at = self.run_of(origin);
        let run = &mut self.runs[at];
        run.entries.push(entry);
        run.dropped += usize::from(standing == Standing::Dropped);
        run.agreed += usize::from(standing != Standing::Fresh);
        if let Some(tallies) = &mut self.tallies {
            if standing != Standing::Fresh {
                tallies.agreed.include(&entry);
            }
            if standing != Standing::Dropped {
                tallies.merged.include(&entry);
            }
        }
    }

    /// Removes from each run the dots up to the number that `floor` gives for it:
    /// from `merged`, and from `agreed` too if that is the point.
    #[inline]
    pub fn remove(&mut self, point: Point, mut floor: impl FnMut(&Run) -> u64) {
        for at in 0..self.runs.len() {
            let through = floor(&self.runs[at]);
            if through > 0 {
                self.remove_from_run(at, point, through);
            }
        }
    }

    fn remove_from_run(&mut self, at: usize, point: Point, through: u64) {
        let run = &mut self.runs[at];
        let end = run.count_through(through);
        let kept_by_agreed = if point == Point::Agreed { 0 } else { end.min(run.agreed) };
        if let Some(tallies) = &mut self.tallies {
            run.entries[run.dropped.min(end)..end].iter().for_each(|entry| tallies.merged.exclude(entry));
            run.entries[kept_by_agreed..end.min(run.agreed)]
                .iter()
                .for_each(|entry| tallies.agreed.exclude(entry));
        }
        run.dropped = run.dropped.max(end.min(run.agreed));
        if kept_by_agreed < end {
            let lost_to_agreed = end.min(run.agreed) - kept_by_agreed;
            run.entries.drain(kept_by_agreed..end);
            run.dropped -= lost_to_agreed;
            run.agreed -= lost_to_agreed;
        }
    }

    /// Makes live in `agreed` a dot that is later than all its origin's agreed ones.
    /// `is_news` says that `merged` has neither seen it nor removed it ahead of time.
    #[inline]
    pub fn agree(&mut self, origin: Origin, entry: Entry, is_news: bool) -> Standing {
        let at = self.run_of(origin);
        let standing = match self.runs[at].fresh().first() {
            None if is_news => {
                self.push(origin, Standing::Fresh, entry);
                Standing::Agreed
            }
            Some(next) if *next == entry => Standing::Agreed,
            _ => {
                self.remove_from_run(at, Point::Merged, entry.number);
                let run = &mut self.runs[at];
                run.entries.insert(run.agreed, entry);
                run.dropped += 1;
                Standing::Dropped
            }
        };
        self.runs[at].agreed += 1;
        if let Some(tallies) = &mut self.tallies {
            tallies.agreed.include(&entry);
        }
        standing
    }

    /// Whether folding could save more than [`TALL`] dots, once they are all agreed and stable.
    pub fn wants_folding(&self) -> bool {
        self.runs.iter().map(|run| run.entries.len().saturating_sub(2)).sum::<usize>() > TALL
    }

    /// Sums each origin's agreed additions within `stable` into the last of them. Which dots are summed,
    /// and to what, depends on `agreed` alone. In `merged` the sum shares the fate of that last dot.
    pub fn fold(&mut self, stable: &Seen) {
        if self.runs.iter().map(|run| run.agreed).sum::<usize>() <= TALL {
            return;
        }
        let stable_count = |run: &Run| run.count_through(stable.get(run.origin)).min(run.agreed);
        let unstable = self.runs.iter().flat_map(|run| &run.entries[stable_count(run)..run.agreed]);
        let twinned_outside: HashSet<_> = unstable.filter_map(Entry::twin_key).collect();
        let folds = |entry: &Entry| {
            entry.kind != Kind::Set && entry.twin_key().is_none_or(|key| !twinned_outside.contains(&key))
        };
        let mut counted = HashSet::default();
        for run in std::mem::take(self).runs {
            let last = run.entries[..stable_count(&run)].iter().rposition(folds);
            let mut sum = 0;
            for (at, (standing, entry)) in run.entries().enumerate() {
                if Some(at) > last || !folds(entry) {
                    self.push(run.origin, standing, *entry);
                    continue;
                }
                if entry.twin_key().is_none_or(|key| counted.insert(key)) {
                    sum += i128::from(entry.amount);
                }
                if Some(at) == last {
                    let folded =
                        Entry { number: entry.number, id: 0, amount: clamp(sum), kind: Kind::Folded };
                    self.push(run.origin, standing, folded);
                }
            }
        }
    }
}
