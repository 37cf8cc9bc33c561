//! Witnesses: whom a coordinator polls, and what they report.

use std::time::Duration;

use trellis_lattice::{Object, Seen};
use trellis_mesh::{Health, Lane};

use super::offer::{Attempt, Poll, Report};
use crate::message::Message;
use crate::object::visit::Visit;
use crate::recovery::gate::{Need, Passage};
use crate::{Seat, Seats};

/// A seat whose reports would queue for so much longer than a majority's is not waited for.
const MAX_EXTRA_QUEUEING: Duration = Duration::from_millis(250);

impl<O: Object> Visit<'_, O> {
    /// The seats that are not sure to be late, this one's included.
    pub(super) fn prompt_seats(&self) -> Seats {
        let well = self.replica.voters(self.cx, Health::Well).minus(self.stragglers());
        let well = well.minus(self.replica.silent(self.cx));
        let queues = &self.cx.outbox.queues;
        let is_connected = |seat: &Seat| !queues.is_untried(self.replica.tenancy.node(*seat), Lane::Order);
        let connected: Seats = well.iter().filter(is_connected).collect();
        // Otherwise it is this replica that has come back, and it waits for the rest.
        if connected.len() > self.replica.majority() { connected } else { well }
    }

    /// Where all are slow, none is left out.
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
        stuck.iter().filter(|seat| queueing(*seat) > usual + MAX_EXTRA_QUEUEING).collect()
    }

    pub fn on_poll(&mut self, poll: &Poll) {
        let Some(me) = self.replica.tenancy.seat else { return };
        let knows_the_same = poll.lives == self.replica.lives.digest();
        // The coordinator may take this for an earlier incarnation, which had all that it acknowledged.
        if !knows_the_same && self.gate(Need::Witness) != Passage::Go {
            return;
        }
        let others = if knows_the_same { poll.speakers.without(me) } else { Seats::NONE };
        let report =
            Report { attempt: poll.attempt, unseen: self.edits_beyond(&poll.seen, others), sent: poll.sent };
        let report = Message::Report(self.slot.key.clone(), report);
        self.replica.tell_at_once(self.cx, Seats::NONE.with(poll.report_to), &report);
    }

    /// The edits here that `seen` lacks, but for those of which these `others` will speak themselves.
    fn edits_beyond(&self, seen: &Seen, others: Seats) -> Seen {
        let is_spoken_for = |origin| others.iter().any(|seat| self.replica.lives.origin(seat) == origin);
        let merged = self.slot.seen().iter().filter(|dot| dot.is_edit() && !is_spoken_for(dot.origin));
        merged.chain(self.unmerged_dots()).filter(|dot| !seen.has(*dot)).collect()
    }

    pub fn on_report(&mut self, witness: Seat, report: &Report) {
        let Some(sent) = report.sent else { return self.on_report_to_leader(witness, report) };
        let taken = Duration::from_millis((self.cx.now().as_millis() as u16).wrapping_sub(sent).into());
        let round_trip = self.replica.round_trip(self.cx, Seats::NONE.with(witness));
        self.cx.lateness.note(witness, taken.saturating_sub(round_trip), self.cx.clock.uptime);
        if let Some(gather) = self.gather_of(report.attempt) {
            gather.on_report(witness, &report.unseen);
        }
    }

    /// After a report: whether the object needs another look. Of an operation's reports, at most the last usually matters.
    pub fn may_decide(&mut self, attempt: Attempt) -> bool {
        self.gather_of(attempt).is_some_and(|it| it.may_decide())
    }
}
