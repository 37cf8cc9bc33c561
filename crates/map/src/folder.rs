//! What a data folder says of itself, whether a node may start on it, and how one without a history gets a number.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use trellis_format::{Formats, Unsupported};
use trellis_mesh::NodeId;

use crate::{
    BackupId, Change, ClusterId, ClusterMap, DiskId, Introduction, MalformedMap, Member, Refusal, Role, Shape,
};

/// What an operator has told a node, as far as it bears on which cluster the node belongs to.
#[derive(Clone, Debug)]
pub struct Intent {
    pub me: Member,
    /// Just `me`, if the config names none.
    pub members: Vec<Member>,
    pub shards: u32,
    pub way: Way,
}

/// How a folder with no history gets one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    /// It has no `members`, `join` or `region`, and founds a cluster of one unasked.
    Alone,
    /// It waits for `init`, or meets its cluster among the `members`.
    Founder,
    Joiner,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Folder {
    pub disk: DiskId,
    pub history: History,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum History {
    Blank,
    /// It holds one founder's shards of a backup, laid out for this shape.
    Restored {
        backup: BackupId,
        shape: Shape,
    },
    Member(Box<Place>),
}

/// A folder's place in a cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Place {
    pub node: NodeId,
    /// The cluster began with this very folder, and its shards have yet to be founded.
    pub is_founding: bool,
    pub map: ClusterMap,
}

impl Place {
    /// Only such disks may begin a shard with nothing in it.
    pub fn may_found(&self) -> bool {
        self.is_founding && self.map.charter.backup.is_none()
    }

    /// Only such disks may begin a shard from a single restored copy.
    pub fn may_restore(&self) -> bool {
        self.is_founding && self.map.charter.backup.is_some()
    }
}

/// A folder's bytes. The map is encoded on its own, so that a node can save one as it received it.
#[derive(Serialize, Deserialize)]
enum Stored<'a> {
    Blank,
    Restored(BackupId, Shape),
    Member(NodeId, bool, &'a [u8]),
}

/// Why a node will not start on a folder. Each reads on from "the data folder PATH".
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unfit {
    #[error("is of a cluster with {found} shards, not {wanted}; set `shards` to {found}")]
    OtherShards { found: u32, wanted: u32 },
    #[error(
        "is of a cluster in {found}, not {wanted}, and a config cannot change regions; put `members` back as it was, \
         or give this node an empty folder"
    )]
    OtherRegions { found: String, wanted: String },
    #[error(
        "is of a node in {found}, not {wanted}; put its region back, and check that it has its config file"
    )]
    OtherRegion { found: String, wanted: String },
    #[error(
        "is of a cluster of one node, whose lists cannot be merged into another; to join, give this node an empty folder"
    )]
    Alone,
    #[error("is of a cluster of several nodes; start this node with its config file")]
    NotAlone,
    #[error(
        "was restored for other `members`, or another order of them; put those back, or empty it and restore again"
    )]
    RestoredForOthers,
    #[error("was restored, and can only found a cluster; drop `join`, or give this node an empty folder")]
    RestoredJoiner,
    #[error(
        "was restored, but the other members already form cluster {0} without it. To restore, stop every node, \
         move every folder aside, and restore again before any starts; to stay in that cluster, empty this folder"
    )]
    RestoredTooLate(ClusterId),
    #[error(
        "is of cluster {found}, but the nodes at the addresses in `members` or `join` are of cluster {theirs}; \
         give this node its own folder or an empty one, or else correct those addresses"
    )]
    OtherCluster { found: ClusterId, theirs: ClusterId },
    #[error(
        "is of cluster {found}, but cluster {theirs} now runs at the addresses of its members, as after a restore; \
         move this folder aside, and to join that cluster, give this node an empty one. \
         `trellis import` brings in the edits that only this folder has"
    )]
    Displaced { found: ClusterId, theirs: ClusterId },
    #[error(
        "is empty, and the cluster has no member {0}; a new node takes `join` and `region`, not a line in `members`"
    )]
    NoMember(String),
    #[error(
        "is from before `trellis accept-loss` gave up what most regions had lost, and would clash with all that was \
         decided since; move it aside, and give this node an empty folder. If `trellis status` awaits it, declare it destroyed. \
         Then `trellis import` brings in the edits that only this folder has"
    )]
    GivenUp,
    #[error("cannot enter the cluster: {0}")]
    Refused(#[from] Refusal),
}

