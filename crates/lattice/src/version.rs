//! Dots name edits, and a version vector names all the edits that a state has seen.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// One life of one replica. It is never used again after that life, so no dot is ever reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Origin(#[serde(with = "postcard::fixint::le")] pub u64);

impl Origin {
    /// No replica's. Its dots count an object's retirements, and each stands for all that was retired up to it.
    pub const RETIRED: Self = Self(u64::MAX);
    /// No replica may draw an origin with this bit.
    pub const SHADOW_BIT: u64 = 1 << 47;
    /// The origins of an edit's [shadows](Dot::shadows) differ in these. Two incarnations differ in the 44 bits below them too.
    const RUN_BITS: u64 = 7 << Self::RUN_SHIFT;
    const RUN_SHIFT: u32 = 44;
    /// Of every item that `trellis-migrate` has converted.
    pub const MIGRATED: Self = Self(1);
    /// The top 16 bits of a replica's origin are its node. Those that an import makes have these.
    const MADE_BITS: u64 = 0xfffe << 48;

    /// One that no replica draws, and that is the same wherever it is made of the same two numbers.
    pub(crate) fn made(of: u64, role: u64) -> Self {
        Self(Self::MADE_BITS | xxh3_64_with_seed(&of.to_le_bytes(), role) & (Self::SHADOW_BIT - 1))
    }

    pub(crate) fn is_made(self) -> bool {
        self.0 >> 48 == Self::MADE_BITS >> 48
    }

    /// Under which an import brings this origin's edits, if their own dots cannot be merged. An alias is its own alias.
    pub(crate) fn alias(self) -> Self {
        match self.is_made() {
            true => self,
            false => Self(Self::made(self.original().0, 0).0 | self.0 & Self::SHADOW_BIT),
        }
    }

    #[inline]
    pub fn is_shadow(self) -> bool {
        self.0 & Self::SHADOW_BIT != 0 && self != Self::RETIRED
    }

    /// Whether whoever saw a dot of this origin has seen the dot of `other` with the same number: it is the same, or its shadow.
    #[inline]
    pub(crate) fn stands_for(self, other: Self) -> bool {
        self == other || (self.0 ^ other.0) & !Self::RUN_BITS == Self::SHADOW_BIT && other.is_shadow()
    }

    /// Itself, and if it is a shadow, every origin that [stands for](Self::stands_for) it. It does not tell which one made the edits.
    #[inline]
    pub(crate) fn with_originals(self) -> impl Iterator<Item = Self> {
        let originals = self.original().in_each_run().take_while(move |_| self.is_shadow());
        [self].into_iter().chain(originals)
    }

    #[inline]
    fn in_each_run(self) -> impl Iterator<Item = Self> {
        (0..=Self::RUN_BITS >> Self::RUN_SHIFT).map(move |run| Self(self.0 ^ run << Self::RUN_SHIFT))
    }

    /// The one whose first run of shadows it would be, or itself if it is no shadow.
    #[inline]
    pub(crate) fn original(self) -> Self {
        if self.is_shadow() { Self(self.0 & !Self::SHADOW_BIT) } else { self }
    }
}

/// One edit. An origin numbers its edits from 1 across all the objects of a shard,
/// so the numbers that one object sees rise, with jumps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Dot {
    pub origin: Origin,
    pub number: u64,
}

impl Dot {
    pub fn is_edit(&self) -> bool {
        self.origin != Origin::RETIRED
    }

    pub(crate) fn original(self) -> Self {
        Self { origin: self.origin.original(), ..self }
    }

    /// The same edit, merged without its origin's earlier ones because one of those is lost.
    /// An edit that saw a dot has seen its shadow, but a state that has the shadow does not have the dot.
    pub fn shadow(self) -> Self {
        Self { origin: Origin(self.origin.0 | Origin::SHADOW_BIT), ..self }
    }

    /// The dots of which it may be the shadow. Any of them has the same [`shadows`](Self::shadows).
    pub fn originals(self) -> impl Iterator<Item = Self> {
        self.origin.with_originals().skip(1).map(move |origin| Self { origin, ..self })
    }

    /// Its [shadow](Self::shadow) in each *run*, beginning with that one. A shadow has no others.
    ///
    /// A run's numbers only rise. So an edit that turns up after a later one of its origin was saved needs another run.
    pub fn shadows(self) -> impl Iterator<Item = Self> {
        let runs = self.shadow().origin.in_each_run().filter(move |it| self.origin.stands_for(*it));
        runs.map(move |origin| Self { origin, ..self })
    }
}

/// For each origin, the last edit that is included along with all that origin's earlier ones.
#[derive(Debug, Default, PartialEq, Eq, Hash, Serialize)]
pub struct Seen(SmallVec<[Dot; 2]>);

/// A derived clone would round its room up to a power of two.
impl Clone for Seen {
    #[inline]
    fn clone(&self) -> Self {
        match self.0[..] {
            [only] => Self(SmallVec::from_buf_and_len([only; 2], 1)),
            [first, second] => Self(SmallVec::from_buf([first, second])),
            _ => Self(SmallVec::from_slice(&self.0)),
        }
    }

