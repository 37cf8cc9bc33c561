//! What a blind decrease takes once some of the increases that it saw have been removed.
//!
//! It named none of them, so it cannot tell whether it decreased those or others. If it just shrank by all that was
//! removed, one removed unit would end any number of decreases. So it *regains* as much as is left of all that it saw,
//! after the decreases that came before it, and after the later ones that named those increases.

use super::row::Row;
use super::sum::{Knowledge, Scene, Standing, Sum};
use crate::Dot;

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

    /// Raises what the pending ones take, each after those that it saw. `increase` finds the standing increase with a dot.
    pub fn regain(
        &mut self,
        scene: Scene,
        standing: &mut [Standing],
        increase: impl Fn(Dot) -> Option<usize>,
    ) {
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
                let worth = -left_for(scene, standing, edit, &increase);
                if worth < edit.worth {
                    (standing[pending[next]].worth, self.has_regained) = (worth, true);
                }
            }
        }
    }
}

/// How much of a decrease the edits that stand and that it saw can still cover.
fn left_for(
    scene: Scene,
    standing: &[Standing],
    decrease: &Standing,
    increase: impl Fn(Dot) -> Option<usize>,
) -> i64 {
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
    let mut named_later = 0;
    for edit in standing {
        let parts = scene.rows[edit.row].parts();
        if !parts.is_empty() && scene.is_after(edit, decrease) {
            let is_known = |dot| increase(dot).is_some_and(|at| scene.knows(row, &standing[at]));
            named_later += parts.iter().filter(|it| is_known(it.0)).map(|it| i128::from(it.1)).sum::<i128>();
        }
    }
    let past: Vec<_> = standing.iter().filter(is_past).collect();
    // Forgiving only adds, so this much is there without the dearer sum.
    let changes = past.iter().filter(|edit| !scene.rows[edit.row].is_removal());
    if changes.map(|edit| i128::from(edit.worth)).sum::<i128>() - named_later >= most.into() {
        return most;
    }
    (Sum::of(scene, past.into_iter()).value() - named_later).clamp(0, most.into()) as i64
}
