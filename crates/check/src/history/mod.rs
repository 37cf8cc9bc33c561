//! What clients sent and got back, and the little else that a judge must know.
//!
//! A history is a bag of [`Record`]s in any order, so the files of several machines can simply be
//! put together. A recorder owes the checker four things:
//!
//! 1. **Every attempt** on the lists that it records, from when they were empty. A retry is an
//!    attempt of its own under the same id, and one that was never answered is recorded too.
//! 2. **Honest times**: `sent_us` from before the request left, `answered_us` from after the answer came.
//! 3. **A [`Fault`] for every disk that lost synced writes.** Nothing else excuses a missing edit.
//! 4. **Final reads**: once all is healed and quiet, a read of each list at each replica,
//!    marked [`Attempt::is_final`].
//!
//! A recorder that sits above a client library sees no attempts. It writes a [`LibraryCall`] for each call instead.

mod api;
mod file;
mod library;
mod message;

pub use file::{Reader, Writer};
pub(crate) use file::{is_compressed, open};
pub(crate) use library::Ending;
pub use library::LibraryCall;
pub use message::{Answer, Call, Code, Fields, List, Outcome, Receipt, SyncLevel, Verdict};
use serde::{Deserialize, Serialize};

/// Names, ids, tokens and stamps. Made from `&str` or `String` with `.into()`.
pub type Text = compact_str::CompactString;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct History {
    pub setup: Setup,
    pub attempts: Vec<Attempt>,
    pub calls: Vec<LibraryCall>,
    pub faults: Vec<Fault>,
}

impl History {
    pub fn push(&mut self, record: impl Into<Record>) {
        match record.into() {
            Record::Setup(setup) => self.setup.merge(&setup),
            Record::Attempt(attempt) => self.attempts.push(attempt),
            Record::Call(call) => self.calls.push(call),
            Record::Fault(fault) => self.faults.push(fault),
        }
    }
}

/// One line of a history file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(clippy::large_enum_variant)] // Nearly every record is the large one.
pub enum Record {
    Setup(Setup),
    Attempt(Attempt),
    Call(LibraryCall),
    Fault(Fault),
}

impl From<Setup> for Record {
    fn from(setup: Setup) -> Self {
        Self::Setup(setup)
    }
}

impl From<Attempt> for Record {
    fn from(attempt: Attempt) -> Self {
        Self::Attempt(attempt)
    }
}

impl From<LibraryCall> for Record {
    fn from(call: LibraryCall) -> Self {
        Self::Call(call)
    }
}

impl From<Fault> for Record {
    fn from(fault: Fault) -> Self {
        Self::Fault(fault)
    }
}

/// How the run was made. The default is the strictest.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Setup {
    /// The most that the clocks of two recorders may differ. Zero when one clock timed everything.
    pub clock_uncertainty_us: u64,
    /// The history's time zero, in microseconds since 1970. The time in an id is read by it.
    pub zero_us: u64,
    /// The nodes' clocks may at some time have differed by more than half the shortest round trip,
    /// so stamps need not follow real time across lists.
    pub node_clocks_skewed: bool,
    /// From then on, the clocks of most regions may have been wrong. Nothing else excuses a timed claim that ends early.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub most_clocks_wrong_since_us: Option<u64>,
    /// Nodes may have been asked to stop, or for lists that they do not hold, with nothing in the history to say so.
    pub no_replica_excused: bool,
    /// Shards may have moved, so a request that was passed on may have ended at a node that was still copying its list.
    pub shards_move: bool,
    /// The cluster may have written format 4, whose tokens cover more than was seen, and whose writers' ids expire early.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub may_write_format_4: bool,
    /// The cluster wrote format 6 or later from its start, so no decrease takes from an increase that it has not seen.
    /// This alone is stricter than the default, since the histories of earlier builds do not mention it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub decreases_take_only_seen: bool,
    /// How long the cluster remembers an outcome, if not the default hour.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub outcome_memory_us: Option<u64>,
    /// How long the cluster knows a retried edit by its id, if not the default minute.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub edit_memory_us: Option<u64>,
    /// How long it knows one by its writer and number, if not the default 30 days.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub number_memory_us: Option<u64>,
    /// An item with more standing edits than this may be summed, if not the default 512.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_standing_edits: Option<u64>,
}

