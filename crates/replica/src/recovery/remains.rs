//! Reading what is left of one shard in the store.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use trellis_lattice::Key;

use super::outcomes::{Stretch, read_stretch};
use crate::ShardId;
use crate::disk::digest::sum_outcomes;
use crate::disk::job::{load, object_key, shard_end};
use crate::object::slot::{Head, decode_row};
use crate::store::{Hole, Store, Table, Visitor};

/// It shows the rows beneath holes too, which may be out of date. So it notes every hole that it meets, and the
/// replica hears of those before it sees what was read.
pub struct Remains<'a, S> {
    store: &'a S,
    shard: ShardId,
    holes: &'a mut Vec<Hole>,
}

impl<'a, S: Store> Remains<'a, S> {
    pub fn new(store: &'a S, shard: ShardId, holes: &'a mut Vec<Hole>) -> Self {
        Self { store, shard, holes }
    }

    pub fn store(&self) -> &'a S {
        self.store
    }

    pub fn shard(&self) -> ShardId {
        self.shard
    }

    /// The store's keys from one name up to another, or else to the end of the shard.
    pub fn keys(&self, from: &[u8], end: Option<&[u8]>) -> Range<Vec<u8>> {
        let end = end.map_or_else(|| shard_end(self.shard).to_vec(), |end| object_key(self.shard, end));
        object_key(self.shard, from)..end
    }

    /// Returns the holes that it met.
    pub fn scan(
        &mut self,
        table: Table,
        keys: Range<Vec<u8>>,
        visit: Visitor,
    ) -> Result<Vec<Hole>, S::Error> {
        let met = self.store.scan_remains(table, &keys.start..&keys.end, visit)?;
        self.holes.extend(met.iter().cloned());
        Ok(met)
    }

    /// Shows `visit` each object's name, head and bytes.
    pub fn objects(
        &mut self,
        keys: Range<Vec<u8>>,
        mut visit: impl FnMut(Key, Head, &[u8]) -> ControlFlow<()>,
    ) -> Result<Vec<Hole>, S::Error> {
        self.scan(Table::Objects, keys, &mut |key, row| match (
            Key::from_bytes(&key[size_of::<ShardId>()..]),
            decode_row(row),
        ) {
            (Some(key), Ok(((head, _), object))) => visit(key, head, object),
            _ => ControlFlow::Continue(()),
        })
    }

    pub fn head(&mut self, key: &Key) -> Result<Option<Head>, S::Error> {
        let row = load(self.store, self.shard, key, self.holes)?.into_row();
        Ok(row.and_then(|row| Some(decode_row(&row).ok()?.0.0)))
    }

    pub fn outcomes(
        &mut self,
        key: &Key,
        positions: Range<u64>,
        max_bytes: usize,
    ) -> Result<Stretch, S::Error> {
        read_stretch(self.store, self.shard, (key, positions), max_bytes, self.holes)
    }

    pub fn sum_outcomes(
        &mut self,
        id_millis: &Range<u64>,
        through: &BTreeMap<Key, u64>,
    ) -> Result<BTreeMap<Key, u64>, S::Error> {
        sum_outcomes(self.store, self.shard, id_millis, (through, &BTreeMap::new()), self.holes)
    }
}
