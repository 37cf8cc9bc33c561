//! Parity, with which the log mends a bad page by itself.
//!
//! A node that is cut off may hold the only copy of an acknowledged edit, and a disk loses whole pages, each with dozens of
//! small frames in it. So parity goes by pages and knows nothing of frames. A segment's file is a row of *stripes*:
//!
//! ```text
//! stripe    page* trailer
//! trailer   checksum u64 | position u64 | covered bytes u64 | (checksum of a page u32)* | XOR of the pages | padding
//! ```
//!
//! The write that fills a stripe carries its trailer, so parity costs no sync. Until then, the trailer so far is kept in
//! the file [`TAIL`]. Positions count only the pages.

use std::io;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::LAST_POSITION;
use crate::disk::{Disk, is_unreadable};

/// Without it, damage to the last frame would pass for a torn write. It is written and synced after each sync of the log,
/// and before the frame counts as synced. So it covers all that was acknowledged, and never a torn write.
///
/// It has two slots that are written in turn, so that a loss of power can tear only the newer. Nothing in one slot says whether
/// the other was newer, so each has two copies, and no one bad page raises that question.
pub(crate) const TAIL: &str = "tail";
const HEADER_BYTES: usize = 24;

/// The shape of a log's stripes, which never changes for a log.
#[derive(Clone, Copy, Debug)]
pub struct Stripes {
    pub page_bytes: usize,
    /// Any one of so many can be mended.
    pub pages: usize,
    pub has_parity: bool,
}

impl Stripes {
    pub(super) fn data_bytes(self) -> u64 {
        (self.page_bytes * self.pages) as u64
    }

    fn trailer_bytes(self) -> usize {
        HEADER_BYTES + 4 * self.pages + self.page_bytes
    }

    /// Where [`TAIL`] has the copies of its slot number 0 or 1. The other slot lies between them.
    pub(super) fn tail_offsets(self, slot: usize) -> [u64; 2] {
        [slot, slot + 2].map(|nth| (nth * self.trailer_bytes().next_multiple_of(self.page_bytes)) as u64)
    }

    /// No page has both data and a part of a trailer, or it would take both with it.
    pub(super) fn file_bytes(self) -> u64 {
        let trailer =
            if self.has_parity { self.trailer_bytes().next_multiple_of(self.page_bytes) } else { 0 };
        self.data_bytes() + trailer as u64
    }

    /// Where in its file a segment has its byte number `data`.
    pub(super) fn offset_of(self, data: u64) -> u64 {
        data / self.data_bytes() * self.file_bytes() + data % self.data_bytes()
    }

    /// How much data fits in a file of this length.
    pub(super) fn capacity(self, length: u64) -> u64 {
        length / self.file_bytes() * self.data_bytes() + self.data_bytes().min(length % self.file_bytes())
    }
}

/// The checksums and the parity of the first bytes of one stripe.
#[derive(Clone)]
pub(super) struct Trailer {
    /// Of the stripe's first byte. A recycled file still has the trailers of its last use.
    position: u64,
    covered: usize,
    sums: Vec<u32>,
    parity: Vec<u8>,
}

/// What is wrong with a stripe. Later ones are worse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Finding {
    Whole,
    /// The page at this offset was wrong, and is right now.
    Mended(usize),
    Lost,
}

fn sum_of(page: &[u8]) -> u32 {
    xxh3_64(page) as u32
}

fn xor_into(sum: &mut [u8], bytes: &[u8]) {
    sum.iter_mut().zip(bytes).for_each(|(sum, byte)| *sum ^= byte);
}

impl Trailer {
    pub(super) fn position(&self) -> u64 {
        self.position
    }

    pub(super) fn end(&self) -> u64 {
        self.position + self.covered as u64
    }

