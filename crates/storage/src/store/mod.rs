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
//! Damage costs nothing where [`parity`] can mend it. Beyond that, a lost piece becomes a [`gap`], which rewrites
//! carry along until the caller has repaired it. A file that lost rows is kept for good, under another name.
//!
//! [`catalog`] commits; [`shard`] decides what to write and when to merge; [`run`], [`value`] and [`piece`] are
//! the format; [`merge`] walks runs; [`cache`] bounds the memory; [`filter`] lets a read skip runs.

mod cache;
mod catalog;
mod filter;
mod gap;
mod merge;
mod open;
mod pace;
mod parity;
pub mod patch;
mod piece;
mod room;
mod run;
mod shard;
mod value;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, RwLock, RwLockReadGuard};
use std::time::{Duration, Instant};

use bytes::Bytes;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use trellis_replica::IdTimes;
use trellis_replica::store::{
    Hole, Row, ScanRemains, ScrubCursor, Scrubbed, Store, Table, Visitor, WouldBlock,
};

use crate::disk::{FileDisk, SharedDisk};
use cache::Cache;
use catalog::{Catalog, Pointer};
use merge::{Trust, Walk};
use pace::{Leeway, Totals};
use piece::FileId;
use room::Loan;
use shard::Shard;

/// Ends the name of a file that lost rows, once it has been rewritten. Only an operator deletes those.
const REMAINS: &str = ".damaged";
/// A rewrite that found no room is tried again once there is more, or else after it has been due this often.
const PUT_OFF_TIMES: u32 = 60;
/// Filters have one part in so many of the memory.
const FILTERS_DIVISOR: usize = 8;
const WAIT_FOR_ROOM: Duration = Duration::from_millis(250);

/// The shard that a file in the store's folder holds, if any.
pub(crate) fn shard_of_file(name: &str) -> Option<u32> {
    FileId::from_name(name).map(|file| file.shard)
}

#[derive(Clone, Copy, Debug)]
pub struct StoreOptions {
    /// For indexes; about ten bytes for each row hold them all. With less, a read may cost several.
    /// Each scan or write in progress takes up to 3 MiB besides, plus a few times the size of any very large row.
    pub memory_bytes: usize,
}

/// When the store starts a new piece, patches and merges. A store must always be opened with the same `page_bytes`.
#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    /// What the disk loses at once, and so the unit of parity.
    page_bytes: u64,
    block_bytes: usize,
    section_rows: usize,
    /// A read may have to ask every run, so beyond this many the youngest are merged within the file.
    max_runs: usize,
    /// A file that has grown by less is never due for a rewrite.
    min_growth_bytes: u64,
    /// From this size on, writing an object whole costs more than reading it to see what has changed.
    patched_from_bytes: usize,
    /// One purge serves all the erases of this long, so that they cannot keep the disk busy.
    purge_pause: Duration,
}

impl Sizes {
    pub const USUAL: Self = Self {
        page_bytes: 4 << 10,
        block_bytes: 2 << 10,
        section_rows: 256,
        max_runs: 12,
        min_growth_bytes: 64 << 10,
        patched_from_bytes: 16 << 10,
        purge_pause: Duration::from_secs(15 * 60),
    };
    /// So small that a simulation's few rows fill many sections, and are patched and merged all the time.
    pub const TINY: Self = Self {
        page_bytes: 64,
        block_bytes: 128,
        section_rows: 4,
        max_runs: 3,
        min_growth_bytes: 4 << 10,
        patched_from_bytes: 64,
        purge_pause: Duration::ZERO,
    };

