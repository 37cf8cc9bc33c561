//! Sending a message of any size, in pages.
//!
//! A frame has a limit, and on a slow link even one below it outlasts any timeout. So a long message stays with
//! its sender ([`upload`]), who only announces it. The receiver asks for its pages as fast as the link takes them
//! ([`download`]), asks again only for those that were lost, and hands on the whole as if it had come late.
//!
//! Whoever waits for a long message cannot tell that from a loss, and keeps asking. So a sender keeps one message
//! for each receiver and [`Topic`], and drops the later ones, as the network might have.

pub mod download;
pub mod upload;

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trellis_lattice::Key;
use trellis_mesh::{Lane, NodeId};

use super::context::Context;
use super::queues::JAMMED;
use crate::ShardId;
use crate::message::Message;

/// What a message is about. One that is sent again has the same topic, though its bytes may differ.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Topic {
    /// A long object, its unagreed edits or its outcomes. Whichever peer's copy comes first makes the others needless.
    Object(Key),
    /// The Raft entries that follow an index. A leader has many on their way, and a later one makes none needless.
    Append { term: u64, after: u64 },
    /// Anything else, by a hash.
    Other(u64),
}

/// Each names its message by a number that the sender has never used before.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Paging {
    Announce {
        id: u64,
        topic: Topic,
        bytes: u64,
        page_bytes: u32,
    },
    Want {
        id: u64,
        page: u32,
    },
    Page {
        id: u64,
        page: u32,
        bytes: Bytes,
    },
    /// Goes there and back behind the pages, so a page that its echo has overtaken is lost.
    Poll {
        id: u64,
        sent: Duration,
    },
    Polled {
        id: u64,
        sent: Duration,
    },
    /// The receiver has the message, or no use for it.
    End {
        id: u64,
    },
    /// The sender no longer has it.
    Gone {
        id: u64,
    },
}

impl Context {
    pub fn on_paging(&mut self, from: NodeId, shard: ShardId, message: Paging) {
        let answer = match message {
            // The answer could not leave, and would only take memory.
            Paging::Want { .. } | Paging::Poll { .. } if self.is_backlogged() => return,
            Paging::Want { .. } if self.outbox.unsent_page_bytes() > self.settings.limits.unsynced_bytes => {
                return;
            }
            Paging::Want { id, page } => self.outbox.uploads.page(from, id, page),
            Paging::Poll { id, sent } => self.outbox.uploads.poll(from, id, sent),
            Paging::End { id } => return self.outbox.uploads.end(from, id),
            Paging::Announce { .. } | Paging::Page { .. } | Paging::Polled { .. } | Paging::Gone { .. } => {
                let others = self.queueing(from, Lane::Order).max(self.queueing(from, Lane::Live));
                let (now, round_trip) = (self.now(), self.peers.link(from).round_trip);
                return self.downloads.receive(now, (from, shard), message, round_trip, others > JAMMED);
            }
        };
        self.outbox.send([from].into_iter(), Lane::Bulk, shard, &Message::Paging(answer));
    }

    pub fn ask_for_pages(&mut self) {
        if !self.is_backlogged() {
            for (to, shard, request) in self.downloads.requests(self.now(), &self.peers) {
                self.outbox.send([to].into_iter(), Lane::Bulk, shard, &Message::Paging(request));
            }
        }
    }
}

#[cfg(test)]
mod tests;
