//! One call's way through its attempts: where each goes, what ends it, and what comes after a failure.

use std::time::{Duration, Instant};

use slab::Slab;
use smallvec::SmallVec;
use trellis_api::ErrorCode;
use trellis_api::response::Answer;

use super::removals::Removal;
use super::{Finished, Pipeline, Submission};
use crate::call::{self, Takes};
use crate::clock::parse_id;
use crate::link::State;
use crate::retry::{self, Next, Standing};
use crate::terms::{DECREASE_LANDS_WITHIN, LATE_AFTER, REPEAT_EDITS_FOR, Terms};
use crate::{Attempt, CallExt, Error, Route};

/// A node answers every request within five seconds, if only with `unknown`.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(6);

pub(super) struct Pending<T> {
    context: T,
    pub submission: Submission,
    terms: Terms,
    place: Place,
    attempts: u32,
    /// The links on which an attempt failed.
    avoid: SmallVec<[usize; 2]>,
    /// The link that may hold a copy of this edit.
    prefer: Option<usize>,
    in_doubt: bool,
    /// Until then a copy of this decrease may still be taken, so the call must not end.
    may_land_until: Option<Instant>,
    met_no_replica: bool,
    last_error: Option<Box<trellis_api::Error>>,
    /// The token that the call came with, once `terms.found` or `terms.seen` has taken its place.
    displaced_token: Option<Box<str>>,
    /// The owner's call, if this one only finds the token for it.
    pub precedes: Option<Box<Removal>>,
}

#[derive(Clone, Copy)]
enum Place {
    Waiting { until: Instant },
    Sent { link: usize, tag: u64, at: Instant },
}

impl<T> Pending<T> {
    pub fn new(context: T, submission: Submission, terms: Terms, now: Instant) -> Self {
        Self {
            context,
            submission,
            terms,
            place: Place::Waiting { until: now },
            attempts: 0,
            avoid: SmallVec::new(),
            prefer: None,
            in_doubt: false,
            may_land_until: None,
            met_no_replica: false,
            last_error: None,
            displaced_token: None,
            precedes: None,
        }
    }

    fn may_be_repeat(&self) -> bool {
        self.in_doubt || self.terms.is_given
    }

    fn could_count_twice(&self, now: Instant) -> bool {
        let call = &self.submission.call;
        // A number is known for 30 days, where an id is known for a minute.
        let has_id = call.is_edit() && !call::is_named_by_number(call);
        self.may_be_repeat() && has_id && self.terms.made.age(now) > REPEAT_EDITS_FOR
    }

    /// Keeps an edit that leaves again, or leaves or arrives late, from taking what was added after its caller decided.
    fn limit_to_seen(&mut self, now: Instant) {
        let is_again_or_late = match call::takes(&self.submission.call) {
            Takes::Nothing => false,
            Takes::All if self.may_be_repeat() => true,
            Takes::All | Takes::Part => self.terms.seen.is_some() && self.terms.made.age(now) > LATE_AFTER,
        };
        let limit = if is_again_or_late {
            self.terms.found = None;
            self.terms.seen.take()
        } else {
            self.terms.found.clone()
        };
        let call = &mut self.submission.call;
        if (is_again_or_late || limit.is_some())
            && let Some(only_seen) = call::only_seen_mut(call)
        {
            *only_seen = true;
            if let Some(limit) = limit {
                let displaced = std::mem::replace(call.token_mut(), limit.to_string());
                self.displaced_token.get_or_insert(displaced.into());
            }
        }
    }
}

impl<T> Pipeline<T> {
    pub(super) fn resume_waiting(&mut self, now: Instant) {
        for key in std::mem::take(&mut self.waiting) {
            let pending = &self.pending[key];
            match pending.place {
                _ if pending.terms.deadline <= now => self.fail(key),
                Place::Waiting { until } if until > now => self.waiting.push(key),
                _ => {
                    // Its id may have been made before any node had told the time.
                    if pending.attempts == 0 {
                        self.renew_id(key, now);
                    }
                    self.dispatch(key, now)
                }
            }
        }
    }

