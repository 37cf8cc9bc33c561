//! Tokens that name a retirement which was given up, where no [epoch](super::epochs) shows that.
//!
//! A loss that was accepted in format 5 began none. And a replica may know of an acceptance, but not yet of the object's new lineage.
//!
//! A token names all retired edits by the number of a retirement, and the count of those goes back in a loss. So later
//! retirements are numbered from the time of the acceptance. A lower number that the object has skipped, or that no copy has
//! reached, is then of the lost history.

use trellis_lattice::{Object, Point, Seen};

use super::losses::Horizon;
use crate::object::task::Caller;
use crate::object::visit::Visit;
use crate::{EditRequest, Refusal, Token};

impl<O: Object> Visit<'_, O> {
    pub fn next_retirement(&self) -> u64 {
        (self.slot.seen().retirements() + 1).max(self.replica.losses.horizon(Horizon::Retirements))
    }

    /// Whether this replica can tell by itself that the token has seen turns which may have been given up.
    #[inline]
    pub fn is_of_a_lost_history(&self, token: &Token) -> bool {
        self.is_of_an_earlier_epoch(token) || self.slot.object.has_skipped_retirement(&token.frontier.seen)
    }

    /// Whether a token names a retirement from before an accepted loss, which the object lacks. It is lost if every peer does too.
    pub(super) fn lacks_retirement_before_loss(&self, token: &Seen) -> bool {
        let horizon = self.replica.losses.horizon(Horizon::Retirements);
        horizon > 0 && (self.slot.seen().retirements() + 1..horizon).contains(&token.retirements())
    }

    /// Under such a token an edit would take all that is agreed here, also what was added after the loss. None while the peers are asked.
    pub fn check_for_lost_history(
        &mut self,
        caller: &Caller,
        request: &EditRequest,
    ) -> Option<Result<(), Refusal>> {
        let mut tokens = [&caller.token].into_iter().chain(request.answered.as_deref());
        let token = tokens.clone().find(|it| self.is_of_a_lost_history(it));
        let token = token.or_else(|| tokens.find(|it| self.lacks_retirement_before_loss(&it.frontier.seen)));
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
}

#[test]
fn a_lost_retirement_is_still_missed_after_the_next() {
    use trellis_lattice::{Dot, Origin};
    let retirement = |number| Seen::from_iter([Dot { origin: Origin::RETIRED, number }]);
    let mut rig = crate::rig::Rig::new(crate::Tenant::founder(crate::rig::ME));
    rig.replica().losses.raise_horizon(Horizon::Retirements, 1000);
    let token = Token::from(crate::Frontier { turn: 0, seen: retirement(1) });
    assert!(!rig.visit().covers_session(&token));
    let next = rig.visit().next_retirement();
    rig.slot.object.retire(&retirement(next), false);
    assert!(!rig.visit().covers_session(&token), "the session is not told");
}
