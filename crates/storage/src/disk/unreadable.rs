//! When bytes that the disk does not deliver, and that parity cannot mend, may be given up.
//!
//! Nothing tells a bad sector from a read error that will pass, and a hole is written down for good. So the default is an
//! error that stops the node and changes nothing.

use std::io;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::{Disk, Space, doubt};

pub(crate) const ADVICE: &str = "That may pass, so nothing has been given up as lost; start the node again when its \
    disk works. If the errors stay, start it once with --give-up-unreadable, which loses what only those bytes held";

type IsElsewhere = Box<dyn Fn(u32) -> bool + Send + Sync>;

#[derive(Default)]
pub struct UnreadablePolicy {
    gives_up_all: AtomicBool,
    is_elsewhere: OnceLock<IsElsewhere>,
}

impl UnreadablePolicy {
    /// An operator says that the disk's read errors will not pass.
    pub fn give_up_all(&self) {
        self.gives_up_all.store(true, Relaxed);
    }

    /// `is_elsewhere` says whether other disks have all that a shard has stored so far. It may block the reader.
    pub fn give_up_shards_if(&self, is_elsewhere: impl Fn(u32) -> bool + Send + Sync + 'static) {
        assert!(self.is_elsewhere.set(Box::new(is_elsewhere)).is_ok(), "invariant: a folder serves one node");
    }

    pub(super) fn gives_up_all(&self) -> bool {
        self.gives_up_all.load(Relaxed)
    }

    pub(super) fn gives_up(&self, shard: Option<u32>) -> bool {
        self.gives_up_all() || shard.zip(self.is_elsewhere.get()).is_some_and(|(shard, asks)| asks(shard))
    }
}

/// A disk that remembers whether a read has failed.
pub(crate) struct Watched<D> {
    pub disk: D,
    has_failed: bool,
}

impl<D: Disk> Watched<D> {
    pub fn new(disk: D) -> Self {
        Self { disk, has_failed: false }
    }

    /// Whether what seems lost may only be unreadable for now.
    pub fn may_recover(&self) -> bool {
        self.has_failed && !self.may_give_up()
    }
}

impl<D: Disk> Disk for Watched<D> {
    const SECTOR: u64 = D::SECTOR;

    fn read(&mut self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.disk.read(name, offset, buffer).inspect_err(|error| self.has_failed |= doubt::is_doubtful(error))
    }

    fn may_give_up(&self) -> bool {
        self.disk.may_give_up()
    }

    fn list(&mut self) -> io::Result<Vec<(String, u64)>> {
        self.disk.list()
    }

    fn uncache(&mut self, name: &str, bytes: Range<u64>) {
        self.disk.uncache(name, bytes);
    }

    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.disk.write(name, offset, bytes)
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        self.disk.sync(name)
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.disk.remove(name)
    }

    fn sync_names(&mut self) -> io::Result<()> {
        self.disk.sync_names()
    }

    fn space(&mut self) -> io::Result<Space> {
        self.disk.space()
    }
}
