//! A patch makes one value out of another, and is as large as what differs between them.
//!
//! ```text
//! patch    length of the old value, step*
//! step     length of the new bytes, new bytes, length to copy, where from (unless that length is 0)
//! ```
//!
//! "Where from" is counted from the end of the last copy, so it is nearly always one byte. Nothing here knows
//! what the bytes mean: it is enough that an object which changes little encodes to mostly the same bytes.

use std::ops::Range;

use super::piece::{Fields, put_number};

/// The old value is looked up in blocks of this size, so a stretch of twice as much is all but sure to be found.
const BLOCK: usize = 16;

/// The patch that makes `new` out of `old`.
pub fn between(old: &[u8], new: &[u8]) -> Vec<u8> {
    let same_end = common_suffix(old, new);
    let (old_front, new_front) = (&old[..old.len() - same_end], &new[..new.len() - same_end]);
    let (blocks, mut patch) = (Blocks::of(old_front), Writer::new(old.len()));
    let (mut written, mut at) = (0, 0);
    while let Some(block) = new_front[at..].first_chunk() {
        let Some(from) = blocks.find(block) else {
            at += 1;
            continue;
        };
        let before = common_suffix(&old_front[..from], &new_front[written..at]);
        let after = common_prefix(&old_front[from..], &new_front[at..]);
        patch.put(Part::New(&new[written..at - before]));
        patch.put(Part::Copied(from - before..from + after));
        (written, at) = (at + after, at + after);
    }
    patch.put(Part::New(&new_front[written..]));
    patch.put(Part::Copied(old_front.len()..old.len()));
    patch.finish()
}

/// `None` means that the patch is malformed, or was not made on a value like this.
pub fn apply(old: &[u8], patch: &[u8]) -> Option<Vec<u8>> {
    let (_, parts) = read(patch).filter(|(old_bytes, _)| *old_bytes == old.len())?;
    let mut new = Vec::with_capacity(old.len() + patch.len());
    for part in parts {
        new.extend_from_slice(match part {
            Part::New(bytes) => bytes,
            Part::Copied(range) => &old[range],
        });
    }
    Some(new)
}

/// One patch that does what these two do in turn. It needs no value, so it costs only what they are long.
pub fn compose(first: &[u8], second: &[u8]) -> Option<Vec<u8>> {
    let ((old_bytes, first), (middle_bytes, second)) = (read(first)?, read(second)?);
    // Where each of the first patch's parts lies in the value between the two.
    let mut bounds = vec![0usize];
    for part in &first {
        bounds.push(bounds.last()?.checked_add(part.len())?);
    }
    bounds.last().filter(|end| **end == middle_bytes)?;

    let mut patch = Writer::new(old_bytes);
    for part in second {
        let Part::Copied(mut wanted) = part else {
            patch.put(part);
            continue;
        };
        let mut number = bounds.partition_point(|start| *start <= wanted.start) - 1;
        while !wanted.is_empty() {
            let (start, end) = (bounds[number], bounds[number + 1].min(wanted.end));
            patch.put(first[number].slice(wanted.start - start..end - start));
            (wanted.start, number) = (end, number + 1);
        }
    }
    Some(patch.finish())
}

/// A stretch of the new value.
enum Part<'a> {
    New(&'a [u8]),
    Copied(Range<usize>),
}

impl Part<'_> {
    fn len(&self) -> usize {
        match self {
            Self::New(bytes) => bytes.len(),
            Self::Copied(range) => range.len(),
        }
    }

    fn slice(&self, within: Range<usize>) -> Self {
        match self {
            Self::New(bytes) => Self::New(&bytes[within]),
            Self::Copied(range) => Self::Copied(range.start + within.start..range.start + within.end),
        }
    }
}

