//! Starting from a disk that may be old or damaged, and getting back what it has lost.
//!
//! A start will [`replay`] the log, and [`salvage`] what lies behind damage in it. The replica must then [`rejoin`] before
//! it counts towards a majority, and [`succession`] keeps a move from costing the shard that majority. Where too few
//! peers can answer, an operator may [`vouch`] for a disk, unless it is known to be an [`old_disk`].
//! Sessions whose edits no replica has any more are [`lost_sessions`].
//!
//! A replica's progress says that *every* object has certain edits and entries. Once a row is lost, that is false
//! for its object, and all that relies on it could go wrong: a read would show an empty list, a leader would give a
//! turn away twice, and a peer would copy the gap and call itself caught up. So, until the loss is made good:
//!
//! - The [`object`] is *provisional*. It takes edits and merges changes, but answers and orders nothing.
//! - The replica makes its edits under a new origin. The lost row may have held the old origin's latest dots, and
//!   a later dot of that origin would pass for covering them.
//! - Peers may copy objects from it, but conclude nothing from that ([`Damage::withholds_progress`]).
//!
//! The store knows a [`Hole`] only by a range and some hashes, so [`names`] asks the peers which objects those
//! are, and the log has those that are [`unspread`]. [`outcomes`] does the same for lost outcomes.
//! [`scrub`] finds holes before a request does, and [`compare`]
//! finds what no checksum can.
//!
//! Each repair ends in one of two ways. A peer that has not lost the same rows has come as far as this replica had.
//! Or all peers have answered, one of them has every entry, and so the edits that are still missing exist nowhere.
//! Those go into the record of [`losses`]. If neither happens, no copy is left, and only an operator ends the wait
//! ([`Replica::accept_loss`]). The object then takes its [`logged_turns`], passes over its [`outliving`] outcomes, and begins a
//! new [`lineage`]. Ids from before that are [`given_up`], and tokens are told by their [`epochs`].
//! An old disk's [`returned_edits`] are disputed.

pub mod acceptance;
pub mod acknowledged;
mod best_copies;
mod census;
pub mod compare;
pub mod earlier_edits;
pub mod earlier_tenants;
mod epochs;
pub mod fragments;
pub mod gate;
pub mod given_up;
pub mod given_up_outcomes;
pub mod hindsight;
pub mod lineage;
mod log_copy;
mod logged_outcomes;
mod logged_turns;
pub mod losses;
mod lost_retirements;
pub mod lost_sessions;
pub mod names;
pub mod object;
pub mod old_disk;
mod old_edits;
pub mod outcomes;
mod outgrown_log;
mod outliving;
pub mod own_hole;
pub mod readable;
pub mod rejoin;
pub mod remains;
pub mod replay;
mod returned_edits;
pub mod salvage;
pub mod scrub;
mod shadows;
pub mod spare_row;
mod stranded;
pub mod succession;
mod sweep;
pub mod uncounted;
pub mod unspread;
pub mod unspread_edits;
pub mod vouch;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use serde::{Deserialize, Serialize};
use trellis_lattice::{Dot, Key, Malformed, Object, Seen};
use trellis_mesh::{Lane, NodeId};

use self::acceptance::StoredAcceptance;
use self::compare::{Comparison, Differences, Page};
use self::log_copy::LogCopy;
use self::logged_outcomes::{FindLogged, Ids};
use self::logged_turns::LoggedTurns;
use self::losses::{LossDetails, LossRecord};
use self::names::{NameSearch, Names, NamesWanted};
use self::object::{Provisional, Testimony};
use self::outcomes::{OutcomeSearch, Positions, Supplied};
use self::outliving::{FindOutliving, Outliving};
use self::remains::Remains;
use self::spare_row::SpareRow;
use crate::catch_up::history::Unsendable;
use crate::catch_up::listing::Mark;
use crate::claims::entry::Entry;
use crate::disk::job::{Job, Work, object_key};
use crate::disk::record::Record;
use crate::host::context::Context;
use crate::message::Message;
use crate::object::task::Task;
use crate::recovery::readable::is_unreadable_row;
use crate::replica::Replica;
use crate::replication::progress::Progress;
use crate::replication::stream::Change;
use crate::shard::Shard;
use crate::store::{Hole, ScrubCursor, Scrubbed, Store, Table};
use crate::{Outcome, Seat, Seats, ShardId};

/// Beyond the round trip. Each further time that a question is asked, the wait is doubled, up to the longest.
const ASK_AGAIN: Duration = Duration::from_millis(250);
const MAX_DOUBLINGS: u32 = 5;
/// From an operator's word, or from the election that follows it, for the leader to commit. Some shards can do that only
/// once their damage is given up.
const TIME_TO_RESUME: Duration = Duration::from_secs(12);
/// A replica that is behind, and has neither taken nor been owed an entry for so long, tells a repair that it cannot help.
const TIME_TO_FOLLOW: Duration = Duration::from_secs(10);
const MAX_KEYS_SHOWN: usize = 32;

/// Tells the answers about the present damage from those about an earlier state of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Case(u64);

/// How far a peer had come, against the mark of the replica that asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Coverage {
    Behind,
    /// It has all the Raft entries, but not all the edits.
    Entries,
    Everything,
}

