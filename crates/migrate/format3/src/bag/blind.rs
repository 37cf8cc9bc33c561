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
use super::sum::{Knowledge, Scene, Standing};

/// The bounds in a cycle mostly meet at once, but could also close in by one unit in each round.
const MAX_ROUNDS: usize = 32;
/// Each round looks at every edit for each of them. So with a cycle among more than this, an item counts as
/// [long](super::long).
pub(super) const MAX_BESIDE_A_CYCLE: usize = 24;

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
    /// Twins and writers' numbers can make a cycle among them. They can then only be settled all at once.
    has_cycle: bool,
    /// There is a cycle and they are many, so they were left unsettled.
    is_tangled: bool,
}

#[derive(Clone, Copy, Debug)]
struct Pending {
    /// Among the standing edits.
    at: usize,
    has_shrunk: bool,
    /// What it asked for, less what it has shrunk by.
    rest: i64,
}

#[derive(Clone, Copy, PartialEq)]
enum Progress {
    Waiting,
    Begun,
    Settled,
}

impl Blinds {
    /// `rest` is what the decrease asked for, less what it has shrunk by. Returns its worth until it is settled.
    pub fn include(&mut self, scene: Scene, standing: &[Standing], at: usize, mut rest: i64) -> i64 {
        let decrease = &scene.rows[standing[at].row];
        let has_shrunk = rest < decrease.asked();
        if decrease.only_seen {
            rest = scene.increases_known(decrease, standing.iter(), rest);
        }
        if has_shrunk {
            self.known_to_shrunk.include(scene.cx, decrease);
        }
        if has_shrunk || decrease.only_seen {
            self.known.include(scene.cx, decrease);
            self.pending.extend((has_shrunk || rest > 0).then_some(Pending { at, has_shrunk, rest }));
        }
        -rest
    }

    pub fn has_pending(&self) -> bool {
        !self.pending.is_empty()
    }

    pub fn may_regain(&self) -> bool {
        self.pending.iter().any(|it| it.has_shrunk)
    }

    pub fn is_tangled(&self) -> bool {
        self.is_tangled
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
        let pending = self.in_causal_order(scene, standing, &pending);
        self.is_tangled = self.has_cycle && pending.len() > MAX_BESIDE_A_CYCLE;
        if self.is_tangled {
            return;
        }
        if self.has_cycle {
            return self.settle_cycle(scene, standing, &pending, takings);
        }
        let mut pasts = Pasts::new(scene, standing, pending.len());
        for it in pending {
            standing[it.at].worth = it.worth_beside(scene, &mut pasts, standing, takings);
            self.has_regained |= standing[it.at].worth < -it.rest;
        }
    }

    /// Breaking a cycle at one of its decreases would give another quantity once some of them are summed. So each takes
    /// what it surely can: the least is worked out from the most that the others take, and the most from the least.
    fn settle_cycle(
        &mut self,
        scene: Scene,
        least: &mut [Standing],
        pending: &[Pending],
        takings: &[Taking],
    ) {
        let mut most = least.to_vec();
        for it in pending {
            (least[it.at].worth, most[it.at].worth) = (0, -scene.rows[most[it.at].row].asked());
        }
        let mut pasts = [&*least, &most].map(|edits| Pasts::new(scene, edits, pending.len()));
        for _ in 0..MAX_ROUNDS {
            let mut has_changed = false;
            for it in pending {
                let worths = (
                    it.worth_beside(scene, &mut pasts[1], &most, takings),
                    it.worth_beside(scene, &mut pasts[0], least, takings),
                );
                has_changed |= worths != (least[it.at].worth, most[it.at].worth);
                (least[it.at].worth, most[it.at].worth) = worths;
            }
            if !has_changed {
                break;
            }
        }
        self.has_regained |= pending.iter().any(|it| least[it.at].worth < -it.rest);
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

impl Pending {
    fn worth_beside(self, scene: Scene, pasts: &mut Pasts, standing: &[Standing], takings: &[Taking]) -> i64 {
        let (decrease, row) = (&standing[self.at], &scene.rows[standing[self.at].row]);
        let is_later =
            |it: &&Taking| scene.knows(row, &standing[it.from]) && scene.is_after(&standing[it.by], decrease);
        let (mut most, mut named_later) = (self.rest, 0);
        if self.has_shrunk {
            most = most.max(scene.increases_known(row, standing.iter(), row.asked()));
        }
        if most > self.rest {
            named_later = takings.iter().filter(is_later).map(|it| i128::from(it.amount)).sum();
        }
        let found = pasts.found_by(standing, self.at, named_later + i128::from(most)).max(0);
        let kept = if row.only_seen { found.min(self.rest.into()) } else { self.rest.into() };
        -(kept.max(found - named_later) as i64)
    }
}
