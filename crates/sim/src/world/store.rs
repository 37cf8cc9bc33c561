//! The real object store, on a simulated disk.

use std::sync::Arc;

use trellis_storage::{ObjectStore, SharedSimulatedDisk, Sizes, StoreError, StoreOptions};

use crate::dice::Dice;
use crate::failure::Failure;
use crate::shape::Shape;

/// Few enough pages that the cache has one part on any machine, and so evicts the same ones.
const CACHE_BYTES: [usize; 3] = [0, 2 << 10, 30 << 10];

pub fn open(disk: &SharedSimulatedDisk, shape: &Shape, dice: &mut Dice) -> Result<ObjectStore, StoreError> {
    let options = StoreOptions { memory_bytes: dice.one_of(&CACHE_BYTES) };
    let sizes = if shape.tiny_limits { Sizes::TINY } else { Sizes::USUAL.without_purge_pause() };
    let store = ObjectStore::open_on(Arc::new(disk.clone()), options, sizes)?;
    store.stop_waiting();
    store.defer_rewrites();
    Ok(store)
}

pub fn store_failed(error: StoreError) -> Failure {
    Failure::new("the store failed", error.to_string())
}
