//! Which node holds each replica, in a run in which that can change.
//!
//! A node that has handed a shard over still answers for it, by passing calls on, and so does its heir at first.
//! Nothing in the answer says so. The ledgers learn it from here, a moment after the fact.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::join_all;
use trellis_api::Map;
use trellis_client::fetch_map;

use crate::nodes::replicas_of_shard;
use crate::scene::Scene;

/// The longest from a handover until it is listed here. Any later, and the ledger may raise a false alarm.
pub const NOTICED_WITHIN: Duration = Duration::from_secs(3);
const ASK_EVERY: Duration = Duration::from_millis(500);
/// A node that is cut off has an old map, so several are asked.
const ASKED: usize = 16;

#[derive(Clone)]
pub struct Handover {
    pub shard: usize,
    pub from: String,
    pub to: String,
    pub noticed: Instant,
}

#[derive(Default)]
pub struct Handovers {
    all: Mutex<Vec<Handover>>,
    /// Every thread asks at every turn, which should take no lock.
    count: AtomicUsize,
}

impl Handovers {
    pub fn after(&self, known: usize) -> Vec<Handover> {
        if self.count.load(SeqCst) == known {
            return Vec::new();
        }
        self.all.lock().unwrap_or_else(PoisonError::into_inner)[known..].to_vec()
    }

    pub fn note(&self, old: &Map, new: &Map, noticed: Instant) {
        let mut all = self.all.lock().unwrap_or_else(PoisonError::into_inner);
        for shard in 0..old.shards.len() {
            for (from, to) in replicas_of_shard(old, shard).zip(replicas_of_shard(new, shard)) {
                if from.name != to.name {
                    all.push(Handover { shard, from: from.name.clone(), to: to.name.clone(), noticed });
                }
            }
        }
        self.count.store(all.len(), SeqCst);
    }
}

/// Lists the handovers until those that bear on the traffic are known.
pub async fn watch(scene: &Scene<'_>) -> Result<()> {
    let (plan, mut map) = (scene.plan, scene.map.clone());
    while plan.scenario.can_move_shards() && Instant::now() < scene.timing.end + NOTICED_WITHIN {
        let next = tokio::time::Instant::now() + ASK_EVERY;
        let asked = plan.nodes.chunks(1).step_by(plan.nodes.len().div_ceil(ASKED));
        let maps =
            join_all(asked.map(|node| tokio::time::timeout_at(next, fetch_map(node, &plan.access)))).await;
        let newest = maps.into_iter().flatten().flatten().max_by_key(|map| map.epoch);
        if let Some(newest) = newest.filter(|newest| newest.epoch > map.epoch) {
            scene.handovers.note(&map, &newest, Instant::now());
            map = newest;
        }
        tokio::time::sleep_until(next).await;
    }
    Ok(())
}
