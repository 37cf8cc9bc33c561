//! Where a shard lives.
//!
//! A shard has one seat for each region, for good. Raft's voters are the seats, not the nodes, so its
//! configuration never changes: a shard moves when another node takes a seat over, by the very rules
//! that let a node come back with an empty disk.

use serde::{Deserialize, Serialize};

use trellis_mesh::NodeId;

use crate::FilesId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId(pub u32);

impl ShardId {
    /// Which of a node's hosts, one to a thread, owns this shard.
    pub fn host(self, hosts: usize) -> usize {
        self.0 as usize % hosts
    }
}

/// A region's number, from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u8")]
pub struct Seat(pub u8);

impl TryFrom<u8> for Seat {
    type Error = &'static str;

    fn try_from(number: u8) -> Result<Self, Self::Error> {
        if usize::from(number) < Self::MOST {
            Ok(Self(number))
        } else {
            Err("no cluster has so many regions")
        }
    }
}

impl Seat {
    pub const MOST: usize = 7;

    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

/// A set of seats.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seats(u8);

impl Seats {
    pub const NONE: Self = Self(0);

    pub fn first(count: usize) -> Self {
        Self((1 << count) - 1)
    }

    pub fn has(self, seat: Seat) -> bool {
        seat.index() < Seat::MOST && self.0 & (1 << seat.0) != 0
    }

    pub const fn with(self, seat: Seat) -> Self {
        Self(self.0 | (1 << seat.0))
    }

    pub fn without(self, seat: Seat) -> Self {
        Self(self.0 & !(1 << seat.0))
    }

    pub fn and(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    pub fn or(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn minus(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn covers(self, other: Self) -> bool {
        other.minus(self).is_empty()
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn iter(self) -> impl Iterator<Item = Seat> {
        (0..Seat::MOST as u8).map(Seat).filter(move |seat| self.has(*seat))
    }
}

impl FromIterator<Seat> for Seats {
    fn from_iter<I: IntoIterator<Item = Seat>>(seats: I) -> Self {
        seats.into_iter().fold(Self::NONE, Self::with)
    }
}

/// Who sits in one seat, according to the cluster map.
///
/// A move is two changes of the map: name a `successor`, and when that has its copy, make it the `node`.
/// Only one seat of a shard may change hands at a time: wait until the new node is settled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenant {
    pub node: NodeId,
    /// The map's epoch when `node` got the seat; 0 for a founder. A later tenant supersedes an earlier one.
    pub since: u64,
    /// Is copying the shard, to take the seat.
    pub successor: Option<NodeId>,
    /// Had the seat before, and may have acknowledged edits that nobody else has. Oldest first.
    /// Each stays here, however long it is away, until it has handed over or is declared destroyed.
    pub predecessors: Vec<NodeId>,
    /// How the seat last changed hands, until `node` has settled in it.
    pub succession: Option<Succession>,
}

/// Names the two ends of one move exactly, so that the seat's vote can pass from one to the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    /// The `since` of the tenant before.
    pub after: u64,
    /// The run of the successor's process that said it was ready. Being older than the move, it is the seat's first since.
    pub heir: RunId,
}

/// Tells one run of a node's process from all others, and says on which files it ran.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunId {
    pub number: u64,
    pub files: FilesId,
}

impl Tenant {
    pub fn founder(node: NodeId) -> Self {
        Self { node, since: 0, successor: None, predecessors: Vec::new(), succession: None }
    }

    /// Gives the seat to another node.
    pub fn pass_to(&mut self, node: NodeId, since: u64) {
        self.predecessors.push(self.node);
        self.predecessors.retain(|earlier| *earlier != node);
        (self.node, self.since, self.successor, self.succession) = (node, since, None, None);
    }
}
