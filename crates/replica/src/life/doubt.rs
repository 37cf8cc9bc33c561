//! Signs that a disk is an old one.
//!
//! Rejoining takes every disk for one that may have forgotten, and makes up for that from three peers. If one of those
//! has forgotten too and the other two lag, a decided operation is lost without a trace. So the answer of a disk that is
//! *in doubt* counts only if all have answered, or once it has rejoined itself. There are three signs:
//!
//! - Its files are not those that it last ran on, so somebody has copied them.
//! - Its seat has had a life that did not run on it (see [`Life::join`](super::lives::Life::join)).
//! - A peer has an edit of its node that it lacks, though no edit is sent before it is on disk.
//!
//! None is proof, since a copy may be the latest. So doubt only makes a shard wait, and an operator may vouch.
//!
//! It is proof if a peer knows that the seat has *rejoined* without this disk. Nobody can vouch for such an *outrun* disk,
//! and a majority of them has lost outcomes, as a majority of empty ones has.

use serde::{Deserialize, Serialize};
use trellis_lattice::Origin;

use super::lives::Life;
use crate::Seat;
use crate::replica::node_of;
use crate::spread::progress::Progress;

/// Tells a data folder's files from every copy of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FilesId(pub u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Provenance {
    /// It has been neither a founder nor a full member, so it has no promises that it could have forgotten unawares.
    #[default]
    New,
    /// It last had its whole log in these files.
    Files(FilesId),
    /// A peer has shown that the node ran on without it.
    Superseded,
    /// The node has even rejoined without it, and so may have promised anything.
    Outrun,
}

/// For each seat, the `since` and the count of the last life that is known to have rejoined.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastRejoined([(u64, u64); Seat::MOST]);

impl LastRejoined {
    pub fn with(mut self, seat: Seat, life: Life) -> Self {
        self.0[seat.index()] = (life.since, life.count);
        self
    }

    /// Whether this knows of a later one in the same tenancy than the seat's `own` disk does.
    pub fn outruns(&self, own: &Self, seat: Seat) -> bool {
        let ((since, count), (own_since, own_count)) = (self.0[seat.index()], own.0[seat.index()]);
        since == own_since && count > own_count
    }
}

impl Provenance {
    pub fn is_in_doubt(self, files: FilesId) -> bool {
        self != Self::New && self != Self::Files(files)
    }
}

/// Whether `peer` has an edit that an earlier run of a node made, and that the node's `own` disk lacks.
pub fn lacks_own_edits(running_as: Origin, own: &Progress, peer: &Progress) -> bool {
    let is_of_an_earlier_run = |origin: Origin| {
        origin != running_as && !origin.is_shadow() && node_of(origin) == node_of(running_as)
    };
    !own.refilling
        && !own.damaged
        && peer.have.iter().any(|dot| is_of_an_earlier_run(dot.origin) && !own.have.has(dot))
}
