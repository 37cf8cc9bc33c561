//! Reads: from `merged`, at once, unless the token is ahead or this disk is not yet known to be current.

use std::time::Duration;

use trellis_lattice::{Object, Point};
use trellis_mesh::Lane;

use crate::claims::lookup::{Barrier, Passed};
use crate::object::slot::Tenths;
use crate::object::task::Caller;
use crate::object::visit::Visit;
use crate::{Answer, Refusal, RequestId, Seat, Seats};

/// How long a request waits for a peer that seems to be in reach, beyond the round trip.
const PATIENCE: Duration = Duration::from_millis(2000);
/// For peers that have yet to be found after a start. A refusal is promised within a second.
const GREETING_PATIENCE: Duration = Duration::from_millis(700);
/// Beyond the round trip.
const HEAD_START: Duration = Duration::from_millis(50);

/// A replica that is refilling misses its peers' changes, so what it has fetched is soon out of date.
const FRESH_FOR: Duration = Duration::from_millis(500);

pub struct Reader {
    caller: Caller,
    wants: Wants,
}

#[derive(Clone, Copy)]
pub enum Wants {
    View,
    Outcome(RequestId, Option<Passed>),
}

impl<O: Object> Visit<'_, O> {
    pub fn read(&mut self, caller: Caller, wants: Wants) {
        let mut reader = Reader { caller, wants };
        if self.try_read(&mut reader) {
            return;
        }
        if self.slot.busy().readers.len() < self.cx.settings.limits.waiters {
            self.slot.busy().readers.push(reader);
        } else {
            self.refuse(&reader.caller, Refusal::Overloaded);
        }
    }

    pub fn advance_readers(&mut self) {
        let mut readers = std::mem::take(&mut self.slot.busy().readers);
        readers.retain_mut(|reader| !self.try_read(reader));
        self.slot.busy().readers.append(&mut readers);
    }

    /// Answers if it can, and otherwise asks for what it lacks.
    fn try_read(&mut self, Reader { caller, wants }: &mut Reader) -> bool {
        let answer = match wants {
            _ if self.replica.tenancy.seat.is_none() => Some(Answer::Refused(Refusal::NotHere)),
            Wants::View => match self.try_view(caller) {
                Some(Answer::Refused(Refusal::Behind))
                    if self.may_be_given_up(caller.token.frontier.turn) =>
                {
                    self.ask_barrier(caller.clone(), Barrier::for_token(Refusal::Behind));
                    return true;
                }
                answer => answer,
            },
            Wants::Outcome(id, barrier) => match self.look_up(caller, *id, *barrier) {
                true => return true,
                false => None,
            },
        };

        let late = || (self.cx.now() >= caller.deadline()).then_some(Answer::Refused(Refusal::TimedOut));
        answer.or_else(late).map(|answer| self.answer(caller, answer)).is_some()
    }

    /// An answer that shows the object takes the caller's token.
    pub fn try_view(&mut self, caller: &mut Caller) -> Option<Answer> {
        // A sound disk shows nothing older than it did before.
        let has_lost_state = self.replica.standing.disk.forgot.is_some() || self.replica.is_refilling();
        if has_lost_state && self.replica.have_all_forgotten(self.cx) {
            return Some(Answer::Refused(Refusal::Behind));
        }
        if !self.covers_session(&caller.token) {
            return Some(Answer::Refused(self.seek_session(caller, Refusal::Behind)?));
        }
        let unverified = !self.bring_up_to_date(caller)?;
        // A disk that may be old is shown, and marked. One that is known to lack records would pass a list off as new.
        // A founder or an heir that has only heard of others' damage has lost nothing, and is merely old.
        let may_have_shown_more = self.replica.may_be_set_back() && !self.replica.has_all_it_showed(self.cx);
        if unverified && (has_lost_state || may_have_shown_more) {
            return Some(Answer::Refused(Refusal::Behind));
        }
        if unverified && self.slot.object.may_show_what_was_taken() {
            return Some(Answer::Refused(Refusal::Behind));
        }
        if self.is_in_doubt(None, caller.arrived) {
            return self.seek_copies(caller).map(Answer::Refused);
        }
        // The object would lack an edit that was acknowledged here.
        if self.unsalvaged().next().is_some() {
            return self.has_waited_for_peers(caller).then_some(Answer::Refused(Refusal::Behind));
        }
        self.show(caller, unverified)
    }

    /// None if the read must wait for the next turn of grown views.
    pub fn show(&mut self, caller: &mut Caller, unverified: bool) -> Option<Answer> {
        let view = self.view_for(caller.view_bytes, Point::Merged)?;
        let token = self.show_to(std::mem::take(&mut caller.token), &self.slot.frontier(Point::Merged), 0);
        Some(Answer::Shown { token, view, unverified, unheard: Seats::NONE })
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

    /// Fetches the object from every peer in reach. When that is over, says which of them answered.
    pub fn hear_all_in_reach(&mut self, caller: &Caller) -> Option<Seats> {
        let in_reach = self.replica.peers_in_reach(self.cx);
        let heard = self.hear_from(in_reach, caller.arrived);
        self.when_all_are_heard(caller, in_reach, heard)
    }

    pub fn when_all_are_heard(&self, caller: &Caller, in_reach: Seats, heard: Seats) -> Option<Seats> {
        let may_yet_come = self.may_yet_meet_peers() && self.cx.since(caller.arrived) < GREETING_PATIENCE;
        (heard.covers(in_reach) && !may_yet_come || self.has_waited_for_peers(caller)).then_some(heard)
    }

    fn may_yet_meet_peers(&self) -> bool {
        self.cx.is_greeting() && self.replica.peers_in_reach(self.cx) != self.replica.tenancy.others()
    }

    pub fn has_waited_for_peers(&self, caller: &Caller) -> bool {
        let patience = PATIENCE + self.replica.round_trip(self.cx, self.replica.peers_in_reach(self.cx));
        self.cx.now() >= caller.deadline().min(caller.arrived + patience)
    }
}
