//! Whether this node sits in one of the shard's seats, and what it does as a guest.
//!
//! A *successor* is a guest that copies the shard and hears its streams. Once the map gives it the seat it
//! takes edits, waits for its predecessor's last ones, and rejoins as any new life does. The *predecessor*
//! is then a guest in turn, and erases its copy when the map has let it go and its edits are safe.

use std::time::Duration;

use smallvec::SmallVec;
use trellis_lattice::Object;
use trellis_mesh::NodeId;

use crate::disk::checkpoint::Base;
use crate::disk::job::{Job, Work};
use crate::host::context::Context;
use crate::recovery::old_disk::Provenance;
use crate::recovery::rejoin::DiskState;
use crate::recovery::succession::Promises;
use crate::replica::{Replica, node_of};
use crate::replication::progress::Progress;
use crate::shard::Shard;
use crate::{Seat, Seats, Tenant, wire};

/// A predecessor that is in reach and says nothing has probably lost its copy.
const PREDECESSOR_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Presence {
    /// Being recovered from disk.
    #[default]
    Closed,
    Open,
    Erasing,
    Gone,
}

#[derive(Default)]
pub struct Tenancy {
    pub presence: Presence,
    pub seat: Option<Seat>,
    /// As the map has them, unless a later life is known.
    tenants: SmallVec<[Tenant; 5]>,
    /// The seats with such a life. The map that is on its way may name predecessors that are unknown here.
    ahead_of_map: Seats,
    /// The epoch since which this node has had its seat.
    since: u64,
    seated_at: Duration,
    /// This run was there before the seat passed to it, so the node has shown nothing in it that a disk could have lost.
    pub is_first_run: bool,
    /// When the map last said something new of this shard.
    pub changed_at: Duration,
    /// What this node had promised when it last lost the seat.
    pub left_promises: Option<Box<Promises>>,
}

impl Tenancy {
    pub fn seats(&self) -> Seats {
        Seats::first(self.tenants.len())
    }

    pub fn others(&self) -> Seats {
        self.seat.map_or(self.seats(), |seat| self.seats().without(seat))
    }

    pub fn tenant(&self, seat: Seat) -> &Tenant {
        &self.tenants[seat.index()]
    }

    pub fn seated_for(&self, cx: &Context) -> Duration {
        cx.since(self.seated_at)
    }

    /// Whether some seat has an heir that may still await its first answers.
    pub fn has_just_passed(&self, cx: &Context, within: Duration) -> bool {
        !self.ahead_of_map.is_empty()
            || self.tenants.iter().any(|it| it.succession.is_some())
                && cx.since(self.changed_at) < PREDECESSOR_PATIENCE + within
    }

    pub fn node(&self, seat: Seat) -> NodeId {
        self.tenants[seat.index()].node
    }

    pub fn since(&self, seat: Seat) -> u64 {
        self.tenants[seat.index()].since
    }

    pub fn seat_of(&self, node: NodeId) -> Option<Seat> {
        self.tenants.iter().position(|tenant| tenant.node == node).map(|at| Seat(at as u8))
    }

    /// Everyone who wants the live changes.
    pub fn listeners(&self) -> impl Iterator<Item = NodeId> {
        self.tenants.iter().flat_map(|tenant| [Some(tenant.node), tenant.successor]).flatten()
    }

    pub fn predecessors(&self) -> impl Iterator<Item = NodeId> {
        self.tenants.iter().flat_map(|tenant| &tenant.predecessors).copied()
    }

    /// Those of this node's own seat, oldest first.
    pub fn own_predecessors(&self) -> &[NodeId] {
        self.seat.map_or(&[], |seat| &self.tenants[seat.index()].predecessors)
    }

    pub fn names(&self, node: NodeId) -> bool {
        self.listeners().chain(self.predecessors()).any(|named| named == node)
    }

    pub fn successors(&self) -> impl Iterator<Item = NodeId> {
        self.tenants.iter().filter_map(|tenant| tenant.successor)
    }

    /// The successors, and the heirs whose earlier tenants may still answer for their seats.
    pub fn incoming(&self) -> impl Iterator<Item = NodeId> {
        let heirs = self.tenants.iter().filter(|tenant| !tenant.predecessors.is_empty());
        self.successors().chain(heirs.map(|tenant| tenant.node))
    }

    pub fn is_successor(&self, node: NodeId) -> bool {
        self.successors().any(|successor| successor == node)
    }

