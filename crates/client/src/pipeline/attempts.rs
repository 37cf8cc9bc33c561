//! One call's way through its attempts: where each goes, what ends it, and what comes after a failure.

use std::time::{Duration, Instant};

use slab::Slab;
use smallvec::SmallVec;
use trellis_api::ErrorCode;
use trellis_api::response::Answer;

use super::{Finished, Pipeline, Submission};
use crate::link::State;
use crate::retry::{self, Next, Standing};
use crate::{Attempt, CallExt, Error, Route};

/// A node answers every request within five seconds, if only with `unknown`.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(6);

pub(super) struct Pending<T> {
    context: T,
    pub submission: Submission,
    deadline: Instant,
    place: Place,
    attempts: u32,
    /// The links on which an attempt failed.
    avoid: SmallVec<[usize; 2]>,
    /// The link that may hold a copy of this edit.
    prefer: Option<usize>,
    in_doubt: bool,
    last_error: Option<Box<trellis_api::Error>>,
}

#[derive(Clone, Copy)]
enum Place {
    Waiting { until: Instant },
    Sent { link: usize, tag: u64, at: Instant },
}

impl<T> Pending<T> {
    pub fn new(context: T, submission: Submission, now: Instant, patience: Duration) -> Self {
        Self {
            context,
            submission,
            deadline: now + patience,
            place: Place::Waiting { until: now },
            attempts: 0,
            avoid: SmallVec::new(),
            prefer: None,
            in_doubt: false,
            last_error: None,
        }
    }
}

impl<T> Pipeline<T> {
    pub(super) fn resume_waiting(&mut self, now: Instant) {
        for key in std::mem::take(&mut self.waiting) {
            let pending = &self.pending[key];
            match pending.place {
                _ if pending.deadline <= now => self.fail(key),
                Place::Waiting { until } if until > now => self.waiting.push(key),
                _ => self.dispatch(key, now),
            }
        }
    }

    pub(super) fn expire_attempts(&mut self, now: Instant) {
        let overdue = self.pending.iter().filter(|(_, pending)| match pending.place {
            Place::Sent { at, .. } => pending.deadline.min(at + ATTEMPT_TIMEOUT) <= now,
            Place::Waiting { .. } => false,
        });
        for key in overdue.map(|(key, _)| key).collect::<Vec<_>>() {
            self.end_attempt(key, unknown("no answer came in time"), now);
        }
    }

    /// Ends the attempts on a link that is down. While its connection stands, those with nowhere else to go stay.
    pub(super) fn abandon(&mut self, index: usize, why: &str, now: Instant) {
        let link = &self.router.links[index];
        if link.in_flight == 0 {
            return;
        }
        let (may_answer, why) = (link.stream.is_some(), format!("{}: {why}", link.member.name));
        let on_link = self
            .pending
            .iter()
            .filter(|(_, call)| matches!(call.place, Place::Sent { link, .. } if link == index));
        for key in on_link.map(|(key, _)| key).collect::<Vec<_>>() {
            if !may_answer || self.has_alternative(key, index) {
                self.end_attempt(key, unknown(&why), now);
            }
        }
    }

    fn has_alternative(&self, key: usize, failed: usize) -> bool {
        let Pending { submission, avoid, .. } = &self.pending[key];
        let candidates = self.router.candidates(submission.call.list(), &submission.route);
        candidates.iter().any(|&link| {
            link != failed && !avoid.contains(&link) && self.router.links[link].state() != State::Down
        })
    }

    /// Starts an attempt, or leaves the call for the next tick if no node can take it.
    pub(super) fn dispatch(&mut self, key: usize, now: Instant) {
        let pending = &mut self.pending[key];
        let Submission { call, route, .. } = &pending.submission;
        let preferred = pending.prefer.filter(|&link| self.router.links[link].state() == State::Live);
        let Some(link) = preferred.or_else(|| self.router.choose(call.list(), route, &pending.avoid)) else {
            // Those that refused are worth asking again once all the others have gone down.
            let untried = self
                .router
                .candidates(call.list(), route)
                .into_iter()
                .filter(|link| !pending.avoid.contains(link));
            if untried.map(|link| self.router.links[link].state()).all(|state| state == State::Down) {
                pending.avoid.clear();
            }
            pending.place = Place::Waiting { until: now };
            return self.waiting.push(key);
        };
        self.serial = self.serial.checked_add(1).unwrap_or(1);
        let tag = u64::from(self.serial) << 32 | key as u64;
        pending.place = Place::Sent { link, tag, at: now };
        pending.attempts += 1;
        let link = &mut self.router.links[link];
        link.in_flight += 1;
        link.outbox.push_back(tag);
    }

