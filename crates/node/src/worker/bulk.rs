//! A catch-up's share of a worker's time.
//!
//! The answers to a window of fetches arrive in a clump, and merging all of it would make one turn last tens of
//! milliseconds. Every claim in every region waits for this node as a witness, so bulk frames queue here and each
//! turn takes a slice. The window sees that queue, and shrinks to fit.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use trellis_mesh::NodeId;

use super::{Worker, uptime};

const LEAST_SLICE: Duration = Duration::from_micros(600);
/// A catch-up must end on a busy node too, so it gets this part of what the turn took for everything else.
const SHARE_WHEN_BUSY: u32 = 3;
const MESSAGES_AT_A_TIME: usize = 8;

pub struct Bulk {
    frames: VecDeque<(NodeId, Bytes)>,
    bytes: usize,
    max_bytes: usize,
}

impl Bulk {
    pub fn new(max_bytes: usize) -> Self {
        Self { frames: VecDeque::new(), bytes: 0, max_bytes }
    }

    /// A frame is dropped if too many are waiting, as the network might have dropped it.
    pub fn push(&mut self, from: NodeId, frame: Bytes) {
        if self.bytes <= self.max_bytes {
            self.bytes += frame.len();
            self.frames.push_back((from, frame));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    /// The next few messages, as a frame of their own.
    fn pop(&mut self) -> Option<(NodeId, Bytes)> {
        let (from, mut frame) = self.frames.pop_front()?;
        let pieces = trellis_replica::split(&frame).take(MESSAGES_AT_A_TIME);
        let length = pieces.map(|piece| piece.map(|(_, bytes)| bytes.len())).sum::<Result<usize, _>>();
        let rest = frame.split_off(length.unwrap_or(frame.len()));
        if !rest.is_empty() {
            self.frames.push_front((from, rest));
        }
        self.bytes -= frame.len();
        Some((from, frame))
    }
}

impl Worker {
    /// At the end of the intake of a turn that `began` then.
    pub(super) fn take_bulk(&mut self, began: Duration) {
        if self.bulk.is_empty() {
            return;
        }
        let now = uptime();
        let until = now + LEAST_SLICE.max((now - began) / SHARE_WHEN_BUSY);
        while let Some((from, frame)) = self.bulk.pop() {
            self.frames.push((from, frame));
            self.take_frames();
            if uptime() >= until {
                break;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_comes_out_in_order_a_few_messages_at_a_time() {
        let message = |number: u8| [1, 0, 0, 0, 0, 0, number];
        let frame: Bytes = (0..20).flat_map(message).collect();
        let mut bulk = Bulk::new(1000);
        bulk.push(NodeId(1), frame.clone());
        let slices: Vec<Bytes> = std::iter::from_fn(|| bulk.pop()).map(|(_, slice)| slice).collect();
        assert_eq!((slices.len(), slices.concat(), bulk.bytes), (3, frame.to_vec(), 0));
    }
}
