//! Edits that were merged ahead of their stream.
//!
//! Usually the stream, or a catch-up, soon follows. But if their origin dies first, this replica may be
//! the only one with them, and no comparison of progress would show it. So it then touches the object:
//! the empty edit travels in a live stream, and every peer must fetch what came before it.

use std::collections::BTreeMap;
use std::time::Duration;

use trellis_lattice::{Dot, Key, Object, Seen};

use crate::host::context::Context;
use crate::object::task::Task;
use crate::object::visit::Visit;
use crate::replica::{Replica, node_of};

const TOUCH_AFTER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Strays(BTreeMap<Key, Stray>);

struct Stray {
    seen: Seen,
    since: Duration,
    touching: bool,
}

impl Strays {
    pub fn insert(&mut self, now: Duration, key: Key, seen: Seen) {
        self.0.insert(key, Stray { seen, since: now, touching: false });
    }

    pub fn touched(&mut self, key: &Key) {
        self.0.remove(key);
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn to_vec(&self) -> Vec<(Key, Seen)> {
        self.0.iter().map(|(key, stray)| (key.clone(), stray.seen.clone())).collect()
    }
}

impl<O: Object> Visit<'_, O> {
    pub fn note_strays(&mut self) {
        let edits = || self.slot.seen().iter().filter(Dot::is_edit);
        if edits().any(|dot| dot.number > self.replica.streams.have_of(dot.origin)) {
            self.replica.strays.insert(self.cx.now(), self.slot.key.clone(), edits().collect());
        }
    }
}

impl Replica {
    pub fn tick_strays(&mut self, cx: &Context) {
        if self.strays.0.is_empty() || self.is_catching_up() {
            return;
        }
        let have = self.streams.have();
        self.strays.0.retain(|key, stray| {
            if stray.seen.iter().all(|dot| have.has(dot) || !cx.peers.lag(node_of(dot.origin)).is_zero()) {
                stray.since = cx.now();
            }
            let due = cx.since(stray.since) > TOUCH_AFTER && cx.can_write();
            let strayed = !have.covers(&stray.seen);
            if strayed && due && !std::mem::replace(&mut stray.touching, true) {
                self.tasks.push_back((key.clone(), Task::Touch));
            }
            strayed
        });
    }
}
