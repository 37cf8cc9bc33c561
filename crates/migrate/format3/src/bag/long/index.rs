//! A long item's edits, filed so that "the total of those that a row knows" takes a few binary searches.
//!
//! A row knows a prefix of each origin's edits, except that among its own writer's it knows the lower numbers. So each
//! edit is filed in a *lane* of its origin, among its writer's edits in that lane, and among all its writer's.

use foldhash::HashMap;

use super::super::forget::Earliest;
use super::super::row::{Context, Row};
use super::run::{AllFigures, Column, Figures, Highs, Lows, Run};
use crate::{Dot, Numbered, Origin, Seen};

/// An origin's increases are spread over up to this many lanes, so that in each a later one saw at least as much.
/// A session that is ahead of its replica, or an edit that was overtaken, breaks that order.
const LANES_FOR_EACH_ORIGIN: usize = 4;

/// The edits that some row knows.
#[derive(Clone, Debug)]
pub(super) struct Past {
    pub dots: Seen,
    /// Of this writer's edits, just those below this number.
    pub numbered: Option<Numbered>,
}

impl Past {
    pub fn of(cx: Context, row: &Row) -> Self {
        Self { dots: cx.saw(row).collect(), numbered: row.name.numbered }
    }
}

/// Some of one origin's increases, or all its decreases, in the order of their dots.
#[derive(Clone, Debug)]
struct Lane {
    origin: Origin,
    run: Run,
    saw: Vec<Saw>,
}

impl Lane {
    fn first_to_see(&self, news: &Earliest) -> Option<usize> {
        let first = |dot: Dot| {
            let saw = self.saw.iter().find(|saw| saw.origin == dot.origin)?;
            saw.at_most.first_above(dot.number.saturating_sub(1))
        };
        news.dots().filter_map(first).min()
    }
}

/// How much of one origin the edits of a lane saw.
#[derive(Clone, Debug)]
struct Saw {
    origin: Origin,
    at_most: Highs,
    /// Only for increases: they came after all its decreases up to there.
    at_least: Lows,
}

/// One writer's edits in one lane.
#[derive(Clone, Debug, Default)]
struct Own {
    run: Run,
    /// Of their numbers.
    highs: Highs,
    lows: Lows,
}

#[derive(Clone, Copy, Debug)]
enum RunName {
    Lane(usize),
    Own(u64, usize),
    Writer(u64),
}

/// Either the increases or the decreases.
#[derive(Clone, Debug, Default)]
pub(super) struct Index {
    lanes: Vec<Lane>,
    /// By writer and lane.
    own: HashMap<(u64, usize), Own>,
    writers: HashMap<u64, Run>,
    /// The runs that are not summed up.
    touched: Vec<RunName>,
}

impl Index {
    /// Roughly, as measured. Each edit is noted for every origin that it saw.
    pub fn heap_bytes(&self) -> usize {
        const EDIT_BYTES: usize = 12;
        const SAW_BYTES: usize = 5;
        const NUMBERED_BYTES: usize = 24;
        const WRITER_BYTES: usize = 520;
        let numbered = if self.writers.is_empty() { 0 } else { NUMBERED_BYTES };
        let of_lane = |lane: &Lane| {
            let noted: usize = lane.saw.iter().map(|saw| saw.at_most.len() + saw.at_least.len()).sum();
            lane.run.len() * (EDIT_BYTES + numbered) + noted * SAW_BYTES
        };
        self.lanes.iter().map(of_lane).sum::<usize>() + self.own.len() * WRITER_BYTES
    }

