//! How a session names its edits, sends them again, and goes on after each refusal.

use std::collections::VecDeque;

use rand::rngs::SmallRng;
use trellis_api::{self as api, BatchEdit, BatchRequest, ErrorCode, Op};

use super::{MOST_TRIES, new_id};

const EDITS_REMEMBERED: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Manner {
    /// No ids. It can repeat an edit only under an id that the node has told it.
    Plain,
    /// Ids, and nothing else.
    OwnIds,
    /// As the client libraries do: ids, `after`, and all edits again when the session is stranded.
    Library,
    /// As their outboxes do: a `writer`, the token of the last list shown, and all edits since in `after`.
    Outbox,
    /// A `writer` and numbers.
    Numbers,
}

#[derive(Clone, Debug)]
pub struct Outgoing {
    pub edit: BatchRequest,
    /// Its token covers so many of the session's answered edits.
    knew: usize,
    tries: u32,
    /// A copy may exist, so its id and token must stay.
    is_sealed: bool,
}

#[derive(Clone, Debug)]
pub struct Sender {
    pub manner: Manner,
    writer: String,
    edits_made: u64,
    /// The last is to be sent now, and the others wait for it.
    stack: Vec<Outgoing>,
    /// As they are to be sent again.
    recent: VecDeque<BatchRequest>,
    /// The ids of those that the next edit of their item names.
    uncovered: Vec<String>,
    /// A library's edits that no ordered operation has seen, with the tokens of their first answers.
    answered: Vec<(Outgoing, String)>,
    /// What a stranded session has got so far in place of its token.
    new_tokens: Vec<String>,
}

impl Sender {
    pub fn new(manner: Manner, writer: String) -> Self {
        let (stack, recent, uncovered, answered, new_tokens) = Default::default();
        Self { manner, writer, edits_made: 0, stack, recent, uncovered, answered, new_tokens }
    }

    /// Completes an edit that has its list, its id, a token and its parts.
    pub fn prepare(&mut self, mut edit: BatchRequest) -> Outgoing {
        self.edits_made += 1;
        let earlier =
            self.recent.iter().filter(|it| self.uncovered.contains(&it.id) && share_an_item(it, &edit));
        edit.after = earlier.map(|it| it.id.clone()).collect();
        match self.manner {
            Manner::Plain => edit.id.clear(),
            Manner::OwnIds | Manner::Library => {}
            Manner::Outbox => (edit.writer, edit.only_seen) = (self.writer.clone(), true),
            Manner::Numbers => {
                (edit.id, edit.writer, edit.number) = (String::new(), self.writer.clone(), self.edits_made)
            }
        }
        Outgoing { edit, knew: self.answered.len(), tries: 0, is_sealed: false }
    }

    /// Seals an edit that is to be sent later.
    pub fn hold_back(&mut self, edit: &BatchRequest) -> BatchRequest {
        self.remember(edit, false);
        sealed(edit)
    }

    pub fn send(&mut self, outgoing: Outgoing) {
        self.stack.push(outgoing);
    }

    pub fn send_again(&mut self, edit: BatchRequest) {
        self.send(Outgoing { edit, knew: 0, tries: 0, is_sealed: true });
    }

    pub fn recent(&self) -> &VecDeque<BatchRequest> {
        &self.recent
    }

    /// The edit to send next, if any is waiting.
    pub fn next(&mut self) -> Option<&mut BatchRequest> {
        if self.stack.last()?.tries == MOST_TRIES {
            self.give_up();
        }
        let next = self.stack.last_mut()?;
        next.tries += 1;
        Some(&mut next.edit)
    }

    pub fn give_up(&mut self) {
        self.stack.clear();
        self.new_tokens.clear();
    }

    /// Returns the token that replaces the session's, if this was the last edit that it had to send again.
    pub fn on_answer(&mut self, answer: &api::Edited) -> Option<String> {
        let mut done = self.stack.pop()?;
        if !done.edit.answered.is_empty() {
            return self.on_resent(answer.token.clone());
        }
        done.edit.id.clone_from(&answer.id);
        self.remember(&done.edit, true);
        if self.manner == Manner::Library && self.answered.iter().all(|(it, _)| it.edit.id != answer.id) {
            self.answered.push((done, answer.token.clone()));
        }
        None
    }

    /// `id` is the one that the error named, if any.
    pub fn on_doubt(&mut self, id: &str) {
        let Some(mut doubtful) = self.stack.pop() else { return };
        if self.manner == Manner::Plain && doubtful.edit.id.is_empty() {
            doubtful.edit.id = id.into();
        }
        if is_named(&doubtful.edit) {
            self.remember(&doubtful.edit, false);
            self.send(Outgoing { edit: sealed(&doubtful.edit), is_sealed: true, ..doubtful });
        }
    }

