//! Taking an edit: one log record, and no word with any peer, unless the disk may lack the object.

use std::time::Duration;

use trellis_format::{FORMAT_6, FORMAT_7};
use trellis_lattice::{Accepted, Dot, Object, Origin, Rejected, Seen, Span, Submission, id_of_change};
use trellis_mesh::Lane;

use super::stream::Change;
use crate::object::task::Caller;
use crate::object::visit::Visit;
use crate::recovery::gate::{Event, Need, Passage};
use crate::{Answer, EditRequest, Refusal, Token, wire};

/// How long an edit waits for an object that this disk lacks. With a tick and a sync, that stays within a second.
const OBJECT_TIMEOUT: Duration = Duration::from_millis(900);

/// What a disk that is old or damaged may hide from an edit. The default is a sound disk's.
#[derive(Default, PartialEq)]
pub struct BlindSpots {
    /// The changes that were acknowledged here, and that the object has yet to get back.
    pub unsalvaged: Vec<(Dot, Vec<u8>)>,
    /// The edits that this replica has seen, though its object does not show them. They stay out of the token, which their
    /// loss would spoil.
    pub hidden: Seen,
    /// The disk is empty, and could not get the object.
    pub lacks_object: bool,
    /// The object's row is lost.
    pub is_in_hole: bool,
    /// The object may lack edits that this replica's progress counts.
    pub is_provisional: bool,
    /// Nobody has checked the object since the start.
    pub may_be_old: bool,
}

