//! The object store: sorted runs, in one file for each shard.
//!
//! A general key-value store spends most of its effort turning scattered writes into sorted runs, and then
//! merging runs that each span all keys. Here every write already is one shard's sorted checkpoint, and the
//! node's log already covers what has not been written. So a write is appended to its shard's file as it is,
//! and a merge concerns one shard: a few dozen megabytes. Merges are most of what the store writes, and the later
//! one comes, the more it frees for the same work. So a node does them at a pace that the disk sets.
//!
//! A large object that has changed little is written as a [`patch`] on what the store has. Reads and merges put
//! the two together, so no caller can tell.
//!
//! There is no journal, no memory table and no thread. Opening reads one small piece for each shard.
//!
//! [`catalog`] commits; [`shard`] decides what to write and when to merge; [`run`], [`value`] and [`piece`] are
//! the format; [`merge`] walks runs; [`cache`] bounds the memory.

mod cache;
mod catalog;
mod merge;
pub mod patch;
mod piece;
mod run;
mod shard;
mod value;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::{ControlFlow, Range};
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError, RwLock, RwLockReadGuard};
use std::time::{Duration, Instant};
use std::{fs, io};

use bytes::Bytes;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use trellis_replica::store::{Row, Store, Table};

use crate::disk::{FileDisk, SharedDisk};
use crate::small_file;
use cache::Cache;
use catalog::{Catalog, Pointer};
use merge::{Walk, merge};
use piece::FileId;
use shard::Shard;

/// An empty file with this name means that the store was found damaged.
const CONDEMNED: &str = "condemned";
const WAIT_FOR_ROOM: Duration = Duration::from_millis(250);
/// How many times its usual garbage a shard may hold while it waits for [`ObjectStore::tidy`] on a roomy disk.
const MOST_LEEWAY: f64 = 5.0;
/// For each unit of leeway, how many times as long as a rewrite took the disk is then left alone.
const REST_FOR_LEEWAY: f64 = 3.0;

#[derive(Clone, Copy, Debug)]
pub struct StoreOptions {
    /// For indexes; about ten bytes for each row hold them all. With less, a read may cost several.
    /// Each scan or write in progress takes up to 3 MiB besides, plus a few times the size of any very large row.
    pub memory_bytes: usize,
}

/// When the store starts a new piece, patches and merges. Files written with any sizes can be read with any other.
#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    block_bytes: usize,
    section_rows: usize,
    /// A read may have to ask every run, so beyond this many the youngest are merged within the file.
    max_runs: usize,
    /// A file that has grown by less is never due for a rewrite.
    min_growth_bytes: u64,
    /// From this size on, writing an object whole costs more than reading it to see what has changed.
    patched_from_bytes: usize,
}

impl Sizes {
    pub const USUAL: Self = Self {
        block_bytes: 2 << 10,
        section_rows: 256,
        max_runs: 12,
        min_growth_bytes: 32 << 10,
        patched_from_bytes: 16 << 10,
    };
    /// So small that a simulation's few rows fill many sections, and are patched and merged all the time.
    pub const TINY: Self = Self {
        block_bytes: 128,
        section_rows: 4,
        max_runs: 3,
        min_growth_bytes: 4 << 10,
        patched_from_bytes: 64,
    };
}

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// See [`DataFolder::mark_store_damaged`](crate::DataFolder::mark_store_damaged).
    #[error("the object store is damaged: {0}")]
    Damaged(String),
    /// Nothing has changed, and the store is as good as before.
    #[error("the object store's disk is full")]
    Full,
    /// Stop the node. A write may or may not have happened.
    #[error("the object store's disk failed: {0}")]
    Disk(io::Error),
    #[error("the object store has format {0}, which is newer than this build; upgrade trellis")]
    NewerFormat(u64),
    #[error("the keys of one write to the object store must all start with the same shard")]
    MixedShards,
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        if crate::disk::is_out_of_room(&error) { Self::Full } else { Self::Disk(error) }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct StoreStats {
    pub disk_bytes: u64,
    pub memory_bytes: u64,
    /// Since the store was opened: the bytes that writes appended, and those that rewrites of shards copied.
    pub appended_bytes: u64,
    pub rewritten_bytes: u64,
}

/// Shared by all threads. Reads never wait for writes, and writes to different shards not for each other.
pub struct ObjectStore {
    disk: Arc<dyn SharedDisk>,
    sizes: Sizes,
    catalog: Catalog,
    cache: Cache,
    /// Each shard as last committed. A reader keeps what it took, even once the file is removed.
    shards: RwLock<BTreeMap<u32, Arc<Shard>>>,
    turns_to_write: Mutex<HashMap<u32, Arc<Mutex<()>>>>,
    expired_before: AtomicU64,
    waits_for_room: AtomicBool,
    defers_rewrites: AtomicBool,
    appended_bytes: AtomicU64,
    rewritten_bytes: AtomicU64,
}

impl ObjectStore {
    pub(crate) fn exists(folder: &Path) -> bool {
        folder.join(catalog::NAME).exists()
    }

