//! Where a shard lives.
//!
//! A shard has one seat for each region, for good. Raft's voters are the seats, not the nodes, so its
//! configuration never changes: a shard moves when another node takes a seat over, by the very rules
//! that let a node come back with an empty disk.

use serde::{Deserialize, Serialize};
use trellis_mesh::NodeId;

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

    pub fn with(self, seat: Seat) -> Self {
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenant {
    pub node: NodeId,
    /// The map's epoch when `node` got the seat; 0 for a founder. A later tenant supersedes an earlier one.
    pub since: u64,
    /// Is copying the shard, to take the seat.
    pub successor: Option<NodeId>,
    /// Had the seat before, and may still have edits to hand over.
    pub predecessor: Option<NodeId>,
}

impl Tenant {
    pub fn founder(node: NodeId) -> Self {
        Self { node, since: 0, successor: None, predecessor: None }
    }
}
