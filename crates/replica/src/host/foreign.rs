//! Reading the objects of a folder for an import, on a host that has recovered a copy of it and will never have a peer.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use trellis_lattice::{Dot, Key, Object, Point, list};

use super::Host;
use super::kinship::Memory;
use crate::claims::entry::{Command, Entry};
use crate::disk::id_blocks::make_whole;
use crate::disk::job::{decode_outcome, is_readable_outcome_row, object_key, outcome_key};
use crate::gc::retired::Unspoken;
use crate::object::slot::{Head, Slot};
use crate::object::task::Task;
use crate::raft::raft_log::RaftLog;
use crate::shard::Shard;
use crate::store::{Store, Table};
use crate::{Fingerprint, Frontier, IdTimes, Outcome, ShardId};

const WRITTEN: &str = "the store returns what was written to it";
const MAX_STEPS: usize = 4096;

/// An object as a folder has it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Foreign {
    pub key: Key,
    /// Encoded.
    pub object: Vec<u8>,
    /// What it is after the entries that the folder had logged and not taken. A client may have been told of those.
    pub logged: Option<Box<Foreign>>,
    /// The outcomes of its checkouts that are not erased, the oldest first. No node can take them, so they are not sent.
    #[serde(skip)]
    pub receipts: Vec<Outcome>,
    pub(super) head: Head,
    pub(super) memory: Memory,
    /// How much of each claimed item was won, as far as the folder still has those outcomes.
    pub(super) won: Vec<(Vec<u8>, i64)>,
    /// The position of its last step that may have released a claim, or 0.
    pub(super) last_release: u64,
    /// Of the ids that may have run. Beyond its last step or the present it has no others, since new ids come from there.
    pub(super) id_times: IdTimes,
    /// The positions and stamps of its latest steps, as far as the folder still has those outcomes.
    pub(super) steps: Vec<(u64, u64)>,
}

impl Foreign {
    pub fn position(&self) -> u64 {
        self.head.position
    }

    /// About how many it takes to hold, and to send.
    pub fn bytes(&self) -> usize {
        let receipts: usize = self.receipts.iter().map(|it| it.bytes.len()).sum();
        let own =
            self.key.as_bytes().len() + self.object.len() + receipts + self.memory.dots() * size_of::<Dot>();
        size_of::<Head>() + size_of_val(&*self.steps) + own + self.logged.as_ref().map_or(0, |it| it.bytes())
    }
}

impl<O: Object> Host<O> {
    /// Merges all that waits behind damage, and says whether it has. If not, the caller runs its jobs and asks again.
    pub fn salvage_alone(&mut self, id: ShardId) -> bool {
        let done = self.with(id, |shard, cx| {
            let salvaged = shard.replica.checkpoints.salvage.keys();
            let keys = Vec::from_iter(salvaged.chain(shard.cache.slots.values().map(|it| &it.key)).cloned());
            let mut is_done = true;
            for key in keys {
                if !shard.visit(cx, &key, |visit| visit.salvage_alone()) {
                    shard.run(cx, &key, Task::Seek(Frontier::default()));
                    is_done = false;
                }
            }
            is_done
        });
        done.unwrap_or(true)
    }

    /// Whether the store or the log has anything of the shard. Ask before it is placed.
    pub fn has_trace_of(&self, id: ShardId) -> bool {
        self.shard(id).is_some()
    }

    /// Whether some object has yet to get what the log has for it.
    pub fn is_replaying(&self, id: ShardId) -> bool {
        self.shard(id).is_some_and(|shard| shard.replica.checkpoints.replaying > 0)
    }

    /// Whether the shard's log has a hole, its store is older than its log, or it had found a loss that was not yet made up for.
    pub fn has_known_gap(&self, id: ShardId) -> bool {
        self.shard(id).is_some_and(|Shard { replica, .. }| {
            replica.standing.disk.forgot.is_some()
                || replica.damage.exists()
                || replica.losses.is_unaccepted()
                || replica.checkpoints.salvage.has_gaps()
        })
    }

