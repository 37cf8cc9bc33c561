//! Rejoining after a start, on the assumption that the disk has forgotten things.
//!
//! A replica that has forgotten a vote or an entry could help to decide the same turn again. So from its peers'
//! answers a new life first takes the highest term, in which it never votes, and a bar, below which it votes for no log.
//! Only then does it count. Of five seats, there are three ways:
//!
//! - **Three peers that count.** Whatever an earlier life helped to decide is known to two of the other four, and so to one
//!   of any three. A peer that has only restarted is not among them, since it may have forgotten too.
//! - **All four peers,** under the same lives. What a majority decided is then on some disk, unless a majority has forgotten.
//!   If even one disk of such a majority shows that it has, this way is closed: see [`Replica::doubts_restarted_disks`].
//! - **An operator's word** that this disk has forgotten nothing: see [`vouch`](super::vouch).
//!
//! So outcomes survive old or empty disks in any minority of the seats, whether or not they show a sign of it, and empty
//! disks cannot found a second shard behind a cut. Nor can they when all have been emptied: see
//! [`Replica::has_history_to_continue`].

use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_mesh::{Lane, Link, NodeId};

use super::earlier_tenants::{Inquest, SeatPast};
use super::old_disk::{LastRejoined, Provenance, is_from_another_leader};
use super::vouch::{LastTenantsWord, Word};
use crate::disk::record::Record;
use crate::host::context::Context;
use crate::membership::lives::{Branch, Life};
use crate::message::Message;
use crate::raft::raft_log::LogEnd;
use crate::recovery::uncounted::Recount;
use crate::replica::Replica;
use crate::replication::baseline::BaselineId;
use crate::replication::progress::Progress;
use crate::{MAX_COUNT, Seat, Seats};

const ASK_AGAIN: Duration = Duration::from_millis(150);
/// For so long a leader that can commit keeps its answer back, until that can lower a bar.
const MAX_ANSWER_DELAY: Duration = Duration::from_millis(500);

#[derive(Debug, Serialize, Deserialize)]
pub struct Rejoined {
    lives: Vec<Life>,
    /// It knows all that its seat has promised, whatever its disk is: see [`Replica::knows_its_promises`].
    counts: bool,
    /// It counts, or its disk has been a full member and has no hole. That disk may still be an old one.
    founded: bool,
    founder: bool,
    is_outrun: bool,
    /// See [`Replica::is_harmed`].
    is_harmed: bool,
    /// A hole in its log, or in its last tenant's, has taken entries that it had [from another seat](is_from_another_leader).
    /// Only builds of format 4 go by it.
    has_lost_a_leaders_entries: bool,
    pub last_rejoined: LastRejoined,
    term: u64,
    /// The log that it has, or that it knows to have lost.
    pub log: LogEnd,
    /// The last entry that it knows to be committed.
    pub committed: LogEnd,
    /// It leads in `term`, and has committed an entry of that term.
    leads: bool,
    /// The coordinators that may have committed more than this leader, on an earlier incarnation's acknowledgement.
    may_be_ahead: Seats,
    is_inheriting: bool,
    /// As far as its seat's log may ever have come.
    promised: LogEnd,
    /// The last of the entries that it has from behind holes.
    fragments_end: LogEnd,
    /// Its log has a hole, and it has yet to make up for that.
    has_forgotten: bool,
    is_open_ended: bool,
    is_as_restored: bool,
    /// See [`Replica::is_on_a_restores_disk`].
    is_on_a_restores_disk: bool,
    /// See [`Replica::awaits_restored_copy`].
    awaits_restored_copy: bool,
    /// See [`Replica::has_entries`].
    has_entries: bool,
    /// The Unix millisecond, if it has reason to believe its clocks.
    present: u64,
    vouches_for_present: bool,
    progress: Progress,
    /// What its progress leaves out.
    baseline: Option<BaselineId>,
}

impl Rejoined {
    /// Whether it is no use to ask again. A peer that awaits a log may yet lower its bar, and an heir may find that the
    /// log which it expected is gone.
    fn is_final(&self) -> bool {
        self.counts && !self.is_inheriting && self.promised <= self.log
    }

    fn is_empty(&self) -> bool {
        !self.founded && !self.has_entries
    }
}

/// What a disk has been in its node's present tenancy. Survives restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskState {
    /// It has been a full member of the shard's Raft group.
    pub founded: bool,
    /// It has had every object. Until then, one that it lacks may be anything but empty.
    pub filled: bool,
    /// It is known to have lost records, and has not yet made up for them. They had this entry as committed.
    pub forgot: Option<LogEnd>,
    /// Nothing after the last hole in its log tells how far Raft's log had come.
    pub is_open_ended: bool,
    /// The `since` of the tenancy in which it was founded. It outlasts that tenancy for as long as
    /// the disk has all that the seat promised.
    pub founded_in: Option<u64>,
    pub provenance: Provenance,
    pub last_rejoined: LastRejoined,
    /// That of its last life, unless that one rejoined.
    pub branch: Option<Branch>,
    /// See [`Replica::log_lost_through`]. Rejoining and accepting a loss overwrite the signs, so this is stored.
    pub log_lost_through: LogEnd,
    /// How far the seat had come, by a last tenant that had rejoined. That one may restart before the heir has its log.
    pub inherited_bar: Option<LogEnd>,
}

impl DiskState {
    /// It has never been a full member, or has a hole.
    fn is_blank(self) -> bool {
        !self.founded || self.forgot.is_some()
    }

    pub fn shows_harm(self) -> bool {
        self.forgot.is_some() || self.provenance == Provenance::Outrun
    }

    /// The tenancy whose promises are all on this disk, unless it is an old copy.
    pub fn intact_tenancy(self) -> Option<u64> {
        self.founded_in.filter(|_| self.forgot.is_none() && self.provenance != Provenance::Outrun)
    }

    /// The tenancy whose log is on this disk. None with a hole, which an heir would not know of.
    pub fn tenancy_of_log(self) -> Option<u64> {
        match self.provenance {
            Provenance::Left(since) => self.forgot.is_none().then_some(since),
            _ => self.intact_tenancy(),
        }
    }

    /// Its store is of some earlier moment, and nothing tells how much was decided after that.
    pub fn lacks_its_log(self) -> bool {
        !self.founded && self.forgot == Some(LogEnd::default())
    }
}

