//! A session's edit, from the call to its answer.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Instant;

use trellis_api::ErrorCode;
use trellis_api::request::Call;
use trellis_api::response::Answer;

use super::delivery::{deliver, is_never_taken};
use super::first_copies::FirstCopy;
use super::log::{Entry, Log};
use super::sealed::{self, Sealed};
use super::unanswered::{MAX_AFTER, Unanswered};
use super::under_way::UnderWay;
use super::validity::is_valid;
use crate::backlog::Ahead;
use crate::call::{self, Takes};
use crate::client::{Ended, stopped};
use crate::parts::{edit_of, joined, needs_of};
use crate::past::MAX_TOKENS_SENT;
use crate::terms::Terms;
use crate::{CallExt, Error, Sent, Session};

/// Seals an edit with what the session has seen so far, and with its calls that are still under way.
/// One that no node would take does not become the session's.
pub(crate) fn prepare(session: &Session, mut edit: Call) -> (String, Result<(), trellis_api::Error>) {
    Terms::new(&edit, Instant::now()).name(&mut edit, &session.client.clock);
    see_repeat(session, &edit);
    // No call can end while this is held, so each is in the token, in the log or under way.
    let mut log = session.past.log();
    let (place, can_count) = (log.unanswered.next_place(), is_valid(&edit));
    let mut after = log.unanswered.before(&edit, place);
    for id in log
        .under_way
        .values()
        .filter(|call| can_count && log.is_of_caller(call))
        .filter_map(|call| call.name_for(&edit))
    {
        if !after.contains(&id) {
            after.push(id);
        }
    }
    let bound = bind(&mut edit, session.token(), after);
    call::limit_to_seen(&mut edit);
    let cluster = session.client.cluster().id;
    let text = sealed::to_text_with(&edit, &cluster, unstored(session, &log, &edit, &cluster));
    if can_count && bound.is_ok() {
        let knew = log.answers();
        adopt_at(session, &mut log, Sealed { edit, cluster, earlier: Vec::new() }, knew, place);
    }
    (text, bound)
}

/// Makes a sealed edit one of the session's own, which later edits of its item come after.
pub(crate) fn adopt(session: &Session, sealed: Sealed) {
    unpack(session, &sealed);
    let mut log = session.past.log();
    let place = log.unanswered.next_place();
    adopt_at(session, &mut log, sealed, 0, place);
}

/// The texts of the plain calls that a prepared edit waits for. After a crash, nobody else could send those.
fn unstored(session: &Session, log: &Log, edit: &Call, cluster: &str) -> Vec<String> {
    let (mut named, mut plain) =
        (HashSet::<String>::from_iter(call::after(edit).iter().cloned()), Vec::new());
    for call in log.under_way.values().rev().filter(|it| !it.is_sealed) {
        if call.if_named().is_some_and(|it| named.contains(it.id().unwrap_or_default()))
            && let Some(earlier) = sealed_now(session, log, call)
        {
            named.extend(call::after(&earlier).iter().cloned());
            plain.push(earlier);
        }
    }
    let mut after_all = edit.clone();
    call::set_after(&mut after_all, named.into_iter().collect());
    let failed = log.needed_by(&after_all).into_iter().filter(|id| log.unanswered.unstored.contains(id));
    let earlier = failed.filter_map(|id| Some(log.copy_of(&id)?.0)).chain(plain.into_iter().rev());
    earlier.map(|it| sealed::to_text(&it, cluster)).collect()
}

/// Keeps the calls that a prepared edit carries, in case a node lacks them.
pub(crate) fn unpack(session: &Session, prepared: &Sealed) {
    let mut log = session.past.log();
    for Sealed { edit, .. } in prepared.earlier.iter().filter_map(|text| sealed::parse(text)) {
        if edit.list() == &*session.list && !log.knows(edit.id().unwrap_or_default()) {
            let (entry, place) = (Entry { edit: edit.into(), knew: 0 }, log.unanswered.next_place());
            log.note_unanswered(Unanswered { entry, place, doubt: None, is_refused: true });
        }
    }
}

/// `None` unless a prepared edit names it.
fn sealed_now(session: &Session, log: &Log, call: &UnderWay) -> Option<Call> {
    let mut edit = call.if_named()?;
    if !call.is_sealed {
        let mut after = log.unanswered.before(&edit, call.place);
        let earlier = log.under_way.range(..call.place).filter(|(_, it)| log.is_of_caller(it));
        after.extend(earlier.filter_map(|(_, it)| it.name_for(&edit)));
        let _ = bind(&mut edit, session.token(), after);
    }
    if session.past.has_seen() {
        call::limit_to_seen(&mut edit);
    }
    Some(edit)
}

