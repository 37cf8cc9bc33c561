//! Taking an edit: one log record, and no word with any peer.

use std::borrow::Cow;

use trellis_lattice::{Dot, Object, Point, Rejected};
use trellis_mesh::Lane;

use super::stream::Change;
use crate::disk::record::Record;
use crate::message::Message;
use crate::object::edit_ids::EditId;
use crate::object::task::Caller;
use crate::object::visit::Visit;
use crate::{Answer, Refusal, RequestId};

impl<O: Object> Visit<'_, O> {
    pub fn edit(&mut self, caller: &Caller, id: RequestId, edit: &[u8]) {
        let id = EditId::new(id, edit);
        if self.unsalvaged().any(|(known, _)| known == id) {
            // The first copy may yet be saved, or turn out to be lost.
            return self.answer(caller, Answer::Unknown);
        }
        match self.take_edit(caller, id, edit) {
            Ok(()) => {
                let token = caller.token(self.slot.frontier(Point::Merged));
                self.answer(caller, Answer::Edited { token });
            }
            Err(refusal) => self.refuse(caller, refusal),
        }
    }

    fn take_edit(&mut self, caller: &Caller, id: EditId, edit: &[u8]) -> Result<(), Refusal> {
        self.check_room()?;
        if self.replica.is_unannounced_heir() {
            return Err(Refusal::NotHere);
        }
        if let Some(fingerprint) = self.slot.ids.find(id) {
            if fingerprint != id.fingerprint {
                return Err(Refusal::IdReused);
            }
            // This replica now acknowledges the edit too, so its own stream must stand for it.
            self.cx.counters.repeated_edits += 1;
            self.issue(EditId::NONE, &[]);
            return Ok(());
        }
        let mut change = std::mem::take(&mut self.cx.scratch);
        change.clear();
        // This replica has seen these too, though its object does not show them yet. They stay out of the token,
        // which their loss would spoil.
        let mut session = Cow::Borrowed(&caller.session);
        self.unsalvaged().for_each(|(_, dot)| _ = session.to_mut().seen.add(dot));
        let prepared = self.slot.object.prepare(edit, &session.seen, self.covers(&session), &mut change);
        if prepared.is_ok() {
            self.cx.counters.edits += 1;
            self.issue(id, &change);
        }
        self.cx.scratch = change;
        prepared.map_err(|rejected| match rejected {
            Rejected::Malformed => Refusal::Invalid,
            Rejected::TooLarge => Refusal::TooLarge,
        })
    }

    pub fn check_room(&self) -> Result<(), Refusal> {
        if self.cx.disk_full {
            Err(Refusal::DiskFull)
        } else if self.cx.is_backlogged() {
            Err(Refusal::Overloaded)
        } else {
            Ok(())
        }
    }

    /// An empty edit. Whoever merges it must first get all that this replica has of the object.
    pub fn touch(&mut self) {
        self.cx.counters.touches += 1;
        self.issue(EditId::NONE, &[]);
        self.replica.strays.touched(&self.slot.key);
    }

    /// Makes a change under the next dot: logs it, merges it, and sends it on.
    pub fn issue(&mut self, id: EditId, payload: &[u8]) {
        let dot =
            Dot { origin: self.replica.origin, number: self.replica.streams.next_own(self.replica.origin) };
        let change = Change {
            key: self.slot.key.clone(),
            dot,
            author: self.slot.frontier(Point::Merged),
            id,
            payload,
        };
        self.replica.write(self.cx, &Record::Change(change.clone()));
        self.slot.written_in = self.cx.outbox.newest();
        self.merge_change(&change);
        let piece = self.replica.sent.push(self.cx, self.replica.id, dot.number, &Message::Change(change));
        for node in self.replica.tenancy.listeners() {
            if node != self.cx.settings.node && self.cx.reaches(node) {
                self.cx.outbox.send_pieces(node, Lane::Live, piece);
            }
        }
    }
}
