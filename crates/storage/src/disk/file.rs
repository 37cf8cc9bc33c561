//! A [`Disk`], or a [`SharedDisk`](super::SharedDisk), that is a folder of real files.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::{Disk, OpenFile, Space, UnreadablePolicy, doubt};
use crate::reclaim;
use crate::small_file::ensure_unmoved;
use crate::store::shard_of_file;

/// The log works on six files at a time: three small ones, a segment, a spare and one that it scrubs.
const MOST_OPEN_FILES: usize = 8;

pub struct FileDisk {
    path: PathBuf,
    folder: File,
    open: HashMap<String, File>,
    borrowed_bytes: Arc<AtomicU64>,
    unreadable: Arc<UnreadablePolicy>,
}

impl FileDisk {
    /// Creates the folder if it is missing.
    pub fn open(path: &Path) -> io::Result<Self> {
        crate::small_file::create_folder(path)?;
        Ok(Self {
            path: path.to_owned(),
            folder: File::open(path)?,
            open: HashMap::new(),
            borrowed_bytes: Arc::default(),
            unreadable: Arc::default(),
        })
    }

    /// As a [`Disk`], it counts this many bytes as free, since whoever has them is about to give them back.
    pub(crate) fn counting_as_free(self, borrowed_bytes: Arc<AtomicU64>) -> Self {
        Self { borrowed_bytes, ..self }
    }

    pub(crate) fn with_policy(self, unreadable: Arc<UnreadablePolicy>) -> Self {
        Self { unreadable, ..self }
    }

    fn place(&self) -> io::Result<&Path> {
        ensure_unmoved(&self.folder, &self.path).map(|()| &*self.path)
    }

    fn file(&mut self, name: &str, create: bool) -> io::Result<&File> {
        if !self.open.contains_key(name) {
            if self.open.len() >= MOST_OPEN_FILES {
                self.open.clear();
            }
            let mut options = File::options();
            let file = options.read(true).write(true).create(create).open(self.place()?.join(name))?;
            self.open.insert(name.to_owned(), file);
        }
        Ok(&self.open[name])
    }
}

impl Disk for FileDisk {
    fn list(&mut self) -> io::Result<Vec<(String, u64)>> {
        fs::read_dir(self.place()?)?
            .map(|entry| {
                let entry = entry?;
                Ok((entry.file_name().to_string_lossy().into_owned(), entry.metadata()?.len()))
            })
            .collect()
    }

    fn read(&mut self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (path, unreadable) = (self.path.join(name), self.unreadable.clone());
        read_at(&unreadable, self.file(name, false).map_err(doubt::of_no_sector)?, &path, offset, buffer)
    }

    fn may_give_up(&self) -> bool {
        self.unreadable.gives_up_all()
    }

    fn uncache(&mut self, name: &str, bytes: std::ops::Range<u64>) {
        let _ = self.file(name, false).map(|file| uncache(file, bytes));
    }

    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let file = self.file(name, true)?;
        let Err(error) = file.write_all_at(bytes, offset) else { return Ok(()) };
        let path = self.path.join(name);
        doubt::write_over_bad_sectors(self.file(name, false)?, &path, offset, bytes, error)
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        self.file(name, false)?.sync_data()
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.open.remove(from);
        self.open.remove(to);
        fs::rename(self.place()?.join(from), self.place()?.join(to))
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.open.remove(name);
        let path = self.place()?.join(name);
        let file = File::options().write(true).open(&path);
        fs::remove_file(path)?;
        if let Some(file) = file.ok().filter(reclaim::is_worthwhile) {
            // Or a loss of power could bring back half of it.
            self.sync_names()?;
            reclaim::gradually(file);
        }
        Ok(())
    }

    fn sync_names(&mut self) -> io::Result<()> {
        self.folder.sync_all()
    }

    fn space(&mut self) -> io::Result<Space> {
        let borrowed = self.borrowed_bytes.load(Relaxed);
        let Space { free, total } = super::SharedDisk::space(self)?;
        // A loan may have grown or ended while the file system was asked.
        Ok(Space { free: free + borrowed.max(self.borrowed_bytes.load(Relaxed)), total })
    }
}

