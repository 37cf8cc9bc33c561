//! Live changes. Each origin numbers its edits to a shard, and sends each once to every peer.
//!
//! Nothing is acknowledged. A replica that misses a number keeps what follows for a while, and has the gap
//! filled. A change is merged only on top of all that its author had seen of the object, so every
//! state is closed under "happened before".

use std::collections::BTreeSet;
use std::iter::successors;
use std::ops::Bound;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use trellis_lattice::{Dot, Key, Object, Origin, Seen};

use super::early::{Early, Next, all_of};
use crate::disk::record::Record;
use crate::host::context::Context;
use crate::host::weight;
use crate::object::task::Task;
use crate::object::visit::Visit;
use crate::recovery::gate::{Need, Passage};
use crate::replica::{Replica, node_of};
use crate::shard::Shard;
use crate::{Frontier, Seats, remove_rare, wire};

/// What a change lacks is usually on its way from a third replica.
const FETCH_AFTER: Duration = Duration::from_millis(120);
/// After this the change is left to a catch-up.
const GIVE_UP_AFTER: Duration = Duration::from_secs(3);
/// A stream that has moved this lately is only slow, not broken.
const FLOWING: Duration = Duration::from_millis(400);
/// Changes behind a gap are kept this long while no catch-up is there to close it.
const KEEP_EARLY: Duration = Duration::from_secs(2);
/// However many the other shards keep.
const EARLY_FOR_ANY_SHARD: usize = 32;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Change<'a> {
    pub key: Key,
    pub dot: Dot,
    pub author: Frontier,
    #[serde(serialize_with = "as_bytes")]
    pub payload: &'a [u8],
}

fn as_bytes<S: serde::Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl<'a> Change<'a> {
    pub fn to_bytes(&self) -> Bytes {
        Bytes::copy_from_slice(&wire::encode(self))
    }

    pub fn from_bytes(bytes: &'a [u8]) -> Self {
        Self::read(bytes).unwrap_or_else(|| wire::decode(bytes).expect("this replica encoded it"))
    }

    /// What [`wire::decode`] gives, without the calls through `serde`. None for anything unusual, which is left to that.
    #[inline]
    pub fn read(mut bytes: &'a [u8]) -> Option<Self> {
        let bytes = &mut bytes;
        let (key, dot, turn) = (Key::from_bytes(take_sized(bytes)?)?, take_dot(bytes)?, take_number(bytes)?);
        let (mut seen, mut last) = (Seen::NONE, None);
        for _ in 0..take_number(bytes)? {
            let dot = take_dot(bytes)?;
            (last.replace(dot.origin) < Some(dot.origin) && seen.add(dot)).then_some(())?;
        }
        Some(Self { key, dot, author: Frontier { turn, seen }, payload: take_sized(bytes)? })
    }
}

