//! A session's edit, from the call to its answer.

use std::sync::Arc;
use std::time::Instant;

use prost::Message;
use trellis_api::ErrorCode;
use trellis_api::request::Call;
use trellis_api::response::Answer;

use super::first_copies::FirstCopy;
use super::log::Entry;
use super::sealed::{self, Sealed};
use super::unanswered::{MAX_AFTER, Unanswered};
use crate::call::{self, Takes};
use crate::client::{Ended, stopped};
use crate::terms::Terms;
use crate::{CallExt, Error, Sent, Session, retry};

/// An edit follows its earlier ones to at most this many nodes. Then it looks for a node that has them.
const MAX_ROUNDS: usize = 3;
const MAX_REQUEST_BYTES: usize = 1 << 20;

/// Seals an edit with what the session has seen so far. One that names too many others is not the session's.
pub(crate) fn prepare(session: &Session, mut edit: Call) -> (String, Result<(), trellis_api::Error>) {
    Terms::new(&edit, Instant::now()).name(&mut edit, &session.client.clock);
    let knew = session.past.log().answers();
    let bound = bind(session, &mut edit, session.token());
    call::limit_to_seen(&mut edit);
    let cluster = session.client.cluster().id;
    let text = sealed::to_text(&edit, &cluster);
    if bound.is_ok() {
        adopt(session, Sealed { edit, cluster }, knew);
    }
    (text, bound)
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

fn bind(session: &Session, edit: &mut Call, token: String) -> Result<(), trellis_api::Error> {
    *edit.token_mut() = token;
    let after = session.past.log().unanswered.before(edit);
    call::set_after(edit, after);
    if call::after(edit).len() > MAX_AFTER {
        let why =
            format!("over {MAX_AFTER} of the session's edits of this item have no answer; send those first");
        return Err(trellis_api::Error::new(ErrorCode::TooLarge, why));
    }
    Ok(())
}

/// Settles the oldest unanswered edits of a new edit's items, until it can name the rest.
async fn make_room(session: &Session, edit: &Call, terms: &Terms) -> Result<(), Error> {
    let earlier = session.past.log().unanswered.before(edit);
    for id in &earlier[..earlier.len().saturating_sub(MAX_AFTER)] {
        let Some((copy, doubt)) = session.past.log().copy_of(id) else { continue };
        let terms = Terms { is_given: true, ..terms.aside(doubt) };
        if let Err(error) = Box::pin(send(session, copy.clone(), true, terms)).await
            && error.last().code() != ErrorCode::IdExpired
            && !is_never_taken(&copy, error.last().code())
        {
            return Err(Error::without_effect(error.last().clone()));
        }
        session.past.log().unanswered.remove(id);
    }
    Ok(())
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
    let cluster = terms.cluster.clone();
    let ready = async {
        if let Some(id) = &cluster {
            reach(session, id, terms.deadline).await?;
        }
        if !is_sealed {
            make_room(session, &edit, &terms).await?;
        }
        let knew = if is_sealed { 0 } else { session.past.log().answers() };
        let has_seen = !is_sealed && session.past.has_seen();
        let (own, sent) = session.token_to_send(terms.deadline).await?;
        if !is_sealed {
            bind(session, &mut edit, own.clone()).map_err(Error::Refused)?;
        }
        Ok::<_, Error>((own, sent, knew, has_seen))
    };
    let (own, sent, knew, has_seen) = match ready.await {
        Ok(carried) => carried,
        Err(error) if terms.is_given => {
            let error = error.under_given_id(edit.id().unwrap_or_default());
            let first = is_sealed.then(|| FirstCopy { edit: edit.into(), cluster });
            return Err(handing_over(session, error, session.token(), first));
        }
        Err(error) => return Err(error),
    };
    terms.has_seen = has_seen;
    // An answer stands only for the tokens that its request carried.
    let sent = if edit.token() == own { sent } else { Sent::default() };
    let Ended { call: mut edit, result, trail } = deliver(session, edit, terms).await;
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
            // A sealed edit may get past these as it is, with another credential or once the list has room.
            let is_turned_down = is_never_taken(&edit, code)
                || !is_sealed && matches!(code, ErrorCode::Forbidden | ErrorCode::TooLarge);
            // After these it would fail in the same way for ever, so the next call under its id starts afresh.
            let is_void = matches!(code, ErrorCode::StaleToken | ErrorCode::SessionLost)
                || trail.doubt.is_none() && is_turned_down;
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

/// Sends an edit and, if its node lacks those that it names, those first.
pub(super) async fn deliver(session: &Session, mut edit: Call, mut terms: Terms) -> Ended {
    for _ in 0..MAX_ROUNDS {
        if !session.past.log().knows_any(call::after(&edit)) {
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
            Ok(_) => terms.trail.link = ended.trail.link,
            Err(error) if is_never_taken(&ended.call, error.last().code()) => void.push(id),
            Err(_) => {}
        }
    }
    strike(edit, &void);
}

fn strike(edit: &mut Call, void: &[String]) {
    let after = call::after(edit).iter().filter(|id| !void.contains(id)).cloned().collect();
    call::set_after(edit, after);
}

/// Whether no copy of an edit that is refused so can count, and yet a node would wait for it. It does not wait for an
/// expired id.
fn is_never_taken(edit: &Call, code: ErrorCode) -> bool {
    use ErrorCode::*;
    let bytes = || super::parts(edit).iter().map(Message::encoded_len).sum::<usize>();
    matches!(code, Invalid | IdReused | StaleToken | TokenTooOld | SessionLost)
        || code == TooLarge && bytes() > MAX_REQUEST_BYTES
}
