//! Reading the log back, and telling a torn tail from damage.
//!
//! Only one frame is ever unsynced. So an unreadable stretch is a torn tail exactly when nothing was written
//! after it: no intact frame, no later segment, and no note in the head, the tail or the last batches that the log got further.
//! A slot of the tail that is lost may have been such a note.
//! Anything else, unless parity mends it, is damage. The stretch from there to the log's end goes into the head, and stays there until the
//! hosts have released all that was recovered, so every restart until then reads the log the same way.
//! What is written after that stretch is replayed as usual: a node forgets once for each damage, not at every
//! start.

use std::io;
use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::frame::{ALIGNMENT, Frame, MIN_FRAME_BYTES};
use super::head::{self, Head, Stretch};
use super::last_batches::LastBatches;
use super::segments::{Segment, Segments};
use super::stripe::{Finding, OpenStripe, Stripes, TAIL, Tail, Trailer};
use super::{LAST_POSITION, Log, LogError, LogOptions, unless_out_of_room};
use crate::disk::unreadable::Watched;
use crate::disk::{Disk, has_bad_sector, is_unreadable, read_or_zeros, write_again};

/// How a recovered batch may be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reading {
    /// Its writer had been shown, or had written, just the batches that were replayed before it.
    Replay,
    /// It is intact, but something before it is lost. An empty batch marks the place of each loss.
    Salvage,
    /// It is a copy of the last batch that some host wrote, and is shown after all others if the log is damaged.
    Last,
    /// The same, if the log is whole. It may have been released, and need not be the last any more.
    Spare,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Recovery {
    pub batches: u64,
    pub bytes: u64,
    /// How many of the batches came after damage.
    pub salvaged: u64,
    pub damaged: bool,
    pub mended_pages: u64,
}

impl<D: Disk> Log<D> {
    /// Shows `visit` every batch that was synced and not released, oldest first. It may also be shown
    /// released batches before them, and the batches of the one unsynced write after them.
    pub fn recover(
        disk: D,
        options: LogOptions,
        visit: &mut dyn FnMut(Reading, &[u8]),
    ) -> Result<(Self, Recovery), LogError> {
        let mut disk = Watched::new(disk);
        let files = disk.list()?;
        let mut segments = Segments::from_files(&files);
        let mut head = load_head(&mut disk, &files, &mut segments)?;
        let Tail { newest: tail, lacks_a_slot, is_unreadable: is_tail_unreadable } =
            Tail::load(&mut disk, &files, options.stripes, options.salt)?;
        head.reached = head.reached.max(tail.as_ref().map_or(0, Trailer::end));
        let last_batches = LastBatches::load(&mut disk, options.salt)?;
        head.reached = head.reached.max(last_batches.as_ref().map_or(0, |(saved_at, _)| *saved_at));
        if let Some(last) = segments.written.back().filter(|_| is_tail_unreadable)
            && may_hide_a_frame(&mut disk, last, options.stripes, head.reached)?
        {
            return Err(LogError::EndUnknown);
        }
        if is_tail_unreadable && disk.may_recover() {
            return Err(LogError::Unreadable);
        }
        let mut mended_early = 0;
        if std::mem::take(&mut head.has_whole_tail) && lacks_a_slot {
            // The lost slot may have been the only proof of one more frame. So that counts as synced, and is a hole unless
            // it is found. After a loss of power it is found, since a commit writes a slot only once its frame is synced.
            let mut files = Files { disk: &mut disk, options, tail: tail.clone(), mended_pages: 0 };
            let found_end = Reader::new(head, &mut |_, _| {}).read(&mut files, &mut segments)?.position;
            head.reached = found_end.max(tail.as_ref().map_or(found_end, Trailer::end) + MIN_FRAME_BYTES);
            mended_early = files.mended_pages;
        }
        if let Some(last) = segments.written.back() {
            // The last run may have ended on a failed sync, and what is replayed now may be acknowledged to a repeat.
            // This comes before the reading, since memory may drop such bytes at any moment.
            let unsynced = options.stripes.offset_of(head.reached.saturating_sub(last.start));
            unless_out_of_room(write_again(&mut disk, &last.name, unsynced..last.length))?;
            disk.sync(&last.name)?;
        }
        let mut files = Files { disk: &mut disk, options, tail, mended_pages: 0 };
        if head.salvage.is_some() {
            // New damage widens the stretch, so it must be found before any batch is shown.
            let Reader { head: widened, intact, .. } =
                Reader::new(head, &mut |_, _| {}).read(&mut files, &mut segments)?;
            head.salvage = widened
                .salvage
                .and_then(|it| if it.intact == intact { Some(it) } else { Stretch::open(it.from) });
        }
        let Reader { mut head, position: end, mut recovery, unreadable, intact, has_torn_end, .. } =
            Reader::new(head, visit).read(&mut files, &mut segments)?;
        if head.salvage.is_some_and(|stretch| stretch.until.is_none()) {
            if files.disk.may_recover() {
                return Err(LogError::Unreadable);
            }
            unless_out_of_room(keep_remains(files.disk, &segments, options.stripes, &unreadable))?;
            // Without the tail, nothing shows that it was never synced. On a disk that has just rotted, it may well have been.
            if has_torn_end && files.tail.is_none() {
                visit(Reading::Salvage, &[]);
            }
        }
        // Copies from before such a frame would hide that it is lost.
        let are_last = |(saved_at, _): &(u64, _)| *saved_at == end && !has_torn_end;
        if let Some((_, batches)) = last_batches.filter(|it| !recovery.damaged || are_last(it)) {
            let reading = if recovery.damaged { Reading::Last } else { Reading::Spare };
            batches.iter().for_each(|batch| visit(reading, batch));
        }
        let open = match segments.written.back_mut() {
            Some(last) => files.reopen(last, end)?,
            None => OpenStripe::new(options.stripes, end),
        };
        recovery.mended_pages = mended_early + files.mended_pages;

        // The trailers that `reopen` has wiped must be gone before anything is written in their stripes.
        let last = segments.written.back();
        if let Some(last) = last {
            disk.sync(&last.name)?;
        }
        head.reached = end;
        if let Some(Stretch { from, until: until @ None, intact: shown }) = &mut head.salvage {
            // Step over all that was ever used, and past the damage so that a release can clear it.
            head.reached = end.max(*from).max(last.map_or(0, |last| last.start)) + ALIGNMENT as u64;
            (*until, *shown) = (Some(head.reached), intact);
        }
        let resumable = match last {
            Some(last) if head.salvage.is_none_or(|stretch| !stretch.reaches(last.start + 1)) => {
                can_append(&mut disk, last, options.stripes, end)?
            }
            _ => false,
        };
        disk.sync_names()?;
        head.save(&mut disk)?;
        if options.stripes.has_parity {
            unless_out_of_room(disk.write(TAIL, 0, &[]))?;
        }
        disk.sync_names()?;
        Ok((Self::resume(disk.disk, options, segments, head, open, resumable)?, recovery))
    }

