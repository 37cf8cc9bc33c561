//! The routes by which nodes join, leave and are upgraded, and by which their replicas are compared.

use std::sync::Arc;

use axum::extract::State;
use axum::routing::{get, post};
use axum::{Json, Router};
use bytes::Bytes;
use trellis_api::{Error, ErrorCode};

use super::Failure;
use crate::digests::Digests;
use crate::errors::invalid;
use crate::membership::{self, ClusterStatus, Finalised, MemberCommand, RenameRegion};
use crate::node::Node;

type Shared = State<Arc<Node>>;

pub fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/v1/cluster", get(cluster))
        .route("/v1/join", post(join))
        .route("/v1/admin/init", post(init))
        .route("/v1/admin/members", post(command))
        .route("/v1/admin/rename-region", post(rename_region))
        .route("/v1/admin/finalise", post(finalise))
        .route("/v1/admin/digests", post(digests))
}

async fn cluster(State(node): Shared) -> Json<ClusterStatus> {
    Json(ClusterStatus::at(&node))
}

async fn join(State(node): Shared, body: Bytes) -> Result<Vec<u8>, Failure> {
    let message = "that is not this cluster's secret or name; only a node that joins asks here";
    Ok(membership::answer(&node, &body).ok_or_else(|| Error::new(ErrorCode::Forbidden, message))?)
}

async fn init(State(node): Shared) -> Result<Json<serde_json::Value>, Failure> {
    Ok(Json(serde_json::json!({"id": membership::init_again(&node).await?.id})))
}

async fn command(State(node): Shared, body: Bytes) -> Result<Json<ClusterStatus>, Failure> {
    let command: MemberCommand = serde_json::from_slice(&body).map_err(|error| {
        invalid(format!(r#"{error}; send {{"add": {{"name"}}}} or {{"remove": {{"name", "destroyed"?}}}}"#))
    })?;
    Ok(Json(command.run(&node).await?))
}

async fn rename_region(State(node): Shared, body: Bytes) -> Result<Json<ClusterStatus>, Failure> {
    let rename: RenameRegion = serde_json::from_slice(&body)
        .map_err(|error| invalid(format!(r#"{error}; send {{"from", "to"}}"#)))?;
    Ok(Json(rename.run(&node).await?))
}

async fn finalise(State(node): Shared) -> Result<Json<Finalised>, Failure> {
    Ok(Json(membership::finalise(&node).await?))
}

async fn digests(State(node): Shared, body: Bytes) -> Result<Json<Digests>, Failure> {
    let query = serde_json::from_slice(&body)
        .map_err(|error| invalid(format!("{error}; use `trellis status --verify`")))?;
    Ok(Json(crate::digests::digests(node, query).await?))
}
