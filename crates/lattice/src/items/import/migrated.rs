//! Every migration numbers its objects from one, under one origin. So between two of them a dot says nothing.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::draft::shares;
use super::{Pair, is_of_sum};
use crate::import::{Doubt, Migration};
use crate::items::MAX_BATCH;
use crate::items::count::Fate;
use crate::items::row::Row;
use crate::{Dot, EditId, Origin};

impl Pair<'_> {
    /// Whether both copies began with a migration, and perhaps not with the same.
    pub(super) fn are_migrated_apart(&self) -> bool {
        let (own, theirs) = (self.own.items, self.theirs.items);
        let first = Dot { origin: Origin::MIGRATED, number: 1 };
        self.kinship.migration != Migration::Same
            && self.own.possible.has(self.own.name(first))
            && self.theirs.possible.has(self.theirs.name(first))
            && own.clock.min(theirs.clock) > 0
    }

    /// The live row that the other copy's migrated row is, if any. Both are rows of one item.
    ///
    /// Equal amounts from one old cluster are taken for the same edits. Other amounts may share any part.
    pub(super) fn match_migrated(
        &self,
        own: &[(Row, Fate)],
        theirs: &[(Row, Fate)],
    ) -> Result<Option<Dot>, Doubt> {
        if !self.are_migrated_apart() {
            return Ok(None);
        }
        let is_migrated = |it: &&(Row, Fate)| it.0.dot.origin == Origin::MIGRATED && !is_of_sum(&it.0);
        let stands = |it: &(Row, Fate)| it.1 != Fate::Spent && it.0.kind.has_amount();
        let (live, old) = (own.iter().find(is_migrated), theirs.iter().find(is_migrated));
        if let (Some((live, _)), Some((old, _))) = (live, old)
            && live.amount == old.amount
            && self.kinship.migration == Migration::Repeated
        {
            return Ok(Some(live.dot));
        }
        let is_new = |it: &&(Row, Fate)| stands(it) && !self.own.is_certain_of(self.theirs.name(it.0.dot));
        let may_hold_migrated = |it: &(Row, Fate)| stands(it) && (is_migrated(&it) || is_of_sum(&it.0));
        let mut new = theirs.iter().filter(is_new).peekable();
        match new.peek().is_some() && own.iter().any(may_hold_migrated) || new.any(may_hold_migrated) {
            true => Err(Doubt::Migration),
            false => Ok(None),
        }
    }
}

/// A row as it can travel. A migrated one needs an id, and several parts if it is large.
pub fn portable<'a>(item: &[u8], name: Dot, row: Row<'a>) -> Result<Vec<Row<'a>>, Doubt> {
    if row.id > EditId::SUM {
        return Ok(vec![row]);
    }
    let id = EditId::hashed(xxh3_64_with_seed(item, name.origin.0 ^ name.number));
    let parts = (0..=MAX_BATCH as u8).zip(shares(row.amount));
    let rows = Vec::from_iter(parts.map(|(part, amount)| Row { id, part, amount, ..row }));
    if rows.len() > MAX_BATCH { Err(Doubt::Sum) } else { Ok(rows) }
}
