//! Passing a seat's vote from its old tenant to its new one.
//!
//! A new tenant could learn what its seat has promised from three other seats, as a node with an empty disk does.
//! But then every move would count as a lost disk: with one real loss at the same time, decided operations could
//! vanish, and a minority that failed in mid-move would cost the shard its majority. So the old tenant keeps its
//! promises when it leaves, and the new one asks for them first.
//!
//! They are the whole truth only if the old tenant had rejoined, and no other life of the seat has counted since.
//! The map sees to the latter: its [`Succession`](crate::Succession) names the tenancy that ended, and the one run
//! of the heir that was there before the move. Otherwise they are worth what an old disk is: the heir starts from
//! them, and rejoins as after a restart: from its peers' answers, or on an operator's word.

use std::time::Duration;

use raft::Storage;
use serde::{Deserialize, Serialize};
use trellis_mesh::{Lane, NodeId};

use super::old_disk::{LastRejoined, Provenance, is_from_another_leader};
use super::rejoin::DiskState;
use crate::disk::record::Record;
use crate::host::context::Context;
use crate::membership::lives::Life;
use crate::message::Message;
use crate::raft::group::raft_id;
use crate::raft::raft_log::{Hard, LogEnd, RaftLog};
use crate::recovery::fragments::Link;
use crate::recovery::own_hole::OwnHole;
use crate::replica::Replica;
use crate::{MAX_COUNT, Seat};

/// An old tenant that is in reach answers at once, unless its disk has stalled.
const PROMISES_TIMEOUT: Duration = Duration::from_secs(6);

/// All that a seat had promised when its tenant left.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Promises {
    /// The `since` of the tenancy that made them, if it had rejoined.
    whole_of: Option<u64>,
    /// The same, if they are whole unless its disk is an old copy.
    intact_of: Option<u64>,
    /// An operator has said that it is no old copy.
    is_vouched_for: bool,
    /// The same, if at least `log` is of it.
    log_of: Option<u64>,
    /// The seat must vote for no log that ends before this.
    bar: LogEnd,
    /// Without the entries that the old tenant's objects include. It may be the only log that can win.
    log: RaftLog,
    /// Entries from behind holes, in the old tenant's log or its peers'. They may have no other copy.
    fragments: Vec<Link>,
    fragments_end: OwnHole,
    /// The last of them is the last entry that its log ever had. Otherwise they do not tell how far the seat had come.
    has_last_entry: bool,
    /// A new life may have rejoined through the old tenant, and relies on this seat to refuse what its last life said.
    lives: Vec<Life>,
    /// By this the peers may know that its disk is an old one.
    last_rejoined: LastRejoined,
}

impl Replica {
    pub fn promises(&self, whole_of: Option<u64>) -> Promises {
        let log = self.group.log().after(self.group.applied());
        let intact_of = self.standing.disk.intact_tenancy();
        Promises {
            whole_of,
            intact_of,
            log_of: self.standing.disk.tenancy_of_log().or(whole_of),
            is_vouched_for: false,
            bar: self.promised_log(),
            log,
            fragments: self.fragments.to_vec(),
            fragments_end: self.fragments.own_hole_to_keep(),
            has_last_entry: self.fragments.reach_the_end() && !self.standing.disk.is_open_ended,
            lives: self.lives.all().to_vec(),
            last_rejoined: self.standing.disk.last_rejoined,
        }
    }

    /// The node that a seat is passing from, unless its disk is gone.
    fn testator(&self, cx: &Context, seat: Seat) -> Option<NodeId> {
        let tenant = self.tenancy.tenant(seat);
        tenant.succession.and(tenant.predecessors.last().copied()).filter(|node| !cx.destroyed.contains(node))
    }

    /// Whether the seat's tenant may lack promises that its last one could still tell it.
    pub(super) fn may_yet_inherit(&self, cx: &Context, seat: Seat) -> bool {
        let has_asked = Some(seat) == self.tenancy.seat && self.standing.has_inherited;
        self.testator(cx, seat).is_some() && !has_asked
    }

