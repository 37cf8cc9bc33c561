//! Getting a bound edit to a node that may lack the earlier ones which it names.

use std::time::Instant;

use trellis_api::ErrorCode;
use trellis_api::request::Call;

use super::awaited::complete;
use super::effects::takes_from;
use super::log::Entry;
use super::validity::is_oversize;
use crate::client::Ended;
use crate::parts::needs_of;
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

/// An id leaves an `after` only if that changes nothing in what the later edit takes. Else the node is to await it.
async fn deliver_earlier(session: &Session, edit: &mut Call, terms: &mut Terms) {
    let earlier = {
        let log = session.past.log();
        Vec::from_iter(log.needed_by(edit).iter().filter_map(|id| log.copy_of(id)))
    };
    let (mut void, mut awaits) = (Vec::new(), false);
    for (first, doubt) in &earlier {
        if Instant::now() >= terms.deadline {
            break;
        }
        let mut copy = first.clone();
        go_past(&mut copy, &void, awaits);
        let Some(refusal) = send_aside(session, copy, terms, *doubt, call::is_resent(edit)).await else {
            continue;
        };
        let id = first.id().unwrap_or_default().to_owned();
        let mut later = earlier.iter().map(|it| &it.0).chain([&*edit]);
        // A node of format 4 waits for a carried call that has expired.
        let has_expired = refusal == ErrorCode::IdExpired
            && call::writer(first).is_empty()
            && session.past.log().unanswered.get(&id).is_some_and(|it| it.is_refused);
        if is_of_one_replica(refusal)
            && later.any(|it| call::after(it).contains(&id) && takes_from(it, first))
        {
            awaits = true;
        } else if is_never_taken(first, refusal) || has_expired {
            void.push(id);
        }
    }
    go_past(edit, &void, awaits);
}

/// Sends an earlier edit on behalf of the call with these `terms`. Gives the code of its failure.
async fn send_aside(
    session: &Session,
    mut copy: Call,
    terms: &mut Terms,
    doubt: Option<Generation>,
    is_of_rescue: bool,
) -> Option<ErrorCode> {
    let aside = Terms { yields_on: Some(ErrorCode::Behind), ..terms.aside(doubt) };
    if let Err(error) = complete(session, &mut copy, aside.deadline).await {
        return Some(error.code());
    }
    let ended = session.submit(aside, copy).await;
    let answer = match ended.result {
        Ok(answer) => answer,
        Err(error) => return Some(error.last().code()),
    };
    terms.trail.link = ended.trail.link;
    session.past.log().note_repeat(ended.call.id().unwrap_or_default(), call::token_of(&answer));
    // In a rescue, its token would need what is out of reach.
    if !is_of_rescue {
        note_aside(session, ended.call, call::token_of(&answer)).await;
    }
    None
}

/// These depend on what the replica has, so another may have taken a copy, or take a late one.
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

fn go_past(edit: &mut Call, void: &[String], awaits: bool) {
    let after = call::after(edit).iter().filter(|id| !void.contains(id)).cloned().collect();
    call::set_after(edit, after);
    if awaits && !call::after(edit).is_empty() {
        call::set_await_after(edit, true);
    }
}

/// Whether a node never takes an edit that it has refused so, and yet would wait for it. It does not wait for an
/// expired id.
pub(super) fn is_never_taken(edit: &Call, code: ErrorCode) -> bool {
    use ErrorCode::*;
    matches!(code, Invalid | IdReused | StaleToken | TokenTooOld | SessionLost)
        || code == TooLarge && is_oversize(edit)
}