#[derive(Default)]
pub struct Standing {
    /// The seats known to have rejoined in their present lives, this one's included.
    pub rejoined: Seats,
    pub disk: DiskState,
    /// It has all that its peers had when it rejoined, so reads need not ask them.
    pub verified: bool,
    pub(super) recount: Recount,
    pub(super) stranded: super::stranded::Stranded,
    pub(super) best_copies: super::best_copies::BestCopies,
    pub(super) awaited_first_term_at: Option<Duration>,
    pub(super) outgrown: Option<super::outgrown_log::Outgrown>,
    pub announced: bool,
    /// See [`Replica::note_if_leaders_know_it`].
    pub is_known_to_leaders: bool,
    /// It has taken over all that its seat's last tenant had to give.
    pub(super) has_inherited: bool,
    /// The `since` of the tenancy in which it last rejoined, if it was [on its first disk](Replica::is_on_its_first_disk) then.
    /// Rejoining overwrites the evidence, so this is stored.
    pub first_disk_of: Option<u64>,
    /// See [`earlier_tenants`](super::earlier_tenants).
    pub past: SeatPast,
    pub(super) inquest: Inquest,
    /// See [`earlier_edits`](super::earlier_edits). It is stored too.
    pub may_lack_earlier_edits: bool,
    /// When a last tenant was last seen to have edits to hand over, while that was so.
    pub(super) awaited_handover_at: Option<Duration>,
    /// The peers whose present lives have said that they lack none.
    pub with_earlier_edits: Seats,
    /// The term and the bar of a last tenant that had not rejoined, but whose disk an operator may vouch for.
    pub(super) unconfirmed_promises: Option<(u64, LogEnd)>,
    /// An operator has agreed to go on without what a majority's empty disks once had.
    pub(super) is_loss_accepted: bool,
    /// As at its start, or as its last tenant had, until its bar is met. The vote of a later term would no longer show it.
    pub(super) has_lost_a_leaders_entries: bool,
    pub(super) word: Option<Word>,
    pub(super) last_tenants_word: LastTenantsWord,
    /// It has rejoined on a word, and too few peers have heard of it: see [`Replica::may_promise`].
    pub(super) is_little_known: bool,
    /// Where its log ended when it last learnt of an incarnation, and when that was. A coordinator that had not learnt of it
    /// may have committed so far on the earlier one's acknowledgement, and answered its client.
    pub acked_before: (LogEnd, Duration),
    next_ask: Duration,
    pub(super) answers: Vec<(Seat, Rejoined)>,
    /// Until its own log has come this far, it may have acknowledged entries that it lacks.
    bar: Option<LogEnd>,
    /// The bar that its log has reached, if its disk was blank then.
    met_bar: LogEnd,
    /// The last commit that a peer with a damaged log knew of, when this life first asked.
    lost_commit: LogEnd,
    /// What each peer had, and this replica is yet to.
    targets: Vec<(Seat, Progress)>,
}

impl Standing {
    pub fn prefetch_for_raft(&self) {
        trellis_lattice::prefetch(&self.rejoined);
        trellis_lattice::prefetch(&self.is_little_known);
        trellis_lattice::prefetch(&self.stranded);
    }

    pub fn anew(&mut self) {
        let Self { disk, first_disk_of, may_lack_earlier_edits, .. } = *self;
        let past = std::mem::take(&mut self.past);
        *self = Self { disk, first_disk_of, may_lack_earlier_edits, past, ..Self::default() };
    }

    pub fn bar(&self) -> Option<LogEnd> {
        self.bar
    }

    /// Whether a candidate with this log may have the vote.
    pub fn allows(&self, log: LogEnd) -> bool {
        self.bar.is_none_or(|bar| log >= bar)
    }

    pub fn forget(&mut self, seat: Seat) {
        self.rejoined = self.rejoined.without(seat);
        self.with_earlier_edits = self.with_earlier_edits.without(seat);
        self.answers.retain(|(from, _)| *from != seat);
        // An old disk that answered "nothing" may since have got an entry back from this seat, which has now forgotten it.
        // Together their answers would hide the entry, though a majority never lacked it at once.
        if self.answers.extract_if(.., |(_, answer)| !answer.is_final()).count() > 0 {
            self.next_ask = Duration::ZERO;
        }
        self.targets.retain(|(from, _)| *from != seat);
    }
}

impl Replica {
    pub fn is_rejoined(&self) -> bool {
        self.tenancy.seat.is_some_and(|seat| self.standing.rejoined.has(seat))
    }

    /// Whether its answer is one of the three that let a peer rejoin. A founder in its first life has promised nothing, so a
    /// shard is founded even if a node dies just after `init`. An old copy of its folder cannot pass for that: an earlier life
    /// that counted is known to three peers, and one of those is the asker or answers it too.
    fn knows_its_promises(&self, cx: &Context, me: Seat) -> bool {
        self.is_rejoined() || self.is_founder(cx) && self.lives.of(me).count == 1
    }

    pub fn is_settled(&self) -> bool {
        self.may_promise()
            && self.standing.bar.is_none()
            && self.standing.verified
            && self.standing.disk.forgot.is_none()
            && !self.is_refilling()
            && !self.checkpoints.is_salvaging()
    }

    /// Whether its Raft log has all that it may have had before this start.
    pub fn has_its_log_back(&self) -> bool {
        self.is_rejoined() && self.standing.bar.is_none() && self.fragments.is_empty()
    }

    /// A log that was pieced together is whole well before its entries are committed again, and reach the objects.
    pub(super) fn has_applied_its_bar(&self) -> bool {
        self.group.applied_end() >= self.standing.met_bar
    }

    /// If not, even a disk that looks sound may have shown more before this start, and no damaged peer can check it.
    pub(super) fn has_applied_what_peers_lost(&self) -> bool {
        self.group.applied_end() >= self.standing.lost_commit
    }

    pub fn is_refilling(&self) -> bool {
        !self.standing.disk.filled
    }

    /// Whether it has come as far as one filled peer had. Being filled takes all of them, and two replicas that are
    /// damaged can catch up from each other only once they are repaired.
    pub(super) fn has_caught_up_with_a_peer(&self) -> bool {
        let (have, copied) = (self.streams.have(), self.copied());
        let is_met = |target: &Progress| have.covers(&target.have) && copied >= target.copied;
        self.standing.targets.iter().any(|(_, target)| !target.refilling && is_met(target))
    }

    /// Whether only damaged peers can have more than it has. No catch-up from those is conclusive, and they may be
    /// waiting for this one in the same way.
    pub(super) fn has_caught_up_with_all_but_the_damaged(&self) -> bool {
        let (have, copied) = (self.streams.have(), self.copied());
        self.tenancy.others().iter().all(|seat| {
            let Some(source) = self.sources.get(self.tenancy.node(seat)) else { return false };
            let target = self.standing.targets.iter().find(|(of, _)| *of == seat);
            let target = target.map_or(&source.progress, |(_, target)| target);
            source.progress.damaged || have.covers(&target.have) && copied >= target.copied
        })
    }

    /// Whether replicas that are all refilling have the whole shard between them. They have not if it was lost, or if
    /// its only copy went away before they were filled, and would then show its lists as empty.
    pub fn can_do_without_a_filled_peer(&self, cx: &Context) -> bool {
        // A log that was pieced together may be all that is left of the objects, once it is applied.
        let has_applied_its_log = self.copied() >= self.group.log().end().index;
        self.standing.disk.founded && has_applied_its_log || self.is_founder(cx) || self.damage.exists()
    }

