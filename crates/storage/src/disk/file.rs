//! A [`Disk`] that is a folder of real files.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use super::{Disk, Space};
use crate::reclaim;

/// The log works on three files at a time: its head, a segment and a spare.
const MOST_OPEN_FILES: usize = 8;

pub struct FileDisk {
    path: PathBuf,
    folder: File,
    open: HashMap<String, File>,
}

impl FileDisk {
    /// Creates the folder if it is missing.
    pub fn open(path: &Path) -> io::Result<Self> {
        crate::small_file::create_folder(path)?;
        Ok(Self { path: path.to_owned(), folder: File::open(path)?, open: HashMap::new() })
    }

    fn file(&mut self, name: &str, create: bool) -> io::Result<&File> {
        if !self.open.contains_key(name) {
            if self.open.len() >= MOST_OPEN_FILES {
                self.open.clear();
            }
            let mut options = File::options();
            let file = options.read(true).write(true).create(create).open(self.path.join(name))?;
            self.open.insert(name.to_owned(), file);
        }
        Ok(&self.open[name])
    }
}

impl Disk for FileDisk {
    fn list(&mut self) -> io::Result<Vec<(String, u64)>> {
        fs::read_dir(&self.path)?
            .map(|entry| {
                let entry = entry?;
                Ok((entry.file_name().to_string_lossy().into_owned(), entry.metadata()?.len()))
            })
            .collect()
    }

    fn read(&mut self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file(name, false)?.read_exact_at(buffer, offset)
    }

    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file(name, true)?.write_all_at(bytes, offset)
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        self.file(name, false)?.sync_data()
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.open.remove(from);
        self.open.remove(to);
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.open.remove(name);
        let path = self.path.join(name);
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
        let stats = rustix::fs::fstatvfs(&self.folder)?;
        Ok(Space {
            free: stats.f_bavail.saturating_mul(stats.f_frsize),
            total: stats.f_blocks.saturating_mul(stats.f_frsize),
        })
    }
}