    /// The tenant whose seat `successor` is to take. The two are in one region.
    pub fn tenant_before(&self, successor: NodeId) -> Option<NodeId> {
        self.tenants.iter().find(|tenant| tenant.successor == Some(successor)).map(|tenant| tenant.node)
    }

    pub fn is_leaving(&self, seat: Seat) -> bool {
        self.tenants[seat.index()].successor.is_some()
    }

    pub fn is_erasing(&self) -> bool {
        self.presence == Presence::Erasing
    }

    pub fn is_gone(&self) -> bool {
        matches!(self.presence, Presence::Erasing | Presence::Gone)
    }
}

impl Replica {
    pub fn is_open(&self) -> bool {
        self.tenancy.presence == Presence::Open
    }

    pub fn is_moving(&self) -> bool {
        self.tenancy
            .tenants
            .iter()
            .any(|tenant| tenant.successor.is_some() || !tenant.predecessors.is_empty())
    }

    pub fn place(&mut self, cx: &mut Context, tenants: &[Tenant]) {
        // The log has been read by now.
        self.weigh_hole(None);
        self.checkpoints.logged_runs = Default::default();
        for (seat, (old, new)) in self.tenancy.seats().iter().zip(self.tenancy.tenants.iter().zip(tenants)) {
            if new.since > old.since && Some(seat) != self.tenancy.seat {
                self.standing.forget(seat);
                self.sources.forget(old.node);
            }
        }
        if *self.tenancy.tenants != *tenants {
            (self.tenancy.tenants, self.tenancy.changed_at) = (tenants.into(), cx.now());
        }
        self.tenancy.ahead_of_map = Seats::NONE;
        let wanted = self.tenancy.listeners().any(|node| node == cx.settings.node);
        match self.tenancy.presence {
            Presence::Erasing => return,
            Presence::Gone if !wanted => return,
            _ => self.tenancy.presence = Presence::Open,
        }
        self.reseat(cx);
        self.note_forerunner(cx);
        self.sources.speak_soon();
        self.tick_rejoin(cx, Seats::NONE);
    }

    /// Works out who sits where, from the map and the lives, and takes or leaves a seat accordingly.
    pub(super) fn reseat(&mut self, cx: &mut Context) {
        for (seat, life) in self.tenancy.seats().iter().zip(self.lives.all()) {
            let tenant = &mut self.tenancy.tenants[seat.index()];
            if let Some(node) = life.node().filter(|_| life.since > tenant.since) {
                tenant.pass_to(node, life.since);
                self.tenancy.ahead_of_map = self.tenancy.ahead_of_map.with(seat);
            }
        }
        let seat = self.tenancy.seat_of(cx.settings.node);
        let since = seat.map_or(0, |seat| self.tenancy.since(seat));
        let is_new = (seat, since) != (self.tenancy.seat, self.tenancy.since);
        if is_new {
            self.begin_life(cx, seat);
            (self.tenancy.since, self.tenancy.seated_at) = (since, cx.now());
        }
        // The map drops the succession once the heir has settled.
        let succession = seat.and_then(|seat| self.tenancy.tenant(seat).succession);
        self.tenancy.is_first_run =
            self.tenancy.is_first_run && !is_new || succession.is_some_and(|it| it.heir == cx.run());
        // What the disk did in an earlier tenancy says nothing of this one, also if that ended while the node was down.
        match seat {
            None => {
                let founded_in = self.standing.disk.intact_tenancy();
                let provenance =
                    self.standing.disk.tenancy_of_log().map_or(Provenance::New, Provenance::Left);
                let DiskState { is_open_ended, last_rejoined, .. } = self.standing.disk;
                let left = DiskState {
                    founded_in,
                    provenance,
                    is_open_ended,
                    last_rejoined,
                    ..DiskState::default()
                };
                self.set_disk_state(cx, left);
            }
            // A disk that has lost its checkpoint knows no life. If the map says that the move is over, its log is of this tenancy.
            Some(seat)
                if self.lives.of(seat).node().is_none()
                    && succession.is_none()
                    && self.standing.disk.forgot.is_some() => {}
            Some(seat) if is_new && self.lives.of(seat).since != since => {
                // A catch-up that has just ended still counts as wanted, until the next look.
                self.tick_catch_up(cx, false);
                let filled = self.sources.has_copy && self.follows_streams();
                // So is what follows a hole from before the move. Without that, the disk would count as an empty one.
                let DiskState { forgot, is_open_ended, .. } = self.standing.disk;
                let is_over = succession.is_none() && !self.tenancy.ahead_of_map.has(seat);
                let forgot =
                    forgot.filter(|_| is_over && self.checkpoints.salvage.reaches_tenancy(seat, since));
                let is_open_ended = is_open_ended && forgot.is_some();
                self.keep_seat_past(cx, seat);
                self.set_disk_state(cx, DiskState { filled, forgot, is_open_ended, ..DiskState::default() });
            }
            Some(_) => {}
        }
        if is_new {
            if seat.is_none() {
                self.sources.has_copy = false;
            }
            self.tick_progress(cx, self.tenancy.seats());
        }
    }

