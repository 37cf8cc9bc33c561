//! The routes that `trellis backup` calls.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::HeaderMap;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use bytes::Bytes;
use futures_util::StreamExt;
use trellis_backup::protocol::{
    CATCH_UP_PATIENCE, COPY_PATH, CopyOrder, LACKS_HEADER, PATIENCE_HEADER, SURVEY_PATH,
};

use super::Failure;
use crate::backup::copy;
use crate::errors::invalid;
use crate::node::Node;

const MOST_ORDER_BYTES: usize = 32 << 20;

type Shared = State<Arc<Node>>;

pub fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route(SURVEY_PATH, get(survey))
        .route(COPY_PATH, post(copy).layer(DefaultBodyLimit::max(MOST_ORDER_BYTES)))
}

async fn survey(State(node): Shared) -> Result<Vec<u8>, Failure> {
    Ok(postcard::to_stdvec(&copy::survey(&node).await?).expect("it can be written to memory"))
}

async fn copy(State(node): Shared, headers: HeaderMap, body: Bytes) -> Result<impl IntoResponse, Failure> {
    let CopyOrder { shard, reaches, may_lack, format } = postcard::from_bytes(&body)
        .map_err(|_| invalid("the order cannot be read; run `trellis backup` from this node's build"))?;
    let asked = headers.get(PATIENCE_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
    let patience = asked.map_or(CATCH_UP_PATIENCE, Duration::from_millis).min(CATCH_UP_PATIENCE);
    let copy::CaughtUp { lacks, setbacks } = copy::catch_up(&node, shard, &reaches, patience).await;
    let body = match lacks.len() <= may_lack {
        true => Body::from_stream(copy::copy(node, shard, setbacks, format).await?.map(Ok::<_, Infallible>)),
        false => Body::empty(),
    };
    Ok(([(LACKS_HEADER, serde_json::json!(lacks).to_string())], body))
}
