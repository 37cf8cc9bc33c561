//! The room that compactions borrow.
//!
//! A compaction writes a second copy of its shard before it frees the first. Unchecked, that takes the room of the
//! log on a disk that is far from full. So it gives up before it comes near the end of the disk, and the log does
//! not count what it has borrowed as used, since that is about to come back.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use super::StoreError;
use crate::disk::SharedDisk;

/// Half the log's reserve.
const MAX_KEPT_FREE: u64 = 512 << 20;
const KEPT_FREE_SHARE: u64 = 16;

pub(super) struct Loan<'a> {
    disk: &'a dyn SharedDisk,
    debt: Debt,
    free_at_start: u64,
    kept_free: u64,
    was_refused: AtomicBool,
}

/// Room that counts as free until this is dropped.
pub(super) struct Debt {
    all_loans: Arc<AtomicU64>,
    taken: AtomicU64,
}

impl<'a> Loan<'a> {
    pub(super) fn new(disk: &'a dyn SharedDisk, all_loans: Arc<AtomicU64>) -> Result<Self, StoreError> {
        let space = disk.space()?;
        // On a disk that is already fuller than that, only a compaction can make room.
        let kept_free = MAX_KEPT_FREE.min(space.total / KEPT_FREE_SHARE).min(space.free / 2);
        Ok(Self {
            disk,
            debt: Debt { all_loans, taken: AtomicU64::new(0) },
            free_at_start: space.free,
            kept_free,
            was_refused: AtomicBool::new(false),
        })
    }

    pub(super) fn free_at_start(&self) -> u64 {
        self.free_at_start
    }

    pub(super) fn was_refused(&self) -> bool {
        self.was_refused.load(Relaxed)
    }

    /// Call it before the bytes are written.
    pub(super) fn take(&self, bytes: u64) -> Result<(), StoreError> {
        if self.disk.space()?.free < self.kept_free + bytes {
            self.was_refused.store(true, Relaxed);
            return Err(StoreError::Full);
        }
        self.debt.taken.fetch_add(bytes, Relaxed);
        self.debt.all_loans.fetch_add(bytes, Relaxed);
        Ok(())
    }

    pub(super) fn into_debt(self) -> Debt {
        self.debt
    }
}

impl Drop for Debt {
    fn drop(&mut self) {
        self.all_loans.fetch_sub(self.taken.load(Relaxed), Relaxed);
    }
}

#[test]
fn the_room_of_a_rewritten_file_counts_as_borrowed_until_its_last_reader_is_done() {
    use trellis_replica::store::{Row, Store, Table};

    let temporary = tempfile::tempdir().unwrap();
    let identity = crate::Identity { cluster: "test".into(), node: "one".into() };
    let folder = crate::DataFolder::open(temporary.path(), &identity).unwrap();
    let store = folder.open_store(crate::StoreOptions { memory_bytes: 1 << 20 }).unwrap();
    let row = Row { table: Table::Objects, key: vec![0, 0, 0, 0, 1], value: Some(vec![7; 1000]) };
    store.write(vec![row]).unwrap();
    let reader = store.shard(0);
    assert!(store.rewrite_if(0, |_| true).unwrap());
    assert!(store.borrowed_bytes.load(Relaxed) > 0);
    drop(reader);
    assert_eq!(store.borrowed_bytes.load(Relaxed), 0);
}
