//! Holes, and their place among a table's runs.
//!
//! A lost piece may have held the latest row of a key, so it hides that key's rows in all older runs. It takes
//! nothing from the rows of newer ones.

use trellis_replica::IdTimes;
use trellis_replica::store::{Hole, Table};

use super::piece::{Fields, FileId, put_number};

/// A hole's id is the generation of the file in which it was found, then the place, then the table.
const GENERATION_SHIFT: u32 = 44;

/// A hole, as its shard keeps it.
#[derive(Clone, Debug)]
pub(super) struct Gap {
    pub(super) hole: Hole,
    /// How many runs lie beneath it.
    pub(super) above: usize,
    /// No lost outcome was recorded later than this.
    pub(super) latest: Option<u64>,
}

impl Gap {
    /// Of all the shard's keys in one table.
    pub(super) fn everything(file: FileId, offset: u64, table: Table, above: usize) -> Self {
        let end = file.shard.checked_add(1).map_or(vec![0xff; 1024], |next| next.to_be_bytes().to_vec());
        let id = file.generation << GENERATION_SHIFT | offset << 2 | table as u64;
        let hole = Hole { id, table, keys: file.shard.to_be_bytes().to_vec()..end, fingerprints: None };
        Self { hole, above, latest: None }
    }

    pub(super) fn was_found_in(&self, file: FileId) -> bool {
        (self.hole.id ^ file.generation << GENERATION_SHIFT) >> GENERATION_SHIFT == 0
    }

    /// Only the latest of its lost rows is known, so the others may be from any earlier time.
    pub(super) fn has_expired(&self, expired: &IdTimes) -> bool {
        self.hole.table == Table::Outcomes && self.latest.is_some_and(|latest| latest < expired.first_gap())
    }

    pub(super) fn encode(&self, bytes: &mut Vec<u8>) {
        let Hole { id, keys, fingerprints, .. } = &self.hole;
        for number in [*id, self.above as u64, self.latest.map_or(0, |latest| latest.saturating_add(1))] {
            put_number(bytes, number);
        }
        for key in [&keys.start, &keys.end] {
            put_number(bytes, key.len() as u64);
            bytes.extend_from_slice(key);
        }
        put_number(bytes, fingerprints.as_ref().map_or(0, |lost| lost.len() as u64 + 1));
        bytes.extend(fingerprints.iter().flatten().flat_map(|fingerprint| fingerprint.to_le_bytes()));
    }

    pub(super) fn decode(fields: &mut Fields, table: Table) -> Option<Self> {
        let (id, above) = (fields.number()?, usize::try_from(fields.number()?).ok()?);
        let latest = fields.number()?.checked_sub(1);
        let mut key = || fields.number().and_then(|length| fields.bytes(length)).map(<[u8]>::to_vec);
        let keys = key()?..key()?;
        let fingerprints = match fields.number()?.checked_sub(1) {
            Some(count) => Some(fields.bytes(count.checked_mul(2)?)?.as_chunks().0),
            None => None,
        };
        let fingerprints = fingerprints.map(|lost| lost.iter().copied().map(u16::from_le_bytes).collect());
        Some(Self { hole: Hole { id, table, keys, fingerprints }, above, latest })
    }
}

/// How many of the oldest runs are hidden for this key, if any gap matches it.
pub(super) fn hidden_runs(gaps: &[Gap], key: &[u8]) -> Option<usize> {
    gaps.iter().filter(|gap| gap.hole.matches(key)).map(|gap| gap.above).max()
}
