//! An edit that is sent again under its id by another writer, as when one process carries on for another.
//!
//! That writer's next `remove` or `set` may go with `only_seen` and a token from before the edit. It must still take the
//! edit, and can do so only by its number. So a replica that has the edit stores one more copy, under the new number.
//! That copy is void. It never counts, not even once the first has lost its id.

use super::Bag;
use super::names::Found;
use super::row::{Detail, Kind, Parts, Row};
use crate::{EditName, Point};

/// An item is counted anew for each copy of an edit, so a client must not be able to pile them up.
const MAX_COPIES: u32 = 8;

impl Bag {
    /// `found` is what the bag knows of the repeat's id.
    pub(super) fn row_for_repeat(&mut self, item: &[u8], mut repeat: Row, found: Found) -> Option<Row> {
        let name = repeat.name;
        if name.numbered.is_none() || name.by_number || repeat.amount == 0 || found.rows >= MAX_COPIES {
            return None;
        }
        let cx = self.context();
        let (copies, follows_an_edit) =
            self.shelf.get(item, cx.merged).1.tally(cx, Point::Merged, |scene, tally| {
                let copies = tally.copies_of(scene, &repeat).into_iter().map(|at| scene.rows[at].clone());
                let mut standing = tally.standing().iter().flat_map(|edit| scene.copies(edit));
                (
                    Vec::from_iter(copies),
                    repeat.is_removal() && standing.any(|it| name.follows(it.name) == Some(true)),
                )
            });
        // A lower number of an earlier writer must not take the edit, and would if it came later and saw the new copy.
        if copies.is_empty()
            || copies.iter().any(|it| name.follows(it.name).is_some() || self.lacks_lower(it.name))
        {
            return None;
        }
        if repeat.is_removal() {
            // A copy of a set takes its writer's lower numbers, and those may have been made long after the first copy.
            let may_take_more = follows_an_edit || self.lacks_lower(name);
            return (!may_take_more).then(|| Row {
                is_void: true,
                only_seen: true,
                saw: Default::default(),
                ..repeat
            });
        }
        // An edit came after another only if all its copies did.
        copies.iter().for_each(|it| _ = repeat.saw.join(&it.saw));
        self.retired.abbreviate(&mut repeat.saw, self.seen.agreed.retirements());
        let takes_nothing = Detail::Named { parts: Parts::new(), overdraft: 0 };
        let detail =
            if repeat.kind == Kind::Change && repeat.amount < 0 { takes_nothing } else { Detail::None };
        Some(Row { is_void: true, detail, ..repeat })
    }

    fn lacks_lower(&mut self, name: EditName) -> bool {
        name.numbered.is_some_and(|it| self.find(name, true).has_gap_below(it.number))
    }
}
