//! The offers that a replica holds, and when it may let go of them.
//!
//! A hold is the only trace of an operation that was answered before Raft recorded it. So it ends only
//! when Raft has: not when the object takes the turn, and never on a timeout.

use std::time::Duration;

use smallvec::SmallVec;
use trellis_lattice::Key;
use trellis_mesh::Lane;

use super::offer::{Attempt, Offer};
use crate::host::context::Context;
use crate::host::queues::JAMMED;
use crate::life::lives::Digest;
use crate::message::Message;
use crate::object::slot::Head;
use crate::object::task::Task;
use crate::replica::Replica;
use crate::{Map, Seats};

/// After this the holder asks the leader what became of it.
const STALE_AFTER: Duration = Duration::from_millis(1500);

pub struct Hold {
    pub offer: Offer,
    /// It comes from an earlier life, or from peers. This replica may once have said no to it,
    /// so nothing may build on it.
    pub inherited: bool,
    since: Duration,
}

/// What a witness knows of its shard, as far as holding goes.
#[derive(Clone, Copy)]
pub struct WitnessView {
    pub rejoined: bool,
    pub term: u64,
    pub lives: Digest,
}

/// Why a witness does not hold an offer.
#[derive(Debug, PartialEq, Eq)]
pub enum Decline {
    Rejoining,
    OtherTerm,
    OtherLives,
    Taken,
    Orphan,
}

#[derive(Default)]
pub struct Holds(Map<Key, Vec<Hold>>);

impl Holds {
    pub fn new(cx: &mut Context) -> Self {
        Self(cx.map())
    }

    /// The number of objects on which something is held.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn on(&self, key: &Key) -> &[Hold] {
        self.0.get(key).map_or(&[], Vec::as_slice)
    }

    pub fn at(&self, key: &Key, term: u64, turn: u64) -> Option<&Hold> {
        self.on(key).iter().find(|hold| (hold.offer.term, hold.offer.turn()) == (term, turn))
    }

    pub fn iter(&self) -> impl Iterator<Item = &Offer> {
        self.0.values().flatten().map(|hold| &hold.offer)
    }

    pub fn to_vec(&self) -> Vec<Offer> {
        self.iter().cloned().collect()
    }

    /// A hold is a promise to back no rival for this turn in this term, and to tell any later leader of it.
    pub fn check(&self, view: WitnessView, head: &Head, offer: &Offer) -> Result<(), Decline> {
        // The disk may have lost an earlier promise.
        if !view.rejoined {
            return Err(Decline::Rejoining);
        }
        // A later term's leader may already have been told that nothing is held here.
        if offer.term != view.term {
            return Err(Decline::OtherTerm);
        }
        // Another witness may have restarted since it held this offer, and have been told here that there is none.
        if offer.lives != view.lives {
            return Err(Decline::OtherLives);
        }
        if offer.turn() <= head.turn || self.at(&offer.key, offer.term, offer.turn()).is_some() {
            return Err(Decline::Taken);
        }
        self.check_parent(head, offer)
    }

    /// Whoever hears that an offer is decided takes its parent too, just as that was offered. So a hold on the
    /// child must prove that the parent was, or will be, committed unchanged as far as this witness has a say.
    fn check_parent(&self, head: &Head, offer: &Offer) -> Result<(), Decline> {
        let Some(parent) = offer.parent() else { return Ok(()) };
        let stands = if offer.turn() - 1 == head.turn {
            // The leader may have given that turn to another, or amended the parent.
            head.tip == Some(parent)
        } else {
            // A refusal of an inherited hold may be on its way to the leader, which may then amend the parent.
            let hold = self.at(&offer.key, offer.term, offer.turn() - 1);
            hold.is_some_and(|hold| hold.offer.attempt() == parent && !hold.inherited)
        };
        if stands { Ok(()) } else { Err(Decline::Orphan) }
    }

    /// Holds an offer, and returns the hold for the same term and turn that gave way to it.
    pub fn insert(&mut self, offer: Offer, inherited: bool, since: Duration) -> Option<Hold> {
        let holds = self.0.entry(offer.key.clone()).or_insert_with(|| Vec::with_capacity(1));
        let rival =
            holds.iter().position(|hold| (hold.offer.term, hold.offer.turn()) == (offer.term, offer.turn()));
        let rival = rival.map(|at| holds.remove(at));
        holds.push(Hold { offer, inherited, since });
        rival
    }

    pub fn inherit_all(&mut self) {
        self.0.values_mut().flatten().for_each(|hold| hold.inherited = true);
    }

    /// Raft has recorded this turn, and these attempts with it.
    pub fn release(&mut self, key: &Key, turn: u64, attempts: impl Iterator<Item = Attempt> + Clone) {
        self.release_if(key, |offer| {
            offer.turn() <= turn || attempts.clone().any(|it| it == offer.attempt())
        });
    }

    /// On the word of the leader of `term`, which may be deposed and cannot speak for later terms.
    pub fn release_through(&mut self, key: &Key, term: u64, turn: u64) {
        self.release_if(key, |offer| offer.term <= term && offer.turn() <= turn);
    }

    fn release_if(&mut self, key: &Key, ended: impl Fn(&Offer) -> bool) {
        let Some(holds) = self.0.get_mut(key) else { return };
        holds.retain(|hold| !ended(&hold.offer));
        if holds.is_empty() {
            self.0.remove(key);
        }
    }

    /// Raft has recorded all that was decided before this term.
    pub fn release_before(&mut self, term: u64) {
        self.0.retain(|_, holds| {
            holds.retain(|hold| hold.offer.term >= term);
            !holds.is_empty()
        });
    }

    /// The turn of the earliest link of this offer's chain from which on this life has itself held every one.
    pub fn first_reported(&self, offer: &Offer) -> u64 {
        let own_parent = |child: &&Offer| {
            let hold = self.at(&offer.key, offer.term, child.turn().checked_sub(1)?)?;
            (child.parent() == Some(hold.offer.attempt()) && !hold.inherited).then_some(&hold.offer)
        };
        std::iter::successors(Some(offer), own_parent).last().map_or(0, Offer::turn)
    }

    /// The offers held for the turns after `head`, if each builds on the one before.
    pub fn chain(&self, key: &Key, term: u64, head: &Head) -> Option<SmallVec<[&Offer; 4]>> {
        let open = |hold: &&Hold| hold.offer.term == term && hold.offer.turn() > head.turn;
        let mut chain: SmallVec<[&Offer; 4]> = SmallVec::new();
        for turn in (head.turn + 1..).take(self.on(key).iter().filter(open).count()) {
            let offer = &self.at(key, term, turn).filter(|hold| !hold.inherited)?.offer;
            let linked = match chain.last() {
                Some(last) => offer.parent() == Some(last.attempt()),
                None => offer.parent().is_none_or(|parent| Some(parent) == head.tip),
            };
            chain.push(linked.then_some(offer)?);
        }
        Some(chain)
    }
}

