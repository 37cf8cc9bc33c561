//! A backup on disk.
//!
//! ```text
//! manifest.json      what it is a backup of, and whom it could not hear
//! shards/00000.zst   one stream for each shard
//! SHA256SUMS         of all the others, as `sha256sum --check` reads it
//! ```
//!
//! The sums are written last, when all else is on disk, so a backup without them is one that never finished.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File};
use std::io::{self, Read, Write};
use std::ops::RangeInclusive;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use rayon::prelude::*;
use ring::digest::{self, SHA256};
use serde::{Deserialize, Serialize};
use trellis_format::{Format, Formats};
use trellis_replica::ShardId;
use trellis_replica::store::Row;

use crate::Progress;
use crate::stream::{self, Contents, Destination};

/// Those that `trellis-migrate` takes.
pub const OLDER_FORMATS: RangeInclusive<Format> = 2..=3;
const MANIFEST: &str = "manifest.json";
const SUMS: &str = "SHA256SUMS";
const SHARDS: &str = "shards";
const MOST_SHARDS: u32 = 65_536;
/// The sums of the most shards take a tenth of this.
const MOST_SMALL_FILE_BYTES: u64 = 64 << 20;
/// For a read whose rows are thrown away.
const ANY_REGIONS: &[String] = &[String::new()];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub format: Format,
    pub cluster: String,
    #[serde(default)]
    pub cluster_id: String,
    #[serde(default)]
    pub founders: Vec<String>,
    /// In the order of their seats, by which outcomes name them. Older builds did not record them.
    #[serde(default)]
    pub regions: Vec<String>,
    pub shards: u32,
    /// It holds all that was acknowledged before this, except perhaps by the regions in `unheard`.
    pub began_unix_seconds: u32,
    pub unheard: BTreeSet<String>,
    #[serde(flatten)]
    pub contents: Contents,
}

pub struct Archive {
    folder: PathBuf,
    manifest: Manifest,
    sums: BTreeMap<String, String>,
}

fn file_of(shard: ShardId) -> String {
    format!("{SHARDS}/{:05}.zst", shard.0)
}

impl Archive {
    /// Reads the manifest, and none of the shards.
    pub fn open(folder: &Path) -> Result<Self> {
        let archive = Self::open_any(folder)?;
        match archive.manifest.format {
            format if OLDER_FORMATS.contains(&format) => {
                bail!(
                    "the backup has format {format}; convert it with `trellis-migrate`, as docs/upgrading.md says"
                )
            }
            format => {
                Formats::SUPPORTED.check(format).map(|()| archive).map_err(|it| anyhow!("the backup {it}"))
            }
        }
    }

    /// One of the [`OLDER_FORMATS`], whose shards only [`Self::read_stream`] can give.
    pub fn open_older(folder: &Path) -> Result<Self> {
        let archive = Self::open_any(folder)?;
        let format = archive.manifest.format;
        ensure!(
            OLDER_FORMATS.contains(&format),
            "the backup has format {format}, and only 2 and 3 are migrated"
        );
        Ok(archive)
    }

    fn open_any(folder: &Path) -> Result<Self> {
        let sums = read_small(&folder.join(SUMS))
            .with_context(|| format!("{} is no finished backup, for it has no {SUMS}", folder.display()))?;
        let sums = String::from_utf8_lossy(&sums);
        let sums = sums.lines().filter_map(|line| line.split_once("  "));
        let sums: BTreeMap<_, _> = sums.map(|(sum, name)| (name.to_owned(), sum.to_owned())).collect();
        let read = || {
            let text = read_small(&folder.join(MANIFEST))?;
            ensure!(sums.get(MANIFEST) == Some(&sum_of(&text)), "its checksum does not match");
            let manifest: Manifest = serde_json::from_slice(&text)?;
            ensure!((1..=MOST_SHARDS).contains(&manifest.shards), "no cluster has that many shards");
            Ok(manifest)
        };
        let manifest = read().with_context(|| damaged(&folder.join(MANIFEST)))?;
        Ok(Self { folder: folder.into(), manifest, sums })
    }

    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// The same for every copy of this backup, and for no other.
    pub fn digest(&self) -> u128 {
        let sums: String = self.sums.values().map(String::as_str).collect();
        let digest = digest::digest(&SHA256, sums.as_bytes());
        u128::from_le_bytes(*digest.as_ref().first_chunk().expect("SHA-256 has 32 bytes"))
    }

    /// Reads every shard just as a restore would.
    pub fn verify(&self, progress: Progress) -> Result<()> {
        let verify = |shard| self.read(ShardId(shard), ANY_REGIONS, |_| Ok(())).inspect(progress);
        let found: Contents = (0..self.manifest.shards).into_par_iter().map(verify).sum::<Result<_>>()?;
        ensure!(
            found == self.manifest.contents,
            "the backup is damaged: it does not hold what its manifest says"
        );
        Ok(())
    }

