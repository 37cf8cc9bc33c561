//! The reads of the store that one object's tasks wait for. Each runs within a [grant](crate::host::grants).

use trellis_lattice::Key;
use trellis_mesh::NodeId;

use super::id_blocks::Blocks;
use super::job::{JobResult, Loaded, find_outcome, load, object_key, outcome_key};
use crate::catch_up::history::Run;
use crate::object::task::Task;
use crate::recovery::outcomes::{MAX_READ_SINGLY, read_stretch};
use crate::store::{Hole, Store, Table};
use crate::{RequestId, ShardId};

pub enum Read {
    Load(Vec<Key>),
    Ids(Key, Blocks),
    /// Looks for an id among an object's outcomes up to a position.
    Find {
        key: Key,
        id: RequestId,
        through: u64,
    },
    /// Reads outcomes for a peer's fetch: those after one position and through another, up to `most_bytes`.
    History {
        key: Key,
        to: NodeId,
        after: u64,
        through: u64,
        most_bytes: usize,
    },
}

/// What a job has left undone, since its grant was too small, and the bytes that each needs.
pub type Unread = Vec<(Read, usize)>;

impl Read {
    pub(super) fn run<S: Store>(
        self,
        (store, shard): (&S, ShardId),
        max_bytes: Option<usize>,
        unread: &mut Unread,
        holes: &mut Vec<Hole>,
    ) -> Result<JobResult, S::Error> {
        let too_long = |table, row: &[u8], max_bytes: Option<usize>| {
            max_bytes.and_then(|max| Some(store.bytes_to_read(table, row)).filter(|bytes| *bytes > max))
        };
        Ok(match self {
            Self::Load(keys) => {
                let (mut rows, mut left) = (Vec::with_capacity(keys.len()), max_bytes);
                for key in keys {
                    if let Some(bytes) = too_long(Table::Objects, &object_key(shard, key.as_bytes()), left) {
                        unread.push((Self::Load(vec![key]), bytes));
                        continue;
                    }
                    let loaded = load(store, shard, &key, holes)?;
                    let (Loaded::Sound(row) | Loaded::Lost(row)) = &loaded;
                    left = left.map(|left| left.saturating_sub(row.as_ref().map_or(0, |row| row.len())));
                    rows.push((key, loaded));
                }
                JobResult::Loaded(rows)
            }
            Self::Ids(key, asked) => {
                let blocks = asked.read(&store.snapshot(shard.0), shard, &key, holes)?;
                JobResult::IdsRead(key, asked, blocks)
            }
            Self::Find { key, id, through } => {
                let mut needed = None;
                let get = |row: &[u8]| {
                    needed = too_long(Table::Outcomes, row, max_bytes);
                    if needed.is_some() { Ok(None) } else { store.get(Table::Outcomes, row) }
                };
                let task = match (find_outcome(get, shard, &key, id), needed) {
                    (_, Some(bytes)) => Task::LongOutcome(id, bytes),
                    (Ok(found), None) => {
                        Task::Found(id, through, found.filter(|it| it.position <= through).map(Box::new))
                    }
                    (Err(error), None) => {
                        holes.extend(S::holes_behind(error)?);
                        Task::Unfindable(id)
                    }
                };
                JobResult::Continue(key, task)
            }
            Self::History { key, to, after, through, most_bytes } => {
                let mut ask_again = |key, bytes| {
                    unread.push((Self::History { key, to, after, through, most_bytes }, bytes));
                    Ok(JobResult::Nothing)
                };
                let first = (after + 1..through + 1).take(MAX_READ_SINGLY as usize);
                let long =
                    first.map(|at| too_long(Table::Outcomes, &outcome_key(shard, &key, at), max_bytes));
                if let Some(longest) = long.max().flatten() {
                    // A run ends with the outcome that fills it.
                    return ask_again(key, longest + if through > after + 1 { most_bytes } else { 0 });
                }
                let allowed = max_bytes.unwrap_or(most_bytes).min(most_bytes);
                let mut stretch = read_stretch(store, shard, (&key, after + 1..through + 1), allowed, holes)?;
                if allowed < most_bytes && stretch.bytes >= allowed {
                    return ask_again(key, stretch.bytes.max(most_bytes));
                }
                // A run says that it has every outcome, so it ends before the first that may be lost.
                let through = stretch.doubtful.first().map_or(stretch.end, |lost| lost.start) - 1;
                stretch.outcomes.retain(|kept| kept.outcome.position <= through);
                let run = Run { after, through, outcomes: stretch.outcomes };
                JobResult::Continue(key, Task::HistoryRead(to, run))
            }
        })
    }
}
