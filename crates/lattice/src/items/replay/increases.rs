//! Shortening the decreases of an item that has a [sum](crate::items::sum). Each needs to cover only the increases that still stand.

use std::collections::{BTreeMap, BTreeSet};

use crate::items::binding::NewBinding;
use crate::items::count::Fate;
use crate::items::row::{Age, Row};
use crate::spans::Spans;
use crate::{Dot, EditId, Seen, Span};

/// The agreed increases that a collection leaves standing.
pub(in crate::items) struct Increases {
    dots: BTreeSet<Dot>,
    by_id: BTreeMap<EditId, Dot>,
}

impl Increases {
    pub fn of(rows: &[(Row, Fate)]) -> Self {
        let standing =
            || rows.iter().filter(|it| it.0.kind.is_increase() && it.1 != Fate::Spent).map(|it| &it.0);
        Self {
            dots: standing().map(|row| row.dot).collect(),
            by_id: standing().map(|row| (row.id, row.dot)).collect(),
        }
    }

    /// The sum's name stands for the increases that are gone. Those that are here take less room as spans than as names.
    pub fn shorten(&self, &Row { id: own, age, binding, .. }: &Row, agreed: &Seen) -> NewBinding {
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
        let seen = (binding.saw(), needed.iter());
        binding.with_all(seen, names.into_iter(), binding.awaits(), binding.order(), binding.notes())
    }
}
