//! The blocks of a list's [old ids](crate::object::old_ids) in the store.
//!
//! They lie among the outcomes, after those of all objects and before the feed, so no search for an outcome meets them. Like
//! those, each begins with the time by which it expires. A block that is in use never does. One that a list has replaced is
//! *retired*: an empty one takes its place, and expires as an outcome of that time would. So whoever reads a row and its blocks
//! while checkpoints go on needs a [snapshot](Store::snapshot).

use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use trellis_lattice::{AnyObject, Key, Malformed, Object, Spilled};

use super::job::object_key;
use crate::ShardId;
use crate::recovery::remains::Remains;
use crate::store::{Hole, LASTING, Row, ScanRemains, Store, Table};

/// No name has this length.
const MARK: [u8; 2] = [0xff, 0xfe];
const NEVER: [u8; 8] = LASTING.to_be_bytes();

fn prefix(shard: ShardId, key: &Key) -> Vec<u8> {
    let name = key.as_bytes();
    object_key(shard, &[&MARK[..], &(name.len() as u16).to_be_bytes(), name].concat())
}

fn block_key(shard: ShardId, key: &Key, series: u64, index: u32) -> Vec<u8> {
    [&prefix(shard, key)[..], &series.to_be_bytes(), &index.to_be_bytes()].concat()
}

/// Those of one thin list.
pub struct Blocks {
    series: u64,
    count: u32,
    /// The last, if the store may not have it yet.
    unstored: Option<Bytes>,
}

impl Blocks {
    pub fn new(spilled: &Spilled, unstored: Option<Bytes>) -> Self {
        Self { series: spilled.series, count: spilled.blocks, unstored }
    }

    pub fn is_same(&self, other: &Self) -> bool {
        (self.series, self.count) == (other.series, other.count)
    }

    /// Those that are left. The list can tell whether they are its own, so one beneath a hole is as good as any.
    pub fn read<E>(
        &self,
        scan: &impl ScanRemains<E>,
        shard: ShardId,
        key: &Key,
        holes: &mut Vec<Hole>,
    ) -> Result<Vec<Bytes>, E> {
        let stored = self.count.saturating_sub(self.unstored.is_some().into());
        let (keys, mut blocks) =
            (block_key(shard, key, self.series, 0)..block_key(shard, key, self.series, stored), Vec::new());
        if stored > 0 {
            holes.extend(scan(Table::Outcomes, &keys.start..&keys.end, &mut |_, value| {
                blocks.extend(value.get(NEVER.len()..).map(Bytes::copy_from_slice));
                ControlFlow::Continue(())
            })?);
        }
        blocks.extend(self.unstored.clone());
        Ok(blocks)
    }
}

/// For a copy that leaves the replica. The inner error says that some of its ids are lost.
pub fn make_whole<E>(
    scan: &impl ScanRemains<E>,
    (shard, key): (ShardId, &Key),
    object: &mut impl Object,
    blocks: Option<Blocks>,
) -> Result<Result<(), Malformed>, E> {
    let Some(blocks) = blocks else { return Ok(Ok(())) };
    let blocks = blocks.read(scan, shard, key, &mut Vec::new())?;
    Ok(object.restore_ids(&mut blocks.iter().map(|it| &it[..])))
}

/// The stored object, if it is thin.
pub fn decode_if_thin(key: &Key, object: &[u8]) -> Option<(AnyObject, Blocks)> {
    let object = AnyObject::decode(key, object).ok()?;
    let blocks = Blocks::new(object.spilled_ids()?, None);
    Some((object, blocks))
}

/// What a checkpoint does to one list's blocks.
pub struct BlockChange {
    retires_all: bool,
    /// With its series and index.
    new: Option<(u64, u32, Bytes)>,
}

impl BlockChange {
    pub const RETIRE: Self = Self { retires_all: true, new: None };

    /// A new series also retires any that a lost row has left behind.
    pub fn append(spilled: &Spilled, block: &Bytes) -> Self {
        Self {
            retires_all: spilled.blocks == 1,
            new: Some((spilled.series, spilled.blocks - 1, block.clone())),
        }
    }

    pub fn add_rows<S: Store>(
        self,
        store: &S,
        (shard, key): (ShardId, &Key),
        unix_millis: u64,
        rows: &mut Vec<Row>,
        holes: &mut Vec<Hole>,
    ) -> Result<(), S::Error> {
        let row = |key, expires: &[u8], block: &[u8]| Row {
            table: Table::Outcomes,
            key,
            value: Some([expires, block].concat()),
        };
        if self.retires_all {
            let keys = prefix(shard, key)..block_key(shard, key, u64::MAX, u32::MAX);
            holes.extend(store.scan_remains(
                Table::Outcomes,
                &keys.start..&keys.end,
                &mut |key, value| {
                    rows.extend(
                        value.starts_with(&NEVER).then(|| row(key.into(), &unix_millis.to_be_bytes(), &[])),
                    );
                    ControlFlow::Continue(())
                },
            )?);
        }
        rows.extend(
            self.new.map(|(series, index, block)| row(block_key(shard, key, series, index), &NEVER, &block)),
        );
        Ok(())
    }
}

/// The stored lists of which these holes may have held a block.
pub fn lists_hit_by<S: Store>(holes: &[Hole], remains: &mut Remains<S>) -> Result<Vec<Key>, S::Error> {
    let (shard, mut hit) = (remains.shard(), Vec::new());
    let Range { start, end } = remains.keys(&MARK, Some(&[0xff; 2]));
    if holes.iter().any(|hole| hole.keys.start < end && start < hole.keys.end) {
        remains.objects(remains.keys(&[], None), |key, _, object| {
            let is_hit = |(_, Blocks { series, count, .. })| {
                let mut keys = (0..count).map(|index| block_key(shard, &key, series, index));
                keys.any(|key| holes.iter().any(|hole| hole.matches(&key)))
            };
            if decode_if_thin(&key, object).is_some_and(is_hit) {
                hit.push(key);
            }
            ControlFlow::Continue(())
        })?;
    }
    Ok(hit)
}

#[test]
fn a_retired_block_leaves_no_copy_of_its_ids() {
    let outcome = [&NEVER[..], &[7; 100_000]].concat().into();
    let (store, mut rows) = (crate::host::grants::tests::Alike { row: Bytes::new(), outcome }, Vec::new());
    BlockChange::RETIRE
        .add_rows(&store, (ShardId(0), &Key::new('l', "long")), 5, &mut rows, &mut Vec::new())
        .unwrap();
    assert!(matches!(&rows[..], [Row { value: Some(value), .. }] if *value == 5u64.to_be_bytes()));
}
