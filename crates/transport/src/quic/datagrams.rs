//! Which datagrams to send when.
//!
//! Finding a loss takes over a round trip, which a claim cannot spare. So on a link that has lately lost packets, each
//! datagram is [repeated](super::losses). QUIC never sends a datagram again, so if every copy of an urgent frame may
//! have been lost, that is done here.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};

use super::assembly::cut;
use super::feedback::Fate;

/// Losses come in bursts of a few milliseconds, which must not take all copies.
const REPEAT_AFTER: Duration = Duration::from_millis(5);
/// A copy waits this much longer for a packet that leaves anyway.
const REPEAT_SLACK: Duration = Duration::from_millis(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Frame,
    Heartbeat,
    /// The sender has given the connection up as idle.
    Retired,
    /// Sent over UDP while other packets take the tunnel.
    Probe,
    ProbeArrived,
    /// The sender's clock, by which the receiver tells a queue on the way to it from one on the way back.
    Timestamp,
}

impl Kind {
    pub fn of(byte: u8) -> Option<Self> {
        let all =
            [Self::Frame, Self::Heartbeat, Self::Retired, Self::Probe, Self::ProbeArrived, Self::Timestamp];
        all.into_iter().find(|kind| *kind as u8 == byte)
    }
}

/// Its copies share it. The last of them to be found lost has it sent again.
struct Datagram {
    bytes: Bytes,
    kind: Kind,
    has_arrived: AtomicBool,
}

/// The packets that left at one moment. The library tells their fates by that moment, and not what each held.
struct Flight {
    sent: Instant,
    unacked_bytes: usize,
    datagrams: Vec<Arc<Datagram>>,
}

#[derive(Default)]
pub(super) struct Datagrams {
    next_number: u64,
    buffer: BytesMut,
    fresh: Vec<Datagram>,
    /// These wait for room. A burst that overflowed a queue would do so again, for ever, if it left as it did before.
    lost: VecDeque<Datagram>,
    /// When each is due, and how many copies are still to be sent.
    repeats: VecDeque<(Instant, u8, Arc<Datagram>)>,
    /// What was taken since `note_sent`.
    leaving: Vec<Arc<Datagram>>,
    flights: VecDeque<Flight>,
}

impl Datagrams {
    /// The datagrams of a message that the caller sends itself, once.
    pub fn cut(&mut self, kind: Kind, message: &[u8]) -> impl Iterator<Item = Bytes> {
        self.next_number += 1;
        cut(self.next_number, kind as u8, message, &mut self.buffer)
    }

    pub fn push(&mut self, kind: Kind, message: &[u8]) {
        self.next_number += 1;
        let parts = cut(self.next_number, kind as u8, message, &mut self.buffer);
        self.fresh.extend(parts.map(|bytes| Datagram { bytes, kind, has_arrived: false.into() }));
    }

    /// Hands `send` all that is due, and as much of what was lost as there is `room` for. Says how many bytes that was.
    pub fn take_due(
        &mut self,
        now: Instant,
        copies: u8,
        mut room: usize,
        mut send: impl FnMut(Bytes),
    ) -> usize {
        while let Some(datagram) = self.lost.pop_front_if(|it| it.bytes.len() <= room) {
            room -= datagram.bytes.len();
            self.fresh.push(datagram);
        }
        let due = self.repeats.partition_point(|(at, ..)| *at <= now);
        self.leaving.reserve(self.fresh.len() + due);
        let (mut fresh, mut due, mut bytes) =
            (self.fresh.drain(..).map(|it| (copies, Arc::new(it))), 0..due, 0);
        while let Some((copies, datagram)) = fresh
            .next()
            .or_else(|| due.next().and_then(|_| self.repeats.pop_front()).map(|(_, copies, it)| (copies, it)))
        {
            bytes += datagram.bytes.len();
            send(datagram.bytes.clone());
            if copies > 1 {
                self.repeats.push_back((now + REPEAT_AFTER, copies - 1, datagram.clone()));
            }
            if datagram.kind != Kind::Heartbeat {
                self.leaving.push(datagram);
            }
        }
        bytes
    }

    /// What was taken has left, in packets of so many `bytes` in all.
    pub fn note_sent(&mut self, sent: Instant, bytes: usize) {
        if !self.leaving.is_empty() {
            let datagrams = std::mem::take(&mut self.leaving);
            self.flights.push_back(Flight { sent, unacked_bytes: bytes, datagrams });
        }
    }

