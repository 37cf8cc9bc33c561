//! The one message of the mesh. It is about 70 bytes while all links work.
//!
//! Each heartbeat states everything that its receiver needs at once, so any may be lost.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::blockages::Blockage;
use crate::leading::RoundTrips;
use crate::route::MOST_RELAYS;
use crate::{NodeId, Quality, Region};

/// No heartbeat that a [`Mesh`](crate::Mesh) makes or accepts is longer.
pub const LONGEST_HEARTBEAT: usize = 16 << 10;
/// Bounds the requests for routes in one heartbeat, and so the offers in the answer.
pub(crate) const MOST_WANTED: usize = 256;
pub(crate) const MAX_BLOCKAGES: usize = 64;
pub(crate) const LONGEST_INTERVAL: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a heartbeat is malformed")]
pub struct Malformed;

/// Proof that a node was running. Only that node can advance it, so no echo among others can keep it alive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pulse {
    pub life: u64,
    pub beat: u64,
    /// The next beat follows within this time.
    pub interval_millis: u16,
}

impl Pulse {
    pub fn interval(self) -> Duration {
        Duration::from_millis(self.interval_millis.into()).min(LONGEST_INTERVAL)
    }

    pub fn follows(self, earlier: Self) -> bool {
        self.life != earlier.life || self.beat > earlier.beat
    }
}

/// The latest heartbeat that the sender has from the receiver.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Echo {
    pub life: u64,
    pub sent_micros: u64,
    /// How long ago it arrived.
    pub held_micros: u64,
    /// Whether that is still within the sender's timeout.
    pub hearing: bool,
    /// Whether heartbeats have been arriving without stumbles. Loss in one direction shows only at one end.
    pub steady: bool,
    /// As the sender alone has measured it.
    /// None for a sound link.
    pub quality: Option<Quality>,
}

/// The sender's own route to a node that the receiver wants.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub to: NodeId,
    pub relays: Vec<NodeId>,
    pub round_trip_micros: u32,
    pub cost_of_loss_millis: u16,
    pub steady: bool,
    pub is_blocked: bool,
    pub pulse: Pulse,
    pub ailing: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub pulse: Pulse,
    pub region: Region,
    /// The sender's uptime.
    pub sent_micros: u64,
    /// The sender's own clock, uncorrected, so that no correction feeds on another.
    pub system_micros: u64,
    pub ailing: bool,
    /// Empty in most heartbeats, which leaves the last ones standing.
    pub round_trips: RoundTrips,
    /// See [`Peers::cost_of_leading`](crate::Peers::cost_of_leading).
    pub cost_of_leading_millis: u16,
    /// The sender has its own reason to watch the receiver, and is not merely answering.
    pub invites: bool,
    /// The sender's own reports, and those of others that are meant for the receiver.
    pub blockages: Vec<Blockage>,
    pub echo: Option<Echo>,
    /// Nodes to which the sender's direct link is dead, doubtful or unsteady.
    pub wanted: Vec<NodeId>,
    pub offers: Vec<Offer>,
}

impl Heartbeat {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, Vec::with_capacity(64)).expect("plain data always encodes")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        if bytes.len() > LONGEST_HEARTBEAT {
            return Err(Malformed);
        }
        let heartbeat: Self = postcard::from_bytes(bytes).map_err(|_| Malformed)?;
        let within_bounds = heartbeat.wanted.len() <= MOST_WANTED
            && heartbeat.blockages.len() <= MAX_BLOCKAGES
            && heartbeat.offers.len() <= MOST_WANTED
            && heartbeat.offers.iter().all(|offer| offer.relays.len() < MOST_RELAYS);
        within_bounds.then_some(heartbeat).ok_or(Malformed)
    }
}

pub(crate) fn micros(duration: Duration) -> u64 {
    u64::try_from(duration.as_micros()).unwrap_or(u64::MAX)
}
