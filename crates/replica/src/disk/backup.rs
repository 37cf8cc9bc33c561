//! A shard's part in a backup, and in a restore.
//!
//! When a backup begins, every replica gives a [`Reach`] that takes in all that it has acknowledged. One replica
//! then comes up to them all, mostly by the streams and catch-ups that run anyway, and makes a checkpoint. What
//! its store then holds is [`export`]ed. Replicas say nothing new to each other for this, and no request waits.
//!
//! A [`Founding`] turns the export back into rows, for a shard that has every object and no history.

use std::collections::HashMap;
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use trellis_lattice::{Dot, Key, Malformed, Object, Point, Seen};

use super::checkpoint::{Base, State};
use super::job::{base_row, object_key, outcome_owner, outcome_rows};
use crate::host::context::Context;
use crate::life::lives::Lives;
use crate::life::rejoin::DiskState;
pub use crate::object::history::Kept;
pub use crate::object::slot::Head;
use crate::object::slot::{decode_row, decode_unspoken, encode_row_front};
use crate::object::task::Task;
pub use crate::object::used_ids::UsedIds;
use crate::order::raft_log::{LogEnd, RaftLog};
use crate::shard::Shard;
use crate::store::{Row, Store, Table};
use crate::{Frontier, IdTimes, ShardId, wire};

/// How far one replica had come at some moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reach {
    have: Seen,
    index: u64,
    /// Objects with edits that are beyond `have`.
    strays: Vec<(Key, Seen)>,
    /// A client may have been told of a turn that no replica knows to be decided: its coordinator has since restarted
    /// or lost its disk. So all that is logged counts, until it is applied or a later term has ended it.
    log: LogEnd,
    /// Acknowledged edits are known to be lost, and no operator has accepted that. So no copy has all that it should.
    knows_of_loss: bool,
}

impl Reach {
    /// Whether it is no use to wait for a copy that includes it.
    pub fn is_hopeless(&self) -> bool {
        self.knows_of_loss
    }
}

impl<O: Object> Shard<O> {
    /// None while it is still reading back what it acknowledged in an earlier life.
    pub fn reach(&self) -> Option<Reach> {
        let replica = &self.replica;
        let has_log = replica.standing.disk.forgot.is_none() && replica.fragments.is_empty();
        let is_whole = has_log && replica.checkpoints.replaying == 0 && !replica.checkpoints.is_salvaging();
        // `have` may be lost with the edits that only this replica had, but the log still names their objects.
        let unspread = replica.unspread.first_edits().chain(replica.unshared_edits());
        let unspread = unspread.filter(|_| replica.damage.exists());
        let unspread = unspread.map(|(key, dot)| (key.clone(), Seen::from_iter([dot])));
        is_whole.then(|| Reach {
            have: replica.streams.have(),
            index: replica.copied().max(replica.group.dispatched),
            strays: replica.strays.to_vec().into_iter().chain(unspread).collect(),
            log: replica.group.log().end(),
            knows_of_loss: replica.losses.is_unaccepted() || replica.checkpoints.salvage.has_gaps(),
        })
    }

    /// Whether the objects here include all of `reach`. If not, asks for what would not come by itself.
    pub fn come_up_to(&mut self, cx: &mut Context, reach: &Reach) -> bool {
        let (replica, group) = (&self.replica, &self.replica.group);
        let mut covers = replica.checkpoints.replaying == 0
            && !replica.damage.exists()
            && !reach.knows_of_loss
            && !replica.losses.is_unaccepted()
            && replica.streams.have().covers(&reach.have)
            && replica.copied() >= reach.index
            && group.applied_end() >= reach.log;
        let strays = reach.strays.iter().map(|(key, seen)| (key, Frontier { turn: 0, seen: seen.clone() }));
        for (key, frontier) in strays {
            let mut has_it = false;
            self.visit(cx, key, |visit| has_it = visit.covers(&frontier));
            if !has_it {
                covers = false;
                self.run(cx, key, Task::Seek(frontier));
            }
        }
        covers
    }

    /// The generation of the first checkpoint that holds every object as it is now.
    pub fn next_generation(&self) -> u64 {
        self.replica.checkpoints.generation
            + u64::from(self.replica.checkpoints.is_drafting() || !self.cache.lists.dirty.is_empty())
    }

    /// Whether the store has that generation. If not, hurries it.
    pub fn store_through(&mut self, cx: &mut Context, generation: u64) -> bool {
        if self.replica.checkpoints.generation < generation {
            self.checkpoint(cx);
        }
        self.replica.checkpoints.stored >= generation
    }
}

/// One piece of an exported shard. Objects come before outcomes.
#[derive(Debug, Serialize, Deserialize)]
pub enum Item<'a> {
    Object(Key, Head, &'a [u8]),
    Outcome(Key, Kept),
    /// The last. Ids from these times have expired, and their outcomes may be missing.
    Horizon(IdTimes),
    /// Comes just before the horizon, and covers what the objects have retired.
    Retired(Seen),
}

