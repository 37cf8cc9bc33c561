//! One direction of one connection: the bytes that have left the sender and not yet arrived.

use std::collections::VecDeque;
use std::io::{self, IoSlice, Write};
use std::time::{Duration, Instant};

/// A receiver that leaves bytes waiting this long has stalled, and its sender is made to wait too.
const STALLED_AFTER: Duration = Duration::from_millis(100);
const SEGMENTS_PER_WRITE: usize = 64;
/// What a segment costs beyond its bytes, so that the window also bounds a flood of tiny ones.
const SEGMENT_OVERHEAD: usize = 64;

struct Segment {
    due: Instant,
    bytes: Vec<u8>,
    /// It holds whole packets, which others may pass.
    is_packets: bool,
}

#[derive(Default)]
pub struct Pipe {
    segments: VecDeque<Segment>,
    /// How much of the first segment has been delivered.
    delivered: usize,
    in_flight: usize,
    /// When the receiver learns that the sender has closed.
    end: Option<Instant>,
    finished: bool,
}

impl Pipe {
    pub fn has_room(&self, window: usize, now: Instant) -> bool {
        let stalled = self.segments.front().is_some_and(|first| first.due + STALLED_AFTER < now);
        self.end.is_none() && !self.finished && self.in_flight < window && !stalled
    }

    pub fn push(&mut self, bytes: Vec<u8>, due: Instant) {
        if !bytes.is_empty() {
            self.in_flight += bytes.len() + SEGMENT_OVERHEAD;
            self.segments.push_back(Segment { due, bytes, is_packets: false });
        }
    }

    /// Puts it ahead of the packets that are due later.
    pub fn push_packet(&mut self, packet: &[u8], due: Instant) {
        let unbegun = self.segments.iter().skip(usize::from(self.delivered > 0));
        let passed = unbegun.rev().take_while(|it| it.is_packets && it.due > due).count();
        let at = self.segments.len() - passed;
        self.in_flight += packet.len();
        match self.segments.range_mut(..at).next_back().filter(|it| it.is_packets && it.due == due) {
            Some(segment) => segment.bytes.extend_from_slice(packet),
            None => {
                self.in_flight += SEGMENT_OVERHEAD;
                self.segments.insert(at, Segment { due, bytes: packet.to_vec(), is_packets: true });
            }
        }
    }

    pub fn push_end(&mut self, due: Instant) {
        self.end = Some(due);
    }

    /// What a cut held back has to cross again.
    pub fn postpone(&mut self, until: Instant) {
        for due in self.segments.iter_mut().map(|segment| &mut segment.due).chain(&mut self.end) {
            *due = until.max(*due);
        }
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.segments.front().map(|first| first.due).or(self.end)
    }

    /// Writes all that is due, and says whether the end has now arrived too.
    pub fn deliver(&mut self, mut receiver: impl Write, now: Instant) -> io::Result<bool> {
        loop {
            let mut slices = [IoSlice::new(&[]); SEGMENTS_PER_WRITE];
            let mut count = 0;
            let due = self.segments.iter().take_while(|segment| segment.due <= now);
            for (slice, segment) in slices.iter_mut().zip(due) {
                *slice = IoSlice::new(&segment.bytes);
                count += 1;
            }
            if count == 0 {
                return Ok(self.segments.is_empty() && self.end.is_some_and(|end| end <= now));
            }
            slices[0].advance(self.delivered);
            self.delivered += receiver.write_vectored(&slices[..count])?;
            while let Some(length) = self.segments.front().map(|first| first.bytes.len())
                && length <= self.delivered
            {
                self.segments.pop_front();
                self.delivered -= length;
                self.in_flight -= length + SEGMENT_OVERHEAD;
            }
        }
    }

    /// Nothing more will pass: the end was delivered, or the receiver is gone.
    pub fn finish(&mut self) {
        *self = Self { finished: true, ..Self::default() };
    }

    pub fn is_finished(&self) -> bool {
        self.finished
    }
}
