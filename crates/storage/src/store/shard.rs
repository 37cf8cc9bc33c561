//! One shard as of one write: a file, and the runs in it that count.
//!
//! A write appends a run for each table that it touches, then a *manifest* that lists all runs. Once the
//! file has grown by about a quarter, the shard is due to be rewritten into a new one with a single run
//! for each table.
//! Nothing here commits; that is the catalog's part.

use std::cell::OnceCell;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use trellis_replica::IdTimes;
use trellis_replica::store::{Hole, Row, ScrubCursor, Table, Visitor, WouldBlock};

use super::cache::Cache;
use super::filter::{Filter, KeyHash};
use super::gap::{Gap, hidden_runs};
use super::merge::{Runs, Trust, Walk};
use super::pace::Totals;
use super::parity::Stripe;
use super::patch;
use super::piece::{Appender, Fields, FileId, ReadPiece, ShardFile, Written, put_number};
use super::room::Loan;
use super::run::{Directory, Entry, Fingerprint, Run, RunWriter, fingerprint, next_entry, recorded_at};
use super::value::Value;
use super::{Sizes, StoreError};
use crate::disk::SharedDisk;

const TABLES: [Table; 3] = [Table::Objects, Table::Outcomes, Table::Bases];
/// Room for the indexes that one write reads to find its rows' older versions.
const FRESH_CACHE_BYTES: usize = 2 << 20;

/// How much a file may grow before it is rewritten, in percent: this trades disk for CPU. Each file draws
/// its own figure, so that shards do not all reach their largest, or get rewritten, at the same time.
const GROWTH_PERCENT: std::ops::Range<u64> = 10..38;

#[derive(Clone, Default)]
struct Manifest {
    /// The length of the file when it was new and held no garbage, and what new objects and patches have added to its rows.
    first_bytes: u64,
    /// For each table, oldest first.
    runs: [Vec<Run>; TABLES.len()],
    gaps: [Vec<Gap>; TABLES.len()],
    /// Those that hold any of the runs, and the manifest's own. That one is not written, since it is known before.
    stripes: Vec<Stripe>,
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
        for gaps in &self.gaps {
            put_number(bytes, gaps.len() as u64);
            gaps.iter().for_each(|gap| gap.encode(bytes));
        }
        for Stripe { start, data_end } in &self.stripes {
            put_number(bytes, *start);
            put_number(bytes, data_end - start);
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
                    filter: None,
                });
            }
        }
        for table in TABLES {
            for _ in 0..count(fields)? {
                let runs = manifest.runs[table as usize].len();
                manifest.gaps[table as usize]
                    .push(Gap::decode(fields, table).filter(|gap| gap.above <= runs)?);
            }
        }
        while !fields.0.is_empty() {
            let data = fields.extent_before(offset)?;
            manifest.stripes.push(Stripe { start: data.offset, data_end: data.end() });
        }
        Some(manifest)
    }
}

/// What one run has for a key.
enum Found {
    Value(Value<Vec<u8>>),
    Nothing,
    Unreadable,
}

#[derive(Clone)]
pub(super) struct Shard {
    pub(super) file: Arc<ShardFile>,
    /// The last write that counts, if there is any.
    pub(super) written: Option<Written>,
    /// Where the next write goes.
    end: u64,
    manifest: Manifest,
}

impl Shard {
    pub(super) fn create(disk: &dyn SharedDisk, id: FileId, sizes: Sizes) -> Result<Self, StoreError> {
        let file = Arc::new(ShardFile::new(id, sizes, disk.create(&id.name())?));
        disk.sync_names().map_err(StoreError::Disk)?;
        Ok(Self { file, written: None, end: 0, manifest: Manifest::default() })
    }

