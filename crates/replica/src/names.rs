//! One shard's part in a client's listing: the keys of the objects that have contents, a page at a time.
//!
//! The objects are those in the store, overlaid with those that changed since they were stored. The second kind is taken
//! first, so the scan finds whatever leaves memory afterwards. Pages go by key, so any replica can serve the next.
//!
//! A replica that may lack objects would leave them out without a sign. It says `NotHere`, and the node asks another.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use trellis_lattice::{Key, Object};

use crate::disk::job::{Job, Work, object_key};
use crate::host::context::{Context, REQUEST_LIFE};
use crate::object::slot::decode_row;
use crate::replica::Replica;
use crate::shard::Shard;
use crate::store::{Hole, Store, Table};
use crate::{Answer, BatchId, Refusal, ShardId, Ticket};

/// Where a page begins: at the first key of that shard that is not below `key`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NamesFrom {
    pub shard: ShardId,
    pub key: Key,
}

pub struct NameScan {
    ticket: Ticket,
    prefix: Key,
    from: Key,
    /// Whether each has contents.
    objects: BTreeMap<Key, bool>,
    /// The objects from here on are left for the next page.
    end: Option<Key>,
    row_has_contents: fn(&Key, &[u8]) -> bool,
    max_name_bytes: usize,
    max_read_bytes: usize,
    read_bytes: usize,
    /// The edits that `objects` reflects are on disk once this is.
    written_in: BatchId,
    /// The page counts only while the shard's are the same.
    setbacks: u64,
    has_met_a_hole: bool,
}

impl NameScan {
    pub fn run<S: Store>(
        &mut self,
        store: &S,
        shard: ShardId,
        holes: &mut Vec<Hole>,
    ) -> Result<(), S::Error> {
        // No UTF-8 has this byte.
        let beyond_prefix = [object_key(shard, self.prefix.as_bytes()), vec![0xff]].concat();
        let first = object_key(shard, self.from.as_bytes()).min(beyond_prefix.clone());
        let mut name_bytes = 0;
        let scanned = store.scan(Table::Objects, &first..&beyond_prefix, false, &mut |key, row| {
            let key = Key::from_bytes(&key[size_of::<ShardId>()..])
                .expect("the store returns what was written to it");
            if name_bytes >= self.max_name_bytes || self.read_bytes >= self.max_read_bytes {
                self.end = Some(key);
                return ControlFlow::Break(());
            }
            (name_bytes, self.read_bytes) = (name_bytes + key.as_bytes().len(), self.read_bytes + row.len());
            self.objects.entry(key).or_insert_with_key(|key| (self.row_has_contents)(key, row));
            ControlFlow::Continue(())
        });
        if let Err(error) = scanned {
            holes.extend(S::holes_behind(error)?);
            self.has_met_a_hole = true;
        }
        Ok(())
    }

    fn into_answer(self) -> Answer {
        let scanned =
            self.objects.into_iter().take_while(|(key, _)| self.end.as_ref().is_none_or(|end| key < end));
        let mut rest = scanned.filter_map(|(key, has_contents)| has_contents.then_some(key));
        let (mut keys, mut bytes) = (Vec::new(), 0);
        while bytes < self.max_name_bytes
            && let Some(key) = rest.next()
        {
            bytes += key.as_bytes().len();
            keys.push(key);
        }
        Answer::Names { keys, next: rest.next().or(self.end.clone()), read_bytes: self.read_bytes }
    }
}

impl Replica {
    pub fn has_every_object(&self) -> bool {
        self.tenancy.seat.is_some()
            && self.standing.verified
            && self.checkpoints.replaying == 0
            && !self.checkpoints.is_salvaging()
            && !self.is_refilling()
            && !self.may_be_set_back()
            && !self.damage.exists()
            && !self.losses.awaits_acceptance()
    }

    pub fn end_names_page(&self, cx: &mut Context, scan: NameScan) {
        let Some(deadline) = cx.outbox.end_scan(scan.ticket) else { return };
        if scan.has_met_a_hole || scan.setbacks != self.setbacks || !self.has_every_object() {
            return cx.outbox.turn_away(scan.ticket, Refusal::NotHere);
        }
        cx.outbox.answer_after(scan.written_in, deadline, scan.ticket, scan.into_answer());
    }
}

impl<O: Object> Shard<O> {
    pub fn begin_names_page(&self, cx: &mut Context, ticket: Ticket, prefix: &Key, from: &Key) {
        if !self.replica.has_every_object() {
            return cx.outbox.turn_away(ticket, Refusal::NotHere);
        }
        let from = from.max(prefix);
        let unstored =
            self.cache.slots.values().filter(|slot| slot.saved_by > self.replica.checkpoints.stored);
        let wanted =
            unstored.filter(|slot| slot.key >= *from && slot.key.as_bytes().starts_with(prefix.as_bytes()));
        let scan = NameScan {
            ticket,
            prefix: prefix.clone(),
            from: from.clone(),
            objects: wanted.map(|slot| (slot.key.clone(), slot.object.has_contents())).collect(),
            end: None,
            // One that cannot be read is named, so that a read of it gives the error.
            row_has_contents: |key, row| {
                let object = decode_row(row).ok().and_then(|(_, bytes)| O::decode(key, bytes).ok());
                object.is_none_or(|it| it.has_contents())
            },
            max_name_bytes: cx.settings.limits.listing_bytes,
            max_read_bytes: cx.settings.limits.scan_bytes,
            read_bytes: 0,
            written_in: cx.outbox.newest(),
            setbacks: self.replica.setbacks,
            has_met_a_hole: false,
        };
        let job = Job { shard: self.replica.id, work: Work::Names(Box::new(scan)) };
        cx.outbox.run_scan(job, ticket, cx.now() + REQUEST_LIFE);
    }
}