impl<O: Object> Visit<'_, O> {
    pub fn submit(&mut self, caller: Caller, request: EditRequest) {
        let must_wait = self.gate(Need::Edit(&caller, &request)) == Passage::Wait;
        if must_wait && self.slot.busy().edits.len() < self.cx.settings.limits.waiters {
            self.slot.busy().edits.push((caller, request));
        } else {
            self.edit(caller, request);
        }
    }

    pub fn old_ids_before(&self, now_micros: u64) -> u64 {
        (now_micros / 1000).saturating_sub(self.cx.settings.limits.unverified_id_life().as_millis() as u64)
    }

    pub fn advance_edits(&mut self) {
        for (caller, edit) in std::mem::take(&mut self.slot.busy().edits) {
            if self.replica.tenancy.seat.is_none() {
                self.refuse(&caller, Refusal::NotHere);
            } else if self.cx.since(caller.arrived) < OBJECT_TIMEOUT
                && self.gate(Need::WaitingEdit(&caller)) == Passage::Wait
            {
                self.slot.busy().edits.push((caller, edit));
            } else {
                self.edit(caller, edit);
            }
        }
    }

    fn edit(&mut self, mut caller: Caller, edit: EditRequest) {
        if self.cx.now() >= caller.deadline() {
            return self.refuse(&caller, Refusal::TimedOut);
        }
        let blind = self.blind_spots(&caller, &edit);
        if blind.unsalvaged.iter().any(|(_, payload)| id_of_change(payload) == Some(edit.edit_id())) {
            // The first copy may yet be saved, or turn out to be lost.
            return self.answer(&caller, Answer::Unknown);
        }
        if let Err(refusal) = self.may_take_edit() {
            return self.refuse(&caller, refusal);
        }
        match self.gate(Need::Removal(&caller, &edit)) {
            Passage::Go | Passage::Unverified => {}
            Passage::Refuse(refusal) => return self.refuse(&caller, refusal),
            Passage::Wait if self.slot.busy().edits.len() < self.cx.settings.limits.waiters => {
                return self.slot.busy().edits.push((caller, edit));
            }
            Passage::Wait => return self.refuse(&caller, Refusal::Overloaded),
        }
        match self.answer_to_edit(&mut caller.token, &edit, &blind) {
            Some(answer) => self.answer(&caller, answer),
            None if self.awaits_first_copy(&caller) => self.slot.busy().edits.push((caller, edit)),
            None => self.answer(&caller, Answer::Unknown),
        }
    }

    /// For an edit that has passed the gate. An answer with a token takes `session`. None if the edit is a repeat, and the
    /// object lacks its first copy.
    #[inline]
    pub fn answer_to_edit(
        &mut self,
        session: &mut Token,
        edit: &EditRequest,
        blind: &BlindSpots,
    ) -> Option<Answer> {
        self.extend_token(session);
        let before = self.slot.seen().get(self.replica.origin);
        Some(match self.take_edit(session, edit, blind) {
            Ok(accepted) => {
                self.note_edit_in(session, edit, accepted, self.made_since(before, blind));
                Answer::Edited { token: std::mem::take(session) }
            }
            Err(Rejected::StaleToken) => {
                Answer::Stale { token: self.fresh_token(std::mem::take(session), edit, blind) }
            }
            Err(rejected) => Answer::Refused(self.refusal_of(edit, rejected)?),
        })
    }

    /// A repeat can overtake its first copy, which is then on its way or at a peer in reach.
    fn awaits_first_copy(&mut self, caller: &Caller) -> bool {
        self.cx.since(caller.arrived) < OBJECT_TIMEOUT
            && self.slot.busy().edits.len() < self.cx.settings.limits.waiters
            && self.gate(Need::Session(caller, Refusal::Behind)) == Passage::Wait
    }

    /// The dot that this replica has just made, if any, with the numbers since its last for this object.
    fn made_since(&self, before: u64, blind: &BlindSpots) -> Option<Span> {
        let span = Span {
            origin: self.replica.origin,
            after: before,
            last: self.slot.seen().get(self.replica.origin),
        };
        // A hole or a retirement may hide others' edits between the two.
        let may_hide_any = blind.is_in_hole || before == 0 && self.slot.seen().retirements() > 0;
        (span.last > before).then(|| if may_hide_any { Span::of(span.last_dot()) } else { span })
    }

    pub fn may_take_edit(&mut self) -> Result<(), Refusal> {
        self.check_room()?;
        if self.slot.is_long() && self.cx.long.refuses(&self.slot.key, self.cx.clock.uptime) {
            return Err(Refusal::ListMemory);
        }
        if self.cx.dear.refuses(&self.slot.key, self.cx.clock.uptime) {
            return Err(Refusal::ListWork);
        }
        if self.replica.is_unannounced_heir(self.cx) { Err(Refusal::NotHere) } else { Ok(()) }
    }

    /// The edits that a start replays were paid for when they came.
    #[inline]
    pub(super) fn charge_excess_work(&mut self) {
        let work = self.slot.object.excess_work();
        if !work.is_zero() && self.replica.checkpoints.replaying == 0 {
            self.cx.dear.charge(&self.slot.key, work, self.cx.clock.uptime);
        }
    }

    fn take_edit(
        &mut self,
        session: &Token,
        request: &EditRequest,
        blind: &BlindSpots,
    ) -> Result<Accepted, Rejected> {
        let BlindSpots { ref hidden, lacks_object, may_be_old, .. } = *blind;
        let unsalvaged =
            Vec::from_iter(blind.unsalvaged.iter().filter_map(|(_, payload)| id_of_change(payload)));
        let token = request.sight(session);
        let token = token
            .as_for_an_old_disk(|dot| self.has_lost_spread(dot, blind))
            .map_or(token, std::borrow::Cow::Owned);
        let seen = token.dots().chain(request.answered.iter().flat_map(|it| it.dots_seen_by_its_edit()));
        let ahead = Seen::from_iter(seen.filter(|dot| !self.can_show(*dot)).chain(hidden.iter()));
        // A disk that may be old must refuse whatever may be forgotten. Any other follows no leap that a region disputes.
        let now = if may_be_old { self.cx.clock.wall_micros } else { self.cx.expiry.stamp(&self.cx.clock) };
        let submission = Submission {
            request,
            token: &token,
            ahead: &ahead,
            hidden,
            unsalvaged: &unsalvaged,
            is_of_format_6: self.cx.format() >= FORMAT_6,
            is_of_format_7: self.cx.format() >= FORMAT_7,
            lacks_object,
            unix_millis: now / 1000,
            old_ids_before: self.old_ids_before(now),
            is_unverified: may_be_old,
        };
        let mut change = std::mem::take(&mut self.cx.scratch);
        change.clear();
        let mut accepted = self.slot.object.prepare(&submission, &mut change);
        self.charge_excess_work();
        if !unsalvaged.is_empty()
            && blind.unsalvaged.iter().any(|(dot, payload)| submission.overlooks(&change, *dot, payload))
        {
            accepted = accepted.and(Err(Rejected::StaleToken));
        }
        // It cannot tell whether edits that it lacks would change the result.
        if !change.is_empty()
            && (request.must_be_fresh() || token.encloses() && request.answered.is_none())
            && token.needed_but_unseen().any(|dot| !self.can_show(dot))
            && self.slot.object.takes_away(&request.edit)
        {
            accepted = accepted.and(Err(Rejected::StaleToken));
        }
        if accepted.is_ok() && change.is_empty() {
            self.cx.counters.repeated_edits += 1;
            self.stand_for_repeat();
        } else if accepted.is_ok() {
            self.cx.counters.edits += 1;
            self.issue(&change);
        }
        self.cx.scratch = change;
        accepted
    }

    /// None for those that have answers of their own.
    fn refusal_of(&self, request: &EditRequest, rejected: Rejected) -> Option<Refusal> {
        let now = self.cx.clock.wall_micros / 1000;
        Some(match rejected {
            Rejected::StaleToken | Rejected::LacksFirstCopy => return None,
            Rejected::Malformed => Refusal::Invalid,
            Rejected::TooLarge => Refusal::TooLarge,
            Rejected::IdReused => Refusal::IdReused,
            Rejected::IdExpired(before) => {
                Refusal::EditIdExpired { unix_millis: request.id.map_or(0, |_| before.max(now)) }
            }
            Rejected::UnverifiedId => Refusal::UnverifiedId { unix_millis: now },
            Rejected::LacksEarlierEdit => Refusal::LacksEarlierEdit,
            Rejected::TokenTooOld => Refusal::TokenTooOld,
            Rejected::NotItsAnswer => Refusal::NotItsAnswer,
        })
    }

    /// This replica now acknowledges the edit too, so an empty change in its own stream must stand for it. One will do for
    /// all repeats until the object gains an edit. Each dot counts as remembered for an absent replica, so a dot for each
    /// would let a flood of repeats, which stores nothing, make the shard give that replica up.
    fn stand_for_repeat(&mut self) {
        let is_current = |it: &(Origin, Seen)| it.0 == self.replica.origin && it.1 == *self.slot.seen();
        if !self.slot.last_repeat.as_deref().is_some_and(is_current) {
            self.issue(&[]);
            self.slot.last_repeat = Some(Box::new((self.replica.origin, self.slot.seen().clone())));
        }
    }

    pub fn check_room(&self) -> Result<(), Refusal> {
        if self.cx.disk_full {
            Err(Refusal::DiskFull)
        } else if self.cx.is_backlogged() {
            Err(Refusal::LogBehind)
        } else {
            Ok(())
        }
    }

    /// An empty edit. Whoever merges it must first get all that this replica has of the object.
    pub fn touch(&mut self) {
        self.cx.counters.touches += 1;
        self.issue(&[]);
        self.replica.strays.touched(&self.slot.key);
    }

    /// Makes a change under the next dot: logs it, merges it, and sends it on.
    pub fn issue(&mut self, payload: &[u8]) {
        let dot =
            Dot { origin: self.replica.origin, number: self.replica.streams.next_own(self.replica.origin) };
        let change = Change { key: self.slot.key.clone(), dot, author: self.lasting_frontier(), payload };
        let mut piece = std::mem::take(&mut self.cx.piece);
        piece.clear();
        wire::append_piece(&mut piece, self.replica.id, &(wire::CHANGE_TAG, &change));
        self.log_change(wire::change_in(&piece));
        self.report(Event::Issued(&change));
        self.merge_change(&change);
        self.replica.sent.push(self.cx, dot.number, &piece);
        for node in self.replica.tenancy.listeners() {
            if node != self.cx.settings.node && self.cx.reaches(node) {
                self.cx.outbox.send_pieces(node, Lane::Live, &piece);
            }
        }
        self.cx.piece = piece;
    }
}

