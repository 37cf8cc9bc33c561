//! What an object must be told to take the edits of a copy from another history, and what comes of that.

use serde::{Deserialize, Serialize};

use crate::Seen;

/// What a replica remembers for an object of the origins that the object has retired.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Remembered {
    /// The object has had all of these.
    pub certain: Seen,
    /// The replica counts these as had, and may not merge them. After a restore or a loss the object may lack some.
    pub claimed: Seen,
}

/// How the other copy is related to the live one.
#[derive(Clone, Debug, Default)]
pub struct Kinship {
    pub own: Remembered,
    pub theirs: Remembered,
    /// The same for all copies of the object whose turns are one sequence, and for no other.
    pub history: u64,
    /// The other copy's, in that history.
    pub turn: u64,
    /// How much was won of the items that are claimed there, as far as that is known.
    pub won: Vec<(Vec<u8>, i64)>,
    /// A Unix time that has passed by most regions' clocks. The other copy's claims that were to end by then are over.
    pub passed_micros: u64,
    /// It may have released a claim since the two parted.
    pub may_have_released: bool,
    /// The live object is known to have taken every turn of the other copy, and every step.
    pub has_their_turns: bool,
    pub has_their_steps: bool,
    /// The other copy is known to have taken every step of the live object.
    pub they_have_own_steps: bool,
    /// The live object has given up turns since the two parted, and may have skipped their rounds.
    pub has_lost_turns: bool,
    pub erases: Erases,
    pub migration: Migration,
    /// Every replica can take in what the other copy remembers of old ids. Those of format 4 cannot.
    pub may_bequeath: bool,
    /// An operator's word to take each edit for new of which only [`Doubt::Repeat`] is known.
    pub counts_possible_repeats: bool,
}

/// The positions of the two copies' last erases, or 0.
#[derive(Clone, Copy, Debug, Default)]
pub struct Erases {
    /// Also 0 if the live object has taken that step.
    pub theirs: u64,
    pub own: u64,
    /// Where the live object is now, and where it was at most when the two parted.
    pub position: u64,
    pub parted_at: u64,
    /// Names the live history. What an erase found in another says nothing of this one.
    pub own_history: u64,
}

/// Every migration gives its items the same few dots. This says what those have in common, if both copies have some.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Migration {
    /// They name the same items.
    #[default]
    Same,
    /// One old cluster was migrated twice, and may have taken edits in between.
    Repeated,
    Unknown,
}

/// Whether the other copy has a claim of an item, and the live one has a claim of the same shopper, in the same round.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Claimed {
    No,
    OnlyThere,
    HereToo,
    /// Only the other copy has it, and its time is up.
    Ended,
}

/// A delta that its object can always merge. It is empty if the other copy has nothing to tell.
#[derive(Debug, Default)]
pub struct Lacked {
    pub delta: Vec<u8>,
    pub edits: u64,
    /// The items from which it takes what the other history has removed, bought or claimed, with no edit of that history.
    pub taken: Vec<Vec<u8>>,
    /// The items whose quantities it leaves as they are, since it is not known what a claim took of them.
    pub withheld: Vec<Vec<u8>>,
    /// The items that the other copy's claims hold, if the live object lacks the claim or an edit that it won.
    pub left_out: Vec<Vec<u8>>,
    /// The items whose live claims the other history may have ended. No delta can end one.
    pub still_claimed: Vec<Vec<u8>>,
    /// The other history has erased what the live object still stores. No delta takes text off a disk.
    pub lacks_erase: bool,
    /// Why it brings no edit. The delta then only notes that.
    pub doubt: Option<Doubt>,
    /// A later turn of the other history has been imported.
    pub is_outdated: bool,
}

/// Why no delta is sure to count each edit once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Doubt {
    #[error("it is not known whether one side has removed an edit of the other, or never had it")]
    Forgotten,
    #[error(
        "one side may have had a repeat of the other's edit, and forgotten its id (see --count-possible-repeats)"
    )]
    Repeat,
    #[error("a sum may hold edits that the other side has counted or removed")]
    Sum,
    #[error("both sides have taken from it or reset it, and it is not known how much of that they share")]
    Steps,
    #[error("the two sides come from different migrations, and it is not known what those share")]
    Migration,
    #[error("a checkout or erase on one side has left an edit waiting for an add that it saw")]
    Carried,
    #[error("a folder that was in doubt may have removed, bought or claimed these edits")]
    Earlier,
    #[error("a decrease finds less than it asks for, and it is not known how much it is to take")]
    Decrease,
}
