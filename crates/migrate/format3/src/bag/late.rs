//! A removal whose first copy comes after its repeat.
//!
//! That copy does not say `only_seen`, and its replica cannot know that the call is over. So it takes what was added
//! after the repeat was answered. Once the two copies meet, the first takes only what the repeat's replica had too, since
//! that is surely older than the answer. The rest stands again, also if a checkout has passed over it meanwhile.

use foldhash::HashMap;

use super::row::{Context, Kind, Row};
use super::tally::{Removals, hand};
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

    /// The first copy as it counted for a checkout that had `seen` so much.
    fn as_seen(&self, cx: Context, seen: &Seen) -> Option<Row> {
        seen.has(self.first.dot).then(|| self.narrowed_by(cx, |repeat| seen.has(repeat.dot)))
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

/// What the first copies kept off the receipt of one checkout. Asking each of them about each edit would take minutes
/// once both are many.
#[derive(Clone, Debug, Default)]
pub(super) struct Hidden {
    removals: Removals,
    /// For the name of each first copy, its [`hand`], or 0 if copies differ in that.
    hands: HashMap<u64, u64>,
}

impl Hidden {
    pub fn of<'a>(cx: Context, seen: &Seen, overtaken: impl Iterator<Item = Overtaken<'a>>) -> Self {
        let mut hidden = Self::default();
        for first in overtaken.filter_map(|it| it.as_seen(cx, seen)) {
            hidden.removals.include(cx, &first);
            let known = hidden.hands.entry(first.name.key().unwrap_or(0)).or_insert(hand(&first));
            *known = if *known == hand(&first) { *known } else { 0 };
        }
        hidden
    }

    /// The arguments are those that it was made [of](Self::of).
    pub fn has<'a>(
        &self,
        cx: Context,
        seen: &Seen,
        overtaken: impl Iterator<Item = Overtaken<'a>>,
        copy: &Row,
    ) -> bool {
        // No removal hides a sum that it saw only a part of, nor itself as another writer sent it again.
        let is_doubtful = || {
            copy.kind == Kind::Fold
                || copy.name.key().and_then(|key| self.hands.get(&key)).is_some_and(|it| *it != hand(copy))
        };
        let hides = |first: Row| !copy.name.is_same(first.name) && cx.knows(&first, copy);
        seen.has(copy.dot)
            && self.removals.know(copy)
            && (!is_doubtful() || overtaken.filter_map(|it| it.as_seen(cx, seen)).any(hides))
    }
}
