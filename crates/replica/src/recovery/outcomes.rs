//! Getting lost outcomes back.
//!
//! Without its outcome, a retried operation would run again. So a lookup that meets a hole gives no answer, and the
//! holes stay until every outcome that they may have held is stored again, or known to have expired.
//!
//! Outcomes are the same at every replica, and an object has one for each position. So the positions that may be
//! lost can be worked out here, and any peer may supply any of them. No replica need have a whole history.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_lattice::{Key, Object};
use trellis_mesh::{Lane, NodeId};

use super::remains::Remains;
use super::{ASK_AGAIN, Case, RepairMessage, RepairResult, RepairWork, Retry, next_seat};
use crate::disk::id_blocks::lists_hit_by;
use crate::disk::job::{decode_outcome, outcome_key, outcome_owner, outcome_rows};
use crate::host::context::Context;
use crate::object::history::{EXPIRY_SLACK_MILLIS, Kept};
use crate::object::task::Task;
use crate::object::visit::Visit;
use crate::replica::Replica;
use crate::shard::Shard;
use crate::store::{Hole, Store, Table};
use crate::{IdTimes, Limits, RequestId, Seat, Seats, ShardId};

/// A longer stretch without rows is not tried against a hole's fingerprints position by position.
const MAX_TRIED_POSITIONS: u64 = 1 << 22;
/// Most lists have an outcome or two. A scan for those would read hundreds of other lists' outcomes, in every run.
pub const MAX_READ_SINGLY: u64 = 8;
const MAX_ASKED_AT_ONCE: usize = 1024;
/// A page that took longer was probably held up by a fault, and says little about the next.
const MAX_PAGE_TIME: Duration = Duration::from_secs(5);

/// Of one object's outcomes.
pub type Positions = (Key, Range<u64>);

/// The parts of a stretch without rows in which a hole may have held some.
fn doubtful(shard: ShardId, key: &Key, absent: Range<u64>, holes: &[Hole]) -> Vec<Range<u64>> {
    // Keys rise with positions.
    let first_from = |bound: &[u8]| {
        let Range { mut start, mut end } = absent;
        while start < end {
            let middle = start + (end - start) / 2;
            if *outcome_key(shard, key, middle) < *bound { start = middle + 1 } else { end = middle }
        }
        start
    };
    let mut found = Vec::new();
    for hole in holes.iter().filter(|hole| hole.table == Table::Outcomes && !absent.is_empty()) {
        let within =
            first_from(&hole.keys.start)..first_from(&hole.keys.end).max(first_from(&hole.keys.start));
        if hole.fingerprints.is_some() && within.end - within.start <= MAX_TRIED_POSITIONS {
            let matching = within.filter(|position| hole.matches(&outcome_key(shard, key, *position)));
            found.extend(matching.map(|position| position..position + 1));
        } else if !within.is_empty() {
            found.push(within);
        }
    }
    found.sort_by_key(|range| range.start);
    found.dedup_by(|later, kept| {
        let touches = later.start <= kept.end;
        kept.end = if touches { kept.end.max(later.end) } else { kept.end };
        touches
    });
    found
}

/// The stretches of `all` that lie between the rising positions in `present`.
fn absent(all: Range<u64>, present: impl Iterator<Item = u64>) -> impl Iterator<Item = Range<u64>> {
    let mut start = all.start;
    let ends = present.filter(move |position| (all.start..all.end).contains(position)).chain([all.end]);
    ends.map(move |end| std::mem::replace(&mut start, end.saturating_add(1))..end).filter(|it| !it.is_empty())
}

/// What the store has of some positions.
pub struct Stretch {
    pub outcomes: Vec<Kept>,
    /// The reading stopped before this position.
    pub end: u64,
    /// Where outcomes may be lost. Any other that is absent has expired.
    pub doubtful: Vec<Range<u64>>,
    pub bytes: usize,
}

