//! What nodes say to each other about the map. Any of it may be lost, so all of it is repeated until it shows.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trellis_map::{Change, Progress, Standing};
use trellis_mesh::{Lane, NodeId};

use super::{current, lock, register};
use crate::frames;
use crate::node::Node;
use crate::worker::uptime;

/// Enough to dial the farthest region, with its handshakes.
const PROBE_PATIENCE: Duration = Duration::from_secs(2);
const PROBE_EVERY: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// The sender's map has this epoch.
    Epoch {
        epoch: u64,
        echo: Echo,
    },
    Fetch,
    Map(Bytes),
    /// For the stewards: how the sender's moves stand, and which neighbours have been silent for too long.
    Report {
        progress: Progress,
        silent: Vec<NodeId>,
    },
    /// For the stewards too.
    Wish(Change),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Echo {
    None,
    /// The asker's uptime.
    Request(Duration),
    Reply(Duration),
}

impl Message {
    pub fn send(&self, node: &Node, to: impl IntoIterator<Item = NodeId>) {
        let frame = Bytes::from(postcard::to_stdvec(self).expect("a message can be written to memory"));
        for to in to {
            if to == node.id {
                let _ = node.membership.mailbox.try_send((to, self.clone()));
            } else {
                node.transport.send(to, Lane::Live, frames::MEMBERSHIP, frame.clone());
            }
        }
    }

    pub fn send_to_stewards(&self, node: &Node) {
        let map = current(node);
        self.send(node, map.tenants(register::shard(&map)).iter().map(|tenant| tenant.node));
    }
}

/// Those of `nodes` that answer now. They need not be neighbours.
///
/// No other message counts, since a link that heals can deliver those of a node that has died meanwhile.
/// A node that is leaving must also have this node's map. One that cannot save maps answers, but never hands over.
pub async fn probe(node: &Node, nodes: BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    let (began, map, mut silent) = (uptime(), current(node), nodes.clone());
    let lags = |other: &NodeId| {
        map.standing(*other) == Standing::Leaving
            && lock(&node.membership.epochs_heard).get(other).is_none_or(|&epoch| epoch < map.epoch)
    };
    while !silent.is_empty() && uptime() < began + PROBE_PATIENCE {
        Message::Epoch { epoch: current(node).epoch, echo: Echo::Request(uptime()) }
            .send(node, silent.iter().copied());
        tokio::time::sleep(PROBE_EVERY).await;
        let answered_at = lock(&node.membership.answered_at);
        silent.retain(|other| answered_at.get(other).is_none_or(|&at| at < began) || lags(other));
    }
    &nodes - &silent
}

#[test]
fn messages_match_their_fixtures() {
    trellis_fixtures::hold_postcard!("membership-messages", Message);
}
