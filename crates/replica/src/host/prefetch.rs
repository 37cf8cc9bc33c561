//! Overlapping the waits for memory.
//!
//! A node has too many shards and objects for the processor's cache, so an input finds both cold, and each
//! pointer on its way is a wait as long as the rest of its work. A batch of inputs therefore follows its pointers
//! together: each sweep asks for one step of all of them, and reads only what the sweep before has asked for.

use smallvec::SmallVec;
use trellis_lattice::{Key, Object, prefetch};

use crate::object::slots::Slots;
use crate::shard::Shard;

/// How many inputs are worth prefetching together.
pub const PREFETCHED: usize = 32;

pub type Batch<T> = SmallVec<[T; PREFETCHED]>;

/// What an input is going to look at.
pub struct Needs<'a, O> {
    pub shard: &'a Shard<O>,
    pub key: Option<&'a Key>,
    /// Also the shard's Raft group and holds.
    pub orders: bool,
}

pub fn prefetch_inputs<'a, O: Object>(inputs: impl Iterator<Item = Needs<'a, O>>) {
    let inputs: Batch<_> = inputs.take(PREFETCHED).collect();
    for Needs { shard, orders, .. } in &inputs {
        if *orders { prefetch(*shard) } else { shard.prefetch_for_edits() }
    }
    for Needs { shard, .. } in &inputs {
        shard.replica.streams.prefetch();
    }
    for Needs { shard, .. } in inputs.iter().filter(|needs| needs.key.is_none()) {
        prefetch(&shard.replica.sources.known[..]);
    }
    prefetch_objects(inputs.iter().filter_map(|needs| Some((&needs.shard.cache.slots, needs.key?))));
    for Needs { shard, key, .. } in inputs.iter().filter(|needs| needs.orders) {
        match key {
            Some(key) => prefetch(shard.replica.holds.on(key)),
            None => shard.replica.group.prefetch(),
        }
    }
}

pub fn prefetch_objects<'a, O: Object>(objects: impl Iterator<Item = (&'a Slots<O>, &'a Key)>) {
    let places: Batch<_> =
        objects.take(PREFETCHED).map(|(slots, key)| (slots, slots.prefetch_place(key))).collect();
    let slots: Batch<_> = places
        .iter()
        .filter_map(|(slots, hash)| slots.likely(*hash))
        .inspect(|slot| prefetch(*slot))
        .collect();
    for slot in slots {
        slot.object.prefetch();
        slot.busy.as_deref().map(prefetch);
    }
}

impl<O> Shard<O> {
    fn prefetch_for_edits(&self) {
        let replica = &self.replica;
        prefetch(&self.stirred);
        prefetch(&self.cache);
        prefetch(&replica.tasks);
        prefetch(&replica.watched);
        prefetch(&replica.tenancy);
        prefetch(&replica.standing.verified);
        prefetch(&replica.streams);
        prefetch(&replica.sent);
        prefetch(&replica.untidy);
        prefetch(&replica.crowded);
        prefetch(&replica.checkpoints);
    }
}
