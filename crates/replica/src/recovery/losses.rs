//! What rot has taken before any other replica had it. Each replica tells its peers, before it tells its `have`.
//!
//! The shard's `have` goes on counting a lost edit, which could mislead in three ways:
//!
//! - An object that has [retired](crate::gc::retired) origins takes whatever `have` counts for retired, so it
//!   would serve the edit's session as if nothing were missing.
//! - If the edit was its object's first, the other replicas would show that object as empty.
//! - The edit may turn up after all: from a frame that was late, a replaced node or an old disk. No catch-up would
//!   pass it on, since every replica claims to have it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use trellis_lattice::{Dot, Key, Object, Origin, Point, Seen};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::disk::job::object_key;
use crate::object::history::EXPIRY_SLACK_MILLIS;
use crate::object::visit::Visit;
use crate::store::{Hole, Table, fingerprint};
use crate::{Frontier, IdTimes, ShardId, wire};

/// Each checkpoint of the shard holds them all. So beyond these, the oldest leave only their objects' hashes.
const MAX_NOTES: usize = 512;
const MAX_ACCEPTED_ORPHANS: usize = 64;
/// An object of which no sound copy was left has a note for every origin that the shard has ever had.
const MAX_HASHES_PER_OBJECT: usize = 16;

/// Some dots of one origin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Span {
    origin: Origin,
    after: u64,
    through: u64,
}

impl Span {
    /// None if there is no dot after `after` and up to `last`.
    pub fn between(after: u64, last: Dot) -> Option<Self> {
        (after < last.number).then_some(Self { origin: last.origin, after, through: last.number })
    }

    fn has(&self, dot: Dot) -> bool {
        self.origin == dot.origin && self.after < dot.number && dot.number <= self.through
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Fate {
    /// Every copy of the object lacked whatever edits it had among these.
    Lost(Span),
    /// Some replica has this edit after all, and so its origin's earlier ones.
    Found(Dot),
    /// The [hashed objects](LossDetails::lost_after) may lack their edits among these. It is what is left of the notes for
    /// which there was no room, and is kept under no name.
    Doubted(Span),
}

/// Objects of which no replica has anything, not even the names. Only the hole that they left tells which they were.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Orphans {
    millis: u64,
    hole: Hole,
    /// Their edits are among these.
    spans: Vec<Span>,
    /// Also if they have all turned up since.
    is_accepted: bool,
}

impl Orphans {
    /// What [`LossDetails::lost_after`] must keep of them. None if only their range tells which they were.
    fn hashes(&self) -> Option<Vec<u64>> {
        let Hole { keys, fingerprints, .. } = &self.hole;
        match fingerprints {
            _ if self.spans.is_empty() => Some(Vec::new()),
            Some(lost) => Some(lost.iter().copied().map(u64::from).collect()),
            None => (keys.end.strip_suffix(&[0]) == Some(&keys.start)).then(|| vec![xxh3_64(&keys.start)]),
        }
    }
}

fn hash(shard: ShardId, key: &Key) -> u64 {
    xxh3_64(&object_key(shard, key.as_bytes()))
}

fn hash_with(shard: ShardId, key: &Key, origin: Origin) -> u64 {
    xxh3_64_with_seed(&origin.0.to_le_bytes(), hash(shard, key))
}

/// Under which [`LossDetails::found_through`] has the number of the shadow before this one.
fn hash_of_skip(run: u64, shadow: &Dot) -> u64 {
    xxh3_64_with_seed(&shadow.number.to_le_bytes(), run)
}

/// As it is sent and stored. It only grows, apart from the bounds, so replicas can merge it in any order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LossRecord {
    /// Each with the Unix millisecond at which it was noted.
    notes: BTreeSet<(u64, Key, Fate)>,
    /// By a hash of the hole and its spans.
    orphans: BTreeMap<u64, Orphans>,
    /// Outcomes of ids from before this Unix millisecond may have been given up.
    outcomes_before: u64,
}

impl LossRecord {
    /// An id from these times that has no outcome may have lost it by an operator's word.
    pub fn given_up_id_times(&self) -> Range<u64> {
        0..self.outcomes_before.saturating_sub(EXPIRY_SLACK_MILLIS)
    }
}

