//! An edit that takes from an item, though its token lacks some of the edits that are [sealed](super::sum).
//!
//! A removal would have to leave just those, and a sum cannot tell them apart. A decrease needs less. It only has to go
//! after the sum's increases, and to know whether it has seen one of them.

use std::collections::BTreeSet;

use super::binding::NewBinding;
use super::count::Fate;
use super::pile::Pile;
use super::row::{Kind, Row};
use super::work::ROW_COUNTED;
use crate::{EditId, Point, Seen, Span};

/// What the rows would mean depends on whether a replica has summed the sealed edits yet.
pub(super) struct CutsIntoSum;

/// For each of the rows, the binding that it needs in place of its own, if any.
pub(super) fn rebind(pile: Pile, rows: &[Row]) -> Result<Vec<Option<NewBinding>>, CutsIntoSum> {
    let takes = |row: &&Row| matches!(row.kind, Kind::Set | Kind::Remove) || row.amount < 0;
    let counted = pile.count(Point::Merged);
    let sealed: Seen = counted.seals().flat_map(|seal| seal.binding.saw()).collect();
    let lacks_any = |row: &Row| sealed.iter().any(|dot| pile.cx.reach(row.binding, dot.origin) < dot.number);
    let Some(first) = rows.iter().find(takes).filter(|it| lacks_any(it)) else { return Ok(Vec::new()) };
    if rows.iter().filter(takes).any(|row| row.kind != Kind::Decrease) {
        return Err(CutsIntoSum);
    }
    // Its later decreases have seen no less, and go no lower.
    let mut increases = BTreeSet::new();
    for row in
        sealed.iter().flat_map(|dot| pile.within(Span { origin: dot.origin, after: 0, last: dot.number }))
    {
        pile.cx.work.add(ROW_COUNTED);
        let fate = if row.kind.is_increase() { counted.fate(&row) } else { Fate::Spent };
        if fate == Fate::Counts && row.place > first.place {
            return Err(CutsIntoSum);
        }
        increases.extend((fate != Fate::Spent).then_some(row.id));
    }
    let mut copies = increases.iter().flat_map(|id| pile.rows_with(*id)).filter(|it| it.kind.is_increase());
    let has_seen_one =
        copies.any(|it| pile.cx.covers(first.binding, &it) && counted.fate(&it) != Fate::Spent);
    let has_sum = increases.contains(&EditId::SUM);
    // It may have seen an increase that the sum has used up. That does not matter while it counts anyway, since whatever
    // takes its other increases away must take the sum too.
    if has_sum && !has_seen_one && pile.count_with(Point::Merged, rows).fate(first) == Fate::Idle {
        return Err(CutsIntoSum);
    }
    let naming_the_sum = |Row { binding: it, .. }: &Row| {
        it.with(it.saw(), it.names().chain([EditId::SUM]), it.awaits(), it.order())
    };
    Ok(rows.iter().map(|row| (has_seen_one && takes(&row)).then(|| naming_the_sum(row))).collect())
}