    pub(super) fn awaits_promises(&self, cx: &Context, me: Seat) -> bool {
        self.may_yet_inherit(cx, me)
            && !self.standing.disk.founded
            && self.testator(cx, me).is_some_and(|node| cx.reaches(node))
            && self.tenancy.seated_for(cx) < PROMISES_TIMEOUT
    }

    fn wants_promises(&self) -> bool {
        !self.standing.has_inherited || self.lacks_last_tenants_word()
    }

    pub(super) fn left_its_seat_rejoined(&self) -> bool {
        self.tenancy.left_promises.as_ref().is_some_and(|it| it.whole_of.is_some())
    }

    /// Whether the promises that it would hand to an heir are whole only if its disk is no old copy.
    pub(super) fn needs_word_as_last_tenant(&self) -> bool {
        let from_memory = |it: &Promises| it.whole_of.is_none() && it.intact_of.is_some();
        let from_disk = self.standing.disk.intact_tenancy().is_some();
        self.tenancy.seat.is_none() && self.tenancy.left_promises.as_deref().map_or(from_disk, from_memory)
    }

    pub(super) fn ask_for_promises(&self, cx: &mut Context, me: Seat) {
        if let Some(node) = self.testator(cx, me).filter(|_| self.wants_promises()) {
            let question = Message::AskPromises(self.tenancy.since(me), self.lives.all().to_vec());
            self.send(cx, node, Lane::Order, &question);
        }
    }

    pub fn on_ask_promises(&mut self, cx: &mut Context, from: NodeId, since: u64, lives: &[Life]) {
        self.learn_lives(cx, lives);
        if self.tenancy.seat.is_none() {
            let mut promises =
                self.tenancy.left_promises.clone().unwrap_or_else(|| Box::new(self.promises(None)));
            promises.is_vouched_for = self.standing.last_tenants_word.is_given;
            self.standing.last_tenants_word.asked_at = Some(cx.now());
            self.send(cx, from, Lane::Order, &Message::Promises(since, self.with_epoch(Some(promises))));
        }
    }

    /// A seat may pass between the same two nodes again. A late answer from the earlier move lacks all that was promised
    /// since, and would end the wait for the true one. So an answer counts only in the tenancy that asked for it.
    pub fn on_promises(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        since: u64,
        promises: Option<Box<Promises>>,
    ) {
        promises.iter().for_each(|it| self.learn_lives(cx, &it.lives));
        let is_wanted = self.standing.announced && self.wants_answers() && self.wants_promises();
        let was_asked = |me: &Seat| self.tenancy.since(*me) == since && self.testator(cx, *me) == Some(from);
        let Some(me) = self.tenancy.seat.filter(|me| is_wanted && was_asked(me)) else { return };
        match promises.filter(|it| it.log.is_sound() && it.log.hard.term < MAX_COUNT) {
            Some(promises) => self.inherit(cx, me, *promises),
            None => self.standing.has_inherited = true,
        }
        self.weigh_answers(cx);
    }

