//! `copies: 2`: holding an edit's answer back until a second region has the edit on disk.
//!
//! A replica answers a read only with all that its token covers, and only once that is synced. So the node that took the edit
//! sends a read with the edit's token to the nearest other region, and any answer but an error proves the copy.
//! That read needs no list, so it costs that region no view, and the household none of its allowance there.
//!
//! The edit has been taken by then. So whatever goes wrong here, its client is answered, with `copies: 1`.
//! That is so too if there is no room among the requests that wait for other regions.

use std::time::Duration;

use trellis_api::Overload;
use trellis_lattice::EditRequest;
use trellis_replica::{Action, Token};

use super::Worker;
use super::inbox::class_of;
use super::pass_on::MOST_HOPS;
use super::tickets::Pending;
use crate::admission::{Awaits, cost};
use crate::call::Call;
use crate::render::{self, Renderer};

/// With the sweep's interval, this keeps the wait under a second.
const TIMEOUT: Duration = Duration::from_millis(900);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SecondCopy {
    Unasked,
    /// The edit is on this node's disk, and its `session` is the token of its answer.
    Awaited,
    /// The edit was passed on as a plain one, since it had no room to wait here.
    Forgone,
}

impl Pending {
    #[inline]
    pub fn awaits_copy(&self) -> bool {
        self.copy == SecondCopy::Awaited
    }

    pub fn has_awaited_copy_in_vain(&self, now: Duration) -> bool {
        self.awaits_copy() && now >= self.arrived + TIMEOUT
    }
}

impl Worker {
    /// For an edit that is on this node's disk.
    #[cold]
    pub(super) fn await_copy(&mut self, mut pending: Pending, token: Token) {
        (pending.call.session, pending.sealed) = (token, None);
        if self.join_the_waiting(&mut pending).is_err() {
            return self.answer_with_copies(&pending, 1);
        }
        pending.copy = SecondCopy::Awaited;
        self.ask_for_copy(pending);
    }

    /// An edit that is passed on waits here for as long as the other node awaits its copy. Gives the call to send instead.
    pub(super) fn prepare_to_pass_on(&mut self, pending: &mut Pending) -> Option<Call> {
        let Action::Edit(edit) = &pending.call.action else { return None };
        let plain = edit.awaits_copy.then(|| EditRequest { awaits_copy: false, ..edit.clone() })?;
        if pending.copy == SecondCopy::Unasked && self.join_the_waiting(pending).is_ok() {
            return None;
        }
        pending.copy = SecondCopy::Forgone;
        Some(Call { action: Action::Edit(plain), ..pending.call.clone() })
    }

    /// Moves an edit's place and memory to those of the requests that wait for other regions.
    fn join_the_waiting(&mut self, pending: &mut Pending) -> Result<(), Overload> {
        if pending.awaits == Awaits::Peers {
            return Ok(());
        }
        let (account, is_single) =
            (self.replies.account(pending.reply), self.replies.is_single(pending.reply));
        let wait = is_single.then(|| account.try_wait(cost::CALL_BYTES)).transpose()?;
        let (flow, shedding) = (account.flow(pending.list), &mut self.shedding[class_of(account)]);
        shedding.enter(flow, Awaits::Peers)?;
        shedding.leave(flow, pending.awaits, Duration::ZERO, self.now);
        (pending.awaits, pending._wait) = (Awaits::Peers, wait);
        Ok(())
    }

    /// Asks the nearest replica of another region that has not been tried.
    pub(super) fn ask_for_copy(&mut self, mut pending: Pending) {
        let (me, region) = (self.node.id, |node| self.map.member(node).map(|member| &member.region));
        let link = |node| if region(node) == region(me) { Default::default() } else { self.link(node) };
        let nearest = self.map.nearest_replica(me, pending.shard, &pending.call.tried, link);
        let Some(node) =
            nearest.filter(|_| region(me).is_some() && !pending.has_awaited_copy_in_vain(self.now))
        else {
            return self.answer_with_copies(&pending, 1);
        };
        let mut read = Call::new(pending.call.key.clone(), pending.call.session.clone(), Action::Read);
        // It has no hop left, or that node might pass it back to this region.
        (read.parts, read.tried) = (0, [me; MOST_HOPS + 1].into_iter().collect());
        // The first stays, since it tells which node counts the wait.
        pending.call.tried.extend([me, node]);
        self.send_call(node, pending, Some(&read));
    }

    pub(super) fn take_answer_of_copy(&mut self, pending: Pending, answer: &[u8]) {
        if render::is_error(answer) {
            self.ask_for_copy(pending)
        } else {
            self.answer_with_copies(&pending, 2)
        }
    }

    pub(super) fn answer_with_copies(&mut self, pending: &Pending, copies: u64) {
        let renderer = Renderer { seal: &self.node.seal, map: &self.map, call: &pending.call };
        self.replies
            .write(pending.reply, |out| renderer.copied(out, pending.tag, &pending.call.session, copies));
        self.finish(pending);
    }
}
