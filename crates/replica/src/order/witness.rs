//! The witness: what every replica does with an offer.

use smallvec::SmallVec;
use trellis_lattice::{Object, Seen};

use super::entry::Entry;
use super::holds::WitnessView;
use super::offer::{Offer, Report};
use crate::Seat;
use crate::disk::record::Record;
use crate::message::{Confirmed, Message};
use crate::object::visit::Visit;

impl<O: Object> Visit<'_, O> {
    pub fn witness(&mut self, offer: Offer) {
        let Some(me) = self.replica.tenancy.seat.filter(|me| offer.witnesses.has(*me)) else { return };
        let mut to = crate::Seats::NONE.with(offer.leader);
        if offer.bid.is_some() {
            to = to.with(offer.operation.asker);
        }
        let report = self.judge(me, offer);
        self.replica.tell(self.cx, to, &Message::Report(self.slot.key.clone(), report));
    }

    /// The asker is a witness too, and says whether it holds its own offer. Unless it leads, it always
    /// does, so the leader needs no report from it.
    pub fn witness_own(&mut self, offer: Offer) -> Report {
        let (me, leads, bids) =
            (offer.operation.asker, offer.operation.asker == offer.leader, offer.bid.is_some());
        let report = self.judge(me, offer);
        assert!(leads || report.held == bids, "invariant: an asker bids only for what it can hold");
        report
    }

    fn judge(&mut self, me: Seat, offer: Offer) -> Report {
        let unseen = if offer.gather { self.unseen_by(me, &offer) } else { Seen::default() };
        let leads = offer.leader == me;
        let held = unseen.is_empty() && self.can_hold(&offer) && (!leads || self.is_next_at_desk(&offer));
        let report = Report { attempt: offer.attempt(), held, unseen, heard_after: self.heard_after(&offer) };
        if held {
            self.replica.write(self.cx, &Record::Hold(offer.clone()));
            let rival = self.replica.holds.insert(offer.clone(), false, self.cx.now());
            assert!(rival.is_none(), "invariant: a witness backs one offer for each term and turn");
        }
        if leads {
            self.open_tally(me, offer, &report);
        }
        report
    }

    /// The edits here that the offer lacks, apart from those for which another witness will speak.
    fn unseen_by(&self, me: Seat, offer: &Offer) -> Seen {
        let lives = &self.replica.lives;
        let spoken_for = |origin| {
            offer.lives == lives.digest()
                && offer.witnesses.without(me).iter().any(|seat| lives.origin(seat) == origin)
        };
        // An asker names itself as unheard instead.
        let unsalvaged = self.unmerged_dots().filter(|_| me != offer.operation.asker);
        let edits = self.slot.seen().iter().filter(|dot| !spoken_for(dot.origin)).chain(unsalvaged);
        edits.filter(|dot| !offer.seen.has(*dot)).collect()
    }

    /// A witness may have had an earlier link of a chain from Raft, without ever having reported on it.
    fn heard_after(&self, offer: &Offer) -> u64 {
        self.replica.holds.first_reported(offer).saturating_sub(1).min(self.slot.heard_after)
    }

    fn can_hold(&self, offer: &Offer) -> bool {
        let replica = &*self.replica;
        let view = WitnessView {
            rejoined: replica.may_promise(),
            term: replica.group.term(),
            lives: replica.lives.digest(),
        };
        replica.holds.check(view, &self.slot.head, offer).is_ok()
    }

    pub fn on_report(&mut self, witness: Seat, report: &Report) {
        self.tally_at_leader(witness, report);
        self.tally_at_asker(witness, report);
    }

    /// Takes a decided offer, and those that it builds on, without waiting for Raft.
    pub fn on_confirmed(&mut self, confirmed: Confirmed, heard_after: u64) {
        let after = self.slot.head.turn;
        let entries =
            self.replica.confirmed_entries(&self.slot.key, confirmed, after, heard_after).unwrap_or_default();
        if !entries.is_empty() {
            self.replica.write(self.cx, &Record::Confirmed { key: self.slot.key.clone(), confirmed, after });
        }
        for entry in entries.iter().rev() {
            self.take_entry(entry);
        }
    }
}

impl crate::replica::Replica {
    /// The entries from the confirmed one back to the one after `turn`, if all are held here.
    pub fn confirmed_entries(
        &self,
        key: &trellis_lattice::Key,
        last: Confirmed,
        turn: u64,
        heard_after: u64,
    ) -> Option<SmallVec<[Entry; 1]>> {
        let seats = crate::Seats::first(self.lives.all().len());
        let mut attempt = Some(last.attempt);
        let entry = |turn| {
            let offer = &self
                .holds
                .at(key, last.term, turn)
                .filter(|hold| Some(hold.offer.attempt()) == attempt)?
                .offer;
            attempt = offer.parent();
            let heard =
                if turn == last.turn || turn > heard_after { offer.witnesses } else { crate::Seats::NONE };
            Some(offer.entry(seats, heard))
        };
        (turn + 1..=last.turn).rev().map(entry).collect()
    }
}
