//! Where every client's request comes in: it is checked, and goes to the worker that owns its shard.
//!
//! A batch stays a batch, with one message for each worker concerned. Whatever is refused here has cost no
//! worker anything.

use std::collections::VecDeque;

use prost::Message;
use tokio::sync::oneshot;
use trellis_api::response::Answer;
use trellis_api::{Error, ErrorCode, Joined, Request, Responses, request};
use trellis_security::Grant;

use crate::call::{Call, Rules};
use crate::node::{Node, Phase};
use crate::outlet::Outlet;
use crate::worker::{Asker, Sorter};
use crate::{errors, guard, render};

pub const MOST_REQUEST_BYTES: usize = 1 << 20;
/// A larger batch is taken in slices, so that a client can be made to read its answers in between.
const SLICE: usize = 1024;

/// What can still be read of a request that is malformed or too large.
#[derive(Message)]
struct Tag {
    #[prost(uint64, tag = "1")]
    tag: u64,
}

pub struct Door<'a> {
    node: &'a Node,
    rules: Rules<'a>,
    grant: Option<&'a Grant>,
    is_closed: bool,
}

impl Node {
    /// Good for one request or batch: it has read the clock. A secured node's `check` passes nothing here:
    /// for a client, use [`guard::Caller::door`].
    pub fn door(&self) -> Door<'_> {
        let rules = Rules { seal: &self.seal, now_unix_millis: self.clock().wall_micros / 1000 };
        Door { node: self, rules, grant: None, is_closed: *self.phase.borrow() == Phase::Draining }
    }
}

impl<'a> Door<'a> {
    pub fn showing(self, grant: Option<&'a Grant>) -> Self {
        Self { grant, ..self }
    }

    pub fn check(&self, request: &request::Call) -> Result<Call, Error> {
        let checked = match (self.is_closed, self.node.membership.why_closed()) {
            (true, _) => Err(errors::stopping()),
            (_, Some(why)) => Err(errors::closed(why)),
            _ => self.rules.check(request),
        };
        let call = checked.map_err(|error| self.refuse(error))?;
        if self.node.signer.is_some() {
            guard::judge(self.grant, &call, self.rules.now_unix_millis)
                .map_err(|error| self.refuse(error))?;
        }
        Ok(call)
    }

    /// Counts an error that comes from no worker.
    pub fn refuse(&self, error: Error) -> Error {
        self.node.errors.count(error.code());
        error
    }

    /// Never `Answer::Error`.
    pub async fn ask(&self, request: &request::Call) -> Result<Answer, Error> {
        let call = self.check(request)?;
        if is_join(request) {
            return Ok(Answer::Joined(self.join(&call)));
        }
        let id = call.id();
        let answer = self.submit(call).await.and_then(|answer| answer.ok_or_else(errors::unknown));
        answer.map_err(|error| errors::naming(id, error))
    }

    /// Opening a request's tokens has joined them, so they only need a new seal.
    fn join(&self, call: &Call) -> Joined {
        let mut text = Vec::new();
        self.rules.seal.token(&call.key, &call.session).write_text(&mut text);
        Joined { token: String::from_utf8(text).expect("base64 is text") }
    }

    /// `None` only ends a wait for a change.
    pub async fn submit(&self, call: Call) -> Result<Option<Answer>, Error> {
        let (sender, receiver) = oneshot::channel();
        self.node.inboxes.offer_one(call, sender).map_err(|error| self.refuse(error))?;
        let responses = receiver.await.ok().and_then(|bytes| Responses::decode(&*bytes).ok());
        match responses.and_then(|mut batch| batch.responses.pop()).ok_or_else(errors::unknown)?.answer {
            Some(Answer::Error(error)) => Err(error),
            answer => Ok(answer),
        }
    }

    /// Takes a slice of requests off the bytes of some `Requests` messages. Fails at one that is no such thing.
    pub fn submit_slice(&self, batches: &mut VecDeque<&[u8]>, outlet: &Outlet) -> Result<(), Error> {
        let share = self.node.inboxes.share_to_read();
        let bytes: usize = batches.iter().map(|batch| batch.len()).sum();
        let mut sorter = Sorter::new(&self.node.inboxes, (bytes as f64 * share) as usize);
        let (mut at_once, mut unread) = (Vec::new(), Vec::new());
        let taken = std::iter::from_fn(|| take_request(batches)).take(SLICE).try_for_each(|bytes| {
            let bytes = bytes.ok_or_else(|| self.refuse(malformed()))?;
            if share < 1.0
                && !rand::random_bool(share)
                && let Some(tag) = render::leading_tag(bytes)
            {
                unread.push(tag);
                return Ok(());
            }
            self.read(bytes, &mut sorter, &mut at_once)
        });
        unread.extend(sorter.offer(|| Asker::Stream(outlet.clone())));
        if !unread.is_empty() {
            self.node.errors.count_many(ErrorCode::Overloaded, unread.len());
            render::same_error(&mut at_once, &unread, &errors::busy());
        }
        if !at_once.is_empty() {
            outlet.send(at_once);
        }
        taken
    }

    /// Sorts one request of a stream, or answers it at once.
    fn read(&self, bytes: &[u8], sorter: &mut Sorter, at_once: &mut Vec<u8>) -> Result<(), Error> {
        match decode::<Request>(bytes) {
            // A request for nothing is a ping.
            Ok(Request { tag: 0, call: None }) => render::time(at_once, self.rules.now_unix_millis),
            Ok(Request { tag, call: None }) => {
                let error = errors::invalid("the request has no call that this node knows; set one");
                render::error(at_once, tag, &self.refuse(error));
            }
            Ok(Request { tag, call: Some(request) }) => match self.check(&request) {
                Ok(call) if is_join(&request) => render::joined(at_once, tag, &self.join(&call)),
                Ok(call) => sorter.push(tag, call),
                Err(error) => render::error(at_once, tag, &error),
            },
            Err(error) => {
                let Tag { tag } = Tag::decode(bytes).map_err(|_| self.refuse(malformed()))?;
                render::error(at_once, tag, &self.refuse(error));
            }
        }
        Ok(())
    }
}

fn is_join(request: &request::Call) -> bool {
    matches!(request, request::Call::Join(_) | request::Call::CounterJoin(_))
}

/// The next request, if the batches have bytes left. It is `None` if those bytes are no request.
fn take_request<'a>(batches: &mut VecDeque<&'a [u8]>) -> Option<Option<&'a [u8]>> {
    while batches.front()?.is_empty() {
        batches.pop_front();
    }
    batches.front_mut().map(render::take_message)
}

pub fn decode<M: Message + Default>(bytes: &[u8]) -> Result<M, Error> {
    if bytes.len() > MOST_REQUEST_BYTES {
        return Err(too_large());
    }
    M::decode(bytes).map_err(|_| malformed())
}

pub fn too_large() -> Error {
    Error::new(ErrorCode::TooLarge, "a request may have at most 1 MiB; send less")
}

fn malformed() -> Error {
    errors::invalid("the message cannot be decoded; build it from trellis.proto, with text in UTF-8")
}
