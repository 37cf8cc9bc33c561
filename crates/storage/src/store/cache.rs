//! All that the store keeps in memory about its rows: the indexes and directories in use, within a budget.
//!
//! Rows themselves are left to the hosts' caches above and the kernel's below.

use std::sync::Arc;

use foldhash::fast::FixedState;
use quick_cache::{OptionsBuilder, Weighter};

use super::StoreError;
use super::piece::{Extent, FileId, ReadPiece, ShardFile};
use super::run::{Index, Run};

/// The cache's own bookkeeping and the allocator's, for one page.
const OVERHEAD_BYTES: usize = 256;
const USUAL_PAGE_BYTES: usize = 1024;
/// The cache is split into parts with a lock each. A large run's index takes tens of kilobytes, and one that does
/// not fit into its part would be read again for every row.
const MIN_PART_BYTES: usize = 2 << 20;
const MAX_PARTS: usize = 128;

/// No client chooses its keys, so the hash can be fixed, and a simulation then evicts the same pages every time.
pub(super) struct Cache(quick_cache::sync::Cache<(FileId, u64), Page, ByBytes, FixedState>);

#[derive(Clone)]
enum Page {
    Index(Arc<Index>),
    Directory(Arc<[u8]>),
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<(FileId, u64), Page> for ByBytes {
    fn weight(&self, _: &(FileId, u64), page: &Page) -> u64 {
        let bytes = match page {
            Page::Index(index) => index.memory_bytes(),
            Page::Directory(bytes) => bytes.len(),
        };
        (OVERHEAD_BYTES + bytes) as u64
    }
}

impl Cache {
    pub(super) fn new(bytes: usize) -> Self {
        let options = OptionsBuilder::new()
            .estimated_items_capacity(bytes / USUAL_PAGE_BYTES + 1)
            .weight_capacity(bytes as u64)
            .shards((bytes / MIN_PART_BYTES).clamp(1, MAX_PARTS))
            .build()
            .expect("both capacities are given");
        Self(quick_cache::sync::Cache::with_options(
            options,
            ByBytes,
            FixedState::default(),
            Default::default(),
        ))
    }

    pub(super) fn bytes(&self) -> u64 {
        self.0.weight()
    }

    /// `None` means that it is lost.
    pub(super) fn index(&self, file: &ShardFile, run: &Run) -> Result<Option<Arc<Index>>, StoreError> {
        self.index_by(ShardFile::read, file, run)
    }

    pub(super) fn index_by(
        &self,
        read: ReadPiece,
        file: &ShardFile,
        run: &Run,
    ) -> Result<Option<Arc<Index>>, StoreError> {
        let key = (file.id, run.index.offset);
        if let Some(Page::Index(index)) = self.0.get(&key) {
            return Ok(Some(index));
        }
        let index = read(file, run.index)?.and_then(|bytes| Index::decode(bytes, run.index.offset));
        Ok(index.map(Arc::new).inspect(|index| self.0.insert(key, Page::Index(index.clone()))))
    }

    /// `None` means that it is lost.
    pub(super) fn directory(&self, file: &ShardFile, at: Extent) -> Result<Option<Arc<[u8]>>, StoreError> {
        self.directory_by(ShardFile::read, file, at)
    }

    pub(super) fn directory_by(
        &self,
        read: ReadPiece,
        file: &ShardFile,
        at: Extent,
    ) -> Result<Option<Arc<[u8]>>, StoreError> {
        let key = (file.id, at.offset);
        if let Some(Page::Directory(bytes)) = self.0.get(&key) {
            return Ok(Some(bytes));
        }
        let bytes = read(file, at)?.map(Arc::<[u8]>::from);
        Ok(bytes.inspect(|bytes| self.0.insert(key, Page::Directory(bytes.clone()))))
    }

    /// Drops a directory that the disk has lost. Reads would otherwise still find rows that scans do not show, and a
    /// repair, which goes by a scan, would not ask for the lost outcomes of those objects.
    pub(super) fn forget_directory(&self, file: FileId, at: Extent) {
        self.0.remove(&(file, at.offset));
    }

    /// Drops the pages of a run that a merge has replaced, which would otherwise crowd out live ones.
    pub(super) fn forget(&self, file: FileId, run: &Run) {
        if let Some((_, Page::Index(index))) = self.0.remove(&(file, run.index.offset)) {
            for section in &index.sections {
                self.0.remove(&(file, section.directory.offset));
            }
        }
    }
}

#[test]
fn a_small_cache_keeps_pages_as_large_as_the_indexes_of_a_full_shard() {
    let (cache, page) = (Cache::new(2 << 20), Page::Directory(vec![0; 48 << 10].into()));
    (0..12).for_each(|offset| cache.0.insert((FileId { shard: 0, generation: 0 }, offset), page.clone()));
    assert_eq!(cache.0.len(), 12);
}
