//! What lies behind a hole in the log.
//!
//! What comes before the hole is simply an old disk. What follows cannot be replayed, since it builds on what is lost. But
//! other logs may have holes too, so nothing that is whole is thrown away. Raft's entries become
//! [`fragments`](crate::recovery::fragments). Changes, and objects that were fetched, wait here.
//!
//! Once the replica has caught up, each change that no peer has is merged after all. If it builds on one that is lacking,
//! the peers are asked, and each also tells what waits there. If they all lack it, the change is merged as a
//! [shadow](trellis_lattice::Dot::shadow). So are the edits in a fetched difference that does not fit. So a hole costs
//! only the edits that were in it and nowhere else.
//!
//! Until then those edits are acknowledged but in no object. So an object that is asked for goes first, and this replica
//! does not pass for heard on it meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use bytes::Bytes;
use raft::Storage;
use serde::{Deserialize, Serialize};
use trellis_lattice::{Dot, Key, Malformed, Object, Point, Seen, changes_of_delta};

use super::acknowledged::NotesAfterHoles;
use super::replay::Chain;
use super::shadows::Shadowed;
use crate::catch_up::fetch::{Body, Fetched};
use crate::disk::record::Record;
use crate::host::context::Context;
use crate::membership::lives::Life;
use crate::object::task::Task;
use crate::object::visit::Visit;
use crate::raft::raft_log::{Hard, LogEnd};
use crate::recovery::fragments::Link;
use crate::recovery::lineage::lineage_of;
use crate::recovery::own_hole::OwnHole;
use crate::replica::{Replica, node_of};
use crate::replication::progress::Source;
use crate::replication::stream::Change;
use crate::shard::Shard;
use crate::{BatchId, Frontier, Seat, Seats, wire};

const OBJECTS_AT_ONCE: usize = 1024;
const ASK_AGAIN: Duration = Duration::from_secs(1);
/// For a replaced node to hand over. What it brings later is merged beside the shadows, as a repeat would be.
const PREDECESSOR_TIMEOUT: Duration = Duration::from_secs(5);

/// What start-up has seen of holes in the log, as far as one shard goes.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Hole {
    #[default]
    None,
    /// It does not matter if the next record is older than the shard's checkpoint.
    Passed,
    Matters,
}

/// What waits to be merged into one object.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Remains {
    changes: BTreeMap<Dot, Bytes>,
    /// Oldest first.
    fetched: Vec<Fetched>,
}

impl Remains {
    /// The first change of each origin. The others build on those.
    fn heads(&self) -> Vec<Dot> {
        let next_origin = |dot: &Dot| {
            let later = self.changes.range((Excluded(Dot { number: u64::MAX, ..*dot }), Unbounded));
            later.map(|(dot, _)| *dot).next()
        };
        std::iter::successors(self.changes.keys().next().copied(), next_origin).collect()
    }

    /// Replicas must make the same shadow of an edit, so of two wordings all keep the same. One that was taken from a
    /// difference goes last. Its author is the difference's sender, who had the edit itself, so it never fits.
    fn add(&mut self, change: &Change) {
        let rank = |it: &Change| (it.author.seen.has(it.dot), it.to_bytes());
        if self.changes.get(&change.dot).is_none_or(|known| rank(change) < rank(&Change::from_bytes(known))) {
            self.changes.insert(change.dot, change.to_bytes());
        }
    }

    fn changes(&self) -> impl Iterator<Item = Change<'_>> {
        self.changes.values().map(|encoded| Change::from_bytes(encoded))
    }
}

#[derive(Default)]
pub struct Salvage {
    hole: Hole,
    /// No record is left from before the hole that has yet to be weighed, nor from the rest of that run.
    is_log_gone: bool,
    /// Until their fate is settled.
    objects: BTreeMap<Key, Remains>,
    /// The objects whose turn has not come.
    unbegun: Vec<Key>,
    /// Where in the Raft log each term began, as far as the salvaged records show.
    terms: Vec<LogEnd>,
    /// As the last salvaged record of them has it.
    lives: Vec<Life>,
    /// This node's latest edits that the store or the log is known to have, whether or not their streams count them.
    pub own_edits: Seen,
    pub notes: NotesAfterHoles,
    /// The last dot of each stretch of this node's edits that the log skips, until the peers have said whether they have it.
    /// Checkpoints keep them, since the log that showed them is then let go.
    pub gaps: Vec<Dot>,
    /// Start-up: this node's edits that have been salvaged from the log.
    own_salvaged: BTreeSet<Dot>,
    /// Edits from behind the hole that are in their objects, and that their streams do not count yet.
    uncounted: BTreeSet<Dot>,
}

impl Salvage {
    /// For [`Self::is_done`].
    pub fn prefetch(&self) {
        trellis_lattice::prefetch(&self.objects);
    }

    pub fn is_done(&self) -> bool {
        self.objects.is_empty()
    }

    /// Whether acknowledged edits were in the hole, and it is not yet known whether a peer has them.
    pub fn has_gaps(&self) -> bool {
        !self.gaps.is_empty()
    }

