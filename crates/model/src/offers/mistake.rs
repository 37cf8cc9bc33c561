//! The rules of the one-round-trip path, each by its absence.

use clap::ValueEnum;

use super::{Bounds, Step};
use crate::Set;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Mistake {
    ThreeWitnesses,
    LeaveOutLeader,
    LeaveOutParentsWitness,
    RepeatIdInChain,

    HoldOverRival,
    HoldWithoutParent,
    HoldForEarlierTerm,
    HoldForEarlierLives,
    BuildOnInherited,
    /// A link that is confirmed through its child counts its witnesses as heard.
    HeardThroughChild,

    LeaderHoldsAnyTurn,
    HoldBeforeOpen,
    /// The leader gives up a held offer after a timeout, with no refusal.
    DemoteOnSilence,
    BatchPastHeld,
    RepeatIdInFlight,

    /// A hold ends when its object takes the turn, before Raft has.
    ReleaseOnceTaken,
    /// `Released` ends holds of terms after its sender's too.
    ReleaseLaterTerms,

    RecallFromTwo,
    RecoverNothing,
    /// Even an offer that an answering witness lacks.
    RecoverRefuted,
    RecoverAnyTerm,
    /// Not the turns that the new leader has already heard of.
    RecoverOnlyUntaken,
    /// Even an offer whose parent did not take the turn before.
    RecoverOrphans,

    RejoinFromTwo,
    AdoptNothing,
    AdoptOverAnyHold,
    /// Not a rule, but the assumption under them all.
    TwoOldDisksAtOnce,
}

impl Mistake {
    /// Small bounds within which it breaks a promise.
    pub fn bounds(self) -> Bounds {
        use Mistake::*;
        let (offers, turns, terms, restarts, old_disks) = match self {
            LeaveOutLeader | LeaderHoldsAnyTurn | DemoteOnSilence | BatchPastHeld => (1, 1, 1, 0, 0),
            RepeatIdInFlight => (1, 2, 1, 0, 0),
            LeaveOutParentsWitness | RepeatIdInChain | HoldWithoutParent | HeardThroughChild => {
                (2, 2, 1, 0, 0)
            }
            BuildOnInherited => (2, 2, 1, 1, 0),
            HoldForEarlierTerm | HoldBeforeOpen | ReleaseOnceTaken | RecoverNothing | RecoverOnlyUntaken => {
                (1, 1, 2, 0, 0)
            }
            ThreeWitnesses | HoldOverRival | RecallFromTwo | RecoverRefuted => (2, 1, 2, 0, 0),
            RecoverOrphans => (2, 2, 2, 0, 0),
            ReleaseLaterTerms => (1, 1, 3, 0, 0),
            RecoverAnyTerm => (2, 1, 3, 0, 0),
            HoldForEarlierLives | AdoptNothing => (1, 1, 2, 1, 1),
            RejoinFromTwo => (2, 1, 2, 1, 1),
            TwoOldDisksAtOnce => (1, 1, 2, 2, 2),
            AdoptOverAnyHold => (3, 2, 2, 2, 1),
        };
        Bounds { offers, turns, terms, restarts, old_disks, retries: self == RepeatIdInChain }
    }

    /// The way there, if it is too narrow for a random walk.
    pub fn story(self) -> Option<Vec<Step>> {
        let offer = |asker, head, parent, id| {
            let witnesses = Set::of([0, 1, 2, asker]);
            Step::Offer { asker, witnesses, term: 1, lives: Set::NONE, head, parent, id }
        };
        let hold = |witness, offer| Step::Hold { witness, offer };
        let story = [
            // Seats 2 and 4 hold a chain for turns 1 and 2, and the leader puts all of it into turn 1.
            offer(4, 0, None, 0),
            offer(4, 0, Some(0), 1),
            hold(2, 0),
            hold(2, 1),
            Step::ProposeBatch { offers: Set::of([0, 1]) },
            Step::Commit,
            // Another offer is decided for turn 2.
            offer(3, 1, None, 2),
            hold(0, 2),
            hold(1, 2),
            hold(2, 2),
            // An old disk brings the dead link back, and seat 1, whose disk is good, adopts it.
            Step::Restart { seat: 2, old_disk: true, holds: Set::of([1]) },
            Step::Restart { seat: 1, old_disk: false, holds: Set::of([2]) },
            Step::Rejoin { seat: 1, peer: 2, holds: Set::of([1]) },
            Step::Rejoin { seat: 1, peer: 3, holds: Set::of([2]) },
            Step::Rejoin { seat: 1, peer: 4, holds: Set::of([1]) },
            Step::Elect { leader: 3 },
            Step::Recall { seat: 1, holds: Set::NONE },
            Step::Recall { seat: 4, holds: Set::NONE },
            Step::Commit,
        ];
        (self == Self::AdoptOverAnyHold).then(|| story.into())
    }
}
