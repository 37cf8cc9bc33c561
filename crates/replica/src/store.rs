//! What the protocol needs from the object store: an ordered key-value store with three tables.
//!
//! Every key starts with its shard, as four big-endian bytes. A running host never waits for the store;
//! it hands out jobs that do, so a slow disk holds up only the objects concerned.
//!
//! Rows that the disk has lost leave a [`Hole`]. The danger is to take a hole for "no such row", or an older row
//! beneath it for the latest. So [`Store::get`] and [`Store::scan`] fail wherever a hole could make them wrong.

use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::IdTimes;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Table {
    Objects,
    Outcomes,
    Bases,
}

/// One change to the store. A row without a value deletes its key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    pub table: Table,
    pub key: Vec<u8>,
    pub value: Option<Vec<u8>>,
}

/// Asks that the values which this write and earlier ones have replaced leave the shard's files soon, whatever crashes
/// come between. It is a deletion among the bases, which have no others.
pub fn purge_row(shard: u32) -> Row {
    Row { table: Table::Bases, key: [&shard.to_be_bytes()[..], &[0]].concat(), value: None }
}

/// A row of [`Table::Outcomes`] whose value starts with this time never expires.
pub const LASTING: u64 = 1 << 62;

/// A short hash of a key. It is stored apart from the key's row, and so outlives it.
pub fn fingerprint(key: &[u8]) -> u16 {
    xxh3_64(key) as u16
}

/// The keys whose rows may have been lost. A row that is written later is sound again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hole {
    /// Names the loss within its shard, through restarts, compactions and partial repairs.
    pub id: u64,
    pub table: Table,
    pub keys: Range<Vec<u8>>,
    /// Those of the lost rows, if they are known.
    pub fingerprints: Option<Vec<u16>>,
}

impl Hole {
    pub fn matches(&self, key: &[u8]) -> bool {
        (&self.keys.start[..]..&self.keys.end[..]).contains(&key)
            && self.fingerprints.as_ref().is_none_or(|lost| lost.contains(&fingerprint(key)))
    }

    /// The part of this hole that `other` matches too.
    pub fn meet(&self, other: &Self) -> Option<Self> {
        let start = (&self.keys.start).max(&other.keys.start);
        let keys = start.clone()..(&self.keys.end).min(&other.keys.end).clone();
        let fingerprints = match (&self.fingerprints, &other.fingerprints) {
            (Some(own), Some(theirs)) => Some(own.iter().copied().filter(|it| theirs.contains(it)).collect()),
            (own, theirs) => own.clone().or_else(|| theirs.clone()),
        };
        let is_empty = keys.is_empty() || fingerprints.as_ref().is_some_and(Vec::is_empty);
        (self.table == other.table && !is_empty).then_some(Self { keys, fingerprints, ..*self })
    }
}

/// Where the scrub of a shard goes on. It first checks the parity of the shard's file, and then every row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ScrubCursor {
    Offset(u64),
    Row(Table, Vec<u8>),
}

impl Default for ScrubCursor {
    fn default() -> Self {
        Self::Offset(0)
    }
}

/// What reading a shard from the disk has shown, or a slice of it.
#[derive(Debug, Default)]
pub struct Scrubbed {
    pub bytes: u64,
    /// None after the last slice.
    pub next: Option<ScrubCursor>,
    /// All that the shard has. They come only with the last slice.
    pub holes: Vec<Hole>,
}

/// Is shown the key and value of one row after another, until it breaks.
pub type Visitor<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> ControlFlow<()>;

/// See [`Store::snapshot`].
pub trait ScanRemains<E>: Fn(Table, Range<&[u8]>, Visitor) -> Result<Vec<Hole>, E> {}

impl<E, F: Fn(Table, Range<&[u8]>, Visitor) -> Result<Vec<Hole>, E>> ScanRemains<E> for F {}

/// Only a read that may wait for the disk can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WouldBlock;

pub trait Store {
    type Error;

    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, Self::Error>;

    /// What [`get`](Self::get) would give, if that is short, sound and in memory. It never waits for the disk.
    fn get_cached(&self, _table: Table, _key: &[u8]) -> Result<Option<Bytes>, WouldBlock> {
        Err(WouldBlock)
    }

    /// About how much [`get`](Self::get) would read into memory at once. It reads no row to tell.
    fn bytes_to_read(&self, _table: Table, _key: &[u8]) -> usize {
        0
    }

    /// Shows `visit` the rows in `range`, in order. It goes on past a hole, and fails only afterwards.
    fn scan(
        &self,
        table: Table,
        range: Range<&[u8]>,
        backwards: bool,
        visit: Visitor,
    ) -> Result<(), Self::Error>;

    /// Atomic, and durable when it returns. The rows all belong to one shard; of two with one key, the
    /// later counts.
    fn write(&self, rows: Vec<Row>) -> Result<(), Self::Error>;

    /// Like [`write`](Self::write), but the row is then all that its shard holds.
    fn reset(&self, row: Row) -> Result<(), Self::Error>;

    /// This shard's rows of [`Table::Outcomes`] whose value starts with a big-endian `u64` among these may be dropped,
    /// whenever that is convenient. No other shard's may.
    fn expire_outcomes(&self, shard: u32, times: IdTimes);

    /// The holes that made a read fail. Any other error comes back, and must stop the node.
    fn holes_behind(error: Self::Error) -> Result<Vec<Hole>, Self::Error>;

    /// Like a forward [`scan`](Self::scan), but also shows the rows beneath holes, which may be out of date.
    fn scan_remains(
        &self,
        table: Table,
        range: Range<&[u8]>,
        visit: Visitor,
    ) -> Result<Vec<Hole>, Self::Error>;

    /// Gives a [`scan_remains`](Self::scan_remains) of the shard as it is now, whatever is written later.
    /// A store that is never written while it is read can keep this default.
    fn snapshot(&self, _shard: u32) -> impl ScanRemains<Self::Error> {
        move |table, range: Range<&[u8]>, visit: Visitor| self.scan_remains(table, range, visit)
    }

    /// Of all shards, as far as they are known without reading any rows.
    fn holes(&self) -> Vec<Hole>;

    /// Reads the whole shard from the disk, mends what the store can mend alone, and records the rest as holes.
    fn scrub(&self, shard: u32) -> Result<Scrubbed, Self::Error>;

    /// Does about `max_bytes` of a scrub. If that meets damage, it does the whole.
    fn scrub_slice(&self, shard: u32, _from: ScrubCursor, _max_bytes: u64) -> Result<Scrubbed, Self::Error> {
        self.scrub(shard)
    }

    /// Start-up: puts the shard's base and objects beneath holes, as if that base had rotted. Only a store on a disk has holes.
    fn distrust_base(&self, _shard: u32) {}

    /// Replaces the holes with this id by `rest`, since all their other keys are now known to read rightly.
    /// Returns the holes that the shard then has. On a full disk they may be the same as before.
    fn narrow(&self, shard: u32, id: u64, rest: Vec<Hole>) -> Result<Vec<Hole>, Self::Error>;
}