    /// Shows `take` each object of the shard, until it breaks. Beneath a hole that is an older version, if any.
    /// Says whether the objects have a hole. `present_millis` is the Unix time, from which new ids come.
    pub fn visit_objects<S: Store>(
        &self,
        id: ShardId,
        store: &S,
        present_millis: u64,
        mut take: impl FnMut(Foreign) -> ControlFlow<()>,
    ) -> Result<bool, S::Error> {
        let Some(Shard { replica, cache, .. }) = self.shard(id) else { return Ok(false) };
        let (first, end) = (object_key(id, &[]), object_key(ShardId(id.0 + 1), &[]));
        // Only reading finds a hole. The shard's `have` does not hold for what is beneath one, so this must be known first.
        let mut has_hole = !store
            .scan_remains(Table::Objects, &first..&end, &mut |_, _| ControlFlow::Continue(()))?
            .is_empty();
        let has_lost_edits = has_hole || self.has_known_gap(id);
        let cached: BTreeMap<_, _> = cache.slots.values().map(|slot| (&slot.key, slot)).collect();
        let (mut entries, mut flow) = (entries_by_key(replica.group.log()), Ok(ControlFlow::Continue(())));
        let keys_of_entries = Vec::from_iter(entries.keys().cloned());
        let mut show = |key: Key, head: Head, unspoken: Option<&Unspoken>, object: O, is_real: bool| {
            let entries = entries.remove(&key).unwrap_or_default();
            if !is_real && entries.is_empty() {
                return Ok(ControlFlow::Continue(()));
            }
            let recent = cached.get(&key).into_iter().flat_map(|slot| &slot.history.recent);
            let (mut memory, recent) =
                (Memory::of(replica, &key, unspoken), recent.map(|it| it.outcome.clone()).collect());
            memory.has_lost_edits |= has_lost_edits;
            let copy = Reading { key, head, memory, object, recent };
            let logged =
                copy.after(&entries).map(|it| it.into_foreign(id, store, present_millis)).transpose()?;
            Ok(take(Foreign {
                logged: logged.map(Box::new),
                ..copy.into_foreign(id, store, present_millis)?
            }))
        };
        let goes_on =
            |flow: &Result<ControlFlow<()>, S::Error>| flow.as_ref().is_ok_and(|it| it.is_continue());
        let mut show_whole = |slot: &Slot<O>, has_hole: &mut bool| {
            let mut object = slot.object.clone();
            if make_whole(&store.snapshot(id.0), (id, &slot.key), &mut object, slot.old_ids.blocks())?
                .is_err()
            {
                *has_hole = true;
                return Ok(ControlFlow::Continue(()));
            }
            show(slot.key.clone(), slot.head.clone(), slot.unspoken.as_deref(), object, true)
        };
        for slot in cached.values() {
            if goes_on(&flow) {
                flow = show_whole(slot, &mut has_hole);
            }
        }
        store.scan_remains(Table::Objects, &first..&end, &mut |key, row| {
            let key = Key::from_bytes(&key[first.len()..]).expect(WRITTEN);
            if goes_on(&flow) && !cached.contains_key(&key) {
                match Slot::<O>::new(key, Some(row)) {
                    Ok(it) => flow = show_whole(&it, &mut has_hole),
                    Err(_) => has_hole = true,
                }
            }
            if goes_on(&flow) { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        for key in keys_of_entries {
            if goes_on(&flow) {
                flow = show(key.clone(), Head::default(), None, O::empty(&key), false);
            }
        }
        flow.map(|_| has_hole)
    }
}

/// In the order of the log, as a new leader with this log would settle them.
fn entries_by_key(log: &RaftLog) -> BTreeMap<Key, Vec<Entry>> {
    let mut by_key = BTreeMap::<_, Vec<Entry>>::new();
    for entry in
        (log.start.index + 1..=log.end().index).filter_map(|index| Command::entry(&log.get(index)?.1))
    {
        let earlier = by_key.entry(entry.key.clone()).or_default();
        earlier.iter_mut().filter(|it| entry.withdraws(it)).for_each(Entry::withdraw);
        earlier.push(entry);
    }
    by_key
}

#[derive(Clone)]
struct Reading<O> {
    key: Key,
    head: Head,
    memory: Memory,
    object: O,
    /// The outcomes that the store may lack.
    recent: Vec<Outcome>,
}

impl<O: Object> Reading<O> {
    /// None unless one of the entries that it lacks has a step.
    fn after(&self, entries: &[Entry]) -> Option<Self> {
        let mut copy = entries.last().filter(|it| it.turn > self.head.turn).map(|_| self.clone())?;
        for entry in entries.iter().filter(|it| !it.is_placeholder()) {
            if entry.turn != copy.head.turn + 1 {
                continue;
            }
            copy.head.turn = entry.turn;
            if entry.agree_and_tidy(&mut copy.object).has_retired {
                entry.retires.iter().for_each(|dots| copy.memory.note_retired(dots));
            }
            for operation in &entry.operations {
                let (Some(step), mut bytes) = (operation.admit(&mut copy.head), Vec::new()) else { continue };
                copy.object.set_time(operation.time);
                let _ = copy.object.step(step, &mut bytes);
                copy.head.advance(operation.id, operation.time);
                let (Head { position, stamp, .. }, fingerprint) = (copy.head.clone(), Fingerprint::of(step));
                let (id, unheard) = (operation.id, operation.unheard);
                copy.recent.push(Outcome { id, fingerprint, position, stamp, unheard, bytes: bytes.into() });
            }
        }
        (copy.head.position > self.head.position).then_some(copy)
    }

    fn into_foreign<S: Store>(
        self,
        shard: ShardId,
        store: &S,
        present_millis: u64,
    ) -> Result<Foreign, S::Error> {
        let Self { key, head, memory, object, mut recent } = self;
        let (mut bytes, mut view, mut won) = (Vec::new(), Vec::new(), Vec::new());
        object.encode(&mut bytes);
        let (mut last_release, mut receipts) = (0, Vec::new());
        if head.position > 0 {
            let (first, end) = (outcome_key(shard, &key, 0), outcome_key(shard, &key, head.position + 1));
            store.scan_remains(Table::Outcomes, &first..&end, &mut |row, value| {
                recent.extend(is_readable_outcome_row(row, value).then(|| decode_outcome(value).outcome));
                ControlFlow::Continue(())
            })?;
            recent.sort_by_key(|it| std::cmp::Reverse(it.position));
            recent.dedup_by_key(|it| it.position);
        }
        if key.kind() == Some(list::KIND) && head.position > 0 {
            object.view(Point::Agreed, &mut view);
            won = quantities_won(&list::View::decode(&view).expect("it is a list's view"), &recent);
            last_release = last_possible_release(head.position, &recent);
            let is_receipt = |it: &&Outcome| {
                list::Outcome::round_bought(&it.bytes).is_some() && !list::Outcome::is_redacted(&it.bytes)
            };
            receipts.extend(
                recent.iter().rev().filter(|it| it.position > head.erased).filter(is_receipt).cloned(),
            );
        }
        // A stamp stays ahead once all clocks have been.
        let last_millis =
            (head.stamp / 1000).min(present_millis).max(last_unrecorded_stamp(&head, &recent) / 1000);
        let past = head.used_ids.times().before(last_millis + 1);
        let recorded = recent.iter().filter(|it| head.may_have_run(it.id)).map(|it| it.id.unix_millis());
        let id_times = past.intervals().chain(recorded.map(|millis| millis..millis + 1)).collect();
        let has_retired = object.seen(Point::Merged).retirements() > 0;
        Ok(Foreign {
            key,
            object: bytes,
            logged: None,
            receipts,
            head,
            memory: if has_retired { memory } else { Memory::default() },
            won,
            last_release,
            id_times,
            steps: recent.iter().take(MAX_STEPS).map(|it| (it.position, it.stamp)).collect(),
        })
    }
}

/// No step whose outcome is gone has a later one. `outcomes` has the newest first.
fn last_unrecorded_stamp(head: &Head, outcomes: &[Outcome]) -> u64 {
    let unbroken = outcomes.iter().zip((1..=head.position).rev()).take_while(|(it, at)| it.position == *at);
    unbroken.last().map_or(head.stamp, |(oldest, at)| if at == 1 { 0 } else { oldest.stamp })
}

/// A step whose outcome is gone may have been one. `outcomes` has the newest first.
fn last_possible_release(position: u64, outcomes: &[Outcome]) -> u64 {
    let is_other =
        |it: &Outcome| list::Outcome::decode(&it.bytes).is_ok_and(|it| it.verdict != list::Verdict::Released);
    let others =
        outcomes.iter().zip((1..=position).rev()).take_while(|(it, at)| it.position == *at && is_other(it));
    position - others.count() as u64
}

/// Goes by the latest win of each item that is held. `outcomes` has the newest first.
fn quantities_won(view: &list::View, outcomes: &[Outcome]) -> Vec<(Vec<u8>, i64)> {
    let ends = BTreeMap::from_iter(view.claim_ends());
    let wins = outcomes.iter().filter_map(|it| Some((it, list::Outcome::decode(&it.bytes).ok()?)));
    let wins =
        Vec::from_iter(wins.filter(|(_, it)| it.verdict == list::Verdict::Won && it.round == view.round));
    let quantity = |(item, shopper): (&str, &str)| {
        let of_win = |(recorded, win): &(&Outcome, list::Outcome)| {
            // The outcome of a single claim does not name its item, but has a fingerprint of the request.
            let seconds =
                ends.get(item).map_or(0, |millis| (millis - (recorded.stamp / 1000) as i64 + 500) / 1000);
            let claim = list::Operation::Claim {
                item,
                shopper,
                for_s: u32::try_from(seconds).ok().and_then(NonZeroU32::new),
            };
            let single = win.quantity.filter(|_| recorded.fingerprint.matches(&claim.encode()));
            single.or_else(|| win.quantities.into_iter().find(|it| it.0 == item).map(|it| it.1))
        };
        Some((
            item.as_bytes().to_vec(),
            wins.iter().filter(|it| it.1.holder == Some(shopper)).find_map(of_win)?,
        ))
    };
    view.claims().filter_map(quantity).collect()
}