    /// As of one write. `None` if that write's manifest is lost.
    pub(super) fn open(file: &Arc<ShardFile>, written: Written) -> Result<Option<Self>, StoreError> {
        let stripe = written.stripe(file.sizes.page_bytes);
        if written.manifest.offset >= file.length()? || written.manifest.length > file.length()? {
            return Ok(None);
        }
        file.note_stripes(&[stripe]);
        let bytes = file.read(written.manifest)?;
        Ok(bytes.and_then(|bytes| Manifest::decode(&bytes, written.manifest.offset)).map(|mut manifest| {
            file.note_stripes(&manifest.stripes);
            manifest.stripes.push(stripe);
            let end = stripe.end(file.sizes.page_bytes);
            Self { file: file.clone(), written: Some(written), end, manifest }
        }))
    }

    /// As of the last write that can be read and ends by `limit`.
    pub(super) fn last_readable(file: &Arc<ShardFile>, mut limit: u64) -> Result<Self, StoreError> {
        while let Some(written) = file.last_write_before(limit)? {
            if let Some(shard) = Self::open(file, written)? {
                return Ok(shard);
            }
            limit = written.start;
        }
        Ok(Self { file: file.clone(), written: None, end: 0, manifest: Manifest::default() })
    }

    /// The shard after later writes have been lost. They may have changed any row. Their remains are left alone.
    pub(super) fn outdated(mut self) -> Result<Self, StoreError> {
        self.end = self.end.max(self.file.length()?.next_multiple_of(self.file.sizes.page_bytes));
        TABLES.into_iter().for_each(|table| self.distrust(table));
        Ok(self)
    }

    /// Puts all of the table beneath a gap. The next write makes that durable.
    pub(super) fn distrust(&mut self, table: Table) {
        self.file.note_flaw();
        let gap = Gap::everything(self.file.id, self.end, table, self.runs(table).len());
        self.manifest.gaps[table as usize].retain(|known| known.hole != gap.hole);
        self.manifest.gaps[table as usize].push(gap);
    }

    pub(super) fn bytes(&self) -> u64 {
        self.end
    }

    fn runs(&self, table: Table) -> &[Run] {
        &self.manifest.runs[table as usize]
    }

    pub(super) fn all_runs(&self) -> impl Iterator<Item = &Run> {
        self.manifest.runs.iter().flatten()
    }

    fn gaps(&self, table: Table) -> &[Gap] {
        &self.manifest.gaps[table as usize]
    }

    /// Those that are recorded.
    pub(super) fn holes(&self) -> impl Iterator<Item = &Hole> {
        self.manifest.gaps.iter().flatten().map(|gap| &gap.hole)
    }

    /// Whether rows were lost from this very file, as far as is recorded.
    pub(super) fn has_lost_rows_of(&self, file: FileId) -> bool {
        self.manifest.gaps.iter().flatten().any(|gap| gap.was_found_in(file))
    }

    fn table<'a>(&'a self, cache: &'a Cache, table: Table) -> Runs<'a> {
        Runs { file: &self.file, cache, table, runs: self.runs(table) }
    }

    pub(super) fn get(&self, cache: &Cache, table: Table, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        let (wanted, hidden, mut patch) = (fingerprint(key), hidden_runs(self.gaps(table), key), None);
        for run in self.runs(table)[hidden.unwrap_or(0)..].iter().rev() {
            let value = match (self.find(ShardFile::read, cache, run, (key, wanted))?, patch.take()) {
                (Found::Nothing, newer) => {
                    patch = newer;
                    continue;
                }
                (Found::Value(found), Some(newer)) => Value::Patch(newer).over(found.borrowed()),
                (Found::Value(found), None) => Some(found),
                (Found::Unreadable, _) => None,
            };
            match value {
                Some(Value::Patch(so_far)) => patch = Some(so_far),
                Some(complete) => return Ok(complete.bytes().map(Bytes::from)),
                None => return self.get_past_damage(cache, table, key),
            }
        }
        if patch.is_some() || hidden.is_some() { self.get_past_damage(cache, table, key) } else { Ok(None) }
    }

