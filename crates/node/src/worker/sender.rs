//! The one way out for all workers' frames to peers.
//!
//! A frame, a packet and a write each cost as much as many messages. So workers add their messages to frames that all share,
//! and on the beat only the last thread to give the log its batches sends them. What a sync has freed is sent at once.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use parking_lot::{Mutex, MutexGuard};
use trellis_mesh::{Lane, NodeId};
use trellis_replica::{Output, is_urgent, split};
use trellis_transport::{EDIT_STREAMS, Flow, Transport, Writes};

use super::uptime;
use crate::frames::CORE;

/// Urgent messages share a frame while it fits one datagram, so that none waits for a packet that it is not in.
const URGENT_FRAME_BYTES: usize = 1100;
/// A frame is delivered only whole, so one that is this long takes no more hosts' frames.
const MAX_JOINED_BYTES: usize = 16 << 10;
const MIN_BUFFER_BYTES: usize = 4 << 10;
/// Buffers are given up this often, so that neither a burst nor a peer that has left keeps its memory.
const BUFFERS_LAST: Duration = Duration::from_secs(1);
/// Once frames have waited this long for another thread's turn, whoever comes by sends them.
const MAX_WAIT: Duration = Duration::from_micros(500);

#[derive(Default)]
pub struct Sender {
    gathered: Mutex<Gathered>,
    has_frames: AtomicBool,
}

impl Sender {
    /// Takes a host's frames. A call of [`send`](Self::send) or [`send_if_due`](Self::send_if_due) must follow.
    pub(super) fn add(&self, output: &mut Output) {
        if output.frames.is_empty() {
            return;
        }
        let mut gathered = self.gathered.lock();
        gathered.since.get_or_insert_with(uptime);
        self.has_frames.store(true, Relaxed);
        for (to, lane, frame) in output.frames.drain(..) {
            gathered.add(to, lane, frame);
        }
    }

    pub(super) fn begin_turn(&self) {
        self.gathered.lock().turning += 1;
    }

    pub(super) fn end_turn(&self) {
        self.gathered.lock().turning -= 1;
    }

    /// While it has, a worker takes its next turn, since the thread that they wait for may be held up.
    pub(super) fn has_frames(&self) -> bool {
        self.has_frames.load(Relaxed)
    }

    pub(super) fn send(&self, transport: &Transport) {
        if self.has_frames() {
            self.hand_over(self.gathered.lock(), transport);
        }
    }

    /// Leaves them to a thread that is about to add its own, unless they have waited long.
    pub(super) fn send_if_due(&self, transport: &Transport) {
        if let Some(gathered) = self.has_frames().then(|| self.gathered.lock())
            && gathered.is_due(uptime())
        {
            self.hand_over(gathered, transport);
        }
    }

    /// Frames are queued under the lock, which keeps their order, and are encrypted and written without it.
    fn hand_over(&self, mut gathered: MutexGuard<Gathered>, transport: &Transport) {
        let mut writes = Writes::default();
        self.has_frames.store(false, Relaxed);
        for (to, flow, frame) in gathered.take(uptime()) {
            transport.queue(to, flow, CORE, frame, &mut writes);
        }
        drop(gathered);
        drop(writes);
    }
}

#[derive(Default)]
struct Gathered {
    open: BTreeMap<NodeId, OpenFrames>,
    closed: Vec<(NodeId, Flow, Bytes)>,
    /// The uptime at which the oldest was added.
    since: Option<Duration>,
    /// How many threads have begun their turns, and have yet to give the log their batches.
    turning: usize,
    buffers_since: Duration,
}