    pub fn begin_life(&mut self, cx: &mut Context, seat: Option<Seat>) {
        // Whatever Raft has done so far must reach the log before it starts afresh.
        self.drive_raft(cx);
        let since = self.tenancy.since;
        let has_passed_on = |seat| self.tenancy.since(seat).max(self.lives.of(seat).since) > since;
        // A life that was never announced has promised nothing, and must not replace the promises of the one before.
        if self.standing.announced && self.tenancy.seat.is_some_and(has_passed_on) {
            self.tenancy.left_promises = Some(Box::new(self.promises(self.is_rejoined().then_some(since))));
        }
        if self.standing.announced && seat.is_none() && !self.is_rejoined() {
            self.doubt_earlier_edits(cx);
        }
        self.tenancy.seat = seat;
        self.group.restart(seat.unwrap_or(Seat(0)));
        self.standing.anew();
        self.leadership = Default::default();
    }

    /// Whether an earlier tenant is in reach and may still have edits that it acknowledged for this region.
    pub fn awaits_predecessor(&self, cx: &Context) -> bool {
        self.tenancy.seated_for(cx) < PREDECESSOR_PATIENCE
            && self.tenancy.own_predecessors().iter().any(|node| cx.reaches(*node) && !self.is_drained(*node))
    }

    /// The seats whose earlier tenants may have acknowledged edits that are lacking here.
    pub fn undrained(&self) -> Seats {
        // One that is still salvaging its log has acknowledged more than its progress names.
        let names_all = |node| self.sources.get(node).is_some_and(|source| source.progress.accounted_for);
        let is_undrained = |seat: &Seat| {
            !self
                .tenancy
                .tenant(*seat)
                .predecessors
                .iter()
                .all(|node| self.is_drained(*node) && names_all(*node))
        };
        self.tenancy.seats().iter().filter(is_undrained).collect::<Seats>().or(self.tenancy.ahead_of_map)
    }

    /// Whether some earlier tenant could still bring edits that are lacking here. The map names a destroyed one
    /// until its heir has settled, so an heir that waited for it would wait for ever.
    pub fn may_yet_be_handed_edits(&self, cx: &Context) -> bool {
        !self.tenancy.ahead_of_map.is_empty()
            || self.tenancy.predecessors().any(|node| !cx.destroyed.contains(&node) && !self.is_drained(node))
    }

    /// One that has yet to hand over may never do so, as when its disk is destroyed.
    pub fn has_all_edits_of_predecessors(&self) -> bool {
        let has_all = |node: NodeId| self.last_word_of(node).is_some_and(|it| !it.may_lack_earlier_edits);
        self.tenancy.own_predecessors().iter().all(|&node| has_all(node) && self.is_drained(node))
    }

    pub fn awaits_own_handover(&self, cx: &Context) -> bool {
        self.tenancy
            .own_predecessors()
            .iter()
            .any(|node| !cx.destroyed.contains(node) && !self.is_drained(*node))
    }

    fn is_drained(&self, node: NodeId) -> bool {
        self.last_word_of(node).is_some_and(|progress| {
            let have = self.streams.have();
            progress.have.iter().all(|dot| node_of(dot.origin) != node || have.has(dot))
        })
    }

    /// A predecessor's progress from after it lost its seat. That it has no seat is not enough: it said so before its
    /// tenancy too, and a replica that was cut off has heard nothing since. So it must know of the present tenant.
    pub(super) fn last_word_of(&self, node: NodeId) -> Option<&Progress> {
        let progress = &self.sources.get(node)?.progress;
        let seat = self.tenancy.tenants.iter().position(|tenant| tenant.predecessors.contains(&node))?;
        (*progress.tenancies.get(seat)? >= self.tenancy.tenants[seat].since).then_some(progress)
    }

