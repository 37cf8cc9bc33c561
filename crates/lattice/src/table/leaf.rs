//! A leaf is rows laid end to end in the order of their names: a sized name, then a sized body.
//! The sizes are ASCII numbers, so a row whose body is text can be copied into a view as it is.

use std::cmp::Ordering;
use std::ops::Range;

use super::{Body, Verdict};
use crate::wire::{ASCII_MORE, Few, Put, Reader};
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
    find_at_hand(leaf, name)
}

#[inline]
fn find_at_hand<'a>(leaf: &'a [u8], name: &[u8]) -> (Range<usize>, Option<&'a [u8]>) {
    let mut start = skip_lower(leaf, name);
    let mut rows = Rows(&leaf[start..]);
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

/// Passes the first rows, as far as their sizes are short and the first eight bytes of their names are lower.
#[inline]
fn skip_lower(leaf: &[u8], name: &[u8]) -> usize {
    let padded =
        || name.iter().enumerate().fold(0, |word, (at, byte)| word | u64::from(*byte) << (56 - 8 * at));
    let (wanted, mut start) = (name.first_chunk().map_or_else(padded, |it| u64::from_be_bytes(*it)), 0);
    while let Some(&[size @ 1..ASCII_MORE, ref word @ ..]) =
        leaf.get(start..).and_then(<[u8]>::first_chunk::<9>)
    {
        let (unused_bits, sizes) = (8 * 8u8.saturating_sub(size), start + 1 + usize::from(size));
        if u64::from_be_bytes(*word) >> unused_bits << unused_bits >= wanted {
            break;
        }
        let Some(&[low, high]) = leaf.get(sizes..).and_then(<[u8]>::first_chunk) else { break };
        // Without a branch, since about half of the bodies take two bytes for their size.
        let more = usize::from(low >> 6);
        let high = usize::from(high) & more.wrapping_neg();
        if high >= usize::from(ASCII_MORE) {
            break;
        }
        start = sizes + 1 + more + (usize::from(low & (ASCII_MORE - 1)) | high << 6);
    }
    start
}

/// See [`Table::append`](super::Table::append). Whoever merges edits has asked for the leaf's memory.
#[inline]
pub(super) fn append(
    leaf: &mut Vec<u8>,
    name: &[u8],
    back: &[u8],
    write_front: impl FnOnce(&[u8], &mut Few) -> Option<usize>,
) -> Option<()> {
    let ((place, old), mut front) = (find_at_hand(leaf, name), Few::default());
    let replaced = write_front(old.unwrap_or_default(), &mut front)?;
    match old.map(<[u8]>::len) {
        Some(old) => extend_body(leaf, place.end - old..place.end, replaced, (&front, back)),
        None => {
            splice(leaf, place, &[&size(name.len()), name, &size(front.len() + back.len()), &front, back])
        }
    };
    Some(())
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

/// Like [`update`], for every row in turn. Rows close up as it goes, so each byte moves once unless some row grows.
pub(super) fn sweep(leaf: &mut Vec<u8>, decide: &mut impl FnMut(Row, &mut Body) -> Verdict) -> Option<isize> {
    prefetch(&leaf[..]);
    let (old_len, mut is_written, mut body) = (leaf.len(), false, Body::new());
    // All before `done` is final. What lies between `kept` and `start` has yet to move there.
    let (mut done, mut kept, mut start) = (0, 0, 0);
    loop {
        let mut rows = Rows(&leaf[start..]);
        let Some(row) = rows.next() else { break };
        let (head, mut end) = (row.head.len(), leaf.len() - rows.0.len());
        body.clear();
        let is_deleted = match decide(row, &mut body) {
            Verdict::Keep => {
                start = end;
                continue;
            }
            Verdict::Write => false,
            Verdict::Extend { front, replaced } => {
                body.insert_from_slice(front, &row.body[replaced..]);
                false
            }
            Verdict::Delete => true,
        };
        let moved = kept..if is_deleted { start } else { start + head };
        if done != kept {
            leaf.copy_within(moved.clone(), done);
        }
        done += moved.len();
        if !is_deleted {
            let size = size(body.len());
            if done + size.len() + body.len() > end {
                end = end.wrapping_add_signed(splice(leaf, done..end, &[&size, &body]));
            } else {
                leaf[done..][..size.len()].copy_from_slice(&size);
                leaf[done + size.len()..][..body.len()].copy_from_slice(&body);
            }
            done += size.len() + body.len();
        }
        (is_written, kept, start) = (true, end, end);
    }
    splice(leaf, done..kept, &[]);
    is_written.then_some(leaf.len() as isize - old_len as isize)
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

#[inline]
fn extend_body(
    leaf: &mut Vec<u8>,
    old: Range<usize>,
    replaced: usize,
    (front, back): (&[u8], &[u8]),
) -> isize {
    let (start, new_size) =
        (old.start - size(old.len()).len(), size(old.len() - replaced + front.len() + back.len()));
    let (grown, place) = (splice(leaf, old.end..old.end, &[back]), start..old.start + replaced);
    if place.len() != new_size.len() + front.len() {
        return grown + splice(leaf, place, &[&new_size, front]);
    }
    // These are three or four bytes.
    leaf[place].iter_mut().zip(new_size.iter().chain(front)).for_each(|(old, new)| *old = *new);
    grown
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