    /// Marks all of the log for salvage, because what it continues is lost.
    pub fn distrust(disk: &mut D) -> Result<(), LogError> {
        Self::rewrite_head(disk, |head| Head { salvage: Stretch::open(head.start), ..head })
    }

    pub(crate) fn create(disk: &mut D) -> Result<(), LogError> {
        Self::rewrite_head(disk, |head| head)
    }

    pub(crate) fn exists(disk: &mut D) -> Result<bool, LogError> {
        Ok(disk.list()?.iter().any(|(name, _)| name == head::NAME))
    }

    pub(crate) fn was_written(disk: &mut D) -> Result<bool, LogError> {
        Ok(!Segments::from_files(&disk.list()?).written.is_empty())
    }

    fn rewrite_head(disk: &mut D, change: impl FnOnce(Head) -> Head) -> Result<(), LogError> {
        let files = disk.list()?;
        change(load_head(disk, &files, &mut Segments::from_files(&files))?).save(disk)?;
        Ok(disk.sync_names()?)
    }
}

/// Whether read errors may cover a frame from `position` on. If only the tail knew that it was synced, and the tail cannot be
/// read either, it would pass for a torn write and be overwritten without a word.
fn may_hide_a_frame(
    disk: &mut impl Disk,
    last: &Segment,
    stripes: Stripes,
    position: u64,
) -> io::Result<bool> {
    let (position, mut first) = (position.max(last.start), [0; ALIGNMENT]);
    let offset = stripes.offset_of(position - last.start);
    if offset + first.len() as u64 > last.length {
        return Ok(false);
    }
    match disk.read(&last.name, offset, &mut first) {
        Err(error) if is_unreadable(&error) => return Ok(true),
        read => read?,
    }
    Ok(Frame::is_begun(&first, position) && has_bad_sector(disk, &last.name, offset..last.length)?)
}

/// Whether the segment can take a frame at `end`. A write that begins inside a bad page fails, and would at every start.
fn can_append(disk: &mut impl Disk, last: &Segment, stripes: Stripes, end: u64) -> io::Result<bool> {
    let offset = stripes.offset_of(end - last.start);
    let begun_page = offset - offset % stripes.page_bytes as u64..offset;
    Ok(end - last.start <= stripes.capacity(last.length) && !has_bad_sector(disk, &last.name, begun_page)?)
}

