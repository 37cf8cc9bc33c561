//! A leaf is rows laid end to end in the order of their names: a sized name, then a sized body.
//! The sizes are ASCII numbers, so a row whose body is text can be copied into a view as it is.

use std::cmp::Ordering;
use std::ops::Range;

use super::{Body, Verdict};
use crate::wire::{Few, Put, Reader};
use crate::{Malformed, prefetch};

#[derive(Clone, Copy)]
pub(crate) struct Row<'a> {
    /// The name with its size before it.
    pub head: &'a [u8],
    pub name: &'a [u8],
    pub body: &'a [u8],
}

#[derive(Clone, Copy)]
pub(crate) struct Rows<'a>(pub &'a [u8]);

impl<'a> Rows<'a> {
    #[inline(always)]
    fn read(&mut self) -> Result<Row<'a>, Malformed> {
        let mut reader = Reader(self.0);
        let name = reader.ascii_number().and_then(|size| reader.take(size))?;
        let head = &self.0[..self.0.len() - reader.0.len()];
        let body = reader.ascii_number().and_then(|size| reader.take(size))?;
        self.0 = reader.0;
        Ok(Row { head, name, body })
    }

    /// Checks bytes from outside: whole rows in order, each of which passes `check`.
    pub fn check(mut self, mut check: impl FnMut(Row<'a>) -> Result<(), Malformed>) -> Result<(), Malformed> {
        let mut last: &[u8] = &[];
        while !self.0.is_empty() {
            let row = self.read()?;
            if compare(last, row.name).is_ge() {
                return Err(Malformed);
            }
            last = row.name;
            check(row)?;
        }
        Ok(())
    }
}

impl<'a> Iterator for Rows<'a> {
    type Item = Row<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Row<'a>> {
        self.read().ok()
    }
}

pub(crate) fn put_row(out: &mut impl Put, name: &[u8], body: &[u8]) {
    out.put_ascii_number(name.len() as u64);
    out.put(name);
    out.put_ascii_number(body.len() as u64);
    out.put(body);
}

/// Byte order. Names are short, so a word at a time inline beats a call to `memcmp`.
#[inline(always)]
pub(crate) fn compare(mut left: &[u8], mut right: &[u8]) -> Ordering {
    while let (Some((a, left_rest)), Some((b, right_rest))) =
        (left.split_first_chunk(), right.split_first_chunk())
    {
        let (a, b) = (u64::from_be_bytes(*a), u64::from_be_bytes(*b));
        if a != b {
            return a.cmp(&b);
        }
        (left, right) = (left_rest, right_rest);
    }
    left.iter().cmp(right)
}

/// Where the row of that name is, with its body; or the empty place where it would go.
#[inline]
pub(super) fn find<'a>(leaf: &'a [u8], name: &[u8]) -> (Range<usize>, Option<&'a [u8]>) {
    // Each row's place depends on the row before, so a walk over a cold leaf would wait once for every row.
    prefetch(leaf);
    let (mut rows, mut start) = (Rows(leaf), 0);
    while let Some(row) = rows.next() {
        let end = leaf.len() - rows.0.len();
        match compare(row.name, name) {
            Ordering::Less => start = end,
            Ordering::Equal => return (start..end, Some(row.body)),
            Ordering::Greater => break,
        }
    }
    (start..start, None)
}

/// Returns by how many bytes the leaf grew, if it was written to.
pub(super) fn update(
    leaf: &mut Vec<u8>,
    name: &[u8],
    decide: impl FnOnce(Option<&[u8]>, &mut Body) -> Verdict,
) -> Option<isize> {
    let (place, old) = find(leaf, name);
    let mut body = Body::new();
    match (decide(old, &mut body), old) {
        (Verdict::Keep, _) | (Verdict::Delete, None) => None,
        (Verdict::Delete, Some(_)) => Some(splice(leaf, place, &[])),
        (Verdict::Extend { front, replaced }, Some(old)) => {
            Some(extend_body(leaf, place.end - old.len()..place.end, replaced, body.split_at(front)))
        }
        (Verdict::Write, Some(old)) => Some(replace_body(leaf, place.end - old.len()..place.end, &body)),
        (Verdict::Write | Verdict::Extend { .. }, None) => {
            Some(splice(leaf, place, &[&size(name.len()), name, &size(body.len()), &body]))
        }
    }
}