    pub(super) fn end_attempt(&mut self, key: usize, answer: Answer, now: Instant) {
        let pending = &self.pending[key];
        let Place::Sent { link, at, .. } = pending.place else { return };
        self.router.links[link].in_flight -= 1;
        if let Some(observer) = &self.options.observer {
            let (Submission { call, session, .. }, node) =
                (&pending.submission, &self.router.links[link].member);
            let passed_on = !self.router.candidates(call.list(), &Route::Nearest).contains(&link);
            observer(&Attempt {
                session: *session,
                node,
                passed_on,
                call,
                answer: &answer,
                sent: at,
                ended: now,
            });
        }
        match answer {
            Answer::Error(error) => self.retry(key, link, error, now),
            answer => {
                let Pending { context, submission, in_doubt, .. } = self.pending.remove(key);
                self.retries.earn(submission.call.is_ordered());
                self.finished.push(Finished {
                    context,
                    call: submission.call,
                    result: Ok(answer),
                    repeated: in_doubt,
                    node: Some(self.router.links[link].member.clone()),
                });
            }
        }
    }

    fn retry(&mut self, key: usize, link: usize, error: trellis_api::Error, now: Instant) {
        let has_alternative = self.has_alternative(key, link);
        let node_is_down = self.router.links[link].state() == State::Down;
        let pending = &mut self.pending[key];
        let (code, call) = (error.code(), &pending.submission.call);
        let (is_edit, is_ordered) = (call.is_edit(), call.is_ordered());
        if code == ErrorCode::Overloaded {
            self.router.links[link].ramp.note_shed();
        }
        pending.in_doubt |= !code.is_refusal() && call.id().is_some() && !call.asks_for_outcome();
        pending.last_error = Some(Box::new(error));
        let standing = Standing {
            is_edit,
            is_ordered,
            attempts: pending.attempts,
            in_doubt: pending.in_doubt,
            has_alternative,
        };
        match retry::after(code, &standing, &mut self.retries) {
            _ if pending.deadline <= now => self.fail(key),
            Next::GiveUp => self.fail(key),
            Next::Again if !(node_is_down && has_alternative) => {
                pending.avoid.clear();
                pending.prefer = (is_edit && !code.is_refusal()).then_some(link).or(pending.prefer);
                pending.place = Place::Waiting { until: now + retry::pause(pending.attempts) };
                self.waiting.push(key);
            }
            Next::Again | Next::Elsewhere => {
                pending.avoid.push(link);
                pending.prefer = None;
                self.dispatch(key, now);
            }
        }
    }

    fn fail(&mut self, key: usize) {
        let Pending { context, submission: Submission { call, .. }, in_doubt, last_error, .. } =
            self.pending.remove(key);
        let error = match last_error.map(|error| *error) {
            Some(last) if in_doubt => Error::Unknown { id: call.id().unwrap_or_default().to_owned(), last },
            Some(refusal) if refusal.code().is_refusal() => Error::Refused(refusal),
            // A read has no effect to be in doubt about.
            Some(silence) => Error::refused(ErrorCode::NoReplica, silence.message),
            None => Error::refused(
                ErrorCode::NoReplica,
                "no node for this call could be reached; try again later",
            ),
        };
        self.finished.push(Finished { context, call, result: Err(error), repeated: in_doubt, node: None });
    }
}

/// The call whose current attempt has this tag. A late answer to an earlier attempt finds none.
pub(super) fn key_of<T>(pending: &Slab<Pending<T>>, tag: u64) -> Option<usize> {
    let key = tag as u32 as usize;
    matches!(pending.get(key)?.place, Place::Sent { tag: current, .. } if current == tag).then_some(key)
}

pub(super) fn unknown(why: &str) -> Answer {
    Answer::Error(trellis_api::Error::new(ErrorCode::Unknown, why))
}
