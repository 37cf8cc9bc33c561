//! The promises by name. The crate's front page says how each is checked.

use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    OneOrder,
    OneWinner,
    ExactlyOnce,
    OutcomesNeverChange,
    RefusedMeansNever,
    MinorityRefuses,
    UnheardIsTrue,
    Stamps,
    ClaimsSeeSession,
    ClaimsSeeEarlier,
    ClaimsSeeSynced,
    ReadsCoverToken,
    ReadsAfterResults,
    EditsSurvive,
    EditsCountOnce,
    RemovalsHold,
    NothingInvented,
    ReplicasConverge,
    ErrorsJustified,
    WellFormed,
}

impl Promise {
    pub fn statement(self) -> &'static str {
        match self {
            Self::OneOrder => "ordered operations fall into one order that respects real time",
            Self::OneWinner => "one winner, and every verdict follows from those before it",
            Self::ExactlyOnce => "an ordered operation takes effect exactly once",
            Self::OutcomesNeverChange => "outcomes never change",
            Self::RefusedMeansNever => "a refused attempt has no effect",
            Self::MinorityRefuses => "a minority orders nothing",
            Self::UnheardIsTrue => "`unheard` names every region that was cut off",
            Self::Stamps => "stamps are unique, and rise along lists and with real time",
            Self::ClaimsSeeSession => "a claim sees what its session made or read",
            Self::ClaimsSeeEarlier => "a claim sees what earlier ordered operations saw",
            Self::ClaimsSeeSynced => "a claim sees what the replicas it heard had acknowledged",
            Self::ReadsCoverToken => "a read shows what its token covers",
            Self::ReadsAfterResults => "reads reflect the results before them",
            Self::EditsSurvive => "an acknowledged edit stays until it is bought or removed",
            Self::EditsCountOnce => "an edit counts once, and is bought once",
            Self::RemovalsHold => "what was removed or replaced stays away",
            Self::NothingInvented => "nothing shows that no one sent",
            Self::ReplicasConverge => "replicas end identical",
            Self::ErrorsJustified => "an error is given only where the guarantees allow it",
            Self::WellFormed => "answers have the promised shape",
        }
    }
}
