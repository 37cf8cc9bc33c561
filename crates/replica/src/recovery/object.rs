//! A provisional object: one whose latest state this replica has lost.
//!
//! It starts from an older row if there is one, and empty otherwise. Either is a state that the object really had,
//! so edits and changes merge into it as into any other. But it may lack turns that were decided, and edits that
//! were acknowledged. So whatever would show it or order on it waits, as if the store were slow, while each peer
//! says how far its own copy has come and this replica fetches as much.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trellis_lattice::{Dot, Key, Object, Origin, Point, Seen, changes_of_delta};
use trellis_mesh::{Health, Lane, NodeId};

use super::lineage::lineage_of;
use super::losses::Span;
use super::outliving::Search;
use super::spare_row::SpareRow;
use super::{Case, Coverage, Damage, RepairMessage, Retry};
use crate::catch_up::fetch::{Caveats, Fetched};
use crate::claims::entry::Entry;
use crate::disk::job::object_key;
use crate::disk::record::Record;
use crate::host::context::Context;
use crate::host::notices::Cause;
use crate::object::history::History;
use crate::object::slot::{Head, decode_row};
use crate::object::task::{Replay, Task};
use crate::object::visit::Visit;
use crate::replica::{Replica, node_of};
use crate::replication::stream::Change;
use crate::store::Table;
use crate::{Action, Digest, Frontier, Refusal, Seat, Seats, wire};

/// How long a request waits for the repair, beyond two round trips.
const TIMEOUT: Duration = Duration::from_millis(1500);
/// The same without a majority in reach. With a tick, the refusal then comes within the promised second.
const MINORITY_TIMEOUT: Duration = Duration::from_millis(700);
const MAX_OBJECTS_PER_TICK: usize = 512;

/// What a peer says of its own copy.
#[derive(Clone, Serialize, Deserialize)]
pub struct Testimony {
    pub digest: Digest,
    pub index: u64,
    /// [`Coverage::Behind`] if its own copy may lack turns.
    coverage: Coverage,
    /// How far it has come with each origin of which it lacks some of the asker's mark. None if its own copy is lost.
    short: Option<Vec<Dot>>,
    /// See [`Provisional::older_row`].
    older_row: Seen,
    /// How long ago it began the lineage of its copy. None if another replica did, or it has restarted since.
    lineage_age: Option<Duration>,
    /// Since format 6. That of its [spare row](super::spare_row).
    #[serde(deserialize_with = "wire::unless_ended", skip_serializing_if = "Option::is_none")]
    spare_turn: Option<u64>,
}

impl fmt::Debug for Testimony {
    /// One of an earlier format must read as it does in that format's fixtures.
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { digest, index, coverage, short, older_row, lineage_age, spare_turn } = self;
        let mut testimony = out.debug_struct("Testimony");
        testimony.field("digest", digest).field("index", index).field("coverage", coverage);
        testimony.field("short", short).field("older_row", older_row).field("lineage_age", lineage_age);
        if let Some(turn) = spare_turn {
            testimony.field("spare_turn", turn);
        }
        testimony.finish()
    }
}

impl Testimony {
    fn is_sound(&self) -> bool {
        self.short.is_some()
    }

    fn is_lost(&self) -> bool {
        !self.is_sound() && self.coverage == Coverage::Behind
    }

    /// Its row is whole, and its log may have the rest.
    fn is_merely_behind(&self) -> bool {
        self.is_sound() && self.coverage == Coverage::Behind && self.digest.frontier != Frontier::default()
    }

    #[cfg(test)]
    pub fn from_behind(head: &Head, object: &impl Object) -> Self {
        let (digest, older_row) = (Digest::of(head, object), Seen::default());
        Self {
            digest,
            index: 0,
            coverage: Coverage::Behind,
            short: None,
            older_row,
            lineage_age: None,
            spare_turn: None,
        }
    }
}

enum Finding {
    Pending,
    /// The object has all that any replica has of what it lost.
    Whole,
    /// The same, but turns may be missing, and an operator has accepted that.
    GivenUp,
}

#[derive(Default)]
pub struct Provisional {
    /// It has every turn, and every edit of the peers that are well. So it serves, like a replica on one side of a cut.
    is_usable: bool,
    /// All peers have answered, and none has a copy that could stand in.
    is_lost: bool,
    /// A peer has other contents at the same point, or an edit that passed for lost. So no one peer's word will do.
    is_disputed: bool,
    /// Its row is whole, and it only looks for an edit that passed for lost. All replicas may do so at once, so each
    /// must go on speaking for its turns, and a restart must not make it forget that it can.
    is_intact: bool,
    /// A copy that has not come to this turn is behind, whatever entries its replica has.
    stranded_turn: u64,
    testimonies: [Option<Box<Testimony>>; Seat::MOST],
    /// Those whose copies it has not taken, since they cannot judge its [old edits](super::old_edits).
    unfit_sources: Seats,
    retry: Retry,
    /// The edits in the row that it started from, as opposed to those that it has taken since.
    older_row: Seen,
    /// From the log. They build on what was lost.
    changes: Vec<Bytes>,
    /// Those that Raft has committed meanwhile, with their indexes.
    entries: VecDeque<(u64, Box<Entry>)>,
    /// Those that waited there before a restart. Only an accepted loss needs them, since a peer's copy would have their turns.
    earlier_entries: Vec<Entry>,
    waiting: Vec<(Duration, Task)>,
    pub(super) outliving: Option<Search>,
    /// Kept while it has turns that the object lacks.
    pub(super) spare: Option<Box<SpareRow>>,
}

impl Provisional {
    pub fn with(older_row: Seen, changes: Vec<Bytes>) -> Self {
        Self { older_row, changes, ..Self::default() }
    }

