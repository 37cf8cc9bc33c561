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

impl Replica {
    /// Whether a request that has `waited` so long has too little time left to cross full links.
    pub(super) fn would_end_in_doubt(&self, cx: &Context, waited: Duration) -> bool {
        waited > REQUEST_LIFE / 2 && !self.backlog_to_majority(cx).is_zero()
    }

    /// A request draws the same lot however often it is looked at, and its retry another.
    pub(super) fn sheds_claim(&self, cx: &Context, id: RequestId, arrived: Duration) -> bool {
        let backlog = match self.group.leader().filter(|it| Some(*it) != self.tenancy.seat) {
            Some(leader) => cx.peers.backlog(self.tenancy.node(leader)),
            None => self.backlog_to_majority(cx),
        };
        let lot = || xxh3_64_with_seed(&id.0, arrived.as_micros() as u64) as f64 / u64::MAX as f64;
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
        rig.replica().group.raft_mut().become_follower(1, crate::order::group::raft_id(crate::Seat(leader)));
        let visit = rig.visit();
        let sheds =
            |id: &u128| visit.replica.sheds_claim(visit.cx, RequestId(id.to_be_bytes()), Duration::ZERO);
        (0..1000).filter(sheds).count()
    };
    assert_eq!([1, 2, 4].map(|leader| refused_of_1000(leader, [0, 150, 375, 600])), [0, 0, 1000]);
    assert!((400..600).contains(&refused_of_1000(3, [0, 150, 375, 600])));
    assert_eq!([[0, 900, 0, 900], [0, 900, 900, 900]].map(|millis| refused_of_1000(0, millis)), [0, 1000]);
}
