//! The rules of rejoining, each by its absence.

use clap::ValueEnum;

use super::{Bounds, Disk, Fate, Step, Topic};

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Mistake {
    /// A restarted seat counts at once.
    TrustTheDisk,
    RejoinFromTwo,
    /// An answer counts though it was meant for the life before.
    TakeAnswersToEarlierLives,
    KeepOwnTerm,
    VoteInAdoptedTerm,
    VoteBelowBar,
    StandBelowBar,

    /// No Raft message is checked against the lives.
    NoDigest,
    /// Only acknowledgements are not.
    CountLateAcknowledgements,
    /// A tally keeps what a seat said before its restart.
    KeepVotes,
    KeepAcknowledgements,

    /// Not a rule, but the assumption under them all.
    TwoOldDisksAtOnce,
}

impl Mistake {
    /// Small bounds within which it breaks a promise.
    pub fn bounds(self) -> Bounds {
        use Mistake::*;
        let (in_flight, restarts, forgetful) = match self {
            CountLateAcknowledgements => (1, 0, 1),
            TakeAnswersToEarlierLives => (1, 1, 1),
            TwoOldDisksAtOnce => (0, 0, 2),
            _ => (0, 0, 1),
        };
        let anything_late = self == TakeAnswersToEarlierLives;
        Bounds { in_flight, anything_late, restarts, forgetful, disks: &[Disk::Old], ..Bounds::LEAST }
    }

    /// The way there, if it is too narrow for a random walk.
    pub fn story(self) -> Option<Vec<Step>> {
        let ask = |from, to, about| Step::Ask { from, to, about, reply: Fate::Arrives };
        let restart = |disk| Step::Restart { seat: 1, disk, low_origin: false };
        let story = [
            restart(Disk::Good),
            Step::Ask { from: 1, to: 2, about: Topic::Rejoin, reply: Fate::Late },
            ask(1, 0, Topic::Rejoin),
            ask(1, 3, Topic::Rejoin),
            ask(1, 4, Topic::Rejoin),
            // Seats 0, 1 and 2 commit an entry, of which the late answer knows nothing.
            ask(0, 1, Topic::Raft),
            ask(0, 2, Topic::Raft),
            restart(Disk::Old),
            Step::Deliver { late: 0, reply: Fate::Arrives },
            ask(1, 3, Topic::Rejoin),
            ask(1, 4, Topic::Rejoin),
            Step::Stand { node: 3 },
            ask(3, 1, Topic::Raft),
            ask(3, 4, Topic::Raft),
        ];
        (self == Self::TakeAnswersToEarlierLives).then(|| story.into())
    }
}
