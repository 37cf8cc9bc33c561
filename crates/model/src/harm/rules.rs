//! What a seat concludes from its peers' answers, from its last tenant's promises and from an operator's word.

use super::{Disk, Harm, Mistake, Seat, State};
use crate::{MAJORITY, SEATS, Set};

impl Seat {
    /// Rejoins, or lowers its bar. It settles if it meets that.
    pub(super) fn take_up(&mut self, is_barred: bool) {
        self.is_barred = is_barred && !self.has && (self.is_barred || !self.counts);
        self.counts = true;
        if !self.is_barred {
            (self.disk, self.is_new, self.lacks_last_tenants_word) = (Disk::Sound, false, false);
            (self.names, self.takes_no_word) = (false, false);
        }
    }
}

impl Harm {
    pub(super) fn weigh(&self, state: &mut State, me: u8, heard: Set) {
        let counted = heard.and(state.seats_where(|it| it.counts));
        let is_complete = heard.len() + 1 == usize::from(SEATS) && !self.awaits_an_operator(state);
        if counted.len() < MAJORITY && !is_complete {
            return;
        }
        let is_heard_of = heard.iter().any(|seat| state.at(seat).has);
        let is_low_by_enough =
            counted.and(state.seats_where(|it| !it.has && !it.is_barred)).len() >= MAJORITY;
        let is_low_by_everyone = is_complete && !is_heard_of && !self.may_entry_be_lost(state);
        state.at_mut(me).take_up(!is_low_by_enough && !is_low_by_everyone);
    }

    fn is_outrun(&self, seat: &Seat) -> bool {
        let is_overlooked = seat.is_new && self.errs(Mistake::OverlookOutrunNewcomers)
            || seat.is_new && seat.counts && self.errs(Mistake::ForgetThatANewcomerIsOutrun);
        seat.disk == Disk::Outrun && !is_overlooked
    }

    /// Those that may have acknowledged an entry which is now in no log.
    fn unproven(&self, state: &State) -> Set {
        state.seats_where(|it| !it.counts || self.is_unmet(state, it))
    }

    /// A seat that has rejoined is no better off while no log meets its bar.
    fn is_unmet(&self, state: &State, seat: &Seat) -> bool {
        seat.is_barred
            && !state.is_anywhere()
            && !self.errs(Mistake::TrustAnUnmetBar)
            && (seat.disk == Disk::Empty || !self.errs(Mistake::TrustAnUnmetBarUnlessEmpty))
    }

    fn may_entry_be_lost(&self, state: &State) -> bool {
        let least = 1 + usize::from(self.errs(Mistake::OverlookOneHole));
        state.seats_where(|it| it.names).len() >= least && self.unproven(state).len() >= MAJORITY
    }

    fn awaits_an_operator(&self, state: &State) -> bool {
        let is_noted = |it: &Seat| it.disk == Disk::Holed && !self.errs(Mistake::WaitBesideAnyHole);
        let unproven = self.unproven(state).and(state.seats_where(|it| !is_noted(it)));
        let cannot_tell = unproven.and(state.seats_where(|it| {
            matches!(it.disk, Disk::Empty | Disk::OpenEnded | Disk::Holed)
                || self.is_outrun(it)
                || it.is_new && self.errs(Mistake::CountNewcomersAsHarmed)
        }));
        let least = if self.errs(Mistake::BelieveRestartedDisks) { MAJORITY } else { 1 };
        cannot_tell.len() >= least && unproven.len() >= MAJORITY
    }

    /// The heir counts at once if the last tenant did. It gets the credit for a log only if no tenant's disk shows harm, back to the last full member's.
    pub(super) fn pass_on(&self, state: &mut State, at: u8) {
        state.moves += 1;
        let seat = state.at_mut(at);
        if seat.counts && !seat.is_barred {
            return;
        }
        let is_short = seat.is_barred
            && (seat.is_new && self.errs(Mistake::AskNoEarlierTenant)
                || self.errs(Mistake::CreditNoBarredLog));
        let is_whole = matches!(seat.disk, Disk::Sound | Disk::Old) && !is_short;
        seat.takes_no_word |= seat.is_barred && seat.disk == Disk::Sound;
        (seat.is_new, seat.lacks_last_tenants_word) = (true, is_whole);
        if !is_whole {
            let is_credited = self.errs(Mistake::CreditAnyInheritedLog)
                || seat.disk == Disk::Outrun && self.errs(Mistake::CreditAnOutrunLog);
            seat.disk = if is_credited { Disk::Old } else { Disk::Empty };
        }
        if self.errs(Mistake::InheritFromARestartedTenant) {
            seat.take_up(seat.is_barred);
        }
    }

    /// With no peer in reach, which leaves the lowest bar.
    pub(super) fn vouch(&self, state: &mut State, seat: u8) {
        let seat = state.at_mut(seat);
        let is_whole = !seat.lacks_last_tenants_word || self.errs(Mistake::OneWordForTwoDisks);
        if is_whole && !seat.takes_no_word && !(seat.counts && self.errs(Mistake::LowerNoBarOnAWord)) {
            seat.take_up(false);
        }
    }

    pub(super) fn vouch_for_last_tenant(&self, state: &mut State, seat: u8) {
        let seat = state.at_mut(seat);
        seat.lacks_last_tenants_word &= seat.counts && self.errs(Mistake::TakeNoLateWordForALastTenant);
    }
}