    /// Files an edit that saw `dots`, and surely came after the decreases up to `sure`. Returns its lane, and the first
    /// edit there that was sure of more, if there is any.
    pub fn push(&mut self, at: usize, row: &Row, dots: &Seen, sure: &Seen) -> (usize, Option<usize>) {
        let number = self.lane_for(row.dot.origin, sure);
        self.touch(number, row);
        let lane = &mut self.lanes[number];
        let (place, mut lowered) = (lane.run.len(), lane.run.len());
        for Dot { origin, .. } in dots.iter().chain(sure.iter()) {
            if !lane.saw.iter().any(|saw| saw.origin == origin) {
                lane.saw.push(Saw { origin, at_most: Highs::default(), at_least: Lows::default() });
            }
        }
        for saw in &mut lane.saw {
            saw.at_most.push(dots.get(saw.origin), place);
            lowered = lowered.min(saw.at_least.push(sure.get(saw.origin), place));
        }
        lane.run.push(row.dot.number, at);
        if let Some(it) = row.name.numbered {
            let own = self.own.entry((it.writer, number)).or_default();
            own.highs.push(it.number, own.run.len());
            own.lows.push(it.number, own.run.len());
            own.run.push(row.dot.number, at);
            self.writers.entry(it.writer).or_default().push(it.number, at);
        }
        (number, (lowered < place).then(|| lane.run.edit(lowered)))
    }

    /// The first lane whose last edit was sure of no more. Failing that, the origin's last lane takes it out of order.
    fn lane_for(&mut self, origin: Origin, sure: &Seen) -> usize {
        let fits = |lane: &Lane| lane.saw.iter().all(|saw| saw.at_least.last() <= sure.get(saw.origin));
        let mut lanes = self.lanes.iter().enumerate().filter(|(_, lane)| lane.origin == origin);
        let found =
            lanes.clone().find(|(_, lane)| fits(lane)).or_else(|| lanes.nth(LANES_FOR_EACH_ORIGIN - 1));
        found.map(|(number, _)| number).unwrap_or_else(|| {
            self.lanes.push(Lane { origin, run: Run::default(), saw: Vec::new() });
            self.lanes.len() - 1
        })
    }

    /// Notes that the figures of this edit have changed. [`sum_up`](Self::sum_up) must follow before any total is read.
    pub fn touch(&mut self, lane: usize, row: &Row) {
        let by_writer = row.name.numbered.into_iter().flat_map(|it| {
            [(RunName::Own(it.writer, lane), row.dot.number), (RunName::Writer(it.writer), it.number)]
        });
        for (name, key) in by_writer.chain([(RunName::Lane(lane), row.dot.number)]) {
            if self.run_mut(name).touch(key) {
                self.touched.push(name);
            }
        }
    }

    pub fn sum_up(&mut self, figures: &AllFigures, dot_of: impl Fn(usize) -> Dot) {
        for name in std::mem::take(&mut self.touched) {
            self.run_mut(name).sort(&dot_of);
            self.sum_through(name, u64::MAX, figures);
        }
    }

    /// Sums up an edit's lane as far as that edit. Nothing may have been pushed since all was last summed up.
    pub fn sum_up_lane(&mut self, lane: usize, row: &Row, figures: &AllFigures) {
        self.sum_through(RunName::Lane(lane), row.dot.number, figures);
        if let Some(it) = row.name.numbered {
            self.sum_through(RunName::Own(it.writer, lane), row.dot.number, figures);
        }
    }

    /// The same for every lane as far as these dots, but only to find the largest debts.
    pub fn sum_up_lanes(&mut self, dots: &Seen, figures: &AllFigures) {
        for lane in &mut self.lanes {
            lane.run.sum_through(dots.get(lane.origin), figures, Column::Taken);
        }
    }

    /// The same for a writer's edits below a number.
    pub fn sum_up_writer(&mut self, it: Numbered, figures: &AllFigures) {
        if it.number > 0 && self.writers.contains_key(&it.writer) {
            self.sum_through(RunName::Writer(it.writer), it.number - 1, figures);
        }
    }

    /// A row may know its writer's increases without having seen their dots, and so before their debts are settled.
    fn sum_through(&mut self, name: RunName, key: u64, figures: &AllFigures) {
        let debts = if let RunName::Writer(_) = name { Column::Most } else { Column::Taken };
        self.run_mut(name).sum_through(key, figures, debts);
    }

