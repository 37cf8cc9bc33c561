//! Whom an asker offers to. It waits for every witness that it names, so it names none that is sure to be late.

use trellis_lattice::Object;
use trellis_mesh::{Health, Lane};

use super::lead::LEAST_PATIENCE;
use super::offer::fast_quorum;
use crate::object::visit::Visit;
use crate::{Seat, Seats};

impl<O: Object> Visit<'_, O> {
    pub fn prompt_witnesses(&self) -> Seats {
        let well = self.replica.voters(self.cx, Health::Well).minus(self.stragglers());
        let queues = &self.cx.outbox.queues;
        let is_connected = |seat: &Seat| !queues.is_untried(self.replica.tenancy.node(*seat), Lane::Order);
        let connected: Seats = well.iter().filter(is_connected).collect();
        // Otherwise it is this replica that has come back, and it waits for the rest.
        if connected.len() >= fast_quorum(self.cx.settings.regions) { connected } else { well }
    }

    /// The seats whose reports would queue until long after a majority's. Where all are slow, none is left out.
    fn stragglers(&self) -> Seats {
        let stuck = self.replica.stuck_in(self.cx, Lane::Order);
        if stuck.is_empty() {
            return stuck;
        }
        let queueing = |seat| self.replica.queueing(self.cx, Seats::NONE.with(seat), Lane::Order);
        let mut queues: Vec<_> =
            self.replica.seats_at_least(self.cx, Health::Ailing).iter().map(queueing).collect();
        queues.sort_unstable();
        let usual = queues.get(self.replica.majority() - 1).copied().unwrap_or_default();
        stuck.iter().filter(|seat| queueing(*seat) > usual + LEAST_PATIENCE).collect()
    }

    /// `needed`, filled up to a fast quorum from the nearest of `well`.
    pub fn nearest(&self, well: Seats, needed: Seats) -> Seats {
        let mut spare: Vec<Seat> = well.minus(needed).iter().collect();
        spare.sort_by_key(|seat| self.replica.round_trip(self.cx, Seats::NONE.with(*seat)));
        let missing = fast_quorum(self.cx.settings.regions).saturating_sub(needed.len());
        needed.or(spare.into_iter().take(missing).collect())
    }
}