    /// Leaves patches, and any table with a gap, to [`Self::get`].
    pub(super) fn get_cached(
        &self,
        cache: &Cache,
        table: Table,
        key: &[u8],
    ) -> Result<Option<Bytes>, WouldBlock> {
        if !self.gaps(table).is_empty() {
            return Err(WouldBlock);
        }
        // Where a run is unreadable, this must find the same hole as any other read.
        let (wanted, hash, is_flawed) = (fingerprint(key), KeyHash::of(key), self.file.is_flawed());
        let may_hold =
            |run: &&Run| is_flawed || run.filter.as_ref().is_none_or(|filter| filter.may_hold(hash));
        for run in self.runs(table).iter().rev().filter(may_hold) {
            match self.find(|file, piece| Ok(file.read_cached(piece)), cache, run, (key, wanted)) {
                Ok(Found::Nothing) => {}
                Ok(Found::Value(Value::Patch(_)) | Found::Unreadable) | Err(_) => return Err(WouldBlock),
                Ok(Found::Value(complete)) => return Ok(complete.bytes().map(Bytes::from)),
            }
        }
        Ok(None)
    }

    /// The length of the longest block that may hold the key. What cannot be read is left for `get` to report.
    pub(super) fn longest_block(&self, cache: &Cache, table: Table, key: &[u8]) -> usize {
        self.blocks_for(cache, table, key).max().unwrap_or(0) as usize
    }

    /// That length for each run that has such a block, oldest first.
    fn blocks_for(&self, cache: &Cache, table: Table, key: &[u8]) -> impl Iterator<Item = u64> {
        let wanted = fingerprint(key);
        let longest_in = move |run: &Run| {
            let index = cache.index(&self.file, run).ok()??;
            let section = &index.sections[index.section_of(key)?];
            let bytes = cache.directory(&self.file, section.directory).ok()??;
            let mut directory = Directory::decode(&bytes, section).filter(|it| it.may_hold(wanted))?;
            let blocks = std::iter::from_fn(|| directory.next_block());
            blocks
                .filter(|(_, fingerprints)| fingerprints.contains(&wanted))
                .map(|(block, _)| block.length)
                .max()
        };
        self.runs(table).iter().filter_map(longest_in)
    }

    /// By a walk, so that a loss has the same name and extent however it is found.
    #[cold]
    fn get_past_damage(&self, cache: &Cache, table: Table, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        let (end, mut gaps) = ([key, &[0]].concat(), self.gaps(table).to_vec());
        let walk = Walk { start: key, end: Some(&end), ..Walk::default() };
        let found = self.table(cache, table).merge(walk, &mut gaps, |(_, value), trust| match trust {
            Trust::Sound => ControlFlow::Break(value.bytes().map(Bytes::copy_from_slice)),
            Trust::Outdated => ControlFlow::Continue(()),
        })?;
        let holes: Vec<Hole> =
            gaps.into_iter().map(|gap| gap.hole).filter(|hole| hole.matches(key)).collect();
        match found {
            ControlFlow::Break(value) => Ok(value),
            ControlFlow::Continue(()) if holes.is_empty() => Ok(None),
            ControlFlow::Continue(()) => Err(StoreError::Damaged(holes)),
        }
    }

