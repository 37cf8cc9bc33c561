//! Every kind of work on one object.

use std::time::Duration;

use bytes::Bytes;
use trellis_lattice::Dot;
use trellis_mesh::NodeId;

use crate::catch_up::fetch::{Caveats, Fetch, Fetched};
use crate::catch_up::history::Run;
use crate::catch_up::survey::Question;
use crate::claims::coordinator::Tentative;
use crate::claims::entry::Entry;
use crate::claims::offer::{Offer, Poll, Report, Verdict};
use crate::host::context::REQUEST_LIFE;
use crate::recovery::object::Testimony;
use crate::recovery::{Case, Coverage};
use crate::{Action, Frontier, Outcome, RequestId, Seat, Ticket, Token};

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "the largest is the commonest")]
pub enum Task {
    Request(Caller, Action),

    /// An encoded change from a peer's stream.
    Change(Bytes),
    Touch,
    /// See [`uncounted`](crate::recovery::uncounted).
    Recount,
    /// Note its dots, which no lost row can have had.
    Census,
    Survey(NodeId, Question),
    Serve(NodeId, Box<Fetch>),
    /// The store has given these outcomes for this peer's fetch.
    HistoryRead(NodeId, Run),
    Fetched {
        from: NodeId,
        fetched: Box<Fetched>,
        caveats: Caveats,
    },
    /// A page of fetched outcomes, up to this position, is in the store.
    Staged(NodeId, u64),
    /// Listed by the catch-up with this id.
    Pull(u64),
    /// Fetches the object from every peer in reach, unless it has come this far.
    Seek(Frontier),
    /// Keeps the object in memory, however full the cache, for a caller that is about to ask again.
    Keep,

    Offer(Box<Offer>),
    Poll(Poll),
    Report(Seat, Report),
    /// This replica's operation is committed in a tentative entry.
    Decide(Tentative),
    Verdict(Box<Verdict>),
    /// Raft has committed this entry at this index.
    Apply(u64, Box<Entry>),
    /// In this term, propose again the entries that an accepted loss has stranded.
    Recover(u64, Vec<Entry>),
    /// Proposes an entry that collects the object, if that would drop anything.
    Collect,
    Retire,
    /// Its deadline has come.
    Expire,
    /// The store was searched for an id, up to a position.
    Found(RequestId, u64, Option<Box<Outcome>>),
    /// The search would have read this many bytes, so it must wait for its turn.
    LongOutcome(RequestId, usize),
    /// The search met a hole.
    Unfindable(RequestId),

    /// It is provisional, and may be due to ask the peers again.
    Repair,
    /// Its name lies in a hole.
    Examine,
    NewsOfLosses,
    /// An operator has given up some of its outcomes.
    GiveUpOutcomes,
    Testify(NodeId, Option<Case>, Coverage, Vec<Dot>),
    Testimony(NodeId, Option<Case>, Box<Testimony>),

    Replay(Replay),
    /// It has edits of this node's behind damage in the log.
    Salvage,
}

/// What the log says had happened to the object.
#[derive(Debug)]
pub enum Replay {
    Change(Bytes),
    Fetched(Box<Fetched>),
}

/// Who waits for an answer.
#[derive(Clone, Debug)]
pub struct Caller {
    pub ticket: Ticket,
    pub token: Token,
    pub arrived: Duration,
    /// How long the object's view was then. The node has made room for an answer of about that size.
    pub view_bytes: usize,
}

impl Caller {
    pub fn deadline(&self) -> Duration {
        self.arrived + REQUEST_LIFE
    }
}

impl Task {
    pub fn request(ticket: Ticket, token: Token, action: Action, arrived: Duration) -> Self {
        Self::Request(Caller { ticket, token, arrived, view_bytes: 0 }, action)
    }
}

/// A task that waits for its object to be read. A start parks one for each record of the log, which may be millions,
/// and a [`Task`] has room for a whole request.
pub enum Parked {
    Change(Bytes),
    Replay(Replay),
    Apply(u64, Box<Entry>),
    Other(Box<Task>),
}

const _: () = assert!(size_of::<Parked>() <= 48);

impl Parked {
    /// What it counts as towards [`Limits::parked_tasks`](crate::Limits::parked_tasks). Requests are charged to their clients.
    pub fn weight(&self) -> usize {
        if let Self::Change(encoded) = self { crate::host::weight::of_bytes(encoded.len()) } else { 1 }
    }

    pub fn caller(&self) -> Option<&Caller> {
        if let Some(Task::Request(caller, _)) = self.other() { Some(caller) } else { None }
    }

    pub fn other(&self) -> Option<&Task> {
        if let Self::Other(task) = self { Some(task) } else { None }
    }
}

impl From<Task> for Parked {
    fn from(task: Task) -> Self {
        match task {
            Task::Change(encoded) => Self::Change(encoded),
            Task::Replay(replay) => Self::Replay(replay),
            Task::Apply(index, entry) => Self::Apply(index, entry),
            other => Self::Other(Box::new(other)),
        }
    }
}

impl From<Parked> for Task {
    fn from(parked: Parked) -> Self {
        match parked {
            Parked::Change(encoded) => Self::Change(encoded),
            Parked::Replay(replay) => Self::Replay(replay),
            Parked::Apply(index, entry) => Self::Apply(index, entry),
            Parked::Other(task) => *task,
        }
    }
}
