//! The routes that `trellis import` calls.

use std::sync::Arc;

use axum::extract::{DefaultBodyLimit, State};
use axum::routing::post;
use axum::{Json, Router};
use bytes::Bytes;
use trellis_api::{Error, ErrorCode};
use trellis_backup::protocol::{IMPORT_PATH, SETTLE_PATH};

use super::Failure;
use crate::errors::invalid;
use crate::node::Node;

/// An order has at least one whole list, and merging never refuses, so that may be far beyond a list's limit.
const MAX_ORDER_BYTES: usize = 1 << 30;

type Shared = State<Arc<Node>>;

pub fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route(IMPORT_PATH, post(import).layer(DefaultBodyLimit::max(MAX_ORDER_BYTES)))
        .route(SETTLE_PATH, post(settle))
}

fn unreadable() -> Error {
    invalid("the order cannot be read; run `trellis import` from this node's build")
}

async fn import(State(node): Shared, body: Bytes) -> Result<Vec<u8>, Failure> {
    let order = postcard::from_bytes(&body).map_err(|_| unreadable())?;
    Ok(postcard::to_stdvec(&crate::import::merge(&node, order).await?).expect("it can be written to memory"))
}

async fn settle(State(node): Shared, body: Bytes) -> Result<Json<bool>, Failure> {
    let fingerprint = serde_json::from_slice(&body).map_err(|_| unreadable())?;
    let settled = tokio::task::spawn_blocking(move || node.set_aside.settle(fingerprint));
    let is_own = settled.await.expect("a panic ends the process").map_err(|error| {
        Error::new(
            ErrorCode::DiskFull,
            format!("it cannot note that in its folder; make room there: {error}"),
        )
    })?;
    Ok(Json(is_own))
}