    pub fn is_gap(&self, last: Dot) -> bool {
        self.gaps.contains(&last)
    }

    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.objects.keys()
    }

    pub fn to_vec(&self) -> Vec<(Key, Remains)> {
        self.objects.iter().map(|(key, remains)| (key.clone(), remains.clone())).collect()
    }

    /// Whether what follows the hole shows that the log went on into this tenancy. A copy from an earlier one may have a hole too.
    pub fn reaches_tenancy(&self, seat: Seat, since: u64) -> bool {
        self.lives.get(seat.index()).is_some_and(|life| life.since == since)
    }

    /// For a shard of which nothing comes before the hole, in the store or the log.
    pub fn begin_behind_hole(&mut self) {
        self.hole = Hole::Matters;
        self.notes.on_hole();
    }
}

impl<O: Object> Shard<O> {
    /// Takes a record from a stretch of the log that has holes.
    pub fn salvage(&mut self, cx: &mut Context, generation: u64, record: Record) {
        self.replica.weigh_hole(Some(generation));
        let checkpoints = &self.replica.checkpoints;
        if checkpoints.salvage.hole == Hole::Matters && !checkpoints.has_discarded(generation) {
            self.replica.replay_hindsight(cx, &record);
            self.replica.unspread.note_record(cx, &record);
            self.replica.salvage_record(cx, generation, record);
        } else if self.replay(cx, generation, record).is_err() {
            self.replica.note_hole();
        }
    }
}

impl Replica {
    /// It may have held records of any shard.
    pub fn note_hole(&mut self) {
        match &mut self.checkpoints.salvage.hole {
            Hole::Matters => self.note_open_end(),
            hole => *hole = Hole::Passed,
        }
    }

    /// Until a note follows, nothing tells what the last hole has taken.
    fn note_open_end(&mut self) {
        self.standing.disk.is_open_ended = true;
        self.checkpoints.salvage.notes.on_hole();
    }

    /// Lets a later start tell what a hole before this point has taken of the edits and the Raft log, if anything.
    pub fn write_reached(&self, cx: &mut Context) {
        if !self.is_open() {
            return;
        }
        let knows_its_log = self.tenancy.seat.is_some() && !self.standing.disk.is_open_ended;
        let acknowledged = self.acknowledged(cx);
        // `Reached` alone says that there is nothing to name.
        if !acknowledged.is_empty() || !knows_its_log {
            cx.outbox.write(self.id, self.checkpoints.generation, &Record::Acknowledged(acknowledged));
        }
        if knows_its_log {
            let end = self.group.log().end().max(self.fragments.own_hole_to_keep().end());
            cx.outbox.write(self.id, self.checkpoints.generation, &Record::Reached(end));
        }
    }

