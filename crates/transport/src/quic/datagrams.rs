//! Which datagrams to send when.
//!
//! Finding a loss takes over a round trip, which a claim cannot spare. So on a link that has lately lost packets, each
//! datagram is sent twice. QUIC never sends a datagram again, so if the last copy of an urgent frame may have been
//! lost, that is done here.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;

use super::assembly::cut;
use super::feedback::Fate;

/// Losses come in bursts of a few milliseconds, which must not take both copies.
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
}

impl Kind {
    pub fn of(byte: u8) -> Option<Self> {
        let all = [Self::Frame, Self::Heartbeat, Self::Retired, Self::Probe, Self::ProbeArrived];
        all.into_iter().find(|kind| *kind as u8 == byte)
    }
}

struct Datagram {
    bytes: Bytes,
    kind: Kind,
}

/// The packets that left at one moment. The library tells their fates by that moment, and not what each held.
struct Flight {
    sent: Instant,
    unacked_bytes: usize,
    last_copies: Vec<Datagram>,
}

#[derive(Default)]
pub(super) struct Datagrams {
    next_number: u64,
    fresh: Vec<Datagram>,
    repeats: VecDeque<(Instant, Datagram)>,
    /// The last copies that were taken since `note_sent`.
    leaving: Vec<Datagram>,
    flights: VecDeque<Flight>,
}

impl Datagrams {
    /// The datagrams of a message that the caller sends itself, once.
    pub fn cut<'a>(&mut self, kind: Kind, message: &'a [u8]) -> impl Iterator<Item = Bytes> + use<'a> {
        self.next_number += 1;
        cut(self.next_number, kind as u8, message)
    }

    pub fn push(&mut self, kind: Kind, message: &[u8]) {
        let parts = self.cut(kind, message);
        self.fresh.extend(parts.map(|bytes| Datagram { bytes, kind }));
    }

    /// Hands `send` all that is due, and says how many bytes that was.
    pub fn take_due(&mut self, now: Instant, repeats: bool, mut send: impl FnMut(Bytes)) -> usize {
        let due = self.repeats.partition_point(|(at, _)| *at <= now);
        let copies: Vec<_> = self.repeats.drain(..due).map(|(_, copy)| (copy, false)).collect();
        let mut bytes = 0;
        for (datagram, repeats) in self.fresh.drain(..).map(|fresh| (fresh, repeats)).chain(copies) {
            bytes += datagram.bytes.len();
            send(datagram.bytes.clone());
            if repeats {
                self.repeats.push_back((now + REPEAT_AFTER, datagram));
            } else if datagram.kind != Kind::Heartbeat {
                self.leaving.push(datagram);
            }
        }
        bytes
    }

    /// What was taken has left, in packets of so many `bytes` in all.
    pub fn note_sent(&mut self, sent: Instant, bytes: usize) {
        if !self.leaving.is_empty() {
            let last_copies = std::mem::take(&mut self.leaving);
            self.flights.push_back(Flight { sent, unacked_bytes: bytes, last_copies });
        }
    }

    pub fn note(&mut self, fate: Fate) {
        match fate {
            Fate::Acked { sent, bytes } => {
                let Ok(at) = self.flights.binary_search_by_key(&sent, |flight| flight.sent) else { return };
                match self.flights[at].unacked_bytes.saturating_sub(bytes) {
                    0 => drop(self.flights.remove(at)),
                    rest => self.flights[at].unacked_bytes = rest,
                }
            }
            Fate::Lost { sent, .. } => {
                let lost = self.flights.partition_point(|flight| flight.sent <= sent);
                self.fresh.extend(self.flights.drain(..lost).flat_map(|flight| flight.last_copies));
            }
            Fate::InFlight(_) => {}
        }
    }

    /// Nothing that left before `limit` will be sent again.
    pub fn forget_before(&mut self, limit: Instant) {
        self.flights.retain(|flight| flight.sent >= limit);
    }

    pub fn next_wake(&self) -> Option<Instant> {
        self.repeats.front().map(|(at, _)| *at + REPEAT_SLACK)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends what is due in one packet of 100 bytes, and says how many datagrams that held.
    fn flush(datagrams: &mut Datagrams, now: Instant, repeats: bool) -> usize {
        let mut count = 0;
        datagrams.take_due(now, repeats, |_| count += 1);
        datagrams.note_sent(now, 100);
        count
    }

    #[test]
    fn on_a_lossy_link_a_datagram_is_repeated_once_and_not_at_once() {
        let (mut datagrams, start) = (Datagrams::default(), Instant::now());
        datagrams.push(Kind::Frame, b"offer");
        let counts = [0, 4, 6, 20].map(|ms| flush(&mut datagrams, start + Duration::from_millis(ms), true));
        assert_eq!((counts, datagrams.next_wake()), ([1, 0, 1, 0], None));
    }

    #[test]
    fn a_lost_frame_is_sent_again_but_neither_one_that_arrived_nor_a_heartbeat() {
        let (mut datagrams, start) = (Datagrams::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        for (ms, kind) in (0..).zip([Kind::Frame, Kind::Frame, Kind::Heartbeat, Kind::Frame]) {
            datagrams.push(kind, b"hello");
            flush(&mut datagrams, at(ms), false);
        }
        datagrams.note(Fate::Acked { sent: at(1), bytes: 100 });
        datagrams.note(Fate::Lost { sent: at(2), bytes: 200 });
        assert_eq!(flush(&mut datagrams, at(200), false), 1);
    }
}
