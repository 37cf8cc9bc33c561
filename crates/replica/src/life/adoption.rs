//! Which of its peers' holds a replica takes over when it rejoins.
//!
//! Its disk may have lost a hold on an offer that a client has been told is decided. A later leader would take that
//! lack for proof that the offer was not. So it adopts every offer that may have been decided with its help.
//!
//! The opposite danger: its own disk is good, a *peer's* is old and brings back a dead rival, and the rival takes
//! the place of a decided hold. So a hold gives way only on evidence that one old disk cannot have made up.

use std::collections::BTreeMap;

use crate::order::holds::{Holds, possibly_decided};
use crate::order::offer::{Attempt, Offer};
use crate::{Seat, Seats};

/// What one peer has said that it holds.
pub struct Answer<'a> {
    pub seat: Seat,
    /// It knows what its seat has promised. If not, that it lacks an offer proves nothing.
    pub founded: bool,
    pub holds: &'a [Offer],
}

pub struct Adopter<'a> {
    pub seat: Seat,
    pub holds: &'a Holds,
    pub peers: usize,
    /// So many founded peers can tell rivals apart.
    pub answers_needed: usize,
}

impl Adopter<'_> {
    /// None if it takes one more answer to tell.
    pub fn offers_to_adopt(&self, answers: &[Answer]) -> Option<Vec<Offer>> {
        // Too few would let two rivals pass. A replica gets here with too few only once all have answered.
        let too_few = answers.iter().filter(|answer| answer.founded).count() < self.answers_needed;
        let counted = answers.iter().filter(|answer| answer.founded);
        let held: Vec<_> = counted.map(|answer| (answer.seat, answer.holds)).collect();
        let is_refuted_twice = |own: &Offer| {
            let lacks = |offers: &[Offer]| offers.iter().all(|offer| offer.attempt() != own.attempt());
            held.iter().filter(|(seat, offers)| own.witnesses.has(*seat) && lacks(offers)).count() >= 2
        };
        let mut adopted = Vec::new();
        let offers = if too_few { self.unrefuted(answers, &held) } else { possibly_decided(&held) };
        for offer in offers.into_iter().filter(|offer| offer.witnesses.has(self.seat)) {
            match self.holds.at(&offer.key, offer.term, offer.turn()).map(|own| &own.offer) {
                Some(own) if own.attempt() == offer.attempt() => {}
                // The old disk may be that of the one witness which lacks this replica's own hold.
                Some(own) if !is_refuted_twice(own) && answers.len() < self.peers => {
                    // Either may be the one that a disk forgot. The last peer is a witness of both, and will tell.
                    if own.lives != offer.lives {
                        return None;
                    }
                    adopted.extend((!own.outlasts(&offer)).then_some(offer));
                }
                _ => adopted.push(offer),
            }
        }
        Some(adopted)
    }

    /// With several disks damaged or empty, a decided offer may be left on a single disk. So any offer will do that no witness
    /// among the `sound` lacks. Of rivals that pass, the decided one was on more disks than the other can ever have been.
    fn unrefuted(&self, answers: &[Answer], sound: &[(Seat, &[Offer])]) -> Vec<Offer> {
        let own = self.holds.to_vec();
        let mut holders = BTreeMap::<Attempt, (&Offer, Seats)>::new();
        for (seat, offers) in answers.iter().map(|it| (it.seat, it.holds)).chain([(self.seat, &own[..])]) {
            for offer in offers {
                let (_, seats) = holders.entry(offer.attempt()).or_insert((offer, Seats::NONE));
                *seats = seats.with(seat);
            }
        }
        let sound: Seats = sound.iter().map(|(seat, _)| *seat).collect();
        let mut passed: Vec<_> =
            holders.into_values().filter(|(offer, seats)| seats.covers(offer.witnesses.and(sound))).collect();
        passed.sort_by_key(|(_, seats)| seats.len());
        let by_turn = passed.into_iter().map(|(offer, _)| ((&offer.key, offer.term, offer.turn()), offer));
        BTreeMap::from_iter(by_turn).into_values().cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::order::samples::{offer, other_lives};

    /// What seat 0 of five adopts, by attempt. The answers are those of seats 1, 2 and so on.
    fn adopted(own: &[&Offer], answers: &[(bool, &[&Offer])]) -> Option<Vec<u64>> {
        let mut holds = Holds::default();
        own.iter().for_each(|offer| _ = holds.insert((*offer).clone(), true, Duration::ZERO));
        let held: Vec<Vec<Offer>> =
            answers.iter().map(|(_, it)| it.iter().copied().cloned().collect()).collect();
        let answer =
            |at: usize| Answer { seat: Seat(at as u8 + 1), founded: answers[at].0, holds: &held[at] };
        let adopter = Adopter { seat: Seat(0), holds: &holds, peers: 4, answers_needed: 3 };
        let offers = adopter.offers_to_adopt(&Vec::from_iter((0..answers.len()).map(answer)))?;
        Some(offers.iter().map(|offer| offer.attempt().0).collect())
    }

    #[test]
    fn it_adopts_what_no_witness_lacks_if_it_was_a_witness_too() {
        let (a, not_mine) = (&offer(1).by([0, 1, 2, 4]), &offer(2).by([1, 2, 3, 4]));
        assert_eq!(adopted(&[], &[(true, &[a]), (true, &[a]), (true, &[])]), Some(vec![1]));
        assert_eq!(adopted(&[], &[(true, &[a]), (true, &[]), (true, &[])]), Some(vec![]));
        assert_eq!(adopted(&[a], &[(true, &[a]), (true, &[a]), (true, &[])]), Some(vec![]));
        assert_eq!(
            adopted(&[], &[(true, &[not_mine]), (true, &[not_mine]), (true, &[not_mine])]),
            Some(vec![])
        );
    }

    #[test]
    fn an_empty_disk_refutes_nothing_however_few_others_have_answered() {
        let a = &offer(1);
        assert_eq!(adopted(&[], &[(true, &[a]), (true, &[a]), (true, &[a]), (false, &[])]), Some(vec![1]));
        assert_eq!(adopted(&[], &[(true, &[a]), (true, &[a]), (false, &[]), (false, &[])]), Some(vec![1]));
    }

    #[test]
    fn a_log_with_a_hole_refutes_nothing_and_of_two_rivals_the_one_on_more_disks_stays() {
        let adopted = |held: [&[Offer]; 4], sound: u8| {
            let answer = |(seat, holds)| Answer { seat: Seat(seat), founded: seat == sound, holds };
            let adopter = Adopter { seat: Seat(0), holds: &Holds::default(), peers: 4, answers_needed: 3 };
            let offers = adopter.offers_to_adopt(&Vec::from_iter((1..).zip(held).map(answer))).unwrap();
            Vec::from_iter(offers.iter().map(|offer| offer.attempt().0))
        };
        let (a, b) = (&[offer(1)][..], &[offer(2)][..]);
        assert_eq!(adopted([&[], a, &[], &[]], 0), [1]);
        assert_eq!(adopted([&[], a, &[], &[]], 1), [0; 0]);
        assert_eq!((adopted([a, a, b, &[]], 0), adopted([a, b, b, &[]], 0)), (vec![1], vec![2]));
    }

    #[test]
    fn its_own_hold_gives_way_if_two_of_its_witnesses_lack_it() {
        let (own, rival) = (&offer(1).by([0, 1, 2, 4]), &other_lives(offer(2).by([0, 1, 2, 3])));
        assert_eq!(adopted(&[own], &[(true, &[rival]), (true, &[rival]), (true, &[rival])]), Some(vec![2]));
    }

    #[test]
    fn between_rivals_of_different_lives_the_fourth_answer_decides() {
        let (own, rival) = (&offer(1).by([0, 1, 2, 4]), &other_lives(offer(2).by([0, 2, 3, 4])));
        let with_fourth = |founded, holds: &[&Offer]| {
            adopted(&[own], &[(true, &[own]), (true, &[rival]), (true, &[rival]), (founded, holds)])
        };
        assert_eq!(adopted(&[own], &[(true, &[own]), (true, &[rival]), (true, &[rival])]), None);
        assert_eq!(with_fourth(true, &[own]), Some(vec![]));
        assert_eq!(with_fourth(true, &[rival]), Some(vec![2]));
        // The one forgetful disk is then the fourth, so the witness that lacks this replica's hold is right.
        assert_eq!(with_fourth(false, &[]), Some(vec![2]));
    }

    #[test]
    fn between_rivals_of_the_same_lives_the_one_from_the_later_chain_stays() {
        let of = |own: &Offer, rival: &Offer| {
            adopted(&[own], &[(true, &[own]), (true, &[rival]), (true, &[rival])])
        };
        let (link, fresh) = (offer(2).child_of(&offer(9)), offer(1).for_turn(2));
        assert_eq!(of(&fresh.clone().by([0, 1, 2, 4]), &link.clone().by([0, 2, 3, 4])), Some(vec![]));
        assert_eq!(of(&link.by([0, 1, 2, 4]), &fresh.by([0, 2, 3, 4])), Some(vec![1]));
    }
}
