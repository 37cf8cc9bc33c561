//! Everything that one replica says to another. Any message may be lost, repeated or overtaken.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_lattice::{Dot, Key, Origin, Seen};
use trellis_mesh::Lane;
use xxhash_rust::xxh3::xxh3_64;

use crate::catch_up::fetch::{Caveats, Fetch, Fetched};
use crate::catch_up::listing::{Query, Reply};
use crate::catch_up::survey::Question;
use crate::claims::offer::{Offer, Poll, Report, Verdict};
use crate::host::paging::{Paging, Topic};
use crate::membership::lives::{Digest, Life};
use crate::raft::group::RaftMessage;
use crate::raft::raft_log::LogEnd;
use crate::recovery::RepairMessage;
use crate::recovery::earlier_tenants::{EarlierLog, Forerunner};
use crate::recovery::fragments::Link;
use crate::recovery::hindsight::{Hindsight, WithHindsight};
use crate::recovery::rejoin::Rejoined;
use crate::recovery::succession::Promises;
use crate::replication::baseline::BaselineId;
use crate::replication::progress::Progress;
use crate::replication::stream::Change;
use crate::{Frontier, Seats};

#[derive(Debug, Serialize, Deserialize, strum::IntoStaticStr, strum::VariantNames)]
pub enum Message<'a> {
    Change(#[serde(borrow)] Change<'a>),
    /// Asks an origin for its changes from this one on.
    Resend(Dot),
    /// Its `have` leaves out what the baseline covers.
    Progress(Progress, Option<BaselineId>),
    Baseline(Seen),
    /// A message was dropped, because it named a baseline that is not known here.
    UnknownBaseline,
    Fetch(Fetch),
    Fetched {
        fetched: Box<Fetched>,
        caveats: Caveats,
    },
    /// Each with the asker's number for its catch-up.
    List(u64, Query),
    Listed(u64, Reply),

    Survey(Key, Question),
    Surveyed(Key, Question, Frontier),

    Offer(Box<Offer>),
    Poll(Key, Poll),
    Report(Key, Report),
    /// From a follower to a coordinator: it has the log of this term's leader on its disk, up to this index.
    Acked(Digest, LogEnd),
    /// This tentative entry is committed, and runs its operation without these witnesses.
    Confirmed(LogEnd, Seats),
    /// To the leader: the sender has long been waiting for the fate of the tentative entry at this index.
    Undecided(u64),
    Verdict(Key, Box<Verdict>),

    Raft(Digest, WithHindsight<RaftMessage>),

    /// Asks for all the Raft entries that a peer has after this index, in its log or behind a hole.
    AskLinks(u64),
    Links(WithHindsight<Vec<Link>>),

    Rejoin(Vec<Life>),
    Rejoined(WithHindsight<Box<Rejoined>>),
    Lives(Vec<Life>),
    /// From a seat's new tenant to its old one, with the `since` of the new tenancy.
    AskPromises(u64, Vec<Life>),
    /// With the `since` from the question. None from a node that holds nothing of the shard.
    Promises(u64, WithHindsight<Option<Box<Promises>>>),

    /// Asks a node that has no seat whether edits of this life of its own may yet come.
    Inquiry(Origin),
    /// They will not: it holds nothing of the shard.
    Disowned(Origin),

    Repair(Box<RepairMessage>),

    /// Sent on this lane at this uptime, to be sent back on it.
    Probe(Lane, Duration),
    Probed(Lane, Duration),
    /// A part of the exchange by which a long message travels.
    Paging(Paging),

    /// From the leader: it knows the fates of the entries up to this index. All that withdraws one is in its log, which ends here.
    Decided(u64, LogEnd),

    /// Since format 5. Each with the asker's uptime. See [`proof`](crate::feed::proof).
    AskLogEnd(Duration),
    LogEnd(Digest, Duration, LogEnd),

    /// Since format 5. From a seat's tenant to an [earlier one](crate::recovery::earlier_tenants), and back. Each with the asker's `since`.
    AskEarlierLog(u64, Forerunner, Vec<Life>),
    EarlierLog(u64, Forerunner, WithHindsight<Option<Box<EarlierLog>>>),

    /// Since format 6. The sender's latest edit, to a peer that has long lacked earlier ones.
    Overdue(Dot),
}

impl Message<'_> {
    /// For the kinds that may be long, and that differ a little each time that they are sent again.
    pub fn topic(&self, has_long_object: bool) -> Option<Topic> {
        match self {
            Self::Fetched { fetched, .. } if has_long_object => Some(Topic::Object(fetched.key.clone())),
            Self::Fetched { fetched, .. } => Some(Topic::Other(xxh3_64(fetched.key.as_bytes()))),
            Self::Verdict(_, verdict) => Some(Topic::Other(xxh3_64(&verdict.id.0))),
            Self::Raft(_, message) => Some(message.body.topic()),
            Self::Links(_) | Self::Rejoined(_) | Self::Listed(..) | Self::Progress(..) => {
                Some(Topic::Other(xxh3_64(<&str>::from(self).as_bytes())))
            }
            Self::Repair(message) if matches!(**message, RepairMessage::Log(..)) => {
                Some(Topic::Other(xxh3_64(b"Log")))
            }
            _ => None,
        }
    }

    /// For the kinds that can bring entries, or let a replica take them.
    #[inline]
    pub fn hindsight(&self) -> Option<&Hindsight> {
        match self {
            Self::Raft(_, WithHindsight { hindsight, .. })
            | Self::Links(WithHindsight { hindsight, .. })
            | Self::Rejoined(WithHindsight { hindsight, .. })
            | Self::Promises(_, WithHindsight { hindsight, .. })
            | Self::EarlierLog(.., WithHindsight { hindsight, .. }) => Some(hindsight),
            _ => None,
        }
    }

    /// The object that it is about, for the kinds that come in numbers.
    pub fn key(&self) -> Option<&Key> {
        match self {
            Self::Change(Change { key, .. })
            | Self::Survey(key, _)
            | Self::Surveyed(key, ..)
            | Self::Report(key, _)
            | Self::Poll(key, _)
            | Self::Fetch(Fetch { key, .. }) => Some(key),
            Self::Offer(offer) => Some(&offer.key),
            _ => None,
        }
    }
}
