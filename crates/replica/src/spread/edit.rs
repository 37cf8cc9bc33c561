//! Taking an edit: one log record, and no word with any peer.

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
    pub fn edit(&mut self, mut caller: Caller, id: RequestId, edit: &[u8]) {
        let (id, mut is_repeat) = (EditId::new(id, edit), false);
        // This replica has seen these too, though its object does not show them yet.
        for (known, dot) in self.unsalvaged() {
            caller.session.seen.add(dot);
            is_repeat |= known == id;
        }
        match if is_repeat { Ok(()) } else { self.take_edit(&caller, id, edit) } {
            Ok(()) => {
                let token = caller.token(self.slot.frontier(Point::Merged));
                self.answer(&caller, Answer::Edited { token });
            }
            Err(refusal) => self.refuse(&caller, refusal),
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
        let covers_session = self.covers(&caller.session);
        let prepared = self.slot.object.prepare(edit, &caller.session.seen, covers_session, &mut change);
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
