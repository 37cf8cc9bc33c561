//! A list's old ids lie beside its row, and are read only for the rare task that needs them.
//!
//! A checkpoint [spills](Object::spill_ids) them as a [block](crate::disk::id_blocks), in the same write as the row. That leaves
//! the list *thin*. Every task passes one gate, [`Slot::lacks_ids_for`], which lets through only the kinds that it knows to be
//! harmless. Any other is parked with all that follow it, as for a list that is not in memory, until the list is whole again.
//! Work outside a task gets no thin list from [`Shard::visit`]. So a new kind of task, request or visit is safe without being named here.
//! A list spills only while nothing waits in its slot, so what has passed the gate never finds the boundary moved.

use bytes::Bytes;
use trellis_format::FORMAT_6;
use trellis_lattice::{Key, Object, Spill, Spilled, earliest_id_of_change, earliest_id_of_delta};

use super::slot::Slot;
use super::task::{Replay, Task};
use crate::Action;
use crate::claims::entry::Entry;
use crate::disk::id_blocks::{BlockChange, Blocks};
use crate::disk::read::Read;
use crate::host::context::Context;
use crate::replica::Replica;
use crate::replication::stream::Change;
use crate::shard::Shard;

/// In place of a boundary: the ids are being read, so no task may pass.
const READING: u64 = u64::MAX;

#[derive(Default)]
pub struct OldIds {
    /// That of a thin list, and 0 for a whole one. An edit needs no other line of memory to pass the gate.
    boundary: u64,
    /// Also while the list is whole, so that the same ids need not be written again.
    stored: Option<Box<Stored>>,
}

struct Stored {
    spilled: Spilled,
    /// The last block, until its checkpoint is in the store.
    unstored: Option<Bytes>,
    /// A hole may have taken some, so the list must write them all again.
    is_damaged: bool,
}

impl OldIds {
    pub fn of(object: &impl Object) -> Self {
        object.spilled_ids().map_or_else(Self::default, |spilled| Self::thin(spilled.clone(), None))
    }

    fn thin(spilled: Spilled, unstored: Option<Bytes>) -> Self {
        Self {
            boundary: spilled.before,
            stored: Some(Box::new(Stored { spilled, unstored, is_damaged: false })),
        }
    }

    pub fn is_thin(&self) -> bool {
        self.boundary > 0
    }

    pub fn is_being_read(&self) -> bool {
        self.boundary == READING
    }

    pub fn heap_bytes(&self) -> usize {
        self.stored.as_ref().map_or(0, |_| size_of::<Stored>())
    }

    /// Where a thin list's ids are.
    pub fn blocks(&self) -> Option<Blocks> {
        let stored = self.stored.as_ref().filter(|_| self.is_thin())?;
        Some(Blocks::new(&stored.spilled, stored.unstored.clone()))
    }

    pub fn note_checkpointed(&mut self) {
        self.stored.iter_mut().for_each(|it| it.unstored = None);
    }

    pub fn note_damage(&mut self) {
        debug_assert!(!self.is_thin(), "invariant: a list is whole when it is examined");
        self.stored.iter_mut().for_each(|it| it.is_damaged = true);
    }
}

fn spill_boundary(cx: &Context) -> u64 {
    (cx.clock.wall_micros / 1000).saturating_sub(cx.settings.limits.spilled_id_age.as_millis() as u64)
}

impl Replica {
    /// Recovery merges edits of any age from outside the list's tasks. So a shard that has any of that to do uses whole lists.
    fn may_use_thin_lists(&self) -> bool {
        !self.damage.exists() && !self.checkpoints.is_salvaging() && self.losses.is_empty()
    }
}

impl<O: Object> Slot<O> {
    #[inline]
    pub fn lacks_ids_for(&self, replica: &Replica, task: &Task) -> bool {
        self.old_ids.is_thin() && self.lacks_ids_from(replica, self.earliest_id_needed(task))
    }

    #[inline]
    pub fn lacks_ids_for_change(&self, replica: &Replica, change: &Change) -> bool {
        self.old_ids.is_thin() && self.lacks_ids_from(replica, earliest_id_of_change(change.payload))
    }

    #[inline]
    pub fn lacks_ids_for_edit(&self, replica: &Replica, request: &crate::EditRequest) -> bool {
        self.old_ids.is_thin() && self.lacks_ids_from(replica, request.earliest_id())
    }

    fn lacks_ids_from(&self, replica: &Replica, earliest: Option<u64>) -> bool {
        self.old_ids.is_being_read()
            || earliest.is_some_and(|millis| millis < self.old_ids.boundary)
            || !replica.may_use_thin_lists()
    }

    /// None if it needs no id.
    fn earliest_id_needed(&self, task: &Task) -> Option<u64> {
        match task {
            Task::Request(_, Action::Edit(request)) => request.earliest_id(),
            Task::Change(encoded) | Task::Replay(Replay::Change(encoded)) => {
                earliest_id_of_change(Change::from_bytes(encoded).payload)
            }
            Task::Offer(offer) => earliest_id_of_delta(&offer.edits.as_ref()?.1),
            Task::Apply(_, entry) => self.earliest_id_needed_by(entry),
            Task::Request(
                _,
                Action::Read
                | Action::Cover
                | Action::Order { .. }
                | Action::OrderedRead
                | Action::Outcome { .. },
            )
            | Task::Touch
            | Task::Survey(..)
            | Task::Keep
            | Task::Poll(_)
            | Task::Report(..)
            | Task::Decide(_)
            | Task::Verdict(_)
            | Task::Collect
            | Task::Retire
            | Task::Expire
            | Task::Testify(_, None, ..)
            | Task::Testimony(_, None, _)
            | Task::Found(..)
            | Task::LongOutcome(..) => None,
            _ => Some(0),
        }
    }

