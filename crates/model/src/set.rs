//! A set of seats, offers, terms or lives, in one byte.

use std::fmt;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Set(u8);

impl Set {
    pub const NONE: Self = Self(0);

    pub fn of<const N: usize>(members: [u8; N]) -> Self {
        members.into_iter().collect()
    }

    pub const fn below(count: u8) -> Self {
        Self(((1u16 << count) - 1) as u8)
    }

    pub fn has(self, member: u8) -> bool {
        self.0 & (1 << member) != 0
    }

    pub fn with(self, member: u8) -> Self {
        Self(self.0 | (1 << member))
    }

    pub fn without(self, member: u8) -> Self {
        Self(self.0 & !(1 << member))
    }

    pub fn and(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    pub fn or(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn minus(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn covers(self, other: Self) -> bool {
        other.minus(self).is_empty()
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn iter(self) -> impl Iterator<Item = u8> {
        let lowest_dropped = |bits: &u8| Some(bits & bits.wrapping_sub(1));
        std::iter::successors(Some(self.0), lowest_dropped)
            .take_while(|bits| *bits != 0)
            .map(|bits| bits.trailing_zeros() as u8)
    }

    pub fn filter(self, keep: impl Fn(u8) -> bool) -> Self {
        self.iter().filter(|member| keep(*member)).collect()
    }

    pub fn subsets(self) -> impl Iterator<Item = Self> {
        std::iter::successors(Some(self.0), move |bits| Some(bits.checked_sub(1)? & self.0)).map(Self)
    }
}

impl FromIterator<u8> for Set {
    fn from_iter<I: IntoIterator<Item = u8>>(members: I) -> Self {
        members.into_iter().fold(Self::NONE, Self::with)
    }
}

impl fmt::Debug for Set {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}
