//! The routes under `/v1/lists`, and their twins under `/v1/counters`.

use axum::body::Body;
use axum::http::{HeaderName, HeaderValue, Method, Uri};
use axum::response::Response;
use futures_util::StreamExt;
use serde::Deserialize;
use tokio::time::timeout;
use trellis_api::Error;
use trellis_api::request::Call;

use super::paths::{Asked, options, parse, wrong_method};
use super::{Failure, answers, json};
use crate::admission::{Account, cost};
use crate::door::{self, BODY_TIMEOUT, MOST_REQUEST_BYTES, Rendered};
use crate::errors::{self, cut_short};
use crate::guard::Caller;
use crate::outlet::Part;
use crate::worker::uptime;

/// As JSON, even the worst answer of this length takes little more than its call has paid for.
const SHORT_BYTES: usize = 2 << 10;
/// A body is read this far beyond its limit, since a client that is still sending would not see the answer.
const MOST_DISCARDED_BYTES: usize = 32 << 20;

const LAST_EVENT_ID: HeaderName = HeaderName::from_static("last-event-id");

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct NamesOptions {
    prefix: String,
    after: String,
}

/// What these routes need of a request.
pub struct Request {
    method: Method,
    uri: Uri,
    last_event: Option<HeaderValue>,
    body: Body,
}

impl Request {
    pub fn of(request: axum::extract::Request) -> Self {
        let (mut head, body) = request.into_parts();
        Self { method: head.method, uri: head.uri, last_event: head.headers.remove(LAST_EVENT_ID), body }
    }
}

pub async fn answer(caller: Caller, request: Request) -> Result<Response, Failure> {
    let asked = match request.method {
        Method::GET | Method::HEAD => parse(&request.uri, None),
        Method::POST => {
            receive(request.body, &caller.account).await.and_then(|body| parse(&request.uri, Some(&body)))
        }
        _ => Err(wrong_method()),
    };
    // It keeps the buffer that it was read into, and HTTP would need another.
    drop(request.uri);
    let response = match asked.map_err(|error| caller.door().refuse(error))? {
        Asked::Call(call) => json(ask(&caller, call).await?.into_bytes()),
        Asked::Watch(watch) => Box::pin(super::watches::follow(caller, watch, request.last_event)).await?,
    };
    Ok(if request.method == Method::HEAD { response.map(|_| Body::empty()) } else { response })
}

/// `GET /v1/lists`.
pub async fn names(caller: Caller, uri: Uri) -> Result<Response, Failure> {
    let NamesOptions { prefix, after } = options(&uri).map_err(|error| caller.door().refuse(error))?;
    let page = crate::names::page(&caller, trellis_api::NamesRequest { prefix, after }).await?;
    let mut fields = serde_json::json!({"names": page.names, "percent": page.percent});
    if let Some(next) = page.next {
        fields["next"] = next.into();
    }
    Ok(json(Part::charged(fields.to_string().into_bytes(), &caller.account).into_bytes()))
}

pub async fn ask(caller: &Caller, call: Call) -> Result<Part, Error> {
    let rendered = caller.ask(Ok(call)).await?;
    to_json(caller, rendered, String::new(), "").await
}

/// The answer as JSON, between `before` and `after`.
pub(super) async fn to_json(
    caller: &Caller,
    rendered: Rendered,
    before: String,
    after: &'static str,
) -> Result<Part, Error> {
    let (bytes, account) = (rendered.len(), caller.account.clone());
    let write = move || {
        let length = if bytes < SHORT_BYTES { 64 + bytes + bytes / 4 } else { answers::length(&rendered)? };
        // Control characters take six bytes each, which is more than was set aside.
        if bytes >= SHORT_BYTES && length > 2 * bytes {
            account.charge_work(cost::of_answer(length - bytes), uptime());
            let room = account.check_room();
            room.map_err(|reason| errors::unsent(answers::is_decided(&rendered), reason))?;
        }
        let mut text = Vec::with_capacity(before.len() + length + after.len());
        text.extend_from_slice(before.as_bytes());
        answers::write(&mut text, &rendered)?;
        text.extend_from_slice(after.as_bytes());
        Ok(Part::charged(text, &account))
    };
    caller.node.side_threads.run(bytes, write).await.map_err(|error| caller.door().refuse(error))
}

pub(super) async fn receive(body: Body, account: &Account) -> Result<Vec<u8>, Error> {
    timeout(BODY_TIMEOUT, read_body(body, account)).await.unwrap_or_else(|_| Err(errors::slow_body()))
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
