//! Walking several runs as if they were one, where the newest row of each key hides the older ones, or patches them.
//! Scans and rewrites both go through here. Each run is read a section at a time. A piece that is lost becomes a
//! [`Gap`], and the walk goes on.

use std::cmp::Ordering;
use std::iter::once;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use trellis_replica::store::{Table, fingerprint};

use super::StoreError;
use super::cache::Cache;
use super::gap::{Gap, hidden_runs};
use super::piece::{CHECKSUM_BYTES, Extent, Fields, ShardFile};
use super::run::{Directory, Entry, Fingerprint, Index, Run, next_entry};
use super::value::Value;

/// The keys to walk, from `start` up to but not including `end`, and in which direction.
#[derive(Clone, Copy, Default)]
pub(super) struct Walk<'a> {
    pub(super) start: &'a [u8],
    pub(super) end: Option<&'a [u8]>,
    pub(super) backwards: bool,
    /// The table has runs before those that are walked. Only then may a patch come out as a patch.
    pub(super) has_older_runs: bool,
}

/// Some runs of one table, oldest first.
#[derive(Clone, Copy)]
pub(super) struct Runs<'a> {
    pub(super) file: &'a ShardFile,
    pub(super) cache: &'a Cache,
    pub(super) table: Table,
    pub(super) runs: &'a [Run],
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Trust {
    Sound,
    /// It lies beneath a gap.
    Outdated,
}

impl Runs<'_> {
    /// Shows `visit` the newest entry of each key, deletions included. Adds what it finds lost to `gaps`.
    pub(super) fn merge<B>(
        self,
        walk: Walk,
        gaps: &mut Vec<Gap>,
        mut visit: impl FnMut(Entry, Trust) -> ControlFlow<B>,
    ) -> Result<ControlFlow<B>, StoreError> {
        let mut cursors = Vec::with_capacity(self.runs.len());
        for (number, run) in self.runs.iter().enumerate() {
            let index = self.cache.index(self.file, run)?;
            gaps.extend(index.is_none().then(|| self.gap(number, run.index)));
            cursors.push(Cursor::new(self, number, index.unwrap_or_default(), walk));
        }
        // The cursors that have an entry left, with the one whose turn it is at the end.
        let mut queue = Vec::with_capacity(cursors.len());
        for number in 0..cursors.len() {
            advance(&mut cursors, &mut queue, number, gaps)?;
        }
        while let Some(newest) = queue.pop() {
            let (key, value) = cursors[newest].entry();
            // Every cursor has come as far as this key, so all gaps that could match it are known.
            let hidden = hidden_runs(gaps, key);
            let flow = if newest >= hidden.unwrap_or(0) && !matches!(value, Value::Patch(_)) {
                visit((key, value), Trust::Sound)
            } else {
                let same_key = queue.iter().rev().take_while(|next| cursors[**next].key() == key);
                let values = once(&newest).chain(same_key).map(|run| (*run, cursors[*run].entry().1));
                let sound = values.clone().take_while(|(run, _)| *run >= hidden.unwrap_or(0));
                let may_be_patch = walk.has_older_runs && hidden.is_none();
                match resolve(sound.map(|(_, value)| value), may_be_patch) {
                    Some(value) => visit((key, value.borrowed()), Trust::Sound),
                    None => {
                        gaps.extend(hidden.is_none().then(|| self.misfit(newest, key)));
                        let remains = newest_remains(&Vec::from_iter(values), gaps, key);
                        remains.map_or(ControlFlow::Continue(()), |it| {
                            visit((key, it.borrowed()), Trust::Outdated)
                        })
                    }
                }
            };
            if let ControlFlow::Break(reason) = flow {
                return Ok(ControlFlow::Break(reason));
            }
            while let Some(hidden) = queue.pop_if(|next| cursors[*next].key() == cursors[newest].key()) {
                advance(&mut cursors, &mut queue, hidden, gaps)?;
            }
            advance(&mut cursors, &mut queue, newest, gaps)?;
        }
        Ok(ControlFlow::Continue(()))
    }

    /// For a lost piece of the run with this number. It matches every key until the caller narrows it.
    fn gap(self, number: usize, piece: Extent) -> Gap {
        self.file.note_flaw();
        let latest = self.runs[number].latest;
        Gap { latest, ..Gap::everything(self.file.id, piece.offset, self.table, number) }
    }

    /// For a patch that passes its check and still fits no row.
    fn misfit(self, number: usize, key: &[u8]) -> Gap {
        let mut gap = self.gap(number, self.runs[number].index);
        (gap.above, gap.hole.keys) = (number + 1, key.to_vec()..[key, &[0]].concat());
        gap.hole.fingerprints = Some(vec![fingerprint(key)]);
        gap
    }
}

/// Puts a key's values together, newest first.
fn resolve<'a>(
    mut values: impl Iterator<Item = Value<&'a [u8]>>,
    may_be_patch: bool,
) -> Option<Value<Vec<u8>>> {
    let newest = values.next()?.map(<[u8]>::to_vec);
    values.try_fold(newest, Value::over).filter(|value| may_be_patch || !matches!(value, Value::Patch(_)))
}

/// The newest version of a key that can still be put together from its values, which are newest first and come with the
/// numbers of their runs. A patch is of no use without the very value that it was made on, so none reaches across a gap.
fn newest_remains(values: &[(usize, Value<&[u8]>)], gaps: &[Gap], key: &[u8]) -> Option<Value<Vec<u8>>> {
    (0..values.len()).find_map(|at| {
        let gaps_below = gaps.iter().filter(|gap| gap.above <= values[at].0 && gap.hole.matches(key));
        let lowest_run = gaps_below.map(|gap| gap.above).max().unwrap_or(0);
        resolve(values[at..].iter().take_while(|(run, _)| *run >= lowest_run).map(|(_, value)| *value), false)
    })
}

