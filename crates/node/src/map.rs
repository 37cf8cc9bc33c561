//! The cluster map: who the members are, and who holds each shard's seat in each region.
//!
//! A map never changes; a later epoch replaces it whole. Every part of the node reads the current one from a
//! [`SharedMap`], so publishing a new map there is all it takes to change the cluster under them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tokio::sync::watch;
use trellis_mesh::{Health, Link, NodeId};
use trellis_replica::{Seat, Seats, ShardId, Tenant};
use trellis_storage::{DataFolder, FolderError};

use crate::Member;

const SHAPE_FILE: &str = "shape";
const MOST_WATCHED_AT_HOME: usize = 16;

pub type SharedMap = watch::Sender<Arc<ClusterMap>>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    pub epoch: u64,
    /// In the order of the seats.
    pub regions: Vec<String>,
    pub members: BTreeMap<NodeId, Member>,
    /// Former members whose disks are known to be gone for good.
    pub destroyed: Vec<NodeId>,
    /// For each shard, one tenant for each region.
    pub shards: Vec<Vec<Tenant>>,
}

impl ClusterMap {
    /// The first map. The nodes of a region take consecutive ranges of shards, so that each shares its shards
    /// with only one or two nodes of every other region.
    pub fn found(founders: &[Member], shards: u32) -> Self {
        let members: BTreeMap<_, _> = (0..=u16::MAX).map(NodeId).zip(founders.iter().cloned()).collect();
        let mut regions: Vec<(String, Vec<NodeId>)> = Vec::new();
        for (&node, member) in &members {
            match regions.iter_mut().find(|(region, _)| *region == member.region) {
                Some((_, nodes)) => nodes.push(node),
                None => regions.push((member.region.clone(), vec![node])),
            }
        }
        let shards = shards as usize;
        let tenants = |shard| {
            regions.iter().map(|(_, nodes)| Tenant::founder(nodes[shard * nodes.len() / shards])).collect()
        };
        Self {
            epoch: 0,
            shards: (0..shards).map(tenants).collect(),
            regions: regions.into_iter().map(|(region, _)| region).collect(),
            members,
            destroyed: Vec::new(),
        }
    }

    /// What can never change in a cluster's life, since every record and frame depends on it.
    pub fn shape(&self) -> String {
        format!("{} shards in {}", self.shards.len(), self.regions.join(", "))
    }

    /// Refuses a data folder that was written under another shape.
    pub fn check_shape(&self, folder: &DataFolder) -> anyhow::Result<()> {
        let shape = self.shape();
        match folder.read_file(SHAPE_FILE) {
            Ok(Some(found)) if found == shape.as_bytes() => Ok(()),
            Ok(Some(found)) => anyhow::bail!(
                "the data folder {} is of a cluster with {}, not {shape}; put `shards` and `members` back as they were",
                folder.path().display(),
                String::from_utf8_lossy(&found),
            ),
            Ok(None) | Err(FolderError::Damaged(_)) => Ok(folder.replace_file(SHAPE_FILE, shape.as_bytes())?),
            Err(error) => Err(error.into()),
        }
    }

    /// The seat of the node's region.
    pub fn seat_of(&self, node: NodeId) -> Option<Seat> {
        let home = &self.members.get(&node)?.region;
        self.regions.iter().position(|region| region == home).map(|index| Seat(index as u8))
    }

    pub fn node_named(&self, name: &str) -> Option<NodeId> {
        self.members.iter().find(|(_, member)| member.name == name).map(|(&node, _)| node)
    }

