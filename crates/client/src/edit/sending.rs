//! A session's edit, from the call to its answer.

use std::sync::Arc;
use std::time::Instant;

use trellis_api::ErrorCode;
use trellis_api::request::Call;
use trellis_api::response::Answer;

use super::first_copies::FirstCopy;
use super::log::{Entry, Unanswered};
use super::sealed::{self, Sealed};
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
    let cluster = session.client.cluster().id;
    let text = sealed::to_text(&edit, &cluster);
    adopt(session, Sealed { edit, cluster }, knew);
    text
}

/// Makes a sealed edit one of the session's own, which later edits of its item come after.
pub(crate) fn adopt(session: &Session, sealed: Sealed, knew: u64) {
    let entry = Entry { edit: sealed.edit.into(), knew };
    session.client.first_copies().remember(entry.edit.clone(), if_known(sealed.cluster));
    session.past.log().note_unanswered(Unanswered { entry, doubt: None, is_refused: false });
}

fn if_known(cluster: String) -> Option<Arc<str>> {
    (!cluster.is_empty()).then(|| cluster.into())
}

fn bind(session: &Session, edit: &mut Call, token: String) {
    *edit.token_mut() = token;
    let after = session.past.log().ids_before(edit);
    call::set_after(edit, after);
}

/// `sealed_for` is the cluster of an edit that is already sealed.
pub(crate) async fn perform(
    session: Session,
    mut edit: Call,
    sealed_for: Option<String>,
) -> Result<Answer, Error> {
    let (client, caller) = (session.client.clone(), Arc::new(()));
    let terms = Terms::new(&edit, Instant::now() + client.deadline);
    let (is_sealed, cluster) = (sealed_for.is_some(), sealed_for.and_then(if_known));
    let terms = Terms { caller: Some(Arc::downgrade(&caller)), cluster, ..terms };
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
        && let Some(FirstCopy { edit: first, cluster }) = session.client.first_copies().get(&edit)
    {
        if super::parts(&first) != super::parts(&edit) {
            return Err(Error::refused(
                ErrorCode::IdReused,
                "this id belongs to another edit; use a new one",
            ));
        }
        let only_seen = call::is_only_seen(&edit);
        (edit, is_sealed, terms.cluster) = (Call::clone(&first), true, cluster);
        if only_seen {
            call::limit_to_seen(&mut edit);
        }
    }
    let knew = if is_sealed { 0 } else { session.past.log().answers() };
    terms.has_seen = !is_sealed && session.past.has_seen();
    let cluster = terms.cluster.clone();
    let ready = async {
        if let Some(id) = &cluster {
            reach(session, id, terms.deadline).await?;
        }
        session.token_to_send(terms.deadline).await
    };
    let (own, sent) = match ready.await {
        Ok(carried) => carried,
        Err(error) if terms.is_given => {
            let error = error.under_given_id(edit.id().unwrap_or_default());
            let first = is_sealed.then(|| FirstCopy { edit: edit.into(), cluster });
            return Err(handing_over(session, error, session.token(), first));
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
                session.client.first_copies().remember(edit.clone(), cluster);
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
                session.client.first_copies().remember(edit.clone(), cluster);
            } else if matches!(code, ErrorCode::StaleToken | ErrorCode::SessionLost | ErrorCode::Invalid) {
                session.client.first_copies().forget(&edit);
            }
            let (entry, is_refused) = (Entry { edit: edit.clone(), knew }, !is_open && trail.doubt.is_none());
            session.past.log().note_unanswered(Unanswered { entry, doubt: trail.doubt, is_refused });
            if code == ErrorCode::SessionLost {
                session.past.lose(sent);
            }
            let first = session.client.first_copies().get(&edit);
            Err(handing_over(session, error, own, first))
        }
    }
}

/// Fails if a stored edit's cluster is out of reach. If that has been replaced, the pipeline ends the edit, as a node would.
async fn reach(session: &Session, cluster: &str, deadline: Instant) -> Result<(), Error> {
    match tokio::time::timeout_at(deadline.into(), session.client.require_cluster(cluster)).await {
        Ok(Err(error)) if error.code() == ErrorCode::SessionLost => Ok(()),
        Ok(result) => result,
        Err(_) => Err(Error::refused(ErrorCode::NoReplica, "no node answered in time; try again later")),
    }
}

/// Puts into the token of an `Unknown` what another process needs to repeat the call.
fn handing_over(session: &Session, mut error: Error, own: String, first: Option<FirstCopy>) -> Error {
    if let Error::Unknown { token, .. } = &mut error {
        let current = session.client.cluster().id;
        let to_text = |it: FirstCopy| sealed::to_text(&it.edit, it.cluster.as_deref().unwrap_or(&current));
        let first = first.map(to_text).unwrap_or_default();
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
