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

pub const STOPPING_REMEMBERED: Duration = Duration::from_secs(2);

struct Silence {
    since: Duration,
    pinged: Duration,
}

/// Times are uptimes.
#[derive(Default)]
pub struct Strangers {
    silences: BTreeMap<NodeId, Silence>,
    stopping_until: BTreeMap<NodeId, Duration>,
}

impl Strangers {
    pub fn await_answer(&mut self, node: NodeId, now: Duration) {
        self.silences.entry(node).or_insert(Silence { since: now, pinged: now });
    }

    pub fn hear_from(&mut self, node: NodeId) {
        self.silences.remove(&node);
    }

    pub fn note_stopping(&mut self, node: NodeId, now: Duration) {
        self.stopping_until.insert(node, now + STOPPING_REMEMBERED);
    }

    pub fn is_stopping(&self, node: NodeId, now: Duration) -> bool {
        self.stopping_until.get(&node).is_some_and(|until| now < *until)
    }

    pub fn is_silent(&self, node: NodeId, round_trip: Duration, now: Duration) -> bool {
        self.silences
            .get(&node)
            .is_some_and(|it| now > it.since + PATIENCE + round_trip * ROUND_TRIPS_TO_ANSWER)
    }

    /// Forgets those that are no longer `of_interest`, and names the rest if a ping is due.
    pub fn due_pings(&mut self, now: Duration, of_interest: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        self.silences.retain(|&node, _| of_interest(node));
        let due = self.silences.iter_mut().filter(|(_, silence)| now >= silence.pinged + PING_EVERY);
        due.map(|(&node, silence)| {
            silence.pinged = now;
            node
        })
        .collect()
    }
}
