//! One shard as of one write: a file, and the runs in it that count.
//!
//! A write appends a run for each table that it touches, then a *manifest* that lists all runs. Once the
//! file has grown by about a quarter, the shard is due to be rewritten into a new one with a single run
//! for each table.
//! Nothing here commits; that is the catalog's part.

use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use trellis_replica::store::{Row, Table};

use super::cache::Cache;
use super::merge::{Walk, merge};
use super::patch;
use super::piece::{Appender, Extent, Fields, FileId, ShardFile, put_number};
use super::run::{Directory, Entry, Fingerprint, Run, RunWriter, fingerprint, next_entry, recorded_at};
use super::value::Value;
use super::{Sizes, StoreError};
use crate::disk::SharedDisk;

const TABLES: [Table; 3] = [Table::Objects, Table::Outcomes, Table::Bases];

/// How much a file may grow before it is rewritten, in percent: this trades disk for CPU. Each file draws
/// its own figure, so that shards do not all reach their largest, or get rewritten, at the same time.
const GROWTH_PERCENT: std::ops::Range<u64> = 10..38;

#[derive(Clone, Default)]
struct Manifest {
    /// The length of the file when it was new and held no garbage, and what patches have added to its rows.
    first_bytes: u64,
    /// For each table, oldest first.
    runs: [Vec<Run>; TABLES.len()],
}

impl Manifest {
    fn encode(&self, bytes: &mut Vec<u8>) {
        put_number(bytes, self.first_bytes);
        for runs in &self.runs {
            put_number(bytes, runs.len() as u64);
            for run in runs {
                let latest = run.latest.map_or(0, |latest| latest.saturating_add(1));
                for number in
                    [run.index.offset, run.index.length, run.bytes, run.values, run.deletions, latest]
                {
                    put_number(bytes, number);
                }
            }
        }
    }

    /// `offset` is the manifest's own, and so exceeds every count in it.
    fn decode(bytes: &[u8], offset: u64) -> Option<Self> {
        let fields = &mut Fields(bytes);
        let count = |fields: &mut Fields| fields.number().filter(|number| *number <= offset);
        let mut manifest = Self { first_bytes: count(fields)?, ..Self::default() };
        for runs in &mut manifest.runs {
            for _ in 0..count(fields)? {
                runs.push(Run {
                    index: fields.extent_before(offset)?,
                    bytes: count(fields)?,
                    values: count(fields)?,
                    deletions: count(fields)?,
                    latest: fields.number()?.checked_sub(1),
                });
            }
        }
        Some(manifest)
    }
}

pub(super) struct Shard {
    pub(super) file: Arc<ShardFile>,
    /// The manifest is the last piece that counts.
    pub(super) manifest_at: Extent,
    manifest: Manifest,
}

impl Shard {
    pub(super) fn create(disk: &dyn SharedDisk, id: FileId, sizes: Sizes) -> Result<Self, StoreError> {
        let file = Arc::new(ShardFile::create(disk, id, sizes)?);
        disk.sync_names().map_err(StoreError::Disk)?;
        Ok(Self { file, manifest_at: Extent { offset: 0, length: 0 }, manifest: Manifest::default() })
    }

    pub(super) fn open(
        disk: &dyn SharedDisk,
        id: FileId,
        sizes: Sizes,
        manifest_at: Extent,
    ) -> Result<Self, StoreError> {
        let file = Arc::new(ShardFile::open(disk, id, sizes, manifest_at.end())?);
        let manifest = Manifest::decode(&file.read(manifest_at)?, manifest_at.offset);
        Ok(Self { manifest: manifest.ok_or_else(|| file.damaged(manifest_at.offset))?, file, manifest_at })
    }

    pub(super) fn bytes(&self) -> u64 {
        self.manifest_at.end()
    }

    pub(super) fn runs(&self, table: Table) -> &[Run] {
        &self.manifest.runs[table as usize]
    }

    pub(super) fn all_runs(&self) -> impl Iterator<Item = &Run> {
        self.manifest.runs.iter().flatten()
    }