impl Gathered {
    /// Deals a host's frame out to flows, which need not wait for each other when a packet is lost.
    fn add(&mut self, to: NodeId, lane: Lane, frame: Vec<u8>) {
        if lane == Lane::Bulk {
            return self.closed.push((to, lane.into(), frame.into()));
        }
        let open = self.open.entry(to).or_default();
        let mut close = |flow, buffer: &mut BytesMut| self.closed.push((to, flow, buffer.split().freeze()));
        for (shard, piece) in split(&frame).flatten() {
            let buffer = match lane {
                Lane::Live => &mut open.edits[shard.0 as usize % EDIT_STREAMS],
                _ if !is_urgent(piece) => &mut open.order,
                _ => {
                    if !open.urgent.is_empty() && open.urgent.len() + piece.len() > URGENT_FRAME_BYTES {
                        close(Flow::Urgent, &mut open.urgent);
                    }
                    &mut open.urgent
                }
            };
            // The transport has usually let go of the buffer's earlier frames by now.
            if !buffer.try_reclaim(piece.len()) {
                buffer.reserve(piece.len().max(MIN_BUFFER_BYTES));
            }
            buffer.extend_from_slice(piece);
        }
        open.longer_than(MAX_JOINED_BYTES).for_each(|(flow, buffer)| close(flow, buffer));
    }

    fn is_due(&self, now: Duration) -> bool {
        self.since.is_some_and(|since| self.turning == 0 || now >= since + MAX_WAIT)
    }

    fn take(&mut self, now: Duration) -> impl Iterator<Item = (NodeId, Flow, Bytes)> {
        for (to, open) in &mut self.open {
            self.closed.extend(open.longer_than(0).map(|(flow, it)| (*to, flow, it.split().freeze())));
        }
        if now >= self.buffers_since + BUFFERS_LAST {
            self.buffers_since = now;
            self.open.clear();
        }
        self.since = None;
        self.closed.drain(..)
    }
}

/// For one peer.
#[derive(Default)]
struct OpenFrames {
    urgent: BytesMut,
    order: BytesMut,
    edits: [BytesMut; EDIT_STREAMS],
}

impl OpenFrames {
    fn longer_than(&mut self, bytes: usize) -> impl Iterator<Item = (Flow, &mut BytesMut)> {
        let edits = self.edits.iter_mut().enumerate().map(|(stream, buffer)| (Flow::Edits(stream), buffer));
        let order = [(Flow::Urgent, &mut self.urgent), (Lane::Order.into(), &mut self.order)];
        order.into_iter().chain(edits).filter(move |(_, buffer)| buffer.len() > bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: NodeId = NodeId(1);

    fn piece(shard: u8, tag: u8, length: u8) -> Vec<u8> {
        [&[length, 0, 0, 0, shard, 0][..], &vec![tag; length.into()]].concat()
    }

    #[test]
    fn all_hosts_edits_for_a_stream_share_a_frame_in_their_order() {
        let mut gathered = Gathered::default();
        for round in 0..3 {
            gathered.add(PEER, Lane::Live, [piece(0, 1, 9), piece(1, 2, 9), piece(0, 3, 9)].concat());
            gathered.add(PEER, Lane::Live, piece(8, round, 9));
            let first = [piece(0, 1, 9), piece(0, 3, 9), piece(8, round, 9)].concat();
            assert_eq!(
                Vec::from_iter(gathered.take(BUFFERS_LAST * round.into() / 2)),
                [(PEER, Flow::Edits(0), first.into()), (PEER, Flow::Edits(1), piece(1, 2, 9).into())]
            );
        }
    }

    #[test]
    fn urgent_messages_fill_datagrams_and_the_others_take_the_stream() {
        let tag = |urgent| (0..=255).find(|tag| is_urgent(&piece(0, *tag, 250)) == urgent).unwrap();
        let mut gathered = Gathered::default();
        for host in 0..9 {
            gathered.add(
                PEER,
                Lane::Order,
                [piece(host, tag(true), 250), piece(host, tag(false), 4)].concat(),
            );
        }
        let lengths = gathered.take(Duration::ZERO).map(|(_, flow, frame)| (flow, frame.len()));
        let (urgent, stream) = (Flow::Urgent, Lane::Order.into());
        assert_eq!(Vec::from_iter(lengths), [(urgent, 1024), (urgent, 1024), (urgent, 256), (stream, 90)]);
    }

    #[test]
    fn frames_wait_only_for_a_thread_that_is_turning_and_not_for_long() {
        let due =
            |turning, now| Gathered { since: Some(MAX_WAIT), turning, ..Default::default() }.is_due(now);
        assert_eq!([due(0, MAX_WAIT), due(1, MAX_WAIT), due(1, 2 * MAX_WAIT)], [true, false, true]);
    }
}
