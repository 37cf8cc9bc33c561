//! How a cluster's history begins.
//!
//! Two histories that took each other for one would give an item two winners. So each has a random id, and only one
//! node ever draws it: the first of the configured founders, once every founder has said that it has no history yet.
//! That node's saving the first map is the whole commit. The others take the map from whoever has it.

use std::fmt;

use serde::{Deserialize, Serialize};
use trellis_format::{ClusterFormat, Format, Formats};

use crate::introduction::{Introduction, Role};
use crate::{ClusterMap, Member};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterId(pub u128);

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

impl std::str::FromStr for ClusterId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u128::from_str_radix(text, 16).map(Self)
    }
}

/// Drawn when a node first takes a data folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupId {
    /// What it is a backup of.
    pub cluster: ClusterId,
    /// Of all that is in it.
    pub digest: u128,
    pub format: Format,
}

/// What decides which founder has which shard, so all must agree on it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    pub shards: u32,
    /// Their names and regions, in the order of their numbers.
    pub founders: Vec<(String, String)>,
}

impl Shape {
    pub fn of(founders: &[Member], shards: u32) -> Self {
        Self { shards, founders: founders.iter().map(|it| (it.name.clone(), it.region.clone())).collect() }
    }

    pub fn digest(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(self).expect("a shape can be written to memory"))
    }
}

/// The part of a map that never changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charter {
    pub id: ClusterId,
    pub shape: Shape,
    /// The founders' folders, in the same order.
    pub disks: Vec<DiskId>,
    /// What it was restored from.
    pub backup: Option<BackupId>,
}

/// Why a cluster cannot be founded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    #[error(
        "{name} is already part of cluster {id}, which the others enter by themselves; see `trellis status`. \
         To begin anew instead, stop every node, and give each an empty or a restored data folder"
    )]
    Founded { name: String, id: ClusterId },
    #[error(
        "{survivor} still runs, and is of a cluster that {name} was part of. To begin anew, stop {survivor} and \
         that cluster's other nodes; to go on with that cluster, start the founders with `join` and `region`"
    )]
    Survivor { name: String, survivor: String },
    #[error("{name} does not answer at {address} ({reason}); every member must be running")]
    Silent { name: String, address: String, reason: String },
    #[error("{found} answers at {address}, not {name}; give each node its own `name`")]
    OtherNode { name: String, address: String, found: String },
    #[error(
        "{0} has other `members` or `shards` than this node; give all the same ones, in the same order, and no `join`"
    )]
    OtherShape(String),
    #[error(
        "{0} and {1} were restored from different backups; stop one, empty its folder, and restore again"
    )]
    OtherBackups(String, String),
    #[error(
        "{lacking} shards of the backup are on no restored node; stop {name}, restore it too, and start it"
    )]
    PartlyRestored { lacking: usize, name: String },
    #[error(
        "the cluster would have format {format}, and the build of {name} supports only {formats}; give all one build"
    )]
    OtherFormat { format: Format, name: String, formats: Formats },
}

impl ClusterMap {
    /// The first map of the cluster `id`, given what each of the `founders` answered, or why it did not.
    pub fn found_by_survey(
        id: ClusterId,
        founders: &[Member],
        shards: u32,
        survey: &[Result<Introduction, String>],
    ) -> Result<Self, Obstacle> {
        assert_eq!(founders.len(), survey.len(), "every founder is asked");
        // This goes first, since no advice to start more nodes should be followed then.
        for Introduction { member, role, .. } in survey.iter().flatten() {
            if let Role::Member { cluster: id, .. } | Role::Aside { cluster: id } = *role {
                return Err(Obstacle::Founded { name: member.name.clone(), id });
            }
        }
        let mut map = Self::found(founders, shards);
        let mut restored: Vec<(&str, BackupId)> = Vec::new();
        for (founder, answer) in founders.iter().zip(survey) {
            let (name, address) = (founder.name.clone(), founder.peer.clone());
            let answer = match answer {
                Err(reason) => return Err(Obstacle::Silent { name, address, reason: reason.clone() }),
                Ok(other) if other.member.name != name => {
                    return Err(Obstacle::OtherNode { name, address, found: other.member.name.clone() });
                }
                Ok(answer) => answer,
            };
            match answer.role {
                Role::Founder { shape, backup } if shape == map.charter.shape.digest() => {
                    restored.extend(backup.map(|backup| (&*founder.name, backup)));
                }
                _ => return Err(Obstacle::OtherShape(name)),
            }
            map.charter.disks.push(answer.disk);
        }
        (map.charter.id, map.charter.backup) = (id, map.common_backup(&restored)?);
        map.format = ClusterFormat::settled(first_format(map.charter.backup, survey)?);
        // A restore is meant to replace a cluster. `init` would hide that some of it is left.
        let survivor = |it: &Introduction| {
            Some(Obstacle::Survivor { name: it.member.name.clone(), survivor: it.survivor.clone()? })
        };
        survey.iter().flatten().find_map(survivor).filter(|_| restored.is_empty()).map_or(Ok(map), Err)
    }

    /// A shard that no founder has restored would look empty, where its lists are only missing.
    fn common_backup(&self, restored: &[(&str, BackupId)]) -> Result<Option<BackupId>, Obstacle> {
        let Some(&(first, backup)) = restored.first() else { return Ok(None) };
        if let Some((other, _)) = restored.iter().find(|(_, other)| *other != backup) {
            return Err(Obstacle::OtherBackups(first.into(), (*other).into()));
        }
        let nodes: Vec<_> = restored.iter().filter_map(|(name, _)| self.node_named(name)).collect();
        let lacking: Vec<_> =
            self.shard_ids().filter(|&shard| !self.parties(shard).any(|it| nodes.contains(&it))).collect();
        let Some(&shard) = lacking.first() else { return Ok(Some(backup)) };
        let seat = self.seat_of(nodes[0]).expect("a founder has a region");
        let name = self.members[&self.tenants(shard)[seat.index()].node].name.clone();
        Err(Obstacle::PartlyRestored { lacking: lacking.len(), name })
    }
}

/// The newest that all founders support, so that a restored cluster lacks no fix of its build. A backup needs no
/// conversion for that, just as a folder needs none when an upgrade is finalised.
fn first_format(
    backup: Option<BackupId>,
    survey: &[Result<Introduction, String>],
) -> Result<Format, Obstacle> {
    let newest = survey.iter().flatten().map(|it| it.formats.newest).min();
    let format = backup.map(|it| it.format).max(newest).expect("a cluster has a founder");
    match survey.iter().flatten().find(|it| it.formats.check(format).is_err()) {
        Some(it) => Err(Obstacle::OtherFormat { format, name: it.member.name.clone(), formats: it.formats }),
        None => Ok(format),
    }
}