    /// A filled peer that has gone out of reach is not waited for, but only another filled one makes up for it.
    fn has_a_whole_copy(&self, cx: &Context) -> bool {
        let (have, copied) = (self.streams.have(), self.copied());
        // A damaged peer's progress may be lost too, and is then soon matched. A replica with holes of its own can go
        // on, since those hide whatever it lacks. A peer that has mended its holes may still lack its progress.
        let is_mute = |it: &Progress| it.damaged || it.copied == 0 && it.forgot_through > 0;
        let is_telling = |it: &Progress| !is_mute(it) || self.damage.exists();
        let is_matched =
            |it: &Progress| !it.refilling && is_telling(it) && have.covers(&it.have) && copied >= it.copied;
        let targets = || self.standing.targets.iter().map(|(_, target)| target);
        targets().chain(self.sources.known.iter().map(|source| &source.progress)).any(is_matched)
            || targets().all(|target| target.refilling)
                && self.sources.known.iter().all(|source| is_telling(&source.progress))
                && self.can_do_without_a_filled_peer(cx)
    }

    pub fn set_disk_state(&mut self, cx: &mut Context, state: DiskState) {
        if self.standing.disk.shows_harm() {
            self.drop_seat_past(cx);
        }
        if std::mem::replace(&mut self.standing.disk, state) != state {
            self.write(cx, &Record::Disk(state));
        }
    }

    /// Whether the peers' edits arrive as they are made, with none to make up for.
    pub fn follows_streams(&self) -> bool {
        !self.is_catching_up() && !self.streams.has_gap()
    }

    /// A catch-up brings the entries up to where it began, which may be minutes ago. Lists would show none of the claims
    /// since. Without a leader those entries are not coming, so they are not waited for.
    fn follows_log(&self, cx: &Context) -> bool {
        let leader = self.group.leader().map(|seat| self.tenancy.node(seat)).filter(|node| cx.reaches(*node));
        leader.and_then(|node| self.sources.get(node)).is_none_or(|it| self.copied() >= it.progress.copied)
    }

    /// Any so many of the other seats include one of each majority that this seat was part of.
    pub(super) fn answers_needed(&self) -> usize {
        self.tenancy.seats().len() - self.majority() + 1
    }

    /// So many seats may have old disks at once.
    pub fn minority(&self) -> usize {
        self.tenancy.seats().len() - self.majority()
    }

    /// More answers may lower the bar.
    pub(super) fn wants_answers(&self) -> bool {
        !self.is_rejoined() || self.standing.bar.is_some()
    }

    /// The furthest that this seat's log may ever have come, for all that this life knows.
    pub(super) fn promised_log(&self) -> LogEnd {
        self.own_log().max(self.standing.bar.unwrap_or_default())
    }

    fn own_log(&self) -> LogEnd {
        let log = &self.group.raft().raft_log;
        LogEnd { term: log.last_term(), index: log.last_index() }
    }

    fn committed_log(&self) -> LogEnd {
        let log = &self.group.raft().raft_log;
        LogEnd { term: log.term(log.committed).unwrap_or(0), index: log.committed }
    }

    pub fn tick_rejoin(&mut self, cx: &mut Context, arrived: Seats) {
        let Some(me) = self.tenancy.seat.filter(|_| !self.is_settled()) else { return };
        if !self.standing.announced {
            if self.awaits_predecessor(cx) || !cx.can_write() {
                return;
            }
            let (last, since) = (self.lives.of(me), self.tenancy.since(me));
            let count = if last.since == since { last.count + 1 } else { 1 };
            let first = Life::first(since, count, self.origin);
            let branch = self.standing.disk.branch.filter(|_| count > 1).unwrap_or(first.branch);
            self.standing.disk.branch = Some(branch);
            if self.is_founder(cx) && self.standing.disk.provenance == Provenance::New {
                self.standing.disk.provenance = self.this_run(cx);
            }
            // Also if unchanged: what this start has learnt from the spare copy of the log's end, the next cannot.
            self.write(cx, &Record::Disk(self.standing.disk));
            self.lives.set(me, Life { branch, ..first });
            self.write(cx, &Record::Lives(self.lives.all().to_vec()));
            self.standing.announced = true;
            self.standing.has_lost_a_leaders_entries = self.standing.disk.forgot.is_some()
                && is_from_another_leader(self.fragments.own_hole_to_keep().end(), self.group.log().hard, me);
            self.weigh_answers(cx);
        }
        if self.is_rejoined() {
            self.settle(cx);
        }
        let asks = self.wants_answers() || self.standing.is_little_known;
        if asks && (cx.now() >= self.standing.next_ask || !arrived.is_empty()) {
            let heard = self.standing.answers.iter().filter(|(_, answer)| answer.is_final());
            let silent = self.tenancy.others().minus(heard.map(|(seat, _)| *seat).collect());
            // It follows no leader yet, so nothing else would tell the mesh that a way carries no answers.
            if !self.knows_its_promises(cx, me) {
                silent.iter().for_each(|seat| cx.outbox.queues.go_round_if_blocked(self.tenancy.node(seat)));
            }
            // A round trip that was measured in a jam says nothing of how soon the links will mend.
            let round_trip = self.round_trip(cx, silent).min(Link::SLOWEST_SOUND);
            self.standing.next_ask = cx.now() + ASK_AGAIN + round_trip;
            self.tell(cx, silent, &Message::Rejoin(self.lives.all().to_vec()));
            self.ask_for_promises(cx, me);
            self.ask_earlier_tenant(cx, me);
            self.weigh_answers(cx);
        }
    }

    pub fn on_rejoin(&mut self, cx: &mut Context, from: NodeId, lives: &[Life]) {
        self.learn_lives(cx, lives);
        // An empty disk counts its lives from 1 again, so its new one is not learnt until it has had an answer.
        lives
            .iter()
            .filter(|it| it.node() == Some(from))
            .for_each(|it| self.baselines.note_incarnation(it.origin));
        let Some(me) = self.tenancy.seat.filter(|_| self.standing.announced) else { return };
        let (is_leader, (acked, since)) = (self.group.leading_term().is_some(), self.standing.acked_before);
        let may_be_ahead = match is_leader && self.committed_log() < acked {
            true => self.group.coordinators_of_uncommitted().without(me),
            false => Seats::NONE,
        };
        if !may_be_ahead.is_empty() && self.has_majority(cx) && cx.since(since) < MAX_ANSWER_DELAY {
            return;
        }
        let is_inheriting = self.may_yet_inherit(cx, me);
        let forgotten = self.standing.disk.forgot.unwrap_or_default();
        let mut progress = self.progress_for_peers(cx);
        let baseline = self.abbreviate_for(cx, from, Lane::Order, &mut progress.have);
        let has_hole = self.standing.disk.forgot.is_some();
        let answer = Rejoined {
            lives: self.lives.all().to_vec(),
            counts: self.knows_its_promises(cx, me),
            founded: (self.standing.disk.founded || self.is_founder(cx)) && !has_hole || self.is_rejoined(),
            is_outrun: self.is_outrun(),
            is_harmed: self.is_harmed(cx),
            has_lost_a_leaders_entries: self.standing.has_lost_a_leaders_entries,
            last_rejoined: self.standing.disk.last_rejoined,
            term: self.group.term(),
            log: self.own_log().max(forgotten),
            committed: self.committed_log().max(forgotten),
            leads: is_leader && self.group.has_committed_in_term(),
            may_be_ahead,
            is_inheriting,
            promised: self.promised_log().max(forgotten),
            fragments_end: self.fragments.end(),
            has_forgotten: has_hole,
            is_open_ended: self.standing.disk.is_open_ended,
            is_as_restored: self.is_as_restored(),
            is_on_a_restores_disk: self.is_on_a_restores_disk(cx),
            awaits_restored_copy: self.awaits_restored_copy(),
            has_entries: self.has_entries(),
            founder: self.is_founder(cx),
            present: cx.expiry.present(),
            vouches_for_present: cx.expiry.vouches(),
            progress,
            baseline,
        };
        self.send(cx, from, Lane::Order, &Message::Rejoined(self.with_hindsight(cx, Box::new(answer))));
    }

