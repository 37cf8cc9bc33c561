//! What an asker sends to the witnesses, and what comes back.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::smallvec;
use trellis_lattice::{Cut, Key, Seen};

use super::entry::{Entry, Operation};
use crate::life::lives::{Digest, Rank};
use crate::{Frontier, Outcome, RequestId, Seat, Seats, View};

/// One offer of a request. Drawn at random, and sent to each witness once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Attempt(#[serde(with = "postcard::fixint::le")] pub u64);

/// How many witnesses must hold an offer. Any two such sets and any majority have a seat in common,
/// so a majority can always tell which of two rivals might have been decided.
pub fn fast_quorum(seats: usize) -> usize {
    seats - seats.div_ceil(4).saturating_sub(1) + usize::from(seats == 1)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub key: Key,
    pub operation: Operation,
    pub term: u64,
    pub leader: Seat,
    pub lives: Digest,
    /// Always includes the asker and the leader.
    pub witnesses: Seats,
    /// Whether the operation must see the witnesses' edits.
    pub gather: bool,
    /// All that the asker has merged.
    pub seen: Seen,
    /// Without a bid, the offer is only a request to the leader.
    #[serde(with = "ranked_bid")]
    pub bid: Option<Bid>,
}

/// A complete entry for one turn.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Bid {
    pub turn: u64,
    /// The undecided offer for the turn before, on which this one builds.
    pub parent: Option<Attempt>,
    /// How many undecided offers it builds on in all.
    pub depth: u8,
    pub delta: Bytes,
    pub cut: Option<Box<Cut>>,
    /// Of the offer's lives. It decides between rivals that old disks have brought together.
    #[serde(skip)]
    pub lives: Rank,
}

/// Folders of format 2 have bids without a rank, as an `Option`. Those are read as earlier than any that has one.
mod ranked_bid {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::{Bid, Rank};

    #[derive(Serialize, Deserialize)]
    enum Form<B> {
        None,
        Unranked(B),
        Ranked(B, Rank),
    }

    pub fn serialize<S: Serializer>(bid: &Option<Bid>, out: S) -> Result<S::Ok, S::Error> {
        bid.as_ref().map_or(Form::None, |bid| Form::Ranked(bid, bid.lives)).serialize(out)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Option<Bid>, D::Error> {
        Ok(match Form::deserialize(from)? {
            Form::None => None,
            Form::Unranked(bid) => Some(bid),
            Form::Ranked(bid, lives) => Some(Bid { lives, ..bid }),
        })
    }
}

impl Offer {
    pub fn attempt(&self) -> Attempt {
        self.operation.attempt
    }

    /// The turn that it bids for, or 0.
    pub fn turn(&self) -> u64 {
        self.bid.as_ref().map_or(0, |bid| bid.turn)
    }

    pub fn parent(&self) -> Option<Attempt> {
        self.bid.as_ref()?.parent
    }

    pub fn is_well_formed(&self, seats: Seats) -> bool {
        let named = self.witnesses.has(self.leader) && self.witnesses.has(self.operation.asker);
        let enough = self.turn() > 0 && self.witnesses.len() >= fast_quorum(seats.len());
        seats.covers(self.witnesses) && named && (self.bid.is_none() || enough)
    }

    pub fn can_be_held(&self, seats: Seats) -> bool {
        self.bid.is_some() && self.is_well_formed(seats)
    }

    /// Its operation, given which of all `seats` are known to have had no edit outside it.
    pub fn operation(&self, seats: Seats, heard: Seats) -> Operation {
        let unheard =
            if self.gather { seats.minus(heard).without(self.operation.asker) } else { Seats::NONE };
        Operation { unheard: unheard.or(self.operation.unheard), ..self.operation.clone() }
    }

    /// The entry that takes it just as it was offered.
    pub fn entry(&self, seats: Seats, heard: Seats) -> Entry {
        let bid = self.bid.clone().expect("only bids are held");
        Entry {
            key: self.key.clone(),
            turn: bid.turn,
            tip: Some(self.attempt()),
            delta: bid.delta,
            cut: bid.cut,
            retires: None,
            operations: smallvec![self.operation(seats, heard)],
        }
    }
}

/// A witness's answer, the same to the asker and to the leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub attempt: Attempt,
    /// A witness that says no never holds this offer afterwards.
    pub held: bool,
    /// The edits that the operation must see, and the asker had not.
    pub unseen: Seen,
    /// If held: this witness was heard for every turn after this one that the offer builds on.
    pub heard_after: u64,
}

/// The leader's answer to an asker that will not hear it from Raft in time, or that repeated a request.
#[derive(Debug, Serialize, Deserialize)]
pub struct Verdict {
    pub id: RequestId,
    /// None for an ordered read.
    pub outcome: Option<Outcome>,
    pub unheard: Seats,
    pub view: Option<View>,
    /// The view is the one right after the step, not a later one.
    pub exact: bool,
    pub agreed: Frontier,
    /// The sender's [clock](trellis_lattice::Object::clock).
    pub clock: u64,
}

#[test]
fn a_bid_keeps_its_rank_and_one_that_was_stored_without_is_read_as_the_earliest() {
    use crate::wire::{decode, encode};
    let offer = super::samples::other_lives(super::samples::offer(1).for_turn(7));
    let read = |bytes: &[u8]| decode::<Offer>(bytes).unwrap().bid.map(|bid| (bid.turn, bid.lives));
    let rank = offer.bid.as_ref().unwrap().lives;
    assert!(rank > Rank::default());
    assert_eq!(read(&encode(&offer)), Some((7, rank)));
    let Offer { key, operation, term, leader, lives, witnesses, gather, seen, bid } = offer;
    let unranked = encode(&(key, operation, term, leader, lives, witnesses, gather, seen, bid));
    assert_eq!(read(&unranked), Some((7, Rank::default())));
}

#[test]
fn two_fast_quorums_and_a_majority_always_meet() {
    for seats in 2..=Seat::MOST {
        assert!(2 * fast_quorum(seats) + seats / 2 + 1 > 2 * seats && fast_quorum(seats) <= seats);
    }
    assert_eq!([1, 3, 5].map(fast_quorum), [2, 3, 4], "a lone replica has no use for witnesses");
}

#[test]
fn a_bid_names_a_turn_its_asker_its_leader_and_a_fast_quorum_of_the_seats() {
    let (offer, seats) = (|| super::samples::offer(1), Seats::first(5));
    assert!(offer().by([0, 1, 2, 3]).can_be_held(seats));
    let without_bid = Offer { bid: None, ..offer().by([2]) };
    assert!(without_bid.is_well_formed(seats) && !without_bid.can_be_held(seats));
    for offer in [
        offer().for_turn(0),
        offer().by([0, 1, 2]),
        offer().by([0, 1, 2, 5]),
        Offer { leader: Seat(4), ..offer().by([0, 1, 2, 3]) },
        Offer { leader: Seat(4), ..offer().by([0, 1, 3, 4]) },
    ] {
        assert!(!offer.is_well_formed(seats), "{offer:?}");
    }
}
