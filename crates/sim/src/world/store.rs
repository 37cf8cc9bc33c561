//! The ordered key-value store, in memory. A write is atomic and durable, as the real one promises.
//!
//! Like the real one, and with its code, it keeps an object as an old value and a patch. Here that goes for objects
//! of any size, so whatever is read back, listed or compared has been through it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::{Bound, ControlFlow, Range};

use bytes::Bytes;
use trellis_replica::store::{Row, Store, Table};
use trellis_storage::patch;

const FITS: &str = "a patch fits the value that it was made on";

#[derive(Clone, Default)]
pub struct MemoryStore {
    tables: RefCell<[BTreeMap<Vec<u8>, Stored>; 3]>,
    patched: Cell<u64>,
}

#[derive(Clone)]
struct Stored {
    whole: Bytes,
    patch: Option<Bytes>,
}

impl Stored {
    fn value(&self) -> Bytes {
        let patched = |patch: &Bytes| patch::apply(&self.whole, patch).expect(FITS).into();
        self.patch.as_ref().map_or_else(|| self.whole.clone(), patched)
    }

    /// Unless the patch would outgrow the value.
    fn patched_to(&self, value: &[u8]) -> Option<Self> {
        let mut patch = patch::between(&self.value(), value);
        if let Some(older) = &self.patch {
            patch = patch::compose(older, &patch).expect(FITS);
        }
        let patched = (patch.len() < value.len())
            .then(|| Self { whole: self.whole.clone(), patch: Some(patch.into()) })?;
        assert_eq!(patched.value(), value, "a patched row is not what was written");
        Some(patched)
    }
}

impl MemoryStore {
    pub fn values(&self, table: Table) -> Vec<Bytes> {
        self.tables.borrow()[table as usize].values().map(Stored::value).collect()
    }

    /// How many rows were written as patches since the last call.
    pub fn take_patched(&self) -> u64 {
        self.patched.take()
    }
}

impl Store for MemoryStore {
    type Error = Infallible;

    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, Infallible> {
        Ok(self.tables.borrow()[table as usize].get(key).map(Stored::value))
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
            if visit(key, &value.value()).is_break() {
                break;
            }
        }
        Ok(())
    }

    fn write(&self, rows: Vec<Row>) -> Result<(), Infallible> {
        let mut tables = self.tables.borrow_mut();
        for Row { table, key, value } in rows {
            let rows = &mut tables[table as usize];
            let old = rows.remove(&key).filter(|_| table == Table::Objects);
            let Some(value) = value else { continue };
            let patched = old.and_then(|old| old.patched_to(&value));
            self.patched.update(|count| count + u64::from(patched.is_some()));
            rows.insert(key, patched.unwrap_or_else(|| Stored { whole: value.into(), patch: None }));
        }
        Ok(())
    }

    fn expire_outcomes(&self, before_unix_millis: u64) {
        let is_young = |value: &Bytes| {
            value.first_chunk().is_none_or(|time| u64::from_be_bytes(*time) >= before_unix_millis)
        };
        self.tables.borrow_mut()[Table::Outcomes as usize].retain(|_, stored| is_young(&stored.whole));
    }
}
