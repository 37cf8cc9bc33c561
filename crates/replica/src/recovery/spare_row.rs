//! The sound row of a list that has lost its [old ids](crate::object::old_ids).
//!
//! Without those the list would count a repeat again, so it starts from nothing and is repaired like any lost object. But every
//! replica may have lost them. So the row is set aside as a *spare*, which refuses every id from the time of the lost ones.
//!
//! That time differs between replicas, so no spare may be used beside another copy. Only the replica that begins a
//! [lineage](super::lineage) takes up its own, and all others then take that copy. It is the one whose spare has the most turns.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trellis_lattice::{Object, Seen};

use crate::IdTimes;
use crate::catch_up::fetch::{Body, Echo, Fetched};
use crate::object::history::Kept;
use crate::object::slot::Head;
use crate::object::visit::Visit;

#[derive(Clone, Serialize, Deserialize)]
pub struct SpareRow {
    head: Head,
    object: Bytes,
    /// Also covers what the object has retired.
    seen: Seen,
    /// The store has its outcomes up to this position.
    stored_through: u64,
    later_outcomes: Vec<Kept>,
}

impl SpareRow {
    pub fn turn(&self) -> u64 {
        self.head.turn
    }

    pub fn stored_through(&self) -> u64 {
        self.stored_through
    }
}

impl<O: Object> Visit<'_, O> {
    /// Of a thin list, just before it starts from nothing.
    pub(super) fn spare_row(&mut self) -> SpareRow {
        self.slot.object.give_up_ids();
        let mut seen = self.retired();
        seen.join(self.slot.seen());
        let history = &self.slot.history;
        let later = history.recent.iter().filter(|kept| kept.outcome.position > history.stored_through);
        SpareRow {
            head: self.slot.head.clone(),
            stored_through: history.stored_through,
            later_outcomes: later.cloned().collect(),
            seen,
            object: self.cx.bytes(|out| self.slot.object.encode(out)),
        }
    }

    /// Joins it like a peer's copy, which keeps the edits that the list has taken since. Only just before a new lineage.
    pub(super) fn take_up(&mut self, spare: SpareRow) {
        let SpareRow { head, object, seen, stored_through: after, later_outcomes: outcomes } = spare;
        let origin = self.replica.origin;
        let fetched = Fetched {
            key: self.slot.key.clone(),
            echo: Echo { asker: origin, sent: Duration::ZERO, bulk: false },
            server: origin,
            seen,
            is_abridged: false,
            baselines: Default::default(),
            turn: head.turn,
            index: head.index,
            forgotten: IdTimes::default(),
            is_partial: true,
            is_refilling: false,
            body: Body::Whole { head, object, beyond: None, after, outcomes },
        };
        if self.merge_fetched(&fetched, None).is_err() {
            // The list's edits build on agreed ones that the spare lacks. They wait, and are salvaged if they never fit.
            self.set_edits_aside();
            self.merge_fetched(&fetched, None)
                .expect("an empty list takes a row that this replica has written");
        }
    }
}