    /// For a simulation, which must not depend on the real time.
    pub const fn without_purge_pause(self) -> Self {
        Self { purge_pause: Duration::ZERO, ..self }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// Only this read has failed. The rest of the store is as good as before.
    #[error(
        "the object store has lost rows that this needs, and has yet to get them back from other replicas"
    )]
    Damaged(Vec<Hole>),
    /// Nothing has changed, and the store is as good as before.
    #[error("the object store's disk is full")]
    Full,
    /// Stop the node. A write may or may not have happened.
    #[error("the object store's disk failed: {0}")]
    Disk(io::Error),
    #[error("the object store has format {0}, which this build cannot read; run the build that wrote it")]
    OtherFormat(u64),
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
    /// Since then too: the bytes that scrubs read, and the files that were found damaged and written anew.
    pub scrubbed_bytes: u64,
    pub damaged_files: u64,
    /// Rewrites that were given up for lack of room.
    pub rewrites_without_room: u64,
}

/// Shared by all threads. Reads never wait for writes, and writes to different shards not for each other.
pub struct ObjectStore {
    disk: Arc<dyn SharedDisk>,
    sizes: Sizes,
    catalog: Catalog,
    cache: Cache,
    /// From this on, new runs get no filter.
    max_filter_bytes: u64,
    /// Each shard as last committed. A reader keeps what it took, even once the file is removed.
    shards: RwLock<BTreeMap<u32, Arc<Shard>>>,
    /// Of all of them. Many writes ask, and a sum would visit every shard.
    totals: Mutex<Totals>,
    turns_to_write: Mutex<HashMap<u32, Arc<Mutex<()>>>>,
    /// For each shard, since their owners forget different ids. An owner that is not told of a dropped outcome
    /// takes its id for new, and runs the operation again.
    expired: Mutex<HashMap<u32, IdTimes>>,
    waits_for_room: AtomicBool,
    /// The shards that drop writes, once [`Self::fence_resets`] has been called.
    fenced: Mutex<Option<BTreeSet<u32>>>,
    defers_rewrites: AtomicBool,
    appended_bytes: AtomicU64,
    rewritten_bytes: AtomicU64,
    scrubbed_bytes: AtomicU64,
    damaged_files: AtomicU64,
    rewrites_without_room: AtomicU64,
    /// For each shard whose rewrite found no room: how much was free then, and how often it has been due since.
    put_off: Mutex<HashMap<u32, (u64, u32)>>,
    /// When each shard was last rewritten for a purge.
    purged: Mutex<HashMap<u32, Instant>>,
    borrowed_bytes: Arc<AtomicU64>,
}

impl ObjectStore {
    pub(crate) fn exists(disk: &dyn SharedDisk) -> io::Result<bool> {
        Ok(disk.names()?.iter().any(|name| name == catalog::NAME || FileId::from_name(name).is_some()))
    }

    /// It keeps `borrowed_bytes` at the room that rewrites have taken and are about to give back.
    pub(crate) fn open(
        disk: FileDisk,
        options: StoreOptions,
        borrowed_bytes: Arc<AtomicU64>,
    ) -> Result<Self, StoreError> {
        allow_a_file_for_each_shard();
        Ok(Self { borrowed_bytes, ..Self::open_on(Arc::new(disk), options, Sizes::USUAL)? })
    }

    /// Opens the store that `disk` holds, or an empty one. A node goes through [`DataFolder`](crate::DataFolder).
    pub fn open_on(
        disk: Arc<dyn SharedDisk>,
        options: StoreOptions,
        sizes: Sizes,
    ) -> Result<Self, StoreError> {
        let max_filter_bytes = options.memory_bytes / FILTERS_DIVISOR;
        let cache = Cache::new(options.memory_bytes - max_filter_bytes);
        let open::Opened { catalog, shards, catalog_was_damaged } = open::open(&disk, &cache, sizes)?;
        Ok(Self {
            disk,
            sizes,
            catalog,
            cache,
            max_filter_bytes: max_filter_bytes as u64,
            totals: Mutex::new(shards.values().fold(Totals::default(), |sum, it| sum.plus(it.totals()))),
            shards: RwLock::new(shards),
            turns_to_write: Mutex::default(),
            expired: Mutex::default(),
            waits_for_room: AtomicBool::new(true),
            fenced: Mutex::default(),
            defers_rewrites: AtomicBool::new(false),
            appended_bytes: AtomicU64::new(0),
            rewritten_bytes: AtomicU64::new(0),
            scrubbed_bytes: AtomicU64::new(0),
            damaged_files: AtomicU64::new(catalog_was_damaged.into()),
            rewrites_without_room: AtomicU64::new(0),
            put_off: Mutex::default(),
            purged: Mutex::default(),
            borrowed_bytes: Arc::default(),
        })
    }

