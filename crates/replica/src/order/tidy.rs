//! Entries without an operation, which keep claims and objects small.
//!
//! *Settling* agrees on edits as they are, so that no claim has many to carry. *Folding* sums up a pile
//! of edits to one item. That is safe only for edits that every replica has, once nothing concurrent with
//! them can still turn up. The leader learns both from one fetch of the object from all the others.
//!
//! *Retiring* takes the origins of ended lives out of an object's version vector. It too waits until every
//! replica has their edits, so that tokens can do without them. It is safe even if such a life goes on.

use std::time::Duration;

use trellis_lattice::{Dot, Object, Origin, Point, Seen};
use trellis_mesh::Health;

use crate::host::context::Context;
use crate::object::task::Task;
use crate::object::visit::Visit;
use crate::replica::Replica;
use crate::{Seat, Seats, remove_rare};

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
    /// How many objects wait to be tidied. A follower keeps its crowded ones only in case it comes to lead.
    pub fn untidy(&self) -> usize {
        self.unfolded.len() + self.group.leading_term().map_or(0, |_| self.crowded.len())
    }

    pub fn tick_folds(&mut self, cx: &Context) {
        // A witness that is behind a retirement would report the retired dots as news, and slow down every claim.
        let is_behind = |seat| self.will_miss_commit(seat) && self.lag(seat).is_some();
        let seats = self.tenancy.seats();
        let all_follow = self.voters(cx, Health::Well) == seats && !seats.iter().any(is_behind);
        if self.takes_bids() && all_follow && !self.is_moving() {
            let due = self.unfolded.iter().take(FOLDS_A_ROUND).chain(self.crowded.iter().take(FOLDS_A_ROUND));
            self.tasks.extend(due.map(|key| (key.clone(), Task::Fold)));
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
        self.note_crowd();
    }

    /// The dots of lives that have ended, if they are enough to be worth an entry.
    fn crowd_among(&self, seen: &Seen) -> Option<Seen> {
        let most = self.cx.settings.limits.dead_origins;
        let is_dead =
            |dot: &Dot| dot.is_edit() && self.replica.lives.all().iter().all(|it| it.origin != dot.origin);
        (seen.iter().len() > most && seen.iter().filter(is_dead).count() > most)
            .then(|| seen.iter().filter(is_dead).collect())
    }

    pub fn note_crowd(&mut self) {
        if self.crowd_among(self.slot.seen()).is_none() {
            remove_rare(&mut self.replica.crowded, &self.slot.key);
        } else if self.replica.crowded.len() < MOST_UNFOLDED {
            self.replica.crowded.insert(self.slot.key.clone());
        }
    }

    /// A pile may also vanish without a fold here: it is removed or bought, or a peer's object is adopted.
    pub fn note_piles(&mut self) {
        let unfolded = &mut self.replica.unfolded;
        if !self.slot.object.wants_folding() {
            remove_rare(unfolded, &self.slot.key);
        } else if unfolded.len() < MOST_UNFOLDED && !unfolded.contains(&self.slot.key) {
            unfolded.insert(self.slot.key.clone());
        }
    }

    /// Called after each entry, with what it folded.
    pub fn note_tidied(&mut self, folded: Option<&Seen>) {
        self.note_crowd();
        if folded.is_some_and(|stable| stable.covers(self.slot.seen())) {
            self.replica.unfolded.remove(&self.slot.key);
        } else {
            self.note_piles();
        }
    }

    pub fn start_fold(&mut self) {
        self.note_crowd();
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

    /// What can be folded or retired, once all have answered and a turn is `free`.
    pub fn advance_fold(&mut self, folding: &mut Option<Folding>, free: bool) -> Option<Seen> {
        folding.take_if(|folding| self.cx.since(folding.since) > GIVE_UP_AFTER);
        let others = self.replica.tenancy.others();
        self.hear_from(others, folding.as_ref()?.since);
        let stable = folding.take_if(|folding| free && folding.answered.covers(others))?.stable;
        let mut settled = self.slot.seen().clone();
        settled.retain(|dot| stable.has(dot) && self.slot.object.seen(Point::Agreed).has(dot));
        let Some(mut retiring) = self.crowd_among(&settled) else {
            self.cx.counters.folds += 1;
            return Some(stable);
        };
        self.cx.counters.retired_origins += retiring.iter().len() as u64;
        retiring.add(Dot { origin: Origin::RETIRED, number: self.slot.seen().retirements() + 1 });
        Some(retiring)
    }
}
