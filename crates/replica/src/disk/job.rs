//! Work on the store, which the caller runs on other threads, and the layout of the store's keys.

use std::ops::ControlFlow;

use bytes::Bytes;
use trellis_lattice::Key;
use trellis_mesh::NodeId;

use crate::object::history::Kept;
use crate::object::slot::decode_row;
use crate::object::task::Task;
use crate::spread::catch_up::{Listed, Span, Summary};
use crate::spread::fetch::Fetch;
use crate::store::{Row, Store, Table};
use crate::{Outcome, RequestId, ShardId, wire};

/// A scan gives way after looking at this many times the rows that it may list.
const SCAN_FACTOR: usize = 16;

pub struct Job {
    pub(crate) shard: ShardId,
    pub(crate) work: Work,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobKind {
    /// A request waits for it.
    Read,
    /// Long, and in no hurry.
    Bulk,
    /// Must run after the host's earlier writes.
    Write,
}

pub enum Work {
    Load(Vec<Key>),
    /// Looks for an id among an object's outcomes up to a position.
    Find {
        key: Key,
        id: RequestId,
        through: u64,
    },
    /// Reads the outcomes that the answer to a fetch needs.
    History {
        to: NodeId,
        fetch: Box<Fetch>,
        through: u64,
        most: usize,
    },
    Scan {
        to: NodeId,
        pull: u64,
        span: Span,
        from_key: Vec<u8>,
        most: usize,
    },
    /// Stores outcomes ahead of their object.
    Stage {
        key: Key,
        from: NodeId,
        bulk: bool,
        outcomes: Vec<Kept>,
    },
    Checkpoint {
        rows: Vec<Row>,
        expired: u64,
    },
    /// Replaces the shard by this tombstone, in one step, so that no crash can leave a part of it behind.
    Erase(Vec<u8>),
}

/// The result of a [`Job`], for the host that made it.
pub struct Done {
    pub(crate) shard: ShardId,
    pub(crate) result: JobResult,
}

pub enum JobResult {
    Loaded(Vec<(Key, Option<Bytes>)>),
    Continue(Key, Task),
    Scanned(NodeId, Listed),
    Checkpointed,
    Erased,
}

pub fn object_key(shard: ShardId, key: &[u8]) -> Vec<u8> {
    [&shard.0.to_be_bytes(), key].concat()
}

/// The length keeps the outcomes of one object together, whatever other names begin like its own.
fn outcome_key(shard: ShardId, key: &Key, position: u64) -> Vec<u8> {
    let key = key.as_bytes();
    [&shard.0.to_be_bytes()[..], &(key.len() as u16).to_be_bytes(), key, &position.to_be_bytes()].concat()
}

/// No position begins with this byte, so an object's index follows its outcomes and no scan of those meets it.
const INDEX_MARK: u8 = 0xff;

fn index_key(shard: ShardId, key: &Key, id: RequestId) -> Vec<u8> {
    let mut bytes = outcome_key(shard, key, 0);
    bytes.truncate(bytes.len() - size_of::<u64>());
    bytes.push(INDEX_MARK);
    bytes.extend_from_slice(&id.0);
    bytes
}

/// The object's name in the key of an outcome. None for a row of the index.
pub fn outcome_owner(row_key: &[u8]) -> Option<&[u8]> {
    let (length, rest) = row_key.get(size_of::<ShardId>()..)?.split_first_chunk()?;
    let (name, position) = rest.split_at_checked(u16::from_be_bytes(*length).into())?;
    (position.len() == size_of::<u64>()).then_some(name)
}

/// The outcome by its position, and its position by its id. Both start with the id's time, and expire together.
pub fn outcome_rows(shard: ShardId, key: &Key, kept: &Kept) -> [Row; 2] {
    let Outcome { id, position, .. } = kept.outcome;
    let mut value = Vec::with_capacity(72 + kept.outcome.bytes.len());
    value.extend_from_slice(&id.unix_millis().to_be_bytes());
    let mut pointer = value.clone();
    wire::append(&mut value, kept);
    wire::append(&mut pointer, &position);
    [(outcome_key(shard, key, position), value), (index_key(shard, key, id), pointer)]
        .map(|(key, value)| Row { table: Table::Outcomes, key, value: Some(value) })
}

/// Takes two reads at most, however many outcomes the object has.
fn find_outcome<S: Store>(
    store: &S,
    shard: ShardId,
    key: &Key,
    id: RequestId,
) -> Result<Option<Outcome>, S::Error> {
    let Some(pointer) = store.get(Table::Outcomes, &index_key(shard, key, id))? else { return Ok(None) };
    let position =
        wire::decode(&pointer[size_of::<u64>()..]).expect("the store returns what was written to it");
    let value = store.get(Table::Outcomes, &outcome_key(shard, key, position))?;
    Ok(value.map(|value| decode_outcome(&value).outcome))
}

pub fn base_row(shard: ShardId, base: Vec<u8>) -> Row {
    Row { table: Table::Bases, key: object_key(shard, &[]), value: Some(base) }
}

pub fn decode_outcome(value: &[u8]) -> Kept {
    wire::decode(&value[size_of::<u64>()..]).expect("the store returns what was written to it")
}

impl Job {
    pub fn kind(&self) -> JobKind {
        match self.work {
            Work::Load(_) | Work::Find { .. } | Work::History { .. } => JobKind::Read,
            Work::Scan { .. } => JobKind::Bulk,
            Work::Stage { .. } | Work::Checkpoint { .. } | Work::Erase(_) => JobKind::Write,
        }
    }

