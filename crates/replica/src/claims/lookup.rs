//! Saying that an id has no outcome, or never will.
//!
//! One replica cannot: the operation may have been decided a moment ago, or be in some logs and decided later.
//! So the question takes a turn of its own, as a *barrier*: an operation without a step. Whatever was decided
//! before it is then in the object. A barrier may also *expire* the id, after which every replica skips any step
//! under an id of that millisecond. That makes `IdExpired` final, whatever any clock says later.
//!
//! A winner that is told `IdExpired` never learns that it has won. So the record is asked before any clock, and again
//! once the barrier has passed.
//!
//! Stores drop old outcomes when it suits them, so one replica may lack an outcome that another still has. Before it says
//! `IdExpired`, a second barrier makes every replica *withhold* that outcome. And a replica shows so old an outcome only
//! behind a barrier of its own, which brings it any such word.
//!
//! It does the same for a caller whose token has a turn that it lacks, since that turn may have erased the outcome.

use std::ops::Range;
use std::time::Duration;

use trellis_lattice::{Object, Point};
use trellis_mesh::Clock;

use crate::object::history::Recorded;
use crate::object::task::Caller;
use crate::object::visit::Visit;
use crate::recovery::gate::{Need, Passage};
use crate::replication::read::Wants;
use crate::{Answer, Frontier, IdTimes, Outcome, Refusal, RequestId, Token, receipts};

#[derive(Clone, Copy)]
pub struct Barrier {
    pub id: RequestId,
    pub expires: bool,
    /// So many milliseconds after the id's expire with it.
    pub later_millis: u64,
    /// Only if it also expires the id.
    pub withholds: bool,
    /// None if the caller only looks the id up.
    pub repeat: Option<Repeat>,
    /// It is about no id, but about the caller's token: see [`Self::for_token`].
    pub token_refusal: Option<Refusal>,
}

/// What it takes to answer an ordered request from the record.
#[derive(Clone, Copy)]
pub struct Repeat {
    pub fingerprints: [crate::Fingerprint; 2],
    pub brief: bool,
}

impl Barrier {
    /// The first that must pass before such a judgement may be given. It withholds nothing: a replica that merely lags
    /// would take from a winner the outcome that the barrier is about to bring.
    pub fn first(id: RequestId, judgement: &Judgement, repeat: Option<Repeat>) -> Self {
        Self {
            id,
            expires: matches!(judgement, Judgement::TooOld),
            later_millis: 0,
            withholds: false,
            repeat,
            token_refusal: None,
        }
    }

    /// Finds out whether the turn in the caller's token was given up. It was, if even this takes an earlier one.
    /// Otherwise, and if it does not pass, the caller gets `refusal`.
    pub fn for_token(refusal: Refusal) -> Self {
        Self {
            id: RequestId([0; 16]),
            expires: false,
            later_millis: 0,
            withholds: false,
            repeat: None,
            token_refusal: Some(refusal),
        }
    }

    /// Only expires the ids from these Unix milliseconds, of which there is at least one.
    pub fn expiring(times: Range<u64>) -> Self {
        Self {
            id: RequestId((u128::from(times.start) << 80).to_be_bytes()),
            expires: true,
            later_millis: times.end - times.start - 1,
            ..Self::for_token(Refusal::IdExpired)
        }
    }

    /// Not the earlier times too: if the clocks are ahead, right ids are still to come from those.
    pub fn expired_times(self) -> IdTimes {
        IdTimes::of(
            self.id.unix_millis()..self.id.unix_millis() + u64::from(self.expires) + self.later_millis,
        )
    }

    /// The id of the barrier's operation, whose time says whether it withholds.
    pub fn own_id(self, mut random: RequestId) -> RequestId {
        const TIME_BYTES: usize = 6;
        if self.withholds {
            random.0[..TIME_BYTES].copy_from_slice(&self.id.0[..TIME_BYTES]);
        }
        random
    }
}

/// What this replica alone can tell of an id.
pub enum Judgement {
    Recorded(Recorded),
    /// A turn that this replica lacks may have erased it. Or it is so old that another replica may have dropped it, and said `IdExpired`.
    MayBeWithheld(Outcome),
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
    pub(super) fn judge_id(&mut self, id: RequestId, token: &Token) -> Judgement {
        match self.judge_id_by_age(id) {
            Judgement::Recorded(Recorded::Yes(outcome)) if token.frontier.turn > self.slot.head.turn => {
                Judgement::MayBeWithheld(outcome)
            }
            judgement => judgement,
        }
    }

