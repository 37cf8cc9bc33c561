//! Reading the log back, and telling a torn tail from damage.
//!
//! Only one frame is ever unsynced. So an unreadable stretch is a torn tail exactly when nothing was written
//! after it: no intact frame, no later segment, and no note in the head that the log got further. Anything
//! else is damage. The stretch from there to the log's end goes into the head, and stays there until the
//! hosts have released all that was recovered, so every restart until then reads the log the same way.
//! What is written after that stretch is replayed as usual: a node forgets once for each damage, not at every
//! start.

use std::ops::Range;

use super::frame::{ALIGNMENT, Format, Frame};
use super::head::{self, Head, Stretch};
use super::segments::Segments;
use super::{Log, LogError, LogOptions, unless_out_of_room};
use crate::disk::{Disk, read_or_zeros};

/// How a recovered batch may be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reading {
    /// Its writer had been shown, or had written, just the batches that were replayed before it.
    Replay,
    /// It is intact, but something before it is lost. An empty batch marks the place of the first loss.
    Salvage,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Recovery {
    pub batches: u64,
    pub bytes: u64,
    /// How many of the batches came after damage.
    pub salvaged: u64,
    pub damaged: bool,
}

impl<D: Disk> Log<D> {
    /// Shows `visit` every batch that was synced and not released, oldest first. It may also be shown
    /// released batches before them, and the batches of the one unsynced write after them.
    pub fn recover(
        mut disk: D,
        options: LogOptions,
        visit: &mut dyn FnMut(Reading, &[u8]),
    ) -> Result<(Self, Recovery), LogError> {
        let files = disk.list()?;
        let mut segments = Segments::from_files(&files);
        let mut head = load_head(&mut disk, &files, &mut segments)?;
        if head.salvage.is_some() {
            // New damage widens the stretch, so it must be found before any batch is shown.
            head = Reader::new(head, &mut |_, _| {}).read(&mut disk, &segments, options.format())?.head;
        }
        let Reader { mut head, position: end, recovery, unreadable, .. } =
            Reader::new(head, visit).read(&mut disk, &segments, options.format())?;
        if head.salvage.is_some_and(|stretch| stretch.until.is_none()) {
            unless_out_of_room(keep_remains(&mut disk, &segments, &unreadable))?;
        }

        // After a mere crash of the process, what was just read may not be on the disk yet.
        let last = segments.written.back();
        if let Some(last) = last {
            disk.sync(&last.name)?;
        }
        head.reached = end;
        if let Some(Stretch { from, until: until @ None }) = &mut head.salvage {
            // Step over all that was ever used, and past the damage so that a release can clear it.
            head.reached = end.max(*from).max(last.map_or(0, |last| last.start)) + ALIGNMENT as u64;
            *until = Some(head.reached);
        }
        let resumable = last.is_some_and(|last| {
            head.salvage.is_none_or(|stretch| !stretch.reaches(last.start + 1))
                && end - last.start <= last.length
        });
        disk.sync_names()?;
        head.save(&mut disk)?;
        disk.sync_names()?;
        Ok((Self::resume(disk, options, segments, head, resumable)?, recovery))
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

/// Copies unreadable stretches to files of their own, since their segments will be used again.
fn keep_remains(disk: &mut impl Disk, segments: &Segments, unreadable: &[Range<u64>]) -> std::io::Result<()> {
    for stretch in unreadable {
        for segment in &segments.written {
            let (from, to) =
                (stretch.start.max(segment.start), stretch.end.min(segment.start + segment.length));
            if from < to {
                let (name, mut bytes) = (format!("{from:016x}.damaged"), vec![0; (to - from) as usize]);
                read_or_zeros(disk, &segment.name, from - segment.start, &mut bytes)?;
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
    }))
}

struct Reader<'a> {
    head: Head,
    /// Where the next frame should be.
    position: u64,
    recovery: Recovery,
    unreadable: Vec<Range<u64>>,
    visit: &'a mut dyn FnMut(Reading, &[u8]),
}

impl<'a> Reader<'a> {
    fn new(head: Head, visit: &'a mut dyn FnMut(Reading, &[u8])) -> Self {
        Self { head, position: head.start, recovery: Recovery::default(), unreadable: Vec::new(), visit }
    }

    fn read(mut self, disk: &mut impl Disk, segments: &Segments, format: Format) -> Result<Self, LogError> {
        let mut buffer = Vec::new();
        for (index, segment) in segments.written.iter().enumerate() {
            self.skip_to(segment.start);
            let next_start = segments.written.get(index + 1).map_or(u64::MAX, |next| next.start);
            let from = self.position;
            let length = next_start.min(segment.start + segment.length).saturating_sub(from) as usize;
            if length == 0 {
                continue;
            }
            buffer.resize(buffer.len().max(length), 0);
            read_or_zeros(disk, &segment.name, from - segment.start, &mut buffer[..length])?;
            while let Some(frame) = Frame::find(
                &buffer[length.min((self.position - from) as usize)..length],
                self.position,
                format,
            ) {
                self.take(&frame);
            }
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
            self.report_damage();
            self.unreadable.push(self.position..position);
            self.position = position;
        }
    }

    fn report_damage(&mut self) {
        if !self.recovery.damaged {
            tracing::error!(position = self.position, "the log is damaged; salvaging what follows");
            self.recovery.damaged = true;
            (self.visit)(Reading::Salvage, &[]);
        }
    }
}
