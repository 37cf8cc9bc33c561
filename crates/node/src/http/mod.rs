//! The HTTP API: the operations as JSON, and what operators and their tools ask of a node.

mod answers;
mod backup;
mod calls;
mod console;
mod import;
mod lists;
mod members;
mod operator;
mod requests;

use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use trellis_api::{Error, ErrorCode, REQUEST_HEADER, TIME_HEADER};

pub use self::requests::batch_from_json;
use crate::errors::invalid;
use crate::node::Node;
use crate::{cluster_header, guard, listener};

pub fn routes(node: Arc<Node>) -> Router {
    let router = lists::routes()
        .merge(calls::routes(node.clone()))
        .merge(console::routes())
        .merge(operator::routes())
        .merge(members::routes())
        .merge(backup::routes())
        .merge(import::routes())
        .fallback(no_such_path)
        .method_not_allowed_fallback(async || Failure(invalid("use GET to read and POST to change")))
        .with_state(node.clone());
    let refusal = |error| Failure(error).into_response();
    let router = guard::protect(listener::charge_calls(router, node.clone(), refusal), node.clone(), refusal);
    let router = cluster_header::check(router, node.clone(), refuse_and_close);
    let clock = node.clone();
    let router = labelled(router, Arc::new(move || clock.clock().wall_micros / 1000));
    router
        .layer(console::for_members_pages(node))
        .layer(tower::util::MapRequestLayer::new(crate::probes::options_as_get))
}

/// Gives the time in Unix milliseconds.
type WallClock = Arc<dyn Fn() -> u64 + Send + Sync>;

pub fn labelled(router: Router, clock: WallClock) -> Router {
    router.layer(from_fn_with_state(clock, label))
}

/// Adds the headers that every answer has, the guard's refusals included.
///
/// Whatever stands between a client and its node can give an error of its own, or an old or a stranger's answer.
/// Only an answer that repeats the request's label is known to be none of these.
async fn label(State(clock): State<WallClock>, request: Request, next: Next) -> Response {
    let label = request.headers().get(REQUEST_HEADER).cloned();
    let mut response = next.run(request).await;
    let headers = response.headers_mut();
    if let Some(label) = label {
        headers.insert(REQUEST_HEADER, label);
    }
    headers.insert(TIME_HEADER, clock().into());
    // A list from a cache could lack what its reader has since been told.
    headers.insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response
}

/// An unread body may end the connection. A client that reused it could not tell whether its next request was taken.
pub fn refuse_and_close(refusal: Error) -> Response {
    ([(header::CONNECTION, "close")], Failure(refusal)).into_response()
}

async fn no_such_path(uri: axum::http::Uri) -> Failure {
    let hint = "use /v1/lists/{list} or /v1/counters/{counter}, with the name percent-encoded and not empty";
    let names_an_object = ["/v1/lists/", "/v1/counters/"].iter().any(|root| uri.path().starts_with(root));
    let code = if names_an_object { ErrorCode::Invalid } else { ErrorCode::NotFound };
    Failure(Error::new(code, format!("there is no such path; {hint}")))
}

fn json(text: impl IntoResponse) -> Response {
    ([(header::CONTENT_TYPE, HeaderValue::from_static("application/json"))], text).into_response()
}

pub struct Failure(Error);

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self(error)
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let code = self.0.code();
        let mut response = json(answers::text(&self.0));
        *response.status_mut() = StatusCode::from_u16(code.http_status()).expect("every code has a status");
        if code == ErrorCode::Overloaded {
            response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from_static("1"));
        }
        if code == ErrorCode::Unauthenticated {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}
