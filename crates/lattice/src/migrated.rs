//! Objects that begin with what an earlier format showed. Each item is one agreed add.

use std::ops::RangeInclusive;

use crate::counter::{Counter, ITEM, Taken};
use crate::items::{Items, Kind};
use crate::list::{List, Round};
use crate::{Malformed, Seen, Writer};

/// What an object must go on knowing of the edits that it has had.
#[derive(Clone, Debug, Default)]
pub struct Past {
    /// All that it had merged, which is now agreed.
    pub seen: Seen,
    /// The turn in its head. It must not be 0: a replica at turn 0 has agreed on nothing.
    pub turn: u64,
    /// Unknown ids from before this Unix millisecond have expired.
    pub ids_before: u64,
    /// The numbers that each writer has used.
    pub numbers: Vec<(Writer, RangeInclusive<u64>)>,
    /// Since 1970. Those writers are remembered for 30 days from it.
    pub day: u32,
}

/// No item or claim may come twice.
pub fn list<'a>(
    past: &Past,
    round: u64,
    items: impl Iterator<Item = (&'a str, i64)>,
    claims: impl Iterator<Item = (&'a str, &'a str)>,
) -> Result<List, Malformed> {
    let mut ordered = Round::new(round);
    claims.for_each(|(item, holder)| ordered.set_holder(item.as_bytes(), Some(holder.as_bytes())));
    let items = items.map(|(item, quantity)| (item.as_bytes(), quantity));
    Ok(List { items: Items::migrated(past, Kind::Add, items)?, ordered })
}

pub fn counter(past: &Past, value: i64) -> Result<Counter, Malformed> {
    let amounts = (value != 0).then_some((ITEM, value)).into_iter();
    Ok(Counter { items: Items::migrated(past, Kind::Count, amounts)?, ordered: Taken::default() })
}
