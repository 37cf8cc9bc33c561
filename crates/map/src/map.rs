//! The map itself. One that has been published never changes; a later epoch replaces it whole.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use trellis_format::{ClusterFormat, FORMAT_6, Formats};
use trellis_mesh::NodeId;
use trellis_replica::{Seat, Seats, ShardId, Tenant};

use crate::{Charter, Member, Shape, Standing};

/// Far more than 65,536 shards on as many nodes would take.
const MOST_BYTES: u64 = 64 << 20;
const COMPRESSION_LEVEL: i32 = 3;

/// A later format may only add fields at the end, since an old build must read `format` to learn that it has to stop.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    pub charter: Charter,
    pub epoch: u64,
    pub format: ClusterFormat,
    /// In the order of the seats.
    pub regions: Vec<String>,
    pub members: BTreeMap<NodeId, Member>,
    /// Nodes whose disks are known to be gone for good.
    pub destroyed: Vec<NodeId>,
    /// Names the last time that an operator gave up what a majority had lost, by a number above the epoch at that time, or is 0.
    /// Terms and turns have since been used again, so no copy from before may return of a shard that was given up.
    pub last_loss: u64,
    /// For each shard, one tenant for each region.
    pub shards: Vec<Vec<Tenant>>,

    /// Of the members that are not active.
    pub(crate) standings: BTreeMap<NodeId, Standing>,
    /// The latest to be removed, oldest first.
    pub(crate) former: Vec<(NodeId, Member)>,
    /// The names of those that were removed before them, since no removed name may come back unasked.
    pub(crate) long_removed: BTreeSet<String>,
    /// The latest peer addresses that members' names have left, oldest first.
    pub(crate) vacated: Vec<(String, String)>,
    /// Nodes whose names have gone to other machines. Their configs still say those names.
    pub(crate) superseded: Vec<NodeId>,
    /// Edits carry their node's number, so none is given out twice.
    pub(crate) next_id: u16,
    /// For each region and shard, the node that ought to have the seat.
    pub(crate) wanted: Vec<Vec<NodeId>>,
    /// For each shard, the last loss that gave it up. While this is empty, `last_loss` stands for every shard.
    pub(crate) given_up: Vec<u64>,
    /// Names that regions have had. They follow the other fields from format 6 on, but only if there are any.
    /// So a later format must write even an empty table before a field of its own.
    #[serde(skip)]
    pub(crate) old_region_names: BTreeMap<String, Seat>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the cluster map cannot be read; do all nodes run compatible builds?")]
pub struct MalformedMap;

impl ClusterMap {
    /// The first map, but for its id: see [`Self::found_by_survey`]. The nodes of a region take consecutive ranges of shards, so that each shares its shards
    /// with only one or two nodes of every other region.
    pub fn found(founders: &[Member], shards: u32) -> Self {
        let members: BTreeMap<_, _> = (0..u16::MAX).map(NodeId).zip(founders.iter().cloned()).collect();
        let mut regions: Vec<(String, Vec<NodeId>)> = Vec::new();
        for (&node, member) in &members {
            match regions.iter_mut().find(|(region, _)| *region == member.region) {
                Some((_, nodes)) => nodes.push(node),
                None => regions.push((member.region.clone(), vec![node])),
            }
        }
        let shards = shards as usize;
        let ranges =
            |nodes: &[NodeId]| (0..shards).map(|shard| nodes[shard * nodes.len() / shards]).collect();
        let wanted: Vec<Vec<NodeId>> = regions.iter().map(|(_, nodes)| ranges(nodes)).collect();
        let tenants = |shard: usize| wanted.iter().map(|region| Tenant::founder(region[shard])).collect();
        Self {
            charter: Charter { shape: Shape::of(founders, shards as u32), ..Charter::default() },
            epoch: 0,
            format: ClusterFormat::settled(Formats::SUPPORTED.newest),
            shards: (0..shards).map(tenants).collect(),
            regions: regions.into_iter().map(|(region, _)| region).collect(),
            next_id: members.len() as u16,
            members,
            destroyed: Vec::new(),
            last_loss: 0,
            standings: BTreeMap::new(),
            former: Vec::new(),
            long_removed: BTreeSet::new(),
            vacated: Vec::new(),
            superseded: Vec::new(),
            wanted,
            given_up: Vec::new(),
            old_region_names: BTreeMap::new(),
        }
    }

    /// A copy to make changes to.
    pub fn draft(&self) -> Self {
        Self { epoch: self.epoch + 1, ..self.clone() }
    }