/// What a folder without a history does about a cluster that it has met.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Entry {
    Take(Box<Place>),
    /// The map must change first.
    Ask(Change),
}

impl Folder {
    pub fn encode(&self) -> Vec<u8> {
        match &self.history {
            History::Blank => store(self.disk, &Stored::Blank),
            History::Restored { backup, shape } => {
                store(self.disk, &Stored::Restored(*backup, shape.clone()))
            }
            History::Member(it) => Self::encode_member(self.disk, it.node, it.is_founding, &it.map.encode()),
        }
    }

    pub fn encode_member(disk: DiskId, node: NodeId, is_founding: bool, encoded_map: &[u8]) -> Vec<u8> {
        store(disk, &Stored::Member(node, is_founding, encoded_map))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, MalformedMap> {
        let (disk, stored) = postcard::from_bytes(bytes).map_err(|_| MalformedMap)?;
        let history = match stored {
            Stored::Blank => History::Blank,
            Stored::Restored(backup, shape) => History::Restored { backup, shape },
            Stored::Member(node, is_founding, map) => {
                History::Member(Box::new(Place { node, is_founding, map: ClusterMap::decode(map)? }))
            }
        };
        Ok(Self { disk, history })
    }

    /// Whether a build may open the log and the store.
    pub fn admits(&self, build: Formats) -> Result<(), Unsupported> {
        match &self.history {
            History::Blank => Ok(()),
            History::Restored { backup, .. } => build.check(backup.format),
            History::Member(place) => place.map.format.admits(build),
        }
    }

    pub fn role(&self, intent: &Intent) -> Role {
        let shape = || Shape::of(&intent.members, intent.shards).digest();
        match &self.history {
            History::Blank if intent.way == Way::Joiner => Role::Newcomer,
            History::Blank => Role::Founder { shape: shape(), backup: None },
            History::Restored { backup, .. } => Role::Founder { shape: shape(), backup: Some(*backup) },
            History::Member(place) => place.map.role_of(place.node),
        }
    }

    /// Whether the config suits the folder, before anyone else is asked.
    pub fn check(&self, intent: &Intent) -> Result<(), Unfit> {
        match &self.history {
            History::Blank => Ok(()),
            History::Restored { .. } if intent.way == Way::Joiner => Err(Unfit::RestoredJoiner),
            History::Restored { shape, .. } if shape.shards != intent.shards => {
                Err(Unfit::OtherShards { found: shape.shards, wanted: intent.shards })
            }
            History::Restored { shape, .. } if *shape != Shape::of(&intent.members, intent.shards) => {
                Err(Unfit::RestoredForOthers)
            }
            History::Restored { .. } => Ok(()),
            History::Member(place) => {
                check_cluster(&place.map, intent)?;
                check_region(&place.map, place.node, intent)
            }
        }
    }

    /// For a folder with no history. Its number comes from the cluster's map, never from the order of a config.
    pub fn enter(&self, intent: &Intent, map: &ClusterMap) -> Result<Entry, Unfit> {
        if intent.way == Way::Founder {
            check_cluster(map, intent)?;
        }
        let take = |node, is_founding| {
            check_region(map, node, intent)?;
            Ok(Entry::Take(Box::new(Place { node, is_founding, map: map.clone() })))
        };
        let charter = &map.charter;
        let founder = (charter.shape.founders.iter().zip(&charter.disks))
            .position(|((name, _), disk)| (name, *disk) == (&intent.me.name, self.disk))
            .map(|number| NodeId(number as u16));
        match (&self.history, founder) {
            (History::Restored { backup, .. }, Some(node)) if charter.backup == Some(*backup) => {
                return take(node, true);
            }
            (History::Restored { .. }, _) => return Err(Unfit::RestoredTooLate(charter.id)),
            (_, Some(node)) if !map.destroyed.contains(&node) => return take(node, true),
            _ => {}
        }
        let me = &intent.me;
        if let Some(node) = map.number_at_address(me) {
            return take(node, false);
        }
        let change = match map.node_named(&me.name) {
            Some(node) => Change::Replace { node, by: me.clone() },
            None if intent.way == Way::Joiner || map.has_ever_had_name(&me.name) => Change::Join(me.clone()),
            None => return Err(Unfit::NoMember(me.name.clone())),
        };
        map.draft().apply(&change)?;
        Ok(Entry::Ask(change))
    }
}

fn store(disk: DiskId, stored: &Stored) -> Vec<u8> {
    postcard::to_stdvec(&(disk, stored)).expect("it can be written to memory")
}

/// Once there is a cluster, `members` only says where to look for it, so names and addresses in it may change.
fn check_cluster(map: &ClusterMap, intent: &Intent) -> Result<(), Unfit> {
    let found: BTreeSet<&str> = map.regions.iter().map(String::as_str).collect();
    let wanted: BTreeSet<&str> =
        intent.members.iter().map(|member| map.present_name(&member.region)).collect();
    let list = |regions: BTreeSet<&str>| Vec::from_iter(regions).join(", ");
    let shards = map.shards.len() as u32;
    match intent.way {
        Way::Joiner if found.len() == 1 => Err(Unfit::Alone),
        Way::Joiner => Ok(()),
        Way::Alone if found.len() > 1 => Err(Unfit::NotAlone),
        // A node that has joined may be started again with nothing but its own region.
        Way::Founder if intent.members.len() == 1 && found.len() > 1 => Ok(()),
        _ if found != wanted => Err(Unfit::OtherRegions { found: list(found), wanted: list(wanted) }),
        _ if shards != intent.shards => Err(Unfit::OtherShards { found: shards, wanted: intent.shards }),
        _ => Ok(()),
    }
}

fn check_region(map: &ClusterMap, node: NodeId, intent: &Intent) -> Result<(), Unfit> {
    match map.member(node) {
        Some(member) if member.region != map.present_name(&intent.me.region) => {
            Err(Unfit::OtherRegion { found: member.region.clone(), wanted: intent.me.region.clone() })
        }
        _ => Ok(()),
    }
}

impl ClusterMap {
    pub fn role_of(&self, node: NodeId) -> Role {
        Role::Member { cluster: self.charter.id, node, epoch: self.epoch }
    }

