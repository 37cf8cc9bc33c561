//! Dropping the spent rows of one item, and the ids of those that stand.
//!
//! Forgetting a row too early lets its twin count again, or lets what it removed come back. So only agreed rows
//! within the [`Cut`] go, and each stays for as long as another row that stays needs it. Every edit that is not yet
//! agreed was made after its replica had passed the cut, so none of those needs a row that goes.

use foldhash::HashMap;

use super::row::{Context, Row};
use crate::Dot;

/// The lowest dots and numbers of some rows.
#[derive(Default)]
pub(super) struct Earliest {
    dots: Vec<Dot>,
    numbers: HashMap<u64, u64>,
}

impl Earliest {
    /// Says whether anything got lower.
    pub fn include(&mut self, row: &Row) -> bool {
        let mut is_lower = self.include_dot(row.dot);
        if let Some(it) = row.name.numbered {
            let lowest = self.numbers.entry(it.writer).or_insert(u64::MAX);
            is_lower |= it.number < *lowest;
            *lowest = it.number.min(*lowest);
        }
        is_lower
    }

    pub fn include_dot(&mut self, dot: Dot) -> bool {
        let is_lower = !self.may_include(dot);
        if is_lower {
            self.dots.retain(|low| low.origin != dot.origin);
            self.dots.push(dot);
        }
        is_lower
    }

    pub fn dots(&self) -> impl Iterator<Item = Dot> {
        self.dots.iter().copied()
    }

    pub fn numbers(&self) -> impl Iterator<Item = crate::Numbered> {
        self.numbers.iter().map(|(writer, number)| crate::Numbered { writer: *writer, number: *number })
    }

    pub fn may_include(&self, dot: Dot) -> bool {
        self.dots.iter().any(|low| low.origin == dot.origin && low.number <= dot.number)
    }

    pub fn may_be_known_to(&self, cx: Context, row: &Row) -> bool {
        self.may_be_seen_or_followed_by(cx, row) || !row.named().is_empty() && !self.dots.is_empty()
    }

    /// The same, but for the edits that a removal takes by their ids.
    pub fn may_be_seen_or_followed_by(&self, cx: Context, row: &Row) -> bool {
        let follows =
            |it: crate::Numbered| self.numbers.get(&it.writer).is_some_and(|lowest| *lowest < it.number);
        self.dots.iter().any(|dot| cx.reach(&row.saw, dot.origin) >= dot.number)
            || row.name.numbered.is_some_and(follows)
    }
}
