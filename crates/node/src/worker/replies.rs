//! Answers on their way back. Those to one stream, or one batch of a peer, gather in one buffer, which leaves at the end of the turn.

use foldhash::HashMap;
use slab::Slab;
use tokio::sync::oneshot;
use trellis_mesh::NodeId;

use crate::outlet::{MESSAGE_BYTES, Outlet};

/// A little more than the answer to a typical read.
const ANSWER_BYTES: usize = 768;
/// Answers that waited for the disk or for peers come a few at a time.
const LEAST_EXPECTED: usize = 4;

pub enum Asker {
    Stream(Outlet),
    Single(oneshot::Sender<Vec<u8>>),
    /// A worker of a node that passed the requests on.
    Peer {
        node: NodeId,
        worker: u16,
    },
}

impl Asker {
    fn stream(&self) -> Option<usize> {
        if let Self::Stream(outlet) = self { Some(outlet.identity()) } else { None }
    }
}

#[derive(Clone, Copy)]
pub struct ReplyId(usize);

struct Reply {
    asker: Option<Asker>,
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
    for_peers: Vec<(NodeId, u16, Vec<u8>)>,
}

impl Replies {
    /// Each of the `owed` requests must get exactly one [`Self::write`].
    pub fn open(&mut self, asker: Asker, owed: usize) -> ReplyId {
        let stream = asker.stream();
        if let Some(&id) = stream.and_then(|stream| self.of_streams.get(&stream)) {
            let reply = &mut self.open[id.0];
            (reply.owed, reply.fresh) = (reply.owed + owed, reply.fresh + owed);
            return id;
        }
        let reply = Reply { asker: Some(asker), owed, fresh: owed, responses: Vec::new(), is_listed: false };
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
        if !std::mem::replace(&mut reply.is_listed, true) {
            self.written.push(id);
        }
        if reply.responses.len() >= MESSAGE_BYTES {
            reply.send(&mut self.for_peers);
        }
        result
    }

    /// Sends what was written for this node's own clients, and hands over what is for other nodes' workers.
    pub fn send(&mut self) -> impl Iterator<Item = (NodeId, u16, Vec<u8>)> {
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

    pub fn is_clogged(&self, id: ReplyId) -> bool {
        matches!(&self.open[id.0].asker, Some(Asker::Stream(outlet)) if outlet.is_clogged())
    }

    pub fn is_for_peer(&self, id: ReplyId) -> bool {
        matches!(self.open[id.0].asker, Some(Asker::Peer { .. }))
    }

    pub fn is_abandoned(&self, id: ReplyId) -> bool {
        matches!(&self.open[id.0].asker, Some(Asker::Single(client)) if client.is_closed())
    }
}

impl Reply {
    fn send(&mut self, for_peers: &mut Vec<(NodeId, u16, Vec<u8>)>) {
        let responses = std::mem::take(&mut self.responses);
        match &self.asker {
            Some(Asker::Stream(outlet)) => outlet.send(responses),
            Some(Asker::Peer { node, worker }) => for_peers.push((*node, *worker, responses)),
            Some(Asker::Single(_)) | None => {
                if let Some(Asker::Single(client)) = self.asker.take() {
                    // The client may have gone.
                    let _ = client.send(responses);
                }
            }
        }
    }
}
