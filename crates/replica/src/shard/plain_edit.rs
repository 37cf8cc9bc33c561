//! Edits that need not ask the [gate](crate::recovery::gate), and wait for nothing but the log.
//!
//! Their caller gets the answer at once, so that it can write it while its token is still in the processor's cache.

use trellis_lattice::{Key, Object};

use super::Shard;
use crate::host::context::Context;
use crate::object::task::Caller;
use crate::object::visit::Visit;
use crate::recovery::gate::{Need, Passage};
use crate::replication::edit::BlindSpots;
use crate::{Answer, BatchId, EditRequest, Ticket, Token};

/// No client may see it until the batch [is synced](crate::Host::last_synced).
#[must_use]
pub struct HeldAnswer {
    pub answer: Answer,
    pub until: BatchId,
}

impl<O: Object> Shard<O> {
    /// See [`Host::edit_now`](crate::Host::edit_now).
    #[inline]
    pub fn edit_now(
        &mut self,
        cx: &mut Context,
        key: &Key,
        session: &mut Token,
        request: &EditRequest,
    ) -> Option<HeldAnswer> {
        self.is_clear_now().then_some(())?;
        let mut visit = Visit { slot: self.cache.slots.get_mut(key)?, replica: &mut self.replica, cx };
        let is_plain = request.answered.is_none()
            && !visit.slot.lacks_ids_for_edit(visit.replica, request)
            && visit.plainly_covers(session)
            && visit.may_take_edit().is_ok();
        is_plain.then_some(())?;
        if cfg!(debug_assertions) {
            visit.assert_nothing_holds_up(session, request);
        }
        self.last_input = visit.cx.now();
        // The object has all that the session has seen, so no first copy is on its way.
        let answer = visit.answer_to_edit(session, request, &BlindSpots::default());
        let held = HeldAnswer { answer: answer.unwrap_or(Answer::Unknown), until: visit.slot.written_in };
        visit.finish_and_stir(&mut self.cache.lists);
        Some(held)
    }
}

impl<O: Object> Visit<'_, O> {
    fn assert_nothing_holds_up(&mut self, session: &Token, request: &EditRequest) {
        let mut caller =
            Caller { ticket: Ticket(0), token: session.clone(), arrived: self.cx.now(), view_bytes: 0 };
        self.shorten(&mut caller.token);
        assert!(caller.token == *session && self.replica.tenancy.seat.is_some() && !self.awaits_salvage());
        assert!(self.blind_spots(&caller, request) == BlindSpots::default());
        let session = Need::Session(&caller, crate::Refusal::Behind);
        for need in [Need::Edit(&caller, request), Need::Removal(&caller, request), session] {
            assert_eq!(self.gate(need), Passage::Go);
        }
    }
}
