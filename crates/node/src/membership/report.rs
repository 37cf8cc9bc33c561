//! A node's own part in changes: telling the stewards how its moves stand, which neighbours have fallen silent,
//! and that the map has it wrong. A node with nothing to tell sends nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trellis_map::{Change, Progress, Standing};
use trellis_mesh::{Health, NodeId};
use trellis_replica::ShardStatus;

use super::message::Message;
use crate::map::ClusterMap;
use crate::node::Node;
use crate::observe;
use crate::worker::uptime;

const EVERY_WHILE_MOVING: Duration = Duration::from_millis(200);
const EVERY: Duration = Duration::from_secs(1);

pub async fn run(node: &Node) {
    let mut maps = node.map.subscribe();
    maps.mark_changed();
    let (mut neighbours, mut is_moving) = (BTreeSet::new(), false);
    let mut silences = OutOfReach::default();
    loop {
        let pause = if is_moving { EVERY_WHILE_MOVING } else { EVERY };
        let is_new = tokio::time::timeout(pause, maps.changed()).await.is_ok();
        let map = maps.borrow_and_update().clone();
        if is_new {
            neighbours = map.neighbours(node.id);
        }
        let mut progress = Progress::default();
        if is_new || is_moving {
            // Workers take events in order, so they answer having seen this map.
            let held = held_shards(node).await;
            is_moving = held.as_ref().is_none_or(|held| keep_in_touch(node, &map, &neighbours, held));
            progress = held.map(|held| map.progress_of(node.id, &held)).unwrap_or_default();
            is_moving |= progress != Progress::default();
            if !node.set_aside.paths().is_empty() {
                map.hold_back_departure(node.id, &mut progress);
            }
        }
        let silent = silences.too_long(node, &map, &neighbours);
        if progress != Progress::default() || !silent.is_empty() {
            Message::Report { progress, silent }.send_to_stewards(node);
        }
        // New addresses are the scout's to ask for.
        if let Some(wish @ Change::Return(_)) =
            map.correction(node.id, node.membership.reception.config().me())
        {
            Message::Wish(wish).send_to_stewards(node);
        }
    }
}

/// Lets another folder of this node give up the number. See `Answer::has_settled`.
pub async fn announce_when_settled(node: &Node) {
    loop {
        let (map, held) = (super::current(node), held_shards(node).await.unwrap_or_default());
        let settled: BTreeSet<_> = held.iter().filter(|it| it.settled).map(|it| it.shard).collect();
        if map.shard_ids().all(|shard| !map.is_seated(node.id, shard) || settled.contains(&shard)) {
            return node.membership.reception.note_settled();
        }
        tokio::time::sleep(EVERY).await;
    }
}

async fn held_shards(node: &Node) -> Option<Vec<ShardStatus>> {
    Some(observe::reports(node).await?.into_iter().flat_map(|report| report.host.shards).collect())
}

/// A node may hold shards in which the map has stopped naming it, with edits that exist nowhere else. It stays
/// a neighbour of their tenants until it has handed those over. Says whether any of its shards is on the move.
fn keep_in_touch(node: &Node, map: &ClusterMap, neighbours: &BTreeSet<NodeId>, held: &[ShardStatus]) -> bool {
    let as_guest =
        held.iter().filter(|status| status.seat.is_none() && (status.shard.0 as usize) < map.shards.len());
    let hosts: BTreeSet<NodeId> = as_guest.flat_map(|status| map.parties(status.shard)).collect();
    node.transport.set_neighbours(&Vec::from_iter(&hosts | neighbours));
    let share = map.shares().remove(&node.id).unwrap_or_default();
    !hosts.is_empty() || share.arriving + share.departing > 0 || map.standing(node.id) == Standing::Leaving
}

/// The neighbours that are out of reach, and the uptime since which they have been.
///
/// A node whose disk hangs still sends heartbeats, and never finishes leaving. So the stewards probe all that leave.
#[derive(Default)]
struct OutOfReach(BTreeMap<NodeId, Duration>);

impl OutOfReach {
    fn too_long(&mut self, node: &Node, map: &ClusterMap, neighbours: &BTreeSet<NodeId>) -> Vec<NodeId> {
        let Some(limit) = node.membership.replace_after.map(trellis_map::Silences::report_after) else {
            return Vec::new();
        };
        let (peers, now) = (node.transport.peers(), uptime());
        let silent = neighbours.iter().filter(|&&other| peers.link(other).health == Health::Down);
        let is_steward = map.is_seated(node.id, super::register::shard(map));
        let leaving = map.members.keys().filter(|&&it| is_steward && map.standing(it) == Standing::Leaving);
        self.0 =
            silent.chain(leaving).map(|other| (*other, self.0.get(other).copied().unwrap_or(now))).collect();
        let overdue = self.0.iter().filter(|(_, since)| now - **since >= limit).map(|(&other, _)| other);
        overdue.filter(|&other| !map.standing(other).is_absent()).collect()
    }
}
