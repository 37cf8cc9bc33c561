//! Requests and answers as plain data, in the words of the HTTP API.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use trellis_api::ErrorCode;

use super::{Text, is_default};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Call {
    Add {
        item: Text,
        quantity: i64,
    },
    Change {
        item: Text,
        by: i64,
    },
    Set {
        item: Text,
        quantity: i64,
    },
    Remove {
        item: Text,
    },
    /// Without an item, the field is the list's own.
    Put {
        #[serde(default, skip_serializing_if = "is_default")]
        item: Option<Text>,
        field: Text,
        text: Text,
    },
    Unset {
        #[serde(default, skip_serializing_if = "is_default")]
        item: Option<Text>,
        field: Text,
    },
    Batch(Vec<Call>),
    Claim {
        item: Text,
        shopper: Text,
        #[serde(default, skip_serializing_if = "is_default")]
        for_s: Option<u32>,
        sync: SyncLevel,
    },
    ClaimAll {
        items: Vec<Text>,
        shopper: Text,
        #[serde(default, skip_serializing_if = "is_default")]
        for_s: Option<u32>,
        sync: SyncLevel,
    },
    Release {
        item: Text,
        shopper: Text,
        sync: SyncLevel,
    },
    Keep {
        items: Vec<Text>,
        shopper: Text,
        #[serde(default, skip_serializing_if = "is_default")]
        for_s: Option<u32>,
        sync: SyncLevel,
    },
    Checkout {
        shopper: Text,
        round: u64,
        #[serde(default, skip_serializing_if = "is_default")]
        expect: Option<BTreeMap<Text, i64>>,
        sync: SyncLevel,
    },
    Erase {
        sync: SyncLevel,
    },
    /// A read, or one event of a watch, which has the watch's `sent_us` and token.
    Read,
    OrderedRead,
    /// Asks for the outcome that is recorded under the attempt's id.
    GetOutcome,
    GetReceipt {
        round: u64,
    },
}