/// A varint of up to eight bytes.
#[inline(always)]
fn take_number(bytes: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for shift in (0..8).map(|nth| 7 * nth) {
        let byte = *bytes.split_off_first()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

#[inline(always)]
fn take_sized<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = usize::try_from(take_number(bytes)?).ok()?;
    bytes.split_off(..length)
}

#[inline(always)]
fn take_dot(bytes: &mut &[u8]) -> Option<Dot> {
    let origin = Origin(u64::from_le_bytes(bytes.split_off(..8)?.try_into().ok()?));
    Some(Dot { origin, number: take_number(bytes)? })
}

/// A change that waits in its object's slot.
pub struct Delayed {
    encoded: Bytes,
    author: Frontier,
    since: Duration,
}

#[derive(Default)]
pub struct Streams {
    /// For each origin, the last change that came with none missing before it.
    received: Seen,
    /// Handed to their objects, but not merged yet. They hold `have` back, also those that are beyond a gap.
    unmerged: BTreeSet<Dot>,
    early: Early,
    /// Until when each stream counts as flowing.
    flowing: SmallVec<[(Origin, Duration); 4]>,
}

impl Streams {
    /// The edits that are merged into every object of the shard.
    pub fn have(&self) -> Seen {
        if self.unmerged.is_empty() {
            return self.received.clone();
        }
        self.last_merged().collect()
    }

    /// The dots of [`Self::have`], and perhaps some with the number 0.
    pub fn last_merged(&self) -> impl Iterator<Item = Dot> {
        self.received.iter().map(|last| Dot { number: self.merged_through(last), ..last })
    }

    pub fn prefetch(&self) {
        self.received.prefetch();
    }

    pub fn have_of(&self, origin: Origin) -> u64 {
        self.merged_through(Dot { origin, number: self.received.get(origin) })
    }

    fn merged_through(&self, last: Dot) -> u64 {
        // Even an empty set would be searched, in memory that is cold.
        if self.unmerged.is_empty() {
            return last.number;
        }
        let waiting = self.unmerged.range(all_of(last.origin)).next();
        waiting.map_or(last.number, |waiting| last.number.min(waiting.number.saturating_sub(1)))
    }

    pub fn next_own(&mut self, origin: Origin) -> u64 {
        let dot = self.next_of(origin);
        self.received.add(dot);
        dot.number
    }

    pub fn has_received(&self, seen: &Seen) -> bool {
        self.received.covers(seen)
    }

    /// Whether this dot can be expected without a catch-up.
    pub fn is_coming(&self, dot: Dot, now: Duration) -> bool {
        self.received.has(dot) || self.flowing.iter().any(|(origin, at)| *origin == dot.origin && now < *at)
    }

    pub fn replayed(&mut self, dot: Dot) {
        if !self.received.has(dot) {
            self.early.note_handed_on(Duration::ZERO, dot);
            while self.take_next(dot.origin).is_some() {}
        }
    }

    /// Takes what follows the received changes, if it came early.
    fn take_next(&mut self, origin: Origin) -> Option<(Dot, Next)> {
        let dot = self.next_of(origin);
        let next = self.early.take(dot)?;
        self.received.add(if let Next::HandedOnThrough(last) = next { last } else { dot });
        Some((dot, next))
    }

    pub fn next_of(&self, origin: Origin) -> Dot {
        Dot { origin, number: self.received.get(origin).saturating_add(1) }
    }

    /// The origins of the changes that have come, and are in no object yet.
    pub fn waiting_origins(&self) -> Vec<Origin> {
        let first = |from| {
            let unmerged = self.unmerged.range((from, Bound::Unbounded)).next().copied();
            unmerged.into_iter().chain(self.early.first_kept(from)).min().map(|dot| dot.origin)
        };
        successors(first(Bound::Unbounded), |origin| first(Bound::Excluded(*all_of(*origin).end()))).collect()
    }

    pub fn has_gap(&self) -> bool {
        !self.early.is_empty()
    }

    pub fn early_changes(&self) -> usize {
        self.early.kept()
    }

    pub fn last_early(&self, origin: Origin) -> u64 {
        if self.has_gap() { self.early.last_of(origin) } else { 0 }
    }

    /// Counts the stream as flowing until then.
    pub fn expect(&mut self, origin: Origin, until: Duration) {
        match self.flowing.iter_mut().find(|(known, _)| *known == origin) {
            Some((_, at)) => *at = until,
            None => self.flowing.push((origin, until)),
        }
    }

    /// Treats a received change as missed after all.
    fn abandon(&mut self, dot: Dot) {
        if self.unmerged.remove(&dot) {
            self.early.take_back(dot);
            let before = |last: Dot| Dot { number: last.number.min(dot.number.saturating_sub(1)), ..last };
            self.received = self
                .received
                .iter()
                .map(|it| if it.origin == dot.origin { before(it) } else { it })
                .collect();
        }
    }

    pub fn forget_old(&mut self, now: Duration, keeps_early: bool) {
        self.flowing.retain(|(_, at)| now < *at);
        if !keeps_early {
            self.early.forget_older_than(KEEP_EARLY, now);
        }
    }
}

impl Replica {
    /// Every object now has all of `have`, so the streams go on from there.
    pub fn resume_streams(&mut self, have: &Seen) {
        self.streams.received.join(have);
        self.streams.unmerged.retain(|dot| !have.has(*dot));
        self.streams.early.forget_covered(have);
        for dot in have.iter() {
            self.take_early(dot.origin);
        }
    }

    fn take_early(&mut self, origin: Origin) {
        while let Some((dot, next)) = self.streams.take_next(origin) {
            if let Next::Kept(encoded) = next {
                self.hand_on(dot, encoded);
            }
        }
    }

    fn hand_on(&mut self, dot: Dot, encoded: Bytes) {
        self.streams.unmerged.insert(dot);
        self.tasks.push_back((Change::from_bytes(&encoded).key, Task::Change(encoded)));
    }

    /// A change that is dropped costs another round of catching up. That is cheap after a first round, in which few
    /// objects could merge a change anyway. In later ones the oldest is handed to its object, to make room.
    fn keep_early(&mut self, cx: &mut Context, change: &Change) {
        let early = &mut self.streams.early;
        let has_room = early.kept() < EARLY_FOR_ANY_SHARD || cx.has_room_for_early_change();
        if has_room && early.kept() < cx.settings.limits.early_changes {
            let encoded = change.to_bytes();
            cx.early_changes += weight::of_bytes(encoded.len());
            early.keep(cx.now(), change.dot, encoded);
        } else if self.catch_up.has_had_a_round() && cx.can_load() {
            let before = early.kept();
            early.keep(cx.now(), change.dot, change.to_bytes());
            while self.streams.early.kept() > before {
                let (dot, encoded) = self.streams.early.take_oldest().expect("one was just kept");
                self.streams.early.note_handed_on(cx.now(), dot);
                cx.counters.changes_handed_on_early += 1;
                self.hand_on(dot, encoded);
            }
        }
    }
}

impl<O: Object> Shard<O> {
    /// It comes with its bytes, which go to the log as they are.
    pub fn on_change(&mut self, cx: &mut Context, change: &Change, encoded: &[u8]) {
        let (dot, streams) = (change.dot, &mut self.replica.streams);
        let expected = streams.next_of(dot.origin).number;
        if dot.number < expected || !cx.can_take_from_peers() {
            return;
        }
        if dot.number > expected {
            return self.on_early_change(cx, change);
        }
        if !cx.can_load() && self.cache.get(&change.key).is_none() {
            return;
        }
        streams.received.add(dot);
        streams.expect(dot.origin, cx.now() + FLOWING);
        let mut is_taken = false;
        self.visit_even_if_thin(cx, &change.key, |visit| {
            is_taken = !visit.slot.lacks_ids_for_change(visit.replica, change);
            if is_taken {
                visit.on_encoded_change(change, encoded);
            }
        });
        if !is_taken {
            self.replica.streams.unmerged.insert(dot);
            self.park(cx, &change.key, Task::Change(Bytes::copy_from_slice(encoded)));
        }
        if !self.replica.streams.early.is_empty() {
            self.replica.take_early(dot.origin);
        }
    }

    /// A catch-up may take minutes to close the gap, and each claim made here meanwhile would trip over this edit.
    fn on_early_change(&mut self, cx: &mut Context, change: &Change) {
        if self.replica.streams.early.has(change.dot) {
            return;
        }
        let mut is_merged = false;
        if self.replica.is_catching_up() {
            let is_in_use = self.is_in_use(cx, &change.key);
            self.visit_even_if_thin(cx, &change.key, |visit| {
                is_merged = visit.merge_ahead(change, is_in_use)
            });
        }
        if is_merged {
            self.replica.streams.early.note_handed_on(cx.now(), change.dot);
        } else {
            self.replica.keep_early(cx, change);
        }
    }
}

impl<O: Object> Visit<'_, O> {
    /// A gap in the stream need be none in this object. If it is, one fetch will do for all its later changes.
    fn merge_ahead(&mut self, change: &Change, is_in_use: bool) -> bool {
        if self.has(change.dot) || self.slot.lacks_ids_for_change(self.replica, change) {
            return false;
        }
        if self.gate(Need::Merge(&change.author)) == Passage::Go {
            self.cx.counters.changes_merged_ahead += 1;
            self.log_from_peer(&Record::Change(change.clone()));
            self.merge_change(change);
            self.note_strays();
            return true;
        }
        if let Some(author) = self.replica.tenancy.seat_of(node_of(change.dot.origin)).filter(|_| is_in_use) {
            self.fetch_for_change(Seats::NONE.with(author), self.cx.now());
        }
        false
    }

    fn fetch_for_change(&mut self, seats: Seats, since: Duration) {
        // Each change of a busy object would ask again, and on a narrow link the answers would crowd out the catch-up.
        if self.is_being_pulled() || self.replica.catch_up.awaits_extra(self.cx, &self.slot.key) {
            return;
        }
        if self.cx.window.has_room_for_extra() && !self.slot.busy().fetching.is_about_to_ask() {
            self.hear_at_leisure(seats, since);
            if self.slot.busy().fetching.is_about_to_ask() {
                self.cx.window.take_extra();
                self.replica.catch_up.note_extra(self.cx, &self.slot.key);
            }
        }
    }

    pub fn on_parked_change(&mut self, encoded: &[u8]) {
        let change = Change::from_bytes(encoded);
        if self.has(change.dot) && !self.has_merged(change.dot) {
            // A catch-up overtook it, and it has been retired since.
            self.replica.streams.unmerged.remove(&change.dot);
        } else {
            self.on_encoded_change(&change, encoded);
        }
    }

    pub fn on_change(&mut self, change: &Change) {
        self.on_encoded_change(change, &wire::encode(change));
    }

    fn on_encoded_change(&mut self, change: &Change, encoded: &[u8]) {
        if self.gate(Need::Merge(&change.author)) == Passage::Go {
            self.cx.counters.changes_merged += 1;
            self.slot.contention.note(self.cx.now());
            self.for_a_peer(|visit| visit.log_change(encoded));
            self.merge_change(change);
            remove_rare(&mut self.replica.streams.unmerged, &change.dot);
            // An earlier change of this stream still waits. If that is never merged, no progress will name this one.
            if change.dot.number > self.replica.streams.have_of(change.dot.origin) {
                self.note_strays();
            }
        } else {
            self.cx.counters.changes_delayed += 1;
            self.replica.streams.unmerged.insert(change.dot);
            let delayed =
                Delayed { encoded: change.to_bytes(), author: change.author.clone(), since: self.cx.now() };
            self.slot.busy().delayed.push(delayed);
        }
    }

    /// Joins a change whose author's state is covered. It may have come already, by a fetch or an entry.
    pub fn merge_change(&mut self, change: &Change) {
        if self.slot.is_long() && !change.payload.is_empty() {
            self.cx.long.note_edit(&self.slot.key, self.cx.clock.uptime);
        }
        // The stream already counts it, so only the slot can tell.
        if !self.has_merged(change.dot) {
            // Adding an empty change's dot to it would also cover the edits that came before that.
            if self.slot.last_repeat.as_ref().is_some_and(|last| last.1 != *self.slot.seen()) {
                self.slot.last_repeat = None;
            }
            let author = &change.author.seen;
            if self.slot.object.apply(change.dot, author, change.payload).is_err() {
                // It is as malformed at every other replica, so all count it as empty.
                let _ = self.slot.object.apply(change.dot, author, &[]);
            }
            self.charge_excess_work();
            self.slot.changed = true;
            if change.payload.is_empty() {
                self.slot.last_repeat.iter_mut().for_each(|last| _ = last.1.add(change.dot));
            }
            self.consider_tidying_after_edit();
        }
    }

    pub fn advance_delayed(&mut self) {
        let mut delayed = std::mem::take(&mut self.slot.busy().delayed);
        let mut waiting = usize::MAX;
        while std::mem::replace(&mut waiting, delayed.len()) > delayed.len() && !delayed.is_empty() {
            delayed.retain(|change| {
                let ready = self.gate(Need::Merge(&change.author)) == Passage::Go;
                if ready {
                    self.on_parked_change(&change.encoded);
                }
                !ready
            });
        }
        let excess = delayed.len().saturating_sub(self.cx.settings.limits.waiters);
        let timeout = GIVE_UP_AFTER + self.replica.longest_lag(self.cx);
        // The copy that is on its way may be older than these, however long it takes.
        let is_stale = |change: &Delayed| {
            self.cx.since(change.since) > timeout
                && !self.is_being_pulled()
                && !self.is_being_collected()
                && !self.is_merging_backlog()
        };
        let stale = delayed.partition_point(is_stale);
        for change in delayed.drain(..stale.max(excess)) {
            self.replica.streams.abandon(Change::from_bytes(&change.encoded).dot);
        }
        if let Some(oldest) = delayed.first().filter(|change| self.cx.since(change.since) > FETCH_AFTER) {
            let author = node_of(Change::from_bytes(&oldest.encoded).dot.origin);
            let in_reach = self.replica.peers_in_reach(self.cx);
            let author = self.replica.tenancy.seat_of(author).filter(|seat| in_reach.has(*seat));
            self.fetch_for_change(author.map_or(in_reach, |seat| Seats::NONE.with(seat)), oldest.since);
        }
        self.slot.busy().delayed = delayed;
    }
}

#[test]
fn a_change_is_read_as_it_is_decoded_whichever_byte_is_wrong() {
    let dot = |origin, number| Dot { origin: Origin(origin), number };
    let author = Frontier { turn: 200, seen: Seen::from_iter([dot(1, 1), dot(2, 1 << 40), dot(3, 70_000)]) };
    let change = Change { key: crate::rig::key(), dot: dot(2, 1 << 41), author, payload: b"milk" };
    let bytes = wire::encode(&change);
    assert_eq!(Change::read(&bytes), Some(change));
    for (at, byte) in (0..bytes.len()).flat_map(|at| (0..=u8::MAX).map(move |byte| (at, byte))) {
        let mut wrong = bytes.clone();
        wrong[at] = byte;
        assert!(Change::read(&wrong).is_none_or(|it| wire::decode(&wrong) == Ok(it)));
        assert_eq!(Change::read(&bytes[..at]), None);
    }
}
