//! What claims cost in bytes between regions, in a cluster that has nothing else to do.
//!
//! Nodes never fall silent, so the bytes of an idle stretch are taken off those of the stretch with the claims.
//! That works only for steady traffic. The comparing of replicas comes in bursts, which would pass for a claim's bytes
//! or, in the idle stretch, hide them. So the nodes count it, and it is left out of both stretches.
//!
//! Other bursts remain, so that figure is a mean of many lists, which would hide an excess on one. So the messages of
//! each list's shard are counted too.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use trellis_client::Session;

use super::is_won;
use crate::nodes::{self, Metrics};
use crate::scene::Scene;

/// Long enough for all that follows a claim, such as word of how far each replica has come.
const AFTERMATH: Duration = Duration::from_secs(2);
/// The network is idle when two stretches in a row differ by less than this share.
const STEADY_WITHIN: f64 = 0.05;
const MOST_STRETCHES: u32 = 15;
const LEADERS_SETTLED_AFTER: Duration = Duration::from_secs(17);
const HANDOVERS: &str = "trellis_handovers_total";
const COMPARISON_BYTES: &str = "trellis_comparison_bytes_total";

/// For one claim.
#[derive(Clone, Copy)]
pub struct Cost {
    /// To the region that receives the most.
    pub most_to_one: f64,
    pub in_all: f64,
    /// The most that one replica received for one shard, for a claim on each of its lists. None if every shard had other entries too.
    pub most_in_a_shard: Option<f64>,
}

#[derive(Default)]
struct ShardReading {
    lists: u64,
    applied: u64,
    /// By node.
    bytes: BTreeMap<String, u64>,
}

impl ShardReading {
    fn take_all(scene: &Scene, lists: &[(String, Session)]) -> Result<BTreeMap<u32, Self>> {
        let mut shards = BTreeMap::<u32, Self>::new();
        for (list, _) in lists {
            let shard = shards.entry(trellis_api::shard_of(list, scene.map.shards.len() as u32)).or_default();
            shard.lists += 1;
            for member in nodes::replicas(scene.map, list) {
                let status = match nodes::list_status(&scene.http, member, list) {
                    Err(_) if scene.cluster.is_none() => continue,
                    status => status?,
                };
                shard.applied = shard.applied.max(status.shard_applied.unwrap_or(0));
                shard.bytes.extend(status.shard_received_bytes.map(|bytes| (member.name.clone(), bytes)));
            }
        }
        Ok(shards)
    }

    /// None if the log has more new entries than claims, since a collection carries the edits of another list.
    fn most_bytes_since(&self, before: &Self, claims_per_list: u64) -> Option<u64> {
        self.most_of_all_since(before)
            .filter(|_| self.applied <= before.applied + self.lists * claims_per_list)
    }

    fn most_of_all_since(&self, before: &Self) -> Option<u64> {
        before.bytes.iter().filter_map(|(node, then)| self.bytes.get(node)?.checked_sub(*then)).max()
    }
}

/// Bytes that each region has received from the others, except to compare replicas.
struct Reading {
    at: Instant,
    bytes: BTreeMap<String, f64>,
}

impl Reading {
    /// From the network between the nodes if we run it, or else from the nodes.
    fn take(scene: &Scene) -> Result<Self> {
        let mut bytes = BTreeMap::<String, f64>::new();
        for member in &scene.map.members {
            let received = bytes.entry(member.region.clone()).or_default();
            let metrics = match Metrics::of(&scene.http, member) {
                Ok(metrics) => metrics,
                // Somebody else's cut may keep us out too.
                Err(_) if scene.cluster.is_none() => continue,
                Err(error) => return Err(error),
            };
            *received -= metrics.value(COMPARISON_BYTES).context("a node does not count its comparing")?;
            if scene.cluster.is_none() {
                *received += metrics.bytes_abroad("trellis_peer_received_bytes_total", &member.region);
            }
        }
        let traffic = scene.cluster.into_iter().flat_map(|cluster| cluster.network().traffic());
        for traffic in traffic.filter(|it| it.from != it.to) {
            *bytes.entry(traffic.to).or_default() += traffic.bytes as f64;
        }
        Ok(Self { at: Instant::now(), bytes })
    }

