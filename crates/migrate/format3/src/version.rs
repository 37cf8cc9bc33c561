//! Dots name edits, and a version vector names all the edits that a state has seen.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// One life of one replica. It is never used again after that life, so no dot is ever reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Origin(#[serde(with = "postcard::fixint::le")] pub u64);

impl Origin {
    /// No replica's. Its dots count an object's retirements, and each stands for all that was retired up to it.
    pub const RETIRED: Self = Self(u64::MAX);
    /// No replica may draw an origin with this bit.
    pub const SHADOW_BIT: u64 = 1 << 47;

    #[inline]
    pub fn is_shadow(self) -> bool {
        self.0 & Self::SHADOW_BIT != 0 && self != Self::RETIRED
    }

    /// The one whose shadow it is.
    pub(crate) fn original(self) -> Self {
        Self(self.0 & !Self::SHADOW_BIT)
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
}

/// For each origin, the last edit that is included along with all that origin's earlier ones.
#[derive(Debug, Default, PartialEq, Eq, Hash, Serialize)]
pub struct Seen(SmallVec<[Dot; 2]>);

/// Every unpacked row has one. A derived clone would round its room up to a power of two.
impl Clone for Seen {
    fn clone(&self) -> Self {
        Self(SmallVec::from_slice(&self.0))
    }

    fn clone_from(&mut self, source: &Self) {
        self.0.clear();
        self.0.extend_from_slice(&source.0);
    }
}

impl Seen {
    pub const NONE: Self = Self(SmallVec::new_const());

    pub fn get(&self, origin: Origin) -> u64 {
        // An object's vector has a few origins. An old shard's has hundreds, and two are often compared.
        let from = if self.0.len() > 16 { self.0.partition_point(|dot| dot.origin < origin) } else { 0 };
        self.0[from..].iter().take(16).find(|dot| dot.origin == origin).map_or(0, |dot| dot.number)
    }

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

    /// Includes `dot`, and says whether it was new.
    pub fn add(&mut self, dot: Dot) -> bool {
        match self.0.binary_search_by_key(&dot.origin, |known| known.origin) {
            Ok(at) if self.0[at].number < dot.number => self.0[at] = dot,
            Err(at) if dot.number > 0 => self.0.insert(at, dot),
            _ => return false,
        }
        true
    }

    /// Makes `dot` its origin's last, whatever was. The number 0 takes the origin out.
    pub(crate) fn set(&mut self, dot: Dot) {
        match self.0.binary_search_by_key(&dot.origin, |known| known.origin) {
            Ok(at) if dot.number == 0 => _ = self.0.remove(at),
            Ok(at) => self.0[at] = dot,
            Err(_) => _ = self.add(dot),
        }
    }

    /// What must be [`set`](Self::set) in `other` to make it this.
    pub(crate) fn changes_from(&self, other: &Self) -> Vec<Dot> {
        let number = |seen: &Self, dot: &Dot| {
            seen.0.binary_search_by_key(&dot.origin, |known| known.origin).map_or(0, |at| seen.0[at].number)
        };
        let dropped = other.iter().filter(|dot| number(self, dot) == 0).map(|dot| Dot { number: 0, ..dot });
        self.iter().filter(|dot| number(other, dot) != dot.number).chain(dropped).collect()
    }

    /// Includes all of `other`, and says whether anything was new.
    pub fn join(&mut self, other: &Self) -> bool {
        other.iter().fold(false, |changed, dot| self.add(dot) | changed)
    }

    /// What both have seen.
    pub fn meet(&self, other: &Self) -> Self {
        self.iter().map(|dot| Dot { number: dot.number.min(other.get(dot.origin)), ..dot }).collect()
    }

    /// The last dot of each origin, in the order of the origins.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Dot> + '_ {
        self.0.iter().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl FromIterator<Dot> for Seen {
    fn from_iter<I: IntoIterator<Item = Dot>>(dots: I) -> Self {
        let mut seen = Self::default();
        for dot in dots {
            seen.add(dot);
        }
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
