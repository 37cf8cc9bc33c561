//! The routes under `/v1/lists`, and their twins under `/v1/counters`.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query};
use axum::http::HeaderMap;
use axum::response::sse::{Event, KeepAlive};
use axum::response::{IntoResponse, Response, Sse};
use axum::routing::get;
use futures_util::StreamExt;
use serde::Deserialize;
use trellis_api::request::Call;
use trellis_api::{
    CounterOutcomeRequest, CounterReadRequest, Error, OutcomeRequest, ReadRequest, WatchRequest,
};

use super::{Failure, answers, json, requests};
use crate::door::{self, MOST_REQUEST_BYTES};
use crate::errors::invalid;
use crate::guard::Caller;
use crate::node::Node;
use crate::watch;

const BODY_PATIENCE: Duration = Duration::from_secs(10);
/// A body is read this far beyond its limit, since a client that is still sending would not see the answer.
const MOST_DISCARDED_BYTES: usize = 32 << 20;

type Names<T> = Result<Path<T>, PathRejection>;
type Options<T> = Result<Query<T>, QueryRejection>;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct ReadOptions {
    token: String,
    ordered: bool,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct TokenOnly {
    token: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NoOptions {}

pub fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/v1/lists/{list}", get(read))
        .route("/v1/lists/{list}/watch", get(follow))
        .route("/v1/lists/{list}/outcomes/{id}", get(outcome))
        .route("/v1/lists/{list}/{verb}", axum::routing::post(write))
        .route("/v1/counters/{counter}", get(read_counter))
        .route("/v1/counters/{counter}/outcomes/{id}", get(counter_outcome))
        .route("/v1/counters/{counter}/{verb}", axum::routing::post(write_counter))
}

async fn answer(caller: &Caller, request: Result<Call, Error>) -> Result<Response, Failure> {
    let door = caller.door();
    let answer = door.ask(&request.map_err(|error| door.refuse(error))?).await?;
    Ok(json(answers::text(&answer)))
}

fn target<N, O>(names: Names<N>, options: Options<O>) -> Result<(N, O), Error> {
    let Path(names) = names.map_err(|_| invalid("write the name in the path as percent-encoded UTF-8"))?;
    let Query(options) =
        options.map_err(|error| invalid(format!("mend the query: {:.300}", error.body_text())))?;
    Ok((names, options))
}

async fn read(caller: Caller, list: Names<String>, options: Options<ReadOptions>) -> impl IntoResponse {
    let request = target(list, options)
        .map(|(list, ReadOptions { token, ordered })| Call::Read(ReadRequest { list, token, ordered }));
    answer(&caller, request).await
}

async fn outcome(
    caller: Caller,
    names: Names<(String, String)>,
    options: Options<TokenOnly>,
) -> impl IntoResponse {
    let request = target(names, options)
        .map(|((list, id), TokenOnly { token })| Call::Outcome(OutcomeRequest { list, id, token }));
    answer(&caller, request).await
}

async fn write(
    caller: Caller,
    names: Names<(String, String)>,
    options: Options<NoOptions>,
    body: Body,
) -> impl IntoResponse {
    let body = receive(body).await;
    let request = target(names, options).and_then(|((list, verb), _)| requests::request(list, &verb, &body?));
    answer(&caller, request).await
}

async fn read_counter(
    caller: Caller,
    counter: Names<String>,
    options: Options<ReadOptions>,
) -> impl IntoResponse {
    let request = target(counter, options).map(|(counter, ReadOptions { token, ordered })| {
        Call::CounterRead(CounterReadRequest { counter, token, ordered })
    });
    answer(&caller, request).await
}

async fn counter_outcome(
    caller: Caller,
    names: Names<(String, String)>,
    options: Options<TokenOnly>,
) -> impl IntoResponse {
    let request = target(names, options).map(|((counter, id), TokenOnly { token })| {
        Call::CounterOutcome(CounterOutcomeRequest { counter, id, token })
    });
    answer(&caller, request).await
}

async fn write_counter(
    caller: Caller,
    names: Names<(String, String)>,
    options: Options<NoOptions>,
    body: Body,
) -> impl IntoResponse {
    let body = receive(body).await;
    let request = target(names, options)
        .and_then(|((counter, verb), _)| requests::counter_request(counter, &verb, &body?));
    answer(&caller, request).await
}

async fn receive(body: Body) -> Result<Vec<u8>, Error> {
    tokio::time::timeout(BODY_PATIENCE, read_body(body)).await.unwrap_or_else(|_| Err(cut_short()))
}

async fn read_body(body: Body) -> Result<Vec<u8>, Error> {
    let (mut chunks, mut bytes, mut length) = (body.into_data_stream(), Vec::new(), 0);
    while length <= MOST_DISCARDED_BYTES
        && let Some(chunk) = chunks.next().await
    {
        let chunk = chunk.map_err(|_| cut_short())?;
        length += chunk.len();
        if length <= MOST_REQUEST_BYTES {
            bytes.extend_from_slice(&chunk);
        }
    }
    if length <= MOST_REQUEST_BYTES { Ok(bytes) } else { Err(door::too_large()) }
}

fn cut_short() -> Error {
    invalid("the body did not arrive whole; send the request again")
}

/// An event's id is its token, so a browser that reconnects resumes by itself.
async fn follow(
    caller: Caller,
    list: Names<String>,
    options: Options<TokenOnly>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, Failure> {
    let (list, TokenOnly { token }) = target(list, options)?;
    let resumed = headers.get("last-event-id").and_then(|id| id.to_str().ok()).unwrap_or_default();
    let token = format!("{token},{resumed}").trim_matches(',').to_owned();
    let events = watch::open(caller, WatchRequest { list, token }).await?.map(|state| {
        Ok::<_, Infallible>(match state {
            Ok(shown) => Event::default().id(&shown.token).data(answers::text(&shown)),
            Err(error) => Event::default().event("error").data(answers::text(&error)),
        })
    });
    Ok(Sse::new(events).keep_alive(KeepAlive::default()))
}