impl Coverage {
    fn of(own: &Mark, wanted: &Mark) -> Self {
        match (own.index >= wanted.index, own.have.covers(&wanted.have)) {
            (false, _) => Self::Behind,
            (true, false) => Self::Entries,
            (true, true) => Self::Everything,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum RepairMessage {
    Inspect(Case, Key, Mark),
    /// Without a case, it is sent because a comparison showed a difference.
    Testimony(Option<Case>, Key, Testimony),
    NamesWanted(Case, NamesWanted),
    Names(Case, Names),
    /// With the most bytes that the answer should have.
    OutcomesWanted(Case, Vec<Positions>, usize),
    Outcomes(Case, Supplied),
    Compare(Page),
    OutcomesDiffer(Vec<Positions>),
    Losses(LossRecord, LossDetails),
    LogWanted(Case),
    Log(Case, LogCopy),
    LoggedOutcomesWanted(Case, Ids),
    LoggedOutcomes(Case, Vec<(Key, Outcome)>),
    /// From format 5 on, it answers a fetch that a lost outcome holds up.
    Unsendable(Key, Unsendable),
    /// From format 6 on. It asks for the object's outcomes after this position.
    OutlivingWanted(Case, Key, u64),
    Outliving(Case, Key, u64, Outliving),
}

impl RepairMessage {
    pub fn is_for_comparing(&self) -> bool {
        matches!(self, Self::Compare(_) | Self::Testimony(None, ..) | Self::OutcomesDiffer(_))
    }
}

/// What a repair asks of the store.
pub enum RepairWork {
    Scrub {
        from: ScrubCursor,
        max_bytes: u64,
        then_compares: bool,
        began: Duration,
    },
    Names(names::Scan),
    /// Replaces the holes of each id.
    Narrow {
        case: Case,
        changes: Vec<(u64, Vec<Hole>)>,
        began: Duration,
    },
    FindMissing(outcomes::FindMissing),
    Supply(outcomes::Supply),
    FindLogged(FindLogged),
    FindOutliving(FindOutliving),
    Sweep(sweep::Scan),
    StoreOutcomes(outcomes::Restore),
    Summarize(compare::Summarize),
    Compare(NodeId, Page),
}

pub enum RepairResult {
    Scrubbed {
        scrubbed: Scrubbed,
        then_compares: bool,
        began: Duration,
    },
    Names(NodeId, Case, Names),
    Narrowed {
        case: Case,
        holes: Vec<Hole>,
        began: Duration,
    },
    /// Also the lists whose old ids a hole may have held.
    Missing(Case, Vec<Positions>, Vec<Key>),
    Supplied(NodeId, Case, Supplied),
    OutcomesStored(Case, u64),
    LoggedOutcomes(NodeId, Case, Vec<(Key, Outcome)>),
    Outliving(NodeId, Case, Key, u64, Outliving),
    Swept(u64, Vec<Key>),
    Summarized(Page),
    Compared(NodeId, Differences),
}

impl RepairWork {
    pub fn writes(&self) -> bool {
        matches!(self, Self::Narrow { .. } | Self::FindMissing(_) | Self::StoreOutcomes(_))
    }

    /// Adds the holes that it meets to `holes`.
    pub fn run<S: Store>(
        self,
        store: &S,
        shard: ShardId,
        holes: &mut Vec<Hole>,
    ) -> Result<RepairResult, S::Error> {
        let remains = &mut Remains::new(store, shard, holes);
        Ok(match self {
            Self::Scrub { from, max_bytes, then_compares, began } => RepairResult::Scrubbed {
                scrubbed: store.scrub_slice(shard.0, from, max_bytes)?,
                then_compares,
                began,
            },
            Self::Names(scan) => scan.run(remains)?,
            Self::Narrow { case, changes, began } => {
                let mut left = Vec::new();
                for (id, rest) in changes {
                    left = store.narrow(shard.0, id, rest)?;
                }
                RepairResult::Narrowed { case, holes: left, began }
            }
            Self::FindMissing(search) => search.run(remains)?,
            Self::Supply(supply) => supply.run(remains)?,
            Self::FindLogged(search) => search.run(store, shard)?,
            Self::FindOutliving(search) => search.run(store, shard)?,
            Self::Sweep(scan) => scan.run(remains)?,
            Self::StoreOutcomes(restore) => restore.run(remains)?,
            Self::Summarize(summarize) => RepairResult::Summarized(summarize.run(remains)?),
            Self::Compare(from, page) => RepairResult::Compared(from, page.compare(remains)?),
        })
    }
}

/// Paces one question, so that a slow answer is not buried under repeats and a lost one is not awaited for ever.
#[derive(Default)]
struct Retry {
    next: Duration,
    times: u32,
}

impl Retry {
    fn is_due(&self, cx: &Context) -> bool {
        cx.now() >= self.next
    }

    /// Whether the peer has left enough questions unanswered for another to be worth a try.
    fn is_in_vain(&self) -> bool {
        self.times >= 2
    }

    fn note_progress(&mut self, now: Duration) {
        (self.next, self.times) = (self.next.min(now + ASK_AGAIN), 0);
    }

    /// A peer keeps silent while it pools entries. An operator who has accepted a loss must not wait long after that.
    fn hurry_if(&mut self, is_accepted: bool) {
        if is_accepted {
            self.times = self.times.min(1);
        }
    }

    fn note_asked(&mut self, cx: &Context, round_trip: Duration) {
        // A round trip that was measured during a fault may be seconds long, and must not be doubled again and again.
        self.next = cx.now() + ASK_AGAIN * (1 << self.times) + round_trip * (1 << self.times.min(1));
        self.times = MAX_DOUBLINGS.min(self.times + 1);
    }
}

/// The first of `seats` that comes after `last`, going round.
fn next_seat(seats: Seats, last: Option<Seat>) -> Option<Seat> {
    seats.iter().find(|seat| Some(*seat) > last).or_else(|| seats.iter().next())
}

/// What a checkpoint keeps of the damage. The holes themselves are the store's to keep.
#[derive(Default, Serialize, Deserialize)]
pub struct StoredDamage {
    /// Each provisional object, with the edits of its older row and the changes that it has yet to merge.
    objects: Vec<(Key, Seen, Vec<Bytes>)>,
    orphaned_holes: Vec<u64>,
    untaken_entries: Vec<Entry>,
}

impl StoredDamage {
    pub fn has_provisional_objects(&self) -> bool {
        !self.objects.is_empty()
    }
}

/// All that one replica knows to be wrong with its copy of the shard.
#[derive(Default)]
pub struct Damage {
    /// Since when this replica has known of damage without a break.
    since: Option<Duration>,
    /// The last lineage that it began for each object, and when. It outlasts the damage, for peers whose repairs end later.
    lineages_begun: BTreeMap<Key, lineage::Begun>,
    /// By id. A hole that is partly repaired may be in several parts.
    holes: BTreeMap<u64, Vec<Hole>>,
    /// When a hole was last found, narrowed or closed.
    holes_changed: Option<Duration>,
    /// Holes whose objects no peer has ever heard of. Nothing can be got back, and nothing is hidden from the peers.
    orphaned_holes: Vec<u64>,
    objects: BTreeMap<Key, Provisional>,
    /// Dots that were merged ahead of their streams when the damage was found.
    strays: Seen,
    /// The edits that the log had for lost rows. A checkpoint counts them without storing them, so no row has lost them.
    logged_edits: BTreeSet<Dot>,
    /// The shard's `have` in an older base, beneath a lost one. It covers what the rows of that time had retired.
    former_have: Seen,
    /// With all that the lost rows can have held. None until the replica knows that.
    case: Option<(Case, Mark)>,
    /// Objects within holes that are being read in.
    unexamined: usize,
    name_search: Option<NameSearch>,
    outcome_search: OutcomeSearch,
    logged_turns: LoggedTurns,
    census: census::Census,
    /// The generation of a checkpoint that replaces the lost base.
    base_rewritten_by: Option<u64>,
    is_narrowing: bool,
    is_accepted: bool,
    stored_acceptance: StoredAcceptance,
    /// When an operator's word made it so, or the shard last awaited an election after that.
    accepted_at: Duration,
    comparison: Comparison,
    /// The index at which this replica was last behind a peer's repair, and since when it has been so with no entry owed to it.
    lag: Option<(u64, Duration)>,
}

/// How a shard's repairs stand.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct DamageStatus {
    /// Stretches of the store that are lost and not yet repaired.
    pub holes: usize,
    /// Objects that are known to be affected.
    pub objects: usize,
    pub first_keys: Vec<Key>,
    /// Every peer has been asked, and some of it has no copy left.
    pub is_lost: bool,
    /// Acknowledged edits are lost, or may be, and no operator has accepted that. Their objects serve without them.
    pub lacks_edits: bool,
}

impl Damage {
    #[inline]
    pub fn is_provisional(&self, key: &Key) -> bool {
        !self.objects.is_empty() && self.objects.contains_key(key)
    }

    /// Every visit to an object asks whether it is provisional.
    pub fn prefetch(&self) {
        trellis_lattice::prefetch(&self.objects);
        trellis_lattice::prefetch(&self.holes);
        trellis_lattice::prefetch(&self.lineages_begun);
        self.outcome_search.prefetch();
    }

    /// Whether there is anything to repair.
    pub fn exists(&self) -> bool {
        !self.holes.is_empty() || !self.objects.is_empty() || self.outcome_search.wants_any()
    }

    /// Whether some object may lack what this replica's progress says that all of them have.
    pub fn withholds_progress(&self, shard: ShardId) -> bool {
        let hides_objects =
            |hole: &Hole| hole.table == Table::Objects && !self.orphaned_holes.contains(&hole.id);
        let is_orphan = |key: &Key| {
            let key = object_key(shard, key.as_bytes());
            self.holes_of(Table::Objects).any(|hole| hole.matches(&key))
        };
        self.holes.values().flatten().any(hides_objects) || !self.objects.keys().all(is_orphan)
    }

    fn status(&self) -> DamageStatus {
        let is_lost = !self.orphaned_holes.is_empty()
            || self.objects.values().any(Provisional::is_lost)
            || self.name_search.as_ref().is_some_and(NameSearch::is_lost)
            || self.outcome_search.is_lost();
        DamageStatus {
            holes: self.holes.len(),
            objects: self.objects.len(),
            first_keys: self.objects.keys().take(MAX_KEYS_SHOWN).cloned().collect(),
            is_lost,
            lacks_edits: false,
        }
    }

    /// The committed entries that wait for lost rows. They count as applied, so the Raft log does not keep them.
    fn untaken_entries(&self) -> Vec<Entry> {
        self.objects.values().flat_map(Provisional::untaken_entries).cloned().collect()
    }

    pub fn to_stored(&self) -> StoredDamage {
        let lost = self.objects.iter().filter(|(_, it)| !it.is_intact());
        StoredDamage {
            objects: lost
                .map(|(key, it)| (key.clone(), it.older_row().clone(), it.changes().to_vec()))
                .collect(),
            orphaned_holes: self.orphaned_holes.clone(),
            untaken_entries: self.untaken_entries(),
        }
    }

    pub fn spare_rows(&self) -> impl Iterator<Item = (&Key, &SpareRow)> {
        self.objects.iter().filter_map(|(key, it)| Some((key, it.spare.as_deref()?)))
    }

    pub fn restore(
        &mut self,
        stored: StoredDamage,
        spare_rows: Vec<(Key, SpareRow)>,
    ) -> Result<(), Malformed> {
        let mut changes = stored.objects.iter().flat_map(|(.., changes)| changes);
        changes.try_for_each(|encoded| {
            crate::wire::decode::<Change>(encoded).map(|it| _ = self.logged_edits.insert(it.dot))
        })?;
        self.objects.extend(
            stored.objects.into_iter().map(|(key, row, changes)| (key, Provisional::with(row, changes))),
        );
        for entry in stored.untaken_entries {
            if let Some(object) = self.objects.get_mut(&entry.key) {
                object.keep_earlier_entry(entry);
            }
        }
        for (key, spare) in spare_rows {
            self.objects.entry(key).or_default().spare = Some(Box::new(spare));
        }
        self.orphaned_holes = stored.orphaned_holes;
        Ok(())
    }

    pub fn former_have(&self) -> &Seen {
        &self.former_have
    }

    pub fn note_former_have(&mut self, have: &Seen) {
        self.former_have.join(have);
    }

    pub fn is_accepted(&self) -> bool {
        self.is_accepted
    }

    fn holes_of(&self, table: Table) -> impl Iterator<Item = &Hole> {
        self.holes.values().flatten().filter(move |hole| hole.table == table)
    }

    fn is_current(&self, case: Case) -> bool {
        self.case.as_ref().is_some_and(|(current, _)| *current == case)
    }
}

impl Replica {
    /// The word that accepts damage may also end the shard's wait for its logs. Peers then apply turns that they could
    /// not show before, and to give those up would let their items be won again. So nothing is given up meanwhile.
    fn awaits_peers_logs(&self, cx: &Context) -> bool {
        let Some((_, mark)) = self.damage.case.as_ref().filter(|_| self.damage.is_accepted) else {
            return false;
        };
        // An empty disk has no log to commit.
        let is_behind = |seat| {
            let source = self.sources.get(self.tenancy.node(seat));
            source.is_none_or(|it| !it.progress.refilling && it.progress.copied < mark.index)
        };
        cx.since(self.damage.accepted_at) < TIME_TO_RESUME
            && !self.has_had_time_to_commit(cx)
            && self.tenancy.others().iter().any(is_behind)
    }

    /// An election needs no lost row, so however long it takes, that is no reason to give one up.
    fn prolong_wait_for_logs(&mut self, cx: &Context) {
        let filled = || self.filled_peers(cx, |_| true) + usize::from(!self.is_refilling());
        if self.damage.is_accepted && !self.can_order(cx) && filled() >= self.majority() {
            self.damage.accepted_at = cx.now();
        }
    }

    /// Whether too few seats count for an election, as while they wait for `vouch`. A restarted peer applies none of its log
    /// until then. So it shows no loss that this one is behind, and a report would send the operator to `accept-loss` for nothing.
    ///
    /// That is not so where only `accept-loss` can end the wait, since the report is what asks for it.
    fn may_peers_yet_apply_their_logs(&self, cx: &Context) -> bool {
        // A node that has left its seat knows only by their progress who counts.
        let counting = self.standing.rejoined.len().max(self.filled_peers(cx, |it| it.rejoined));
        counting < self.majority()
            && self.filled_peers(cx, |it| it.forgot_through == 0) > 0
            && !(self.damage.is_accepted || self.awaits_acceptance(cx) || self.knows_of_fragments())
    }

    /// How many such peers are in reach, without those that must first copy the shard.
    fn filled_peers(&self, cx: &Context, is_such: impl Fn(&Progress) -> bool) -> usize {
        let peers =
            self.peers_in_reach(cx).iter().filter_map(|seat| self.sources.get(self.tenancy.node(seat)));
        peers.filter(|it| !it.progress.refilling && is_such(&it.progress)).count()
    }

    /// The base has it too, but a store that has rotted once may well lose that again.
    pub fn log_former_have_again(&mut self, cx: &mut Context) {
        if self.damage.exists() && !self.damage.former_have.is_empty() && cx.can_write() {
            self.write(cx, &Record::FormerHave(self.damage.former_have.clone()));
        }
    }

    /// Stops relying on anything that was begun while the replica took itself for whole.
    pub fn note_new_damage(&mut self, cx: &mut Context) {
        (self.damage.case, self.damage.is_accepted) = (None, false);
        self.setbacks += 1;
        for (_, seen) in self.strays.to_vec() {
            self.damage.strays.join(&seen);
        }
        self.draw_new_origin(cx);
        self.forget_transfers(cx);
        self.sources.speak_soon();
    }

    /// Whether a replica that has lost its base, or never had one, has learnt as much of the shard as it can for now.
    fn knows_shard(&self) -> bool {
        // Without a log it knows nothing of what was decided, and any empty disk would pass for having it all.
        let has_log = self.standing.disk.founded && self.copied() > 0;
        self.tenancy.seat.is_none()
            || !self.is_refilling()
            || self.has_caught_up_with_a_peer()
            || has_log && self.has_caught_up_with_all_but_the_damaged()
            // Every peer is then heard, whatever the mark.
            || self.damage.is_accepted
    }

    /// How far this replica can speak for a peer's mark. An empty disk has all of a mark that was lost too.
    fn coverage(&self, own: &Mark, wanted: &Mark) -> Coverage {
        let most = match (self.is_refilling(), self.standing.disk.founded && wanted.index > 0) {
            (true, false) => Coverage::Behind,
            (true, true) => Coverage::Entries,
            (false, _) => Coverage::Everything,
        };
        Coverage::of(own, wanted).min(most)
    }

    /// Whether a collection may be all that keeps it short of the mark. Every replica collects at about the same time, and
    /// if all said that they are behind, the asker would take its object for lost.
    fn collects_within(&self, cx: &Context, wanted: &Mark) -> bool {
        cx.copied_bytes > 0 && (self.copied() + 1..=self.group.dispatched).contains(&wanted.index)
    }

    /// If so, it keeps silent rather than say that it is behind.
    fn may_yet_cover(&mut self, cx: &Context, own: &Mark, wanted: &Mark) -> bool {
        self.coverage(own, wanted) == Coverage::Behind
            && (self.merely_lags(cx, wanted)
                || self.may_yet_regain_entries(cx)
                || self.collects_within(cx, wanted))
    }

    /// Whether Raft may be about to bring it the entries that a damaged peer asks for, as just after a cut. That peer
    /// would report as lost, or even give up, what this replica's whole rows are about to have.
    fn merely_lags(&mut self, cx: &Context, wanted: &Mark) -> bool {
        let (copied, is_owed) = (self.copied(), self.is_owed_entries(cx, wanted));
        if self.group.awaits_opening() && self.undecided.first_index().is_some_and(|it| it <= copied + 1) {
            return false;
        }
        let lag = &mut self.damage.lag;
        lag.take_if(|(index, _)| *index != copied || is_owed);
        let (_, since) = *lag.get_or_insert((copied, cx.now()));
        cx.since(since) < TIME_TO_FOLLOW
            && self.tenancy.seat.is_some()
            && !self.is_refilling()
            && self.group.awaited_snapshot().is_none()
    }

    /// Whether Raft will bring it further, or offer it a snapshot, though no loss is ever given up. To keep silent for
    /// as long as this holds cannot make a true loss wait for ever.
    fn is_owed_entries(&self, cx: &Context, wanted: &Mark) -> bool {
        // An entry that Raft has delivered may wait for a lost turn, and so for this very answer.
        let decided = self
            .undecided
            .first_index()
            .filter(|_| !self.group.awaits_opening())
            .map_or(self.group.dispatched, |index| index - 1);
        let (delivered, log) = (self.copied().max(decided), self.group.log());
        // A full disk takes no entries. If it is damaged too, peers would await its answer until somebody made room.
        if delivered >= wanted.index || cx.disk_full && self.damage.exists() {
            return false;
        }
        let has_uncommitted = log.end().index > delivered;
        let has_majority_at = |index| {
            let peers = self.filled_peers(cx, |it| it.rejoined && it.copied >= index);
            peers + usize::from(self.is_rejoined()) >= self.majority()
        };
        // A peer that is behind this log may need a snapshot, which no damaged store can give.
        let can_commit = has_majority_at(log.start.index);
        match self.group.leader().filter(|_| self.can_order(cx)) {
            Some(leader) => {
                let source = self.sources.get(self.tenancy.node(leader));
                // After an accepted loss, a leader's objects may be far ahead of a log that has begun again.
                let has_more = |it: &Progress| it.copied > delivered && it.copying_to != Some(it.copied);
                can_commit && (has_uncommitted || source.is_some_and(|it| has_more(&it.progress)))
            }
            // Logs with holes may elect nobody before the operator's word, and the report of a loss is what asks for that.
            None if self.knows_of_fragments() && !self.fragments.is_accepted() => false,
            None if !self.is_rejoined() => !self.damage.exists() && has_majority_at(wanted.index),
            None => has_majority_at(wanted.index) || can_commit && has_uncommitted && self.may_lead(),
        }
    }

    pub fn damage_status(&self) -> DamageStatus {
        let status = self.damage.status();
        let is_lost = status.is_lost || self.losses.awaits_acceptance();
        DamageStatus { is_lost, lacks_edits: self.losses.lacks_edits(), ..status }
    }

    /// A mark that is taken later than the loss covers more, so it is safe to wait for one that is complete.
    fn open_case(&mut self, cx: &mut Context) {
        self.damage.since.get_or_insert(cx.now());
        // Peers that are refilling speak for no mark without entries.
        let has_more = self.copied() > 0 && !self.damage.is_accepted;
        self.damage.case.take_if(|(_, mark)| mark.index == 0 && has_more);
        if self.damage.case.is_none() && self.checkpoints.replaying == 0 && self.knows_shard() {
            let mut mark = self.mark();
            // While one object's entry waits for a job, others take later ones. A peer that lacks those would pass for
            // having all that was lost, and their turns would be given again.
            mark.index = mark.index.max(self.group.dispatched);
            mark.have.join(&self.damage.strays);
            self.damage.case = Some((Case(cx.rng.random()), mark));
            self.damage.objects.values_mut().for_each(Provisional::forget_answers);
            self.damage.name_search = None;
            self.damage.outcome_search.restart();
            (self.damage.logged_turns, self.damage.census) = Default::default();
            self.damage.is_narrowing = false;
        }
    }

    pub fn send_repair(&self, cx: &mut Context, to: NodeId, lane: Lane, message: RepairMessage) {
        self.send(cx, to, lane, &Message::Repair(Box::new(message)));
    }

    fn run_repair(&self, cx: &mut Context, work: RepairWork) {
        cx.outbox.run(Job { shard: self.id, work: Work::Repair(Box::new(work)) });
    }

    fn narrow(&mut self, cx: &mut Context, case: Case, changes: Vec<(u64, Vec<Hole>)>) {
        self.damage.is_narrowing = true;
        self.run_repair(cx, RepairWork::Narrow { case, changes, began: cx.now() });
    }
}

impl<O: Object> Shard<O> {
    /// Takes note of holes that a read has met. It must come before anything is done with what was read.
    pub fn note_holes(&mut self, cx: &mut Context, holes: Vec<Hole>) {
        let mut new = BTreeMap::<u64, Vec<Hole>>::new();
        for hole in holes.into_iter().filter(|hole| !self.replica.damage.holes.contains_key(&hole.id)) {
            let parts = new.entry(hole.id).or_default();
            if !parts.contains(&hole) {
                parts.push(hole);
            }
        }
        if new.is_empty() || self.replica.tenancy.is_gone() {
            return;
        }
        cx.counters.holes_found += new.len() as u64;
        let checkpoints = &mut self.replica.checkpoints;
        checkpoints.was_base_lost |=
            checkpoints.stored == 0 && new.values().flatten().any(|hole| hole.table == Table::Bases);
        // The copy in memory may be the only one left.
        let is_hit = |key: &&Key| {
            let key = object_key(self.replica.id, key.as_bytes());
            new.values().flatten().any(|hole| hole.table == Table::Objects && hole.matches(&key))
        };
        let cached = self.cache.slots.values().map(|slot| &slot.key);
        // One that is on its way in may have been read just before the damage.
        let in_memory: Vec<Key> = cached.chain(self.cache.loading()).filter(is_hit).cloned().collect();
        self.examine(cx, in_memory);
        self.replica.damage.holes.append(&mut new);
        self.replica.damage.holes_changed = Some(cx.now());
        self.replica.damage.base_rewritten_by = None;
        self.replica.note_new_damage(cx);
    }

    fn examine(&mut self, cx: &mut Context, keys: Vec<Key>) {
        for key in keys {
            self.replica.damage.unexamined += 1;
            self.run(cx, &key, Task::Examine);
        }
    }

    /// Takes the store's word for all the holes that the shard has, from a job that `began` then.
    ///
    /// Jobs overtake each other. A list from before a hole was found would close that hole unrepaired, and one from
    /// before a hole was closed would open it again. Such a list is dropped; the next scrub or repair brings another.
    fn set_holes(&mut self, cx: &mut Context, holes: Vec<Hole>, began: Duration) {
        let damage = &mut self.replica.damage;
        if damage.holes_changed >= Some(began) {
            return;
        }
        damage.holes.retain(|id, parts| {
            let left: Vec<Hole> = holes.iter().filter(|hole| hole.id == *id).cloned().collect();
            if *parts != left {
                (*parts, damage.holes_changed) = (left, Some(cx.now()));
            }
            cx.counters.holes_repaired += u64::from(parts.is_empty());
            !parts.is_empty()
        });
        damage.orphaned_holes.retain(|id| damage.holes.contains_key(id));
        self.note_holes(cx, holes);
    }

    pub fn tick_repair(&mut self, cx: &mut Context) {
        self.replica.tick_acceptance(cx);
        self.replica.tick_clock_history(cx);
        self.tick_recount(cx);
        // Until then a crash would lose the copies in memory, and the edits in the log that build on them.
        if self.replica.checkpoints.stored < self.replica.checkpoints.repaired_by {
            self.checkpoint(cx);
        }
        if !self.replica.damage.exists() {
            let Damage { comparison, holes_changed, lag, lineages_begun, stored_acceptance, .. } =
                std::mem::take(&mut self.replica.damage);
            self.replica.damage = Damage {
                comparison,
                holes_changed,
                lag,
                lineages_begun,
                stored_acceptance,
                ..Damage::default()
            };
            return;
        }
        // The peers can name the objects of such a hole after all, so the search for names goes on.
        let Replica { damage: Damage { holes, orphaned_holes, .. }, losses, .. } = &mut self.replica;
        orphaned_holes.retain(|id| {
            holes.get(id).is_none_or(|parts| !parts.iter().all(|it| losses.have_all_turned_up(it)))
        });
        self.replica.open_case(cx);
        self.replica.prolong_wait_for_logs(cx);
        self.replica.tick_provisional_objects(cx);
        self.tick_census(cx);
        let Some((case, mark)) = self.replica.damage.case.clone() else { return };
        if cx.can_write() && !self.replica.damage.is_narrowing && !self.replica.awaits_peers_logs(cx) {
            self.replica.gather_logged_turns(cx, case);
            self.tick_name_search(cx, case, &mark);
            self.tick_outcome_search(cx, case);
            self.replace_lost_base(cx, case);
        }
    }

    /// Memory has all that the base said, or else the shard began anew at the start. So any checkpoint will do.
    fn replace_lost_base(&mut self, cx: &mut Context, case: Case) {
        let lost: Vec<_> =
            self.replica.damage.holes_of(Table::Bases).map(|hole| (hole.id, Vec::new())).collect();
        if lost.is_empty() {
            return;
        }
        let generation = match self.replica.damage.base_rewritten_by {
            Some(generation) => generation,
            None => self.replica.want_checkpoint(cx),
        };
        self.replica.damage.base_rewritten_by = Some(generation);
        if self.store_through(cx, generation) {
            self.replica.narrow(cx, case, lost);
        }
    }

    fn on_losses(&mut self, cx: &mut Context, record: LossRecord, details: LossDetails) {
        self.replica.sources.loss_record = crate::replication::progress::PeersLosses::Received;
        let losses = &mut self.replica.losses;
        let (before, epoch) = (losses.digest(), losses.epoch());
        let mut news = losses.merge(record, details);
        if losses.digest() == before {
            return;
        }
        // An orphan that has turned up here has only just done so, or this replica would have given its name.
        news.extend(
            self.cache.slots.values().map(|slot| &slot.key).filter(|key| losses.is_orphan(key)).cloned(),
        );
        self.replica.tasks.extend(news.into_iter().map(|key| (key, Task::NewsOfLosses)));
        if self.replica.losses.epoch() > epoch {
            self.replica.write_present(cx);
        }
        let generation = self.replica.want_checkpoint(cx);
        if self.replica.losses.is_unaccepted() {
            // The node that told of it may be waiting to leave.
            self.replica.checkpoints.repaired_by = generation;
        }
    }

    /// How far one object has come. The shard's own index stands still while any entry waits for a job, and a repair
    /// of another object need not wait for that.
    fn mark_of(&self, key: &Key) -> Mark {
        let (mut mark, group) = (self.replica.mark(), &self.replica.group);
        if mark.index < group.dispatched {
            let others = self.cache.lists.busy.iter().filter(|other| *other != key);
            let others = others.filter_map(|other| self.cache.get(other)?.busy.as_ref());
            let theirs: BTreeSet<u64> = others
                .flat_map(|busy| busy.early.indexes())
                .chain(self.replica.undecided.beside(key))
                .collect();
            let first_lacked = group.unapplied.difference(&theirs).next();
            mark.index = mark.index.max(first_lacked.map_or(group.dispatched, |index| index - 1));
        }
        mark
    }

    pub fn on_repair(&mut self, cx: &mut Context, from: NodeId, message: RepairMessage) {
        if message.is_for_comparing() {
            cx.counters.comparison_bytes += crate::wire::size(&message) as u64;
        }
        match message {
            RepairMessage::Losses(record, details) => self.on_losses(cx, record, details),
            // Until the log is replayed, objects lack some of what the replica's progress says that they have.
            _ if self.replica.checkpoints.replaying > 0 => {}
            // Answers are always taken, since what waits for them may be what fills the cache.
            RepairMessage::Inspect(_, key, _) if !cx.can_load() && self.cache.get(&key).is_none() => {}
            RepairMessage::Compare(_) if !cx.can_load() => {}
            RepairMessage::OutcomesWanted(..) if self.replica.may_yet_regain_entries(cx) => {}
            RepairMessage::Inspect(case, key, mark) => {
                let own = self.mark_of(&key);
                if self.replica.may_yet_cover(cx, &own, &mark) {
                    return;
                }
                let lacked = mark.have.iter().filter(|dot| !own.have.has(*dot));
                let short = lacked.map(|dot| Dot { number: own.have.get(dot.origin), ..dot }).collect();
                let coverage = self.replica.coverage(&own, &mark);
                self.run(cx, &key, Task::Testify(from, Some(case), coverage, short));
            }
            RepairMessage::Testimony(case, key, testimony) => {
                self.run(cx, &key, Task::Testimony(from, case, Box::new(testimony)));
            }
            RepairMessage::NamesWanted(case, wanted) => {
                let own = self.replica.mark();
                if !self.replica.may_yet_cover(cx, &own, &wanted.mark) {
                    self.list_names(cx, from, case, wanted);
                }
            }
            RepairMessage::Names(case, names) => self.on_names(cx, from, case, names),
            RepairMessage::OutcomesWanted(case, wanted, max_bytes) => {
                self.supply_outcomes(cx, from, case, wanted, max_bytes)
            }
            RepairMessage::Outcomes(case, supplied) => self.replica.on_outcomes(cx, from, case, supplied),
            RepairMessage::LogWanted(case) => self.replica.send_repair(
                cx,
                from,
                Lane::Bulk,
                RepairMessage::Log(case, self.replica.copy_log(cx)),
            ),
            RepairMessage::Log(case, copy) => self.replica.on_log_copy(from, case, copy),
            RepairMessage::LoggedOutcomesWanted(case, ids) => {
                self.replica.run_repair(cx, RepairWork::FindLogged(FindLogged { to: from, case, ids }))
            }
            RepairMessage::LoggedOutcomes(case, found) => self.replica.on_logged_outcomes(from, case, found),
            RepairMessage::OutlivingWanted(case, key, after) => {
                self.find_outliving(cx, from, case, key, after)
            }
            RepairMessage::Outliving(case, key, after, found) => {
                self.on_outliving(cx, from, (case, key, after), found)
            }
            RepairMessage::Unsendable(key, row) => {
                _ = self.visit_even_if_thin(cx, &key, |visit| visit.on_unsendable(from, row))
            }
            RepairMessage::Compare(page) => self.replica.on_compare(cx, from, page),
            RepairMessage::OutcomesDiffer(positions) => self.replica.damage.outcome_search.doubt(positions),
        }
    }

    pub fn repair_finished(&mut self, cx: &mut Context, result: RepairResult) {
        if !self.replica.is_open() {
            return;
        }
        match result {
            RepairResult::Scrubbed { scrubbed: Scrubbed { next: None, mut holes, .. }, began, .. } => {
                // A scrub goes by checksums, and so does not see these.
                let known = self.replica.damage.holes.values().flatten();
                holes.extend(known.filter(|hole| is_unreadable_row(hole.id)).cloned());
                self.set_holes(cx, holes, began);
                self.replica.begin_comparison(cx);
            }
            RepairResult::Scrubbed { then_compares: true, .. } => self.replica.begin_comparison(cx),
            RepairResult::Scrubbed { .. } => {}
            RepairResult::Names(to, case, names) if to == cx.settings.node => {
                self.on_names(cx, to, case, names)
            }
            RepairResult::Names(to, case, names) => self.replica.send_names(cx, to, case, names),
            RepairResult::Narrowed { case, holes, began } => {
                self.replica.damage.is_narrowing &= !self.replica.damage.is_current(case);
                self.set_holes(cx, holes, began);
            }
            RepairResult::Swept(scan, keys) => {
                let sweeps =
                    [&mut self.replica.standing.recount.sweep, &mut self.replica.damage.census.sweep];
                sweeps.into_iter().flatten().for_each(|sweep| sweep.on_scanned(scan, &keys));
            }
            RepairResult::Missing(case, missing, lists) => {
                self.examine(cx, lists);
                self.replica.on_missing(case, missing)
            }
            RepairResult::Supplied(to, case, supplied) => {
                self.replica.send_repair(cx, to, Lane::Bulk, RepairMessage::Outcomes(case, supplied));
            }
            RepairResult::OutcomesStored(case, missing) => self.on_outcomes_stored(cx, case, missing),
            RepairResult::LoggedOutcomes(to, case, found) if to == cx.settings.node => {
                self.replica.on_logged_outcomes(to, case, found)
            }
            RepairResult::LoggedOutcomes(to, case, found) => {
                self.replica.send_repair(cx, to, Lane::Bulk, RepairMessage::LoggedOutcomes(case, found));
            }
            RepairResult::Outliving(to, case, key, after, found) if to == cx.settings.node => {
                self.on_outliving(cx, to, (case, key, after), found)
            }
            RepairResult::Outliving(to, case, key, after, found) => {
                self.replica.send_repair(
                    cx,
                    to,
                    Lane::Bulk,
                    RepairMessage::Outliving(case, key, after, found),
                );
            }
            RepairResult::Summarized(page) => self.replica.send_summaries(cx, page),
            RepairResult::Compared(to, differences) => self.replica.report_differences(cx, to, differences),
        }
    }
}

/// The lists that wait to be read may be waiting for the very repair that asks.
#[test]
fn outcomes_are_supplied_however_many_lists_wait_for_the_store() {
    use crate::rig::{ME, Rig, key};
    let mut rig = Rig::new(crate::Tenant::founder(ME));
    rig.cx.settings.limits.parked_tasks = 0;
    let wanted = RepairMessage::OutcomesWanted(Case(1), vec![(key(), 1..2)], 1000);
    rig.shard.on_repair(&mut rig.cx, NodeId(1), wanted);
    assert!(rig.output().jobs.iter().any(|job| matches!(job.work, Work::Repair(_))));
}

/// The leader's recovery may wait for its repair, and that for this replica's answer.
#[test]
fn a_leader_owes_no_entries_that_only_its_objects_have() {
    use crate::rig::{ME, Rig};
    for (copying_to, is_owed) in [(None, true), (Some(55), false)] {
        let mut rig = Rig::new(crate::Tenant::founder(ME));
        rig.replica().standing.rejoined = Seats::first(5);
        rig.replica().group.raft_mut().become_follower(1, crate::raft::group::raft_id(Seat(1)));
        rig.hear(NodeId(1), |it| (it.copied, it.copying_to) = (55, copying_to));
        rig.hear(NodeId(2), |_| ());
        let wanted = Mark { index: 55, ..Mark::default() };
        assert_eq!(rig.shard.replica.is_owed_entries(&rig.cx, &wanted), is_owed);
    }
}

/// A backup may have read rows that the repair has since replaced.
#[test]
fn damage_is_a_setback_even_once_it_is_repaired() {
    use crate::rig::{ME, Rig};
    let mut rig = Rig::new(crate::Tenant::founder(ME));
    let keys = object_key(ShardId(0), b"a")..object_key(ShardId(0), b"z");
    let hole = Hole { id: 1, table: Table::Objects, keys, fingerprints: None };
    rig.shard.note_holes(&mut rig.cx, vec![hole.clone()]);
    rig.shard.note_holes(&mut rig.cx, vec![hole]);
    assert_eq!(rig.replica().setbacks, 1, "a hole that is met again is nothing new");
    rig.wait(1);
    let now = rig.cx.now();
    rig.shard.set_holes(&mut rig.cx, Vec::new(), now);
    rig.shard.tick_repair(&mut rig.cx);
    assert_eq!((rig.replica().damage.exists(), rig.replica().setbacks), (false, 1));
    rig.visit().doubt(true);
    assert_eq!(rig.replica().setbacks, 2, "a peer's copy may replace the object");
}

/// Seed 171002965: a last tenant with rot called a list lost that four seats had.
#[test]
fn a_node_that_has_left_its_seat_reports_no_loss_either_until_enough_seats_count() {
    use crate::rig::{ME, NEIGHBOUR, Rig, passed};
    let mut rig = Rig::new(passed(ME, NEIGHBOUR, 7));
    for counting in [0, 2, 3] {
        (1..5).for_each(|node| rig.hear(NodeId(node), |it| it.rejoined = node <= counting));
        assert_eq!(rig.shard.replica.may_peers_yet_apply_their_logs(&rig.cx), counting < 3);
    }
}