/// Reads about `max_bytes` of them at most. An outcome never changes, so one beneath a hole is as good as any.
pub fn read_stretch<S: Store>(
    store: &S,
    shard: ShardId,
    (key, positions): (&Key, Range<u64>),
    max_bytes: usize,
    holes: &mut Vec<Hole>,
) -> Result<Stretch, S::Error> {
    let mut stretch = Stretch { outcomes: Vec::new(), end: positions.end, doubtful: Vec::new(), bytes: 0 };
    // Any error is left to the scan, which tells a hole from a failed disk.
    if positions.end.saturating_sub(positions.start) <= MAX_READ_SINGLY
        && let Ok(values) = positions
            .clone()
            .map(|at| store.get(Table::Outcomes, &outcome_key(shard, key, at)))
            .collect::<Result<Vec<_>, _>>()
        && let bytes = values.iter().flatten().map(|value| value.len()).sum()
        && bytes <= max_bytes
    {
        let outcomes = values.iter().flatten().map(|value| decode_outcome(value)).collect();
        return Ok(Stretch { outcomes, bytes, ..stretch });
    }
    let keys = outcome_key(shard, key, positions.start)..outcome_key(shard, key, positions.end.min(1 << 62));
    let met = store.scan_remains(Table::Outcomes, &keys.start..&keys.end, &mut |_, value| {
        let kept = decode_outcome(value);
        stretch.bytes += value.len();
        let is_full = stretch.bytes >= max_bytes;
        stretch.end = if is_full { kept.outcome.position + 1 } else { stretch.end };
        stretch.outcomes.push(kept);
        if is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })?;
    let present = stretch.outcomes.iter().map(|kept| kept.outcome.position);
    let absent = absent(positions.start..stretch.end, present).filter(|_| !met.is_empty());
    stretch.doubtful = absent.flat_map(|absent| doubtful(shard, key, absent, &met)).collect();
    holes.extend(met);
    Ok(stretch)
}

/// Works out which outcomes the holes may have held, and writes again the rows of those that are still here.
pub struct FindMissing {
    case: Case,
    holes: Vec<Hole>,
    /// Of the objects in memory, whose rows may be lost or behind their outcomes.
    stored_through: BTreeMap<Key, u64>,
}

impl FindMissing {
    pub fn run<S: Store>(self, remains: &mut Remains<S>) -> Result<RepairResult, S::Error> {
        let Self { case, holes, mut stored_through } = self;
        let shard = remains.shard();
        remains.objects(remains.keys(&[], None), |key, head, _| {
            let through = stored_through.entry(key).or_default();
            *through = head.position.max(*through);
            ControlFlow::Continue(())
        })?;
        let (mut present, mut rows) = (BTreeMap::<Key, Vec<u64>>::new(), Vec::new());
        remains.scan(Table::Outcomes, remains.keys(&[], None), &mut |key, value| {
            if let Some(key) = outcome_owner(key).and_then(Key::from_bytes) {
                let kept = decode_outcome(value);
                let index = outcome_rows(shard, &key, &kept).skip(1);
                rows.extend(index.filter(|row| holes.iter().any(|hole| hole.matches(&row.key))));
                present.entry(key).or_default().push(kept.outcome.position);
            }
            ControlFlow::Continue(())
        })?;
        remains.store().write(rows)?;
        let mut missing = Vec::new();
        for (key, through) in stored_through {
            for absent in absent(1..through + 1, present.get(&key).into_iter().flatten().copied()) {
                missing.extend(doubtful(shard, &key, absent, &holes).into_iter().map(|it| (key.clone(), it)));
            }
        }
        Ok(RepairResult::Missing(case, missing, lists_hit_by(&holes, remains)?))
    }
}

/// A peer's answer. Each outcome that was asked for is in it, is among the unknown, or has expired.
#[derive(Debug, Serialize, Deserialize)]
pub struct Supplied {
    asked: Vec<Positions>,
    outcomes: Vec<(Key, Kept)>,
    unknown: Vec<Positions>,
    /// Some of the unknown did not fit, or are not in its store yet.
    has_more: bool,
    forgotten: IdTimes,
}

pub struct Supply {
    to: NodeId,
    case: Case,
    max_bytes: usize,
    supplied: Supplied,
}