    /// Returns a token as [`Self::on_answer`] does.
    pub fn on_refusal(&mut self, error: &api::Error, random: &mut SmallRng) -> Option<String> {
        let mut refused = self.stack.pop()?;
        let Outgoing { edit, is_sealed, .. } = &mut refused;
        let is_too_old = error.code() == ErrorCode::IdExpired || error.unix_millis > 0;
        match error.code() {
            ErrorCode::StaleToken if !*is_sealed => {
                (edit.token, edit.only_seen) = (error.token.clone(), true);
                self.send(refused);
            }
            _ if error.unix_millis > 0 && !*is_sealed && !edit.id.is_empty() => {
                edit.id = new_id(error.unix_millis, random);
                self.send(refused);
            }
            // The session goes on waiting for the first copy.
            _ if is_too_old && !edit.answered.is_empty() => {
                return self.on_resent(edit.answered.split(',').take(1).collect());
            }
            _ if is_too_old => {}
            ErrorCode::Behind => {
                let earlier: Vec<_> =
                    self.recent.iter().filter(|it| edit.after.contains(&it.id)).cloned().collect();
                if refused.tries <= 2 {
                    self.send(refused);
                    earlier.into_iter().rev().for_each(|earlier| self.send_again(earlier));
                } else {
                    self.give_up();
                }
            }
            _ => self.give_up(),
        }
        None
    }

    pub fn on_list_shown(&mut self) {
        if self.manner == Manner::Outbox {
            self.uncovered.clear();
        }
    }

    /// A majority has the session's answered edits, or it has dropped its token.
    pub fn forget_answers(&mut self) {
        self.answered.clear();
    }

    /// Sends the answered edits of a stranded session again, in order, but for those that it has since taken away.
    pub fn resend(&mut self, latest_token: &str) {
        let answered = &self.answered;
        let saw = |later: &Outgoing, at: usize| {
            at < later.knew || later.edit.after.contains(&answered[at].0.edit.id)
        };
        let is_replaced = |at: usize, part: &BatchEdit| {
            let later = answered.iter().filter(|(later, _)| saw(later, at));
            later.flat_map(|(later, _)| &later.edit.edits).any(|removal| replaces(removal, part))
        };
        let mut copies: Vec<(usize, BatchRequest)> = Vec::new();
        for (at, (old, token)) in answered.iter().enumerate() {
            if !old.edit.edits.iter().all(|part| is_replaced(at, part)) {
                let mut copy =
                    BatchRequest { answered: format!("{token},{latest_token}"), ..sealed(&old.edit) };
                copy.after.retain(|id| answered.iter().all(|(it, _)| it.edit.id != *id));
                let earlier = copies.iter().filter(|(at, it)| saw(old, *at) && share_an_item(it, &old.edit));
                copy.after.extend(earlier.map(|(_, it)| it.id.clone()));
                copies.push((at, copy));
            }
        }
        copies.into_iter().rev().for_each(|(_, copy)| self.send_again(copy));
    }

    fn on_resent(&mut self, token: String) -> Option<String> {
        self.new_tokens.push(token);
        self.stack.is_empty().then(|| std::mem::take(&mut self.new_tokens).join(","))
    }

    fn remember(&mut self, edit: &BatchRequest, is_answered: bool) {
        let is_new = self.recent.iter().all(|it| (&it.id, it.number) != (&edit.id, edit.number));
        if is_new && is_named(edit) && edit.answered.is_empty() {
            self.recent.push_back(sealed(edit));
            self.recent.drain(..self.recent.len().saturating_sub(EDITS_REMEMBERED));
            self.uncovered
                .extend(matches!(self.manner, Manner::Library | Manner::Outbox).then(|| edit.id.clone()));
        }
        let is_covered = |id: &String| is_answered && self.manner == Manner::Library && *id == edit.id;
        self.uncovered.retain(|id| !is_covered(id) && self.recent.iter().any(|it| it.id == *id));
    }
}

fn sealed(edit: &BatchRequest) -> BatchRequest {
    BatchRequest { only_seen: true, ..edit.clone() }
}

fn is_named(edit: &BatchRequest) -> bool {
    !edit.id.is_empty() || edit.number > 0
}

fn share_an_item(one: &BatchRequest, other: &BatchRequest) -> bool {
    one.edits.iter().any(|ours| other.edits.iter().any(|theirs| ours.item == theirs.item))
}

fn replaces(removal: &BatchEdit, part: &BatchEdit) -> bool {
    match removal.op() {
        _ if removal.item != part.item => false,
        Op::Remove => true,
        Op::Set | Op::Put | Op::Unset => part.op() != Op::Remove && removal.field == part.field,
        _ => false,
    }
}