    /// A write rewrites its shard as soon as that is due. From now on it leaves that to [`Self::tidy`], within limits.
    pub fn defer_rewrites(&self) {
        self.defers_rewrites.store(true, Relaxed);
    }

    /// From now on, a shard that is reset drops all writes until [`Self::lift_fence`]. So a reset may overtake earlier
    /// writes, which on a full disk would otherwise wait for the very room that it frees.
    pub fn fence_resets(&self) {
        self.fenced().get_or_insert_default();
    }

    /// Every write that the shard's reset has overtaken has returned.
    pub fn lift_fence(&self, number: u32) {
        self.fenced().as_mut().map(|fenced| fenced.remove(&number));
    }

    fn fenced(&self) -> MutexGuard<'_, Option<BTreeSet<u32>>> {
        self.fenced.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Frees the room that garbage and expired outcomes take in one shard. Returns how long to rest before the
    /// next, as [`pace`] has it, or `None` if there was nothing that it could do.
    pub fn tidy(&self) -> Result<Option<Duration>, StoreError> {
        let leeway = self.leeway();
        // Most of a small shard's rewrite is its three syncs, whatever it frees. So a roomy disk lets it gather more,
        // though not so much that a write would have to rewrite it.
        let min_garbage = (self.sizes.min_growth_bytes as f64 * (leeway.assured() - 1.0)) as u64;
        let purged = || self.purged.lock().unwrap_or_else(PoisonError::into_inner);
        let is_purge_due = |shard: &Shard| {
            shard.awaits_purge()
                && purged().get(&shard.file.id.shard).is_none_or(|at| at.elapsed() >= self.sizes.purge_pause)
        };
        let is_pressing = |shard: &Shard| {
            is_purge_due(shard)
                || shard.has_expired_run(&self.expired(shard.file.id.shard))
                || shard.file.is_flawed()
        };
        let due =
            |shard: &Shard| is_pressing(shard) || shard.looseness() > 1.0 && shard.garbage() > min_garbage;
        // On a disk that is nearly full, small shards make the room for large ones.
        let rank = |shard: &Shard| if leeway.is_none() { -(shard.bytes() as f64) } else { shard.looseness() };
        let mut ranked: Vec<_> = self
            .shards()
            .iter()
            .filter(|(_, shard)| due(shard))
            .map(|(n, shard)| (*n, if is_purge_due(shard) { f64::INFINITY } else { rank(shard) }))
            .collect();
        let is_only_for_room = !self.shards().values().any(|shard| is_pressing(shard));
        ranked.sort_by(|a, b| a.1.total_cmp(&b.1));
        for (number, _) in ranked.into_iter().rev() {
            let (began, purges) = (Instant::now(), self.shard(number).is_some_and(|it| it.awaits_purge()));
            if self.in_turn(number, || self.rewrite_if(number, due))? {
                purged().extend(purges.then_some((number, began)));
                return Ok(Some(began.elapsed().mul_f64(self.leeway().rest_for_work(is_only_for_room))));
            }
        }
        Ok(None)
    }

    /// A write waits for as long as the disk is full. From now on it fails with [`StoreError::Full`] instead.
    pub fn stop_waiting(&self) {
        self.waits_for_room.store(false, Relaxed);
    }

