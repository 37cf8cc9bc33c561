//! Whom a node talks to. None of these sets grows with the cluster.

use std::collections::BTreeSet;

use smallvec::SmallVec;
use trellis_mesh::{Health, Link, NodeId};
use trellis_replica::ShardId;

use crate::ClusterMap;

const MOST_WATCHED_AT_HOME: usize = 16;
const SPARES_PER_NODE: usize = 2;
const BRANCHES: usize = 4;

impl ClusterMap {
    /// The nodes whose health `node` must know: those that have a part in any of its shards and, if they are
    /// few, the others of its region, to which it passes requests on.
    pub fn neighbours(&self, node: NodeId) -> BTreeSet<NodeId> {
        let mut neighbours = BTreeSet::from_iter(self.compatriots(node));
        if neighbours.len() > MOST_WATCHED_AT_HOME {
            neighbours.clear();
        }
        for shard in self.shard_ids() {
            let parties: SmallVec<[NodeId; 8]> = self.parties(shard).collect();
            if parties.contains(&node) {
                neighbours.extend(parties);
            }
        }
        neighbours.remove(&node);
        neighbours
    }

    /// The strangers that `node` tries as relays while a neighbour is out of reach: those that follow it, or one of
    /// its neighbours, in their region.
    ///
    /// All parties to a shard thus try the same nodes, as relaying needs. A fixed few would do that too, but the
    /// whole cluster would call on them whenever a region is away.
    pub fn spare_relays(&self, node: NodeId) -> BTreeSet<NodeId> {
        let mut known = self.neighbours(node);
        known.insert(node);
        let followers = |&it: &NodeId| {
            let later = self.compatriots(it).filter(move |other| *other > it);
            later.chain(self.compatriots(it)).take(SPARES_PER_NODE)
        };
        known.iter().flat_map(followers).filter(|spare| !known.contains(spare)).collect()
    }

    /// The members of the node's region, itself included, oldest first.
    pub fn compatriots(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        let home = self.member(node).map(|member| &member.region);
        self.members.iter().filter(move |(_, member)| Some(&member.region) == home).map(|(&node, _)| node)
    }

    /// The node's parent and children in a tree over its region, along which a new map spreads.
    ///
    /// Neighbours alone would not do: in a large cluster they fall into separate groups of five. Those groups
    /// tie the regions' trees together, so a dead branch cuts nobody off.
    pub fn kin(&self, node: NodeId) -> Vec<NodeId> {
        let present = |other: &NodeId| *other == node || !self.standing(*other).is_absent();
        let tree: Vec<NodeId> = self.compatriots(node).filter(present).collect();
        let Some(rank) = tree.iter().position(|other| *other == node) else {
            return tree.into_iter().take(1).collect();
        };
        let parent = rank.checked_sub(1).map(|before| before / BRANCHES);
        let children = rank * BRANCHES + 1..=rank * BRANCHES + BRANCHES;
        parent.into_iter().chain(children).filter_map(|rank| tree.get(rank).copied()).collect()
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
        let home = self.member(me).map(|member| &member.region);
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
}
