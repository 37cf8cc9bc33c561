//! A run is some rows of one table and one shard, sorted by key.
//!
//! ```text
//! run        section* index
//! section    block* directory                  up to 256 rows or 128 KiB
//! block      (key length, value length + 1 or 0 for a deletion, key, value)*        about 2 KiB
//!            a patch is such a row with a 0 before it, since no key is empty
//! directory  row count, a 16-bit fingerprint of each key, (rows, bytes) of each block
//! index      (first key, place of the blocks, length of the directory) of each section
//! ```
//!
//! Indexes and directories are what the cache holds: about three bytes for a row. With them, finding a row
//! costs one small read, and finding that it is absent almost never costs any.

use std::ops::Range;

use trellis_replica::store::LASTING;

use super::StoreError;
use super::filter::{Filter, KeyHash};
use super::piece::{Appender, Extent, Fields, put_number};
use super::value::Value;

const SECTION_BYTES: u64 = 128 << 10;

const PATCH: u8 = 0;

pub(super) type Entry<'a> = (&'a [u8], Value<&'a [u8]>);

pub(super) type Fingerprint = [u8; 2];

pub(super) fn fingerprint(key: &[u8]) -> Fingerprint {
    trellis_replica::store::fingerprint(key).to_le_bytes()
}

/// The time at which a row of the outcomes table was recorded.
pub(super) fn recorded_at(value: &[u8]) -> Option<u64> {
    value.first_chunk().copied().map(u64::from_be_bytes)
}

#[derive(Clone, Debug)]
pub(super) struct Run {
    pub(super) index: Extent,
    pub(super) bytes: u64,
    pub(super) values: u64,
    pub(super) deletions: u64,
    /// The latest [`recorded_at`] of its values. If some are [`LASTING`], it is that plus the latest of the others.
    pub(super) latest: Option<u64>,
    pub(super) filter: Option<Filter>,
}

impl Run {
    /// Among the outcomes that can expire.
    pub(super) fn latest_expiring(&self) -> Option<u64> {
        self.latest.filter(|it| *it != LASTING).map(|it| it & !LASTING)
    }
}

pub(super) struct RunWriter<'a, 'file> {
    out: &'a mut Appender<'file>,
    run: Run,
    start: u64,
    index: Vec<u8>,
    section_start: u64,
    fingerprints: Vec<Fingerprint>,
    blocks: Vec<u8>,
    rows_in_block: u64,
    has_lasting: bool,
    /// If the run is to have a filter.
    hashes: Option<Vec<KeyHash>>,
}

impl<'a, 'file> RunWriter<'a, 'file> {
    pub(super) fn new(out: &'a mut Appender<'file>, has_filter: bool) -> Self {
        let start = out.piece_offset();
        let index = Extent { offset: start, length: 0 };
        Self {
            out,
            run: Run { index, bytes: 0, values: 0, deletions: 0, latest: None, filter: None },
            start,
            index: Vec::new(),
            section_start: start,
            fingerprints: Vec::new(),
            blocks: Vec::new(),
            rows_in_block: 0,
            has_lasting: false,
            hashes: has_filter.then(Vec::new),
        }
    }

    /// Keys must rise.
    pub(super) fn push(&mut self, (key, value): Entry) -> Result<(), StoreError> {
        if self.fingerprints.is_empty() {
            put_number(&mut self.index, key.len() as u64);
            self.index.extend_from_slice(key);
        }
        let block = self.out.piece();
        if let Value::Patch(_) = value {
            block.push(PATCH);
        }
        let value = value.bytes();
        put_number(block, key.len() as u64);
        put_number(block, value.map_or(0, |value| value.len() as u64 + 1));
        block.extend_from_slice(key);
        block.extend_from_slice(value.unwrap_or_default());
        self.fingerprints.push(fingerprint(key));
        self.hashes.iter_mut().for_each(|hashes| hashes.push(KeyHash::of(key)));
        self.rows_in_block += 1;
        self.run.values += u64::from(value.is_some());
        self.run.deletions += u64::from(value.is_none());
        match value.and_then(recorded_at) {
            Some(LASTING) => self.has_lasting = true,
            at => self.run.latest = self.run.latest.max(at),
        }

        if self.out.piece_bytes() >= self.out.sizes().block_bytes {
            self.finish_block()?;
        }
        if self.fingerprints.len() == self.out.sizes().section_rows
            || self.out.piece_offset() - self.section_start >= SECTION_BYTES
        {
            self.finish_section()?;
        }
        Ok(())
    }

    /// Returns `None` if the run has no rows, and so was not written.
    pub(super) fn finish(mut self) -> Result<Option<Run>, StoreError> {
        if self.has_lasting {
            self.run.latest = Some(self.run.latest.unwrap_or(0) | LASTING);
        }
        if self.index.is_empty() {
            return Ok(None);
        }
        if !self.fingerprints.is_empty() {
            self.finish_section()?;
        }
        self.out.piece().append(&mut self.index);
        let index = self.out.finish_piece()?;
        let filter = self.hashes.as_deref().map(Filter::of);
        Ok(Some(Run { index, bytes: index.end() - self.start, filter, ..self.run }))
    }

    fn finish_block(&mut self) -> Result<(), StoreError> {
        put_number(&mut self.blocks, std::mem::take(&mut self.rows_in_block));
        put_number(&mut self.blocks, self.out.finish_piece()?.length);
        Ok(())
    }