fn adopt_at(session: &Session, log: &mut Log, sealed: Sealed, knew: u64, place: u64) {
    let entry = Entry { edit: sealed.edit.into(), knew };
    session.client.first_copies().remember(entry.edit.clone(), if_known(sealed.cluster));
    log.note_unanswered(Unanswered { entry, place, doubt: None, is_refused: false });
}

fn if_known(cluster: String) -> Option<Arc<str>> {
    (!cluster.is_empty()).then(|| cluster.into())
}

fn bind(edit: &mut Call, token: String, after: Vec<String>) -> Result<(), trellis_api::Error> {
    *edit.token_mut() = token;
    call::set_after(edit, after);
    if call::after(edit).len() > MAX_AFTER {
        let why =
            format!("over {MAX_AFTER} of the session's edits of this item have no answer; send those first");
        return Err(trellis_api::Error::new(ErrorCode::TooLarge, why));
    }
    Ok(())
}

/// Settles the oldest unanswered edits of a new edit's items, until it can name the rest.
async fn make_room(session: &Session, edit: &Call, terms: &Terms, place: u64) -> Result<(), Error> {
    let earlier = session.past.log().unanswered.before(edit, place);
    for id in &earlier[..earlier.len().saturating_sub(MAX_AFTER)] {
        let Some((copy, doubt)) = session.past.log().copy_of(id) else { continue };
        let terms = Terms { is_given: true, ..terms.aside(doubt) };
        if let Err(error) = Box::pin(send(session, copy.clone(), true, terms, place)).await
            && error.last().code() != ErrorCode::IdExpired
            && !is_never_taken(&copy, error.last().code())
        {
            return Err(Error::without_effect(error.last().clone()));
        }
        session.past.log().unanswered.remove(id);
    }
    Ok(())
}

fn see_repeat(session: &Session, edit: &Call) {
    let (past, id) = (&session.past, edit.id().unwrap_or_default());
    if call::takes(edit) != Takes::Nothing
        && let Some(shown) = past.replays(|it| it.shown_by_repeat(id, &session.client.clock))
    {
        past.see(&shown);
    }
}

/// For an edit that may be a replay: the session's `latest` token, but with only what the stored one had seen.
fn stored_token(session: &Session, edit: &Call, latest: &str) -> Option<String> {
    let id = edit.id().filter(|_| call::takes(edit) != Takes::Nothing)?;
    let stored = session.past.replays(|it| it.stored_sight(id, &session.client.clock))?;
    let log = session.past.log();
    let own = log.answers_about(edit).take(MAX_TOKENS_SENT).map(edit_of);
    Some(joined([stored, needs_of(latest)].into_iter().chain(own)))
}

/// An edit that is already sealed comes with its cluster.
pub(crate) enum Kind {
    New,
    Sealed(String),
    /// An outbox sends it, and decides when the session has seen it.
    Queued(String),
}

pub(crate) async fn perform(session: Session, mut edit: Call, kind: Kind) -> Result<Answer, Error> {
    let (client, caller) = (session.client.clone(), Arc::new(()));
    let terms = Terms::new(&edit, Instant::now() + client.deadline);
    let is_queued = matches!(kind, Kind::Queued(_));
    let (is_sealed, cluster) = match kind {
        Kind::New => (false, None),
        Kind::Sealed(cluster) | Kind::Queued(cluster) => (true, if_known(cluster)),
    };
    let terms = Terms { caller: Some(Arc::downgrade(&caller)), cluster, ..terms };
    terms.name(&mut edit, &client.clock);
    let id = edit.id().unwrap_or_default().to_owned();
    let (under_way, turn, ahead) = {
        let mut log = session.past.log();
        let under_way = Arc::new(UnderWay::new(
            edit.clone(),
            log.unanswered.next_place(),
            is_sealed,
            is_queued.then(|| id.clone()),
        ));
        log.under_way.insert(under_way.place, under_way.clone());
        let ahead = if is_sealed { Ahead::default() } else { session.past.backlog(|it| it.ahead_of(&edit)) };
        (under_way, (!is_queued).then(|| session.past.join_order(&edit)), ahead)
    };
    let (place, terms) = (under_way.place, Terms { under_way: Some(under_way.clone()), ..terms });
    // The session must learn what became of the edit even if the caller stops waiting for it.
    let task = client.runtime.spawn(async move {
        if let Some(turn) = &turn {
            turn.wait().await;
        }
        let result = match ahead.wait(terms.deadline).await.map_err(Error::Refused) {
            Ok(()) => send(&session, edit, is_sealed, terms, place).await,
            Err(error) if terms.is_given => Err(handing_over(
                &session,
                error.under_given_id(edit.id().unwrap_or_default()),
                session.token(),
                None,
            )),
            Err(error) => Err(error),
        };
        let mut log = session.past.log();
        log.under_way.remove(&place);
        let result = result.map_err(|error| keep_if_named(&session, &mut log, &under_way, error));
        if let Err(Error::Unknown { id, .. }) = &result
            && !is_sealed
            && log.unanswered.get(id).is_some()
        {
            log.unanswered.unstored.insert(id.to_string());
        }
        result
    });
    task.await.map_err(|_| Error::unknown(&id, stopped()))?
}

