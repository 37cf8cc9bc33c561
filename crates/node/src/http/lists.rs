//! The routes under `/v1/lists`, and their twins under `/v1/counters`.
//!
//! They are matched by hand, since a router and its extractors cost more than the read that they lead to.

use axum::body::Body;
use axum::extract::Query;
use axum::http::{HeaderName, HeaderValue, Method, Uri};
use axum::response::Response;
use futures_util::StreamExt;
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::time::timeout;
use trellis_api::request::Call;
use trellis_api::{
    CounterOutcomeRequest, CounterReadRequest, Error, ErrorCode, OutcomeRequest, ReadRequest, ReceiptRequest,
    WatchRequest,
};

use super::{Failure, answers, json, no_such_path, requests, wrong_method};
use crate::admission::{Account, cost};
use crate::door::{self, BODY_TIMEOUT, MOST_REQUEST_BYTES, Rendered};
use crate::errors::{self, cut_short, invalid};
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

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct NamesOptions {
    prefix: String,
    after: String,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct NoOptions {}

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

pub enum Asked {
    Call(Call),
    Watch(WatchRequest),
}

pub fn has_path(path: &str) -> bool {
    path.starts_with("/v1/lists/") || path.starts_with("/v1/counters/")
}

/// A GET has no body, and a POST has one.
pub fn parse(uri: &Uri, body: Option<&[u8]>) -> Result<Asked, Error> {
    let segments: smallvec::SmallVec<[&str; 7]> = uri.path().splitn(7, '/').collect();
    let (["", "v1", route @ ..], false) = (&segments[..], uri.path().ends_with('/')) else {
        return Err(no_such_path(ErrorCode::Invalid));
    };
    Ok(Asked::Call(match (route, body) {
        (["lists", list], None) => {
            let (list, ReadOptions { token, ordered }) = (decode(list)?, options(uri)?);
            Call::Read(ReadRequest { list, token, ordered })
        }
        (["lists", list, "watch"], None) => {
            let (list, TokenOnly { token }) = (decode(list)?, options(uri)?);
            return Ok(Asked::Watch(WatchRequest { list, token }));
        }
        (["lists", list, "outcomes", id], None) => {
            let (list, id, TokenOnly { token }) = (decode(list)?, decode(id)?, options(uri)?);
            Call::Outcome(OutcomeRequest { list, id, token })
        }
        (["lists", list, "receipts", round], None) => {
            let (list, TokenOnly { token }) = (decode(list)?, options(uri)?);
            let round = round.parse().map_err(|_| invalid("give the round as a whole number, from 0 up"))?;
            Call::Receipt(ReceiptRequest { list, token, round })
        }
        (["lists", list, verb], Some(body)) if *verb != "watch" => {
            let (list, NoOptions {}) = (decode(list)?, options(uri)?);
            requests::request(list, &decode(verb)?, body)?
        }
        (["counters", counter], None) => {
            let (counter, ReadOptions { token, ordered }) = (decode(counter)?, options(uri)?);
            Call::CounterRead(CounterReadRequest { counter, token, ordered })
        }
        (["counters", counter, "outcomes", id], None) => {
            let (counter, id, TokenOnly { token }) = (decode(counter)?, decode(id)?, options(uri)?);
            Call::CounterOutcome(CounterOutcomeRequest { counter, id, token })
        }
        (["counters", counter, verb], Some(body)) => {
            let (counter, NoOptions {}) = (decode(counter)?, options(uri)?);
            requests::counter_request(counter, &decode(verb)?, body)?
        }
        ([_, _] | [_, _, _] | [_, _, "outcomes", _] | ["lists", _, "receipts", _], _) => {
            return Err(wrong_method());
        }
        _ => return Err(no_such_path(ErrorCode::Invalid)),
    }))
}

fn decode(segment: &str) -> Result<String, Error> {
    let text = percent_decode_str(segment).decode_utf8();
    Ok(text.map_err(|_| invalid("write the name in the path as percent-encoded UTF-8"))?.into_owned())
}

fn options<T: DeserializeOwned + Default>(uri: &Uri) -> Result<T, Error> {
    let parsed = if uri.query().is_some() { Query::try_from_uri(uri) } else { Ok(Query::default()) };
    Ok(parsed.map_err(|error| invalid(format!("mend the query: {:.300}", error.body_text())))?.0)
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