impl Setup {
    /// Keeps only what both setups vouch for.
    pub fn merge(&mut self, other: &Self) {
        let shorter = |ours: Option<u64>, theirs: Option<u64>| ours.into_iter().chain(theirs).min();
        self.clock_uncertainty_us = self.clock_uncertainty_us.max(other.clock_uncertainty_us);
        self.zero_us = self.zero_us.max(other.zero_us);
        self.node_clocks_skewed |= other.node_clocks_skewed;
        self.most_clocks_wrong_since_us =
            shorter(self.most_clocks_wrong_since_us, other.most_clocks_wrong_since_us);
        self.no_replica_excused |= other.no_replica_excused;
        self.shards_move |= other.shards_move;
        self.may_write_format_4 |= other.may_write_format_4;
        self.decreases_take_only_seen |= other.decreases_take_only_seen;
        self.outcome_memory_us = shorter(self.outcome_memory_us, other.outcome_memory_us);
        self.edit_memory_us = shorter(self.edit_memory_us, other.edit_memory_us);
        self.number_memory_us = shorter(self.number_memory_us, other.number_memory_us);
        self.max_standing_edits = shorter(self.max_standing_edits, other.max_standing_edits);
    }
}

/// Who asked whom.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Route {
    /// Only for whoever reads a violation: a session's past is known from its tokens.
    pub session: u64,
    pub node: Text,
    /// The node's region, spelled as `unheard` spells it.
    pub region: Text,
    /// The node may hold no replica of the list, so that an unknown replica answered.
    /// Less can be demanded of such an attempt.
    #[serde(default, skip_serializing_if = "is_default")]
    pub passed_on: bool,
    /// Whether the node had its copy of the list, or was still refilling, if the recorder can see into the node.
    /// Otherwise that is judged from the faults.
    #[serde(default, skip_serializing_if = "is_default")]
    pub has_list: Option<bool>,
    /// It stands for a whole [`LibraryCall`], and so for any number of attempts at any nodes.
    #[serde(default, skip_serializing_if = "is_default")]
    pub through_library: bool,
    /// The clocks of all regions had been ahead since the founding, so no node could know that the id was young.
    /// Of an edit: its id, or one in its `after`, was old by its node's clock or by most regions', which had been ahead.
    #[serde(default, skip_serializing_if = "is_default")]
    pub misled_by_clocks: bool,
    /// The node's disk was an old one, from before the token was shortened. It could not tell all that the token covers.
    #[serde(default, skip_serializing_if = "is_default")]
    pub predates_token: bool,
    /// Of an edit, if the recorder can see into the nodes: no step that ended an earlier round than this had its copy.
    #[serde(default, skip_serializing_if = "is_default")]
    pub unagreed_until_round: u64,
}

/// One request to one node, and what came of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attempt {
    pub route: Route,
    pub sent_us: u64,
    /// When the answer came. Ignored if none did.
    pub answered_us: u64,
    pub list: Text,
    /// As sent, or else as the node made it. Empty for a read.
    #[serde(default, skip_serializing_if = "Text::is_empty")]
    pub id: Text,
    /// The caller gave no id, and the node or the library made that one.
    #[serde(default, skip_serializing_if = "is_default")]
    pub id_was_made: bool,
    /// As sent: empty, one token, or several joined by commas.
    #[serde(default, skip_serializing_if = "Text::is_empty")]
    pub token: Text,
    pub call: Call,
    /// Of an edit with a `writer`. Without an `id`, this is its name.
    #[serde(default, skip_serializing_if = "is_default")]
    pub numbered: Option<Numbered>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub only_seen: bool,
    /// Of a claim or a release.
    #[serde(default, skip_serializing_if = "is_default")]
    pub brief: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub after: Vec<Text>,
    /// The request's `answered`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub answered_token: Text,
    pub answer: Answer,
    /// Of an edit: in how many regions its answer said that it was on disk, or 0 if it did not say.
    #[serde(default, skip_serializing_if = "is_default")]
    pub copies: u32,
    /// The token that came with `stale_token`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub fresh_token: Text,
    /// A read made after every fault was healed, every other request was over, and the replicas had
    /// been given time to meet. It must show everything.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_final: bool,
}