#[test]
fn an_edit_that_waited_through_a_pause_is_not_taken() {
    use crate::object::task::Task;
    use crate::rig::{ME, Rig};
    use crate::{Action, RequestId, Tenant, Ticket};

    let mut rig = Rig::new(Tenant::founder(ME));
    let add = trellis_lattice::list::Edit::Add { item: "milk", quantity: 1 }.encode();
    let task =
        Task::request(Ticket(0), Default::default(), Action::edit(RequestId([0; 16]), add), Duration::ZERO);
    rig.cx.clock.uptime = Duration::from_secs(80);
    rig.visit().run(task);
    assert_eq!(rig.output().answers, [(Ticket(0), Answer::Refused(Refusal::TimedOut))]);
}

#[cfg(test)]
mod tests {
    use trellis_lattice::list;

    use super::*;
    use crate::disk::record::Record;
    use crate::rig::{ME, Rig, change_that_adds, edits, key};
    use crate::{Frontier, RequestId, Tenant};

    fn add(rig: &mut Rig, id: u64) -> Result<(), Refusal> {
        let edit = list::Edit::Add { item: "milk", quantity: 1 }.encode();
        let request = EditRequest {
            edit,
            id: Some(RequestId((u128::MAX - u128::from(id)).to_be_bytes())),
            ..Default::default()
        };
        rig.visit().may_take_edit()?;
        rig.visit().take_edit(&Token::default(), &request, &BlindSpots::default()).unwrap();
        Ok(())
    }

