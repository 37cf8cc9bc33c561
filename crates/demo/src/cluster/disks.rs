//! Disks that come back wrong: empty, damaged, or as they were some time ago.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{LocalCluster, Node};

/// Each of these needs the node to be down.
impl LocalCluster {
    /// Leaves the node with an empty data folder.
    pub fn wipe_disk(&self, name: &str) -> Result<()> {
        let data = &self.node_that_is_down(name)?.data;
        empty(data).with_context(|| format!("cannot empty {}", data.display()))
    }

    /// Copies the node's data aside, in place of any earlier copy of it under that label.
    pub fn save_disk(&self, name: &str, label: &str) -> Result<()> {
        self.copy_disk(name, &self.saved(name, label))
    }

    pub fn copy_disk(&self, name: &str, to: &Path) -> Result<()> {
        replace(to, &self.node_that_is_down(name)?.data)
    }

    /// Puts a saved copy in place of the node's data.
    pub fn restore_disk(&self, name: &str, label: &str) -> Result<()> {
        replace(&self.node_that_is_down(name)?.data, &self.saved(name, label))
    }

    /// Flips one bit in one of the node's files, and returns which file that was. Each folder is as likely as any
    /// other, and so is each of its files. Zeroes are spared, since most are room that was set aside.
    pub fn flip_bit(&self, name: &str, rng: &mut impl Rng) -> Result<PathBuf> {
        let data = &self.node_that_is_down(name)?.data;
        let mut folders = Vec::new();
        files_by_folder(data, &mut folders)?;
        let path =
            folders.choose(rng).and_then(|files| files.choose(rng)).context("the disk has no files")?;
        let bytes = fs::read(path)?;
        let at = rng.random_range(0..=bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0));
        let flipped = bytes[at] ^ 1 << rng.random_range(0..8);
        fs::File::options().write(true).open(path)?.write_all_at(&[flipped], at as u64)?;
        Ok(path.strip_prefix(data)?.to_owned())
    }

    fn saved(&self, name: &str, label: &str) -> PathBuf {
        self.dir().join("saved").join(label).join(name)
    }

    fn node_that_is_down(&self, name: &str) -> Result<&Node> {
        ensure!(self.pid(name)?.is_none(), "{name} is running; kill or stop it before touching its disk");
        self.node(name)
    }
}

/// Leaves out empty files, and folders that have no others.
fn files_by_folder(folder: &Path, folders: &mut Vec<Vec<PathBuf>>) -> io::Result<()> {
    let mut paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.sort();
    paths.iter().filter(|path| path.is_dir()).try_for_each(|path| files_by_folder(path, folders))?;
    paths.retain(|path| path.metadata().is_ok_and(|file| file.is_file() && file.len() > 0));
    folders.extend(Some(paths).filter(|paths| !paths.is_empty()));
    Ok(())
}

fn replace(folder: &Path, with: &Path) -> Result<()> {
    ensure!(with.is_dir(), "there is no disk at {}", with.display());
    empty(folder)
        .and_then(|()| copy_into(folder, with))
        .with_context(|| format!("cannot copy {} to {}", with.display(), folder.display()))
}

fn empty(folder: &Path) -> io::Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        _ => fs::create_dir_all(folder),
    }
}

fn copy_into(folder: &Path, from: &Path) -> io::Result<()> {
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let copy = folder.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            fs::create_dir(&copy)?;
            copy_into(&copy, &entry.path())?;
        } else {
            fs::copy(entry.path(), copy)?;
        }
    }
    Ok(())
}
