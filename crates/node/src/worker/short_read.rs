//! Most reads wait for nothing, and so need no place, no ticket and no copy of their token.
//!
//! A list's bytes are kept from one read to the next, and a token that is up to date goes back as the text that it came in.
//! Debug builds compare each answer with the one that any other path would write.

use std::time::Duration;

use trellis_api::Error;
use trellis_lattice::{AnyObject, list};
use trellis_replica::{Action, Readable};

use super::Worker;
use super::calls::Tagged;
use super::replies::ReplyId;
use super::requests::{RESERVE_FROM_BYTES, bytes_of, write_answer};
use crate::admission::cost;
use crate::call::Call;
use crate::map::ClusterMap;
use crate::node::Node;
use crate::render::{self, ShownToken};

impl Worker {
    /// For a list, and a request whose token is still this text. `None` if that must be opened first.
    #[inline]
    pub(super) fn read_sealed(
        &mut self,
        reply: ReplyId,
        arrived: Duration,
        request: &Tagged,
        text: &str,
    ) -> Option<()> {
        let (Tagged { tag, shard, call, .. }, node) = (request, &*self.node);
        (self.is_plain_read(request) && call.key.kind() == Some(list::KIND)).then_some(())?;
        let unsealed = self.sessions.unseal(&node.seal, &call.key, text)?;
        let mut object = self.host.readable(*shard, &call.key, RESERVE_FROM_BYTES)?;
        let token = if object.leaves_unchanged(unsealed.content) {
            ShownToken::Same(text)
        } else {
            let session = unsealed.open()?;
            object.show_to(session).then_some(())?;
            ShownToken::New(&node.seal, &call.key, session)
        };
        let sent = cfg!(debug_assertions).then(|| {
            let session =
                node.seal.open(&call.key, text, self.map.format.written).expect("its seal is sound");
            Call { session, ..call.clone() }
        });
        let view_bytes =
            self.replies.write(reply, |out| write_list(node, &self.map, *tag, token, &mut object, sent, out));
        self.finish_read(reply, arrived, call, view_bytes);
        Some(())
    }

    /// `None` if the request must take the general path. It is then as it was.
    pub(super) fn read_now(&mut self, reply: ReplyId, arrived: Duration, request: &mut Tagged) -> Option<()> {
        self.is_plain_read(request).then_some(())?;
        let (Tagged { tag, shard, call, .. }, node) = (request, &*self.node);
        let mut object = self.host.readable(*shard, &call.key, RESERVE_FROM_BYTES)?;
        let view_bytes = if call.key.kind() == Some(list::KIND) {
            let sent = cfg!(debug_assertions).then(|| call.clone());
            object.show_to(&mut call.session).then_some(())?;
            let token = ShownToken::New(&node.seal, &call.key, &call.session);
            self.replies.write(reply, |out| write_list(node, &self.map, *tag, token, &mut object, sent, out))
        } else {
            let answer = object.answer(&mut call.session)?;
            self.replies.write(reply, |out| write_answer(node, &self.map, *tag, call, &answer, out));
            bytes_of(&answer)
        };
        self.finish_read(reply, arrived, call, view_bytes);
        Some(())
    }

    #[inline]
    fn is_plain_read(&self, Tagged { shard, list, call, .. }: &Tagged) -> bool {
        matches!(call.action, Action::Read)
            && !call.awaits_change
            && !call.proves_copy()
            && self.seated[shard.0 as usize]
            && !self.loads.has_queue(*list)
    }

    #[inline]
    fn finish_read(&mut self, reply: ReplyId, arrived: Duration, call: &Call, view_bytes: usize) {
        self.replies.account(reply).charge_work(cost::of_answer(view_bytes), self.now);
        self.observe_wait(call, arrived);
    }
}

/// Says how long the view is. Debug builds give the call as it was `sent`.
#[inline]
fn write_list(
    node: &Node,
    map: &ClusterMap,
    tag: u64,
    token: ShownToken,
    object: &mut Readable<AnyObject>,
    sent: Option<Call>,
    out: &mut Vec<u8>,
) -> usize {
    let start = out.len();
    let written = render::shown(out, tag, token, |out| object.write_view(out, render::shown_list));
    let view_bytes = written.unwrap_or_else(|error: Error| {
        render::error(out, tag, &error);
        node.errors.count(&error);
        0
    });
    if let Some(mut call) = sent {
        let (answer, mut expected) = (object.answer(&mut call.session).expect("it is covered"), Vec::new());
        write_answer(node, map, tag, &call, &answer, &mut expected);
        assert_eq!((&out[start..], view_bytes), (&expected[..], bytes_of(&answer)));
    }
    view_bytes
}
