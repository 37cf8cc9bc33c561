//! The outcomes of an object's ordered operations, by position.
//!
//! A replica whose object is at some position has every unexpired outcome up to it: those since the last
//! checkpoint in memory, the rest in the store. Each is kept with the highest id up to it. Ids rise with
//! time, so a new id is usually known to be new without a search. But one id from a clock that is ahead ends that
//! until its time has come, so both parts are also indexed by id.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_lattice::{Key, Object};

use super::long_reads;
use super::slot::Head;
use super::visit::Visit;
use crate::disk::read::Read;
use crate::host::context::REQUEST_LIFE;
use crate::host::grants::SHORT_BYTES;
use crate::{IdTimes, Outcome, RequestId, receipts};

/// Outcomes are stored this much longer than their ids count, so a request that was in time at its
/// asker is still judged rightly at the leader.
pub const EXPIRY_SLACK_MILLIS: u64 = 60_000;

/// So many of the outcomes in memory are searched one by one.
const UNINDEXED: usize = 32;

/// An id's time and its next sixteen bits.
pub fn rank(id: RequestId) -> u64 {
    (u128::from_be_bytes(id.0) >> 64) as u64
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Kept {
    pub newest_id: u64,
    pub outcome: Outcome,
    /// Of its Raft entry, by which [the feed](crate::feed) goes.
    pub index: u64,
}

pub struct History {
    /// By position. All that are above `stored_through` are here.
    pub recent: Vec<Kept>,
    /// Every unexpired outcome up to here is in the store, whether or not it is here too.
    pub stored_through: u64,
    /// No outcome that is only in the store has a higher id.
    stored_newest_id: u64,
    /// The positions of those in `recent`, up to a position. Made only when a search would be long.
    index: Option<Box<(BTreeMap<RequestId, u64>, u64)>>,
}

impl History {
    /// Of an object whose outcomes are all in the store.
    pub fn stored(head: &Head) -> Self {
        Self {
            recent: Vec::new(),
            stored_through: head.position,
            stored_newest_id: head.used_ids.newest(),
            index: None,
        }
    }

    /// Says that all the outcomes up to `position` are in the store.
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
        self.index = None;
    }

    /// Drops the outcomes beyond `position`, whose turns have been given up.
    pub fn cut_back(&mut self, position: u64) {
        self.recent.retain(|kept| kept.outcome.position <= position);
        (self.stored_through, self.index) = (self.stored_through.min(position), None);
    }

    fn find_recent(&mut self, id: RequestId) -> Option<&Outcome> {
        let candidates = self.recent.iter().rev().take_while(|kept| kept.newest_id >= rank(id));
        if candidates.clone().nth(UNINDEXED).is_none() {
            return candidates.map(|kept| &kept.outcome).find(|outcome| outcome.id == id);
        }
        let (positions, through) = &mut **self.index.get_or_insert_default();
        let after = |position: u64| self.recent.partition_point(|kept| kept.outcome.position <= position);
        for Kept { outcome, .. } in &self.recent[after(*through)..] {
            positions.insert(outcome.id, outcome.position);
            *through = outcome.position;
        }
        let at = after(*positions.get(&id)?).checked_sub(1)?;
        Some(&self.recent[at].outcome).filter(|outcome| outcome.id == id)
    }

    fn find_recent_receipt(&self, key: &Key, alias: RequestId) -> Option<&Outcome> {
        self.recent.iter().map(|kept| &kept.outcome).rfind(|outcome| outcome.alias(key) == Some(alias))
    }

    /// Whether the store may hold an unexpired outcome beyond `position`. An object with receipts gives its last stamp.
    pub fn needs_store_beyond(&self, position: u64, forgotten: &IdTimes, stamp: Option<u64>) -> bool {
        let newest = self.stored_newest_id >> 16;
        let expires = stamp.map_or(newest, |stamp| newest.max(stamp / 1000) + receipts::LIFE_MILLIS);
        self.stored_through > position && expires + EXPIRY_SLACK_MILLIS >= forgotten.first_gap()
    }

    pub fn heap_bytes(&self) -> usize {
        self.recent.capacity() * (size_of::<Kept>() + 64)
            + self.index.as_ref().map_or(0, |index| index.0.len() * 48)
    }
}

/// Searches of the store that are under way, or lately finished.
#[derive(Default)]
pub struct Lookups {
    by_id: BTreeMap<RequestId, Lookup>,
    /// Oldest first.
    begun: VecDeque<(Duration, RequestId)>,
    /// When each long outcome among them was found.
    long: VecDeque<(Duration, RequestId)>,
}

enum Lookup {
    Searching,
    /// The search would read this many bytes, and waits for room among the host's long reads.
    Long(usize),
    /// The store may have lost it. Nothing is known until that is repaired, so it is asked again from this time.
    Unfindable(Duration),
    Found(Box<Outcome>),
    AbsentThrough(u64),
}

