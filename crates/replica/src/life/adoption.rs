//! Which of its peers' holds a replica takes over when it rejoins.
//!
//! Its disk may have lost a hold on an offer that a client has been told is decided. A later leader would take that
//! lack for proof that the offer was not. So it adopts every offer that may have been decided with its help.
//!
//! The opposite danger: old disks bring back a dead rival, and the rival takes the place of a decided hold.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::order::offer::{Attempt, Offer, fast_quorum};
use crate::{Seat, Seats};

/// What one peer has said that it holds.
pub struct Answer<'a> {
    pub seat: Seat,
    /// It knows what its seat has promised. If not, that it lacks an offer proves nothing.
    pub counts: bool,
    pub holds: &'a [Offer],
}

pub struct Adopter<'a> {
    pub seat: Seat,
    pub seats: usize,
    pub holds: &'a [Offer],
    /// It rejoins on an operator's word, so its disk may be the only one in reach that has a decided offer.
    pub is_vouched_for: bool,
}

impl Adopter<'_> {
    pub fn offers_to_adopt(&self, answers: &[Answer]) -> Vec<Offer> {
        let best = self.best_for_each_turn(answers).into_iter();
        let lacked =
            best.filter(|(offer, holders)| offer.witnesses.has(self.seat) && !holders.has(self.seat));
        lacked.map(|(offer, _)| offer.clone()).collect()
    }

    /// Any offer may be decided that no witness which counts lacks. Three answers that count leave one of those for each turn.
    /// Each comes with the seats that hold it.
    pub fn best_for_each_turn<'a>(&'a self, answers: &'a [Answer]) -> Vec<(&'a Offer, Seats)> {
        let mut holders = BTreeMap::<Attempt, (&Offer, Seats)>::new();
        for (seat, offers) in answers.iter().map(|it| (it.seat, it.holds)).chain([(self.seat, self.holds)]) {
            for offer in offers {
                let (_, seats) = holders.entry(offer.attempt()).or_insert((offer, Seats::NONE));
                *seats = seats.with(seat);
            }
        }
        let counted: Seats = answers.iter().filter(|it| it.counts).map(|it| it.seat).collect();
        let mut unrefuted: Vec<_> = holders
            .into_values()
            .filter(|(offer, seats)| seats.covers(offer.witnesses.and(counted)))
            .collect();
        unrefuted.sort_by_key(|(offer, holders)| self.precedence(offer, *holders));
        let by_turn =
            unrefuted.into_iter().map(|it @ (offer, _)| ((&offer.key, offer.term, offer.turn()), it));
        BTreeMap::from_iter(by_turn).into_values().collect()
    }

    /// Of rivals for one turn, a decided one has the highest, once all have answered.
    ///
    /// It is still on two disks of five. If a dead rival is too, then one of those is a witness of the decided offer, and held
    /// the dead one first. It then forgot that in a restart, so the decided one has later lives. Or it let go because Raft
    /// broke the dead one's chain, so the decided one began from a later turn and has a shorter chain.
    fn precedence(&self, offer: &Offer, holders: Seats) -> impl Ord + use<> {
        let is_vouched_for = self.is_vouched_for && holders.has(self.seat);
        let meets_every_quorum = holders.len() + fast_quorum(self.seats) > self.seats;
        let recency = offer.bid.as_ref().map(|bid| (bid.lives, Reverse(bid.depth)));
        (is_vouched_for, meets_every_quorum, recency, holders.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::order::samples::{offer, other_lives};

    const NONE: [u64; 0] = [];

    /// What seat 0 of five adopts, by attempt. The answers are those of seats 1, 2 and so on, and say whether each counts.
    fn adopted_if(is_vouched_for: bool, own: &[&Offer], answers: &[(bool, &[&Offer])]) -> Vec<u64> {
        let owned = |offers: &[&Offer]| Vec::from_iter(offers.iter().copied().cloned());
        let held: Vec<_> = answers.iter().map(|(_, it)| owned(it)).collect();
        let answer = |at: usize| Answer { seat: Seat(at as u8 + 1), counts: answers[at].0, holds: &held[at] };
        let adopter = Adopter { seat: Seat(0), seats: 5, holds: &owned(own), is_vouched_for };
        let offers = adopter.offers_to_adopt(&Vec::from_iter((0..answers.len()).map(answer)));
        offers.iter().map(|offer| offer.attempt().0).collect()
    }

    fn adopted(own: &[&Offer], answers: &[(bool, &[&Offer])]) -> Vec<u64> {
        adopted_if(false, own, answers)
    }

    /// All five have restarted.
    fn adopted_from_all(own: &[&Offer], held: [&[&Offer]; 4]) -> Vec<u64> {
        adopted(own, &held.map(|it| (false, it)))
    }

    #[test]
    fn it_adopts_what_no_witness_lacks_if_it_was_a_witness_too() {
        let (a, not_mine) = (&offer(1).by([0, 1, 2, 4]), &offer(2).by([1, 2, 3, 4]));
        assert_eq!(adopted(&[], &[(true, &[a]), (true, &[a]), (true, &[])]), [1]);
        assert_eq!(adopted(&[], &[(true, &[a]), (true, &[]), (true, &[])]), NONE);
        assert_eq!(adopted(&[a], &[(true, &[a]), (true, &[a]), (true, &[])]), NONE);
        assert_eq!(adopted(&[], &[(true, &[not_mine]), (true, &[not_mine]), (true, &[not_mine])]), NONE);
    }

    #[test]
    fn only_a_peer_that_counts_refutes_an_offer() {
        let a = &offer(1);
        assert_eq!(adopted(&[], &[(true, &[a]), (true, &[a]), (true, &[a]), (false, &[])]), [1]);
        assert_eq!(adopted(&[], &[(true, &[a]), (true, &[a]), (false, &[]), (false, &[])]), [1]);
        assert_eq!(adopted_from_all(&[], [&[], &[a], &[], &[]]), [1]);
        assert_eq!(adopted(&[], &[(true, &[]), (false, &[a]), (false, &[]), (false, &[])]), NONE);
    }

    #[test]
    fn a_rival_on_one_disk_loses_to_one_on_two_however_late_it_is() {
        let (decided, dead) = (&offer(1).by([0, 1, 2, 3]), &other_lives(offer(2).by([0, 1, 2, 4])));
        assert_eq!(adopted_from_all(&[], [&[decided], &[decided], &[], &[dead]]), [1]);
    }

    #[test]
    fn its_own_hold_gives_way_if_a_witness_that_counts_lacks_it() {
        let (own, rival) = (&other_lives(offer(1).by([0, 1, 2, 4])), &offer(2).by([0, 1, 2, 3]));
        assert_eq!(adopted(&[own], &[(true, &[rival]), (true, &[rival]), (true, &[rival])]), [2]);
        assert_eq!(adopted_if(true, &[own], &[(true, &[rival])]), [2]);
    }

    #[test]
    fn a_rival_that_old_disks_bring_back_loses_to_the_one_of_later_lives_whatever_the_clocks_said() {
        let (mut dead, decided) = (offer(2).by([0, 1, 2, 4]), &other_lives(offer(1).by([0, 1, 2, 3])));
        dead.operation.time = decided.operation.time + 1;
        let dead = &dead;
        assert_eq!(adopted_from_all(&[decided], [&[decided], &[dead], &[], &[dead]]), NONE);
        assert_eq!(adopted_from_all(&[dead], [&[decided], &[dead], &[decided], &[dead]]), [1]);
    }

    #[test]
    fn between_rivals_of_the_same_lives_the_one_from_the_later_chain_stays() {
        let link = &offer(2).child_of(&offer(9)).by([0, 2, 3, 4]);
        let fresh = &offer(1).for_turn(2).by([0, 1, 2, 3]);
        assert_eq!(adopted_from_all(&[fresh], [&[fresh], &[link], &[link], &[link]]), NONE);
        assert_eq!(adopted_from_all(&[link], [&[fresh], &[fresh], &[link], &[link]]), [1]);
    }

    #[test]
    fn on_an_operators_word_it_adds_to_its_holds_and_gives_up_none_that_may_be_decided() {
        let (own, rival) = (&offer(1).by([0, 1, 2, 3]), &other_lives(offer(2).by([0, 1, 2, 4])));
        assert_eq!(adopted_if(true, &[own], &[(false, &[rival]), (false, &[rival])]), NONE);
        assert_eq!(adopted_if(true, &[], &[(false, &[rival])]), [2]);
    }
}
