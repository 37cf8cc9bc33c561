//! A session's edit, from the call to its answer.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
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
use super::replays::Limit;
use super::unanswered::{MAX_AFTER, Unanswered};
use super::under_way::UnderWay;
use super::validity::is_valid;
use super::{awaited, sealed};
use crate::backlog::Ahead;
use crate::call::{self, Takes};
use crate::client::{Ended, stopped};
use crate::parts::{edit_of, joined, maybe_of, needs_of, sight_of, without_maybe};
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

pub(super) fn limit_of_replay(session: &Session, edit: &Call, is_given: bool) -> Option<Limit> {
    let id = edit.id().filter(|_| is_given && call::takes(edit) != Takes::Nothing)?;
    session.past.replays(|it| it.limit(id, &session.client.clock))
}

/// What a call may take, if its session has seen more by now.
pub(super) fn limit_of(session: &Session, log: &Log, edit: &Call, call: &UnderWay) -> Option<Limit> {
    limit_of_replay(session, edit, call.is_given).or_else(|| {
        let start = call.start.as_ref().filter(|it| it.showings != session.past.showings())?;
        let is_unclear = log.forgotten_until > start.answers;
        Some(Limit { sight: sight_of(&start.token), is_unclear, since: Some(start.answers) })
    })
}

/// It needs all that the session does, and has seen just the limit and the session's own edits.
pub(super) fn token_within(limit: &Limit, log: &Log, edit: &Call, latest: &str, older: String) -> String {
    let mut own = log.answers_about(edit, limit.since.unwrap_or(0)).map(edit_of);
    let sure =
        joined([limit.sight.clone(), needs_of(latest)].into_iter().chain(own.by_ref().take(MAX_OWN_SEEN)));
    let lacks_own = own.next().is_some() && (older.is_empty() || limit.since.is_none());
    joined([sure, if limit.is_unclear || lacks_own { maybe_of(latest) } else { String::new() }, older])
}

