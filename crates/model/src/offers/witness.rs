//! Askers and witnesses, after `order/ask.rs`, `witness.rs` and `holds.rs`.

use super::state::{Offer, Seat, State};
use super::{Mistake, Offers, Step};
use crate::search::Broken;
use crate::{SEATS, Set};

const FAST_QUORUM: usize = 4;

impl State {
    pub fn bid(&self, term: u8, lives: Set, head: u8, parent: Option<u8>, id: u8) -> Offer {
        let turn = parent.map_or(head, |parent| self.offer(parent).turn) + 1;
        Offer { term, lives, turn, parent, depth: turn - head - 1, id }
    }

    /// Those of `holds` that the committed log has ended.
    pub fn ended(&self, holds: Set) -> Set {
        let passed = |offer: Offer| offer.turn <= self.recorded_turn || offer.term < self.era();
        holds.filter(|hold| self.recorded.has(hold) || passed(self.offer(hold)))
    }

    /// The offers that no witness among those who answered lacks.
    pub fn possibly_decided(&self, answer: impl Fn(u8) -> Option<Set>) -> Set {
        let (mut held, mut lacked) = (Set::NONE, Set::NONE);
        for (seat, holds) in (0..SEATS).filter_map(|seat| Some((seat, answer(seat)?))) {
            (held, lacked) = (held.or(holds), lacked.or(self.at(seat).named_by.minus(holds)));
        }
        held.minus(lacked)
    }
}

impl Offers {
    /// Those of `holds` that their holder may have let go by now.
    fn releasable(&self, state: &State, holds: Set) -> Set {
        let released = |offer: Offer| {
            let from = if self.errs(Mistake::ReleaseLaterTerms) { 0 } else { usize::from(offer.term) };
            state.released[from..].iter().any(|turn| offer.turn <= *turn)
                || self.errs(Mistake::ReleaseOnceTaken) && offer.turn <= state.last_turn()
        };
        state.ended(holds).or(holds.filter(|hold| released(state.offer(hold))))
    }

    /// Each set of holds that the seat may be found with.
    pub(super) fn remaining(&self, state: &State, seat: u8) -> impl Iterator<Item = Set> {
        let holds = state.at(seat).holds;
        self.releasable(state, holds).subsets().map(move |gone| holds.minus(gone))
    }

    pub(super) fn offer_steps(&self, state: &State, steps: &mut Vec<Step>) {
        let fresh_id = state.offers.len() as u8;
        if fresh_id == self.bounds.offers {
            return;
        }
        let ids = if self.bounds.retries { state.ids(state.all_offers()) } else { Set::NONE }.with(fresh_id);
        for asker in state.seats_where(|seat| seat.rejoining.is_none()).iter() {
            let seat = state.at(asker);
            let news = Set::below(state.restarts).minus(seat.lives);
            for (term, head) in (seat.term..=state.term).flat_map(|term| {
                (seat.desk.map_or(0, |desk| desk.head)..=state.last_turn()).map(move |head| (term, head))
            }) {
                let open =
                    seat.holds.filter(|it| state.offer(it).term == term && state.offer(it).turn > head);
                for parent in open.iter().map(Some).chain([None]) {
                    let Some(spent) = self.spent_ids(state, asker, head, parent) else { continue };
                    for (id, news) in
                        ids.minus(spent).iter().flat_map(|id| news.subsets().map(move |it| (id, it)))
                    {
                        let lives = seat.lives.or(news);
                        let bid = state.bid(term, lives, head, parent, id);
                        if bid.turn <= self.bounds.turns && self.has_room(state, asker, bid) {
                            let offer =
                                |witnesses| Step::Offer { asker, witnesses, term, lives, head, parent, id };
                            steps.extend(self.witness_sets(state, asker, bid).map(offer));
                        }
                    }
                }
            }
        }
    }

    /// The ids that a bid on top of `parent` must not have. None if the asker cannot build on it.
    fn spent_ids(&self, state: &State, asker: u8, head: u8, parent: Option<u8>) -> Option<Set> {
        let mut links = Set::NONE;
        for link in state.chain(parent) {
            if state.offer(link).turn == head {
                (state.tip(head) == Some(link)).then_some(())?;
                break;
            }
            let reaches_head = state.offer(link).parent.is_some() || state.offer(link).turn == head + 1;
            (reaches_head && self.can_build_on(state, asker, link)).then_some(())?;
            links = links.with(link);
        }
        let in_chain = if self.errs(Mistake::RepeatIdInChain) { Set::NONE } else { state.ids(links) };
        Some(state.ids_through(head).or(in_chain))
    }

