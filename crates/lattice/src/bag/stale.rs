//! Edits from a disk that the collections did not wait for: a restored one, or one that was given up and has returned.
//!
//! What such an edit saw may be summed or forgotten by the time it comes. A removal would then leave all of a sum that it
//! saw a part of, and a blind decrease would outlive what it decreased, and swallow later adds. So both say how much they
//! *found* of each origin's increases. No list of bounded size can place every such edit exactly
//! (journal/late-copies-and-gaps.md). In doubt, a removal takes too little, and never an add that it did not see.

use foldhash::HashMap;

use super::row::{Detail, Parts, Row, Run};
use super::sum::{Scene, Standing};
use super::tally::Tally;
use crate::{Dot, Origin, Seen};

/// A blind decrease looks at no more than the newest so many edits, so that a busy item's cost no more.
const MAX_LOOKS: usize = 256;

/// Adds to the total of the dot's origin, and says where that is.
fn add(found: &mut Parts, dot: Dot, amount: i64) -> usize {
    let at = found.binary_search_by_key(&dot.origin, |(known, _)| known.origin).unwrap_or_else(|at| {
        found.insert(at, (dot, 0));
        at
    });
    found[at].1 = found[at].1.saturating_add(amount);
    at
}

pub(super) fn found_by_removal(scene: Scene, tally: &Tally, removal: &Row) -> Parts {
    let mut found = Parts::new();
    let rows = tally.standing().iter().filter(|edit| edit.share.is_none()).map(|edit| &scene.rows[edit.row]);
    for row in rows.filter(|row| row.increases() > 0 && scene.cx.knows(removal, row)) {
        let runs = row.summed().into_iter().flat_map(|summed| &summed.runs).map(|run| (run.first, run.total));
        let own = row.summed().is_none().then_some((row.dot, row.amount));
        for (dot, amount) in runs.chain(own).filter(|(_, amount)| *amount > 0) {
            let at = add(&mut found, dot, amount);
            found[at].0 = found[at].0.min(dot);
        }
    }
    found
}

pub(super) fn found_by_decrease(scene: Scene, tally: &Tally, decrease: &Row) -> Parts {
    let (mut found, mut needed) = (Parts::new(), decrease.asked());
    let edits = tally.standing().iter().rev().take(MAX_LOOKS).filter(|edit| edit.share.is_none());
    for row in edits.map(|edit| &scene.rows[edit.row]) {
        let amount = row.increases().min(needed);
        if amount > 0 && scene.cx.knows(decrease, row) {
            let at = add(&mut found, row.dot, amount);
            found[at].0 = found[at].0.max(row.dot);
            needed -= amount;
        }
        if needed == 0 {
            break;
        }
    }
    found
}

/// Shrinks the blind decreases among some `fresh` rows by what they found, as far as that is forgotten.
///
/// A replica does so when a row arrives, and at each collection. Both must end the same, so an increase counts as
/// forgotten only if no earlier row of its origin is left either. No later fold can then seem to have it.
#[inline]
pub(super) fn shrink_by_forgotten(fresh: &mut [Row], others_have_none_through: impl Fn(Dot) -> bool) {
    if fresh.iter().all(|row| row.blind().is_none()) {
        return;
    }
    let firsts = Firsts::of(fresh);
    let is_forgotten =
        |(dot, _): &(Dot, i64)| firsts.has_none_through(*dot) && others_have_none_through(*dot);
    for row in fresh {
        if let Detail::Blind(blind) = &mut row.detail {
            let (gone, kept): (Parts, Parts) = blind.found.iter().copied().partition(is_forgotten);
            blind.shrunk = gone.iter().map(|(_, amount)| *amount).fold(blind.shrunk, i64::saturating_add);
            blind.found = kept;
        }
    }
}

/// For each origin, the lowest number among some rows and all that they sum.
pub(super) struct Firsts(HashMap<Origin, u64>);

impl Firsts {
    pub fn of(rows: &[Row]) -> Self {
        let mut firsts = HashMap::default();
        for (row, dot) in rows.iter().flat_map(|row| row.dots().map(move |dot| (row, dot))) {
            let first = firsts.entry(dot.origin).or_insert(u64::MAX);
            *first = row.first_summed(dot.origin).unwrap_or(dot.number).min(*first);
        }
        Self(firsts)
    }

    pub fn has_none_through(&self, dot: Dot) -> bool {
        self.0.get(&dot.origin).is_none_or(|first| *first > dot.number)
    }
}

/// Marks the rows that stay while a later increase of their origin goes.
pub(super) fn note_outliving(rows: &mut [Row], stays: &[bool]) {
    let going = rows.iter().zip(stays).filter(|(row, stays)| !**stays && row.increases() > 0);
    let last: Seen = going.flat_map(|(row, _)| row.dots()).collect();
    for (row, _) in rows.iter_mut().zip(stays).filter(|(row, stays)| **stays && row.counts()) {
        let precedes = |dot: Dot| row.first_summed(dot.origin).unwrap_or(dot.number) < last.get(dot.origin);
        let outlives = row.dots().any(precedes);
        row.outlives_an_increase |= outlives;
    }
}

