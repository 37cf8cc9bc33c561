//! The health of nodes that get requests from here but no heartbeats.
//!
//! In a large cluster most nodes are no neighbours. A connection to one that has lost power stays open for
//! seconds, so one that owes an answer is pinged, and is passed over while it does not answer that either.

use std::collections::BTreeMap;
use std::time::Duration;

use trellis_mesh::NodeId;

const PING_EVERY: Duration = Duration::from_millis(150);
const PATIENCE: Duration = Duration::from_millis(550);
/// A first call has to wait for a dial and its handshakes.
const ROUND_TRIPS_TO_ANSWER: u32 = 5;

struct Silence {
    since: Duration,
    pinged: Duration,
}

/// Times are uptimes.
#[derive(Default)]
pub struct Strangers(BTreeMap<NodeId, Silence>);

impl Strangers {
    pub fn await_answer(&mut self, node: NodeId, now: Duration) {
        self.0.entry(node).or_insert(Silence { since: now, pinged: now });
    }

    pub fn hear_from(&mut self, node: NodeId) {
        self.0.remove(&node);
    }

    pub fn is_silent(&self, node: NodeId, round_trip: Duration, now: Duration) -> bool {
        self.0.get(&node).is_some_and(|it| now > it.since + PATIENCE + round_trip * ROUND_TRIPS_TO_ANSWER)
    }

    /// Forgets those that are no longer `of_interest`, and names the rest if a ping is due.
    pub fn due_pings(&mut self, now: Duration, of_interest: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        self.0.retain(|&node, _| of_interest(node));
        let due = self.0.iter_mut().filter(|(_, silence)| now >= silence.pinged + PING_EVERY);
        due.map(|(&node, silence)| {
            silence.pinged = now;
            node
        })
        .collect()
    }
}