    fn finish_section(&mut self) -> Result<(), StoreError> {
        if self.rows_in_block > 0 {
            self.finish_block()?;
        }
        let directory = self.out.piece();
        put_number(directory, self.fingerprints.len() as u64);
        directory.extend_from_slice(self.fingerprints.as_flattened());
        directory.append(&mut self.blocks);
        self.fingerprints.clear();
        let directory = self.out.finish_piece()?;
        for number in [self.section_start, directory.offset - self.section_start, directory.length] {
            put_number(&mut self.index, number);
        }
        self.section_start = directory.end();
        Ok(())
    }
}

#[derive(Default)]
pub(super) struct Index {
    bytes: Vec<u8>,
    pub(super) sections: Vec<Section>,
}

pub(super) struct Section {
    first_key: Range<usize>,
    pub(super) blocks: Extent,
    pub(super) directory: Extent,
}

impl Index {
    /// `offset` is the index's own.
    pub(super) fn decode(bytes: Vec<u8>, offset: u64) -> Option<Self> {
        let mut fields = Fields(&bytes);
        let mut sections = Vec::new();
        while !fields.0.is_empty() {
            let key_bytes = fields.number()?;
            let key_start = bytes.len() - fields.0.len();
            let first_key = key_start..key_start + fields.bytes(key_bytes)?.len();
            let blocks = fields.extent_before(offset)?;
            let directory = Extent { offset: blocks.end(), length: fields.number()? };
            sections.push((directory.end() <= offset).then_some(Section { first_key, blocks, directory })?);
        }
        sections.shrink_to_fit();
        Some(Self { bytes, sections })
    }

    /// The number of the one section that could hold `key`.
    pub(super) fn section_of(&self, key: &[u8]) -> Option<usize> {
        self.sections.partition_point(|section| &self.bytes[section.first_key.clone()] <= key).checked_sub(1)
    }

    pub(super) fn first_key(&self, section: usize) -> Option<&[u8]> {
        Some(&self.bytes[self.sections.get(section)?.first_key.clone()])
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.bytes.capacity() + self.sections.capacity() * size_of::<Section>()
    }
}

/// Goes through a section's blocks in order.
pub(super) struct Directory<'a> {
    fingerprints: &'a [Fingerprint],
    blocks: Fields<'a>,
    unvisited: Extent,
}

impl<'a> Directory<'a> {
    pub(super) fn decode(bytes: &'a [u8], section: &Section) -> Option<Self> {
        let mut fields = Fields(bytes);
        let rows = fields.number()?;
        let (fingerprints, _) = fields.bytes(rows.checked_mul(2)?)?.as_chunks();
        Some(Self { fingerprints, blocks: fields, unvisited: section.blocks })
    }

    /// Whether the blocks not yet visited have a row with this fingerprint.
    pub(super) fn may_hold(&self, wanted: Fingerprint) -> bool {
        // With no early exit, this compiles to vector instructions.
        let wanted = u16::from_ne_bytes(wanted);
        self.fingerprints.iter().fold(false, |found, each| found | (u16::from_ne_bytes(*each) == wanted))
    }

    /// All that [`Self::next_block`] has yet to give.
    pub(super) fn blocks(mut self) -> Option<Vec<(Extent, &'a [Fingerprint])>> {
        std::iter::from_fn(|| (self.unvisited.length > 0).then(|| self.next_block())).collect()
    }

    /// The next block and the fingerprints of its rows. `None` means that the directory is malformed.
    pub(super) fn next_block(&mut self) -> Option<(Extent, &'a [Fingerprint])> {
        let fingerprints = self.fingerprints.split_off(..usize::try_from(self.blocks.number()?).ok()?)?;
        let block = Extent { offset: self.unvisited.offset, length: self.blocks.number()? };
        self.unvisited =
            Extent { offset: block.end(), length: self.unvisited.length.checked_sub(block.length)? };
        Some((block, fingerprints))
    }
}

/// Takes the next row off the front of a block.
pub(super) fn next_entry<'a>(block: &mut Fields<'a>) -> Option<Entry<'a>> {
    let is_patch = block.0.strip_prefix(&[PATCH]).map(|rest| block.0 = rest).is_some();
    let (key_bytes, value_bytes) = (block.number()?, block.number()?);
    let key = block.bytes(key_bytes)?;
    match value_bytes.checked_sub(1) {
        Some(value_bytes) if is_patch => Some((key, Value::Patch(block.bytes(value_bytes)?))),
        Some(value_bytes) => Some((key, Value::Whole(block.bytes(value_bytes)?))),
        None => Some((key, Value::Deleted)),
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn hostile_pieces_point_nowhere_outside_their_run(
            bytes in vec(prop_oneof![0..6u8, any::<u8>(), Just(0xff)], 0..40)
        ) {
            if let Some(index) = Index::decode(bytes.clone(), 100) {
                prop_assert!(index.sections.iter().all(|section| section.directory.end() <= 100));
                index.section_of(&bytes);
            }
            let blocks = Extent { offset: 10, length: 10 };
            if let Some(mut directory) = Directory::decode(&bytes, &Section { first_key: 0..0, blocks, directory: blocks }) {
                while let Some((block, _)) = directory.next_block() {
                    prop_assert!(block.offset >= 10 && block.end() <= 20);
                }
            }
            let mut block = Fields(&bytes);
            while next_entry(&mut block).is_some() {}
        }
    }
}
