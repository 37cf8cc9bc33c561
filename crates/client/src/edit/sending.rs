//! A session's edit, from the call to its answer.

use std::sync::Arc;
use std::time::Instant;

use trellis_api::ErrorCode;
use trellis_api::request::Call;
use trellis_api::response::Answer;

use super::log::{Entry, Unanswered};
use super::sealed;
use crate::call::{self, Takes};
use crate::client::{Ended, stopped};
use crate::terms::Terms;
use crate::{CallExt, Error, Sent, Session, retry};

/// An edit follows its earlier ones to at most this many nodes. Then it looks for a node that has them.
const MAX_ROUNDS: usize = 3;

/// Seals an edit with what the session has seen so far.
pub(crate) fn prepare(session: &Session, mut edit: Call) -> String {
    Terms::new(&edit, Instant::now()).name(&mut edit, &session.client.clock);
    let knew = session.past.log().answers();
    bind(session, &mut edit, session.token());
    call::limit_to_seen(&mut edit);
    let text = sealed::to_text(&edit);
    adopt(session, Entry { edit: edit.into(), knew });
    text
}

/// Makes a sealed edit one of the session's own, which later edits of its item come after.
pub(crate) fn adopt(session: &Session, entry: Entry) {
    session.client.first_copies().remember(entry.edit.clone());
    session.past.log().note_unanswered(Unanswered { entry, doubt: None, is_refused: false });
}

fn bind(session: &Session, edit: &mut Call, token: String) {
    *edit.token_mut() = token;
    let after = session.past.log().ids_before(edit);
    call::set_after(edit, after);
}

pub(crate) async fn perform(session: Session, mut edit: Call, is_sealed: bool) -> Result<Answer, Error> {
    let (client, caller) = (session.client.clone(), Arc::new(()));
    let terms = Terms::new(&edit, Instant::now() + client.deadline);
    let terms = Terms { caller: Some(Arc::downgrade(&caller)), ..terms };
    terms.name(&mut edit, &client.clock);
    let (id, turn) = (edit.id().unwrap_or_default().to_owned(), session.past.join_order(&edit));
    // The session must learn what became of the edit even if the caller stops waiting for it.
    let task = client.runtime.spawn(async move {
        turn.wait().await;
        send(&session, edit, is_sealed, terms).await
    });
    task.await.map_err(|_| Error::unknown(&id, stopped()))?
}

async fn send(
    session: &Session,
    mut edit: Call,
    mut is_sealed: bool,
    mut terms: Terms,
) -> Result<Answer, Error> {
    if !is_sealed
        && terms.is_given
        && let Some(first) = session.client.first_copies().get(&edit)
    {
        if super::parts(&first) != super::parts(&edit) {
            return Err(Error::refused(
                ErrorCode::IdReused,
                "this id belongs to another edit; use a new one",
            ));
        }
        let only_seen = call::is_only_seen(&edit);
        (edit, is_sealed) = (Call::clone(&first), true);
        if only_seen {
            call::limit_to_seen(&mut edit);
        }
    }
    let knew = if is_sealed { 0 } else { session.past.log().answers() };
    terms.has_seen = !is_sealed && session.past.has_seen();
    let (own, sent) = match session.token_to_send(terms.deadline).await {
        Ok(carried) => carried,
        Err(error) if terms.is_given => {
            let error = error.under_given_id(edit.id().unwrap_or_default());
            return Err(handing_over(error, session.token(), is_sealed.then_some(&edit)));
        }
        Err(error) => return Err(error),
    };
    if !is_sealed {
        bind(session, &mut edit, own.clone());
    }
    // An answer stands only for the tokens that its request carried.
    let sent = if edit.token() == own { sent } else { Sent::default() };
    let Ended { call: mut edit, result, trail } = deliver(session, edit, terms, &[]).await;
    match result {
        Ok(answer) => {
            call::limit_to_seen(&mut edit);
            let (edit, token) = (Arc::new(edit), call::token_of(&answer));
            if call::takes(&edit) != Takes::Nothing {
                session.client.first_copies().remember(edit.clone());
            }
            session.past.edit_answered(sent, token, Entry { edit, knew }).await;
            Ok(answer)
        }
        Err(error) => {
            let (edit, code) = (Arc::new(edit), error.last().code());
            // After these it would fail in the same way for ever, so the next call under its id starts afresh.
            let is_void = matches!(code, ErrorCode::StaleToken | ErrorCode::SessionLost)
                || trail.doubt.is_none() && retry::is_final(code) && code != ErrorCode::IdExpired;
            let is_open = !is_void && error.code() == ErrorCode::Unknown;
            if is_open {
                session.client.first_copies().remember(edit.clone());
            } else if matches!(code, ErrorCode::StaleToken | ErrorCode::SessionLost | ErrorCode::Invalid) {
                session.client.first_copies().forget(&edit);
            }
            let (entry, is_refused) = (Entry { edit: edit.clone(), knew }, !is_open && trail.doubt.is_none());
            session.past.log().note_unanswered(Unanswered { entry, doubt: trail.doubt, is_refused });
            if code == ErrorCode::SessionLost {
                session.past.lose(sent);
            }
            let first = session.client.first_copies().get(&edit);
            Err(handing_over(error, own, first.as_deref()))
        }
    }
}

/// Puts into the token of an `Unknown` what another process needs to repeat the call.
fn handing_over(mut error: Error, own: String, first: Option<&Call>) -> Error {
    if let Error::Unknown { token, .. } = &mut error {
        let first = first.map(sealed::to_text).unwrap_or_default();
        *token = format!("{own},{first}").trim_matches(',').into();
    }
    error
}

/// Sends an edit and, if its node lacks those that it names, those first. `later` are the edits that wait for it.
pub(super) async fn deliver(session: &Session, mut edit: Call, mut terms: Terms, later: &[String]) -> Ended {
    for _ in 0..MAX_ROUNDS {
        let named = call::after(&edit).iter().filter(|id| !later.contains(id));
        let earlier: Vec<_> = named.filter_map(|id| session.past.log().copy_of(id)).collect();
        if earlier.is_empty() {
            break;
        }
        let ended = session.submit(Terms { yields_on: Some(ErrorCode::Behind), ..terms.clone() }, edit).await;
        if !ended.result.as_ref().is_err_and(|error| retry::is_curable(error.last(), ErrorCode::Behind)) {
            return ended;
        }
        (edit, terms.trail) = (ended.call, ended.trail);
        let later = [later, &[edit.id().unwrap_or_default().to_owned()]].concat();
        for (copy, doubt) in earlier {
            let ended = Box::pin(deliver(session, copy, terms.aside(doubt), &later)).await;
            match ended.result {
                Ok(_) => terms.trail.link = ended.trail.link,
                Err(error) if blocks_later_edits(error.last()) => {
                    let others = call::after(&edit).iter().filter(|id| Some(id.as_str()) != ended.call.id());
                    let others = others.cloned().collect();
                    call::set_after(&mut edit, others);
                }
                Err(_) => {}
            }
        }
    }
    session.submit(terms, edit).await
}

/// Whether the node will never take that edit, and yet would wait for it. It does not wait for an expired id.
fn blocks_later_edits(refusal: &trellis_api::Error) -> bool {
    retry::is_final(refusal.code()) && refusal.code() != ErrorCode::IdExpired
        || retry::is_curable(refusal, ErrorCode::Behind)
}
