//! Reports, and the decision on them. Follows `gather.rs`, and `conclude` in `coordinator.rs`.

use super::state::{Attempt, Entry, State, Withdrawal};
use super::{Mistake, Tentative};
use crate::Set;

impl State {
    pub fn report(&mut self, attempt: u8, witness: u8) {
        let attempt = &mut self.attempts[usize::from(attempt)];
        attempt.reported = attempt.reported.with(witness);
        attempt.unseen = attempt.unseen.or(self.edits.and(Set::of([witness])));
    }
}

impl Tentative {
    pub(super) fn decide(&self, state: &mut State, index: u8) {
        let Some(mut entry) = state.operation(index) else { return };
        let is_decided = entry.confirmation.is_some() || entry.withdrawal.is_some();
        if is_decided && !self.errs(Mistake::DecideTwice)
            || index >= state.commit && !self.errs(Mistake::DecideBeforeCommit)
        {
            return;
        }
        let attempt = state.attempt(entry.attempt);
        let lacking = attempt.unseen.minus(state.agreed_at(index));
        let (missed, silent) = (entry.awaits.and(lacking), entry.awaits.minus(attempt.reported));
        if missed.is_empty() || self.errs(Mistake::ConfirmWhatLacksAnEdit) {
            entry.confirmation = Some(if self.errs(Mistake::NameNoLateWitness) { Set::NONE } else { silent });
        } else {
            let unseen = if self.errs(Mistake::NameOnlyNewlyMissedEdits) { missed } else { lacking };
            entry.withdrawal = Some(Withdrawal { unseen, awaits: silent });
        }
        state.log[usize::from(index)] = Entry::Take(entry);
    }

    /// The leader may have settled the entry without reports that its coordinator has.
    pub(super) fn unheard_in_answer(&self, attempt: &Attempt, unheard: Set, agreed: Set) -> Set {
        let lacking =
            if self.errs(Mistake::HearAnyReport) { Set::NONE } else { attempt.unseen.minus(agreed) };
        unheard.minus(attempt.reported.minus(lacking))
    }
}
