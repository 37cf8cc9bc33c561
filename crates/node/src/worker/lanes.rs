//! How a worker shares its time between its clients, its peers' live edits and a catch-up.
//!
//! If a turn took all the live edits that have come, peers that send more than the worker can merge would make it last
//! seconds, and the node's own clients would be shed for having waited. So live frames queue here, and each turn takes
//! a slice. Frames of the order lane are all taken at once. While the worker keeps up, live frames also give way to
//! the end of a sync and to the next beat.
//!
//! The answers to a window of fetches arrive in a clump, and merging all of it would make one turn last tens of
//! milliseconds. Every claim in every region waits for this node as a witness, so bulk frames queue in the same way.
//! They are also held to the [budget](super::budget). The window sees that queue, and shrinks to fit.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use trellis_mesh::NodeId;
use trellis_replica::PREFETCHED;

use super::inbox::Inbox;
use super::{Host, Worker, uptime};
use crate::memory::QueueLimits;
use crate::node::Node;

/// A turn takes no more requests after this long, so that those it has taken get their answers.
const REQUESTS_SLICE: Duration = Duration::from_millis(2);
/// Each edit is merged by four peers. With less time for that, clients could make edits faster than peers take them.
const PEERS_TO_CLIENTS: u32 = 4;
/// The clock is read after this many bytes of live frames.
const LIVE_BYTES_AT_A_TIME: usize = 16 << 10;
/// The same while they give way.
const LIVE_BYTES_AT_EASE: usize = 4 << 10;
/// Peers send their edits in clumps, one in this time.
const LATE_AFTER: Duration = Duration::from_millis(10);
/// Bulk frames make a turn longer by at most this, or by a part of what it took for everything else.
const BULK_SLICE: Duration = Duration::from_micros(600);
const OTHER_WORK_PER_BULK: u32 = 3;
const MESSAGES_AT_A_TIME: usize = 8;

pub struct FrameQueue {
    frames: VecDeque<(NodeId, Bytes)>,
    bytes: usize,
    max_bytes: usize,
    /// The uptime at which it was last empty.
    filled_at: Duration,
}

impl FrameQueue {
    pub fn new(max_bytes: usize) -> Self {
        Self { frames: VecDeque::new(), bytes: 0, max_bytes, filled_at: Duration::ZERO }
    }

