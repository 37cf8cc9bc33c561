//! Orders to a running demo. Each is one JSON object, posted to the `control` address of
//! `cluster.json`, and is answered with a line of text once it has taken effect:
//!
//! ```text
//! POST /orders  {"order": "cut", "regions": ["east"], "one_way": false}
//! ```
//!
//! `GET /loss/west/east` there gives the percentage of packets that a link is set to lose.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use axum::extract::{self, Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router, routing};
use serde::{Deserialize, Serialize};
use tower_http::cors::CorsLayer;
use trellis_security::{Access, Http, OwnSite, refuse_pages};

use super::foreground::Demo;
use crate::{Impairment, LocalCluster, Manifest};

/// Long enough for a node to replay its log.
const ORDER_TIMEOUT: Duration = Duration::from_secs(150);
/// A node with an empty disk may need its peers first, so `start` does not insist on readiness.
const READY_PATIENCE: Duration = Duration::from_secs(3);
/// How long a node that someone else has just killed may take to disappear.
const DYING: Duration = Duration::from_secs(2);

#[derive(clap::Subcommand, Debug, Serialize, Deserialize)]
#[serde(tag = "order", rename_all = "snake_case")]
pub enum Order {
    /// Silently cut these regions off from the rest, in place of any earlier cut
    Cut {
        /// Names of regions, or of single nodes
        #[arg(required = true, value_name = "REGION")]
        regions: Vec<String>,
        /// Hold only what they send: they still hear the rest
        #[arg(long)]
        #[serde(default)]
        one_way: bool,
    },
    /// End the cut
    Heal,
    /// End a node with SIGKILL
    Kill { node: String },
    /// Start a node on whatever is in its folder
    Start { node: String },
    /// Cap each direction between two regions, or lift the cap if none is given
    Bandwidth { mbit: Option<f64> },
    /// Lose this share of the packets between two regions, or between all. 0 ends the loss
    Loss {
        #[arg(allow_negative_numbers = true, value_parser = parse_percent)]
        percent: f64,
        #[arg(num_args = 2, value_name = "REGION")]
        #[serde(default)]
        regions: Vec<String>,
    },
}

fn parse_percent(text: &str) -> Result<f64, &'static str> {
    let percent = text.trim_end_matches('%').parse().ok();
    percent.filter(|it| (0.0..=100.0).contains(it)).ok_or("expected a number from 0 to 100")
}

pub fn send(dir: &Path, order: &Order) -> Result<String> {
    let gone = || format!("the demo in {} is not running; start it with `trellis demo`", dir.display());
    let control = Manifest::read(dir)?.control.with_context(gone)?;
    // A demo that was killed leaves its cluster.json behind, and another may have its ports by now.
    ensure!(LocalCluster::is_running_in(dir), gone());
    let http = Http::new(&Access::default(), ORDER_TIMEOUT)?;
    let mut answer = http.post(&control.to_string(), "/orders").send_json(order).with_context(gone)?;
    let report = answer.body_mut().read_to_string()?;
    if !answer.status().is_success() {
        bail!(report);
    }
    Ok(report)
}

pub fn router(demo: Arc<Demo>) -> Router {
    let ports = demo.cluster.nodes().iter().map(|node| node.http.port());
    let addresses = ports.flat_map(|port| ["127.0.0.1", "localhost"].map(|host| format!("{host}:{port}")));
    let consoles = Consoles(addresses.collect());
    let origins = consoles.0.iter().filter_map(|address| format!("http://{address}").parse().ok());
    let origins: Vec<HeaderValue> = origins.collect();
    Router::new()
        .route("/orders", routing::post(take))
        .route("/loss/{one}/{other}", routing::get(loss))
        .layer(from_fn_with_state(consoles, keep_pages_out))
        .layer(CorsLayer::new().allow_origin(origins).allow_headers([header::CONTENT_TYPE]))
        .with_state(demo)
}

/// Their addresses. The console has buttons for some orders, and no other page may give any.
#[derive(Clone)]
struct Consoles(Arc<[String]>);

impl OwnSite for Consoles {
    fn has_name(&self, _: &str) -> bool {
        false
    }

    fn has_console_at(&self, address: &str) -> bool {
        self.0.iter().any(|console| console == address)
    }
}

async fn keep_pages_out(State(consoles): State<Consoles>, request: Request, next: Next) -> Response {
    match refuse_pages(&request, &consoles) {
        Ok(()) => next.run(request).await,
        Err(refusal) => (StatusCode::FORBIDDEN, refusal.to_string()).into_response(),
    }
}

async fn take(State(demo): State<Arc<Demo>>, Json(order): Json<Order>) -> (StatusCode, String) {
    let obeyed = tokio::task::spawn_blocking(move || {
        let report = obey(&demo.cluster, order);
        demo.publish().and(report)
    });
    match obeyed.await.unwrap_or_else(|error| Err(error.into())) {
        Ok(report) => (StatusCode::OK, report),
        Err(error) => (StatusCode::BAD_REQUEST, format!("{error:#}")),
    }
}

async fn loss(State(demo): State<Arc<Demo>>, ends: extract::Path<(String, String)>) -> Json<f64> {
    let (one, other) = &*ends;
    Json(demo.cluster.network().impairment_between(one, other).loss_percent)
}

fn obey(cluster: &LocalCluster, order: Order) -> Result<String> {
    let network = cluster.network();
    match order {
        Order::Cut { regions, one_way: false } => {
            network.partition(&regions)?;
            Ok(format!("cut off from the rest: {}", regions.join(", ")))
        }
        Order::Cut { regions, one_way: true } => {
            network.partition_one_way(&regions)?;
            Ok(format!("hearing the rest, but not heard: {}", regions.join(", ")))
        }
        Order::Heal => {
            network.heal();
            Ok("healed: all regions reach each other".to_owned())
        }
        Order::Kill { node } => {
            let was_running = cluster.pid(&node)?.is_some();
            cluster.kill(&node)?;
            Ok(if was_running { format!("killed {node}") } else { format!("{node} is already down") })
        }
        Order::Start { node } => start(cluster, &node),
        Order::Loss { percent, regions } => {
            let loss = Impairment { loss_percent: percent, ..Impairment::default() };
            let ends = match &regions[..] {
                [] => network.impair(loss).map(|()| "all regions".into()),
                [one, other] => network.impair_between(one, other, loss).map(|()| regions.join(" and ")),
                _ => bail!("name two regions, or none for all links"),
            };
            Ok(format!("losing {percent}% of the packets between {}", ends?))
        }
        Order::Bandwidth { mbit } => {
            network.set_bandwidth(mbit)?;
            Ok(mbit.map_or("no cap between regions".to_owned(), |m| format!("{m} Mbit/s between regions")))
        }
    }
}

fn start(cluster: &LocalCluster, node: &str) -> Result<String> {
    let began = std::time::Instant::now();
    while cluster.pid(node)?.is_some() && began.elapsed() < DYING {
        std::thread::sleep(DYING / 100);
    }
    if cluster.pid(node)?.is_some() {
        return Ok(format!("{node} is already running"));
    }
    cluster.start(node)?;
    cluster.wait_until_live(node)?;
    match cluster.wait_for(node, "/readyz", READY_PATIENCE) {
        Ok(()) => Ok(format!("started {node}")),
        Err(_) if cluster.pid(node)?.is_some() => Ok(format!("started {node}; it takes no edits yet")),
        Err(error) => Err(error),
    }
}
