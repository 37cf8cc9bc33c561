//! Removals that take exactly the chosen rows of a pile.

use std::collections::{BTreeMap, BTreeSet};

use crate::items::row::{Kind, Row};
use crate::{Dot, EditId, Seen};

/// A removal, with the dots and ids that it covers.
pub struct Taker<'a> {
    pub row: Row<'a>,
    pub saw: Seen,
    pub names: Vec<EditId>,
}

/// A row that cannot be told from one that is `kept` is not taken, so the caller must check the result.
pub fn takers<'a>(chosen: &[Row<'a>], kept: &[Row<'a>]) -> Vec<Taker<'a>> {
    let of_field = |field: &'a [u8]| {
        let in_field = |rows: &[Row<'a>]| Vec::from_iter(rows.iter().copied().filter(|it| it.field == field));
        let chosen = in_field(chosen);
        if !field.is_empty() {
            return cover(Kind::Unset, field, &chosen, &in_field(kept)).0;
        }
        // A remove takes the item's fields too. A set of nothing does not, but stays as a row.
        match cover(Kind::Remove, field, &chosen, kept) {
            (remove, true) => remove,
            _ => cover(Kind::Set, field, &chosen, &in_field(kept)).0,
        }
    };
    BTreeSet::from_iter(chosen.iter().map(|row| row.field)).into_iter().map(of_field).collect()
}

/// Also says whether it covers all that is chosen.
fn cover<'a>(kind: Kind, field: &'a [u8], chosen: &[Row], kept: &[Row]) -> (Taker<'a>, bool) {
    let mut first_kept = BTreeMap::new();
    for dot in
        kept.iter().flat_map(|row| row.dot.origin.with_originals().map(|origin| Dot { origin, ..row.dot }))
    {
        first_kept.entry(dot.origin).and_modify(|it| *it = dot.number.min(*it)).or_insert(dot.number);
    }
    let kept_ids = BTreeSet::from_iter(kept.iter().map(|row| row.id));
    let (mut saw, mut names, mut is_whole) = (Seen::default(), BTreeSet::new(), true);
    for row in chosen {
        if first_kept.get(&row.dot.origin).is_none_or(|first| row.dot.number < *first) {
            saw.add(row.dot);
        } else if kept_ids.contains(&row.id) {
            is_whole = false;
        } else {
            names.insert(row.id);
        }
    }
    let row = Row { field, ..Row::new(Row::NEXT_DOT, kind, 0) };
    (Taker { row, saw, names: names.into_iter().collect() }, is_whole)
}
