//! Taking an edit: one log record, and no word with any peer, unless the disk may lack the object.

use std::time::Duration;

use trellis_lattice::{Dot, EditName, NamedEdits, Object, Origin, Rejected, Seen, Submission};
use trellis_mesh::Lane;

use super::stream::Change;
use crate::disk::record::Record;
use crate::host::time_share::Source;
use crate::message::Message;
use crate::object::task::Caller;
use crate::object::visit::Visit;
use crate::{Answer, EditBytes, Frontier, Refusal};

/// How long an edit waits for an object that this disk lacks. With a tick and a sync, that stays within a second.
const OBJECT_TIMEOUT: Duration = Duration::from_millis(900);

pub struct Edit {
    pub bytes: EditBytes,
    pub name: EditName,
    pub only_seen: bool,
    pub named_edits: NamedEdits,
    /// As it was sent, if the edit may take no more than that. The caller's session may have been shortened since,
    /// and a retirement covers more than the dots that it replaces.
    pub token: Option<Seen>,
    /// This replica's disk is empty, and it could not get the object.
    pub lacks_object: bool,
}

impl<O: Object> Visit<'_, O> {
    /// Without a token or the object, a removal would be acknowledged and take nothing. At a disk that may be an old one,
    /// it could take only a part of what the others have since summed. So it first waits a little for the object.
    pub fn submit(&mut self, caller: Caller, edit: Edit) {
        let is_blind = (self.replica.is_refilling() || edit.lacks_object || !self.is_verified(&caller))
            && caller.session == Frontier::default()
            && !edit.only_seen
            && self.slot.object.takes_away(&edit.bytes);
        if is_blind && self.slot.busy().edits.len() < self.cx.settings.limits.waiters {
            self.slot.busy().edits.push((caller, edit));
        } else {
            self.edit(&caller, &edit);
        }
    }

    pub fn advance_edits(&mut self) {
        for (caller, edit) in std::mem::take(&mut self.slot.busy().edits) {
            if self.replica.tenancy.seat.is_none() {
                self.refuse(&caller, Refusal::NotHere);
            } else if self.cx.since(caller.arrived) < OBJECT_TIMEOUT && self.awaits_object(&caller) {
                self.slot.busy().edits.push((caller, edit));
            } else {
                self.edit(&caller, &Edit { lacks_object: self.lacks_object(), ..edit });
            }
        }
    }

    fn awaits_object(&mut self, caller: &Caller) -> bool {
        match self.replica.is_unusable(&self.slot.key) {
            true => !self.replica.peers_in_reach(self.cx).is_empty(),
            false => self.bring_up_to_date(caller).is_none(),
        }
    }

    fn edit(&mut self, caller: &Caller, edit: &Edit) {
        if self.cx.now() >= caller.deadline() {
            // The node was paused while it waited here. A repeat may have been taken since, and its id forgotten.
            return self.refuse(caller, Refusal::TimedOut);
        }
        if self.unsalvaged().any(|(name, _)| name.is_some_and(|name| name.is_same(edit.name))) {
            // The first copy may yet be saved, or turn out to be lost.
            return self.answer(caller, Answer::Unknown);
        }
        match self.take_edit(caller, edit) {
            Ok(()) => {
                let token = caller.token(self.lasting_frontier());
                self.answer(caller, Answer::Edited { token });
            }
            Err(refusal) => self.refuse(caller, refusal),
        }
    }

    fn take_edit(&mut self, caller: &Caller, edit: &Edit) -> Result<(), Refusal> {
        self.check_room()?;
        if self.slot.is_long() && self.cx.long.refuses(&self.slot.key, self.cx.clock.uptime) {
            return Err(Refusal::ListMemory);
        }
        if self.is_out_of_time(Source::Client) {
            return Err(Refusal::ListTime);
        }
        if self.replica.is_unannounced_heir() {
            return Err(Refusal::NotHere);
        }
        // This replica has seen the unsalvaged edits too, though its object does not show them yet.
        // They stay out of the token, which their loss would spoil.
        let lacking = caller.session.seen.iter().filter(|dot| !self.can_show(*dot));
        let mut ahead: Seen = lacking.chain(self.unsalvaged().map(|(_, dot)| dot)).collect();
        // A hole hides what this replica has seen of the object, but the shard's version vector still covers it.
        let is_in_hole = self.replica.is_unusable(&self.slot.key) && !edit.only_seen;
        if is_in_hole && self.slot.object.takes_away(&edit.bytes) {
            let have = self.replica.streams.have();
            have.iter().filter(|dot| !self.slot.seen().has(*dot)).for_each(|dot| _ = ahead.add(dot));
        }
        let submission = Submission {
            edit: &edit.bytes,
            name: edit.name,
            only_seen: edit.only_seen,
            token: edit.token.as_ref().unwrap_or(&caller.session.seen),
            ahead: &ahead,
            named_edits: &edit.named_edits,
            turn: caller.session.turn.max(self.lasting_turn()),
            covers_session: ahead.is_empty() && self.slot.head.turn >= caller.session.turn && !is_in_hole,
            lacks_object: edit.lacks_object && !is_in_hole,
            origin: self.replica.origin,
        };
        let mut change = std::mem::take(&mut self.cx.scratch);
        change.clear();
        let taken =
            match self.timed(Source::Client, |visit| visit.slot.object.prepare(&submission, &mut change)) {
                Ok(()) => Ok(&mut self.cx.counters.edits),
                Err(Rejected::Repeated) => Ok(&mut self.cx.counters.repeated_edits),
                Err(Rejected::Malformed) => Err(Refusal::Invalid),
                Err(Rejected::TooLarge) => Err(Refusal::TooLarge),
                Err(Rejected::TooManyBehindGaps) => Err(Refusal::ListGaps),
                Err(Rejected::NameReused) => Err(Refusal::IdReused),
                Err(Rejected::TokenTooOld) => Err(Refusal::TokenTooOld),
            };
        let taken = taken.map(|count| *count += 1).map(|()| match change.is_empty() {
            true => self.stand_for_repeat(),
            false => self.issue(&change),
        });
        self.cx.scratch = change;
        taken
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

    /// Whether the disk is empty or has lost the object, and no peer has supplied it.
    pub fn lacks_object(&self) -> bool {
        // A disk that has lost its base is refilled too, but is not empty: its objects come back by their repair.
        self.replica.is_refilling() && self.slot.verified.is_none() && !self.replica.checkpoints.was_base_lost
            || self.replica.is_unusable(&self.slot.key)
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
        self.log(&Record::Change(change.clone()));
        self.replica.unspread.note_change(self.cx, &change);
        self.merge_change(&change);
        let piece = self.replica.sent.push(self.cx, self.replica.id, dot.number, &Message::Change(change));
        for node in self.replica.tenancy.listeners() {
            if node != self.cx.settings.node && self.cx.reaches(node) {
                self.cx.outbox.send_pieces(node, Lane::Live, piece);
            }
        }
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
        Task::request(Ticket(0), Frontier::default(), Action::edit(RequestId([0; 16]), add), Duration::ZERO);
    rig.cx.clock.uptime = Duration::from_secs(80);
    rig.visit().run(task);
    assert_eq!(rig.output().answers, [(Ticket(0), Answer::Refused(Refusal::TimedOut))]);
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use trellis_lattice::list;

    use super::*;
    use crate::rig::{ME, Rig, edits, key};
    use crate::{Tenant, ThreadTime, Ticket};

    fn add(rig: &mut Rig, id: u64) -> Result<(), Refusal> {
        let caller =
            Caller { ticket: Ticket(id), session: Frontier::default(), arrived: rig.cx.now(), view_bytes: 0 };
        let bytes = list::Edit::Add { item: "milk", quantity: 1 }.encode()[..].into();
        let name = EditName::new(Some(&id.to_le_bytes()), None);
        rig.visit().take_edit(
            &caller,
            &Edit {
                bytes,
                name,
                only_seen: false,
                token: None,
                lacks_object: false,
                named_edits: Default::default(),
            },
        )
    }

    #[test]
    fn a_list_whose_edits_take_too_long_is_refused_until_the_time_is_made_up() {
        thread_local!(static NOW: Cell<Duration> = Cell::default());
        let mut rig = Rig::new(Tenant::founder(ME));
        (0..1000).for_each(|id| assert_eq!(add(&mut rig, id), Ok(())));
        rig.cx.settings.thread_time =
            || ThreadTime::alone(NOW.replace(NOW.get() + Duration::from_millis(50)));
        let refusal = (1000..1010).find_map(|id| add(&mut rig, id).err());
        assert_eq!(refusal, Some(Refusal::ListTime));
        rig.wait(1);
        assert_eq!(add(&mut rig, 2000), Ok(()));
    }

    #[test]
    fn the_time_that_a_peers_edits_take_gets_no_clients_edit_refused() {
        thread_local!(static NOW: Cell<Duration> = Cell::default());
        let mut rig = Rig::new(Tenant::founder(ME));
        (0..1000).for_each(|id| assert_eq!(add(&mut rig, id), Ok(())));
        rig.cx.settings.thread_time = || ThreadTime::alone(NOW.replace(NOW.get() + Duration::from_secs(1)));
        let (dot, payload) = (edits(trellis_mesh::NodeId(1), 1).iter().next().unwrap(), b"\x00\x01\x02jam");
        rig.visit().merge_change(&Change { key: key(), dot, author: Frontier::default(), payload });
        assert!(rig.visit().is_out_of_time(Source::Peer));
        rig.cx.settings.thread_time = Default::default;
        assert_eq!(add(&mut rig, 1000), Ok(()));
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
        hear(rig, 2, b"\x00\x01\x02jam");
        assert_eq!(dots_after_repeats(rig), 3);
        hear(rig, 3, b"\x00\x01\x02tea");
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
