//! Which regions an answer names in `unheard`.
//!
//! An operation gathers the seats whose replicas it has not heard: at its offer, at the leader, and when it is confirmed or
//! settled. But a *harmed* replica may have lost an [earlier edit](crate::recovery::earlier_edits) that is left at only one of
//! those. So beside any of them, the harmed seats are named too. Who was harmed is known only at the offer, and a repeat is
//! answered from the record, so the operation carries them to every replica that records it.

use trellis_format::FORMAT_5;
use trellis_lattice::Object;

use crate::Seats;
use crate::claims::operation::Operation;
use crate::object::visit::Visit;

impl Operation {
    pub fn named_unheard(&self) -> Seats {
        self.named_beside(self.unheard)
    }

    /// For its coordinator, which may have reports that the entry did without.
    pub fn named_beside(&self, unheard: Seats) -> Seats {
        if unheard.is_empty() { unheard } else { unheard.or(self.doubts.harmed) }
    }
}

impl<O: Object> Visit<'_, O> {
    /// For an offer that will hear these `speakers`: the seats that are unheard from the start, and the harmed ones.
    pub(super) fn unheard_and_harmed(&self, speakers: Seats) -> (Seats, Seats) {
        let own = self.replica.tenancy.seat.filter(|_| self.unmerged_dots().next().is_some());
        let unspoken_for = self.replica.undrained().or(own.into_iter().collect());
        let unheard = self.replica.tenancy.seats().minus(speakers).or(unspoken_for);
        let harmed = self.replica.lacking_earlier_edits();
        // Without room to carry them apart, they are named whoever is heard.
        if self.cx.format() < FORMAT_5 { (unheard.or(harmed), Seats::NONE) } else { (unheard, harmed) }
    }
}
