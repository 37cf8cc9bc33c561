//! What a blind decrease found of the edits that it knows only by another copy than the one that counts.
//!
//! An edit with twins is filed under the copy that counts. A decrease that saw the other copies would then find nothing
//! to take, and be lost. So the edits are grouped by the origins of their copies, and in each group a decrease knows as
//! much as at the origin of which it knows most. That is exact where the origins took the copies in the same order, and
//! is otherwise too little.

use std::collections::BTreeMap;

use super::super::row::{Context, Row};
use super::{Edits, Totals};

#[derive(Clone, Debug, Default)]
pub(super) struct OtherCopies(Vec<Group>);

#[derive(Clone, Debug)]
struct Group {
    counting: Totals,
    by_origin: Vec<Totals>,
}

/// The copy that counts, all copies in the order of their origins, and the amount.
type Twinned<'a> = (&'a Row, Vec<&'a Row>, i64);

impl OtherCopies {
    /// Each edit comes with the most that it adds or takes.
    pub fn of(edits: Edits, twinned: impl Iterator<Item = (usize, i64)>) -> Self {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (at, amount) in twinned {
            let mut copies = Vec::from_iter(edits.scene.copies(&edits.all[at]));
            copies.sort_unstable_by_key(|copy| copy.dot);
            let origins = Vec::from_iter(copies.iter().map(|copy| copy.dot.origin));
            groups.entry(origins).or_default().push((edits.face(at), copies, amount));
        }
        let group = |(origins, all): (Vec<_>, Vec<Twinned>)| {
            let at_origin =
                |nth| Totals::of_amounts(all.iter().map(|(_, copies, amount)| (copies[nth], *amount)));
            Group {
                counting: Totals::of_amounts(all.iter().map(|(face, _, amount)| (*face, *amount))),
                by_origin: (0..origins.len()).map(at_origin).collect(),
            }
        };
        Self(groups.into_iter().map(group).collect())
    }

    /// The total that a row knows beyond the copies that count.
    pub fn known_to(&self, cx: Context, row: &Row) -> i128 {
        let beyond = |group: &Group| {
            let most = group.by_origin.iter().map(|it| it.known_to(cx, row)).max().unwrap_or(0);
            i128::from(most.saturating_sub(group.counting.known_to(cx, row)).max(0))
        };
        self.0.iter().map(beyond).sum()
    }
}
