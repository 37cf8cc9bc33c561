//! A connection's streams: sharing the room on the link among them, and reading the peer's.

use std::io;

use bytes::Bytes;
use quinn_proto::{Connection, Dir, StreamId};

use super::Arrival;
use super::packing::{Packer, Unpacker};
use crate::backlog::Backlog;
use crate::flow::{Flow, STREAMS};
use crate::frame::Decoder;

/// How much a stream is given before the shares are compared again.
const QUANTUM_BYTES: usize = 4 << 10;
/// Every weight divides it.
const COST_OF_BYTE: u64 = 256;

struct Stream {
    id: StreamId,
    /// Its bytes so far, over its weight. The stream with the least goes next.
    cost: u64,
    /// Taken from the backlog, and not yet by the library.
    taken: Vec<u8>,
    packer: Packer,
    unpacker: Unpacker,
    decoder: Decoder,
}

pub(super) struct Streams {
    streams: [Stream; STREAMS],
    /// The cost of the stream that went last. An idle stream saves up no share beyond it.
    cost: u64,
    chunk: Vec<u8>,
}

impl Streams {
    /// Both ends open theirs in the same order, so a stream's index says what it carries.
    pub fn open(connection: &mut Connection) -> Option<Self> {
        let mut streams = Vec::new();
        for flow in (0..STREAMS).map(Flow::of_stream) {
            let id = connection.streams().open(Dir::Uni)?;
            connection.send_stream(id).set_priority(flow.weight() as i32).ok()?;
            let (taken, packer, unpacker, decoder) = Default::default();
            streams.push(Stream { id, cost: 0, taken, packer, unpacker, decoder });
        }
        Some(Self { streams: streams.try_into().ok()?, cost: 0, chunk: Vec::new() })
    }

    /// Hands the library up to `room` bytes of the streams that `may_send`, and says how many.
    pub fn feed(
        &mut self,
        connection: &mut Connection,
        backlog: &mut Backlog,
        room: usize,
        packs: bool,
        may_send: impl Fn(Flow) -> bool,
    ) -> usize {
        // What the peer's flow control has refused must not pile up outside the backlog's bounds.
        let is_open: [bool; STREAMS] =
            std::array::from_fn(|at| self.streams[at].taken.is_empty() && may_send(Flow::of_stream(at)));
        let mut left = room;
        while left > 0 {
            let waiting = (0..STREAMS).filter(|at| is_open[*at] && backlog.is_waiting(*at));
            let Some(at) = waiting.min_by_key(|at| self.streams[*at].cost.max(self.cost)) else { break };
            let stream = &mut self.streams[at];
            let before = stream.taken.len();
            self.chunk.clear();
            backlog.read(at, if packs { QUANTUM_BYTES } else { left.min(QUANTUM_BYTES) }, &mut self.chunk);
            stream.packer.write(&self.chunk, packs, &mut stream.taken);
            let count = stream.taken.len() - before;
            self.cost = self.cost.max(stream.cost);
            stream.cost = self.cost + count as u64 * COST_OF_BYTE / Flow::of_stream(at).weight();
            left = left.saturating_sub(count);
        }
        let mut fed = 0;
        for stream in self.streams.iter_mut().filter(|stream| !stream.taken.is_empty()) {
            let mut rest = [Bytes::from(std::mem::take(&mut stream.taken))];
            fed += connection.send_stream(stream.id).write_chunks(&mut rest).map_or(0, |it| it.bytes);
            stream.taken = rest[0].to_vec();
        }
        fed
    }

    pub fn read(
        &mut self,
        connection: &mut Connection,
        id: StreamId,
        arrivals: &mut Vec<Arrival>,
    ) -> io::Result<()> {
        // The library lets the peer open no more than these.
        let at = id.index() as usize;
        let (Stream { unpacker, decoder, .. }, mut stream) =
            (&mut self.streams[at], connection.recv_stream(id));
        let mut chunks = stream.read(true).map_err(io::Error::other)?;
        while let Ok(Some(chunk)) = chunks.next(usize::MAX) {
            unpacker.read(&chunk.bytes, |bytes| decoder.push(bytes))?;
        }
        // The new credit leaves with the acknowledgement.
        let _ = chunks.finalize();
        while let Some(envelope) = decoder.next()? {
            arrivals.push(Arrival::Frame(Flow::of_stream(at), envelope));
        }
        Ok(())
    }
}