    #[inline]
    fn clone_from(&mut self, source: &Self) {
        if self.0.len() == source.0.len() {
            return self.0.copy_from_slice(&source.0);
        }
        self.0.clear();
        self.0.extend_from_slice(&source.0);
    }
}

impl Seen {
    pub const NONE: Self = Self(SmallVec::new_const());

    #[inline]
    pub fn get(&self, origin: Origin) -> u64 {
        match &self.0[..] {
            dots if dots.len() <= 16 => {
                dots.iter().find(|dot| dot.origin == origin).map_or(0, |dot| dot.number)
            }
            _ => self.get_among_many(origin),
        }
    }

    /// An object's vector has a few origins. An old shard's has hundreds, and two are often compared.
    fn get_among_many(&self, origin: Origin) -> u64 {
        self.0.binary_search_by_key(&origin, |dot| dot.origin).map_or(0, |at| self.0[at].number)
    }

    #[inline]
    pub fn has(&self, dot: Dot) -> bool {
        self.get(dot.origin) >= dot.number
    }

    /// How many of its object's retirements it includes.
    #[inline]
    pub fn retirements(&self) -> u64 {
        self.0.last().filter(|dot| !dot.is_edit()).map_or(0, |dot| dot.number)
    }

    pub fn covers(&self, other: &Self) -> bool {
        other.iter().all(|dot| self.has(dot))
    }

    /// The same without `other`'s retirements.
    #[inline]
    pub fn covers_edits_of(&self, other: &Self) -> bool {
        other.iter().all(|dot| self.has(dot) || !dot.is_edit())
    }

    /// Includes `dot`, and says whether it was new.
    pub fn add(&mut self, dot: Dot) -> bool {
        match self.0.binary_search_by_key(&dot.origin, |known| known.origin) {
            Ok(at) if self.0[at].number < dot.number => self.0[at] = dot,
            Err(at) if dot.number > 0 => self.0.insert(at, dot),
            _ => return false,
        }
        true
    }

    /// Includes all of `other`, and says whether anything was new.
    pub fn join(&mut self, other: &Self) -> bool {
        other.iter().fold(false, |changed, dot| self.add(dot) | changed)
    }

    /// What both have seen.
    pub fn meet(&self, other: &Self) -> Self {
        let mut both = self.clone();
        both.cut_to(other);
        both
    }

    /// Keeps only what `other` has seen too.
    pub(crate) fn cut_to(&mut self, other: &Self) {
        self.0.retain(|dot| {
            dot.number = dot.number.min(other.get(dot.origin));
            dot.number > 0
        });
    }

    /// Keeps its memory.
    #[inline]
    pub(crate) fn clear(&mut self) {
        self.0.clear();
    }

    /// As [`add`](Self::add), for dots that mostly come in order.
    #[inline]
    pub(crate) fn push(&mut self, dot: Dot) {
        match dot.number > 0 && self.0.last().is_none_or(|last| last.origin < dot.origin) {
            true => self.0.push(dot),
            false => _ = self.add(dot),
        }
    }

    /// Has only these afterwards, in the memory that it had.
    #[inline]
    pub(crate) fn refill(&mut self, dots: &[Dot]) {
        self.clear();
        dots.iter().for_each(|dot| self.push(*dot));
    }

    pub fn retain(&mut self, mut keep: impl FnMut(Dot) -> bool) {
        self.0.retain(|dot| keep(*dot));
    }

    /// The last dot of each origin, in the order of the origins.
    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Dot> + Clone + '_ {
        self.0.iter().copied()
    }

    pub(crate) fn origins<T: FromIterator<Origin>>(&self) -> T {
        self.0.iter().map(|dot| dot.origin).collect()
    }

    pub fn prefetch(&self) {
        crate::prefetch(&self.0[..]);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl FromIterator<Dot> for Seen {
    fn from_iter<I: IntoIterator<Item = Dot>>(dots: I) -> Self {
        let mut seen = Self::default();
        dots.into_iter().for_each(|dot| seen.push(dot));
        seen
    }
}

impl<'de> Deserialize<'de> for Seen {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let dots = SmallVec::<[Dot; 2]>::deserialize(deserializer)?;
        if dots.is_sorted_by(|a, b| a.origin < b.origin) && dots.iter().all(|dot| dot.number > 0) {
            Ok(Self(dots))
        } else {
            Err(serde::de::Error::custom("a version vector out of order"))
        }
    }
}

/// How far one object has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frontier {
    /// How many entries `agreed` has taken. An entry holds any number of ordered operations.
    pub turn: u64,
    pub seen: Seen,
}

impl Frontier {
    pub fn covers(&self, other: &Self) -> bool {
        self.turn >= other.turn && self.seen.covers(&other.seen)
    }

    pub fn join(&mut self, other: &Self) {
        self.turn = self.turn.max(other.turn);
        self.seen.join(&other.seen);
    }
}
