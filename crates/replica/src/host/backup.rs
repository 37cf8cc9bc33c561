//! What a backup asks of a host. The caller asks again until the answer is yes; the host remembers nothing.

use trellis_lattice::Object;

use super::Host;
use crate::ShardId;
use crate::disk::backup::Reach;
use crate::host::context::Context;
use crate::shard::Shard;

impl<O: Object> Host<O> {
    /// Of every shard here, with a seat or without. None while one of them cannot tell yet.
    pub fn reaches(&self) -> Option<Vec<(ShardId, Reach)>> {
        let open = self.shards.iter().flatten().filter(|shard| shard.replica.is_open());
        open.map(|shard| Some((shard.replica.id, shard.reach()?))).collect()
    }

    /// How often in this run the shard has been erased here, or found damaged. It rises before the store is changed for that.
    ///
    /// A shard that has since been refilled or repaired looks whole again, but rows that were read meanwhile may lack anything.
    /// So a copy counts only if this is the same from before [`come_up_to`](Self::come_up_to) until after its last read.
    pub fn setbacks(&self, id: ShardId) -> u64 {
        self.shard(id).map_or(0, |shard| shard.replica.setbacks)
    }

    /// Whether the shard is seated here and includes all of `reach`. If not, it works towards that.
    pub fn come_up_to(&mut self, id: ShardId, reach: &Reach) -> bool {
        self.with_seated(id, |shard, cx| shard.come_up_to(cx, reach)) == Some(true)
    }

    /// The generation that the store must have in order to hold a seated shard as it is now.
    pub fn next_generation(&mut self, id: ShardId) -> Option<u64> {
        self.with_seated(id, |shard, _| shard.next_generation())
    }

    /// Whether the store has that generation. If not, a checkpoint begins as soon as one can.
    /// A damaged shard has no generation whole, until a checkpoint has followed its repair. Nor has one that
    /// is refilling, however well it matches its peers: they may be as empty. Nor has one whose log is gone.
    pub fn store_through(&mut self, id: ShardId, generation: u64) -> bool {
        self.with_seated(id, |shard, cx| {
            let disk = shard.replica.standing.disk;
            let generation = generation.max(shard.replica.checkpoints.repaired_by);
            shard.store_through(cx, generation)
                && !shard.replica.damage.exists()
                && disk.filled
                && !disk.lacks_its_log()
        }) == Some(true)
    }

    fn with_seated<T>(
        &mut self,
        id: ShardId,
        work: impl FnOnce(&mut Shard<O>, &mut Context) -> T,
    ) -> Option<T> {
        self.with(id, |shard, cx| shard.replica.tenancy.seat.is_some().then(|| work(shard, cx))).flatten()
    }
}
