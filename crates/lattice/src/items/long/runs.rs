//! The packed rows of a long pile, origin by origin. A row is found by its dot, and a clone shares nearly all the bytes.

use std::sync::Arc;

use crate::items::count::Context;
use crate::items::row::{Packed, Row, Rows, unpack};
use crate::items::work::{ROW_COUNTED, ROW_READ};
use crate::wire::Origins;
use crate::{Dot, Origin, Seen, Span};

const CHUNK_BYTES: usize = 512;

#[derive(Clone, Debug, Default)]
pub(in crate::items) struct Runs {
    runs: Vec<(Origin, Vec<Chunk>)>,
    bytes: usize,
}

/// The rows of one dot are in one chunk.
#[derive(Clone, Debug, Default)]
struct Chunk {
    last: u64,
    bytes: Arc<Vec<u8>>,
}

impl Runs {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn heap_bytes(&self) -> usize {
        self.bytes + self.bytes / 4
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        self.runs.iter().flat_map(|(_, chunks)| chunks).for_each(|chunk| out.extend_from_slice(&chunk.bytes));
    }

    pub fn push(&mut self, row: Packed) {
        let at = self.runs.iter().rposition(|(origin, _)| *origin == row.dot.origin).unwrap_or_else(|| {
            self.runs.push((row.dot.origin, Vec::new()));
            self.runs.len() - 1
        });
        let chunks = &mut self.runs[at].1;
        let is_full =
            |it: &Chunk| it.bytes.len() + row.bytes.len() > CHUNK_BYTES && it.last != row.dot.number;
        if chunks.last().is_none_or(is_full) {
            let room = if chunks.is_empty() { 0 } else { CHUNK_BYTES };
            chunks.push(Chunk { last: 0, bytes: Arc::new(Vec::with_capacity(room)) });
        }
        let chunk = chunks.last_mut().expect("one was just added");
        chunk.last = row.dot.number;
        Arc::make_mut(&mut chunk.bytes).extend_from_slice(row.bytes);
        self.bytes += row.bytes.len();
    }

    /// The rows that `after` does not cover, and that `through` does.
    pub fn between<'a>(
        &'a self,
        origins: Origins<'a>,
        after: &Seen,
        through: Option<&Seen>,
    ) -> impl Iterator<Item = Packed<'a>> {
        self.runs.iter().flat_map(move |(origin, chunks)| {
            let last = through.map_or(u64::MAX, |seen| seen.get(*origin));
            rows_after(chunks, origins, after.get(*origin)).take_while(move |row| row.dot.number <= last)
        })
    }

    pub fn within<'a>(&'a self, origins: Origins<'a>, span: Span) -> impl Iterator<Item = Packed<'a>> {
        let run = self.runs.iter().find(|(origin, _)| *origin == span.origin);
        rows_after(run.map_or(&[], |(_, chunks)| chunks), origins, span.after)
            .take_while(move |row| row.dot.number <= span.last)
    }

    /// The bytes of the rows that `seen` does not cover, a chunk at a time.
    pub fn bytes_beyond<'a>(&'a self, origins: Origins<'a>, seen: &Seen) -> impl Iterator<Item = &'a [u8]> {
        self.runs.iter().flat_map(move |(origin, chunks)| {
            let number = seen.get(*origin);
            let later = &chunks[chunks.partition_point(|chunk| chunk.last <= number)..];
            let (first, whole) = later.split_at(later.len().min(1));
            rows_after(first, origins, number)
                .map(|row| row.bytes)
                .chain(whole.iter().map(|it| &it.bytes[..]))
        })
    }

    pub fn source<'a>(&'a self, cx: Context<'a>) -> Source<'a> {
        Source { cx, runs: self, on_trial: &[] }
    }
}

fn rows_after<'a>(
    chunks: &'a [Chunk],
    origins: Origins<'a>,
    number: u64,
) -> impl Iterator<Item = Packed<'a>> {
    let chunks = chunks[chunks.partition_point(|chunk| chunk.last <= number)..].iter();
    chunks
        .flat_map(move |chunk| Rows { bytes: &chunk.bytes, origins })
        .skip_while(move |row| row.dot.number <= number)
}

/// Where a tally finds the rows that it has taken.
#[derive(Clone, Copy)]
pub(in crate::items) struct Source<'a> {
    pub cx: Context<'a>,
    pub runs: &'a Runs,
    /// Rows that are only being tried.
    pub on_trial: &'a [Row<'a>],
}

impl<'a> Source<'a> {
    pub fn rows_at(self, dot: Dot) -> impl Iterator<Item = Row<'a>> {
        let run = self.runs.runs.iter().rfind(|(origin, _)| *origin == dot.origin);
        let later = rows_after(
            run.map_or(&[], |(_, chunks)| chunks),
            self.cx.seen.origins(),
            dot.number.saturating_sub(1),
        );
        let on_trial = self.on_trial.iter().filter(move |row| row.dot == dot).copied();
        let rows = later.take_while(move |row| row.dot == dot).inspect(move |_| self.cx.work.add(ROW_READ));
        self.cx.work.add(ROW_COUNTED);
        unpack(rows).chain(on_trial)
    }

    pub fn row(self, dot: Dot, part: u8) -> Option<Row<'a>> {
        self.rows_at(dot).find(|row| row.part == part)
    }
}
