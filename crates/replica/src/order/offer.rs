//! What an asker sends to the witnesses, and what comes back.

use serde::{Deserialize, Serialize};
use trellis_lattice::{Key, Seen};

use super::entry::Operation;
use crate::life::lives::Digest;
use crate::{Frontier, Outcome, RequestId, Seat, Seats, View};

/// One offer of a request. Drawn at random, and sent to each witness once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Attempt(#[serde(with = "postcard::fixint::le")] pub u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub key: Key,
    pub operation: Operation,
    pub term: u64,
    pub leader: Seat,
    pub lives: Digest,
    /// Always includes the asker and the leader.
    pub witnesses: Seats,
    /// Whether the operation must see the witnesses' edits.
    pub gather: bool,
    /// All that the asker has merged.
    pub seen: Seen,
}

impl Offer {
    pub fn attempt(&self) -> Attempt {
        self.operation.attempt
    }

    pub fn is_well_formed(&self, seats: Seats) -> bool {
        seats.covers(self.witnesses)
            && self.witnesses.has(self.leader)
            && self.witnesses.has(self.operation.asker)
    }

    /// Whom its answer must name, given which of all `seats` are known to have had no edit outside its entry.
    pub fn unheard(&self, seats: Seats, heard: Seats) -> Seats {
        let unheard =
            if self.gather { seats.minus(heard).without(self.operation.asker) } else { Seats::NONE };
        unheard.or(self.operation.unheard)
    }
}

/// A witness's answer, to the leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub attempt: Attempt,
    /// The edits that the operation must see, and the asker had not.
    pub unseen: Seen,
}

/// The leader's answer to an asker that will not hear it from Raft in time, or that repeated a request.
#[derive(Debug, Serialize, Deserialize)]
pub struct Verdict {
    pub id: RequestId,
    /// None for an ordered read.
    pub outcome: Option<Outcome>,
    pub unheard: Seats,
    pub view: Option<View>,
    /// The view is the one right after the step, not a later one.
    pub exact: bool,
    pub agreed: Frontier,
}
