//! A frame on the wire. Numbers are little-endian.
//!
//! ```text
//! checksum u64 | payload length u32 | origin u16 | channel u8 | n u8 | n hops still to go, u16 each | payload
//! ```
//!
//! The checksum covers all that follows it. TCP's own is too weak for the volumes here.

use std::io::{self, IoSlice};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use trellis_mesh::{Lane, MOST_RELAYS, NodeId};
use xxhash_rust::xxh3::xxh3_64;

/// The longest payload. Replicas page what is long, but the answer to a call that was passed on goes whole, since its
/// client waits only seconds. So this is the longest message that protobuf allows, and its wrapping.
pub const MAX_FRAME: usize = (2 << 30) + (64 << 10);

const CHECKSUM: usize = 8;
const SHORTEST_HEADER: usize = 16;
const LONGEST_HEADER: usize = SHORTEST_HEADER + 2 * MOST_RELAYS;
const READ_BUFFER: usize = 64 << 10;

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
    header: [u8; LONGEST_HEADER],
    header_left: std::ops::Range<usize>,
    payload: Bytes,
}

impl Envelope {
    pub fn seal(self) -> Outgoing {
        let mut header = [0; LONGEST_HEADER];
        let length = SHORTEST_HEADER + 2 * self.onward.len();
        let (checksum, fields) = header[..length].split_at_mut(CHECKSUM);
        let mut cursor = &mut *fields;
        cursor.put_u32_le(self.payload.len() as u32);
        cursor.put_u16_le(self.origin.0);
        cursor.put_u8(self.channel.0);
        cursor.put_u8(self.onward.len() as u8);
        self.onward.iter().for_each(|hop| cursor.put_u16_le(hop.0));
        checksum.copy_from_slice(&checksum_of(fields, &self.payload).to_le_bytes());
        Outgoing { header, header_left: 0..length, payload: self.payload }
    }
}

impl Outgoing {
    pub fn remaining(&self) -> usize {
        self.header_left.len() + self.payload.len()
    }

    /// What is left of the header, and of the payload up to `most` bytes.
    pub fn slices(&self, most: usize) -> [IoSlice<'_>; 2] {
        let payload = &self.payload[..most.min(self.payload.len())];
        [IoSlice::new(&self.header[self.header_left.clone()]), IoSlice::new(payload)]
    }

    pub fn advance(&mut self, written: usize) {
        let of_header = written.min(self.header_left.len());
        self.header_left.start += of_header;
        self.payload.advance(written - of_header);
    }
}

/// Cuts a stream into envelopes. It allocates for the bytes that have come, not for the length they claim.
pub(crate) struct Decoder {
    buffer: BytesMut,
    longest_payload: usize,
    /// The whole length of the frame that has begun to arrive.
    awaited: usize,
}

impl Decoder {
    pub fn new(longest_payload: usize) -> Self {
        Self { buffer: BytesMut::new(), longest_payload, awaited: 0 }
    }

    /// Where the next bytes of the stream are to be appended. It has room for some.
    pub fn room(&mut self) -> &mut BytesMut {
        let usual = READ_BUFFER.min(self.longest_payload);
        let held = self.buffer.len();
        if self.buffer.capacity() - held < usual / 8 {
            self.buffer.reserve(self.awaited.saturating_sub(held).min(3 * held).max(usual));
        }
        &mut self.buffer
    }

    pub fn next(&mut self) -> io::Result<Option<Envelope>> {
        let Some(mut fixed) = self.buffer.get(..SHORTEST_HEADER) else { return Ok(None) };
        let checksum = fixed.get_u64_le();
        let payload_length = fixed.get_u32_le() as usize;
        let origin = NodeId(fixed.get_u16_le());
        let channel = Channel(fixed.get_u8());
        let hops = usize::from(fixed.get_u8());
        if payload_length > self.longest_payload || hops > MOST_RELAYS {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a frame is too long"));
        }
        let header_length = SHORTEST_HEADER + 2 * hops;
        let length = header_length + payload_length;
        if self.buffer.len() < length {
            self.awaited = length;
            return Ok(None);
        }
        self.awaited = 0;
        let (header, payload) = self.buffer[..length].split_at(header_length);
        if checksum != checksum_of(&header[CHECKSUM..], payload) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a frame fails its checksum"));
        }
        let onward = header[SHORTEST_HEADER..].chunks(2).map(|mut hop| NodeId(hop.get_u16_le())).collect();
        self.buffer.advance(header_length);
        let payload = self.buffer.split_to(payload_length).freeze();
        if length > 16 * READ_BUFFER {
            // Or the connection would keep the huge allocation for good.
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        Ok(Some(Envelope { origin, channel, onward, payload }))
    }
}

fn checksum_of(fields: &[u8], payload: &[u8]) -> u64 {
    xxh3_64(fields).rotate_left(1) ^ xxh3_64(payload)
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
        envelope.clone().seal().slices(MAX_FRAME).iter().flat_map(|slice| slice.to_vec()).collect()
    }

    proptest! {
        #[test]
        fn envelopes_survive_any_cutting_of_the_stream(sent in vec(envelopes(), 0..10), piece in 1..300usize) {
            let mut decoder = Decoder::new(MAX_FRAME);
            let mut received = Vec::new();
            for piece in sent.iter().flat_map(bytes_of).collect::<Vec<u8>>().chunks(piece) {
                decoder.room().extend_from_slice(piece);
                received.extend(std::iter::from_fn(|| decoder.next().unwrap()));
            }
            prop_assert_eq!(sent, received);
        }

        #[test]
        fn a_damaged_envelope_is_never_delivered(sent in envelopes(), at: prop::sample::Index, flip in 1..=255u8) {
            let mut bytes = bytes_of(&sent);
            *at.get_mut(&mut bytes) ^= flip;
            let mut decoder = Decoder::new(MAX_FRAME);
            decoder.room().extend_from_slice(&bytes);
            decoder.room().extend_from_slice(&[0; 1000]);
            prop_assert!(!matches!(decoder.next(), Ok(Some(_))));
        }
    }

    #[test]
    fn a_claimed_length_allocates_nothing() {
        for (claimed, is_refused) in [(MAX_FRAME as u32, false), (u32::MAX, true)] {
            let mut decoder = Decoder::new(MAX_FRAME);
            decoder.room().extend_from_slice(&[&[0; 8][..], &claimed.to_le_bytes(), &[0; 60_000]].concat());
            assert_eq!(decoder.next().is_err(), is_refused);
            assert!(decoder.room().capacity() <= 4 * READ_BUFFER);
        }
    }
}
