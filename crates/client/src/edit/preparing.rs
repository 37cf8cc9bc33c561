//! Sealing an edit as a text, and taking in one that was sealed elsewhere.

use std::collections::HashSet;
use std::time::Instant;

use trellis_api::request::Call;
use trellis_api::{Error, ErrorCode};

use super::first_copies::FirstCopy;
use super::log::{Entry, Log};
use super::replays::Limit;
use super::sealed::Sealed;
use super::sending::{bind, first_copy, if_known, limit_of, limit_of_replay, see_repeats, token_within};
use super::unanswered::Unanswered;
use super::under_way::UnderWay;
use super::validity::is_valid;
use super::{awaited, carried};
use crate::parts::without_maybe;
use crate::terms::Terms;
use crate::{CallExt, Session, call};

/// Seals an edit with what the session has seen so far, and with its calls that are still under way.
/// One that no node would take does not become the session's.
pub(crate) fn prepare(session: &Session, mut edit: Call) -> Result<String, Error> {
    let terms = Terms::new(&edit, Instant::now());
    terms.name(&mut edit, &session.client.clock);
    // No call can end while this is held, so each is in the token, in the log or under way.
    let mut log = session.past.log();
    let (place, can_count) = (log.unanswered.next_place(), is_valid(&edit));
    let (first, mut knew) = (first_copy(session, &log, &edit), 0);
    if let Some(first) = first.filter(|it| super::spelled_out(&it.edit) == super::spelled_out(&edit)) {
        let writer = call::writer(&edit).to_owned();
        edit = Call::clone(&first.edit);
        if call::writer(&edit).is_empty() {
            call::set_writer(&mut edit, writer);
        }
        log.under_way.values().for_each(|it| it.name_if_among(call::after(&edit)));
        log.note_if_foreign(&edit, "");
        take_over_earlier(session, &mut log, &edit);
    } else {
        see_repeats(session, &edit, terms.is_given);
        let limit = limit_of_replay(session, &edit, terms.is_given);
        bind_now(session, &log, &mut edit, limit.as_ref(), place)?;
        knew = if limit.is_some() { 0 } else { log.answers() };
        call::limit_to_seen(&mut edit);
    }
    let cluster = session.client.cluster().id;
    let mut calls = unstored(session, &log, &edit)?;
    calls.iter_mut().chain([&mut edit]).for_each(|it| awaited::fill_in(session, it));
    let text = carried::pack(&edit, &calls, &cluster);
    // Nothing may fail once the edit is the session's.
    if is_valid(&edit) {
        // The sender of a later text must have one that can get `stale_token`, or it would wait for that for ever.
        let to_carry = edit.id().filter(|_| may_get_stale(&edit)).map(String::from);
        adopt(session, &mut log, Entry { edit: edit.into(), knew }, cluster, place);
        let to_carry = to_carry.filter(|id| log.unanswered.get(id).is_some());
        log.unanswered.unstored.extend(to_carry);
    } else if can_count {
        let why = "the session holds too many tokens for one request; read the list first";
        return Err(Error::new(ErrorCode::TooLarge, why));
    }
    Ok(text)
}

fn may_get_stale(edit: &Call) -> bool {
    call::takes(edit) != call::Takes::Nothing
        && !(call::is_only_seen(edit) && edit.token() == without_maybe(edit.token()))
}

/// A first copy may be another session's, and name calls that only the client still has.
fn take_over_earlier(session: &Session, log: &mut Log, first: &Call) {
    let (mut named, mut sought) = (call::after(first).to_vec(), first.clone());
    while let Some(id) = named.pop() {
        sought.id_mut().into_iter().for_each(|it| it.clone_from(&id));
        let earlier = session.client.first_copies().get(&sought);
        let Some(FirstCopy { edit, .. }) = earlier.filter(|it| it.edit.id() == Some(&id) && !log.knows(&id))
        else {
            continue;
        };
        let is_answered = session.client.first_copies().is_answered(&edit);
        named.extend_from_slice(call::after(&edit));
        log.note_if_foreign(&edit, "");
        let (entry, place) = (Entry { edit, knew: 0 }, log.unanswered.next_place());
        log.note_unanswered(Unanswered { entry, place, doubt: None, is_refused: true });
        log.unanswered.unstored.extend((!is_answered).then_some(id));
    }
}

