//! Whether a region's replica speaks for the edits that the region acknowledged before that replica started.
//!
//! A disk may be empty or old, and an edit that it has lost may be left at just one peer. A claim that hears the region but not
//! that peer lacks the edit, so it must name both in `unheard`. An old disk may show no sign, and those in reach may never have
//! heard of the edit. So this holds for every start, until each peer has said what it has.

use crate::replica::Replica;
use crate::spread::progress::Progress;
use crate::{Seat, Seats};

/// For each seat, the peers that have no edit of its earlier lives which both it and this replica lack.
#[derive(Default)]
pub struct EarlierEdits([Seats; Seat::MOST]);

impl EarlierEdits {
    pub fn checked_with(&self, seat: Seat) -> Seats {
        self.0[seat.index()]
    }

    pub fn note(&mut self, seat: Seat, peers: Seats) {
        self.0[seat.index()] = self.checked_with(seat).or(peers);
    }

    pub fn forget(&mut self, seat: Seat) {
        self.0[seat.index()] = Seats::NONE;
    }
}

/// For each seat, the other peers. It is taken as a gather begins, since what is checked later may come too late for that.
#[derive(Clone, Copy, Default)]
pub struct UncheckedPeers([Seats; Seat::MOST]);

impl UncheckedPeers {
    pub fn has_any(&self, seat: Seat) -> bool {
        !self.0[seat.index()].is_empty()
    }

    /// The seats whose earlier edits may be only at one of these.
    pub fn relying_on(&self, unheard: Seats) -> Seats {
        let relies = |seat: &Seat| !self.0[seat.index()].and(unheard).is_empty();
        Seats::first(Seat::MOST).iter().filter(relies).collect()
    }

    pub fn widen(&self, unheard: Seats) -> Seats {
        unheard.or(self.relying_on(unheard))
    }
}

impl Replica {
    pub fn unchecked_for_gather(&mut self) -> UncheckedPeers {
        self.check_earlier_edits();
        let mut unchecked = UncheckedPeers::default();
        self.tenancy.seats().iter().for_each(|seat| unchecked.0[seat.index()] = self.unchecked_peers(seat));
        unchecked
    }

    fn unchecked_peers(&self, seat: Seat) -> Seats {
        self.tenancy.others().without(seat).minus(self.standing.earlier_edits.checked_with(seat))
    }

    /// Compares this replica with what each peer has last said, under the lives that are known here.
    pub fn check_earlier_edits(&mut self) {
        let seats = self.tenancy.seats();
        let unchecked = seats.iter().map(|seat| self.unchecked_peers(seat)).fold(Seats::NONE, Seats::or);
        if unchecked.is_empty() || !self.standing.announced {
            return;
        }
        let mut checked = Seats::NONE;
        for peer in self.tenancy.others().iter() {
            let Some(source) = self.sources.get(self.tenancy.node(peer)) else { continue };
            let progress = &source.progress;
            if progress.seated && progress.lives == self.lives.digest() {
                self.standing.earlier_edits.note(peer, progress.past_checked_with);
                // Nobody will ever get the rest of what a damaged peer once had.
                if unchecked.has(peer) && (source.drained.is_some() || self.has_earlier_edits_of(progress)) {
                    checked = checked.with(peer);
                }
            }
        }
        // The last tenant of a peer's seat may have some that it has yet to hand over.
        let checked = checked.minus(self.undrained());
        seats.iter().for_each(|seat| self.standing.earlier_edits.note(seat, checked));
    }

    fn has_earlier_edits_of(&self, peer: &Progress) -> bool {
        let is_present = |origin| self.lives.all().iter().any(|life| life.origin == origin);
        let mut earlier = peer.have.iter().filter(|dot| !is_present(dot.origin));
        peer.accounted_for && earlier.all(|dot| self.streams.have_of(dot.origin) >= dot.number)
    }
}
