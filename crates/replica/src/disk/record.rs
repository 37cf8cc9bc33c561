//! One shard's records in the log. Each is written with the generation of the checkpoint that it follows.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trellis_lattice::{Dot, Key, Origin, Seen};

use crate::Seats;
use crate::catch_up::fetch::Fetched;
use crate::catch_up::history::Run;
use crate::catch_up::listing::Mark;
use crate::catch_up::pull::Bookmark;
use crate::membership::lives::Life;
use crate::raft::raft_log::{Hard, LogEnd, Logged};
use crate::recovery::acknowledged::Acknowledged;
use crate::recovery::earlier_tenants::SeatPast;
use crate::recovery::hindsight::WithHindsight;
use crate::recovery::rejoin::DiskState;
use crate::recovery::unspread_edits::Edited;
use crate::replication::stream::Change;

#[derive(Debug, Serialize, Deserialize)]
#[cfg_attr(test, derive(strum::VariantNames))]
pub enum Record<'a> {
    Change(#[serde(borrow)] Change<'a>),
    Fetched(Box<Fetched>),
    /// The fetched objects of this generation may name it.
    Baseline(Seen),
    CaughtUp(Mark),

    /// This tentative entry runs its operation, without these witnesses.
    Confirmed(LogEnd, Seats),

    /// They replace whatever followed that entry.
    Entries {
        after: LogEnd,
        entries: Vec<Logged>,
    },
    Hard(Hard),
    Snapshot {
        start: LogEnd,
        era: u64,
    },

    /// Comes first in each generation. It and all that follows can be replayed on the base of this generation and tag.
    Continues(u64, u64),
    Lives(Vec<Life>),
    Disk(DiskState),
    /// A Unix millisecond by clocks that were believed.
    Present(WithHindsight<u64>),
    /// Outcomes that went to the store ahead of their object.
    History(Key, Run),
    /// How far the Raft log has come. It is no part of a generation, and is only for a start that finds a hole before it.
    Reached(LogEnd),
    /// How far a catch-up has come. No checkpoint keeps it, so it is written again in each generation.
    Bookmark(Option<Bookmark>),
    /// The objects that no peer is known to have, each with its first edit.
    Unspread(Vec<(Key, Dot)>),
    /// Covers the first edits of more such objects than [`Self::Unspread`] has room for.
    Unnamed(Seen),
    /// The shard's `have` at some time before its base was lost.
    FormerHave(Seen),
    /// The objects that the checkpoint before it has stored with edits which some peer is not known to have.
    UnspreadEdits(BTreeMap<Origin, Edited>),
    /// See [`Standing::first_disk_of`](crate::recovery::rejoin::Standing::first_disk_of).
    FirstDiskOf(Option<u64>),
    /// Goes with [`Self::Reached`], and is for the same start.
    Acknowledged(Acknowledged),
    /// See [`earlier_edits`](crate::recovery::earlier_edits).
    MayLackEarlierEdits(bool),
    /// Since format 5.
    SeatPast(SeatPast),
}
