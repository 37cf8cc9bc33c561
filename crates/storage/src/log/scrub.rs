//! Reading the log back while the node runs, so that rot is found while memory still has all that the log says.
//!
//! Only this run's part is read. The rest was checked at the start, and is released soon after it.

use super::stripe::{Finding, Trailer};
use super::{Log, LogError, unless_out_of_room};
use crate::disk::{Disk, read_or_zeros};

/// What one step of the scrub has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scrubbed {
    Nothing,
    Mended,
    /// A restart would meet a hole. The hosts should store what they have, so that it does not matter.
    Hole,
}

pub(super) struct Scrub {
    /// Nothing before this position is read.
    floor: u64,
    next: u64,
}

impl Scrub {
    pub(super) fn starting_at(position: u64) -> Self {
        Self { floor: position, next: position }
    }
}

impl<D: Disk> Log<D> {
    /// Checks one stripe on the disk itself, and the next one at the next call. Each hole is reported once.
    pub fn scrub(&mut self) -> Result<Scrubbed, LogError> {
        let (stripes, needed) =
            (self.options.stripes, self.scrub.floor.max(self.needed_from())..self.synced_end);
        if !stripes.has_parity || needed.is_empty() || !self.unsynced.is_empty() {
            return Ok(Scrubbed::Nothing);
        }
        let position = if needed.contains(&self.scrub.next) { self.scrub.next } else { needed.start };
        let later = self.segments.written.partition_point(|segment| segment.start <= position);
        let Some(segment) = later.checked_sub(1).map(|at| &self.segments.written[at]) else {
            return Ok(Scrubbed::Nothing);
        };
        let segment_end = self.segments.written.get(later).map_or(needed.end, |next| next.start);
        let start = position - (position - segment.start) % stripes.data_bytes();
        self.scrub.next = segment_end.min(start + stripes.data_bytes());

        let (offset, mut bytes) =
            (stripes.offset_of(start - segment.start), vec![0; stripes.file_bytes() as usize]);
        let length = stripes.file_bytes().min(segment.length.saturating_sub(offset));
        self.disk.uncache(&segment.name, offset..offset + length);
        read_or_zeros(&mut self.disk, &segment.name, offset, &mut bytes[..length as usize])?;
        let (data, trailer) = bytes.split_at_mut(stripes.data_bytes() as usize);
        let stored = Trailer::decode(trailer, stripes, self.options.salt);
        let trailer = self.open.trailer().into_iter().chain(&stored).find(|it| it.position() == start);
        Ok(match trailer.map_or(Finding::Lost, |trailer| trailer.mend(data)) {
            Finding::Whole => Scrubbed::Nothing,
            Finding::Mended(at) => {
                let page = &data[at..at + stripes.page_bytes];
                unless_out_of_room(self.disk.write(&segment.name, offset + at as u64, page))?;
                self.disk.sync(&segment.name)?;
                Scrubbed::Mended
            }
            Finding::Lost => {
                self.scrub.floor = start + stripes.data_bytes();
                Scrubbed::Hole
            }
        })
    }
}
