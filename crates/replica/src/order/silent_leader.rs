//! Replacing a leader that has fallen silent, and may wake at any moment.
//!
//! A follower grants the first candidate its pre-vote unasked, which saves half a round trip. A leader that woke now would
//! lengthen the voters' logs just before the votes are asked for. The candidate would lose, and the term be spent. So
//! whoever grants such a pre-vote puts off the leader's appends for a round trip. To Raft that is only a delay in the network.

use std::time::Duration;

use super::election::SLACK;
use crate::host::context::Context;
use crate::replica::Replica;
use crate::{Seat, Seats};

#[derive(Default)]
pub struct SilentLeader {
    /// The term whose leader was last found silent, and when.
    noticed: Option<(u64, Duration)>,
    /// The term whose appends are put off, and until when.
    put_off: Option<(u64, Duration)>,
}

impl SilentLeader {
    pub fn puts_off(&self, term: u64, now: Duration) -> bool {
        self.put_off.is_some_and(|(of, until)| of == term && now < until)
    }

    pub fn was_noticed_since(&self, term: u64, since: Duration) -> bool {
        self.noticed.is_some_and(|(of, at)| of == term && at >= since)
    }
}

impl Replica {
    pub fn is_leader_silent(&self, cx: &Context) -> bool {
        self.group.leader().is_some_and(|leader| cx.peers.is_silent(self.tenancy.node(leader)))
    }

    /// Whether the election must be looked at on every tick.
    pub fn watches_silent_leader(&self, cx: &Context) -> bool {
        self.is_leader_silent(cx) || self.group.silent_leader.put_off.is_some()
    }

    pub(super) fn tick_silent_leader(&mut self, cx: &mut Context) {
        if self.is_leader_silent(cx) {
            self.group.silent_leader.noticed = Some((self.group.term(), cx.now()));
        }
        if self.group.silent_leader.put_off.take_if(|(_, until)| cx.now() >= *until).is_some() {
            self.take_kept_appends(cx);
        }
    }

    pub(super) fn on_granting_pre_vote(&mut self, cx: &Context, candidate: Seat) {
        if self.is_leader_silent(cx) {
            let until = cx.now() + self.round_trip(cx, Seats::NONE.with(candidate)) + SLACK;
            self.group.silent_leader.put_off = Some((self.group.term(), until));
        }
    }
}
