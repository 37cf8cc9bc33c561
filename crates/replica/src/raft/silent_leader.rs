//! Replacing a leader that has fallen silent, and may wake at any moment.
//!
//! A follower grants the first candidate its pre-vote unasked, which saves half a round trip. If the leader wakes within
//! [`CALLED_OFF_WITHIN`], nothing comes of that. If it woke later, it would lengthen the voters' logs just before they vote:
//! the candidate would lose, and the term be spent. So from then on, they put off its appends until the vote is due.
//! To Raft that is only a delay in the network.
//!
//! Each such grant names its log. A candidate whose own is too short has the longest stand in its place.

use std::ops::Range;
use std::time::Duration;

use super::election::SLACK;
use crate::host::context::Context;
use crate::replica::Replica;
use crate::{Seat, Seats};

/// Counted by each replica from when it found the leader silent.
pub const CALLED_OFF_WITHIN: Duration = Duration::from_millis(50);
/// Replicas differ a little in that, and a needless delay costs far less than a lost election.
const PUT_OFF_AFTER: Duration = Duration::from_millis(35);

/// The term whose appends are put off, and for which time.
#[derive(Default)]
pub struct SilentLeader(Option<(u64, Range<Duration>)>);

impl SilentLeader {
    pub fn puts_off(&self, term: u64, now: Duration) -> bool {
        self.0.as_ref().is_some_and(|(of, time)| *of == term && time.contains(&now))
    }
}

impl Replica {
    pub fn silent(&self, cx: &Context) -> Seats {
        self.tenancy.others().iter().filter(|seat| cx.peers.is_silent(self.tenancy.node(*seat))).collect()
    }

    pub(super) fn is_leader_silent(&self, cx: &Context) -> bool {
        self.group.leader().is_some_and(|leader| cx.peers.is_silent(self.tenancy.node(leader)))
    }

    /// Whether the election must be looked at on every tick.
    pub fn watches_silent_leader(&self, cx: &Context) -> bool {
        self.is_leader_silent(cx) || self.group.silent_leader.0.is_some()
    }

    pub(super) fn tick_silent_leader(&mut self, cx: &mut Context) {
        let (now, is_silent) = (cx.now(), self.is_leader_silent(cx));
        let is_over =
            |(_, time): &mut (u64, Range<Duration>)| now >= time.end || now < time.start && !is_silent;
        if self.group.silent_leader.0.take_if(is_over).is_some() {
            self.take_kept_appends(cx);
        }
    }

    pub(super) fn on_granting_pre_vote(&mut self, cx: &Context, candidate: Seat) {
        if self.is_leader_silent(cx) {
            let (now, round_trip) = (cx.now(), self.round_trip(cx, Seats::NONE.with(candidate)));
            let from =
                self.group.silent_leader.0.as_ref().map_or(now + PUT_OFF_AFTER, |(_, time)| time.start);
            self.group.silent_leader.0 = Some((self.group.term(), from..now + round_trip + SLACK));
        }
    }
}