    pub fn run<S: Store>(self, store: &S) -> Result<Done, S::Error> {
        let shard = self.shard;
        let result = match self.work {
            Work::Load(keys) => {
                let load =
                    |key: Key| Ok((store.get(Table::Objects, &object_key(shard, key.as_bytes()))?, key));
                JobResult::Loaded(
                    keys.into_iter()
                        .map(|key| load(key).map(|(row, key)| (key, row)))
                        .collect::<Result<_, _>>()?,
                )
            }
            Work::Find { key, id, through } => {
                let found =
                    find_outcome(store, shard, &key, id)?.filter(|outcome| outcome.position <= through);
                JobResult::Continue(key, Task::Found(id, through, found.map(Box::new)))
            }
            Work::History { to, fetch, through, most } => {
                let mut outcomes = Vec::new();
                let first = outcome_key(shard, &fetch.key, fetch.position + 1);
                store.scan(
                    Table::Outcomes,
                    &first..&outcome_key(shard, &fetch.key, through + 1),
                    false,
                    &mut |_, value| {
                        outcomes.push(decode_outcome(value));
                        stop_if(outcomes.len() >= most)
                    },
                )?;
                JobResult::Continue(fetch.key.clone(), Task::ServeWith(to, fetch, outcomes, through))
            }
            Work::Scan { to, pull, span, from_key, most } => {
                let (objects, next_key) = scan(store, shard, &span, &from_key, most)?;
                JobResult::Scanned(to, Listed { pull, span, objects, next_key })
            }
            Work::Stage { key, from, bulk, outcomes } => {
                store.write(outcomes.iter().flat_map(|kept| outcome_rows(shard, &key, kept)).collect())?;
                JobResult::Continue(
                    key,
                    Task::Staged(from, outcomes.last().map_or(0, |kept| kept.outcome.position), bulk),
                )
            }
            Work::Checkpoint { rows, expired } => {
                store.write(rows)?;
                store.expire_outcomes(expired);
                JobResult::Checkpointed
            }
            Work::Erase(tombstone) => {
                store.reset(base_row(shard, tombstone))?;
                JobResult::Erased
            }
        };
        Ok(Done { shard, result })
    }
}

fn stop_if(stop: bool) -> ControlFlow<()> {
    if stop { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
}

pub fn shard_end(shard: ShardId) -> [u8; 4] {
    (shard.0 + 1).to_be_bytes()
}

/// A page of the objects in `span`, and the key to go on from.
type Page = (Vec<Summary>, Option<Vec<u8>>);

fn scan<S: Store>(
    store: &S,
    shard: ShardId,
    span: &Span,
    from_key: &[u8],
    most: usize,
) -> Result<Page, S::Error> {
    let (mut objects, mut next_key, mut seen_rows) = (Vec::new(), None, 0);
    store.scan(Table::Objects, &object_key(shard, from_key)..&shard_end(shard), false, &mut |key, row| {
        let key = &key[size_of::<ShardId>()..];
        if objects.len() >= most || seen_rows >= most * SCAN_FACTOR {
            next_key = Some(key.to_vec());
            return ControlFlow::Break(());
        }
        seen_rows += 1;
        let ((head, seen), _) = decode_row(row).expect("the store returns what was written to it");
        if span.includes(&seen, head.index) {
            objects.extend(Key::from_bytes(key).map(|key| Summary::new(key, &head, seen, false)));
        }
        ControlFlow::Continue(())
    })?;
    Ok((objects, next_key))
}