/// The rest of the record, which a base of format 2 does not have. It only grows too.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LossDetails {
    /// Where the span of each dropped note began, by a hash of its key and origin. An object that may lack edits of any
    /// origin is here by the hash of its key alone, or by its fingerprint if no more is known.
    lost_after: BTreeMap<u64, u64>,
    /// The same for the notes of edits that were found.
    found_through: BTreeMap<u64, u64>,
    /// Acknowledged edits that no replica has, each with the hash of its object's key, and whether it has since been
    /// found or given up. Under [`ANY_OBJECT`], it is only known that edits up to this one may be lost.
    ///
    /// Under the hash of a key and an origin are the shadows that [follow a skip](Losses::note_skip), and those are no loss.
    missing: BTreeMap<(u64, Dot), bool>,
}

const ANY_OBJECT: u64 = 0;

/// The Unix millisecond before which these may have been [given up](super::given_up) without a trace. Each is kept under
/// its number in [`LossDetails::found_through`], which is merged in the same way.
#[derive(Clone, Copy)]
pub enum Horizon {
    Ids = 0,
    Retirements = 1,
    /// Only format 6 has it. See [`epochs`](super::epochs).
    Epoch = 2,
}

/// In format 6 these keys of [`LossDetails::found_through`] begin intervals of barred ids, which end at their values. A hash that
/// falls among them has an edit's number for its value, and so bars nothing.
const BARRED_FROM: u64 = 1 << 40;

impl LossDetails {
    pub fn horizon(&self, horizon: Horizon) -> u64 {
        self.found_through.get(&(horizon as u64)).copied().unwrap_or(0)
    }

    pub fn raise_horizon(&mut self, horizon: Horizon, millis: u64) {
        self.note_found(horizon as u64, millis);
    }

    /// Whether the clocks had shown this Unix millisecond before some loss.
    pub fn bars(&self, millis: u64) -> bool {
        self.found_through
            .range(BARRED_FROM..=millis.max(BARRED_FROM))
            .any(|(start, end)| (*start..*end).contains(&millis))
    }

    fn note_lost(&mut self, name: u64, after: u64) {
        self.lost_after.entry(name).and_modify(|it| *it = after.min(*it)).or_insert(after);
    }

    fn note_found(&mut self, name: u64, through: u64) {
        self.found_through.entry(name).and_modify(|it| *it = through.max(*it)).or_insert(through);
    }
}

pub struct Losses {
    shard: ShardId,
    record: LossRecord,
    details: LossDetails,
    lacks_edits: bool,
    /// The notes once more, since each change of an object looks for its own.
    by_key: BTreeMap<Key, Vec<Fate>>,
    /// The objects of which an edit was found, and the spans that are doubted.
    turned_up: BTreeSet<Key>,
    doubted: BTreeMap<Origin, Span>,
    is_empty: bool,
    /// [`Horizon::Epoch`] once more, since every answer goes by it.
    epoch: u64,
    digest: u64,
}

impl Losses {
    pub fn new(shard: ShardId) -> Self {
        let (record, details, by_key, turned_up, doubted) = Default::default();
        Self {
            shard,
            record,
            details,
            lacks_edits: false,
            by_key,
            turned_up,
            doubted,
            is_empty: true,
            epoch: 0,
            digest: 0,
        }
    }

    /// For [`Self::is_empty`].
    pub fn prefetch(&self) {
        trellis_lattice::prefetch(&self.is_empty);
    }

    pub fn details(&self) -> &LossDetails {
        &self.details
    }

    pub fn record(&self) -> &LossRecord {
        &self.record
    }

    /// Zero while there are none.
    pub fn digest(&self) -> u64 {
        self.digest
    }