impl Supply {
    pub fn run<S: Store>(self, remains: &mut Remains<S>) -> Result<RepairResult, S::Error> {
        let Self { to, case, mut max_bytes, mut supplied } = self;
        for (key, positions) in &supplied.asked {
            // The row first: outcomes are stored with it or before it.
            let head = remains.head(key)?.unwrap_or_default();
            supplied.forgotten = head.all_forgotten(&supplied.forgotten);
            let stored = head.position;
            let mut unknown = vec![positions.clone()];
            if max_bytes > 0 && !positions.is_empty() {
                let stretch = remains.outcomes(key, positions.clone(), max_bytes)?;
                max_bytes = max_bytes.saturating_sub(stretch.bytes);
                let present = stretch.outcomes.iter().map(|kept| kept.outcome.position);
                unknown = stretch.doubtful;
                unknown.iter_mut().for_each(|range| range.end = range.end.min(stored + 1));
                unknown.extend(absent(positions.start.max(stored + 1)..stretch.end, present));
                unknown.push(stretch.end..positions.end);
                supplied.outcomes.extend(stretch.outcomes.into_iter().map(|kept| (key.clone(), kept)));
            }
            supplied.has_more |= max_bytes == 0;
            supplied
                .unknown
                .extend(unknown.into_iter().filter(|it| !it.is_empty()).map(|it| (key.clone(), it)));
        }
        Ok(RepairResult::Supplied(to, case, supplied))
    }
}

/// Stores a peer's outcomes. A row that can still be read is written again too: the store's cache may lead to it
/// though the disk no longer does, and it would be gone once its hole is closed.
pub struct Restore {
    case: Case,
    outcomes: Vec<(Key, Kept)>,
    complete: Range<u64>,
}

impl Restore {
    pub fn run<S: Store>(self, remains: &mut Remains<S>) -> Result<RepairResult, S::Error> {
        let (store, shard, mut rows, mut unexplained) = (remains.store(), remains.shard(), Vec::new(), 0);
        for (key, mut kept) in self.outcomes {
            // The peer may have yet to store an erase.
            kept.outcome.redact_before(remains.head(&key)?.map_or(0, |head| head.erased));
            let (key, kept) = (&key, &kept);
            let mut was_absent = false;
            for mut row in outcome_rows(shard, key, kept) {
                match store.get(row.table, &row.key).map_err(S::holes_behind) {
                    Ok(Some(own)) => row.value = Some(own.to_vec()),
                    Ok(None) => was_absent = true,
                    Err(holes) => drop(holes?),
                }
                rows.push(row);
            }
            if was_absent && self.complete.contains(&kept.outcome.id.unix_millis()) {
                // The object may have been copied from a peer that had rightly dropped it.
                let head = remains.head(key)?;
                unexplained += u64::from(head.is_some_and(|head| !head.is_too_old(kept.outcome.id)));
            }
        }
        store.write(rows)?;
        Ok(RepairResult::OutcomesStored(self.case, unexplained))
    }
}

#[derive(Default)]
pub struct OutcomeSearch {
    stage: Stage,
    /// The holes that will be closed once nothing is wanted.
    holes: Vec<u64>,
    wanted: Vec<Positions>,
    /// Where a comparison showed a difference. They are asked for in the next search.
    doubted: Vec<Positions>,
    /// In this round: the seats that have said all that they can, and how many of the wanted the next has seen.
    exhausted: Seats,
    asking: Option<Seat>,
    passed: usize,
    /// The last round asked every seat.
    was_in_vain: bool,
    is_lost: bool,
    /// The checkpoint that must be stored before the holes are closed.
    closed_after: Option<u64>,
    retry: Retry,
    pace: Pace,
}

/// Fits the pages to the link. One page for each round trip would leave a wide link idle, and a page that is asked
/// for again while it is on its way would fill a narrow one.
#[derive(Default)]
struct Pace {
    doublings: u32,
    /// When the page that is awaited was first asked for.
    asked: Option<Duration>,
    /// How long the last one took beyond the round trip.
    took: Duration,
}

impl Pace {
    fn page_bytes(&self, limits: &Limits) -> usize {
        limits.history_bytes.saturating_mul(1 << self.doublings).min(limits.max_history_bytes)
    }

    fn note_answer(&mut self, cx: &Context, from: NodeId) {
        let Some(asked) = self.asked.take() else { return };
        self.took = cx.since(asked).saturating_sub(cx.peers.link(from).round_trip).min(MAX_PAGE_TIME);
        let is_prompt = self.took < ASK_AGAIN;
        let can_grow = self.page_bytes(&cx.settings.limits) < cx.settings.limits.max_history_bytes;
        self.doublings =
            if is_prompt { self.doublings + u32::from(can_grow) } else { self.doublings.saturating_sub(1) };
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Idle,
    FindingMissing,
    Asking,
    Storing,
}

impl OutcomeSearch {
    pub fn wants_any(&self) -> bool {
        !self.doubted.is_empty() || self.stage != Stage::Idle
    }

