//! A spare copy of each host's last batch.
//!
//! Nothing follows a hole at the very end of the log, so nothing could tell what was in it. A host ends each spell of
//! writing with a batch that says how far it has come, and in a pause those batches are copied to a file of their own.

use std::io;

use super::LAST_POSITION;
use super::frame::{Frame, Group};
use crate::disk::{Disk, read_or_zeros};

const NAME: &str = "last";
/// A longer one is not kept, so that a busy log does not copy all that it writes.
const MAX_BATCH_BYTES: usize = 64 << 10;

pub(super) struct LastBatches {
    by_host: Vec<Vec<u8>>,
    saved_at: u64,
}

impl LastBatches {
    pub(super) fn new(hosts: usize, position: u64) -> Self {
        Self { by_host: vec![Vec::new(); hosts], saved_at: position }
    }

    pub(super) fn note(&mut self, host: usize, batch: &[u8]) {
        self.by_host[host].clear();
        self.by_host[host].extend_from_slice(if batch.len() <= MAX_BATCH_BYTES { batch } else { &[] });
    }

    /// They are worded as the frame that would come at `end`, so that they count only for a log that ends there.
    pub(super) fn save(&mut self, disk: &mut impl Disk, end: u64, salt: u64) -> io::Result<()> {
        if std::mem::replace(&mut self.saved_at, end) == end {
            return Ok(());
        }
        let mut group = Group::default();
        self.by_host.iter().filter(|batch| !batch.is_empty()).for_each(|batch| group.push(0, 0, batch));
        group.with_frame(end, salt, |frame| disk.write(NAME, 0, frame))
    }

    /// Saves them over all that longer ones have left in the file.
    pub(super) fn renew(&mut self, disk: &mut impl Disk, end: u64, salt: u64) -> io::Result<()> {
        let zeros = vec![0; Self::file_bytes(disk)?];
        disk.write(NAME, 0, &zeros)?;
        self.save(disk, end, salt)
    }

    fn file_bytes(disk: &mut impl Disk) -> io::Result<usize> {
        Ok(disk.list()?.iter().find(|(name, _)| name == NAME).map_or(0, |(_, length)| *length as usize))
    }

    /// Where the log ended when they were saved, and the batches.
    pub(super) fn load(disk: &mut impl Disk, salt: u64) -> io::Result<Option<(u64, Vec<Vec<u8>>)>> {
        let mut bytes = vec![0; Self::file_bytes(disk)?];
        read_or_zeros(disk, NAME, 0, &mut bytes)?;
        let end = bytes.first_chunk().map(|word| u64::from_le_bytes(*word));
        let end = end.filter(|end| *end <= LAST_POSITION / 2);
        let frame = end.and_then(|end| Frame::find(&bytes, end, salt).filter(|frame| frame.position == end));
        Ok(frame.map(|frame| (frame.position, frame.batches().map(<[u8]>::to_vec).collect())))
    }
}
