//! The leader's desk and its taking office, after `order/lead.rs` and `recall.rs`.

use super::state::{Command, Desk, Entry, Offer, State};
use super::{Mistake, Offers, Step};
use crate::{MAJORITY, SEATS, Set};

impl State {
    /// The latest term's leader, unless it has restarted. Nothing that an earlier one proposes can commit.
    pub fn leader(&self) -> Option<(u8, Desk)> {
        (0..)
            .zip(&self.seats)
            .find_map(|(at, seat)| Some((at, seat.desk.filter(|_| seat.term == self.term)?)))
    }

    fn leader_and_desk(&mut self) -> (u8, &mut Desk) {
        let (leader, _) = self.leader().expect("the step was listed for a leader");
        (leader, self.at_mut(leader).desk.as_mut().expect("it leads"))
    }

    fn desk(&self, leader: u8) -> Desk {
        self.at(leader).desk.expect("it leads")
    }

    pub fn learn(&mut self, leader: u8) {
        self.at_mut(leader).desk.as_mut().expect("it leads").head += 1;
    }

    /// The last turn that is taken or proposed, and the offer that took it.
    fn tail(&self, leader: u8) -> (u8, Option<u8>) {
        let Desk { head, tail, .. } = self.desk(leader);
        if tail.0 > head { tail } else { (head, self.tip(head)) }
    }

    fn by_turn(&self, offers: Set) -> Vec<u8> {
        let mut offers: Vec<u8> = offers.iter().collect();
        offers.sort_by_key(|offer| self.offer(*offer).turn);
        offers
    }

    fn propose(&mut self, entry: Entry) {
        self.proposed.push(Command::Take(entry));
        let ids = self.ids(entry.offers);
        let (_, desk) = self.leader_and_desk();
        (desk.tail, desk.proposed_ids) = (desk.tail.max((entry.turn, entry.tip)), desk.proposed_ids.or(ids));
    }

    pub fn propose_held(&mut self) {
        let held = self.leader_and_desk().1.held;
        let first = self.by_turn(held)[0];
        self.leader_and_desk().1.held = held.without(first);
        self.propose(self.as_offered(first));
    }

    pub fn propose_batch(&mut self, offers: Set) {
        let (leader, _) = self.leader_and_desk();
        self.refuse(leader, offers);
        self.propose(Entry { turn: self.tail(leader).0 + 1, tip: None, offers });
    }

    pub fn demote(&mut self, offer: u8) {
        let held = self.leader_and_desk().1.held;
        self.leader_and_desk().1.held = held.filter(|held| self.offer(held).turn < self.offer(offer).turn);
    }

    pub fn release(&mut self, leader: u8, turn: u8) {
        self.released[usize::from(self.at(leader).term)] = turn;
    }

    pub fn forget_recalled(&mut self) {
        self.seats.iter_mut().for_each(|seat| seat.recalled = None);
    }
}

impl Offers {
    fn takes_bids(&self, state: &State, leader: u8) -> bool {
        let seat = state.at(leader);
        let opened = state.opened.has(seat.term) || self.errs(Mistake::HoldBeforeOpen);
        opened && seat.desk.is_some_and(|desk| !desk.recalling)
    }

    pub(super) fn is_next_at_desk(&self, state: &State, leader: u8, offer: Offer) -> bool {
        let Some(desk) = state.at(leader).desk.filter(|_| state.at(leader).term == offer.term) else {
            return false;
        };
        let last_held = desk.held.iter().map(|held| (state.offer(held).turn, Some(held))).max();
        let (turn, tip) = last_held.unwrap_or(state.tail(leader));
        let next = offer.turn == turn + 1 && offer.parent.is_none_or(|parent| tip == Some(parent));
        self.takes_bids(state, leader)
            && offer.turn > desk.head
            && (next || self.errs(Mistake::LeaderHoldsAnyTurn))
    }

