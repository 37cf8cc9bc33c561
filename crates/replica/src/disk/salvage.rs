//! Edits from behind damage in the log.
//!
//! What comes before the damage is simply an old disk, and peers make up for the rest, except for this
//! node's own edits that never left it. Once the replica has caught up, each of those that no peer has is
//! merged after all, unless it built on an edit of the same object that was destroyed. Made again under a
//! new dot, it would escape the removals that have seen it, and itself remove what it never saw.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use trellis_lattice::Object;

use super::record::Record;
use crate::host::context::Context;
use crate::object::task::Task;
use crate::object::visit::Visit;
use crate::replica::{Replica, node_of};
use crate::spread::stream::Change;

const AT_ONCE: usize = 1024;
/// Only the loss of several disks can lose a turn, but even that must not keep the log for ever.
const TURN_PATIENCE: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Salvage {
    queue: VecDeque<Bytes>,
    under_way: usize,
}

impl Salvage {
    pub fn is_done(&self) -> bool {
        self.queue.is_empty() && self.under_way == 0
    }
}

pub struct Salvaged {
    encoded: Bytes,
    since: Duration,
}

impl Replica {
    pub fn salvage(&mut self, cx: &Context, change: &Change) {
        if node_of(change.dot.origin) == cx.settings.node && !self.tenancy.is_gone() {
            self.checkpoints.salvage.queue.push_back(change.to_bytes());
        }
    }

    pub fn tick_salvage(&mut self, cx: &Context) {
        let caught_up = self.standing.verified || self.tenancy.seat.is_none();
        if self.checkpoints.salvage.queue.is_empty() || !caught_up || !cx.can_write() {
            return;
        }
        let (have, salvage) = (self.streams.have(), &mut self.checkpoints.salvage);
        while salvage.under_way < AT_ONCE
            && let Some(encoded) = salvage.queue.pop_front()
        {
            let Change { key, dot, .. } = Change::from_bytes(&encoded);
            if !have.has(dot) {
                salvage.under_way += 1;
                self.tasks.push_back((key, Task::Salvage(encoded)));
            }
        }
    }
}

impl<O: Object> Visit<'_, O> {
    pub fn start_salvage(&mut self, encoded: Bytes) {
        let since = self.cx.now();
        self.slot.busy().salvaged.push(Salvaged { encoded, since });
    }

    pub fn advance_salvaged(&mut self) {
        let mut salvaged = std::mem::take(&mut self.slot.busy().salvaged);
        let rescued = salvaged.iter().take_while(|waiting| self.rescue(waiting)).count();
        self.replica.checkpoints.salvage.under_way -= rescued;
        salvaged.drain(..rescued);
        self.slot.busy().salvaged = salvaged;
    }

    /// Says whether the edit's fate is settled.
    fn rescue(&mut self, waiting: &Salvaged) -> bool {
        let change = Change::from_bytes(&waiting.encoded);
        if self.has(change.dot) {
            return true;
        }
        if self.covers(&change.author) {
            self.replica.write(self.cx, &Record::Change(change.clone()));
            self.merge_change(&change);
            self.touch();
            self.cx.counters.salvaged_edits += 1;
        } else {
            // Some peer may yet have what it built on.
            let others = self.replica.tenancy.others();
            if !self.hear_from(others, waiting.since).covers(others) {
                return false;
            }
            // A turn that was decided in one round trip may be in no peer's object yet, only among their holds.
            if self.slot.head.turn < change.author.turn && self.cx.since(waiting.since) < TURN_PATIENCE {
                return false;
            }
            self.cx.counters.unsalvageable_edits += 1;
        }
        true
    }
}