/// The length of the old value, and parts that copy nothing from outside it.
fn read(patch: &[u8]) -> Option<(usize, Vec<Part<'_>>)> {
    let mut fields = Fields(patch);
    let size = |fields: &mut Fields| usize::try_from(fields.number()?).ok();
    let (old_bytes, mut parts, mut copied_to) = (size(&mut fields)?, Vec::new(), 0usize);
    while !fields.0.is_empty() {
        let new_bytes = fields.number()?;
        parts.push(Part::New(fields.bytes(new_bytes)?));
        let length = size(&mut fields)?;
        if length > 0 {
            let jump = size(&mut fields)?;
            let from = if jump % 2 == 0 {
                copied_to.checked_add(jump / 2)
            } else {
                copied_to.checked_sub(jump / 2)
            }?;
            copied_to = from.checked_add(length).filter(|end| *end <= old_bytes)?;
            parts.push(Part::Copied(from..copied_to));
        }
    }
    Some((old_bytes, parts))
}

/// Joins neighbouring parts into as few steps as it can.
struct Writer {
    patch: Vec<u8>,
    copied_to: usize,
    /// The step that is still open.
    new: Vec<u8>,
    copied: Range<usize>,
}

impl Writer {
    fn new(old_bytes: usize) -> Self {
        let mut patch = Vec::new();
        put_number(&mut patch, old_bytes as u64);
        Self { patch, copied_to: 0, new: Vec::new(), copied: 0..0 }
    }

    fn put(&mut self, part: Part) {
        match part {
            _ if part.len() == 0 => {}
            Part::Copied(range) if self.copied.is_empty() => self.copied = range,
            Part::Copied(range) if self.copied.end == range.start => self.copied.end = range.end,
            Part::New(bytes) if self.copied.is_empty() => self.new.extend_from_slice(bytes),
            part => {
                self.close_step();
                self.put(part);
            }
        }
    }

    fn close_step(&mut self) {
        let (patch, Range { start, end }) = (&mut self.patch, std::mem::take(&mut self.copied));
        put_number(patch, self.new.len() as u64);
        patch.append(&mut self.new);
        put_number(patch, (end - start) as u64);
        if end > start {
            put_number(
                patch,
                (start.abs_diff(self.copied_to) as u64) << 1 | u64::from(start < self.copied_to),
            );
            self.copied_to = end;
        }
    }

    fn finish(mut self) -> Vec<u8> {
        self.close_step();
        self.patch
    }
}

/// Finds most of a value's blocks by their content. One that is missed makes a patch longer, never wrong.
struct Blocks<'a> {
    blocks: &'a [[u8; BLOCK]],
    /// A block's number at the place of its hash. Their count is a power of two.
    places: Vec<u32>,
}

impl<'a> Blocks<'a> {
    const FREE: u32 = u32::MAX;
    /// A block that occurs twice would lead to the wrong one of two rows that look alike.
    const AMBIGUOUS: u32 = u32::MAX - 1;

    fn of(value: &'a [u8]) -> Self {
        let (blocks, _) = value.as_chunks();
        let mut it = Self { blocks, places: vec![Self::FREE; (2 * blocks.len()).next_power_of_two()] };
        for (number, block) in (0..Self::AMBIGUOUS).zip(blocks) {
            let place = it.place(block);
            match it.places[place] {
                Self::FREE => it.places[place] = number,
                known if blocks.get(known as usize) == Some(block) => it.places[place] = Self::AMBIGUOUS,
                _ => {}
            }
        }
        it
    }

