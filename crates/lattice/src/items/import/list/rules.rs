//! What an import must be sure of for an item that has decreases.
//!
//! Under the [flow](crate::items::flow), the rows of two copies merge to the right quantity. But a sum blurs what a decrease has
//! seen, and under the [old rule](crate::items::replay) a decrease can take from the other copy's adds. Neither matters while
//! every decrease finds all that it asks for in what it saw, since both rules then give the plain total. Otherwise the item is in doubt.

use std::collections::BTreeSet;

use super::claim::amounts;
use super::{Item, Judged, place, stands};
use crate::Point;
use crate::import::Doubt;
use crate::items::count::Fate;
use crate::items::flow::taking;
use crate::items::import::is_of_sum;
use crate::items::import::stand_ins::is_stand_in;
use crate::items::row::{Kind, Row};
use crate::items::rule::Rule;
use crate::items::{Items, replay, sum};

pub(super) fn rule_of(rows: &Judged) -> Option<Rule> {
    Rule::of(rows.iter().filter(|it| it.1 == Fate::Counts).map(|it| &it.0))
}

fn has_sum(rows: &Judged) -> bool {
    rows.iter().any(|it| stands(it) && (is_of_sum(&it.0) || is_stand_in(&it.0)))
}

impl Item<'_> {
    pub(super) fn has_decreases(&self) -> bool {
        let has_flow = [&self.own, &self.theirs].into_iter().any(|rows| rule_of(rows) == Some(Rule::Flow));
        // The debt of an older sum is a count, which a flow leaves out.
        let decreases = |row: &Row| match row.kind {
            Kind::Decrease if !is_of_sum(row) => true,
            _ => has_flow && (row.kind == Kind::Count || sum::is_debt(row)),
        };
        self.own.iter().chain(&self.theirs).any(|it| stands(it) && decreases(&it.0))
    }

    /// `trial` is the live object after an import that changes this item, and `result` has its rows there.
    pub(super) fn check_decreases(&self, trial: &Items, result: &Judged) -> Result<(), Doubt> {
        let copies =
            [(self.pair.own.items, &self.own), (self.pair.theirs.items, &self.theirs), (trial, result)];
        let is_blurred = |(_, rows): &(_, &Judged)| has_sum(rows) || rule_of(rows) == Some(Rule::Replay);
        if !self.has_decreases() || !copies.iter().any(is_blurred) {
            return Ok(());
        }
        let quantity = |items: &Items| items.quantity(self.name, Point::Merged);
        let falls_short = |(items, rows): &(&Items, &Judged)| {
            let total = replay::effects(amounts(rows)).fold(0i64, |sum, it| sum.saturating_add(it.total()));
            let (rows, fates): (Vec<_>, Vec<_>) = rows.iter().copied().unzip();
            quantity(items) != total || taking::effect(items.context(), &rows, &fates).give != total
        };
        let counted_there = BTreeSet::from_iter(amounts(&self.theirs).map(|row| (row.id, row.part)));
        let counts_there = |row: &Row| !is_of_sum(row) && counted_there.contains(&(row.id, row.part));
        let has_lost_sight = |(row, fate): &(Row, Fate)| {
            row.kind == Kind::Decrease && *fate == Fate::Idle && counts_there(row)
        };
        // The cluster has only been behind, so it comes to what the folder shows.
        let is_theirs = |row: &Row| counts_there(row) || self.taken.contains(&place(row));
        let is_as_there = amounts(&self.own).all(is_theirs)
            && self.pair.has_collected_only_theirs()
            && quantity(trial) == quantity(self.pair.theirs.items);
        let is_unsure = !is_as_there && copies.iter().any(falls_short)
            || has_sum(result) && result.iter().any(has_lost_sight);
        if is_unsure { Err(Doubt::Decrease) } else { Ok(()) }
    }
}
