//! The amounts that an import makes, for a sum or a step of the other history.
//!
//! Such a row is right only beside the state that it was made for. So in a later import it is not like a client's edit.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Pair, Side};
use crate::items::count::Fate;
use crate::items::row::Row;
use crate::{Dot, EditId};

/// Which copies have a stand-in for a third history that the other has not had.
pub struct Strangers {
    pub only_here: bool,
    pub only_there: bool,
}

/// The id of a row that an import makes.
pub fn made_id(dot: Dot) -> EditId {
    EditId::hashed(xxh3_64_with_seed(&dot.number.to_le_bytes(), dot.origin.0))
}

pub fn is_stand_in(row: &Row) -> bool {
    row.kind.has_amount() && row.id == made_id(row.dot)
}

impl Pair<'_> {
    /// Whether each copy may have imported from a third history by itself, so that one dot names two rows.
    pub(super) fn have_imported_apart(&self) -> bool {
        let differs = |dot: Dot| ![0, dot.number].contains(&self.own.certain.get(dot.origin));
        let theirs = self.theirs.items.seen.merged.iter().chain(self.kinship.theirs.certain.iter());
        theirs.filter(|dot| dot.is_edit() && dot.origin.alias() == dot.origin).any(differs)
    }

    /// For the rows of one item.
    pub(super) fn foreign_stand_ins(&self, own: &[(Row, Fate)], theirs: &[(Row, Fate)]) -> Strangers {
        let amounts = |rows: &[(Row, Fate)]| {
            let made = rows.iter().filter(|(row, _)| is_stand_in(row) && row.dot.origin != self.maker);
            BTreeMap::from_iter(made.map(|(row, _)| (row.dot, row.amount)))
        };
        // Two clusters that import from one history number their rows alike.
        let is_lacked = |all: &BTreeMap<Dot, i64>, by: &Side, its: &BTreeMap<Dot, i64>| {
            all.iter().any(|(dot, amount)| its.get(dot).map_or(!by.certain.has(*dot), |it| it != amount))
        };
        let (own, theirs) = (amounts(own), amounts(theirs));
        Strangers {
            only_here: is_lacked(&own, &self.theirs, &theirs),
            only_there: is_lacked(&theirs, &self.own, &own),
        }
    }
}
