//! A shard's file is a row of *pieces*, each followed by its checksum and never changed once written.
//!
//! The checksum also covers the piece's place, so bytes that the disk put elsewhere are damage too.
//!
//! ```text
//! stripe   piece* manifest padding trailer parity         one write, in whole pages
//! trailer  start of the stripe, place of the manifest     lets a lost catalog be rebuilt
//! ```

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock, PoisonError};

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::parity::{BLANK, Group, Parity, Stripe, xor_into};
use super::room::{Debt, Loan};
use super::{Sizes, StoreError};
use crate::disk::doubt::is_doubtful;
use crate::disk::unreadable::ADVICE;
use crate::disk::{OpenFile, is_unreadable, pieces};

pub(super) const CHECKSUM_BYTES: usize = 8;
const TRAILER_BYTES: u64 = 32;
/// A sync of the log waits for whatever the disk was given before it, so the disk is never given much.
const SYNCED_AT_ONCE: usize = 256 << 10;
/// Up to this many wrong bytes in a group are tried one by one, since they may lie in different pages.
const MAX_SCATTERED_BYTES: usize = 8;

/// Where a piece is, its checksum included.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Extent {
    pub(super) offset: u64,
    pub(super) length: u64,
}

impl Extent {
    pub(super) fn end(self) -> u64 {
        self.offset.saturating_add(self.length)
    }
}

/// Where one write to a shard's file begins, and where its manifest is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Written {
    pub(super) start: u64,
    pub(super) manifest: Extent,
}

impl Written {
    /// `None` if no write can have been there.
    pub(super) fn checked(start: u64, offset: u64, length: u64) -> Option<Self> {
        let manifest = Extent { offset, length };
        (start <= offset && manifest.end() < 1 << 42).then_some(Self { start, manifest })
    }

    /// One that cannot be read, at the end of a file of this length.
    pub(super) fn nowhere(length: u64) -> Self {
        Self { start: length, manifest: Extent { offset: length, length: 0 } }
    }

    pub(super) fn stripe(self, page: u64) -> Stripe {
        Stripe { start: self.start, data_end: (self.manifest.end() + TRAILER_BYTES).next_multiple_of(page) }
    }
}

/// A shard gets a file of the next generation each time it is rewritten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct FileId {
    pub(super) shard: u32,
    pub(super) generation: u64,
}

impl FileId {
    pub(super) fn name(self) -> String {
        format!("shard-{}.{}", self.shard, self.generation)
    }

    pub(super) fn from_name(name: &str) -> Option<Self> {
        let (shard, generation) = name.strip_prefix("shard-")?.split_once('.')?;
        Some(Self { shard: shard.parse().ok()?, generation: generation.parse().ok()? })
            .filter(|id| id.name() == name)
    }

    pub(super) fn next(self) -> Self {
        Self { generation: self.generation.wrapping_add(1), ..self }
    }

    pub(super) fn scramble(self, number: u64) -> u64 {
        xxh3_64_with_seed(&number.to_le_bytes(), self.generation << 32 | u64::from(self.shard))
    }
}

/// Gives a piece that has passed its check: [`ShardFile::read`], unless the caller must not wait.
pub(super) type ReadPiece = fn(&ShardFile, Extent) -> Result<Option<Vec<u8>>, StoreError>;

pub(super) struct ShardFile {
    pub(super) id: FileId,
    pub(super) sizes: Sizes,
    file: Box<dyn OpenFile>,
    stripes: Mutex<Vec<Stripe>>,
    is_flawed: AtomicBool,
    failed_reads: AtomicU64,
    /// What cannot be read before this offset may be recorded as lost.
    dispensable_before: AtomicU64,
    /// Of the rewrite that replaced this file. The room comes back only once its last reader has closed it.
    pub(super) debt: OnceLock<Debt>,
}

impl ShardFile {
    pub(super) fn new(id: FileId, sizes: Sizes, file: Box<dyn OpenFile>) -> Self {
        Self {
            id,
            sizes,
            file,
            stripes: Mutex::default(),
            is_flawed: AtomicBool::new(false),
            failed_reads: AtomicU64::new(0),
            dispensable_before: AtomicU64::new(0),
            debt: OnceLock::new(),
        }
    }

    pub(super) fn length(&self) -> Result<u64, StoreError> {
        Ok(self.file.length()?)
    }

