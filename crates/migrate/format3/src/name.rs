//! What tells one edit from another, whichever replicas take copies of it.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// An edit's place among its writer's edits to one object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Numbered {
    /// A hash of the writer's name.
    #[serde(with = "postcard::fixint::le")]
    pub writer: u64,
    /// From 1.
    pub number: u64,
}

/// Copies with one name are one edit. An id names an edit, or else its writer and number do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EditName {
    /// A hash of the id. It is 0 without one, and once the id has been forgotten.
    pub(crate) id: u64,
    pub(crate) numbered: Option<Numbered>,
    /// It never had an id.
    pub(crate) by_number: bool,
}

impl EditName {
    pub fn is_same(self, other: Self) -> bool {
        self.key().is_some() && self.key() == other.key()
    }

    /// Equal for copies of one edit.
    #[inline]
    pub(crate) fn key(self) -> Option<u64> {
        match self.numbered {
            Some(it) if self.by_number => Some(xxh3_64_with_seed(&it.number.to_le_bytes(), it.writer)),
            _ => (self.id != 0).then_some(self.id),
        }
    }

    /// Whether this is the later of two edits of one writer. None unless they are that.
    #[inline]
    pub(crate) fn follows(self, other: Self) -> Option<bool> {
        let (mine, theirs) = self.numbered.zip(other.numbered)?;
        (mine.writer == theirs.writer).then_some(mine.number > theirs.number)
    }
}
