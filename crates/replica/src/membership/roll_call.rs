//! Making sure that the nodes which this replica takes for the tenants still were, at some moment.
//!
//! An answer to a fetch does not show that. A replaced node may not know it, and one that has left still answers. But an heir
//! takes edits only once it is [announced](super::announcing). Then its last tenant has left, or one seat of any majority
//! knows of it. So this replica asks the others, and counts those that hold their seats and know the same lives as it does.

use std::time::Duration;

use trellis_format::FORMAT_5;
use trellis_lattice::Object;

use crate::catch_up::fetch::ASK_AGAIN;
use crate::object::visit::Visit;
use crate::{Seat, Seats};

/// Times are those at which the question was sent.
#[derive(Default)]
pub struct RollCall {
    asked: Option<Duration>,
    answered: [Option<Duration>; Seat::MOST],
}

impl RollCall {
    /// The seat knew of no life that is unknown here.
    pub fn note(&mut self, seat: Seat, asked: Duration) {
        self.answered[seat.index()] = self.answered[seat.index()].max(Some(asked));
    }
}

impl<O: Object> Visit<'_, O> {
    /// Whether no heir that is unknown here had taken an edit by `since`. If that is not sure yet, it sees to it that the
    /// peers are asked. It holds only together with every seat's answer to a fetch since then.
    pub fn knows_every_tenant(&mut self, since: Duration) -> bool {
        // A peer of format 4 cannot be asked.
        if self.cx.format() < FORMAT_5 {
            return true;
        }
        // A node that has left its seat says in its answers that it is refilling.
        let may_have_left = self.slot.busy().fetching.refilling;
        let (replica, now) = (&mut *self.replica, self.cx.now());
        let others = replica.tenancy.others();
        let has_answered = |seat: &Seat| replica.roll_call.answered[seat.index()] >= Some(since);
        let own = replica.tenancy.seat.filter(|_| replica.may_promise());
        let present: Seats = others.iter().filter(has_answered).chain(own).collect();
        let is_sure = present.len() >= replica.majority() && present.covers(may_have_left);
        let again = ASK_AGAIN + replica.round_trip(self.cx, others);
        if !is_sure && replica.roll_call.asked.is_none_or(|at| at < since || now >= at + again) {
            replica.roll_call.asked = Some(now);
            replica.ask_for_log_ends(self.cx);
        }
        is_sure
    }
}
