//! The object store, on fjall: one keyspace for each table.

use std::ops::{ControlFlow, Range};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{fs, io};

use bytes::Bytes;
use fjall::compaction::filter::{
    CompactionFilter, CompactionFilterResult, Context, Factory, ItemAccessor, Verdict,
};
use fjall::config::CompressionPolicy;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use trellis_replica::store::{Row, Store, Table};

const IN_GOOD_ORDER: &str = "in-good-order";

#[derive(Clone, Copy, Debug)]
pub struct StoreOptions {
    pub memory_bytes: usize,
}

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("the object store is damaged: {0}")]
    Damaged(String),
    #[error("the object store's disk is full")]
    Full,
    #[error("the object store's disk failed: {0}")]
    Disk(io::Error),
}

impl From<fjall::Error> for StoreError {
    fn from(error: fjall::Error) -> Self {
        match error {
            fjall::Error::Io(error) => Self::Disk(error),
            fjall::Error::Poisoned => Self::Full,
            other => Self::Damaged(other.to_string()),
        }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct StoreStats {
    pub disk_bytes: u64,
    pub memory_bytes: u64,
}

pub struct ObjectStore {
    database: Database,
    tables: Vec<Keyspace>,
    expiry: Expiry,
}

#[derive(Clone, Default)]
struct Expiry(Arc<AtomicU64>);

impl Factory for Expiry {
    fn name(&self) -> &str {
        "expiry"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(self.clone())
    }
}

impl CompactionFilter for Expiry {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> CompactionFilterResult {
        let before = self.0.load(Ordering::Relaxed);
        let expired = item.value()?.first_chunk().is_some_and(|time| u64::from_be_bytes(*time) < before);
        Ok(if expired { Verdict::Destroy } else { Verdict::Keep })
    }
}

impl ObjectStore {
    pub(crate) fn exists(path: &Path) -> bool {
        path.join(IN_GOOD_ORDER).exists()
    }

    pub(crate) fn condemn(path: &Path) -> io::Result<()> {
        fs::remove_file(path.join(IN_GOOD_ORDER))?;
        crate::small_file::sync_parent(&path.join(IN_GOOD_ORDER))
    }

    pub(crate) fn open(path: &Path, options: StoreOptions) -> Result<Self, StoreError> {
        let expiry = Expiry::default();
        let factory: Arc<dyn Factory> = Arc::new(expiry.clone());
        let memory = options.memory_bytes as u64;
        let database = Database::builder(path)
            .cache_size(memory / 2)
            .worker_threads(2)
            .journal_compression(fjall::CompressionType::None)
            .max_journaling_size(128 << 20)
            .with_compaction_filter_factories(Arc::new(move |name| {
                (name == "outcomes").then(|| factory.clone())
            }))
            .open()?;
        let table = |(name, share): (&str, u64)| {
            database.keyspace(name, || {
                KeyspaceCreateOptions::default()
                    .max_memtable_size(memory / share)
                    .data_block_compression_policy(CompressionPolicy::disabled())
            })
        };
        let tables = [("objects", 4), ("outcomes", 16), ("bases", 64)]
            .into_iter()
            .map(table)
            .collect::<Result<_, _>>()?;
        crate::small_file::replace(&path.join(IN_GOOD_ORDER), &[]).map_err(StoreError::Disk)?;
        Ok(Self { database, tables, expiry })
    }

    /// Does upkeep that no write has prompted. Call it every few seconds.
    pub fn tidy(&self) -> Result<(), StoreError> {
        Ok(self.database.persist(PersistMode::Buffer)?)
    }

    /// For shutdown. Writes to fjall fail on a full disk rather than wait, so there is nothing to end.
    pub fn stop_waiting(&self) {}

    pub fn stats(&self) -> StoreStats {
        StoreStats {
            disk_bytes: self.database.disk_space().unwrap_or(0),
            memory_bytes: self.database.cache_size() + self.database.write_buffer_size(),
        }
    }
}

impl Store for ObjectStore {
    type Error = StoreError;

    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        Ok(self.tables[table as usize].get(key)?.map(Bytes::from_owner))
    }

    fn scan(
        &self,
        table: Table,
        range: Range<&[u8]>,
        backwards: bool,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Result<(), StoreError> {
        let mut rows = self.tables[table as usize].range(range);
        while let Some(row) = if backwards { rows.next_back() } else { rows.next() } {
            let (key, value) = row.into_inner()?;
            if visit(&key, &value).is_break() {
                break;
            }
        }
        Ok(())
    }

    fn write(&self, rows: Vec<Row>) -> Result<(), StoreError> {
        let mut batch = self.database.batch().durability(Some(PersistMode::SyncData));
        for Row { table, key, value } in rows {
            match value {
                Some(value) => batch.insert(&self.tables[table as usize], key, value),
                None => batch.remove(&self.tables[table as usize], key),
            }
        }
        Ok(batch.commit()?)
    }

    fn expire_outcomes(&self, before_unix_millis: u64) {
        self.expiry.0.store(before_unix_millis, Ordering::Relaxed);
    }
}
