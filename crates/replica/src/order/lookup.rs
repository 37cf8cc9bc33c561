//! Saying that an id has no outcome, or never will.
//!
//! One replica cannot: the operation may have been decided a moment ago, or be held by witnesses and decided later.
//! So the question takes a turn of its own, as a *barrier*: an operation without a step. Whatever was decided
//! before it is then in the object. A barrier may also *expire* the id, after which every replica skips any step
//! under an id of that millisecond. That makes `IdExpired` final, whatever any clock says later.
//!
//! A winner that is told `IdExpired` never learns that it has won. So the record is asked before any clock, and again
//! once the barrier has passed.

use std::time::Duration;

use trellis_lattice::{Object, Point};

use crate::object::history::Recorded;
use crate::object::task::Caller;
use crate::object::visit::Visit;
use crate::spread::read::Wants;
use crate::{Answer, Frontier, IdTimes, Outcome, Refusal, RequestId};

#[derive(Clone, Copy)]
pub struct Barrier {
    pub id: RequestId,
    pub expires: bool,
    /// None if the caller only looks the id up.
    pub repeat: Option<Repeat>,
}

/// What it takes to answer an ordered request from the record.
#[derive(Clone, Copy)]
pub struct Repeat {
    pub fingerprint: u32,
    pub brief: bool,
}

impl Barrier {
    /// Not the earlier times too: if the clocks are ahead, right ids are still to come from those.
    pub fn expired_times(self) -> IdTimes {
        IdTimes::of(self.id.unix_millis()..self.id.unix_millis() + u64::from(self.expires))
    }
}

/// What this replica alone can tell of an id.
pub enum Judgement {
    Recorded(Recorded),
    /// It has no outcome here, and must not run.
    TooOld,
}

/// A barrier, the turn that it took, and when that was heard.
#[derive(Clone, Copy)]
pub struct Passed {
    barrier: Barrier,
    turn: u64,
    at: Duration,
}