    /// A frame is dropped if too many are waiting, as the network might have dropped it.
    pub fn push(&mut self, from: NodeId, frame: Bytes) {
        if self.is_empty() {
            self.filled_at = uptime();
        }
        if self.bytes <= self.max_bytes {
            self.bytes += frame.len();
            self.frames.push_back((from, frame));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn is_late(&self, now: Duration) -> bool {
        !self.is_empty() && now > self.filled_at + LATE_AFTER
    }

    /// Hands whole frames to `take`, a few at a time, until none is left or the live edits' slice of a turn is over.
    /// Returns how long that took. The slice is no shorter than the last turn's `other_work`, or that could starve replication.
    fn take_slice(
        &mut self,
        other_work: Duration,
        clock: impl Fn() -> Duration,
        mut take: impl FnMut(&[(NodeId, Bytes)]),
    ) -> Duration {
        let (began, mut spent) = (clock(), Duration::ZERO);
        while !self.is_empty() && spent < other_work.max(REQUESTS_SLICE * PEERS_TO_CLIENTS) {
            self.take_some(LIVE_BYTES_AT_A_TIME, &mut take);
            spent = clock() - began;
        }
        spent
    }

    fn take_some(&mut self, enough_bytes: usize, take: impl FnOnce(&[(NodeId, Bytes)])) {
        let (frames, mut count, mut bytes) = (self.frames.as_slices().0, 0, 0);
        while count < frames.len() && bytes < enough_bytes {
            (count, bytes) = (count + 1, bytes + frames[count].1.len());
        }
        take(&frames[..count]);
        self.frames.drain(..count);
        self.bytes -= bytes;
    }

    /// The next few messages, as a frame of their own, and how many they are.
    fn pop(&mut self) -> Option<((NodeId, Bytes), usize)> {
        let (from, mut frame) = self.frames.pop_front()?;
        let pieces = trellis_replica::split(&frame).take(MESSAGES_AT_A_TIME);
        let mut count = 0;
        let lengths = pieces.inspect(|_| count += 1).map(|piece| piece.map(|(_, bytes)| bytes.len()));
        let length = lengths.sum::<Result<usize, _>>();
        let rest = frame.split_off(length.unwrap_or(frame.len()));
        if !rest.is_empty() {
            self.frames.push_front((from, rest));
        }
        self.bytes -= frame.len();
        Some(((from, frame), count))
    }
}

/// For how long a turn takes requests, once it has `spent` this long on live edits. Other work earns requests no time:
/// a worker that is busy with claims would only take in more of them.
pub fn time_for_requests(spent: Duration) -> Duration {
    REQUESTS_SLICE.max(spent / PEERS_TO_CLIENTS)
}

impl Worker {
    /// Returns how long it took.
    pub(super) fn take_live(&mut self, inbox: &Inbox, next_beat: Duration) -> Duration {
        if self.is_behind() {
            let take = |frames: &[_]| receive(&mut self.host, &self.node, self.limits, frames);
            return self.live.take_slice(self.spent.other_work, uptime, take);
        }
        let began = self.now;
        while !self.live.is_empty() {
            let take = |frames: &[_]| receive(&mut self.host, &self.node, self.limits, frames);
            self.live.take_some(LIVE_BYTES_AT_EASE, take);
            self.release_synced(inbox);
            self.now = uptime();
            if self.now >= next_beat {
                break;
            }
        }
        self.now - began
    }

    pub(super) fn take_frames(&mut self) {
        receive(&mut self.host, &self.node, self.limits, &self.frames);
        self.frames.clear();
    }

    /// At the end of a turn that `began` then.
    pub(super) fn take_bulk(&mut self, began: Duration) {
        if self.bulk.is_empty() {
            return;
        }
        let mut now = uptime();
        let until = now + BULK_SLICE.max((now - began) / OTHER_WORK_PER_BULK);
        while now < until
            && self.budget.allowance() > 0
            && let Some((frame, messages)) = self.bulk.pop()
        {
            receive(&mut self.host, &self.node, self.limits, &[frame]);
            let before = std::mem::replace(&mut now, uptime());
            self.budget.spend(messages, now - before);
        }
    }
}

fn receive(host: &mut Host, node: &Node, limits: QueueLimits, frames: &[(NodeId, Bytes)]) {
    for frames in frames.chunks(PREFETCHED) {
        // Otherwise nothing can leave the host anyway, until the disk has caught up.
        if !host.backlog_exceeds(limits.bytes) {
            for from in host.receive_all(frames.iter().map(|(from, frame)| (*from, &frame[..]))) {
                node.malformed_frames.note(from);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn under_a_flood_of_live_edits_turns_stay_short_and_clients_get_a_fifth_of_each() {
        let (mut live, now) = (FrameQueue::new(64 << 20), std::cell::Cell::new(Duration::ZERO));
        (0..5000u16).for_each(|number| live.push(NodeId(number), vec![0; 8 << 10].into()));
        let mut taken = Vec::new();
        while !live.is_empty() {
            let spent = live.take_slice(
                Duration::ZERO,
                || now.get(),
                |frames| {
                    now.set(now.get() + Duration::from_millis(frames.len() as u64));
                    taken.extend(frames.iter().map(|(from, _)| from.0));
                },
            );
            assert!(spent <= Duration::from_millis(10) && time_for_requests(spent) * 4 >= spent);
        }
        assert!(taken.into_iter().eq(0..5000) && live.bytes == 0);
    }

    #[test]
    fn in_turns_that_are_long_for_other_reasons_live_edits_get_as_much_time_again() {
        let (mut live, now) = (FrameQueue::new(64 << 20), std::cell::Cell::new(Duration::ZERO));
        (0..500).for_each(|_| live.push(NodeId(1), vec![0; LIVE_BYTES_AT_A_TIME].into()));
        let (other_work, take) =
            (Duration::from_millis(200), |_: &[_]| now.set(now.get() + Duration::from_millis(1)));
        assert_eq!(live.take_slice(other_work, || now.get(), take), other_work);
    }

    #[test]
    fn a_frame_comes_out_in_order_a_few_messages_at_a_time() {
        let message = |number: u8| [1, 0, 0, 0, 0, 0, number];
        let frame: Bytes = (0..20).flat_map(message).collect();
        let mut bulk = FrameQueue::new(1000);
        bulk.push(NodeId(1), frame.clone());
        let slices: Vec<Bytes> = std::iter::from_fn(|| bulk.pop()).map(|((_, slice), _)| slice).collect();
        assert_eq!((slices.len(), slices.concat(), bulk.bytes), (3, frame.to_vec(), 0));
    }
}