    pub(super) fn encode(&self, salt: u64) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(HEADER_BYTES + 4 * self.sums.len() + self.parity.len());
        [0, self.position, self.covered as u64].iter().for_each(|word| bytes.extend(word.to_le_bytes()));
        self.sums.iter().for_each(|sum| bytes.extend(sum.to_le_bytes()));
        bytes.extend_from_slice(&self.parity);
        let checksum = xxh3_64_with_seed(&bytes[8..], salt);
        bytes[..8].copy_from_slice(&checksum.to_le_bytes());
        bytes
    }

    pub(super) fn decode(bytes: &[u8], stripes: Stripes, salt: u64) -> Option<Self> {
        let bytes = bytes.get(..stripes.trailer_bytes())?;
        let [checksum, position, covered] = [0, 1, 2].map(|at| u64::from_le_bytes(bytes.as_chunks().0[at]));
        let (sums, parity) = bytes[HEADER_BYTES..].split_at(4 * stripes.pages);
        let is_sane = position <= LAST_POSITION / 2 && covered <= stripes.data_bytes();
        (is_sane && checksum == xxh3_64_with_seed(&bytes[8..], salt)).then(|| Self {
            position,
            covered: covered as usize,
            sums: sums.as_chunks().0.iter().map(|sum| u32::from_le_bytes(*sum)).collect(),
            parity: parity.to_vec(),
        })
    }

    /// Holds the stripe's data against the checksums, and rebuilds a page if it alone is wrong.
    pub(super) fn mend(&self, data: &mut [u8]) -> Finding {
        let (data, page_bytes) = (&mut data[..self.covered], self.parity.len());
        let is_wrong = |(number, page): &(usize, &[u8])| sum_of(page) != self.sums[*number];
        let Some((wrong, bad)) = data.chunks(page_bytes).enumerate().find(is_wrong) else {
            return Finding::Whole;
        };
        let mut page = self.parity[..bad.len()].to_vec();
        let others = data.chunks(page_bytes).enumerate().filter(|(number, _)| *number != wrong);
        if others.clone().any(|other| is_wrong(&other)) {
            return Finding::Lost;
        }
        others.for_each(|(_, other)| xor_into(&mut page, other));
        if sum_of(&page) != self.sums[wrong] {
            return Finding::Lost;
        }
        data[wrong * page_bytes..][..page.len()].copy_from_slice(&page);
        Finding::Mended(wrong * page_bytes)
    }
}

/// What a start finds in [`TAIL`].
#[derive(Default)]
pub(super) struct Tail {
    pub(super) newest: Option<Trailer>,
    /// Some slot has no intact copy.
    pub(super) lacks_a_slot: bool,
    /// And a read of that slot has failed, so it may yet come back.
    pub(super) is_unreadable: bool,
}

impl Tail {
    pub(super) fn load(
        disk: &mut impl Disk,
        files: &[(String, u64)],
        stripes: Stripes,
        salt: u64,
    ) -> io::Result<Self> {
        let length = files.iter().find(|(name, _)| name == TAIL).map_or(0, |(_, length)| *length);
        let is_in_file = |offset: &u64| offset + stripes.trailer_bytes() as u64 <= length;
        let (mut bytes, mut tail) = (vec![0; stripes.trailer_bytes()], Self::default());
        for slot in [0, 1] {
            let (mut intact, mut has_failed) = (Vec::new(), false);
            for offset in stripes.tail_offsets(slot).into_iter().filter(is_in_file) {
                match disk.read(TAIL, offset, &mut bytes) {
                    Err(error) if is_unreadable(&error) => has_failed = true,
                    read => intact.extend(read.map(|()| Trailer::decode(&bytes, stripes, salt))?),
                }
            }
            tail.lacks_a_slot |= intact.is_empty();
            tail.is_unreadable |= intact.is_empty() && has_failed;
            tail.newest = tail.newest.into_iter().chain(intact).max_by_key(Trailer::end);
        }
        Ok(tail)
    }
}

/// The stripe that is being filled.
#[derive(Clone)]
pub(super) struct OpenStripe {
    stripes: Stripes,
    trailer: Trailer,
    /// What there is of the last page.
    page: Vec<u8>,
}

