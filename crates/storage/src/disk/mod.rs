//! The little that the log and the object store ask of a disk: one flat folder of files each.
//!
//! Both are written against traits, so that their real code also runs on a disk that loses power or rots on
//! demand. The log has one user, and takes a [`Disk`]. The store has many, and takes a [`SharedDisk`].

mod file;
mod simulated;

use std::io;

pub use file::FileDisk;
pub use simulated::{SharedSimulatedDisk, SimulatedDisk};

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

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    fn truncate(&self, length: u64) -> io::Result<()>;

    fn sync(&self) -> io::Result<()>;
}

pub(crate) fn is_out_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}
