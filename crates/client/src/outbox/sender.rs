//! The task that sends an outbox's edits in order, and then follows the list.

use std::sync::Arc;
use std::time::{Duration, Instant};

use trellis_api::ErrorCode;

use super::Shared;
use super::queue::{Entry, Queue};
use crate::call::{self, Takes};
use crate::edit::sending;
use crate::{Error, Session, retry};

/// An id is drawn only this soon after some answer, so that it has the nodes' time and seldom waits long.
const CONTACT_LASTS: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_secs(1);

type Problem = Box<dyn std::error::Error + Send + Sync>;

pub(super) async fn work(shared: Arc<Shared>) {
    let mut contact: Option<Instant> = None;
    loop {
        let queue = shared.queue();
        let has_pending = queue.pending().next().is_some();
        let result = match has_pending {
            true => send_first(&shared, contact.is_some_and(|at| at.elapsed() < CONTACT_LASTS)).await,
            false => follow_until_queued(&shared, queue.queued).await,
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
    let (number, result) = (entry.number, deliver(session, &queue, entry).await);
    let Err(error) = result.map_err(|error| error.last().clone()) else {
        let token = session.token();
        shared.report(None);
        shared.update(move |queue| queue.note_answer(number, &token)).await?;
        return Ok(());
    };
    let needs_no_token = call::takes(&queue.sealed(&session.list, entry)) == Takes::Nothing;
    let cluster = session.client.cluster();
    let can_start_afresh = if cluster.id == entry.cluster.id {
        !entry.token.is_empty()
    } else {
        cluster.can_replace(&entry.cluster)
    };
    match error.code() {
        ErrorCode::SessionLost if needs_no_token && can_start_afresh => {
            shared.update(move |queue| queue.start_afresh(number, &cluster)).await?
        }
        // A new credential cures the other.
        code if retry::is_final(code) && code != ErrorCode::Unauthenticated => {
            shared.update(move |queue| queue.note_failure(number, &error)).await?
        }
        _ => return Err(error.into()),
    };
    Ok(())
}

async fn deliver(session: &Session, queue: &Queue, entry: &Entry) -> Result<(), Error> {
    let send = |entry: &Entry| {
        sending::perform(session.clone(), queue.sealed(&session.list, entry), Some(entry.cluster.id.clone()))
    };
    match send(entry).await {
        Err(error) if error.last().code() == ErrorCode::Behind => {
            // An earlier process may have sent those to a node that is now out of reach.
            for earlier in queue.before(entry) {
                let _ = send(earlier).await;
            }
            send(entry).await.map(drop)
        }
        result => result.map(drop),
    }
}

async fn follow_until_queued(shared: &Arc<Shared>, latest: u64) -> Result<(), Problem> {
    tokio::select! {
        result = follow(shared, latest) => result,
        () = shared.until(|queue| queue.queued != latest) => Ok(()),
    }
}

async fn follow(shared: &Arc<Shared>, latest: u64) -> Result<(), Problem> {
    let client = &shared.session.client;
    // It takes another cluster's list only once that has replaced its own.
    match client.require_cluster(&shared.queue().cluster.id).await {
        Err(error) if error.code() == ErrorCode::SessionLost => {}
        result => result?,
    }
    let mut watch = shared.session.watch();
    loop {
        let (shown, cluster) = (watch.next().await?, client.cluster());
        shared.update(move |queue| queue.show(&shown, latest, &cluster)).await?;
        shared.report(None);
    }
}
