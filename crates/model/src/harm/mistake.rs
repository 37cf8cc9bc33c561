//! The rules for harmed disks, each by its absence.

use clap::ValueEnum;

use super::{Bounds, Disk, Step};
use crate::{SEATS, Set};

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Mistake {
    /// What no disk has any more counts as lost only if a whole quorum is known to be harmed.
    AllowForNoOldDisk,
    /// Two old disks are allowed for beside a harmed one.
    StopForOneHarmedDisk,
    /// An entry that only a follower's hole names shows no harm to its leader's disk.
    OverlookTheLeadersLoss,
    /// A majority that is empty, outrun or cannot tell how far it had come needs no operator.
    GoOnFromAMinority,
    /// Such a disk passes for sound once it has rejoined, though no log meets its bar.
    TrustAnUnmetBar,
    TrustAnUnmetBarUnlessEmpty,

    /// A founder or an heir that has yet to be a full member counts as harmed, though it has lost nothing.
    CountNewcomersAsHarmed,
    /// It cannot tell how far it had come, if no log meets its bar.
    DoubtABarredNewcomer,
    /// It never counts as outrun.
    OverlookOutrunNewcomers,
    /// Or only until it has rejoined.
    ForgetThatANewcomerIsOutrun,
    /// An heir is not told how far the log of a last tenant with a hole had come.
    InheritNoLostEntries,
    /// An heir passes for sound whatever its last tenant had lost.
    CreditAnyInheritedLog,
    /// Or if that one had not yet found out that it is outrun.
    CreditAnOutrunLog,
    /// An heir counts as empty if its last tenant's sound log was short of its bar.
    CreditNoBarredLog,
    /// An heir counts at once, though its last tenant had yet to rejoin.
    InheritFromARestartedTenant,

    /// A word for an heir does for its last tenant's disk too.
    OneWordForTwoDisks,
    /// An heir that has rejoined does not hear of the word for its last tenant.
    TakeNoLateWordForALastTenant,
    /// A word only lets a seat rejoin.
    LowerNoBarOnAWord,

    /// Not a rule, but the assumption under them all.
    LeaveNoSign,
}

impl Mistake {
    /// Small bounds within which it breaks a promise.
    pub fn bounds(self) -> Bounds {
        use Mistake::*;
        let (faults, moves) = match self {
            TakeNoLateWordForALastTenant | CreditNoBarredLog => (2, 1),
            StopForOneHarmedDisk | CountNewcomersAsHarmed | DoubtABarredNewcomer | LowerNoBarOnAWord => {
                (2, 0)
            }
            InheritFromARestartedTenant | OneWordForTwoDisks => (1, 1),
            OverlookOutrunNewcomers
            | ForgetThatANewcomerIsOutrun
            | InheritNoLostEntries
            | CreditAnOutrunLog
            | CreditAnyInheritedLog => (3, 1),
            _ => (3, 0),
        };
        Bounds { faults, moves }
    }

    /// The way there, if it is too narrow for a random walk.
    pub fn story(self) -> Option<Vec<Step>> {
        let fail = |seat, disk| Step::Restart { seat, disk };
        let weigh = |seat| Step::Weigh { seat, heard: Set::below(SEATS).without(seat) };
        let (hole, old) = (fail(0, Disk::Holed), fail(1, Disk::Old));
        let mut story = vec![Step::Begin { holders: 3, with_founder: false }];
        story.extend(match self {
            Self::OverlookOutrunNewcomers | Self::ForgetThatANewcomerIsOutrun => {
                vec![fail(2, Disk::Sound), Step::Move { seat: 2 }, fail(2, Disk::Outrun), hole, old]
            }
            Self::InheritNoLostEntries => vec![hole, old, fail(2, Disk::Empty), Step::Move { seat: 0 }],
            Self::CreditAnyInheritedLog => vec![hole, old, fail(2, Disk::Empty), Step::Move { seat: 2 }],
            Self::CreditAnOutrunLog => vec![hole, old, fail(2, Disk::Outrun), Step::Move { seat: 2 }],
            _ => return None,
        });
        story.extend([weigh(2), weigh(1)]);
        Some(story)
    }
}
