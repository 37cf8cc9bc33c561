//! The quantity that a blind decrease found: the [sum](super::sum) of just those edits that it saw.
//!
//! A new sum for each would cost the square of a busy item's edits. But one decrease saw much the same as the last. So one
//! sum is kept, which is wound back to before the first edit that the next did not see, and then goes on.

use std::ops::Range;

use super::order::Order;
use super::row::Kind;
use super::sum::{Scene, Standing, Sum, Undo};

/// It refers to edits by their places among the standing ones.
pub(super) struct Pasts<'a> {
    scene: Scene<'a>,
    order: Option<Order>,
    sets: Vec<usize>,
    /// What each edit adds to the last past, and the edits about which that was in doubt.
    worths: Vec<i64>,
    doubted: Range<usize>,
    plain: i128,
    /// It is brought up to date only when the plain sum is not enough.
    sum: Sum,
    /// The edits that have joined or left the past since then.
    changed: Vec<usize>,
    pushed: Vec<(usize, Standing, Undo)>,
    /// Where in `pushed` each edit is, up to the last that has ever been there.
    heights: Vec<Option<usize>>,
}

impl<'a> Pasts<'a> {
    /// For about this many `questions`. Between them, only the worth of the last one's decrease may change.
    pub fn new(scene: Scene<'a>, edits: &[Standing], questions: usize) -> Self {
        Self {
            scene,
            order: Order::if_worth_it(scene, edits.iter(), questions),
            sets: (0..edits.len()).filter(|at| scene.rows[edits[*at].row].kind == Kind::Set).collect(),
            worths: vec![0; edits.len()],
            doubted: 0..0,
            plain: 0,
            sum: Sum::default(),
            changed: Vec::new(),
            pushed: Vec::new(),
            heights: Vec::new(),
        }
    }

    /// The quantity that one of the edits found, up to `enough`.
    pub fn found_by(&mut self, edits: &[Standing], decrease: usize, enough: i128) -> i128 {
        self.move_to(edits, &edits[decrease]);
        // Forgiving only adds.
        if self.plain >= enough {
            return enough;
        }
        self.update_sum(edits);
        self.sum.value().min(enough)
    }

    fn move_to(&mut self, edits: &[Standing], decrease: &Standing) {
        let scene = self.scene;
        let doubted = self.order.as_ref().map_or(0..edits.len(), |order| order.in_doubt(scene, decrease));
        let before = std::mem::replace(&mut self.doubted, doubted.clone());
        let row = |at: usize| &scene.rows[edits[at].row];
        let is_found = |at: usize| scene.is_found_by(&edits[at], decrease);
        let sets = self.sets.iter().copied();
        let largest_set =
            sets.clone().filter(|at| is_found(*at)).max_by_key(|at| (edits[*at].worth, row(*at).dot));
        for at in (before.start.min(doubted.start)..before.end.max(doubted.end)).chain(sets) {
            let counts = if row(at).kind == Kind::Set { largest_set == Some(at) } else { is_found(at) };
            let worth = if counts { edits[at].worth } else { 0 };
            if worth != self.worths[at] {
                self.plain += i128::from(worth) - i128::from(self.worths[at]);
                self.worths[at] = worth;
                self.changed.push(at);
            }
        }
    }

    fn update_sum(&mut self, edits: &[Standing]) {
        let mut changed = std::mem::take(&mut self.changed);
        changed.sort_unstable();
        changed.dedup();
        let height = changed.iter().filter_map(|at| self.first_obstacle(edits, *at)).min();
        for (at, edit, undo) in self.pushed.drain(height.unwrap_or(self.pushed.len())..).rev() {
            self.sum.pop(self.scene, &edit, undo);
            self.heights[at] = None;
            changed.push(at);
        }
        changed.sort_by_cached_key(|at| match edits[*at].worth {
            ..0 => (self.first_to_know(&edits[*at]).min(*at), false),
            0.. => (*at, true),
        });
        for at in changed {
            self.heights.resize(self.heights.len().max(at + 1), None);
            if self.worths[at] != 0 && self.heights[at].is_none() {
                self.heights[at] = Some(self.pushed.len());
                self.pushed.push((at, edits[at].clone(), self.sum.push(self.scene, &edits[at])));
            }
        }
    }

    /// The first of the pushed edits that must go because this one has changed. A sum takes no decrease after an
    /// increase that forgives it.
    fn first_obstacle(&self, edits: &[Standing], at: usize) -> Option<usize> {
        match self.heights.get(at).copied().flatten() {
            Some(height) => (self.pushed[height].1.worth != self.worths[at]).then_some(height),
            None if self.worths[at] >= 0 => None,
            None => {
                let forgives = |height: &usize| {
                    let other = &self.pushed[*height].1;
                    other.worth > 0 && self.scene.is_after(other, &edits[at])
                };
                self.heights
                    .get(self.first_to_know(&edits[at])..)?
                    .iter()
                    .flatten()
                    .copied()
                    .filter(forgives)
                    .min()
            }
        }
    }

    fn first_to_know(&self, edit: &Standing) -> usize {
        self.order.as_ref().map_or(0, |order| order.first_to_know(self.scene, edit))
    }
}
