//! The HTTP API: the operations as JSON, and what operators and their tools ask of a node.

mod answers;
mod backup;
mod calls;
mod console;
mod feed;
mod import;
mod lists;
mod members;
mod operator;
mod paths;
mod requests;
mod transcode;
mod watches;

use std::convert::Infallible;
use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{HeaderName, HeaderValue, Method, StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tower::{Layer, ServiceExt, service_fn};
use tower_http::cors::CorsLayer;
use trellis_api::{Error, ErrorCode};

pub use self::requests::batch_from_json;
use crate::gate::Gate;
use crate::listener::{Arrival, Service};
use crate::node::Node;

const REQUEST_HEADER: HeaderName = HeaderName::from_static(trellis_api::REQUEST_HEADER);
const TIME_HEADER: HeaderName = HeaderName::from_static(trellis_api::TIME_HEADER);
/// For an answer that comes bit by bit. Without it, nginx holds the bits back until it has a buffer full.
const UNBUFFERED: (&str, &str) = ("x-accel-buffering", "no");

struct Http {
    gate: Gate,
    /// How many the cluster has, which never changes.
    regions: HeaderValue,
    pages: CorsLayer,
    /// The routes that are not under one list or counter.
    others: Router,
}

pub fn service(node: Arc<Node>) -> Arc<dyn Service> {
    let others = calls::routes()
        .route("/v1/lists", axum::routing::get(lists::names))
        .route("/v1/receipts", axum::routing::post(feed::answer))
        .route("/v1/watch", axum::routing::post(watches::follow_many))
        .merge(console::routes())
        .merge(operator::routes())
        .merge(members::routes())
        .merge(backup::routes())
        .merge(import::routes())
        .fallback(async || Failure(paths::no_such_path(ErrorCode::NotFound)))
        .method_not_allowed_fallback(async || Failure(paths::wrong_method()))
        .with_state(node.clone());
    let regions = HeaderValue::from_static(node.map.borrow().regions.len().to_string().leak());
    Arc::new(Http { pages: console::for_pages(node.clone()), gate: Gate::new(node), regions, others })
}

impl Service for Http {
    fn gate(&self) -> Option<&Gate> {
        Some(&self.gate)
    }

    fn answer<'a>(&'a self, request: Request, arrival: &'a Arrival) -> BoxFuture<'a, Response> {
        let request = crate::probes::options_as_get(request);
        if !request.headers().contains_key(header::ORIGIN) && request.method() != Method::OPTIONS {
            return self.route(request, arrival);
        }
        let route = service_fn(move |request| self.route(request, arrival).map(Ok::<_, Infallible>));
        self.pages.layer(route).oneshot(request).map(|Ok(response)| response).boxed()
    }
}

impl Http {
    fn route<'a>(&'a self, mut request: Request, arrival: &'a Arrival) -> BoxFuture<'a, Response> {
        let echo = request.headers().get(REQUEST_HEADER).cloned();
        let caller = match self.gate.check_cluster(&request).map(|()| self.gate.admit(&request, arrival)) {
            Ok(Ok(caller)) => caller,
            Ok(Err(error)) => return self.finish(arrival, echo, || async { Failure(error) }),
            Err(error) => return self.finish(arrival, echo, || async { refuse_and_close(error) }),
        };
        if paths::has_path(request.uri().path()) {
            let request = lists::Request::of(request);
            return self.finish(arrival, echo, || lists::answer(caller, request));
        }
        request.extensions_mut().insert(caller.clone());
        if crate::guard::is_judged_by_door(request.uri().path()) {
            return self.finish(arrival, echo, || self.others.clone().oneshot(request));
        }
        self.finish(arrival, echo, || async {
            match caller.while_good(self.others.clone().oneshot(request)).await {
                // The library's own words are plain text.
                Ok(Ok(response)) if response.status() == StatusCode::PAYLOAD_TOO_LARGE => Failure(
                    Error::new(ErrorCode::TooLarge, "the request is too long for this path; send less"),
                )
                .into_response(),
                Ok(Ok(response)) => response.map(|body| caller.guard_answer(body)),
                Err(error) => Failure(error).into_response(),
            }
        })
    }

    /// Each kind of request gets a future of its own size.
    fn finish<'a, F: Future<Output: IntoResponse> + Send>(
        &'a self,
        arrival: &'a Arrival,
        echo: Option<HeaderValue>,
        serve: impl FnOnce() -> F + Send + 'a,
    ) -> BoxFuture<'a, Response> {
        Box::pin(async move {
            arrival.settle().await;
            let mut response = serve().await.into_response();
            self.gate.name_cluster(&mut response);
            let name = const { header::HeaderName::from_static(trellis_api::REGIONS_HEADER) };
            response.headers_mut().insert(name, self.regions.clone());
            label(&mut response, echo, self.gate.node.clock().wall_micros / 1000);
            response
        })
    }
}

/// For a node that serves no lists yet. `clock` gives the time in Unix milliseconds.
pub fn labelled(router: Router, clock: fn() -> u64) -> Router {
    router.layer(from_fn_with_state(
        clock,
        async |State(clock): State<fn() -> u64>, request: Request, next: Next| {
            let echo = request.headers().get(REQUEST_HEADER).cloned();
            let mut response = next.run(request).await;
            label(&mut response, echo, clock());
            response
        },
    ))
}

/// Adds the headers that every answer has, the guard's refusals included.
///
/// Whatever stands between a client and its node can give an error of its own, or an old or a stranger's answer.
/// Only an answer that repeats the request's label is known to be none of these.
fn label(response: &mut Response, echo: Option<HeaderValue>, unix_millis: u64) {
    let headers = response.headers_mut();
    if let Some(echo) = echo {
        headers.insert(REQUEST_HEADER, echo);
    }
    headers.insert(TIME_HEADER, unix_millis.into());
    // A list from a cache could lack what its reader has since been told.
    headers.insert(header::CACHE_CONTROL, const { HeaderValue::from_static("no-store") });
}

/// An unread body may end the connection. A client that reused it could not tell whether its next request was taken.
pub fn refuse_and_close(refusal: Error) -> Response {
    ([(header::CONNECTION, "close")], Failure(refusal)).into_response()
}

fn json(text: impl Into<Body>) -> Response {
    let mut response = Response::new(text.into());
    response
        .headers_mut()
        .insert(header::CONTENT_TYPE, const { HeaderValue::from_static("application/json") });
    response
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
        let mut response = json(answers::error(&self.0));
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
