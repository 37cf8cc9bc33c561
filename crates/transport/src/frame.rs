//! A frame on the wire. Numbers are little-endian.
//!
//! ```text
//! payload length u32 | origin u16 | channel u8 | n u8 | n hops still to go, u16 each | payload
//! ```
//!
//! The top bit of `n` says that the payload is [compressed](crate::compression).
//! A frame needs no checksum: QUIC authenticates every packet, also in a cluster without TLS.

use std::io;
use std::time::Instant;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use trellis_mesh::{Lane, MOST_RELAYS, NodeId};

use crate::compression::{Recent, decompress};

/// The longest payload. Replicas page what is long, but the answer to a call that was passed on goes whole, since its
/// client waits only seconds. So this is the longest message that protobuf allows, and its wrapping.
pub const MAX_FRAME: usize = (2 << 30) + (64 << 10);

const SHORTEST_HEADER: usize = 8;
const LONGEST_HEADER: usize = SHORTEST_HEADER + 2 * MOST_RELAYS;
const COMPRESSED: u8 = 0x80;
const READ_BUFFER: usize = 16 << 10;

/// Says which part of a node a frame is for. The transport gives it no meaning.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Channel(pub u8);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    /// Who sent it, not who relayed it.
    pub from: NodeId,
    pub lane: Lane,
    pub channel: Channel,
    /// Shares a read buffer with other frames, so copy whatever is kept for long.
    pub payload: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Envelope {
    pub origin: NodeId,
    pub channel: Channel,
    /// Where it goes after the next node, ending with its destination.
    pub onward: Vec<NodeId>,
    pub payload: Bytes,
}

/// An envelope ready to be written, and how much of it has been.
pub(crate) struct Outgoing {
    pub since: Instant,
    header: [u8; LONGEST_HEADER],
    header_left: std::ops::Range<usize>,
    payload: Bytes,
}

impl Envelope {
    /// Takes exactly one frame.
    pub fn open(mut frame: Bytes) -> io::Result<Self> {
        if length_of(&frame)? != Some(frame.len()) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a frame is not as long as it says"));
        }
        frame.advance(size_of::<u32>());
        let (origin, channel) = (NodeId(frame.get_u16_le()), Channel(frame.get_u8()));
        let hops = frame.get_u8();
        let onward = (0..hops & !COMPRESSED).map(|_| NodeId(frame.get_u16_le())).collect();
        let payload = if hops & COMPRESSED == 0 { frame } else { decompress(&frame)? };
        Ok(Self { origin, channel, onward, payload })
    }

    pub fn seal(self) -> Outgoing {
        let mut header = [0; LONGEST_HEADER];
        let length = SHORTEST_HEADER + 2 * self.onward.len();
        let mut cursor = &mut header[..];
        cursor.put_u32_le(self.payload.len() as u32);
        cursor.put_u16_le(self.origin.0);
        cursor.put_u8(self.channel.0);
        cursor.put_u8(self.onward.len() as u8);
        self.onward.iter().for_each(|hop| cursor.put_u16_le(hop.0));
        Outgoing { since: Instant::now(), header, header_left: 0..length, payload: self.payload }
    }
}

impl Outgoing {
    /// Call it at most once, and before any `read`.
    pub fn compress(&mut self, recent: &mut Recent) {
        if let Some(payload) = recent.compress(&self.payload) {
            (&mut self.header[..]).put_u32_le(payload.len() as u32);
            self.header[SHORTEST_HEADER - 1] |= COMPRESSED;
            self.payload = payload;
        }
    }

    pub fn remaining(&self) -> usize {
        self.header_left.len() + self.payload.len()
    }

    pub fn is_begun(&self) -> bool {
        self.header_left.start > 0
    }

    /// Moves its next bytes to `out`, and says how many.
    pub fn read(&mut self, max_bytes: usize, out: &mut Vec<u8>) -> usize {
        let count = max_bytes.min(self.remaining());
        let of_header = count.min(self.header_left.len());
        out.reserve(count);
        out.extend_from_slice(&self.header[self.header_left.start..][..of_header]);
        out.extend_from_slice(&self.payload[..count - of_header]);
        self.header_left.start += of_header;
        self.payload.advance(count - of_header);
        count
    }
}

/// Cuts a stream into envelopes. It allocates for the bytes that have come, not for the length they claim.
#[derive(Default)]
pub(crate) struct Decoder {
    buffer: BytesMut,
    /// The whole length of the frame that has begun to arrive.
    awaited: usize,
}

