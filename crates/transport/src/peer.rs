//! One other node: its line, its counters, and how dialling it has gone.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use trellis_mesh::NodeId;

use crate::connection::Connection;
use crate::line::Line;
use crate::namesakes::Namesakes;

/// A dial that has taken this long counts as failing.
const HANGING: Duration = Duration::from_millis(700);
/// Then someone should try again.
pub(crate) const FAILURE_REMEMBERED: Duration = Duration::from_secs(5);

/// What has passed over the direct link to one node, heartbeats and frames relayed for others included.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Traffic {
    pub node: NodeId,
    pub sent_bytes: u64,
    pub received_bytes: u64,
    /// As of the last acknowledgement.
    pub sent_packets: u64,
    pub lost_packets: u64,
    /// Packets go over TCP, because of a proxy or because UDP does not get through.
    pub is_tunnelled: bool,
    pub dropped_frames: u64,
    /// Passed on to it for others.
    pub relayed_frames: u64,
    pub connections: usize,
    /// The relays by which this node now reaches it, if it is a neighbour in reach.
    pub relays: Option<Vec<NodeId>>,
}

#[derive(Default)]
pub(crate) struct Counters {
    pub sent_bytes: AtomicU64,
    pub received_bytes: AtomicU64,
    pub sent_packets: AtomicU64,
    pub lost_packets: AtomicU64,
    /// Only these count against the link. A way round a full one would fill two others.
    pub lost_without_queue: AtomicU64,
    pub dropped_frames: AtomicU64,
    pub relayed_frames: AtomicU64,
    pub frames_since_sweep: AtomicU64,
}

pub(crate) struct Peer {
    pub node: NodeId,
    pub counters: Arc<Counters>,
    pub namesakes: Mutex<Namesakes>,
    pub line: Line,
    dials: Mutex<Dials>,
}

/// Since the last connection.
#[derive(Default)]
struct Dials {
    failing: Option<std::ops::Range<Instant>>,
    reported: bool,
}

impl Peer {
    pub fn new(node: NodeId) -> Self {
        let counters = Arc::<Counters>::default();
        let line = Line::new(counters.clone());
        Self { node, counters, namesakes: Mutex::default(), line, dials: Mutex::default() }
    }

    pub fn adopt(&self, new: &Arc<Connection>) {
        *self.dials.lock() = Dials::default();
        // A machine that lost power never closed the connections of its last life.
        self.line.abandon(|connection| connection.peer_life != new.peer_life);
        self.line.adopt(new);
    }

    pub fn dial_begins(&self) {
        let (mut dials, now) = (self.dials.lock(), Instant::now());
        let from =
            dials.failing.take().filter(|failing| now < failing.end).map_or(now + HANGING, |f| f.start);
        dials.failing = Some(from..now + FAILURE_REMEMBERED);
    }

    /// Says whether to tell the operator: only of a mismatch, and only once.
    pub fn dial_fails(&self, is_mismatch: bool) -> bool {
        let (mut dials, now) = (self.dials.lock(), Instant::now());
        dials.failing = Some(now..now + FAILURE_REMEMBERED);
        is_mismatch && !std::mem::replace(&mut dials.reported, true)
    }

    pub fn is_failing(&self) -> bool {
        self.dials.lock().failing.as_ref().is_some_and(|failing| failing.contains(&Instant::now()))
    }

    pub fn traffic(&self, relays: Option<Vec<NodeId>>) -> Traffic {
        Traffic {
            node: self.node,
            sent_bytes: self.counters.sent_bytes.load(Relaxed),
            received_bytes: self.counters.received_bytes.load(Relaxed),
            sent_packets: self.counters.sent_packets.load(Relaxed),
            lost_packets: self.counters.lost_packets.load(Relaxed),
            is_tunnelled: self.line.current().is_some_and(|current| current.is_tunnelled()),
            dropped_frames: self.counters.dropped_frames.load(Relaxed),
            relayed_frames: self.counters.relayed_frames.load(Relaxed),
            connections: self.line.connections(),
            relays,
        }
    }
}
