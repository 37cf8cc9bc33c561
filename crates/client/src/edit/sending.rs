//! A session's edit, from the call to its answer.

use std::sync::Arc;
use std::time::Instant;

use futures_util::future::try_join_all;
use trellis_api::ErrorCode;
use trellis_api::request::Call;
use trellis_api::response::Answer;

use super::delivery::{deliver, is_never_taken};
use super::effects::undoes_a_decrease;
use super::first_copies::FirstCopy;
use super::log::{Entry, Log};
use super::preparing::{adopt, sealed_now};
use super::unanswered::{MAX_AFTER, Unanswered};
use super::under_way::UnderWay;
use super::{awaited, sealed};
use crate::backlog::Ahead;
use crate::call::{self, Takes};
use crate::client::{Ended, stopped};
use crate::parts::{edit_of, joined, maybe_of, needs_of, without_maybe};
use crate::terms::Terms;
use crate::{CallExt, Error, Sent, Session};

/// A request has room for the tokens of so many of its session's own edits.
const MAX_OWN_SEEN: usize = 256;
const OVERTAKEN: &str = "a later edit of the session has named this one, so it keeps its first token; \
                         read the list, and decide again under a new id";

pub(super) fn if_known(cluster: String) -> Option<Arc<str>> {
    (!cluster.is_empty()).then(|| cluster.into())
}

