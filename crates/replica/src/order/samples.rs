//! Offers for tests.

use trellis_lattice::{Key, Origin, Seen, list};

use super::entry::Operation;
use super::offer::{Attempt, Bid, Offer};
use crate::life::lives::{Digest, Life, Lives};
use crate::{RequestId, Seat, Seats};

/// For turn 1 of one list in term 1, with all five seats as witnesses.
pub fn offer(attempt: u64) -> Offer {
    Offer {
        key: Key::new(list::KIND, "list"),
        operation: Operation {
            attempt: Attempt(attempt),
            id: RequestId([0; 16]),
            asker: Seat(2),
            time: 0,
            expires: Default::default(),
            brief: false,
            unheard: Seats::NONE,
            step: None,
        },
        term: 1,
        leader: Seat(2),
        lives: Digest::default(),
        witnesses: Seats::first(5),
        gather: false,
        seen: Seen::default(),
        bid: Some(Bid { turn: 1, ..Bid::default() }),
    }
}

/// As if it was made after some seat had restarted.
pub fn other_lives(offer: Offer) -> Offer {
    let mut lives = Lives::new(5);
    lives.set(Seat(0), Life::first(0, 2, Origin(0)));
    let bid = offer.bid.map(|bid| Bid { lives: lives.rank(), ..bid });
    Offer { lives: lives.digest(), bid, ..offer }
}

impl Offer {
    pub fn by<const N: usize>(self, witnesses: [u8; N]) -> Self {
        Self { witnesses: witnesses.into_iter().map(Seat).collect(), ..self }
    }

    pub fn in_term(self, term: u64) -> Self {
        Self { term, ..self }
    }

    pub fn for_turn(self, turn: u64) -> Self {
        Self { bid: Some(Bid { turn, ..Bid::default() }), ..self }
    }

    pub fn child_of(self, parent: &Offer) -> Self {
        let depth = parent.bid.as_ref().map_or(0, |bid| bid.depth) + 1;
        let bid = Bid { turn: parent.turn() + 1, parent: Some(parent.attempt()), depth, ..Bid::default() };
        Self { bid: Some(bid), ..self }
    }
}
