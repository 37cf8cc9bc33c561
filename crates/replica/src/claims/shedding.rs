//! Refusing the claims that a full link cannot carry.
//!
//! Once offered, a claim can end only in its outcome or in `Unknown`. If all were offered, the queue would grow until
//! all ended so, and elections would take what is left. So the longer the queue, the more are held
//! back, and soon refused.

use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::RequestId;
use crate::host::context::{Context, REQUEST_LIFE};
use crate::replica::Replica;

/// A claim may cross three such queues. The slope between the two is gentle, since word of a queue is 200 ms old.
const REFUSE_SOME_FROM: Duration = Duration::from_millis(150);
const REFUSE_ALL_FROM: Duration = Duration::from_millis(600);
/// An id that arrives this old may be a repeat after `Unknown`. A refusal would leave that in doubt, so it is refused last.
const MAY_BE_IN_DOUBT_FROM: Duration = Duration::from_secs(3);

impl Replica {
    /// Whether a request that has `waited` so long has too little time left to cross full links.
    pub(super) fn would_end_in_doubt(&self, cx: &Context, waited: Duration) -> bool {
        let backlog = self.backlog_of_offers(cx).max(self.backlog_to_majority(cx));
        !backlog.is_zero() && waited + 2 * backlog > REQUEST_LIFE / 2
    }

    /// On the way to the leader, or from here to a majority if this replica leads.
    pub(super) fn backlog_of_offers(&self, cx: &Context) -> Duration {
        match self.group.leader().filter(|it| Some(*it) != self.tenancy.seat) {
            Some(leader) => cx.peers.backlog(self.tenancy.node(leader)),
            None => self.backlog_to_majority(cx),
        }
    }

    /// A request draws the same lot however often it is looked at, and its retry another.
    pub(super) fn sheds_claim(&self, cx: &Context, id: RequestId, arrived: Duration) -> bool {
        let backlog = self.backlog_of_offers(cx);
        let lot = || {
            let age = Duration::from_millis((cx.clock.wall_micros / 1000).saturating_sub(id.unix_millis()));
            let drawn = xxh3_64_with_seed(&id.0, arrived.as_micros() as u64) as f64 / u64::MAX as f64;
            if age >= MAY_BE_IN_DOUBT_FROM + cx.since(arrived) { 1.0 } else { drawn }
        };
        backlog > REFUSE_SOME_FROM
            && backlog > REFUSE_SOME_FROM + (REFUSE_ALL_FROM - REFUSE_SOME_FROM).mul_f64(lot())
    }
}

#[test]
fn claims_are_refused_as_the_backlog_grows_on_the_way_to_their_leader_or_to_its_majority() {
    let refused_of_1000 = |leader, millis: [u64; 4]| {
        let mut rig = crate::rig::Rig::new(crate::Tenant::founder(crate::rig::ME));
        for (seat, millis) in (1..).map(crate::Seat).zip(millis) {
            let node = rig.replica().tenancy.node(seat);
            rig.cx.peers.set_backlog(node, Duration::from_millis(millis));
        }
        rig.replica().group.raft_mut().become_follower(1, crate::raft::group::raft_id(crate::Seat(leader)));
        let visit = rig.visit();
        let sheds =
            |id: &u128| visit.replica.sheds_claim(visit.cx, RequestId(id.to_be_bytes()), Duration::ZERO);
        (0..1000).filter(sheds).count()
    };
    assert_eq!([1, 2, 4].map(|leader| refused_of_1000(leader, [0, 150, 375, 600])), [0, 0, 1000]);
    assert!((400..600).contains(&refused_of_1000(3, [0, 150, 375, 600])));
    assert_eq!([[0, 900, 0, 900], [0, 900, 900, 900]].map(|millis| refused_of_1000(0, millis)), [0, 1000]);
}

#[cfg(test)]
fn behind_a_backlog(millis: u64) -> crate::rig::Rig {
    let mut rig = crate::rig::Rig::new(crate::Tenant::founder(crate::rig::ME));
    let leader = rig.replica().tenancy.node(crate::Seat(1));
    rig.cx.peers.set_backlog(leader, Duration::from_millis(millis));
    rig.replica().group.raft_mut().become_follower(1, crate::raft::group::raft_id(crate::Seat(1)));
    rig
}

#[test]
fn a_repeat_that_may_be_in_doubt_goes_before_new_claims() {
    let mut rig = behind_a_backlog(575);
    rig.cx.clock.wall_micros = 60_000_000;
    let visit = rig.visit();
    let refused_of_100 = |made_at_millis: u128| {
        let ids = (0..100).map(|number| RequestId((made_at_millis << 80 | number).to_be_bytes()));
        ids.filter(|id| visit.replica.sheds_claim(visit.cx, *id, visit.cx.now())).count()
    };
    assert!(matches!([55_000, 59_000].map(refused_of_100), [0, 80..=100]));
}

#[test]
fn the_longer_the_backlog_to_its_leader_the_more_time_a_claim_must_have_left() {
    let is_too_late = |backlog| {
        let mut rig = behind_a_backlog(backlog);
        let visit = rig.visit();
        visit.replica.would_end_in_doubt(visit.cx, Duration::from_secs(1))
    };
    assert_eq!([0, 300, 800].map(is_too_late), [false, false, true]);
}
