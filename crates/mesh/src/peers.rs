//! What the mesh tells the rest of a node.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A member's number in the cluster map. Numbers are small, and never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u16);

/// Traffic of one urgency. Each lane has its own streams, so bulk never queues ahead of a claim.
///
/// A frame may be lost, delayed or overtaken, but is never damaged or delivered twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    Order,
    Live,
    Bulk,
}

impl Lane {
    pub const ALL: [Self; 3] = [Self::Order, Self::Live, Self::Bulk];
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Health {
    /// No route, in one direction or both.
    #[default]
    Down,
    /// In reach, but not to be waited for while a majority can be had without it: its disk is slow or
    /// full, it keeps pausing, or it is about to stop.
    Ailing,
    Well,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Link {
    pub health: Health,
    /// By the route in use.
    pub round_trip: Duration,
}

impl Link {
    /// A direct link with a longer round trip is gone around if possible, and otherwise counts as ailing.
    pub const SLOWEST_SOUND: Duration = Duration::from_secs(1);
}

/// How each node looks from this one, itself included.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Peers(Vec<Peer>);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Peer {
    link: Link,
    cost_of_leading: Duration,
    is_silent: bool,
    may_be_late: bool,
    is_surely_late: bool,
    /// Which process was at the other end of the latest connection.
    process: u64,
    /// A host may look so seldom that it finds the same process as last time.
    replacements: u32,
    backlog: Duration,
    lag: Duration,
}

impl Peers {
    pub fn link(&self, node: NodeId) -> Link {
        self.0.get(usize::from(node.0)).map_or_else(Link::default, |it| it.link)
    }

    /// How long the slowest claims take if this node leads, as it says itself. It is much more if the node keeps stalling.
    pub fn cost_of_leading(&self, node: NodeId) -> Duration {
        self.0.get(usize::from(node.0)).map_or(Duration::ZERO, |it| it.cost_of_leading)
    }

    /// Its heartbeats were punctual, and have just stopped. That is reason enough to replace a leader, and not yet to call it down.
    pub fn is_silent(&self, node: NodeId) -> bool {
        self.0.get(usize::from(node.0)).is_some_and(|it| it.is_silent)
    }

    /// Its direct link is down, but only just, or with heartbeats that still pass.
    pub fn may_be_late(&self, node: NodeId) -> bool {
        self.0.get(usize::from(node.0)).is_some_and(|it| it.may_be_late)
    }

    /// Its direct link is down, but heartbeats pass both ways, so that is no cut.
    pub fn is_surely_late(&self, node: NodeId) -> bool {
        self.0.get(usize::from(node.0)).is_some_and(|it| it.is_surely_late)
    }

    /// For how long the order lane's frames to or from it are waiting because the first link on the way is full.
    pub fn backlog(&self, node: NodeId) -> Duration {
        self.0.get(usize::from(node.0)).map_or(Duration::ZERO, |it| it.backlog)
    }

    /// The same for edits.
    pub fn lag(&self, node: NodeId) -> Duration {
        self.0.get(usize::from(node.0)).map_or(Duration::ZERO, |it| it.lag)
    }

    /// The nodes that are in reach now, and were not `before`.
    pub fn returned_since<'a>(&'a self, before: &'a Self) -> impl Iterator<Item = NodeId> + 'a {
        let nodes = (0..self.0.len()).map(|at| NodeId(at as u16));
        nodes.filter(|node| {
            self.link(*node).health != Health::Down && before.link(*node).health == Health::Down
        })
    }

    /// The nodes that another process speaks for than `before`. It may be an earlier one again, if two run as one node.
    pub fn replaced_since<'a>(&'a self, before: &'a Self) -> impl Iterator<Item = NodeId> + 'a {
        let pairs = self.0.iter().zip(&before.0).enumerate();
        pairs
            .filter(|(_, (now, then))| now.replacements != then.replacements)
            .map(|(at, _)| NodeId(at as u16))
    }

    pub fn set(&mut self, node: NodeId, link: Link) {
        self.entry(node).link = link;
    }

    /// Says whether that is a change.
    pub fn set_cost_of_leading(&mut self, node: NodeId, millis: u16) -> bool {
        let cost = Duration::from_millis(millis.into());
        std::mem::replace(&mut self.entry(node).cost_of_leading, cost) != cost
    }

    /// Says whether that is a change.
    pub(crate) fn set_silent(&mut self, node: NodeId, is_silent: bool) -> bool {
        std::mem::replace(&mut self.entry(node).is_silent, is_silent) != is_silent
    }

    /// Says whether that is a change.
    pub(crate) fn set_may_be_late(&mut self, node: NodeId, may_be_late: bool) -> bool {
        std::mem::replace(&mut self.entry(node).may_be_late, may_be_late) != may_be_late
    }

    /// Says whether that is a change.
    pub(crate) fn set_surely_late(&mut self, node: NodeId, is_late: bool) -> bool {
        std::mem::replace(&mut self.entry(node).is_surely_late, is_late) != is_late
    }

    /// Says whether that is a change.
    pub fn set_process(&mut self, node: NodeId, process: u64) -> bool {
        let peer = self.entry(node);
        let is_other = std::mem::replace(&mut peer.process, process) != process;
        peer.replacements = peer.replacements.wrapping_add(is_other.into());
        is_other
    }

    /// Says whether that is a change.
    pub fn set_backlog(&mut self, node: NodeId, backlog: Duration) -> bool {
        std::mem::replace(&mut self.entry(node).backlog, backlog) != backlog
    }

    /// Says whether that is a change.
    pub fn set_lag(&mut self, node: NodeId, lag: Duration) -> bool {
        std::mem::replace(&mut self.entry(node).lag, lag) != lag
    }

    fn entry(&mut self, node: NodeId) -> &mut Peer {
        let at = usize::from(node.0);
        if self.0.len() <= at {
            self.0.resize(at + 1, Default::default());
        }
        &mut self.0[at]
    }
}

/// One reading of the clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Clock {
    /// Since this process started. Never goes back.
    pub uptime: Duration,
    /// Unix microseconds by this machine's own clock, right or wrong. Unlike `uptime`, it goes on while the machine is suspended.
    pub system_micros: u64,
    /// Unix microseconds: this machine's own, unless the regions' median says that it is wrong.
    pub wall_micros: u64,
    /// Unix microseconds that the clocks of a majority of regions have passed, or 0 if too few are known.
    /// Only this may expire anything.
    pub passed_micros: u64,
    /// The same for the clocks of all regions.
    pub passed_everywhere_micros: u64,
    /// Unix microseconds that the clocks of a majority of regions have not passed, or 0 if too few are known.
    /// Two majorities share a region, so no node has expired anything by a later time.
    pub unpassed_micros: u64,
    /// The same, but the last votes of regions that are out of reach count too. So a fast minority raises it less often.
    pub latest_micros: u64,
}

#[test]
fn a_process_that_is_back_from_being_displaced_is_news() {
    let (node, mut peers) = (NodeId(1), Peers::default());
    peers.set_process(node, 7);
    let before = peers.clone();
    assert!(!peers.set_process(node, 7) && peers.replaced_since(&before).next().is_none());
    assert!(peers.set_process(node, 8) && peers.set_process(node, 7));
    assert_eq!(Vec::from_iter(peers.replaced_since(&before)), [node]);
}