    pub(super) fn get(&self, cache: &Cache, table: Table, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        let (wanted, mut patch) = (fingerprint(key), None);
        for run in self.runs(table).iter().rev() {
            let Some(found) = self.find(cache, run, key, wanted)? else { continue };
            let value = match patch.take() {
                Some(newer) => {
                    Value::Patch(newer).over(found.borrowed()).ok_or_else(|| self.file.misfit())?
                }
                None => found,
            };
            match value {
                Value::Patch(so_far) => patch = Some(so_far),
                complete => return Ok(complete.bytes().map(Bytes::from)),
            }
        }
        patch.map_or(Ok(None), |_| Err(self.file.misfit()))
    }

    #[inline]
    fn find(
        &self,
        cache: &Cache,
        run: &Run,
        key: &[u8],
        wanted: Fingerprint,
    ) -> Result<Option<Value<Vec<u8>>>, StoreError> {
        let index = cache.index(&self.file, run)?;
        let Some(section) = index.section_of(key).map(|number| &index.sections[number]) else {
            return Ok(None);
        };
        let malformed = || self.file.damaged(section.blocks.offset);
        let directory = cache.directory(&self.file, section.directory)?;
        let mut directory = Directory::decode(&directory, section).ok_or_else(malformed)?;
        while directory.may_hold(wanted) {
            let block = loop {
                let (block, fingerprints) = directory.next_block().ok_or_else(malformed)?;
                if fingerprints.contains(&wanted) {
                    break self.file.read(block)?;
                }
            };
            let mut rows = Fields(&block);
            while !rows.0.is_empty() {
                let (found, value) = next_entry(&mut rows).ok_or_else(malformed)?;
                if found == key {
                    return Ok(Some(value.map(<[u8]>::to_vec)));
                }
            }
        }
        Ok(None)
    }

    /// The shard with these rows added, synced. They must be sorted by table and key, each key once.
    pub(super) fn with_rows(&self, cache: &Cache, rows: &[Row]) -> Result<Self, StoreError> {
        let mut out = Appender::new(&self.file, self.bytes());
        let mut manifest = self.manifest.clone();
        for rows in rows.chunk_by(|a, b| a.table == b.table) {
            let runs = &mut manifest.runs[rows[0].table as usize];
            if runs.len() >= self.file.sizes.max_runs {
                let young = runs.split_off(first_young(runs));
                let has_older_runs = !runs.is_empty();
                let walk = Walk { has_older_runs, ..Walk::default() };
                let keep = |(_, value): Entry| has_older_runs || value.bytes().is_some();
                runs.extend(self.merge_into(&mut out, cache, &young, walk, keep)?);
            }
            let mut run = RunWriter::new(&mut out);
            for row in rows {
                match self.patch_for(cache, row)? {
                    Some((patch, growth)) => {
                        manifest.first_bytes = manifest.first_bytes.saturating_add_signed(growth);
                        run.push((&row.key, Value::Patch(&patch)))?;
                    }
                    None => {
                        run.push((&row.key, row.value.as_deref().map_or(Value::Deleted, Value::Whole)))?
                    }
                }
            }
            runs.extend(run.finish()?);
        }
        self.finish(out, manifest)
    }

    /// A patch that is worth writing instead of the row, and how much of it is no garbage because the row has grown.
    fn patch_for(&self, cache: &Cache, row: &Row) -> Result<Option<(Vec<u8>, i64)>, StoreError> {
        let is_large =
            |value: &&[u8]| row.table == Table::Objects && value.len() >= self.file.sizes.patched_from_bytes;
        let Some(new) = row.value.as_deref().filter(is_large) else { return Ok(None) };
        let Some(old) = self.get(cache, row.table, &row.key)? else { return Ok(None) };
        let patch = patch::between(&old, new);
        let growth = (new.len() as i64 - old.len() as i64).min(patch.len() as i64);
        Ok((patch.len() < new.len() / 2).then_some((patch, growth)))
    }

