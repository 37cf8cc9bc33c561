//! The edits that a session may have to send again by itself.

use std::collections::VecDeque;
use std::sync::Arc;

use trellis_api::request::Call;

use crate::terms::Generation;
use crate::{CallExt, call};

/// As many as `after` may name.
const MAX_UNANSWERED: usize = 1000;
const MAX_ANSWERED: usize = 256;
const MAX_KEPT_TOKENS: usize = 64;

#[derive(Default)]
pub(crate) struct Log {
    /// Oldest first. A later edit of the same item names them, and a node may ask for them.
    unanswered: VecDeque<Unanswered>,
    /// In the order of their answers, until a majority is known to have them.
    answered: VecDeque<Answered>,
    answers: u64,
    /// Tokens for the edits that it cannot send again, each with the number of its answer: those that the session was
    /// resumed with, and those of edits that `answered` had no room for. Resending must leave these covered.
    kept: Vec<(u64, String)>,
    /// Up to this answer even `kept` has had no room, so nothing is resent until a majority has those edits.
    unknown_until: Option<u64>,
}

#[derive(Clone)]
pub(crate) struct Entry {
    pub edit: Arc<Call>,
    /// Its token covers the session's answers up to this number.
    pub knew: u64,
}

#[derive(Clone)]
pub(crate) struct Unanswered {
    pub entry: Entry,
    pub doubt: Option<Generation>,
    /// No new edit names it, but one that was prepared before the refusal may.
    pub is_refused: bool,
}

#[derive(Clone)]
pub(crate) struct Answered {
    pub entry: Entry,
    pub number: u64,
    pub token: String,
}

impl Entry {
    pub fn id(&self) -> &str {
        self.edit.id().unwrap_or_default()
    }

    pub fn is_about(&self, items: &[String]) -> bool {
        super::items(&self.edit).iter().any(|item| items.contains(item))
    }
}

impl Log {
    pub fn answers(&self) -> u64 {
        self.answers
    }

    /// The `after` of a new edit.
    pub fn ids_before(&self, edit: &Call) -> Vec<String> {
        let items = super::items(edit);
        let earlier = self.unanswered.iter().take_while(|it| it.entry.edit.id() != edit.id());
        earlier
            .filter(|it| !it.is_refused && it.entry.is_about(&items))
            .map(|it| it.entry.id().into())
            .collect()
    }

    /// Notes an edit that is prepared, or whose call has failed.
    pub fn note_unanswered(&mut self, new: Unanswered) {
        if self.answered.iter().any(|it| it.entry.id() == new.entry.id()) {
            return;
        }
        match self.unanswered.iter_mut().find(|it| it.entry.id() == new.entry.id()) {
            Some(known) => {
                known.doubt = new.doubt.or(known.doubt);
                known.is_refused = new.is_refused && known.doubt.is_none();
                if !new.is_refused {
                    known.entry = Entry { knew: known.entry.knew.max(new.entry.knew), ..new.entry };
                }
            }
            None if new.is_refused => {}
            None => self.unanswered.push_back(new),
        }
        if self.unanswered.len() > MAX_UNANSWERED {
            self.unanswered.pop_front();
        }
    }

    pub fn note_answer(&mut self, mut entry: Entry, token: &str) {
        if let Some(at) = self.unanswered.iter().position(|it| it.entry.id() == entry.id()) {
            entry.knew = entry.knew.max(self.unanswered[at].entry.knew);
            self.unanswered.remove(at);
        }
        if self.answered.iter().all(|it| it.entry.id() != entry.id()) {
            self.answers += 1;
            self.answered.push_back(Answered { entry, number: self.answers, token: token.into() });
        }
        if self.answered.len() > MAX_ANSWERED
            && let Some(oldest) = self.answered.pop_front()
        {
            self.kept.retain(|(number, _)| *number > oldest.entry.knew);
            self.keep(oldest.number, oldest.token);
        }
    }

    pub fn note_resumed(&mut self, token: &str) {
        self.answers += 1;
        self.keep(self.answers, token.into());
    }

    fn keep(&mut self, number: u64, token: String) {
        self.kept.push((number, token));
        if self.kept.len() > MAX_KEPT_TOKENS {
            self.kept.clear();
            self.unknown_until = Some(self.answers);
        }
    }

    /// The answered edits, and tokens for all others that the session has made.
    pub fn to_resend(&self) -> Option<(Vec<Answered>, Vec<String>)> {
        let kept = self.kept.iter().map(|(_, token)| token.clone());
        self.unknown_until.is_none().then(|| (self.answered.iter().cloned().collect(), kept.collect()))
    }

    /// A copy of this edit for a node that lacks it, and the cluster in which it is in doubt.
    pub fn copy_of(&self, id: &str) -> Option<(Call, Option<Generation>)> {
        let unanswered = self.unanswered.iter().map(|it| (&it.entry, it.doubt));
        let answered = self.answered.iter().map(|it| (&it.entry, None));
        let (entry, doubt) = unanswered.chain(answered).find(|(entry, _)| entry.id() == id)?;
        let mut copy = Call::clone(&entry.edit);
        call::limit_to_seen(&mut copy);
        Some((copy, doubt))
    }

    /// An ordered operation has seen the answers up to this number, so a majority has those edits and all that they name.
    pub fn note_agreed(&mut self, answers: u64) {
        self.kept.retain(|(number, _)| *number > answers);
        self.unknown_until.take_if(|number| *number <= answers);
        for agreed in self.answered.drain(..self.answered.partition_point(|it| it.number <= answers)) {
            self.unanswered.retain(|it| call::after(&agreed.entry.edit).iter().all(|id| id != it.entry.id()));
        }
    }

    pub fn clear(&mut self) {
        *self = Self { answers: self.answers, ..Self::default() };
    }
}
