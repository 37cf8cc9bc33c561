//! Answers on their way back. Those to one stream, or one batch of a peer, gather in one buffer, which leaves at the end of the turn.

use foldhash::HashMap;
use slab::Slab;
use tokio::sync::oneshot;
use trellis_mesh::NodeId;

use crate::admission::Account;
use crate::outlet::{MESSAGE_BYTES, Outlet, Part};

/// A little more than the answer to a typical read.
const ANSWER_BYTES: usize = 768;
/// Answers that waited for the disk or for peers come a few at a time.
const LEAST_EXPECTED: usize = 4;

pub enum Asker {
    Stream(Outlet),
    Single(oneshot::Sender<Part>),
    /// A worker of a node that passed the requests on.
    Peer {
        node: NodeId,
        worker: u16,
    },
}

/// Answers for a worker of another node.
pub struct ForPeer {
    pub node: NodeId,
    pub worker: u16,
    pub responses: Vec<u8>,
    pub account: Account,
}

impl Asker {
    /// Gives the answers back if they are not for a client of this node.
    pub fn deliver(self, responses: Vec<u8>, account: &Account) -> Option<ForPeer> {
        match self {
            Self::Stream(outlet) => outlet.send(responses),
            // The client may have gone.
            Self::Single(client) => _ = client.send(Part::charged(responses, account)),
            Self::Peer { node, worker } => {
                return Some(ForPeer { node, worker, responses, account: account.clone() });
            }
        }
        None
    }

    fn stream(&self) -> Option<usize> {
        if let Self::Stream(outlet) = self { Some(outlet.identity()) } else { None }
    }
}

#[derive(Clone, Copy)]
pub struct ReplyId(usize);

struct Reply {
    asker: Option<Asker>,
    account: Account,
    owed: usize,
    /// How many requests have come since the buffer last left.
    fresh: usize,
    responses: Vec<u8>,
    is_listed: bool,
}

#[derive(Default)]
pub struct Replies {
    open: Slab<Reply>,
    of_streams: HashMap<usize, ReplyId>,
    written: Vec<ReplyId>,
    for_peers: Vec<ForPeer>,
}

impl Replies {
    /// Each of the `owed` requests must get exactly one [`Self::write`] or [`Self::detach`].
    pub fn open(&mut self, asker: Asker, account: Account, owed: usize) -> ReplyId {
        let stream = asker.stream();
        if let Some(&id) = stream.and_then(|stream| self.of_streams.get(&stream)) {
            let reply = &mut self.open[id.0];
            (reply.owed, reply.fresh) = (reply.owed + owed, reply.fresh + owed);
            return id;
        }
        let reply =
            Reply { asker: Some(asker), account, owed, fresh: owed, responses: Vec::new(), is_listed: false };
        let id = ReplyId(self.open.insert(reply));
        self.of_streams.extend(stream.map(|stream| (stream, id)));
        id
    }

    pub fn write<T>(&mut self, id: ReplyId, render: impl FnOnce(&mut Vec<u8>) -> T) -> T {
        let reply = &mut self.open[id.0];
        if reply.responses.is_empty() {
            let expected = std::mem::take(&mut reply.fresh).max(LEAST_EXPECTED).min(reply.owed);
            reply.responses.reserve((expected * ANSWER_BYTES).min(MESSAGE_BYTES / 4));
        }
        let result = render(&mut reply.responses);
        reply.owed -= 1;
        if reply.owed > 0 && trellis_replica::trial(16) {
            trellis_lattice::prefetch_room(&reply.responses, ANSWER_BYTES);
        }
        if !std::mem::replace(&mut reply.is_listed, true) {
            self.written.push(id);
        }
        if reply.responses.len() >= MESSAGE_BYTES {
            reply.send(&mut self.for_peers);
        }
        result
    }

    /// For an answer that another thread will deliver.
    pub fn detach(&mut self, id: ReplyId) -> Asker {
        let reply = &mut self.open[id.0];
        reply.owed -= 1;
        if !std::mem::replace(&mut reply.is_listed, true) {
            self.written.push(id);
        }
        reply.asker().expect("it was owed an answer")
    }

    /// Sends what was written for this node's own clients, and hands over what is for other nodes' workers.
    pub fn send(&mut self) -> impl Iterator<Item = ForPeer> {
        for ReplyId(index) in self.written.drain(..) {
            let reply = &mut self.open[index];
            reply.is_listed = false;
            if !reply.responses.is_empty() {
                reply.send(&mut self.for_peers);
            }
            if reply.owed == 0
                && let Some(stream) = self.open.remove(index).asker.and_then(|asker| asker.stream())
            {
                self.of_streams.remove(&stream);
            }
        }
        self.for_peers.drain(..)
    }

    pub fn has_written(&self) -> bool {
        !self.written.is_empty()
    }

    pub fn account(&self, id: ReplyId) -> &Account {
        &self.open[id.0].account
    }

    pub fn is_single(&self, id: ReplyId) -> bool {
        matches!(self.open[id.0].asker, Some(Asker::Single(_)))
    }

    pub fn is_for_peer(&self, id: ReplyId) -> bool {
        matches!(self.open[id.0].asker, Some(Asker::Peer { .. }))
    }

    pub fn is_abandoned(&self, id: ReplyId) -> bool {
        matches!(&self.open[id.0].asker, Some(Asker::Single(client)) if client.is_closed())
    }
}

impl Reply {
    /// For one delivery. A single call takes no second.
    fn asker(&mut self) -> Option<Asker> {
        match self.asker.as_ref()? {
            Asker::Stream(outlet) => Some(Asker::Stream(outlet.clone())),
            &Asker::Peer { node, worker } => Some(Asker::Peer { node, worker }),
            Asker::Single(_) => self.asker.take(),
        }
    }

    fn send(&mut self, for_peers: &mut Vec<ForPeer>) {
        let responses = std::mem::take(&mut self.responses);
        for_peers.extend(self.asker().and_then(|asker| asker.deliver(responses, &self.account)));
    }
}