    /// For [`Self::wants_any`].
    pub fn prefetch(&self) {
        trellis_lattice::prefetch(&self.doubted);
        trellis_lattice::prefetch(&self.stage);
    }

    pub fn is_lost(&self) -> bool {
        self.is_lost
    }

    pub fn restart(&mut self) {
        *self = Self { doubted: std::mem::take(&mut self.doubted), ..Self::default() };
    }

    pub fn doubt(&mut self, positions: Vec<Positions>) {
        if self.doubted.is_empty() {
            self.doubted = positions;
        }
    }

    fn batch(&self) -> &[Positions] {
        &self.wanted[self.passed..self.wanted.len().min(self.passed + MAX_ASKED_AT_ONCE)]
    }
}

impl Replica {
    pub(super) fn on_missing(&mut self, case: Case, missing: Vec<Positions>) {
        if self.damage.is_current(case) {
            (self.damage.outcome_search.wanted, self.damage.outcome_search.stage) = (missing, Stage::Asking);
        }
    }

    fn end_outcome_search(&mut self, cx: &mut Context, case: Case) {
        let search = &mut self.damage.outcome_search;
        let closed: Vec<_> = search.holes.iter().map(|id| (*id, Vec::new())).collect();
        search.restart();
        if !closed.is_empty() {
            self.narrow(cx, case, closed);
        }
    }

    pub(super) fn on_outcomes(&mut self, cx: &mut Context, from: NodeId, case: Case, supplied: Supplied) {
        let Supplied { asked, outcomes, mut unknown, has_more, forgotten } = supplied;
        let (is_current, search) = (self.damage.is_current(case), &mut self.damage.outcome_search);
        let is_awaited =
            is_current && search.stage == Stage::Asking && search.batch() == asked && cx.can_write();
        // An answer counts however late it comes, unless the seat that is asked now has seen more of the wanted.
        let counts = |seat: &Seat| search.asking == Some(*seat) || search.passed == 0;
        let Some(seat) = self.tenancy.seat_of(from).filter(|seat| is_awaited && counts(seat)) else { return };
        search.asking = Some(seat);
        search.pace.note_answer(cx, from);
        // A peer whose clock is ahead may have dropped outcomes that still count here.
        cx.expiry.learn(&forgotten);
        if !forgotten
            .shortened(EXPIRY_SLACK_MILLIS / 2)
            .intervals()
            .all(|it| cx.expiry.forgotten().covers(&it))
        {
            let supplied =
                |key| outcomes.iter().filter(move |(of, _)| of == key).map(|(_, it)| it.outcome.position);
            let rest = asked
                .iter()
                .flat_map(|(key, all)| absent(all.clone(), supplied(key)).map(|it| (key.clone(), it)));
            unknown = rest.collect();
        }
        let (first, made_progress) = (search.passed, unknown != asked);
        search.passed += if has_more && made_progress { 0 } else { unknown.len() };
        search.wanted.splice(first..first + asked.len(), unknown);
        if search.passed == search.wanted.len() {
            (search.exhausted, search.passed) = (search.exhausted.with(seat), 0);
        }
        (search.stage, search.retry) = (Stage::Storing, Retry::default());
        let mut complete = cx.expiry.complete();
        complete.start = complete.start.max(self.losses.outcomes_given_up_before());
        self.run_repair(cx, RepairWork::StoreOutcomes(Restore { case, outcomes, complete }));
    }
}

impl<O: Object> Visit<'_, O> {
    /// Whether an id that has no outcome here may have lost it by an operator's word, and so must not run again.
    /// It makes no allowance for a device's clock, or every busy list would refuse new ids for that long.
    pub fn may_have_given_up(&self, id: RequestId) -> bool {
        let (losses, millis) = (&self.replica.losses, id.unix_millis());
        losses.record().given_up_id_times().contains(&millis) && self.slot.head.may_have_run(id)
            || self.is_from_before_loss(id)
    }

