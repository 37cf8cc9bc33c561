//! Entries without an operation, which keep claims and objects small.
//!
//! *Settling* agrees on edits as they are, so that no claim has many to carry. *Folding* sums up a pile
//! of edits to one item. That is safe only for edits that every replica has, once nothing concurrent with
//! them can still turn up. The leader learns both from one fetch of the object from all the others.

use std::time::Duration;

use trellis_lattice::{Object, Seen};
use trellis_mesh::Health;

use crate::host::context::Context;
use crate::object::task::Task;
use crate::object::visit::Visit;
use crate::replica::Replica;
use crate::{Seat, Seats};

const MOST_UNFOLDED: usize = 1024;
const FOLDS_A_ROUND: usize = 16;
const GIVE_UP_AFTER: Duration = Duration::from_secs(2);

pub struct Folding {
    since: Duration,
    /// What all that have answered had seen.
    stable: Seen,
    answered: Seats,
}

impl Replica {
    pub fn tick_folds(&mut self, cx: &Context) {
        if self.can_propose()
            && !self.election.is_handing_over()
            && self.voters(cx, Health::Well) == self.tenancy.seats()
            && !self.is_moving()
        {
            self.tasks.extend(self.unfolded.iter().take(FOLDS_A_ROUND).map(|key| (key.clone(), Task::Fold)));
        }
    }
}

impl<O: Object> Visit<'_, O> {
    /// Called whenever `merged` has grown.
    pub fn consider_tidying(&mut self) {
        if self.slot.object.unagreed_edits() > self.cx.settings.limits.unagreed_edits
            && let Some(desk) = self.desk()
        {
            desk.wants_entry = true;
        }
        self.note_piles();
    }

    /// A pile may also vanish without a fold here: it is removed or bought, or a peer's object is adopted.
    pub fn note_piles(&mut self) {
        let unfolded = &mut self.replica.unfolded;
        if !self.slot.object.wants_folding() {
            unfolded.remove(&self.slot.key);
        } else if unfolded.len() < MOST_UNFOLDED && !unfolded.contains(&self.slot.key) {
            unfolded.insert(self.slot.key.clone());
        }
    }

    /// Called after each entry, with what it folded.
    pub fn note_tidied(&mut self, folded: Option<&Seen>) {
        if folded.is_some_and(|stable| stable.covers(self.slot.seen())) {
            self.replica.unfolded.remove(&self.slot.key);
        } else {
            self.note_piles();
        }
    }

    pub fn start_fold(&mut self) {
        let folding =
            Folding { since: self.cx.now(), stable: self.slot.seen().clone(), answered: Seats::NONE };
        if let Some(desk) = self.desk() {
            desk.folding.get_or_insert(folding);
        }
    }

    pub fn note_for_fold(&mut self, seat: Seat, asked: Duration, seen: &Seen) {
        let folding = self.slot.busy().desk.as_mut().and_then(|desk| desk.folding.as_mut());
        if let Some(folding) = folding.filter(|folding| asked >= folding.since) {
            folding.stable = folding.stable.meet(seen);
            folding.answered = folding.answered.with(seat);
        }
    }

    /// What can be folded, once all have answered and a turn is `free`.
    pub fn advance_fold(&mut self, folding: &mut Option<Folding>, free: bool) -> Option<Seen> {
        folding.take_if(|folding| self.cx.since(folding.since) > GIVE_UP_AFTER);
        let others = self.replica.tenancy.others();
        self.hear_from(others, folding.as_ref()?.since);
        let stable = folding.take_if(|folding| free && folding.answered.covers(others))?.stable;
        self.cx.counters.folds += 1;
        Some(stable)
    }
}
