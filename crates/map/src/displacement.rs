//! Telling that another cluster has been put in the place of this one, as by a restore.
//!
//! Nodes that the operator forgot to stop would go on taking edits for a cluster that nobody means any more. If they have
//! a majority of some shard among themselves, they would also give its items second winners, and feel no lack of peers.
//! So a node goes by who answers at its members' addresses. One stray there must not close a healthy cluster, and a
//! restored cluster elsewhere may be a rehearsal. It takes strangers in most regions.

use std::collections::{BTreeMap, BTreeSet};

use crate::{ClusterId, ClusterMap, Introduction, Member, Role};

const MAX_LANDMARKS_PER_REGION: usize = 8;

/// The peer addresses at which nodes of other clusters have answered. Silence changes nothing.
#[derive(Debug, Default)]
pub struct Strangers(BTreeMap<String, ClusterId>);

impl Strangers {
    /// Says whether this answer, given anywhere, is a reason to ask at the [landmarks](ClusterMap::landmarks).
    pub fn is_suspicious(own: ClusterId, answer: &Introduction) -> bool {
        match answer.role {
            Role::Member { cluster, .. } => cluster != own,
            Role::Aside { .. } => true,
            Role::Founder { .. } | Role::Newcomer => false,
        }
    }

    pub fn note(&mut self, own: ClusterId, address: &str, answer: &Introduction) {
        match answer.role {
            Role::Member { cluster, .. } if cluster != own => drop(self.0.insert(address.into(), cluster)),
            Role::Member { .. } | Role::Aside { .. } => drop(self.0.remove(address)),
            // It may be waiting for another attempt at the restore.
            Role::Founder { .. } | Role::Newcomer => {}
        }
    }

    /// The cluster that has displaced the one of this map, if any.
    pub fn successor_of(&self, map: &ClusterMap) -> Option<ClusterId> {
        let mut regions = BTreeMap::<ClusterId, BTreeSet<&str>>::new();
        for member in map.landmarks() {
            if let Some(&cluster) = self.0.get(&member.peer) {
                regions.entry(cluster).or_default().insert(&member.region);
            }
        }
        regions.into_iter().find(|(_, taken)| 2 * taken.len() > map.regions.len()).map(|(id, _)| id)
    }
}

impl ClusterMap {
    /// Whether this process answers at an address that the cluster once used and has given up. A config may still name
    /// that address, but the machine is free for any use, such as trying a restore.
    pub fn has_given_up_address_of(&self, other: &Introduction) -> bool {
        let Member { peer, http, .. } = &other.member;
        let is_there = |it: &Member| it.peer == *peer || it.http == *http;
        let mut listed = self.members.iter().chain(self.former.iter().map(|(node, it)| (node, it)));
        let is_in_use = listed.clone().any(|(node, it)| is_there(it) && !self.standing(*node).is_out());
        !is_in_use && (listed.any(|(_, it)| is_there(it)) || self.vacated.iter().any(|(_, it)| it == peer))
    }

    /// The oldest members of each region, which a restore is likeliest to use. A removed node's machine is free for any use.
    pub fn landmarks(&self) -> impl Iterator<Item = &Member> {
        self.regions.iter().flat_map(move |region| {
            let members = self.members.iter().filter(|(node, _)| !self.standing(**node).is_out());
            members.map(|(_, it)| it).filter(move |it| it.region == *region).take(MAX_LANDMARKS_PER_REGION)
        })
    }
}
