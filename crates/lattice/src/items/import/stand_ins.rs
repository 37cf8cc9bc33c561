//! The amounts that an import makes, for a sum or a step of the other history.
//!
//! Such a row is right only beside the state that it was made for. So in a later import it is not like a client's edit.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Pair, Side};
use crate::items::count::Fate;
use crate::items::pile::Pile;
use crate::items::row::{Kind, Row};
use crate::items::work::ROW_READ;
use crate::{Dot, EditId, Point, Span};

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

/// Whether one of these new rows takes from the item, and has not seen a stand-in that stands there. That may hold edits which
/// the row has seen, and it would leave them.
pub fn misses_a_stand_in(pile: Pile, rows: &[Row]) -> bool {
    // A batch's later rows have seen no less.
    let has_seen_any =
        |row: &&Row| row.binding.saw().next().is_some() || row.binding.names().next().is_some();
    let Some(taker) = rows.iter().filter(|row| is_taker(row)).find(has_seen_any) else { return false };
    let imported = pile.cx.seen.merged.iter().filter(is_of_an_import);
    let unseen =
        imported.map(|dot| Span { after: pile.cx.reach(taker.binding, dot.origin), ..Span::of(dot) });
    unseen
        .filter(|span| span.after < span.last)
        .flat_map(|span| pile.within(span))
        .inspect(|_| pile.cx.work.add(ROW_READ))
        .filter(|row| is_stand_in(row) && !pile.cx.covers(taker.binding, row))
        .any(|row| pile.count(Point::Merged).fate(&row) != Fate::Spent)
}

pub fn is_taker(row: &Row) -> bool {
    matches!(row.kind, Kind::Set | Kind::Remove | Kind::Decrease)
}

/// Whether an import has made its origin.
pub fn is_of_an_import(dot: &Dot) -> bool {
    dot.is_edit() && dot.origin.alias() == dot.origin
}

impl Pair<'_> {
    /// Whether each copy may have imported from a third history by itself, so that one dot names two rows.
    pub(super) fn have_imported_apart(&self) -> bool {
        let differs = |dot: Dot| ![0, dot.number].contains(&self.own.certain.get(dot.origin));
        let theirs = self.theirs.items.seen.merged.iter().chain(self.kinship.theirs.certain.iter());
        theirs.filter(is_of_an_import).any(differs)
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
