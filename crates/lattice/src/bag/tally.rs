//! The quantity that a set of dots makes: the largest set, plus every other amount with twins counted once.
//!
//! *Twins* are dots of one item with one id and amount: an edit and its retry at a replica that had not
//! heard of it. Both stay, because a removal may have seen only one of them.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry as Slot;

use foldhash::HashMap;

use super::pile::{Entry, Kind};

/// Adds up a few entries from scratch.
#[inline]
pub(super) fn sum<'a>(entries: impl Iterator<Item = &'a Entry> + Clone) -> i128 {
    let (mut largest_set, mut sum, mut id_bits) = (None, 0, 0_u64);
    for (at, entry) in entries.clone().enumerate() {
        let bit = 1 << (entry.id % 64);
        let has_earlier_twin =
            || entries.clone().take(at).any(|earlier| earlier.twin_key() == entry.twin_key());
        match entry.kind {
            Kind::Set => largest_set = largest_set.max(Some(entry.amount)),
            Kind::Add if id_bits & bit != 0 && has_earlier_twin() => {}
            Kind::Add | Kind::Folded => sum += i128::from(entry.amount),
        }
        id_bits |= bit;
    }
    sum + i128::from(largest_set.unwrap_or(0))
}

/// The same sum, kept up to date as entries come and go, for an item that has many.
#[derive(Clone, Debug, Default)]
pub(super) struct Tally {
    added: i128,
    copies: HashMap<(u64, i64), u32>,
    sets: BTreeMap<i64, u32>,
}

impl Tally {
    pub fn sum(&self) -> i128 {
        self.added + self.sets.last_key_value().map_or(0, |(&largest, _)| i128::from(largest))
    }

    pub fn include(&mut self, entry: &Entry) {
        if entry.kind == Kind::Set {
            *self.sets.entry(entry.amount).or_default() += 1;
            return;
        }
        if let Some(key) = entry.twin_key() {
            let copies = self.copies.entry(key).or_default();
            *copies += 1;
            if *copies > 1 {
                return;
            }
        }
        self.added += i128::from(entry.amount);
    }

    pub fn exclude(&mut self, entry: &Entry) {
        if entry.kind == Kind::Set {
            if let Some(copies @ 2..) = self.sets.remove(&entry.amount) {
                self.sets.insert(entry.amount, copies - 1);
            }
            return;
        }
        if let Some(Slot::Occupied(mut copies)) = entry.twin_key().map(|key| self.copies.entry(key)) {
            if *copies.get() > 1 {
                *copies.get_mut() -= 1;
                return;
            }
            copies.remove();
        }
        self.added -= i128::from(entry.amount);
    }
}
