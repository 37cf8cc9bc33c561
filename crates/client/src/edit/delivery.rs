//! Getting a bound edit to a node that may lack the earlier ones which it names.

use std::time::Instant;

use trellis_api::request::Call;
use trellis_api::response::Answer;
use trellis_api::{ErrorCode, ReadRequest};

use super::awaited::{QUEUED, complete};
use super::effects::{supersedes, takes_from};
use super::log::Entry;
use super::validity::is_oversize;
use crate::client::Ended;
use crate::parts::{needs_of, without_maybe};
use crate::terms::{Generation, Terms};
use crate::{CallExt, Error, Sent, Session, call, retry};

/// An edit follows its earlier ones to at most this many nodes. Then it looks for a node that has them.
const MAX_ROUNDS: usize = 3;

/// Sends an edit and, if its node lacks those that it names, those first.
pub(super) async fn deliver(session: &Session, mut edit: Call, mut terms: Terms) -> Ended {
    if let Err(last) = complete(session, &mut edit, terms.deadline).await {
        let result = Err(Error::unknown(edit.id().unwrap_or_default(), last));
        return Ended { call: edit, result, trail: terms.trail };
    }
    for _ in 0..MAX_ROUNDS {
        if !call::after(&edit).iter().any(|id| session.past.log().knows(id)) {
            break;
        }
        let ended = session.submit(Terms { yields_on: Some(ErrorCode::Behind), ..terms.clone() }, edit).await;
        if !ended.result.as_ref().is_err_and(|error| retry::is_curable(error.last(), ErrorCode::Behind)) {
            return ended;
        }
        (edit, terms.trail) = (ended.call, ended.trail);
        deliver_earlier(session, &mut edit, &mut terms).await;
    }
    session.submit(terms, edit).await
}

/// An id leaves an `after` only if that changes nothing in what the later edit takes.
async fn deliver_earlier(session: &Session, edit: &mut Call, terms: &mut Terms) {
    let earlier = {
        let log = session.past.log();
        Vec::from_iter(log.needed_by(edit).iter().filter_map(|id| log.copy_of(id)))
    };
    let mut void = Vec::new();
    for (copy, doubt) in &earlier {
        if Instant::now() >= terms.deadline {
            break;
        }
        let mut aside = Aside { session, terms, doubt: *doubt, is_of_rescue: call::is_resent(edit) };
        let mut copy = copy.clone();
        strike(&mut copy, &void);
        let Some(refusal) = aside.send(&copy).await else { continue };
        let id = copy.id().unwrap_or_default().to_owned();
        let later = earlier.iter().map(|it| &it.0).chain([&*edit]);
        let takers =
            Vec::from_iter(later.filter(|it| call::after(it).contains(&id) && takes_from(it, &copy)));
        if aside.is_void(&copy, refusal, &takers).await {
            void.push(id);
        }
    }
    strike(edit, &void);
}

/// The requests for an earlier edit, on behalf of the call with these `terms`.
struct Aside<'a> {
    session: &'a Session,
    terms: &'a mut Terms,
    doubt: Option<Generation>,
    is_of_rescue: bool,
}

impl Aside<'_> {
    /// Gives the code of its failure.
    async fn send(&mut self, copy: &Call) -> Option<ErrorCode> {
        let terms = Terms { yields_on: Some(ErrorCode::Behind), ..self.terms.aside(self.doubt) };
        let mut copy = copy.clone();
        if let Err(error) = complete(self.session, &mut copy, terms.deadline).await {
            return Some(error.code());
        }
        let ended = self.session.submit(terms, copy).await;
        let answer = match ended.result {
            Ok(answer) => answer,
            Err(error) => return Some(error.last().code()),
        };
        self.terms.trail.link = ended.trail.link;
        // In a rescue, its token would need what is out of reach.
        if !self.is_of_rescue {
            note_aside(self.session, ended.call, call::token_of(&answer)).await;
        }
        None
    }

    /// `takers` are the later edits that would take something from it.
    async fn is_void(&mut self, copy: &Call, refusal: ErrorCode, takers: &[&Call]) -> bool {
        if refusal == ErrorCode::IdExpired && call::writer(copy).is_empty() {
            // A node of format 4 waits for a carried call that has expired.
            let log = self.session.past.log();
            return log.unanswered.get(copy.id().unwrap_or_default()).is_some_and(|it| it.is_refused);
        }
        if !is_of_one_replica(refusal) || takers.is_empty() {
            return is_never_taken(copy, refusal);
        }
        if takers.iter().any(|it| supersedes(it, copy)) {
            // This means the same as a copy that another replica has taken, and the later edit decides about what it leaves.
            let mut forced = copy.clone();
            *forced.token_mut() = without_maybe(copy.token());
            call::limit_to_seen(&mut forced);
            strike(&mut forced, &[QUEUED.into()]);
            if forced != *copy && self.send(&forced).await.is_none() {
                return false;
            }
        }
        self.hears_all().await && self.send(copy).await.is_some_and(is_of_one_replica)
    }

    /// Whether the call's node now has every copy that any replica had taken.
    async fn hears_all(&mut self) -> bool {
        let read = ReadRequest { list: self.session.list.to_string(), ordered: true, ..Default::default() };
        let ended = self.session.submit(self.terms.aside(None), Call::Read(read)).await;
        let has_heard = matches!(ended.result, Ok(Answer::Shown(it)) if it.unheard.is_empty());
        if has_heard {
            self.terms.trail.link = ended.trail.link;
        }
        has_heard
    }
}

/// These depend on what the replica has, so another may have taken a copy.
fn is_of_one_replica(refusal: ErrorCode) -> bool {
    matches!(refusal, ErrorCode::StaleToken | ErrorCode::TokenTooOld)
}

async fn note_aside(session: &Session, edit: Call, token: &str) {
    let (knew, foreign_place, token) = {
        let (log, id) = (session.past.log(), edit.id().unwrap_or_default());
        let Some(known) = log.unanswered.get(id).filter(|it| !it.is_refused && log.answer_to(id).is_none())
        else {
            return;
        };
        (
            known.entry.knew,
            log.unanswered.foreign.contains(id).then_some(known.place),
            if log.known_queued.contains(id) { needs_of(token) } else { token.into() },
        )
    };
    session
        .past
        .edit_answered(Sent::default(), &token, Entry { edit: edit.into(), knew }, foreign_place, true)
        .await;
}

fn strike(edit: &mut Call, void: &[String]) {
    let after = call::after(edit).iter().filter(|id| !void.contains(id)).cloned().collect();
    call::set_after(edit, after);
}

/// Whether a node never takes an edit that it has refused so, and yet would wait for it. It does not wait for an
/// expired id.
pub(super) fn is_never_taken(edit: &Call, code: ErrorCode) -> bool {
    use ErrorCode::*;
    matches!(code, Invalid | IdReused | StaleToken | TokenTooOld | SessionLost)
        || code == TooLarge && is_oversize(edit)
}
