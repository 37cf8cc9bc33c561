//! Shortening the decreases of an item that has a [sum](super::sum). Each needs to cover only the increases that still stand.

use std::collections::{BTreeMap, BTreeSet};

use super::binding::NewBinding;
use super::count::Fate;
use super::row::{Age, Row};
use crate::spans::Spans;
use crate::{Dot, EditId, Seen, Span};

/// The agreed increases that a collection leaves standing.
pub(super) struct Increases {
    dots: BTreeSet<Dot>,
    by_id: BTreeMap<EditId, Dot>,
}

impl Increases {
    pub fn of(rows: &[(Row, Fate)]) -> Self {
        let standing =
            || rows.iter().filter(|it| it.0.kind.is_increase() && it.1 != Fate::Spent).map(|it| &it.0);
        Self {
            dots: standing().map(|row| row.dot).collect(),
            // Every replica must choose the same copy, in whatever order it has them.
            by_id: BTreeSet::from_iter(standing().map(|row| (row.id, row.dot))).into_iter().collect(),
        }
    }

    /// The sum's name, or the span of its `advance`, stands for the increases that are gone. Those that are here take less
    /// room as spans than as names.
    pub fn shorten(&self, row: &Row, advance: Option<Span>, agreed: &Seen) -> NewBinding {
        let Row { id: own, age, binding, .. } = *row;
        let has_all = age == Age::Old && !binding.waits_beyond(agreed);
        let (mut names, mut spans) = (Vec::new(), Vec::from_iter(binding.spans()));
        for (at, id) in binding.names().enumerate() {
            if has_all && at >= binding.order().held && ![own, EditId::SUM, EditId::IMPORTED].contains(&id) {
                spans.extend(self.by_id.get(&id).copied().map(Span::of));
            } else {
                names.push(id);
            }
        }
        let has_any =
            |span: Span| self.dots.range(..=span.last_dot()).next_back().is_some_and(|dot| span.has(*dot));
        let mut needed = Spans::default();
        needed.extend(
            spans.into_iter().filter(|it| !agreed.has(it.last_dot()) || it.with_shadows().any(has_any)),
        );
        needed.extend(
            advance.filter(|it| binding.saw().all(|dot| dot.origin != it.origin || dot.number < it.last)),
        );
        let seen = (binding.saw(), needed.iter());
        binding.with_all(seen, names.into_iter(), binding.awaits(), binding.order(), binding.notes())
    }
}
