//! What may be shown from a disk that may be old, empty or damaged, and how the peers check it first.

use std::time::Duration;

use trellis_lattice::Object;
use trellis_mesh::Lane;

use super::Passage;
use crate::object::slot::Tenths;
use crate::object::task::Caller;
use crate::object::visit::Visit;
use crate::replication::read::GREETING_PATIENCE;
use crate::{Refusal, Seat, Seats};

/// Beyond the round trip.
const HEAD_START: Duration = Duration::from_millis(50);

/// A replica that is refilling misses its peers' changes, so what it has fetched is soon out of date.
const FRESH_FOR: Duration = Duration::from_millis(500);

impl<O: Object> Visit<'_, O> {
    pub(super) fn gate_read(&mut self, caller: &Caller) -> Passage {
        // A sound disk shows nothing older than it did before.
        let has_lost_state = self.replica.standing.disk.forgot.is_some() || self.replica.is_refilling();
        if has_lost_state && self.replica.have_all_forgotten(self.cx) {
            return Passage::Refuse(Refusal::Behind);
        }
        let session = self.gate_session(caller, Refusal::Behind);
        if session != Passage::Go {
            return session;
        }
        let Some(is_verified) = self.bring_up_to_date(caller) else { return Passage::Wait };
        // A disk that may be old is shown, and marked. One that is known to lack records would pass a list off as new.
        // A founder or an heir that has only heard of others' damage has lost nothing, and is merely old.
        let may_have_shown_more = self.replica.may_be_set_back() && !self.replica.has_all_it_showed(self.cx);
        if !is_verified && (has_lost_state || may_have_shown_more) {
            return Passage::Refuse(Refusal::Behind);
        }
        if !is_verified && self.slot.object.may_show_what_was_taken() {
            return Passage::Refuse(Refusal::Behind);
        }
        if self.is_in_doubt(None, caller.arrived) {
            return Passage::after_search(self.seek_copies(caller));
        }
        // The object would lack an edit that was acknowledged here.
        if self.unsalvaged().next().is_some() {
            return Passage::after_search(self.has_waited_for_peers(caller).then_some(Refusal::Behind));
        }
        if is_verified { Passage::Go } else { Passage::Unverified }
    }

    pub(super) fn gate_session(&mut self, caller: &Caller, out_of_reach: Refusal) -> Passage {
        if self.covers_session(&caller.token) {
            return Passage::Go;
        }
        Passage::after_search(self.seek_session(caller, out_of_reach))
    }

    /// Makes sure that no old or empty disk shows in the object. When that is over, says whether it succeeded.
    pub(super) fn bring_up_to_date(&mut self, caller: &Caller) -> Option<bool> {
        if !self.is_verified(caller) && self.verify(caller)? {
            self.slot.verified = Some(Tenths::of(caller.arrived));
        }
        Some(self.is_verified(caller))
    }

    pub(super) fn is_verified(&self, caller: &Caller) -> bool {
        match self.replica.is_refilling() {
            true => self.slot.verified.is_some_and(|at| caller.arrived < at.uptime() + FRESH_FOR),
            false if self.replica.may_lack_lost_turns() => self.slot.verified.is_some(),
            false => self.replica.standing.verified || self.slot.verified.is_some(),
        }
    }

    /// Fetches the object for a replica that is refilling. When that is over, says whether it has the object now.
    /// Another that is refilling may lack it too, so its answer counts only as one of all.
    fn refill(&mut self, caller: &Caller) -> Option<bool> {
        let emptied = self.slot.busy().fetching.refilling;
        let (in_reach, others) = (self.replica.peers_in_reach(self.cx), self.replica.tenancy.others());
        let set_back = self.slot.busy().fetching.set_back;
        let source = |seat: &Seat| self.replica.sources.get(self.replica.tenancy.node(*seat));
        let known: Seats = in_reach.iter().filter(|seat| source(seat).is_some()).collect();
        let filled: Seats = known
            .minus(emptied.or(set_back))
            .iter()
            .filter(|seat| source(seat).is_some_and(|it| !it.progress.refilling))
            .collect();
        let distance = |seat: &Seat| self.replica.round_trip(self.cx, Seats::NONE.with(*seat));
        let is_prompt = |seat: &Seat| {
            self.slot.verified.is_some() && self.cx.since(caller.arrived) < distance(seat) + FRESH_FOR
        };
        let awaited = filled
            .iter()
            .min_by_key(distance)
            .filter(is_prompt)
            .map_or(in_reach, |seat| Seats::NONE.with(seat));
        let heard = self.hear_from(awaited, caller.arrived);
        let has_it = !heard.and(filled).is_empty()
            && (self.slot.verified.is_some() || self.includes_a_sound_disk(heard))
            || heard.minus(set_back).covers(others) && self.replica.can_do_without_a_filled_peer(self.cx);
        let is_told = has_it || known == in_reach;
        let may_yet_come = self.may_yet_meet_peers() && self.cx.since(caller.arrived) < GREETING_PATIENCE;
        (heard.covers(awaited) && is_told && !may_yet_come || self.has_waited_for_peers(caller))
            .then_some(has_it)
    }

    /// Fetches the object from the peers in reach. When that is over, says whether the disk has been checked.
    fn verify(&mut self, caller: &Caller) -> Option<bool> {
        if self.replica.is_refilling() {
            return self.refill(caller);
        }
        let in_reach = self.replica.peers_in_reach(self.cx);
        // Over a full link the answer would come too late, and the question would keep it full.
        let stuck = Lane::ALL.into_iter().flat_map(|lane| self.replica.stuck_in(self.cx, lane).iter());
        let peers = in_reach.minus(stuck.collect());
        let heard = self.hear_nearest_first(peers, caller.arrived);
        let is_over = heard.covers(peers) && !self.may_yet_meet_peers() || self.has_waited_for_peers(caller);
        // A log with a hole may have lost the same claim as this disk, so it is no check.
        let no_check = self.slot.busy().fetching.set_back;
        is_over.then_some(!heard.minus(no_check).is_empty() && self.includes_a_sound_disk(heard))
    }

    /// Two old disks would agree with each other. So one of these peers must have caught up since its start, or they must be so
    /// many that they and this replica cannot all have old disks.
    fn includes_a_sound_disk(&mut self, heard: Seats) -> bool {
        heard.len() >= self.replica.minority()
            || !heard.minus(self.slot.busy().fetching.unverified).is_empty()
    }

    /// Each peer that is ahead sends the whole object. After the nearest has, the others have little to add.
    fn hear_nearest_first(&mut self, peers: Seats, since: Duration) -> Seats {
        let distance = |seat: &Seat| self.replica.round_trip(self.cx, Seats::NONE.with(*seat));
        let nearest = peers.iter().min_by_key(distance).into_iter().collect();
        let heard = self.hear_at_leisure(nearest, since);
        let is_late = self.cx.since(since) > self.replica.round_trip(self.cx, nearest) + HEAD_START;
        if heard.covers(nearest) || is_late { self.hear_at_leisure(peers, since) } else { heard }
    }
}