impl Decoder {
    pub fn push(&mut self, bytes: &[u8]) {
        let held = self.buffer.len();
        if self.buffer.capacity() - held < bytes.len() {
            self.buffer.reserve(self.awaited.saturating_sub(held).min(3 * held).max(READ_BUFFER));
        }
        self.buffer.extend_from_slice(bytes);
    }

    pub fn next(&mut self) -> io::Result<Option<Envelope>> {
        let Some(length) = length_of(&self.buffer)? else { return Ok(None) };
        if self.buffer.len() < length {
            self.awaited = length;
            return Ok(None);
        }
        self.awaited = 0;
        let frame = self.buffer.split_to(length).freeze();
        if length > 16 * READ_BUFFER {
            // Or the connection would keep the huge allocation for good.
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        Envelope::open(frame).map(Some)
    }
}

/// The whole length of the frame that begins with `bytes`, if they are enough to tell.
fn length_of(bytes: &[u8]) -> io::Result<Option<usize>> {
    let Some(&[a, b, c, d, .., hops]) = bytes.first_chunk::<SHORTEST_HEADER>() else { return Ok(None) };
    let (payload_length, hops) = (u32::from_le_bytes([a, b, c, d]) as usize, usize::from(hops & !COMPRESSED));
    if payload_length > MAX_FRAME || hops > MOST_RELAYS {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "a frame is too long"));
    }
    Ok(Some(SHORTEST_HEADER + 2 * hops + payload_length))
}

#[test]
fn frames_match_their_fixtures() {
    let write = |envelope: Envelope| {
        let (mut outgoing, mut bytes) = (envelope.seal(), Vec::new());
        outgoing.compress();
        outgoing.read(usize::MAX, &mut bytes);
        bytes
    };
    let frames = [(vec![], 1), (vec![NodeId(300), NodeId(4)], 64)].map(|(onward, repeats)| {
        write(Envelope {
            origin: NodeId(258),
            channel: Channel(3),
            onward,
            payload: "milk".repeat(repeats).into(),
        })
    });
    trellis_fixtures::hold("frames", frames, |bytes| {
        let envelope = Envelope::open(Bytes::copy_from_slice(bytes)).ok()?;
        Some(trellis_fixtures::Sample { meaning: format!("{envelope:?}"), encoded_again: write(envelope) })
    });
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn envelopes() -> impl Strategy<Value = Envelope> {
        let parts = (any::<(u16, u8)>(), vec(any::<u16>(), 0..=MOST_RELAYS), vec(any::<u8>(), 0..200));
        parts.prop_map(|((origin, channel), onward, payload)| Envelope {
            origin: NodeId(origin),
            channel: Channel(channel),
            onward: onward.into_iter().map(NodeId).collect(),
            payload: payload.into(),
        })
    }

    fn bytes_of(envelope: &Envelope) -> Vec<u8> {
        let (mut frame, mut bytes) = (envelope.clone().seal(), Vec::new());
        while frame.read(5, &mut bytes) > 0 {}
        bytes
    }

    proptest! {
        #[test]
        fn envelopes_survive_any_cutting_of_the_stream(sent in vec(envelopes(), 0..10), piece in 1..300usize) {
            let mut decoder = Decoder::default();
            let mut received = Vec::new();
            for piece in sent.iter().flat_map(bytes_of).collect::<Vec<u8>>().chunks(piece) {
                decoder.push(piece);
                received.extend(std::iter::from_fn(|| decoder.next().unwrap()));
            }
            prop_assert_eq!(sent, received);
        }

        #[test]
        fn an_envelope_that_is_cut_short_is_refused(sent in envelopes(), at: prop::sample::Index) {
            let bytes = Bytes::from(bytes_of(&sent));
            prop_assert!(Envelope::open(bytes.slice(..at.index(bytes.len()))).is_err());
        }
    }

    #[test]
    fn a_claimed_length_allocates_nothing() {
        for (claimed, is_refused) in [(MAX_FRAME as u32, false), (u32::MAX, true)] {
            let mut decoder = Decoder::default();
            decoder.push(&[&claimed.to_le_bytes()[..], &[0; 60_000]].concat());
            assert_eq!(decoder.next().is_err(), is_refused);
            decoder.push(&[0]);
            assert!(decoder.buffer.capacity() <= 256 << 10);
        }
    }
}
