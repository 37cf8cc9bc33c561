//! When a silent node is given up.
//!
//! A node is replaced from within its region, so silence counts only while others of that region answer. If it
//! counted through an outage, the first node to return would be given the shards of all the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trellis_mesh::NodeId;

use crate::ClusterMap;

/// A longer gap between two probes may hide an outage.
const MAX_GAP: Duration = Duration::from_secs(10);

/// One node's record of the probes that it has made. Times are its uptimes.
pub struct Silences {
    replace_after: Duration,
    suspects: BTreeMap<NodeId, Suspect>,
}

#[derive(Clone, Copy)]
struct Suspect {
    /// How long it has been silent while its region was not.
    silent_for: Duration,
    probed_at: Duration,
}

impl Silences {
    pub fn new(replace_after: Duration) -> Self {
        Self { replace_after, suspects: BTreeMap::new() }
    }

    /// How long a neighbour is out of reach before a node reports it, and the probes begin.
    pub fn report_after(replace_after: Duration) -> Duration {
        replace_after / 10
    }

    /// Takes one probe of the `reported` nodes and of some others in their regions. Returns those to give up.
    pub fn probed(
        &mut self,
        map: &ClusterMap,
        now: Duration,
        reported: &BTreeSet<NodeId>,
        answering: &BTreeSet<NodeId>,
    ) -> Vec<NodeId> {
        self.suspects.retain(|node, it| !answering.contains(node) && now <= it.probed_at + MAX_GAP);
        let in_reach: BTreeSet<_> = answering.iter().map(|&node| map.seat_of(node)).collect();
        let mut overdue = Vec::new();
        for &node in reported.difference(answering) {
            let first = Suspect { silent_for: Self::report_after(self.replace_after), probed_at: now };
            let suspect = self.suspects.entry(node).or_insert(first);
            suspect.silent_for += now - std::mem::replace(&mut suspect.probed_at, now);
            if !in_reach.contains(&map.seat_of(node)) {
                suspect.silent_for = Duration::ZERO;
            } else if suspect.silent_for >= self.replace_after {
                overdue.push(node);
            }
        }
        overdue
    }
}