    /// A new tenant counts only once enough others have answered it. Without them, a move would cost a vote.
    /// A destroyed disk has no vote to lose: its successor is then no worse than the same node back on an empty one.
    pub fn is_ready_to_succeed(&self, cx: &Context) -> bool {
        let could_answer = |tenant: &&Tenant| {
            tenant.successor != Some(cx.settings.node)
                && cx.reaches(tenant.node)
                && self.sources.get(tenant.node).is_some_and(|source| source.progress.rejoined)
        };
        let seats = self.tenancy.tenants.len();
        let enough = (seats + 1).saturating_sub(self.majority()).min(seats.saturating_sub(1));
        let is_vacant =
            |it: &Tenant| it.successor == Some(cx.settings.node) && cx.destroyed.contains(&it.node);
        let tenants = || self.tenancy.tenants.iter();
        self.sources.has_copy
            && (tenants().any(is_vacant) || tenants().filter(could_answer).count() >= enough)
    }

    pub fn has_handed_over(&self) -> bool {
        if self.tenancy.seat.is_some() {
            return false;
        }
        let have = self.streams.have();
        // Only this node may know that its disk has lost edits. That must outlast it, as the edits that it has must.
        let has_heard = |it: &Progress| {
            !self.losses.is_unaccepted() || it.losses == self.losses.digest() && it.accounted_for
        };
        let has_all = |seat: &Seat| {
            let theirs = self.sources.get(self.tenancy.node(*seat)).map(|source| &source.progress);
            theirs.is_some_and(|it| it.seated && !it.damaged && it.have.covers(&have) && has_heard(it))
        };
        self.strays.len() == 0
            && !self.damage.withholds_progress(self.id)
            && !self.checkpoints.is_salvaging()
            && !self.checkpoints.salvage.has_gaps()
            && self.tenancy.seats().iter().filter(has_all).count() >= self.majority()
    }
}

impl<O: Object> Shard<O> {
    pub fn tick_departure(&mut self, cx: &mut Context) {
        let replica = &mut self.replica;
        // On a full disk, a checkpoint may be waiting for the room that this would free.
        let quiet = self.cache.pending() == 0 && (cx.disk_full || !replica.checkpoints.is_writing());
        if replica.tenancy.seat.is_none()
            && !replica.tenancy.names(cx.settings.node)
            && quiet
            && replica.has_handed_over()
        {
            replica.tenancy.presence = Presence::Erasing;
            replica.setbacks += 1;
            replica.break_off_catch_up(cx);
            // A scan that is queued would find the store erased.
            replica.listings.clear();
            let tombstone = Base::tombstone(
                replica.id,
                replica.checkpoints.generation + 1,
                cx.expiry.forgotten().clone(),
            );
            cx.outbox.run(Job { shard: replica.id, work: Work::Erase(wire::encode(&tombstone)) });
        }
    }

    pub fn erased(&mut self, cx: &mut Context) {
        let fresh = Replica::new(cx, self.replica.id);
        let old = std::mem::replace(&mut self.replica, fresh);
        self.cache.clear(cx, self.replica.id);
        // The node asks for each watch only once, and the shard may come back while they last.
        self.replica.watched = old.watched;
        self.replica.setbacks = old.setbacks;
        self.replica.checkpoints.start_at(old.checkpoints.generation + 1);
        self.replica.tenancy.presence = Presence::Gone;
        self.replica.place(cx, &old.tenancy.tenants);
    }
}

#[cfg(test)]
mod tests {
    use trellis_lattice::Seen;
    use trellis_mesh::Health;

    use super::*;
    use crate::object::task::Task;
    use crate::rig::{ME, NEIGHBOUR, Rig, edits, key, passed};

    const SINCE: u64 = 7;
    const FIRST: Seats = Seats::NONE.with(Seat(0));

    /// The old tenant says that it has no seat, going by a map of this epoch.
    fn hear_farewell(rig: &mut Rig, epoch: u64, change: impl FnOnce(&mut Progress)) {
        rig.hear(NEIGHBOUR, |it| {
            (it.seated, it.tenancies) = (false, vec![epoch, 0, 0, 0, 0]);
            change(it);
        });
    }

    /// Whether its region is unheard, an edit may yet come, and the heir waits.
    fn doubts(rig: &Rig) -> [bool; 3] {
        let replica = &rig.shard.replica;
        let is_unheard = replica.undrained() == FIRST;
        [is_unheard, replica.may_yet_be_handed_edits(&rig.cx), replica.awaits_predecessor(&rig.cx)]
    }

