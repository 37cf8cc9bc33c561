//! What a client can ask of a replica, and what it gets back.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trellis_lattice::Key;
pub use trellis_lattice::{EditBytes, EditRequest, Frontier, RequestId, Token};

use crate::{Seats, ShardId};

/// Chosen by the caller, and returned with the answer. Every request is answered once, within five seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Ticket(pub u64);

impl Ticket {
    /// Of what a host asks of itself during an import. The caller drops its answer.
    pub const UNAWAITED: Self = Self(u64::MAX);
}

#[derive(Clone, Debug)]
pub struct Request {
    pub ticket: Ticket,
    pub shard: ShardId,
    pub key: Key,
    pub session: Token,
    pub action: Action,
}

/// What a request would find of its object, by which the caller can tell what it will cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    Cached {
        view_bytes: usize,
        /// All that it takes in memory.
        bytes: usize,
    },
    Loading,
    /// A request would make the host read the store.
    Cold,
}

impl Presence {
    pub fn bytes(self) -> Option<usize> {
        if let Self::Cached { bytes, .. } = self { Some(bytes) } else { None }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Action {
    Edit(EditRequest),
    Read,
    /// `operation` must be one that the object's `step` accepts.
    Order {
        id: RequestId,
        operation: Bytes,
        sync: SyncLevel,
        brief: bool,
    },
    OrderedRead,
    /// The shard's objects that have contents, and whose keys begin with the request's.
    Names(crate::NamesFrom),
    /// The shard's next receipts. The request's key is the first of the prefixes.
    Feed(Box<crate::FeedFrom>),
    /// By its id, or by its [alias](crate::receipts::alias).
    Outcome {
        id: RequestId,
    },
    /// Since format 5. As `Feed`, for a page that began so long ago. It need not have receipts that were decided since.
    FeedSince(Box<crate::FeedFrom>, std::time::Duration),
    /// As `Read`, but its view and token are empty: it only proves that all that the session covers is on this disk.
    /// No frame has it. Between nodes it is a `Read` whose asker needs no list.
    #[serde(skip)]
    Cover,
}

impl Action {
    /// An edit whose id the node has made.
    pub fn edit(id: RequestId, edit: EditBytes) -> Self {
        Self::Edit(EditRequest { edit, id: Some(id), is_first_copy: true, ..EditRequest::default() })
    }
}

/// Whose edits an ordered operation sees, beyond its session's and those of earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SyncLevel {
    Reachable,
    All,
    Session,
}

/// Every `token` covers the request's session.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    Edited {
        token: Token,
    },
    /// The edit is refused, since edits that it has not seen would change its result. This token has seen them.
    Stale {
        token: Token,
    },
    Shown {
        token: Token,
        view: View,
        unverified: bool,
        unheard: Seats,
    },
    Decided {
        token: Token,
        outcome: Outcome,
        view: Option<View>,
    },
    Recorded {
        token: Token,
        outcome: Outcome,
    },
    Names {
        keys: Vec<Key>,
        /// Where the shard's next page begins.
        next: Option<Key>,
        /// From the store.
        read_bytes: usize,
    },
    Feed(crate::FeedPage),
    /// This attempt has no effect, and never will.
    Refused(Refusal),
    /// It may or may not take effect.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// How many ordered operations the object has taken.
    pub position: u64,
    pub bytes: Bytes,
}

/// The record of one ordered operation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    pub id: RequestId,
    /// Of the operation, to tell a retry from a reused id.
    pub fingerprint: crate::Fingerprint,
    pub position: u64,
    /// Unix microseconds, rising along the object. A hash of the key makes it unique.
    pub stamp: u64,
    /// Not part of what replicas agree on: one may know of more regions that were heard than another.
    pub unheard: Seats,
    /// As the object's `step` wrote it.
    pub bytes: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// This node does not hold the shard (any more). Pass the request on.
    NotHere,
    Invalid,
    NotFound,
    /// The round has not ended.
    NoReceipt,
    /// It has, and its receipt is no longer kept.
    ReceiptExpired,
    IdReused,
    IdExpired,
    TooLarge,
    /// Too many requests wait on this object.
    Overloaded,
    /// There is no memory for another object until changed ones are checkpointed.
    CacheFull,
    /// Too many tasks wait for their objects to be read.
    StoreBehind,
    /// Too much waits to be synced.
    LogBehind,
    /// The way to the leader is too full for another claim.
    LinkFull,
    /// A majority is in reach, or none is needed, but a disk, a peer or an election took too long.
    TimedOut,
    NoMajority,
    NotAllHeard,
    SessionUnreachable,
    SessionLost,
    Behind,
    DiskFull,
    /// This disk has lost the object, and has not got it back from a peer.
    Damaged,
    TokenTooOld,
    /// The id of an ordered operation is from so far ahead that its outcome would have to be kept for too long, or
    /// that it may have run in a turn which was given up.
    IdAhead,
    /// This object would take more than its share of the node's memory.
    ListMemory,
    /// Or of its time.
    ListWork,
    /// The edit may have been taken and forgotten. A new id of this time would be taken.
    EditIdExpired {
        unix_millis: u64,
    },
    /// The same, as far as a disk can tell that may be an old one.
    UnverifiedId {
        unix_millis: u64,
    },
    /// An edit in its `after` must be sent first.
    LacksEarlierEdit,
    /// Its `answered` is not the token of its own answer.
    NotItsAnswer,
    /// The feed may have dropped receipts that follow the cursor.
    CursorExpired,
    /// An edit here may be another copy of one that a later edit has seen, and the copy that would tell is out of reach.
    CopiesApart,
    /// Nobody can count this item until it is set or removed. These are the first bytes of its name, and then zeros.
    Disputed {
        item: [u8; 32],
    },
    /// Nobody can tell whether one of its additions has counted before.
    CounterDisputed,
}

impl Refusal {
    /// Whether it says only that this replica cannot serve the request now. Any other tells of the object, as `IdExpired`
    /// does, so a crash could take it back if it left before the sync.
    pub(crate) fn is_passing(self) -> bool {
        matches!(
            self,
            Self::NotHere
                | Self::Overloaded
                | Self::CacheFull
                | Self::StoreBehind
                | Self::LogBehind
                | Self::LinkFull
                | Self::ListMemory
                | Self::TimedOut
                | Self::NoMajority
                | Self::NotAllHeard
                | Self::SessionUnreachable
                | Self::Behind
                | Self::CopiesApart
                | Self::Disputed { .. }
                | Self::CounterDisputed
                | Self::UnverifiedId { .. }
                | Self::LacksEarlierEdit
                | Self::DiskFull
                | Self::Damaged
        )
    }
}
