//! A shard's part in a backup, and in a restore.
//!
//! When a backup begins, every replica gives a [`Reach`] that takes in all that it has acknowledged. One replica
//! then comes up to them all, mostly by the streams and catch-ups that run anyway, and makes a checkpoint. What
//! its store then holds is [`export`]ed. Replicas say nothing new to each other for this, and no request waits.
//!
//! A [`Founding`] turns the export back into rows, for a shard that has every object and no history.

use std::borrow::Cow;
use std::collections::HashMap;
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use trellis_format::{FORMAT_5, Format};
use trellis_lattice::{Dot, Key, Malformed, Object, Origin, Point, Seen};

use super::checkpoint::{Base, State};
use super::id_blocks::{decode_if_thin, make_whole};
use super::job::{base_row, object_key, outcome_owner, outcome_rows};
use crate::gc::retired::Unspoken;
use crate::host::context::Context;
use crate::membership::lives::Lives;
pub use crate::object::history::Kept;
pub use crate::object::slot::Head;
use crate::object::slot::{decode_row, decode_unspoken, encode_row_front};
use crate::object::task::Task;
pub use crate::object::used_ids::UsedIds;
use crate::raft::raft_log::{LogEnd, RaftLog};
use crate::recovery::losses::{Horizon, LossDetails, Losses};
use crate::recovery::rejoin::DiskState;
use crate::replication::baseline::BaselineId;
use crate::shard::Shard;
use crate::store::{Row, ScanRemains, Store, Table};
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
            self.visit_even_if_thin(cx, key, |visit| has_it = visit.covers(&frontier));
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
    /// In format 4 it comes just before the horizon, and covers what the objects have retired. It may cover edits that
    /// they lack.
    Retired(Seen),
    /// From format 5 on it comes first, in place of that. Every object has all its edits among these.
    Have(Seen),
    /// What the next object has retired beyond that.
    Unspoken(Key, Seen),
    /// From format 5 on, before the horizon: an accepted loss may have taken the outcome of any id before this Unix millisecond.
    GivenUpIds(u64),
}

/// Is in the `have` of a shard that was restored from one which had lost edits, and went on counting them.
pub const AFTER_A_LOSS: Dot = Dot { origin: Origin(0xfffd << 48), number: 1 };

const WRITTEN: &str = "the store returns what was written to it";

/// One that cannot be decoded reads as a tombstone, so the export is not whole.
fn read_base<S: Store>(store: &S, shard: ShardId) -> Result<Option<Base>, S::Error> {
    let tombstone = |_| Base::tombstone(shard, 0, IdTimes::default());
    Ok(store
        .get(Table::Bases, &object_key(shard, &[]))?
        .map(|row| wire::decode(&row).unwrap_or_else(tombstone)))
}

/// Shows `take` the objects of one checkpoint, each with that checkpoint's state, and with its old ids. It gets no row
/// if some of those are lost.
///
/// A scan sees the store as it was when the scan began. A later state would claim edits that those objects lack, and an
/// earlier one would not cover what they have retired.
fn scan_checkpoint<S: Store>(
    store: &S,
    shard: ShardId,
    mut take: impl FnMut(Option<&State>, Key, Option<&[u8]>) -> ControlFlow<()>,
) -> Result<(), S::Error> {
    let (first, end) = (object_key(shard, &[]), object_key(ShardId(shard.0 + 1), &[]));
    let generation = |base: &Option<Base>| base.as_ref().map(|it| it.generation);
    loop {
        let (base, mut is_unchanged) = (read_base(store, shard)?, None);
        let (snapshot, mut failure) = (store.snapshot(shard.0), Ok(()));
        store.scan(Table::Objects, &first..&end, false, &mut |key, row| {
            let check = || read_base(store, shard).map(|now| generation(&now) == generation(&base));
            let key = Key::from_bytes(&key[first.len()..]).expect(WRITTEN);
            if !matches!(is_unchanged.get_or_insert_with(check), Ok(true)) {
                return ControlFlow::Break(());
            }
            match whole_row(&snapshot, shard, &key, row) {
                Ok(row) => take(base.as_ref().and_then(|it| it.state.as_ref()), key, row.as_deref()),
                Err(error) => {
                    failure = Err(error);
                    ControlFlow::Break(())
                }
            }
        })?;
        failure?;
        if is_unchanged.unwrap_or(Ok(true))? {
            return Ok(());
        }
    }
}