    /// A founder that is, or may be, waiting to restore a backup, so that an empty one must not enter this cluster yet.
    /// `others` has the rest of the configured founders, each with its answer if it gave one.
    ///
    /// The members that answer may have been forgotten in a restore, and all that the empty folder then acknowledged
    /// would be thrown away with their cluster. So it takes most of the other founders as members, or an answer from all.
    /// A founder that a member has `reached` runs as one too, and may be beyond a cut that this node could bridge.
    pub fn founder_to_wait_for<'a>(
        &self,
        others: &[(&'a Member, Option<&Introduction>)],
        reached: &[NodeId],
    ) -> Option<&'a Member> {
        let is_restored = |it: &Introduction| matches!(it.role, Role::Founder { backup: Some(_), .. });
        let restored = others.iter().find(|(_, answer)| answer.is_some_and(is_restored));
        let expected = || others.iter().filter(|(founder, _)| !self.has_let_go_of(founder));
        let members = expected().filter(|(founder, answer)| match answer {
            Some(it) => it.cluster() == Some(self.charter.id),
            None => self.number_at_address(founder).is_some_and(|node| reached.contains(&node)),
        });
        let is_alive = 2 * members.count() > expected().count();
        let silent = expected().find(|(_, answer)| answer.is_none() && !is_alive);
        restored.or(silent).map(|(founder, _)| *founder)
    }

    /// Whether this name was a member, and has since been removed or has moved away from this address.
    fn has_let_go_of(&self, member: &Member) -> bool {
        let is_in = self.node_named(&member.name).is_some_and(|node| !self.standing(node).is_out());
        self.has_left(member) || !is_in && self.has_ever_had_name(&member.name)
    }

    /// Whether an empty folder may enter this cluster on the word of a node that its config does not name.
    ///
    /// That node may have been forgotten in a restore, and all that the folder then acknowledged would be thrown away with
    /// the old cluster. So the config must have no way left to lead here: all of its `peers` and `joins` have gone.
    pub fn has_outlived(&self, me: &Member, peers: &[&Member], joins: &[&String]) -> bool {
        let is_in = |name: &str| self.node_named(name).is_some_and(|node| !self.standing(node).is_out());
        let is_of_removed = |http: &String| {
            let mut known = self.members.values().chain(self.former.iter().map(|(_, member)| member));
            known.find(|it| it.http == *http).is_some_and(|it| !is_in(&it.name))
        };
        is_in(&me.name)
            && peers.iter().all(|peer| !is_in(&peer.name) || self.has_left(peer))
            && joins.iter().all(|http| is_of_removed(http))
    }
}