/// For a sealed edit in the token that the session is opened with.
pub(crate) fn resume(session: &Session, mut sealed: Sealed) {
    unpack(session, &mut sealed);
    let mut log = session.past.log();
    log.note_if_foreign(&sealed.edit, &session.token());
    let place = log.unanswered.next_place();
    adopt(session, &mut log, Entry { edit: sealed.edit.into(), knew: 0 }, sealed.cluster, place);
}

/// Makes a sealed edit one of the session's own, which later edits of its item come after.
pub(super) fn adopt(session: &Session, log: &mut Log, entry: Entry, cluster: String, place: u64) {
    session.client.first_copies().remember(entry.edit.clone(), if_known(cluster));
    log.note_unanswered(Unanswered { entry, place, doubt: None, is_refused: false });
}

/// Keeps the calls that a prepared edit carries, in case a node lacks them.
pub(crate) fn unpack(session: &Session, prepared: &mut Sealed) {
    let (mut log, mut under_way) = (session.past.log(), None);
    for edit in carried::unpack(prepared) {
        let id = edit.id().unwrap_or_default();
        // A call that is under way enters the log when it ends, at its own place.
        let under_way = under_way
            .get_or_insert_with(|| HashSet::<String>::from_iter(log.under_way.values().map(|it| it.id())));
        if edit.list() == &*session.list && !log.knows(id) && !under_way.contains(id) {
            if !log.knows(prepared.edit.id().unwrap_or_default()) {
                log.note_if_foreign(&edit, "");
            }
            let (entry, place) = (Entry { edit: edit.into(), knew: 0 }, log.unanswered.next_place());
            log.note_unanswered(Unanswered { entry, place, doubt: None, is_refused: true });
        }
    }
}

/// The copy that a call has sent, or else the one that it would send now.
pub(super) fn sealed_now(session: &Session, log: &Log, call: &UnderWay) -> Result<Call, Error> {
    let mut edit = call.edit();
    if call.is_bound() {
        return Ok(edit);
    }
    if let Some(first) = first_copy(session, log, &edit) {
        return Ok(Call::clone(&first.edit));
    }
    see_repeats(session, &edit, call.is_given);
    let limit = limit_of(session, log, &edit, call);
    bind_now(session, log, &mut edit, limit.as_ref(), call.place)?;
    let has_seen = call.start.as_ref().map_or_else(|| session.past.has_seen(), |it| it.has_seen);
    if has_seen && limit.is_none_or(|it| it.since.is_some()) {
        call::limit_to_seen(&mut edit);
    }
    Ok(edit)
}

/// Binds an edit that cannot wait for the calls before it.
fn bind_now(
    session: &Session,
    log: &Log,
    edit: &mut Call,
    limit: Option<&Limit>,
    place: u64,
) -> Result<(), Error> {
    let (latest, can_count) = (session.token(), is_valid(edit));
    let limited = limit.map(|it| token_within(it, log, edit, &latest, String::new()));
    let earlier = log.under_way.range(..place).filter(|(_, it)| can_count && log.is_of_caller(it));
    let under_way = earlier.filter_map(|(_, it)| it.name_for(edit)).collect();
    bind(log, edit, limited.unwrap_or(latest), place, under_way)
}

/// The plain calls that a prepared edit waits for.
fn unstored(session: &Session, log: &Log, edit: &Call) -> Result<Vec<Call>, Error> {
    let (mut named, mut plain) =
        (HashSet::<String>::from_iter(call::after(edit).iter().cloned()), Vec::new());
    for call in log.under_way.values().rev().filter(|it| !it.is_sealed) {
        if call.is_named() && named.contains(&call.id()) {
            let earlier = sealed_now(session, log, call)?;
            named.extend(call::after(&earlier).iter().cloned());
            plain.push(earlier);
        }
    }
    let mut after_all = edit.clone();
    call::set_after(&mut after_all, named.into_iter().collect());
    let failed = log.needed_by(&after_all).into_iter().filter(|id| log.unanswered.unstored.contains(id));
    Ok(failed.filter_map(|id| Some(log.copy_of(&id)?.0)).chain(plain.into_iter().rev()).collect())
}