    #[inline]
    fn find(
        &self,
        read: ReadPiece,
        cache: &Cache,
        run: &Run,
        (key, wanted): (&[u8], Fingerprint),
    ) -> Result<Found, StoreError> {
        let Some(index) = cache.index_by(read, &self.file, run)? else { return Ok(Found::Unreadable) };
        let Some(section) = index.section_of(key).map(|number| &index.sections[number]) else {
            return Ok(Found::Nothing);
        };
        let directory = cache.directory_by(read, &self.file, section.directory)?;
        let Some(mut directory) = directory.as_ref().and_then(|bytes| Directory::decode(bytes, section))
        else {
            return Ok(Found::Unreadable);
        };
        while directory.may_hold(wanted) {
            let mut blocks = std::iter::from_fn(|| directory.next_block());
            let block = blocks.find(|(_, fingerprints)| fingerprints.contains(&wanted));
            let Some(block) = block.map(|(block, _)| read(&self.file, block)).transpose()?.flatten() else {
                return Ok(Found::Unreadable);
            };
            let mut rows = Fields(&block);
            while !rows.0.is_empty() {
                let Some((found, value)) = next_entry(&mut rows) else { return Ok(Found::Unreadable) };
                if found == key {
                    return Ok(Found::Value(value.map(<[u8]>::to_vec)));
                }
            }
        }
        Ok(Found::Nothing)
    }

    /// Shows `visit` the rows that are trusted as much as `least`. Adds the holes among the keys that it passed.
    pub(super) fn scan(
        &self,
        cache: &Cache,
        (table, walk, least): (Table, Walk, Trust),
        holes: &mut Vec<Hole>,
        visit: Visitor,
    ) -> Result<ControlFlow<()>, StoreError> {
        let mut gaps = self.gaps(table).to_vec();
        let flow = self.table(cache, table).merge(walk, &mut gaps, |(key, value), trust| {
            let value = value.bytes().filter(|_| trust == Trust::Sound || trust == least);
            value.map_or(ControlFlow::Continue(()), |value| visit(key, value)).map_break(|()| key.to_vec())
        })?;
        let was_passed = |hole: &Hole| {
            let (start, end) = (&hole.keys.start[..], &hole.keys.end[..]);
            let before_the_break = match &flow {
                ControlFlow::Break(last) if walk.backwards => &last[..] < end,
                ControlFlow::Break(last) => start <= &last[..],
                ControlFlow::Continue(()) => true,
            };
            before_the_break && walk.start < end && walk.end.is_none_or(|walk_end| start < walk_end)
        };
        holes.extend(gaps.into_iter().map(|gap| gap.hole).filter(was_passed));
        Ok(flow.map_break(drop))
    }

    /// Reads all that counts from the disk. Returns how many bytes that was, and every hole.
    pub(super) fn scrub(&self, cache: &Cache) -> Result<(u64, Vec<Hole>), StoreError> {
        let ((bytes, _), mut holes) = (self.check_parity(0, u64::MAX)?, Vec::new());
        for table in TABLES {
            let everything = (table, Walk::default(), Trust::Sound);
            let _ = self.scan(cache, everything, &mut holes, &mut |_, _| ControlFlow::Continue(()))?;
        }
        Ok((bytes, holes))
    }

    /// Reads about `max_bytes`, and notes a flaw in the file if anything is wrong with them. Returns how many bytes it
    /// was, and where to go on. A file that replaces this one meanwhile was checked as it was copied.
    pub(super) fn scrub_slice(
        &self,
        cache: &Cache,
        from: ScrubCursor,
        max_bytes: u64,
    ) -> Result<(u64, Option<ScrubCursor>), StoreError> {
        let (mut bytes, (first, mut start)) = match from {
            ScrubCursor::Row(table, key) => (0, (table, key)),
            ScrubCursor::Offset(offset) => match self.check_parity(offset, max_bytes)? {
                (bytes, Some(next)) => return Ok((bytes, Some(ScrubCursor::Offset(next)))),
                (bytes, None) => (bytes, (TABLES[0], Vec::new())),
            },
        };
        // Two wrong pages can cancel in their parity, so the rows' checksums must be checked too.
        for table in TABLES.into_iter().filter(|table| *table >= first) {
            let (walk, mut next) = (Walk { start: &start, ..Walk::default() }, None);
            let _ =
                self.scan(cache, (table, walk, Trust::Outdated), &mut Vec::new(), &mut |key, value| {
                    if bytes >= max_bytes {
                        next = Some(ScrubCursor::Row(table, key.to_vec()));
                        return ControlFlow::Break(());
                    }
                    bytes += (key.len() + value.len()) as u64;
                    ControlFlow::Continue(())
                })?;
            if next.is_some() {
                return Ok((bytes, next));
            }
            start.clear();
        }
        Ok((bytes, None))
    }

