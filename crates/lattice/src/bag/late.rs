//! A removal whose first copy comes after its repeat.
//!
//! That copy does not say `only_seen`, and its replica cannot know that the call is over. So it takes what was added
//! after the repeat was answered. Once the two copies meet, the first takes only what the repeat's replica had too, since
//! that is surely older than the answer. The rest stands again, also if a checkout has passed over it meanwhile.

use super::row::{Context, Row};
use crate::{Dot, Seen};

/// A copy of a removal without `only_seen`, and those with it.
pub(super) struct Overtaken<'a> {
    pub first: &'a Row,
    pub repeats: Vec<&'a Row>,
}

impl<'a> Overtaken<'a> {
    pub fn among(first: &'a Row, copies: impl Iterator<Item = &'a Row>) -> Option<Self> {
        if !first.is_removal() || first.had_as_repeat().is_some() {
            return None;
        }
        let repeats: Vec<_> = copies.filter(|copy| copy.had_as_repeat().is_some()).collect();
        (!repeats.is_empty()).then_some(Self { first, repeats })
    }

    /// The first copy as it counts.
    pub fn narrowed(&self, cx: Context) -> Row {
        self.narrowed_by(cx, |_| true)
    }

    /// Whether the first copy kept an edit off the receipt of a checkout that had `seen` so much.
    pub fn hid<'b>(&self, cx: Context, seen: &Seen, mut copies: impl Iterator<Item = &'b Row>) -> bool {
        seen.has(self.first.dot) && {
            let then = self.narrowed_by(cx, |repeat| seen.has(repeat.dot));
            copies.any(|copy| seen.has(copy.dot) && !copy.name.is_same(then.name) && cx.knows(&then, copy))
        }
    }

    fn narrowed_by(&self, cx: Context, counts: impl Fn(&Row) -> bool) -> Row {
        let narrow = |dot: Dot| {
            let repeats = self.repeats.iter().filter(|repeat| counts(repeat));
            let reaches = repeats.map(|repeat| {
                let beyond = repeat.had_as_repeat().map_or(0, |had| cx.reach(had, dot.origin));
                cx.reach(&repeat.saw, dot.origin).max(beyond)
            });
            Dot { number: reaches.fold(dot.number, u64::min), ..dot }
        };
        Row { saw: cx.saw(self.first).filter(Dot::is_edit).map(narrow).collect(), ..self.first.clone() }
    }
}

/// Whether some of an item's rows are copies of one removal.
pub(super) fn has_copies_of_a_removal(rows: &[Row]) -> bool {
    let mut keys: Vec<_> = rows.iter().filter(|row| row.is_removal()).filter_map(Row::twin_key).collect();
    keys.sort_unstable();
    keys.windows(2).any(|pair| pair[0] == pair[1])
}
