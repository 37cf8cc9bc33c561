//! Telling a bad sector from a disk that fails to read for a while, as when a cable or a network volume hiccups.
//!
//! Both give the same error. But what is taken for a bad sector is stepped over, overwritten or recorded as lost, so a
//! mistake destroys intact data. Waiting cannot tell them apart, since a hiccup may last any time. A *control* can: a page
//! close by that the disk does deliver, between the attempts that fail. Without one, the error is of a kind that stops the node.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::file::uncache;
use super::unreadable::ADVICE;
use super::{is_unreadable, pieces};

/// The least that the kernel reads, and so the least that one bad sector takes with it.
pub(crate) const PAGE: u64 = 4096;
/// How many pages away a control may be. A longer stretch is more likely one part of a volume that is out of reach.
const REACH: u64 = 8;
/// Against a disk that fails at random. A retry may take seconds on a bad sector, and a control is cheap.
const RETRIES: usize = 3;
const CONTROLS_BEFORE_RETRY: usize = 16;

/// Fills `buffer`. An error for which [`is_unreadable`] holds means a bad sector, or the end of the file.
pub(super) fn read_at(file: &File, path: &Path, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
    match file.read_exact_at(buffer, offset) {
        Err(error) if is_doubtful(&error) => {}
        other => return other,
    }
    let pages = file.metadata().map_err(of_no_sector)?.len().div_ceil(PAGE);
    for part in pieces(offset..offset + buffer.len() as u64, PAGE) {
        let bytes = &mut buffer[(part.start - offset) as usize..(part.end - offset) as usize];
        let (attempt, page) = (|| file.read_exact_at(bytes, part.start), part.start / PAGE);
        if pages <= 1 {
            of_small_file(path, attempt)?;
        } else {
            let near = (1..=REACH).flat_map(|distance| [page.checked_sub(distance), Some(page + distance)]);
            let controls = near.flatten().filter(|it| *it < pages).map(|it| Ok((file.try_clone()?, it)));
            with_control(path, attempt, controls)?;
        }
    }
    Ok(())
}

/// For a write that has failed with `error`. To change part of a page, the kernel first reads it. So a bad sector there fails
/// every such write, and is never written, which alone would heal it. The rest of that page is then replaced by zeros.
///
/// A page that the write enters in its middle is left alone. What comes before is confirmed data, and the error may pass.
pub(super) fn write_over_bad_sectors(
    file: &File,
    path: &Path,
    offset: u64,
    bytes: &[u8],
    error: io::Error,
) -> io::Result<()> {
    if !is_doubtful(&error) {
        return Err(error);
    }
    let (length, mut has_healed) = (file.metadata()?.len(), false);
    let parts = pieces(offset..offset + bytes.len() as u64, PAGE);
    for page in parts.filter(|it| it.start % PAGE == 0 && it.end - it.start < PAGE).map(|it| it.start) {
        if read_at(file, path, page, &mut [0]).is_err_and(|it| is_doubtful(&it)) {
            file.write_all_at(&[0; PAGE as usize], page)?;
            if page + PAGE > length {
                file.set_len(length)?;
            }
            has_healed = true;
        }
    }
    if has_healed { file.write_all_at(bytes, offset) } else { Err(error) }
}

/// One bad sector takes all of such a file, so its control is another file of the folder.
pub(crate) fn of_small_file<T>(path: &Path, attempt: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let entries = std::iter::once_with(|| fs::read_dir(path.with_file_name(".")));
    let entries = entries.flat_map(|found| found.map_or_else(|error| vec![Err(error)], Iterator::collect));
    let control = |entry: io::Result<fs::DirEntry>| {
        let entry = entry?;
        let about = entry.metadata()?;
        let is_fit = about.is_file() && about.len() > 0 && Some(&*entry.file_name()) != path.file_name();
        is_fit.then(|| Ok((File::open(entry.path())?, 0))).transpose()
    };
    with_control(path, attempt, entries.filter_map(|entry| control(entry).transpose()))
}

/// The control is the first of these pages that can be read.
fn with_control<T>(
    path: &Path,
    mut attempt: impl FnMut() -> io::Result<T>,
    candidates: impl Iterator<Item = io::Result<(File, u64)>>,
) -> io::Result<T> {
    let error = match attempt() {
        Err(error) if is_doubtful(&error) => error,
        other => return other,
    };
    let mut candidates = candidates.peekable();
    if candidates.peek().is_none() {
        // A folder that holds nothing else has nothing to lose.
        return attempt();
    }
    let control = candidates.flatten().find(is_delivered).ok_or_else(|| unsure(path, &error))?;
    for _ in 0..RETRIES {
        if !(0..CONTROLS_BEFORE_RETRY).all(|_| is_delivered(&control)) {
            return Err(unsure(path, &error));
        }
        match attempt() {
            Err(error) if is_doubtful(&error) => {}
            other => return other,
        }
    }
    Err(error)
}

/// For a failure to open or measure a file, which must not pass for a bad sector in it.
pub(super) fn of_no_sector(error: io::Error) -> io::Error {
    io::Error::new(error.kind(), error)
}

pub(crate) fn is_doubtful(error: &io::Error) -> bool {
    is_unreadable(error) && error.kind() != io::ErrorKind::UnexpectedEof
}

/// By the disk itself. The kernel may keep a page as part of a much larger unit, which it drops only whole.
fn is_delivered((file, page): &(File, u64)) -> bool {
    const LARGEST_UNIT: u64 = 2 << 20;
    let unit = page * PAGE / LARGEST_UNIT * LARGEST_UNIT;
    uncache(file, unit..unit + LARGEST_UNIT);
    file.read_at(&mut [0; PAGE as usize], page * PAGE).is_ok_and(|bytes| bytes > 0)
}

fn unsure(path: &Path, cause: &io::Error) -> io::Error {
    io::Error::other(format!("cannot read {}, nor what lies around it ({cause}). {ADVICE}", path.display()))
}