/// Copies unreadable stretches to files of their own, since their segments will be used again.
fn keep_remains(
    disk: &mut impl Disk,
    segments: &Segments,
    stripes: Stripes,
    unreadable: &[Range<u64>],
) -> io::Result<()> {
    for stretch in unreadable {
        for segment in &segments.written {
            let offset = |position: u64| stripes.offset_of(position.saturating_sub(segment.start));
            let (from, to) = (offset(stretch.start), offset(stretch.end).min(segment.length));
            if from < to {
                let name = format!("{:016x}.damaged", stretch.start.max(segment.start));
                let mut bytes = vec![0; (to - from) as usize];
                read_or_zeros(disk, &segment.name, from, &mut bytes)?;
                disk.write(&name, 0, &bytes)?;
                disk.sync(&name)?;
            }
        }
    }
    Ok(())
}

fn load_head(
    disk: &mut impl Disk,
    files: &[(String, u64)],
    segments: &mut Segments,
) -> Result<Head, LogError> {
    if let Some(head) = Head::load(disk, files)? {
        return Ok(head);
    }
    // Positions may now be used a second time, which would bring frames in old spares back to life.
    segments.remove_spares(disk)?;
    disk.sync_names()?;
    Ok(segments.written.front().map_or_else(Head::default, |first| Head {
        start: first.start,
        reached: first.start,
        salvage: Stretch::open(first.start),
        has_whole_tail: false,
    }))
}

/// The segments' files, as far as parity can mend them.
struct Files<'a, D> {
    disk: &'a mut D,
    options: LogOptions,
    tail: Option<Trailer>,
    mended_pages: u64,
}

impl<D: Disk> Files<'_, D> {
    /// Reads the stripes that have any of these positions, and leaves their data in `buffer`. Returns where that starts.
    fn read(
        &mut self,
        segment: &mut Segment,
        wanted: Range<u64>,
        buffer: &mut Vec<u8>,
    ) -> Result<u64, LogError> {
        let LogOptions { stripes, salt, .. } = self.options;
        let (data_bytes, file_bytes) = (stripes.data_bytes(), stripes.file_bytes());
        let first = (wanted.start - segment.start) / data_bytes;
        // A file that was cut short may lack just the page that the tail can mend.
        let stored = segment.length.div_ceil(file_bytes) + 1;
        let mut stripe = vec![0; file_bytes as usize];
        buffer.clear();
        for number in first..stored.min((wanted.end - segment.start).div_ceil(data_bytes)) {
            let (offset, position) = (number * file_bytes, segment.start + number * data_bytes);
            let (present, absent) =
                stripe.split_at_mut(file_bytes.min(segment.length.saturating_sub(offset)) as usize);
            read_or_zeros(self.disk, &segment.name, offset, present)?;
            absent.fill(0);
            let (data, trailer) = stripe.split_at_mut(data_bytes as usize);
            let stored = Trailer::decode(trailer, stripes, salt);
            // The stored one may be of a torn write, and the tail of an earlier moment.
            for trailer in stored.iter().chain(&self.tail).filter(|it| it.position() == position) {
                if let Finding::Mended(at) = trailer.mend(data) {
                    self.write_back(segment, offset + at as u64, &data[at..at + stripes.page_bytes])?;
                    break;
                }
            }
            buffer.extend_from_slice(data);
        }
        Ok(segment.start + first * data_bytes)
    }

    fn write_back(&mut self, segment: &mut Segment, offset: u64, page: &[u8]) -> Result<(), LogError> {
        tracing::warn!(file = segment.name, offset, "mended a page of the log");
        if unless_out_of_room(self.disk.write(&segment.name, offset, page))?.is_some() {
            segment.length = segment.length.max(offset + page.len() as u64);
        }
        self.mended_pages += 1;
        Ok(self.disk.sync(&segment.name)?)
    }

    /// The last segment's stripe in which the log goes on from `end`.
    fn reopen(&mut self, last: &mut Segment, end: u64) -> Result<OpenStripe, LogError> {
        let LogOptions { stripes, salt, .. } = self.options;
        if end - last.start > stripes.capacity(last.length) {
            return Ok(OpenStripe::new(stripes, end));
        }
        let mut data = Vec::new();
        let start = self.read(last, end..end, &mut data)?;
        let mut open = OpenStripe::new(stripes, start);
        open.extend(&data[..(end - start) as usize], salt);

        // A torn write may have left trailers. They would "mend" what is written in its place back into it.
        let mut trailer = vec![0; (stripes.file_bytes() - stripes.data_bytes()) as usize];
        for position in
            (start..last.start + stripes.capacity(last.length)).step_by(stripes.data_bytes() as usize)
        {
            let offset = stripes.offset_of(position - last.start) + stripes.data_bytes();
            let length = trailer.len().min(last.length.saturating_sub(offset) as usize);
            read_or_zeros(self.disk, &last.name, offset.min(last.length), &mut trailer[..length])?;
            // One that a full disk cut short counts too, since `read` takes what a file lacks for zeros.
            trailer[length..].fill(0);
            let stale = Trailer::decode(&trailer, stripes, salt);
            if stale.is_some_and(|it| it.position() == position && it.end() > end) {
                self.disk.write(&last.name, offset, &vec![0; length])?;
            }
        }
        Ok(open)
    }
}

