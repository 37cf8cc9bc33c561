//! A request's life in a worker: admitted, given to the host or passed on, and answered exactly once.

use std::time::Duration;

use trellis_api::Error;
use trellis_replica::{Answer, Refusal, Request, Ticket};

use super::inbox::Tagged;
use super::replies::ReplyId;
use super::tickets::{Holder, Pending};
use super::waiting::Waiter;
use super::{MOST_UNSYNCED_BYTES, Worker};
use crate::errors;
use crate::render::{self, Renderer};

/// With the sweep's interval and the way back, this keeps every wait under five seconds.
const DEADLINE: Duration = Duration::from_millis(4700);
/// How long a read waits for a change. One that was passed on must be back before its asker's deadline.
const WAIT_FOR_CHANGE: Duration = Duration::from_secs(30);
const WAIT_FOR_CHANGE_FOR_PEER: Duration = Duration::from_secs(3);
const SHORT_ANSWER_BYTES: usize = 256;

impl Worker {
    pub(super) fn admit(&mut self, reply: ReplyId, arrived: Duration, request: Tagged) {
        let Tagged { tag, shard, list, call } = request;
        let admitted = if self.replies.is_clogged(reply) {
            Err(errors::unread())
        } else if call.may_take_effect() && self.host.unsynced_bytes() > MOST_UNSYNCED_BYTES / 2 {
            Err(errors::overloaded("this node's disk is not keeping up"))
        } else if call.awaits_change {
            self.admission.admit_watching(list, arrived, self.now)
        } else {
            self.admission.admit(list, arrived, self.now)
        };
        if let Err(error) = admitted {
            return self.write_error(reply, tag, &error);
        }
        let pending = Pending { reply, tag, shard, list, arrived, call, with: Holder::Host };
        if !self.seated[shard.0 as usize] {
            return self.pass_on(pending);
        }
        let call = &pending.call;
        if call.awaits_change && self.waiting.expect(shard, &call.key, self.now) {
            self.host.watch(shard, call.key.clone(), true);
        }
        let (key, session, action) = (call.key.clone(), call.session.clone(), call.action.clone());
        self.host.request(Request { ticket: self.tickets.issue(pending).0, shard, key, session, action });
    }

    pub(super) fn take_answer(&mut self, ticket: Ticket, answer: &Answer) {
        let Some(pending) = self.tickets.redeem(ticket, Holder::Host) else { return };
        let call = &pending.call;
        match answer {
            Answer::Refused(Refusal::NotHere) => return self.pass_on(pending),
            Answer::Shown { token, .. } if call.awaits_change && call.session.covers(token) => {
                return self.wait_for_change(pending);
            }
            _ => {}
        }
        if self.refuse_if_unread(&pending, bytes_of(answer)) {
            return;
        }
        let renderer = Renderer { seal: &self.node.seal, map: &self.map, call };
        let written = self.replies.write(pending.reply, |out| {
            renderer
                .answer(out, pending.tag, answer)
                .inspect_err(|error| render::error(out, pending.tag, error))
        });
        if let Err(error) = written {
            self.node.errors.count(error.code());
        }
        self.finish(&pending);
    }

    /// Keeps a long answer from adding to what a client is failing to read.
    pub(super) fn refuse_if_unread(&mut self, pending: &Pending, answer_bytes: usize) -> bool {
        let is_refused = answer_bytes > SHORT_ANSWER_BYTES && self.replies.is_clogged(pending.reply);
        if is_refused {
            self.fail(
                pending,
                &if pending.call.may_take_effect() { errors::unknown() } else { errors::unread() },
            );
        }
        is_refused
    }

    fn wait_for_change(&mut self, pending: Pending) {
        self.admission.leave_watching();
        let patience =
            if self.replies.is_for_peer(pending.reply) { WAIT_FOR_CHANGE_FOR_PEER } else { WAIT_FOR_CHANGE };
        let waiter = Waiter { reply: pending.reply, tag: pending.tag, until: pending.arrived + patience };
        if let Err(waiter) = self.waiting.wait(&pending.call.key, pending.arrived, waiter) {
            self.end_waits([waiter]);
        }
    }

    pub(super) fn end_waits(&mut self, waiters: impl IntoIterator<Item = Waiter>) {
        for Waiter { reply, tag, .. } in waiters {
            self.replies.write(reply, |out| render::encoded(out, tag, &[]));
        }
    }

    /// Ends the waits that are over, whose clients have gone, or whose shards have.
    pub(super) fn sweep_waits(&mut self) {
        let (now, replies, seated, host) = (self.now, &self.replies, &self.seated, &mut self.host);
        let ended = self.waiting.sweep(
            now,
            |shard, waiter| {
                now >= waiter.until || replies.is_abandoned(waiter.reply) || !seated[shard.0 as usize]
            },
            |shard, key| host.watch(shard, key.clone(), false),
        );
        self.end_waits(ended);
    }

    /// The host gates its answers on the disk, so a stalled disk would otherwise keep clients waiting.
    pub(super) fn expire_requests(&mut self) {
        let now = self.now;
        for pending in self.tickets.take_all(|pending| now >= pending.arrived + DEADLINE) {
            self.fail(&pending, &errors::unknown());
        }
    }

    pub(super) fn fail(&mut self, pending: &Pending, error: &Error) {
        self.write_error(pending.reply, pending.tag, &errors::naming(pending.call.id(), error.clone()));
        self.finish(pending);
    }

    pub(super) fn finish(&mut self, pending: &Pending) {
        if pending.call.awaits_change {
            return self.admission.leave_watching();
        }
        self.admission.leave(pending.list);
        if pending.call.tried.first().is_none_or(|&node| node == self.node.id) {
            self.waits.observe(&pending.call.action, self.now.saturating_sub(pending.arrived));
        }
    }

    fn write_error(&mut self, reply: ReplyId, tag: u64, error: &Error) {
        self.node.errors.count(error.code());
        self.replies.write(reply, |out| render::error(out, tag, error));
    }
}

pub(super) fn bytes_of(answer: &Answer) -> usize {
    match answer {
        Answer::Shown { view, .. } => view.bytes.len(),
        Answer::Decided { outcome, view, .. } => {
            outcome.bytes.len() + view.as_ref().map_or(0, |view| view.bytes.len())
        }
        Answer::Recorded { outcome, .. } => outcome.bytes.len(),
        Answer::Edited { .. } | Answer::Refused(_) | Answer::Unknown => 0,
    }
}
