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
use trellis_lattice::{Dot, EditName, Key, Object};

use super::record::Record;
use crate::BatchId;
use crate::host::context::Context;
use crate::object::task::Task;
use crate::object::visit::Visit;
use crate::order::raft_log::LogEnd;
use crate::replica::{Replica, node_of};
use crate::spread::stream::Change;

const OBJECTS_AT_ONCE: usize = 1024;
const ASK_FOR_TURN_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Salvage {
    /// Each object's edits, oldest first, until their fate is settled.
    edits: BTreeMap<Key, VecDeque<Bytes>>,
    /// The objects whose turn has not come.
    unbegun: Vec<Key>,
    /// Where in the Raft log each term began, as far as the salvaged records show.
    terms: Vec<LogEnd>,
}

impl Salvage {
    pub fn is_done(&self) -> bool {
        self.edits.is_empty()
    }

    pub fn to_vec(&self) -> Vec<Bytes> {
        self.edits.values().flatten().cloned().collect()
    }
}

impl Replica {
    /// This disk has lost records of the shard, or may have.
    pub fn note_forgotten(&mut self) {
        self.standing.disk.forgot.get_or_insert_default();
        // Until a checkpoint says so, only the damage does. If the log let go of it, the next start would not know.
        self.checkpoints.note_write(BatchId(0));
    }

    /// With not one record left to say how far it had come, it counts for no more than an empty disk.
    pub fn note_log_gone(&mut self) {
        self.standing.disk.founded = false;
    }

    pub fn forgot_through(&self) -> u64 {
        self.standing.disk.forgot.map_or(0, |end| end.index)
    }

    /// Whether several damaged logs had entries that no replica in reach has now. Every copy of an object may then be
    /// old, so that no peer can check another's. With one such log, the entries are in some other.
    pub fn have_all_forgotten(&self, cx: &Context) -> bool {
        if !self.sources.has_heard_of_damage {
            return false;
        }
        let peers = self.sources.known.iter().filter(|it| it.progress.seated && cx.reaches(it.node));
        let best = peers.clone().map(|it| it.progress.copied).fold(self.copied(), u64::max);
        let forgotten = peers.map(|it| it.progress.forgot_through).chain([self.forgot_through()]);
        forgotten.filter(|index| *index > best).count() > 1
    }

    /// Takes what it can from a record that cannot be replayed.
    ///
    /// Rejoining allows for one forgetful disk. With several, the others may not know of an operation that was decided,
    /// and would give its turn away again. So holds are kept, and no log that lacks a known commit gets a vote.
    pub fn salvage_record(&mut self, cx: &Context, generation: u64, record: Record) {
        match record {
            Record::Change(change) => self.salvage(cx, &change),
            _ if generation < self.checkpoints.stored || self.tenancy.is_gone() => {}
            Record::Hold(offer) if offer.bid.is_some() => _ = self.holds.insert(offer, true, cx.now()),
            Record::Entries { first, entries } => {
                let terms = &mut self.checkpoints.salvage.terms;
                terms.retain(|began| began.index < first);
                terms.extend(
                    entries.iter().zip(first..).map(|((term, _), index)| LogEnd { term: *term, index }),
                );
                terms.dedup_by_key(|began| began.term);
            }
            Record::Hard(hard) => {
                let began = self.checkpoints.salvage.terms.iter().rfind(|began| began.index <= hard.commit);
                let committed = began.map(|began| LogEnd { term: began.term, index: hard.commit });
                self.standing.disk.forgot = self.standing.disk.forgot.max(committed);
            }
            _ => {}
        }
    }

    pub fn salvage(&mut self, cx: &Context, change: &Change) {
        if node_of(change.dot.origin) == cx.settings.node && !self.tenancy.is_gone() {
            // The log keeps it until a checkpoint does.
            self.checkpoints.note_write(BatchId(0));
            let Salvage { edits, unbegun, .. } = &mut self.checkpoints.salvage;
            let edits = edits.entry(change.key.clone()).or_default();
            if edits.is_empty() {
                unbegun.push(change.key.clone());
            }
            // Both a checkpoint and the log may have it. An origin's dots rise, so a new one is soon known for new.
            let same_origin = edits
                .iter()
                .rev()
                .map(|it| Change::from_bytes(it).dot)
                .filter(|dot| dot.origin == change.dot.origin);
            if !same_origin.take_while(|dot| dot.number >= change.dot.number).any(|dot| dot == change.dot) {
                edits.push_back(change.to_bytes());
            }
        }
    }

    pub fn tick_salvage(&mut self, cx: &Context) {
        let caught_up = self.standing.verified || self.tenancy.seat.is_none();
        if self.checkpoints.salvage.unbegun.is_empty() || !caught_up || !cx.can_write() {
            return;
        }
        let (have, Salvage { edits, unbegun, .. }) = (self.streams.have(), &mut self.checkpoints.salvage);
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
    pub fn unsalvaged(&self) -> impl Iterator<Item = (Option<EditName>, Dot)> {
        let edits = self.replica.checkpoints.salvage.edits.get(&self.slot.key).into_iter().flatten();
        let edits = edits.chain(self.replica.own_unmerged_changes(self.cx, &self.slot.key));
        let changes = edits.map(|encoded| Change::from_bytes(encoded));
        changes
            .map(|change| (EditName::of_change(change.payload), change.dot))
            .filter(|(_, dot)| !self.has(*dot))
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
        // A provisional object cannot tell which edits it has had.
        let may_go_on = self.cx.can_write() && !self.replica.damage.is_provisional(&self.slot.key);
        let Some(since) = self.slot.busy().salvaging_since.filter(|_| may_go_on) else { return };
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
            // Some peer may yet have what it built on, and so may a replaced node that has not handed over.
            let others = self.replica.tenancy.others();
            let is_in_time = self.cx.since(since) < self.cx.settings.limits.salvage_timeout;
            let awaits_replaced = match self.replica.tenancy.seat {
                Some(_) => self.replica.may_yet_be_handed_edits(self.cx),
                // A replaced node hands over only after this. It must not wait for itself, or for ever for another.
                None => {
                    is_in_time && self.replica.tenancy.predecessors().any(|it| it != self.cx.settings.node)
                }
            };
            if awaits_replaced || !self.hear_from(others, since).covers(others) {
                return false;
            }
            // A turn that was decided in one round trip may be in no peer's object yet, only among their holds.
            if self.slot.head.turn < change.author.turn && is_in_time {
                // Raft brings that turn only to a seat, so a node that has lost its own must keep asking.
                self.hear_at_leisure(others, self.cx.now().saturating_sub(ASK_FOR_TURN_EVERY));
                return false;
            }
            self.cx.counters.unsalvageable_edits += 1;
        }
        true
    }
}
