//! What the protocol needs from the object store: an ordered key-value store with three tables.
//!
//! Every key starts with its shard, as four big-endian bytes. Hosts never call the store themselves;
//! they hand out jobs that do, so a slow disk holds up only the objects concerned.

use std::ops::{ControlFlow, Range};

use bytes::Bytes;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Table {
    Objects,
    Outcomes,
    Bases,
}

/// One change to the store. A row without a value deletes its key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    pub table: Table,
    pub key: Vec<u8>,
    pub value: Option<Vec<u8>>,
}

pub trait Store {
    type Error;

    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, Self::Error>;

    /// Shows `visit` the key and value of each row in `range`, in order, until it breaks.
    #[allow(clippy::type_complexity)]
    fn scan(
        &self,
        table: Table,
        range: Range<&[u8]>,
        backwards: bool,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Result<(), Self::Error>;

    /// Atomic, and durable when it returns. The rows all belong to one shard; of two with one key, the
    /// later counts.
    fn write(&self, rows: Vec<Row>) -> Result<(), Self::Error>;

    /// Rows of [`Table::Outcomes`] whose value starts with a big-endian `u64` below this may be dropped,
    /// whenever that is convenient.
    fn expire_outcomes(&self, before_unix_millis: u64);
}