    pub(crate) fn condemn(folder: &Path) -> io::Result<()> {
        fs::File::create(folder.join(CONDEMNED))?;
        small_file::sync_parent(&folder.join(CONDEMNED))
    }

    pub(crate) fn open(folder: &Path, options: StoreOptions) -> Result<Self, StoreError> {
        allow_a_file_for_each_shard();
        Self::open_on(Arc::new(FileDisk::open(folder)?), options, Sizes::USUAL)
    }

    /// Opens the store that `disk` holds, or an empty one. A node goes through [`DataFolder`](crate::DataFolder).
    pub fn open_on(
        disk: Arc<dyn SharedDisk>,
        options: StoreOptions,
        sizes: Sizes,
    ) -> Result<Self, StoreError> {
        if disk.names()?.iter().any(|name| name == CONDEMNED) {
            return Err(StoreError::Damaged("it was found so in an earlier run".into()));
        }
        let (catalog, pointers) = Catalog::open(disk.clone())?;
        let open =
            |at: &Pointer| Ok((at.file.shard, Arc::new(Shard::open(&*disk, at.file, sizes, at.manifest)?)));
        let shards = pointers.iter().map(open).collect::<Result<_, StoreError>>()?;

        // A crash during a rewrite leaves either the unfinished file or the replaced one.
        let current: HashSet<String> = pointers.iter().map(|pointer| pointer.file.name()).collect();
        for name in disk.names()? {
            if !current.contains(&name) && name != catalog::NAME {
                disk.remove(&name)?;
            }
        }
        Ok(Self {
            disk,
            sizes,
            catalog,
            cache: Cache::new(options.memory_bytes),
            shards: RwLock::new(shards),
            turns_to_write: Mutex::default(),
            expired_before: AtomicU64::new(0),
            waits_for_room: AtomicBool::new(true),
            defers_rewrites: AtomicBool::new(false),
            appended_bytes: AtomicU64::new(0),
            rewritten_bytes: AtomicU64::new(0),
        })
    }

    /// A write rewrites its shard as soon as that is due. From now on it leaves that to [`Self::tidy`], within limits.
    pub fn defer_rewrites(&self) {
        self.defers_rewrites.store(true, Relaxed);
    }

    /// Frees the room that garbage and expired outcomes take in one shard. Returns how long to rest before the
    /// next, which is longer on a slow or roomy disk, or `None` if there was nothing that it could do.
    pub fn tidy(&self) -> Result<Option<Duration>, StoreError> {
        let leeway = self.leeway();
        let due = |shard: &Shard| {
            shard.has_expired_run(self.expired_before.load(Relaxed)) || shard.looseness() > 1.0
        };
        // On a disk that is nearly full, small shards make the room for large ones.
        let rank = |shard: &Shard| if leeway > 1.0 { shard.looseness() } else { -(shard.bytes() as f64) };
        let ranked: Vec<_> = self
            .shards()
            .iter()
            .filter(|(_, shard)| due(shard))
            .map(|(n, shard)| (*n, rank(shard)))
            .collect();
        let Some(&(number, _)) = ranked.iter().max_by(|a, b| a.1.total_cmp(&b.1)) else { return Ok(None) };
        self.in_turn(number, || {
            let began = Instant::now();
            Ok(self.rewrite_if(number, due)?.then(|| began.elapsed().mul_f64(REST_FOR_LEEWAY * leeway)))
        })
    }

    /// A write waits for as long as the disk is full. From now on it fails with [`StoreError::Full`] instead.
    pub fn stop_waiting(&self) {
        self.waits_for_room.store(false, Relaxed);
    }

    pub fn stats(&self) -> StoreStats {
        StoreStats {
            disk_bytes: self.shards().values().map(|shard| shard.bytes()).sum(),
            memory_bytes: self.cache.bytes(),
            appended_bytes: self.appended_bytes.load(Relaxed),
            rewritten_bytes: self.rewritten_bytes.load(Relaxed),
        }
    }