    /// Of the groups from this offset on. Returns how many bytes it read, and the offset at which it stopped early.
    fn check_parity(&self, from: u64, max_bytes: u64) -> Result<(u64, Option<u64>), StoreError> {
        let (page, mut bytes) = (self.file.sizes.page_bytes, 0);
        for stripe in self.manifest.stripes.iter().filter(|stripe| stripe.data_end > from) {
            for group in stripe.groups(from.max(stripe.start)..stripe.data_end, page) {
                if bytes >= max_bytes {
                    return Ok((bytes, Some(group.data.start)));
                }
                self.file.scrub(&group)?;
                bytes += group.data.end - group.data.start + page;
            }
        }
        Ok((bytes, None))
    }

    /// The shard with the holes of this id replaced by `rest`, synced.
    pub(super) fn narrowed(&self, id: u64, rest: &[Hole]) -> Result<Self, StoreError> {
        let mut manifest = self.manifest.clone();
        for gaps in &mut manifest.gaps {
            let Some(old) = gaps.extract_if(.., |gap| gap.hole.id == id).max_by_key(|gap| gap.above) else {
                continue;
            };
            let table = old.hole.table;
            gaps.extend(rest.iter().map(|hole| Gap { hole: Hole { id, table, ..hole.clone() }, ..old }));
        }
        self.finish(Appender::new(&self.file, self.end, None), manifest)
    }

    /// The shard with these rows added, synced. They must be sorted by table and key, each key once.
    pub(super) fn with_rows(
        &self,
        cache: &Cache,
        rows: &[Row],
        has_room_for_filters: bool,
    ) -> Result<Self, StoreError> {
        let mut out = Appender::new(&self.file, self.end, None);
        out.expect(rows.iter().map(|row| row.key.len() + row.value.as_ref().map_or(0, Vec::len)).sum());
        let mut manifest = self.manifest.clone();
        let fresh = OnceCell::new();
        for rows in rows.chunk_by(|a, b| a.table == b.table) {
            let runs = &mut manifest.runs[rows[0].table as usize];
            let has_filter = has_room_for_filters && rows[0].table == Table::Objects && !runs.is_empty();
            if let Some((first, merged)) = self.merge_young(&mut out, cache, rows[0].table, has_filter)? {
                runs.truncate(first);
                runs.extend(merged);
            }
            let mut run = RunWriter::new(&mut out, has_filter);
            for row in rows {
                match self.patch_for(&fresh, row)? {
                    Some((patch, growth)) => {
                        manifest.first_bytes = manifest.first_bytes.saturating_add_signed(growth);
                        run.push((&row.key, Value::Patch(&patch)))?;
                    }
                    None => {
                        // Or a store that is being filled would be rewritten again and again, and free nothing.
                        if row.table == Table::Objects
                            && self.blocks_for(cache, row.table, &row.key).next().is_none()
                        {
                            manifest.first_bytes +=
                                row.value.as_ref().map_or(0, |it| row.key.len() + it.len()) as u64;
                        }
                        run.push((&row.key, row.value.as_deref().map_or(Value::Deleted, Value::Whole)))?
                    }
                }
            }
            runs.extend(run.finish()?);
        }
        self.finish(out, manifest)
    }

