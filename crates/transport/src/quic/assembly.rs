//! Cuts a message into datagrams, and puts it together again once, however they are repeated or reordered.
//!
//! ```text
//! message's number u48 | kind u8 | part u8 | parts u8 | bytes
//! ```

use std::collections::BTreeMap;

use bytes::{Buf, BufMut, Bytes, BytesMut};

const NUMBER_BYTES: usize = 6;
const HEADER_BYTES: usize = NUMBER_BYTES + 3;
/// Fits a packet of 1,200 bytes, to which QUIC may fall back at any time.
pub(super) const PART_BYTES: usize = 1140;
/// A message that this many later ones have overtaken is dropped, since it may be a duplicate.
const REMEMBERED: u64 = 1 << 16;
const MAX_INCOMPLETE: usize = 256;
const BUFFER_BYTES: usize = 8 << 10;

/// The datagrams are written to `buffer`, and share its allocation with those before them.
pub(super) fn cut(
    number: u64,
    kind: u8,
    message: &[u8],
    buffer: &mut BytesMut,
) -> impl Iterator<Item = Bytes> {
    let parts = message.len().div_ceil(PART_BYTES).max(1);
    let parts = u8::try_from(parts).expect("only short messages go as datagrams");
    (0..parts).map(move |part| {
        let bytes = message.chunks(PART_BYTES).nth(part.into()).unwrap_or_default();
        if !buffer.try_reclaim(HEADER_BYTES + bytes.len()) {
            *buffer = BytesMut::with_capacity(BUFFER_BYTES);
        }
        buffer.put_uint_le(number, NUMBER_BYTES);
        buffer.put_slice(&[kind, part, parts]);
        buffer.put_slice(bytes);
        buffer.split().freeze()
    })
}

#[derive(Default)]
pub(super) struct Assembler {
    /// A bit for each message that has been delivered, in words of 64.
    delivered: BTreeMap<u64, u64>,
    newest: u64,
    incomplete: BTreeMap<u64, BTreeMap<u8, Bytes>>,
}

impl Assembler {
    /// Gives the kind and the bytes of the message that `datagram` completes.
    pub fn take(&mut self, mut datagram: Bytes) -> Option<(u8, Bytes)> {
        let &[.., kind, part, parts] = datagram.first_chunk::<HEADER_BYTES>()?;
        let number = (&datagram[..]).get_uint_le(NUMBER_BYTES);
        datagram.advance(HEADER_BYTES);
        let (word, bit) = (number / 64, 1 << (number % 64));
        self.newest = self.newest.max(number);
        let oldest_word = self.newest.saturating_sub(REMEMBERED) / 64;
        if word < oldest_word || self.delivered.get(&word).is_some_and(|bits| bits & bit != 0) {
            return None;
        }
        if parts > 1 {
            let arrived = self.incomplete.entry(number).or_default();
            arrived.insert(part, datagram);
            if arrived.len() < parts.into() {
                if self.incomplete.len() > MAX_INCOMPLETE {
                    self.incomplete.pop_first();
                }
                return None;
            }
            datagram = Vec::from_iter(self.incomplete.remove(&number)?.into_values()).concat().into();
        }
        *self.delivered.entry(word).or_default() |= bit;
        while let Some(forgotten) = self.delivered.first_entry().filter(|first| *first.key() < oldest_word) {
            forgotten.remove();
        }
        Some((kind, datagram))
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn each_message_arrives_once_however_its_datagrams_are_repeated_and_reordered(
            sent in vec(vec(any::<u8>(), 0..4000), 0..8),
            places in vec(any::<u16>(), 64),
        ) {
            let once = (0..).zip(&sent).flat_map(|(kind, message)| {
                Vec::from_iter(cut(u64::from(kind) * 30, kind, message, &mut BytesMut::new()))
            });
            let mut twice: Vec<_> = places.into_iter().zip(once.flat_map(|it| [it.clone(), it])).collect();
            twice.sort();
            let mut assembler = Assembler::default();
            let mut received: Vec<_> = twice.into_iter().filter_map(|(_, it)| assembler.take(it)).collect();
            received.sort();
            prop_assert_eq!(received, Vec::from_iter((0..).zip(sent.into_iter().map(Bytes::from))));
        }
    }

    #[test]
    fn a_duplicate_is_dropped_even_after_it_is_forgotten() {
        let mut assembler = Assembler::default();
        let mut arrives =
            |number| cut(number, 0, b"hi", &mut BytesMut::new()).all(|it| assembler.take(it).is_some());
        assert_eq!([5, 3 * REMEMBERED, 5, 2 * REMEMBERED].map(&mut arrives), [true, true, false, true]);
        assert_eq!(assembler.delivered.len(), 2);
    }
}
