//! The rules for harmed disks, each by its absence.

use clap::ValueEnum;

use super::{Bounds, Disk, Step};
use crate::{SEATS, Set};

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Mistake {
    /// An entry that only one hole names was never committed.
    OverlookOneHole,
    /// Disks that are empty, outrun or cannot tell how far they had come need an operator only if they alone are a majority.
    BelieveRestartedDisks,
    /// Such a disk passes for sound once it has rejoined, though no log meets its bar.
    TrustAnUnmetBar,
    TrustAnUnmetBarUnlessEmpty,
    /// A hole needs an operator though a note behind it tells how far the log had come.
    WaitBesideAnyHole,

    /// A founder or an heir that has yet to be a full member counts as harmed, though it has lost nothing.
    CountNewcomersAsHarmed,
    /// It never counts as outrun.
    OverlookOutrunNewcomers,
    /// Or only until it has rejoined.
    ForgetThatANewcomerIsOutrun,
    /// An heir passes for sound whatever its last tenant had lost.
    CreditAnyInheritedLog,
    /// Or if that one had not yet found out that it is outrun.
    CreditAnOutrunLog,
    /// An heir counts as empty if its last tenant's sound log was short of its bar.
    CreditNoBarredLog,
    /// Or only if that tenant had yet to be a full member.
    AskNoEarlierTenant,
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
            TakeNoLateWordForALastTenant => (2, 1),
            CreditNoBarredLog => (0, 1),
            AskNoEarlierTenant => (0, 2),
            CountNewcomersAsHarmed | LowerNoBarOnAWord | WaitBesideAnyHole => (2, 0),
            InheritFromARestartedTenant | OneWordForTwoDisks => (1, 1),
            OverlookOutrunNewcomers
            | ForgetThatANewcomerIsOutrun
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
        let mut story = vec![Step::Begin { holders: 3, with_founder: false }];
        let (old, pass_on) = (|seat| fail(seat, Disk::Old), Step::Move { seat: 2 });
        story.extend(match self {
            Self::OverlookOutrunNewcomers => {
                vec![fail(2, Disk::Sound), pass_on, fail(2, Disk::Outrun), old(0), old(1)]
            }
            Self::ForgetThatANewcomerIsOutrun => {
                vec![fail(2, Disk::Sound), pass_on, fail(2, Disk::Outrun), weigh(2), old(0), old(1)]
            }
            Self::CreditAnyInheritedLog => vec![old(0), old(1), fail(2, Disk::Empty), pass_on],
            Self::CreditAnOutrunLog => vec![old(0), old(1), fail(2, Disk::Outrun), pass_on],
            _ => return None,
        });
        story.extend([weigh(2), weigh(1)]);
        Some(story)
    }
}