    pub fn on_rejoined(&mut self, cx: &mut Context, from: NodeId, mut answer: Rejoined) {
        if answer.term >= MAX_COUNT {
            return cx.counters.messages_rejected += 1;
        }
        self.learn_lives(cx, &answer.lives);
        if !self.spell_out(cx, from, answer.baseline, &mut answer.progress.have) {
            return;
        }
        let (Some(me), Some(seat)) = (self.tenancy.seat, self.tenancy.seat_of(from)) else { return };
        let knows = |seat: Seat| answer.lives.get(seat.index()) == Some(&self.lives.of(seat));
        if !self.standing.announced || !knows(me) || !knows(seat) || self.lives.of(seat).node() != Some(from)
        {
            return;
        }
        self.note_earlier_edits(seat, &answer.progress);
        if answer.progress.rejoined {
            self.note_rejoined(cx, seat);
        }
        self.note_source(cx, from, answer.progress.clone());
        cx.expiry.corroborate(answer.present, answer.vouches_for_present);
        let standing = &mut self.standing;
        if !standing.verified && standing.targets.iter().all(|(other, _)| *other != seat) {
            standing.targets.push((seat, answer.progress.clone()));
            if answer.has_forgotten {
                standing.lost_commit = standing.lost_commit.max(answer.committed);
            }
        }
        if !answer.is_final() && answer.lives != self.lives.all() {
            // It is from before some seat restarted: see `Standing::forget`.
            return standing.next_ask = Duration::ZERO;
        }
        standing.answers.retain(|(other, earlier)| *other != seat || earlier.is_final());
        if standing.answers.iter().all(|(other, _)| *other != seat) {
            standing.answers.push((seat, answer));
            self.weigh_answers(cx);
        }
    }

    pub(super) fn this_run(&self, cx: &Context) -> Provenance {
        Provenance::Run(cx.settings.files, self.origin)
    }

    pub fn is_outrun(&self) -> bool {
        self.standing.disk.provenance == Provenance::Outrun
    }

    /// The seat's present life counts.
    pub fn note_rejoined(&mut self, cx: &mut Context, seat: Seat) {
        if !self.standing.rejoined.has(seat) {
            self.standing.rejoined = self.standing.rejoined.with(seat);
            let last_rejoined = self.standing.disk.last_rejoined.with(seat, self.lives.of(seat));
            self.set_disk_state(cx, DiskState { last_rejoined, ..self.standing.disk });
        }
    }

    /// A life that has rejoined has made up for whatever its disk lacked.
    pub fn note_superseded(&mut self, cx: &mut Context) {
        if (self.standing.disk.founded || self.is_founder(cx)) && !self.is_rejoined() && !self.is_outrun() {
            self.set_disk_state(cx, DiskState { provenance: Provenance::Superseded, ..self.standing.disk });
        } else if !self.standing.disk.founded
            && self.tenancy.seat.is_some_and(|me| self.tenancy.since(me) > 0)
        {
            // The log that it has inherited no longer tells how far the seat has come.
            self.set_disk_state(cx, DiskState { provenance: Provenance::New, ..self.standing.disk });
        }
    }

    /// Must see a peer's progress before a catch-up does, which would remove the evidence.
    pub fn look_for_own_edits(&mut self, cx: &mut Context, peer: &Progress) {
        let Standing { announced, disk, .. } = self.standing;
        let is_unproven = announced && !self.is_rejoined() && !disk.is_blank();
        if is_unproven && disk.provenance.lacks_own_edits(&self.progress(), peer) {
            self.set_disk_state(cx, DiskState { provenance: Provenance::Outrun, ..disk });
        }
    }

    /// Holds each answer, and this disk, against the others. A peer may have answered before it found itself out.
    fn look_for_outrun_disks(&mut self, cx: &mut Context) {
        let outrun = self.outrun_seats(cx);
        if self.tenancy.seat.is_some_and(|me| outrun.has(me)) {
            self.set_disk_state(cx, DiskState { provenance: Provenance::Outrun, ..self.standing.disk });
        }
        // A sound disk would pass for an old one if the very life that answered has rejoined since. That one is asked again.
        let Standing { answers, disk, .. } = &self.standing;
        let known = || answers.iter().map(|(_, it)| &it.last_rejoined).chain([&disk.last_rejoined]);
        let has_rejoined = |seat: &Seat| {
            let Life { since, count, .. } = self.lives.of(*seat);
            known().any(|it| it.of(*seat) == (since, count))
        };
        let outdated: Seats = outrun.iter().filter(has_rejoined).collect();
        self.standing.answers.retain(|(seat, answer)| answer.is_outrun || !outdated.has(*seat));
        for (seat, answer) in &mut self.standing.answers {
            answer.is_outrun |= outrun.has(*seat);
        }
    }

    /// A disk that is empty or has a hole is left out: it knows that it has forgotten, and what of it is left. That of a founder,
    /// a restore or an heir is not, since it may be from before the seat first counted on it.
    ///
    /// So is an answer that counts. It is not asked for again, and the life that gave it would come to outrun it by rejoining.
    fn outrun_seats(&self, cx: &Context) -> Seats {
        let Standing { answers, disk, .. } = &self.standing;
        let known = || answers.iter().map(|(_, it)| &it.last_rejoined).chain([&disk.last_rejoined]);
        let is_heir = |seat: Seat| self.tenancy.since(seat) > 0;
        let peers = answers.iter().filter(|(seat, it)| {
            let has_a_past = it.founded
                || it.is_as_restored
                || it.awaits_restored_copy
                || is_heir(*seat) && it.has_entries;
            !it.has_forgotten && !it.counts && has_a_past
        });
        let me = self.tenancy.seat.filter(|me| {
            let has_a_past = disk.founded
                || self.is_founder(cx)
                || self.is_as_restored()
                || self.awaits_restored_copy()
                || is_heir(*me) && self.has_entries();
            disk.forgot.is_none() && !self.is_rejoined() && has_a_past
        });
        let disks =
            peers.map(|(seat, it)| (*seat, &it.last_rejoined)).chain(me.map(|me| (me, &disk.last_rejoined)));
        let is_outrun = |(seat, own): &(Seat, &LastRejoined)| {
            known().any(|it| it.outruns(own, *seat, self.tenancy.since(*seat)))
        };
        disks.filter(is_outrun).map(|(seat, _)| seat).collect()
    }

