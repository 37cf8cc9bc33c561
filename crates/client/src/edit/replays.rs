//! A process may make its stored calls again after a crash. An edit among them must not take what the session has been
//! shown since.
//!
//! Only an edit under an id from before that showing can be such a replay.

use std::collections::VecDeque;

use crate::clock::{Clock, Moment};
use crate::parts::{as_shown, encloses, is_divisible, joined, sight_of};

const MAX_REFUSALS: usize = 1000;

#[derive(Default)]
pub(crate) struct Replays {
    resumed: Option<(String, Moment)>,
    lists: u64,
    /// The ids that got `stale_token`, each with the number of lists until then. The latest is first.
    refused: VecDeque<(String, u64)>,
    repeat: Option<(String, Moment)>,
}

impl Replays {
    pub fn note_resumed(&mut self, tokens: &str) {
        let earlier = self.resumed.take().map(|it| it.0).unwrap_or_default();
        self.resumed = Some((joined([earlier, tokens.into()]), Moment::now()));
    }

    pub fn note_list(&mut self, token: &str) {
        if is_divisible(token) && !encloses(token) {
            (self.lists, self.repeat) = (self.lists + 1, None);
        }
    }

    pub fn note_answer(&mut self, token: &str) {
        if encloses(token) {
            self.repeat = Some((token.into(), Moment::now()));
        }
    }

    /// What an edit under this id has seen of the answer to an ordered operation that the caller has repeated.
    pub fn shown_by_repeat(&self, id: &str, clock: &Clock) -> Option<String> {
        let (token, _) = self.repeat.as_ref().filter(|(_, at)| !clock.predates(id, at))?;
        Some(sight_of(&as_shown(token)))
    }

    /// What an earlier process's edit under this id had seen, if there may have been one and the session has seen more by now.
    pub fn stored_sight(&self, id: &str, clock: &Clock) -> Option<String> {
        let (tokens, _) = self.resumed.as_ref().filter(|(_, at)| self.lists > 0 && clock.predates(id, at))?;
        let is_unclear = self.refused.iter().find(|it| it.0 == id).is_none_or(|it| it.1 == self.lists);
        Some(sight_of(tokens)).filter(|it| is_unclear && !it.is_empty())
    }

    /// Once it has been shown another list, the caller has decided anew.
    pub fn note_refusal(&mut self, id: &str) {
        self.refused.push_front((id.into(), self.lists));
        self.refused.truncate(MAX_REFUSALS);
    }
}