    /// Apart from its horizons.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.is_empty
    }

    #[inline]
    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    pub fn horizon(&self, horizon: Horizon) -> u64 {
        self.details.horizon(horizon)
    }

    pub fn raise_horizon(&mut self, horizon: Horizon, millis: u64) {
        self.details.raise_horizon(horizon, millis);
        self.reindex();
    }

    /// Says whether that is news.
    pub fn bar(&mut self, times: &IdTimes) -> bool {
        let before = self.digest;
        times.intervals().for_each(|it| self.details.note_found(it.start.max(BARRED_FROM), it.end));
        self.reindex();
        self.digest != before
    }

    /// Returns the objects of which there is news.
    pub fn merge(&mut self, theirs: LossRecord, details: LossDetails) -> BTreeSet<Key> {
        details.lost_after.into_iter().for_each(|(name, after)| self.details.note_lost(name, after));
        details.found_through.into_iter().for_each(|(name, through)| self.details.note_found(name, through));
        for (edit, is_settled) in details.missing {
            *self.details.missing.entry(edit).or_default() |= is_settled;
        }
        let news = theirs.notes.difference(&self.record.notes);
        let news = news
            .filter(|(.., fate)| !matches!(fate, Fate::Doubted(_)))
            .map(|(_, key, _)| key.clone())
            .collect();
        self.record.notes.extend(theirs.notes);
        self.record.outcomes_before = self.record.outcomes_before.max(theirs.outcomes_before);
        for (id, orphans) in theirs.orphans {
            let known = self.record.orphans.entry(id).or_insert_with(|| orphans.clone());
            known.is_accepted |= orphans.is_accepted;
            known.millis = known.millis.max(orphans.millis);
        }
        self.reindex();
        news
    }

    pub fn note_lost(&mut self, millis: u64, key: &Key, spans: impl Iterator<Item = Span>) {
        let count = self.record.notes.len();
        self.record.notes.extend(spans.map(|span| (millis, key.clone(), Fate::Lost(span))));
        if self.record.notes.len() > count {
            self.reindex();
        }
    }

    /// Without a key, the edits up to these may be lost, and their objects are not known.
    pub fn note_missing(&mut self, key: Option<&Key>, dots: Vec<Dot>) {
        let (object, count) =
            (key.map_or(ANY_OBJECT, |key| hash(self.shard, key)), self.details.missing.len());
        dots.into_iter().for_each(|dot| _ = self.details.missing.entry((object, dot)).or_default());
        if self.details.missing.len() > count {
            self.reindex();
        }
    }

    /// A run of [shadows](super::shadows) has gone from the number `after` straight to this one. A run's first follows 0.
    pub fn note_skip(&mut self, key: &Key, after: u64, shadow: Dot) {
        let run = hash_with(self.shard, key, shadow.origin);
        self.details.missing.insert((run, shadow), true);
        self.details.note_found(hash_of_skip(run, &shadow), after);
        self.reindex();
    }

    /// For a shadow that its run covers. None if the run was made before format 6, or in two ways.
    pub fn was_skipped(&self, key: &Key, shadow: Dot) -> Option<bool> {
        let run = hash_with(self.shard, key, shadow.origin);
        let at = |number| (run, Dot { number, ..shadow });
        let (mut last, mut is_skipped) = (None, false);
        for ((_, next), _) in self.details.missing.range(at(0)..=at(u64::MAX)) {
            let after = *self.details.found_through.get(&hash_of_skip(run, next))?;
            if last.map_or(after > 0 && after >= shadow.number, |last| after < last) {
                return None;
            }
            is_skipped |= after < shadow.number && shadow.number < next.number;
            last = Some(next.number);
        }
        last.map(|_| is_skipped)
    }

    /// Returns whether the object has an edit that was missing.
    fn note_no_longer_missing(&mut self, key: &Key, seen: &Seen) -> bool {
        let (object, mut any) = (hash(self.shard, key), false);
        let first = (object, Dot { origin: Origin(0), number: 0 });
        for ((_, dot), is_settled) in
            self.details.missing.range_mut(first..).take_while(|(it, _)| it.0 == object)
        {
            if seen.has(*dot) {
                any |= !std::mem::replace(is_settled, true);
            }
        }
        any
    }

    pub fn note_orphans(&mut self, millis: u64, hole: Hole, spans: Vec<Span>) {
        let id = xxh3_64(&wire::encode(&(&hole, &spans)));
        self.record.orphans.entry(id).or_insert(Orphans { millis, hole, spans, is_accepted: false });
        self.reindex();
    }

    /// For one whose name is known, and the edit that began it.
    pub fn note_named_orphan(&mut self, millis: u64, key: &Key, first: Dot) {
        let span = Span { origin: first.origin, after: first.number.saturating_sub(1), through: u64::MAX };
        self.note_orphans(millis, self.hole_of(key), vec![span]);
    }

    fn hole_of(&self, key: &Key) -> Hole {
        let start = object_key(self.shard, key.as_bytes());
        let keys = start.clone()..[&start[..], &[0]].concat();
        Hole { id: 0, table: Table::Objects, keys, fingerprints: None }
    }

    /// Whether an edit has been found of each object that this hole hides.
    pub fn have_all_turned_up(&self, hole: &Hole) -> bool {
        let is_hidden = |key: &&Key| hole.matches(&object_key(self.shard, key.as_bytes()));
        let mut found = self.turned_up.iter().filter(is_hidden);
        match &hole.fingerprints {
            None => found.any(|key| self.hole_of(key).keys == hole.keys),
            Some(lost) => {
                let found: Vec<u16> =
                    found.map(|key| fingerprint(&object_key(self.shard, key.as_bytes()))).collect();
                let count = |among: &[u16], one: &u16| among.iter().filter(|it| *it == one).count();
                lost.iter().all(|one| count(&found, one) >= count(lost, one))
            }
        }
    }

    /// Notes those of an object's edits that pass for lost. Returns whether there were any.
    pub fn note_present(&mut self, millis: u64, key: &Key, seen: &Seen) -> bool {
        let found: Vec<Dot> = seen.iter().filter(|dot| self.may_include(key, *dot)).collect();
        if self.lacks_edits && self.note_no_longer_missing(key, seen) {
            self.reindex();
        }
        if !found.is_empty() {
            // Whatever the clocks say, it must be forgotten no sooner than the loss.
            let millis = millis.max(self.record.notes.last().map_or(0, |(newest, ..)| *newest));
            self.record.notes.extend(found.iter().map(|dot| (millis, key.clone(), Fate::Found(*dot))));
            self.reindex();
        }
        !found.is_empty()
    }

    /// A replica that was still applying old entries may yet make some of them again, and the others then lack those.
    pub fn note_outcomes_given_up(&mut self, before_millis: u64) {
        self.record.outcomes_before = self.record.outcomes_before.max(before_millis);
        self.reindex();
    }

    pub fn outcomes_given_up_before(&self) -> u64 {
        self.record.outcomes_before
    }

    pub fn accept(&mut self) {
        self.record.orphans.values_mut().for_each(|orphans| orphans.is_accepted = true);
        self.details.missing.values_mut().for_each(|is_settled| *is_settled = true);
        self.reindex();
    }

    /// Whether acknowledged edits are lost, or may be, and no operator has accepted that. Their objects serve anyway.
    pub fn lacks_edits(&self) -> bool {
        self.lacks_edits
    }

    /// Whether the edits up to this one are among those, and their objects are not known.
    pub fn lacks_nameless(&self, last: Dot) -> bool {
        self.details.missing.get(&(ANY_OBJECT, last)) == Some(&false)
    }

    /// Whether no backup can have all that was acknowledged, and no operator has accepted that.
    pub fn is_unaccepted(&self) -> bool {
        self.lacks_edits || self.awaits_acceptance()
    }

    /// Whether whole objects are lost, which do not serve until an operator has accepted that.
    pub fn awaits_acceptance(&self) -> bool {
        self.record.orphans.values().any(|orphans| !orphans.is_accepted)
    }

    /// Whether an object of this name seems to be lost, and no operator has accepted that.
    pub fn is_orphan(&self, key: &Key) -> bool {
        self.orphans_named(key).any(|orphans| !orphans.is_accepted)
    }

    /// Whether the edit is lost, if it was one of this object's.
    pub fn includes(&self, key: &Key, dot: Dot) -> bool {
        let named = self.fates(key).any(|fate| matches!(fate, Fate::Lost(span) if span.has(dot)));
        (named || self.orphans_named(key).flat_map(|it| &it.spans).any(|span| span.has(dot)))
            && !self.found(key).any(|found| found.origin == dot.origin && found.number >= dot.number)
    }

    /// The same, but going by the notes that were dropped too. Those may tell only roughly which edits they were about.
    pub fn may_include(&self, key: &Key, dot: Dot) -> bool {
        self.includes(key, dot) && !self.was_found(key, dot) || self.is_doubted(key, dot)
    }

    fn is_doubted(&self, key: &Key, dot: Dot) -> bool {
        if !self.doubted.get(&dot.origin).is_some_and(|span| span.has(dot)) {
            return false;
        }
        let fingerprint = fingerprint(&object_key(self.shard, key.as_bytes())).into();
        let names = [hash_with(self.shard, key, dot.origin), hash(self.shard, key), fingerprint];
        names.iter().filter_map(|name| self.details.lost_after.get(name)).any(|after| *after < dot.number)
            && !self.found(key).any(|found| found.origin == dot.origin && found.number >= dot.number)
            && !self.was_found(key, dot)
    }

    /// Whether the edit passed for lost, and some replica has it after all. A copy that lacks it may well count it.
    pub fn has_turned_up(&self, key: &Key, dot: Dot) -> bool {
        self.fates(key).any(|fate| matches!(fate, Fate::Lost(span) if span.has(dot)))
            && !self.includes(key, dot)
    }

    fn was_found(&self, key: &Key, dot: Dot) -> bool {
        self.details.found_through.get(&hash_with(self.shard, key, dot.origin)) >= Some(&dot.number)
    }

    fn found(&self, key: &Key) -> impl Iterator<Item = Dot> {
        self.fates(key).filter_map(|fate| if let Fate::Found(dot) = fate { Some(dot) } else { None })
    }

    fn fates(&self, key: &Key) -> impl Iterator<Item = Fate> {
        self.by_key.get(key).into_iter().flatten().copied()
    }

    fn orphans_named(&self, key: &Key) -> impl Iterator<Item = &Orphans> {
        let key = (!self.record.orphans.is_empty()).then(|| object_key(self.shard, key.as_bytes()));
        self.record.orphans.values().filter(move |it| key.as_ref().is_some_and(|key| it.hole.matches(key)))
    }

    /// Keeps the record within its bounds. What it lets go of becomes a hash for each object, and one span for each origin.
    fn trim(&mut self) {
        let LossRecord { notes, orphans, .. } = &mut self.record;
        let mut dropped = Vec::from_iter(notes.extract_if(.., |(.., fate)| matches!(fate, Fate::Doubted(_))));
        while notes.len() > MAX_NOTES {
            dropped.extend(notes.pop_first());
        }
        let (mut spans, details) = (Vec::new(), &mut self.details);
        for (_, key, fate) in dropped {
            match fate {
                Fate::Doubted(span) => spans.push(span),
                Fate::Found(dot) => details.note_found(hash_with(self.shard, &key, dot.origin), dot.number),
                Fate::Lost(span) => {
                    spans.push(span);
                    let whole = hash(self.shard, &key);
                    let has_many = self.by_key.get(&key).is_some_and(|it| it.len() > MAX_HASHES_PER_OBJECT);
                    if has_many || details.lost_after.contains_key(&whole) {
                        details.note_lost(whole, 0);
                    } else {
                        details.note_lost(hash_with(self.shard, &key, span.origin), span.after);
                    }
                }
            }
        }
        let accepted = orphans.iter().filter(|(_, it)| it.is_accepted).map(|(id, it)| (it.millis, *id));
        for (_, id) in accepted.collect::<BTreeSet<_>>().into_iter().rev().skip(MAX_ACCEPTED_ORPHANS) {
            if let Some(hashes) = orphans[&id].hashes() {
                hashes.into_iter().for_each(|name| details.note_lost(name, 0));
                spans.extend(orphans.remove(&id).into_iter().flat_map(|it| it.spans));
            }
        }
        for span in spans {
            let hull = self.doubted.entry(span.origin).or_insert(span);
            (hull.after, hull.through) = (hull.after.min(span.after), hull.through.max(span.through));
        }
        notes.extend(self.doubted.values().map(|span| (0, Key::new('\0', ""), Fate::Doubted(*span))));
    }

    fn reindex(&mut self) {
        self.trim();
        self.epoch = self.horizon(Horizon::Epoch);
        let LossRecord { notes, orphans, outcomes_before } = &self.record;
        (self.by_key, self.turned_up) = Default::default();
        for (_, key, fate) in notes {
            self.by_key.entry(key.clone()).or_default().push(*fate);
            self.turned_up.extend(matches!(fate, Fate::Found(_)).then(|| key.clone()));
        }
        let missing = &self.details.missing;
        self.lacks_edits = missing.values().any(|is_settled| !is_settled);
        self.is_empty = notes.is_empty() && orphans.is_empty() && *outcomes_before == 0 && missing.is_empty();
        let has_turned_up = |it: &Orphans| !it.is_accepted && self.have_all_turned_up(&it.hole);
        let turned_up = self.record.orphans.iter().filter(|(_, it)| has_turned_up(it)).map(|(id, _)| *id);
        for id in turned_up.collect::<Vec<_>>() {
            self.record.orphans.entry(id).and_modify(|it| it.is_accepted = true);
        }
        // The hashes may be many, and this runs for each object that is repaired.
        let sum = |hashed: &BTreeMap<u64, u64>| {
            hashed
                .iter()
                .fold(0, |sum: u64, (name, number)| sum.wrapping_add((name | 1).wrapping_mul(number ^ name)))
        };
        let hashed = (sum(&self.details.lost_after), sum(&self.details.found_through));
        let all = (&self.record, &self.details.missing, hashed);
        self.digest = if self.is_empty && self.details.found_through.is_empty() {
            0
        } else {
            xxh3_64(&wire::encode(&all)).max(1)
        };
    }
}

