//! The body of an answer, charged until the socket has taken it. HTTP takes a chunk off a body long before that.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use axum::body::Body;
use bytes::{Buf, Bytes};
use hyper::body::{Body as HttpBody, Frame, SizeHint};

use crate::admission::{Hold, OpenCall, Unsent};

/// A long chunk goes in pieces, by which a slow client is told from one that has stopped.
const PIECE_BYTES: usize = 256 << 10;
/// What HTTP keeps beside a chunk that waits.
const CHUNK_OVERHEAD: usize = 256;

pub struct ChargedBody {
    body: Body,
    call: Arc<OpenCall>,
    /// What is left of the latest chunk.
    rest: Option<(Bytes, Arc<Hold>)>,
}

pub struct Piece {
    bytes: Bytes,
    /// The chunk's memory is freed as one, with its last piece.
    _chunk: Arc<Hold>,
    _unsent: Unsent,
}

impl ChargedBody {
    pub fn new(body: Body, call: Arc<OpenCall>) -> Self {
        Self { body, call, rest: None }
    }
}

impl HttpBody for ChargedBody {
    type Data = Piece;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Piece>, axum::Error>>> {
        let (mut chunk, hold) = match self.rest.take() {
            Some(rest) => rest,
            None => match ready!(Pin::new(&mut self.body).poll_frame(context)?).map(Frame::into_data) {
                Some(Ok(chunk)) => {
                    let hold = Arc::new(self.call.hold(CHUNK_OVERHEAD + chunk.len()));
                    (chunk, hold)
                }
                Some(Err(other)) => {
                    return Poll::Ready(other.into_trailers().ok().map(Frame::trailers).map(Ok));
                }
                None => return Poll::Ready(None),
            },
        };
        if chunk.len() > PIECE_BYTES {
            self.rest = Some((chunk.split_off(PIECE_BYTES), hold.clone()));
        }
        Poll::Ready(Some(Ok(Frame::data(Piece { bytes: chunk, _chunk: hold, _unsent: self.call.send() }))))
    }

    fn is_end_stream(&self) -> bool {
        self.rest.is_none() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let rest = self.rest.as_ref().map_or(0, |(rest, _)| rest.len() as u64);
        self.body
            .size_hint()
            .exact()
            .map_or_else(SizeHint::default, |bytes| SizeHint::with_exact(bytes + rest))
    }
}

impl Buf for Piece {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, bytes: usize) {
        self.bytes.advance(bytes);
    }
}
