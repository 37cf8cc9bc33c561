//! What `trellis import` asks of two hosts: one that has recovered a copy of the folder, and a live one.
//!
//! The live one merges what it lacks as if it had fetched that from a disk that returned, and then touches the object, so
//! that its peers fetch it too. The edits keep their dots, so a second import finds nothing new.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use trellis_lattice::{Key, Object, Point, Seen};

use super::Host;
use crate::disk::job::object_key;
use crate::disk::record::Record;
use crate::object::slot::decode_row;
use crate::object::task::Task;
use crate::object::visit::Visit;
use crate::spread::fetch::{Body, Echo, Fetched};
use crate::store::{Store, Table};
use crate::{BatchId, Frontier, Refusal, ShardId};

/// A live object after an import.
#[derive(Debug, serde::Serialize, serde::Deserialize)]
pub struct Imported {
    pub edits: u64,
    pub view: Vec<u8>,
    /// See [`Object::gone_from`].
    pub gone: Vec<Vec<u8>>,
}

impl<O: Object> Host<O> {
    /// For a host that will never have a peer: merges all that waits behind damage, and says whether it has.
    /// If not, the caller runs its jobs and asks again.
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

    /// Shows `take` each encoded object of the shard, until it breaks. Beneath a hole that is an older version, if any.
    pub fn visit_objects<S: Store>(
        &self,
        id: ShardId,
        store: &S,
        mut take: impl FnMut(Key, Vec<u8>) -> ControlFlow<()>,
    ) -> Result<(), S::Error> {
        const WRITTEN: &str = "the store returns what was written to it";
        let slots = self.shard(id).into_iter().flat_map(|shard| shard.cache.slots.values());
        let cached: BTreeMap<_, _> = slots.map(|slot| (&slot.key, &slot.object)).collect();
        for (key, object) in &cached {
            let mut bytes = Vec::new();
            object.encode(&mut bytes);
            if take((*key).clone(), bytes).is_break() {
                return Ok(());
            }
        }
        let (first, end) = (object_key(id, &[]), object_key(ShardId(id.0 + 1), &[]));
        let scanned = store.scan_remains(Table::Objects, &first..&end, &mut |key, row| {
            let key = Key::from_bytes(&key[first.len()..]).expect(WRITTEN);
            match cached.contains_key(&key) {
                true => ControlFlow::Continue(()),
                false => take(key, decode_row(row).expect(WRITTEN).1.to_vec()),
            }
        });
        scanned.map(drop)
    }

    /// Merges the edits that only `other` has. None while the object is being read: ask again.
    ///
    /// Some dots then count as seen though their rows were left out, and a peer that had those rows would differ for good.
    /// So the shard must first have [come up to](Self::come_up_to) every other replica.
    pub fn import(&mut self, id: ShardId, key: &Key, other: &O) -> Option<Result<Imported, Refusal>> {
        let result = self.with(id, |shard, cx| {
            if shard.replica.tenancy.seat.is_none() || shard.replica.is_unannounced_heir() {
                return Some(Err(Refusal::NotHere));
            }
            let mut result = None;
            if !shard.visit(cx, key, |visit| result = Some(visit.import(other))) {
                shard.run(cx, key, Task::Seek(Frontier::default()));
            }
            result
        });
        result.unwrap_or(Some(Err(Refusal::NotHere)))
    }

    /// The batch that has all that was logged so far.
    pub fn newest_batch(&self) -> BatchId {
        self.cx.outbox.newest()
    }

    pub fn is_synced(&self, batch: BatchId) -> bool {
        self.cx.outbox.is_synced(batch)
    }
}

impl<O: Object> Visit<'_, O> {
    fn import(&mut self, other: &O) -> Result<Imported, Refusal> {
        // Such an object cannot tell which edits it has had, so removed ones would come back.
        if self.lacks_object() || self.replica.damage.is_provisional(&self.slot.key) {
            return Err(Refusal::Damaged);
        }
        let lacked = self.slot.object.lacked_of(other, &self.retired());
        if lacked.edits > 0 {
            self.check_room()?;
            let fetched = Fetched {
                key: self.slot.key.clone(),
                echo: Echo { asker: self.replica.origin, sent: self.cx.now(), bulk: false },
                server: self.replica.origin,
                seen: other.seen(Point::Merged).iter().filter(|dot| dot.is_edit()).collect(),
                is_abridged: false,
                baselines: Default::default(),
                turn: 0,
                index: 0,
                forgotten: Default::default(),
                is_partial: false,
                is_refilling: false,
                body: Body::Delta(lacked.delta.into(), Seen::default()),
            };
            self.merge_fetched(&fetched, None).map_err(|_| Refusal::Invalid)?;
            self.log(&Record::Fetched(Box::new(fetched)));
            self.touch();
        }
        let mut view = Vec::new();
        self.slot.object.view(Point::Merged, &mut view);
        Ok(Imported { edits: lacked.edits, view, gone: self.slot.object.gone_from(other) })
    }
}