    /// If the table has too many runs, writes one to replace those from some number on. It merges nothing across
    /// a gap, and leaves a new gap for a rewrite to record.
    fn merge_young(
        &self,
        out: &mut Appender,
        cache: &Cache,
        table: Table,
        has_filter: bool,
    ) -> Result<Option<(usize, Option<Run>)>, StoreError> {
        let (runs, gaps) = (self.runs(table), self.gaps(table));
        if runs.len() < self.file.sizes.max_runs || self.file.is_flawed() {
            return Ok(None);
        }
        let first = gaps.iter().map(|gap| gap.above).fold(first_young(runs), usize::max);
        let has_older_runs = first > 0 || !gaps.is_empty();
        let (young, mut found) = (Runs { runs: &runs[first..], ..self.table(cache, table) }, Vec::new());
        let keep = |(_, value): Entry, _| has_older_runs || value.bytes().is_some() || table == Table::Bases;
        let run = RunWriter::new(out, has_filter && first > 0);
        let merged = merge_into(run, young, Walk { has_older_runs, ..Walk::default() }, &mut found, keep)?;
        Ok(found.is_empty().then_some((first, merged)))
    }

    /// A patch that is worth writing instead of the row, and how much of it is no garbage because the row has grown.
    ///
    /// A patch is lost with the row beneath it, and the store's cache may still lead to a row that the disk has lost.
    /// So the way there is read again, through a cache that is `fresh` for each write.
    fn patch_for(&self, fresh: &OnceCell<Cache>, row: &Row) -> Result<Option<(Vec<u8>, i64)>, StoreError> {
        let is_large =
            |value: &&[u8]| row.table == Table::Objects && value.len() >= self.file.sizes.patched_from_bytes;
        let Some(new) = row.value.as_deref().filter(is_large) else { return Ok(None) };
        if self.file.is_flawed() {
            return Ok(None);
        }
        let old = match self.get(fresh.get_or_init(|| Cache::new(FRESH_CACHE_BYTES)), row.table, &row.key) {
            Err(StoreError::Damaged(_)) => None,
            other => other?,
        };
        let Some(old) = old else { return Ok(None) };
        let patch = patch::between(&old, new);
        let growth = (new.len() as i64 - old.len() as i64).min(patch.len() as i64);
        Ok((patch.len() < new.len() / 2).then_some((patch, growth)))
    }

    /// Fills the empty shard `next` with this one's live rows, synced. A table with gaps gets two runs: the rows
    /// that may be outdated, beneath all the gaps, and the sound ones above them.
    pub(super) fn rewritten(
        &self,
        next: &Self,
        cache: &Cache,
        loan: &Loan,
        expired: &IdTimes,
    ) -> Result<Self, StoreError> {
        let mut out = Appender::new(&next.file, 0, Some(loan));
        out.expect(self.bytes() as usize);
        let mut manifest = Manifest::default();
        for table in TABLES {
            let (old, walk, mut gaps) =
                (self.table(cache, table), Walk::default(), self.gaps(table).to_vec());
            let is_live =
                |value: Value<&[u8]>| value.bytes().is_some_and(|value| !is_expired(table, value, expired));
            let keep = |(_, value): Entry, trust| trust == Trust::Sound && is_live(value);
            let sound = merge_into(RunWriter::new(&mut out, false), old, walk, &mut gaps, keep)?;
            gaps.retain(|gap| !gap.has_expired(expired));
            let mut outdated = None;
            if !gaps.is_empty() {
                // By key, not by trust: a piece that failed just now may be readable this time.
                let (known, mut found) = (gaps.clone(), self.gaps(table).to_vec());
                let keep = |(key, value): Entry, _| hidden_runs(&known, key).is_some() && is_live(value);
                outdated = merge_into(RunWriter::new(&mut out, false), old, walk, &mut found, keep)?;
                found.retain(|gap| known.iter().all(|known| known.hole != gap.hole));
                gaps.extend(found.into_iter().filter(|gap| !gap.has_expired(expired)));
            }
            gaps.iter_mut().for_each(|gap| gap.above = usize::from(outdated.is_some()));
            manifest.runs[table as usize].extend(outdated.into_iter().chain(sound));
            manifest.gaps[table as usize] = gaps;
        }
        next.finish(out, manifest)
    }

