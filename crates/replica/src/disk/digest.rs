//! Digests of objects, by which replicas are compared while they serve.
//!
//! A shard's objects are those in the store, overlaid with those that changed since they were stored. Take the
//! second kind first, from the host: whatever it lets go of afterwards is then found by the scan.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use serde::{Deserialize, Serialize};
use trellis_lattice::{Key, Object, Point};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::job::{OutcomeRow, decode_outcome, index_key, object_key, outcome_key, outcomes_end, shard_end};
use crate::host::context::Context;
use crate::object::history::Kept;
use crate::object::slot::{Head, Slot, decode_row};
use crate::shard::Shard;
use crate::store::{Hole, Store, Table};
use crate::{Frontier, IdTimes, Outcome, RequestId, ShardId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub frontier: Frontier,
    /// The same at every replica that has taken as many turns.
    pub agreed: u64,
    /// The same at every replica with the same frontier.
    pub merged: u64,
    /// The same at every replica that has taken as many turns. Zero unless it comes from [`Digest::scan`].
    pub outcomes: u64,
}

impl Digest {
    pub(crate) fn of(head: &Head, object: &impl Object) -> Self {
        let hash = |point| {
            let mut view = Vec::new();
            object.view(point, &mut view);
            xxh3_64_with_seed(&view, head.position)
        };
        let frontier = Frontier { turn: head.turn, seen: object.seen(Point::Merged).clone() };
        Self { frontier, agreed: hash(Point::Agreed), merged: hash(Point::Merged), outcomes: 0 }
    }

    /// Whether no edits or entries on their way could explain the difference.
    pub fn contradicts(&self, other: &Self) -> bool {
        self.frontier.turn == other.frontier.turn
            && (self.agreed != other.agreed || self.outcomes != other.outcomes)
            || self.frontier == other.frontier && self.merged != other.merged
    }

    /// Of the objects whose keys are `wanted`, with the outcomes of ids from within `id_millis`. It reads the whole
    /// shard. None if the store has holes in it.
    pub fn scan<O: Object, S: Store>(
        store: &S,
        shard: ShardId,
        unstored: Vec<Unstored>,
        id_millis: &Range<u64>,
        wanted: impl Fn(&Key) -> bool,
    ) -> Result<Option<BTreeMap<Key, Self>>, S::Error> {
        let mut objects = BTreeMap::new();
        let all = object_key(shard, &[])..shard_end(shard).to_vec();
        let mut holes = store.scan_remains(Table::Objects, &all.start..&all.end, &mut |key, row| {
            let key = Key::from_bytes(&key[size_of::<ShardId>()..]).filter(&wanted);
            // A row that cannot be read shows as an object that is missing.
            objects.extend(key.and_then(|key| {
                let ((head, _), object) = decode_row(row).ok()?;
                let digest = Self::of(&head, &O::decode(&key, object).ok()?);
                Some((key, (digest, head.position)))
            }));
            ControlFlow::Continue(())
        })?;
        let erased = unstored.iter().map(|it| (it.key.clone(), it.erased)).collect();
        for Unstored { key, mut digest, stored_through, recent, .. } in
            unstored.into_iter().filter(|it| wanted(&it.key))
        {
            for kept in recent.iter().filter(|kept| id_millis.contains(&kept.outcome.id.unix_millis())) {
                let index = index_key(shard, &key, kept.outcome.id);
                digest.outcomes ^= outcome_hash(kept) ^ index_hash(&index, kept.outcome.position);
            }
            objects.insert(key, (digest, stored_through));
        }
        let through = objects.iter().map(|(key, (_, position))| (key.clone(), *position)).collect();
        for (key, sum) in sum_outcomes(store, shard, id_millis, (&through, &erased), &mut holes)? {
            objects.entry(key).and_modify(|(digest, _)| digest.outcomes ^= sum);
        }
        Ok(holes.is_empty().then(|| objects.into_iter().map(|(key, (digest, _))| (key, digest)).collect()))
    }
}

/// Of an object's latest row. It fails if that may be lost.
pub fn stored_frontier<S: Store>(store: &S, shard: ShardId, key: &Key) -> Result<Frontier, S::Error> {
    let row = store.get(Table::Objects, &object_key(shard, key.as_bytes()))?;
    let front = row.and_then(|row| Some(decode_row(&row).ok()?.0));
    Ok(front.map(|(head, seen)| Frontier { turn: head.turn, seen }).unwrap_or_default())
}