/// Like [`update`], for every row in turn.
pub(super) fn sweep(leaf: &mut Vec<u8>, decide: &mut impl FnMut(Row, &mut Body) -> Verdict) -> Option<isize> {
    prefetch(&leaf[..]);
    let (mut start, mut grown, mut body) = (0, None, Body::new());
    loop {
        let mut rows = Rows(&leaf[start..]);
        let Some(row) = rows.next() else { return grown };
        let (after, end) = (rows.0.len(), leaf.len() - rows.0.len());
        let old_body = end - row.body.len()..end;
        body.clear();
        match decide(row, &mut body) {
            Verdict::Keep => {}
            Verdict::Write => *grown.get_or_insert(0) += replace_body(leaf, old_body, &body),
            Verdict::Extend { front, replaced } => {
                *grown.get_or_insert(0) += extend_body(leaf, old_body, replaced, body.split_at(front))
            }
            Verdict::Delete => *grown.get_or_insert(0) += splice(leaf, start..end, &[]),
        }
        start = leaf.len() - after;
    }
}

#[inline(always)]
fn size(bytes: usize) -> Few {
    let mut size = Few::default();
    size.put_ascii_number(bytes as u64);
    size
}

fn replace_body(leaf: &mut Vec<u8>, old: Range<usize>, body: &[u8]) -> isize {
    if old.len() == body.len() {
        leaf[old].copy_from_slice(body);
        return 0;
    }
    let start = old.start - size(old.len()).len();
    splice(leaf, start..old.end, &[&size(body.len()), body])
}

fn extend_body(
    leaf: &mut Vec<u8>,
    old: Range<usize>,
    replaced: usize,
    (front, back): (&[u8], &[u8]),
) -> isize {
    let (start, new_size) =
        (old.start - size(old.len()).len(), size(old.len() - replaced + front.len() + back.len()));
    splice(leaf, old.end..old.end, &[back]) + splice(leaf, start..old.start + replaced, &[&new_size, front])
}

/// Millions of leaves are in memory at once, so they have little room to spare. An allocator has four sizes to each
/// doubling, and the rest of a size costs nothing.
#[inline]
fn capacity_for(bytes: usize) -> usize {
    let wanted = bytes + 48;
    wanted.next_multiple_of(1 << (wanted.ilog2() - 2))
}

pub(super) fn with_room(rows: &[u8]) -> Vec<u8> {
    let mut leaf = Vec::with_capacity(if rows.is_empty() { 0 } else { capacity_for(rows.len()) });
    leaf.extend_from_slice(rows);
    leaf
}

#[inline]
fn splice(leaf: &mut Vec<u8>, place: Range<usize>, parts: &[&[u8]]) -> isize {
    let added: usize = parts.iter().map(|part| part.len()).sum();
    let (old_len, new_len) = (leaf.len(), leaf.len() - place.len() + added);
    if new_len > leaf.capacity() {
        leaf.reserve_exact(capacity_for(new_len + new_len / 8) - old_len);
    }
    if new_len != old_len {
        leaf.resize(new_len.max(old_len), 0);
        leaf.copy_within(place.end..old_len, place.start + added);
        leaf.truncate(new_len);
    }
    let mut at = place.start;
    for part in parts {
        leaf[at..at + part.len()].copy_from_slice(part);
        at += part.len();
    }
    if new_len < old_len && leaf.capacity() > 2 * capacity_for(new_len) {
        leaf.shrink_to(capacity_for(new_len));
    }
    new_len as isize - old_len as isize
}

/// Cuts rows into leaves of `size` bytes or a row more, each with its first name.
pub(super) fn pieces(mut rest: &[u8], size: usize) -> impl Iterator<Item = (&[u8], &[u8])> {
    std::iter::from_fn(move || {
        let mut rows = Rows(rest);
        let first = rows.next()?.name;
        while rest.len() - rows.0.len() < size && rows.next().is_some() {}
        let piece;
        (piece, rest) = rest.split_at(rest.len() - rows.0.len());
        Some((first, piece))
    })
}