    pub fn encode(&self) -> Vec<u8> {
        let plain = match self.old_region_names.is_empty() {
            true => postcard::to_stdvec(self),
            false => postcard::to_stdvec(&(self, &self.old_region_names)),
        };
        let plain = plain.expect("a map can be written to memory");
        zstd::encode_all(&*plain, COMPRESSION_LEVEL).expect("so can it be compressed")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, MalformedMap> {
        use std::io::Read;
        let mut plain = Vec::new();
        let decoder = zstd::Decoder::with_buffer(bytes).map_err(|_| MalformedMap)?;
        decoder.take(MOST_BYTES).read_to_end(&mut plain).map_err(|_| MalformedMap)?;
        let (mut map, rest): (Self, _) = postcard::take_from_bytes(&plain).map_err(|_| MalformedMap)?;
        if map.format.written >= FORMAT_6 && !rest.is_empty() {
            map.old_region_names = postcard::from_bytes(rest).map_err(|_| MalformedMap)?;
        }
        Some(map).filter(Self::is_consistent).ok_or(MalformedMap)
    }

    fn is_consistent(&self) -> bool {
        let (seats, shards) = (self.regions.len(), self.shards.len());
        (1..=Seat::MOST).contains(&seats)
            && shards > 0
            && self.shards.iter().all(|tenants| tenants.len() == seats)
            && self.seats().all(|seat| !self.active(seat).is_empty())
            && [0, shards].contains(&self.given_up.len())
            && self.wanted.len() == seats
            && self.wanted.iter().all(|region| region.len() == shards)
            && self.members.values().all(|member| self.regions.contains(&member.region))
            && self.old_region_names.values().all(|seat| seat.index() < seats)
    }

    /// Whether a node that goes by `old` should go by this instead.
    pub fn succeeds(&self, old: &Self) -> bool {
        self.epoch > old.epoch
            && (&self.charter, self.regions.len(), self.shards.len())
                == (&old.charter, old.regions.len(), old.shards.len())
    }

    /// A member, or one that was removed lately.
    pub fn member(&self, node: NodeId) -> Option<&Member> {
        let former = || self.former.iter().find(|(id, _)| *id == node).map(|(_, member)| member);
        self.members.get(&node).or_else(former)
    }

    /// Where to dial each node, including those that were removed lately and may return with edits.
    pub fn peer_addresses(&self) -> impl Iterator<Item = (NodeId, String)> {
        let former = self.former.iter().map(|(node, member)| (node, member));
        self.members.iter().chain(former).map(|(&node, member)| (node, member.peer.clone()))
    }

    pub fn standing(&self, node: NodeId) -> Standing {
        let usual = if self.members.contains_key(&node) { Standing::Active } else { Standing::Removed };
        self.standings.get(&node).copied().unwrap_or(usual)
    }

    /// The nodes that are no members any more, and that no shard awaits: whatever edits they had are handed over. In order.
    pub fn departed(&self) -> Vec<NodeId> {
        let awaited = self.awaited();
        let nodes = (0..self.next_id).map(NodeId);
        nodes.filter(|node| !self.members.contains_key(node) && !awaited.contains_key(node)).collect()
    }

    /// Such a node only hands over its edits, and is never a member again.
    pub fn is_superseded(&self, node: NodeId) -> bool {
        self.superseded.contains(&node)
    }

    /// The seat of the node's region.
    pub fn seat_of(&self, node: NodeId) -> Option<Seat> {
        self.seat_named(&self.member(node)?.region)
    }

    pub fn node_named(&self, name: &str) -> Option<NodeId> {
        self.members.iter().find(|(_, member)| member.name == name).map(|(&node, _)| node)
    }

    /// The member of this name, or else the last to have had it.
    pub fn node_once_named(&self, name: &str) -> Option<NodeId> {
        let former = || self.former.iter().rfind(|(_, member)| member.name == name).map(|(node, _)| *node);
        self.node_named(name).or_else(former)
    }

    /// Whether this name has moved away from this address.
    pub(crate) fn has_left(&self, member: &Member) -> bool {
        self.vacated.iter().any(|(name, peer)| (name, peer) == (&member.name, &member.peer))
    }

    pub fn has_ever_had_name(&self, name: &str) -> bool {
        self.node_once_named(name).is_some() || self.long_removed.contains(name)
    }

    /// The number that an empty disk takes with no change of the map: that of the node which had its name at its
    /// address, and whose disk it therefore replaces. A removed node's number stays in its region.
    pub fn number_at_address(&self, member: &Member) -> Option<NodeId> {
        let is_vacant = |node: &NodeId| {
            self.member(*node).is_some_and(|it| {
                it.peer == member.peer
                    && (it.region == self.present_name(&member.region) || self.members.contains_key(node))
            })
        };
        self.node_once_named(&member.name).filter(is_vacant).filter(|node| !self.destroyed.contains(node))
    }

    /// The active members of a region, oldest first.
    pub fn active(&self, seat: Seat) -> Vec<NodeId> {
        let region = &self.regions[seat.index()];
        let members = self.members.iter().filter(|(_, member)| member.region == *region);
        members.map(|(&node, _)| node).filter(|node| !self.standings.contains_key(node)).collect()
    }

    pub fn seats(&self) -> impl Iterator<Item = Seat> + use<> {
        Seats::first(self.regions.len()).iter()
    }

    pub fn shard_ids(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.shards.len() as u32).map(ShardId)
    }

    pub fn tenants(&self, shard: ShardId) -> &[Tenant] {
        &self.shards[shard.0 as usize]
    }

    /// Everyone with a part in the shard: its tenants, and their successors and predecessors.
    pub fn parties(&self, shard: ShardId) -> impl Iterator<Item = NodeId> {
        self.tenants(shard).iter().flat_map(|seat| {
            [seat.node].into_iter().chain(seat.successor).chain(seat.predecessors.iter().copied())
        })
    }

    pub fn is_seated(&self, node: NodeId, shard: ShardId) -> bool {
        self.tenants(shard).iter().any(|tenant| tenant.node == node)
    }

    pub fn region_names(&self, seats: Seats) -> impl Iterator<Item = &str> {
        seats.iter().filter_map(|seat| self.regions.get(seat.index()).map(String::as_str))
    }
}
