//! Which life each seat is in.
//!
//! A vote or an acknowledgement may still be in flight when its sender comes back with a disk that
//! has forgotten it. So each carries a digest of all the lives that its sender knows, and counts only where
//! that is the receiver's too. Any quorum includes a peer that the new life has rejoined through, so whoever
//! completes a tally has either heard of the new life, and dropped the old one's part, or was early enough
//! for the new life to learn of the matter from that peer.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_lattice::Origin;
use trellis_mesh::{Lane, NodeId};
use xxhash_rust::xxh3::xxh3_64;

use crate::disk::record::Record;
use crate::host::context::Context;
use crate::message::Message;
use crate::raft::group::raft_id;
use crate::recovery::rejoin::DiskState;
use crate::replica::{Replica, node_of};
use crate::{MAX_COUNT, Seat, Seats, wire};

const COMPARE_EVERY: Duration = Duration::from_millis(50);

/// Later lives are greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Life {
    /// The map's epoch when its node got the seat.
    pub since: u64,
    /// Counts that node's starts, from 1.
    pub count: u64,
    pub origin: Origin,
    pub branch: Branch,
}

/// The lives that one disk has begun since it last rejoined, named by the first of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Branch {
    count: u64,
    origin: Origin,
}

impl Life {
    pub const UNKNOWN: Self = Self::first(0, 0, Origin(0));

    /// The first of a new branch.
    pub const fn first(since: u64, count: u64, origin: Origin) -> Self {
        Self { since, count, origin, branch: Branch { count, origin } }
    }

    /// The later of two lives of a seat, unless they ran on different disks and neither knew of the other.
    ///
    /// The lesser may then have made promises that the greater's disk lacks, and must not simply be forgotten. So they give
    /// a life after both, which no process has. The node that learns of it knows its disk to be in doubt.
    pub fn join(self, other: Self) -> Self {
        let (lesser, greater) = (self.min(other), self.max(other));
        let have_parted = lesser.branch != greater.branch && lesser.count >= greater.branch.count;
        let are_twins = lesser.count == greater.count && lesser != greater;
        let are_rivals = lesser.since == greater.since && (have_parted || are_twins);
        if are_rivals { Self::first(greater.since, greater.count + 1, greater.origin) } else { greater }
    }

    /// Whether no earlier life of its tenancy has rejoined, or run on another disk.
    pub fn is_of_first_branch(self) -> bool {
        self.branch.count == 1
    }