/// Tokens for the session's own edits that such a token has no room for.
async fn join_older(
    session: &Session,
    edit: &Call,
    call: &UnderWay,
    deadline: Instant,
) -> Result<String, Error> {
    let older = {
        let log = session.past.log();
        let Some(limit) = limit_of(session, &log, edit, call) else { return Ok(String::new()) };
        Vec::from_iter(log.answers_about(edit, limit.since.unwrap_or(0)).skip(MAX_OWN_SEEN).map(edit_of))
    };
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
struct Earlier {
    token: String,
    unanswered: Vec<String>,
    under_way: Vec<Arc<UnderWay>>,
}

impl Earlier {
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
        let takes_only_seen = terms.is_given || call::is_only_seen(&edit);
        let start = (!is_sealed && call::takes(&edit) != Takes::Nothing && takes_only_seen).then(|| {
            see_repeats(&session, &edit, terms.is_given);
            session.past.start(&log)
        });
        let under_way = Arc::new(UnderWay::new(
            edit.clone(),
            log.unanswered.next_place(),
            is_sealed,
            terms.is_given,
            is_queued.then(|| id.clone()),
            start,
        ));
        log.under_way.insert(under_way.place, under_way.clone());
        let ahead = if is_sealed { Ahead::default() } else { session.past.backlog(|it| it.ahead_of(&edit)) };
        (under_way, (!is_queued).then(|| session.past.join_order(&edit)), ahead)
    };
    let (place, terms) = (under_way.place, Terms { under_way: Some(under_way.clone()), ..terms });
    let earlier =
        if ahead.is_empty() { Earlier::default() } else { Earlier::of(&session, &edit, &under_way) };
    let ends = ahead.ends();
    let (joining, deadline, cluster) = (session.clone(), terms.deadline, terms.cluster.clone());
    // The session must learn what became of the edit even if the caller stops waiting for it.
    let task = client.runtime.spawn(async move {
        if let Some(turn) = &turn {
            turn.wait().await;
        }
        let result = match ahead.wait(&edit, terms.deadline).await.map_err(Error::Refused) {
            Ok(()) => {
                session.past.ends_of_trials_before(terms.deadline).wait().await;
                session.past.edits_out.fetch_add(1, Relaxed);
                let result = send(&session, edit, is_sealed, terms, place).await;
                session.past.edits_out.fetch_sub(1, Relaxed);
                result
            }
            Err(error) if terms.is_given => {
                let error = error.under_given_id(edit.id().unwrap_or_default());
                // Its repeat must not take what the session sees later.
                let mut log = session.past.log();
                let (answered, own) = (earlier.answered_since(&log), earlier.token);
                let limit = limit_of_replay(&session, &edit, true);
                let token =
                    limit.map_or(own.clone(), |it| token_within(&it, &log, &edit, &own, String::new()));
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
        let result = result.map_err(|error| keep_for_later(&session, &mut log, &under_way, cluster, error));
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

/// A call may have failed without a trace, though its caller may repeat it or a prepared edit waits for it.
/// It may yet be sent for that one's sake.
fn keep_for_later(
    session: &Session,
    log: &mut Log,
    call: &UnderWay,
    cluster: Option<Arc<str>>,
    error: Error,
) -> Error {
    let is_void = matches!(error.last().code(), ErrorCode::IdReused | ErrorCode::SessionLost);
    let is_open = call.is_given && !call.has_left() && call.queued_as.is_none() && !is_void;
    if !(call.is_named() || is_open && is_valid(&call.edit())) {
        return error;
    }
    let cluster = cluster.or_else(|| first_copy(session, log, &call.edit())?.cluster);
    // Later edits would take it with them to this cluster.
    if !call.is_named() && cluster.as_deref().is_some_and(|it| it != session.client.cluster().id) {
        return error;
    }
    let was_refused = matches!(error, Error::Refused(_));
    let error = error.under_given_id(&call.id());
    if log.knows(&call.id()) {
        return if was_refused { handing_over(session, error, session.token(), None) } else { error };
    }
    let edit = sealed_now(session, log, call).ok().filter(is_valid).unwrap_or_else(|| {
        // No request has room for what it follows. So its repeat is refused until the caller has read the list.
        let mut edit = call.edit();
        edit.token_mut().clear();
        call::set_after(&mut edit, vec![awaited::QUEUED.into()]);
        edit
    });
    if call.is_given && call.is_bound() && call.queued_as.is_none() {
        log.note_if_foreign(&edit, &session.token());
    }
    let first = FirstCopy { edit: edit.clone().into(), cluster };
    let cluster = first.cluster.as_deref().map_or_else(|| session.client.cluster().id, String::from);
    adopt(session, log, Entry { edit: edit.into(), knew: 0 }, cluster, call.place);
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
        let new = under_way.as_deref().filter(|_| !is_sealed);
        let older = match new {
            Some(call) => join_older(session, &edit, call, terms.deadline).await?,
            None => String::new(),
        };
        let mut knew = if is_sealed { 0 } else { session.past.log().answers() };
        let mut has_seen =
            new.is_some_and(|it| it.start.as_ref().map_or_else(|| session.past.has_seen(), |it| it.has_seen));
        let (mut own, sent) = session.token_to_send(terms.deadline).await?;
        let log = session.past.log();
        if let Some(call) = new {
            let mut token = own.clone();
            if let Some(limit) = limit_of(session, &log, &edit, call) {
                token = token_within(&limit, &log, &edit, &own, older);
                (own, sees_less) = (without_maybe(&token), true);
                if limit.since.is_none() {
                    (knew, has_seen) = (0, false);
                }
            }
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
    let is_foreign = is_sealed && queued.is_none() && session.past.log().note_if_foreign(&edit, &own);
    // An answer stands only for the tokens that its request carried.
    let sent = if !is_sealed || edit.token() == own { sent } else { Sent::default() };
    let Ended { call: mut edit, result, trail } = deliver(session, edit, terms).await;
    match result {
        Ok(answer) => {
            call::limit_to_seen(&mut edit);
            let (edit, token) = (Arc::new(edit), call::token_of(&answer));
            if !is_sealed && !sees_less && edit.token() != own {
                session.past.note_refreshed(token);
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
