//! Which shards an operator has given up, and what that means for a folder that was away at the time.
//!
//! A shard that was given up uses its terms and sequence numbers again, so an older copy of it would clash with all that
//! has been decided since. The same folder's other shards are sound, and may hold edits that exist nowhere else.
//!
//! The map may have gone on among the machines that were given up, with other members under the same numbers. No count
//! tells which of two such maps is the later. So a loss takes the map's epoch far ahead, and all those maps are simply old.

use serde::{Deserialize, Serialize};
use trellis_mesh::NodeId;
use trellis_replica::ShardId;

use crate::ClusterMap;

/// In case the clock is behind.
const MIN_EPOCHS_SKIPPED: u64 = 1_000_000;

/// An operator's word that these shards go on without what most of their replicas have lost.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Loss {
    /// See [`Self::epoch_after`].
    pub epoch: u64,
    pub shards: Vec<ShardId>,
}

impl Loss {
    /// The epoch for a new loss, given the `latest` of any map or announcement in reach.
    ///
    /// It must also be beyond those out of reach, where another loss may have been accepted. No cluster makes a map every
    /// microsecond, so the time is.
    pub fn epoch_after(latest: u64, unix_micros: u64) -> u64 {
        (latest + MIN_EPOCHS_SKIPPED).max(unix_micros)
    }
}

impl ClusterMap {
    /// Whether `node` has its number from a map that a later loss has made void. Here that number is free, or another's.
    pub fn disowns(&self, node: NodeId, its_map: &Self) -> bool {
        let name_in = |map: &Self| {
            // A node that was replaced has been renamed.
            map.member(node).filter(|_| !map.is_superseded(node)).map(|member| member.name.clone())
        };
        let is_anothers = name_in(self).zip(name_in(its_map)).is_some_and(|(now, then)| now != then);
        self.last_loss > its_map.last_loss && (node.0 >= self.next_id || is_anothers)
    }

    /// The shards that were given up by a later loss than the one of this epoch.
    pub fn given_up_since(&self, epoch: u64) -> Vec<ShardId> {
        self.shard_ids().filter(|&shard| self.last_loss_of(shard) > epoch).collect()
    }

    /// The shards that a folder must drop to go by this map. It has `its_map`, and was in view for the losses through `seen`.
    ///
    /// If both sides of a cut have accepted a loss, the shards that either gave up have two histories.
    pub fn void_for(&self, its_map: &Self, seen: u64) -> Vec<ShardId> {
        let mut void = self.given_up_since(seen.max(its_map.last_loss));
        void.extend(self.shard_ids().filter(|&it| its_map.last_loss_of(it) > self.last_loss_of(it)));
        void.sort_unstable();
        void
    }

    /// Whether that is some shard's latest loss, where 0 stands for none. Any other may be of a history that was undone.
    pub fn remembers_loss(&self, epoch: u64) -> bool {
        epoch == self.last_loss || self.shard_ids().any(|shard| self.last_loss_of(shard) == epoch)
    }

    pub fn has_noted(&self, loss: &Loss) -> bool {
        loss.shards.iter().all(|&shard| !self.has_shard(shard) || self.last_loss_of(shard) >= loss.epoch)
    }

    pub(crate) fn note_loss(&mut self, loss: &Loss) -> bool {
        if self.has_noted(loss) {
            return false;
        }
        self.given_up.resize(self.shards.len(), self.last_loss);
        for shard in &loss.shards {
            if let Some(last) = self.given_up.get_mut(shard.0 as usize) {
                *last = loss.epoch.max(*last);
            }
        }
        self.last_loss = self.last_loss.max(loss.epoch);
        self.epoch = self.epoch.max(loss.epoch);
        true
    }

    fn has_shard(&self, shard: ShardId) -> bool {
        (shard.0 as usize) < self.shards.len()
    }

    pub fn last_loss_of(&self, shard: ShardId) -> u64 {
        self.given_up.get(shard.0 as usize).copied().unwrap_or(self.last_loss)
    }
}

#[test]
fn a_loss_voids_only_its_own_shards_but_one_that_names_none_voids_all() {
    let mut map = ClusterMap::found(&["a,west,h:1,h:2,h:3".parse().unwrap()], 3);
    map.last_loss = 4;
    let loss = Loss { epoch: 9, shards: vec![ShardId(1)] };
    assert!(map.note_loss(&loss) && !map.note_loss(&loss));
    let map = ClusterMap::decode(&map.encode()).unwrap();
    assert_eq!([3, 4, 9].map(|epoch| map.given_up_since(epoch).len()), [3, 1, 0]);
    assert_eq!([4, 6, 9, 10].map(|epoch| map.remembers_loss(epoch)), [true, false, true, false]);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Change;

    fn founded() -> ClusterMap {
        ClusterMap::found(&["a,west,h:1,h:2,h:3", "b,east,h:4,h:5,h:6"].map(|it| it.parse().unwrap()), 3)
    }

    fn after(map: &ClusterMap, change: Change) -> ClusterMap {
        let mut next = map.draft();
        assert_eq!(next.apply(&change), Ok(true));
        next
    }

    fn after_join(map: &ClusterMap, name: &str) -> ClusterMap {
        after(map, Change::Join(format!("{name},west,{name}:1,{name}:2,{name}:3").parse().unwrap()))
    }

    fn after_loss(map: &ClusterMap, unix_micros: u64) -> ClusterMap {
        let epoch = Loss::epoch_after(map.epoch, unix_micros);
        after(map, Change::NoteLoss(Loss { epoch, shards: vec![ShardId(0)] }))
    }

    #[test]
    fn a_loss_on_a_stale_map_outranks_all_maps_made_without_it_and_the_later_of_two_wins() {
        let elsewhere = after_join(&after_join(&founded(), "c"), "d");
        assert!(after_loss(&founded(), 0).succeeds(&elsewhere));
        let now = 1_800_000_000_000_000;
        assert!(after_loss(&founded(), now + 1000).succeeds(&after_join(&after_loss(&elsewhere, now), "e")));
    }

    #[test]
    fn a_folder_also_drops_the_shards_that_only_its_own_side_of_a_cut_gave_up() {
        let lose = |map: &ClusterMap, epoch, shard| {
            after(map, Change::NoteLoss(Loss { epoch, shards: vec![ShardId(shard)] }))
        };
        let (own, theirs) = (lose(&founded(), 100, 0), lose(&founded(), 200, 2));
        assert_eq!(theirs.void_for(&own, 100), [ShardId(0), ShardId(2)]);
        let next = lose(&own, 200, 2);
        assert_eq!([100, 200].map(|seen| next.void_for(&own, seen)), [vec![ShardId(2)], vec![]]);
    }

    #[test]
    fn a_number_from_a_map_that_a_loss_has_made_void_is_disowned() {
        let (elsewhere, lost) = (after_join(&founded(), "c"), after_loss(&founded(), 0));
        assert!(lost.disowns(NodeId(2), &elsewhere), "the next to join would get it too");
        assert!(after_join(&lost, "d").disowns(NodeId(2), &elsewhere));
        assert!(!lost.disowns(NodeId(0), &elsewhere));
        let replaced =
            after(&lost, Change::Replace { node: NodeId(0), by: "a,west,g:1,g:2,g:3".parse().unwrap() });
        assert!(!replaced.disowns(NodeId(0), &elsewhere), "it must hand over its edits");
    }
}
