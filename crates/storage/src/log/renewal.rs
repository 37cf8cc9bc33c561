//! Getting released bytes off the disk, since they may be text that a user has erased.
//!
//! A released segment becomes a spare with all its contents, and a quiet log stays in one segment for good. So now and then
//! the log is *renewed*: it moves on to a new file, and none of the files that it had is used again.

use std::time::Duration;

use super::{Log, LogError};
use crate::disk::Disk;

/// A renewal costs writing the log's size in zeros, a segment at a time. A busy log writes that much each minute anyway.
pub(super) const RENEW_EVERY: Duration = Duration::from_secs(20 * 60);
/// Nothing says when an earlier run last renewed the log. But the disk is busiest just after a start.
const RENEW_AFTER_A_RESTART: Duration = Duration::from_secs(2 * 60);

impl<D: Disk> Log<D> {
    /// For a log that has just been opened.
    pub(super) fn time_to_first_renewal(&self) -> Duration {
        if self.written_end == 0 { RENEW_EVERY } else { RENEW_AFTER_A_RESTART }
    }

    /// What has been released by now leaves the disk as soon as the rest of its segment has been too.
    /// Says whether it did: it must wait while a batch is on its way, and while the disk is full.
    pub fn renew(&mut self) -> Result<bool, LogError> {
        if !self.queued.is_empty() || !self.unsynced.is_empty() || self.is_full() {
            return Ok(false);
        }
        self.segments.retire_all(&mut self.disk, self.written_end)?;
        // A frame without batches begins the next segment, and its stripe replaces the parity in both slots of the tail.
        self.resumable &= self.segments.written.back().is_some_and(|it| it.start == self.written_end);
        if !self.write_frame()? {
            return Ok(false);
        }
        self.written_end += self.queued.frame_bytes();
        self.disk.sync(&self.segments.written.back().expect("a segment has begun").name)?;
        self.synced_end = self.written_end;
        self.replace_tail()?;
        // A host that has fallen quiet would keep the copy of its last batch for good.
        for (host, _) in self.needs.iter().enumerate().filter(|(_, needs)| needs.batches.is_empty()) {
            self.last_batches.note(host, &[]);
        }
        super::unless_out_of_room(self.last_batches.renew(
            &mut self.disk,
            self.synced_end,
            self.options.salt,
        ))?;
        Ok(true)
    }
}
