//! The routes for operators, load balancers and monitoring.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::{any, get, post};
use axum::{Json, Router};
use bytes::Bytes;
use trellis_api::{Error, ErrorCode, Overload};

use super::Failure;
use crate::backup::on_host;
use crate::errors;
use crate::node::Node;
use crate::observe::{self, ListStatus, NodeStatus, Summary};
use crate::probes::obstacle_to_edits;
use crate::worker::{Event, Host, uptime};

const METRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const PEERS_TIMEOUT: Duration = Duration::from_secs(2);
const STORE_TIMEOUT: Duration = Duration::from_secs(10);

type Shared = State<Arc<Node>>;

pub fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/livez", any(async || "ok\n"))
        .route("/readyz", any(takes_edits))
        .route("/readyz/ordered", any(takes_claims))
        .route("/openapi.json", get(async || super::json(trellis_api::OPENAPI)))
        .route("/metrics", get(metrics))
        .route("/v1/status", get(status))
        .route("/v1/status/lists/{list}", get(list_status))
        .route("/v1/admin/vouch", post(vouch))
        .route("/v1/admin/accept-loss", post(accept_loss))
}

async fn summary(node: &Arc<Node>) -> Result<Arc<Summary>, Failure> {
    observe::summary(node).await.ok_or_else(|| stuck(node))
}

fn stuck(node: &Node) -> Failure {
    node.door().refuse(Overload::WorkerStuck.into()).into()
}

fn verdict(obstacle: Option<&str>) -> (StatusCode, String) {
    obstacle.map_or((StatusCode::OK, "ok\n".into()), |obstacle| {
        (StatusCode::SERVICE_UNAVAILABLE, format!("{obstacle}\n"))
    })
}

async fn takes_edits(State(node): Shared) -> impl IntoResponse {
    let obstacle = obstacle_to_edits(&node);
    if obstacle.is_none() {
        node.ready_checks.note(uptime());
    }
    verdict(obstacle)
}

async fn takes_claims(State(node): Shared) -> Result<impl IntoResponse, Failure> {
    // A stuck worker gives no report.
    if let Some(obstacle) = obstacle_to_edits(&node) {
        return Ok(verdict(Some(obstacle)));
    }
    let NodeStatus { takes_claims, shards, ordering, rejoining, .. } = summary(&node).await?.status;
    let lacking = (!takes_claims).then(|| {
        format!(
            "{} of {shards} shards cannot order; {rejoining} have yet to rejoin since the start",
            shards - ordering
        )
    });
    Ok(verdict(lacking.as_deref()))
}

async fn metrics(State(node): Shared) -> Result<impl IntoResponse, Failure> {
    Ok(([(header::CONTENT_TYPE, METRICS_TYPE)], summary(&node).await?.metrics(&node).await))
}

async fn status(State(node): Shared) -> Result<Json<NodeStatus>, Failure> {
    Ok(Json(summary(&node).await?.status.clone()))
}

async fn list_status(State(node): Shared, Path(list): Path<String>) -> Result<Json<ListStatus>, Failure> {
    Ok(Json(observe::list_status(&node, &list).await.ok_or_else(|| stuck(&node))?))
}

/// An operator's word that this disk is no old copy, so that it counts without hearing from the regions that are away.
async fn vouch(State(node): Shared) -> Result<Json<NodeStatus>, Failure> {
    // Just after a start, the peers that would show the disk to be old have yet to answer. One shard's evidence must stop all.
    let deadline = Instant::now() + PEERS_TIMEOUT;
    let mut seen = summary(&node).await?;
    while seen.awaits_answers() && Instant::now() < deadline {
        seen = summary(&node).await?;
    }
    if let Some(why) = seen.status.obstacle_to_vouching() {
        return Err(errors::invalid(format!(
            "nobody can vouch for this disk, since {why}. It could give an item a second winner. \
             Bring back more regions, or vouch for the other restarted nodes, so that it can rejoin by their answers"
        ))
        .into());
    }
    tracing::warn!("an operator vouches for this node's disk");
    node.inboxes.tell_all(|| Event::Vouch);
    status(State(node)).await
}

/// An operator's word that what is damaged here, and has no copy left, is to be given up.
///
/// Only the command, which has heard every node, can tell which body is safe. So a request without one is refused.
/// The body is `null`, or a [`trellis_map::Loss`] if most replicas of some shards have forgotten what they had decided.
/// One with no shards gives up nothing. Sent twice, it notes that this folder is in view, and so must not be void.
async fn accept_loss(State(node): Shared, body: Bytes) -> Result<Json<NodeStatus>, Failure> {
    let loss: Option<trellis_map::Loss> = serde_json::from_slice(&body).map_err(|error| {
        errors::invalid(format!("the body is missing or wrong ({error}); use `trellis accept-loss`"))
    })?;
    let voided = Arc::new(BTreeSet::from_iter(loss.iter().flat_map(|it| it.shards.iter().copied())));
    let shards = node.map.borrow().shards.len();
    if let Some(shard) = voided.last().filter(|it| it.0 as usize >= shards) {
        return Err(errors::invalid(format!(
            "this cluster has no shard {}; use `trellis accept-loss`",
            shard.0
        ))
        .into());
    }
    if let Some(loss) = loss {
        let (is_notice, shared) = (loss.shards.is_empty(), node.clone());
        let noted = tokio::task::spawn_blocking(move || crate::membership::note_loss(&shared, loss));
        noted.await.expect("a panic ends the process").map_err(|error| {
            Error::new(
                ErrorCode::DiskFull,
                format!("it cannot note the loss in its folder; make room there: {error}"),
            )
        })?;
        if is_notice {
            return status(State(node)).await;
        }
    }
    let before = summary(&node).await?.status.clone();
    tracing::warn!(shards = before.damaged, lists = ?before.damaged_names, "an operator accepts what is lost");
    crate::disk::damaged_files::keep_for_good(&node).await;
    let mut unstored = Vec::new();
    for worker in 0..node.inboxes.all().len() {
        let voided = voided.clone();
        // If such a shard went on and its older copies were not void, one of those could bring back a second history.
        // The command may have looked before this node had found out.
        let accept = move |host: &mut Host| {
            let is_safe =
                host.status().shards.iter().all(|it| !it.awaits_acceptance || voided.contains(&it.shard));
            is_safe.then(|| host.accept_loss())
        };
        let wanted = on_host(&node, worker, accept).await.ok_or_else(|| {
            errors::invalid("most replicas of a shard have lost what they decided, and this request does not name it; use `trellis accept-loss`")
        })?;
        unstored.extend(wanted.into_iter().map(|(shard, generation)| (worker, shard, generation)));
    }
    // A restart before the next checkpoint would bring the losses back. A full disk makes none, but the word holds there too.
    let deadline = Instant::now() + STORE_TIMEOUT;
    while !unstored.is_empty() && Instant::now() < deadline {
        for (worker, shard, generation) in std::mem::take(&mut unstored) {
            if !on_host(&node, worker, move |host| host.has_stored(shard, generation)).await {
                unstored.push((worker, shard, generation));
            }
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    if !unstored.is_empty() {
        tracing::warn!("the accepted loss is not yet stored, and may be reported again after a restart");
    }
    Ok(Json(before))
}
