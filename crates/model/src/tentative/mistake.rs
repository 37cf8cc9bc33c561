//! The rules for tentative entries, each by its absence.

use clap::ValueEnum;

use super::Bounds;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Mistake {
    /// A replica runs a committed entry without waiting for its fate.
    RunAtCommit,
    /// A replica runs all that the leader calls decided, and looks for no withdrawal.
    RunAllThatIsDecided,

    DecideBeforeCommit,
    /// A report that comes after the confirmation withdraws the entry.
    DecideTwice,
    ConfirmWhatLacksAnEdit,
    NameNoLateWitness,
    /// A second withdrawal leaves out an edit that the leader failed to fetch for the first.
    NameOnlyNewlyMissedEdits,
    /// A settled entry's answer calls a witness heard, though the entry lacks what that one reported.
    HearAnyReport,

    ConsultNoOutcomes,
    OverlookWhatIsInFlight,
    /// A new leader proposes before its object has taken the entries of earlier terms.
    ProposeBeforeInheritedTurns,
    WithdrawWhatIsSettled,
    WithdrawAcrossTerms,
    WithdrawTwice,
}

impl Mistake {
    /// Each breaks a promise within these.
    pub const BOUNDS: Bounds = Bounds { attempts: 2, terms: 2, entries: 4 };
}