    /// Fills the empty shard `next` with this one's live rows, synced.
    pub(super) fn rewritten(
        &self,
        next: &Self,
        cache: &Cache,
        expired_before: u64,
    ) -> Result<Self, StoreError> {
        let mut out = Appender::new(&next.file, 0);
        let mut manifest = Manifest::default();
        for table in TABLES {
            let keep = |(_, value): Entry| {
                value.bytes().is_some_and(|value| !is_expired(table, value, expired_before))
            };
            manifest.runs[table as usize].extend(self.merge_into(
                &mut out,
                cache,
                self.runs(table),
                Walk::default(),
                keep,
            )?);
        }
        next.finish(out, manifest)
    }

    /// Its garbage, as a multiple of what makes a rewrite due.
    pub(super) fn looseness(&self) -> f64 {
        // A deletion is small, but kills a row of the usual size.
        let deleted = self.manifest.runs.iter().map(|runs| {
            let total = |field: fn(&Run) -> u64| runs.iter().map(field).sum::<u64>();
            total(|run| run.deletions).saturating_mul(total(|run| run.bytes) / total(|run| run.values).max(1))
        });
        let garbage = deleted.fold(self.bytes() - self.manifest.first_bytes, u64::saturating_add);
        let percent =
            GROWTH_PERCENT.start + self.file.id.scramble(0) % (GROWTH_PERCENT.end - GROWTH_PERCENT.start);
        garbage as f64
            / self.file.sizes.min_growth_bytes.max(self.manifest.first_bytes / 100 * percent) as f64
    }

    /// Becomes true at most about once in the life of an outcome, since a rewrite leaves one run that
    /// reaches to the present. So a quiet shard keeps no outcome for much more than two lives.
    pub(super) fn has_expired_run(&self, expired_before: u64) -> bool {
        self.runs(Table::Outcomes).iter().any(|run| run.latest.is_some_and(|latest| latest < expired_before))
    }

    fn merge_into(
        &self,
        out: &mut Appender,
        cache: &Cache,
        runs: &[Run],
        walk: Walk,
        keep: impl Fn(Entry) -> bool,
    ) -> Result<Option<Run>, StoreError> {
        let mut run = RunWriter::new(out);
        let copy = |entry: Entry| match keep(entry).then(|| run.push(entry)) {
            Some(Err(error)) => ControlFlow::Break(error),
            _ => ControlFlow::Continue(()),
        };
        match merge(&self.file, cache, runs, walk, copy)? {
            ControlFlow::Break(error) => Err(error),
            ControlFlow::Continue(()) => run.finish(),
        }
    }

    fn finish(&self, mut out: Appender, mut manifest: Manifest) -> Result<Self, StoreError> {
        if self.bytes() == 0 {
            manifest.first_bytes = out.piece_offset();
        }
        manifest.encode(out.piece());
        let manifest_at = out.finish_piece()?;
        out.sync()?;
        Ok(Self { file: self.file.clone(), manifest_at, manifest })
    }
}

fn is_expired(table: Table, value: &[u8], expired_before: u64) -> bool {
    table == Table::Outcomes && recorded_at(value).is_some_and(|at| at < expired_before)
}

/// Where the runs begin that are worth merging: the youngest two, and each older one that is no larger than
/// all after it. A row is thus copied only when its run at least doubles.
fn first_young(runs: &[Run]) -> usize {
    let mut first = runs.len() - 2;
    while first > 0 && runs[first - 1].bytes <= runs[first..].iter().map(|run| run.bytes).sum() {
        first -= 1;
    }
    first
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn a_hostile_manifest_points_nowhere_outside_its_file(
            bytes in vec(prop_oneof![8 => 0..3u8, 1 => any::<u8>(), 1 => Just(0xff)], 0..60)
        ) {
            if let Some(manifest) = Manifest::decode(&bytes, 100) {
                prop_assert!(manifest.runs.iter().flatten().all(|run| run.index.end() <= 100));
            }
        }
    }
}
