//! Signs that a disk is an old one.
//!
//! Rejoining does not depend on them, since a snapshot of a running machine may show none. They keep an operator from a mistake.
//!
//! A disk is *outrun* if its node has counted without it. Nobody can [vouch](super::vouch) for such a disk, and a majority of
//! them has lost outcomes, as a majority of empty ones has. There are two proofs:
//!
//! - A peer knows that a later life of the seat has rejoined.
//! - A peer has an edit of the last run that counted, and the disk lacks it, though no edit is sent before it is on disk.
//!
//! It proves nothing that its files are a copy, or that its seat has had a life that did not run on it. The copy may be the
//! latest, and the other life may have promised nothing. Such a disk is only shown to the operator as *in doubt*.

use serde::{Deserialize, Serialize};
use trellis_lattice::Origin;

use crate::Seat;
use crate::membership::lives::Life;
use crate::raft::group::raft_id;
use crate::raft::raft_log::{Hard, LogEnd};
use crate::replication::progress::Progress;

/// Whether the seat voted for another in the term of this entry, and so cannot have made it.
///
/// A leader sends nothing before it is on disk. So if no log has the entry any more, a second disk is harmed, though it may show no sign.
pub fn is_from_another_leader(entry: LogEnd, hard: Hard, seat: Seat) -> bool {
    entry.term == hard.term && ![raft::INVALID_ID, raft_id(seat)].contains(&hard.vote)
}

/// Tells a data folder's files from every copy of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FilesId(pub u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Provenance {
    /// In this tenancy it has been neither a founder nor a full member, and has inherited no log.
    #[default]
    New,
    /// As `Run`, in a folder of format 2.
    Files(FilesId),
    /// A peer has shown that the node ran on without it.
    Superseded,
    /// The node has even counted without it, and so may have promised anything.
    Outrun,
    /// It last counted, or inherited its seat's log, in these files, while it took edits under this origin.
    Run(FilesId, Origin),
    /// It has no seat any more, and has the log of the tenancy with this `since`.
    Left(u64),
}

/// For each seat, the `since` and the count of the last life that is known to have rejoined.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastRejoined([(u64, u64); Seat::MOST]);

impl LastRejoined {
    pub fn with(mut self, seat: Seat, life: Life) -> Self {
        self.0[seat.index()] = (life.since, life.count);
        self
    }

    pub fn of(&self, seat: Seat) -> (u64, u64) {
        self.0[seat.index()]
    }

    pub fn has_tenancy(&self, seat: Seat, since: u64) -> bool {
        self.0[seat.index()] >= (since, 1)
    }

    /// For an heir that has the log of the tenancy `after`: which of its lives that log is from, by the last tenant's `disk`.
    pub fn inheriting(mut self, seat: Seat, after: u64, disk: &Self) -> Self {
        let (own, last) = (&mut self.0[seat.index()], disk.0[seat.index()]);
        if last.0 == after {
            *own = last.max(*own);
        }
        self
    }

    /// Whether this knows of a later one than the seat's `own` disk does, in the tenancy `since` or the one that it has inherited.
    pub fn outruns(&self, own: &Self, seat: Seat, since: u64) -> bool {
        let (known, own) = (self.0[seat.index()], own.0[seat.index()]);
        known > own && (known.0 == since || known.0 == own.0 && own.1 > 0)
    }
}

impl Provenance {
    pub fn is_in_doubt(self, files: FilesId) -> bool {
        match self {
            Self::New | Self::Left(_) => false,
            Self::Files(last) | Self::Run(last, _) => last != files,
            Self::Superseded | Self::Outrun => true,
        }
    }

    /// Whether `peer` has an edit that this disk once had, and now lacks.
    ///
    /// Edits of the node's other runs prove nothing, since a copy of its folder may have taken them behind a cut.
    pub fn lacks_own_edits(self, own: &Progress, peer: &Progress) -> bool {
        let Self::Run(_, origin) = self else { return false };
        !own.refilling
            && !own.damaged
            && peer.have.iter().any(|dot| dot.origin == origin && !own.have.has(dot))
    }
}