/// The offers that may have been decided, given all that each of some seats holds: those that no witness
/// among them lacks. The seats must be enough to meet any two fast quorums, so no two of these are rivals.
pub fn possibly_decided(answers: &[(crate::Seat, &[Offer])]) -> Vec<Offer> {
    let asked: Seats = answers.iter().map(|(seat, _)| *seat).collect();
    let mut holders = std::collections::BTreeMap::<Attempt, (&Offer, Seats)>::new();
    for (seat, offers) in answers {
        for offer in *offers {
            let (_, seats) = holders.entry(offer.attempt()).or_insert((offer, Seats::NONE));
            *seats = seats.with(*seat);
        }
    }
    let unrefuted = holders.into_values().filter(|(offer, seats)| seats.covers(offer.witnesses.and(asked)));
    unrefuted.map(|(offer, _)| offer.clone()).collect()
}

impl Replica {
    pub fn tick_holds(&mut self, cx: &mut Context) {
        let Some(leader) = self.group.leader().filter(|_| self.holds.len() > 0) else { return };
        if cx.queueing(self.tenancy.node(leader), Lane::Order) > JAMMED {
            return;
        }
        let mut stale = Vec::new();
        for (key, holds) in &mut self.holds.0 {
            let lowest = holds.iter_mut().min_by_key(|hold| hold.offer.turn());
            if let Some(hold) = lowest.filter(|hold| cx.since(hold.since) > STALE_AFTER) {
                hold.since = cx.now() - STALE_AFTER / 2;
                stale.push((key.clone(), hold.offer.turn()));
            }
        }
        for (key, turn) in stale {
            if Some(leader) == self.tenancy.seat {
                self.tasks.push_back((key, Task::Stale(leader, turn)));
            } else {
                self.tell_one(cx, leader, &Message::Stale(key, turn));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Seat;
    use crate::order::samples::{offer, other_lives};

    fn holding(offers: &[&Offer]) -> Holds {
        let mut holds = Holds::default();
        offers.iter().for_each(|offer| _ = holds.insert((*offer).clone(), false, Duration::ZERO));
        holds
    }

    fn attempts<'a>(offers: impl IntoIterator<Item = &'a Offer>) -> Vec<u64> {
        offers.into_iter().map(|offer| offer.attempt().0).collect()
    }

    fn view() -> WitnessView {
        WitnessView { rejoined: true, term: 1, lives: Digest::default() }
    }

    fn after(taken: &Offer) -> Head {
        Head { turn: taken.turn(), tip: Some(taken.attempt()), ..Head::default() }
    }

    #[test]
    fn a_witness_holds_only_once_rejoined_and_under_its_own_term_and_lives() {
        let check = |view, offer| Holds::default().check(view, &Head::default(), &offer);
        assert_eq!(check(view(), offer(1)), Ok(()));
        assert_eq!(check(WitnessView { rejoined: false, ..view() }, offer(1)), Err(Decline::Rejoining));
        assert_eq!(check(WitnessView { term: 2, ..view() }, offer(1)), Err(Decline::OtherTerm));
        assert_eq!(check(view(), offer(1).in_term(2)), Err(Decline::OtherTerm));
        assert_eq!(check(view(), other_lives(offer(1))), Err(Decline::OtherLives));
    }

    #[test]
    fn a_witness_holds_nothing_for_a_turn_that_is_taken_or_held() {
        assert_eq!(Holds::default().check(view(), &after(&offer(1)), &offer(2)), Err(Decline::Taken));
        assert_eq!(holding(&[&offer(1)]).check(view(), &Head::default(), &offer(2)), Err(Decline::Taken));
        assert_eq!(holding(&[&offer(1).in_term(0)]).check(view(), &Head::default(), &offer(2)), Ok(()));
    }

    #[test]
    fn a_child_is_held_only_on_its_very_parent() {
        let (parent, rival) = (offer(1), offer(2));
        let check = |holds: &Holds, head| holds.check(view(), &head, &offer(3).child_of(&parent));
        assert_eq!(check(&holding(&[]), after(&parent)), Ok(()));
        assert_eq!(check(&holding(&[&parent]), after(&rival)), Err(Decline::Orphan));
        assert_eq!(check(&holding(&[]), Head::default()), Err(Decline::Orphan));
        assert_eq!(check(&holding(&[&rival]), Head::default()), Err(Decline::Orphan));
        let mut holds = holding(&[&parent]);
        assert_eq!(check(&holds, Head::default()), Ok(()));
        holds.inherit_all();
        assert_eq!(check(&holds, Head::default()), Err(Decline::Orphan));
    }

    #[test]
    fn a_release_ends_no_hold_beyond_its_term_and_turn() {
        let key = offer(1).key;
        let left = |release: &dyn Fn(&mut Holds)| {
            let offers =
                [offer(1), offer(2).for_turn(2), offer(3).in_term(2), offer(4).in_term(2).for_turn(2)];
            let mut holds = holding(&offers.each_ref());
            release(&mut holds);
            assert_eq!(holds.len(), usize::from(!holds.on(&key).is_empty()));
            attempts(&holds.to_vec())
        };
        assert_eq!(left(&|holds| holds.release_through(&key, 1, 1)), [2, 3, 4]);
        assert_eq!(left(&|holds| holds.release_through(&key, 2, 2)), [0; 0]);
        assert_eq!(left(&|holds| holds.release_before(2)), [3, 4]);
        assert_eq!(left(&|holds| holds.release_before(3)), [0; 0]);
        assert_eq!(left(&|holds| holds.release(&key, 1, [Attempt(4)].into_iter())), [2]);
    }

    #[test]
    fn a_chain_is_all_that_this_term_holds_beyond_the_head_or_nothing() {
        let first = offer(1);
        let second = offer(2).child_of(&first);
        let chain = |offers: &[&Offer], head| holding(offers).chain(&first.key, 1, &head).map(attempts);
        assert_eq!(chain(&[&first, &second, &offer(3).in_term(0)], Head::default()), Some(vec![1, 2]));
        assert_eq!(chain(&[&first, &second], after(&first)), Some(vec![2]));
        assert_eq!(chain(&[&second], after(&offer(9))), None);
        assert_eq!(chain(&[&offer(9), &second], Head::default()), None);
        assert_eq!(chain(&[&second], Head::default()), None);
    }

    #[test]
    fn a_witness_vouches_for_no_link_that_it_did_not_report_on() {
        let first = offer(1);
        let second = offer(2).child_of(&first);
        let third = offer(3).child_of(&second);
        assert_eq!(holding(&[&offer(9), &second]).first_reported(&third), 2);
        let mut holds = holding(&[&first, &second]);
        assert_eq!(holds.first_reported(&third), 1);
        holds.inherit_all();
        assert_eq!(holds.first_reported(&third), 3);
    }

    #[test]
    fn only_a_witness_refutes_an_offer_by_lacking_it() {
        let held = [offer(1).by([0, 1, 2, 3])];
        let with =
            |seat| attempts(&possibly_decided(&[(Seat(0), &held), (Seat(1), &held), (Seat(seat), &[])]));
        assert_eq!((with(4), with(3)), (vec![1], vec![]));
    }
}