    fn judge_id_by_age(&mut self, id: RequestId) -> Judgement {
        if receipts::round_of_alias(id).is_some() {
            return Judgement::Recorded(self.recorded(id));
        }
        let is_given_up = self.gate(Need::Id(id)) != Passage::Go;
        let (expiry, head, millis) = (&self.cx.expiry, &self.slot.head, id.unix_millis());
        let is_old = millis < expiry.expired_before()
            || expiry.forgotten().contains(millis) && head.may_have_run(id)
            || head.is_too_old(id)
            || is_given_up;
        // It is in doubt until it has heard a majority's clocks. A clock that is fast costs only a barrier.
        let age = Duration::from_millis(self.latest_unix_millis().saturating_sub(millis));
        let may_be_withheld = is_old || self.cx.clock.unpassed_micros == 0 || age > expiry.life();
        match self.recorded(id) {
            Recorded::No if is_old || self.gate(Need::NewId(id)) == Passage::Refuse(Refusal::IdExpired) => {
                Judgement::TooOld
            }
            Recorded::Yes(outcome) if self.has_lapsed(&outcome) => Judgement::TooOld,
            Recorded::Yes(outcome) if may_be_withheld => Judgement::MayBeWithheld(outcome),
            recorded => Judgement::Recorded(recorded),
        }
    }

    /// Whether a new id is from too far ahead to run.
    pub(super) fn is_too_far_ahead(&mut self, id: RequestId) -> bool {
        let lead = Duration::from_millis(id.unix_millis().saturating_sub(self.latest_unix_millis()));
        self.gate(Need::IdLead(lead)) != Passage::Go
            || self.gate(Need::NewId(id)) == Passage::Refuse(Refusal::IdAhead)
    }

    /// The latest that it may be. This replica's own clock may be slow, and a bare majority's votes do not overrule it.
    fn latest_unix_millis(&self) -> u64 {
        let Clock { wall_micros, unpassed_micros, .. } = self.cx.clock;
        wall_micros.max(unpassed_micros) / 1000
    }

    /// An outcome that any store may drop is shown by none, or the answer would depend on which replica is asked first.
    /// That waits for its stamp too, for the sake of a winner whose id was old when it ran.
    fn has_lapsed(&self, outcome: &Outcome) -> bool {
        let times = [outcome.id.unix_millis(), outcome.stamp / 1000];
        times.iter().all(|millis| self.cx.expiry.is_droppable(*millis))
            || self.slot.head.withholds(outcome.id)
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
        let (judgement, repeat) = (self.judge_id(id, &caller.token), barrier.and_then(|it| it.repeat));
        let mut needed = Barrier::first(id, &judgement, repeat);
        needed.withholds = needed.expires
            && barrier.is_some()
            && self.slot.head.may_lack_outcome(id, self.cx.expiry.forgotten());
        let has_passed =
            barrier.is_some_and(|it| it.expires >= needed.expires && it.withholds >= needed.withholds);
        match judgement {
            Judgement::Recorded(Recorded::NotKnownYet) => return false,
            Judgement::Recorded(Recorded::Yes(outcome)) => self.answer_from_record(caller, outcome, repeat),
            _ if !has_passed => self.ask_barrier(caller.clone(), needed),
            Judgement::MayBeWithheld(outcome) => self.answer_from_record(caller, outcome, repeat),
            Judgement::Recorded(Recorded::No) if repeat.is_some() => self.answer(caller, Answer::Unknown),
            Judgement::Recorded(Recorded::No) => {
                let refusal = match receipts::round_of_alias(id) {
                    Some(round) if round < self.slot.object.round() => Refusal::ReceiptExpired,
                    Some(_) => Refusal::NoReceipt,
                    None if self.gate(Need::NewId(id)) == Passage::Refuse(Refusal::IdAhead) => {
                        Refusal::IdAhead
                    }
                    None => Refusal::NotFound,
                };
                self.refuse(caller, refusal)
            }
            Judgement::TooOld => self.refuse(caller, Refusal::IdExpired),
        }
        true
    }