    /// Gives `store` the rows of one shard, for a cluster of these regions. They count only if it succeeds.
    pub fn read(
        &self,
        shard: ShardId,
        regions: &[String],
        mut store: impl FnMut(Row) -> Result<()>,
    ) -> Result<Contents> {
        // Any index above zero would do, so long as every node that restores this backup takes the same.
        let index = u64::from(self.manifest.began_unix_seconds) + 1;
        let to = Destination {
            shard,
            shards: self.manifest.shards,
            old_regions: &self.manifest.regions,
            regions,
            index,
            format: self.manifest.format,
        };
        let mut failed_store = None;
        let store = |row| store(row).map_err(|error| failed_store = Some(error)).ok().context("not stored");
        let read = self.read_stream(shard, |input| stream::read(input, to, store));
        failed_store.map_or(read, Err)
    }

    /// Lets `read` go through all of one shard's stream, and then checks its sum.
    pub fn read_stream<T>(&self, shard: ShardId, read: impl FnOnce(&mut dyn Read) -> Result<T>) -> Result<T> {
        let name = file_of(shard);
        let path = self.folder.join(&name);
        let read = read_file(&path, read).and_then(|(sum, result)| {
            ensure!(self.sums.get(&name) == Some(&sum), "its checksum does not match");
            Ok(result)
        });
        read.with_context(|| damaged(&path))
    }
}

/// A backup that is being written.
pub struct Draft(PathBuf);

impl Draft {
    /// It will hold every list, so only its owner may look into it.
    pub fn create(folder: &Path) -> Result<Self> {
        // A new volume is not quite empty.
        let is_of_the_volume = |name: &str| name == "lost+found" || name.starts_with('.');
        let mut entries = fs::read_dir(folder).into_iter().flatten();
        let is_in_use =
            entries.any(|it| !it.is_ok_and(|it| is_of_the_volume(&it.file_name().to_string_lossy())));
        ensure!(!is_in_use, "{} is not empty; give each backup a folder of its own", folder.display());
        let created = DirBuilder::new().recursive(true).mode(0o700).create(folder.join(SHARDS));
        created.with_context(|| format!("cannot create {}", folder.display()))?;
        Ok(Self(folder.into()))
    }

    /// Writes one shard's stream in place of any earlier try, and reads it back. Gives its checksum.
    pub fn write(&self, shard: ShardId, shards: u32, mut input: impl Read) -> Result<(String, Contents)> {
        let path = self.0.join(file_of(shard));
        let mut file = File::create(&path).with_context(|| format!("cannot create {}", path.display()))?;
        io::copy(&mut input, &mut file)?;
        file.sync_all()?;
        let to = Destination {
            shard,
            shards,
            old_regions: &[],
            regions: ANY_REGIONS,
            index: 1,
            format: Formats::SUPPORTED.newest,
        };
        read_file(&path, |input| stream::read(input, to, |_| Ok(())))
    }

    /// `sums` are in the order of the shards.
    pub fn finish(self, manifest: &Manifest, sums: impl Iterator<Item = String>) -> Result<()> {
        let text = serde_json::to_string_pretty(manifest)? + "\n";
        let mut lines = format!("{}  {MANIFEST}\n", sum_of(text.as_bytes()));
        lines.extend((0..).zip(sums).map(|(shard, sum)| format!("{sum}  {}\n", file_of(ShardId(shard)))));
        let write = || {
            File::open(self.0.join(SHARDS))?.sync_all()?;
            for (name, text) in [(MANIFEST, &text), (SUMS, &lines)] {
                let mut file = File::create(self.0.join(name))?;
                file.write_all(text.as_bytes())?;
                file.sync_all()?;
                File::open(&self.0)?.sync_all()?;
            }
            File::open(self.0.join(".."))?.sync_all()
        };
        write().with_context(|| format!("cannot write in {}", self.0.display()))
    }
}

fn damaged(path: &Path) -> String {
    format!("the backup is damaged at {}", path.display())
}

fn read_small(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(path)?.take(MOST_SMALL_FILE_BYTES).read_to_end(&mut bytes)?;
    Ok(bytes)
}

fn read_file<T>(path: &Path, read: impl FnOnce(&mut dyn Read) -> Result<T>) -> Result<(String, T)> {
    let mut file = Summed { file: File::open(path)?, sum: digest::Context::new(&SHA256) };
    let result = read(&mut file)?;
    Ok((hex(file.sum.finish()), result))
}

/// Sums the very bytes that are used.
struct Summed {
    file: File,
    sum: digest::Context,
}

impl Read for Summed {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.file.read(buffer)?;
        self.sum.update(&buffer[..count]);
        Ok(count)
    }
}

fn sum_of(bytes: &[u8]) -> String {
    hex(digest::digest(&SHA256, bytes))
}

fn hex(digest: digest::Digest) -> String {
    digest.as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
}
