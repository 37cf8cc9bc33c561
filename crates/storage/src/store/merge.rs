//! Walking several runs as if they were one, where the newest row of each key hides the older ones, or patches them.
//! Scans and rewrites both go through here. Each run is read a section at a time.

use std::cmp::Ordering;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use super::StoreError;
use super::cache::Cache;
use super::piece::{CHECKSUM_BYTES, Extent, Fields, ShardFile};
use super::run::{Directory, Entry, Index, Run, Section, next_entry};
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

/// Shows `visit` the newest entry of each key, deletions included. `runs` are oldest first.
pub(super) fn merge<B>(
    file: &ShardFile,
    cache: &Cache,
    runs: &[Run],
    walk: Walk,
    mut visit: impl FnMut(Entry) -> ControlFlow<B>,
) -> Result<ControlFlow<B>, StoreError> {
    let mut cursors = runs
        .iter()
        .map(|run| Ok(Cursor::new(file, cache.index(file, run)?, walk)))
        .collect::<Result<Vec<_>, StoreError>>()?;
    // The cursors that have an entry left, with the one whose turn it is at the end.
    let mut queue = Vec::with_capacity(cursors.len());
    for number in 0..cursors.len() {
        advance(&mut cursors, &mut queue, number)?;
    }
    while let Some(newest) = queue.pop() {
        let (key, value) = cursors[newest].entry();
        let flow = match value {
            Value::Patch(patch) => {
                let mut older =
                    queue.iter().rev().map(|next| cursors[*next].entry()).take_while(|it| it.0 == key);
                let value =
                    older.try_fold(Value::Patch(patch.to_vec()), |value, (_, older)| value.over(older));
                let value = value.filter(|value| walk.has_older_runs || matches!(value, Value::Whole(_)));
                visit((key, value.ok_or_else(|| file.misfit())?.borrowed()))
            }
            _ => visit((key, value)),
        };
        if let ControlFlow::Break(reason) = flow {
            return Ok(ControlFlow::Break(reason));
        }
        while let Some(hidden) = queue.pop_if(|next| cursors[*next].key() == cursors[newest].key()) {
            advance(&mut cursors, &mut queue, hidden)?;
        }
        advance(&mut cursors, &mut queue, newest)?;
    }
    Ok(ControlFlow::Continue(()))
}

fn advance(cursors: &mut [Cursor], queue: &mut Vec<usize>, number: usize) -> Result<(), StoreError> {
    if cursors[number].advance()? {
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
    file: &'a ShardFile,
    index: Arc<Index>,
    walk: Walk<'a>,
    unread_sections: Range<usize>,
    buffer: Vec<u8>,
    /// The section's entries still to come, the next one last.
    coming: Vec<Place>,
    current: Place,
}

impl<'a> Cursor<'a> {
    fn new(file: &'a ShardFile, index: Arc<Index>, walk: Walk<'a>) -> Self {
        let first = index.section_of(walk.start).unwrap_or(0);
        let end =
            walk.end.map_or(index.sections.len(), |end| index.section_of(end).map_or(0, |last| last + 1));
        Self {
            file,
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
    fn advance(&mut self) -> Result<bool, StoreError> {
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
            self.load(&self.index.clone().sections[number])?;
        }
    }

    fn load(&mut self, section: &Section) -> Result<(), StoreError> {
        let Self { file, walk, buffer, coming, .. } = self;
        let offset = section.blocks.offset;
        let malformed = || file.damaged(offset);
        file.read_unchecked(Extent { offset, length: section.directory.end() - offset }, buffer)?;
        let within = |piece: Extent| (piece.offset - offset) as usize..(piece.end() - offset) as usize;

        let directory = file.check(&buffer[within(section.directory)], section.directory.offset)?;
        let mut directory = Directory::decode(directory, section).ok_or_else(malformed)?;
        while !directory.is_finished() {
            let (block, _) = directory.next_block().ok_or_else(malformed)?;
            let mut rows = Fields(file.check(&buffer[within(block)], block.offset)?);
            while !rows.0.is_empty() {
                let (key, value) = next_entry(&mut rows).ok_or_else(malformed)?;
                if (walk.start.is_empty() || walk.start <= key) && walk.end.is_none_or(|end| key < end) {
                    let end = within(block).end - CHECKSUM_BYTES - rows.0.len();
                    let key_end = end - value.bytes().map_or(0, <[u8]>::len);
                    coming.push(Place { key: key_end - key.len()..key_end, value_end: value.map(|_| end) });
                }
            }
        }
        if !walk.backwards {
            coming.reverse();
        }
        Ok(())
    }
}