fn advance(
    cursors: &mut [Cursor],
    queue: &mut Vec<usize>,
    number: usize,
    gaps: &mut Vec<Gap>,
) -> Result<(), StoreError> {
    if cursors[number].advance(gaps)? {
        let (key, backwards) = (cursors[number].key(), cursors[number].walk.backwards);
        let goes_later = |&other: &usize| match cursors[other].key().cmp(key) {
            Ordering::Equal => other < number,
            order => order.is_lt() == backwards,
        };
        // One run usually holds most rows, so its cursor tends to stay at the end.
        let place = queue.iter().rposition(goes_later).map_or(0, |later| later + 1);
        queue.insert(place, number);
    }
    Ok(())
}

/// Where an entry lies in a cursor's buffer.
struct Place {
    key: Range<usize>,
    value_end: Value<usize>,
}

struct Cursor<'a> {
    runs: Runs<'a>,
    number: usize,
    index: Arc<Index>,
    walk: Walk<'a>,
    unread_sections: Range<usize>,
    buffer: Vec<u8>,
    /// The section's entries still to come, the next one last.
    coming: Vec<Place>,
    current: Place,
}

impl<'a> Cursor<'a> {
    fn new(runs: Runs<'a>, number: usize, index: Arc<Index>, walk: Walk<'a>) -> Self {
        let first = index.section_of(walk.start).unwrap_or(0);
        let end =
            walk.end.map_or(index.sections.len(), |end| index.section_of(end).map_or(0, |last| last + 1));
        Self {
            runs,
            number,
            index,
            walk,
            unread_sections: first..end,
            buffer: Vec::new(),
            coming: Vec::new(),
            current: Place { key: 0..0, value_end: Value::Deleted },
        }
    }

    fn key(&self) -> &[u8] {
        &self.buffer[self.current.key.clone()]
    }

    fn entry(&self) -> Entry<'_> {
        (self.key(), self.current.value_end.map(|end| &self.buffer[self.current.key.end..end]))
    }

    /// Returns false at the end.
    fn advance(&mut self, gaps: &mut Vec<Gap>) -> Result<bool, StoreError> {
        loop {
            if let Some(place) = self.coming.pop() {
                self.current = place;
                return Ok(true);
            }
            let sections = &mut self.unread_sections;
            let Some(number) = (if self.walk.backwards { sections.next_back() } else { sections.next() })
            else {
                return Ok(false);
            };
            self.load(number, gaps)?;
        }
    }

    fn load(&mut self, number: usize, gaps: &mut Vec<Gap>) -> Result<(), StoreError> {
        let (index, file) = (self.index.clone(), self.runs.file);
        let section = &index.sections[number];
        let offset = section.blocks.offset;
        let whole = Extent { offset, length: section.directory.end() - offset };
        if !file.read_unchecked(whole, &mut self.buffer)? {
            self.buffer.fill(0);
        }
        let directory = self.sound(section.directory, offset)?.map(|bytes| self.buffer[bytes].to_vec());
        let directory = directory.as_ref().and_then(|bytes| Directory::decode(bytes, section)?.blocks());
        let Some(blocks) = directory else {
            self.runs.cache.forget_directory(file.id, section.directory);
            gaps.push(self.gap(number, section.directory, None));
            return Ok(());
        };
        for (block, fingerprints) in blocks {
            if self.sound(block, offset)?.and_then(|bytes| self.take_rows(bytes)).is_none() {
                gaps.push(self.gap(number, block, Some(fingerprints)));
            }
        }
        if !self.walk.backwards {
            self.coming.reverse();
        }
        Ok(())
    }

    /// Where in the buffer, which starts at `offset`, the piece lies, once it is checked or mended.
    fn sound(&mut self, piece: Extent, offset: u64) -> Result<Option<Range<usize>>, StoreError> {
        let (start, end) = ((piece.offset - offset) as usize, (piece.end() - offset) as usize);
        if self.runs.file.check(&self.buffer[start..end], piece.offset).is_none() {
            let Some(mended) = self.runs.file.read(piece)? else { return Ok(None) };
            self.buffer[start..end - CHECKSUM_BYTES].copy_from_slice(&mended);
        }
        Ok(Some(start..end - CHECKSUM_BYTES))
    }

    /// `None` means that the block is malformed.
    fn take_rows(&mut self, block: Range<usize>) -> Option<()> {
        let (walk, mut rows) = (self.walk, Fields(&self.buffer[block.clone()]));
        while !rows.0.is_empty() {
            let (key, value) = next_entry(&mut rows)?;
            if (walk.start.is_empty() || walk.start <= key) && walk.end.is_none_or(|end| key < end) {
                let end = block.end - rows.0.len();
                let key_end = end - value.bytes().map_or(0, <[u8]>::len);
                self.coming.push(Place { key: key_end - key.len()..key_end, value_end: value.map(|_| end) });
            }
        }
        Some(())
    }

    fn gap(&self, section: usize, piece: Extent, fingerprints: Option<&[Fingerprint]>) -> Gap {
        let mut gap = self.runs.gap(self.number, piece);
        let first_key = |section| self.index.first_key(section).map(<[u8]>::to_vec);
        let Range { start, end } = gap.hole.keys;
        gap.hole.keys = first_key(section).unwrap_or(start)..first_key(section + 1).unwrap_or(end);
        gap.hole.fingerprints = fingerprints.map(|all| all.iter().copied().map(u16::from_le_bytes).collect());
        gap
    }
}
