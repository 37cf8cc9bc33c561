//! What coordinators, witnesses and leaders say to each other about one operation.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use trellis_lattice::{Key, Seen};

use crate::claims::entry::Operation;
use crate::membership::lives::Digest;
use crate::{Frontier, Outcome, RequestId, Seat, Seats, View};

/// One offer of a request, with the polls and the withdrawals that belong to it. It is drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Attempt(#[serde(with = "postcard::fixint::le")] pub u64);

/// Witnesses, each with the edits that it had and the coordinator lacked.
pub type Unseen = SmallVec<[(Seat, Seen); 1]>;

/// From the coordinator to the leader of `term`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub key: Key,
    pub operation: Operation,
    pub term: u64,
    /// All that the coordinator has merged. The operation must see it.
    pub frontier: Frontier,
    /// What the leader was last known to have of that, and a delta of the rest.
    pub edits: Option<(Seen, Bytes)>,
    /// Those whose reports are yet to come. The coordinator and the leader are never among them.
    pub witnesses: Seats,
    /// The operation must see the leader's edits too.
    pub hears_leader: bool,
    /// The reports go to the leader. Otherwise it appends a tentative entry without them.
    pub leader_gathers: bool,
    /// The turn of this attempt's tentative entry, which its coordinator will never confirm, and what that lacks.
    pub withdraws: Option<(u64, Unseen)>,
}

impl Offer {
    pub fn is_well_formed(&self, from: Seat, seats: Seats) -> bool {
        let mut reporters = self.withdraws.iter().flat_map(|(_, unseen)| unseen);
        self.operation.asker == from && seats.covers(self.witnesses) && reporters.all(|it| seats.has(it.0))
    }
}

/// From the coordinator to each witness.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Poll {
    pub attempt: Attempt,
    /// All that the coordinator has merged.
    pub seen: Seen,
    /// The seats that speak for their own edits, if their incarnations are these.
    pub speakers: Seats,
    pub lives: Digest,
    pub report_to: Seat,
    /// The low bits of the coordinator's uptime in milliseconds, if the report goes to it.
    pub sent: Option<u16>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub attempt: Attempt,
    /// The edits that the operation must see, and the coordinator had not.
    pub unseen: Seen,
    /// As in the poll.
    pub sent: Option<u16>,
}

/// The leader's answer to a coordinator that will not hear it from Raft in time, or that repeated a request.
#[derive(Debug, Serialize, Deserialize)]
pub struct Verdict {
    pub id: RequestId,
    /// None for an ordered read.
    pub outcome: Option<Outcome>,
    pub unheard: Seats,
    pub view: Option<View>,
    /// The attempt that has just been taken, if the view is the one right after its step.
    pub exact: Option<Attempt>,
    pub agreed: Frontier,
    /// The sender's [clock](trellis_lattice::Object::clock).
    pub clock: u64,
}
