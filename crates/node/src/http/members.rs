//! The routes by which nodes join and leave.

use std::sync::Arc;

use axum::extract::State;
use axum::routing::{get, post};
use axum::{Json, Router};
use bytes::Bytes;

use super::Failure;
use crate::errors::invalid;
use crate::membership::{self, ClusterStatus, MemberCommand};
use crate::node::Node;

type Shared = State<Arc<Node>>;

pub fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/v1/cluster", get(cluster))
        .route("/v1/join", post(join))
        .route("/v1/admin/members", post(command))
}

async fn cluster(State(node): Shared) -> Json<ClusterStatus> {
    let map = node.map.borrow().clone();
    Json(ClusterStatus::of(&map))
}

async fn join(State(node): Shared, body: Bytes) -> Result<Bytes, Failure> {
    Ok(membership::admit(&node, &body).await?)
}

async fn command(State(node): Shared, body: Bytes) -> Result<Json<ClusterStatus>, Failure> {
    let command: MemberCommand = serde_json::from_slice(&body).map_err(|error| {
        invalid(format!(r#"{error}; send {{"add": {{"name"}}}} or {{"remove": {{"name", "destroyed"?}}}}"#))
    })?;
    Ok(Json(command.run(&node).await?))
}
