//! Who made the ids of the edits that a token covers, while some replica may lack those. It needs format 7.
//!
//! No bounded token can hold all those ids, and a [filter](super::unnamed) of them fills up. But every copy of an edit has
//! the same maker and the same time, and a list has few makers. So a token keeps a stretch of time for each maker at each
//! origin. An edit outside of those is surely no copy, however many edits the token covers.

use super::{Extension, Recent, Token};
use crate::bounds::excess;
use crate::wire::{Put, Reader};
use crate::{Dot, Malformed, Origin, RequestId, Seen, Writer};

/// The maker of an id. Two may share one by chance, which can only cause a needless doubt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Mark(u32);

impl Mark {
    /// Of a row that does not say.
    pub const ANY: Self = Self(0);
    /// Of every id that has no mark.
    const NONE: Self = Self(1);
    /// Of the copy for which a node made its id. Only a repeat can be another copy of it.
    pub const FIRST_COPY: Self = Self(2);
    /// Of any other copy under such an id.
    pub const OF_A_NODE: Self = Self(3);

    /// A library ends each of its ids with the same four bytes: this prefix, and so many random bits.
    const PREFIX: u32 = 0x5a8;
    const BITS: u32 = 21;

    pub fn of_id(id: RequestId) -> Self {
        match u128::from_be_bytes(id.0) as u32 {
            _ if id.is_made_by_a_node() => Self::OF_A_NODE,
            end if end >> Self::BITS == Self::PREFIX => Self::of_bits(end),
            _ => Self::NONE,
        }
    }

    pub fn of_writer(writer: Writer) -> Self {
        Self::of_bits(writer.0 as u32)
    }

    fn of_bits(bits: u32) -> Self {
        Self((bits % (1 << Self::BITS)).max(Self::OF_A_NODE.0 + 1))
    }

    fn may_be_of_a_copy(self, other: Self) -> bool {
        match (self, other) {
            (Self::FIRST_COPY, Self::FIRST_COPY) => false,
            (Self::FIRST_COPY, Self::OF_A_NODE) | (Self::OF_A_NODE, Self::FIRST_COPY) => true,
            _ => self == other,
        }
    }

    pub fn write(self, out: &mut impl Put) {
        out.put_number(self.0.into());
    }

    pub fn read(reader: &mut Reader) -> Result<Self, Malformed> {
        reader.number_up_to((1 << Self::BITS) - 1).map(|it| Self(it as u32))
    }
}

/// Some edits of one maker: the first and the last of their ids' times, or of a writer's numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Stretch {
    mark: Mark,
    first: u64,
    last: u64,
}

impl Stretch {
    pub const ANY: Self = Self { mark: Mark::ANY, first: 0, last: 0 };

    pub fn at(mark: Mark, time: u64) -> Self {
        if mark == Mark::ANY { Self::ANY } else { Self { mark, first: time, last: time } }
    }

    fn widen(&mut self, other: Self) {
        (self.first, self.last) = (self.first.min(other.first), self.last.max(other.last));
    }

    fn may_share_an_edit(self, other: Self) -> bool {
        [self.mark, other.mark].contains(&Mark::ANY)
            || self.mark.may_be_of_a_copy(other.mark) && self.first <= other.last && other.first <= self.last
    }

    /// It is short if `near` is a time close to it.
    fn write(self, out: &mut impl Put, near: u64) {
        self.mark.write(out);
        if self.mark != Mark::ANY {
            out.put_signed(self.last.wrapping_sub(near) as i64);
            out.put_number(self.last - self.first);
        }
    }

    fn read(reader: &mut Reader, near: u64) -> Result<Self, Malformed> {
        let mark = Mark::read(reader)?;
        if mark == Mark::ANY {
            return Ok(Self::ANY);
        }
        let last = near.wrapping_add(reader.signed()? as u64);
        Ok(Self { mark, first: last - reader.number_up_to(last)?, last })
    }
}

/// Each stretch with the last dot of its edits, in the order of their origins and marks.
/// If it is empty, nothing is known: a token of format 6 has none.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Makers(Vec<(Dot, Stretch)>);

impl Makers {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn heap_bytes(&self) -> usize {
        self.0.capacity() * size_of::<(Dot, Stretch)>()
    }

    /// Keeps its memory.
    pub fn clear(&mut self) {
        self.0.clear();
    }

    pub fn add(&mut self, dot: Dot, stretch: Stretch) {
        self.insert(dot, stretch);
        while excess!(MAX_MAKERS, self.0.len()) > 0
            && let Some(oldest) = self.oldest_of_the_busiest_origin()
        {
            self.0.retain(|it| *it != oldest);
            self.insert(oldest.0, Stretch::ANY);
        }
    }

    fn insert(&mut self, dot: Dot, stretch: Stretch) {
        match self.0.binary_search_by_key(&(dot.origin, stretch.mark), |it| (it.0.origin, it.1.mark)) {
            Ok(at) => {
                self.0[at].0 = self.0[at].0.max(dot);
                self.0[at].1.widen(stretch);
            }
            Err(at) => self.0.insert(at, (dot, stretch)),
        }
    }