    pub(super) fn weigh_answers(&mut self, cx: &mut Context) {
        self.look_for_outrun_disks(cx);
        self.note_rejoined_lives();
        let Some(me) = self.tenancy.seat.filter(|me| self.is_rejoined() || !self.awaits_promises(cx, *me))
        else {
            return;
        };
        let by_peers = self.bar_by_enough().into_iter().chain(self.bar_by_everyone(cx, me)).min();
        let by_word = self.use_word(cx);
        self.standing.is_little_known |= by_word.is_some() && !self.is_rejoined();
        self.standing.is_little_known &= self.standing.answers.len() + 1 < self.majority();
        let Some(bar) = by_peers.into_iter().chain(by_word.map(|(_, bar)| bar)).min() else { return };
        if !self.is_rejoined()
            && self.standing.disk.provenance == Provenance::New
            && self.is_a_restore(cx)
            && self.is_on_a_restores_disk(cx)
        {
            self.set_disk_state(cx, DiskState { provenance: self.this_run(cx), ..self.standing.disk });
        }
        if by_peers.is_some() && self.is_a_new_beginning(cx) {
            cx.expiry.trust_clocks();
        }
        self.take_up_promises(cx, by_word.map_or(0, |(term, _)| term), bar);
    }

    /// Whether the shard is being founded or restored. That too few are founded means neither if logs have holes.
    fn is_a_new_beginning(&self, cx: &Context) -> bool {
        let answers = || self.standing.answers.iter().map(|(_, it)| it);
        let has_holes = self.standing.disk.forgot.is_some() || answers().any(|it| it.has_forgotten);
        let are_few = answers().filter(|it| it.founded).count() < self.answers_needed() && !has_holes;
        !self.standing.disk.founded && (are_few || self.is_founder(cx))
    }

    /// The lowest bar that any three answers give. One for an entry that was never committed may outlive the only log that
    /// meets it, and then bars every vote.
    fn bar_by_enough(&self) -> Option<LogEnd> {
        let answers = || self.standing.answers.iter().map(|(_, it)| it).filter(|it| it.counts);
        let mut logs: Vec<_> = answers().map(|it| it.promised).collect();
        logs.sort_unstable();
        // A leader that has heard of this life no longer counts what the last one acknowledged. So that one helped to commit
        // nothing beyond the leader's commit, unless in a later term, of which one of any three would know.
        let is_latest = |leader: &&Rejoined| {
            answers().filter(|it| it.term <= leader.term).count() >= self.answers_needed()
        };
        // Or unless a coordinator had counted it first. That one then has the entry too.
        let log_of = |seat| {
            self.standing.answers.iter().find(|(of, it)| *of == seat && it.counts).map(|(_, it)| it.promised)
        };
        let last_commit = |leader: &Rejoined| {
            leader.may_be_ahead.iter().try_fold(leader.committed, |last, seat| Some(last.max(log_of(seat)?)))
        };
        let commits = answers().filter(|it| it.leads).filter(is_latest).filter_map(last_commit);
        commits.chain(logs.get(self.answers_needed() - 1).copied()).min()
    }

    /// When all have answered, no better log than theirs exists, unless a seat's last tenant still has it.
    fn bar_by_everyone(&self, cx: &Context, me: Seat) -> Option<LogEnd> {
        let answers = &self.standing.answers;
        let uninformed =
            answers.iter().filter(|(_, it)| !it.founded && it.is_inheriting).map(|(seat, _)| *seat);
        let mut uninformed = uninformed.chain((!self.standing.disk.founded).then_some(me));
        let is_complete = answers.len() == self.tenancy.others().len()
            && !uninformed.any(|seat| self.may_yet_inherit(cx, seat));
        let logs = answers.iter().map(|(_, it)| if it.is_inheriting { it.promised } else { it.log });
        // Unless a majority may have lost it, a committed entry is in a sound log. Fragments may be of entries that never were.
        let fragments = answers.iter().map(|(_, it)| self.fragments.unless_given_up(it.fragments_end));
        let fragments = fragments
            .chain([self.fragments.end()])
            .filter(|_| self.unproven_seats(cx).len() >= self.majority());
        let is_stopped = self.awaits_acceptance(cx) || self.doubts_restarted_disks(cx);
        (is_complete && self.has_history_to_continue(cx) && !is_stopped)
            .then(|| logs.chain(fragments).max().unwrap_or_default())
    }

    /// Whether its log is known to lack some of what its seat had. It is no sign of that to be behind the others: a founder's
    /// empty log is whole, and so is one that an heir has inherited without a hole.
    pub(super) fn is_harmed(&self, cx: &Context) -> bool {
        let disk = self.standing.disk;
        let has_inherited = self.has_a_whole_inheritance() || self.has_all_of_earlier_tenants(cx);
        let is_whole = disk.founded
            || self.is_founder(cx)
            || (self.has_entries() || has_inherited) && !self.fragments.own_hole().exists();
        disk.forgot.is_some() || self.is_outrun() || !is_whole
    }

    /// The seat may have acknowledged entries up to here that this disk has lost. A disk that was put back without a sign says too little.
    pub fn log_lost_through(&self, cx: &Context) -> LogEnd {
        match self.is_rejoined() {
            true => self.standing.disk.log_lost_through,
            false => self.log_lost_by_signs(cx, u64::MAX),
        }
    }

    fn log_lost_by_signs(&self, cx: &Context, latest_term: u64) -> LogEnd {
        let disk = self.standing.disk;
        let cannot_tell = !(disk.founded || self.is_founder(cx)) || disk.is_open_ended || self.is_outrun();
        disk.log_lost_through.max(match disk.forgot {
            _ if cannot_tell => LogEnd { term: latest_term, index: u64::MAX },
            Some(committed) => committed.max(self.fragments.own_hole().end()),
            None => LogEnd::default(),
        })
    }

    /// Rejoins, bound by what the seat may have promised before. A life that has already can only lower its bar.
    pub(super) fn take_up_promises(&mut self, cx: &mut Context, term: u64, bar: LogEnd) {
        let bar = bar.max(self.standing.disk.forgot.unwrap_or_default());
        if self.is_rejoined() {
            self.standing.bar = self.standing.bar.map(|earlier| earlier.min(bar));
            return;
        }
        self.standing.bar = Some(bar);
        self.rejoin(cx, term);
    }