/// With its old ids. None if some of those are lost.
fn whole_row<'a, E>(
    scan: &impl ScanRemains<E>,
    shard: ShardId,
    key: &Key,
    row: &'a [u8],
) -> Result<Option<Cow<'a, [u8]>>, E> {
    let bytes = decode_row(row).map_or(&[][..], |(_, object)| object);
    let Some((mut object, blocks)) = decode_if_thin(key, bytes) else { return Ok(Some(row.into())) };
    Ok(make_whole(scan, (shard, key), &mut object, Some(blocks))?.ok().map(|()| {
        let mut whole = row[..row.len() - bytes.len()].to_vec();
        object.encode(&mut whole);
        whole.into()
    }))
}

/// Shows `take` the items of a stored shard, until it breaks. There is no horizon unless the export is whole.
pub fn export<S: Store>(
    store: &S,
    shard: ShardId,
    format: Format,
    mut take: impl FnMut(Item) -> ControlFlow<()>,
) -> Result<(), S::Error> {
    let (first, end) = (object_key(shard, &[]), object_key(ShardId(shard.0 + 1), &[]));
    // A restored shard has no record of losses. So each head says which ids must not run for lack of an outcome.
    let given_up = read_base(store, shard)?.and_then(|it| it.state).map(|it| it.losses.given_up_id_times());
    let mut take = |mut item: Item| {
        if let (Item::Object(_, head, _), Some(times)) = (&mut item, &given_up) {
            head.note_forgotten(times.clone());
        }
        take(item)
    };
    let (mut positions, mut flow) = (HashMap::new(), ControlFlow::Continue(()));
    let (mut have, mut retired) = (None, Seen::default());
    let mut take_object = |state: Option<&State>, key: Key, row: &[u8]| {
        let Ok(((head, seen), object)) = decode_row(row) else { return ControlFlow::Break(()) };
        if format >= FORMAT_5 && have.is_none() {
            take(Item::Have(have.insert(state.map(have_to_restore).unwrap_or_default()).clone()))?;
        }
        if seen.retirements() > 0 {
            let baseline = |id| state?.baselines.iter().find(|dots| BaselineId::of(dots) == id);
            let unspoken = decode_unspoken(row).expect(WRITTEN).map(|it| it.spelled_out(baseline));
            let mut unspoken = unspoken.unwrap_or_default();
            if let Some(have) = &have {
                unspoken.retain(|dot| !have.has(dot));
                if !unspoken.is_empty() {
                    take(Item::Unspoken(key.clone(), unspoken))?;
                }
            } else {
                [&seen, &unspoken]
                    .into_iter()
                    .chain(state.map(|it| &it.have))
                    .for_each(|it| _ = retired.join(it));
            }
        }
        if head.position > 0 {
            positions.insert(key.clone(), head.position);
        }
        take(Item::Object(key, head, object))
    };
    scan_checkpoint(store, shard, |state, key, row| {
        flow = row.map_or(ControlFlow::Break(()), |row| take_object(state, key, row));
        flow
    })?;
    if flow.is_continue() {
        store.scan(Table::Outcomes, &first..&end, false, &mut |key, value| {
            let Some(name) = outcome_owner(key) else { return flow };
            if !super::job::is_readable_outcome_row(key, value) {
                flow = ControlFlow::Break(());
                return flow;
            }
            let (key, kept) = (Key::from_bytes(name).expect(WRITTEN), super::job::decode_outcome(value));
            // A later checkpoint may have added outcomes that the objects above do not have.
            if positions.get(&key).is_some_and(|position| kept.outcome.position <= *position) {
                flow = take(Item::Outcome(key, kept));
            }
            flow
        })?;
    }
    // A shard that moves away leaves a tombstone before it erases anything.
    let base = read_base(store, shard)?;
    if flow.is_continue() && !retired.is_empty() {
        flow = take(Item::Retired(retired));
    }
    let given_up = base.iter().flat_map(|it| &it.state).map(|it| it.loss_details.horizon(Horizon::Ids));
    if let Some(millis) = given_up.max().filter(|it| *it > 0 && flow.is_continue() && format >= FORMAT_5) {
        flow = take(Item::GivenUpIds(millis));
    }
    let is_whole = |state: &State| !state.damage.has_provisional_objects();
    if flow.is_continue() && base.as_ref().is_none_or(|base| base.state.as_ref().is_some_and(is_whole)) {
        let _ = take(Item::Horizon(base.map(|base| base.forgotten).unwrap_or_default()));
    }
    Ok(())
}

