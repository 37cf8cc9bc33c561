//! Which of two rules gives an item's quantity. Its rows alone say that, so replicas agree whatever they know of the format.
//!
//! Format 6 [flags](Row::is_of_flow) its decreases and seals. An item keeps the old rule while an older decrease or an older
//! sum counts in it, so no quantity changes when a cluster is finalised.

use super::count::Fate;
use super::flow::carry::is_kept;
use super::row::{Kind, Row};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Rule {
    /// See [`replay`](super::replay).
    Replay,
    /// See [`flow`](super::flow).
    Flow,
}

/// What a row that counts says of its item's rule. The last of these that any row has decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Mark {
    NewDecrease,
    Old,
    /// A sum or a checkout has relied on the flow. An older decrease that comes after that joins it.
    ReliesOnFlow,
}

impl Mark {
    #[inline]
    pub fn of(row: &Row) -> Option<Self> {
        match row.kind {
            Kind::Decrease if is_kept(row) => Some(Self::ReliesOnFlow),
            Kind::Decrease if row.is_of_flow => Some(Self::NewDecrease),
            Kind::Seal if row.is_of_flow => Some(Self::ReliesOnFlow),
            Kind::Decrease | Kind::Seal | Kind::Count => Some(Self::Old),
            _ => None,
        }
    }

    pub fn rule(self) -> Rule {
        if self == Self::Old { Rule::Replay } else { Rule::Flow }
    }
}

impl Rule {
    /// For the rows that count. None if those are only increases and fields, on which both rules agree.
    #[inline]
    pub fn of<'r, 'a: 'r>(counting: impl Iterator<Item = &'r Row<'a>>) -> Option<Self> {
        counting.filter_map(Mark::of).max().map(Mark::rule)
    }

    /// For a checkout or a sum. An idle decrease may yet come to count, so it decides where no other row does.
    pub fn of_step(rows: &[(Row, Fate)]) -> Option<Self> {
        let with = |fate| rows.iter().filter(move |it| it.1 == fate).map(|it| &it.0);
        Self::of(with(Fate::Counts)).or_else(|| Self::of(with(Fate::Idle)))
    }
}
