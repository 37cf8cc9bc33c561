//! The routes for operators, load balancers and monitoring.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Json, Router};

use super::Failure;
use crate::errors;
use crate::node::Node;
use crate::observe::{self, ListStatus, NodeStatus};
use crate::worker::{Event, Report};

const METRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type Shared = State<Arc<Node>>;

pub fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/livez", get(async || "ok\n"))
        .route("/readyz", get(takes_edits))
        .route("/readyz/ordered", get(takes_claims))
        .route("/openapi.json", get(async || super::json(trellis_api::OPENAPI.into())))
        .route("/metrics", get(metrics))
        .route("/v1/status", get(status))
        .route("/v1/status/lists/{list}", get(list_status))
        .route("/v1/admin/vouch", post(vouch))
}

async fn reports(node: &Node) -> Result<Vec<Report>, Failure> {
    Ok(observe::reports(node).await.ok_or_else(errors::busy)?)
}

fn verdict(obstacle: Option<String>) -> (StatusCode, String) {
    obstacle.map_or((StatusCode::OK, "ok\n".into()), |obstacle| {
        (StatusCode::SERVICE_UNAVAILABLE, obstacle + "\n")
    })
}

fn obstacle_to_edits(node: &Node) -> Option<String> {
    let obstacle = match (node.disk.is_full(), node.is_removed()) {
        (true, _) => "the disk is full",
        (_, true) => "the node has been removed from the cluster; `trellis node add` takes it back",
        _ => "the node is stopping",
    };
    (!node.takes_edits()).then(|| node.membership.why_closed().unwrap_or(obstacle).into())
}

async fn takes_edits(State(node): Shared) -> impl IntoResponse {
    verdict(obstacle_to_edits(&node))
}

async fn takes_claims(State(node): Shared) -> Result<impl IntoResponse, Failure> {
    let NodeStatus { takes_claims, shards, ordering, rejoining, .. } =
        NodeStatus::of(&node, &reports(&node).await?);
    let lacking = (!takes_claims).then(|| {
        format!(
            "{} of {shards} shards cannot order; {rejoining} have yet to rejoin since the start",
            shards - ordering
        )
    });
    Ok(verdict(obstacle_to_edits(&node).or(lacking)))
}

async fn metrics(State(node): Shared) -> Result<impl IntoResponse, Failure> {
    Ok(([(header::CONTENT_TYPE, METRICS_TYPE)], observe::metrics(&node, &reports(&node).await?)))
}

async fn status(State(node): Shared) -> Result<Json<NodeStatus>, Failure> {
    Ok(Json(NodeStatus::of(&node, &reports(&node).await?)))
}

async fn list_status(State(node): Shared, Path(list): Path<String>) -> Result<Json<ListStatus>, Failure> {
    Ok(Json(observe::list_status(&node, &list).await.ok_or_else(errors::busy)?))
}

/// An operator's word that this disk is no old copy, so that it counts without hearing from three peers.
async fn vouch(State(node): Shared) -> Result<Json<NodeStatus>, Failure> {
    tracing::warn!("an operator vouches for this node's disk");
    node.inboxes.tell_all(|| Event::Vouch);
    status(State(node)).await
}
