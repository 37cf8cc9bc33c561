//! gRPC's messages in an HTTP body: each follows a byte of flags and four of length.
//!
//! A library would do this in buffers of its own, which no account sees and which keep the size of their longest message.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use axum::body::{Body, BodyDataStream};
use axum::http::{HeaderMap, HeaderValue, header};
use axum::response::Response;
use bytes::Bytes;
use futures_util::{FutureExt, Stream, StreamExt};
use hyper::body::{Body as HttpBody, Frame, SizeHint};
use tonic::Status;
use trellis_api::Error;

use crate::admission::{Account, Hold};
use crate::outlet::Part;
use crate::{door, errors};

const HEADER_BYTES: usize = 5;
const MAX_MESSAGE_BYTES: usize = 4 << 20;
/// Messages that have come while the thread slept are taken as one, up to this much.
const BYTES_TOGETHER: usize = 256 << 10;

/// The messages of a request.
pub struct Incoming {
    chunks: BodyDataStream,
    has_ended: bool,
    buffer: Vec<u8>,
    /// How much of the buffer has been handed out.
    taken: usize,
    memory: Hold,
    /// The buffer may grow this far without asking for room.
    prepaid: usize,
}

impl Incoming {
    pub fn new(body: Body, account: &Account, prepaid: usize) -> Self {
        let memory = account.hold(0);
        Self {
            chunks: body.into_data_stream(),
            has_ended: false,
            buffer: Vec::new(),
            taken: 0,
            memory,
            prepaid,
        }
    }

    /// At least one, unless they have ended.
    pub async fn next(&mut self) -> Result<VecDeque<&[u8]>, Error> {
        self.buffer.drain(..std::mem::take(&mut self.taken));
        // The next chunk may be an hour away.
        self.buffer.shrink_to(2 * self.buffer.len());
        self.charge();
        while !self.has_ended && split_message(&self.buffer)?.is_none() {
            let chunk = self.chunks.next().await;
            self.append(chunk)?;
        }
        while !self.has_ended
            && self.buffer.len() < self.prepaid.max(BYTES_TOGETHER * usize::from(self.check_room().is_ok()))
            && let Some(chunk) = self.chunks.next().now_or_never()
        {
            self.append(chunk)?;
        }
        let (mut messages, mut rest) = (VecDeque::new(), &self.buffer[..]);
        while let Ok(Some((message, after))) = split_message(rest) {
            messages.push_back(message);
            rest = after;
        }
        self.taken = self.buffer.len() - rest.len();
        if messages.is_empty() && !rest.is_empty() { Err(errors::no_whole_message()) } else { Ok(messages) }
    }

    fn append(&mut self, chunk: Option<Result<Bytes, axum::Error>>) -> Result<(), Error> {
        let Some(chunk) = chunk.transpose().map_err(|_| errors::cut_short())? else {
            self.has_ended = true;
            return Ok(());
        };
        if self.buffer.len() >= self.prepaid {
            self.check_room()?;
        }
        self.buffer.extend_from_slice(&chunk);
        self.charge();
        Ok(())
    }

    fn check_room(&self) -> Result<(), Error> {
        Ok(self.memory.account().check_household_room()?)
    }

    fn charge(&mut self) {
        self.memory.resize(self.buffer.capacity().saturating_sub(self.prepaid));
    }
}

type Split<'a> = (&'a [u8], &'a [u8]);

/// The first message and what follows it, if it is whole.
fn split_message(bytes: &[u8]) -> Result<Option<Split<'_>>, Error> {
    let Some((&[flags, length @ ..], rest)) = bytes.split_first_chunk::<HEADER_BYTES>() else {
        return Ok(None);
    };
    match (flags, u32::from_be_bytes(length) as usize) {
        (1.., _) => Err(errors::compressed()),
        (_, length @ ..=MAX_MESSAGE_BYTES) => Ok(rest.split_at_checked(length)),
        _ => Err(door::too_large()),
    }
}

/// Each message is in parts, to be joined. An error is the last item.
pub fn respond(messages: impl Stream<Item = Result<Vec<Part>, Error>> + Send + 'static) -> Response {
    let mut response =
        Response::new(Body::new(Outgoing { messages: Some(Box::pin(messages)), parts: VecDeque::new() }));
    response
        .headers_mut()
        .insert(header::CONTENT_TYPE, const { HeaderValue::from_static("application/grpc") });
    response
}

struct Outgoing<S> {
    messages: Option<Pin<Box<S>>>,
    /// What is left of the latest message.
    parts: VecDeque<Part>,
}