    fn run_mut(&mut self, name: RunName) -> &mut Run {
        match name {
            RunName::Lane(lane) => &mut self.lanes[lane].run,
            RunName::Own(writer, lane) => &mut self.own.entry((writer, lane)).or_default().run,
            RunName::Writer(writer) => self.writers.entry(writer).or_default(),
        }
    }

    /// Each lane, with the edits that this writer has there.
    fn lanes_for(&self, numbered: Option<Numbered>) -> impl Iterator<Item = (&Lane, Option<&Own>)> {
        let writer = numbered.map(|it| it.writer).filter(|writer| self.writers.contains_key(writer));
        let own = move |lane| self.own.get(&(writer?, lane));
        self.lanes.iter().enumerate().map(move |(number, lane)| (lane, own(number)))
    }

    /// The total of a writer's edits below a number.
    pub fn total_below(&self, it: Numbered, column: Column) -> i128 {
        self.writers.get(&it.writer).map_or(0, |run| run.total(run.count_below(it.number), column))
    }

    pub fn total_in(&self, past: &Past, column: Column) -> i128 {
        let of_others = self.lanes_for(past.numbered).map(|(lane, own)| {
            let last = past.dots.get(lane.origin);
            lane.run.total_through(last, column) - own.map_or(0, |own| own.run.total_through(last, column))
        });
        of_others.sum::<i128>() + past.numbered.map_or(0, |it| self.total_below(it, column))
    }

    /// The number below which the dots of a past cover all its writer's edits in it.
    pub fn covered_below(&self, past: &Past) -> Option<Numbered> {
        let lowest_beyond = self.lanes_for(past.numbered).filter_map(|(lane, own)| {
            let first = own?.run.count_through(past.dots.get(lane.origin));
            (first < own?.run.len()).then_some(own?.lows.lowest_from(first))
        });
        past.numbered.map(|it| Numbered { number: lowest_beyond.fold(it.number, u64::min), ..it })
    }

    /// The dots of a past, up to the first edit here that is not in it because of its writer's number.
    pub fn surely_in(&self, past: &Past) -> Seen {
        let mut dots = past.dots.clone();
        for (lane, own) in self.lanes_for(past.numbered) {
            let higher = own.zip(past.numbered).and_then(|(own, it)| {
                own.highs.first_above(it.number.saturating_sub(1)).map(|place| own.run.key(place))
            });
            higher.inspect(|number| stop_before(&mut dots, Dot { origin: lane.origin, number: *number }));
        }
        dots
    }

    /// Dots that cover all the edits here that are in a past.
    pub fn covering(&self, past: &Past) -> Seen {
        let last_in = |(lane, own): (&Lane, Option<&Own>)| {
            let last = |run: &Run, count: usize| count.checked_sub(1).map_or(0, |place| run.key(place));
            let by_dot = last(&lane.run, lane.run.count_through(past.dots.get(lane.origin)));
            let by_number = own.zip(past.numbered).filter(|(_, it)| it.number > 0).map_or(0, |(own, it)| {
                last(&own.run, own.lows.first_at_least(it.number).unwrap_or(own.run.len()))
            });
            Dot { origin: lane.origin, number: by_dot.max(by_number) }
        };
        self.lanes_for(past.numbered).map(last_in).collect()
    }

    /// The total of each lane's increases from where on all were sure of these `dots`. It leaves out those of
    /// `without`'s writer, and those beyond `within`. The last value says whether it has counted `mark`.
    pub fn total_after(
        &self,
        dots: &Seen,
        within: Option<&Seen>,
        without: Option<Numbered>,
        mark: Option<(usize, Dot)>,
    ) -> (i128, bool) {
        let (mut total, mut has_mark) = (0, false);
        for (number, (lane, own)) in self.lanes_for(without).enumerate() {
            let first_sure_of = |dot: Dot| {
                lane.saw.iter().find(|saw| saw.origin == dot.origin)?.at_least.first_at_least(dot.number)
            };
            let Some(first) = dots.iter().try_fold(0, |first, dot| Some(first_sure_of(dot)?.max(first)))
            else {
                continue;
            };
            let (first, last) = (lane.run.key(first), within.map_or(u64::MAX, |it| it.get(lane.origin)));
            if first <= last {
                let sum = |run: &Run| {
                    run.total_through(last, Column::Most) - run.total(run.count_below(first), Column::Most)
                };
                total += sum(&lane.run) - own.map_or(0, |own| sum(&own.run));
                has_mark |=
                    mark.is_some_and(|(at, dot)| at == number && (first..=last).contains(&dot.number));
            }
        }
        (total, has_mark)
    }