struct Reader<'a> {
    head: Head,
    /// Where the next frame should be.
    position: u64,
    recovery: Recovery,
    unreadable: Vec<Range<u64>>,
    /// See [`Stretch::intact`].
    intact: u64,
    /// An unreadable frame follows all that is known to have been synced.
    has_torn_end: bool,
    visit: &'a mut dyn FnMut(Reading, &[u8]),
}

impl<'a> Reader<'a> {
    fn new(head: Head, visit: &'a mut dyn FnMut(Reading, &[u8])) -> Self {
        Self {
            head,
            position: head.start,
            recovery: Recovery::default(),
            unreadable: Vec::new(),
            intact: 0,
            has_torn_end: false,
            visit,
        }
    }

    fn read(mut self, files: &mut Files<impl Disk>, segments: &mut Segments) -> Result<Self, LogError> {
        let mut buffer = Vec::new();
        for index in 0..segments.written.len() {
            let next_start = segments.written.get(index + 1).map_or(LAST_POSITION, |next| next.start);
            let segment = &mut segments.written[index];
            // The log went on from a stretch in a new segment, which may not exist yet. A frame beyond that point in an
            // older one was unreadable then, and follows the hole.
            let went_on_at = self.head.salvage.and_then(|it| it.until).filter(|until| *until > segment.start);
            let next_start = went_on_at.map_or(next_start, |until| until.min(next_start));
            self.skip_to(segment.start);
            if self.position >= next_start {
                continue;
            }
            let from = files.read(segment, self.position..next_start, &mut buffer)?;
            buffer.truncate((next_start - from) as usize);
            while let Some(rest) = buffer.get((self.position - from) as usize..)
                && let Some(frame) = Frame::find(rest, self.position, files.options.salt)
            {
                self.take(&frame);
            }
            let end = self.position.max(self.head.reached);
            let beyond = buffer.get((end - from) as usize..);
            self.has_torn_end = beyond.is_some_and(|it| Frame::is_begun(it, end));
        }
        self.skip_to(self.head.reached);
        if self.head.salvage.is_some() {
            self.report_damage();
        }
        Ok(self)
    }

    fn take(&mut self, frame: &Frame) {
        self.skip_to(frame.position);
        let stretch = self.head.salvage.filter(|stretch| stretch.from < frame.end);
        if stretch.is_some() {
            self.report_damage();
        }
        let is_salvaged = stretch.is_some_and(|stretch| stretch.reaches(frame.end));
        let reading = if is_salvaged { Reading::Salvage } else { Reading::Replay };
        if is_salvaged {
            self.intact = xxh3_64_with_seed(&frame.position.to_le_bytes(), self.intact);
        }
        for batch in frame.batches() {
            (self.visit)(reading, batch);
            self.recovery.batches += 1;
            self.recovery.bytes += batch.len() as u64;
            self.recovery.salvaged += u64::from(is_salvaged);
        }
        self.position = frame.end;
    }

    /// Something was written at `position`, so whatever is missing before it had been synced.
    fn skip_to(&mut self, position: u64) {
        if position > self.position {
            let known = self.head.salvage;
            if !known.is_some_and(|stretch| stretch.from <= self.position && stretch.reaches(position)) {
                self.head.salvage =
                    Stretch::open(known.map_or(self.position, |it| it.from.min(self.position)));
            }
            // The step that a recovery took past the stretch hides nothing.
            let is_step = position - self.position <= ALIGNMENT as u64;
            if !is_step || self.head.salvage.is_some_and(|stretch| stretch.until != Some(position)) {
                self.mark_hole();
            }
            self.report_damage();
            self.unreadable.push(self.position..position);
            self.position = position;
        }
    }

    /// A stretch that is distrusted has no hole of its own to be marked by.
    fn report_damage(&mut self) {
        if !self.recovery.damaged {
            self.mark_hole();
        }
    }

    fn mark_hole(&mut self) {
        tracing::error!(position = self.position, "the log is damaged; salvaging what follows");
        self.recovery.damaged = true;
        (self.visit)(Reading::Salvage, &[]);
    }
}