impl Lookups {
    fn found(&mut self, id: RequestId, through: u64, outcome: Option<Box<Outcome>>, now: Duration) {
        if let Some(lookup) = self.by_id.get_mut(&id) {
            if outcome.as_ref().is_some_and(|outcome| outcome.bytes.len() > SHORT_BYTES) {
                self.long.push_back((now, id));
            }
            *lookup = outcome.map_or(Lookup::AbsentThrough(through), Lookup::Found);
        }
    }

    pub fn note_long(&mut self, id: RequestId, bytes: usize) {
        if let Some(lookup) = self.by_id.get_mut(&id) {
            *lookup = Lookup::Long(bytes);
        }
    }

    pub fn expire(&mut self, now: Duration) {
        while let Some(&(_, id)) = self.long.front().filter(|(at, _)| now >= *at + long_reads::KEPT_FOR) {
            self.long.pop_front();
            if let Some(Lookup::Found(outcome)) = self.by_id.get(&id) {
                self.note_long(id, outcome.bytes.len());
            }
        }
        while let Some((_, id)) = self.begun.front().filter(|(at, _)| now >= *at + REQUEST_LIFE) {
            self.by_id.remove(id);
            self.begun.pop_front();
        }
    }
}

pub enum Recorded {
    Yes(Outcome),
    No,
    /// The store is being searched. The object will be visited again when that is done.
    NotKnownYet,
}

impl<O: Object> Visit<'_, O> {
    pub fn on_found(&mut self, id: RequestId, through: u64, outcome: Option<Box<Outcome>>) {
        let now = self.cx.now();
        self.cx.long_reads.end(&self.slot.key, id, now);
        self.slot.busy().lookups.found(id, through, outcome, now);
    }

    pub fn note_unfindable(&mut self, id: RequestId) {
        const SEARCH_AGAIN: Duration = Duration::from_millis(200);
        self.cx.long_reads.end(&self.slot.key, id, self.cx.now());
        if let Some(lookup) = self.slot.busy().lookups.by_id.get_mut(&id) {
            *lookup = Lookup::Unfindable(self.cx.now() + SEARCH_AGAIN);
        }
    }

    /// Whether an operation was taken under this id, up to the object's present position.
    pub fn recorded(&mut self, id: RequestId) -> Recorded {
        let recent = match receipts::round_of_alias(id) {
            Some(round) if round >= self.slot.object.round() => return Recorded::No,
            Some(_) => self.slot.history.find_recent_receipt(&self.slot.key, id),
            None => self.slot.history.find_recent(id),
        };
        if let Some(outcome) = recent {
            return Recorded::Yes(outcome.clone());
        }
        let History { stored_through: through, stored_newest_id, .. } = self.slot.history;
        if rank(id) > stored_newest_id || through == 0 {
            return Recorded::No;
        }
        let (key, now, mut known_bytes) = (self.slot.key.clone(), self.cx.now(), None);
        let erased = self.slot.head.erased;
        let lookups = &mut self.slot.busy().lookups;
        match lookups.by_id.get(&id) {
            Some(Lookup::Long(bytes)) if self.cx.long_reads.try_begin(&key, id, *bytes, now) => {
                known_bytes = Some(*bytes)
            }
            Some(Lookup::Searching | Lookup::Long(_)) => return Recorded::NotKnownYet,
            Some(Lookup::Found(outcome)) => {
                let mut outcome = Outcome::clone(outcome);
                outcome.redact_before(erased);
                return Recorded::Yes(outcome);
            }
            Some(Lookup::AbsentThrough(searched)) if *searched >= through => return Recorded::No,
            Some(Lookup::Unfindable(next)) if self.cx.now() < *next => return Recorded::NotKnownYet,
            Some(Lookup::AbsentThrough(_) | Lookup::Unfindable(_)) => {}
            None => lookups.begun.push_back((self.cx.now(), id)),
        }
        lookups.by_id.insert(id, Lookup::Searching);
        self.cx.counters.outcome_lookups += 1;
        self.cx.read(self.replica.id, Read::Find { key, id, through }, known_bytes);
        Recorded::NotKnownYet
    }
}

#[test]
fn an_id_from_the_future_leaves_every_outcome_in_memory_to_be_found_through_the_index() {
    let id = |millis: u64| RequestId((u128::from(millis) << 80).to_be_bytes());
    let mut history = History::stored(&Head::default());
    for (position, millis) in (1..).zip([3_600_000].into_iter().chain(1..1000)) {
        assert!(history.find_recent(id(millis)).is_none());
        let (unheard, bytes) = Default::default();
        let outcome = Outcome {
            id: id(millis),
            fingerprint: crate::Fingerprint::of(&[]),
            position,
            stamp: 0,
            unheard,
            bytes,
        };
        history.recent.push(Kept { newest_id: rank(id(3_600_000)), outcome, index: 1 });
        assert_eq!(history.find_recent(id(millis)).map(|it| it.position), Some(position));
    }
    assert!(history.index.is_some());
    history.trim(500);
    assert_eq!(
        [499, 500].map(|millis| history.find_recent(id(millis)).map(|it| it.position)),
        [None, Some(501)]
    );
}