    pub fn keep_earlier_entry(&mut self, entry: Entry) {
        self.earlier_entries.push(entry);
    }

    pub fn untaken_entries(&self) -> impl Iterator<Item = &Entry> {
        self.earlier_entries.iter().chain(self.entries.iter().map(|(_, entry)| &**entry))
    }

    pub fn older_row(&self) -> &Seen {
        &self.older_row
    }

    pub fn changes(&self) -> &[Bytes] {
        &self.changes
    }

    fn spare_turn(&self) -> Option<u64> {
        self.spare.as_ref().map(|it| it.turn())
    }

    pub fn is_intact(&self) -> bool {
        self.is_intact
    }

    pub fn is_lost(&self) -> bool {
        self.is_lost
    }

    pub fn has_any_answer(&self) -> bool {
        self.testimonies.iter().any(Option::is_some)
    }

    pub fn peers_copies(&self) -> impl Iterator<Item = &Seen> {
        self.testimonies.iter().flatten().map(|it| &it.digest.frontier.seen)
    }

    pub fn forget_answers(&mut self) {
        (self.testimonies, self.unfit_sources, self.retry) = Default::default();
    }
}

impl Damage {
    /// A busy peer drops most of a burst of questions, and those would wait ever longer. An object that is repaired shows
    /// that the peers answer, so one more may ask again soon. That cannot bury them.
    fn hurry_another(&mut self, now: Duration) {
        let mut retries = self.objects.values_mut().take(MAX_OBJECTS_PER_TICK).map(|it| &mut it.retry);
        if let Some(retry) = retries.find(|it| it.next > now + super::ASK_AGAIN) {
            retry.next = now + super::ASK_AGAIN;
        }
    }
}

impl Replica {
    /// The object's row has just been found lost.
    pub fn note_lost_row(&mut self, key: &Key, older_row: Option<&[u8]>) {
        let seen = older_row.and_then(|row| Some(decode_row(row).ok()?.0.1)).unwrap_or_default();
        // If it is provisional already, this row may have edits that it has taken since.
        self.damage.objects.entry(key.clone()).or_insert_with(|| Provisional::with(seen, Vec::new()));
        self.note_lost_object(key);
    }

    pub fn note_lost_object(&mut self, key: &Key) {
        let own = self.damage.objects.entry(key.clone()).or_default();
        (own.is_usable, own.is_intact) = (false, false);
        self.tasks.push_back((key.clone(), Task::Repair));
    }

    /// Whether the object may lack a turn, or an edit that a peer in reach has.
    #[inline]
    pub fn is_unusable(&self, key: &Key) -> bool {
        !self.damage.objects.is_empty() && self.damage.objects.get(key).is_some_and(|it| !it.is_usable)
    }

    /// Whether it is provisional and has retired origins. The shard's progress is no guide to which dots those were,
    /// so a peer that adopted it could not tell its own edits from retired ones.
    pub fn cannot_share(&self, key: &Key, seen: &Seen) -> bool {
        seen.retirements() > 0 && self.damage.is_provisional(key)
    }

    /// The changes of this node's own that wait for what the object lost.
    pub(super) fn own_unmerged_changes(&self, cx: &Context, key: &Key) -> impl Iterator<Item = &Bytes> {
        let node = cx.settings.node;
        let changes = self.damage.objects.get(key).into_iter().flat_map(|it| &it.changes);
        changes.filter(move |encoded| node_of(Change::from_bytes(encoded).dot.origin) == node)
    }

    pub(super) fn tick_provisional_objects(&mut self, cx: &Context) {
        let can_ask = self.damage.case.is_some();
        let is_due = |it: &Provisional| !it.waiting.is_empty() || can_ask && it.retry.is_due(cx);
        let due = self.damage.objects.iter().filter(|(_, it)| is_due(it)).take(MAX_OBJECTS_PER_TICK);
        self.tasks.extend(due.map(|(key, _)| (key.clone(), Task::Repair)));
    }
}

