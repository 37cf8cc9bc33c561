//! Where a migration works: `NEW.migrating`, beside the new backup.
//!
//! A run keeps nothing of an interrupted one, since the old cluster may have taken more edits in between.

use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

/// The only entry of the folder. With any other it is someone else's, and must not be emptied.
const INNER: &str = "trellis-migrate";

pub struct WorkFolder {
    outer: PathBuf,
    inner: PathBuf,
    result: PathBuf,
    _lock: File,
}

impl WorkFolder {
    pub fn create(result: &Path, sources: &[PathBuf]) -> Result<Self> {
        let result = std::path::absolute(result)?;
        ensure!(
            result.symlink_metadata().is_err(),
            "{} exists already. If an earlier run made it, that run finished; otherwise choose another --to",
            result.display()
        );
        let (parent, name) = result.parent().zip(result.file_name()).context("--to names no folder")?;
        let result = resolve(parent)?.join(name);
        let mut outer = result.clone();
        outer.as_mut_os_string().push(".migrating");
        for source in sources {
            let source = resolve(source)?;
            let is_apart = !outer.starts_with(&source) && !source.starts_with(&outer);
            ensure!(is_apart, "choose a --to outside {}, which must not change", source.display());
        }
        let failed = || format!("cannot work in {}", outer.display());
        DirBuilder::new().recursive(true).mode(0o700).create(&outer).with_context(failed)?;
        let lock = File::open(&outer).with_context(failed)?;
        lock.try_lock().ok().context("another migration is using it").with_context(failed)?;
        for entry in fs::read_dir(&outer)? {
            ensure!(
                entry?.file_name() == INNER,
                "{} holds other files; choose another --to",
                outer.display()
            );
        }
        let inner = outer.join(INNER);
        if inner.exists() {
            eprintln!("beginning again after an unfinished run");
            fs::remove_dir_all(&inner).with_context(failed)?;
        }
        fs::create_dir(&inner).with_context(failed)?;
        Ok(Self { outer, inner, result, _lock: lock })
    }

    pub fn path(&self) -> &Path {
        &self.inner
    }

    pub fn finish(self, backup: &Path) -> Result<()> {
        fs::rename(backup, &self.result)
            .and_then(|()| File::open(self.result.join(".."))?.sync_all())
            .with_context(|| format!("cannot create {}", self.result.display()))
    }
}

impl Drop for WorkFolder {
    fn drop(&mut self) {
        if let Err(error) = fs::remove_dir_all(&self.outer) {
            eprintln!("warning: cannot delete {}: {error}", self.outer.display());
        }
    }
}

fn resolve(path: &Path) -> Result<PathBuf> {
    path.canonicalize().with_context(|| format!("cannot find {}", path.display()))
}