    pub fn shard_ids(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.shards.len() as u32).map(ShardId)
    }

    pub fn tenants(&self, shard: ShardId) -> &[Tenant] {
        &self.shards[shard.0 as usize]
    }

    pub fn is_seated(&self, node: NodeId, shard: ShardId) -> bool {
        self.tenants(shard).iter().any(|tenant| tenant.node == node)
    }

    pub fn region_names(&self, seats: Seats) -> impl Iterator<Item = &str> {
        seats.iter().filter_map(|seat| self.regions.get(seat.index()).map(String::as_str))
    }

    /// The nodes whose health `node` must know: those that have a part in any of its shards and, if they are
    /// few, the others of its region, to which it passes requests on.
    pub fn neighbours(&self, node: NodeId) -> BTreeSet<NodeId> {
        let home = self.members.get(&node).map(|member| &member.region);
        let compatriots = self.members.iter().filter(|(_, member)| Some(&member.region) == home);
        let mut neighbours: BTreeSet<_> = compatriots.map(|(&node, _)| node).collect();
        if neighbours.len() > MOST_WATCHED_AT_HOME {
            neighbours.clear();
        }
        for tenants in &self.shards {
            let parties = tenants.iter().flat_map(|seat| [Some(seat.node), seat.successor, seat.predecessor]);
            let parties: SmallVec<[NodeId; 8]> = parties.flatten().collect();
            if parties.contains(&node) {
                neighbours.extend(parties);
            }
        }
        neighbours.remove(&node);
        neighbours
    }

    /// Where `me` should pass a request on to: a well replica before an ailing one, then its own region's,
    /// then the nearest.
    pub fn nearest_replica(
        &self,
        me: NodeId,
        shard: ShardId,
        tried: &[NodeId],
        link: impl Fn(NodeId) -> Link,
    ) -> Option<NodeId> {
        let home = self.members.get(&me).map(|member| &member.region);
        let seats = self.tenants(shard).iter().zip(&self.regions);
        seats
            .filter(|(tenant, _)| tenant.node != me && !tried.contains(&tenant.node))
            .map(|(tenant, region)| (tenant.node, link(tenant.node), region))
            .filter(|(_, link, _)| link.health != Health::Down)
            .min_by_key(|(_, link, region)| {
                (link.health != Health::Well, Some(*region) != home, link.round_trip)
            })
            .map(|(node, ..)| node)
    }

    pub fn for_clients(&self, me: NodeId) -> trellis_api::Map {
        let nodes: Vec<NodeId> = self.members.keys().copied().collect();
        let index = |node: NodeId| nodes.binary_search(&node).ok().map(|index| index as u32);
        let member = |member: &Member| {
            let Member { name, region, http, grpc, .. } = member.clone();
            trellis_api::Member { name, region, grpc, http }
        };
        let shard = |tenants: &Vec<Tenant>| trellis_api::Shard {
            replicas: tenants.iter().filter_map(|tenant| index(tenant.node)).collect(),
        };
        trellis_api::Map {
            epoch: self.epoch,
            members: self.members.values().map(member).collect(),
            shards: self.shards.iter().map(shard).collect(),
            answered_by: index(me).unwrap_or(u32::MAX),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use trellis_mesh::Peers;

    use super::*;

    fn map(regions: &[&str], shards: u32) -> ClusterMap {
        let member = |(index, region)| format!("n{index},{region},h:1,h:2,h:3").parse().unwrap();
        ClusterMap::found(&regions.iter().enumerate().map(member).collect::<Vec<_>>(), shards)
    }

    #[test]
    fn a_node_of_a_large_cluster_has_one_neighbour_in_each_other_region() {
        let map = map(&["a", "b", "c", "d", "e"].repeat(200), 1024);
        assert_eq!(map.regions, ["a", "b", "c", "d", "e"]);
        assert!(map.members.keys().all(|&node| map.neighbours(node).len() == 4));
    }

    #[test]
    fn requests_go_to_the_own_region_and_then_to_the_nearest_that_is_well() {
        let map = map(&["west", "west", "east", "north"], 2);
        let mut peers = Peers::default();
        let mut choose = |changes: &[(u16, Health, u64)], tried: &[NodeId]| {
            for &(node, health, millis) in changes {
                peers.set(NodeId(node), Link { health, round_trip: Duration::from_millis(millis) });
            }
            map.nearest_replica(NodeId(0), ShardId(1), tried, |node| peers.link(node)).map(|node| node.0)
        };
        assert_eq!(choose(&[], &[]), None);
        assert_eq!(
            choose(&[(1, Health::Well, 90), (2, Health::Well, 150), (3, Health::Well, 80)], &[]),
            Some(1)
        );
        assert_eq!(choose(&[], &[NodeId(1)]), Some(3));
        assert_eq!(choose(&[(1, Health::Down, 0), (3, Health::Ailing, 80)], &[]), Some(2));
    }
}