    fn witness_sets(&self, state: &State, asker: u8, bid: Offer) -> impl Iterator<Item = Set> {
        let leader =
            state.seats_where(|seat| seat.terms_led.has(bid.term) && !self.errs(Mistake::LeaveOutLeader));
        let parent = bid.parent.filter(|_| !self.errs(Mistake::LeaveOutParentsWitness));
        let needed = leader.with(asker).or(parent.map_or(Set::NONE, |parent| state.witnesses(parent)));
        let quorum = FAST_QUORUM - usize::from(self.errs(Mistake::ThreeWitnesses));
        let sets = Set::below(SEATS).minus(needed).subsets().map(move |more| needed.or(more));
        sets.filter(move |witnesses| witnesses.len() >= quorum)
    }

    pub(super) fn offer(
        &self,
        state: &mut State,
        asker: u8,
        witnesses: Set,
        bid: Offer,
    ) -> Result<(), Broken> {
        let offer = state.offers.len() as u8;
        state.offers.push(bid);
        for witness in witnesses.iter() {
            let seat = state.at_mut(witness);
            (seat.named_by, seat.unreported) = (seat.named_by.with(offer), seat.unreported.with(offer));
        }
        if let Some(desk) = &mut state.at_mut(asker).desk {
            desk.head = bid.turn - bid.depth - 1;
        }
        if self.can_hold(state, asker, bid) {
            return self.hold(state, asker, offer);
        }
        state.refuse(asker, Set::of([offer]));
        let leads = state.at(asker).terms_led.has(bid.term);
        if leads { Ok(()) } else { Err("an asker bid for what it cannot hold") }
    }

    pub(super) fn hold_steps(&self, state: &State, steps: &mut Vec<Step>) {
        for (witness, seat) in (0..).zip(&state.seats) {
            let holdable = seat.unreported.filter(|offer| self.can_hold(state, witness, state.offer(offer)));
            steps.extend(holdable.iter().map(|offer| Step::Hold { witness, offer }));
        }
    }

    fn can_hold(&self, state: &State, witness: u8, offer: Offer) -> bool {
        let seat = state.at(witness);
        let follows =
            |parent| state.tip(offer.turn - 1) == Some(parent) || self.can_build_on(state, witness, parent);
        seat.rejoining.is_none()
            && self.is_current(seat, offer)
            && self.has_room(state, witness, offer)
            && (offer.parent.is_none_or(follows) || self.errs(Mistake::HoldWithoutParent))
            && (!seat.terms_led.has(offer.term) || self.is_next_at_desk(state, witness, offer))
    }

    /// Whether the seat has the offer's term and lives, or could by hearing more.
    pub(super) fn is_current(&self, seat: &Seat, offer: Offer) -> bool {
        (seat.term <= offer.term || self.errs(Mistake::HoldForEarlierTerm))
            && (offer.lives.covers(seat.lives) || self.errs(Mistake::HoldForEarlierLives))
    }

    fn has_room(&self, state: &State, seat: u8, offer: Offer) -> bool {
        let rivals = state.rivals(state.at(seat).holds, offer);
        self.releasable(state, rivals) == rivals || self.errs(Mistake::HoldOverRival)
    }

    fn can_build_on(&self, state: &State, seat: u8, link: u8) -> bool {
        let seat = state.at(seat);
        seat.holds.has(link) && (!seat.inherited.has(link) || self.errs(Mistake::BuildOnInherited))
    }

    pub(super) fn hold(&self, state: &mut State, witness: u8, offer: u8) -> Result<(), Broken> {
        let bid = state.offer(offer);
        state.hear_term(witness, bid.term);
        state.hear_lives(witness, bid.lives);
        self.insert_hold(state, witness, offer);
        let seat = state.at_mut(witness);
        seat.unreported = seat.unreported.without(offer);
        if let Some(desk) = seat.desk.as_mut().filter(|_| seat.term == bid.term) {
            desk.held = desk.held.with(offer);
        }
        if state.is_decided(offer) { self.confirm(state, offer) } else { Ok(()) }
    }

    pub(super) fn insert_hold(&self, state: &mut State, seat: u8, offer: u8) {
        let rivals = state.rivals(state.at(seat).holds, state.offer(offer));
        let seat = state.at_mut(seat);
        (seat.holds, seat.inherited) = (seat.holds.minus(rivals).with(offer), seat.inherited.minus(rivals));
        seat.ever_held = seat.ever_held.with(offer);
    }

    /// The asker takes the offer and all that it builds on, and answers.
    fn confirm(&self, state: &mut State, offer: u8) -> Result<(), Broken> {
        let links: Vec<u8> = state.chain(Some(offer)).collect();
        for link in links.into_iter().rev() {
            state.agree(state.as_offered(link))?;
            let counts_all_heard = link == offer || self.errs(Mistake::HeardThroughChild);
            if counts_all_heard && !state.is_decided(link) {
                return Err("a witness that never reported is not in `unheard`");
            }
        }
        Ok(())
    }
}
