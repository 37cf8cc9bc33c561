//! Most edits wait for nothing but the log, and so need no ticket and no copy of their request.
//!
//! The answer is written at once, and [held](super::held) as bytes. Its token is still in the processor's cache then, and its
//! memory serves the next edit. After the sync it would be cold, or on another core.

use std::time::Duration;

use trellis_replica::{Action, HeldAnswer, RequestId};

use super::Worker;
use super::calls::Tagged;
use super::inbox::class_of;
use super::replies::ReplyId;
use super::requests::{DEADLINE, is_long_edit, write_answer};
use crate::admission::Awaits;
use crate::call::Call;
use crate::errors;

/// Who waits for a held answer.
pub struct Editor {
    reply: ReplyId,
    tag: u64,
    list: u64,
    id: Option<RequestId>,
    arrived: Duration,
}

impl Worker {
    /// For a request that has taken its place. `None` if it must take the general path, and is as it was.
    #[inline]
    pub(super) fn edit_now(
        &mut self,
        reply: ReplyId,
        arrived: Duration,
        Tagged { tag, shard, list, call }: &mut Tagged,
        has_short_token: bool,
    ) -> Option<()> {
        let Call { key, session, action: Action::Edit(edit), parts, tried, .. } = call else { return None };
        let account = self.replies.account(reply);
        // Any other may have more to pay first, or belongs to another node's client.
        let is_plain = has_short_token
            && !account.is_limited()
            && !is_long_edit(edit.edit.len(), (*parts).into(), class_of(account))
            && tried.is_empty()
            && self.seated[shard.0 as usize]
            && !self.loads.has_queue(*list);
        is_plain.then_some(())?;
        let HeldAnswer { answer, until } = self.host.edit_now(*shard, key, session, edit)?;
        let editor = Editor { reply, tag: *tag, list: *list, id: edit.id, arrived };
        let write = |out: &mut Vec<u8>| write_answer(&self.node, &self.map, *tag, call, &answer, out);
        if until <= self.host.last_synced() {
            self.replies.write(reply, write);
            self.finish_edit(&editor);
        } else {
            self.held.hold(until, editor, write);
        }
        self.sessions.recycle(answer);
        Some(())
    }

    pub(super) fn release_held(&mut self) {
        let (mut held, synced) = (std::mem::take(&mut self.held), self.host.last_synced());
        held.release(
            synced,
            |editor, answer| {
                self.replies.write(editor.reply, |out| out.extend_from_slice(answer));
                self.finish_edit(&editor);
            },
        );
        self.held = held;
    }

    pub(super) fn expire_held(&mut self) {
        for editor in self.held.give_up(|editor| self.now >= editor.arrived + DEADLINE) {
            self.write_error(editor.reply, editor.tag, &errors::naming(editor.id, errors::unknown()));
            self.finish_edit(&editor);
        }
    }

    fn finish_edit(&mut self, editor: &Editor) {
        let waited = self.leave_place(editor.reply, editor.list, Awaits::Disk, editor.arrived);
        self.waits.observe_edit(waited);
    }
}
