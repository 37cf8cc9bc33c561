//! Which shards an operator has given up, and what that means for a folder that was away at the time.
//!
//! A shard that was given up uses its terms and sequence numbers again, so an older copy of it would clash with all that
//! has been decided since. The same folder's other shards are sound, and may hold edits that exist nowhere else.

use serde::{Deserialize, Serialize};
use trellis_replica::ShardId;

use crate::ClusterMap;

/// An operator's word that these shards go on without what most of their replicas have lost.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Loss {
    /// Above the map's epoch at the time, and above that of every loss announced before.
    pub epoch: u64,
    pub shards: Vec<ShardId>,
}

impl ClusterMap {
    /// The shards that were given up by a later loss than the one of this epoch.
    pub fn given_up_since(&self, epoch: u64) -> Vec<ShardId> {
        self.shard_ids().filter(|&shard| self.last_loss_of(shard) > epoch).collect()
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
        true
    }

    fn has_shard(&self, shard: ShardId) -> bool {
        (shard.0 as usize) < self.shards.len()
    }

    fn last_loss_of(&self, shard: ShardId) -> u64 {
        self.given_up.get(shard.0 as usize).copied().unwrap_or(self.last_loss)
    }
}

#[test]
fn a_loss_voids_only_its_own_shards_but_one_in_an_older_map_voids_all() {
    let mut map = ClusterMap::found(&["a,west,h:1,h:2,h:3".parse().unwrap()], 3);
    map.last_loss = 4;
    let mut older = postcard::to_stdvec(&map).unwrap();
    older.pop();
    let mut map = ClusterMap::decode(&zstd::encode_all(&*older, 0).unwrap()).unwrap();
    let loss = Loss { epoch: 9, shards: vec![ShardId(1)] };
    assert!(map.note_loss(&loss) && !map.note_loss(&loss));
    let map = ClusterMap::decode(&map.encode()).unwrap();
    assert_eq!([3, 4, 9].map(|epoch| map.given_up_since(epoch).len()), [3, 1, 0]);
}