    /// A hole may have held all its promises, so with one it no longer knows that it has made none.
    fn is_founder(&self, cx: &Context) -> bool {
        cx.settings.founder
            && !cx.log_had_a_hole
            && self.tenancy.seat.is_some_and(|seat| self.tenancy.since(seat) == 0)
    }

    /// An emptied disk that was refilled from a damaged peer may lack a claim that its node once showed. This one was not emptied:
    /// the seat was founded on it or passed to it, and no life on another is known. Like any disk, it may still be an old snapshot.
    pub fn has_all_it_showed(&self, cx: &Context) -> bool {
        let Some(me) = self.tenancy.seat else { return false };
        let began_here = self.is_founder(cx) || self.is_on_a_restores_disk(cx) || self.is_heirs_disk(cx);
        self.tenancy.is_first_run || began_here && self.is_on_its_first_disk(me)
    }

    /// Whether the seat was passed to this node's present files, and their log has no hole.
    pub(super) fn is_heirs_disk(&self, cx: &Context) -> bool {
        let succession = self.tenancy.seat.and_then(|me| self.tenancy.tenant(me).succession);
        !cx.log_had_a_hole && succession.is_some_and(|it| it.heir.files == cx.run().files)
    }

    /// Disks that have all been emptied look just like new ones, and a shard begun on them would give every item a
    /// second winner. So some seat must have the shard's history or a restored copy of it, or else a majority must be
    /// the disks on which an operator founded the cluster, which shows that nothing has been decided yet.
    /// Stores whose logs are gone would do the same to the latest claims.
    fn has_history_to_continue(&self, cx: &Context) -> bool {
        let answers = || self.standing.answers.iter().map(|(_, answer)| answer);
        let founders = answers().filter(|it| it.founder).count() + usize::from(self.is_founder(cx));
        self.standing.disk.founded
            || self.has_entries()
            || answers().any(|it| it.founded || it.has_entries)
            || founders >= self.majority()
            || self.damage.is_accepted()
            || self.standing.is_loss_accepted
    }

    /// A majority may have decided things that the rest never heard of. If all of its disks are now empty, outrun, or
    /// cannot tell how far they had come, going on
    /// from the rest could give items a second winner, so only an operator may say so.
    pub fn awaits_acceptance(&self, cx: &Context) -> bool {
        let unsure = self.unsure_seats(cx);
        let am_unsure = self.tenancy.seat.is_some_and(|me| unsure.has(me));
        (!self.is_rejoined() || self.promised_log() > self.best_log() && am_unsure)
            && unsure.len() >= self.majority()
    }

    /// A disk that cannot tell how far it had come may have decided something with others that seem only to have restarted,
    /// and are old copies. So if they make a majority together, an operator must vouch for enough of those, or accept the loss.
    pub(super) fn doubts_restarted_disks(&self, cx: &Context) -> bool {
        let is_waiting = self.wants_answers() && !(self.is_rejoined() && self.can_order(cx));
        let unsure = if is_waiting { self.unsure_seats(cx) } else { Seats::NONE };
        // A note behind a hole tells how far that log had come, and the bar covers it. Nobody could vouch for such a disk.
        let holed = self.standing.answers.iter().filter(|(_, it)| it.has_forgotten && !it.is_outrun);
        let me = self.tenancy.seat.filter(|_| self.standing.disk.forgot.is_some() && !self.is_outrun());
        let noted = holed.map(|(seat, _)| *seat).chain(me).collect::<Seats>().minus(unsure);
        !unsure.is_empty() && self.unproven_seats(cx).minus(noted).len() >= self.majority()
    }

    /// Whether its own disk is a cause of that.
    pub fn casts_doubt_on_restarted_disks(&self, cx: &Context) -> bool {
        self.doubts_restarted_disks(cx) && self.tenancy.seat.is_some_and(|me| self.unsure_seats(cx).has(me))
    }

    /// Those that, for all that any replica knows, may have acknowledged an entry which is now in no log.
    fn unproven_seats(&self, cx: &Context) -> Seats {
        let best_log = self.best_log();
        // A bar that no log meets may stand for such an entry, except at a founder that has never restarted.
        let may_have = |seat: Seat, is_founder: bool, counts: bool, promised: LogEnd| {
            !counts || promised > best_log && !(is_founder && self.lives.of(seat).count == 1)
        };
        let answers = self.standing.answers.iter();
        let peers = answers.filter(|(seat, it)| may_have(*seat, it.founder, it.counts, it.promised));
        let own = self.tenancy.seat.filter(|&me| {
            may_have(me, self.is_founder(cx), self.knows_its_promises(cx, me), self.promised_log())
        });
        peers.map(|(seat, _)| *seat).chain(own).collect()
    }

    fn best_log(&self) -> LogEnd {
        self.standing.answers.iter().map(|(_, it)| it.log).fold(self.own_log(), LogEnd::max)
    }

    /// Those whose disks are known to have forgotten, and cannot tell how much. There are none until all have answered, in a
    /// restore, or once the loss is accepted.
    fn unsure_seats(&self, cx: &Context) -> Seats {
        let Standing { answers, disk, is_loss_accepted, .. } = &self.standing;
        let is_accepted = *is_loss_accepted || self.damage.is_accepted();
        if answers.len() < self.tenancy.others().len() || is_accepted || self.is_a_restore(cx) {
            return Seats::NONE;
        }
        let best_log = self.best_log();
        let has_source = best_log.index > 0;
        let knows_nothing =
            |it: &Rejoined| it.is_empty() && it.is_harmed && !(it.awaits_restored_copy && has_source);
        let is_empty =
            self.is_empty(cx) && self.is_harmed(cx) && !(self.awaits_restored_copy() && has_source);
        // Such a disk is no better for having rejoined, while no log meets its bar.
        let is_unmet = |it: &Rejoined| it.counts && it.promised > best_log;
        let am_unmet = self.is_rejoined() && self.promised_log() > best_log;
        let is_outrun =
            |it: &Rejoined| it.is_outrun && !it.has_forgotten && (!it.progress.rejoined || is_unmet(it));
        let am_outrun = self.is_outrun() && disk.forgot.is_none();
        let cannot_tell = |it: &Rejoined| {
            knows_nothing(it)
                || is_outrun(it)
                || it.is_open_ended && (!it.founded || is_unmet(it))
                || it.is_harmed && !it.has_forgotten && is_unmet(it)
        };
        let am_unsure = is_empty
            || am_outrun
            || disk.is_open_ended
            || am_unmet && self.is_harmed(cx) && disk.forgot.is_none();
        let peers = answers.iter().filter(|(_, it)| cannot_tell(it)).map(|(seat, _)| *seat);
        peers.chain(self.tenancy.seat.filter(|_| am_unsure)).collect()
    }

    fn is_empty(&self, cx: &Context) -> bool {
        let disk = self.standing.disk;
        let is_founded = (disk.founded || self.is_founder(cx)) && disk.forgot.is_none();
        !(is_founded || self.is_rejoined() || self.has_entries())
    }