impl<O: Object> Visit<'_, O> {
    pub(super) fn provisional(&mut self) -> &mut Provisional {
        self.replica.damage.objects.get_mut(&self.slot.key).expect("only a provisional object is repaired")
    }

    /// Whether a change of this author can be merged now. One from before a retirement may be among the retired
    /// dots, and a provisional object does not know those.
    #[inline]
    pub(super) fn can_merge(&self, author: &Frontier) -> bool {
        let may_be_retired = author.seen.retirements() < self.slot.seen().retirements();
        self.covers(author) && !(may_be_retired && self.replica.damage.is_provisional(&self.slot.key))
    }

    /// Gives a task on a provisional object back if it can run as usual.
    pub fn screen(&mut self, task: Task) -> Option<Task> {
        let (now, most) = (self.cx.now(), self.cx.settings.limits.waiters);
        match task {
            Task::Replay(replay) => {
                // A delta or an entry needs the very state that was lost. The peers and Raft still have them.
                if let Replay::Change(encoded) = replay {
                    let dot = Change::from_bytes(&encoded).dot;
                    self.replica.damage.strays.add(dot);
                    self.replica.damage.logged_edits.insert(dot);
                    self.provisional().changes.push(encoded);
                    self.merge_waiting_changes(false);
                }
                self.replica.checkpoints.replaying -= 1;
            }
            Task::Fetched { from, fetched, caveats } => {
                self.on_fetched_while_provisional(from, fetched, caveats)
            }
            _ if self.provisional().is_usable => return Some(task),
            // Raft must not wait for it, or one lost object would stop its shard. So it counts as applied.
            Task::Apply(index, entry) => {
                self.replica.group.unapplied.remove(&index);
                let replayed = self.replica.group.replayed;
                let entries = &mut self.provisional().entries;
                entries.push_back((index, entry));
                // Those from this node's own log may be in no row, and that log bounds them. Later ones are from a leader that
                // has the object, so a later mark takes them in.
                if entries.len() - entries.partition_point(|(index, _)| *index <= replayed) > most {
                    entries.clear();
                    self.replica.damage.case = None;
                }
            }
            Task::Request(_, Action::Edit { .. }) => return Some(task),
            // With nothing stranded it only asks how far the peers' rows have come. The repair may need the term to open.
            Task::Recover(_, ref stranded) if stranded.is_empty() => return Some(task),
            Task::Request(caller, _) if self.provisional().waiting.len() >= most => {
                self.refuse(&caller, Refusal::Overloaded);
            }
            Task::Offer(_) | Task::Report(..) | Task::Poll(_) | Task::Decide(_)
                if self.provisional().waiting.len() >= most => {}
            Task::Request(..)
            | Task::Offer(_)
            | Task::Report(..)
            | Task::Poll(_)
            | Task::Decide(_)
            | Task::Recover(..) => {
                self.provisional().waiting.push((now, task));
                self.release_waiting();
            }
            // Each comes again if it is still wanted.
            Task::Collect | Task::Retire | Task::Expire | Task::Survey(..) => {}
            // These only merge, or say how little the object has.
            Task::Change(_)
            | Task::Touch
            | Task::Recount
            | Task::Census
            | Task::Serve(..)
            | Task::HistoryRead(..)
            | Task::Staged(..)
            | Task::Pull(_)
            | Task::Seek(_)
            | Task::Keep
            | Task::Verdict(_)
            | Task::Found(..)
            | Task::LongOutcome(..)
            | Task::Unfindable(_)
            | Task::Repair
            | Task::Examine
            | Task::NewsOfLosses
            | Task::GiveUpOutcomes
            | Task::Testify(..)
            | Task::Testimony(..)
            | Task::Salvage => return Some(task),
        }
        None
    }

    /// A hole may have hidden the object's row. What memory has of it must be written again.
    pub fn examine(&mut self) {
        let is_empty = self.slot.frontier(Point::Merged) == Default::default();
        self.slot.old_ids.note_damage();
        if !is_empty {
            self.slot.changed = true;
            self.replica.checkpoints.repaired_by = self.replica.checkpoints.generation + 1;
        }
        self.replica.damage.unexamined = self.replica.damage.unexamined.saturating_sub(1);
    }

    /// Makes a sound object provisional, since a peer has shown that it lacks something or differs.
    pub fn doubt(&mut self, is_disputed: bool) {
        if !self.replica.damage.is_provisional(&self.slot.key) {
            self.replica.note_new_damage(self.cx);
        }
        let own = self.replica.damage.objects.entry(self.slot.key.clone()).or_default();
        own.is_disputed |= is_disputed;
        if std::mem::take(&mut own.is_intact) {
            own.is_usable = false;
        }
        self.slot.changed = true;
    }

    /// Asks every peer for the object. Only a provisional one disbelieves the shard's `have`, and so merges an edit that was found.
    pub fn compare_with_every_peer(&mut self) {
        if self.replica.damage.is_provisional(&self.slot.key) {
            self.provisional().forget_answers();
            return self.provisional().is_disputed = true;
        }
        let is_accepted = self.replica.damage.is_accepted;
        self.doubt(true);
        // Nothing more is lost than was.
        self.replica.damage.is_accepted = is_accepted;
        let own = self.provisional();
        (own.is_usable, own.is_intact) = (true, true);
    }

    pub fn testify(&mut self, to: NodeId, case: Option<Case>, coverage: Coverage, short: Vec<Dot>) {
        let coverage = match self.replica.damage.objects.get(&self.slot.key) {
            None if self.lacks_a_turn() && !self.is_being_collected() => Coverage::Behind,
            None => coverage,
            Some(own) if own.is_usable => coverage.min(Coverage::Entries),
            Some(_) => Coverage::Behind,
        };
        let digest = Digest::of(&self.slot.head, &self.slot.object);
        let short = (!self.replica.damage.is_provisional(&self.slot.key)).then_some(short);
        let index = self.slot.head.index;
        let older_row = self.replica.damage.objects.get(&self.slot.key).map(|it| it.older_row.clone());
        let (older_row, lineage_age) = (older_row.unwrap_or_default(), self.lineage_age());
        let spare_turn = self.replica.damage.objects.get(&self.slot.key).and_then(Provisional::spare_turn);
        let testimony = Testimony { digest, index, coverage, short, older_row, lineage_age, spare_turn };
        let lane = if case.is_some() { Lane::Order } else { Lane::Bulk };
        self.replica.send_repair(
            self.cx,
            to,
            lane,
            RepairMessage::Testimony(case, self.slot.key.clone(), testimony),
        );
    }

    /// What the peers said before the object came to another lineage no longer holds.
    pub fn note_new_lineage(&mut self) {
        self.replica.damage.objects.get_mut(&self.slot.key).into_iter().for_each(Provisional::forget_answers);
    }

    pub fn on_testimony(&mut self, from: NodeId, case: Option<Case>, testimony: Box<Testimony>) {
        let is_provisional = self.replica.damage.is_provisional(&self.slot.key);
        match (case, self.replica.tenancy.seat_of(from)) {
            (None, Some(_)) if !is_provisional => self.check_against(&testimony),
            (Some(_), _)
                if testimony.is_merely_behind() && self.replica.may_peers_yet_apply_their_logs(self.cx) => {}
            (Some(case), Some(seat)) if is_provisional && self.replica.damage.is_current(case) => {
                self.provisional().testimonies[seat.index()] = Some(testimony);
                self.advance_repair();
            }
            _ => {}
        }
    }

    /// Takes a peer's answer. One that brings nothing must not be asked for again at once, or answers would multiply.
    fn on_fetched_while_provisional(&mut self, from: NodeId, mut fetched: Box<Fetched>, caveats: Caveats) {
        if !self.settle_old_edits(&mut fetched) {
            let unfit =
                self.provisional().unfit_sources.or(self.replica.tenancy.seat_of(from).into_iter().collect());
            return self.provisional().unfit_sources = unfit;
        }
        let now = self.cx.now();
        let before = (self.slot.frontier(Point::Merged), self.is_storing_history());
        self.on_fetched(from, fetched, caveats, None);
        if before != (self.slot.frontier(Point::Merged), self.is_storing_history()) {
            // A long history takes many answers, and one that is missed must not cost the longest wait.
            self.provisional().retry.note_progress(now);
            self.advance_repair();
        }
    }

    /// Looks at how the repair stands, and asks for what it lacks.
    pub fn advance_repair(&mut self) {
        if !self.replica.damage.is_provisional(&self.slot.key) {
            return;
        }
        let turn = self.slot.head.turn;
        self.provisional().spare.take_if(|it| it.turn() <= turn);
        self.replica.open_case(self.cx);
        if self.replica.damage.case.is_some() && self.cx.can_write() {
            self.merge_waiting_changes(true);
            match self.weigh_testimonies() {
                Finding::Pending => self.ask_for_testimonies(),
                Finding::Whole if self.awaits_census() => {}
                Finding::Whole => return self.finish_repair(),
                Finding::GivenUp
                    if self.replica.awaits_peers_logs(self.cx)
                        || !self.replica.damage.logged_turns.are_known() =>
                {
                    // They may be out of date by the time that the wait ends.
                    self.provisional().testimonies = Default::default();
                }
                Finding::GivenUp if !self.has_peer_begun_lineage() && self.leaves_lineage_to_a_peer() => {
                    self.ask_for_testimonies()
                }
                Finding::GivenUp if !self.has_peer_begun_lineage() && !self.has_found_outliving() => {}
                Finding::GivenUp => {
                    self.give_up_lost_turns();
                    return self.finish_repair();
                }
            }
        }
        self.release_waiting();
    }

    fn weigh_testimonies(&mut self) -> Finding {
        let (others, in_reach) = (self.replica.tenancy.others(), self.replica.peers_in_reach(self.cx));
        let (testimonies, is_accepted) =
            (self.provisional().testimonies.clone(), self.replica.damage.is_accepted);
        let testimonies: Vec<_> =
            others.iter().filter_map(|seat| Some((seat, &**testimonies[seat.index()].as_ref()?))).collect();
        let testimonies = testimonies.iter().copied();
        if self.provisional().is_disputed && self.is_outvoted(testimonies.clone().map(|(_, it)| it)) {
            self.discard();
        }
        let merged = testimonies.clone().filter(|(_, it)| self.covers(&it.digest.frontier));
        let is_stranded = self.slot.head.turn < self.replica.damage.objects[&self.slot.key].stranded_turn;
        let best = merged.clone().map(|(_, it)| it.coverage).max();
        let best = best.filter(|_| !is_stranded).unwrap_or(Coverage::Behind);
        let index = merged.clone().map(|(_, it)| it.index).fold(self.slot.head.index, u64::max);
        let heard: Seats = merged.map(|(seat, _)| seat).collect();
        // A provisional object can merge nothing from before its retirements, and would wait for those for ever.
        // Nor does a lost copy that has retirements reach this replica, which need not wait for it if its spare is ahead.
        let spare_turn = self.replica.damage.objects[&self.slot.key].spare_turn();
        let is_outdated = |it: &Testimony| {
            let Frontier { turn, seen } = &it.digest.frontier;
            seen.retirements() < self.slot.seen().retirements()
                || seen.retirements() > 0 && it.is_lost() && Some(*turn) < spare_turn
        };
        let outdated: Seats =
            testimonies.clone().filter(|(_, it)| is_outdated(it)).map(|(seat, _)| seat).collect();
        // Listings go by it, and the entry that would have set it is not coming again.
        self.slot.changed |= std::mem::replace(&mut self.slot.head.index, index) < index;

        // The best copy alone is usually enough, and each that is asked sends the whole object.
        let ahead = testimonies.filter(|(seat, _)| in_reach.minus(heard).minus(outdated).has(*seat));
        let best_ahead = ahead.clone().max_by_key(|(_, it)| (it.coverage, it.digest.frontier.turn));
        let asks_all = self.provisional().retry.is_in_vain();
        let asked: Seats =
            best_ahead.into_iter().chain(ahead.filter(|_| asks_all)).map(|(seat, _)| seat).collect();
        if !asked.is_empty() {
            self.hear_from(asked, self.cx.now().saturating_sub(super::ASK_AGAIN));
        }

        let has_heard_enough = heard.or(outdated).covers(others);
        if best > Coverage::Behind {
            self.take_waiting_entries();
        }
        // Any one peer may lack it, so only all together show that it is lost.
        let may_be_orphan =
            self.may_be_orphan() || self.missing_first_edit().is_some() && !heard.covers(others);
        let well = in_reach.and(self.replica.seats_at_least(self.cx, Health::Well));
        // The mark need not cover such an edit, if it was ahead of its stream or the base is lost too.
        let lacks_stored_edit = self.lacked_stored_edits().next().is_some();
        let own = self.provisional();
        let has_turns = best > Coverage::Behind && own.entries.is_empty() && !may_be_orphan;
        let needs_all = own.is_disputed || is_accepted || lacks_stored_edit;
        let is_whole = has_turns && (heard.covers(others) || best == Coverage::Everything && !needs_all);
        own.is_usable |= has_turns && heard.covers(well);
        let has_tried_all = heard.or(outdated).or(own.unfit_sources).covers(others);
        own.is_lost = has_tried_all && !own.is_usable && best == Coverage::Behind;
        match () {
            _ if is_whole => Finding::Whole,
            _ if !(has_heard_enough && is_accepted) => Finding::Pending,
            _ if best == Coverage::Behind => Finding::GivenUp,
            // Some peer has its turns. Only edits are given up.
            _ => Finding::Whole,
        }
    }

    /// Whether a row of this name seems to be lost, and yet nobody has anything of the object. It is then not empty,
    /// unless the search for names finds that another object had the same fingerprint.
    fn may_be_orphan(&self) -> bool {
        let key = object_key(self.replica.id, self.slot.key.as_bytes());
        let mut holes = self.replica.damage.holes_of(Table::Objects);
        self.slot.frontier(Point::Merged) == Default::default()
            && holes.any(|hole| hole.fingerprints.is_some() && hole.matches(&key))
    }

    /// The edit with which this node began the object, if no peer is known to have got it and nothing is left here.
    fn missing_first_edit(&self) -> Option<Dot> {
        let is_empty = || {
            self.slot.frontier(Point::Merged) == Default::default()
                && self.replica.damage.objects[&self.slot.key].changes.is_empty()
                && self.unsalvaged().next().is_none()
        };
        self.replica.unspread.first_edit(&self.slot.key).filter(|_| is_empty())
    }

    /// Tells all replicas of an object that was lost whole, lest they show it as empty.
    fn note_if_orphan(&mut self) {
        let Some(first) = self.missing_first_edit() else { return };
        self.replica.unspread.forget(&self.slot.key);
        if !self.replica.damage.is_accepted {
            self.replica.losses.note_named_orphan(self.cx.clock.wall_micros / 1000, &self.slot.key, first);
        }
    }

    /// Whether a majority of the seats have all that this replica has, and other contents.
    fn is_outvoted<'t>(&self, testimonies: impl Iterator<Item = &'t Testimony>) -> bool {
        let own = Digest::of(&self.slot.head, &self.slot.object);
        let against =
            testimonies.filter(|it| it.digest.contradicts(&own) && it.digest.frontier.covers(&own.frontier));
        against.count() >= self.replica.majority()
    }

    fn discard(&mut self) {
        self.cx.counters.differences_repaired += 1;
        self.cx.notices.add_revision(Cause::Outvoted, &self.slot.key, self.slot.head.position);
        self.start_from_nothing();
    }

    /// A list without its [old ids](crate::object::old_ids) would count a repeat again. So it counts as lost, and its row
    /// becomes a [spare](super::spare_row).
    pub fn discard_for_lost_ids(&mut self) {
        let (key, spare) = (self.slot.key.clone(), self.spare_row());
        if !self.replica.damage.is_provisional(&key) {
            self.replica.note_new_damage(self.cx);
        }
        self.replica.note_lost_row(&key, None);
        if Some(spare.turn()) > self.provisional().spare_turn() {
            self.provisional().spare = Some(Box::new(spare));
        }
        self.set_edits_aside();
    }

    /// Starts from nothing. The unagreed edits may be nowhere else, so they wait for a later copy, like the changes in a log.
    pub(super) fn set_edits_aside(&mut self) {
        let (key, author) = (self.slot.key.clone(), self.slot.frontier(Point::Agreed));
        let delta = self.cx.bytes(|out| self.slot.object.unagreed(out));
        let mut changes =
            BTreeMap::from_iter(changes_of_delta(&delta, &author.seen).expect("the list has written it"));
        for last in self.slot.seen().iter().filter(|dot| dot.is_edit() && !author.seen.has(*dot)) {
            changes.entry(last).or_default();
        }
        for (&dot, payload) in &changes {
            self.replica.damage.logged_edits.insert(dot);
            let change = Change { key: key.clone(), dot, author: author.clone(), payload };
            self.provisional().changes.push(change.to_bytes());
        }
        self.start_from_nothing();
    }

    fn start_from_nothing(&mut self) {
        // These have been screened already, and would take the empty object for the list.
        if self.slot.busy.is_some() {
            self.refuse_readers(Refusal::Damaged);
            self.refuse_asks(Refusal::Damaged);
            self.slot.busy().leader.iter_mut().for_each(|it| it.forget_unproposed());
        }
        let slot = &mut *self.slot;
        (slot.object, slot.head, slot.unspoken) = (O::empty(&slot.key), Head::default(), None);
        (slot.history, slot.changed) = (History::stored(&slot.head), true);
        let own = self.provisional();
        (own.is_disputed, own.is_usable, own.is_intact) = (false, false, false);
    }

    /// Whether it is time to ask the peers again, or the question `is_new`. If so, the next time is put off.
    pub(super) fn takes_turn_to_ask(&mut self, is_new: bool) -> bool {
        let round_trip = self.replica.round_trip(self.cx, self.replica.peers_in_reach(self.cx));
        let own = self.replica.damage.objects.get_mut(&self.slot.key).expect("it is being repaired");
        let is_due = is_new || own.retry.is_due(self.cx);
        if is_due {
            own.retry.hurry_if(self.replica.damage.is_accepted);
            own.retry.note_asked(self.cx, round_trip);
        }
        is_due
    }

    fn ask_for_testimonies(&mut self) {
        let Some((case, mark)) = self.replica.damage.case.clone() else { return };
        if self.takes_turn_to_ask(false) {
            for seat in self.replica.peers_in_reach(self.cx).iter() {
                let inspect = RepairMessage::Inspect(case, self.slot.key.clone(), mark.clone());
                self.replica.send_repair(self.cx, self.replica.tenancy.node(seat), Lane::Order, inspect);
            }
        }
    }

    /// Lists the edits that the shard has counted, and that no copy of the object can have any more.
    fn note_losses(&mut self) {
        let Some((_, mark)) = &self.replica.damage.case else { return };
        let testimonies = &self.replica.damage.objects[&self.slot.key].testimonies;
        let shortfalls = testimonies.iter().flatten().filter_map(|it| it.short.as_ref());
        let lost = |last: Dot| {
            let reached = |short: &Vec<Dot>| {
                short.iter().find(|it| it.origin == last.origin).map_or(last.number, |it| it.number)
            };
            let after = shortfalls.clone().map(reached).fold(self.merged_through(last.origin), u64::max);
            Span::between(after, last)
        };
        let spans: Vec<Span> = mark.have.iter().filter_map(lost).collect();
        self.replica.losses.note_lost(self.cx.clock.wall_micros / 1000, &self.slot.key, spans.into_iter());
    }

    /// How far the object has come with an origin of the mark, or some peer with a sound copy of it.
    fn saved_through(&self, origin: Origin) -> u64 {
        let marked = self.replica.damage.case.as_ref().map_or(0, |(_, mark)| mark.have.get(origin));
        let testimonies = &self.replica.damage.objects[&self.slot.key].testimonies;
        // An answer may be from before the peer got an edit that was on its way, so its progress counts too.
        let reached = |seat: Seat| {
            let short = testimonies[seat.index()].as_ref()?.short.as_ref()?;
            let answered = short.iter().find(|it| it.origin == origin).map_or(marked, |it| it.number);
            let progress = self.replica.sources.get(self.replica.tenancy.node(seat));
            Some(answered.max(progress.map_or(0, |it| it.progress.have.get(origin))))
        };
        self.replica.tenancy.others().iter().filter_map(reached).fold(self.merged_through(origin), u64::max)
    }

    /// The edits that a checkpoint has stored in the object's row, and that it has not got back.
    fn lacked_stored_edits(&self) -> impl Iterator<Item = Dot> {
        // A name may be from before the edit had spread, and its origin may have been retired since.
        let is_retired = |dot: Dot| {
            self.slot.has_retired()
                && self.slot.seen().get(dot.origin) == 0
                && self.saved_through(dot.origin) >= dot.number
        };
        let named = self.replica.unspread_edits.of(&self.slot.key);
        named.filter(move |dot| !self.has_merged(*dot) && !is_retired(*dot))
    }

    /// The mark's last dot of each origin of which the lost row may have had edits that are nowhere else, and that the log does not name.
    fn origins_in_doubt(&self) -> Vec<Dot> {
        let (damage, unspread) = (&self.replica.damage, &self.replica.unspread_edits);
        let is_in_hand = |dot: Dot| damage.logged_edits.contains(&dot) || damage.census.has_found(dot);
        let may_be_missing = |&Dot { origin, number }: &Dot| {
            let mut in_doubt =
                self.saved_through(origin).saturating_add(1)..=number.min(unspread.unnamed_through(origin));
            in_doubt.any(|number| !is_in_hand(Dot { origin, number }))
        };
        let case = damage.case.iter().filter(|_| !damage.objects[&self.slot.key].is_intact);
        case.flat_map(|(_, mark)| mark.have.iter()).filter(may_be_missing).collect()
    }

    fn awaits_census(&mut self) -> bool {
        let in_doubt = if self.replica.damage.is_accepted { Vec::new() } else { self.origins_in_doubt() };
        in_doubt.into_iter().fold(false, |awaits, last| {
            let saved = Dot { number: self.saved_through(last.origin), ..last };
            !self.replica.damage.census.has_looked_after(saved) || awaits
        })
    }

    /// Says which of those edits were this object's, so that no backup passes for whole without them.
    fn note_missing_edits(&mut self) {
        let (unnamed, named) = (self.origins_in_doubt(), self.lacked_stored_edits().collect());
        self.replica.losses.note_missing(None, unnamed);
        self.replica.losses.note_missing(Some(&self.slot.key), named);
    }

    /// Goes on from the best that any replica has left.
    fn give_up_lost_turns(&mut self) {
        if !self.has_peer_begun_lineage() {
            let outliving = self.take_outliving();
            if let Some(spare) = self.provisional().spare.take() {
                self.take_up(*spare);
                self.merge_waiting_changes(true);
            }
            let parted_at = self.take_logged_turns(outliving);
            let named = self.last_named_turn();
            self.begin_lineage(named, parted_at);
        }
    }

    /// The latest turn that a waiting change or entry builds on, or that a peer has.
    fn last_named_turn(&mut self) -> u64 {
        let own = self.provisional();
        let changes = own.changes.iter().map(|it| Change::from_bytes(it).author.turn);
        let entries = own.entries.iter().map(|(_, entry)| entry.turn);
        let peers = own.testimonies.iter().flatten().map(|it| it.digest.frontier.turn);
        changes.chain(entries).chain(peers).fold(own.stranded_turn, u64::max)
    }

    /// A new leader has this turn, and the one before it was in the entries whose loss an operator has accepted. No row is
    /// damaged, but the object goes on as if all were: with its logged turns, in a new lineage.
    pub fn give_up_turns_before(&mut self, stranded_turn: u64) {
        let is_accepted = self.replica.damage.is_accepted || !self.replica.damage.exists();
        self.doubt(false);
        self.replica.damage.is_accepted = is_accepted;
        let own = self.provisional();
        (own.is_usable, own.stranded_turn) = (false, stranded_turn);
    }

    /// Replicas gather the logs at different times, so two could begin one lineage from different states. Of those that have
    /// lost the object, only the one with the latest spare row does, or else the one in the first seat. The others fetch it from there.
    fn leaves_lineage_to_a_peer(&mut self) -> bool {
        let earlier_seats = self.replica.tenancy.seat.map_or(Seat::MOST, Seat::index);
        // One that lacks a retirement cannot get this copy before its repair has ended.
        let retirements = self.slot.seen().retirements();
        let (turn, own_spare) = (self.slot.head.turn, self.provisional().spare_turn());
        let spare = |it: &Testimony| it.spare_turn.filter(|it| *it > turn);
        let can_begin = |it: &Testimony| {
            let can_get_this_copy = it.digest.frontier.seen.retirements() >= retirements;
            !it.is_sound() && spare(it) == own_spare && (own_spare.is_some() || can_get_this_copy)
        };
        // Nor can one with a full disk, which is not well.
        let well = self.replica.seats_at_least(self.cx, Health::Well);
        let testimonies = &self.provisional().testimonies;
        testimonies.iter().flatten().any(|it| spare(it) > own_spare)
            || well
                .iter()
                .map(Seat::index)
                .any(|seat| seat < earlier_seats && testimonies[seat].as_deref().is_some_and(can_begin))
    }

    /// If so, a second lineage would drop the turns that the peer's is taking. But a lineage from before this damage may be
    /// the very one whose turns are lost.
    fn has_peer_begun_lineage(&mut self) -> bool {
        let lineage = lineage_of(self.slot.head.turn);
        let damage_age = self.replica.damage.since.map(|since| self.cx.since(since));
        let has_begun_it = |it: &Testimony| {
            let is_for_this_damage = it.lineage_age.is_some_and(|age| Some(age) <= damage_age);
            it.is_sound() && lineage_of(it.digest.frontier.turn) == lineage && is_for_this_damage
        };
        self.provisional().testimonies.iter().flatten().any(|it| has_begun_it(it))
    }

    /// A retired edit that is merged again brings back what was removed. Only the shard's `have` knew which edits those
    /// are, and it may be lost everywhere. So an edit passes for retired if a peer found it in a row from before a
    /// retirement, and the object no longer names its origin. Edits that the peer has taken since are merged as usual.
    ///
    /// A peer on a whole but old disk cannot tell those two kinds apart. Of its edits, those pass for retired that this
    /// shard is known to have had before the damage.
    fn remember_retired_in_older_rows(&mut self) {
        let seen = self.slot.seen();
        let testimonies = self.replica.damage.objects[&self.slot.key].testimonies.iter().flatten();
        let is_older = |copy: &&Seen| copy.retirements() < seen.retirements();
        let copies = testimonies.clone().map(|it| &it.digest.frontier.seen).filter(is_older);
        let known: Vec<Seen> = copies.map(|copy| copy.meet(&self.replica.damage.former_have)).collect();
        let rows = testimonies.map(|it| &it.older_row).filter(is_older).chain(&known);
        let retired: Seen = rows.flat_map(Seen::iter).filter(|dot| seen.get(dot.origin) == 0).collect();
        self.slot.remember(self.replica, &retired, &[]);
    }

    fn finish_repair(&mut self) {
        self.note_losses();
        self.note_if_orphan();
        if self.replica.damage.is_accepted {
            self.remember_retired_in_older_rows();
        } else {
            self.note_missing_edits();
        }
        let own = self.replica.damage.objects.remove(&self.slot.key).expect("it is being repaired");
        self.cx.counters.objects_repaired += 1;
        self.cx.notices.add(self.replica.id, crate::Notice::ObjectRepaired);
        self.replica.damage.hurry_another(self.cx.now());
        self.slot.busy().has_waiters_for_repair = false;
        // What they built on is lost, unless a peer finds it behind damage of its own.
        own.changes.iter().for_each(|encoded| self.replica.salvage(&Change::from_bytes(encoded)));
        self.slot.changed |= self.slot.frontier(Point::Merged) != Default::default();
        self.replica.checkpoints.repaired_by = self.replica.want_checkpoint(self.cx);
        self.replica.sources.speak_soon();
        // An older row may have had edits that no peer has.
        self.note_strays();
        if self.replica.damage.is_accepted && self.slot.frontier(Point::Merged) != Frontier::default()
            || self.is_uncounted()
        {
            // The progress that spoke of it may have been lost with it, and then no catch-up would bring it.
            self.touch();
        }
        own.entries.into_iter().for_each(|(index, entry)| self.on_committed(index, entry));
        // They count as applied already, so no checkpoint would keep one that waited for a job.
        self.take_early_entries_at_once();
        self.begin_salvage();
        own.waiting.into_iter().for_each(|(_, task)| self.run(task));
    }

    /// One that is merged only now is logged again, since the log may have let go of the first copy.
    fn merge_waiting_changes(&mut self, logs: bool) {
        let mut changes = std::mem::take(&mut self.provisional().changes);
        changes.retain(|encoded| {
            let change = Change::from_bytes(encoded);
            let fits = !self.has(change.dot) && self.can_merge(&change.author);
            if fits {
                if logs {
                    self.replica.write(self.cx, &Record::Change(change.clone()));
                }
                self.merge_change(&change);
            }
            !self.has(change.dot)
        });
        self.provisional().changes = changes;
    }

    /// Only once it has every entry up to the mark. The log may repeat a turn that is taken, in other words, and an
    /// object that has lost that turn would take the repeat.
    fn take_waiting_entries(&mut self) {
        let marked = self.replica.damage.case.as_ref().map_or(0, |(_, mark)| mark.index);
        self.provisional().entries.retain(|(index, _)| *index > marked);
        loop {
            let next = self.slot.head.turn + 1;
            let due = self.provisional().entries.pop_front_if(|(_, entry)| entry.turn <= next);
            let Some((index, entry)) = due else { return };
            self.on_committed(index, entry);
        }
    }

    /// Runs what has waited if the object is usable, and otherwise gives up on what has waited in vain.
    fn release_waiting(&mut self) {
        let in_reach = self.replica.peers_in_reach(self.cx);
        let is_minority = in_reach.len() + 1 < self.replica.majority() && !self.cx.is_greeting();
        let timeout = if is_minority {
            MINORITY_TIMEOUT
        } else {
            TIMEOUT + 2 * self.replica.round_trip(self.cx, in_reach)
        };
        let is_alone = in_reach.is_empty() && !self.cx.is_greeting();
        let Provisional { is_usable, is_lost, .. } = *self.provisional();
        for (since, task) in std::mem::take(&mut self.provisional().waiting) {
            let is_in_vain = is_lost || is_alone || self.cx.since(since) > timeout;
            match task {
                _ if is_usable => self.run(task),
                Task::Request(caller, _) if is_in_vain || self.cx.now() >= caller.deadline() => {
                    self.refuse(&caller, Refusal::Damaged)
                }
                Task::Offer(_) | Task::Report(..) | Task::Poll(_) | Task::Decide(_) if is_in_vain => {}
                // A new leader's recovery waits too, and so does its term, even if the object seems lost. Opening the term
                // would drop the stranded entries, and a copy that turned up later would lack their turns with nothing to show it.
                _ => self.provisional().waiting.push((since, task)),
            }
        }
        self.slot.busy().has_waiters_for_repair = !self.provisional().waiting.is_empty();
    }
}

