//! Recovery. Records for objects are queued as tasks, so the node takes edits as soon as it has read
//! the log, while the objects are still being read in.

use trellis_lattice::{Malformed, Object};

use crate::BatchId;
use crate::disk::checkpoint::Base;
use crate::disk::record::Record;
use crate::host::context::Context;
use crate::membership::tenancy::Presence;
use crate::object::cache::Evicted;
use crate::object::task::{Replay, Task};
use crate::object::visit::Visit;
use crate::recovery::acceptance::StoredAcceptance;
use crate::replica::{Replica, node_of};
use crate::replication::stream::Change;
use crate::shard::Shard;

/// No shard lives to count this far, so counting on from one that passes cannot overflow.
pub fn plausible(generation: u64) -> Result<u64, Malformed> {
    if generation < 1 << 62 { Ok(generation) } else { Err(Malformed) }
}

/// Whether the log's records of a shard continue what the store has of it.
///
/// A store that is older than its log lacks the records that the log has let go of. Replaying the later ones on it
/// would give a replica that claims every edit and has only some.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Chain {
    #[default]
    Unknown,
    Whole,
    /// The store is then taken for an old disk, and the records are salvaged.
    Broken,
}

impl Replica {
    pub fn restore(&mut self, cx: &mut Context, base: Base) -> Result<(), Malformed> {
        self.checkpoints.start_at(plausible(base.generation)?);
        let Some(mut state) = base.state else {
            self.tenancy.presence = Presence::Gone;
            return Ok(());
        };
        if state.lives.len() != cx.settings.regions || !state.raft.is_sound() {
            return Err(Malformed);
        }
        self.checkpoints.restored = Evicted { seen: state.have.clone(), index: state.copied };
        self.resume_streams(&state.have);
        self.unspread_edits.stored = state.have.clone();
        self.checkpoints.replays_onto = state.have;
        self.sources.copied = state.copied;
        state.baselines.into_iter().for_each(|dots| self.baselines.restore(dots));
        for (key, seen) in state.strays {
            self.unspread_edits.restore_stray(&key, &seen);
            self.strays.insert(cx.now(), key, seen);
        }
        self.lives.restore(&state.lives);
        (self.standing.disk, self.standing.first_disk_of) = (state.disk, state.first_disk_of);
        self.standing.may_lack_earlier_edits = state.may_lack_earlier_edits;
        self.standing.past = state.tail.seat_past.body;
        self.checkpoints.was_base_lost = state.was_base_lost;
        self.checkpoints.salvage.gaps = state.gaps;
        (self.checkpoints.tag, self.checkpoints.latest_tag) = (state.tag, state.tag);
        cx.expiry.corroborate(state.present, false);
        for (key, remains) in state.unsalvaged {
            self.restore_remains(&key, remains)?;
        }
        self.fragments.extend(state.fragments);
        self.fragments.note_own_hole(state.fragments_end);
        self.damage.restore(state.damage, state.tail.spare_rows)?;
        self.damage.stored_acceptance = StoredAcceptance::restored(state.accepted, state.raft.era);
        self.damage.note_former_have(&state.former_have);
        self.losses.merge(state.losses, state.loss_details);
        self.restore_hindsight(cx, &state.tail.seat_past.hindsight);
        state.deadlines.iter().for_each(|(deadline, key)| self.deadlines.set(key, Some(*deadline)));
        state.untidy.iter().for_each(|key| self.untidy.insert_even_if_full(key));
        self.stability.note_passed_edits(state.passed_edits);
        state.raft.seats = cx.settings.regions as u64;
        self.group.dispatched = state.raft.start.index;
        *self.group.log_mut() = state.raft;
        self.dispatch_committed(cx);
        Ok(())
    }

    /// A record from before the store's checkpoint is in it, unless the node made it while this store was set aside.
    pub(super) fn pass_over(&mut self, cx: &Context, record: &Record) {
        if let Record::Change(change) = record
            && node_of(change.dot.origin) == cx.settings.node
            && !self.checkpoints.replays_onto.has(change.dot)
            && !self.tenancy.is_gone()
        {
            self.checkpoints.note_write(BatchId(0));
            self.salvage(change);
        }
    }

    fn replay_on(&mut self, key: trellis_lattice::Key, replay: Replay) {
        self.checkpoints.replaying += 1;
        self.tasks.push_back((key, Task::Replay(replay)));
    }
}

