//! The `given-up-N` folders inside this node's own that are neither imported nor dismissed.
//!
//! One may be imported from a copy on another machine. So the node knows it by a fingerprint, and keeps the record itself.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use anyhow::{Context, Result};
use trellis_storage::{DataFolder, FolderError};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub struct SetAside {
    data: Arc<DataFolder>,
    /// Each with its fingerprint. One that cannot be read has none, and stays until it is moved away.
    pending: Mutex<Vec<(PathBuf, Option<u64>)>>,
}

impl SetAside {
    /// Folders are set aside only before a node serves, so one look finds them all.
    pub fn find(data: Arc<DataFolder>) -> Result<Self, FolderError> {
        let is_settled = |print| matches!(data.read_file(&record_of(print)), Ok(Some(_)));
        let found = data.kept_copies()?.into_iter().map(|path| {
            let print = fingerprint_of_folder(&path).ok();
            (std::path::absolute(&path).unwrap_or(path), print)
        });
        let pending = Mutex::new(found.filter(|(_, print)| !print.is_some_and(is_settled)).collect());
        Ok(Self { data, pending })
    }

    pub fn paths(&self) -> Vec<String> {
        let pending = self.pending().clone().into_iter();
        let present = pending.filter(|(path, _)| path.try_exists().unwrap_or(true));
        present.map(|(path, _)| path.display().to_string()).collect()
    }

    /// Notes for good that the folder needs no import. Says whether it is one of this node's.
    pub fn settle(&self, print: u64) -> Result<bool, FolderError> {
        if self.pending().iter().any(|it| it.1 == Some(print)) {
            self.data.replace_file(&record_of(print), b"settled")?;
            self.pending().retain(|it| it.1 != Some(print));
        }
        Ok(self.data.read_file(&record_of(print))?.is_some())
    }

    fn pending(&self) -> MutexGuard<'_, Vec<(PathBuf, Option<u64>)>> {
        self.pending.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn record_of(print: u64) -> String {
    format!("imported-{print:016x}")
}

/// The same for any copy of a data folder. It covers its identity and map, and the names and sizes of its lists' files.
pub fn fingerprint_of_folder(path: &Path) -> Result<u64> {
    let read = || -> std::io::Result<u64> {
        let mut print = 0;
        for entry in fs::read_dir(path)? {
            let (entry, mut add) = (entry?, |hash| print = u64::wrapping_add(print, hash));
            match entry.file_name().to_str() {
                Some("identity" | "membership.state") => add(xxh3_64(&fs::read(entry.path())?)),
                Some("log" | "store") => {
                    for file in fs::read_dir(entry.path())? {
                        let file = file?;
                        add(xxh3_64_with_seed(file.file_name().as_encoded_bytes(), file.metadata()?.len()));
                    }
                }
                _ => {}
            }
        }
        Ok(print)
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}
