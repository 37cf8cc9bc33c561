//! The frames that wait for a connection, or for room on its link.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use trellis_mesh::Lane;

use crate::flow::{Flow, STREAMS};
use crate::frame::Outgoing;

/// Datagrams are not paced, so a longer urgent frame takes the order lane's stream.
const MAX_URGENT_BYTES: usize = 8 << 10;

/// For one peer. Frames beyond it are dropped.
pub const fn max_queued_bytes(lane: Lane) -> usize {
    if matches!(lane, Lane::Bulk) { 32 << 20 } else { 8 << 20 }
}

#[derive(Default)]
pub(crate) struct Backlog {
    urgent: VecDeque<Outgoing>,
    streams: [VecDeque<Outgoing>; STREAMS],
    bytes: [usize; Lane::ALL.len()],
    frames: [usize; Lane::ALL.len()],
}

impl Backlog {
    /// Takes a frame of any size while its lane has room at all, so that a huge one is not refused for ever.
    pub fn push(&mut self, flow: Flow, frame: Outgoing) -> bool {
        let lane = flow.lane() as usize;
        if self.room(flow.lane()) == 0 {
            return false;
        }
        self.bytes[lane] += frame.remaining();
        self.frames[lane] += 1;
        match flow {
            Flow::Urgent if frame.remaining() <= MAX_URGENT_BYTES => self.urgent.push_back(frame),
            _ => self.streams[flow.stream()].push_back(frame),
        }
        true
    }

    pub fn room(&self, lane: Lane) -> usize {
        max_queued_bytes(lane)
            .saturating_sub(self.bytes(lane) + self.frames[lane as usize] * size_of::<Outgoing>())
    }

    pub fn pop_urgent(&mut self) -> Option<Outgoing> {
        let frame = self.urgent.pop_front()?;
        self.bytes[Lane::Order as usize] -= frame.remaining();
        self.frames[Lane::Order as usize] -= 1;
        Some(frame)
    }

    pub fn is_waiting(&self, stream: usize) -> bool {
        !self.streams[stream].is_empty()
    }

    /// Moves a stream's next bytes to `out`, and says how many.
    pub fn read(&mut self, stream: usize, max_bytes: usize, out: &mut Vec<u8>) -> usize {
        let (lane, mut count) = (Flow::of_stream(stream).lane() as usize, 0);
        while count < max_bytes
            && let Some(frame) = self.streams[stream].front_mut()
        {
            count += frame.read(max_bytes - count, out);
            if frame.remaining() == 0 {
                self.streams[stream].pop_front();
                self.frames[lane] -= 1;
            }
        }
        self.bytes[lane] -= count;
        count
    }

    /// Drops the frames of which nothing has been read, and says how many. Half a frame would garble its stream.
    pub fn drop_unbegun(&mut self) -> usize {
        let all = std::mem::take(self);
        let before = all.frames();
        for (stream, mut frames) in all.streams.into_iter().enumerate() {
            if let Some(begun) = frames.pop_front().filter(Outgoing::is_begun) {
                self.push(Flow::of_stream(stream), begun);
            }
        }
        before - self.frames()
    }

    pub fn bytes(&self, lane: Lane) -> usize {
        self.bytes[lane as usize]
    }

    /// For how long the oldest frame of that lane has been waiting.
    pub fn wait(&self, lane: Lane, now: Instant) -> Duration {
        let streams = (0..).zip(&self.streams).map(|(at, frames)| (Flow::of_stream(at), frames));
        let queues = streams.chain([(Flow::Urgent, &self.urgent)]).filter(|(flow, _)| flow.lane() == lane);
        queues.filter_map(|(_, frames)| Some(now - frames.front()?.since)).max().unwrap_or_default()
    }

    pub fn frames(&self) -> usize {
        self.frames.iter().sum()
    }
}
