//! The little that the log and the object store ask of a disk: one flat folder of files each.
//!
//! Both are written against traits, so that their real code also runs on a disk that loses power or rots on
//! demand. The log has one user, and takes a [`Disk`]. The store has many, and takes a [`SharedDisk`].

pub(crate) mod doubt;
mod file;
mod simulated;
pub(crate) mod unreadable;

use std::io;
use std::ops::Range;

pub use file::FileDisk;
pub use simulated::{SharedSimulatedDisk, SimulatedDisk};
pub use unreadable::UnreadablePolicy;

const COPIED_AT_ONCE: u64 = 1 << 20;

/// Room on the file system, in bytes.
#[derive(Clone, Copy, Debug)]
pub struct Space {
    pub free: u64,
    pub total: u64,
}

/// After a loss of power, each sector written since its file's last [`sync`](Disk::sync) may be old, new or
/// garbled where it changed, and each change of names since [`sync_names`](Disk::sync_names) may be undone.
///
/// What a failed sync was to write can still be read, also by the next process, but no later sync takes it to the disk.
/// So a start must write again whatever it relies on and does not know to have been synced.
pub trait Disk {
    /// The least that can become unreadable, and that a write makes readable again.
    const SECTOR: u64 = 512;

    /// The name and length of every file.
    fn list(&mut self) -> io::Result<Vec<(String, u64)>>;

    /// Fills `buffer` from a range that lies inside the file.
    fn read(&mut self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Asks that the next read of these bytes come from the disk, and not from a copy in memory.
    fn uncache(&mut self, _name: &str, _bytes: Range<u64>) {}

    /// Whether what cannot be read may be recorded as lost. See [`UnreadablePolicy`].
    fn may_give_up(&self) -> bool {
        false
    }

    /// Creates or extends the file as needed.
    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()>;

    fn sync(&mut self, name: &str) -> io::Result<()>;

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()>;

    fn remove(&mut self, name: &str) -> io::Result<()>;

    /// Makes creations, renames and removals durable.
    fn sync_names(&mut self) -> io::Result<()>;

    fn space(&mut self) -> io::Result<Space>;
}

/// A folder that many threads use at once. A loss of power does to it what it does to a [`Disk`].
pub trait SharedDisk: Send + Sync {
    fn names(&self) -> io::Result<Vec<String>>;

    /// Empties the file if it exists.
    fn create(&self, name: &str) -> io::Result<Box<dyn OpenFile>>;

    fn open(&self, name: &str) -> io::Result<Box<dyn OpenFile>>;

    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    fn remove(&self, name: &str) -> io::Result<()>;

    /// Makes creations, renames and removals durable.
    fn sync_names(&self) -> io::Result<()>;

    fn space(&self) -> io::Result<Space>;
}

/// A file of a [`SharedDisk`].
pub trait OpenFile: Send + Sync {
    fn length(&self) -> io::Result<u64>;

    /// Fills `buffer`. A bad sector gives `EIO`.
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Fills `buffer` if that needs no wait for the disk, and says whether it did.
    fn read_cached(&self, _offset: u64, _buffer: &mut [u8]) -> bool {
        false
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Whether what cannot be read of its present length may be recorded as lost. May block. See [`UnreadablePolicy`].
    fn may_give_up(&self) -> bool {
        false
    }

    fn truncate(&self, length: u64) -> io::Result<()>;

    /// Asks that the next read of these bytes come from the disk, and not from a copy in memory.
    fn uncache(&self, _bytes: Range<u64>) {}

    fn sync(&self) -> io::Result<()>;
}

pub(crate) fn is_out_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Whether a read failed because those bytes are gone. File systems with checksums say so in several ways.
///
/// A disk that fails for a while says the same, so every read of a real file must go through [`doubt`].
pub(crate) fn is_unreadable(error: &io::Error) -> bool {
    use rustix::io::Errno;
    error.kind() == io::ErrorKind::UnexpectedEof
        || Errno::from_io_error(error)
            .is_some_and(|errno| [Errno::IO, Errno::BADMSG, Errno::ILSEQ].contains(&errno))
}

/// Reads these bytes of a file and writes them back unchanged, so that the next sync covers them even if an earlier one
/// failed. Sectors that cannot be read are left as they are.
pub(crate) fn write_again<D: Disk>(disk: &mut D, name: &str, bytes: Range<u64>) -> io::Result<()> {
    let buffer = &mut vec![0; bytes.end.saturating_sub(bytes.start).min(COPIED_AT_ONCE) as usize];
    let mut copy = |range: Range<u64>| {
        let buffer = &mut buffer[..(range.end - range.start) as usize];
        match disk.read(name, range.start, buffer) {
            Err(error) if is_unreadable(&error) => Ok(false),
            read => read.and_then(|()| disk.write(name, range.start, buffer)).map(|()| true),
        }
    };
    for piece in pieces(bytes, COPIED_AT_ONCE) {
        if !copy(piece.clone())? {
            pieces(piece, D::SECTOR).try_for_each(|sector| copy(sector).map(drop))?;
        }
    }
    Ok(())
}

pub(crate) fn has_bad_sector(disk: &mut impl Disk, name: &str, bytes: Range<u64>) -> io::Result<bool> {
    for piece in pieces(bytes, COPIED_AT_ONCE) {
        match disk.read(name, piece.start, &mut vec![0; (piece.end - piece.start) as usize]) {
            Err(error) if is_unreadable(&error) => return Ok(true),
            read => read?,
        }
    }
    Ok(false)
}

/// Cuts a range at the multiples of `size`.
pub(crate) fn pieces(bytes: Range<u64>, size: u64) -> impl Iterator<Item = Range<u64>> {
    let cut = move |number: u64| bytes.start.max(number * size)..bytes.end.min((number + 1) * size);
    (bytes.start / size..bytes.end.div_ceil(size)).map(cut).filter(|piece| !piece.is_empty())
}

/// Like [`Disk::read`], but a sector that cannot be read comes as zeros, which no checksum will pass.
pub(crate) fn read_or_zeros<D: Disk>(
    disk: &mut D,
    name: &str,
    offset: u64,
    buffer: &mut [u8],
) -> io::Result<()> {
    if buffer.is_empty() {
        return Ok(());
    }
    match disk.read(name, offset, buffer) {
        Err(error) if is_unreadable(&error) => {
            let boundary = (offset + buffer.len() as u64 / 2).next_multiple_of(D::SECTOR);
            let inside = |at: &u64| offset < *at && *at < offset + buffer.len() as u64;
            let Some(boundary) = [boundary, boundary.saturating_sub(D::SECTOR)].into_iter().find(inside)
            else {
                buffer.fill(0);
                return Ok(());
            };
            let (first, second) = buffer.split_at_mut((boundary - offset) as usize);
            read_or_zeros(disk, name, offset, first)?;
            read_or_zeros(disk, name, boundary, second)
        }
        other => other,
    }
}
