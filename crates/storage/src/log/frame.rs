//! A frame is all the batches of one sync, under one checksum.
//!
//! ```text
//! position u64 | checksum u64 | length u64 | (batch length u32, batch)* | zeros up to a multiple of 8
//! ```
//!
//! A frame names its own position in the log, so what a recycled segment held before is never mistaken for
//! one, and recovery can find the next frame after a damaged stretch at the speed of memory. The checksum
//! is salted, so a client cannot plant a frame inside a batch.

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Frames start at multiples of this.
pub(super) const ALIGNMENT: usize = 8;
const HEADER_BYTES: usize = 24;
/// No frame is shorter.
pub(super) const MIN_FRAME_BYTES: u64 = (HEADER_BYTES + ALIGNMENT) as u64;
const CHECKED_FROM: usize = 16;

fn word(bytes: &[u8], at: usize) -> Option<u64> {
    Some(u64::from_le_bytes(*bytes.get(at..)?.first_chunk()?))
}

/// The batches that will make the next frame.
pub(super) struct Group {
    bytes: Vec<u8>,
    /// Host and id of each batch.
    pub(super) batches: Vec<(usize, u64)>,
}

impl Default for Group {
    fn default() -> Self {
        Self { bytes: vec![0; HEADER_BYTES], batches: Vec::new() }
    }
}

impl Group {
    pub(super) fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub(super) fn push(&mut self, host: usize, id: u64, batch: &[u8]) {
        let length = u32::try_from(batch.len()).expect("hosts keep a batch far below 4 GiB");
        self.bytes.extend_from_slice(&length.to_le_bytes());
        self.bytes.extend_from_slice(batch);
        self.batches.push((host, id));
    }

    /// Moves all of `later` to the end of this group.
    pub(super) fn absorb(&mut self, later: &mut Group) {
        if self.is_empty() {
            std::mem::swap(self, later);
        } else {
            self.bytes.extend_from_slice(&later.bytes[HEADER_BYTES..]);
            self.batches.append(&mut later.batches);
            later.clear();
        }
    }

    pub(super) fn clear(&mut self) {
        const KEPT_CAPACITY: usize = 1 << 20;
        self.bytes.truncate(HEADER_BYTES);
        self.bytes.shrink_to(KEPT_CAPACITY);
        self.batches.clear();
    }

    /// Each batch, with its host.
    pub(super) fn contents(&self) -> impl Iterator<Item = (usize, &[u8])> {
        self.batches.iter().map(|(host, _)| *host).zip(split(&self.bytes[HEADER_BYTES..]))
    }

    pub(super) fn frame_bytes(&self) -> u64 {
        self.bytes.len().next_multiple_of(ALIGNMENT) as u64
    }

    /// Lends `write` the finished frame. The group can grow further afterwards, should the write fail.
    pub(super) fn with_frame<T>(&mut self, position: u64, salt: u64, write: impl FnOnce(&[u8]) -> T) -> T {
        let length = self.bytes.len();
        self.bytes[CHECKED_FROM..HEADER_BYTES].copy_from_slice(&(length as u64).to_le_bytes());
        self.bytes.resize(length.next_multiple_of(ALIGNMENT), 0);
        let checksum = xxh3_64_with_seed(&self.bytes[CHECKED_FROM..], position ^ salt);
        self.bytes[..8].copy_from_slice(&position.to_le_bytes());
        self.bytes[8..CHECKED_FROM].copy_from_slice(&checksum.to_le_bytes());
        let written = write(&self.bytes);
        self.bytes.truncate(length);
        written
    }
}

/// An intact frame, read back.
pub(super) struct Frame<'a> {
    pub(super) position: u64,
    pub(super) end: u64,
    body: &'a [u8],
}

impl<'a> Frame<'a> {
    /// The first intact frame in `bytes`, which start at `position` in the log.
    pub(super) fn find(bytes: &'a [u8], position: u64, salt: u64) -> Option<Self> {
        let (words, _) = bytes.as_chunks::<ALIGNMENT>();
        words.iter().enumerate().find_map(|(index, word)| {
            let (bytes, position) = (&bytes[index * ALIGNMENT..], position + (index * ALIGNMENT) as u64);
            let is_named = u64::from_le_bytes(*word) == position;
            is_named.then(|| Self::parse(bytes, position, salt))?
        })
    }

    /// Whether `bytes` start as a frame for this position does, intact or not.
    pub(super) fn is_begun(bytes: &[u8], position: u64) -> bool {
        word(bytes, 0) == Some(position)
    }

    fn parse(bytes: &'a [u8], position: u64, salt: u64) -> Option<Self> {
        let length = usize::try_from(word(bytes, CHECKED_FROM)?).ok()?;
        let body = bytes.get(HEADER_BYTES..length)?;
        let checked = bytes.get(CHECKED_FROM..length.next_multiple_of(ALIGNMENT))?;
        let intact = xxh3_64_with_seed(checked, position ^ salt) == word(bytes, 8)?;
        let frame = Self { position, end: position + length.next_multiple_of(ALIGNMENT) as u64, body };
        let is_whole = || frame.batches().map(|batch| 4 + batch.len()).sum::<usize>() == frame.body.len();
        (intact && is_whole()).then_some(frame)
    }

    pub(super) fn batches(&self) -> impl Iterator<Item = &[u8]> {
        split(self.body)
    }
}

fn split(mut body: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (length, after) = body.split_first_chunk()?;
        let batch;
        (batch, body) = after.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        Some(batch)
    })
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_hostile_body_under_a_good_checksum_is_read_whole_or_refused(body in vec(0..3u8, 0..40)) {
            let mut group = Group::default();
            group.bytes.extend_from_slice(&body);
            let bytes = group.with_frame(64, 7, <[u8]>::to_vec);
            if let Some(frame) = Frame::find(&bytes, 64, 7) {
                let mut again = Group::default();
                frame.batches().for_each(|batch| again.push(0, 0, batch));
                prop_assert_eq!(again.with_frame(64, 7, <[u8]>::to_vec), bytes);
            }
        }

        #[test]
        fn hostile_headers_are_refused(words in vec(prop_oneof![0..64u64, any::<u64>(), Just(u64::MAX)], 0..12)) {
            let bytes: Vec<u8> = words.iter().flat_map(|word| word.to_le_bytes()).collect();
            prop_assert!(Frame::find(&bytes, 0, 0).is_none());
        }
    }

    #[test]
    fn a_frame_counts_only_at_its_position_and_under_its_salt() {
        let mut group = Group::default();
        group.push(0, 1, b"milk");
        let bytes = group.with_frame(64, 7, <[u8]>::to_vec);
        assert!(Frame::find(&bytes, 64, 7).is_some());
        assert!(Frame::find(&bytes, 128, 7).is_none());
        assert!(Frame::find(&bytes, 64, 8).is_none());
    }
}
