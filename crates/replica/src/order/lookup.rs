//! Saying that an id has no outcome, or never will.
//!
//! One replica cannot: the operation may have been decided a moment ago, or be held by witnesses and decided later.
//! So the question takes a turn of its own, as a *barrier*: an operation without a step. Whatever was decided
//! before it is then in the object. A barrier may also *expire* the id, after which every replica skips any step
//! under that id or an older one. That makes `IdExpired` final, whatever any clock says later.

use std::time::Duration;

use trellis_lattice::{Object, Point};

use crate::object::history::Recorded;
use crate::object::task::Caller;
use crate::object::visit::Visit;
use crate::spread::read::Wants;
use crate::{Answer, Frontier, Refusal, RequestId};

#[derive(Clone, Copy)]
pub struct Barrier {
    pub id: RequestId,
    pub expires: bool,
}

impl Barrier {
    pub fn expires_before(self) -> u64 {
        if self.expires { self.id.unix_millis() + 1 } else { 0 }
    }
}

/// What this replica alone can tell of an id.
pub enum Judgement {
    Recorded(Recorded),
    TooOld,
}

/// The turn that a lookup's barrier took, and when that was heard.
#[derive(Clone, Copy)]
pub struct Passed {
    turn: u64,
    at: Duration,
}

impl<O: Object> Visit<'_, O> {
    pub fn judge_id(&mut self, id: RequestId) -> Judgement {
        if id.unix_millis() < self.cx.expiry.expired_before() {
            return Judgement::TooOld;
        }
        match self.recorded(id) {
            Recorded::No if self.slot.head.is_too_old(id) => Judgement::TooOld,
            recorded => Judgement::Recorded(recorded),
        }
    }

    /// Takes a lookup one step on. Returns false while it has to wait here.
    pub fn look_up(&mut self, caller: &Caller, id: RequestId, barrier: Option<Passed>) -> bool {
        if let Some(Passed { at, .. }) = barrier.filter(|passed| self.slot.head.turn < passed.turn) {
            // The leader answered, since this replica lags. Peers may too, so they are asked again and again.
            let in_reach = self.replica.peers_in_reach(self.cx);
            if self.hear_from(in_reach, at).covers(in_reach) {
                self.hear_from(in_reach, self.cx.now());
            }
            return false;
        }
        match self.judge_id(id) {
            Judgement::Recorded(Recorded::NotKnownYet) => return false,
            Judgement::Recorded(Recorded::Yes(outcome)) => {
                let token = caller.token(self.slot.frontier(Point::Agreed));
                self.answer(caller, Answer::Recorded { token, outcome });
            }
            Judgement::Recorded(Recorded::No) if barrier.is_some() => self.refuse(caller, Refusal::NotFound),
            Judgement::Recorded(Recorded::No) => {
                self.ask_barrier(caller.clone(), Barrier { id, expires: false })
            }
            Judgement::TooOld => self.ask_barrier(caller.clone(), Barrier { id, expires: true }),
        }
        true
    }

    pub fn on_barrier_passed(&mut self, caller: Caller, barrier: Barrier, agreed: &Frontier) {
        if barrier.expires {
            return self.answer(&caller, Answer::Refused(Refusal::IdExpired));
        }
        self.read(caller, Wants::Outcome(barrier.id, Some(Passed { turn: agreed.turn, at: self.cx.now() })));
    }
}

#[test]
fn an_id_is_not_called_new_if_the_source_of_this_copy_may_have_dropped_its_outcome() {
    use crate::rig::{ME, Rig};

    let mut rig = Rig::new(crate::Tenant::founder(ME));
    rig.slot.head.forgotten_before = 1000;
    let id = |millis: u128| RequestId((millis << 80).to_be_bytes());
    assert!(matches!(rig.visit().judge_id(id(999)), Judgement::TooOld));
    assert!(matches!(rig.visit().judge_id(id(1000)), Judgement::Recorded(Recorded::No)));
}