/// The runs of a fold that sums the edits `inside`, which have these `dots`, and leaves out the `rest`.
pub(super) fn runs_of<'a>(
    scene: Scene,
    inside: &[&Standing],
    dots: &Seen,
    rest: impl Iterator<Item = &'a Row>,
) -> Vec<Run> {
    let mut runs: Vec<_> =
        dots.iter().map(|first| Run { first, total: 0, taken: 0, is_broken: false }).collect();
    let mut include = |new: Run| {
        if let Ok(at) = runs.binary_search_by_key(&new.first.origin, |run| run.first.origin) {
            let run = &mut runs[at];
            (run.first, run.is_broken) = (run.first.min(new.first), run.is_broken || new.is_broken);
            (run.total, run.taken) =
                (run.total.saturating_add(new.total), run.taken.saturating_add(new.taken));
        }
    };
    for edit in inside.iter().filter(|edit| edit.share.is_none()) {
        for row in edit.copies().map(|at| &scene.rows[at]) {
            // A removal may have counted another copy than the sum does.
            let is_broken = row.outlives_an_increase || !edit.twins.is_empty() && row.increases() > 0;
            let alone = |first, total, is_broken| Run { first, total, taken: 0, is_broken };
            match row.summed().map(|summed| &summed.runs[..]) {
                None => include(alone(row.dot, row.increases(), is_broken)),
                Some([]) => row.saw.iter().for_each(|dot| include(alone(Dot { number: 0, ..dot }, 0, true))),
                Some(runs) => {
                    runs.iter().for_each(|run| include(Run { is_broken: run.is_broken || is_broken, ..*run }))
                }
            }
        }
    }
    for row in rest.filter(|row| row.increases() > 0 && dots.has(row.dot)) {
        let own = runs.iter_mut().find(|run| run.first.origin == row.dot.origin && run.first < row.dot);
        own.into_iter().for_each(|run| run.is_broken = true);
    }
    runs
}

/// The removals that saw a part of a fold, and what they leave of it.
pub(super) struct PartTaken {
    pub removals: Vec<usize>,
    pub amount: i64,
    runs: Vec<Run>,
    /// Of the increases that they did not see.
    unseen: i64,
}

impl PartTaken {
    /// `removals` must not know the whole `fold`.
    pub fn of(
        scene: Scene,
        tally: &Tally,
        fold: &Row,
        removals: impl Iterator<Item = usize>,
    ) -> Option<Self> {
        let summed = fold.summed().filter(|summed| summed.shares.is_empty())?;
        let mut part = Self { removals: Vec::new(), amount: 0, runs: Vec::new(), unseen: summed.increases };
        for at in removals {
            let Detail::Removal { found, .. } = &scene.rows[at].detail else { continue };
            // If the first that it found is in an unbroken run, so are the others, up to the run's end.
            for &(first, total) in found.iter().filter(|(first, _)| fold.may_sum(*first)) {
                let Some(place) = summed.runs.iter().position(|run| run.first.origin == first.origin) else {
                    continue;
                };
                let run = summed.runs[place];
                if !run.is_broken && total.min(run.total) > run.taken {
                    if part.removals.is_empty() {
                        part.runs.clone_from(&summed.runs);
                    }
                    let more = total.min(run.total).saturating_sub(part.runs[place].taken).max(0);
                    part.runs[place].taken = part.runs[place].taken.saturating_add(more);
                    part.unseen = part.unseen.saturating_sub(more).max(0);
                    part.removals.push(at);
                }
            }
        }
        part.removals.dedup();
        if part.removals.is_empty() {
            return None;
        }
        // A concurrent decrease of the fold may have taken from the removed part, and must then not take from the rest.
        let is_concurrent = |row: &&Row| !part.removals.iter().all(|at| scene.cx.had(row, &scene.rows[*at]));
        let from_fold = |row: &Row| match row.blind() {
            Some(_) => row.asked(),
            None => row
                .parts()
                .iter()
                .filter(|(dot, _)| fold.may_sum(*dot))
                .map(|it| it.1)
                .fold(0, i64::saturating_add),
        };
        let edits = tally.standing().iter().map(|edit| &scene.rows[edit.row]).filter(|row| row.amount < 0);
        part.amount = edits
            .filter(is_concurrent)
            .map(from_fold)
            .fold(part.unseen, i64::saturating_add)
            .min(fold.amount);
        Some(part)
    }

    /// Makes it part of the fold, so that the removals can be forgotten.
    pub fn apply_to(self, fold: &mut Row) {
        if let Detail::Fold(summed) = &mut fold.detail {
            (fold.amount, summed.increases, summed.runs) =
                (self.amount, self.unseen.max(self.amount), self.runs);
        }
    }
}