impl<S: Stream<Item = Result<Vec<Part>, Error>>> HttpBody for Outgoing<S> {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Self::Data>, Infallible>>> {
        if !self.parts.is_empty() {
            let long = self.parts.pop_front_if(|part| !part.is_worth_copying());
            let chunk = long.map_or_else(|| self.copy_parts(&[]), Part::into_uncopied);
            return Poll::Ready(Some(Ok(Frame::data(chunk))));
        }
        let Some(messages) = &mut self.messages else { return Poll::Ready(None) };
        let frame = match ready!(messages.as_mut().poll_next(context)) {
            Some(Ok(parts)) => Frame::data(self.begin(parts)),
            end => {
                self.messages = None;
                let mut trailers = HeaderMap::new();
                match end.and_then(Result::err) {
                    Some(error) => Status::from(error).add_header(&mut trailers).expect("it is escaped"),
                    None => {
                        drop(trailers.insert(Status::GRPC_STATUS, const { HeaderValue::from_static("0") }))
                    }
                }
                Frame::trailers(trailers)
            }
        };
        Poll::Ready(Some(Ok(frame)))
    }

    /// The length of the next chunk, if that is at hand. The listener then sends it in one write with the last.
    fn size_hint(&self) -> SizeHint {
        let mut hint = SizeHint::new();
        hint.set_lower(self.bytes_to_copy().max(self.parts.front().map_or(0, |part| part.len())) as u64);
        hint
    }
}

impl<S> Outgoing<S> {
    fn begin(&mut self, parts: Vec<Part>) -> Bytes {
        let [a, b, c, d] = (parts.iter().map(|part| part.len()).sum::<usize>() as u32).to_be_bytes();
        self.parts = parts.into();
        self.copy_parts(&[0, a, b, c, d])
    }

    fn bytes_to_copy(&self) -> usize {
        self.parts.iter().take_while(|part| part.is_worth_copying()).map(|part| part.len()).sum()
    }

    /// Joins the next parts that are worth copying to `start`.
    fn copy_parts(&mut self, start: &[u8]) -> Bytes {
        let mut chunk = Vec::with_capacity(start.len() + self.bytes_to_copy());
        chunk.extend_from_slice(start);
        while let Some(part) = self.parts.pop_front_if(|part| part.is_worth_copying()) {
            chunk.extend_from_slice(&part);
        }
        if self.parts.is_empty() {
            self.parts = VecDeque::new();
        }
        chunk.into()
    }
}

#[cfg(test)]
mod tests {
    use futures_util::stream;
    use trellis_api::ErrorCode;

    use super::*;
    use crate::outlet::MESSAGE_BYTES;

    async fn read(bytes: Vec<u8>, chunk_bytes: usize) -> Result<Vec<Vec<u8>>, ErrorCode> {
        let chunks: Vec<_> = bytes.chunks(chunk_bytes).map(|it| Ok::<_, Infallible>(it.to_vec())).collect();
        let (mut incoming, mut all) =
            (Incoming::new(Body::from_stream(stream::iter(chunks)), &Account::exempt(), 0), Vec::new());
        loop {
            match incoming.next().await.map_err(|error| error.code())? {
                messages if messages.is_empty() => return Ok(all),
                messages => all.extend(messages.into_iter().map(<[u8]>::to_vec)),
            }
        }
    }

    #[tokio::test]
    async fn messages_come_out_as_they_went_in_however_they_are_cut() {
        let messages = [vec![1; 3], vec![], vec![2; 3 * MESSAGE_BYTES], vec![3; 70_000]];
        let in_parts = |it: Vec<u8>| {
            Ok(vec![
                Part::free(it.get(..1).unwrap_or_default().to_vec()),
                Part::free(it.get(1..).unwrap_or_default().to_vec()),
            ])
        };
        let body = respond(stream::iter(messages.clone().map(in_parts))).into_body();
        let bytes = axum::body::to_bytes(body, usize::MAX).await.unwrap().to_vec();
        for chunk_bytes in [3, 16_384, usize::MAX] {
            assert_eq!(read(bytes.clone(), chunk_bytes).await.unwrap(), messages);
        }
        assert_eq!(read(bytes[..bytes.len() - 1].to_vec(), 1000).await, Err(ErrorCode::Invalid));
        assert_eq!(read(vec![0, 255, 0, 0, 0], 1).await, Err(ErrorCode::TooLarge));
    }
}
