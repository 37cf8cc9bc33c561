//! What a host's latest brief steps have seen. An outcome does not record that, and the token of its repeat needs it.

use std::collections::VecDeque;

use trellis_lattice::Key;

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

    pub fn of(&self, key: &Key, outcome: &Outcome) -> Option<Frontier> {
        let name = name(key, outcome);
        self.0.iter().find(|it| it.0 == name).map(|it| it.1.clone())
    }
}

fn name(key: &Key, outcome: &Outcome) -> Name {
    (outcome.id, outcome.stamp, key.clone())
}