fn have_to_restore(state: &State) -> Seen {
    let mut losses = Losses::new(ShardId(0));
    losses.merge(state.losses.clone(), state.loss_details.clone());
    state.have.iter().chain((!losses.is_empty()).then_some(AFTER_A_LOSS)).collect()
}

/// Makes the rows of a restored shard. Its Raft log is empty but starts at `index`, as if every object had come
/// in one snapshot, so a replica that starts with nothing catches up as it always does.
pub struct Founding {
    pub shard: ShardId,
    pub regions: usize,
    pub index: u64,
    pub have: Seen,
    /// Otherwise only the objects' own vectors cover what others have retired, and `have` must claim too much.
    is_have_given: bool,
    unspoken: Option<(Key, Seen)>,
    deadlines: Vec<(u64, Key)>,
    /// The objects that may hold erased text or its hashes. No edit need ever come to make a leader look at them.
    erasing: Vec<Key>,
    /// Of a backup of format 4: how many receipts have come. The builds of that format number them so, and any of them may
    /// restore it for another seat.
    receipts: Option<u64>,
    loss_details: LossDetails,
}

impl Founding {
    pub fn new(shard: ShardId, regions: usize, index: u64, format: Format) -> Self {
        Self {
            shard,
            regions,
            index,
            have: Seen::default(),
            is_have_given: false,
            unspoken: None,
            deadlines: Vec::new(),
            erasing: Vec::new(),
            receipts: (format < FORMAT_5).then_some(0),
            loss_details: LossDetails::default(),
        }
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
                if !self.is_have_given {
                    self.have.join(object.seen(Point::Merged));
                }
                let unspoken = self.unspoken.take().filter(|(owner, _)| *owner == key);
                let unspoken = unspoken.map(|(_, dots)| Unspoken { dots, ..Unspoken::default() });
                self.deadlines.extend(object.deadline().map(|it| (it, key.clone())));
                if head.erased > 0 && object.is_erasing() && object.has_much_garbage() {
                    self.erasing.push(key.clone());
                }
                let head = head.restored(self.index);
                let mut value = Vec::new();
                encode_row_front(&head, object.seen(Point::Merged), unspoken.as_ref(), &mut value);
                value.extend_from_slice(encoded);
                Ok(vec![Row {
                    table: Table::Objects,
                    key: object_key(self.shard, key.as_bytes()),
                    value: Some(value),
                }])
            }
            Item::Outcome(key, kept) => {
                self.receipts = self.receipts.map(|it| it + u64::from(kept.outcome.alias(&key).is_some()));
                let index = self
                    .receipts
                    .map_or(self.index_by_stamp(kept.outcome.stamp), |it| it.clamp(1, self.index));
                Ok(outcome_rows(self.shard, &key, &Kept { index, ..kept }).collect())
            }
            Item::Retired(retired) => {
                self.have.join(&retired);
                Ok(Vec::new())
            }
            Item::Have(have) => {
                (self.have, self.is_have_given) = (have, true);
                Ok(Vec::new())
            }
            Item::Unspoken(key, dots) => {
                self.unspoken = Some((key, dots));
                Ok(Vec::new())
            }
            Item::GivenUpIds(millis) => {
                self.loss_details.raise_horizon(Horizon::Ids, millis);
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
                    fragments_end: Default::default(),
                    untidy: std::mem::take(&mut self.erasing),
                    deadlines: std::mem::take(&mut self.deadlines),
                    losses: Default::default(),
                    passed_edits: 0,
                    loss_details: std::mem::take(&mut self.loss_details),
                    former_have: Seen::default(),
                    was_base_lost: false,
                    gaps: Vec::new(),
                    first_disk_of: None,
                    may_lack_earlier_edits: false,
                    accepted: None,
                    tail: Default::default(),
                };
                let base = Base { shard: self.shard, generation: 1, forgotten, state: Some(state) };
                Ok(vec![base_row(self.shard, wire::encode(&base))])
            }
        }
    }
}
