//! The outcomes of an object's ordered operations, by position.
//!
//! A replica whose object is at some position has every unexpired outcome up to it: those since the last
//! checkpoint in memory, the rest in the store. Each is kept with the highest id up to it. Ids rise with
//! time, so a new id is known to be new without a search, and a search backwards stops early.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_lattice::Object;

use super::slot::Head;
use super::visit::Visit;
use crate::disk::job::{Job, Work};
use crate::host::context::REQUEST_LIFE;
use crate::{Outcome, RequestId};

/// Outcomes are stored this much longer than their ids count, so a request that was in time at its
/// asker is still judged rightly at the leader.
pub const EXPIRY_SLACK_MILLIS: u64 = 60_000;

/// An id's time and its next sixteen bits.
pub fn rank(id: RequestId) -> u64 {
    (u128::from_be_bytes(id.0) >> 64) as u64
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Kept {
    pub newest_id: u64,
    pub outcome: Outcome,
}

pub struct History {
    /// By position. All that are above `stored_through` are here.
    pub recent: Vec<Kept>,
    pub stored_through: u64,
    /// No outcome that is only in the store has a higher id.
    stored_newest_id: u64,
}

impl History {
    /// Of an object whose outcomes are all in the store.
    pub fn stored(head: &Head) -> Self {
        Self { recent: Vec::new(), stored_through: head.position, stored_newest_id: head.newest_id }
    }

    /// Says that the outcomes up to `position` that are not in memory are in the store.
    pub fn note_stored(&mut self, position: u64, newest_id: u64) {
        self.stored_through = self.stored_through.max(position);
        self.stored_newest_id = self.stored_newest_id.max(newest_id);
    }

    /// Lets go of the outcomes up to `position`, which a checkpoint has stored.
    pub fn trim(&mut self, position: u64) {
        let stored = self.recent.partition_point(|kept| kept.outcome.position <= position);
        let last = self.recent.drain(..stored).next_back();
        if let Some(last) = last {
            self.note_stored(last.outcome.position, last.newest_id);
        }
        self.recent.shrink_to_fit();
    }

    /// Whether the store may hold an unexpired outcome beyond `position`.
    pub fn needs_store_beyond(&self, position: u64, horizon: u64) -> bool {
        self.stored_through > position && (self.stored_newest_id >> 16) + EXPIRY_SLACK_MILLIS >= horizon
    }

    pub fn heap_bytes(&self) -> usize {
        self.recent.capacity() * (size_of::<Kept>() + 64)
    }
}

/// Searches of the store that are under way, or lately finished.
#[derive(Default)]
pub struct Lookups(Vec<(RequestId, Duration, Lookup)>);

enum Lookup {
    Searching,
    Found(Box<Outcome>),
    AbsentThrough(u64),
}

impl Lookups {
    pub fn found(&mut self, id: RequestId, through: u64, outcome: Option<Box<Outcome>>) {
        if let Some((.., lookup)) = self.0.iter_mut().find(|(wanted, ..)| *wanted == id) {
            *lookup = outcome.map_or(Lookup::AbsentThrough(through), Lookup::Found);
        }
    }

    pub fn expire(&mut self, now: Duration) {
        self.0.retain(|(_, started, _)| now < *started + REQUEST_LIFE);
    }
}

pub enum Recorded {
    Yes(Outcome),
    No,
    /// The store is being searched. The object will be visited again when that is done.
    NotKnownYet,
}

impl<O: Object> Visit<'_, O> {
    /// Whether an operation was taken under this id, up to the object's present position.
    pub fn recorded(&mut self, id: RequestId) -> Recorded {
        let History { recent, stored_through, stored_newest_id } = &self.slot.history;
        let mut candidates = recent.iter().rev().take_while(|kept| kept.newest_id >= rank(id));
        if let Some(kept) = candidates.find(|kept| kept.outcome.id == id) {
            return Recorded::Yes(kept.outcome.clone());
        }
        let through = *stored_through;
        if rank(id) > *stored_newest_id || through == 0 {
            return Recorded::No;
        }
        let lookups = &mut self.slot.busy().lookups.0;
        if let Some(at) = lookups.iter().position(|(wanted, ..)| *wanted == id) {
            match &lookups[at].2 {
                Lookup::Searching => return Recorded::NotKnownYet,
                Lookup::Found(outcome) => return Recorded::Yes(Outcome::clone(outcome)),
                Lookup::AbsentThrough(searched) if *searched >= through => return Recorded::No,
                Lookup::AbsentThrough(_) => drop(lookups.swap_remove(at)),
            }
        }
        lookups.push((id, self.cx.now(), Lookup::Searching));
        self.cx.counters.outcome_lookups += 1;
        let work = Work::Find { key: self.slot.key.clone(), id, through };
        self.cx.outbox.run(Job { shard: self.replica.id, work });
        Recorded::NotKnownYet
    }
}