    pub(super) fn desk_steps(&self, state: &State, steps: &mut Vec<Step>) {
        let leaders = state.seats_where(|seat| seat.desk.is_some());
        let lagging = leaders.filter(|leader| state.desk(leader).head < state.last_turn());
        steps.extend(lagging.iter().map(|leader| Step::Learn { leader }));
        for leader in leaders.filter(|leader| self.takes_bids(state, leader)).iter() {
            let seat = state.at(leader);
            let holds = seat.holds.minus(state.ended(seat.holds));
            // Up to the recorded turn, the log already says as much.
            let turns =
                state.recorded_turn.max(state.released[usize::from(seat.term)]) + 1..=state.desk(leader).head;
            let free = turns.filter(|turn| holds.iter().all(|hold| state.offer(hold).turn > *turn));
            steps.extend(free.map(|turn| Step::Release { leader, turn }));
        }
        steps.extend((!state.proposed.is_empty()).then_some(Step::Commit));

        let Some((leader, desk)) = state.leader().filter(|(_, desk)| !desk.recalling) else { return };
        let refused =
            if self.errs(Mistake::DemoteOnSilence) { desk.held } else { desk.held.and(state.refused) };
        for offer in desk.held.minus(refused).iter() {
            let silent = state.seats_where(|seat| seat.unreported.has(offer));
            steps.extend(silent.iter().map(|witness| Step::Refuse { witness, offer }));
        }
        steps.extend(refused.iter().map(|offer| Step::Demote { offer }));
        steps.extend((!desk.held.is_empty()).then_some(Step::ProposeHeld));
        let free = desk.held.is_empty() || self.errs(Mistake::BatchPastHeld);
        if free && state.tail(leader).0 < self.bounds.turns {
            let in_flight = if self.errs(Mistake::RepeatIdInFlight) { Set::NONE } else { desk.proposed_ids };
            let spent = state.ids_through(state.desk(leader).head).or(in_flight);
            let fresh = state.all_offers().minus(desk.held).filter(|offer| !spent.has(state.offer(offer).id));
            let batches = fresh.subsets().filter(|offers| state.ids(*offers).len() == offers.len());
            steps.extend(batches.map(|offers| Step::ProposeBatch { offers }));
        }
    }

    pub(super) fn office_steps(&self, state: &State, steps: &mut Vec<Step>) {
        let rejoined = state.seats_where(|seat| seat.rejoining.is_none());
        if state.term < self.bounds.terms {
            steps.extend(rejoined.iter().map(|leader| Step::Elect { leader }));
        }
        if let Some((leader, _)) = state.leader().filter(|(_, desk)| desk.recalling) {
            for seat in rejoined.without(leader).iter() {
                steps.extend(self.remaining(state, seat).map(|holds| Step::Recall { seat, holds }));
            }
        }
    }

    pub(super) fn elect(&self, state: &mut State, leader: u8) {
        state.term += 1;
        state.proposed.clear();
        state.forget_recalled();
        let (term, head) = (state.term, state.recorded_turn);
        let seat = state.at_mut(leader);
        seat.desk = Some(Desk { recalling: true, head, ..Desk::default() });
        (seat.term, seat.terms_led) = (term, seat.terms_led.with(term));
    }

    pub(super) fn recall(&self, state: &mut State, seat: u8, holds: Set) {
        let (leader, _) = state.leader_and_desk();
        let lives = state.at(leader).lives.or(state.at(seat).lives);
        state.hear_lives(leader, lives);
        state.hear_lives(seat, lives);
        state.hear_term(seat, state.term);
        state.at_mut(seat).recalled = Some(holds);
        let answers = state.seats_where(|seat| seat.recalled.is_some()).len() + 1;
        if answers >= MAJORITY - usize::from(self.errs(Mistake::RecallFromTwo)) {
            let own = state.at(leader).holds;
            state.at_mut(leader).recalled = Some(own.minus(state.ended(own)));
            self.recover(state, leader);
        }
    }

    fn recover(&self, state: &mut State, leader: u8) {
        let answer = |seat| state.at(seat).recalled;
        let found = match self.mistake {
            Some(Mistake::RecoverNothing) => Set::NONE,
            Some(Mistake::RecoverRefuted) => (0..SEATS).filter_map(answer).fold(Set::NONE, Set::or),
            _ => state.possibly_decided(answer),
        };
        let of_era = |offer| state.offer(offer).term == state.era() || self.errs(Mistake::RecoverAnyTerm);
        for offer in state.by_turn(found.filter(of_era)) {
            let (bid, (tail, tip)) = (state.offer(offer), state.tail(leader));
            let taken = bid.turn <= state.desk(leader).head && !self.errs(Mistake::RecoverOnlyUntaken);
            let linked = bid.parent.is_none_or(|it| tip == Some(it)) || self.errs(Mistake::RecoverOrphans);
            if taken || bid.turn == tail + 1 && linked {
                state.propose(state.as_offered(offer));
            }
        }
        state.proposed.push(Command::Open);
        state.leader_and_desk().1.recalling = false;
        state.forget_recalled();
    }
}