    /// Whether any of it has been read wrongly, even if parity made up for that. It should then be rewritten.
    pub(super) fn is_flawed(&self) -> bool {
        self.is_flawed.load(Relaxed)
    }

    pub(super) fn note_flaw(&self) {
        if !self.is_flawed.swap(true, Relaxed) {
            tracing::warn!(file = self.id.name(), "a file of the object store is damaged");
        }
    }

    pub(super) fn note_stripes(&self, stripes: &[Stripe]) {
        self.stripes.lock().unwrap_or_else(PoisonError::into_inner).extend(stripes);
    }

    /// Reads and checks one piece. `None` means that it is lost.
    pub(super) fn read(&self, extent: Extent) -> Result<Option<Vec<u8>>, StoreError> {
        let (mut bytes, failed_reads) = (Vec::new(), self.failed_reads.load(Relaxed));
        if !self.read_unchecked(extent, &mut bytes)? || self.check(&bytes, extent.offset).is_none() {
            self.note_flaw();
            if !self.mend(extent, &mut bytes)? {
                self.confirm_loss(extent, failed_reads)?;
                return Ok(None);
            }
        }
        bytes.truncate(bytes.len() - CHECKSUM_BYTES);
        Ok(Some(bytes))
    }

    /// The same, if it is short, in memory and right. Anything else is for [`Self::read`] to judge.
    pub(super) fn read_cached(&self, extent: Extent) -> Option<Vec<u8>> {
        const MAX_BYTES: u64 = 32 << 10;
        let mut bytes = vec![0; Some(extent.length).filter(|it| *it <= MAX_BYTES)? as usize];
        self.file.read_cached(extent.offset, &mut bytes).then_some(())?;
        bytes.truncate(self.check(&bytes, extent.offset)?.len());
        Some(bytes)
    }

    /// Fails if the piece may only be unreadable for now. `failed_reads` is the count from before it was tried.
    fn confirm_loss(&self, piece: Extent, failed_reads: u64) -> Result<(), StoreError> {
        if self.failed_reads.load(Relaxed) == failed_reads
            || piece.offset < self.dispensable_before.load(Relaxed)
        {
            return Ok(());
        }
        let length = self.length()?;
        if !self.file.may_give_up() {
            let why = format!("cannot read more of {} than parity mends. {ADVICE}", self.id.name());
            return Err(StoreError::Disk(io::Error::other(why)));
        }
        self.dispensable_before.fetch_max(length, Relaxed);
        Ok(())
    }

    /// For several pieces in a row, which the caller must [`check`](Self::check) one by one. Returns whether the
    /// disk gave them at all.
    pub(super) fn read_unchecked(&self, extent: Extent, bytes: &mut Vec<u8>) -> Result<bool, StoreError> {
        bytes.resize(extent.length as usize, 0);
        match self.file.read(extent.offset, bytes) {
            Err(error) if is_unreadable(&error) => {
                self.failed_reads.fetch_add(is_doubtful(&error).into(), Relaxed);
                Ok(false)
            }
            other => Ok(other.map(|()| true)?),
        }
    }