    #[test]
    fn an_old_tenant_is_drained_once_it_knows_that_it_has_left_and_its_own_edits_are_here() {
        let mut rig = Rig::heir(SINCE);
        assert_eq!(doubts(&rig), [true; 3], "it has said nothing");
        rig.hear(NEIGHBOUR, |_| ());
        assert_eq!(doubts(&rig), [true; 3], "it may still take edits");
        hear_farewell(&mut rig, SINCE - 1, |_| ());
        assert_eq!(doubts(&rig), [true; 3], "that may be from before its tenancy");
        hear_farewell(&mut rig, SINCE, |it| it.have = edits(NEIGHBOUR, 2));
        rig.replica().resume_streams(&edits(NEIGHBOUR, 1));
        assert_eq!(doubts(&rig), [true; 3], "one of its edits is missing");
        rig.replica().resume_streams(&edits(NEIGHBOUR, 2));
        assert_eq!(doubts(&rig), [false; 3]);
        hear_farewell(&mut rig, SINCE, |it| it.have = edits(NodeId(1), 9));
        assert_eq!(doubts(&rig), [false; 3], "other regions speak for their own edits");
        hear_farewell(&mut rig, SINCE, |it| it.accounted_for = false);
        assert_eq!(doubts(&rig), [true, false, false], "it has edits that it does not name");
    }

    #[test]
    fn an_heir_waits_only_so_long_and_for_no_destroyed_disk_but_its_region_stays_unheard() {
        let mut rig = Rig::heir(SINCE);
        rig.wait(PREDECESSOR_PATIENCE.as_secs());
        assert_eq!(doubts(&rig), [true, true, false]);
        rig.cx.destroyed.push(NEIGHBOUR);
        assert_eq!(doubts(&rig), [true, false, false]);
        rig.replica().tenancy.ahead_of_map = FIRST;
        assert_eq!(doubts(&rig), [true, true, false], "there may have been tenants in between");
    }

    #[test]
    fn an_heir_takes_no_edits_while_the_old_tenant_may_still_speak_for_the_region() {
        let mut rig = Rig::heir(SINCE);
        assert!(rig.shard.replica.is_unannounced_heir(&rig.cx));
        rig.hear(NEIGHBOUR, |_| ());
        assert!(rig.shard.replica.is_unannounced_heir(&rig.cx));
        hear_farewell(&mut rig, SINCE - 1, |_| ());
        assert!(rig.shard.replica.is_unannounced_heir(&rig.cx));
        hear_farewell(&mut rig, SINCE, |_| ());
        assert!(!rig.shard.replica.is_unannounced_heir(&rig.cx));
    }

    #[test]
    fn a_seat_counts_as_rejoined_only_for_the_tenant_that_said_so() {
        let mut rig = Rig::new(Tenant::founder(ME));
        let mut tenants = rig.replica().tenancy.tenants.clone();
        rig.replica().standing.rejoined = Seats::first(5);
        tenants[1].pass_to(NodeId(6), SINCE);
        rig.shard.replica.place(&mut rig.cx, &tenants);
        assert_eq!(rig.replica().standing.rejoined, Seats::first(5).without(Seat(1)));
    }

    /// An heir would take them for all that the seat has promised, though a later incarnation may have promised more.
    #[test]
    fn promises_are_set_aside_when_the_seat_passes_on_and_not_when_an_incarnation_ends() {
        let mut rig = Rig::new(Tenant::founder(ME));
        rig.shard.replica.begin_life(&mut rig.cx, Some(Seat(0)));
        assert!(rig.replica().tenancy.left_promises.is_none());
        let mut rig = Rig::new(Tenant::founder(ME));
        rig.place(passed(ME, NEIGHBOUR, SINCE));
        assert!(rig.replica().tenancy.left_promises.is_some());
    }

    #[test]
    fn a_successor_is_ready_with_a_copy_and_three_other_seats_that_could_answer_it() {
        let mut rig = Rig::new(Tenant { successor: Some(ME), ..Tenant::founder(NEIGHBOUR) });
        let is_ready = |rig: &Rig| rig.shard.replica.is_ready_to_succeed(&rig.cx);
        rig.replica().sources.has_copy = true;
        [NEIGHBOUR, NodeId(1), NodeId(2), NodeId(4)].into_iter().for_each(|node| rig.hear(node, |_| ()));
        rig.hear(NodeId(3), |it| it.rejoined = false);
        rig.set_health(NodeId(4), Health::Down);
        assert!(!is_ready(&rig));
        rig.hear(NodeId(3), |_| ());
        assert!(is_ready(&rig));
        rig.replica().sources.has_copy = false;
        assert!(!is_ready(&rig));
    }

