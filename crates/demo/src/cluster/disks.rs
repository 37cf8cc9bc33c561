//! Disks that come back wrong: empty, or as they were some time ago.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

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
        replace(&self.saved(name, label), &self.node_that_is_down(name)?.data)
    }

    /// Puts a saved copy in place of the node's data.
    pub fn restore_disk(&self, name: &str, label: &str) -> Result<()> {
        replace(&self.node_that_is_down(name)?.data, &self.saved(name, label))
    }

    fn saved(&self, name: &str, label: &str) -> PathBuf {
        self.dir().join("saved").join(label).join(name)
    }

    fn node_that_is_down(&self, name: &str) -> Result<&Node> {
        ensure!(self.pid(name)?.is_none(), "{name} is running; kill or stop it before touching its disk");
        self.node(name)
    }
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
