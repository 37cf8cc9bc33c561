//! A shard's file is a row of *pieces*, each followed by its checksum and never changed once written.
//!
//! The checksum also covers the piece's place, so bytes that the disk put elsewhere are damage too.

use std::io;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Sizes, StoreError};
use crate::disk::{OpenFile, SharedDisk};

pub(super) const CHECKSUM_BYTES: usize = 8;
/// A sync of the log waits for whatever the disk was given before it, so the disk is never given much.
const SYNCED_AT_ONCE: usize = 256 << 10;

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

/// A shard gets a file of the next generation each time it is rewritten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct FileId {
    pub(super) shard: u32,
    pub(super) generation: u64,
}

impl FileId {
    pub(super) fn name(self) -> String {
        format!("shard-{}.{}", self.shard, self.generation)
    }

    pub(super) fn scramble(self, number: u64) -> u64 {
        xxh3_64_with_seed(&number.to_le_bytes(), self.generation << 32 | u64::from(self.shard))
    }
}

pub(super) struct ShardFile {
    pub(super) id: FileId,
    pub(super) sizes: Sizes,
    file: Box<dyn OpenFile>,
}

impl ShardFile {
    pub(super) fn create(disk: &dyn SharedDisk, id: FileId, sizes: Sizes) -> Result<Self, StoreError> {
        Ok(Self { id, sizes, file: disk.create(&id.name())? })
    }

    /// Opens a file that was committed up to `length`.
    pub(super) fn open(
        disk: &dyn SharedDisk,
        id: FileId,
        sizes: Sizes,
        length: u64,
    ) -> Result<Self, StoreError> {
        let file = match disk.open(&id.name()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Err(StoreError::Damaged(format!("{} is missing", id.name())));
            }
            other => Self { id, sizes, file: other? },
        };
        if file.file.length()? < length {
            return Err(file.damaged(length));
        }
        Ok(file)
    }

    /// Reads and checks one piece.
    pub(super) fn read(&self, extent: Extent) -> Result<Vec<u8>, StoreError> {
        let mut bytes = Vec::new();
        self.read_unchecked(extent, &mut bytes)?;
        let length = self.check(&bytes, extent.offset)?.len();
        bytes.truncate(length);
        Ok(bytes)
    }

    /// For several pieces in a row, which the caller must [`check`](Self::check) one by one.
    pub(super) fn read_unchecked(&self, extent: Extent, bytes: &mut Vec<u8>) -> Result<(), StoreError> {
        bytes.resize(extent.length as usize, 0);
        self.file.read(extent.offset, bytes).map_err(|error| {
            let bad_sector = error.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error());
            if bad_sector || error.kind() == io::ErrorKind::UnexpectedEof {
                self.damaged(extent.offset)
            } else {
                error.into()
            }
        })
    }

    /// Returns the piece without its checksum.
    pub(super) fn check<'a>(&self, piece: &'a [u8], offset: u64) -> Result<&'a [u8], StoreError> {
        match piece.split_last_chunk() {
            Some((payload, found)) if *found == self.checksum(payload, offset) => Ok(payload),
            _ => Err(self.damaged(offset)),
        }
    }

    /// Gives back the room that an unfinished write took, if it can. Nothing points there either way.
    pub(super) fn discard_from(&self, offset: u64) {
        let _ = self.file.truncate(offset);
    }

    pub(super) fn damaged(&self, offset: u64) -> StoreError {
        StoreError::Damaged(format!("{} is unreadable at byte {offset}", self.id.name()))
    }

    pub(super) fn misfit(&self) -> StoreError {
        StoreError::Damaged(format!("{} has a patch that fits no row", self.id.name()))
    }

    fn checksum(&self, payload: &[u8], offset: u64) -> [u8; CHECKSUM_BYTES] {
        (xxh3_64(payload) ^ self.id.scramble(offset)).to_le_bytes()
    }
}

/// Adds pieces to the end of a file.
pub(super) struct Appender<'a> {
    file: &'a ShardFile,
    buffer: Vec<u8>,
    buffer_offset: u64,
    /// Where in the buffer the unfinished piece starts.
    piece_start: usize,
}

impl<'a> Appender<'a> {
    pub(super) fn new(file: &'a ShardFile, offset: u64) -> Self {
        Self { file, buffer: Vec::new(), buffer_offset: offset, piece_start: 0 }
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
        let offset = self.piece_offset();
        let checksum = self.file.checksum(&self.buffer[self.piece_start..], offset);
        self.buffer.extend_from_slice(&checksum);
        let length = self.piece_bytes() as u64;
        self.piece_start = self.buffer.len();
        if self.buffer.len() >= SYNCED_AT_ONCE {
            self.sync()?;
        }
        Ok(Extent { offset, length })
    }

    pub(super) fn sync(&mut self) -> Result<(), StoreError> {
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