    /// An object that has lost outcomes makes that allowance itself, as far as its ids have been ahead.
    pub fn give_up_outcomes(&mut self) {
        let (now, newest) = (self.cx.clock.wall_micros / 1000, self.slot.head.used_ids.newest() >> 16);
        if newest >= now {
            self.slot.head.forgotten.join(&IdTimes::of(now..newest + 1));
            self.slot.changed = true;
            self.replica.checkpoints.repaired_by = self.replica.want_checkpoint(self.cx);
        }
    }
}

impl<O: Object> Shard<O> {
    pub(super) fn on_outcomes_stored(&mut self, cx: &mut Context, case: Case, unexplained: u64) {
        cx.counters.differences_repaired += unexplained;
        if self.replica.damage.is_current(case) {
            self.replica.damage.outcome_search.stage = Stage::Asking;
            if cx.can_write() && !self.replica.damage.is_narrowing {
                self.tick_outcome_search(cx, case);
            }
        }
    }

    pub(super) fn supply_outcomes(
        &mut self,
        cx: &mut Context,
        to: NodeId,
        case: Case,
        asked: Vec<Positions>,
        max_bytes: usize,
    ) {
        // They are served from the store, so the next question should find them there.
        let is_only_in_memory = |(key, positions): &Positions| {
            let slot = self.cache.get(key).filter(|slot| slot.saved_by > self.replica.checkpoints.stored);
            slot.is_some_and(|slot| positions.start <= slot.head.position)
        };
        if asked.iter().any(is_only_in_memory) {
            self.checkpoint(cx);
        }
        let (outcomes, unknown, forgotten) = (Vec::new(), Vec::new(), cx.expiry.forgotten().clone());
        let supplied = Supplied { asked, outcomes, unknown, has_more: false, forgotten };
        let max_bytes = max_bytes.min(cx.settings.limits.max_history_bytes);
        self.replica.run_repair(cx, RepairWork::Supply(Supply { to, case, max_bytes, supplied }));
    }

