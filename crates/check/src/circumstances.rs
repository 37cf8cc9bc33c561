//! What the setup and the faults of a run excuse, and what they rule out.

use crate::history::{Attempt, Fault, Setup, Text};

const OUTCOME_MEMORY_US: u64 = 3_600_000_000;
const EDIT_MEMORY_US: u64 = 60_000_000;

pub struct Circumstances {
    uncertainty_us: u64,
    pub node_clocks_skewed: bool,
    no_replica_excused: bool,
    shards_move: bool,
    pub outcome_memory_us: u64,
    pub edit_memory_us: u64,
    disks: Vec<DiskFault>,
    sides: Vec<Side>,
    /// Each node that was asked to stop, since when, and until when.
    stops: Vec<(Text, u64, u64)>,
}

/// One side of a cut.
pub struct Side {
    regions: Vec<Text>,
    pub others: Vec<Text>,
    pub since_us: u64,
    pub until_us: u64,
}

impl Side {
    pub fn is_minority(&self) -> bool {
        self.regions.len() < self.others.len()
    }
}

struct DiskFault {
    node: Text,
    since_us: u64,
    at_us: u64,
    for_good: bool,
}

/// What became of the disk that an edit was acknowledged from.
#[derive(Clone, Copy)]
pub struct Custody {
    /// The replica surely held the edit for any answer given before this.
    pub sure_until_us: u64,
    pub lost_for_good: bool,
}

impl Circumstances {
    pub fn new(setup: &Setup, faults: &[Fault]) -> Self {
        let disks = faults.iter().filter_map(|fault| match fault {
            Fault::DiskLost { node, since_us, at_us } | Fault::DiskAway { node, since_us, at_us } => {
                let for_good = matches!(fault, Fault::DiskLost { .. });
                Some(DiskFault { node: node.clone(), since_us: *since_us, at_us: *at_us, for_good })
            }
            Fault::DiskDamaged { node, since_us, at_us } => {
                Some(DiskFault { node: node.clone(), since_us: *since_us, at_us: *at_us, for_good: true })
            }
            _ => None,
        });
        let (mut sides, mut stops) = (Vec::new(), Vec::new());
        for fault in faults {
            if let Fault::Cut { sides: [a, b], since_us, until_us } = fault {
                for (regions, others) in [(a.clone(), b.clone()), (b.clone(), a.clone())] {
                    sides.push(Side { regions, others, since_us: *since_us, until_us: *until_us });
                }
            } else if let Fault::Stopping { node, since_us, until_us } = fault {
                stops.push((node.clone(), *since_us, *until_us));
            }
        }
        Self {
            uncertainty_us: setup.clock_uncertainty_us,
            node_clocks_skewed: setup.node_clocks_skewed,
            no_replica_excused: setup.no_replica_excused,
            shards_move: setup.shards_move,
            outcome_memory_us: setup.outcome_memory_us.unwrap_or(OUTCOME_MEMORY_US),
            edit_memory_us: setup.edit_memory_us.unwrap_or(EDIT_MEMORY_US),
            disks: disks.collect(),
            sides,
            stops,
        }
    }

    /// The latest that another recorder's clock may have shown at that moment.
    pub fn latest(&self, us: u64) -> u64 {
        us.saturating_add(self.uncertainty_us)
    }

    /// Whether the one moment surely came before the other.
    pub fn precedes(&self, earlier_us: u64, later_us: u64) -> bool {
        self.latest(earlier_us) < later_us
    }

    pub fn custody(&self, acknowledged: &Attempt) -> Custody {
        let mut custody = Custody { sure_until_us: u64::MAX, lost_for_good: false };
        for disk in self.disks_behind(acknowledged) {
            if !self.precedes(acknowledged.answered_us, disk.since_us)
                && !self.precedes(disk.at_us, acknowledged.sent_us)
            {
                custody.sure_until_us = custody.sure_until_us.min(disk.at_us);
                custody.lost_for_good |= disk.for_good;
            }
        }
        custody
    }

    /// Whether the replica that answered may have been running on an old or empty disk.
    pub fn on_wrong_disk(&self, attempt: &Attempt) -> bool {
        self.disks_behind(attempt).any(|disk| !self.precedes(attempt.answered_us, disk.at_us))
    }

    pub fn any_disk_failed_by(&self, us: u64) -> bool {
        self.disks.iter().any(|disk| !self.precedes(us, disk.at_us))
    }

    /// Whether the node that served the attempt may have been refilling an empty disk, without the list so far.
    pub fn may_lack_list(&self, attempt: &Attempt) -> bool {
        let by_faults = || (attempt.route.passed_on && self.shards_move) || self.on_wrong_disk(attempt);
        attempt.route.has_list.map_or_else(by_faults, |has_list| !has_list)
    }

    pub fn may_lack_replica(&self, attempt: &Attempt) -> bool {
        let was_stopping = |(node, since_us, until_us): &(Text, u64, u64)| {
            *node == attempt.route.node
                && !self.precedes(attempt.answered_us, *since_us)
                && !self.precedes(*until_us, attempt.sent_us)
        };
        self.no_replica_excused
            || self.may_lack_list(attempt)
            || attempt.route.passed_on
            || self.stops.iter().any(was_stopping)
    }

    /// The sides of cuts that the attempt was sent into.
    pub fn sides_of(&self, attempt: &Attempt) -> impl Iterator<Item = &Side> {
        self.sides.iter().filter(|side| self.is_sent_into(attempt, side))
    }

    pub fn is_sent_into(&self, attempt: &Attempt, side: &Side) -> bool {
        self.precedes(side.since_us, attempt.sent_us)
            && attempt.sent_us < side.until_us
            && side.regions.contains(&attempt.route.region)
    }

    fn disks_behind(&self, attempt: &Attempt) -> impl Iterator<Item = &DiskFault> {
        self.disks.iter().filter(|disk| attempt.route.passed_on || disk.node == attempt.route.node)
    }
}