    fn earliest_id_needed_by(&self, entry: &Entry) -> Option<u64> {
        let deltas = || entry.offered_edits.iter().chain([&entry.delta]);
        let bytes = deltas().map(Bytes::len).sum();
        if entry.cut.as_ref().is_some_and(|cut| self.object.needs_ids_to_collect(cut, bytes)) {
            return Some(0);
        }
        deltas().filter_map(|delta| earliest_id_of_delta(delta)).min()
    }

    fn may_spill(&self, cx: &Context, replica: &Replica) -> bool {
        cx.format() >= FORMAT_6
            && self.busy.is_none()
            && !self.old_ids.is_being_read()
            && self.old_ids.stored.as_ref().is_none_or(|it| it.unstored.is_none())
            && replica.may_use_thin_lists()
    }

    /// Just before a checkpoint encodes its row. Says what must be written with that, in place of any earlier answer.
    pub fn spill_ids(&mut self, cx: &mut Context, replica: &Replica) -> Option<BlockChange> {
        let (limits, stored) = (&cx.settings.limits, self.old_ids.stored.as_deref());
        let (may_spill, before) = (self.may_spill(cx, replica), spill_boundary(cx));
        let sound = stored.filter(|it| !it.is_damaged).map(|it| &it.spilled);
        let change =
            match may_spill.then(|| self.object.spill_ids(sound, before, limits.spilled_ids)).flatten() {
                Some(Spill { spilled, block }) => {
                    let block = block.map(Bytes::from);
                    cx.counters.id_blocks_written += u64::from(block.is_some());
                    let change = block.as_ref().map(|block| BlockChange::append(&spilled, block));
                    self.old_ids = OldIds::thin(spilled, block);
                    change
                }
                None if self.old_ids.is_thin() => return None,
                None => Some(self.old_ids.stored.take().map(|_| BlockChange::RETIRE)?),
            };
        self.recount(cx, replica.id);
        change
    }
}

impl<O: Object> Shard<O> {
    /// Keeps the task until its object is in memory, with all its ids.
    pub fn park(&mut self, cx: &mut Context, key: &Key, task: Task) {
        let Some(slot) = self.cache.slots.get_mut(key) else { return self.cache.park(cx, key, task) };
        if std::mem::replace(&mut slot.old_ids.boundary, READING) != READING {
            let blocks = slot.old_ids.blocks().expect("a whole list takes any task");
            cx.counters.old_ids_read += 1;
            let bytes = slot.object.spilled_ids().map(Spilled::restored_bytes);
            cx.read(self.replica.id, Read::Ids(key.clone(), blocks), Some(bytes.unwrap_or(0)));
        }
        self.cache.park_for_ids(cx, key, task);
    }

    /// For a list that has just been read. Its row may be from before format 6, or from when its ids were young. Unless
    /// it were edited, it would then be as large at every read.
    pub fn store_again_if_it_would_spill(&mut self, cx: &Context, key: &Key) {
        let Some(slot) = self.cache.slots.get_mut(key) else { return };
        if slot.object.has_ids_to_spill(spill_boundary(cx), cx.settings.limits.spilled_ids)
            && slot.may_spill(cx, &self.replica)
            && cx.can_write()
        {
            self.cache.lists.note_unstored(slot, self.replica.checkpoints.generation);
        }
    }

    pub fn on_ids_read(&mut self, cx: &mut Context, key: &Key, asked: &Blocks, blocks: &[Bytes]) {
        let mut is_awaited = false;
        self.visit_even_if_thin(cx, key, |visit| {
            let slot = &mut *visit.slot;
            is_awaited =
                slot.old_ids.is_being_read() && slot.old_ids.blocks().is_some_and(|it| it.is_same(asked));
            if is_awaited {
                slot.old_ids.boundary = 0;
                if slot.object.restore_ids(&mut blocks.iter().map(|it| &it[..])).is_err() {
                    slot.old_ids.note_damage();
                    visit.discard_for_lost_ids();
                }
                visit.slot.recount(visit.cx, visit.replica.id);
            }
        });
        if is_awaited {
            self.cache.unpark(cx, key).into_iter().for_each(|task| self.run(cx, key, task.into()));
        }
    }
}

#[test]
fn a_thin_list_is_kept_from_all_work_that_is_not_known_to_need_no_old_id() {
    use crate::rig::{ME, Rig, key};
    let mut rig = Rig::new(crate::Tenant::founder(ME));
    let (key, id) = (key(), rig.replica().id);
    rig.shard.cache.park(&mut rig.cx, &key, Task::Keep);
    rig.shard.cache.loaded(&mut rig.cx, id, &key, crate::disk::job::Loaded::Sound(None)).unwrap();
    assert!(rig.shard.visit(&mut rig.cx, &key, |_| ()));
    rig.shard.cache.slots.get_mut(&key).unwrap().old_ids.boundary = 1;
    assert!(!rig.shard.visit(&mut rig.cx, &key, |_| ()));
    let lacks = |task| rig.shard.cache.get(&key).unwrap().lacks_ids_for(&rig.shard.replica, &task);
    assert!(lacks(Task::Salvage) && !lacks(Task::Keep));
}
