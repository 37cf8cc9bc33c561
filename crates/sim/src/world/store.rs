//! The ordered key-value store, in memory. A write is atomic and durable, as the real one promises.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::{Bound, ControlFlow, Range};

use bytes::Bytes;
use trellis_replica::store::{Row, Store, Table};

#[derive(Clone, Default)]
pub struct MemoryStore {
    tables: RefCell<[BTreeMap<Vec<u8>, Bytes>; 3]>,
}

impl MemoryStore {
    pub fn values(&self, table: Table) -> Vec<Bytes> {
        self.tables.borrow()[table as usize].values().cloned().collect()
    }
}

impl Store for MemoryStore {
    type Error = Infallible;

    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, Infallible> {
        Ok(self.tables.borrow()[table as usize].get(key).cloned())
    }

    fn scan(
        &self,
        table: Table,
        range: Range<&[u8]>,
        backwards: bool,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Result<(), Infallible> {
        if range.is_empty() {
            return Ok(());
        }
        let tables = self.tables.borrow();
        let bounds = (Bound::Included(range.start), Bound::Excluded(range.end));
        let mut rows = tables[table as usize].range::<[u8], _>(bounds);
        while let Some((key, value)) = if backwards { rows.next_back() } else { rows.next() } {
            if visit(key, value).is_break() {
                break;
            }
        }
        Ok(())
    }

    fn write(&self, rows: Vec<Row>) -> Result<(), Infallible> {
        let mut tables = self.tables.borrow_mut();
        for Row { table, key, value } in rows {
            match value {
                Some(value) => tables[table as usize].insert(key, value.into()),
                None => tables[table as usize].remove(&key),
            };
        }
        Ok(())
    }

    fn expire_outcomes(&self, before_unix_millis: u64) {
        let is_young = |value: &Bytes| {
            value.first_chunk().is_none_or(|time| u64::from_be_bytes(*time) >= before_unix_millis)
        };
        self.tables.borrow_mut()[Table::Outcomes as usize].retain(|_, value| is_young(value));
    }
}
