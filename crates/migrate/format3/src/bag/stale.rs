//! Edits from a disk that the collections did not wait for: a restored one, or one that was given up and has returned.
//!
//! What such an edit saw may be summed or forgotten by the time it comes. A removal would then leave all of a sum that it
//! saw a part of, and a blind decrease would outlive what it decreased, and swallow later adds. So both say how much they
//! *found* of each origin's increases. No list of bounded size can place every such edit exactly
//! (journal/late-copies-and-gaps.md). In doubt, a removal takes too little, and never an add that it did not see.

use super::row::{Detail, Row, Run};
use super::sum::Scene;
use super::tally::Tally;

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
}
