//! What a process tells any other that has the secret, before either trusts the other with a frame, and what can be
//! concluded from that. An address only says where to ask; the answer says who is there.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_format::Formats;
use trellis_mesh::NodeId;

use crate::{BackupId, ClusterId, ClusterMap, DiskId, Member};

/// How long a folder may be on its way. After that, an empty disk in its place is taken to have been meant.
const LONGEST_MOVE: Duration = Duration::from_secs(24 * 60 * 60);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Introduction {
    /// As its own config describes it.
    pub member: Member,
    /// Drawn at each start. It tells two copies of one folder apart.
    pub process: u64,
    pub disk: DiskId,
    pub role: Role,
    /// Those that its build supports.
    pub formats: Formats,
    /// The name of a running node that takes this waiting one for a member, of a cluster that its config does not lead to.
    pub survivor: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// It has no history, and may help to found a cluster whose shape has this digest.
    Founder {
        shape: u64,
        backup: Option<BackupId>,
    },
    /// It has no history, and wants to join.
    Newcomer,
    Member {
        cluster: ClusterId,
        node: NodeId,
        epoch: u64,
    },
    /// It has a history, but has found itself a copy, or among another cluster's nodes. Nobody goes by its word.
    Aside {
        cluster: ClusterId,
    },
}

impl Introduction {
    pub fn cluster(&self) -> Option<ClusterId> {
        if let Role::Member { cluster, .. } = self.role { Some(cluster) } else { None }
    }

    pub fn is_at_its_address_in(&self, map: &ClusterMap) -> bool {
        let Role::Member { cluster, node, .. } = self.role else { return false };
        cluster == map.charter.id && map.member(node).is_some_and(|listed| listed.peer == self.member.peer)
    }

    /// Two processes under one number push each other off every connection, and each answers for edits that only
    /// the other has. The one that answers at the map's address for that number keeps it.
    pub fn is_twin_of(&self, process: u64, cluster: ClusterId, node: NodeId) -> bool {
        self.process != process
            && matches!(self.role, Role::Member { cluster: its, node: number, .. } if (its, number) == (cluster, node))
    }

    /// Whether this twin, at the map's address, is only an old machine that booted empty while the node's folder, now
    /// `moved`, was on its way. A copy never outranks its original, since it has the same disk id. Nor does a folder that
    /// merely boots where the node is, or where it once was: that one is the old machine.
    pub fn is_outranked_by(&self, since_entry: Option<Duration>, moved: &Self, map: &ClusterMap) -> bool {
        self.disk != moved.disk
            && since_entry.is_some_and(|time| time < LONGEST_MOVE)
            && self.member.peer != moved.member.peer
            && !map.has_left(&moved.member)
    }
}

/// The cluster that an operator means by a config: the one that more answers name than any other.
///
/// A founder's own folder has a say, as one of the `members`, so that one stray node cannot unseat it. Give it as `own`.
pub fn prevailing_cluster<'a>(
    own: Option<ClusterId>,
    answers: impl IntoIterator<Item = &'a Introduction>,
) -> Option<ClusterId> {
    let by_process: BTreeMap<_, _> = answers.into_iter().map(|it| (it.process, it.cluster())).collect();
    let mut votes = BTreeMap::<ClusterId, usize>::new();
    by_process.into_values().flatten().chain(own).for_each(|id| *votes.entry(id).or_default() += 1);
    let most = *votes.values().max()?;
    let mut leaders = votes.into_iter().filter(|(_, count)| *count == most);
    leaders.next().filter(|_| leaders.next().is_none()).map(|(id, _)| id)
}