    pub(super) fn expire_attempts(&mut self, now: Instant) {
        let overdue = self.pending.iter().filter(|(_, pending)| match pending.place {
            Place::Sent { at, .. } => pending.terms.deadline.min(at + ATTEMPT_TIMEOUT) <= now,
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
        if !(self.is_wanted)(&pending.context) {
            return self.fail(key);
        }
        if pending.could_count_twice(now) {
            let why = "this edit is too old to be sent again, since it might count twice";
            pending.last_error = Some(Box::new(trellis_api::Error::new(ErrorCode::IdExpired, why)));
            return self.fail(key);
        }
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
        pending.limit_to_seen(now);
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
        if let Some(observer) = &self.options.observer
            && !call::is_join(&pending.submission.call)
        {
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
            answer if !call::fits(&pending.submission.call, &answer) => {
                let error = trellis_api::Error::new(ErrorCode::Unknown, "the answer was to another request");
                self.retry(key, link, error, now);
            }
            mut answer => {
                let Pending {
                    context,
                    submission,
                    terms,
                    in_doubt,
                    may_land_until,
                    displaced_token,
                    precedes,
                    ..
                } = self.pending.remove(key);
                // The owner will take this token to cover the one that it submitted, as `found` does and `seen` need not.
                if let Some(displaced) =
                    displaced_token.filter(|token| !token.is_empty() && terms.found.is_none())
                    && let Some(token) = call::token_mut(&mut answer)
                {
                    *token = format!("{displaced},{token}");
                }
                self.retries.earn(submission.call.is_ordered());
                let (call, node) = (submission.call, Some(self.router.links[link].member.clone()));
                let finished = Finished { context, call, result: Ok(answer), repeated: in_doubt, node };
                match may_land_until.filter(|until| *until > now) {
                    Some(until) => self.held_back.push((until.min(terms.deadline), finished)),
                    None => self.finish(finished, precedes),
                }
            }
        }
    }

    fn retry(&mut self, key: usize, link: usize, error: trellis_api::Error, now: Instant) {
        let code = error.code();
        if code == ErrorCode::Overloaded {
            self.router.links[link].ramp.note_shed();
        }
        let pending = &mut self.pending[key];
        let call = &pending.submission.call;
        pending.in_doubt |= retry::leaves_doubt(code) && (call.is_edit() || call.is_ordered());
        if let Place::Sent { at, .. } = pending.place
            && retry::leaves_doubt(code)
            && call::is_unlimited_decrease(call)
        {
            pending.may_land_until = Some(at + DECREASE_LANDS_WITHIN);
        }
        pending.met_no_replica |= code == ErrorCode::NoReplica;
        pending.last_error = Some(Box::new(error));
        if pending.terms.deadline <= now {
            return self.fail(key);
        }
        let standing = self.standing(key, link, code);
        if standing.doubts_clock {
            self.correct_clock();
            if self.renew_id(key, now) {
                return self.dispatch(key, now);
            }
        }
        let must_leave = standing.has_alternative && self.router.links[link].state() == State::Down;
        let next = retry::after(code, &standing, &mut self.retries);
        let pending = &mut self.pending[key];
        pending.prefer = (next == Next::Stay && !must_leave).then_some(link);
        if next == Next::GiveUp {
            self.fail(key);
        } else if next == Next::Elsewhere || must_leave {
            pending.avoid.push(link);
            self.dispatch(key, now);
        } else {
            if next == Next::Again {
                pending.avoid.clear();
            }
            pending.place = Place::Waiting { until: now + retry::pause(pending.attempts) };
            self.waiting.push(key);
        }
    }

    fn standing(&self, key: usize, link: usize, code: ErrorCode) -> Standing {
        let pending = &self.pending[key];
        let Submission { call, route, .. } = &pending.submission;
        let is_down = |link: &usize| self.router.links[*link].state() == State::Down;
        Standing {
            is_edit: call.is_edit(),
            is_ordered: call.is_ordered(),
            attempts: pending.attempts,
            in_doubt: pending.in_doubt,
            has_alternative: self.has_alternative(key, link),
            has_stayed: pending.prefer == Some(link),
            misses_replica: pending.met_no_replica
                || self.router.candidates(call.list(), route).iter().any(is_down),
            doubts_clock: match code {
                ErrorCode::Invalid => !self.correct_clock() && call.id().is_some(),
                // We have only just made it.
                ErrorCode::IdExpired => !pending.terms.is_given,
                _ => false,
            },
        }
    }

    /// Gives the call a new id, if the old one has the wrong time and is sure to have had no effect.
    fn renew_id(&mut self, key: usize, now: Instant) -> bool {
        let pending = &mut self.pending[key];
        let (may_be_repeat, age) = (pending.may_be_repeat(), pending.terms.made.age(now));
        let is_wrong = |id: &&mut String| parse_id(id).is_some_and(|id| self.clock.has_moved_since(id, age));
        let Some(id) = pending.submission.call.id_mut().filter(|id| !may_be_repeat && is_wrong(id)) else {
            return false;
        };
        *id = self.clock.new_id_for(age);
        pending.avoid.clear();
        true
    }

    fn fail(&mut self, key: usize) {
        let Pending {
            context,
            submission: Submission { mut call, .. },
            terms,
            in_doubt,
            last_error,
            precedes,
            ..
        } = self.pending.remove(key);
        let id = call.id().unwrap_or_default();
        let last = last_error.map_or_else(unreachable, |error| *error);
        let mut error = match () {
            _ if in_doubt || terms.is_given && retry::leaves_doubt(last.code()) => Error::unknown(id, last),
            _ if terms.is_given => Error::Refused(last).under_given_id(id),
            _ => Error::without_effect(last),
        };
        if let Error::Unknown { token, .. } = &mut error
            && call::only_seen_mut(&mut call).is_some_and(|only_seen| *only_seen)
        {
            token.clone_from(call.token_mut());
        }
        self.finish(Finished { context, call, result: Err(error), repeated: in_doubt, node: None }, precedes);
    }
}

fn unreachable() -> trellis_api::Error {
    trellis_api::Error::new(ErrorCode::NoReplica, "no node for this call could be reached; try again later")
}

/// The call whose current attempt has this tag. A late answer to an earlier attempt finds none.
pub(super) fn key_of<T>(pending: &Slab<Pending<T>>, tag: u64) -> Option<usize> {
    let key = tag as u32 as usize;
    matches!(pending.get(key)?.place, Place::Sent { tag: current, .. } if current == tag).then_some(key)
}

pub(super) fn unknown(why: &str) -> Answer {
    Answer::Error(trellis_api::Error::new(ErrorCode::Unknown, why))
}

#[cfg(test)]
mod tests {
    use trellis_api::RemoveRequest;
    use trellis_api::request::Call;

    use super::*;

    /// The session was shown a list, and then won an item by a brief claim. See journal/bug-remove-after-a-brief-claim.md.
    #[test]
    #[should_panic(expected = "it leaves what the session has won")]
    fn known_issue_a_plain_remove_that_leaves_late_misses_what_a_brief_claim_has_won() {
        let (call, now) = (Call::Remove(RemoveRequest::default()), Instant::now());
        let (seen, found) = (Some("shown".into()), Some("claimed,read".into()));
        let terms = Terms { seen, found, ..Terms::verbatim(now, ATTEMPT_TIMEOUT) };
        let mut pending =
            Pending::new((), Submission { call, route: Route::Nearest, session: 0 }, terms, now);
        pending.limit_to_seen(now + 2 * LATE_AFTER);
        assert!(
            pending.submission.call.token_mut().contains("claimed"),
            "it leaves what the session has won"
        );
    }
}