impl<O: Object> Visit<'_, O> {
    /// Whether it only seems empty, because all that it had was lost before it left some node.
    pub fn is_orphan(&self) -> bool {
        !self.replica.losses.is_empty()
            && self.replica.losses.is_orphan(&self.slot.key)
            && self.slot.frontier(Point::Merged) == Frontier::default()
    }

    /// Tells the peers if the object has an edit that passes for lost.
    #[cold]
    pub fn look_for_lost_edits(&mut self) {
        let millis = self.cx.clock.wall_micros / 1000;
        // Peers could take nothing from a provisional object that is from before a retirement.
        if !self.replica.damage.is_provisional(&self.slot.key)
            && self.replica.losses.note_present(millis, &self.slot.key, self.slot.seen())
        {
            self.replica.sources.speak_soon();
        }
    }

    /// For a salvaged change that builds on these edits, of which some are nowhere.
    pub(super) fn note_lost_predecessors(&mut self, seen: &Seen) {
        // One that `have` counts was in a lost row, and the repair of that has noted it.
        let is_lost = |dot: &Dot| {
            dot.is_edit()
                && !self.has(*dot)
                && !dot.shadows().any(|it| self.has(it))
                && !self.replica.losses.may_include(&self.slot.key, *dot)
        };
        let lost = seen.iter().filter(is_lost).collect();
        self.replica.losses.note_missing(Some(&self.slot.key), lost);
        self.replica.sources.speak_soon();
    }

    /// A peer has told of edits of the object that were lost, or have been found.
    pub fn on_news_of_losses(&mut self) {
        self.look_for_lost_edits();
        let lacks_one = self.replica.losses.found(&self.slot.key).any(|dot| !self.slot.seen().has(dot));
        // A refill brings an object only if a peer's progress shows more than this shard's, or it has yet to come at all.
        let is_to_come =
            self.replica.is_refilling() && self.slot.frontier(Point::Merged) == Frontier::default();
        if lacks_one && !is_to_come {
            self.compare_with_every_peer();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHARD: ShardId = ShardId(0);

    fn key(name: &str) -> Key {
        Key::new('l', name)
    }

    fn dot(number: u64) -> Dot {
        Dot { origin: Origin(1), number }
    }

    #[test]
    fn replicas_keep_the_same_newest_losses() {
        let (mut rising, mut falling) = (Losses::new(SHARD), Losses::new(SHARD));
        for (early, late) in (0..=MAX_NOTES as u64).zip((0..=MAX_NOTES as u64).rev()) {
            rising.note_lost(early, &key("a"), Span::between(early, dot(early + 1)).into_iter());
            falling.note_lost(late, &key("a"), Span::between(late, dot(late + 1)).into_iter());
        }
        assert_eq!(rising.digest(), falling.digest());
        assert!(rising.may_include(&key("a"), dot(1)) && !rising.may_include(&key("b"), dot(1)));
        assert!(!rising.may_include(&key("b"), dot(2)));
        assert!(!rising.may_include(&key("a"), dot(MAX_NOTES as u64 + 2)));
        assert!(!rising.includes(&key("a"), dot(1)) && rising.includes(&key("a"), dot(2)));
        assert!(
            !rising.includes(&key("b"), dot(2)) && !rising.includes(&key("a"), dot(MAX_NOTES as u64 + 2))
        );
    }

    #[test]
    fn a_dropped_note_still_tells_which_edits_of_its_object_survived_or_were_found() {
        let mut losses = Losses::new(SHARD);
        let crowd_out = |losses: &mut Losses, millis: u64| {
            for number in 0..MAX_NOTES {
                let key = key(&format!("{millis} {number}"));
                losses.note_lost(millis, &key, Span::between(0, dot(9)).into_iter());
            }
        };
        let lost = |losses: &Losses, name| {
            Vec::from_iter((1..=10).filter(|it| losses.may_include(&key(name), dot(*it))))
        };
        losses.note_lost(1, &key("a"), Span::between(5, dot(9)).into_iter());
        crowd_out(&mut losses, 2);
        assert_eq!((lost(&losses, "a"), lost(&losses, "b")), (vec![6, 7, 8, 9], vec![]));
        assert!(losses.note_present(3, &key("a"), &Seen::from_iter([dot(7)])));
        assert_eq!(lost(&losses, "a"), [8, 9]);
        crowd_out(&mut losses, 4);
        assert_eq!(lost(&losses, "a"), [8, 9]);
    }

    #[test]
    fn an_edit_that_is_found_is_lost_no_more_and_is_news_once() {
        let (mut here, mut there) = (Losses::new(SHARD), Losses::new(SHARD));
        here.note_lost(5, &key("a"), Span::between(2, dot(9)).into_iter());
        there.merge(here.record().clone(), here.details().clone());
        let seen = Seen::from_iter([dot(4)]);
        assert!(there.note_present(1, &key("a"), &seen) && !there.note_present(1, &key("a"), &seen));
        assert_eq!(here.merge(there.record().clone(), there.details().clone()), BTreeSet::from([key("a")]));
        assert!(here.merge(there.record().clone(), there.details().clone()).is_empty());
        assert!(!here.includes(&key("a"), dot(4)) && here.includes(&key("a"), dot(5)));
    }

    #[test]
    fn it_tells_which_numbers_a_run_has_skipped_unless_the_run_was_made_in_two_ways() {
        let (mut losses, shadow) = (Losses::new(SHARD), |number| dot(number).shadow());
        let skipped =
            |losses: &Losses, name| [1, 3, 4, 5, 7, 8].map(|it| losses.was_skipped(&key(name), shadow(it)));
        losses.note_skip(&key("a"), 0, shadow(3));
        losses.note_skip(&key("a"), 4, shadow(7));
        assert_eq!(skipped(&losses, "a"), [true, false, false, true, false, false].map(Some));
        assert_eq!(skipped(&losses, "b"), [None; 6]);
        assert!(!losses.lacks_edits());

        // This run was begun before format 6.
        losses.note_skip(&key("b"), 4, shadow(7));
        assert_eq!(skipped(&losses, "b"), [None, None, None, Some(true), Some(false), Some(false)]);

        losses.note_skip(&key("a"), 0, shadow(8));
        assert_eq!(skipped(&losses, "a"), [None; 6]);
    }

    #[test]
    fn orphans_need_no_operator_once_all_have_turned_up() {
        let fingerprints = ["a", "b"].map(|name| fingerprint(&object_key(SHARD, key(name).as_bytes())));
        let hole = Hole {
            id: 1,
            table: Table::Objects,
            keys: vec![0]..vec![1],
            fingerprints: Some(fingerprints.into()),
        };
        let mut losses = Losses::new(SHARD);
        losses.note_orphans(1, hole, Span::between(0, dot(3)).into_iter().collect());
        losses.note_named_orphan(1, &key("c"), dot(4));
        for (name, number) in [("c", 5), ("a", 1), ("b", 2)] {
            assert!(losses.awaits_acceptance());
            assert!(losses.note_present(2, &key(name), &Seen::from_iter([dot(number)])));
        }
        assert!(!losses.awaits_acceptance());
    }

    #[test]
    fn orphans_are_known_by_their_hole_until_any_replica_is_told_to_accept_them() {
        let fingerprints = Some(vec![fingerprint(&object_key(SHARD, key("a").as_bytes()))]);
        let hole = Hole { id: 1, table: Table::Objects, keys: vec![0]..vec![1], fingerprints };
        let (mut here, mut there) = (Losses::new(SHARD), Losses::new(SHARD));
        here.note_orphans(1, hole, Span::between(0, dot(3)).into_iter().collect());
        there.merge(here.record().clone(), here.details().clone());
        assert!(there.is_orphan(&key("a")) && !there.is_orphan(&key("b")));
        there.accept();
        there.merge(here.record().clone(), here.details().clone());
        here.merge(there.record().clone(), there.details().clone());
        assert!(!here.awaits_acceptance() && here.digest() == there.digest());
        assert!(here.includes(&key("a"), dot(3)), "their sessions are still lost");
    }
}
