//! Parity, with which a shard's file mends itself.
//!
//! A replica that is cut off may hold the only copy of an acknowledged edit, and an index or a manifest stands for
//! far more rows than its own bytes. So each write is a *stripe*: whole pages of data, then one page of parity for
//! each [`GROUP_PAGES`] of them. Any one page of a group can be rebuilt from the others. Parity does not say which
//! page is bad; the checksum of the piece that is being read does.

use std::ops::Range;

const GROUP_PAGES: u64 = 32;

/// Where the data of one write lies. Its parity follows at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Stripe {
    pub(super) start: u64,
    pub(super) data_end: u64,
}

pub(super) struct Group {
    pub(super) data: Range<u64>,
    pub(super) parity: u64,
}

impl Stripe {
    pub(super) fn end(self, page: u64) -> u64 {
        self.data_end + (self.data_end - self.start).div_ceil(page * GROUP_PAGES) * page
    }

    pub(super) fn holds(self, offset: u64) -> bool {
        (self.start..self.data_end).contains(&offset)
    }

    /// The groups that have a part of these bytes.
    pub(super) fn groups(self, bytes: Range<u64>, page: u64) -> impl Iterator<Item = Group> {
        let size = page * GROUP_PAGES;
        let end = bytes.end.min(self.data_end);
        ((bytes.start - self.start) / size..(end - self.start).div_ceil(size)).map(move |number| {
            let start = self.start + number * size;
            Group { data: start..self.data_end.min(start + size), parity: self.data_end + number * page }
        })
    }
}

/// What a page of parity starts from. With zeros, a group that was wiped along with its parity would add up.
pub(super) const BLANK: u8 = 0x5a;

pub(super) fn xor_into(sum: &mut [u8], bytes: &[u8]) {
    sum.iter_mut().zip(bytes).for_each(|(sum, byte)| *sum ^= byte);
}

/// The parity of a stripe that is being written.
pub(super) struct Parity {
    page: usize,
    covered: usize,
    pages: Vec<u8>,
}

impl Parity {
    pub(super) fn new(page: u64) -> Self {
        Self { page: page as usize, covered: 0, pages: Vec::new() }
    }

    pub(super) fn add(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let (group, column) = (self.covered / self.page / GROUP_PAGES as usize, self.covered % self.page);
            self.pages.resize((group + 1) * self.page, BLANK);
            let (now, later) = bytes.split_at(bytes.len().min(self.page - column));
            xor_into(&mut self.pages[group * self.page + column..], now);
            (self.covered, bytes) = (self.covered + now.len(), later);
        }
    }

    pub(super) fn pages(&self) -> &[u8] {
        &self.pages
    }
}