    fn inherit(&mut self, cx: &mut Context, me: Seat, promises: Promises) {
        let Promises { has_last_entry, fragments_end, last_rejoined, .. } = promises;
        let Promises { whole_of, intact_of, log_of, is_vouched_for, bar, log, fragments, .. } = promises;
        self.fragments.extend(fragments);
        // The heir may have a log of its own, from a leader or an earlier tenancy. While that is the worse one, the
        // seats' logs are not all that there are, and no bar may be lowered to them.
        self.standing.has_inherited = self.take_log(cx, me, &log);
        let is_first_life = self.lives.of(me).count == 1;
        // The heir that follows this tenancy.
        let succession = self.tenancy.tenant(me).succession;
        let heir_of = |tenancy| succession.filter(|it| tenancy == Some(it.after)).map(|it| it.heir);
        // The old tenant may itself have had nothing but an empty disk, or a log from an earlier tenancy.
        // A full member's log is whole though it is short of its bar, which is only what the peers have.
        let is_the_seats_log = heir_of(log_of).is_some() && (log.end() >= bar || intact_of == log_of);
        if !is_the_seats_log {
            // What the last tenant has lost may be on no other disk, and then only the heir can tell the peers of it.
            self.fragments.note_own_hole(fragments_end);
            self.standing.has_lost_a_leaders_entries |=
                is_from_another_leader(fragments_end.end(), log.hard, me);
        }
        if heir_of(whole_of).is_some() && !self.standing.has_inherited {
            self.set_disk_state(cx, DiskState { inherited_bar: Some(bar), ..self.standing.disk });
            // No store may have come as far as that log's start, if its own has rotted. A peer's log can then take the entries.
            if !self.can_order(cx) {
                self.fragments.extend(Link::of_log(&log, 0));
            }
        }
        // That log may be from an old disk. A last tenant that had rejoined was told so itself. Otherwise only the peers
        // can tell, and they forget the last tenant's lives once one of the heir's has rejoined.
        let would_show_if_old = heir_of(whole_of).is_some()
            || self.standing.disk.inherited_bar.is_some_and(|bar| log.end() >= bar)
            || !self.is_rejoined() && self.lives.of(me).is_of_first_branch();
        let disk = self.standing.disk;
        if disk.provenance == Provenance::New
            && self.is_on_its_first_disk(me)
            && (is_the_seats_log && would_show_if_old && self.standing.has_inherited || has_last_entry)
        {
            let last_rejoined = match log_of.filter(|_| is_the_seats_log) {
                Some(after) => disk.last_rejoined.inheriting(me, after, &last_rejoined),
                None => disk.last_rejoined,
            };
            self.set_disk_state(cx, DiskState { provenance: self.this_run(cx), last_rejoined, ..disk });
        }
        // After a restart its own files have the rest of what the seat has promised, unless they are an old snapshot.
        let has_own_promises = heir_of(intact_of).is_some_and(|heir| heir.files == cx.run().files);
        if is_first_life && heir_of(whole_of) == Some(cx.run()) {
            cx.counters.votes_inherited += u64::from(!self.is_rejoined());
            return self.take_up_promises(cx, log.hard.term, bar);
        }
        if !self.is_rejoined() {
            // From here on the peers take this life's answer for the seat's, so it must tell of the last tenant's term too.
            if log.hard.term > self.group.term() {
                self.group.raft_mut().become_follower(log.hard.term, raft::INVALID_ID);
            }
        }
        // An heir that has rejoined may still need a word, to lower its bar.
        self.standing.unconfirmed_promises = has_own_promises.then_some((log.hard.term, bar));
        self.standing.last_tenants_word.is_lacking =
            has_own_promises && whole_of.is_none() && !is_vouched_for;
    }

    /// Whether no earlier life of this heir is known to have counted on another disk, or on a later state of this one.
    /// Such a life may have gone on from the last tenant's log, which then no longer tells how far the seat has come.
    pub(super) fn is_on_its_first_disk(&self, me: Seat) -> bool {
        let (own, since) = (self.standing.disk.last_rejoined, self.tenancy.since(me));
        let was_on_it = self.standing.first_disk_of == Some(since);
        if self.is_rejoined() {
            return was_on_it;
        }
        (self.lives.of(me).is_of_first_branch() || was_on_it)
            && !self.standing.answers.iter().any(|(_, it)| it.last_rejoined.outruns(&own, me, since))
    }

    /// Whether its last tenant's disk was sound, and it has been told all that this had promised. It is then as good as a disk
    /// that has restarted, however far it has come with copying that log.
    pub(super) fn has_a_whole_inheritance(&self) -> bool {
        self.standing.unconfirmed_promises.is_some()
            && self.tenancy.seat.is_some_and(|me| self.is_on_its_first_disk(me))
    }