    pub fn note(&mut self, fate: Fate) {
        match fate {
            Fate::Acked { sent, bytes } => {
                let Ok(at) = self.flights.binary_search_by_key(&sent, |flight| flight.sent) else { return };
                let flight = &mut self.flights[at];
                flight.unacked_bytes = flight.unacked_bytes.saturating_sub(bytes);
                if flight.unacked_bytes == 0 {
                    flight.datagrams.iter().for_each(|it| it.has_arrived.store(true, Relaxed));
                    self.flights.remove(at);
                }
            }
            Fate::Lost { sent, .. } => {
                let lost = self.flights.partition_point(|flight| flight.sent <= sent);
                let copies = self.flights.drain(..lost).flat_map(|flight| flight.datagrams);
                self.lost
                    .extend(copies.filter_map(Arc::into_inner).filter(|it| !it.has_arrived.load(Relaxed)));
            }
            Fate::InFlight(_) => {}
        }
    }

    /// Nothing that has left will be sent again.
    pub fn forget(&mut self) {
        self.flights.clear();
        self.lost.clear();
    }

    /// Nothing that left before `limit` will be sent again.
    pub fn forget_before(&mut self, limit: Instant) {
        self.flights.retain(|flight| flight.sent >= limit);
    }

    pub fn awaits_room(&self) -> bool {
        !self.lost.is_empty()
    }

    pub fn next_wake(&self) -> Option<Instant> {
        self.repeats.front().map(|(at, ..)| *at + REPEAT_SLACK)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::quic::assembly::PART_BYTES;

    /// Sends what is due in one packet of 100 bytes, and says how many datagrams that held.
    fn flush(datagrams: &mut Datagrams, now: Instant, copies: u8) -> usize {
        let mut count = 0;
        datagrams.take_due(now, copies, 2 * PART_BYTES, |_| count += 1);
        datagrams.note_sent(now, 100);
        count
    }

    #[test]
    fn on_a_lossy_link_a_datagram_is_repeated_once_and_not_at_once() {
        let (mut datagrams, start) = (Datagrams::default(), Instant::now());
        datagrams.push(Kind::Frame, b"offer");
        let counts = [0, 4, 6, 20].map(|ms| flush(&mut datagrams, start + Duration::from_millis(ms), 2));
        assert_eq!((counts, datagrams.next_wake()), ([1, 0, 1, 0], None));
    }

    #[test]
    fn a_lost_frame_is_sent_again_but_neither_one_that_arrived_nor_a_heartbeat() {
        let (mut datagrams, start) = (Datagrams::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        for (ms, kind) in (0..).zip([Kind::Frame, Kind::Frame, Kind::Heartbeat, Kind::Frame]) {
            datagrams.push(kind, b"hello");
            flush(&mut datagrams, at(ms), 1);
        }
        datagrams.note(Fate::Acked { sent: at(1), bytes: 100 });
        datagrams.note(Fate::Lost { sent: at(2), bytes: 200 });
        assert_eq!(flush(&mut datagrams, at(200), 1), 1);
    }

    #[test]
    fn a_repeated_frame_is_sent_again_only_once_all_its_copies_are_lost() {
        for arrives in [Some(0), Some(6), Some(12), None] {
            let (mut datagrams, start) = (Datagrams::default(), Instant::now());
            let at = |ms| start + Duration::from_millis(ms);
            datagrams.push(Kind::Frame, b"offer");
            assert_eq!([0, 6, 12, 18].map(|ms| flush(&mut datagrams, at(ms), 3)), [1, 1, 1, 0]);
            let sent_again = [0, 6, 12].map(|ms| {
                let (sent, bytes) = (at(ms), 100);
                datagrams.note(if arrives == Some(ms) {
                    Fate::Acked { sent, bytes }
                } else {
                    Fate::Lost { sent, bytes }
                });
                flush(&mut datagrams, at(200 + ms), 1)
            });
            assert_eq!(sent_again, [0, 0, usize::from(arrives.is_none())]);
        }
    }

    #[test]
    fn a_burst_that_was_lost_is_sent_again_only_as_there_is_room() {
        let (mut datagrams, start) = (Datagrams::default(), Instant::now());
        (0..5).for_each(|_| datagrams.push(Kind::Frame, &[0; 1000]));
        assert_eq!(flush(&mut datagrams, start, 1), 5);
        datagrams.note(Fate::Lost { sent: start, bytes: 100 });
        let counts =
            [200, 201, 202, 203].map(|ms| flush(&mut datagrams, start + Duration::from_millis(ms), 1));
        assert_eq!((counts, datagrams.awaits_room()), ([2, 2, 1, 0], false));
    }
}
