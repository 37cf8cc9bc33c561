//! Where edits were taken, and so which answers are bound to include them.

use crate::population::Region;

/// A small number for each node that has answered.
pub type Node = u16;

/// Older than the run: whichever node serves the region has it.
const ANY_NODE: Node = Node::MAX;
const NO_ONE_NODE: Node = Node::MAX - 1;

/// The replica that took an edit or gave an answer, or the replicas that took several edits.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Source {
    node: Node,
    /// As bits.
    regions: u8,
}

/// Whose earlier edits an answer is bound to include.
#[derive(Clone, Copy, Debug)]
pub enum Heard {
    /// A read has those of the replica that gave it.
    Replica(Source),
    /// An ordered operation has those of these regions, as bits.
    Regions(u8),
    /// Every node is back and all agree.
    Everything,
}

impl Source {
    /// Of no edits at all.
    pub const NONE: Self = Self { node: ANY_NODE, regions: 0 };
    /// The node that answered may have passed the call on, to any region.
    pub const UNKNOWN: Self = Self { node: NO_ONE_NODE, regions: u8::MAX };

    pub const fn replica(node: Node, region: Region) -> Self {
        Self { node, regions: 1 << region }
    }

    pub fn before_the_run(region: Region) -> Self {
        Self::replica(ANY_NODE, region)
    }

    pub fn and(self, other: Self) -> Self {
        let node = match (self.node, other.node) {
            (ANY_NODE, node) | (node, ANY_NODE) => node,
            (ours, theirs) if ours == theirs => ours,
            _ => NO_ONE_NODE,
        };
        Self { node, regions: self.regions | other.regions }
    }

    pub fn node_and_regions(self) -> (Node, u8) {
        (self.node, self.regions)
    }

    pub fn is_within(self, region: Region) -> bool {
        self.regions & !(1 << region) == 0
    }

    pub fn is_heard(self, heard: Heard) -> bool {
        match heard {
            _ if self == Self::NONE => true,
            Heard::Replica(replica) => {
                self.regions == replica.regions && self.and(replica).node != NO_ONE_NODE
            }
            Heard::Regions(regions) => self.regions & !regions == 0,
            Heard::Everything => true,
        }
    }
}
