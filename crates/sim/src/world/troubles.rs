//! What is wrong with the world right now. Troubles overlap freely, and each ends by itself.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use trellis_mesh::{Lane, NodeId};

use super::folders::Slip;

pub const MAX_NODES: usize = 32;

/// A set of one-way links: for each sender, a bit for each receiver.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Links([u32; MAX_NODES]);

impl Links {
    pub fn from_to(from: &[NodeId], to: &[NodeId]) -> Self {
        from.iter().flat_map(|a| to.iter().map(move |b| (*a, *b))).collect()
    }

    pub fn between(these: &[NodeId], those: &[NodeId]) -> Self {
        these.iter().flat_map(|a| those.iter().flat_map(move |b| [(*a, *b), (*b, *a)])).collect()
    }

    pub fn has(&self, from: NodeId, to: NodeId) -> bool {
        self.0[usize::from(from.0)] >> to.0 & 1 != 0
    }

    pub fn minus(self, other: Self) -> Self {
        Self(std::array::from_fn(|from| self.0[from] & !other.0[from]))
    }
}

impl FromIterator<(NodeId, NodeId)> for Links {
    fn from_iter<I: IntoIterator<Item = (NodeId, NodeId)>>(links: I) -> Self {
        let mut all = Self::default();
        links.into_iter().for_each(|(from, to)| all.0[usize::from(from.0)] |= u32::from(from != to) << to.0);
        all
    }
}

impl fmt::Debug for Links {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let digit = |node: usize| char::from_digit(node as u32, MAX_NODES as u32).unwrap_or('?');
        for (from, bits) in self.0.iter().enumerate().filter(|(_, bits)| **bits != 0) {
            let to: String =
                (0..MAX_NODES).filter(|to| bits >> to & 1 != 0).map(|to| digit(to).to_string()).collect();
            write!(f, "[{}>{to}]", digit(from))?;
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Trouble {
    Network(Links, Hazard),
    Node(NodeId, Ailment),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Hazard {
    Cut,
    /// Cut for this long, whole for as long, and so on.
    Flap(Duration),
    Loss(f64),
    /// Loss as the transport mends it: a frame comes a round trip later, and holds up its stream. A heartbeat is gone.
    LostPackets(f64),
    /// Some packets come again, at most so much later.
    Repeat(f64, Duration),
    /// Some packets are held up, and later ones pass them.
    Reorder(f64, Duration),
    /// Frames of one lane, or of all, meet this while heartbeats pass, so the mesh suspects nothing.
    /// Those that are hit are held up for at most so long, or else lost.
    Unseen(Option<Lane>, f64, Option<Duration>),
    /// Every packet is held up, in order.
    Lag(Duration),
    /// One lane, or each, carries only so many bytes a second. Heartbeats go ahead.
    Narrow(Option<Lane>, u64),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ailment {
    Down,
    Paused,
    /// Paused, with its monotonic clock standing still.
    Suspended,
    SlowLog(Duration),
    SlowStore(Duration),
    /// Scans of the store take their turns, each up to so long.
    SlowScans(Duration),
    StalledLog,
    /// Neither the log nor the store finishes anything.
    StalledDisk,
    /// No job that collects a large object ends.
    Overworked,
    FullDisk,
    /// The next sync of the log or write to the store fails, which ends this trouble and the process.
    FailingSync,
    WrongConfig(Slip),
    /// It runs on a copy of that node's folder, where no other node can reach it.
    Twin(NodeId),
    WrongClock {
        ahead_micros: i64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TroubleId {
    number: u64,
    pub began: Duration,
}

#[derive(Default)]
pub struct Troubles {
    begun: u64,
    active: BTreeMap<TroubleId, Trouble>,
}

impl Troubles {
    pub fn insert(&mut self, now: Duration, trouble: Trouble) -> TroubleId {
        self.begun += 1;
        let id = TroubleId { number: self.begun, began: now };
        self.active.insert(id, trouble);
        id
    }

    pub fn remove(&mut self, id: TroubleId) -> Option<Trouble> {
        self.active.remove(&id)
    }

    pub fn is_empty(&self) -> bool {
        self.active.is_empty()
    }

    pub fn all(&self) -> Vec<(TroubleId, Trouble)> {
        self.active.iter().map(|(id, trouble)| (*id, *trouble)).collect()
    }

    pub fn hazards(&self, from: NodeId, to: NodeId) -> impl Iterator<Item = Hazard> {
        self.active.values().filter_map(move |trouble| match trouble {
            Trouble::Network(links, hazard) if links.has(from, to) => Some(*hazard),
            _ => None,
        })
    }

    pub fn ailments(&self, node: NodeId) -> impl Iterator<Item = Ailment> {
        self.active.values().filter_map(move |trouble| match trouble {
            Trouble::Node(sufferer, ailment) if *sufferer == node => Some(*ailment),
            _ => None,
        })
    }

    pub fn is_paused(&self, node: NodeId) -> bool {
        self.ailments(node).any(|ailment| matches!(ailment, Ailment::Paused | Ailment::Suspended))
    }

    pub fn suffers(&self, node: NodeId, ailment: Ailment) -> bool {
        self.ailments(node).any(|suffered| suffered == ailment)
    }
}