    /// Just before it rejoins.
    pub(super) fn note_first_disk(&mut self, cx: &mut Context, me: Seat) {
        let tenancy = self.is_on_its_first_disk(me).then(|| self.tenancy.since(me));
        if std::mem::replace(&mut self.standing.first_disk_of, tenancy) != tenancy {
            self.write(cx, &Record::FirstDiskOf(tenancy));
        }
    }

    /// Returns whether its own log is now as good as this earlier tenant's.
    pub(super) fn take_log(&mut self, cx: &mut Context, me: Seat, log: &RaftLog) -> bool {
        self.drive_raft(cx);
        if self.may_install(log) {
            match self.copied() >= log.start.index {
                true => self.install_log(cx, me, log),
                false => self.group.await_snapshot(log.start.index),
            }
        }
        self.group.log().end() >= log.end()
    }

    /// Whether this log is better than the heir's own, and replaces no entry that is committed here or that a
    /// leader still counts on.
    fn may_install(&self, log: &RaftLog) -> bool {
        let own = self.group.log();
        let agrees_at = |index| index <= log.start.index || log.term(index).ok() == own.term(index).ok();
        let may_be_acknowledged = self.is_rejoined() && own.end().index > log.hard.commit;
        log.end() > own.end()
            && agrees_at(own.hard.commit)
            && (!may_be_acknowledged || agrees_at(own.end().index))
    }

