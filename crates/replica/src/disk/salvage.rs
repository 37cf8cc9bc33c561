//! Edits from behind damage in the log.
//!
//! What comes before the damage is simply an old disk, and peers make up for the rest, except for this
//! node's own edits that never left it. Once the replica has caught up, each of those that no peer has is
//! merged after all, unless it built on an edit of the same object that was destroyed. Made again under a
//! new dot, it would escape the removals that have seen it, and itself remove what it never saw.
//!
//! Until then they are acknowledged but in no object. So an object that is asked for goes first, and this replica
//! does not pass for heard on it meanwhile.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use trellis_lattice::{Dot, Key, Object};

use super::record::Record;
use crate::host::context::Context;
use crate::object::edit_ids::EditId;
use crate::object::task::Task;
use crate::object::visit::Visit;
use crate::replica::{Replica, node_of};
use crate::spread::stream::Change;

const OBJECTS_AT_ONCE: usize = 1024;

#[derive(Default)]
pub struct Salvage {
    /// Each object's edits, oldest first, until their fate is settled.
    edits: BTreeMap<Key, VecDeque<Bytes>>,
    /// The objects whose turn has not come.
    unbegun: Vec<Key>,
}

impl Salvage {
    pub fn is_done(&self) -> bool {
        self.edits.is_empty()
    }
}

impl Replica {
    pub fn salvage(&mut self, cx: &Context, change: &Change) {
        if node_of(change.dot.origin) == cx.settings.node && !self.tenancy.is_gone() {
            let Salvage { edits, unbegun } = &mut self.checkpoints.salvage;
            let edits = edits.entry(change.key.clone()).or_default();
            if edits.is_empty() {
                unbegun.push(change.key.clone());
            }
            edits.push_back(change.to_bytes());
        }
    }

    pub fn tick_salvage(&mut self, cx: &Context) {
        let caught_up = self.standing.verified || self.tenancy.seat.is_none();
        if self.checkpoints.salvage.unbegun.is_empty() || !caught_up || !cx.can_write() {
            return;
        }
        let (have, Salvage { edits, unbegun }) = (self.streams.have(), &mut self.checkpoints.salvage);
        while edits.len().saturating_sub(unbegun.len()) < OBJECTS_AT_ONCE
            && let Some(key) = unbegun.pop()
        {
            if edits.get(&key).into_iter().flatten().all(|it| have.has(Change::from_bytes(it).dot)) {
                edits.remove(&key);
            } else {
                self.tasks.push_back((key, Task::Salvage));
            }
        }
    }
}

impl<O: Object> Visit<'_, O> {
    /// The edits that were acknowledged here, and that the object has yet to get back.
    pub fn unsalvaged(&self) -> impl Iterator<Item = (EditId, Dot)> {
        let edits = self.replica.checkpoints.salvage.edits.get(&self.slot.key).into_iter().flatten();
        let changes = edits.map(|encoded| Change::from_bytes(encoded));
        changes.map(|change| (change.id, change.dot)).filter(|(_, dot)| !self.has(*dot))
    }

    pub fn awaits_salvage(&self) -> bool {
        self.unsalvaged().next().is_some()
    }

    pub fn begin_salvage(&mut self) {
        if self.replica.checkpoints.salvage.edits.contains_key(&self.slot.key) {
            self.slot.busy().salvaging_since.get_or_insert(self.cx.now());
            self.advance_salvage();
        }
    }

    pub fn advance_salvage(&mut self) {
        let Some(since) = self.slot.busy().salvaging_since.filter(|_| self.cx.can_write()) else { return };
        let key = self.slot.key.clone();
        let mut edits = self.replica.checkpoints.salvage.edits.remove(&key).unwrap_or_default();
        while edits.front().is_some_and(|encoded| self.rescue(&Change::from_bytes(encoded), since)) {
            edits.pop_front();
        }
        if edits.is_empty() {
            self.slot.busy().salvaging_since = None;
        } else {
            self.replica.checkpoints.salvage.edits.insert(key, edits);
        }
    }

    /// Says whether the edit's fate is settled.
    fn rescue(&mut self, change: &Change, since: Duration) -> bool {
        if self.has(change.dot) {
            return true;
        }
        if self.covers(&change.author) {
            self.replica.write(self.cx, &Record::Change(change.clone()));
            self.merge_change(change);
            self.touch();
            self.cx.counters.salvaged_edits += 1;
        } else {
            // Some peer may yet have what it built on.
            let others = self.replica.tenancy.others();
            if !self.hear_from(others, since).covers(others) {
                return false;
            }
            // A turn that was decided in one round trip may be in no peer's object yet, only among their holds.
            if self.slot.head.turn < change.author.turn
                && self.cx.since(since) < self.cx.settings.limits.salvage_timeout
            {
                return false;
            }
            self.cx.counters.unsalvageable_edits += 1;
        }
        true
    }
}
