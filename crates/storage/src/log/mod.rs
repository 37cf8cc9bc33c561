//! The node's one log, shared by all its hosts so that one sync serves them all.
//!
//! The log is a line of bytes; a *position* is a place on it, and is never used twice. Batches queue up,
//! go to disk together as one checksummed frame, and stay until every host has released them.
//!
//! [`Log`] has no thread and no clock: it does one bounded piece of I/O when told to. [`LogWriter`] drives
//! it from a thread, and the simulator drives it by hand. Any error is final, since after a failed sync
//! nobody knows what the disk holds. Lack of room is no error: batches simply stay queued. Nor is a bad page
//! at the log's end, if a new segment takes the write.

mod frame;
mod head;
mod last_batches;
mod recovery;
mod renewal;
mod scrub;
mod segments;
mod stripe;
mod writer;

use std::collections::VecDeque;
use std::io;

pub use recovery::{Reading, Recovery};
pub use scrub::Scrubbed;
pub use stripe::Stripes;
pub(crate) use stripe::TAIL;
pub use writer::{LogEvent, LogStats, LogWriter};

use crate::disk::doubt::is_doubtful;
use crate::disk::{Disk, is_out_of_room};
use frame::Group;
use head::Head;
use last_batches::LastBatches;
use scrub::Scrub;
use segments::Segments;
use stripe::OpenStripe;

/// Positions read from disk are refused beyond this, so that sums of them cannot overflow.
const LAST_POSITION: u64 = 1 << 62;

#[derive(Debug, thiserror::Error)]
pub enum LogError {
    #[error("the log's disk failed: {0}")]
    Disk(io::Error),
    #[error("the log has format {0}, which is newer than this build; upgrade trellis")]
    NewerFormat(u64),
    #[error(
        "neither the end of the log nor the file that says where it ends can be read. That may pass, so nothing has been \
         given up as lost; start the node again when its disk works"
    )]
    EndUnknown,
    #[error("cannot read more of the log than parity mends. {}", crate::disk::unreadable::ADVICE)]
    Unreadable,
}

