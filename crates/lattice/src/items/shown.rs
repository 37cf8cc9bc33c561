//! The items that a large object shows at `merged`, as a view has them.
//!
//! While a region is away nothing is collected, so a busy list has many piles for each item that it shows. A read that
//! walked them would cost more with each minute of the absence.

use std::cmp::Ordering;
use std::ops::Range;

use crate::table::compare;
use crate::wire::{Put, Reader};

/// Each edit searches it, so a longer view is not kept.
pub(super) const MAX_SHOWN_BYTES: usize = 8 << 10;

#[derive(Clone, Debug)]
pub(super) struct Shown(pub Vec<u8>);

impl Shown {
    pub fn set(&mut self, item: &[u8], quantity: i64) {
        let (old, end) = (self.find(0, item), self.0.len());
        put_item(&mut self.0, item, quantity);
        let added = self.0.len() - end;
        self.0[old.end..].rotate_right(added);
        self.0.drain(old);
    }

    /// Where the item is, or the empty place where it would go. All before `start` are earlier items.
    pub fn find(&self, mut start: usize, item: &[u8]) -> Range<usize> {
        let mut reader = Reader(&self.0[start..]);
        while let Ok(name) = reader.ascii_number().and_then(|size| reader.take(size))
            && reader.ascii_number().is_ok()
        {
            let end = self.0.len() - reader.0.len();
            match compare(name, item) {
                Ordering::Less => start = end,
                Ordering::Equal => return start..end,
                Ordering::Greater => break,
            }
        }
        start..start
    }
}

/// Writes nothing for an item that does not show.
pub(super) fn put_item(out: &mut Vec<u8>, item: &[u8], quantity: i64) {
    if quantity > 0 {
        out.put_ascii_number(item.len() as u64);
        out.put(item);
        out.put_ascii_number(quantity as u64);
    }
}
