//! What an operator should hear of. The core does no I/O, so it queues these, and the node takes them for its log.
//! No rule of the protocol depends on them.

use trellis_lattice::{Key, Prevailing};
use trellis_mesh::NodeId;

use crate::ShardId;

/// Nobody takes them in the simulator. Later ones are dropped.
const MAX_QUEUED: usize = 1 << 14;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Notice {
    Damaged,
    CannotOrder,
    Rejoined,
    SteppedDown,
    Elected { term: u64 },
    CanOrder,
    CatchingUp { source: NodeId },
    CaughtUp,
    ObjectRepaired,
    Repaired,
    Settled,
}

/// An object that may no longer be what this replica has told clients of it, up to a position.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Revision {
    pub cause: Cause,
    pub key: Key,
    pub position: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// See [`Object::mend`](trellis_lattice::Object::mend).
    Mended,
    /// A majority had other contents at the same point, so this replica takes their copy, with its outcomes.
    Outvoted,
    /// An entry had other edits than this replica under the same dots.
    Differed(Prevailing),
}

#[derive(Default)]
pub struct Notices(Vec<(ShardId, Notice)>, Vec<Revision>);

impl Notices {
    pub fn add(&mut self, shard: ShardId, notice: Notice) {
        if self.0.len() < MAX_QUEUED && self.0.last() != Some(&(shard, notice)) {
            self.0.push((shard, notice));
        }
    }

    pub fn add_revision(&mut self, cause: Cause, key: &Key, position: u64) {
        if self.1.len() < MAX_QUEUED {
            self.1.push(Revision { cause, key: key.clone(), position });
        }
    }

    pub fn take_revisions(&mut self) -> Vec<Revision> {
        std::mem::take(&mut self.1)
    }

    pub fn take(&mut self) -> Vec<(ShardId, Notice)> {
        std::mem::take(&mut self.0)
    }
}

/// A replica at one moment. Notices come from comparing two of these, so no way into a state can forget to give one.
#[derive(Clone, Copy, Default)]
pub struct Glance {
    pub leads_in: Option<u64>,
    /// For longer than an election takes.
    pub cannot_order: bool,
    pub has_seat: bool,
    pub is_rejoined: bool,
    pub is_settled: bool,
    /// The latest, from the first page that a catch-up asks for until it is no longer behind.
    pub source: Option<NodeId>,
    pub is_damaged: bool,
}

impl Glance {
    pub fn news_since(self, was: Self) -> impl Iterator<Item = Notice> {
        let news = [
            (self.is_damaged && !was.is_damaged).then_some(Notice::Damaged),
            (was.is_damaged && !self.is_damaged).then_some(Notice::Repaired),
            (self.cannot_order && !was.cannot_order).then_some(Notice::CannotOrder),
            (was.cannot_order && !self.cannot_order && self.has_seat).then_some(Notice::CanOrder),
            (self.is_rejoined && !was.is_rejoined).then_some(Notice::Rejoined),
            (self.is_settled && !was.is_settled).then_some(Notice::Settled),
            (self.leads_in != was.leads_in)
                .then(|| self.leads_in.map_or(Notice::SteppedDown, |term| Notice::Elected { term })),
            (self.source != was.source)
                .then(|| self.source.map_or(Notice::CaughtUp, |source| Notice::CatchingUp { source })),
        ];
        news.into_iter().flatten()
    }
}