    /// The objects here must include all that comes before it.
    fn install_log(&mut self, cx: &mut Context, me: Seat, log: &RaftLog) {
        let own = self.group.log().hard;
        let commit = log.hard.commit.max(own.commit);
        // The old tenant may have voted in its last term, so this life counts as having done so.
        let hard = match log.hard.term > own.term {
            true => Hard { term: log.hard.term, vote: raft_id(me), commit },
            false => Hard { commit, ..own },
        };
        if log.start.index > own.commit {
            self.write(cx, &Record::Snapshot { start: log.start, era: log.era });
            self.skip_to(log.start, log.era);
        }
        let first = log.start.index.max(own.commit) + 1;
        let entries: Vec<_> = (first..).map_while(|index| log.get(index).cloned()).collect();
        self.write(cx, &Record::Entries { after: self.group.log().before(first), entries: entries.clone() });
        self.write(cx, &Record::Hard(hard));
        self.group.log_mut().append(first, entries).expect("they follow its start");
        self.group.log_mut().hard = hard;
        self.dispatch_committed(cx);
        self.group.restart(me);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Tenant;
    use crate::rig::{ME, NEIGHBOUR, Rig};

    const SINCE: u64 = 7;

    /// It has given up waiting for the old tenant's edits, and asked for its promises.
    fn asking() -> Rig {
        let mut rig = Rig::heir(SINCE);
        rig.wait(3);
        rig.shard.replica.tick_rejoin(&mut rig.cx, crate::Seats::NONE);
        rig
    }

    /// The whole promises of the tenancy before.
    fn promises() -> Promises {
        let old = Rig::new(Tenant::founder(ME));
        old.shard.replica.promises(Some(0))
    }

    /// Whether the heir took them up.
    fn hand(rig: &mut Rig, from: NodeId, since: u64, promises: Promises) -> bool {
        let before = rig.cx.counters.votes_inherited;
        rig.shard.replica.on_promises(&mut rig.cx, from, since, Some(Box::new(promises)));
        rig.cx.counters.votes_inherited > before
    }

    #[test]
    fn promises_count_only_as_the_old_tenants_answer_to_this_heirs_question() {
        assert!(!hand(&mut Rig::heir(SINCE), NEIGHBOUR, SINCE, promises()), "it has not asked yet");
        let mut rig = asking();
        assert!(!hand(&mut rig, NodeId(1), SINCE, promises()));
        assert!(!hand(&mut rig, NEIGHBOUR, SINCE - 1, promises()));
        assert!(rig.shard.replica.awaits_promises(&rig.cx, Seat(0)));
        assert!(hand(&mut rig, NEIGHBOUR, SINCE, promises()));
        assert!(rig.replica().is_rejoined());
    }

    /// Seed 8307510 in journal/fifty-thousand-seeds.md. The heir votes for no log without that entry.
    #[test]
    fn entries_that_the_heir_cannot_take_yet_are_pooled_while_there_is_no_leader() {
        let (mut rig, mut promises) = (asking(), promises());
        (promises.log.start, promises.bar) = (LogEnd { term: 1, index: 5 }, LogEnd { term: 1, index: 6 });
        promises.log.hard = Hard { term: 1, vote: 0, commit: 5 };
        promises.log.append(6, [(1, bytes::Bytes::new())]).unwrap();
        assert!(hand(&mut rig, NEIGHBOUR, SINCE, promises.clone()));
        let pooled = rig.replica().fragments.to_vec();
        assert_eq!(Vec::from_iter(pooled.iter().map(Link::at)), [promises.bar]);
        assert!(rig.replica().progress().has_fragments.any());
    }

    #[test]
    fn promises_are_taken_once_and_never_if_their_log_is_unsound() {
        let unsound: [fn(&mut RaftLog); 2] = [|log| log.hard.commit = 1, |log| log.hard.term = MAX_COUNT];
        for spoil in unsound {
            let (mut rig, mut spoilt) = (asking(), promises());
            spoil(&mut spoilt.log);
            assert!(!hand(&mut rig, NEIGHBOUR, SINCE, spoilt));
            assert!(!hand(&mut rig, NEIGHBOUR, SINCE, promises()));
            assert!(!rig.replica().is_rejoined());
        }
    }

    /// `vouch-for-any-heir`: what the seat has promised since the move is on the other disk, and would be forgotten.
    #[test]
    fn a_word_can_count_only_for_the_disk_that_was_given_the_seat() {
        for (files, can_count) in [(0, true), (1, false)] {
            let mut rig = asking();
            // A later run.
            (rig.cx.settings.seed, rig.cx.settings.files) = (1, crate::FilesId(files));
            assert!(!hand(&mut rig, NEIGHBOUR, SINCE, Promises { intact_of: Some(0), ..promises() }));
            assert_eq!(rig.replica().standing.unconfirmed_promises.is_some(), can_count);
        }
    }

    /// `take-one-word-for-two-disks`: the last tenant's disk may be an old one, and its promises too few.
    #[test]
    fn a_word_for_an_heir_counts_only_if_a_last_tenant_that_restarted_has_had_one_too() {
        for is_vouched_for in [true, false] {
            let mut rig = asking();
            let restarted = Promises { whole_of: None, intact_of: Some(0), is_vouched_for, ..promises() };
            hand(&mut rig, NEIGHBOUR, SINCE, restarted);
            rig.replica().standing.disk.filled = true;
            rig.shard.replica.vouch(&mut rig.cx);
            rig.wait(6);
            assert_eq!(rig.shard.replica.use_word(&rig.cx).is_some(), is_vouched_for);
        }
    }

    /// Until then, the seats' logs may not be all that there are, and no bar may be lowered to them.
    #[test]
    fn a_seat_may_yet_inherit_until_its_own_heir_has_or_the_old_disk_is_destroyed() {
        let mut rig = asking();
        let mut tenants: Vec<_> =
            crate::Seats::first(5).iter().map(|it| rig.replica().tenancy.tenant(it).clone()).collect();
        tenants[1] =
            Tenant { succession: tenants[0].succession, ..crate::rig::passed(NodeId(1), NodeId(6), SINCE) };
        rig.shard.replica.place(&mut rig.cx, &tenants);
        let may = |rig: &Rig| [0, 1, 2].map(|seat| rig.shard.replica.may_yet_inherit(&rig.cx, Seat(seat)));
        assert_eq!(may(&rig), [true, true, false]);
        hand(&mut rig, NEIGHBOUR, SINCE, promises());
        assert_eq!(may(&rig), [false, true, false]);
        rig.cx.destroyed.push(NodeId(1));
        assert_eq!(may(&rig), [false; 3]);
    }
}
