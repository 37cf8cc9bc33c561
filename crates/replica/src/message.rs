//! Everything that one replica says to another. Any message may be lost or overtaken.

use serde::{Deserialize, Serialize};
use trellis_lattice::{Dot, Key};

use crate::life::lives::{Digest, Life};
use crate::life::rejoin::Rejoined;
use crate::order::group::RaftMessage;
use crate::order::offer::{Offer, Report, Verdict};
use crate::spread::catch_up::{ListChanged, Listed};
use crate::spread::fetch::{Fetch, Fetched};
use crate::spread::progress::Progress;
use crate::spread::stream::Change;

#[derive(Debug, Serialize, Deserialize)]
pub enum Message<'a> {
    Change(#[serde(borrow)] Change<'a>),
    /// Asks an origin for its changes from this one on.
    Resend(Dot),
    Progress(Progress),
    Fetch(Fetch),
    Fetched {
        fetched: Box<Fetched>,
        /// The sender may yet find edits of its own behind damage in its log.
        salvaging: bool,
    },
    ListChanged(ListChanged),
    Listed(Listed),

    Offer(Offer),
    Report(Key, Report),
    Verdict(Key, Box<Verdict>),

    Raft(Digest, RaftMessage),

    Rejoin(Vec<Life>),
    Rejoined(Box<Rejoined>),
    Lives(Vec<Life>),
}

impl Message<'_> {
    /// The object that it is about, for the kinds that come in numbers.
    pub fn key(&self) -> Option<&Key> {
        match self {
            Self::Change(Change { key, .. })
            | Self::Offer(Offer { key, .. })
            | Self::Fetch(Fetch { key, .. }) => Some(key),
            _ => None,
        }
    }
}