    pub(super) fn tick_outcome_search(&mut self, cx: &mut Context, case: Case) {
        let replica = &mut self.replica;
        let (others, in_reach) = (replica.tenancy.others(), replica.peers_in_reach(cx));
        let round_trip = replica.round_trip(cx, in_reach);
        let holes: Vec<Hole> = replica.damage.holes_of(Table::Outcomes).cloned().collect();
        let may_be_in_logs = replica.may_peers_yet_apply_their_logs(cx);
        let search = &mut replica.damage.outcome_search;
        match search.stage {
            Stage::Idle | Stage::Asking if replica.damage.unexamined > 0 => {}
            Stage::Idle if !holes.is_empty() => {
                (search.stage, search.holes) =
                    (Stage::FindingMissing, holes.iter().map(|hole| hole.id).collect());
                let cached = self.cache.slots.values().filter(|slot| slot.history.stored_through > 0);
                let cached = cached.map(|slot| (slot.key.clone(), slot.history.stored_through));
                let spare = replica.damage.spare_rows().map(|(key, it)| (key.clone(), it.stored_through()));
                let stored_through = cached.chain(spare).collect();
                replica.run_repair(cx, RepairWork::FindMissing(FindMissing { case, holes, stored_through }));
            }
            Stage::Idle if !search.doubted.is_empty() => {
                (search.stage, search.wanted) = (Stage::Asking, std::mem::take(&mut search.doubted));
            }
            // A hole may have had outcomes that the peers have dropped. Until a base says that their ids are
            // forgotten, only the hole keeps them from running again after a crash.
            Stage::Asking if search.wanted.is_empty() && !holes.is_empty() && !search.holes.is_empty() => {
                let generation = search.closed_after.unwrap_or_else(|| replica.want_checkpoint(cx));
                replica.damage.outcome_search.closed_after = Some(generation);
                if self.store_through(cx, generation) {
                    self.replica.end_outcome_search(cx, case);
                }
            }
            // The second: they have expired in the meantime.
            Stage::Asking if search.wanted.is_empty() || holes.is_empty() && !search.holes.is_empty() => {
                replica.end_outcome_search(cx, case);
            }
            Stage::Asking if search.retry.is_due(cx) => {
                let useful = in_reach.minus(search.exhausted);
                let kept = search.asking.filter(|seat| useful.has(*seat) && !search.retry.is_in_vain());
                let asking = kept.or_else(|| next_seat(useful, search.asking));
                if std::mem::replace(&mut search.asking, asking) != asking {
                    search.passed = 0;
                }
                search.retry.note_asked(cx, round_trip + 2 * search.pace.took);
                if let Some(seat) = asking {
                    search.pace.asked.get_or_insert(cx.now());
                    let max_bytes = search.pace.page_bytes(&cx.settings.limits);
                    let wanted = RepairMessage::OutcomesWanted(case, search.batch().to_vec(), max_bytes);
                    return replica.send_repair(cx, replica.tenancy.node(seat), Lane::Bulk, wanted);
                }
                let has_heard_all = std::mem::take(&mut search.exhausted).covers(others) && !may_be_in_logs;
                // A peer may only just have begun to store them, so one round proves nothing.
                let was_in_vain = std::mem::replace(&mut search.was_in_vain, has_heard_all);
                (search.is_lost, search.passed) = (has_heard_all && was_in_vain, 0);
                search.retry.times = if search.is_lost { super::MAX_DOUBLINGS } else { 2 };
                search.retry.note_asked(cx, round_trip);
                if search.is_lost && !search.holes.is_empty() {
                    cx.expiry.close_gaps();
                }
                let is_given_up = search.is_lost && replica.damage.is_accepted;
                if is_given_up {
                    replica
                        .tasks
                        .extend(search.wanted.iter().map(|(key, _)| (key.clone(), Task::GiveUpOutcomes)));
                }
                if search.holes.is_empty() || is_given_up {
                    search.wanted.clear();
                }
                if is_given_up {
                    // A device's clock may be ahead.
                    replica.losses.note_outcomes_given_up(cx.clock.wall_micros / 1000 + EXPIRY_SLACK_MILLIS);
                }
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use bytes::Bytes;

    use super::*;
    use crate::Outcome;
    use crate::store::{Row, Scrubbed, Visitor};

    /// Finds every row, and keeps what is written.
    #[derive(Default)]
    struct Cached(RefCell<Vec<Row>>);

    impl Store for Cached {
        type Error = ();

        fn get(&self, _: Table, _: &[u8]) -> Result<Option<Bytes>, ()> {
            Ok(Some(Bytes::from_static(b"cached")))
        }

        fn write(&self, rows: Vec<Row>) -> Result<(), ()> {
            self.0.borrow_mut().extend(rows);
            Ok(())
        }

        fn scan(&self, _: Table, _: Range<&[u8]>, _: bool, _: Visitor) -> Result<(), ()> {
            Err(())
        }

        fn reset(&self, _: Row) -> Result<(), ()> {
            Err(())
        }

        fn expire_outcomes(&self, _: u32, _: IdTimes) {}

        fn holes_behind((): ()) -> Result<Vec<Hole>, ()> {
            Err(())
        }

        fn scan_remains(&self, _: Table, _: Range<&[u8]>, _: Visitor) -> Result<Vec<Hole>, ()> {
            Err(())
        }

        fn holes(&self) -> Vec<Hole> {
            Vec::new()
        }

        fn scrub(&self, _: u32) -> Result<Scrubbed, ()> {
            Err(())
        }

        fn narrow(&self, _: u32, _: u64, _: Vec<Hole>) -> Result<Vec<Hole>, ()> {
            Err(())
        }
    }

    #[test]
    fn a_lost_outcome_that_the_cache_still_finds_is_written_again() {
        let (id, unheard, bytes) = (RequestId([0; 16]), Seats::NONE, Bytes::new());
        let outcome =
            Outcome { id, fingerprint: crate::Fingerprint::of(&[]), position: 1, stamp: 0, unheard, bytes };
        let outcomes = vec![(crate::rig::key(), Kept { newest_id: 0, outcome, index: 1 })];
        let (store, restore) =
            (Cached::default(), Restore { case: Case(0), outcomes, complete: 0..u64::MAX });
        assert!(restore.run(&mut Remains::new(&store, ShardId(0), &mut Vec::new())).is_ok());
        assert_eq!(store.0.borrow().len(), 2, "the outcome, and its place in the index");
    }
}