/// An object whose latest state is only in memory.
pub struct Unstored {
    key: Key,
    digest: Digest,
    stored_through: u64,
    erased: u64,
    /// The outcomes after that.
    recent: Vec<Kept>,
}

/// What a host has of a shard and the store has not, and how far that can be relied on.
pub struct InMemory {
    pub objects: Vec<Unstored>,
    pub is_damaged: bool,
    pub is_refilling: bool,
    /// The outcomes of these ids may be gone.
    pub forgotten: IdTimes,
}

fn index_hash(row_key: &[u8], position: u64) -> u64 {
    xxh3_64_with_seed(row_key, position)
}

/// What an outcome's rows add to the sum of its object. Replicas may differ in who they know to have been heard.
fn outcome_hash(kept: &Kept) -> u64 {
    let Outcome { id, position, stamp, bytes, .. } = &kept.outcome;
    xxh3_64_with_seed(bytes, xxh3_64_with_seed(&id.0, *stamp) ^ position)
}

/// For each of these objects, a sum of its stored outcomes up to a position, and of their index. It leaves out the ids
/// from outside `id_millis`. It reads the outcomes of the objects between these too, but of no others.
/// Those before the positions in `erased` count as they will be once the erase is stored.
pub fn sum_outcomes<S: Store>(
    store: &S,
    shard: ShardId,
    id_millis: &Range<u64>,
    (through, erased): (&BTreeMap<Key, u64>, &BTreeMap<Key, u64>),
    holes: &mut Vec<Hole>,
) -> Result<BTreeMap<Key, u64>, S::Error> {
    // Outcomes are sorted by the length of their object's name first.
    let mut ranges = BTreeMap::<usize, (&Key, &Key)>::new();
    for (key, _) in through.iter().filter(|(_, position)| **position > 0) {
        ranges.entry(key.as_bytes().len()).or_insert((key, key)).1 = key;
    }
    let (mut sums, mut current) = (BTreeMap::new(), None::<(Key, Option<u64>)>);
    // Of the current object's outcomes, which come before its index: their positions and ids.
    let mut summed = Vec::<(u64, RequestId)>::new();
    let mut add = |row_key: &[u8], value: &[u8]| {
        let row = OutcomeRow::of(row_key, value)?;
        if current.as_ref().is_none_or(|(key, _)| key.as_bytes() != row.owner) {
            current = Key::from_bytes(row.owner).map(|key| (key.clone(), through.get(&key).copied()));
            summed.clear();
        }
        let (key, _) = current.as_ref().filter(|(_, through)| Some(row.position) <= *through)?;
        let hash = if row.is_index {
            // One that is left of a turn which was lost and given up finds nothing, so replicas may differ in it.
            let (_, id) =
                summed[summed.binary_search_by_key(&row.position, |(position, _)| *position).ok()?];
            row_key.ends_with(&id.0).then(|| index_hash(row_key, row.position))?
        } else {
            let mut kept =
                Some(decode_outcome(value)).filter(|it| id_millis.contains(&it.outcome.id.unix_millis()))?;
            kept.outcome.redact_before(erased.get(key).copied().unwrap_or(0));
            summed.push((row.position, kept.outcome.id));
            outcome_hash(&kept)
        };
        *sums.entry(key.clone()).or_default() ^= hash;
        Some(())
    };
    for (first, last) in ranges.into_values() {
        let rows = outcome_key(shard, first, 0)..outcomes_end(shard, last);
        holes.extend(store.scan_remains(
            Table::Outcomes,
            &rows.start..&rows.end,
            &mut |row_key, value| {
                add(row_key, value);
                ControlFlow::Continue(())
            },
        )?);
    }
    Ok(sums)
}

impl<O: Object> Shard<O> {
    pub fn unstored_digests(&self, cx: &Context) -> Option<InMemory> {
        self.replica.tenancy.seat?;
        let unstored = |slot: &Slot<O>| {
            let stored_through = slot.history.stored_through;
            let recent = slot.history.recent.iter().filter(|kept| kept.outcome.position > stored_through);
            let digest = Digest::of(&slot.head, &slot.object);
            Unstored {
                key: slot.key.clone(),
                digest,
                stored_through,
                erased: slot.head.erased,
                recent: recent.cloned().collect(),
            }
        };
        let slots = self.cache.slots.values().filter(|slot| slot.saved_by > self.replica.checkpoints.stored);
        Some(InMemory {
            objects: slots.map(unstored).collect(),
            is_damaged: self.replica.damage.exists(),
            is_refilling: self.replica.is_refilling(),
            forgotten: cx.expiry.forgotten().clone(),
        })
    }
}
