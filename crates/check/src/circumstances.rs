//! What the setup and the faults of a run excuse, and what they rule out.

use crate::history::{Attempt, Fault, Setup, Text};

const OUTCOME_MEMORY_US: u64 = 3_600_000_000;
const EDIT_MEMORY_US: u64 = 60_000_000;
const NUMBER_MEMORY_US: u64 = 30 * 86_400_000_000;
const MAX_STANDING_EDITS: usize = 512;
/// By how much a node's sound clock may be ahead of the recorder's.
const CLOCK_ERROR_US: u64 = 2_000_000;

pub struct Circumstances {
    uncertainty_us: u64,
    pub zero_us: u64,
    pub node_clocks_skewed: bool,
    most_clocks_wrong_since_us: u64,
    no_replica_excused: bool,
    shards_move: bool,
    pub may_write_format_4: bool,
    pub decreases_take_only_seen: bool,
    pub outcome_memory_us: u64,
    pub edit_memory_us: u64,
    pub number_memory_us: u64,
    pub max_standing_edits: usize,
    disks: Vec<DiskFault>,
    /// Each edit of which no copy was left: its node, when it was made, and when the last copy went.
    destroyed: Vec<(Text, u64, u64)>,
    sides: Vec<Side>,
    /// Each node that was asked to stop, since when, and until when.
    stops: Vec<(Text, u64, u64)>,
    /// From when until when nothing was wrong.
    healthy: Vec<(u64, u64)>,
}

