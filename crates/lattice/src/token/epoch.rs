//! Which of an object's histories a token belongs to.
//!
//! Turns and retirements are counts, and an accepted loss sets them back, so they alone cannot show that a token has seen
//! some that were given up. Each such loss begins an epoch instead. A token keeps the earliest in which it has seen a turn,
//! so that no later answer and no join can hide the loss from its session.

use super::Token;
use crate::Frontier;

/// Both parts stay zero until a loss is accepted in format 6, so no earlier format's token ever has another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Epoch {
    /// Rises when the shard gives up turns, and cannot tell of which objects.
    pub of_shard: u64,
    /// Rises when the object gives up turns.
    pub of_object: u64,
}

impl Epoch {
    pub const FIRST: Self = Self { of_shard: 0, of_object: 0 };
}

impl Token {
    /// None if it has seen no turn. It then names only dots, and those mean the same in every epoch.
    pub fn epoch(&self) -> Option<Epoch> {
        let whole = self.own().into_iter().flat_map(|own| &own.whole).map(|it| &it.seen);
        let has_seen_a_turn =
            self.frontier.turn > 0 || whole.chain([&self.saw]).any(|it| it.retirements() > 0);
        has_seen_a_turn.then(|| self.stored_epoch())
    }

    pub(super) fn stored_epoch(&self) -> Epoch {
        self.extension.as_ref().map_or(Epoch::FIRST, |it| it.epoch)
    }

    /// Before it covers a frontier of that epoch.
    #[inline]
    pub fn note_epoch(&mut self, epoch: Epoch, frontier: &Frontier) {
        if epoch != self.stored_epoch()
            && (frontier.turn > self.frontier.turn
                || frontier.seen.retirements() > self.frontier.seen.retirements())
        {
            self.keep_earlier_epoch(Some(epoch));
        }
    }

    pub(super) fn keep_earlier_epoch(&mut self, other: Option<Epoch>) {
        let earlier = self.epoch().into_iter().chain(other).min().unwrap_or(Epoch::FIRST);
        if earlier != self.stored_epoch() {
            self.extension_mut().epoch = earlier;
        }
    }
}