    pub fn stats(&self) -> StoreStats {
        let totals = *self.totals();
        StoreStats {
            disk_bytes: totals.bytes,
            memory_bytes: self.cache.bytes() + totals.filter_bytes,
            appended_bytes: self.appended_bytes.load(Relaxed),
            rewritten_bytes: self.rewritten_bytes.load(Relaxed),
            scrubbed_bytes: self.scrubbed_bytes.load(Relaxed),
            damaged_files: self.damaged_files.load(Relaxed),
            rewrites_without_room: self.rewrites_without_room.load(Relaxed),
        }
    }

    fn shards(&self) -> RwLockReadGuard<'_, BTreeMap<u32, Arc<Shard>>> {
        self.shards.read().unwrap_or_else(PoisonError::into_inner)
    }

    fn totals(&self) -> MutexGuard<'_, Totals> {
        self.totals.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn shard(&self, number: u32) -> Option<Arc<Shard>> {
        self.shards().get(&number).cloned()
    }

    fn expired(&self, number: u32) -> IdTimes {
        self.expired.lock().unwrap_or_else(PoisonError::into_inner).get(&number).cloned().unwrap_or_default()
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
        let has_room_for_filters = self.totals().filter_bytes < self.max_filter_bytes;
        match old.with_rows(&self.cache, rows, has_room_for_filters).and_then(|new| self.commit(&old, new)) {
            Ok(bytes) => {
                self.appended_bytes.fetch_add(bytes - old.bytes(), Relaxed);
                self.rewrite_if(number, |shard| {
                    shard.looseness() > 1.0 && shard.looseness() > self.leeway().limit()
                })
                .map(drop)
            }
            Err(StoreError::Full) => {
                old.file.discard_from(old.bytes());
                Err(StoreError::Full)
            }
            Err(error) => Err(error),
        }
    }

    /// How far writes can leave their shards to [`Self::tidy`].
    fn leeway(&self) -> Leeway {
        let disk = self.disk.space().ok().filter(|_| self.defers_rewrites.load(Relaxed));
        disk.map_or(Leeway::NONE, |disk| self.totals().leeway(disk.free))
    }

    /// Returns whether it did. Leaves the shard as it is if there is no room for a second copy.
    fn rewrite_if(&self, number: u32, due: impl Fn(&Shard) -> bool) -> Result<bool, StoreError> {
        let Some(old) = self.shard(number).filter(|shard| due(shard)) else { return Ok(false) };
        let loan = Loan::new(&*self.disk, self.borrowed_bytes.clone())?;
        let put_off = || self.put_off.lock().unwrap_or_else(PoisonError::into_inner);
        let free = loan.free_at_start();
        if let Some((free_then, times)) = put_off().get_mut(&number) {
            *times += 1;
            if free <= *free_then + *free_then / 8 && *times < PUT_OFF_TIMES {
                return Ok(false);
            }
        }
        let (expired, old_file) = (self.expired(number), old.file.clone());
        match self.replace(old, |old, next| old.rewritten(next, &self.cache, &loan, &expired)) {
            Ok(bytes) => {
                _ = old_file.debt.set(loan.into_debt());
                self.rewritten_bytes.fetch_add(bytes, Relaxed);
                put_off().remove(&number);
                Ok(true)
            }
            Err(StoreError::Full) => {
                self.rewrites_without_room.fetch_add(1, Relaxed);
                put_off().extend(loan.was_refused().then_some((number, (free, 0))));
                Ok(false)
            }
            Err(error) => Err(error),
        }
    }

    /// Moves a shard to a file of the next generation, which `fill` writes. Returns its new size.
    fn replace(
        &self,
        old: Arc<Shard>,
        fill: impl FnOnce(&Shard, &Shard) -> Result<Shard, StoreError>,
    ) -> Result<u64, StoreError> {
        let (id, next) = (old.file.id, old.file.id.next());
        let replaced = Shard::create(&*self.disk, next, self.sizes).and_then(|next| {
            let new = fill(&old, &next)?;
            let lost_rows = old.has_lost_rows_of(id) || new.has_lost_rows_of(id);
            Ok((self.commit(&old, new)?, lost_rows))
        });
        match replaced {
            Ok((_, lost_rows)) => {
                self.damaged_files.fetch_add(old.file.is_flawed().into(), Relaxed);
                open::discard(&*self.disk, id, lost_rows)?;
            }
            Err(StoreError::Full) => open::discard(&*self.disk, next, false)?,
            Err(_) => {}
        }
        replaced.map(|(bytes, _)| bytes)
    }

    fn when_there_is_room(
        &self,
        number: u32,
        write: impl Fn() -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        loop {
            match self.in_turn(number, &write) {
                Err(StoreError::Full) if self.waits_for_room.load(Relaxed) => {
                    std::thread::sleep(WAIT_FOR_ROOM)
                }
                result => return result,
            }
        }
    }

    /// Sees each shard as it was at one moment. Returns the holes that it passed.
    fn walk(
        &self,
        (table, range, least): (Table, Range<&[u8]>, Trust),
        backwards: bool,
        visit: Visitor,
    ) -> Result<Vec<Hole>, StoreError> {
        let mut holes = Vec::new();
        if range.is_empty() {
            return Ok(holes);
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
            if shard.scan(&self.cache, (table, walk, least), &mut holes, visit)?.is_break() {
                break;
            }
        }
        Ok(holes)
    }

    /// Checks that the next start would find the shard's file.
    fn scrub_names(&self, number: u32) -> Result<(), StoreError> {
        match self.catalog.scrub() {
            Err(StoreError::Full) => {}
            mended => _ = self.damaged_files.fetch_add(mended?.into(), Relaxed),
        }
        // An open file can still be read after it has lost its name.
        if let Some(shard) = self.shard(number)
            && self.disk.open(&shard.file.id.name()).is_err()
            && self.shard(number).is_some_and(|now| now.file.id == shard.file.id)
        {
            shard.file.note_flaw();
        }
        Ok(())
    }

    /// Returns the shard's new size.
    fn commit(&self, old: &Shard, new: Shard) -> Result<u64, StoreError> {
        let written = new.written.expect("only what has been written is committed");
        self.catalog.commit(Pointer { file: new.file.id, written })?;
        let new = Arc::new(new);
        let replaced = self
            .shards
            .write()
            .unwrap_or_else(PoisonError::into_inner)
            .insert(new.file.id.shard, new.clone());
        self.totals().replace(replaced.as_ref().map_or_else(Totals::default, |it| it.totals()), new.totals());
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

    fn get_cached(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, WouldBlock> {
        // The shard is only borrowed, since the last to let go of a removed file waits for the disk.
        let shards = self.shards();
        let shard = shard_of(key).and_then(|number| shards.get(&number));
        shard.map_or(Ok(None), |shard| shard.get_cached(&self.cache, table, key))
    }

    fn bytes_to_read(&self, table: Table, key: &[u8]) -> usize {
        let shard = shard_of(key).and_then(|number| self.shard(number));
        shard.map_or(0, |shard| shard.longest_block(&self.cache, table, key))
    }

    fn scan(
        &self,
        table: Table,
        range: Range<&[u8]>,
        backwards: bool,
        visit: Visitor,
    ) -> Result<(), StoreError> {
        let holes = self.walk((table, range, Trust::Sound), backwards, visit)?;
        if holes.is_empty() { Ok(()) } else { Err(StoreError::Damaged(holes)) }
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
        self.when_there_is_room(number, || {
            let is_overtaken = self.fenced().as_ref().is_some_and(|fenced| fenced.contains(&number));
            if is_overtaken { Ok(()) } else { self.append(number, &rows) }
        })
    }

    fn reset(&self, row: Row) -> Result<(), StoreError> {
        let (number, rows) = (shard_of(&row.key).ok_or(StoreError::MixedShards)?, [row]);
        self.when_there_is_room(number, || {
            match self.shard(number) {
                Some(old) => {
                    self.replace(old, |_, next| next.with_rows(&self.cache, &rows, false)).map(drop)?
                }
                None => self.append(number, &rows)?,
            }
            self.fenced().as_mut().map(|fenced| fenced.insert(number));
            Ok(())
        })
    }

    fn expire_outcomes(&self, number: u32, times: IdTimes) {
        self.expired.lock().unwrap_or_else(PoisonError::into_inner).insert(number, times);
    }

    fn holes_behind(error: StoreError) -> Result<Vec<Hole>, StoreError> {
        if let StoreError::Damaged(holes) = error { Ok(holes) } else { Err(error) }
    }

    fn scan_remains(
        &self,
        table: Table,
        range: Range<&[u8]>,
        visit: Visitor,
    ) -> Result<Vec<Hole>, StoreError> {
        self.walk((table, range, Trust::Outdated), false, visit)
    }

    fn snapshot(&self, number: u32) -> impl ScanRemains<StoreError> {
        let shard = self.shard(number);
        move |table, range: Range<&[u8]>, visit: Visitor| {
            let mut holes = Vec::new();
            if let Some(shard) = shard.as_ref().filter(|_| !range.is_empty()) {
                let walk = Walk { start: range.start, end: Some(range.end), ..Walk::default() };
                let _ = shard.scan(&self.cache, (table, walk, Trust::Outdated), &mut holes, visit)?;
            }
            Ok(holes)
        }
    }

    fn holes(&self) -> Vec<Hole> {
        self.shards().values().flat_map(|shard| shard.holes().cloned()).collect()
    }

    fn scrub(&self, number: u32) -> Result<Scrubbed, StoreError> {
        self.scrub_names(number)?;
        let Some(shard) = self.shard(number) else { return Ok(Scrubbed::default()) };
        let (bytes, mut holes) = shard.scrub(&self.cache)?;
        self.scrubbed_bytes.fetch_add(bytes, Relaxed);
        drop(shard);
        if self.in_turn(number, || self.rewrite_if(number, |shard| shard.file.is_flawed()))? {
            holes = self.shard(number).iter().flat_map(|shard| shard.holes().cloned()).collect();
        }
        Ok(Scrubbed { bytes, next: None, holes })
    }

    fn scrub_slice(&self, number: u32, from: ScrubCursor, max_bytes: u64) -> Result<Scrubbed, StoreError> {
        if from == ScrubCursor::default() {
            self.scrub_names(number)?;
        }
        let Some(shard) = self.shard(number) else { return Ok(Scrubbed::default()) };
        let (bytes, next) = shard.scrub_slice(&self.cache, from, max_bytes)?;
        self.scrubbed_bytes.fetch_add(bytes, Relaxed);
        if shard.file.is_flawed() {
            drop(shard);
            return self.scrub(number);
        }
        Ok(Scrubbed { bytes, holes: shard.holes().filter(|_| next.is_none()).cloned().collect(), next })
    }

    fn distrust_base(&self, number: u32) {
        if let Some(shard) = self.shards.write().unwrap_or_else(PoisonError::into_inner).get_mut(&number) {
            [Table::Bases, Table::Objects].into_iter().for_each(|table| Arc::make_mut(shard).distrust(table));
        }
    }

    fn narrow(&self, number: u32, id: u64, rest: Vec<Hole>) -> Result<Vec<Hole>, StoreError> {
        self.in_turn(number, || {
            // A loss is recorded, and its file set aside, before any of it is called repaired.
            let is_unrecorded =
                |shard: &Shard| shard.file.is_flawed() || shard.has_lost_rows_of(shard.file.id);
            self.rewrite_if(number, is_unrecorded)?;
            let Some(old) = self.shard(number) else { return Ok(Vec::new()) };
            if is_unrecorded(&old) {
                return Ok(old.scrub(&self.cache)?.1);
            }
            match old.narrowed(id, &rest).and_then(|new| self.commit(&old, new)) {
                Err(StoreError::Full) => old.file.discard_from(old.bytes()),
                other => _ = other?,
            }
            Ok(self.shard(number).iter().flat_map(|shard| shard.holes().cloned()).collect())
        })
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
