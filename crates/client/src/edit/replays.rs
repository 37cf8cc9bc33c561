//! A process may make its stored calls again after a crash. An edit among them must not take what the session has been
//! shown since.
//!
//! Only an edit under an id from before that showing can be such a replay.

use std::collections::VecDeque;

use crate::clock::{Clock, Moment};
use crate::parts::{as_shown, encloses, is_divisible, joined, sight_of};

const MAX_REFUSALS: usize = 1000;
const MAX_REPEATS: usize = 32;
const MAX_STEPS: usize = 1000;

/// The answer to an ordered operation that the caller has repeated. The session's token has not seen what it showed.
pub(crate) struct Repeat {
    pub sight: String,
    pub shows_list: bool,
    at: Moment,
}

pub(crate) struct Limit {
    /// What the edit had seen if it is a replay.
    pub sight: String,
    /// It may as well be a new decision, which has seen more.
    pub is_unclear: bool,
    /// The sight has the session's own edits up to this answer. A replay's has none for sure.
    pub since: Option<u64>,
}

/// What the session had seen before a new edit made it see the answers to repeats.
struct BeforeRepeats {
    sight: String,
    last: Moment,
}

pub(crate) struct Replays {
    stored: String,
    opened: Moment,
    has_seen_more: bool,
    /// The ids of its ordered operations, until one is tried twice. Its caller may then get that answer for the first time.
    steps: Option<Vec<String>>,
    lists: u64,
    /// The ids that got `stale_token`, each with the number of lists until then. The latest is first.
    refused: VecDeque<(String, u64)>,
    repeats: Vec<Repeat>,
    before: Option<BeforeRepeats>,
}

impl Default for Replays {
    fn default() -> Self {
        let (stored, has_seen_more, lists, refused, repeats, before) = Default::default();
        let (opened, steps) = (Moment::now(), Some(Vec::new()));
        Self { stored, opened, has_seen_more, steps, lists, refused, repeats, before }
    }
}

impl Replays {
    pub fn note_resumed(&mut self, tokens: &str) {
        self.stored = joined([std::mem::take(&mut self.stored), sight_of(tokens)]);
        self.opened = Moment::now();
    }

    /// Gives the repeats that the session now sees.
    pub fn note_list(&mut self, token: &str) -> Vec<Repeat> {
        if !is_divisible(token) {
            return Vec::new();
        }
        (self.lists, self.has_seen_more, self.before) = (self.lists + 1, true, None);
        std::mem::take(&mut self.repeats)
    }

    /// For the call of an ordered operation. One without a `given` id is no replay.
    pub fn note_step(&mut self, given: Option<&str>) {
        match (&mut self.steps, given) {
            (Some(steps), Some(id)) if steps.len() < MAX_STEPS && steps.iter().all(|it| it != id) => {
                steps.push(id.into())
            }
            _ => self.steps = None,
        }
    }

    /// For any answer that may have seen others' edits which its request had not.
    pub fn note_answer(&mut self, token: &str, shows_list: bool, was_retried: bool) {
        if encloses(token) {
            self.repeats.push(Repeat { sight: sight_of(&as_shown(token)), shows_list, at: Moment::now() });
            self.steps.take_if(|_| was_retried);
        } else if is_divisible(token) {
            self.has_seen_more = true;
        }
    }

    /// How many of them an edit has seen, or may have. One without a `given` id is no replay.
    pub fn repeats_before(&self, given: Option<&str>, clock: &Clock) -> usize {
        if given.is_some_and(|id| self.is_replay(id, clock)) { 0 } else { self.repeats.len() }
    }

    pub fn excess_repeats(&self) -> usize {
        self.repeats.len().saturating_sub(MAX_REPEATS)
    }

    /// Gives the oldest repeats, at least one, for a session with this token to see.
    pub fn release(&mut self, count: usize, token: &str) -> Vec<Repeat> {
        let last = self.repeats[count - 1].at;
        self.before.get_or_insert_with(|| BeforeRepeats { sight: sight_of(token), last }).last = last;
        self.repeats.drain(..count).collect()
    }

    /// For an edit that may have been made before the session saw all that it has by now.
    pub fn limit(&self, id: &str, clock: &Clock) -> Option<Limit> {
        if self.is_decided_anew(id) {
            return None;
        }
        if !self.stored.is_empty() && self.has_seen_more && clock.predates(id, &self.opened) {
            return Some(Limit { sight: self.stored.clone(), is_unclear: true, since: None });
        }
        let before = self.before.as_ref().filter(|it| clock.predates(id, &it.last))?;
        Some(Limit { sight: before.sight.clone(), is_unclear: !self.is_replay(id, clock), since: None })
    }

    pub fn is_decided_anew(&self, id: &str) -> bool {
        self.refused.iter().find(|it| it.0 == id).is_some_and(|it| it.1 != self.lists)
    }

    /// Once it has been shown another list, the caller has decided anew.
    pub fn note_refusal(&mut self, id: &str) {
        self.refused.push_front((id.into(), self.lists));
        self.refused.truncate(MAX_REFUSALS);
    }

    /// Whether the id is older than the session, and that has done nothing but make stored calls once more.
    fn is_replay(&self, id: &str, clock: &Clock) -> bool {
        self.steps.is_some() && !self.has_seen_more && clock.predates(id, &self.opened)
    }
}
