//! Opening a store, whatever has become of its files. Damage here costs one shard at worst, and never the store.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use trellis_replica::store::Table;

use super::cache::Cache;
use super::catalog::{self, Catalog, Pointer};
use super::piece::{FileId, ShardFile, Written};
use super::shard::Shard;
use super::{REMAINS, Sizes, StoreError};
use crate::disk::SharedDisk;
use crate::small_file::DRAFT;

pub(super) struct Opened {
    pub(super) catalog: Catalog,
    pub(super) shards: BTreeMap<u32, Arc<Shard>>,
    pub(super) catalog_was_damaged: bool,
}

pub(super) fn open(disk: &Arc<dyn SharedDisk>, cache: &Cache, sizes: Sizes) -> Result<Opened, StoreError> {
    let slots = Catalog::read(&**disk)?;
    let names = disk.names()?;
    let mut files: Vec<FileId> = names.iter().filter_map(|name| FileId::from_name(name)).collect();
    files.sort_unstable();

    let mut pointers: Vec<Pointer> = slots.iter().flatten().flatten().copied().collect();
    let mut shards = BTreeMap::new();
    for pointer in &pointers {
        shards.insert(pointer.file.shard, as_committed(&**disk, sizes, *pointer)?);
    }
    // Slots are taken in order, so no committed one follows an unused one. Damage there has lost nothing, and to look
    // for it in the files would take a first write that never ended for a loss.
    let first_unused = slots.iter().position(|slot| *slot == Some(None)).unwrap_or(slots.len());
    let may_lack_shards = slots[..first_unused].contains(&None);
    let is_intact = !slots.contains(&None);
    // A loss of power may keep the later of two first commits. Its shard would then get a second slot, in the gap.
    let has_gap = slots[first_unused..].iter().flatten().any(Option::is_some);
    let intact = slots.into_iter().collect::<Option<Vec<_>>>().filter(|_| !has_gap);
    for files in files.chunk_by(|a, b| a.shard == b.shard).filter(|_| may_lack_shards) {
        if !shards.contains_key(&files[0].shard) {
            let (shard, pointer) = from_files(&**disk, sizes, files)?;
            pointers.push(pointer);
            shards.insert(pointer.file.shard, shard);
        }
    }
    let catalog = match intact {
        Some(slots) => Catalog::open(disk.clone(), slots)?,
        None => Catalog::create(disk.clone(), pointers)?,
    };

    // A crash during a rewrite leaves either the unfinished file or the replaced one.
    for file in &files {
        let current = shards.get(&file.shard);
        if current.is_none_or(|shard| shard.file.id != *file) {
            let may_be_remains = |shard: &Shard| shard.file.is_flawed() || shard.has_lost_rows_of(*file);
            discard(&**disk, *file, current.is_some_and(may_be_remains))?;
        }
    }
    unless_missing(disk.remove(&format!("{}{DRAFT}", catalog::NAME)))?;

    for (number, shard) in &mut shards {
        // The base says what all the objects have merged, so none can be relied on without it.
        match shard.get(cache, Table::Bases, &number.to_be_bytes()) {
            Err(StoreError::Damaged(_)) => shard.distrust(Table::Objects),
            other => _ = other?,
        }
    }
    let was_new = files.is_empty() && !names.iter().any(|name| name == catalog::NAME);
    let shards = shards.into_iter().map(|(number, shard)| (number, Arc::new(shard))).collect();
    Ok(Opened { catalog, shards, catalog_was_damaged: !is_intact && !was_new })
}

/// Removes a file that is no longer current, or keeps it under a name that nothing here touches again.
pub(super) fn discard(disk: &dyn SharedDisk, file: FileId, keep: bool) -> Result<(), StoreError> {
    if !keep {
        return unless_missing(disk.remove(&file.name()));
    }
    let remains = file.name() + REMAINS;
    tracing::error!(remains, "rows of the object store are lost; what is left of their file is kept");
    unless_missing(disk.rename(&file.name(), &remains))
}

fn unless_missing(result: io::Result<()>) -> Result<(), StoreError> {
    match result {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(StoreError::Disk(error)),
        _ => Ok(()),
    }
}

fn as_committed(disk: &dyn SharedDisk, sizes: Sizes, pointer: Pointer) -> Result<Shard, StoreError> {
    let file = match disk.open(&pointer.file.name()) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            return Shard::create(disk, pointer.file, sizes)?.outdated();
        }
        opened => Arc::new(ShardFile::new(pointer.file, sizes, opened?)),
    };
    let Some(shard) = Shard::open(&file, pointer.written)? else {
        return Shard::last_readable(&file, pointer.written.start)?.outdated();
    };
    // The trailer of a write that was never committed must not be found if the catalog is ever lost.
    if file.length()? > shard.bytes() {
        file.discard_from(shard.bytes());
    }
    Ok(shard)
}

/// For a shard whose slot is lost. A whole write may be taken even if it was never committed, since the store is
/// never ahead of the log. But bytes beyond it may be what is left of one that was.
fn from_files(disk: &dyn SharedDisk, sizes: Sizes, files: &[FileId]) -> Result<(Shard, Pointer), StoreError> {
    let mut candidates = Vec::new();
    for id in files {
        let file = Arc::new(ShardFile::new(*id, sizes, disk.open(&id.name())?));
        candidates.push(Shard::last_readable(&file, u64::MAX)?);
    }
    // A later file without a single whole write is a rewrite that never finished.
    let shard = candidates.into_iter().max_by_key(|shard| shard.written.is_some()).expect("it has a file");
    shard.written.map_or(Ok(()), |written| shard.file.write_again(written))?;
    let pointer = |written| Pointer { file: shard.file.id, written };
    match shard.written {
        Some(written) if shard.bytes() >= shard.file.length()? => {
            let pointer = pointer(written);
            Ok((shard, pointer))
        }
        // It points at no manifest, so every start until the next write comes to the same conclusion.
        _ => {
            let pointer = pointer(Written::nowhere(shard.file.length()?));
            Ok((shard.outdated()?, pointer))
        }
    }
}