impl OpenStripe {
    pub(super) fn new(stripes: Stripes, position: u64) -> Self {
        let (sums, parity) = (vec![0; stripes.pages], vec![0; stripes.page_bytes]);
        Self { stripes, trailer: Trailer { position, covered: 0, sums, parity }, page: Vec::new() }
    }

    /// None while there is nothing to protect, or nothing to protect it with.
    pub(super) fn trailer(&self) -> Option<&Trailer> {
        (self.stripes.has_parity && self.trailer.covered > 0).then_some(&self.trailer)
    }

    /// What [`TAIL`] is to hold. Even with nothing to protect, it says where the log ends.
    pub(super) fn tail(&self) -> Option<&Trailer> {
        self.stripes.has_parity.then_some(&self.trailer)
    }

    /// Takes in the log's next bytes, and returns them as the file has them: with the trailer of each stripe that they fill.
    pub(super) fn extend(&mut self, mut bytes: &[u8], salt: u64) -> Vec<u8> {
        let Stripes { page_bytes, has_parity, .. } = self.stripes;
        let mut laid_out = Vec::with_capacity(bytes.len() + 2 * page_bytes);
        while !bytes.is_empty() {
            let (column, now);
            column = self.page.len();
            (now, bytes) = bytes.split_at(bytes.len().min(page_bytes - column));
            laid_out.extend_from_slice(now);
            self.page.extend_from_slice(now);
            xor_into(&mut self.trailer.parity[column..], now);
            self.trailer.sums[self.trailer.covered / page_bytes] = sum_of(&self.page);
            self.trailer.covered += now.len();
            if self.page.len() == page_bytes {
                self.page.clear();
            }
            if self.trailer.covered as u64 == self.stripes.data_bytes() {
                if has_parity {
                    let mut trailer = self.trailer.encode(salt);
                    trailer.resize(trailer.len().next_multiple_of(page_bytes), 0);
                    laid_out.append(&mut trailer);
                }
                *self = Self::new(self.stripes, self.trailer.end());
            }
        }
        laid_out
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STRIPES: Stripes = Stripes { page_bytes: 64, pages: 4, has_parity: true };

    fn data(length: usize) -> Vec<u8> {
        (1..=length).map(|at| (at * 7) as u8 | 1).collect()
    }

    #[test]
    fn a_file_has_each_byte_where_the_shape_says_however_the_writes_were_cut() {
        for step in [1, 50, 64, 256, 700] {
            let (mut open, data) = (OpenStripe::new(STRIPES, 0), data(700));
            let file: Vec<u8> = data.chunks(step).flat_map(|bytes| open.extend(bytes, 7)).collect();
            assert!((0..700).all(|at| file[STRIPES.offset_of(at) as usize] == data[at as usize]));
            assert_eq!(STRIPES.capacity(file.len() as u64), 700);
            let second = &file[(STRIPES.file_bytes() + STRIPES.data_bytes()) as usize..];
            assert_eq!(
                Trailer::decode(second, STRIPES, 7).map(|it| (it.position, it.end())),
                Some((256, 512))
            );
            assert!(Trailer::decode(second, STRIPES, 8).is_none());
        }
    }

    #[test]
    fn one_page_is_mended_even_if_it_is_not_full_and_two_are_left_as_they_are() {
        let (mut open, whole) = (OpenStripe::new(STRIPES, 0), data(150));
        open.extend(&whole, 0);
        let trailer = open.trailer().unwrap();
        assert_eq!(trailer.mend(&mut whole.clone()), Finding::Whole);
        for page in [0..64, 64..128, 128..150] {
            let mut bytes = whole.clone();
            bytes[page.clone()].fill(0);
            assert_eq!((trailer.mend(&mut bytes), &bytes), (Finding::Mended(page.start), &whole));
        }
        let mut bytes = whole.clone();
        bytes[60..70].fill(0);
        let spoilt = bytes.clone();
        assert_eq!((trailer.mend(&mut bytes), bytes), (Finding::Lost, spoilt));
    }
}
