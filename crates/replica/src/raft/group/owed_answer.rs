//! Putting off a follower's answer to its leader.
//!
//! The coordinator of a tentative entry counts the [acknowledgements](crate::claims::acks) itself, and its confirmation tells
//! the leader of the commit. So the leader needs no answer to that append, unless something goes wrong. A follower gives one
//! answer for several of them: with the next that cannot wait, or at the shard's next chores.
//!
//! To Raft that is only a delay in the network. It is kept short where it could be felt: while any seat is unwell or silent,
//! and at the seat to which the leader would hand over, every answer leaves at once.

use raft::StateRole;
use trellis_mesh::Health;

use super::Group;
use crate::Seat;
use crate::claims::entry::Command;
use crate::host::context::Context;
use crate::raft::raft_log::Logged;
use crate::replica::Replica;

#[derive(Clone, Copy, Default)]
pub(super) struct OwedAnswer {
    /// The term and the leader whose answers may wait.
    may_wait_in: Option<(u64, Seat)>,
    /// That leader has yet to be told of the last entries.
    is_owed: bool,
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
        let may_wait = |_: &_| {
            self.voters(cx, Health::Well) == self.tenancy.seats()
                && self.silent(cx).is_empty()
                && !self.is_first_candidate(cx)
        };
        self.group.owed_answer =
            OwedAnswer { may_wait_in: self.group.followed().filter(may_wait), is_owed: false };
    }

    /// A seat has fallen silent, and it may be a coordinator.
    pub fn must_stop_owing_answers(&self, cx: &Context) -> bool {
        self.group.owed_answer.may_wait_in.is_some() && !self.silent(cx).is_empty()
    }
}