    /// Start-up: takes a record that holds whatever is lost before it, and gives any other back.
    pub(super) fn unless_landmark<'r>(&mut self, generation: u64, record: Record<'r>) -> Option<Record<'r>> {
        match record {
            Record::Reached(end) => {
                self.standing.disk.is_open_ended &= !self.has_met_a_hole();
                self.checkpoints.salvage.notes.on_note();
                self.note_reached(end);
            }
            Record::Acknowledged(note) => self.read_acknowledged(generation, note),
            Record::FormerHave(have) => self.damage.note_former_have(&have),
            Record::UnspreadEdits(named) if generation >= self.checkpoints.stored => {
                self.unspread_edits.restore(named);
                self.look_for_unstored_edits(generation);
            }
            other => return Some(other),
        }
        None
    }

    pub(super) fn has_met_a_hole(&self) -> bool {
        self.standing.disk.forgot.is_some() || self.checkpoints.salvage.hole == Hole::Matters
    }

    /// No hole before this record has hidden an entry beyond `end`.
    fn note_reached(&mut self, end: LogEnd) {
        if self.has_met_a_hole() {
            self.fragments.note_own_hole(OwnHole::through(end));
            self.note_term(end.term);
        }
    }

    /// Settles whether the last hole matters, by the generation of the shard's next record, if it has one.
    pub fn weigh_hole(&mut self, generation: Option<u64>) {
        let checkpoints = &mut self.checkpoints;
        if checkpoints.salvage.hole != Hole::Passed {
            return;
        }
        let is_log_gone = std::mem::take(&mut checkpoints.salvage.is_log_gone);
        if generation.is_some_and(|it| it < checkpoints.stored) {
            checkpoints.salvage.hole = Hole::None;
        } else {
            (checkpoints.salvage.hole, checkpoints.has_gap) = (Hole::Matters, true);
            self.note_open_end();
            self.standing.disk.founded &= !is_log_gone;
            self.note_forgotten();
        }
    }

    /// This disk has lost records of the shard, or may have.
    pub(super) fn note_forgotten(&mut self) {
        self.standing.disk.forgot.get_or_insert_default();
        self.damage.stored_acceptance.do_not_resume();
        // Until a checkpoint says so, only the damage does. If the log let go of it, the next start would not know.
        self.checkpoints.note_write(BatchId(0));
    }

    /// With not one record left to say how far it had come, it counts for no more than an empty disk. But a later run may
    /// have made a checkpoint since, and that knows better.
    pub fn note_log_gone(&mut self) {
        match self.checkpoints.salvage.hole {
            Hole::Passed => self.checkpoints.salvage.is_log_gone = true,
            _ => self.standing.disk.founded = false,
        }
    }

    pub fn forgot_through(&self) -> u64 {
        self.standing.disk.forgot.map_or(0, |end| end.index)
    }

    /// Whether holes in logs may have set its objects back: in its own, or in those of the peers that it was filled from.
    pub fn may_be_set_back(&self) -> bool {
        let disk = self.standing.disk;
        disk.forgot.is_some()
            || self.sources.has_heard_of_damage && !(disk.founded && self.has_applied_its_bar())
    }

    /// Whether to be level with its peers proves nothing of its objects.
    pub fn may_lack_lost_turns(&self) -> bool {
        self.may_be_set_back() || self.sources.has_heard_of_damage && !self.has_applied_what_peers_lost()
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
    /// With several damaged disks, the others may not know of an operation that was decided, and would give its turn
    /// away again. So entries are kept, and no log that lacks a known commit gets a vote.
    pub(super) fn salvage_record(&mut self, cx: &Context, generation: u64, record: Record) {
        let Some(record) = self.unless_landmark(generation, record) else { return };
        if generation < self.checkpoints.stored || self.tenancy.is_gone() {
            return self.pass_over(cx, &record);
        }
        self.checkpoints.note_write(BatchId(0));
        match record {
            Record::Change(change) => {
                self.look_for_gap(cx, change.dot);
                self.salvage(&change);
            }
            Record::History(key, run) => self.checkpoints.logged_runs.add(key, run),
            Record::Baseline(dots) => self.baselines.restore(dots),
            // Without it, only a row that has taken the entry could tell whether it ran.
            Record::Confirmed(at, late) => _ = self.note_confirmed(at, late),
            Record::Lives(lives) => self.checkpoints.salvage.lives = lives,
            Record::Fetched(mut fetched) => {
                self.checkpoints.logged_runs.complete(&mut fetched);
                self.remains_of(&fetched.key.clone()).fetched.push(*fetched);
            }
            Record::Entries { after, entries } => {
                let terms = &mut self.checkpoints.salvage.terms;
                terms.retain(|began| began.index < after.index);
                terms.push(after);
                let indexes = (1..).map(|nth| after.index.saturating_add(nth));
                terms.extend(
                    entries.iter().zip(indexes).map(|((term, _), index)| LogEnd { term: *term, index }),
                );
                terms.dedup_by_key(|began| began.term);
                let links = Vec::from_iter(Link::chain(after, entries));
                let end = links.iter().filter(|it| it.is_possible()).map(Link::at).max().unwrap_or_default();
                self.fragments.extend(links);
                self.note_forgotten();
                self.note_reached(end);
            }
            Record::Hard(hard) => {
                let (log, terms) = (self.group.log(), &self.checkpoints.salvage.terms);
                let term = match terms.iter().rfind(|began| began.index <= hard.commit) {
                    Some(began) => began.term,
                    None => log.term(log.hard.commit).unwrap_or_default(),
                };
                let committed = (term > 0).then_some(LogEnd { term, index: hard.commit });
                self.standing.disk.forgot = self.standing.disk.forgot.max(committed);
                self.note_term(hard.term);
                let own = &mut self.group.log_mut().hard;
                if (own.term, own.vote) == (hard.term, raft::INVALID_ID) {
                    own.vote = hard.vote;
                }
            }
            Record::Snapshot { start, .. } => {
                self.standing.disk.forgot = self.standing.disk.forgot.max(Some(start));
                self.note_reached(start);
            }
            _ => {}
        }
    }

    /// A node numbers its edits across the shard. So a gap shows lost edits even of objects that have no later one.
    fn look_for_gap(&mut self, cx: &Context, dot: Dot) {
        if node_of(dot.origin) != cx.settings.node || dot.origin.is_shadow() {
            return;
        }
        let Salvage { own_edits, gaps, own_salvaged, .. } = &mut self.checkpoints.salvage;
        own_salvaged.insert(dot);
        let last = own_edits.get(dot.origin).max(self.streams.next_of(dot.origin).number - 1);
        // If the base is lost, the edits before the log's first are in rows, and their repair tells what is lost.
        if dot.number > last.saturating_add(1) && (last > 0 || !self.damage.exists()) {
            gaps.push(Dot { number: dot.number - 1, ..dot });
        }
        own_edits.add(dot);
    }

    /// Start-up, once the log is read. Edits that an earlier start has salvaged were logged again object by object, so the
    /// log may have what it seemed to skip. Each gap moves back to the last edit that the log does lack.
    pub fn narrow_gaps(&mut self) {
        let Salvage { gaps, own_salvaged, .. } = &mut self.checkpoints.salvage;
        let mut last_lacked = BTreeMap::<Dot, Dot>::new();
        for dot in std::mem::take(own_salvaged) {
            let before = Dot { number: dot.number.saturating_sub(1), ..dot };
            last_lacked.insert(dot, last_lacked.get(&before).copied().unwrap_or(before));
        }
        gaps.retain_mut(|gap| {
            let Some(lacked) = last_lacked.get(gap) else { return true };
            *gap = *lacked;
            gap.number >= self.streams.next_of(gap.origin).number
        });
    }

    /// A store that was removed or put back has no hole to repair. Only the log tells which edits a later one had.
    ///
    /// What the store's own checkpoint named is in the store. That holds too for an edit that was salvaged after an earlier
    /// hole. No `have` ever counts that one, so it would pass for lost though every replica has it.
    fn look_for_unstored_edits(&mut self, generation: u64) {
        let named: Seen = self.own_unspread_edits().map(|(_, dot)| dot).collect();
        let is_stored = generation == self.checkpoints.stored && self.checkpoints.chain != Chain::Broken;
        let may_be_unstored = self.has_met_a_hole() && !self.damage.exists();
        let Salvage { own_edits, gaps, .. } = &mut self.checkpoints.salvage;
        if is_stored {
            own_edits.join(&named);
        }
        for dot in named.iter().filter(|dot| may_be_unstored && !dot.origin.is_shadow()) {
            if !own_edits.has(dot) && dot.number >= self.streams.next_of(dot.origin).number {
                gaps.push(dot);
                own_edits.add(dot);
            }
        }
    }

    /// A gap that no peer can fill is a loss, of which backups must know.
    fn weigh_gaps(&mut self, cx: &Context) {
        // A report from before this start may be of a run that has since lost the edit too.
        let lives = self.tenancy.seat.map(|_| self.lives.digest());
        let is_current =
            |it: &&Source| !it.progress.seated || lives.is_none_or(|own| it.progress.lives == own);
        // One peer may yet lose its copy, and only this node would miss it. Without a seat, it fetches none of its own.
        let (is_seated, majority) = (self.tenancy.seat.is_some(), self.majority());
        let is_filled = |dot: &Dot| {
            let peers = self.sources.known.iter().filter(is_current);
            let copies = peers.filter(|it| it.progress.have.has(*dot)).count();
            let is_here = is_seated && dot.number <= self.streams.have_of(dot.origin);
            copies >= if is_here { 1 } else { majority }
        };
        self.checkpoints.salvage.gaps.retain(|dot| !is_filled(dot));
        let may_fill =
            |it: &Source| self.checkpoints.salvage.gaps.iter().any(|dot| it.progress.have.has(*dot));
        let has_told_all = |seat| {
            let source = self.sources.get(self.tenancy.node(seat)).filter(|it| !may_fill(it));
            source.is_some_and(|it| it.progress.rejoined && !it.progress.refilling)
        };
        let told: Seats = self.tenancy.others().iter().filter(|seat| has_told_all(*seat)).collect();
        // A node that leaves holds up other moves, so it waits for no seat that is out of reach.
        let may_leave = self.tenancy.seat.is_none() && told.len() >= self.majority();
        let awaited = if may_leave { self.peers_in_reach(cx) } else { self.tenancy.others() };
        if self.checkpoints.salvage.is_done()
            && told.covers(awaited)
            // Without a seat, it is the peers that keep the record. A full disk gets room only by leaving.
            && (cx.can_write() || self.tenancy.seat.is_none())
        {
            self.note_unfilled_gaps();
            self.losses.note_missing(None, std::mem::take(&mut self.checkpoints.salvage.gaps));
            self.checkpoints.note_write(BatchId(0));
        }
    }

    /// If every replica forgot a term, it could have a second leader, whose entries would pass for the first one's.
    fn note_term(&mut self, term: u64) {
        let hard = &mut self.group.log_mut().hard;
        if term > hard.term && term < crate::MAX_COUNT {
            *hard = Hard { term, vote: raft::INVALID_ID, ..*hard };
        }
    }

    fn remains_of(&mut self, key: &Key) -> &mut Remains {
        // The log keeps them until a checkpoint does.
        self.checkpoints.note_write(BatchId(0));
        let Salvage { objects, unbegun, .. } = &mut self.checkpoints.salvage;
        objects.entry(key.clone()).or_insert_with(|| {
            unbegun.push(key.clone());
            Remains::default()
        })
    }

    pub fn salvage(&mut self, change: &Change) {
        self.remains_of(&change.key).add(change);
    }

    /// Takes what a checkpoint has kept.
    pub(super) fn restore_remains(&mut self, key: &Key, remains: Remains) -> Result<(), Malformed> {
        remains.changes.values().try_for_each(|encoded| wire::decode::<Change>(encoded).map(drop))?;
        *self.remains_of(key) = remains;
        Ok(())
    }

    fn has_caught_up_for_salvage(&self) -> bool {
        self.standing.verified || self.tenancy.seat.is_none()
    }

    /// Their origins have ended, so no stream would ever count them. After a second hole they would pass for lost.
    fn count_salvaged_edits(&mut self) {
        let mut uncounted = std::mem::take(&mut self.checkpoints.salvage.uncounted);
        uncounted.retain(|&dot| {
            if dot == self.streams.next_of(dot.origin) {
                self.resume_streams(&Seen::from_iter([dot]));
            }
            dot > self.streams.next_of(dot.origin)
        });
        // Otherwise what comes before the rest is lost.
        if !self.is_settled() || self.checkpoints.salvage.has_gaps() {
            self.checkpoints.salvage.uncounted = uncounted;
        }
    }

    pub fn tick_salvage(&mut self, cx: &Context) {
        if !self.checkpoints.salvage.uncounted.is_empty() {
            self.count_salvaged_edits();
        }
        if self.checkpoints.salvage.has_gaps() {
            self.weigh_gaps(cx);
        }
        self.note_orphans_in_gaps(cx);
        if self.checkpoints.salvage.unbegun.is_empty() || !self.has_caught_up_for_salvage() || !cx.can_write()
        {
            return;
        }
        let (have, Salvage { objects, unbegun, .. }) = (self.streams.have(), &mut self.checkpoints.salvage);
        while objects.len().saturating_sub(unbegun.len()) < OBJECTS_AT_ONCE
            && let Some(key) = unbegun.pop()
        {
            // `have` also counts what the store has lost, and what could therefore not be replayed.
            let is_here = |dot: &Dot| have.has(*dot) && !self.losses.includes(&key, *dot);
            let is_whole = !self.damage.is_provisional(&key);
            if objects
                .get(&key)
                .is_none_or(|it| is_whole && it.fetched.is_empty() && it.changes.keys().all(is_here))
            {
                objects.remove(&key);
            } else {
                self.tasks.push_back((key, Task::Salvage));
            }
        }
    }
}