    /// Each lane, and how many of its edits these dots cover.
    pub fn lanes_through(&self, dots: &Seen) -> impl Iterator<Item = (&Run, usize)> {
        self.lanes.iter().map(|lane| (&lane.run, lane.run.count_through(dots.get(lane.origin))))
    }

    /// Among a writer's edits below a number, the last and the one with the largest debt.
    pub fn last_and_deepest_below(&self, it: Numbered, figures: &AllFigures) -> impl Iterator<Item = usize> {
        self.writers.get(&it.writer).into_iter().flat_map(move |run| {
            let count = run.count_below(it.number);
            let places = count.checked_sub(1).into_iter().chain(run.deepest(0..count, figures, Column::Most));
            places.map(|place| run.edit(place))
        })
    }

    /// The edits of an origin from this dot on.
    pub fn edits_from(&self, dot: Dot) -> impl Iterator<Item = usize> {
        let lanes = self.lanes.iter().filter(move |lane| lane.origin == dot.origin);
        lanes.flat_map(move |lane| lane.run.edits_from(lane.run.count_below(dot.number)))
    }

    /// The first edit of each lane that saw one of the `news`.
    pub fn first_to_see(&self, news: &Earliest) -> impl Iterator<Item = usize> {
        self.lanes.iter().filter_map(|lane| Some(lane.run.edit(lane.first_to_see(news)?)))
    }

    /// Their dots.
    pub fn first_dots_to_see(&self, news: &Earliest) -> impl Iterator<Item = Dot> {
        let first =
            |lane: &Lane| Some(Dot { origin: lane.origin, number: lane.run.key(lane.first_to_see(news)?) });
        self.lanes.iter().filter_map(first)
    }

    /// At least the edits that know one of the `news`.
    pub fn may_know(&self, news: &Earliest) -> impl Iterator<Item = usize> {
        let by_dot = self
            .lanes
            .iter()
            .flat_map(|lane| lane.run.edits_from(lane.first_to_see(news).unwrap_or(usize::MAX)));
        let runs = news.numbers().filter_map(|it| Some((self.writers.get(&it.writer)?, it.number)));
        by_dot.chain(runs.flat_map(|(run, number)| run.edits_from(run.count_through(number))))
    }
}

pub(super) fn stop_before(dots: &mut Seen, dot: Dot) {
    if dots.has(dot) {
        dots.set(Dot { number: dot.number.saturating_sub(1), ..dot });
    }
}

/// The amounts of some adds, sets or increases by a change.
#[derive(Clone, Debug)]
pub(in crate::bag) struct Totals(Index);

impl Totals {
    pub fn of<'a>(rows: impl Iterator<Item = &'a Row>) -> Self {
        let (mut index, mut rows) = (Index::default(), Vec::from_iter(rows));
        rows.sort_unstable_by_key(|row| row.dot);
        rows.iter().enumerate().for_each(|(at, row)| _ = index.push(at, row, &Seen::NONE, &Seen::NONE));
        let figures = AllFigures::from_iter(
            rows.iter().map(|row| Figures { amounts: [row.increases(); 2], debts: [0; 2] }),
        );
        index.sum_up(&figures, |at| rows[at].dot);
        Self(index)
    }

    /// The total of those that a row knows.
    pub fn known_to(&self, cx: Context, row: &Row) -> i64 {
        if self.0.lanes.is_empty() {
            return 0;
        }
        crate::wire::clamp(self.0.total_in(&Past::of(cx, row), Column::Most))
    }
}
