//! The console: the files of `console/`, built into the binary, and what they must know to begin.
//!
//! The page has no powers of its own. It uses the public routes of every member, straight from the browser, so
//! a node lets pages of its cluster's members read its answers, and no other pages but those of `allowed_origins`.

use std::sync::Arc;

use axum::extract::State;
use axum::http::{HeaderName, HeaderValue, Method, header};
use axum::response::Redirect;
use axum::routing::get;
use axum::{Json, Router};
use serde_json::{Value, json};
use tower_http::cors::{AllowOrigin, CorsLayer};
use trellis_api::{CLUSTER_HEADER, REGIONS_HEADER, REQUEST_HEADER, TIME_HEADER};

use crate::node::Node;

const POLICY: &str = "default-src 'self'; connect-src *; base-uri 'none'; frame-ancestors 'none'";

macro_rules! files {
    ($($name:literal),*) => {
        [$((concat!("/console/", $name), include_str!(concat!("../../console/", $name)))),*]
    };
}

pub fn routes() -> Router<Arc<Node>> {
    let page = ("/console", include_str!("../../console/index.html"));
    let parts = files!(
        "api.js",
        "browser.js",
        "console.css",
        "dom.js",
        "items.js",
        "logo.svg",
        "main.js",
        "nodes.js",
        "plots.js",
        "readings.js",
        "regions.js",
        "shopper.js",
        "tour.js"
    );
    let router = Router::new()
        .route("/", get(async || Redirect::temporary("/console")))
        .route("/v1/console", get(describe));
    parts.into_iter().chain([page]).fold(router, |router, (path, text)| {
        let headers = [(header::CONTENT_TYPE, media_type(path)), (header::CONTENT_SECURITY_POLICY, POLICY)];
        router.route(path, get(async move || (headers, text)))
    })
}

fn media_type(path: &str) -> &'static str {
    match path.rsplit_once('.') {
        Some((_, "js")) => "text/javascript; charset=utf-8",
        Some((_, "css")) => "text/css; charset=utf-8",
        Some((_, "svg")) => "image/svg+xml",
        _ => "text/html; charset=utf-8",
    }
}

async fn describe(State(node): State<Arc<Node>>) -> Json<Value> {
    let map = node.map.borrow().clone();
    let members =
        map.members.values().map(|it| json!({"name": it.name, "region": it.region, "http": it.http}));
    Json(json!({
        "name": node.cluster,
        "node": map.members.get(&node.id).map(|me| &me.name),
        "regions": map.regions,
        "members": members.collect::<Value>(),
        "demo_control": node.demo_control,
    }))
}

/// It goes outside the guard, since a browser's preflight carries no credential.
pub fn for_pages(node: Arc<Node>) -> CorsLayer {
    let is_allowed = move |origin: &HeaderValue, _: &_| {
        let scheme = if node.tls.is_some() { "https://" } else { "http://" };
        let address = origin.to_str().ok().and_then(|origin| origin.strip_prefix(scheme));
        address.is_some_and(|address| crate::site::is_a_members_page(&node.map.borrow(), address))
            || crate::site::is_among(&node.membership.config().allowed_origins, origin)
    };
    CorsLayer::new()
        .allow_origin(AllowOrigin::predicate(is_allowed))
        .allow_methods([Method::GET, Method::POST])
        .allow_headers(
            ["authorization", "content-type", "last-event-id", CLUSTER_HEADER, REQUEST_HEADER]
                .map(HeaderName::from_static),
        )
        .expose_headers(
            ["retry-after", CLUSTER_HEADER, REGIONS_HEADER, REQUEST_HEADER, TIME_HEADER]
                .map(HeaderName::from_static),
        )
        .max_age(std::time::Duration::from_secs(600))
}