    pub fn node(self) -> Option<NodeId> {
        (self.count > 0).then(|| node_of(self.origin))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(#[serde(with = "postcard::fixint::le")] u64);

pub struct Lives {
    all: Vec<Life>,
    digest: Digest,
    learnt_at: [Option<Duration>; Seat::MOST],
    next_comparison: [Duration; Seat::MOST],
}

impl Lives {
    pub fn new(seats: usize) -> Self {
        Self {
            all: vec![Life::UNKNOWN; seats],
            digest: Digest::default(),
            learnt_at: Default::default(),
            next_comparison: Default::default(),
        }
    }

    pub fn all(&self) -> &[Life] {
        &self.all
    }

    pub fn of(&self, seat: Seat) -> Life {
        self.all[seat.index()]
    }

    pub fn origin(&self, seat: Seat) -> Origin {
        self.of(seat).origin
    }

    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// The seats of which a later life has become known at that time or after. What they said before may be an ended life's.
    pub fn learnt_since(&self, time: Duration) -> Seats {
        Seats::first(self.all.len())
            .iter()
            .filter(|seat| self.learnt_at[seat.index()] >= Some(time))
            .collect()
    }

    pub fn set(&mut self, seat: Seat, life: Life) {
        self.all[seat.index()] = life;
        self.digest = Digest(xxh3_64(&wire::encode(&self.all)));
    }

    pub fn restore(&mut self, lives: &[Life]) {
        for (seat, life) in (0..self.all.len() as u8).map(Seat).zip(lives) {
            self.set(seat, *life);
        }
    }
}

impl Replica {
    /// The sender's seat, if it knows the same lives as this replica. If not, starts to mend that.
    pub fn current_seat(&mut self, cx: &mut Context, from: NodeId, lives: Digest) -> Option<Seat> {
        let seat = self.tenancy.seat_of(from);
        if lives == self.lives.digest {
            return seat.filter(|seat| self.lives.of(*seat).node() == Some(from));
        }
        let next = &mut self.lives.next_comparison[seat.map_or(Seat::MOST - 1, Seat::index)];
        if cx.now() >= *next {
            *next = cx.now() + COMPARE_EVERY;
            self.send(cx, from, Lane::Order, &Message::Lives(self.lives.all.clone()));
        }
        None
    }

    pub fn on_lives(&mut self, cx: &mut Context, from: NodeId, lives: &[Life]) {
        self.learn_lives(cx, lives);
        if lives.len() == self.lives.all.len() && lives != self.lives.all {
            self.send(cx, from, Lane::Order, &Message::Lives(self.lives.all.clone()));
            self.group.resend_unacknowledged(self.tenancy.seat_of(from).into_iter().collect());
        }
    }

    pub fn learn_lives(&mut self, cx: &mut Context, lives: &[Life]) {
        if lives.iter().any(|life| life.count >= MAX_COUNT) {
            return cx.counters.messages_rejected += 1;
        }
        let mut learnt = false;
        for (seat, told) in self.tenancy.seats().iter().zip(lives).filter(|(_, it)| it.node().is_some()) {
            let life = told.join(self.lives.of(seat));
            if life > self.lives.of(seat) {
                learnt = true;
                // What Raft has yet to send was said under the lives known so far.
                self.drive_raft(cx);
                self.lives.set(seat, life);
                self.lives.learnt_at[seat.index()] = Some(cx.now());
                self.baselines.note_incarnation(life.origin);
                self.disregard(cx, seat);
            }
        }
        if learnt {
            self.write(cx, &Record::Lives(self.lives.all.clone()));
            self.reseat(cx);
            self.tick_rejoin(cx, Seats::NONE);
        }
    }

    /// Takes a seat's earlier life out of every tally.
    fn disregard(&mut self, cx: &mut Context, seat: Seat) {
        if Some(seat) == self.tenancy.seat {
            // This disk is older than it knew, or another node has the seat. `reseat` tells which.
            self.note_superseded(cx);
            if self.lives.of(seat).since == self.tenancy.since(seat) {
                self.drop_seat_past(cx);
            }
            self.set_disk_state(cx, DiskState { branch: None, ..self.standing.disk });
            return self.begin_life(cx, Some(seat));
        }
        self.standing.forget(seat);
        self.group.forget_acks();
        self.standing.acked_before = (self.group.log().end(), cx.now());
        if self.tenancy.seat.is_none() {
            return;
        }
        if self.group.leading_term().is_some() {
            let next = self.group.raft().raft_log.last_index() + 1;
            if let Some(follower) = self.group.raft_mut().mut_prs().get_mut(raft_id(seat)) {
                follower.become_probe();
                (follower.matched, follower.committed_index, follower.next_idx) = (0, 0, next);
            }
            self.group.resend_unacknowledged(self.tenancy.others());
        } else if self.group.leader().is_none_or(|leader| leader == seat) {
            self.forget_leader();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn life(count: u64, origin: u64) -> Life {
        Life::first(0, count, Origin(origin))
    }

    #[test]
    fn the_lives_of_one_disk_follow_each_other() {
        let (rejoined, unheard) = (life(4, 9), life(5, 8));
        let unheard_again = Life { branch: unheard.branch, ..life(6, 7) };
        for (earlier, later) in [(rejoined, unheard), (rejoined, unheard_again), (unheard, unheard_again)] {
            assert_eq!((earlier.join(later), later.join(earlier)), (later, later));
        }
    }

    /// Catches `forget-a-rival-life`.
    #[test]
    fn no_number_of_restarts_hides_a_life_that_ran_on_another_disk() {
        let elsewhere = life(5, 1);
        for count in 5..9 {
            let restarted = Life { branch: life(5, 2).branch, ..life(count, 2) };
            let joined = restarted.join(elsewhere);
            assert!(joined > restarted && joined == elsewhere.join(restarted));
            assert_eq!((joined.join(restarted), joined.join(elsewhere)), (joined, joined));
        }
    }
}
