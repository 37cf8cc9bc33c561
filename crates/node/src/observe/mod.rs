//! What a node shows of itself. Nothing is computed until somebody asks: then every worker reports.

mod list_status;
mod metrics;
mod notices;
mod status;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep_until};
use trellis_api::{Error, ErrorCode, Overload};
use trellis_mesh::{Health, NodeId, Peers};

pub use self::list_status::{ListStatus, list_status};
use self::metrics::metrics;
pub use self::notices::log_notices;
pub use self::status::{NodeStatus, PeerStatus};
use crate::map::ClusterMap;
use crate::node::Node;
use crate::side_threads::LONG_BYTES;
use crate::worker::{Event, Report};

const REPORT_PATIENCE: Duration = Duration::from_secs(4);
const BETWEEN_ROUNDS: Duration = Duration::from_millis(50);

/// One from each worker, unless one of them is stuck.
pub async fn reports(node: &Node) -> Option<Vec<Report>> {
    let asked = node.inboxes.all().iter().map(|inbox| {
        let (sender, report) = oneshot::channel();
        inbox.post(Event::Report(sender));
        report
    });
    tokio::time::timeout(REPORT_PATIENCE, futures_util::future::try_join_all(asked)).await.ok()?.ok()
}

/// Reports for whoever asks from outside. A report holds a worker up, and anyone may ask for `/readyz/ordered`, so
/// all who ask within a moment share one round.
#[derive(Default)]
pub struct SharedReports {
    /// The round that has yet to begin. One that has begun may be older than what its asker has just done.
    next: Mutex<Option<Round>>,
    /// When the latest round began. Locked for as long as one lasts.
    began: tokio::sync::Mutex<Option<Instant>>,
}

type Round = watch::Receiver<Option<Arc<Summary>>>;

/// What is made of a round. That walks the whole map, so it too is done once, and not by a door thread.
pub struct Summary {
    pub status: NodeStatus,
    reports: Vec<Report>,
    metrics: OnceLock<Bytes>,
}

impl Summary {
    /// Whether some shard is rejoining, and has yet to hear from a peer in reach.
    pub fn awaits_answers(&self) -> bool {
        self.reports.iter().flat_map(|report| &report.host.shards).any(|shard| shard.awaits_answers)
    }

    pub async fn metrics(self: Arc<Self>, node: &Arc<Node>) -> Bytes {
        let its_node = node.clone();
        let render = move || self.metrics.get_or_init(|| metrics(&its_node, &self.reports).into()).clone();
        node.side_threads.run(LONG_BYTES, render).await
    }
}

pub async fn summary(node: &Arc<Node>) -> Option<Arc<Summary>> {
    let plan = || {
        let (result, round) = watch::channel(None);
        let node = node.clone();
        // In a task of its own, since an asker may hang up at any moment.
        tokio::spawn(async move {
            let mut began = node.reports.began.lock().await;
            if let Some(began) = *began {
                sleep_until(began + BETWEEN_ROUNDS).await;
            }
            *began = Some(Instant::now());
            node.reports.next.lock().expect("a panic ends the process").take();
            let (Some(reports), its_node) = (reports(&node).await, node.clone()) else { return };
            node.side_threads.spawn(move || {
                let status = NodeStatus::of(&its_node, &reports);
                result.send_replace(Some(Arc::new(Summary { status, reports, metrics: OnceLock::new() })));
            });
        });
        round
    };
    let mut round =
        node.reports.next.lock().expect("a panic ends the process").get_or_insert_with(plan).clone();
    round.changed().await.ok()?;
    round.borrow().clone()
}

#[derive(Default)]
pub struct ErrorCounts {
    by_code: [AtomicU64; ErrorCode::COUNT],
    by_overload: [AtomicU64; Overload::ALL.len()],
}

impl ErrorCounts {
    pub fn count(&self, error: &Error) {
        self.count_many(error, 1);
    }

    pub fn count_many(&self, error: &Error, errors: usize) {
        self.by_code[error.code() as usize].fetch_add(errors as u64, Relaxed);
        if let Some(reason) = error.overload() {
            self.by_overload[reason as usize].fetch_add(errors as u64, Relaxed);
        }
    }

    fn overloads(&self) -> impl Iterator<Item = (Overload, u64)> {
        Overload::ALL.iter().zip(&self.by_overload).map(|(reason, count)| (*reason, count.load(Relaxed)))
    }

    fn all(&self) -> impl Iterator<Item = (ErrorCode, u64)> {
        let counts = (0..).zip(&self.by_code);
        counts.filter_map(|(code, count)| Some((ErrorCode::try_from(code).ok()?, count.load(Relaxed))))
    }
}

/// Logs a neighbour that goes out of reach, and its return. The first contact is no news.
#[derive(Default)]
pub struct ReachLog {
    was_in_reach: BTreeMap<NodeId, bool>,
}

impl ReachLog {
    /// Says whether a neighbour has gone out of reach.
    pub fn note(&mut self, map: &ClusterMap, me: NodeId, peers: &Peers) -> bool {
        let mut has_lost_one = false;
        self.was_in_reach.retain(|node, _| map.members.contains_key(node));
        for (&node, member) in map.members.iter().filter(|(node, _)| **node != me) {
            let is_in_reach = peers.link(node).health != Health::Down;
            match (self.was_in_reach.get(&node), is_in_reach) {
                (Some(true), false) if !map.neighbours(me).contains(&node) => {
                    self.was_in_reach.remove(&node);
                    continue;
                }
                (Some(true), false) => tracing::warn!(peer = member.name, "a peer is out of reach"),
                (Some(false), true) => tracing::info!(peer = member.name, "a peer is back in reach"),
                (None, true) => {}
                _ => continue,
            }
            has_lost_one |= !is_in_reach;
            self.was_in_reach.insert(node, is_in_reach);
        }
        has_lost_one
    }
}

#[derive(Default)]
pub struct MalformedFrames(AtomicU64);

impl MalformedFrames {
    /// Logs ever more rarely, since a peer that sends one may send millions.
    pub fn note(&self, from: NodeId) {
        let count = self.0.fetch_add(1, Relaxed) + 1;
        if count.is_power_of_two() {
            tracing::warn!(
                from = from.0,
                count,
                "dropped a malformed frame; do all nodes run compatible builds?"
            );
        }
    }
}