    fn place(&self, block: &[u8; BLOCK]) -> usize {
        let words = u128::from_le_bytes(*block);
        let mix = |word: u64| (word ^ word >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (mix(mix(words as u64) ^ (words >> 64) as u64) >> 32) as usize & (self.places.len() - 1)
    }

    /// Where in the value these bytes are.
    fn find(&self, block: &[u8; BLOCK]) -> Option<usize> {
        let number = self.places[self.place(block)] as usize;
        (self.blocks.get(number) == Some(block)).then_some(number * BLOCK)
    }
}

fn common_prefix(a: &[u8], b: &[u8]) -> usize {
    let (left, right) = (a.as_chunks::<BLOCK>().0, b.as_chunks::<BLOCK>().0);
    let same = BLOCK * left.iter().zip(right).take_while(|(a, b)| a == b).count();
    same + a[same..].iter().zip(&b[same..]).take_while(|(a, b)| a == b).count()
}

fn common_suffix(a: &[u8], b: &[u8]) -> usize {
    let (left, right) = (a.as_rchunks::<BLOCK>().1, b.as_rchunks::<BLOCK>().1);
    let same = BLOCK * left.iter().rev().zip(right.iter().rev()).take_while(|(a, b)| a == b).count();
    let (a, b) = (&a[..a.len() - same], &b[..b.len() - same]);
    same + a.iter().rev().zip(b.iter().rev()).take_while(|(a, b)| a == b).count()
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    /// Few letters, so that blocks repeat and mislead.
    fn bytes(most: usize) -> impl Strategy<Value = Vec<u8>> {
        prop_oneof![vec(0..2u8, 0..most), vec(any::<u8>(), 0..most)]
    }

    /// Takes a stretch out, and puts in new bytes and a copy of another stretch.
    type Change = (Index, usize, Vec<u8>, Index, usize);

    fn changes() -> impl Strategy<Value = Vec<Change>> {
        vec((any::<Index>(), 0..60usize, bytes(20), any::<Index>(), prop_oneof![Just(0), 0..100usize]), 0..5)
    }

    fn changed(value: &[u8], changes: Vec<Change>) -> Vec<u8> {
        changes.into_iter().fold(value.to_vec(), |mut value, (at, dropped, mut new, from, copied)| {
            let at = at.index(value.len() + 1);
            new.extend(value.iter().skip(from.index(value.len() + 1)).take(copied));
            value.splice(at..value.len().min(at + dropped), new);
            value
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(3000))]

        #[test]
        fn patches_give_the_last_value_however_they_are_composed(first in bytes(600), history in vec(changes(), 1..6)) {
            let (mut value, mut patches) = (first.clone(), Vec::new());
            for changes in history {
                let next = changed(&value, changes);
                let patch = between(&value, &next);
                prop_assert_eq!(apply(&value, &patch), Some(next.clone()));
                patches.push(patch);
                value = next;
            }
            let forwards = patches.iter().cloned().reduce(|older, newer| compose(&older, &newer).unwrap());
            let backwards = patches.into_iter().rev().reduce(|newer, older| compose(&older, &newer).unwrap());
            prop_assert_eq!(apply(&first, &forwards.unwrap()), Some(value.clone()));
            prop_assert_eq!(apply(&first, &backwards.unwrap()), Some(value));
        }

        #[test]
        fn a_hostile_patch_reads_nothing_outside_its_value(
            [first, second] in [vec(prop_oneof![8 => 0..6u8, 1 => Just(0xff)], 0..12), vec(prop_oneof![8 => 0..6u8, 1 => Just(0xff)], 0..12)]
        ) {
            let old = &[1, 2, 3, 4, 5][..usize::from(first.first().map_or(0, |size| size % 6))];
            let in_turn = apply(old, &first).and_then(|middle| apply(&middle, &second));
            prop_assert_eq!(compose(&first, &second).and_then(|both| apply(old, &both)), in_turn);
        }
    }

    #[test]
    fn a_patch_is_refused_on_a_value_of_another_length() {
        assert_eq!(apply(b"milk and eggs", &between(b"milk", b"milk!")), None);
        assert_eq!(compose(&between(b"milk", b"eggs"), &between(b"bread", b"tea")), None);
    }

    #[test]
    fn a_patch_follows_the_changes_even_among_rows_that_look_alike() {
        let row = |number: u32, amount: u32| format!("organic fair-trade product no. {number:06} x{amount};");
        let old: String = (0..20_000).map(|number| row(number, 1)).collect();
        let kept = (0..20_000).filter(|number| number % 400 != 7);
        let new: String = kept.map(|number| row(number, if number % 400 == 200 { 25 } else { 1 })).collect();
        let patch = between(old.as_bytes(), new.as_bytes());
        assert!(patch.len() < 100 * 30, "100 changes took {} bytes", patch.len());
    }
}