impl From<io::Error> for LogError {
    fn from(error: io::Error) -> Self {
        Self::Disk(error)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct LogOptions {
    /// How many hosts append in this run. Earlier runs may have had any other number.
    pub hosts: usize,
    /// Segments follow the size of the unreleased log, between these two bounds.
    pub least_segment_bytes: u64,
    pub most_segment_bytes: u64,
    /// The disk counts as full when less than this is free, or an eighth of it if that is less. The rest
    /// is for the checkpoints that let the log shrink again.
    pub reserve_bytes: u64,
    /// Seeds the checksums; the same for the whole life of a log. A data folder supplies its own.
    pub salt: u64,
    pub stripes: Stripes,
}

impl LogOptions {
    pub fn new(hosts: usize) -> Self {
        Self {
            hosts,
            least_segment_bytes: 256 << 10,
            most_segment_bytes: 32 << 20,
            reserve_bytes: 1 << 30,
            salt: 0,
            stripes: Stripes { page_bytes: 4096, pages: 30, has_parity: true },
        }
    }

    /// Segments so small that a simulation recycles them all the time, and no parity, so that a flipped bit is a loss.
    pub fn tiny(hosts: usize) -> Self {
        Self {
            hosts,
            least_segment_bytes: 512,
            most_segment_bytes: 4096,
            reserve_bytes: 8192,
            salt: 0,
            stripes: Stripes { page_bytes: 64, pages: 6, has_parity: false },
        }
    }
}

/// What one host still needs.
#[derive(Clone, Default)]
struct Needs {
    /// `None` until the host's first release: it needs all earlier runs as well.
    released_before: Option<u64>,
    /// Id and position of its unreleased batches.
    batches: VecDeque<(u64, u64)>,
}

pub struct Log<D> {
    disk: D,
    options: LogOptions,
    segments: Segments,
    /// Whether the last segment may take more frames.
    resumable: bool,
    /// The head as it was last written, and whether a segment has begun since it was last synced.
    head: Head,
    head_is_behind: bool,
    queued: Group,
    /// It ends where the last segment does.
    open: OpenStripe,
    next_tail_slot: usize,
    scrub: Scrub,
    last_batches: LastBatches,
    /// The newest batch of each host in the frame that is written but not synced.
    unsynced: Vec<(usize, u64)>,
    written_end: u64,
    synced_end: u64,
    needs: Vec<Needs>,
    in_reserve: bool,
    /// What was free beyond the reserve at the last look.
    room: u64,
    write_found_no_room: bool,
}

impl<D: Disk> Log<D> {
    fn resume(
        disk: D,
        options: LogOptions,
        segments: Segments,
        head: Head,
        open: OpenStripe,
        resumable: bool,
    ) -> Result<Self, LogError> {
        let mut log = Self {
            disk,
            options,
            segments,
            resumable,
            head,
            head_is_behind: false,
            queued: Group::default(),
            open,
            next_tail_slot: 0,
            scrub: Scrub::starting_at(head.reached),
            last_batches: LastBatches::new(options.hosts, head.reached),
            unsynced: Vec::new(),
            written_end: head.reached,
            synced_end: head.reached,
            needs: vec![Needs::default(); options.hosts],
            in_reserve: false,
            room: u64::MAX,
            write_found_no_room: false,
        };
        // Both slots, so that they have their room before the disk fills up.
        log.replace_tail()?;
        log.measure_room()?;
        Ok(log)
    }

    /// Queues a batch. Each host's ids must rise.
    pub fn append(&mut self, host: usize, id: u64, batch: &[u8]) {
        self.queued.push(host, id, batch);
    }

    /// The host needs none of its batches before this id any more, nor any batch of an earlier run.
    pub fn release(&mut self, host: usize, before: u64) {
        let needs = &mut self.needs[host];
        needs.released_before = needs.released_before.max(Some(before));
        while needs.batches.front().is_some_and(|(id, _)| *id < before) {
            needs.batches.pop_front();
        }
    }

    /// Writes all queued batches, without syncing them. Returns false if there are none, if the last write
    /// is not synced yet, or if there is no room.
    pub fn write(&mut self) -> Result<bool, LogError> {
        if self.queued.is_empty() || !self.unsynced.is_empty() {
            return Ok(false);
        }
        self.write_found_no_room = !self.write_frame()?;
        if self.write_found_no_room {
            return Ok(false);
        }
        for &(host, id) in &self.queued.batches {
            let needs = &mut self.needs[host];
            if needs.released_before <= Some(id) {
                needs.batches.push_back((id, self.written_end));
            }
            self.unsynced.retain(|(other, _)| *other != host);
            self.unsynced.push((host, id));
        }
        self.queued.contents().for_each(|(host, batch)| self.last_batches.note(host, batch));
        self.written_end += self.queued.frame_bytes();
        self.queued.clear();
        Ok(true)
    }

    /// Makes the last [`Self::write`] durable. Returns the host and id of each host's newest batch in it.
    pub fn sync(&mut self) -> Result<Vec<(usize, u64)>, LogError> {
        if let Some(segment) = self.segments.written.back().filter(|_| !self.unsynced.is_empty()) {
            self.disk.sync(&segment.name)?;
            self.synced_end = self.written_end;
            self.write_tail()?;
        }
        Ok(std::mem::take(&mut self.unsynced))
    }

    /// Does one short step of freeing or preparing segments, and finds out whether the disk is full.
    /// Returns whether there may be more to do.
    pub fn upkeep(&mut self) -> Result<bool, LogError> {
        self.measure_room()?;
        let head = self.current_head();
        let frees_a_segment = self.segments.oldest_ends_by(head.start);
        if frees_a_segment || self.head_is_behind || head.salvage != self.head.salvage {
            // The head must give up a segment before the segment goes, or its absence would be damage.
            head.save(&mut self.disk)?;
            (self.head, self.head_is_behind) = (head, false);
            while self.segments.oldest_ends_by(head.start) {
                if unless_out_of_room(self.segments.recycle_oldest(&mut self.disk))?.is_none() {
                    return Ok(false);
                }
            }
        }

        let LogOptions { least_segment_bytes: least, most_segment_bytes: most, .. } = self.options;
        let expected_bytes = if self.is_full() { 0 } else { self.live_bytes() };
        let trimmed = self.segments.trim_spares(&mut self.disk, expected_bytes)?;
        let segment_bytes = (expected_bytes / 8).next_power_of_two().clamp(least, most);
        let grown = unless_out_of_room(self.segments.prepare(&mut self.disk, segment_bytes))?.flatten();
        if let Some(name) = grown {
            self.disk.sync(name)?;
        }
        Ok(trimmed || grown.is_some())
    }

    /// Notes in two more files how far the log has got, in case the tail is lost together with the last frame.
    /// For a quiet moment; under load the next frames do the same.
    pub fn seal(&mut self) -> Result<(), LogError> {
        if self.unsynced.is_empty() {
            unless_out_of_room(self.last_batches.save(&mut self.disk, self.synced_end, self.options.salt))?;
        }
        let head = self.current_head();
        if head != self.head {
            head.jot(&mut self.disk)?;
            self.head_is_behind |= head.salvage != self.head.salvage;
            self.head = head;
        }
        Ok(())
    }

    /// Whether hosts should checkpoint now. A checkpoint copies what the log holds before it frees any of that, and
    /// the log grows meanwhile. So one that waits for its usual time may fill the disk.
    pub fn is_crowded(&self) -> bool {
        const ROOM_FOR_COPIES: u64 = 4;
        self.live_bytes() > (self.room / ROOM_FOR_COPIES).max(self.options.least_segment_bytes)
    }

    /// How much more the disk can take, twice over, after the log has become crowded. It moves in steps of a factor of two.
    /// It is `u64::MAX` on a disk with room to spare.
    pub fn room_for_burst(&self) -> u64 {
        const PART_OF_ROOM: u64 = 8;
        const PLENTY: u64 = 4 << 30;
        let room = self.room / PART_OF_ROOM;
        if room >= PLENTY { u64::MAX } else { 1 << room.max(1).ilog2() }
    }

    /// Whether hosts should stop taking new writes. What they still append uses the reserve.
    pub fn is_full(&self) -> bool {
        self.in_reserve || self.write_found_no_room
    }

    /// How much a restart would have to read.
    pub fn live_bytes(&self) -> u64 {
        self.written_end - self.needed_from()
    }

    pub fn disk_bytes(&self) -> u64 {
        self.segments.disk_bytes()
    }

    pub fn disk_mut(&mut self) -> &mut D {
        &mut self.disk
    }

    pub fn into_disk(self) -> D {
        self.disk
    }

    /// Returns whether there was room.
    fn write_frame(&mut self) -> Result<bool, LogError> {
        let (position, bytes) = (self.written_end, self.queued.frame_bytes());
        let LogOptions { stripes, salt, .. } = self.options;
        if self.needs_new_segment(bytes) {
            self.close_stripe()?;
            if unless_out_of_room(self.segments.begin(&mut self.disk, position))?.is_none() {
                return Ok(false);
            }
            self.disk.sync_names()?;
            (self.resumable, self.head_is_behind) = (true, true);
            self.open = OpenStripe::new(stripes, position);
        }
        let segment = self.segments.written.back_mut().expect("a segment has begun");
        let (offset, mut open) = (stripes.offset_of(position - segment.start), self.open.clone());
        let bytes = self.queued.with_frame(position, salt, |frame| open.extend(frame, salt));
        let written = match self.disk.write(&segment.name, offset, &bytes) {
            // The kernel must read a page to change a part of it. What that page had is left to the parity.
            Err(error) if is_doubtful(&error) && position > segment.start => {
                tracing::warn!(file = segment.name, offset, %error, "the log goes on in a new file");
                self.resumable = false;
                return self.write_frame();
            }
            result => unless_out_of_room(result)?.is_some(),
        };
        if written {
            segment.length = segment.length.max(offset + bytes.len() as u64);
            self.open = open;
        }
        Ok(written)
    }

    /// Gives a segment's last stripe its trailer, since the tail is about to go to another. A full disk does without.
    fn close_stripe(&mut self) -> Result<(), LogError> {
        let (Some(trailer), Some(segment)) = (self.open.trailer(), self.segments.written.back_mut()) else {
            return Ok(());
        };
        let LogOptions { stripes, salt, .. } = self.options;
        let offset = stripes.offset_of(trailer.position() - segment.start) + stripes.data_bytes();
        let bytes = trailer.encode(salt);
        if unless_out_of_room(self.disk.write(&segment.name, offset, &bytes))?.is_some() {
            segment.length = segment.length.max(offset + bytes.len() as u64);
            self.disk.sync(&segment.name)?;
        }
        Ok(())
    }

    /// Writes both slots. A start takes a torn slot for proof of a commit beyond the other, which holds only for the slot that
    /// a commit writes. So the head says meanwhile that the tail is not whole, and itself says where the log ends.
    fn replace_tail(&mut self) -> Result<(), LogError> {
        self.head.reached = self.synced_end;
        if std::mem::take(&mut self.head.has_whole_tail) {
            self.head.save(&mut self.disk)?;
        }
        if self.write_tail()? & self.write_tail()? {
            self.disk.sync_names()?;
            self.head.has_whole_tail = true;
            self.head.save(&mut self.disk)?;
        }
        Ok(())
    }

    /// Returns whether it wrote both copies of the slot. A disk that had no room for them at the start does without.
    fn write_tail(&mut self) -> Result<bool, LogError> {
        let Some(tail) = self.open.tail() else { return Ok(false) };
        let [first, second] = self.options.stripes.tail_offsets(self.next_tail_slot);
        let bytes = tail.encode(self.options.salt);
        if unless_out_of_room(self.disk.write(TAIL, first, &bytes))?.is_none() {
            return Ok(false);
        }
        let has_both = unless_out_of_room(self.disk.write(TAIL, second, &bytes))?.is_some();
        self.disk.sync(TAIL)?;
        self.next_tail_slot ^= 1;
        Ok(has_both)
    }

    fn needs_new_segment(&self, frame_bytes: u64) -> bool {
        let Some(last) = self.segments.written.back().filter(|_| self.resumable) else { return true };
        let used = self.written_end - last.start;
        if used == 0 || used + frame_bytes <= self.options.stripes.capacity(last.length) {
            return false;
        }
        // Growing this file is no slower than growing the next, so wait for a spare that is worth the change.
        self.segments.next_spare_bytes() >= frame_bytes.max(self.options.least_segment_bytes)
            || used >= self.options.most_segment_bytes
            || self.write_found_no_room
    }

    fn needed_from(&self) -> u64 {
        let oldest = |needs: &Needs| match needs.released_before {
            None => self.head.start,
            Some(_) => needs.batches.front().map_or(self.synced_end, |(_, position)| *position),
        };
        self.needs.iter().map(oldest).min().unwrap_or(self.head.start)
    }

    fn current_head(&self) -> Head {
        let start = self.needed_from();
        let salvage = self.head.salvage.filter(|stretch| stretch.from >= start);
        Head { start, reached: self.synced_end, salvage, ..self.head }
    }

    fn measure_room(&mut self) -> Result<(), LogError> {
        let space = self.disk.space()?;
        let reserve = self.options.reserve_bytes.min(space.total / 8);
        // The margin keeps a disk at the limit from flapping.
        self.in_reserve = space.free < reserve + if self.in_reserve { reserve / 8 } else { 0 };
        self.room = space.free.saturating_sub(reserve);
        Ok(())
    }
}

fn unless_out_of_room<T>(result: io::Result<T>) -> Result<Option<T>, LogError> {
    match result {
        Err(error) if is_out_of_room(&error) => Ok(None),
        other => Ok(Some(other?)),
    }
}
