//! Digests of objects, by which replicas are compared while they serve.
//!
//! A shard's objects are those in the store, overlaid with those that changed since they were stored. Take the
//! second kind first, from the host: whatever it lets go of afterwards is then found by the scan.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use trellis_lattice::{Key, Object, Point};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::job::{OutcomeRow, decode_outcome, object_key, outcome_rows, shard_end};
use crate::host::context::Context;
use crate::object::history::Kept;
use crate::object::slot::{Head, Slot, decode_row};
use crate::shard::Shard;
use crate::store::{Hole, Store, Table};
use crate::{Frontier, Outcome, ShardId};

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
            && (self.agreed, self.outcomes) != (other.agreed, other.outcomes)
            || self.frontier == other.frontier && self.merged != other.merged
    }

    /// Of the objects whose keys are `wanted`, with the outcomes of ids from `oldest_id_millis` on. It reads the whole
    /// shard. None if the store has holes in it.
    pub fn scan<O: Object, S: Store>(
        store: &S,
        shard: ShardId,
        unstored: Vec<Unstored>,
        oldest_id_millis: u64,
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
        for Unstored { key, mut digest, stored_through, recent } in
            unstored.into_iter().filter(|it| wanted(&it.key))
        {
            for kept in recent.iter().filter(|kept| kept.outcome.id.unix_millis() >= oldest_id_millis) {
                let [_, index] = outcome_rows(shard, &key, kept);
                digest.outcomes ^= outcome_hash(kept) ^ index_hash(&index.key, kept.outcome.position);
            }
            objects.insert(key, (digest, stored_through));
        }
        let through = |key: &Key| objects.get(key).map(|(_, position)| *position);
        for (key, sum) in sum_outcomes(store, shard, oldest_id_millis, through, &mut holes)? {
            objects.entry(key).and_modify(|(digest, _)| digest.outcomes ^= sum);
        }
        Ok(holes.is_empty().then(|| objects.into_iter().map(|(key, (digest, _))| (key, digest)).collect()))
    }
}

/// An object whose latest state is only in memory.
pub struct Unstored {
    key: Key,
    digest: Digest,
    stored_through: u64,
    /// The outcomes after that.
    recent: Vec<Kept>,
}

/// What a host has of a shard and the store has not, and how far that can be relied on.
pub struct InMemory {
    pub objects: Vec<Unstored>,
    pub is_damaged: bool,
    pub is_refilling: bool,
    /// The outcomes of earlier ids may be gone.
    pub oldest_id_millis: u64,
}

fn index_hash(row_key: &[u8], position: u64) -> u64 {
    xxh3_64_with_seed(row_key, position)
}

/// What an outcome's rows add to the sum of its object. Replicas may differ in who they know to have been heard.
fn outcome_hash(kept: &Kept) -> u64 {
    let Outcome { id, position, stamp, bytes, .. } = &kept.outcome;
    xxh3_64_with_seed(bytes, xxh3_64_with_seed(&id.0, *stamp) ^ position)
}

/// For each object that `through` gives a position for, a sum of its stored outcomes up to there and of their index.
/// It leaves out the ids from before `oldest_id_millis`, and reads all the shard's outcomes.
pub fn sum_outcomes<S: Store>(
    store: &S,
    shard: ShardId,
    oldest_id_millis: u64,
    through: impl Fn(&Key) -> Option<u64>,
    holes: &mut Vec<Hole>,
) -> Result<BTreeMap<Key, u64>, S::Error> {
    let (mut sums, mut current) = (BTreeMap::<Key, u64>::new(), None::<(Key, Option<u64>)>);
    holes.extend(store.scan_remains(
        Table::Outcomes,
        &object_key(shard, &[])..&shard_end(shard),
        &mut |row_key, value| {
            let Some(row) = OutcomeRow::of(row_key, value) else { return ControlFlow::Continue(()) };
            if current.as_ref().is_none_or(|(key, _)| key.as_bytes() != row.owner) {
                current = Key::from_bytes(row.owner).map(|key| (key.clone(), through(&key)));
            }
            if let Some((key, Some(through))) = &current
                && row.position <= *through
                && row.id_millis >= oldest_id_millis
            {
                let hash = if row.is_index {
                    index_hash(row_key, row.position)
                } else {
                    outcome_hash(&decode_outcome(value))
                };
                *sums.entry(key.clone()).or_default() ^= hash;
            }
            ControlFlow::Continue(())
        },
    )?);
    Ok(sums)
}

impl<O: Object> Shard<O> {
    pub fn unstored_digests(&self, cx: &Context) -> Option<InMemory> {
        self.replica.tenancy.seat?;
        let unstored = |slot: &Slot<O>| {
            let stored_through = slot.history.stored_through;
            let recent = slot.history.recent.iter().filter(|kept| kept.outcome.position > stored_through);
            let digest = Digest::of(&slot.head, &slot.object);
            Unstored { key: slot.key.clone(), digest, stored_through, recent: recent.cloned().collect() }
        };
        let slots = self.cache.slots.values().filter(|slot| slot.saved_by > self.replica.checkpoints.stored);
        Some(InMemory {
            objects: slots.map(unstored).collect(),
            is_damaged: self.replica.damage.exists(),
            is_refilling: self.replica.is_refilling(),
            oldest_id_millis: cx.expiry.horizon(),
        })
    }
}