    fn answer_from_record(&mut self, caller: &Caller, outcome: Outcome, repeat: Option<Repeat>) {
        let agreed = self.slot.frontier(Point::Agreed);
        let answer = match repeat {
            None => Answer::Recorded { token: self.token_of_repeat(caller, &agreed, 0, None), outcome },
            Some(repeat) if !repeat.fingerprints.contains(&outcome.fingerprint) => {
                Answer::Refused(Refusal::IdReused)
            }
            Some(repeat) => {
                self.cx.counters.ordered_repeated += 1;
                match (!repeat.brief).then(|| self.agreed_view(caller.view_bytes)) {
                    Some(None) => Answer::Unknown,
                    view => {
                        let shown = view.is_some().then(|| self.show_to(Token::default(), &agreed, 0));
                        let token = self.token_of_repeat(caller, &agreed, 0, shown);
                        Answer::Decided { token, outcome, view: view.flatten() }
                    }
                }
            }
        };
        self.answer(caller, answer);
    }

    pub(super) fn on_barrier_passed(&mut self, caller: Caller, barrier: Barrier, agreed: &Frontier) {
        if let Some(refusal) = barrier.token_refusal {
            let is_given_up = agreed.turn < caller.token.frontier.turn;
            return self.refuse(&caller, if is_given_up { Refusal::SessionLost } else { refusal });
        }
        let passed = Passed { barrier, turn: agreed.turn, at: self.cx.now() };
        self.read(caller, Wants::Outcome(barrier.id, Some(passed)));
    }
}

#[test]
fn an_id_is_not_called_new_if_the_source_of_this_copy_may_have_dropped_its_outcome() {
    use crate::rig::{ME, Rig};

    let mut rig = Rig::new(crate::Tenant::founder(ME));
    rig.slot.head.forgotten = IdTimes::of(0..1000);
    rig.slot.head.used_ids = crate::object::used_ids::UsedIds::through(2000 << 16);
    let id = |millis: u128| RequestId((millis << 80).to_be_bytes());
    assert!(matches!(rig.visit().judge_id_by_age(id(999)), Judgement::TooOld));
    assert!(matches!(rig.visit().judge_id_by_age(id(1000)), Judgement::Recorded(Recorded::No)));
}

#[test]
fn an_old_outcome_is_withheld_once_a_replica_that_may_lack_it_has_expired_its_id() {
    use crate::object::history::{Kept, rank};
    use crate::rig::{ME, Rig};

    let id = RequestId((5000u128 << 80).to_be_bytes());
    for (expires, withholds) in [(false, false), (true, false), (true, true)] {
        let mut rig = Rig::new(crate::Tenant::founder(ME));
        let (unheard, bytes) = Default::default();
        let outcome = Outcome {
            id,
            fingerprint: crate::Fingerprint::of(&[]),
            position: 1,
            stamp: 5_000_000,
            unheard,
            bytes,
        };
        rig.slot.history.recent.push(Kept { newest_id: rank(id), outcome, index: 1 });
        let mut entry = crate::claims::samples::entry(1);
        let (barrier, operation) = (
            Barrier { id, expires, later_millis: 0, withholds, repeat: None, token_refusal: None },
            &mut entry.operations[0],
        );
        (operation.id, operation.step) = (barrier.own_id(RequestId([7; 16])), None);
        operation.expires = barrier.expired_times();
        rig.visit().take_entry(&entry);
        assert_eq!(matches!(rig.visit().judge_id_by_age(id), Judgement::TooOld), withholds);
    }
}

#[test]
fn from_format_6_an_id_may_be_only_a_minute_ahead_even_of_clocks_in_doubt() {
    use trellis_format::{FORMAT_5, FORMAT_6};

    let mut rig = crate::rig::Rig::new(crate::Tenant::founder(crate::rig::ME));
    assert!(!rig.cx.expiry.is_trusted());
    for (format, most_s) in [(FORMAT_5, 24 * 3600), (FORMAT_6, 60u128)] {
        rig.cx.raise_format(format);
        let ids = [most_s, most_s + 1].map(|seconds| RequestId(((seconds * 1000) << 80).to_be_bytes()));
        assert_eq!(ids.map(|id| rig.visit().is_too_far_ahead(id)), [false, true]);
    }
}