#[test]
fn an_entry_that_has_waited_for_a_repair_gets_no_job() {
    use crate::rig::{ME, Rig, key};
    let mut rig = Rig::new(crate::Tenant::founder(ME));
    rig.cx.settings.limits.collected_apart_bytes = 0;
    let (delta, cut, operations) = (rig.visit().unagreed().0, Some(Box::default()), Default::default());
    let entry = Entry { delta, cut, operations, ..Entry::new(key(), 1) };
    rig.visit().doubt(false);
    rig.visit().run(Task::Apply(1, Box::new(entry)));
    assert_eq!(rig.slot.head.turn, 0);
    rig.visit().finish_repair();
    assert_eq!(rig.slot.head.turn, 1, "a checkpoint would have it neither in the row nor in the log");
}

#[test]
fn a_row_from_before_an_earlier_loss_does_not_begin_that_lineage_again() {
    use crate::rig::{ME, Rig, edits, key};
    let mut rig = Rig::new(crate::Tenant::founder(ME));
    let author = Frontier { turn: (1 << 40) + 3, ..Frontier::default() };
    let dot = edits(NodeId(1), 1).iter().next().unwrap();
    let change = Change { key: key(), dot, author, payload: &[] }.to_bytes();
    rig.visit().doubt(false);
    rig.visit().provisional().changes.push(change);
    rig.visit().give_up_lost_turns();
    assert_eq!(lineage_of(rig.slot.head.turn), 2, "the change would wait for turns that are lost");
}

