//! Which of an item's rows are copies of one edit.

use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::quality::FixedState;
use smallvec::SmallVec;

use super::row::{Row, Rows};

/// Indexes of rows, in the order in which they were noted.
pub(super) type Found = SmallVec<[usize; 2]>;

/// A map from [`Row::twin_key`]. Nearly every edit has one copy, and that takes only a short hash and an index.
#[derive(Clone, Debug, Default)]
pub(super) struct Copies {
    /// The first row with each hash. It may be another edit's, so the row itself must be looked at.
    firsts: HashMap<u32, u32>,
    /// All later rows.
    others: HashMap<(u64, u8, i64), Found>,
}

impl Copies {
    pub fn reserve(&mut self, rows: usize) {
        self.firsts.reserve(rows);
    }

    fn hash(key: (u64, u8, i64)) -> u32 {
        // The tests must meet edits that share a hash.
        FixedState::default().hash_one(key) as u32 & if cfg!(test) { 0xfff } else { u32::MAX }
    }

    /// Says whether the row is a further copy.
    pub fn note(&mut self, rows: &dyn Rows, at: usize) -> bool {
        let Some(key) = rows[at].twin_key() else { return false };
        let first = *self.firsts.entry(Self::hash(key)).or_insert(at as u32) as usize;
        first != at && {
            let others = self.others.entry(key).or_default();
            others.push(at);
            others.len() > 1 || rows[first].twin_key() == Some(key)
        }
    }

    pub fn of(&self, rows: &dyn Rows, row: &Row) -> Found {
        let Some(key) = row.twin_key() else { return Found::new() };
        let first = self.firsts.get(&Self::hash(key)).map(|at| *at as usize);
        let others = self.others.get(&key).into_iter().flatten().copied();
        first.filter(|at| rows[*at].twin_key() == Some(key)).into_iter().chain(others).collect()
    }
}
