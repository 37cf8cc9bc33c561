//! The task that sends an outbox's edits in order, and then follows the list.

use std::sync::Arc;
use std::time::{Duration, Instant};

use trellis_api::ErrorCode;

use super::queue::{Entry, Queue};
use super::{Shared, lock};
use crate::edit::sending;
use crate::{CallExt, Error, parts, retry};

/// An id is drawn only this soon after some answer, so that it has the nodes' time and seldom waits long.
const CONTACT_LASTS: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_secs(1);
const SHORT_PAUSE: Duration = Duration::from_millis(50);

type Problem = Box<dyn std::error::Error + Send + Sync>;

pub(super) async fn work(shared: Arc<Shared>) {
    let mut contact: Option<Instant> = None;
    loop {
        let queue = shared.queue();
        let has_pending = queue.pending().next().is_some();
        let result = match has_pending {
            true => send_first(&shared, contact.is_some_and(|at| at.elapsed() < CONTACT_LASTS)).await,
            false => follow_until_queued(&shared, &queue).await,
        };
        if has_pending {
            contact = result.is_ok().then(Instant::now);
        }
        if let Err(problem) = result {
            shared.report(Some(problem.to_string()));
            tokio::time::sleep(PAUSE).await;
        }
    }
}

async fn send_first(shared: &Arc<Shared>, is_in_contact: bool) -> Result<(), Problem> {
    let session = &shared.session;
    if !is_in_contact {
        session.join(String::new(), Instant::now() + session.client.deadline).await?;
    }
    let (clock, cluster) = (session.client.clock.clone(), session.client.cluster());
    let queue = shared.update(move |queue| queue.name_first(&clock, &cluster)).await?;
    let Some(entry) = queue.pending().next() else { return Ok(()) };
    while lock(&shared.seen).handover.is_behind_a_call(entry) {
        tokio::time::sleep(SHORT_PAUSE).await;
    }
    let (id, result) = (entry.id.clone(), deliver(shared, &queue, entry).await);
    let Err(error) = result.map_err(|error| error.last().clone()) else {
        let answer = session.past.log().answer_to(&id).unwrap_or_default().to_owned();
        let token = session.past.token();
        let token = parts::joined([shared.forgotten(), token]);
        shared.report(None);
        shared.update(move |queue| queue.note_answer(&id, &answer, &token)).await?;
        return Ok(());
    };
    let cluster = session.client.cluster();
    match error.code() {
        ErrorCode::SessionLost if shared.queue().can_start_afresh(entry, &cluster) => {
            shared.update(move |queue| queue.start_afresh(&id, &cluster)).await?
        }
        // A new credential cures the other.
        code if retry::is_final(code) && code != ErrorCode::Unauthenticated => {
            shared.update(move |queue| queue.note_failure(&id, &error)).await?
        }
        _ => return Err(error.into()),
    };
    Ok(())
}

async fn deliver(shared: &Shared, queue: &Queue, entry: &Entry) -> Result<(), Error> {
    let send = |entry: &Entry, names_more: bool| {
        let (session, id) = (&shared.session, entry.id.clone());
        let mut edit = queue.sealed(&session.list, entry);
        if names_more {
            lock(&shared.seen).handover.name_decreases(entry, &mut edit);
        }
        // Else its answer would need what the session has forgotten.
        if !shared.forgotten().is_empty() {
            *edit.token_mut() = parts::sight_of(edit.token());
        }
        let sending =
            sending::perform(session.clone(), edit, sending::Kind::Queued(entry.cluster.id.clone()));
        async move { sending.await.inspect_err(|_| _ = lock(&shared.tried).insert(id)) }
    };
    // Only the first try names more, so that a decrease which no node takes cannot jam the queue.
    match send(entry, true).await {
        Err(error) if error.last().code() == ErrorCode::Behind => {
            // An earlier process may have sent those to a node that is now out of reach.
            for earlier in queue.needed_by(entry) {
                let _ = send(earlier, false).await;
            }
            send(entry, false).await.map(drop)
        }
        result => result.map(drop),
    }
}

/// No node can show a newer list while it has an edit that is out of reach, and the entries would fill the outbox.
async fn fold(shared: &Arc<Shared>) -> Result<(), Problem> {
    let session = &shared.session;
    while let Some((_, tokens)) = shared.queue().to_fold()
        && let Ok(join) = session.join(tokens.clone(), Instant::now() + session.client.deadline).await
    {
        shared.update(move |queue| queue.fold(&tokens, &join)).await?;
    }
    Ok(())
}

async fn follow_until_queued(shared: &Arc<Shared>, began: &Queue) -> Result<(), Problem> {
    let client = &shared.session.client;
    // It takes another cluster's list only once that has replaced its own.
    let found = tokio::select! {
        found = client.require_cluster(&began.cluster.id) => found,
        () = shared.until(|queue| !queue.is_idle_since(began)) => return Ok(()),
    };
    let is_replaced = match found {
        Err(error) if error.code() == ErrorCode::SessionLost => true,
        result => result.map(|()| false)?,
    };
    tokio::select! {
        folded = fold(shared) => folded?,
        () = shared.until(|queue| !queue.is_idle_since(began)) => return Ok(()),
    }
    let forgotten = shared.forgotten();
    let note_refusal = |error: &Error| {
        // A cluster with another secret cannot tell the old one's tokens from forged ones.
        let is_foreign = is_replaced && error.code() == ErrorCode::Invalid;
        if !forgotten.is_empty() && (is_foreign || error.code() == ErrorCode::SessionLost) {
            lock(&shared.seen).handover.drop_forgotten();
        } else if is_foreign {
            shared.session.past.forget();
        }
    };
    let joining = shared.session.join(forgotten.clone(), Instant::now() + client.deadline);
    let also = match forgotten.is_empty() {
        true => String::new(),
        false => tokio::select! {
            joined = joining => joined.inspect_err(note_refusal)?,
            () = shared.until(|queue| !queue.is_idle_since(began)) => return Ok(()),
        },
    };
    // Also a list that looks the same: an edit under the older token would not take what the view shows.
    let mut watch = shared.session.watch().of_outbox(also);
    let mut changes = shared.state.subscribe();
    loop {
        // The session has taken in this state before the watch compares a list with it.
        let covered = changes.borrow_and_update().queue.clone();
        if !covered.is_idle_since(began) {
            return Ok(());
        }
        let shown = tokio::select! {
            shown = watch.next() => shown.inspect_err(note_refusal)?,
            _ = changes.changed() => continue,
        };
        if shared.forgotten() != forgotten {
            return Ok(());
        }
        let (token, cluster) = (shown.token.clone(), client.cluster());
        let queue = shared.update(move |queue| queue.show(&shown, &covered, &cluster)).await?;
        shared.session.past.note_stored(&token, &queue.session);
        shared.report(None);
        if queue.shown.token != token || !queue.entries.is_empty() {
            return Ok(());
        }
        if !forgotten.is_empty() {
            lock(&shared.seen).handover.drop_forgotten();
            return Ok(());
        }
    }
}