    fn per_second_since(&self, before: &Self) -> Vec<f64> {
        let seconds = (self.at - before.at).as_secs_f64();
        self.bytes.values().zip(before.bytes.values()).map(|(now, then)| (now - then) / seconds).collect()
    }
}

/// After a cut or a heal, each shard that has been idle for 15 s moves to its best leader. Those bursts would pass for a claim's bytes too.
pub async fn await_settled_leaders(scene: &Scene<'_>) {
    let handovers = || -> f64 {
        let metrics = scene.map.members.iter().filter_map(|member| Metrics::of(&scene.http, member).ok());
        metrics.filter_map(|metrics| metrics.value(HANDOVERS)).sum()
    };
    let (began, mut last) = (Instant::now(), (handovers(), Instant::now()));
    while last.1.elapsed() < LEADERS_SETTLED_AFTER && began.elapsed() < 6 * LEADERS_SETTLED_AFTER {
        tokio::time::sleep(Duration::from_secs(1)).await;
        let count = handovers();
        if count != last.0 {
            last = (count, Instant::now());
        }
    }
}

/// Each region's bytes a second, once they have stopped changing.
pub async fn idle_rates(scene: &Scene<'_>) -> Result<Vec<f64>> {
    let (mut first, mut last_total) = (Reading::take(scene)?, f64::INFINITY);
    let mut middle = Reading::take(scene)?;
    for stretch in 1.. {
        tokio::time::sleep(AFTERMATH).await;
        let now = Reading::take(scene)?;
        let total: f64 = now.per_second_since(&middle).iter().sum();
        if (total - last_total).abs() <= STEADY_WITHIN * total || stretch == MOST_STRETCHES {
            return Ok(now.per_second_since(&first));
        }
        (first, middle, last_total) = (middle, now, total);
    }
    unreachable!("the last stretch returns")
}

/// Claims these items, one after another on each list.
pub async fn of_claims(
    scene: &Scene<'_>,
    idle: &[f64],
    lists: &[(String, Session)],
    items: &[String],
) -> Result<Cost> {
    let shards_before = ShardReading::take_all(scene, lists)?;
    let before = Reading::take(scene)?;
    claim_all(lists, items).await?;
    let after = Reading::take(scene)?;
    let seconds_each = (after.at - before.at).as_secs_f64() / (lists.len() * items.len()) as f64;
    let rates = after.per_second_since(&before);
    let each = rates.iter().zip(idle).map(|(rate, idle)| (rate - idle) * seconds_each);
    let shards = ShardReading::take_all(scene, lists)?.into_values().zip(shards_before.values());
    let most = shards.filter_map(|(after, before)| after.most_bytes_since(before, items.len() as u64)).max();
    let most_in_a_shard = most.map(|bytes| bytes as f64 / items.len() as f64);
    Ok(Cost { most_to_one: each.clone().fold(0.0, f64::max), in_all: each.sum(), most_in_a_shard })
}

/// The most that one replica receives for one shard, for each of its lists, while those get a claim each. Whatever else
/// the shard does meanwhile is counted too, so this needs no quiet.
pub async fn of_claims_in_unrest(
    scene: &Scene<'_>,
    lists: &[(String, Session)],
    item: String,
) -> Result<f64> {
    let before = ShardReading::take_all(scene, lists)?;
    claim_all(lists, &[item]).await?;
    let shards = ShardReading::take_all(scene, lists)?.into_values().zip(before.values());
    let most =
        shards.filter_map(|(after, before)| Some(after.most_of_all_since(before)? / after.lists)).max();
    Ok(most.context("no node counts its shards' bytes")? as f64)
}

async fn claim_all(lists: &[(String, Session)], items: &[String]) -> Result<()> {
    for item in items {
        let claims = lists.iter().map(|(_, list)| list.claim(item, "measured").brief().into_future());
        for decided in try_join_all(claims).await? {
            ensure!(is_won(&decided), "the claim of {item}, which was free, ended in {decided:?}");
        }
    }
    tokio::time::sleep(AFTERMATH).await;
    Ok(())
}