    /// Whether all have answered, and each disk is empty or as a restore has left it. That may have filled a single region,
    /// for the others to copy from. One of those may have rejoined already, and can get no log until enough have for an election.
    ///
    /// It looks the same if a majority went on without the restored seat, and has then lost its disks. But those are no longer the restore's.
    fn is_a_restore(&self, cx: &Context) -> bool {
        let answers = || self.standing.answers.iter().map(|(_, it)| it);
        let harmed = answers().filter(|it| !it.is_on_a_restores_disk || it.is_outrun).count()
            + usize::from(!self.is_on_a_restores_disk(cx) || self.is_outrun());
        answers().count() == self.tenancy.others().len()
            && harmed < self.majority()
            && (self.is_as_restored() || self.is_empty(cx) && answers().any(|it| it.is_as_restored))
            && answers().all(|it| it.is_empty() || it.is_as_restored || it.log.index == 0)
    }

    /// Whether a restore began with this very disk in this seat, and nothing shows that it has lost anything since.
    fn is_on_a_restores_disk(&self, cx: &Context) -> bool {
        cx.settings.began_a_restore
            && !cx.log_had_a_hole
            && self.standing.disk.forgot.is_none()
            && self.tenancy.seat.is_some_and(|seat| self.tenancy.since(seat) == 0)
    }

    /// Whether it has rejoined in a restore, and has yet to get its log. Like a founder, it has lost nothing by being empty.
    /// It must remember that, since the restored disk no longer looks like one once it has been elected.
    pub(super) fn awaits_restored_copy(&self) -> bool {
        let disk = self.standing.disk;
        matches!(disk.provenance, Provenance::Run(..))
            && !disk.founded
            && disk.forgot.is_none()
            && self.tenancy.seat.is_some_and(|me| self.tenancy.since(me) == 0)
    }

    /// Whether its log tells how far its seat had come. One that is left from an earlier tenancy does not, and would hide that
    /// the tenant in between has lost its disk. Nor does the start of one that an empty disk was still being sent.
    pub(super) fn has_entries(&self) -> bool {
        let disk = self.standing.disk;
        let is_the_seats =
            disk.provenance != Provenance::New || disk.forgot.is_some() || self.is_as_restored();
        is_the_seats
            && (self.group.log().end().index > 0 && !disk.lacks_its_log() || !self.fragments.is_empty())
    }

    /// Its log is as a restore leaves it: no election has been held since.
    fn is_as_restored(&self) -> bool {
        let log = self.group.log();
        log.start.index > 0 && log.start == log.end() && log.era == 0 && self.group.term() <= 1
    }

    fn rejoin(&mut self, cx: &mut Context, least_term: u64) {
        let me = self.tenancy.seat.expect("only a seat rejoins");
        // The latest terms may be among what was lost. Elections are rarer than seconds, so none has had this number.
        let unused_term = if self.standing.is_loss_accepted { cx.clock.wall_micros / 1_000_000 } else { 0 };
        let term = self
            .standing
            .answers
            .iter()
            .map(|(_, answer)| answer.term)
            .fold(self.group.term().max(least_term).max(unused_term), u64::max);
        let raft = self.group.raft_mut();
        raft.become_follower(term, raft::INVALID_ID);
        if term > 0 && raft.vote == raft::INVALID_ID {
            raft.vote = raft.id;
        }
        let log_lost_through = self.log_lost_by_signs(cx, term);
        self.set_disk_state(cx, DiskState { log_lost_through, ..self.standing.disk });
        self.doubt_earlier_edits(cx);
        self.note_first_disk(cx, me);
        self.note_rejoined(cx, me);
        self.write_present(cx);
        self.settle(cx);
        self.tick_progress(cx, self.tenancy.others());
    }

    /// On an operator's word that the committed entries which this disk has lost are on no other either.
    pub(super) fn give_up_lost_entries(&mut self, cx: &mut Context) {
        // The damage may be gone before every seat has answered.
        let is_damaged = !self.is_rejoined() && self.damage.exists();
        self.standing.is_loss_accepted |=
            self.awaits_acceptance(cx) || self.doubts_restarted_disks(cx) || is_damaged;
        if self.knows_of_fragments() && !self.can_order(cx) {
            self.fragments.accept_loss();
        } else {
            self.lower_bar(cx);
        }
    }

    /// It rejoins as a new life, since the answers that it has may speak of the entries that are given up.
    pub(super) fn lower_bar(&mut self, cx: &mut Context) {
        let is_stuck = self.standing.bar.is_some()
            || self.standing.disk.lacks_its_log()
            || !self.is_rejoined() && self.damage.exists() && !self.standing.disk.founded;
        if is_stuck && self.group.leader().is_none() {
            if self.standing.bar.is_some_and(|bar| bar > self.best_log()) {
                self.note_entries_given_up(cx);
            }
            let DiskState { founded, forgot, .. } = self.standing.disk;
            // With that, it may look like a disk that never had a log, and then only this says that it may go on.
            let had_a_past = forgot.is_some() || self.standing.bar.is_some();
            let is_accepted = self.standing.is_loss_accepted || !founded && had_a_past;
            let forgot = forgot.filter(|_| founded).map(|_| LogEnd::default());
            self.set_disk_state(cx, DiskState { forgot, is_open_ended: false, ..self.standing.disk });
            self.begin_life(cx, self.tenancy.seat);
            self.standing.is_loss_accepted = is_accepted;
        }
    }

    /// Whether it has all that the peers in reach had when they answered it. One peer of five is too few, since it may have an
    /// old disk too.
    fn has_caught_up_since_its_start(&self, cx: &Context) -> bool {
        let (have, copied, in_reach) = (self.streams.have(), self.copied(), self.peers_in_reach(cx));
        let is_met = |target: &Progress| have.covers(&target.have) && copied >= target.copied;
        let targets = || self.standing.targets.iter();
        // A peer that has restarted since has no target.
        let is_matched = |seat: &Seat| {
            targets().any(|(of, target)| of == seat && is_met(target))
                || self.sources.get(self.tenancy.node(*seat)).is_some_and(|source| is_met(&source.progress))
        };
        let is_alone = in_reach.is_empty() && !self.tenancy.others().is_empty();
        !is_alone
            && targets().all(|(seat, target)| is_met(target) || !in_reach.has(*seat))
            && self.tenancy.others().iter().filter(is_matched).count() >= self.minority()
    }

