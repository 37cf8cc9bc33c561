//! `stale_token` and `token_too_old`: each needs edits that the token lacks.

use super::edits::{Edits, Kind};
use super::knowledge::Knowledge;
use crate::circumstances::Circumstances;
use crate::history::{Attempt, Call};

/// An edit that was refused for its token.
pub struct Refused<'a> {
    pub attempt: &'a Attempt,
    /// What the token surely covers.
    pub past: &'a Knowledge,
    pub edits: &'a Edits<'a>,
    pub run: &'a Circumstances,
}

impl Refused<'_> {
    /// Only an increase can change the result, unless the token is too old as well.
    pub fn may_be_stale(&self) -> bool {
        let matters = |at: usize| self.edits.all[at].amount > 0 && self.may_be_unseen(at);
        self.slots().any(|slot| self.may_stand(slot).any(matters)) || self.may_be_too_old()
    }

    pub fn may_be_too_old(&self) -> bool {
        let max = self.run.max_standing_edits;
        self.slots().filter(|&slot| self.edits.slots[slot].key.field.is_none()).any(|slot| {
            self.may_stand(slot).count() > max
                && self.may_stand(slot).filter(|&at| self.may_be_unseen(at)).count() >= max / 2
        })
    }

    /// The edits that the error's token must cover, since its replica had acknowledged them.
    pub fn held(&self) -> Vec<usize> {
        let of_slots = self.slots().flat_map(|slot| &self.edits.slots[slot].edits).copied();
        of_slots.filter(|&at| self.edits.all[at].was_held_for(self.attempt, self.run)).collect()
    }

    fn slots(&self) -> impl Iterator<Item = usize> {
        let takers = self.attempt.call.parts().iter().filter(|part| Call::takes_away(part));
        takers.flat_map(|part| self.edits.slots_of(part))
    }

    fn may_stand(&self, slot: usize) -> impl Iterator<Item = usize> {
        self.edits.slots[slot].edits.iter().copied().filter(|&at| {
            let edit = &self.edits.all[at];
            edit.kind != Kind::Remove && !self.run.precedes(self.attempt.answered_us, edit.sent_us)
        })
    }

    /// The token may cover another copy than the replica has. A library may send an older token than its session's.
    fn may_be_unseen(&self, edit: usize) -> bool {
        let route = &self.attempt.route;
        let is_unreadable = route.predates_token && self.run.had_failed_disk(self.attempt);
        !self.past.arrived[edit] || self.may_be_another_copy(edit) || route.through_library || is_unreadable
    }

    /// `after` sees every copy of the edits that it names.
    fn may_be_another_copy(&self, edit: usize) -> bool {
        let edit = &self.edits.all[edit];
        let is_named = edit.acks.iter().any(|it| self.attempt.after.contains(&it.attempt.id));
        let is_repeated = edit.copies > 1 && !self.run.precedes(self.attempt.answered_us, edit.repeated_us);
        !edit.is_genuine() || is_repeated && !is_named
    }
}