    /// The log syncs nothing meanwhile. The peer's edits could wait, since it sends them again.
    #[test]
    fn a_flood_of_edits_from_peers_gets_no_clients_edit_refused() {
        let flooded = |has_synced_own_edit| {
            let (mut rig, peer) = (Rig::new(Tenant::founder(ME)), trellis_mesh::NodeId(1));
            rig.cx.settings.limits.unsynced_bytes = 1 << 12;
            assert_eq!(add(&mut rig, 1), Ok(()));
            if has_synced_own_edit {
                rig.output();
            }
            // The same bound as in `Shard::on_change`.
            for number in 1..1000 {
                if rig.cx.can_take_from_peers() {
                    let dot = edits(peer, number).iter().next().unwrap();
                    let change = Change { key: key(), dot, author: Frontier::default(), payload: &[] };
                    rig.visit().on_change(&change);
                }
            }
            assert!(rig.cx.outbox.unsynced_bytes() > 1 << 12, "the flood fills the queue");
            assert_eq!(add(&mut rig, 2), Ok(()), "the peers' edits have left no room");
            rig
        };
        flooded(false);
        let rig = &mut flooded(true);
        assert!(!rig.cx.outbox.exceeds(1 << 10), "nor for a credential for all lists");
        assert_eq!((3..1000).find_map(|id| add(rig, id).err()), Some(Refusal::LogBehind));
        assert!(rig.cx.outbox.unsynced_bytes() < 3 << 11, "the queue still has a bound");
        rig.output();
        assert!(rig.cx.can_take_from_peers());
    }

    #[test]
    fn repeats_take_one_dot_between_them_until_the_list_gains_an_edit() {
        let (rig, peer) = (&mut Rig::new(Tenant::founder(ME)), trellis_mesh::NodeId(1));
        let dots_after_repeats = |rig: &mut Rig| {
            (0..10).for_each(|_| assert_eq!(add(rig, 1), Ok(())));
            rig.slot.seen().get(rig.shard.replica.origin)
        };
        let hear = |rig: &mut Rig, number, payload: &[u8]| {
            let dot = edits(peer, number).iter().next().unwrap();
            rig.visit().merge_change(&Change { key: key(), dot, author: Frontier::default(), payload });
        };
        assert_eq!(dots_after_repeats(rig), 2);
        hear(rig, 1, &[]);
        assert_eq!(dots_after_repeats(rig), 2, "a peer's repeat is no edit");
        hear(rig, 2, &change_that_adds("jam"));
        assert_eq!(dots_after_repeats(rig), 3);
        hear(rig, 3, &change_that_adds("tea"));
        hear(rig, 4, &[]);
        assert_eq!(dots_after_repeats(rig), 4, "a peer's repeat does not hide the edit before it");
        rig.shard.replica.draw_new_origin(&mut rig.cx);
        assert_eq!(dots_after_repeats(rig), 1);
    }

    #[test]
    fn a_long_list_on_its_way_to_the_log_gets_no_edit_refused() {
        let rig = &mut Rig::new(Tenant::founder(ME));
        rig.cx.settings.limits.unsynced_bytes = 1 << 20;
        let (dot, payload) = (edits(ME, 1).iter().next().unwrap(), &vec![0; 2 << 20]);
        rig.visit().log(&Record::Change(Change { key: key(), dot, author: Frontier::default(), payload }));
        assert_eq!(add(rig, 1), Ok(()));
    }
}
