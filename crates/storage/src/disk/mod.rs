//! The little that the log asks of a disk: one flat folder of files.
//!
//! The log is written against this trait so that its real recovery also runs on a disk that loses power
//! on demand.

mod file;
mod simulated;

use std::io;

pub use file::FileDisk;
pub use simulated::SimulatedDisk;

/// Room on the file system, in bytes.
#[derive(Clone, Copy, Debug)]
pub struct Space {
    pub free: u64,
    pub total: u64,
}

/// After a loss of power, each sector written since its file's last [`sync`](Disk::sync) may be old, new or
/// garbled where it changed, and each change of names since [`sync_names`](Disk::sync_names) may be undone.
pub trait Disk {
    /// The name and length of every file.
    fn list(&mut self) -> io::Result<Vec<(String, u64)>>;

    /// Fills `buffer` from a range that lies inside the file.
    fn read(&mut self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Creates or extends the file as needed.
    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()>;

    fn sync(&mut self, name: &str) -> io::Result<()>;

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()>;

    fn remove(&mut self, name: &str) -> io::Result<()>;

    /// Makes creations, renames and removals durable.
    fn sync_names(&mut self) -> io::Result<()>;

    fn space(&mut self) -> io::Result<Space>;
}

pub(crate) fn is_out_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}
