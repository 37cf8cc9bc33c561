//! `POST /v1/calls`: many calls in one request, for clients to which a request costs far more than a call.
//!
//! Each goes through the same route as it would alone, and is judged and charged alone. Answers leave as they are
//! ready, one on a line, so that a slow call holds up no other.

use std::convert::Infallible;
use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::http::Uri;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::Deserialize;
use serde_json::value::RawValue;
use trellis_api::{Error, request};

use super::paths::{self, Asked};
use super::{Failure, UNBUFFERED, answers, lists};
use crate::admission::{Account, cost};
use crate::errors::invalid;
use crate::guard::Caller;
use crate::node::Node;
use crate::outlet::Part;
use crate::worker::uptime;

const MAX_CALLS: usize = 256;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Calls {
    calls: Vec<Call>,
}

/// A GET, unless it has a body.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Call {
    path: String,
    body: Option<Box<RawValue>>,
}

pub fn routes() -> Router<Arc<Node>> {
    Router::new().route("/v1/calls", post(answer_all))
}

async fn answer_all(caller: Caller, body: Body) -> Result<Response, Failure> {
    let calls = lists::receive(body, &caller.account).await.and_then(|body| parse(&body));
    let calls = calls.map_err(|error| caller.door().refuse(error))?;
    caller.account.charge_intake(cost::CALL * calls.len() as u64, uptime());
    let answers = FuturesUnordered::new();
    for (index, call) in calls.into_iter().enumerate() {
        let bytes = cost::CALL_BYTES + call.path.len() + call.body.as_ref().map_or(0, |it| it.get().len());
        let memory = caller.account.try_hold(bytes).map_err(Error::from);
        let admitted = memory.and_then(|memory| Ok((memory, call.parse()?)));
        let (caller, admitted) = (caller.clone(), admitted.map_err(|error| caller.door().refuse(error)));
        answers.push(async move {
            let answer = match admitted {
                Ok((_memory, request)) => lists::ask(&caller, request).await,
                Err(error) => Err(error),
            };
            (index, answer.unwrap_or_else(|error| Part::free(answers::error(&error).into())))
        });
    }
    let lines =
        answers.ready_chunks(MAX_CALLS).map(move |ready| Ok::<_, Infallible>(lines(ready, &caller.account)));
    let headers = [("content-type", "application/x-ndjson"), UNBUFFERED];
    Ok((headers, Body::from_stream(lines)).into_response())
}

fn parse(body: &[u8]) -> Result<Vec<Call>, Error> {
    let Calls { calls } = serde_json::from_slice(body)
        .map_err(|error| invalid(format!("mend the body: {:.300}", error.to_string())))?;
    if calls.len() > MAX_CALLS {
        return Err(invalid(format!("a request may have at most {MAX_CALLS} calls; send fewer")));
    }
    Ok(calls)
}

impl Call {
    fn parse(self) -> Result<request::Call, Error> {
        let uri = Some(self.path).filter(|path| paths::has_path(path)).and_then(|it| Uri::try_from(it).ok());
        match paths::parse(&uri.ok_or_else(no_such_call)?, self.body.as_ref().map(|it| it.get().as_bytes()))?
        {
            Asked::Call(call) => Ok(call),
            Asked::Watch(_) => Err(invalid("a watch needs a request of its own")),
        }
    }
}

fn lines(answers: Vec<(usize, Part)>, account: &Account) -> Bytes {
    let mut text =
        Vec::with_capacity(answers.iter().map(|(_, answer)| answer.len() + "[255,]\n".len()).sum());
    for (index, answer) in answers {
        text.extend_from_slice(format!("[{index},").as_bytes());
        text.extend_from_slice(&answer);
        text.extend_from_slice(b"]\n");
    }
    Part::charged(text, account).into_bytes()
}

fn no_such_call() -> Error {
    invalid("give the percent-encoded `path` of a call on a list or a counter, and a `body` if it is a POST")
}
