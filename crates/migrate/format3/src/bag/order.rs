//! Finding which of a list of edits came before or after another, without a look at each.
//!
//! The answers are bounds. They hold in any order of the list, and are narrow if that is roughly a causal one.

use std::ops::Range;

use foldhash::HashMap;

use super::sum::{Scene, Standing};
use crate::Origin;

/// Finds edits by their dots, by the dots that they saw, and by their writers' numbers.
#[derive(Clone, Debug, Default)]
pub(super) struct Order {
    by_dot: Index,
    by_saw: Index,
    by_number: Index,
    len: usize,
}

impl Order {
    /// For a few questions, a look at each edit is cheaper.
    pub fn if_worth_it<'a>(
        scene: Scene,
        edits: impl Iterator<Item = &'a Standing>,
        questions: usize,
    ) -> Option<Self> {
        const FEW_QUESTIONS: usize = 2;
        (questions > FEW_QUESTIONS).then(|| Self::of(scene, edits))
    }

    pub fn of<'a>(scene: Scene, edits: impl Iterator<Item = &'a Standing>) -> Self {
        let mut order = Self::default();
        edits.for_each(|edit| order.push(scene, edit));
        order
    }

    pub fn push(&mut self, scene: Scene, edit: &Standing) {
        self.for_each_key(scene, edit, Index::note);
        self.len += 1;
    }

    /// `edit` must be the last.
    pub fn pop(&mut self, scene: Scene, edit: &Standing) {
        self.len -= 1;
        self.for_each_key(scene, edit, |index, key, _, at| index.withdraw(key, at));
    }

    fn for_each_key(&mut self, scene: Scene, edit: &Standing, visit: impl Fn(&mut Index, u64, u64, usize)) {
        for copy in scene.faces(edit) {
            copy.dots().for_each(|dot| visit(&mut self.by_dot, dot.origin.0, dot.number, self.len));
            copy.name.numbered.inspect(|it| visit(&mut self.by_number, it.writer, it.number, self.len));
        }
        let saw = scene.cx.saw(scene.face(edit));
        saw.for_each(|dot| visit(&mut self.by_saw, dot.origin.0, dot.number, self.len));
    }

    /// The edit came after all that are before this range, and knows none that is beyond it.
    pub fn in_doubt(&self, scene: Scene, edit: &Standing) -> Range<usize> {
        if edit.share.is_some() {
            return 0..self.len;
        }
        let row = &scene.rows[edit.row];
        let (mut from, mut until) = (self.first_to_know(scene, edit), 0);
        for origin in self.by_dot.keys() {
            let last_seen = scene.cx.reach(&row.saw, Origin(origin));
            from = from.min(self.by_dot.first_above(origin, last_seen));
            until = until.max(self.by_dot.end_through(origin, last_seen));
        }
        if let Some(it) = row.name.numbered {
            from = from.min(self.by_number.first_above(it.writer, it.number.saturating_sub(1)));
            until = until.max(self.by_number.end_through(it.writer, it.number.saturating_sub(1)));
        }
        let until = until.min(self.len);
        from.min(until)..until
    }

    /// None before this place knows the edit.
    pub fn first_to_know(&self, scene: Scene, edit: &Standing) -> usize {
        let mut first = if edit.share.is_some() { 0 } else { self.len };
        for copy in scene.copies(edit) {
            first = first.min(self.by_saw.first_above(copy.dot.origin.0, copy.dot.number.saturating_sub(1)));
            if let Some(it) = copy.name.numbered {
                first = first.min(self.by_number.first_above(it.writer, it.number));
            }
        }
        first
    }
}

/// Numbers under keys, noted at places that never fall.
#[derive(Clone, Debug, Default)]
struct Index(HashMap<u64, Extremes>);

/// Both rise in their numbers and in their places.
#[derive(Clone, Debug, Default)]
struct Extremes {
    /// Those that are higher than all before them.
    highs: Vec<(u64, usize)>,
    /// Those that are lower than all after them.
    lows: Vec<(u64, usize)>,
}

impl Index {
    fn keys(&self) -> impl Iterator<Item = u64> {
        self.0.keys().copied()
    }

    fn note(&mut self, key: u64, number: u64, at: usize) {
        let Extremes { highs, lows } = self.0.entry(key).or_default();
        if highs.last().is_none_or(|(high, _)| *high < number) {
            highs.push((number, at));
        }
        lows.truncate(lows.partition_point(|(low, _)| *low < number));
        lows.push((number, at));
    }

    /// Takes back what was noted at the last place. A low stays for those that it displaced, and only widens a bound.
    fn withdraw(&mut self, key: u64, at: usize) {
        if let Some(Extremes { highs, .. }) = self.0.get_mut(&key) {
            highs.truncate(highs.partition_point(|(_, place)| *place < at));
        }
    }

    /// The first place with a number above this one, or `usize::MAX`.
    fn first_above(&self, key: u64, number: u64) -> usize {
        let highs = self.0.get(&key).map_or(&[][..], |it| &it.highs);
        highs.get(highs.partition_point(|(high, _)| *high <= number)).map_or(usize::MAX, |(_, at)| *at)
    }

    /// One past the last place with a number up to this one, or 0.
    fn end_through(&self, key: u64, number: u64) -> usize {
        let lows = self.0.get(&key).map_or(&[][..], |it| &it.lows);
        lows[..lows.partition_point(|(low, _)| *low <= number)].last().map_or(0, |(_, at)| at + 1)
    }
}