impl Attempt {
    /// A call with no id and no token, that has had no answer so far.
    pub fn new(route: Route, sent_us: u64, list: Text, call: Call) -> Self {
        Self {
            route,
            sent_us,
            answered_us: sent_us,
            list,
            id: Text::default(),
            id_was_made: false,
            token: Text::default(),
            call,
            numbered: None,
            only_seen: false,
            brief: false,
            after: Vec::new(),
            answered_token: Text::default(),
            answer: Answer::None,
            copies: 0,
            fresh_token: Text::default(),
            is_final: false,
        }
    }

    /// Whether the caller gave an id or a number.
    pub(crate) fn is_named(&self) -> bool {
        !self.id_was_made && (!self.id.is_empty() || self.numbered.is_some())
    }

    /// Whether an edit has seen what its replica had, beyond its token and `after`.
    pub(crate) fn sees_replica(&self) -> bool {
        !self.is_named() && !self.only_seen
    }

    /// A library may have got that as a fresh token.
    pub(crate) fn may_see_replica(&self) -> bool {
        self.sees_replica() || self.route.through_library
    }

    /// The token of the answer, or of the error.
    pub(crate) fn token_given(&self) -> Option<&Text> {
        self.answer.token().or(Some(&self.fresh_token).filter(|token| !token.is_empty()))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Numbered {
    pub writer: Text,
    /// Zero if the writer went beside an id.
    pub number: u64,
}

/// Something that was done to the cluster, or that is known of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Fault {
    /// What the node wrote between `since_us` and `at_us` is gone for good. `since_us` is 0 for a disk
    /// that was destroyed, and when the copy was begun for one that was rolled back.
    /// `at_us` is any moment after the node stopped using that disk and before it started again.
    DiskLost { node: Text, since_us: u64, at_us: u64 },
    /// The same, but the disk was put back before the final reads, which must show its edits.
    /// The disk that stood in for it meanwhile needs a `DiskLost` of its own.
    ///
    /// A node that was declared destroyed and still came back is noted so too. One that was only replaced or removed
    /// is not: claims must hear from it, or say that they have not.
    DiskAway { node: Text, since_us: u64, at_us: u64 },
    /// Some bytes on the node's disk went bad at `at_us`. That can cost only edits that no sound disk had, and all
    /// that the node acknowledged or showed before `since_us` is known to have spread.
    DiskDamaged { node: Text, since_us: u64, at_us: u64 },
    /// By `at_us`, damage had destroyed every copy of the edit that the node wrote at `made_us`, also at the replicas
    /// that had shown it. Only a recorder that can look into all disks knows that. It needs a `DiskDamaged` too.
    CopiesDestroyed { node: Text, made_us: u64, at_us: u64 },
    /// The node has made up for its empty or damaged disk, which excuses nothing more. Noting it is optional and
    /// makes the check stricter.
    Refilled { node: Text, at_us: u64 },
    /// Every node was up and ready, and nothing was done to any node or link. Noting it is optional too.
    Healthy { since_us: u64, until_us: u64 },
    /// Nothing passed either way between the two sides, which name all the regions, from `since_us`
    /// to `until_us`. Noting it is optional and makes the check stricter, so err towards a short time.
    Cut { sides: [Vec<Text>; 2], since_us: u64, until_us: u64 },
    /// The node was asked to stop at `since_us` and was gone by `until_us`. In between it may say `no_replica`.
    Stopping { node: Text, since_us: u64, until_us: u64 },
    /// A crash, a pause, a partial cut or the like. It excuses nothing, and is only counted by its `kind`.
    Other { kind: Text, detail: String, at_us: u64 },
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
