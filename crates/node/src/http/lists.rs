//! The routes under `/v1/lists`, and their twins under `/v1/counters`.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query};
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use tokio::time::timeout;
use trellis_api::request::Call;
use trellis_api::response::Answer;
use trellis_api::{
    CounterOutcomeRequest, CounterReadRequest, Error, OutcomeRequest, ReadRequest, WatchRequest,
};

use super::{Failure, answers, json, requests};
use crate::admission::{Account, cost};
use crate::door::{self, BODY_TIMEOUT, MOST_REQUEST_BYTES, Rendered};
use crate::errors::{self, cut_short, invalid};
use crate::guard::Caller;
use crate::node::Node;
use crate::outlet::Part;
use crate::watch::Watch;
use crate::worker::uptime;

/// As JSON, even the worst answer of this length takes little more than its call has paid for.
const SHORT_BYTES: usize = 2 << 10;
/// Proxies close a connection that has been silent for long.
const KEEP_ALIVE: Duration = Duration::from_secs(15);
/// A body is read this far beyond its limit, since a client that is still sending would not see the answer.
const MOST_DISCARDED_BYTES: usize = 32 << 20;

type Names<T> = Result<Path<T>, PathRejection>;
type Options<T> = Result<Query<T>, QueryRejection>;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct ReadOptions {
    token: String,
    // Gains what a claim sent now would see, with no token; its wait was not measured apart. Off, since it waits for
    // other regions and fails without a majority. Ask for it when a read must show other sessions' latest. No journal
    // entry covers it.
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
    let text = to_json(caller, caller.ask(request).await?, String::new(), "").await?;
    Ok(json(text.into_bytes()))
}

/// The answer as JSON, between `before` and `after`.
async fn to_json(
    caller: &Caller,
    rendered: Rendered,
    before: String,
    after: &'static str,
) -> Result<Part, Error> {
    let (bytes, account) = (rendered.len(), caller.account.clone());
    let write = move || {
        let answer = rendered.decode()?;
        drop(rendered);
        let length = if bytes < SHORT_BYTES { bytes + bytes / 4 } else { answers::length(&answer) };
        // Control characters take six bytes each, which is more than was set aside.
        if length > 2 * bytes {
            account.charge_work(cost::of_answer(length - bytes), uptime());
            let room = account.check_room();
            room.map_err(|reason| errors::unsent(matches!(answer, Answer::Decided(_)), reason))?;
        }
        let mut text = Vec::with_capacity(before.len() + length + after.len());
        text.extend_from_slice(before.as_bytes());
        answers::write(&mut text, &answer);
        text.extend_from_slice(after.as_bytes());
        Ok(Part::charged(text, &account))
    };
    caller.node.side_threads.run(bytes, write).await.map_err(|error| caller.door().refuse(error))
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
    let body = receive(body, &caller.account).await;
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
    let body = receive(body, &caller.account).await;
    let request = target(names, options)
        .and_then(|((counter, verb), _)| requests::counter_request(counter, &verb, &body?));
    answer(&caller, request).await
}

pub(super) async fn receive(body: Body, account: &Account) -> Result<Vec<u8>, Error> {
    timeout(BODY_TIMEOUT, read_body(body, account)).await.unwrap_or_else(|_| Err(cut_short()))
}

async fn read_body(body: Body, account: &Account) -> Result<Vec<u8>, Error> {
    let (mut chunks, mut length) = (body.into_data_stream(), 0);
    let (mut kept, mut memory) = (Ok(Vec::new()), account.hold(0));
    while length <= MOST_DISCARDED_BYTES
        && let Some(chunk) = chunks.next().await
    {
        let chunk = chunk.map_err(|_| cut_short())?;
        length += chunk.len();
        kept = kept.and_then(|mut bytes| {
            if length > MOST_REQUEST_BYTES {
                return Err(door::too_large());
            }
            account.check_room()?;
            bytes.extend_from_slice(&chunk);
            Ok(bytes)
        });
        memory.resize(kept.as_ref().map_or(0, Vec::capacity));
    }
    kept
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
    let watch = Watch::open(caller, WatchRequest { list, token }).await?;
    let events = stream::unfold(Some(watch), |watch| async {
        let mut watch = watch?;
        let event = match watch.next().await {
            Ok(shown) => {
                let before = format!("id: {}\ndata: ", watch.token());
                Box::pin(to_json(watch.caller(), shown, before, "\n\n")).await
            }
            Err(error) => Err(error),
        };
        Some(match event {
            Ok(event) => (event.into_bytes(), Some(watch)),
            Err(error) => (format!("event: error\ndata: {}\n\n", answers::text(&error)).into(), None),
        })
    });
    let kept_alive = stream::unfold(Box::pin(events), |mut events| async {
        let event = timeout(KEEP_ALIVE, events.next()).await.unwrap_or(Some(Bytes::from_static(b":\n\n")))?;
        Some((Ok::<_, Infallible>(event), events))
    });
    Ok(([(header::CONTENT_TYPE, "text/event-stream")], Body::from_stream(kept_alive)))
}
