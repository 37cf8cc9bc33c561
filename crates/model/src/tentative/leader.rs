//! What a leader appends. Follows `leader.rs` and `takeover.rs`.

use super::state::{Entry, Leader, Operation, State, WITNESSES, Withdrawal};
use super::{Mistake, Tentative};
use crate::Set;
use crate::search::Broken;

impl State {
    /// How many entries the leader's object has taken.
    pub fn taken(&self) -> u8 {
        let is_final = |index| self.leader.confirmed.has(index) || self.fate_by_log(index).is_some();
        (0..self.commit).find(|index| !is_final(*index)).unwrap_or(self.commit)
    }

    pub fn is_withdrawn(&self, index: u8) -> bool {
        self.operations().any(|(_, it)| it.withdraws == Some(index))
    }

    pub fn hear(&mut self, index: u8) {
        if self.operation(index).is_some_and(|it| it.confirmation.is_some()) {
            self.leader.confirmed = self.leader.confirmed.with(index);
        }
    }

    pub fn settle(&mut self, through: u8) {
        if through >= self.leader.settled {
            self.leader.settled = through + 1;
            self.log.push(Entry::Settle(through + 1));
        }
    }

    pub fn elect(&mut self, keeps: u8) -> Result<(), Broken> {
        if self.operations().any(|(index, it)| index >= keeps && it.confirmation.is_some()) {
            return Err("an answered operation is lost");
        }
        self.log.truncate(usize::from(keeps));
        self.log.push(Entry::Settle(keeps));
        (self.term, self.leader) =
            (self.term + 1, Leader { inherited: keeps, settled: keeps, ..Leader::default() });
        Ok(())
    }
}

impl Tentative {
    pub(super) fn on_offer(&self, state: &mut State, attempt: u8) {
        let (offer, taken, Leader { edits, inherited, .. }) =
            (*state.attempt(attempt), state.taken(), state.leader);
        let is_known = |index: u8| match index < taken {
            true => !self.errs(Mistake::ConsultNoOutcomes),
            false => index >= inherited && !self.errs(Mistake::OverlookWhatIsInFlight),
        };
        let mut earlier =
            state.operations().filter(|(index, _)| is_known(*index) && !state.is_withdrawn(*index));
        let is_new = !earlier.any(|(_, it)| state.attempt(it.attempt).id == offer.id);
        drop(earlier);
        let is_free = inherited <= taken || self.errs(Mistake::ProposeBeforeInheritedTurns);
        if offer.term == state.term && is_free && is_new {
            let (unheard, awaits) = match offer.leader_gathers {
                true => (WITNESSES.minus(offer.reported).or(offer.unseen.minus(edits)), Set::NONE),
                false => (Set::NONE, WITNESSES),
            };
            state.log.push(Entry::Take(Operation {
                attempt,
                edits,
                unheard,
                awaits,
                ..Operation::default()
            }));
        }
    }

    pub(super) fn on_withdrawal(&self, state: &mut State, index: u8) {
        let Some(Operation { attempt, withdrawal: Some(Withdrawal { unseen, awaits }), .. }) =
            state.operation(index)
        else {
            return;
        };
        let Leader { edits, inherited, settled, .. } = state.leader;
        let is_open = match index < inherited {
            true => self.errs(Mistake::WithdrawAcrossTerms),
            false => index >= settled || self.errs(Mistake::WithdrawWhatIsSettled),
        };
        if is_open
            && index >= state.taken()
            && (!state.is_withdrawn(index) || self.errs(Mistake::WithdrawTwice))
        {
            let (unheard, withdraws) = (unseen.minus(edits), Some(index));
            let entry = Operation { attempt, edits, unheard, awaits, withdraws, ..Operation::default() };
            state.log.push(Entry::Take(entry));
        }
    }
}
