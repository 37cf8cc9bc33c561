//! The services that general tools expect of any gRPC server: health and reflection.
//!
//! Health follows `/readyz` for the server and each of its services, so it stays `SERVING` in a partition.
//! The name `ordered` follows `/readyz/ordered`, and `live` follows `/livez`.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::Request;
use axum::middleware::map_request;
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use tokio::sync::mpsc;
use tonic_health::ServingStatus;
use tonic_health::server::{HealthReporter, health_reporter};
use tonic_reflection::server::Builder;
use tower::util::MapRequestLayer;

use crate::node::Node;
use crate::observe::{self, NodeStatus};
use crate::worker::uptime;

const SERVICES: [&str; 4] = ["", "trellis.v1.Lists", "trellis.v1.Counters", "trellis.v1.Cluster"];
const ORDERED: &str = "ordered";
const LIVE: &str = "live";
const HEALTH_PATH: &str = "/grpc.health.v1.Health/{method}";
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Enough to ask for every symbol, one by one.
const MAX_REQUEST_BYTES: usize = 16 << 10;
const CHUNK_OVERHEAD: usize = 32;

pub fn routes(node: Arc<Node>) -> anyhow::Result<Router<Arc<Node>>> {
    let (reporter, health) = health_reporter();
    tokio::spawn(report_health(node.clone(), reporter));
    let note_check = move |request: Request| {
        node.ready_checks.note(uptime());
        request
    };
    let reflection = || {
        Builder::configure()
            .register_encoded_file_descriptor_set(trellis_api::DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    Ok(Router::new()
        .route_service(HEALTH_PATH, health)
        .route_layer(MapRequestLayer::new(note_check))
        .route_service("/grpc.reflection.v1.ServerReflection/{method}", reflection().build_v1()?)
        .route_service("/grpc.reflection.v1alpha.ServerReflection/{method}", reflection().build_v1alpha()?)
        .layer(map_request(async |request: Request| request.map(read_ahead))))
}

/// Of a node that has yet to serve.
pub async fn health_while_starting() -> Router {
    let (reporter, health) = health_reporter();
    reporter.set_service_status(LIVE, ServingStatus::Serving).await;
    for service in SERVICES.into_iter().chain([ORDERED]) {
        reporter.set_service_status(service, ServingStatus::NotServing).await;
    }
    Router::new()
        .route_service(HEALTH_PATH, health)
        .route_layer(map_request(async |request: Request| request.map(read_ahead)))
}

/// These services read a request only when there is room for its answer, and until then it would lie in HTTP's window,
/// uncharged. So the body is taken as it comes, and ends early if it is long.
fn read_ahead(body: Body) -> Body {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        let (mut chunks, mut left) = (body.into_data_stream(), MAX_REQUEST_BYTES);
        while let Some(Ok(chunk)) = chunks.next().await
            && let Some(less) = left.checked_sub(CHUNK_OVERHEAD + chunk.len())
            && sender.send(Bytes::copy_from_slice(&chunk)).is_ok()
        {
            left = less;
        }
    });
    Body::from_stream(stream::poll_fn(move |context| receiver.poll_recv(context)).map(Ok::<_, Infallible>))
}

async fn report_health(node: Arc<Node>, reporter: HealthReporter) {
    let status = |is_ready| if is_ready { ServingStatus::Serving } else { ServingStatus::NotServing };
    let (mut phase, mut took_edits, mut took_claims) = (node.phase.subscribe(), None, None);
    reporter.set_service_status(LIVE, ServingStatus::Serving).await;
    loop {
        // Only changes are reported, since each report wakes every watcher.
        let takes_edits = node.takes_edits();
        if took_edits.replace(takes_edits) != Some(takes_edits) {
            for service in SERVICES {
                reporter.set_service_status(service, status(takes_edits)).await;
            }
        }
        let reports = observe::reports(&node).await;
        let takes_claims = reports.is_some_and(|reports| NodeStatus::of(&node, &reports).takes_claims);
        if took_claims.replace(takes_claims) != Some(takes_claims) {
            reporter.set_service_status(ORDERED, status(takes_claims)).await;
        }
        let _ = tokio::time::timeout(LOOK_EVERY, phase.changed()).await;
    }
}