    /// It has one edit, and the map has let it go.
    fn departed() -> Rig {
        let mut rig = Rig::new(Tenant::founder(ME));
        rig.replica().resume_streams(&edits(ME, 1));
        rig.place(Tenant { predecessors: Vec::new(), ..passed(ME, NEIGHBOUR, SINCE) });
        [NEIGHBOUR, NodeId(1), NodeId(2)].into_iter().for_each(|node| rig.hear(node, |_| ()));
        rig
    }

    /// The tombstone, if it erases its copy now.
    fn depart(rig: &mut Rig) -> Option<Base> {
        rig.shard.tick_departure(&mut rig.cx);
        rig.output().jobs.into_iter().find_map(|job| match job.work {
            Work::Erase(tombstone) => wire::decode(&tombstone).ok(),
            _ => None,
        })
    }

    #[test]
    fn only_on_a_full_disk_is_a_copy_erased_while_its_checkpoint_is_unfinished() {
        let mut rig = departed();
        rig.wait(1);
        rig.shard.checkpoint(&mut rig.cx);
        assert!(rig.replica().checkpoints.is_writing() && depart(&mut rig).is_none());
        rig.cx.disk_full = true;
        assert!(depart(&mut rig).is_some());
    }

    #[test]
    fn watches_outlast_the_erasure_of_their_shard() {
        let mut rig = departed();
        rig.replica().watch(key(), true);
        depart(&mut rig).unwrap();
        rig.shard.erased(&mut rig.cx);
        assert!(rig.replica().watched.contains(&key()));
    }

    /// A backup may be reading the store, and the shard may be back before it has finished.
    #[test]
    fn an_erasure_is_a_setback_from_before_the_store_changes_until_after_the_shard_is_back() {
        let mut rig = departed();
        assert_eq!(rig.replica().setbacks, 0, "to lose the seat takes nothing from the store");
        depart(&mut rig).unwrap();
        assert_eq!(rig.replica().setbacks, 1);
        rig.place(passed(NEIGHBOUR, ME, SINCE + 1));
        rig.shard.erased(&mut rig.cx);
        assert_eq!((rig.replica().tenancy.seat, rig.replica().setbacks), (Some(Seat(0)), 1));
    }

    #[test]
    fn a_copy_is_erased_only_when_a_majority_has_all_that_is_in_it() {
        let obstacles: [fn(&mut Rig); 7] = [
            |rig| rig.hear(NodeId(2), |it| it.damaged = true),
            |rig| rig.hear(NodeId(2), |it| it.have = Seen::default()),
            |rig| rig.hear(NodeId(2), |it| it.seated = false),
            |rig| rig.replica().strays.insert(Duration::ZERO, key(), edits(NodeId(3), 2)),
            |rig| rig.replica().note_lost_object(&key()),
            |rig| rig.shard.run(&mut rig.cx, &key(), Task::Touch),
            |rig| rig.place(passed(ME, NEIGHBOUR, SINCE)),
        ];
        for (number, obstacle) in obstacles.into_iter().enumerate() {
            let mut rig = departed();
            obstacle(&mut rig);
            assert!(depart(&mut rig).is_none(), "obstacle {number}");
        }
        assert!(depart(&mut departed()).is_some());
    }

    /// A start replays the log from the base's generation on.
    #[test]
    fn a_tombstone_hides_the_old_copys_log_and_none_of_the_next_ones() {
        let mut rig = departed();
        let old_generation = rig.replica().checkpoints.generation;
        let tombstone = depart(&mut rig).unwrap();
        assert!(tombstone.generation > old_generation);
        rig.place(passed(NEIGHBOUR, ME, SINCE + 1));
        assert_eq!(rig.replica().tenancy.seat, None, "what it took now would be erased");
        rig.shard.erased(&mut rig.cx);
        assert_eq!(rig.replica().tenancy.seat, Some(Seat(0)));
        assert!(rig.replica().streams.have().is_empty());
        assert!(rig.replica().checkpoints.generation >= tombstone.generation);
    }
}