#[test]
fn of_the_replicas_that_have_lost_an_object_only_the_first_begins_its_lineage() {
    use crate::rig::{ME, Rig};
    for (seat, is_sound, leaves_it) in [(1, false, true), (1, true, false), (3, false, false)] {
        let mut rig = Rig::new(crate::Tenant::founder(ME));
        rig.replica().tenancy.seat = Some(Seat(2));
        rig.visit().doubt(false);
        let (digest, short) = (Digest::of(&rig.slot.head, &rig.slot.object), is_sound.then(Vec::new));
        let (coverage, older_row) = (Coverage::Behind, Seen::default());
        let testimony =
            Testimony { digest, index: 0, coverage, short, older_row, lineage_age: None, spare_turn: None };
        rig.visit().provisional().testimonies[seat] = Some(Box::new(testimony));
        assert_eq!(rig.visit().leaves_lineage_to_a_peer(), leaves_it);
    }
}

#[test]
fn a_lost_row_keeps_every_entry_that_the_log_had_for_it() {
    let mut rig = crate::rig::Rig::new(crate::Tenant::founder(crate::rig::ME));
    (rig.cx.settings.limits.waiters, rig.replica().group.replayed) = (2, 5);
    rig.replica().note_lost_row(&crate::rig::key(), None);
    let mut kept_after = |last| {
        rig.visit().run(Task::Apply(last, Box::new(crate::claims::samples::entry(last))));
        rig.visit().provisional().untaken_entries().count()
    };
    assert_eq!([1, 2, 3, 4, 5, 6, 7, 8].map(&mut kept_after), [1, 2, 3, 4, 5, 6, 7, 0]);
}

/// See journal/bugs/surviving-list-reached-no-empty-disk.md.
#[test]
fn a_list_that_outlives_every_base_is_touched_though_new_damage_has_ended_the_acceptance() {
    let mut rig = crate::rig::Rig::new(crate::Tenant::founder(crate::rig::ME));
    (rig.slot.head.turn, rig.slot.head.index, rig.replica().checkpoints.was_base_lost) = (11, 62, true);
    rig.visit().doubt(false);
    rig.visit().finish_repair();
    assert!(!rig.slot.seen().is_empty(), "no catch-up would bring it");
}
