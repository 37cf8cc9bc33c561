//! Ids and tokens from a history that an operator has given up.
//!
//! Such a loss may leave no trace in an object, or no object at all. So from format 5 on the shard keeps the times of its latest
//! acceptances, in the record of [`losses`](super::losses), and judges by those:
//!
//! - An earlier id that has no outcome may have run, and must not run again.
//! - A token names all retired edits by the number of a retirement, and the count of those goes back in a loss. So later
//!   retirements are numbered from that time. A lower number that the object has skipped, or that no copy has reached, is then of the lost history.

use trellis_format::FORMAT_5;
use trellis_lattice::{Object, Point, Seen};

use super::lineage::PUNCTUAL_MILLIS;
use super::losses::Horizon;
use crate::host::context::Context;
use crate::object::task::Caller;
use crate::object::visit::Visit;
use crate::replica::Replica;
use crate::{EditRequest, Refusal, RequestId};

impl Replica {
    /// A Unix millisecond by which all that is being given up had been lost.
    pub(super) fn lost_by_millis(&self, cx: &Context) -> u64 {
        let lost_ago = cx.since(self.damage.lost_by().unwrap_or(cx.now()));
        (cx.expiry.stamp(&cx.clock) / 1000).saturating_sub(lost_ago.as_millis() as u64)
    }

    /// The replica goes on without Raft entries that may have been committed.
    pub fn note_entries_given_up(&mut self, cx: &mut Context) {
        self.note_given_up(cx, Horizon::Ids, self.accepted_millis(cx));
    }

    pub(super) fn note_given_up(&mut self, cx: &mut Context, horizon: Horizon, millis: u64) {
        if cx.format() >= FORMAT_5 && self.is_open() && millis > self.losses.horizon(horizon) {
            self.losses.raise_horizon(horizon, millis);
            self.checkpoints.repaired_by = self.want_checkpoint(cx);
            self.sources.speak_soon();
        }
    }
}

impl<O: Object> Visit<'_, O> {
    pub fn next_retirement(&self) -> u64 {
        (self.slot.seen().retirements() + 1).max(self.replica.losses.horizon(Horizon::Retirements))
    }

    /// Whether a token names a retirement from before an accepted loss, which the object lacks. It is lost if every peer does too.
    pub fn lacks_retirement_before_loss(&self, token: &Seen) -> bool {
        let horizon = self.replica.losses.horizon(Horizon::Retirements);
        horizon > 0 && (self.slot.seen().retirements() + 1..horizon).contains(&token.retirements())
            || self.slot.object.has_skipped_retirement(token)
    }

    /// Under such a token an edit would take all that is agreed here, also what was added after the loss. None while the peers are asked.
    pub fn check_for_lost_history(
        &mut self,
        caller: &Caller,
        request: &EditRequest,
    ) -> Option<Result<(), Refusal>> {
        let mut tokens = [&caller.token].into_iter().chain(request.answered.as_deref());
        let token = tokens.find(|it| self.lacks_retirement_before_loss(&it.frontier.seen));
        let Some(token) = token.filter(|_| self.slot.object.takes_away(&request.edit)) else {
            return Some(Ok(()));
        };
        Some(
            match self.seek_session(&Caller { token: token.clone(), ..caller.clone() }, Refusal::Behind)? {
                Refusal::Behind if self.has_stepped_since_loss() => Err(Refusal::SessionLost),
                // So an empty disk behind a cut goes on taking edits.
                Refusal::Behind if self.slot.object.seen(Point::Agreed).is_empty() => Ok(()),
                refusal => Err(refusal),
            },
        )
    }

    /// If so, it has every retirement that has survived.
    fn has_stepped_since_loss(&self) -> bool {
        self.slot.head.stamp / 1000 >= self.replica.losses.horizon(Horizon::Retirements)
    }

    /// If all clocks were ahead at the loss, right ids from before its time are still to come. They would all expire.
    pub fn is_from_before_loss(&self, id: RequestId) -> bool {
        let (horizon, now) =
            (self.replica.losses.horizon(Horizon::Ids), self.cx.expiry.stamp(&self.cx.clock) / 1000);
        let is_new = horizon > now + PUNCTUAL_MILLIS && id.unix_millis().abs_diff(now) <= PUNCTUAL_MILLIS;
        id.unix_millis() < horizon && !is_new
    }
}

#[test]
fn a_lost_retirement_is_still_missed_after_the_next() {
    use trellis_lattice::{Dot, Origin};
    let retirement = |number| Seen::from_iter([Dot { origin: Origin::RETIRED, number }]);
    let mut rig = crate::rig::Rig::new(crate::Tenant::founder(crate::rig::ME));
    rig.replica().losses.raise_horizon(Horizon::Retirements, 1000);
    let token = crate::Frontier { turn: 0, seen: retirement(1) };
    assert!(!rig.visit().covers_session(&token));
    let next = rig.visit().next_retirement();
    rig.slot.object.retire(&retirement(next));
    assert!(!rig.visit().covers_session(&token), "the session is not told");
}

#[test]
#[should_panic(expected = "a removal must wait for every peer")]
fn known_issue_a_lost_retirement_is_known_for_lost_before_the_next_step() {
    let mut rig = crate::rig::Rig::new(crate::Tenant::founder(crate::rig::ME));
    rig.replica().losses.raise_horizon(Horizon::Retirements, 1000);
    assert!(rig.visit().has_stepped_since_loss(), "a removal must wait for every peer");
}