    fn settle(&mut self, cx: &mut Context) {
        let end = self.group.log().end();
        let met_bar = self.standing.bar.take_if(|bar| end >= *bar).filter(|_| self.standing.disk.is_blank());
        self.standing.met_bar = met_bar.unwrap_or(self.standing.met_bar);
        self.standing.has_lost_a_leaders_entries &= self.standing.bar.is_some();
        let has_applied = self.has_applied_its_bar();
        self.standing.verified = self.standing.verified || self.has_caught_up_since_its_start(cx);
        let (DiskState { founded, filled, forgot, founded_in, is_open_ended, provenance, .. }, has_log) =
            (self.standing.disk, self.standing.bar.is_none());
        let has_objects = self.standing.verified
            && self.follows_streams()
            && self.follows_log(cx)
            && self.has_a_whole_copy(cx);
        let filled = filled || has_objects && self.counts_its_rows();
        self.set_disk_state(
            cx,
            DiskState {
                founded: founded || has_log,
                is_open_ended: is_open_ended && !has_log,
                filled,
                forgot: forgot.filter(|_| !has_log || !has_applied || !self.standing.verified),
                founded_in: self
                    .tenancy
                    .seat
                    .filter(|_| has_log)
                    .map(|me| self.tenancy.since(me))
                    .or(founded_in),
                provenance: if has_log || founded && !self.is_outrun() {
                    self.this_run(cx)
                } else {
                    provenance
                },
                branch: None,
                ..self.standing.disk
            },
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Tenant;
    use crate::replication::progress::HasFragments;
    use crate::rig::{ME, Rig, key};

    const LOST: LogEnd = LogEnd { term: 1, index: 9 };

    /// It has rejoined, and votes for no log that lacks an entry which its own has lost.
    fn barred() -> Rig {
        let mut rig = Rig::new(Tenant::founder(ME));
        rig.replica().standing.disk = DiskState { founded: true, forgot: Some(LOST), ..DiskState::default() };
        rig.shard.replica.take_up_promises(&mut rig.cx, 1, LogEnd::default());
        assert!(!rig.replica().may_lead());
        rig
    }

    #[test]
    fn an_operators_word_ends_the_wait_for_lost_entries_but_not_the_need_to_rejoin() {
        let mut rig = barred();
        rig.shard.replica.give_up_lost_entries(&mut rig.cx);
        assert!(!rig.replica().is_rejoined());
        rig.shard.replica.take_up_promises(&mut rig.cx, 1, LogEnd::default());
        assert!(rig.replica().may_lead());
    }

    /// Catches `found-with-a-hole`.
    #[test]
    fn a_founder_whose_log_had_a_hole_does_not_say_that_it_has_promised_nothing() {
        let mut rig = Rig::new(Tenant::founder(ME));
        rig.cx.settings.founder = true;
        assert!(rig.shard.replica.is_founder(&rig.cx));
        rig.cx.log_had_a_hole = true;
        assert!(!rig.shard.replica.is_founder(&rig.cx));
    }

    /// That peer's objects may lack a claim which was answered, though its log shows no commit that it has lost.
    #[test]
    fn a_disk_that_is_filled_from_a_peer_with_fragments_may_be_set_back() {
        let mut rig = Rig::new(Tenant::founder(ME));
        rig.replica().standing.disk = DiskState { filled: true, ..DiskState::default() };
        assert!(!rig.replica().may_be_set_back());
        rig.hear(NodeId(1), |it| it.has_fragments = HasFragments::Yes);
        assert!(rig.replica().may_be_set_back());
    }

    #[test]
    fn only_the_disk_that_a_seat_began_on_has_all_it_showed() {
        let with = |mut rig: Rig, change: fn(&mut Rig)| {
            change(&mut rig);
            rig.shard.replica.has_all_it_showed(&rig.cx)
        };
        let beginnings: [fn() -> Rig; 3] = [
            || {
                let mut rig = Rig::new(Tenant::founder(ME));
                rig.cx.settings.founder = true;
                rig
            },
            || {
                let mut rig = Rig::new(Tenant::founder(ME));
                rig.cx.settings.began_a_restore = true;
                rig
            },
            || {
                let mut rig = Rig::heir(7);
                rig.wait(3);
                rig.shard.replica.tick_rejoin(&mut rig.cx, Seats::NONE);
                // As after a restart.
                (rig.cx.settings.seed, rig.replica().tenancy.is_first_run) = (1, false);
                rig
            },
        ];
        // Its log and store were emptied, and the rest of its folder was kept.
        let hear_of_an_earlier_life = |rig: &mut Rig| {
            let mut lives = rig.replica().lives.all().to_vec();
            lives[0] = Life::first(lives[0].since, 1, trellis_lattice::Origin(lives[0].origin.0 ^ 1));
            rig.shard.replica.learn_lives(&mut rig.cx, &lives);
        };
        let take_another_disk = |rig: &mut Rig| {
            let settings = &mut rig.cx.settings;
            (settings.founder, settings.began_a_restore, settings.files) = (false, false, crate::FilesId(1));
        };
        for begin in beginnings {
            assert!(with(begin(), |_| ()));
            assert!(!with(begin(), |rig| rig.cx.log_had_a_hole = true));
            assert!(!with(begin(), take_another_disk));
            assert!(!with(begin(), hear_of_an_earlier_life));
        }
    }

    /// That leader has the entries. Without its bar, this replica could elect one that lacks them.
    #[test]
    fn no_entry_is_given_up_while_there_is_a_leader() {
        let mut rig = barred();
        rig.replica().group.raft_mut().become_follower(2, crate::raft::group::raft_id(Seat(1)));
        rig.shard.replica.give_up_lost_entries(&mut rig.cx);
        assert_eq!(rig.replica().standing.disk.forgot, Some(LOST));
        assert!(!rig.replica().may_lead());
    }

    /// The word goes to every shard of a node, and must not excuse a loss that a sound one suffers later.
    #[test]
    fn an_operators_word_counts_only_where_something_is_lost_now() {
        // Whether the loss is accepted, and whether the replica starts over.
        let after_the_word = |mut rig: Rig| {
            rig.shard.replica.give_up_lost_entries(&mut rig.cx);
            assert!(!rig.replica().standing.disk.is_open_ended);
            (rig.replica().standing.is_loss_accepted, !rig.replica().standing.announced)
        };
        let with = |founded, forgot, is_damaged, is_rejoined| {
            let mut rig = Rig::new(Tenant::founder(ME));
            let is_open_ended = Option::is_some(&forgot);
            rig.replica().standing.disk =
                DiskState { founded, forgot, is_open_ended, ..DiskState::default() };
            if is_damaged {
                rig.replica().note_lost_object(&key());
            }
            rig.replica().standing.rejoined = if is_rejoined { Seats::first(5) } else { Seats::NONE };
            rig
        };
        assert_eq!(after_the_word(with(false, None, false, false)), (false, false));
        assert_eq!(after_the_word(with(false, None, true, true)), (false, false));
        assert_eq!(after_the_word(with(true, None, true, false)), (true, false));
        assert_eq!(after_the_word(with(false, None, true, false)), (true, true));
        assert_eq!(after_the_word(with(false, Some(LogEnd::default()), false, false)), (true, true));
        assert_eq!(after_the_word(barred()), (false, true));

        let mut rig = barred();
        rig.hear(NodeId(1), |it| it.has_fragments = HasFragments::Yes);
        assert_eq!(after_the_word(rig), (false, false), "the entries may yet be pieced together");
    }
}