impl super::SharedDisk for FileDisk {
    fn names(&self) -> io::Result<Vec<String>> {
        fs::read_dir(self.place()?)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn OpenFile>> {
        let path = self.place()?.join(name);
        let file = File::options().read(true).write(true).create(true).truncate(true).open(&path)?;
        Ok(Box::new(RealFile::new(file, path, self.unreadable.clone())))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn OpenFile>> {
        let path = self.place()?.join(name);
        let file = File::options().read(true).write(true).open(&path)?;
        Ok(Box::new(RealFile::new(file, path, self.unreadable.clone())))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.place()?.join(from), self.place()?.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.place()?.join(name))
    }

    fn sync_names(&self) -> io::Result<()> {
        self.folder.sync_all()
    }

    fn space(&self) -> io::Result<Space> {
        let stats = rustix::fs::fstatvfs(&self.folder)?;
        Ok(Space {
            free: stats.f_bavail.saturating_mul(stats.f_frsize),
            total: stats.f_blocks.saturating_mul(stats.f_frsize),
        })
    }
}

#[cfg(target_os = "linux")]
pub(super) fn uncache(file: &File, bytes: std::ops::Range<u64>) {
    let length = std::num::NonZero::new(bytes.end - bytes.start);
    let _ = rustix::fs::fadvise(file, bytes.start, length, rustix::fs::Advice::DontNeed);
}

#[cfg(not(target_os = "linux"))]
pub(super) fn uncache(_: &File, _: std::ops::Range<u64>) {}

fn read_at(
    policy: &UnreadablePolicy,
    file: &File,
    path: &Path,
    offset: u64,
    buffer: &mut [u8],
) -> io::Result<()> {
    if policy.gives_up_all() {
        file.read_exact_at(buffer, offset)
    } else {
        doubt::read_at(file, path, offset, buffer)
    }
}

struct RealFile {
    file: File,
    path: PathBuf,
    unreadable: Arc<UnreadablePolicy>,
    /// A read that records its time may wait for the file system's journal, even if its bytes are in memory.
    has_no_access_time: bool,
}

impl RealFile {
    fn new(file: File, path: PathBuf, unreadable: Arc<UnreadablePolicy>) -> Self {
        #[cfg(target_os = "linux")]
        let has_no_access_time = rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::NOATIME).is_ok();
        #[cfg(not(target_os = "linux"))]
        let has_no_access_time = false;
        // In a file that is partly cached, Linux takes many reads for sequential, and more than doubles what a row
        // costs the disk. Scans ask for whole sections anyway.
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random);
        Self { file, path, unreadable, has_no_access_time }
    }
}

#[cfg(target_os = "linux")]
fn read_without_waiting(file: &File, offset: u64, buffer: &mut [u8]) -> bool {
    let (length, buffers) = (buffer.len(), &mut [io::IoSliceMut::new(buffer)]);
    rustix::io::preadv2(file, buffers, offset, rustix::io::ReadWriteFlags::NOWAIT) == Ok(length)
}

#[cfg(not(target_os = "linux"))]
fn read_without_waiting(_: &File, _: u64, _: &mut [u8]) -> bool {
    false
}

/// If the file has been removed, this is its last reader letting go.
impl Drop for RealFile {
    fn drop(&mut self) {
        if reclaim::is_worthwhile(&self.file)
            && let Ok(file) = self.file.try_clone()
        {
            reclaim::gradually(file);
        }
    }
}

impl OpenFile for RealFile {
    fn length(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        read_at(&self.unreadable, &self.file, &self.path, offset, buffer)
    }

    fn read_cached(&self, offset: u64, buffer: &mut [u8]) -> bool {
        self.has_no_access_time && read_without_waiting(&self.file, offset, buffer)
    }

    fn may_give_up(&self) -> bool {
        self.unreadable.gives_up(self.path.file_name().and_then(|name| shard_of_file(name.to_str()?)))
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.file.set_len(length)
    }

    fn uncache(&self, bytes: std::ops::Range<u64>) {
        uncache(&self.file, bytes);
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}