impl<O: Object> Visit<'_, O> {
    pub fn judge_id(&mut self, id: RequestId) -> Judgement {
        let (expiry, head, millis) = (&self.cx.expiry, &self.slot.head, id.unix_millis());
        let is_old = millis < expiry.expired_before()
            || expiry.forgotten().contains(millis) && head.may_have_run(id)
            || head.is_too_old(id);
        match self.recorded(id) {
            Recorded::No if is_old => Judgement::TooOld,
            Recorded::Yes(outcome) if self.has_lapsed(&outcome) => Judgement::TooOld,
            recorded => Judgement::Recorded(recorded),
        }
    }

    /// Whether a new id is from too far ahead to run. Clocks that are in doubt may be behind, so they allow a day.
    pub fn is_too_far_ahead(&self, id: RequestId) -> bool {
        let least = if self.cx.expiry.is_trusted() { Duration::ZERO } else { Duration::from_secs(24 * 3600) };
        let lead = Duration::from_millis(id.unix_millis().saturating_sub(self.cx.clock.wall_micros / 1000));
        lead > self.cx.settings.limits.max_id_lead.max(least)
    }

    /// Stores drop old outcomes when it suits them. If each replica showed one until then, a caller would get
    /// `IdExpired` from some and the outcome from others, for hours.
    /// Replicas also differ in what they may drop, so an old outcome is withheld once a barrier has expired its id.
    fn has_lapsed(&self, outcome: &Outcome) -> bool {
        let (expiry, times) = (&self.cx.expiry, [outcome.id.unix_millis(), outcome.stamp / 1000]);
        let is_old = times.iter().all(|millis| *millis < expiry.expired_before());
        times.iter().all(|millis| expiry.is_droppable(*millis))
            || is_old && self.slot.head.expired.contains(times[0])
    }

    /// Takes a lookup one step on. Returns false while it has to wait here.
    pub fn look_up(&mut self, caller: &Caller, id: RequestId, passed: Option<Passed>) -> bool {
        if let Some(Passed { at, .. }) = passed.filter(|passed| self.slot.head.turn < passed.turn) {
            // The leader answered, since this replica lags. Peers may too, so they are asked again and again.
            let in_reach = self.replica.peers_in_reach(self.cx);
            if self.hear_from(in_reach, at).covers(in_reach) {
                self.hear_from(in_reach, self.cx.now());
            }
            return false;
        }
        let barrier = passed.map(|passed| passed.barrier);
        match self.judge_id(id) {
            Judgement::Recorded(Recorded::NotKnownYet) => return false,
            Judgement::Recorded(Recorded::Yes(outcome)) => {
                self.answer_from_record(caller, outcome, barrier.and_then(|it| it.repeat));
            }
            _ if barrier.is_some_and(|it| it.expires) => self.refuse(caller, Refusal::IdExpired),
            Judgement::Recorded(Recorded::No) if barrier.is_some() => self.refuse(caller, Refusal::NotFound),
            judgement => {
                let expires = matches!(judgement, Judgement::TooOld);
                self.ask_barrier(caller.clone(), Barrier { id, expires, repeat: None });
            }
        }
        true
    }

    fn answer_from_record(&mut self, caller: &Caller, outcome: Outcome, repeat: Option<Repeat>) {
        let token = caller.token(self.slot.frontier(Point::Agreed));
        let answer = match repeat {
            None => Answer::Recorded { token, outcome },
            Some(repeat) if repeat.fingerprint != outcome.fingerprint => Answer::Refused(Refusal::IdReused),
            Some(repeat) => {
                self.cx.counters.ordered_repeated += 1;
                match (!repeat.brief).then(|| self.view_for(caller.view_bytes, Point::Agreed)) {
                    Some(None) => Answer::Unknown,
                    view => Answer::Decided { token, outcome, view: view.flatten() },
                }
            }
        };
        self.answer(caller, answer);
    }

    pub fn on_barrier_passed(&mut self, caller: Caller, barrier: Barrier, agreed: &Frontier) {
        let passed = Passed { barrier, turn: agreed.turn, at: self.cx.now() };
        self.read(caller, Wants::Outcome(barrier.id, Some(passed)));
    }
}

#[test]
fn an_id_is_not_called_new_if_the_source_of_this_copy_may_have_dropped_its_outcome() {
    use crate::rig::{ME, Rig};

    let mut rig = Rig::new(crate::Tenant::founder(ME));
    rig.slot.head.forgotten = IdTimes::of(0..1000);
    let id = |millis: u128| RequestId((millis << 80).to_be_bytes());
    assert!(matches!(rig.visit().judge_id(id(999)), Judgement::TooOld));
    assert!(matches!(rig.visit().judge_id(id(1000)), Judgement::Recorded(Recorded::No)));
}

#[test]
fn an_old_outcome_is_withheld_once_a_barrier_has_expired_its_id_but_a_fresh_one_is_not() {
    use crate::object::history::{Kept, rank};
    use crate::rig::{ME, Rig};

    let id = RequestId((5000u128 << 80).to_be_bytes());
    for (stamp_millis, is_expired, is_shown) in [(5000, false, true), (9000, true, true), (5000, true, false)]
    {
        let mut rig = Rig::new(crate::Tenant::founder(ME));
        rig.cx.expiry.restore(&IdTimes::of(0..8000));
        rig.slot.head.expired = Barrier { id, expires: is_expired, repeat: None }.expired_times();
        let (unheard, bytes) = Default::default();
        let outcome = Outcome { id, fingerprint: 0, position: 1, stamp: stamp_millis * 1000, unheard, bytes };
        rig.slot.history.recent.push(Kept { newest_id: rank(id), outcome });
        assert_eq!(matches!(rig.visit().judge_id(id), Judgement::Recorded(Recorded::Yes(_))), is_shown);
    }
}
