//! Whether peers could replace whatever a shard has stored. A node asks that before it gives up rows which it cannot read.

use trellis_lattice::Object;

use super::Host;
use crate::ShardId;
use crate::gc::stability::Mark;
use crate::replication::progress::Source;

/// Covers all that a shard had stored at one moment. Peers are always a little behind a busy shard, but soon pass this.
#[derive(Clone)]
pub struct StoredSoFar(ShardId, Mark);

impl<O: Object> Host<O> {
    /// None if its rows may have edits that it no longer counts.
    pub fn stored_so_far(&self, id: ShardId) -> Option<StoredSoFar> {
        let replica = &self.shard(id)?.replica;
        let mut mark = replica.own_mark();
        mark.seen.join(replica.damage.former_have());
        replica.strays.to_vec().iter().for_each(|(_, seen)| _ = mark.seen.join(seen));
        let has_lost_count = replica.checkpoints.was_base_lost && replica.is_refilling();
        (!has_lost_count && !replica.checkpoints.is_salvaging()).then_some(StoredSoFar(id, mark))
    }

    /// Whether enough sound peers in reach have it all to make a majority with this replica. One would do, but its disk may
    /// be failing in the same way.
    pub fn has_spare_copies(&self, StoredSoFar(id, mark): &StoredSoFar) -> bool {
        let Some(replica) = self.shard(*id).map(|shard| &shard.replica) else { return false };
        let has_copy = |Source { node, progress, .. }: &&Source| {
            let is_sound = progress.seated && !progress.damaged && !progress.refilling;
            is_sound
                && self.cx.reaches(*node)
                && progress.have.covers(&mark.seen)
                && progress.copied >= mark.index
        };
        replica.sources.known.iter().filter(has_copy).count() >= replica.minority().max(1)
    }
}
