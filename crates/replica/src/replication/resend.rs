//! Closing a short gap in a stream.
//!
//! A catch-up costs a fetch for every object that changed, which is too much for a lost frame or a blink of
//! the network. So an origin keeps its last few seconds of changes, and sends them again when asked.

use std::collections::VecDeque;
use std::time::Duration;

use trellis_lattice::{Dot, Origin};
use trellis_mesh::{Lane, NodeId};

use crate::host::context::Context;
use crate::message::Message;
use crate::replica::Replica;

pub const KEEP_FOR: Duration = Duration::from_secs(15);
/// With room for any offset in a line of cache.
pub const USUAL_CHANGE_BYTES: usize = 160;
const CHUNK_CHANGES: u64 = 64;
/// A chunk is sent, and forgotten, as one.
const CHUNK_BYTES: usize = 256 << 10;
/// Or a quiet shard would keep minutes of changes, and send them after a cut to a peer that must fetch their objects anyway.
const CHUNK_SPAN: Duration = Duration::from_secs(4);
/// Beyond the round trip, for the changes to be sent and to start arriving.
const PATIENCE: Duration = Duration::from_millis(300);

/// This origin's latest changes, as they were sent.
#[derive(Default)]
pub struct Sent(VecDeque<Chunk>);

struct Chunk {
    first: u64,
    began: Duration,
    pieces: Vec<u8>,
}

impl Sent {
    pub fn prefetch(&self) {
        self.0.back().map(trellis_lattice::prefetch);
    }

    /// After [`Self::prefetch`].
    pub fn prefetch_room(&self) {
        self.0.back().inspect(|chunk| trellis_lattice::prefetch_room(&chunk.pieces, USUAL_CHANGE_BYTES));
    }

    /// Keeps the next change, as a piece of a frame. That memory is cold, so nothing reads it back.
    pub fn push(&mut self, cx: &Context, number: u64, piece: &[u8]) {
        let is_closed = |chunk: &Chunk| {
            number >= chunk.first.saturating_add(CHUNK_CHANGES)
                || cx.since(chunk.began) > CHUNK_SPAN
                || chunk.pieces.len() >= CHUNK_BYTES
        };
        if self.0.back().is_none_or(is_closed) {
            if self.0.len() as u64 * CHUNK_CHANGES > cx.settings.limits.resent_changes + CHUNK_CHANGES {
                self.0.pop_front();
            }
            let room = self.0.back().map_or(0, |chunk| chunk.pieces.len() * 9 / 8);
            self.0.push_back(Chunk { first: number, began: cx.now(), pieces: Vec::with_capacity(room) });
        }
        self.0.back_mut().expect("just made sure").pieces.extend_from_slice(piece);
    }

    pub fn heap_bytes(&self) -> usize {
        self.0.iter().map(|chunk| chunk.pieces.capacity()).sum()
    }

    /// A peer that lacks what is dropped here catches up instead.
    pub fn shrink_to(&mut self, max_bytes: usize) {
        let mut bytes = self.heap_bytes();
        while let Some(chunk) = self.0.pop_front_if(|_| bytes > max_bytes) {
            bytes -= chunk.pieces.capacity();
        }
    }

    pub fn forget_old(&mut self, now: Duration) {
        while self.0.front().is_some_and(|chunk| now > chunk.began + CHUNK_SPAN + KEEP_FOR) {
            self.0.pop_front();
        }
    }

    pub fn oldest(&self, origin: Origin) -> Option<Dot> {
        self.0.front().map(|chunk| Dot { origin, number: chunk.first })
    }
}

impl Replica {
    /// Asks each peer whose stream has stopped short, unless that was tried from the same place before.
    pub fn ask_for_resends(&mut self, cx: &mut Context) {
        // A node that is handing over would follow a busy shard for ever, and never be quiet enough to erase it.
        if !self.tenancy.listeners().any(|node| node == cx.settings.node) {
            return;
        }
        let mut asks = Vec::new();
        for source in self.sources.known.iter_mut().filter(|source| cx.reaches(source.node)) {
            let Some(oldest) = source.progress.resends_from else { continue };
            let next = self.streams.next_of(oldest.origin);
            let made = source.made.max(self.streams.last_early(oldest.origin));
            let worthwhile = oldest.number <= next.number
                && (next.number..next.number.saturating_add(cx.settings.limits.resent_changes))
                    .contains(&made);
            let is_due =
                worthwhile && !self.streams.is_coming(next, cx.now()) && source.asked_from != Some(next);
            if is_due && !cx.is_jammed(source.node) {
                source.asked_from = Some(next);
                self.streams.expect(next.origin, cx.now() + cx.peers.link(source.node).round_trip + PATIENCE);
                asks.push((source.node, next));
            }
        }
        for (node, from) in asks {
            cx.counters.resends += 1;
            self.send(cx, node, Lane::Order, &Message::Resend(from));
        }
    }

    /// A few chunks at a time, so that all shards together do not flood a peer that has just come back.
    pub fn on_resend(&mut self, cx: &mut Context, to: NodeId, from: Dot) {
        const CHUNKS: usize = 8;
        if from.origin == self.origin && !cx.is_backlogged() {
            let start = self.sent.0.partition_point(|chunk| chunk.first <= from.number).saturating_sub(1);
            for chunk in self.sent.0.range(start..).take(CHUNKS) {
                cx.outbox.send_pieces(to, Lane::Bulk, &chunk.pieces);
            }
        }
    }
}

#[test]
fn long_changes_are_forgotten_oldest_first_down_to_a_size() {
    let (rig, mut sent) = (crate::rig::Rig::new(crate::Tenant::founder(crate::rig::ME)), Sent::default());
    (1..=20).for_each(|number| sent.push(&rig.cx, number, &[0; CHUNK_BYTES]));
    sent.shrink_to(4 * CHUNK_BYTES);
    assert_eq!(sent.oldest(Origin(1)).map(|it| it.number), Some(18));
}
