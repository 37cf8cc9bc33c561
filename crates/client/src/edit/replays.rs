//! A process may make its stored calls again after a crash. An edit among them must not take what the session has been
//! shown since.
//!
//! Only an edit under an id from before that showing can be such a replay.

use std::collections::VecDeque;

use crate::clock::{Clock, Moment};
use crate::parts::{as_shown, encloses, is_divisible, joined, sight_of};

const MAX_REFUSALS: usize = 1000;
const MAX_REPEATS: usize = 32;

/// The answer to an ordered operation that the caller has repeated. The session's token has not seen what it showed.
pub(crate) struct Repeat {
    pub sight: String,
    pub shows_list: bool,
    /// The library had tried the call again by itself, so its caller may have made it only once.
    was_retried: bool,
    at: Moment,
}

pub(crate) struct Limit {
    /// What the edit had seen if it is a replay.
    pub sight: String,
    /// It may as well be a new decision, which has seen more.
    pub is_unclear: bool,
}

/// What the session had seen before a new edit made it see the answers to repeats.
struct BeforeRepeats {
    sight: String,
    /// When the first of those came, unless the session has seen anything else since.
    first: Option<Moment>,
    last: Moment,
}

#[derive(Default)]
pub(crate) struct Replays {
    stored: Option<(String, Moment)>,
    has_seen_more: bool,
    lists: u64,
    /// The ids that got `stale_token`, each with the number of lists until then. The latest is first.
    refused: VecDeque<(String, u64)>,
    repeats: Vec<Repeat>,
    before: Option<BeforeRepeats>,
}

impl Replays {
    pub fn note_resumed(&mut self, tokens: &str) {
        let earlier = self.stored.take().map(|it| it.0).unwrap_or_default();
        self.stored =
            Some((joined([earlier, sight_of(tokens)]), Moment::now())).filter(|it| !it.0.is_empty());
    }

    /// Gives the repeats that the session now sees.
    pub fn note_list(&mut self, token: &str) -> Vec<Repeat> {
        if !is_divisible(token) {
            return Vec::new();
        }
        (self.lists, self.has_seen_more, self.before) = (self.lists + 1, true, None);
        std::mem::take(&mut self.repeats)
    }

    /// For any answer that may have seen others' edits which its request had not.
    pub fn note_answer(&mut self, token: &str, shows_list: bool, was_retried: bool) {
        if encloses(token) {
            self.repeats.push(Repeat {
                sight: sight_of(&as_shown(token)),
                shows_list,
                was_retried,
                at: Moment::now(),
            });
        } else if is_divisible(token) {
            self.has_seen_more = true;
            self.before.iter_mut().for_each(|it| it.first = None);
        }
    }

    /// How many of them an edit has seen, or may have. One without a `given` id is no replay.
    pub fn repeats_before(&self, given: Option<&str>, clock: &Clock) -> usize {
        let is_seen = |it: &Repeat| it.was_retried || given.is_none_or(|id| !clock.predates(id, &it.at));
        self.repeats.iter().rposition(is_seen).map_or(0, |at| at + 1)
    }

    pub fn excess_repeats(&self) -> usize {
        self.repeats.len().saturating_sub(MAX_REPEATS)
    }

    /// Gives the oldest repeats, at least one, for a session with this token to see.
    pub fn release(&mut self, count: usize, token: &str) -> Vec<Repeat> {
        let (first, last) = (Some(self.repeats[0].at), self.repeats[count - 1].at);
        self.before.get_or_insert_with(|| BeforeRepeats { sight: sight_of(token), first, last }).last = last;
        if self.repeats[..count].iter().any(|it| it.was_retried) {
            self.before.iter_mut().for_each(|it| it.first = None);
        }
        self.repeats.drain(..count).collect()
    }

    /// For an edit that may have been made before the session saw all that it has by now.
    pub fn limit(&self, id: &str, clock: &Clock) -> Option<Limit> {
        if self.refused.iter().find(|it| it.0 == id).is_some_and(|it| it.1 != self.lists) {
            return None;
        }
        if let Some((sight, _)) =
            self.stored.as_ref().filter(|(_, at)| self.has_seen_more && clock.predates(id, at))
        {
            return Some(Limit { sight: sight.clone(), is_unclear: true });
        }
        let before = self.before.as_ref().filter(|it| clock.predates(id, &it.last))?;
        Some(Limit {
            sight: before.sight.clone(),
            is_unclear: before.first.is_none_or(|at| !clock.predates(id, &at)),
        })
    }

    /// Once it has been shown another list, the caller has decided anew.
    pub fn note_refusal(&mut self, id: &str) {
        self.refused.push_front((id.into(), self.lists));
        self.refused.truncate(MAX_REFUSALS);
    }
}