/// Shows `take` the items of a stored shard, until it breaks. There is no horizon unless the export is whole.
pub fn export<S: Store>(
    store: &S,
    shard: ShardId,
    mut take: impl FnMut(Item) -> ControlFlow<()>,
) -> Result<(), S::Error> {
    const WRITTEN: &str = "the store returns what was written to it";
    let (first, end) = (object_key(shard, &[]), object_key(ShardId(shard.0 + 1), &[]));
    let (mut positions, mut flow) = (HashMap::new(), ControlFlow::Continue(()));
    let mut retired = Seen::default();
    store.scan(Table::Objects, &first..&end, false, &mut |key, row| {
        let key = Key::from_bytes(&key[first.len()..]).expect(WRITTEN);
        let ((head, seen), object) = decode_row(row).expect(WRITTEN);
        if seen.retirements() > 0 {
            retired.join(&seen);
            decode_unspoken(row).expect(WRITTEN).inspect(|unspoken| _ = retired.join(&unspoken.dots));
        }
        if head.position > 0 {
            positions.insert(key.clone(), head.position);
        }
        flow = take(Item::Object(key, head, object));
        flow
    })?;
    if flow.is_continue() {
        store.scan(Table::Outcomes, &first..&end, false, &mut |key, value| {
            let Some(name) = outcome_owner(key) else { return flow };
            let (key, kept) = (Key::from_bytes(name).expect(WRITTEN), super::job::decode_outcome(value));
            // A later checkpoint may have added outcomes that the objects above do not have.
            if positions.get(&key).is_some_and(|position| kept.outcome.position <= *position) {
                flow = take(Item::Outcome(key, kept));
            }
            flow
        })?;
    }
    // A shard that moves away leaves a tombstone before it erases anything.
    let base = store.get(Table::Bases, &first)?.map(|row| wire::decode::<Base>(&row).expect(WRITTEN));
    if flow.is_continue() && !retired.is_empty() {
        for state in base.iter().flat_map(|base| &base.state) {
            state.baselines.iter().chain([&state.have]).for_each(|dots| _ = retired.join(dots));
        }
        flow = take(Item::Retired(retired));
    }
    let is_whole = |state: &State| !state.damage.has_provisional_objects();
    if flow.is_continue() && base.as_ref().is_none_or(|base| base.state.as_ref().is_some_and(is_whole)) {
        let _ = take(Item::Horizon(base.map(|base| base.forgotten).unwrap_or_default()));
    }
    Ok(())
}

/// Makes the rows of a restored shard. Its Raft log is empty but starts at `index`, as if every object had come
/// in one snapshot, so a replica that starts with nothing catches up as it always does.
pub struct Founding {
    pub shard: ShardId,
    pub regions: usize,
    pub index: u64,
    pub have: Seen,
    deadlines: Vec<(u64, Key)>,
}

impl Founding {
    pub fn new(shard: ShardId, regions: usize, index: u64) -> Self {
        Self { shard, regions, index, have: Seen::default(), deadlines: Vec::new() }
    }

    /// The old indexes mean nothing in the new log. The feed gives the oldest receipts first, or a reader would have to get
    /// through them all before those expire. Any `index` keeps each list in order; the backup's Unix second spreads them best.
    fn index_by_stamp(&self, stamp: u64) -> u64 {
        (self.index / 2 + stamp / 1000).saturating_sub(self.index.saturating_mul(1000)).clamp(1, self.index)
    }

    /// The horizon gives the shard's base, so it must be stored last.
    pub fn rows<O: Object>(&mut self, item: Item) -> Result<Vec<Row>, Malformed> {
        match item {
            Item::Object(key, head, encoded) => {
                let object = O::decode(&key, encoded)?;
                self.have.join(object.seen(Point::Merged));
                self.deadlines.extend(object.deadline().map(|it| (it, key.clone())));
                let head = Head { index: self.index, indexed_turn: head.turn, ..head };
                let mut value = Vec::new();
                encode_row_front(&head, object.seen(Point::Merged), None, &mut value);
                value.extend_from_slice(encoded);
                Ok(vec![Row {
                    table: Table::Objects,
                    key: object_key(self.shard, key.as_bytes()),
                    value: Some(value),
                }])
            }
            Item::Outcome(key, kept) => {
                let index = self.index_by_stamp(kept.outcome.stamp);
                Ok(outcome_rows(self.shard, &key, &Kept { index, ..kept }).collect())
            }
            Item::Retired(retired) => {
                self.have.join(&retired);
                Ok(Vec::new())
            }
            Item::Horizon(forgotten) => {
                let mut raft = RaftLog::default();
                raft.skip_to(LogEnd { term: 1, index: self.index }, 0);
                let state = State {
                    have: self.have.iter().filter(Dot::is_edit).collect(),
                    baselines: Vec::new(),
                    copied: self.index,
                    strays: Vec::new(),
                    lives: Lives::new(self.regions).all().to_vec(),
                    // So every seat must answer before the first election, which only a restored one can win.
                    disk: DiskState { filled: true, ..DiskState::default() },
                    present: 0,
                    tag: 0,
                    raft,
                    damage: Default::default(),
                    unsalvaged: Vec::new(),
                    fragments: Vec::new(),
                    fragments_end: LogEnd::default(),
                    untidy: Vec::new(),
                    deadlines: std::mem::take(&mut self.deadlines),
                    losses: Default::default(),
                    passed_edits: 0,
                    loss_details: Default::default(),
                    former_have: Seen::default(),
                    was_base_lost: false,
                    gaps: Vec::new(),
                    first_disk_of: None,
                    may_lack_earlier_edits: false,
                    accepted: None,
                };
                let base = Base { shard: self.shard, generation: 1, forgotten, state: Some(state) };
                Ok(vec![base_row(self.shard, wire::encode(&base))])
            }
        }
    }
}