pub(super) fn bind(
    log: &Log,
    edit: &mut Call,
    token: String,
    place: u64,
    mut under_way: Vec<String>,
) -> Result<(), trellis_api::Error> {
    let mut after = log.unanswered.before(edit, place);
    // It must not take another's decrease and leave the adds beneath that.
    let foreign = after.iter().filter(|id| log.unanswered.foreign.contains(*id));
    let foreign = foreign.filter_map(|id| Some(&log.unanswered.get(id)?.entry.edit));
    let beneath = foreign.filter(|it| undoes_a_decrease(edit, it)).map(|it| maybe_of(it.token()));
    *edit.token_mut() = beneath.fold(token, |token, maybe| joined([token, maybe]));
    under_way.retain(|id| !after.contains(id));
    after.append(&mut under_way);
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

pub(super) fn see_repeats(session: &Session, edit: &Call, is_given: bool) {
    if call::takes(edit) != Takes::Nothing {
        session.past.see_repeats(edit.id().filter(|_| is_given), &session.client.clock);
    }
}

/// The token for an edit under the caller's id, if that may be a replay.
pub(super) fn token_of_replay(session: &Session, log: &Log, edit: &Call, latest: &str) -> Option<String> {
    let id = edit.id().filter(|_| call::takes(edit) != Takes::Nothing)?;
    let limit = session.past.replays(|it| it.limit(id, &session.client.clock))?;
    let mut own = log.answers_about(edit).map(edit_of);
    let sure = joined([limit.sight, needs_of(latest)].into_iter().chain(own.by_ref().take(MAX_OWN_SEEN)));
    Some(if limit.is_unclear || own.next().is_some() { joined([sure, maybe_of(latest)]) } else { sure })
}

/// Tokens for the session's own edits that a replay has no room for.
async fn join_older(session: &Session, edit: &Call, deadline: Instant) -> Result<String, Error> {
    let id = edit.id().filter(|_| call::takes(edit) != Takes::Nothing);
    if id.and_then(|id| session.past.replays(|it| it.limit(id, &session.client.clock))).is_none() {
        return Ok(String::new());
    }
    let older = Vec::from_iter(session.past.log().answers_about(edit).skip(MAX_OWN_SEEN).map(edit_of));
    let joins = older.chunks(MAX_OWN_SEEN).map(|part| session.join(joined(part.iter().cloned()), deadline));
    try_join_all(joins).await.map(joined)
}

/// An edit that is already sealed comes with its cluster.
pub(crate) enum Kind {
    New,
    Sealed(String),
    /// An outbox sends it, and decides when the session has seen it.
    Queued(String),
}

/// The token of a call that must wait, and the session's earlier edits which that does not cover.
#[derive(Default)]
struct Start {
    token: String,
    unanswered: Vec<String>,
    under_way: Vec<Arc<UnderWay>>,
}

impl Start {
    fn of(session: &Session, edit: &Call, call: &UnderWay) -> Self {
        see_repeats(session, edit, call.is_given);
        let (log, items) = (session.past.log(), super::items(edit));
        let earlier = log.under_way.range(..call.place).map(|(_, it)| it.clone());
        let under_way =
            earlier.filter(|it| !it.is_sealed && items.iter().any(|item| it.is_about(item))).collect();
        Self { token: session.token(), unanswered: log.unanswered.before(edit, call.place), under_way }
    }

    fn answered_since(&self, log: &Log) -> Vec<String> {
        let under_way = self.under_way.iter().map(|it| it.id()).filter(|id| !self.unanswered.contains(id));
        self.unanswered.iter().cloned().chain(under_way).filter(|id| log.answer_to(id).is_some()).collect()
    }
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
            terms.is_given,
            is_queued.then(|| id.clone()),
        ));
        log.under_way.insert(under_way.place, under_way.clone());
        let ahead = if is_sealed { Ahead::default() } else { session.past.backlog(|it| it.ahead_of(&edit)) };
        (under_way, (!is_queued).then(|| session.past.join_order(&edit)), ahead)
    };
    let (place, terms) = (under_way.place, Terms { under_way: Some(under_way.clone()), ..terms });
    let start = if ahead.is_empty() { Start::default() } else { Start::of(&session, &edit, &under_way) };
    let ends = ahead.ends();
    let (joining, deadline) = (session.clone(), terms.deadline);
    // The session must learn what became of the edit even if the caller stops waiting for it.
    let task = client.runtime.spawn(async move {
        if let Some(turn) = &turn {
            turn.wait().await;
        }
        let result = match ahead.wait(&edit, terms.deadline).await.map_err(Error::Refused) {
            Ok(()) => send(&session, edit, is_sealed, terms, place).await,
            Err(error) if terms.is_given => {
                let error = error.under_given_id(edit.id().unwrap_or_default());
                // Its repeat must not take what the session sees later.
                let mut log = session.past.log();
                let (answered, own) = (start.answered_since(&log), start.token);
                let token = token_of_replay(&session, &log, &edit, &own).unwrap_or_else(|| own.clone());
                let is_first = first_copy(&session, &log, &edit).is_none();
                if is_first && bind(&log, &mut edit, token, place, answered).is_ok() {
                    session.client.first_copies().remember_behind(edit.clone(), ends);
                }
                let first = first_copy(&session, &log, &edit);
                let first = first.filter(|it| super::spelled_out(&it.edit) == super::spelled_out(&edit));
                if let Some(FirstCopy { edit, .. }) = &first
                    && !log.knows(edit.id().unwrap_or_default())
                {
                    log.note_if_foreign(edit, &own);
                    adopt(
                        &session,
                        &mut log,
                        Entry { edit: edit.clone(), knew: 0 },
                        session.client.cluster().id,
                        place,
                    );
                }
                Err(handing_over(&session, error, own, first))
            }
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
    let answer = task.await.map_err(|_| Error::unknown(&id, stopped()))??;
    if joining.past.is_crowded() {
        // `prepare` cannot have them joined.
        _ = joining.token_to_send(deadline).await;
    }
    Ok(answer)
}

/// A call may have failed without a trace, though a prepared edit waits for it. It may yet be sent for that one's sake.
fn keep_if_named(session: &Session, log: &mut Log, call: &UnderWay, error: Error) -> Error {
    let Some(edit) =
        sealed_now(session, log, call).ok().flatten().filter(|it| !log.knows(it.id().unwrap_or_default()))
    else {
        return error;
    };
    let error = error.under_given_id(edit.id().unwrap_or_default());
    if call.is_given && call.is_bound() && call.queued_as.is_none() {
        log.note_if_foreign(&edit, &session.token());
    }
    let first = FirstCopy { edit: edit.clone().into(), cluster: None };
    adopt(session, log, Entry { edit: edit.into(), knew: 0 }, session.client.cluster().id, call.place);
    handing_over(session, error, session.token(), Some(first))
}

pub(super) fn first_copy(session: &Session, log: &Log, repeat: &Call) -> Option<FirstCopy> {
    let remembered = session.client.first_copies().get(repeat);
    remembered.or_else(|| Some(FirstCopy { edit: log.overtaken(repeat)?, cluster: None }))
}

fn recall(session: &Session, repeat: &Call) -> Option<FirstCopy> {
    let mut first = first_copy(session, &session.past.log(), repeat)?;
    awaited::fill_in(session, Arc::make_mut(&mut first.edit));
    let id = repeat.id()?;
    if awaited::lacks_ids(&first.edit)
        && session.past.replays(|it| it.is_decided_anew(id))
        && session.past.log().overtaken(repeat).is_none()
    {
        session.client.first_copies().forget(repeat);
        return None;
    }
    Some(first)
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
        && let Some(FirstCopy { edit: first, cluster }) = recall(session, &edit)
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
    let (cluster, under_way) = (terms.cluster.clone(), terms.under_way.clone());
    let queued = terms.under_way.clone().filter(|it| it.queued_as.is_some());
    let mut sees_less = queued.is_some();
    let ready = async {
        if let Some(id) = &cluster {
            reach(session, id, terms.deadline).await?;
        }
        if !is_sealed {
            make_room(session, &edit, &terms, place).await?;
            see_repeats(session, &edit, terms.is_given);
        }
        let older = match terms.is_given && !is_sealed {
            true => join_older(session, &edit, terms.deadline).await?,
            false => String::new(),
        };
        let knew = if is_sealed { 0 } else { session.past.log().answers() };
        let mut has_seen = !is_sealed && session.past.has_seen();
        let (mut own, sent) = session.token_to_send(terms.deadline).await?;
        let log = session.past.log();
        if !is_sealed {
            let limited = terms.is_given.then(|| token_of_replay(session, &log, &edit, &own)).flatten();
            let limited = limited.map(|it| joined([it, older]));
            if let Some(limited) = &limited {
                (own, has_seen, sees_less) = (without_maybe(limited), false, true);
            }
            let token = limited.unwrap_or_else(|| own.clone());
            bind(&log, &mut edit, token, place, Vec::new()).map_err(Error::Refused)?;
        }
        terms.under_way.iter().for_each(|it| it.note_bound(as_repeated(&edit, has_seen)));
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
    let is_foreign = is_sealed && queued.is_none() && session.past.log().note_if_foreign(&edit, &own);
    // An answer stands only for the tokens that its request carried.
    let sent = if !is_sealed || edit.token() == own { sent } else { Sent::default() };
    let Ended { call: mut edit, result, trail } = deliver(session, edit, terms).await;
    match result {
        Ok(answer) => {
            call::limit_to_seen(&mut edit);
            let (edit, token) = (Arc::new(edit), call::token_of(&answer));
            if !is_sealed && !sees_less && edit.token() != own {
                session.past.replays(|it| it.note_answer(token, false, false));
            }
            if call::takes(&edit) != Takes::Nothing {
                session.client.first_copies().remember(edit.clone(), cluster);
            }
            session.client.first_copies().note_answer(&edit);
            let (sent, needs) =
                (if sees_less { Sent::default() } else { sent }, queued.map(|_| needs_of(token)));
            session
                .past
                .edit_answered(
                    sent,
                    needs.as_deref().unwrap_or(token),
                    Entry { edit, knew },
                    is_foreign.then_some(place),
                    false,
                )
                .await;
            Ok(answer)
        }
        Err(mut error) => {
            let (Error::Refused(last) | Error::Unknown { last, .. }) = &mut error;
            if last.code() == ErrorCode::StaleToken && session.past.log().overtaken(&edit).is_some() {
                *last = trellis_api::Error::new(ErrorCode::TokenTooOld, OVERTAKEN);
            }
            let (edit, code) = (Arc::new(edit), error.last().code());
            // A sealed edit may get past these as it is, with another credential or once the list has room.
            let is_turned_down = is_never_taken(&edit, code)
                || !is_sealed && matches!(code, ErrorCode::Forbidden | ErrorCode::TooLarge);
            // After these it would fail in the same way for ever, so the next call under its id starts afresh.
            let is_void = matches!(code, ErrorCode::StaleToken | ErrorCode::SessionLost)
                || trail.doubt.is_none() && is_turned_down;
            let is_open = !is_void && error.code() == ErrorCode::Unknown;
            // A copy that lacks ids must be refused until its caller has read the list.
            if is_open || code == ErrorCode::StaleToken && awaited::lacks_ids(&edit) {
                session.client.first_copies().remember(edit.clone(), cluster);
            } else if matches!(code, ErrorCode::StaleToken | ErrorCode::SessionLost | ErrorCode::Invalid) {
                session.client.first_copies().forget(&edit);
            }
            // Another replica may take the copy that a prepared edit carries.
            let is_carried = code == ErrorCode::StaleToken && under_way.is_some_and(|it| it.is_named());
            let error = if is_carried { error.under_given_id(edit.id().unwrap_or_default()) } else { error };
            let is_refused = !is_open && trail.doubt.is_none() && !is_carried;
            if is_sealed || !is_refused || session.past.log().knows(edit.id().unwrap_or_default()) {
                let entry = Entry { edit: as_repeated(&edit, has_seen).into(), knew };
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

/// If its caller has seen no list, `only_seen` would have it answered and take nothing.
fn as_repeated(edit: &Call, has_seen: bool) -> Call {
    let mut copy = edit.clone();
    if has_seen {
        call::limit_to_seen(&mut copy);
    }
    copy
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
        let to_text = |mut it: FirstCopy| {
            awaited::fill_in(session, Arc::make_mut(&mut it.edit));
            sealed::to_text(&it.edit, it.cluster.as_deref().unwrap_or(&current))
        };
        let first = first.map(to_text).unwrap_or_default();
        *token = format!("{own},{first}").trim_matches(',').into();
    }
    error
}
