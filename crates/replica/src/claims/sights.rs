//! What a host's latest brief steps have seen. An outcome does not record that, and the token of its repeat needs it.

use std::collections::VecDeque;

use trellis_lattice::{Key, Object, Point, items_told_by, list};

use crate::object::visit::Visit;
use crate::{Frontier, Outcome, RequestId};

/// About 1 MiB.
const MAX_STEPS: usize = 8192;

type Name = (RequestId, u64, Key);

#[derive(Default)]
pub struct Sights(VecDeque<(Name, Frontier)>);

impl Sights {
    pub fn note(&mut self, key: &Key, outcome: &Outcome, agreed: Frontier) {
        self.0.truncate(MAX_STEPS - 1);
        self.0.push_front((name(key, outcome), agreed));
    }

    fn of(&self, key: &Key, outcome: &Outcome) -> Option<Frontier> {
        let name = name(key, outcome);
        self.0.iter().find(|it| it.0 == name).map(|it| it.1.clone())
    }
}

impl<O: Object> Visit<'_, O> {
    /// The point at which a brief answer shows a recorded outcome's items. None if that is no longer known: today's
    /// `agreed` may have other edits of them, even if those come to the same quantities.
    pub(super) fn sight_of(&self, step: &[u8], outcome: &Outcome) -> Option<Frontier> {
        let key = &self.slot.key;
        let shows_no_edit = key.kind() != Some(list::KIND)
            || items_told_by(key, step, &outcome.bytes).is_some_and(|items| items.is_empty());
        if shows_no_edit { Some(self.slot.frontier(Point::Agreed)) } else { self.cx.sights.of(key, outcome) }
    }
}

fn name(key: &Key, outcome: &Outcome) -> Name {
    (outcome.id, outcome.stamp, key.clone())
}
