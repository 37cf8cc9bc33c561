//! The log's files. A segment is named after the position of its first byte, and ends where the next begins.
//!
//! Syncing a file that does not grow touches no metadata, and is several times faster. So frames go into
//! *spares*: files already written once, either with zeros or as segments that have since been released.

use std::collections::VecDeque;
use std::io;

use super::LAST_POSITION;
use crate::disk::Disk;
use crate::disk::doubt::PAGE;

const SEGMENT_SUFFIX: &str = ".log";
const SPARE_SUFFIX: &str = ".spare";

/// A commit may have to wait for one step of preparation, so a step is short.
const PREPARED_IN_A_STEP: u64 = 256 << 10;

pub(super) struct Segment {
    pub(super) name: String,
    pub(super) start: u64,
    /// The length of the file, not of the frames in it.
    pub(super) length: u64,
}

struct Spare {
    name: String,
    length: u64,
}

#[derive(Default)]
pub(super) struct Segments {
    /// Oldest first.
    pub(super) written: VecDeque<Segment>,
    /// The last is the next to be used.
    spares: Vec<Spare>,
    last_spare_number: u64,
    /// Segments that start before this position are removed, not recycled.
    retired_before: u64,
}

impl Segments {
    pub(super) fn from_files(files: &[(String, u64)]) -> Self {
        let mut files = files.to_vec();
        files.sort();
        let mut segments = Self::default();
        for (name, length) in files {
            if let Some(start) = number(&name, SEGMENT_SUFFIX) {
                segments.written.push_back(Segment { name, start, length });
            } else if let Some(number) = number(&name, SPARE_SUFFIX) {
                segments.last_spare_number = number;
                segments.spares.push(Spare { name, length });
            }
        }
        segments
    }

    pub(super) fn disk_bytes(&self) -> u64 {
        self.written.iter().map(|segment| segment.length).sum::<u64>() + self.spare_bytes()
    }

    fn spare_bytes(&self) -> u64 {
        self.spares.iter().map(|spare| spare.length).sum()
    }

    pub(super) fn next_spare_bytes(&self) -> u64 {
        self.spares.last().map_or(0, |spare| spare.length)
    }

    fn new_spare_name(&mut self) -> String {
        self.last_spare_number += 1;
        format!("{:016x}{SPARE_SUFFIX}", self.last_spare_number)
    }

    fn ensure_spare(&mut self, disk: &mut impl Disk) -> io::Result<()> {
        if self.spares.is_empty() {
            let name = self.new_spare_name();
            disk.write(&name, 0, &[])?;
            self.spares.push(Spare { name, length: 0 });
        }
        Ok(())
    }

    /// Makes the next spare, prepared or not, the segment that starts at `start`.
    pub(super) fn begin(&mut self, disk: &mut impl Disk, start: u64) -> io::Result<()> {
        self.ensure_spare(disk)?;
        let spare = self.spares.last().expect("just ensured");
        let name = format!("{start:016x}{SEGMENT_SUFFIX}");
        disk.rename(&spare.name, &name)?;
        self.written.push_back(Segment { name, start, length: spare.length });
        self.spares.pop();
        Ok(())
    }

    pub(super) fn oldest_ends_by(&self, position: u64) -> bool {
        self.written.get(1).is_some_and(|next| next.start <= position)
    }

    pub(super) fn recycle_oldest(&mut self, disk: &mut impl Disk) -> io::Result<()> {
        let name = self.new_spare_name();
        if let Some(oldest) = self.written.front() {
            if oldest.start < self.retired_before {
                disk.remove(&oldest.name)?;
            } else {
                disk.rename(&oldest.name, &name)?;
                self.spares.insert(0, Spare { name, length: oldest.length });
            }
            self.written.pop_front();
        }
        Ok(())
    }

    /// See [`renewal`](super::renewal).
    pub(super) fn retire_all(&mut self, disk: &mut impl Disk, end: u64) -> io::Result<()> {
        self.retired_before = end;
        self.remove_spares(disk)
    }

    /// Removes one spare if there are several and they hold more than `bytes`. Returns whether it did.
    pub(super) fn trim_spares(&mut self, disk: &mut impl Disk, bytes: u64) -> io::Result<bool> {
        let excess = self.spares.len() > 1 && self.spare_bytes() > bytes;
        if excess {
            disk.remove(&self.spares.remove(0).name)?;
        }
        Ok(excess)
    }

    pub(super) fn remove_spares(&mut self, disk: &mut impl Disk) -> io::Result<()> {
        self.spares.drain(..).try_for_each(|spare| disk.remove(&spare.name))
    }

    /// Grows the next spare one step towards `bytes`. Returns its name if it grew, and so needs a sync.
    pub(super) fn prepare(&mut self, disk: &mut impl Disk, bytes: u64) -> io::Result<Option<&str>> {
        self.ensure_spare(disk)?;
        let Some(spare) = self.spares.last_mut().filter(|spare| spare.length < bytes) else {
            return Ok(None);
        };
        let step = PREPARED_IN_A_STEP.min(bytes - spare.length);
        // A write that begins inside a bad page fails, and would at every start.
        let begun = spare.length % PAGE;
        disk.write(&spare.name, spare.length - begun, &vec![0; (begun + step) as usize])?;
        spare.length += step;
        Ok(Some(&spare.name))
    }
}

fn number(name: &str, suffix: &str) -> Option<u64> {
    let digits = name.strip_suffix(suffix)?;
    let number = u64::from_str_radix(digits, 16).ok()?;
    (number <= LAST_POSITION && digits == format!("{number:016x}")).then_some(number)
}
