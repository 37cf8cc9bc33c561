//! What a client can ask of a replica, and what it gets back.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use trellis_lattice::{Key, NamedEdits, Numbered, Seen};

use crate::{Seats, ShardId};

/// Chosen by the caller, and returned with the answer. Every request is answered once, within five seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Ticket(pub u64);

/// A UUIDv7, whose first 48 bits are the time at which it was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId(pub [u8; 16]);

impl RequestId {
    pub fn unix_millis(self) -> u64 {
        (u128::from_be_bytes(self.0) >> 80) as u64
    }
}

/// How far one object has come: the content of a session's token.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frontier {
    /// How many entries `agreed` has taken. An entry holds any number of ordered operations.
    pub turn: u64,
    pub seen: Seen,
}

impl Frontier {
    pub fn covers(&self, other: &Self) -> bool {
        self.turn >= other.turn && self.seen.covers(&other.seen)
    }

    pub fn join(&mut self, other: &Self) {
        self.turn = self.turn.max(other.turn);
        self.seen.join(&other.seen);
    }
}

#[derive(Clone, Debug)]
pub struct Request {
    pub ticket: Ticket,
    pub shard: ShardId,
    pub key: Key,
    pub session: Frontier,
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

/// An edit as its object's type encodes it. Most fit inline.
pub type EditBytes = SmallVec<[u8; 40]>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Action {
    /// It has an `id`, a `number` or both. If it has an `id`, that alone names it.
    Edit {
        id: Option<RequestId>,
        number: Option<Numbered>,
        /// It takes only from what the session has seen, and from its writer's lower numbers.
        only_seen: bool,
        /// From the token. A removal takes every copy of these.
        named_edits: NamedEdits,
        edit: EditBytes,
    },
    Read,
    /// `operation` must be one that the object's `step` accepts.
    Order {
        id: RequestId,
        operation: Bytes,
        sync: SyncLevel,
        brief: bool,
    },
    OrderedRead,
    Outcome {
        id: RequestId,
    },
}

impl Action {
    /// An edit with nothing but an id.
    pub fn edit(id: RequestId, edit: EditBytes) -> Self {
        Self::Edit { id: Some(id), number: None, only_seen: false, named_edits: NamedEdits::NONE, edit }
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
        token: Frontier,
    },
    Shown {
        token: Frontier,
        view: View,
        unverified: bool,
        unheard: Seats,
    },
    Decided {
        token: Frontier,
        outcome: Outcome,
        view: Option<View>,
    },
    Recorded {
        token: Frontier,
        outcome: Outcome,
    },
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
    /// The id of an ordered operation is from so far ahead that its outcome would have to be kept for too long.
    IdAhead,
    /// This object would take more than its share of the node's memory.
    ListMemory,
    /// Or of its thread's time.
    ListTime,
    /// A removal that only its number names, in an object that is full of what it must keep for such numbers.
    ListGaps,
}