impl Call {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Add { .. } => "add",
            Self::Change { .. } => "change",
            Self::Set { .. } => "set",
            Self::Remove { .. } => "remove",
            Self::Put { .. } => "put",
            Self::Unset { .. } => "unset",
            Self::Batch(_) => "batch",
            Self::Claim { .. } => "claim",
            Self::ClaimAll { .. } => "claim_all",
            Self::Release { .. } => "release",
            Self::Keep { .. } => "keep",
            Self::Checkout { .. } => "checkout",
            Self::Erase { .. } => "erase",
            Self::Read => "read",
            Self::OrderedRead => "ordered_read",
            Self::GetOutcome => "get_outcome",
            Self::GetReceipt { .. } => "get_receipt",
        }
    }

    pub fn item(&self) -> Option<&Text> {
        match self {
            Self::Add { item, .. }
            | Self::Change { item, .. }
            | Self::Set { item, .. }
            | Self::Remove { item }
            | Self::Claim { item, .. }
            | Self::Release { item, .. } => Some(item),
            Self::Put { item, .. } | Self::Unset { item, .. } => item.as_ref(),
            _ => None,
        }
    }

    pub fn sync(&self) -> Option<SyncLevel> {
        match self {
            Self::Claim { sync, .. }
            | Self::ClaimAll { sync, .. }
            | Self::Release { sync, .. }
            | Self::Keep { sync, .. }
            | Self::Checkout { sync, .. }
            | Self::Erase { sync } => Some(*sync),
            _ => None,
        }
    }

    /// The items, the shopper and the seconds of a claim or keep that expires.
    pub fn timed_claim(&self) -> Option<(&[Text], &Text, u32)> {
        match self {
            Self::Claim { item, shopper, for_s, .. } => {
                Some((std::slice::from_ref(item), shopper, (*for_s)?))
            }
            Self::ClaimAll { items, shopper, for_s, .. } | Self::Keep { items, shopper, for_s, .. } => {
                Some((items, shopper, (*for_s)?))
            }
            _ => None,
        }
    }

    /// A retry may ask for another `sync` and still be the same request.
    pub fn is_same_request(&self, other: &Self) -> bool {
        match (self, other) {
            _ if self.timed_claim() != other.timed_claim() => false,
            (Self::Claim { item, shopper, .. }, Self::Claim { item: its_item, shopper: its_shopper, .. })
            | (
                Self::Release { item, shopper, .. },
                Self::Release { item: its_item, shopper: its_shopper, .. },
            ) => item == its_item && shopper == its_shopper,
            (
                Self::Checkout { shopper, round, expect, .. },
                Self::Checkout { shopper: its_shopper, round: its_round, expect: its_expect, .. },
            ) => shopper == its_shopper && round == its_round && expect == its_expect,
            (
                Self::ClaimAll { items, shopper, .. },
                Self::ClaimAll { items: its_items, shopper: its_shopper, .. },
            )
            | (
                Self::Keep { items, shopper, .. },
                Self::Keep { items: its_items, shopper: its_shopper, .. },
            ) => items == its_items && shopper == its_shopper,
            (Self::Erase { .. }, Self::Erase { .. }) => true,
            _ => self == other,
        }
    }

    /// The edits of a batch, or else the call itself.
    pub fn parts(&self) -> &[Self] {
        if let Self::Batch(parts) = self { parts } else { std::slice::from_ref(self) }
    }

    pub fn is_edit(&self) -> bool {
        !self.is_ordered()
            && !matches!(self, Self::Read | Self::OrderedRead | Self::GetOutcome | Self::GetReceipt { .. })
    }

    /// Whether what it does depends on what it has seen.
    pub fn takes_away(&self) -> bool {
        let only_adds = |part: &Self| matches!(part, Self::Add { .. } | Self::Change { by: 0.., .. });
        self.is_edit() && !self.parts().iter().all(only_adds)
    }

    pub fn is_ordered(&self) -> bool {
        self.sync().is_some()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SyncLevel {
    Session,
    #[default]
    Reachable,
    All,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Answer {
    /// The client gave up or lost its connection. Judged like `unknown`.
    None,
    Error(Code),
    Edited {
        token: Text,
    },
    Decided {
        token: Text,
        outcome: Box<Outcome>,
        #[serde(default, skip_serializing_if = "is_default")]
        unheard: Vec<Text>,
        #[serde(default, skip_serializing_if = "is_default")]
        list: Option<List>,
    },
    Shown {
        token: Text,
        list: List,
        #[serde(default, skip_serializing_if = "is_default")]
        unverified: bool,
        #[serde(default, skip_serializing_if = "is_default")]
        unheard: Vec<Text>,
    },
    Recorded {
        token: Text,
        outcome: Box<Outcome>,
    },
    Bought {
        token: Text,
        shopper: Text,
        outcome: Box<Outcome>,
    },
    /// An answer that breaks the API's own rules, such as one with items out of order. Says how.
    Malformed(String),
}

impl Answer {
    /// Whether the attempt is promised to have had no effect.
    pub fn is_refusal(&self) -> bool {
        matches!(self, Self::Error(Code(code)) if code.is_refusal())
    }

    /// Every answer but an error has a token.
    pub fn token(&self) -> Option<&Text> {
        match self {
            Self::Edited { token }
            | Self::Decided { token, .. }
            | Self::Shown { token, .. }
            | Self::Bought { token, .. }
            | Self::Recorded { token, .. } => Some(token),
            Self::None | Self::Error(_) | Self::Malformed(_) => None,
        }
    }

    pub fn outcome(&self) -> Option<&Outcome> {
        match self {
            Self::Decided { outcome, .. } | Self::Recorded { outcome, .. } | Self::Bought { outcome, .. } => {
                Some(outcome)
            }
            _ => None,
        }
    }

    pub fn unheard(&self) -> &[Text] {
        match self {
            Self::Decided { unheard, .. } | Self::Shown { unheard, .. } => unheard,
            _ => &[],
        }
    }

    pub fn list(&self) -> Option<&List> {
        match self {
            Self::Decided { list, .. } => list.as_ref(),
            Self::Shown { list, .. } => Some(list),
            _ => None,
        }
    }
}

/// Texts by the names of their fields.
pub type Fields = BTreeMap<Text, Text>;

/// An error code, written by its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Code(pub ErrorCode);

impl Serialize for Code {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.0.name())
    }
}

impl<'de> Deserialize<'de> for Code {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let name = Text::deserialize(deserializer)?;
        let code = ErrorCode::from_name(&name);
        code.map(Self).ok_or_else(|| de::Error::custom(format!("no error code is called `{name}`")))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct List {
    pub items: BTreeMap<Text, i64>,
    pub claims: BTreeMap<Text, Text>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub fields: Fields,
    #[serde(default, skip_serializing_if = "is_default")]
    pub item_fields: BTreeMap<Text, Fields>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub claim_ends: BTreeMap<Text, i64>,
    pub round: u64,
    pub position: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    pub items: BTreeMap<Text, i64>,
    pub claims: BTreeMap<Text, Text>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub fields: Fields,
    #[serde(default, skip_serializing_if = "is_default")]
    pub item_fields: BTreeMap<Text, Fields>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Won,
    Lost,
    Absent,
    Released,
    NotHeld,
    Erased,
    Changed,
    Kept,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Outcome {
    pub verdict: Verdict,
    pub position: u64,
    pub round: u64,
    pub stamp: Text,
    #[serde(default, skip_serializing_if = "is_default")]
    pub holder: Option<Text>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub quantity: Option<i64>,
    #[serde(default, deserialize_with = "or_null", skip_serializing_if = "is_default")]
    pub quantities: BTreeMap<Text, i64>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub item: Option<Text>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub receipt: Option<Receipt>,
}

impl Outcome {
    pub fn ends_round(&self) -> bool {
        self.receipt.is_some() || self.verdict == Verdict::Erased
    }
}

/// The libraries write `null` for a field that an outcome lacks.
fn or_null<'de, D: serde::Deserializer<'de>, T: Deserialize<'de> + Default>(from: D) -> Result<T, D::Error> {
    Option::deserialize(from).map(Option::unwrap_or_default)
}