    fn shards(&self) -> RwLockReadGuard<'_, BTreeMap<u32, Arc<Shard>>> {
        self.shards.read().unwrap_or_else(PoisonError::into_inner)
    }

    fn shard(&self, number: u32) -> Option<Arc<Shard>> {
        self.shards().get(&number).cloned()
    }

    fn in_turn<T>(&self, number: u32, write: impl FnOnce() -> T) -> T {
        let turn = self
            .turns_to_write
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .entry(number)
            .or_default()
            .clone();
        let _turn = turn.lock();
        write()
    }

    fn append(&self, number: u32, rows: &[Row]) -> Result<(), StoreError> {
        let old = match self.shard(number) {
            Some(shard) => shard,
            None => {
                Arc::new(Shard::create(&*self.disk, FileId { shard: number, generation: 0 }, self.sizes)?)
            }
        };
        match old.with_rows(&self.cache, rows).and_then(|new| self.commit(&old, new)) {
            Ok(bytes) => {
                self.appended_bytes.fetch_add(bytes - old.bytes(), Relaxed);
                self.rewrite_if(number, |shard| shard.looseness() > 1.0 && shard.looseness() > self.leeway())
                    .map(drop)
            }
            Err(StoreError::Full) => {
                old.file.discard_from(old.bytes());
                Err(StoreError::Full)
            }
            Err(error) => Err(error),
        }
    }

    /// The looseness at which a write cannot leave its shard to [`Self::tidy`]. It shrinks as the disk fills, and
    /// is gone while there is still room for the store twice over.
    fn leeway(&self) -> f64 {
        let disk = self.disk.space().ok().filter(|_| self.defers_rewrites.load(Relaxed));
        let free = disk.map_or(0, |disk| disk.free);
        (free as f64 / self.stats().disk_bytes.max(1) as f64 - 1.0).clamp(1.0, MOST_LEEWAY)
    }

    /// Returns whether it did. Leaves the shard as it is if there is no room for a second copy.
    fn rewrite_if(&self, number: u32, due: impl Fn(&Shard) -> bool) -> Result<bool, StoreError> {
        let Some(old) = self.shard(number).filter(|shard| due(shard)) else { return Ok(false) };
        let id = FileId { shard: number, generation: old.file.id.generation.wrapping_add(1) };
        let rewritten = Shard::create(&*self.disk, id, self.sizes)
            .and_then(|next| old.rewritten(&next, &self.cache, self.expired_before.load(Relaxed)))
            .and_then(|new| self.commit(&old, new));
        let unused = match rewritten {
            Ok(bytes) => {
                self.rewritten_bytes.fetch_add(bytes, Relaxed);
                old.file.id
            }
            Err(StoreError::Full) => id,
            Err(error) => return Err(error),
        };
        match self.disk.remove(&unused.name()) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(StoreError::Disk(error)),
            _ => Ok(unused != id),
        }
    }

    /// Returns the shard's new size.
    fn commit(&self, old: &Shard, new: Shard) -> Result<u64, StoreError> {
        self.catalog.commit(Pointer { file: new.file.id, manifest: new.manifest_at })?;
        let new = Arc::new(new);
        self.shards.write().unwrap_or_else(PoisonError::into_inner).insert(new.file.id.shard, new.clone());
        for run in old.all_runs() {
            if old.file.id != new.file.id || new.all_runs().all(|kept| kept.index != run.index) {
                self.cache.forget(old.file.id, run);
            }
        }
        Ok(new.bytes())
    }
}

impl Store for ObjectStore {
    type Error = StoreError;

    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        let shard = shard_of(key).and_then(|number| self.shard(number));
        shard.map_or(Ok(None), |shard| shard.get(&self.cache, table, key))
    }

    /// Sees each shard as it was at one moment.
    fn scan(
        &self,
        table: Table,
        range: Range<&[u8]>,
        backwards: bool,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Result<(), StoreError> {
        if range.is_empty() {
            return Ok(());
        }
        let padded =
            |key: &[u8]| u32::from_be_bytes(std::array::from_fn(|at| key.get(at).copied().unwrap_or(0)));
        let mut numbers: Vec<u32> =
            self.shards().range(padded(range.start)..=padded(range.end)).map(|(n, _)| *n).collect();
        if backwards {
            numbers.reverse();
        }
        let walk = Walk { start: range.start, end: Some(range.end), backwards, has_older_runs: false };
        for shard in numbers.into_iter().filter_map(|number| self.shard(number)) {
            let flow = merge(&shard.file, &self.cache, shard.runs(table), walk, |(key, value)| {
                value.bytes().map_or(ControlFlow::Continue(()), |value| visit(key, value))
            })?;
            if flow.is_break() {
                break;
            }
        }
        Ok(())
    }

    fn write(&self, mut rows: Vec<Row>) -> Result<(), StoreError> {
        let Some(first) = rows.first() else { return Ok(()) };
        let number = shard_of(&first.key).ok_or(StoreError::MixedShards)?;
        if rows.iter().any(|row| shard_of(&row.key) != Some(number)) {
            return Err(StoreError::MixedShards);
        }
        rows.sort_by(|a, b| (a.table, &a.key).cmp(&(b.table, &b.key)));
        rows.dedup_by(|later, kept| {
            let repeated = later.table == kept.table && later.key == kept.key;
            if repeated {
                kept.value = later.value.take();
            }
            repeated
        });
        loop {
            match self.in_turn(number, || self.append(number, &rows)) {
                Err(StoreError::Full) if self.waits_for_room.load(Relaxed) => {
                    std::thread::sleep(WAIT_FOR_ROOM)
                }
                result => return result,
            }
        }
    }

    fn expire_outcomes(&self, before_unix_millis: u64) {
        self.expired_before.store(before_unix_millis, Relaxed);
    }
}

fn shard_of(key: &[u8]) -> Option<u32> {
    key.first_chunk().copied().map(u32::from_be_bytes)
}

/// A process often starts with a soft limit of 1,024 open files, which it is meant to raise if it needs more.
fn allow_a_file_for_each_shard() {
    const WANTED: u64 = 1 << 16;
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let wanted = maximum.map_or(WANTED, |maximum| maximum.min(WANTED));
    if current.is_some_and(|current| current < wanted)
        && let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: Some(wanted), maximum })
    {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}