impl<O: Object> Shard<O> {
    pub fn replay(&mut self, cx: &mut Context, generation: u64, record: Record) -> Result<(), Malformed> {
        let replica = &mut self.replica;
        replica.weigh_hole(Some(generation));
        if replica.checkpoints.has_discarded(generation) {
            return Ok(());
        }
        replica.replay_hindsight(cx, &record);
        replica.unspread.note_record(cx, &record);
        replica.compare_with_store(generation, &record);
        let Some(record) = replica.unless_landmark(generation, record) else { return Ok(()) };
        // The node has since run without this store, and counted its generations afresh.
        if replica.checkpoints.opened.is_some_and(|opened| generation < opened) {
            replica.checkpoints.chain = Chain::Broken;
            replica.note_forgotten();
        }
        if generation < replica.checkpoints.stored {
            replica.pass_over(cx, &record);
            return Ok(());
        }
        replica.tenancy.presence = Presence::Closed;
        let checkpoints = &mut replica.checkpoints;
        checkpoints.note_write(BatchId(0));
        // A checkpoint that the store has lost may have held what was in the damage.
        let follows_gap = match record {
            Record::Continues(_, tag) => tag == checkpoints.latest_tag,
            _ => generation == checkpoints.generation,
        };
        if checkpoints.has_gap && !follows_gap {
            checkpoints.chain = Chain::Broken;
        }
        if checkpoints.chain != Chain::Whole
            && !matches!(record, Record::Continues(base, tag) if (base, tag) == (checkpoints.stored, checkpoints.tag))
        {
            // A later generation, so that the next start skips these records once there is a checkpoint.
            checkpoints.generation = checkpoints.generation.max(plausible(generation)? + 1);
            checkpoints.chain = Chain::Broken;
            replica.note_forgotten();
            replica.salvage_record(cx, generation, record);
            return Ok(());
        }
        checkpoints.generation = checkpoints.generation.max(plausible(generation)?);
        // Not the shard's generation, which an earlier run's broken chain may have raised beyond this run's.
        (checkpoints.chain, checkpoints.opened) = (Chain::Whole, Some(generation));
        match record {
            Record::Continues(_, tag) => {
                (replica.checkpoints.latest_tag, replica.checkpoints.has_gap) = (tag, false)
            }
            Record::Change(change) => {
                replica.streams.replayed(change.dot);
                replica.replay_on(change.key.clone(), Replay::Change(change.to_bytes()));
            }
            Record::History(key, run) => replica.checkpoints.logged_runs.add(key, run),
            Record::Fetched(mut fetched) => {
                replica.checkpoints.logged_runs.complete(&mut fetched);
                replica.replay_on(fetched.key.clone(), Replay::Fetched(fetched));
            }
            Record::Baseline(dots) => replica.baselines.restore(dots),
            // Objects that it had ticked off may be among those that are lost.
            Record::Bookmark(bookmark) => {
                bookmark.iter().for_each(|it| replica.checkpoints.restored.cover(&it.reached));
                replica.catch_up.restore(bookmark.filter(|_| !replica.damage.exists()))
            }
            Record::CaughtUp(mark) => {
                replica.catch_up.restore_end();
                replica.checkpoints.restored.cover(&mark);
                replica.caught_up(&mark);
            }
            Record::Confirmed(at, late) => _ = replica.note_confirmed(at, late),
            Record::Entries { after, entries } => {
                replica.group.log_mut().append(after.index.saturating_add(1), entries)?
            }
            Record::Hard(hard) if hard.commit > replica.group.log().end().index => return Err(Malformed),
            Record::Hard(hard) => {
                replica.group.log_mut().hard = hard;
                replica.dispatch_committed(cx);
            }
            Record::Snapshot { start, era } => replica.skip_to(start, era),
            Record::Lives(lives) => replica.lives.restore(&lives),
            Record::Present(millis) => cx.expiry.corroborate(millis.body, false),
            Record::Reached(_)
            | Record::Acknowledged(_)
            | Record::Unspread(_)
            | Record::Unnamed(_)
            | Record::UnspreadEdits(_)
            | Record::FormerHave(_) => {}
            Record::Disk(state) => replica.standing.disk = state,
            Record::MayLackEarlierEdits(may_lack) => replica.standing.may_lack_earlier_edits = may_lack,
            Record::FirstDiskOf(tenancy) => replica.standing.first_disk_of = tenancy,
            Record::SeatPast(past) => replica.standing.past = past,
        }
        Ok(())
    }
}

impl<O: Object> Visit<'_, O> {
    /// Records were written in the order in which they changed the object, so each finds what it needs.
    pub fn replay(&mut self, replay: Replay) {
        match replay {
            Replay::Change(encoded) => self.on_replayed_change(&Change::from_bytes(&encoded)),
            Replay::Fetched(fetched) => drop(self.merge_fetched(&fetched, None)),
        }
        self.replica.checkpoints.replaying -= 1;
    }

    fn on_replayed_change(&mut self, change: &Change) {
        if self.covers(&change.author) {
            self.merge_change(change);
            self.note_strays();
        } else {
            self.on_change(change);
        }
    }
}