/// A call may have failed without a trace, though a prepared edit waits for it. It may yet be sent for that one's sake.
fn keep_if_named(session: &Session, log: &mut Log, call: &UnderWay, error: Error) -> Error {
    let Some(edit) = sealed_now(session, log, call).filter(|it| !log.knows(it.id().unwrap_or_default()))
    else {
        return error;
    };
    let error = error.under_given_id(edit.id().unwrap_or_default());
    let first = FirstCopy { edit: edit.clone().into(), cluster: None };
    adopt_at(
        session,
        log,
        Sealed { edit, cluster: session.client.cluster().id, earlier: Vec::new() },
        0,
        call.place,
    );
    handing_over(session, error, session.token(), Some(first))
}

async fn send(
    session: &Session,
    mut edit: Call,
    mut is_sealed: bool,
    mut terms: Terms,
    place: u64,
) -> Result<Answer, Error> {
    if !is_sealed
        && terms.is_given
        && let Some(FirstCopy { edit: first, cluster }) = session.client.first_copies().get(&edit)
    {
        if super::spelled_out(&first) != super::spelled_out(&edit) {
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
    let queued = terms.under_way.clone().filter(|it| it.queued_as.is_some());
    let mut sees_less = queued.is_some();
    let ready = async {
        if let Some(id) = &cluster {
            reach(session, id, terms.deadline).await?;
        }
        if !is_sealed {
            make_room(session, &edit, &terms, place).await?;
            if call::is_only_seen(&edit) {
                see_repeat(session, &edit);
            }
        }
        let knew = if is_sealed { 0 } else { session.past.log().answers() };
        let mut has_seen = !is_sealed && session.past.has_seen();
        let (mut own, sent) = session.token_to_send(terms.deadline).await?;
        if !is_sealed
            && terms.is_given
            && let Some(stored) = stored_token(session, &edit, &own)
        {
            // So a node takes it only where both tokens give the same result.
            call::unlimit(&mut edit);
            (own, has_seen, sees_less) = (stored, false, true);
        }
        if !is_sealed {
            let after = session.past.log().unanswered.before(&edit, place);
            bind(&mut edit, own.clone(), after).map_err(Error::Refused)?;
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
    let knew = if sees_less { 0 } else { knew };
    let is_foreign =
        is_sealed && queued.is_none() && edit.token() != own && session.past.log().note_if_foreign(&edit);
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
            let (sent, needs) =
                (if sees_less { Sent::default() } else { sent }, queued.map(|_| needs_of(token)));
            session
                .past
                .edit_answered(
                    sent,
                    needs.as_deref().unwrap_or(token),
                    Entry { edit, knew },
                    is_foreign,
                    false,
                )
                .await;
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
            let is_refused = !is_open && trail.doubt.is_none();
            if is_sealed || !is_refused || session.past.log().knows(edit.id().unwrap_or_default()) {
                let mut copy = Call::clone(&edit);
                // If its caller has seen no list, `only_seen` would have it answered and take nothing.
                if has_seen {
                    call::limit_to_seen(&mut copy);
                }
                let entry = Entry { edit: copy.into(), knew };
                session.past.log().note_unanswered(Unanswered {
                    entry,
                    place,
                    doubt: trail.doubt,
                    is_refused,
                });
            }
            let id = edit.id().unwrap_or_default();
            if queued.is_some_and(|it| !session.past.log().is_of_caller(&it)) {
                session.past.log().unanswered.retire(id);
            }
            match code {
                ErrorCode::SessionLost => session.past.lose(sent),
                ErrorCode::StaleToken => session.past.replays(|it| it.note_refusal(id)),
                _ => {}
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
