//! Tentative entries for one object, over a Raft log that is taken on trust. Follows `replica/src/claims`.
//!
//! No replica but the leader has a state here. Any of them may have any part of the committed log and any of the
//! confirmations, so the promises are checked against all that one could conclude from those.
//! An offer or a withdrawal may arrive at any time after it is sent, and any number of times. Each witness makes one edit.

mod coordinator;
mod leader;
mod mistake;
mod state;

pub use mistake::Mistake;
use state::{Attempt, State, WITNESSES};

use crate::Set;
use crate::search::{Broken, Rules};

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    /// Offers, from any coordinators. They are of two requests, so most repeat an id.
    pub attempts: u8,
    pub terms: u8,
    /// The log's length, counting the entries that settle.
    pub entries: u8,
}

#[derive(Clone, Copy, Debug)]
pub struct Tentative {
    pub bounds: Bounds,
    pub mistake: Option<Mistake>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The witness acknowledges its edit to a client.
    Edit {
        witness: u8,
    },
    /// That edit reaches the leader.
    Spread {
        witness: u8,
    },
    Offer {
        id: u8,
        leader_gathers: bool,
    },
    Report {
        attempt: u8,
        witness: u8,
    },
    /// The leader takes the offer. If it gathers, it waits no longer.
    Append {
        attempt: u8,
    },
    /// The entry's coordinator waits no longer.
    Decide {
        index: u8,
    },
    /// The leader takes the request to withdraw that entry.
    Withdraw {
        index: u8,
    },
    /// The leader hears that it is confirmed.
    Hear {
        index: u8,
    },
    Settle {
        through: u8,
    },
    Commit,
    /// The new leader has so much of the log, and no edit or confirmation.
    Elect {
        keeps: u8,
    },
}

impl Tentative {
    fn errs(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    fn check(&self, state: &State) -> Result<(), Broken> {
        let mut ids = Set::NONE;
        for (index, entry) in state.operations() {
            let is_guessed = self.errs(Mistake::RunAtCommit) && index < state.commit
                || self.errs(Mistake::RunAllThatIsDecided) && index < state.taken();
            let unheard = state.ways_to_run(index);
            if unheard.is_empty() && !is_guessed {
                continue;
            }
            if state.fate_by_log(index) == Some(false) {
                return Err("replicas differ on whether an entry has run");
            }
            let attempt = state.attempt(entry.attempt);
            if ids.has(attempt.id) {
                return Err("a request has run twice");
            }
            ids = ids.with(attempt.id);
            let agreed = state.agreed_at(index);
            let named = |unheard: &Set| self.unheard_in_answer(attempt, *unheard, agreed);
            if unheard.iter().any(|unheard| !attempt.due.minus(agreed).minus(named(unheard)).is_empty()) {
                return Err("an answer lacks an edit of a region that it calls heard");
            }
        }
        Ok(())
    }
}

impl Rules for Tentative {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, steps: &mut Vec<Step>) {
        let (attempts, len) = (state.attempts.len() as u8, state.log.len() as u8);
        let tentative = || state.operations().filter(|(_, it)| !it.awaits.is_empty()).map(|(index, _)| index);
        steps.extend(WITNESSES.minus(state.edits).iter().map(|witness| Step::Edit { witness }));
        steps.extend(state.edits.minus(state.leader.edits).iter().map(|witness| Step::Spread { witness }));
        if attempts < self.bounds.attempts {
            let offers = |id| [false, true].map(|leader_gathers| Step::Offer { id, leader_gathers });
            steps.extend((0..=attempts.min(1)).flat_map(offers));
        }
        for attempt in 0..attempts {
            let silent = WITNESSES.minus(state.attempt(attempt).reported);
            steps.extend(silent.iter().map(|witness| Step::Report { attempt, witness }));
        }
        steps.extend(tentative().map(|index| Step::Decide { index }));
        steps.extend(tentative().map(|index| Step::Hear { index }));
        steps.extend((state.commit < len).then_some(Step::Commit));
        if len < self.bounds.entries {
            steps.extend((0..attempts).map(|attempt| Step::Append { attempt }));
            steps.extend(tentative().map(|index| Step::Withdraw { index }));
            steps.extend(tentative().map(|through| Step::Settle { through }));
        }
        if state.term + 1 < self.bounds.terms {
            steps
                .extend((state.commit..=len.min(self.bounds.entries - 1)).map(|keeps| Step::Elect { keeps }));
        }
    }

    fn take(&self, state: &mut State, step: Step) -> Result<(), Broken> {
        match step {
            Step::Edit { witness } => state.edits = state.edits.with(witness),
            Step::Spread { witness } => state.leader.edits = state.leader.edits.with(witness),
            Step::Offer { id, leader_gathers } => {
                let (term, due) = (state.term, state.edits);
                state.attempts.push(Attempt { id, leader_gathers, term, due, ..Attempt::default() });
            }
            Step::Report { attempt, witness } => state.report(attempt, witness),
            Step::Append { attempt } => self.on_offer(state, attempt),
            Step::Decide { index } => self.decide(state, index),
            Step::Withdraw { index } => self.on_withdrawal(state, index),
            Step::Hear { index } => state.hear(index),
            Step::Settle { through } => state.settle(through),
            Step::Commit => state.commit += 1,
            Step::Elect { keeps } => state.elect(keeps)?,
        }
        self.check(state)
    }

    /// Two witnesses leave too little symmetry to be worth finding.
    fn canonical(state: &State) -> State {
        state.clone()
    }
}
