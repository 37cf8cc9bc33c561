//! An edit that takes from an item, though its token lacks some of the edits that are [sealed](crate::items::sum).
//!
//! A removal would have to leave just those, and a sum cannot tell them apart. A decrease needs less. It only has to go
//! after the sum's increases, and to know whether it has seen one of them.

use std::collections::BTreeSet;

use crate::items::binding::{NewBinding, Notes};
use crate::items::count::Fate;
use crate::items::pile::Pile;
use crate::items::row::{Kind, Row};
use crate::items::sum::last_place_of;
use crate::items::work::ROW_READ;
use crate::{EditId, Point, Seen, Span};

/// Each such decrease reads the sealed rows. A hot item has more only until they are summed, and would spend its time on that.
const MAX_SEALED_ROWS: usize = 2048;

/// What the rows would mean depends on whether a replica has summed the sealed edits yet.
pub(in crate::items) struct CutsIntoSum;

/// For each of the rows, the binding that it needs in place of its own, if any.
pub(in crate::items) fn rebind(pile: Pile, rows: &[Row]) -> Result<Vec<Option<NewBinding>>, CutsIntoSum> {
    let takes = |row: &&Row| matches!(row.kind, Kind::Set | Kind::Remove) || row.amount < 0;
    let counted = pile.count(Point::Merged);
    let sealed: Seen = counted.seals().flat_map(|seal| seal.binding.saw()).collect();
    let lacks_any = |row: &Row| sealed.iter().any(|dot| pile.cx.reach(row.binding, dot.origin) < dot.number);
    let Some(first) = rows.iter().find(takes).filter(|it| lacks_any(it)) else { return Ok(Vec::new()) };
    if rows.iter().filter(takes).any(|row| row.kind != Kind::Decrease) {
        return Err(CutsIntoSum);
    }
    // Its later decreases have seen no less, and go no lower.
    let spans = || sealed.iter().map(|dot| Span { origin: dot.origin, after: 0, last: dot.number });
    let sealed_rows = || spans().flat_map(|span| pile.within(span)).inspect(|_| pile.cx.work.add(ROW_READ));
    let goes_later =
        |row: &Row| row.kind.is_increase() && row.place > first.place && counted.fate(row) == Fate::Counts;
    if sealed_rows().enumerate().any(|(nth, row)| nth == MAX_SEALED_ROWS || goes_later(&row)) {
        return Err(CutsIntoSum);
    }
    let stands = |row: &Row| row.kind.is_increase() && counted.fate(row) != Fate::Spent;
    let mut ids = BTreeSet::new();
    let increases = sealed_rows().filter(stands).filter(|row| ids.insert(row.id));
    let mut copies = increases.flat_map(|row| pile.rows_with(row.id));
    let has_seen_one = copies.any(|it| pile.cx.covers(first.binding, &it) && stands(&it));
    let has_sum = pile.rows_with(EditId::SUM).any(|it| stands(&it));
    // The increases that it has used up have no rows, and those that it spares are not sealed.
    if first.is_listed && counted.seals().any(|seal| first.place < last_place_of(&seal)) {
        return Err(CutsIntoSum);
    }
    // It may have seen an increase that the sum has used up. That does not matter while it counts anyway, since whatever
    // takes its other increases away must take the sum too.
    if has_sum && !has_seen_one && pile.count_with(Point::Merged, rows).fate(first) == Fate::Idle {
        return Err(CutsIntoSum);
    }
    let fitted = |Row { binding: it, is_listed, .. }: &Row| {
        let names = it.names().chain(has_seen_one.then_some(EditId::SUM));
        it.with_all(
            (it.saw(), it.spans()),
            names,
            it.awaits(),
            it.order(),
            Notes::FITS_A_SEAL.when(*is_listed),
        )
    };
    Ok(rows.iter().map(|row| takes(&row).then(|| fitted(row))).collect())
}