    /// Returns the piece without its checksum, if that fits.
    pub(super) fn check<'a>(&self, piece: &'a [u8], offset: u64) -> Option<&'a [u8]> {
        let (payload, found) = piece.split_last_chunk()?;
        (*found == self.checksum(payload, offset)).then_some(payload)
    }

    /// Reads a group from the disk itself, not from the kernel's cache, and notes a flaw unless it adds up.
    pub(super) fn scrub(&self, group: &Group) -> Result<(), StoreError> {
        self.file.uncache(group.data.clone());
        self.file.uncache(group.parity..group.parity + self.sizes.page_bytes);
        if self.syndrome(group)?.iter().any(|byte| *byte != 0) {
            self.note_flaw();
        }
        Ok(())
    }

    /// The last write that ends by `limit`, going by the trailers.
    pub(super) fn last_write_before(&self, limit: u64) -> Result<Option<Written>, StoreError> {
        let (page, mut bytes) = (self.sizes.page_bytes, Vec::new());
        for data_end in (1..=limit.min(self.length()?) / page).rev().map(|pages| pages * page) {
            let trailer = Extent { offset: data_end - TRAILER_BYTES, length: TRAILER_BYTES };
            let failed_reads = self.failed_reads.load(Relaxed);
            if self.read_unchecked(trailer, &mut bytes)?
                && let Some(payload) = self.check(&bytes, trailer.offset)
                && let (&[start, offset, length], []) = payload.as_chunks()
                && let [start, offset, length] = [start, offset, length].map(u64::from_le_bytes)
                && let Some(written) = Written::checked(start, offset, length)
                && written.stripe(page).data_end == data_end
            {
                return Ok(Some(written));
            }
            self.confirm_loss(trailer, failed_reads)?;
        }
        Ok(None)
    }

    /// Makes the file's last write durable, even if its own sync failed. Pages that cannot be read are left as they are.
    pub(super) fn write_again(&self, written: Written) -> Result<(), StoreError> {
        let mut bytes = Vec::new();
        for page in pieces(written.start..self.length()?, self.sizes.page_bytes) {
            if self
                .read_unchecked(Extent { offset: page.start, length: page.end - page.start }, &mut bytes)?
            {
                self.file.write(page.start, &bytes)?;
            }
        }
        self.file.sync().map_err(StoreError::Disk)
    }

    /// Gives back the room that an unfinished write took, if it can. Nothing points there either way.
    pub(super) fn discard_from(&self, offset: u64) {
        let _ = self.file.truncate(offset);
    }

    /// Tries each page of the piece as the one that is wrong. Returns whether `bytes` then pass their check.
    fn mend(&self, piece: Extent, bytes: &mut Vec<u8>) -> Result<bool, StoreError> {
        let stripes = self.stripes.lock().unwrap_or_else(PoisonError::into_inner).clone();
        let Some(stripe) = stripes.into_iter().rfind(|stripe| stripe.holds(piece.offset)) else {
            return Ok(false);
        };
        let page = self.sizes.page_bytes;
        *bytes = self.read_or_zeros(piece.offset..piece.end())?;
        if self.check(bytes, piece.offset).is_some() {
            return Ok(true);
        }
        for group in stripe.groups(piece.offset..piece.end(), page) {
            let syndrome = self.syndrome(&group)?;
            let wrong: Vec<u64> = (0..page).filter(|column| syndrome[*column as usize] != 0).collect();
            let scattered = wrong.iter().filter(|_| wrong.len() <= MAX_SCATTERED_BYTES).map(|at| *at..at + 1);
            for columns in wrong.first().map(|_| 0..page).into_iter().chain(scattered) {
                for start in group.data.clone().step_by(page as usize) {
                    let from = piece.offset.max(start + columns.start);
                    let to = piece.end().min(start + columns.end);
                    if from >= to {
                        continue;
                    }
                    let correction = &syndrome[(from - start) as usize..(to - start) as usize];
                    xor_into(&mut bytes[(from - piece.offset) as usize..], correction);
                    if self.check(bytes, piece.offset).is_some() {
                        return Ok(true);
                    }
                    xor_into(&mut bytes[(from - piece.offset) as usize..], correction);
                }
            }
        }
        Ok(false)
    }

    /// The sum of a group and its parity. It is all zeros, or else what must be added to the one bad page.
    fn syndrome(&self, group: &Group) -> Result<Vec<u8>, StoreError> {
        let mut sum = self.read_or_zeros(group.parity..group.parity + self.sizes.page_bytes)?;
        sum.iter_mut().for_each(|byte| *byte ^= BLANK);
        let data = self.read_or_zeros(group.data.clone())?;
        data.chunks(sum.len()).for_each(|page| xor_into(&mut sum, page));
        Ok(sum)
    }

    fn read_or_zeros(&self, range: Range<u64>) -> Result<Vec<u8>, StoreError> {
        let (mut bytes, mut part) = (Vec::new(), Vec::new());
        if self.read_unchecked(Extent { offset: range.start, length: range.end - range.start }, &mut bytes)? {
            return Ok(bytes);
        }
        self.note_flaw();
        bytes.clear();
        // Whole pages, so that a page that fails is zeros in every piece and in its group alike.
        let page = self.sizes.page_bytes;
        let first = range.start / page * page;
        for offset in (first..range.end).step_by(page as usize) {
            if !self.read_unchecked(Extent { offset, length: page }, &mut part)? {
                part.fill(0);
            }
            bytes.extend_from_slice(&part);
        }
        Ok(bytes[(range.start - first) as usize..(range.end - first) as usize].to_vec())
    }

    fn checksum(&self, payload: &[u8], offset: u64) -> [u8; CHECKSUM_BYTES] {
        (xxh3_64(payload) ^ self.id.scramble(offset)).to_le_bytes()
    }
}

