//! Restarts, and the adoption of holds, after `life/rejoin.rs` and `lives.rs`.
//!
//! An old disk has any of the holds that its seat ever had, and knows no term or life. That takes in
//! every earlier moment of the disk, and the empty disk, without saving copies.

use super::state::State;
use super::{Mistake, Offers, Step};
use crate::{MAJORITY, SEATS, Set};

impl State {
    pub fn hear_lives(&mut self, seat: u8, lives: Set) {
        let news = lives.minus(self.at(seat).lives);
        if news.is_empty() {
            return;
        }
        self.at_mut(seat).lives = self.at(seat).lives.or(news);
        if self.leader().is_some_and(|(leader, _)| leader == seat) {
            self.forget_recalled();
        }
        if let Some(restart) = self.at(seat).rejoining {
            let reborn = self.seats.iter_mut().filter(|peer| !peer.restarts.and(news).is_empty());
            reborn.for_each(|peer| peer.answered[usize::from(restart)] = None);
        }
    }

    fn forget_answers(&mut self, seat: u8) {
        if let Some(restart) = self.at_mut(seat).rejoining.take() {
            self.seats.iter_mut().for_each(|peer| peer.answered[usize::from(restart)] = None);
        }
    }

    pub fn restart(&mut self, seat: u8, old_disk: bool, holds: Set) {
        let restart = self.restarts;
        (self.restarts, self.old_disks) = (restart + 1, self.old_disks + u8::from(old_disk));
        self.forget_answers(seat);
        let seat = self.at_mut(seat);
        if old_disk {
            (seat.term, seat.lives, seat.forgetful) = (1, Set::NONE, true);
        }
        seat.restarts = seat.restarts.with(restart);
        (seat.lives, seat.rejoining) = (seat.lives.or(seat.restarts), Some(restart));
        (seat.holds, seat.inherited, seat.desk) = (holds, holds, None);
    }
}

impl Offers {
    pub(super) fn restart_steps(&self, state: &State, steps: &mut Vec<Step>) {
        for seat in (0..SEATS).filter(|_| state.restarts < self.bounds.restarts) {
            steps.extend(self.remaining(state, seat).map(|holds| Step::Restart {
                seat,
                old_disk: false,
                holds,
            }));
            let alone = state.seats_where(|seat| seat.forgetful).without(seat).is_empty();
            if state.old_disks < self.bounds.old_disks && (alone || self.errs(Mistake::TwoOldDisksAtOnce)) {
                let no_rivals =
                    |holds: &Set| holds.iter().all(|hold| state.rivals(*holds, state.offer(hold)).len() == 1);
                let disks = state.at(seat).ever_held.subsets().filter(no_rivals);
                steps.extend(disks.map(|holds| Step::Restart { seat, old_disk: true, holds }));
            }
        }
        for (seat, restart) in (0..SEATS).filter_map(|seat| Some((seat, state.at(seat).rejoining?))) {
            let silent = state.seats_where(|peer| peer.answered[usize::from(restart)].is_none());
            for peer in silent.without(seat).iter() {
                steps.extend(self.remaining(state, peer).map(|holds| Step::Rejoin { seat, peer, holds }));
            }
        }
    }

    pub(super) fn answer_rejoin(&self, state: &mut State, seat: u8, peer: u8, holds: Set) {
        let restart =
            usize::from(state.at(seat).rejoining.expect("the step was listed for a restarted seat"));
        state.hear_lives(peer, state.at(seat).lives);
        state.hear_lives(seat, state.at(peer).lives);
        state.at_mut(peer).answered[restart] = Some((state.at(peer).term, holds));
        let answers = state.seats.map(|peer| peer.answered[restart]);
        if answers.iter().flatten().count() < MAJORITY - usize::from(self.errs(Mistake::RejoinFromTwo)) {
            return;
        }
        let holds_of = |peer: u8| answers[usize::from(peer)].map(|(_, holds)| holds);
        let found = state.possibly_decided(holds_of).and(state.at(seat).named_by);
        let mut adopted = Set::NONE;
        for offer in found.iter().filter(|_| !self.errs(Mistake::AdoptNothing)) {
            let bid = state.offer(offer);
            let lacking =
                |own| state.witnesses(own).filter(|peer| holds_of(peer).is_some_and(|it| !it.has(own)));
            let own = state.rivals(state.at(seat).holds.without(offer), bid);
            // The one witness that lacks it may be the one with the old disk.
            match own.iter().find(|own| lacking(*own).len() < 2).map(|own| state.offer(own)) {
                Some(own) if own.lives != bid.lives && !self.errs(Mistake::AdoptOverOtherLives) => return,
                Some(own) if own.depth < bid.depth && !self.errs(Mistake::AdoptOverLaterChain) => {}
                _ => adopted = adopted.with(offer),
            }
        }
        adopted.iter().for_each(|offer| self.insert_hold(state, seat, offer));
        state.at_mut(seat).inherited = state.at(seat).inherited.or(adopted);
        answers.iter().flatten().for_each(|(term, _)| state.hear_term(seat, *term));
        state.forget_answers(seat);
        state.at_mut(seat).forgetful = false;
    }
}
