//! What a blind decrease takes once some of the increases that it saw have been removed.
//!
//! It named none of them, so it cannot tell whether it decreased those or others. If it just shrank by all that was
//! removed, one removed unit would end any number of decreases. So it *regains* as much as is left of all that it saw,
//! after the decreases that came before it, and after the later ones that named those increases.

use super::row::Row;
use super::sum::{Knowledge, Scene, Standing, Sum};

/// A part that one standing edit names of another, by their places.
pub(super) struct Taking {
    pub by: usize,
    pub from: usize,
    pub amount: i64,
}

/// The standing blind decreases of one item that have shrunk.
#[derive(Clone, Debug, Default)]
pub(super) struct Shrunk {
    /// Those that have yet to regain, by their places among the standing edits.
    pending: Vec<usize>,
    known: Knowledge,
    has_regained: bool,
}

impl Shrunk {
    pub fn include(&mut self, scene: Scene, at: usize, decrease: &Row) {
        self.pending.push(at);
        self.known.include(scene.cx, decrease);
    }

    pub fn has_pending(&self) -> bool {
        !self.pending.is_empty()
    }

    /// Whether a change to what is left of this edit may change what they regain.
    pub fn depend_on(&self, scene: Scene, edit: &Standing) -> bool {
        scene.copies(edit).any(|copy| self.known.may_know(copy))
    }

    /// A new decrease must then name nothing. They would yield to it, and the quantity would not fall.
    pub fn has_regained(&self) -> bool {
        self.has_regained
    }

    /// Raises what the pending ones take, each after those that it saw.
    pub fn regain(&mut self, scene: Scene, standing: &mut [Standing], takings: &[Taking]) {
        // Twins and writers' numbers can make a cycle, which every replica must break at the same place.
        let mut pending = std::mem::take(&mut self.pending);
        pending.sort_unstable_by_key(|at| scene.rows[standing[*at].row].place());
        let mut is_begun = vec![false; pending.len()];
        for first in 0..pending.len() {
            // Each with the first of the others that it has yet to be compared with.
            let mut path = Vec::from_iter((!is_begun[first]).then_some((first, first)));
            while let Some((next, from)) = path.pop() {
                is_begun[next] = true;
                let edit = &standing[pending[next]];
                let is_due =
                    |other: &usize| !is_begun[*other] && scene.is_after(edit, &standing[pending[*other]]);
                if let Some(earlier) = (from..pending.len()).find(is_due) {
                    path.extend([(next, earlier), (earlier, first)]);
                    continue;
                }
                let worth = -left_for(scene, standing, edit, takings);
                if worth < edit.worth {
                    (standing[pending[next]].worth, self.has_regained) = (worth, true);
                }
            }
        }
    }
}

/// How much of a decrease the edits that stand and that it saw can still cover.
fn left_for(scene: Scene, standing: &[Standing], decrease: &Standing, takings: &[Taking]) -> i64 {
    let row = &scene.rows[decrease.row];
    let most = scene.increases_known(row, standing.iter(), row.asked());
    if most <= -decrease.worth {
        return most;
    }
    let is_past = |edit: &&Standing| match edit.worth {
        0 => false,
        _ if scene.rows[edit.row].amount < 0 => scene.is_after(decrease, edit),
        _ => scene.knows(row, edit),
    };
    let is_later =
        |it: &&Taking| scene.knows(row, &standing[it.from]) && scene.is_after(&standing[it.by], decrease);
    let named_later: i128 = takings.iter().filter(is_later).map(|it| i128::from(it.amount)).sum();
    let past: Vec<_> = standing.iter().filter(is_past).collect();
    // Forgiving only adds, so this much is there without the dearer sum.
    let changes = past.iter().filter(|edit| !scene.rows[edit.row].is_removal());
    if changes.map(|edit| i128::from(edit.worth)).sum::<i128>() - named_later >= most.into() {
        return most;
    }
    (Sum::of(scene, past.into_iter()).value() - named_later).clamp(0, most.into()) as i64
}