    /// Its garbage, as a multiple of what makes a rewrite due.
    pub(super) fn looseness(&self) -> f64 {
        if self.file.is_flawed() {
            return f64::INFINITY;
        }
        self.garbage() as f64 / self.due_garbage() as f64
    }

    pub(super) fn totals(&self) -> Totals {
        // What a damaged manifest says must not overflow a sum.
        Totals {
            bytes: self.bytes(),
            garbage: self.garbage().min(self.bytes()),
            due_garbage: self.due_garbage(),
            filter_bytes: self.all_runs().flat_map(|run| &run.filter).map(Filter::memory_bytes).sum(),
        }
    }

    fn due_garbage(&self) -> u64 {
        let percent =
            GROWTH_PERCENT.start + self.file.id.scramble(0) % (GROWTH_PERCENT.end - GROWTH_PERCENT.start);
        self.file.sizes.min_growth_bytes.max(self.manifest.first_bytes / 100 * percent)
    }

    /// About how many bytes a rewrite would free.
    pub(super) fn garbage(&self) -> u64 {
        // A deletion is small, but kills a row of the usual size.
        let deleted = self.manifest.runs.iter().map(|runs| {
            let total = |field: fn(&Run) -> u64| runs.iter().map(field).sum::<u64>();
            total(|run| run.deletions).saturating_mul(total(|run| run.bytes) / total(|run| run.values).max(1))
        });
        let page = self.file.sizes.page_bytes;
        let when_new =
            Stripe { start: 0, data_end: self.manifest.first_bytes.next_multiple_of(page) }.end(page);
        deleted.fold(self.bytes().saturating_sub(when_new), u64::saturating_add)
    }

    /// Becomes true at most about once in the life of an outcome, since a rewrite leaves one run that
    /// reaches to the present. So a quiet shard keeps no outcome for much more than two lives.
    pub(super) fn has_expired_run(&self, expired: &IdTimes) -> bool {
        self.runs(Table::Outcomes)
            .iter()
            .any(|run| run.latest_expiring().is_some_and(|latest| expired.contains(latest)))
            || self.gaps(Table::Outcomes).iter().any(|gap| gap.has_expired(expired))
    }

    /// Whether it has been written a [`purge_row`](trellis_replica::store::purge_row) since its last rewrite.
    pub(super) fn awaits_purge(&self) -> bool {
        self.runs(Table::Bases).iter().any(|run| run.deletions > 0)
    }

    fn finish(&self, mut out: Appender, mut manifest: Manifest) -> Result<Self, StoreError> {
        let page = self.file.sizes.page_bytes;
        if self.end == 0 {
            manifest.first_bytes = out.piece_offset();
        }
        let Manifest { runs, stripes, .. } = &mut manifest;
        stripes.retain(|stripe| runs.iter().flatten().any(|run| stripe.holds(run.index.offset)));
        manifest.encode(out.piece());
        let written = out.finish()?;
        manifest.stripes.push(written.stripe(page));
        Ok(Self {
            file: self.file.clone(),
            written: Some(written),
            end: written.stripe(page).end(page),
            manifest,
        })
    }
}

fn merge_into(
    mut run: RunWriter,
    runs: Runs,
    walk: Walk,
    gaps: &mut Vec<Gap>,
    keep: impl Fn(Entry, Trust) -> bool,
) -> Result<Option<Run>, StoreError> {
    let copy = |entry: Entry, trust| match keep(entry, trust).then(|| run.push(entry)) {
        Some(Err(error)) => ControlFlow::Break(error),
        _ => ControlFlow::Continue(()),
    };
    match runs.merge(walk, gaps, copy)? {
        ControlFlow::Break(error) => Err(error),
        ControlFlow::Continue(()) => run.finish(),
    }
}

fn is_expired(table: Table, value: &[u8], expired: &IdTimes) -> bool {
    table == Table::Outcomes && recorded_at(value).is_some_and(|at| expired.contains(at))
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