/// One side of a cut.
pub struct Side {
    pub regions: Vec<Text>,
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
    kind: Harm,
    /// From then on the node has every list again.
    refilled_us: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Harm {
    Lost,
    Away,
    Damaged,
}

impl DiskFault {
    /// A node on an older copy of its disk cannot tell, and goes on serving it. Any other knows what it lacks.
    fn is_rollback(&self) -> bool {
        self.kind != Harm::Damaged && self.since_us > 0
    }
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
        let disk = |fault: &Fault| {
            let (kind, node, &since_us, &at_us) = match fault {
                Fault::DiskLost { node, since_us, at_us } => (Harm::Lost, node, since_us, at_us),
                Fault::DiskAway { node, since_us, at_us } => (Harm::Away, node, since_us, at_us),
                Fault::DiskDamaged { node, since_us, at_us } => (Harm::Damaged, node, since_us, at_us),
                _ => return None,
            };
            let refills = faults.iter().filter_map(|later| match later {
                Fault::Refilled { node: its, at_us: done_us } if its == node && *done_us > at_us => {
                    Some(*done_us)
                }
                _ => None,
            });
            Some(DiskFault {
                node: node.clone(),
                since_us,
                at_us,
                kind,
                refilled_us: refills.min().unwrap_or(u64::MAX),
            })
        };
        let (mut sides, mut stops, mut healthy) = (Vec::new(), Vec::new(), Vec::new());
        let mut destroyed = Vec::new();
        for fault in faults {
            if let Fault::Cut { sides: [a, b], since_us, until_us } = fault {
                for (regions, others) in [(a.clone(), b.clone()), (b.clone(), a.clone())] {
                    sides.push(Side { regions, others, since_us: *since_us, until_us: *until_us });
                }
            } else if let Fault::Stopping { node, since_us, until_us } = fault {
                stops.push((node.clone(), *since_us, *until_us));
            } else if let Fault::Healthy { since_us, until_us } = fault {
                healthy.push((*since_us, *until_us));
            } else if let Fault::CopiesDestroyed { node, made_us, at_us } = fault {
                destroyed.push((node.clone(), *made_us, *at_us));
            }
        }
        Self {
            uncertainty_us: setup.clock_uncertainty_us,
            zero_us: setup.zero_us,
            node_clocks_skewed: setup.node_clocks_skewed,
            most_clocks_wrong_since_us: setup.most_clocks_wrong_since_us.unwrap_or(u64::MAX),
            no_replica_excused: setup.no_replica_excused,
            shards_move: setup.shards_move,
            may_write_format_4: setup.may_write_format_4,
            decreases_take_only_seen: setup.decreases_take_only_seen,
            outcome_memory_us: setup.outcome_memory_us.unwrap_or(OUTCOME_MEMORY_US),
            edit_memory_us: setup.edit_memory_us.unwrap_or(EDIT_MEMORY_US),
            number_memory_us: setup.number_memory_us.unwrap_or(NUMBER_MEMORY_US),
            max_standing_edits: setup.max_standing_edits.map_or(MAX_STANDING_EDITS, |max| max as usize),
            disks: faults.iter().filter_map(disk).collect(),
            destroyed,
            sides,
            stops,
            healthy,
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

    pub fn were_most_clocks_wrong_by(&self, us: u64) -> bool {
        !self.precedes(us, self.most_clocks_wrong_since_us)
    }

    /// An id is as old as the time in it says, or as its first sending if that is earlier. Counted from 1970.
    pub fn born_us(&self, attempt: &Attempt, first_sent_us: u64) -> u64 {
        let made = uuid::Uuid::try_parse(&attempt.id).ok().and_then(|id| id.get_timestamp());
        let made_us =
            made.map(|time| time.to_unix()).map(|(s, ns)| s.saturating_mul(1_000_000) + u64::from(ns / 1000));
        made_us.unwrap_or(u64::MAX).min(first_sent_us.saturating_add(self.zero_us))
    }

    /// Whether a node may think at `at_us` that such an id has outlived `memory_us`.
    pub fn is_aged(&self, born_us: u64, at_us: u64, memory_us: u64) -> bool {
        // The id was made by another clock than the node's. No leap of any clock excuses more than this.
        let allowance_us =
            if self.node_clocks_skewed { memory_us / 2 } else { CLOCK_ERROR_US.min(memory_us / 20) };
        self.latest(at_us).saturating_add(self.zero_us).saturating_sub(born_us) >= memory_us - allowance_us
    }

    /// Whether the attempt may have left a copy on a disk that nobody waited for, and that came back.
    pub fn was_given_up(&self, attempt: &Attempt) -> bool {
        self.disks_after(attempt).any(|disk| disk.kind == Harm::Away && !self.is_older_than(attempt, disk))
    }

    /// Whether the attempt may have left a copy on an old, empty or given-up disk.
    pub fn may_straggle(&self, attempt: &Attempt) -> bool {
        let is_late = |disk: &DiskFault| {
            attempt.answer.token().is_none() || !self.precedes(attempt.answered_us, disk.at_us)
        };
        let is_unsettled =
            |disk: &DiskFault| is_late(disk) && !self.precedes(disk.refilled_us, attempt.sent_us);
        self.was_given_up(attempt)
            || self.may_lack_list(attempt)
            || self.disks_behind(attempt).any(is_unsettled)
    }

    pub fn custody(&self, acknowledged: &Attempt) -> Custody {
        let mut custody = Custody { sure_until_us: u64::MAX, lost_for_good: false };
        for disk in self.disks_after(acknowledged) {
            let is_recent = !self.precedes(acknowledged.answered_us, disk.since_us);
            if is_recent || disk.kind == Harm::Damaged {
                custody.sure_until_us = custody.sure_until_us.min(disk.at_us);
            }
            custody.lost_for_good |= is_recent && disk.kind != Harm::Away;
        }
        custody.lost_for_good &= acknowledged.copies < 2 || self.may_have_harmed_two_disks(acknowledged);
        custody
    }

    /// An answer does not say where its second copy is, so any two nodes may be the ones.
    fn may_have_harmed_two_disks(&self, acknowledged: &Attempt) -> bool {
        let mut harmed = self.disks.iter().filter(|disk| {
            !self.precedes(disk.at_us, acknowledged.sent_us) && !self.is_older_than(acknowledged, disk)
        });
        harmed.next().is_some_and(|first| harmed.any(|disk| disk.node != first.node))
    }

    /// Whether all that the attempt may have written, however late, stayed where it was written.
    pub fn keeps_disk(&self, attempt: &Attempt) -> bool {
        self.disks_after(attempt).all(|disk| self.is_older_than(attempt, disk))
    }

    fn is_older_than(&self, attempt: &Attempt, disk: &DiskFault) -> bool {
        attempt.answer.token().is_some() && self.precedes(attempt.answered_us, disk.since_us)
    }

    /// Whether the disk that a read was answered from may since have been lost as a whole.
    pub fn may_lose_disk(&self, read: &Attempt) -> bool {
        self.disks_after(read)
            .any(|disk| disk.kind == Harm::Lost && !self.precedes(read.answered_us, disk.since_us))
    }

    /// Whether the disk that a read was answered from was damaged later, with no healthy time in between in which
    /// to pass on what it showed.
    pub fn may_rot_unshared(&self, read: &Attempt) -> bool {
        let had_time = |disk: &DiskFault| {
            self.precedes(read.answered_us, disk.since_us)
                || self.healthy.iter().any(|&(since_us, until_us)| {
                    self.precedes(read.answered_us, since_us) && until_us <= disk.at_us
                })
        };
        self.disks_after(read).any(|disk| disk.kind == Harm::Damaged && !had_time(disk))
    }

    /// Whether every copy of what the attempt wrote is known to have been destroyed after the read was answered.
    pub fn was_destroyed_after(&self, edit: &Attempt, read: &Attempt) -> bool {
        self.destroyed.iter().any(|(node, made_us, at_us)| {
            *node == edit.route.node
                && (edit.sent_us..=edit.answered_us).contains(made_us)
                && !self.precedes(*at_us, read.answered_us)
        })
    }

    /// Whether the node later went back to a copy of its disk from before this read.
    pub fn is_rolled_back(&self, read: &Attempt) -> bool {
        self.disks_after(read)
            .any(|disk| disk.is_rollback() && !self.precedes(read.answered_us, disk.since_us))
    }

    pub fn was_healthy_for(&self, attempt: &Attempt) -> bool {
        self.healthy.iter().any(|&(since_us, until_us)| {
            self.precedes(since_us, attempt.sent_us) && self.precedes(attempt.answered_us, until_us)
        })
    }

    pub fn had_failed_disk(&self, attempt: &Attempt) -> bool {
        self.disks_behind(attempt).any(|disk| !self.precedes(attempt.answered_us, disk.at_us))
    }

    pub fn any_disk_failed_by(&self, us: u64) -> bool {
        self.disks.iter().any(|disk| !self.precedes(us, disk.at_us))
    }

    /// Whether the node that served the attempt may have been refilling an empty disk, without the list so far.
    pub fn may_lack_list(&self, attempt: &Attempt) -> bool {
        let is_refilling = |disk: &DiskFault| {
            !disk.is_rollback()
                && !self.precedes(attempt.answered_us, disk.at_us)
                && !self.precedes(disk.refilled_us, attempt.sent_us)
        };
        let mut refills = self.disks_behind(attempt).filter(|disk| is_refilling(disk));
        match attempt.route.has_list {
            Some(has_list) => !has_list || refills.any(|disk| disk.kind == Harm::Damaged),
            None => (attempt.route.passed_on && self.shards_move) || refills.next().is_some(),
        }
    }

    pub fn may_lack_replica(&self, attempt: &Attempt) -> bool {
        let was_stopping = |(node, since_us, until_us): &(Text, u64, u64)| {
            *node == attempt.route.node
                && !self.precedes(attempt.answered_us, *since_us)
                && !self.precedes(*until_us, attempt.sent_us)
        };
        // A node on an empty disk is no replica until it has met its cluster.
        self.no_replica_excused
            || (attempt.route.has_list.is_none() && self.may_lack_list(attempt))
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

    fn disks_after(&self, attempt: &Attempt) -> impl Iterator<Item = &DiskFault> {
        self.disks_behind(attempt).filter(|disk| !self.precedes(disk.at_us, attempt.sent_us))
    }

    fn disks_behind(&self, attempt: &Attempt) -> impl Iterator<Item = &DiskFault> {
        self.disks.iter().filter(|disk| attempt.route.passed_on || disk.node == attempt.route.node)
    }
}