    fn oldest_of_the_busiest_origin(&self) -> Option<(Dot, Stretch)> {
        let is_marked = |it: &&(Dot, Stretch)| it.1 != Stretch::ANY;
        let origins = self.0.chunk_by(|a, b| a.0.origin == b.0.origin);
        let busiest = origins.max_by_key(|it| it.iter().filter(is_marked).count())?;
        busiest.iter().filter(is_marked).min_by_key(|it| it.0).copied()
    }

    pub fn join(&mut self, other: &Self) {
        other.0.iter().for_each(|&(dot, stretch)| self.add(dot, stretch));
    }

    pub fn retain(&mut self, keeps: impl Fn(Dot) -> bool) {
        self.0.retain(|it| keeps(it.0));
    }

    pub fn reaches(&self, dot: Dot) -> bool {
        self.0.iter().any(|it| it.0.origin == dot.origin && it.0 >= dot)
    }

    /// For a binding: those of the `unnamed` edits that a replica lacks.
    pub fn of_lacking(&self, unnamed: &Seen, lacks: impl Fn(Dot) -> bool) -> Stretches {
        let is_of = |origin: Origin| unnamed.get(origin) > 0;
        let lacking = self.0.iter().filter(|it| is_of(it.0.origin) && lacks(it.0));
        match unnamed.iter().all(|dot| self.reaches(dot)) {
            true => lacking.map(|it| it.1).collect(),
            false => Stretches::default(),
        }
    }

    pub fn write<P: Put>(&self, out: &mut P, near: u64, write_dot: impl Fn(&mut P, Dot)) {
        out.put_number(self.0.len() as u64);
        for &(dot, stretch) in &self.0 {
            write_dot(out, dot);
            stretch.write(out, near);
        }
    }

    pub fn read(
        &mut self,
        reader: &mut Reader,
        near: u64,
        read_dot: impl Fn(&mut Reader) -> Result<Dot, Malformed>,
    ) -> Result<(), Malformed> {
        for _ in 0..reader.number()? {
            self.add(read_dot(reader)?, Stretch::read(reader, near)?);
        }
        Ok(())
    }
}

/// One stretch for each mark. If it is empty, the edits may be anyone's.
#[derive(Clone, Debug, Default)]
pub(crate) struct Stretches(Vec<Stretch>);

impl FromIterator<Stretch> for Stretches {
    fn from_iter<T: IntoIterator<Item = Stretch>>(stretches: T) -> Self {
        let mut all = Vec::from_iter(stretches);
        all.sort_unstable_by_key(|it| it.mark);
        all.dedup_by(|next, kept| {
            let is_same = next.mark == kept.mark;
            if is_same {
                kept.widen(*next);
            }
            is_same
        });
        Self(if all.first() == Some(&Stretch::ANY) { Vec::new() } else { all })
    }
}

impl Stretches {
    pub fn iter(&self) -> impl Iterator<Item = Stretch> {
        self.0.iter().copied().chain(self.0.is_empty().then_some(Stretch::ANY))
    }

    pub fn may_have(&self, edit: Stretch) -> bool {
        self.iter().any(|it| it.may_share_an_edit(edit))
    }

    pub fn write(&self, out: &mut impl Put, near: u64) {
        self.0.iter().for_each(|it| it.write(out, near));
    }

    /// Up to the end.
    pub fn read(reader: &mut Reader, near: u64) -> Result<Self, Malformed> {
        std::iter::from_fn(|| (!reader.0.is_empty()).then(|| Stretch::read(reader, near))).collect()
    }
}

impl Extension {
    /// Of an edit that the token names, or has no room to.
    pub(super) fn note_id(&mut self, edit: &Recent) {
        self.ids.join(edit.ids);
        self.makers.add(edit.dot, edit.maker);
        edit.unlisted_makers.iter().for_each(|it| self.makers.join(it));
    }
}

impl Token {
    /// Before it gains a maker. If it has none, the edits that it has covered so far may be anyone's.
    pub(super) fn complete_makers(&mut self) {
        let Some(it) = self.extension.as_deref_mut().filter(|it| it.makers.is_empty()) else { return };
        let covered = self.names.iter().filter_map(|it| it.dot).chain(it.unnamed.dots.iter());
        covered.filter(|dot| !it.spread.has(*dot)).for_each(|dot| it.makers.add(dot, Stretch::ANY));
    }

    /// Before the rest of a join. Two tokens of format 6 must give one of that format.
    pub(super) fn join_makers(&mut self, other: &Self) {
        let has_makers = |token: &Self| token.extension.as_ref().is_some_and(|it| !it.makers.is_empty());
        if has_makers(self) || has_makers(other) {
            let mut other = std::borrow::Cow::Borrowed(other);
            if !has_makers(&other) {
                other.to_mut().complete_makers();
            }
            self.complete_makers();
            other.extension.iter().for_each(|theirs| self.extension_mut().makers.join(&theirs.makers));
        }
    }
}
