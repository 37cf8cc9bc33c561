//! What a blind decrease takes, where that depends on the quantity that it saw.
//!
//! With `only_seen` it could take from a concurrent increase, since it named none. So it takes at most that quantity.
//!
//! And once some of the increases that it saw are removed, it cannot tell whether it decreased those or others. If it just
//! shrank by all that was removed, one removed unit would end any number of decreases. So it *regains* as much as is left
//! of all that it saw, after the decreases that came before it, and after the later ones that named those increases.

use super::forget::Earliest;
use super::order::Order;
use super::past::Pasts;
use super::row::Row;
use super::sum::{Knowledge, Scene, Standing};

/// A part that one standing edit names of another, by their places.
pub(super) struct Taking {
    pub by: usize,
    pub from: usize,
    pub amount: i64,
}

/// The standing blind decreases of one item that have shrunk, or say `only_seen`.
#[derive(Clone, Debug, Default)]
pub(super) struct Blinds {
    /// Those whose worth is yet to be settled.
    pending: Vec<Pending>,
    known: Knowledge,
    known_to_shrunk: Knowledge,
    has_regained: bool,
    /// Twins and writers' numbers can make a cycle among them. Every replica must break it at the same place, and only
    /// settling all at once does that.
    has_cycle: bool,
}

#[derive(Clone, Copy, Debug)]
struct Pending {
    /// Among the standing edits.
    at: usize,
    has_shrunk: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Progress {
    Waiting,
    Begun,
    Settled,
}

impl Blinds {
    /// `rest` is what the decrease takes so far.
    pub fn include(&mut self, scene: Scene, at: usize, decrease: &Row, has_shrunk: bool, rest: i64) {
        if has_shrunk {
            self.known_to_shrunk.include(scene.cx, decrease);
        }
        if has_shrunk || decrease.only_seen {
            self.known.include(scene.cx, decrease);
            self.pending.extend((has_shrunk || rest > 0).then_some(Pending { at, has_shrunk }));
        }
    }

    pub fn has_pending(&self) -> bool {
        !self.pending.is_empty()
    }

    pub fn may_regain(&self) -> bool {
        self.pending.iter().any(|it| it.has_shrunk)
    }

    pub fn has_cycle(&self) -> bool {
        self.has_cycle
    }

    /// Whether this edit's arrival may change what they take.
    pub fn depend_on(&self, scene: Scene, edit: &Standing) -> bool {
        self.has_cycle || scene.copies(edit).any(|copy| self.known.may_know(copy))
    }

    pub fn yield_to_a_taking_from(&self, scene: Scene, increase: &Standing) -> bool {
        scene.copies(increase).any(|copy| self.known_to_shrunk.may_know(copy))
    }

    /// A new decrease must then name nothing. They would yield to it, and the quantity would not fall.
    pub fn has_regained(&self) -> bool {
        self.has_regained
    }

    /// Gives their `earlier` worths back to the pending ones that depend on none of the `news`, not even through others.
    pub fn keep_unaffected(
        &mut self,
        scene: Scene,
        standing: &mut [Standing],
        mut news: Earliest,
        earlier: &[i64],
    ) {
        let mut unaffected = std::mem::take(&mut self.pending);
        loop {
            let count = self.pending.len();
            self.pending.extend(unaffected.extract_if(.., |it| {
                let row = &scene.rows[standing[it.at].row];
                let is_affected =
                    it.has_shrunk || news.may_include(row.dot) || news.may_be_known_to(scene.cx, row);
                scene
                    .copies(&standing[it.at])
                    .filter(|_| is_affected)
                    .for_each(|copy| _ = news.include(copy));
                is_affected
            }));
            if self.pending.len() == count {
                break;
            }
        }
        unaffected.into_iter().for_each(|it| standing[it.at].worth = earlier[it.at]);
    }

    /// Works out what the pending ones take, each after those that it saw.
    pub fn settle(&mut self, scene: Scene, standing: &mut [Standing], takings: &[Taking]) {
        let mut pending = std::mem::take(&mut self.pending);
        pending.sort_unstable_by_key(|it| scene.rows[standing[it.at].row].place());
        let mut pasts = Pasts::new(scene, standing, pending.len());
        for Pending { at, has_shrunk } in self.in_causal_order(scene, standing, &pending) {
            if scene.rows[standing[at].row].only_seen {
                standing[at].worth =
                    -(pasts.found_by(standing, at, (-standing[at].worth).into()).max(0) as i64);
            }
            let worth = if has_shrunk { -left_for(scene, &mut pasts, standing, at, takings) } else { 0 };
            if worth < standing[at].worth {
                (standing[at].worth, self.has_regained) = (worth, true);
            }
        }
    }

    fn in_causal_order(&mut self, scene: Scene, standing: &[Standing], pending: &[Pending]) -> Vec<Pending> {
        let edit = |place: usize| &standing[pending[place].at];
        let order = Order::if_worth_it(scene, (0..pending.len()).map(edit), pending.len());
        let until = |place| order.as_ref().map_or(pending.len(), |it| it.in_doubt(scene, edit(place)).end);
        let (mut progress, mut sorted) = (vec![Progress::Waiting; pending.len()], Vec::new());
        for first in 0..pending.len() {
            // Each with the others that it has yet to be compared with.
            let mut path =
                Vec::from_iter((progress[first] == Progress::Waiting).then(|| (first, first..until(first))));
            while let Some((next, mut others)) = path.pop() {
                progress[next] = Progress::Begun;
                let is_due = |other: &usize| {
                    progress[*other] != Progress::Settled && scene.is_after(edit(next), edit(*other))
                };
                match others.find(is_due) {
                    Some(earlier) if progress[earlier] == Progress::Waiting => {
                        path.extend([(next, others), (earlier, first..until(earlier))])
                    }
                    Some(_) => {
                        self.has_cycle = true;
                        path.push((next, others));
                    }
                    None => {
                        progress[next] = Progress::Settled;
                        sorted.push(pending[next]);
                    }
                }
            }
        }
        sorted
    }
}

/// How much of a decrease the edits that stand and that it saw can still cover.
fn left_for(scene: Scene, pasts: &mut Pasts, standing: &[Standing], at: usize, takings: &[Taking]) -> i64 {
    let (decrease, row) = (&standing[at], &scene.rows[standing[at].row]);
    let most = scene.increases_known(row, standing.iter(), row.asked());
    if most <= -decrease.worth {
        return most;
    }
    let is_later =
        |it: &&Taking| scene.knows(row, &standing[it.from]) && scene.is_after(&standing[it.by], decrease);
    let named_later: i128 = takings.iter().filter(is_later).map(|it| i128::from(it.amount)).sum();
    (pasts.found_by(standing, at, named_later + i128::from(most)) - named_later).max(0) as i64
}
