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
        let is_complete = heard.len() + 1 == usize::from(SEATS) && !self.awaits_acceptance(state, me);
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

    fn may_be_lost(&self, harmed: usize) -> bool {
        let least = 2 - usize::from(self.errs(Mistake::StopForOneHarmedDisk));
        let old = if self.errs(Mistake::AllowForNoOldDisk) { 0 } else { 3 - least };
        harmed >= MAJORITY || harmed >= least && harmed + old >= MAJORITY
    }

    fn may_entry_be_lost(&self, state: &State) -> bool {
        let is_harmed = |it: &Seat| {
            matches!(it.disk, Disk::Holed | Disk::OpenEnded | Disk::Empty)
                || self.is_outrun(it)
                || it.is_new && self.errs(Mistake::CountNewcomersAsHarmed)
        };
        let (harmed, names) = (state.seats_where(is_harmed).len(), state.seats_where(|it| it.names));
        let has_leader_lost_it =
            names.iter().any(|seat| !state.at(seat).is_leader) && !self.errs(Mistake::OverlookTheLeadersLoss);
        !names.is_empty() && self.may_be_lost(if has_leader_lost_it { harmed.max(2) } else { harmed })
    }

    fn awaits_acceptance(&self, state: &State, me: u8) -> bool {
        // A seat that has rejoined is no better off while no log meets its bar.
        let is_unmet = |it: &Seat| {
            it.is_barred
                && !state.is_anywhere()
                && !self.errs(Mistake::TrustAnUnmetBar)
                && (it.disk == Disk::Empty || !self.errs(Mistake::TrustAnUnmetBarUnlessEmpty))
        };
        let cannot_tell = state.seats_where(|it| {
            (matches!(it.disk, Disk::Empty | Disk::OpenEnded) || self.is_outrun(it))
                && (!it.counts || is_unmet(it))
                || it.is_new && is_unmet(it) && self.errs(Mistake::DoubtABarredNewcomer)
        });
        let is_majority = cannot_tell.len() >= MAJORITY && !self.errs(Mistake::GoOnFromAMinority);
        (!state.at(me).counts || cannot_tell.has(me)) && is_majority
    }

    /// The heir counts at once if the last tenant did. It gets the credit for a log only if that is whole, and meets its bar or is a full member's.
    pub(super) fn pass_on(&self, state: &mut State, at: u8) {
        state.moves += 1;
        let seat = state.at_mut(at);
        if seat.counts && !seat.is_barred {
            return;
        }
        let is_short = seat.is_barred && (seat.is_new || self.errs(Mistake::CreditNoBarredLog));
        let is_whole = matches!(seat.disk, Disk::Sound | Disk::Old) && !is_short;
        let loses_credit = seat.disk == Disk::Sound && seat.is_barred && seat.is_new;
        seat.takes_no_word |= seat.is_barred && seat.disk == Disk::Sound && !loses_credit;
        seat.names &= !self.errs(Mistake::InheritNoLostEntries);
        (seat.is_new, seat.lacks_last_tenants_word) = (true, is_whole);
        if !is_whole {
            let is_credited = self.errs(Mistake::CreditAnyInheritedLog)
                || seat.disk == Disk::Outrun && self.errs(Mistake::CreditAnOutrunLog);
            seat.disk = if is_credited { Disk::Old } else { Disk::Empty };
        }
        if self.errs(Mistake::InheritFromARestartedTenant) {
            seat.take_up(seat.is_barred);
        }
        state.faults += u8::from(loses_credit);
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