impl<O: Object> Visit<'_, O> {
    pub(super) fn is_salvaged(&self, change: &Change) -> bool {
        // A mere doubt is no reason to merge it: if it is retired, it would count twice.
        let is_lost = self.replica.losses.includes(&self.slot.key, change.dot);
        self.slot.seen().has(change.dot)
            || self.has(change.dot) && !is_lost
            || self.shadowed(change) == Shadowed::Yes
            || self.may_have_retired(change.dot, &change.author)
    }

    /// An accepted loss may have taken every replica's note of what was retired. Merging such an edit again would
    /// count it twice, or bring back what was removed.
    fn may_have_retired(&self, dot: Dot, author: &Frontier) -> bool {
        lineage_of(author.turn) < lineage_of(self.slot.head.turn)
            && author.seen.retirements() < self.slot.seen().retirements()
            && self.slot.seen().get(dot.origin) == 0
            && self.slot.object.has_retired(dot) != Some(false)
    }

    /// The changes that this disk has, and that the object has yet to get back.
    fn unmerged(&self) -> impl Iterator<Item = Change<'_>> {
        let behind_hole = self.replica.checkpoints.salvage.objects.get(&self.slot.key);
        let behind_rot = self.replica.own_unmerged_changes(self.cx, &self.slot.key);
        let changes = behind_hole.into_iter().flat_map(Remains::changes);
        changes
            .chain(behind_rot.map(|encoded| Change::from_bytes(encoded)))
            .filter(|it| !self.is_salvaged(it))
    }

    /// Of any origin. A peer's edit may have no other copy left.
    pub fn unmerged_dots(&self) -> impl Iterator<Item = Dot> {
        self.unmerged().map(|change| change.dot)
    }

    /// The edits that were acknowledged here, and that the object has yet to get back.
    pub fn unsalvaged(&self) -> impl Iterator<Item = Change<'_>> {
        self.unmerged().filter(|change| node_of(change.dot.origin) == self.cx.settings.node)
    }

    pub fn awaits_salvage(&self) -> bool {
        self.unmerged().next().is_some()
    }

    /// For a peer that has merged `seen`. None if nothing waits here.
    pub fn unmerged_for_peer(&self, seen: &Seen) -> Option<Vec<Bytes>> {
        let lacked = || self.unmerged().filter(|it| !seen.has(it.dot)).map(|it| it.to_bytes()).collect();
        self.awaits_salvage().then(lacked)
    }

    /// Two replicas may each have what the other's changes build on. And if both make shadows, they must make the same.
    pub fn pool_unmerged(&mut self, changes: &[Bytes]) {
        if let Some(remains) = self.replica.checkpoints.salvage.objects.get_mut(&self.slot.key) {
            let changes = changes.iter().filter_map(|it| wire::decode::<Change>(it).ok());
            let changes = changes.filter(|it| it.key == self.slot.key && it.dot.is_edit());
            changes.for_each(|it| remains.add(&it));
        }
    }

    pub fn begin_salvage(&mut self) {
        if self.replica.checkpoints.salvage.objects.contains_key(&self.slot.key) {
            if self.slot.busy().salvaging_since.is_none() {
                self.slot.busy().salvaging_since = Some(self.cx.now());
                self.take_fetched_apart();
            }
            self.advance_salvage();
        }
    }

    /// For a host that has no peers, so that what is lacking now is lost.
    pub fn salvage_alone(&mut self) {
        self.begin_salvage();
        let waiting: BTreeMap<_, _> = self.unmerged().map(|change| (change.dot, change.to_bytes())).collect();
        self.merge_as_shadows(waiting.values().map(|encoded| Change::from_bytes(encoded)));
    }

    /// A difference fits as a whole or not at all, so its edits must also wait one by one.
    fn take_fetched_apart(&mut self) {
        let key = &self.slot.key;
        let Some(mut remains) = self.replica.checkpoints.salvage.objects.remove(key) else { return };
        for fetched in &remains.fetched.clone() {
            let author = self.sender_of(fetched);
            if self.has_all(&author.seen) {
                continue;
            }
            let changes =
                self.delta_of(&fetched.body).and_then(|delta| changes_of_delta(&delta, &author.seen));
            for (dot, payload) in changes.iter().flatten().filter(|(dot, _)| author.seen.has(*dot)) {
                remains.add(&Change { key: key.clone(), dot: *dot, author: author.clone(), payload });
            }
        }
        self.replica.checkpoints.salvage.objects.insert(key.clone(), remains);
    }

    /// How far the sender's copy had come. An answer with a whole object also names the rest of its shard's edits.
    fn sender_of(&self, fetched: &Fetched) -> Frontier {
        let copy = match &fetched.body {
            Body::Whole { object, beyond: None, .. } => O::decode(&self.slot.key, object).ok(),
            _ => None,
        };
        let seen = copy.as_ref().map_or(&fetched.seen, |it| it.seen(Point::Merged));
        Frontier { turn: fetched.turn, seen: seen.clone() }
    }

    fn delta_of(&self, body: &Body) -> Result<Vec<u8>, Malformed> {
        match body {
            Body::Delta(delta, _) => Ok(delta.to_vec()),
            Body::Whole { object, beyond: Some(_), .. } => {
                self.slot.object.delta_within(object).map(Vec::from)
            }
            // What is agreed in it comes with Raft's entries.
            Body::Whole { object, beyond: None, .. } => {
                let mut delta = Vec::new();
                O::decode(&self.slot.key, object)?.unagreed(&mut delta);
                Ok(delta)
            }
            Body::Nothing | Body::Outcomes(_) => Err(Malformed),
        }
    }

    pub fn advance_salvage(&mut self) {
        // A provisional object cannot tell which edits it has had.
        let may_go_on = self.cx.can_write() && !self.replica.damage.is_provisional(&self.slot.key);
        let Some(since) = self.slot.busy().salvaging_since.filter(|_| may_go_on) else { return };
        if self.may_mistake_retired_edits() || self.awaits_record_of_skips() {
            return;
        }
        let (key, before) = (self.slot.key.clone(), self.slot.frontier(Point::Merged));
        let mut remains = self.replica.checkpoints.salvage.objects.remove(&key).unwrap_or_default();
        while self.merge_what_fits(&mut remains) {}
        if !remains.changes.is_empty() && self.is_the_rest_lost(&remains, since) {
            self.merge_as_shadows(remains.changes());
            remains.changes.clear();
        }
        if !before.seen.covers(self.slot.seen()) {
            self.touch();
        }
        // What is left of the fetched ones builds on something that the peers have, or else nobody.
        if remains.changes.is_empty()
            && (remains.fetched.is_empty() || self.is_the_rest_lost(&remains, since))
        {
            self.slot.busy().salvaging_since = None;
        } else {
            self.replica.checkpoints.salvage.objects.insert(key, remains);
        }
    }

    /// A retired edit that is merged again brings back what was removed, and only the shard's `have` knows which those
    /// are. If the base has rotted and the row has not, `have` is older than the row until the replica has caught up.
    fn may_mistake_retired_edits(&self) -> bool {
        let Some(remains) = self.replica.checkpoints.salvage.objects.get(&self.slot.key) else {
            return false;
        };
        let is_older = |seen: &Seen| seen.retirements() < self.slot.seen().retirements();
        let is_unknown = |dot: Dot| {
            self.slot.seen().get(dot.origin) == 0
                && !self.has(dot)
                && self.slot.object.has_retired(dot).is_none()
        };
        !self.replica.has_caught_up_for_salvage()
            && (remains.changes().any(|it| is_older(&it.author.seen) && is_unknown(it.dot))
                || remains.fetched.iter().any(|it| is_older(&it.seen) && it.seen.iter().any(is_unknown)))
    }

    /// A disk that returns may get an object before it hears which edits the object's shadows have skipped.
    fn awaits_record_of_skips(&self) -> bool {
        let remains = self.replica.checkpoints.salvage.objects.get(&self.slot.key);
        !self.replica.has_caught_up_for_salvage()
            && remains.is_some_and(|it| it.changes().any(|change| self.needs_record_of_skips(&change)))
    }

    /// Says whether there was anything.
    fn merge_what_fits(&mut self, remains: &mut Remains) -> bool {
        let before = remains.changes.len() + remains.fetched.len();
        remains.fetched.retain(|fetched| !self.rescue_fetched(fetched));
        for mut dot in remains.heads() {
            while self.rescue(&Change::from_bytes(&remains.changes[&dot])) {
                remains.changes.remove(&dot);
                match remains.changes.range(dot..).next() {
                    Some((next, _)) if next.origin == dot.origin => dot = *next,
                    _ => break,
                }
            }
        }
        remains.changes.len() + remains.fetched.len() < before
    }

    /// Says whether the object now has it.
    fn rescue(&mut self, change: &Change) -> bool {
        // One that may count twice must be worded anew, and so cannot keep its dot.
        let may_repeat = !self.has(change.dot) && self.shadowed(change) == Shadowed::Unknown;
        let (dot, fits) = (change.dot, self.can_show_all(&change.author) && !may_repeat);
        let is_new = !self.is_salvaged(change);
        let is_uncounted = !dot.origin.is_shadow() && dot >= self.replica.streams.next_of(dot.origin);
        // One that came by a fetch is logged too, so that a start counts it again.
        if fits && (is_new || is_uncounted && self.slot.seen().has(dot)) {
            self.log(&Record::Change(change.clone()));
            self.merge_change(change);
            self.cx.counters.salvaged_edits += u64::from(is_new);
            self.replica.checkpoints.salvage.uncounted.extend(is_uncounted.then_some(dot));
        }
        self.is_salvaged(change)
    }

    /// The same for a peer's answer. It fits as it would if it had only now come.
    fn rescue_fetched(&mut self, fetched: &Fetched) -> bool {
        let (head, sender) = (&self.slot.head, self.sender_of(fetched));
        let fits = match fetched.body {
            _ if head.turn >= fetched.turn && self.has_all(&sender.seen) => return true,
            // It would be merged as a whole. Its other edits wait one by one.
            _ if sender.seen.iter().any(|dot| dot.is_edit() && self.may_have_retired(dot, &sender)) => {
                return true;
            }
            // The outcomes that were stored ahead of it may have been in the hole.
            Body::Whole { after, .. } => after <= head.position,
            _ => fetched.turn <= head.turn,
        };
        let brings_turns = head.turn < fetched.turn;
        let is_merged = fits && self.merge_fetched(fetched, None).is_ok();
        if is_merged {
            self.replica.log_baselines(self.cx, &fetched.baselines);
            self.log(&Record::Fetched(Box::new(fetched.clone())));
            if brings_turns {
                // The log that had their entries may be lost everywhere, and then no catch-up would pass them on.
                self.touch();
            }
        }
        is_merged
    }

    /// Asks for what the remains build on, and says whether it is known to be nowhere.
    fn is_the_rest_lost(&mut self, remains: &Remains, since: Duration) -> bool {
        // Some peer may yet have it, and so may a replaced node that has not handed over.
        let others = self.replica.tenancy.others();
        let is_in_time = self.cx.since(since) < self.cx.settings.limits.salvage_timeout;
        let is_awaited = match self.replica.tenancy.seat {
            // So may an entry that is yet to be pieced together or committed.
            Some(_) => {
                let is_early = self.cx.since(since) < PREDECESSOR_TIMEOUT;
                is_early && self.replica.may_yet_be_handed_edits(self.cx) || !self.replica.has_its_log_back()
            }
            // Seats make shadows without a replaced node's answer, so it lets them go first, or theirs could differ.
            // It hands over only after this, and must not wait for itself, or for ever for another.
            None => {
                let lives = self.slot.busy().fetching.whole_lives;
                others.iter().any(|seat| lives[seat.index()].is_none())
                    || is_in_time && self.replica.tenancy.predecessors().any(|it| it != self.cx.settings.node)
            }
        };
        if is_awaited && self.replica.tenancy.seat.is_none() {
            self.hear_at_leisure(others, self.cx.now().saturating_sub(ASK_AGAIN));
        }
        // A peer that has restarted since it answered may have another disk now, with edits that no shadow could bring later.
        let asked_since = since.max(self.replica.standing.acked_before.1);
        if !self.hear_from(others, asked_since).covers(others) || is_awaited {
            return false;
        }
        if !remains.changes.is_empty() && self.awaits_earlier_seats_shadows(others) {
            return false;
        }
        // A turn that was decided in one round trip may be in no peer's object yet, only among their holds.
        let mut turns = remains.changes().map(|change| change.author.turn);
        if is_in_time && turns.any(|turn| turn > self.slot.head.turn) && self.may_yet_get_turns() {
            // Raft brings that turn only to a seat, so a node that has lost its own must keep asking.
            self.hear_at_leisure(others, self.cx.now().saturating_sub(ASK_AGAIN));
            return false;
        }
        true
    }

    /// After an operator has accepted their loss, none is coming but those that a leader has proposed again.
    fn may_yet_get_turns(&self) -> bool {
        !self.replica.fragments.has_lost_entries()
            || self.replica.group.unapplied_entries_of(&self.slot.key).any(|it| it.turn > self.slot.head.turn)
    }

    /// All replicas make an origin's shadows under one name, so two that left out different edits would have equal version
    /// vectors for different rows. So the seats take turns. An earlier one's answer brings its shadows, and says when it is done.
    fn awaits_earlier_seats_shadows(&mut self, others: Seats) -> bool {
        let (me, lives) = (self.replica.tenancy.seat, self.slot.busy().fetching.whole_lives);
        let earlier: Seats =
            others.iter().filter(|it| Some(*it) < me && lives[it.index()].is_none()).collect();
        if !earlier.is_empty() {
            self.hear_at_leisure(earlier, self.cx.now().saturating_sub(ASK_AGAIN));
        }
        !earlier.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use trellis_mesh::NodeId;

    use super::*;
    use crate::Tenant;
    use crate::catch_up::fetch::Echo;
    use crate::rig::{ME, Rig, edits, key};

    /// Catches `make-shadows-before-logged-turns`. A peer that had taken the turn would merge the edit under its own dot, and
    /// so make other shadows than this replica.
    #[test]
    fn a_turn_that_is_logged_after_an_accepted_loss_is_awaited_before_shadows_are_made() {
        use crate::claims::entry::{Command, Entry};
        let mut rig = Rig::new(Tenant::founder(ME));
        rig.replica().standing.rejoined = Seats::first(5);
        rig.replica().group.raft_mut().become_candidate();
        rig.replica().group.raft_mut().become_leader();
        rig.replica().group.log_mut().era = 1;
        rig.replica().fragments.accept_loss();
        rig.shard.replica.drop_recovered_fragments(&rig.cx);
        assert!(!rig.visit().may_yet_get_turns());
        let command = wire::encode(&Command::take(Entry::new(key(), 1)));
        rig.replica().group.log_mut().append(1, [(1, command.into())]).unwrap();
        assert!(rig.visit().may_yet_get_turns());
    }

    #[test]
    fn a_log_that_was_all_hole_is_not_gone_once_a_later_run_has_made_a_checkpoint() {
        for (next_record, is_founded) in [(Some(4), true), (Some(5), false), (None, false)] {
            let mut rig = Rig::new(Tenant::founder(ME));
            let replica = rig.replica();
            (replica.standing.disk.founded, replica.checkpoints.stored) = (true, 5);
            replica.note_hole();
            replica.note_log_gone();
            replica.weigh_hole(next_record);
            assert_eq!(replica.standing.disk.founded, is_founded, "{next_record:?}");
        }
    }

    #[test]
    fn a_gap_moves_back_to_the_last_edit_that_the_log_lacks() {
        let origin = edits(ME, 1).iter().next().unwrap().origin;
        let dots = |numbers: &[u64]| Vec::from_iter(numbers.iter().map(|it| Dot { origin, number: *it }));
        for (logged, gaps) in [
            (&[1, 4, 6, 2, 3, 5][..], &[][..]),
            (&[1, 4, 6, 3, 5], &[2, 2]),
            (&[1, 4, 6, 2, 5], &[3, 3]),
            (&[1, 4, 6, 2, 3], &[5]),
            (&[2, 4, 3], &[1, 1]),
        ] {
            let mut rig = Rig::new(Tenant::founder(ME));
            dots(logged).into_iter().for_each(|dot| rig.shard.replica.look_for_gap(&rig.cx, dot));
            rig.replica().narrow_gaps();
            assert_eq!(rig.replica().checkpoints.salvage.gaps, dots(gaps), "{logged:?}");
        }
    }

    #[test]
    fn an_edit_of_a_discarded_copy_is_not_salvaged_beside_a_checkpoint_of_the_next() {
        for hole in [Hole::None, Hole::Matters] {
            for (stored, is_salvaged) in [(5, true), ((1 << 32) + 5, false)] {
                let (mut rig, dot) = (Rig::new(Tenant::founder(ME)), edits(ME, 1).iter().next().unwrap());
                rig.replica().checkpoints.start_at(stored);
                (rig.replica().checkpoints.opened, rig.replica().checkpoints.salvage.hole) = (None, hole);
                let change = Change { key: key(), dot, author: Frontier::default(), payload: &[] };
                rig.shard.salvage(&mut rig.cx, 4, Record::Change(change));
                assert_eq!(rig.replica().checkpoints.is_salvaging(), is_salvaged, "at generation {stored}");
            }
        }
    }

    #[test]
    fn an_edit_that_a_row_has_retired_is_not_salvaged_while_the_base_is_older() {
        let (mut rig, retired) = (Rig::new(Tenant::founder(ME)), edits(NodeId(1), 1));
        let dot = retired.iter().next().unwrap();
        let (object, mut delta) = (&mut rig.slot.object, Vec::new());
        object.apply(dot, &Seen::NONE, &[]).unwrap();
        object.unagreed(&mut delta);
        object.agree(&delta).unwrap();
        object.retire(&retired, false);

        rig.replica().salvage(&Change { key: key(), dot, author: Frontier::default(), payload: &[] });
        rig.visit().begin_salvage();
        assert!(rig.visit().awaits_salvage() && !rig.slot.seen().has(dot));

        rig.replica().resume_streams(&retired);
        rig.replica().standing.verified = true;
        rig.visit().begin_salvage();
        assert!(rig.replica().checkpoints.salvage.is_done() && !rig.slot.seen().has(dot));
    }

    #[test]
    fn an_edit_that_may_be_retired_is_not_salvaged_from_a_fetched_object_after_a_loss() {
        let (mut rig, retired) = (Rig::new(Tenant::founder(ME)), edits(NodeId(1), 1));
        let dot = retired.iter().next().unwrap();
        let (object, mut delta) = (&mut rig.slot.object, Vec::new());
        object.apply(dot, &Seen::NONE, &[]).unwrap();
        object.unagreed(&mut delta);
        object.agree(&delta).unwrap();
        object.retire(&retired, false);
        rig.slot.head.turn = 1 << 41;
        rig.replica().standing.verified = true;

        let fetched = Fetched {
            key: key(),
            echo: Echo { asker: dot.origin, sent: Duration::ZERO, bulk: false },
            server: dot.origin,
            seen: retired,
            is_abridged: false,
            baselines: Default::default(),
            turn: 0,
            index: 0,
            forgotten: Default::default(),
            is_partial: false,
            is_refilling: false,
            body: Body::Delta(delta.into(), Seen::default()),
        };
        rig.replica().remains_of(&key()).fetched.push(fetched);
        rig.visit().begin_salvage();
        assert!(rig.replica().checkpoints.salvage.is_done() && !rig.slot.seen().has(dot));
    }
}