/// Adds one stripe to the end of a file.
pub(super) struct Appender<'a> {
    file: &'a ShardFile,
    loan: Option<&'a Loan<'a>>,
    start: u64,
    parity: Parity,
    buffer: Vec<u8>,
    buffer_offset: u64,
    /// Where in the buffer the unfinished piece starts.
    piece_start: usize,
}

impl<'a> Appender<'a> {
    pub(super) fn new(file: &'a ShardFile, start: u64, loan: Option<&'a Loan<'a>>) -> Self {
        let parity = Parity::new(file.sizes.page_bytes);
        Self { file, loan, start, parity, buffer: Vec::new(), buffer_offset: start, piece_start: 0 }
    }

    /// Makes room for about so many bytes of rows, so that the buffer is not copied as it grows.
    pub(super) fn expect(&mut self, bytes: usize) {
        self.buffer.reserve(bytes.min(SYNCED_AT_ONCE) / 8 * 9 + 3 * self.file.sizes.page_bytes as usize);
    }

    pub(super) fn sizes(&self) -> Sizes {
        self.file.sizes
    }

    /// What is added to this becomes part of the unfinished piece.
    pub(super) fn piece(&mut self) -> &mut Vec<u8> {
        &mut self.buffer
    }

    pub(super) fn piece_bytes(&self) -> usize {
        self.buffer.len() - self.piece_start
    }

    pub(super) fn piece_offset(&self) -> u64 {
        self.buffer_offset + self.piece_start as u64
    }

    pub(super) fn finish_piece(&mut self) -> Result<Extent, StoreError> {
        let extent = self.seal_piece();
        if self.buffer.len() >= SYNCED_AT_ONCE {
            self.parity.add(&self.buffer);
            self.sync()?;
        }
        Ok(extent)
    }

    /// Ends the stripe, with the unfinished piece as its manifest, and syncs it.
    pub(super) fn finish(mut self) -> Result<Written, StoreError> {
        let written = Written { start: self.start, manifest: self.seal_piece() };
        let stripe = written.stripe(self.file.sizes.page_bytes);
        self.piece_start = (stripe.data_end - TRAILER_BYTES - self.buffer_offset) as usize;
        self.buffer.resize(self.piece_start, 0);
        for word in [written.start, written.manifest.offset, written.manifest.length] {
            self.buffer.extend_from_slice(&word.to_le_bytes());
        }
        self.seal_piece();
        self.parity.add(&self.buffer);
        self.buffer.extend_from_slice(self.parity.pages());
        self.sync()?;
        self.file.note_stripes(&[stripe]);
        Ok(written)
    }

    fn seal_piece(&mut self) -> Extent {
        let offset = self.piece_offset();
        let checksum = self.file.checksum(&self.buffer[self.piece_start..], offset);
        self.buffer.extend_from_slice(&checksum);
        let length = self.piece_bytes() as u64;
        self.piece_start = self.buffer.len();
        Extent { offset, length }
    }

    fn sync(&mut self) -> Result<(), StoreError> {
        self.loan.map_or(Ok(()), |loan| loan.take(self.buffer.len() as u64))?;
        self.file.file.write(self.buffer_offset, &self.buffer)?;
        self.buffer_offset += self.buffer.len() as u64;
        self.buffer.clear();
        self.piece_start = 0;
        // Never "full", whatever the cause: a failed sync must not be tried again.
        self.file.file.sync().map_err(StoreError::Disk)
    }
}

/// Numbers inside pieces take seven bits to a byte, lowest first.
pub(super) fn put_number(bytes: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

/// Takes a piece apart from the front. `None` means that it is malformed.
pub(super) struct Fields<'a>(pub(super) &'a [u8]);

impl<'a> Fields<'a> {
    pub(super) fn number(&mut self) -> Option<u64> {
        let mut number = 0;
        for shift in (0..64).step_by(7) {
            let byte = *self.0.split_off_first()?;
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(number);
            }
        }
        None
    }

    pub(super) fn bytes(&mut self, length: u64) -> Option<&'a [u8]> {
        self.0.split_off(..usize::try_from(length).ok()?)
    }

    /// Pieces only point backwards, so no length read from disk can exceed the file's.
    pub(super) fn extent_before(&mut self, limit: u64) -> Option<Extent> {
        let extent = Extent { offset: self.number()?, length: self.number()? };
        (extent.end() <= limit).then_some(extent)
    }
}
