//! Edits at a disk that may be old, empty or damaged: which wait a little for their object, and what the rest cannot see.

use trellis_lattice::Object;

use crate::object::task::Caller;
use crate::object::visit::Visit;
use crate::replication::edit::BlindSpots;
use crate::{EditRequest, Frontier};

impl<O: Object> Visit<'_, O> {
    /// Without a token or the object, a removal would be acknowledged and take nothing. At a disk that may be an old one,
    /// it could take only a part of what the others have since summed. So it first waits a little for the object.
    /// So does one with a token at an empty disk, which could not tell that the token is stale.
    pub(super) fn must_hold_edit(&self, caller: &Caller, request: &EditRequest) -> bool {
        let is_blind = (self.replica.is_refilling() || self.lacks_object() || !self.is_verified(caller))
            && (caller.token.frontier == Frontier::default()
                || self.replica.is_refilling() && self.lacks_object())
            && !request.only_seen
            && request.answered.is_none()
            && self.slot.object.takes_away(&request.edit);
        is_blind
            || self.needs_what_damage_hides(caller, request)
            || !self.is_verified(caller) && self.is_old_only_by_the_vote(request)
    }

    /// Whether its token must be checked against edits that this replica has lost, and may be about to get back.
    fn needs_what_damage_hides(&self, caller: &Caller, request: &EditRequest) -> bool {
        let has_lost_records = self.replica.standing.disk.forgot.is_some() && !self.is_verified(caller);
        (has_lost_records || self.replica.is_unusable(&self.slot.key))
            && request.must_be_fresh()
            && self.slot.object.takes_away(&request.edit)
    }

    /// The vote lags when all clocks are put right. A disk that may be old takes no old id, but one that has the peers' copy does.
    fn is_old_only_by_the_vote(&self, request: &EditRequest) -> bool {
        let clock = &self.cx.clock;
        let disputed = self.old_ids_before(clock.system_micros)..self.old_ids_before(clock.wall_micros);
        request.id.is_some_and(|id| disputed.contains(&id.unix_millis()))
    }

    pub(super) fn awaits_object(&mut self, caller: &Caller) -> bool {
        match self.replica.is_unusable(&self.slot.key) {
            true => !self.replica.peers_in_reach(self.cx).is_empty() || self.cx.is_greeting(),
            false => self.bring_up_to_date(caller).is_none(),
        }
    }

    /// Whether the disk is empty or has lost the object, and no peer has supplied it.
    pub fn lacks_object(&self) -> bool {
        // A disk that has lost its base is refilled too, but is not empty: its objects come back by their repair.
        self.replica.is_refilling() && self.slot.verified.is_none() && !self.replica.checkpoints.was_base_lost
            || self.replica.is_unusable(&self.slot.key)
    }

    /// A clear shard has none.
    pub fn blind_spots(&self, caller: &Caller, request: &EditRequest) -> BlindSpots {
        let is_in_hole = self.replica.is_unusable(&self.slot.key);
        let mut blind = BlindSpots {
            lacks_object: self.lacks_object() && !is_in_hole,
            is_in_hole,
            is_provisional: self.replica.damage.is_provisional(&self.slot.key),
            may_be_old: is_in_hole || !self.is_verified(caller) && self.slot.verified.is_none(),
            ..BlindSpots::default()
        };
        for change in self.unsalvaged() {
            blind.hidden.add(change.dot);
            blind.unsalvaged.push((change.dot, change.payload.to_vec()));
        }
        // A hole hides what this replica has seen of the object, but the shard's version vector still covers it.
        if is_in_hole
            && request.is_first_copy
            && !request.only_seen
            && self.slot.object.takes_away(&request.edit)
        {
            let have = self.replica.streams.have();
            have.iter().filter(|dot| !self.slot.seen().has(*dot)).for_each(|dot| _ = blind.hidden.add(dot));
        }
        debug_assert!(
            !self.replica.is_clear() || blind == BlindSpots::default(),
            "invariant: a clear shard hides nothing from an edit"
        );
        blind
    }
}
