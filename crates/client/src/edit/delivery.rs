//! Getting a bound edit to a node that may lack the earlier ones which it names.

use std::time::Instant;

use trellis_api::ErrorCode;
use trellis_api::request::Call;

use super::log::Entry;
use super::validity::is_oversize;
use crate::client::Ended;
use crate::parts::needs_of;
use crate::terms::Terms;
use crate::{CallExt, Sent, Session, call, retry};

/// An edit follows its earlier ones to at most this many nodes. Then it looks for a node that has them.
const MAX_ROUNDS: usize = 3;

/// Sends an edit and, if its node lacks those that it names, those first.
pub(super) async fn deliver(session: &Session, mut edit: Call, mut terms: Terms) -> Ended {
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

/// An id leaves an `after` only if its edit can never count. Any other change would alter what the later edit takes.
async fn deliver_earlier(session: &Session, edit: &mut Call, terms: &mut Terms) {
    let (earlier, mut void) = (session.past.log().needed_by(edit), Vec::new());
    for id in earlier {
        if Instant::now() >= terms.deadline {
            break;
        }
        let Some((mut copy, doubt)) = session.past.log().copy_of(&id) else { continue };
        strike(&mut copy, &void);
        let ended =
            session.submit(Terms { yields_on: Some(ErrorCode::Behind), ..terms.aside(doubt) }, copy).await;
        match ended.result {
            Ok(answer) => {
                terms.trail.link = ended.trail.link;
                // In a rescue, its token would need what is out of reach.
                if !call::is_resent(edit) {
                    note_aside(session, ended.call, call::token_of(&answer)).await;
                }
            }
            Err(error) if is_never_taken(&ended.call, error.last().code()) => void.push(id),
            // A node of format 4 waits for a carried call that has expired.
            Err(error)
                if error.last().code() == ErrorCode::IdExpired && call::writer(&ended.call).is_empty() =>
            {
                let is_carried = session.past.log().unanswered.get(&id).is_some_and(|it| it.is_refused);
                void.extend(is_carried.then_some(id));
            }
            Err(_) => {}
        }
    }
    strike(edit, &void);
}

async fn note_aside(session: &Session, edit: Call, token: &str) {
    let (knew, is_foreign, token) = {
        let (log, id) = (session.past.log(), edit.id().unwrap_or_default());
        let Some(known) = log.unanswered.get(id).filter(|it| !it.is_refused && log.answer_to(id).is_none())
        else {
            return;
        };
        (
            known.entry.knew,
            log.unanswered.foreign.contains(id),
            if log.known_queued.contains(id) { needs_of(token) } else { token.into() },
        )
    };
    session
        .past
        .edit_answered(Sent::default(), &token, Entry { edit: edit.into(), knew }, is_foreign, true)
        .await;
}

fn strike(edit: &mut Call, void: &[String]) {
    let after = call::after(edit).iter().filter(|id| !void.contains(id)).cloned().collect();
    call::set_after(edit, after);
}

/// Whether no copy of an edit that is refused so can count, and yet a node would wait for it. It does not wait for an
/// expired id.
pub(super) fn is_never_taken(edit: &Call, code: ErrorCode) -> bool {
    use ErrorCode::*;
    matches!(code, Invalid | IdReused | StaleToken | TokenTooOld | SessionLost)
        || code == TooLarge && is_oversize(edit)
}
