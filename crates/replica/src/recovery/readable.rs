//! A store in which an outcome or an object's head that cannot be decoded is a hole.
//!
//! Only a defect, or rot in memory before the write, gives such a row a good checksum. To take it for absent would let an id
//! run again or show a list as empty, and to stop would repeat at every start. As a hole it is refused, repaired or given up like any lost row.
//!
//! The store knows nothing of these holes. The row itself is their record, so each read finds one again until it is replaced.

use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use crate::disk::checkpoint::Base;
use crate::disk::job::{is_readable_outcome_row, object_key, shard_end};
use crate::object::slot::decode_row;
use crate::store::{Hole, Row, ScrubCursor, Scrubbed, Store, Table, Visitor, fingerprint};
use crate::{IdTimes, ShardId};

/// The top bits of the ids of these holes.
const MARK: u64 = 0xffff_ffff << 32;

pub struct Readable<'a, S>(pub &'a S);

pub enum ReadError<E> {
    Store(E),
    Unreadable(Vec<Hole>),
}

pub fn is_unreadable_row(hole_id: u64) -> bool {
    hole_id & MARK == MARK
}

fn hole_at(table: Table, key: &[u8], value: &[u8]) -> Option<Hole> {
    let is_readable = match table {
        Table::Objects => decode_row(value).is_ok(),
        Table::Outcomes => is_readable_outcome_row(key, value),
        Table::Bases => true,
    };
    (!is_readable).then(|| Hole {
        id: xxh3_64(key) | MARK,
        table,
        keys: key.to_vec()..[key, &[0]].concat(),
        // It shows that there was such an object, even if no peer has heard of it.
        fingerprints: (table == Table::Objects).then(|| vec![fingerprint(key)]),
    })
}

/// Start-up. A base speaks for all of its shard's objects, so the store itself must hide those with it.
pub fn distrust_unreadable_bases<S: Store>(store: &S) -> Result<(), S::Error> {
    let mut shards = Vec::new();
    let scanned = store.scan(Table::Bases, &[0; 4][..]..&[0xff; 4][..], false, &mut |key, row| {
        let shard = key.first_chunk().copied().map(u32::from_be_bytes);
        shards.extend(shard.filter(|_| crate::wire::decode::<Base>(row).is_err()));
        ControlFlow::Continue(())
    });
    scanned.map(|()| Vec::new()).or_else(S::holes_behind)?;
    shards.into_iter().for_each(|shard| store.distrust_base(shard));
    Ok(())
}

/// Runs a scan whose visitor sees only the readable rows, and returns the holes of the others too.
fn sift<T>(table: Table, visit: Visitor, scan: impl FnOnce(Visitor) -> T) -> (T, Vec<Hole>) {
    let mut holes = Vec::new();
    let scanned = scan(&mut |key, value| match hole_at(table, key, value) {
        Some(hole) => {
            holes.push(hole);
            ControlFlow::Continue(())
        }
        None => visit(key, value),
    });
    (scanned, holes)
}

impl<S: Store> Store for Readable<'_, S> {
    type Error = ReadError<S::Error>;

    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, Self::Error> {
        let value = self.0.get(table, key).map_err(ReadError::Store)?;
        match value.as_ref().and_then(|value| hole_at(table, key, value)) {
            Some(hole) => Err(ReadError::Unreadable(vec![hole])),
            None => Ok(value),
        }
    }

    fn bytes_to_read(&self, table: Table, key: &[u8]) -> usize {
        self.0.bytes_to_read(table, key)
    }

    fn scan(
        &self,
        table: Table,
        range: Range<&[u8]>,
        backwards: bool,
        visit: Visitor,
    ) -> Result<(), Self::Error> {
        let (scanned, holes) = sift(table, visit, |visit| self.0.scan(table, range, backwards, visit));
        scanned.map_err(ReadError::Store)?;
        if holes.is_empty() { Ok(()) } else { Err(ReadError::Unreadable(holes)) }
    }

    fn write(&self, rows: Vec<Row>) -> Result<(), Self::Error> {
        self.0.write(rows).map_err(ReadError::Store)
    }

    fn reset(&self, row: Row) -> Result<(), Self::Error> {
        self.0.reset(row).map_err(ReadError::Store)
    }

    fn expire_outcomes(&self, shard: u32, times: IdTimes) {
        self.0.expire_outcomes(shard, times);
    }

    fn holes_behind(error: Self::Error) -> Result<Vec<Hole>, Self::Error> {
        match error {
            ReadError::Store(error) => S::holes_behind(error).map_err(ReadError::Store),
            ReadError::Unreadable(holes) => Ok(holes),
        }
    }

    fn scan_remains(
        &self,
        table: Table,
        range: Range<&[u8]>,
        visit: Visitor,
    ) -> Result<Vec<Hole>, Self::Error> {
        let (met, holes) = sift(table, visit, |visit| self.0.scan_remains(table, range, visit));
        Ok([met.map_err(ReadError::Store)?, holes].concat())
    }

    fn holes(&self) -> Vec<Hole> {
        self.0.holes()
    }

    fn scrub(&self, shard: u32) -> Result<Scrubbed, Self::Error> {
        self.0.scrub(shard).map_err(ReadError::Store)
    }

    fn scrub_slice(&self, shard: u32, from: ScrubCursor, max_bytes: u64) -> Result<Scrubbed, Self::Error> {
        self.0.scrub_slice(shard, from, max_bytes).map_err(ReadError::Store)
    }

    /// A row that no repair has replaced by then has expired or is given up, and is deleted.
    fn narrow(&self, shard: u32, id: u64, rest: Vec<Hole>) -> Result<Vec<Hole>, Self::Error> {
        let mut left = Vec::new();
        if is_unreadable_row(id) {
            let (first, end) = (object_key(ShardId(shard), &[]), shard_end(ShardId(shard)));
            for table in [Table::Objects, Table::Outcomes] {
                left.extend(self.scan_remains(table, &first..&end, &mut |_, _| ControlFlow::Continue(()))?);
            }
            left.retain(|hole| is_unreadable_row(hole.id));
            let closed = left.extract_if(.., |hole| hole.id == id);
            self.write(closed.map(|it| Row { table: it.table, key: it.keys.start, value: None }).collect())?;
        }
        Ok([self.0.narrow(shard, id, rest).map_err(ReadError::Store)?, left].concat())
    }
}
