//! Putting off a follower's answer to its leader.
//!
//! The coordinator of a tentative entry counts the [acknowledgements](crate::claims::acks) itself, and its confirmation tells
//! the leader of the commit. So the leader needs no answer to that append, unless something goes wrong. A follower gives one
//! answer for several of them: with the next that cannot wait, or at the shard's next chores.
//!
//! To Raft that is only a delay in the network. It is kept short where it could be felt: while any seat is unwell or silent,
//! and at the seat to which the leader would hand over, every answer leaves at once. So it does in a quiet shard, where no
//! later answer would take its place.

use raft::StateRole;
use trellis_mesh::Health;

use super::Group;
use crate::Seat;
use crate::claims::entry::Command;
use crate::host::context::Context;
use crate::raft::raft_log::Logged;
use crate::replica::Replica;

/// A shard is busy if it has had so many entries between two chores.
const BUSY_ENTRIES: u64 = 2;

#[derive(Clone, Copy, Default)]
pub(super) struct OwedAnswer {
    /// The term and the leader whose answers may wait.
    may_wait_in: Option<(u64, Seat)>,
    /// That leader has yet to be told of the last entries.
    is_owed: bool,
    /// The log's next index at the last chores.
    next_index: u64,
}

impl Group {
    /// Says whether it has, for these entries from the present leader.
    pub(super) fn put_off_answer(&mut self, leader: Seat, entries: &[Logged]) -> bool {
        let can_wait = |(term, command): &Logged| {
            *term == self.term()
                && Command::is_tentative(command)
                && !Command::coordinators(command).has(leader)
        };
        self.owed_answer.is_owed = self.owed_answer.may_wait_in == Some((self.term(), leader))
            && !entries.is_empty()
            && entries.iter().all(can_wait);
        self.owed_answer.is_owed
    }

    /// A log that ends in some term matches that term's leader's to its end. The answer must come before any rejection, or
    /// the leader would go back further than it need.
    pub(super) fn give_owed_answer(&mut self) {
        if std::mem::take(&mut self.owed_answer.is_owed)
            && let Some((term, leader)) = self.followed()
            && self.raft().raft_log.last_term() == term
        {
            self.answer_append(leader, self.next_index() - 1);
        }
    }

    fn followed(&self) -> Option<(u64, Seat)> {
        self.leader().filter(|_| self.raft().state == StateRole::Follower).map(|seat| (self.term(), seat))
    }
}

impl Replica {
    /// Gives the answer that is owed, and decides whether the next ones may wait.
    pub fn tick_owed_answer(&mut self, cx: &Context) {
        if self.may_promise() {
            self.group.give_owed_answer();
        }
        let next_index = self.group.next_index();
        let may_wait = |_: &_| {
            !crate::off(1) && next_index >= self.group.owed_answer.next_index + BUSY_ENTRIES
                && self.voters(cx, Health::Well) == self.tenancy.seats()
                && self.silent(cx).is_empty()
                && !self.is_first_candidate(cx)
        };
        self.group.owed_answer =
            OwedAnswer { may_wait_in: self.group.followed().filter(may_wait), is_owed: false, next_index };
    }

    /// A seat has fallen silent, and it may be a coordinator.
    pub fn must_stop_owing_answers(&self, cx: &Context) -> bool {
        self.group.owed_answer.may_wait_in.is_some() && !self.silent(cx).is_empty()
    }
}

#[test]
fn only_the_answers_to_tentative_entries_of_other_coordinators_wait_and_only_while_all_are_well() {
    use trellis_mesh::NodeId;

    use super::{raft_id, steady};
    use crate::claims::entry::Entry;
    use crate::rig::{ME, Rig};
    use crate::{Seats, wire};

    const LEADER: Seat = Seat(1);
    fn answers(rig: &mut Rig) -> Vec<u64> {
        rig.replica().group.steady.drain(..).map(|(_, it)| it.at.index).collect()
    }
    let append = |rig: &mut Rig, asker, awaits| {
        let mut entry = Entry { awaits, ..crate::claims::samples::entry(1) };
        entry.operations[0].asker = asker;
        let (group, command) = (&mut rig.replica().group, wire::encode(&Command::take(entry)).into());
        let (kind, at) = (raft::eraftpb::MessageType::MsgAppend, group.end_with_unstable());
        group.append_steadily(LEADER, steady::message(kind, 1, at, 0, [(1, command)].into()));
        answers(rig)
    };
    let tick = |rig: &mut Rig| {
        rig.shard.replica.tick_owed_answer(&rig.cx);
        answers(rig)
    };
    let (rig, witness) = (&mut Rig::new(crate::Tenant::founder(ME)), Seats::NONE.with(Seat(4)));
    let append_two = |rig: &mut Rig| [(); 2].map(|()| append(rig, Seat(2), witness)).concat();
    rig.replica().standing.rejoined = Seats::first(5);
    rig.replica().group.raft_mut().become_follower(1, raft_id(LEADER));
    assert_eq!([append_two(rig), tick(rig)].concat(), [1, 2]);
    assert_eq!(append_two(rig), [3, 4], "the leader would hand over to this seat");

    rig.cx.peers.set_cost_of_leading(ME, 900);
    tick(rig);
    let entries = [(Seat(2), witness), (Seat(0), witness), (LEADER, witness), (Seat(2), Seats::NONE)];
    assert_eq!(entries.map(|(asker, awaits)| append(rig, asker, awaits)).concat(), [7, 8]);
    assert_eq!([tick(rig), append_two(rig), tick(rig)], [vec![], vec![], vec![10]]);
    assert_eq!([tick(rig), append_two(rig)].concat(), [11, 12], "the shard was quiet");

    assert!([tick(rig), append_two(rig)].concat().is_empty());
    rig.set_health(NodeId(3), Health::Ailing);
    assert_eq!([tick(rig), append_two(rig)].concat(), [14, 15, 16]);
}
