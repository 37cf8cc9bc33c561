//! The witness: what every replica does with an offer.

use trellis_lattice::{Object, Seen};

use super::offer::{Offer, Report};
use crate::Seat;
use crate::message::Message;
use crate::object::visit::Visit;

impl<O: Object> Visit<'_, O> {
    /// The leader's own offers reach it with its entries, so those reports travel with the acknowledgements.
    pub fn witness(&mut self, offer: Offer) {
        let Some(me) = self.replica.tenancy.seat.filter(|me| offer.witnesses.has(*me)) else { return };
        if offer.leader == me {
            self.open_tally(me, offer);
        } else if offer.operation.asker != me {
            let report = Report { attempt: offer.attempt(), unseen: self.unseen_by(me, &offer) };
            self.replica.tell_one(self.cx, offer.leader, &Message::Report(self.slot.key.clone(), report));
        }
    }

    /// The edits here that the offer lacks, apart from those for which another witness will speak.
    fn unseen_by(&self, me: Seat, offer: &Offer) -> Seen {
        let lives = &self.replica.lives;
        let spoken_for = |origin| {
            offer.lives == lives.digest()
                && offer.witnesses.without(me).iter().any(|seat| lives.origin(seat) == origin)
        };
        self.slot.seen().iter().filter(|dot| !offer.seen.has(*dot) && !spoken_for(dot.origin)).collect()
    }
}
