//! Edits that the API accepts, and that no library would send.

use rand::Rng;
use rand::seq::IteratorRandom;
use trellis_api::BatchRequest;

use super::{DECREASES, INCREASES, Session, chance};
use crate::batch;

/// Enough to make an item long by one request.
const MAX_EXTRA_PARTS: usize = 36;

impl Session {
    /// Changes a new edit in several ways, each by [`Mix::odd`](super::Mix::odd).
    pub(super) fn make_odd(&mut self, edit: &mut BatchRequest) {
        let (random, odd) = (&mut self.random, self.mix.odd);
        if let Some(item) = edit.edits.iter().find_map(|it| it.item.clone()) {
            if chance(random, odd / 8.0) {
                for _ in 0..random.random_range(1..MAX_EXTRA_PARTS) {
                    let range = if random.random() { DECREASES } else { INCREASES };
                    edit.edits.push(batch::change(item.clone(), random.random_range(range)));
                }
            }
            if chance(random, odd) {
                edit.edits.insert(random.random_range(0..=edit.edits.len()), batch::change(item, 0));
            }
        }
        if chance(random, odd) {
            let ids = self.sender.recent().iter().map(|it| it.id.clone()).filter(|id| !id.is_empty());
            edit.after.extend(ids.choose_multiple(random, 4));
        }
        if chance(random, odd) {
            edit.token.clone_from(&self.shown_token);
        }
    }
}
