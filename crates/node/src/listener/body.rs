//! The body of an answer, charged until the socket has taken it. HTTP takes a chunk off a body long before that.

use std::io::IoSlice;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use axum::body::Body;
use bytes::{Buf, Bytes};
use hyper::body::{Body as HttpBody, Frame, SizeHint};
use smallvec::{SmallVec, smallvec};

use crate::admission::{Hold, OpenCall, Unsent};

/// A long chunk goes in pieces, by which a slow client is told from one that has stopped.
const PIECE_BYTES: usize = 256 << 10;
/// What HTTP keeps beside a chunk that waits.
const CHUNK_OVERHEAD: usize = 256;
/// HTTP/2 writes no more at once.
const MAX_JOINED: usize = 16;

pub struct ChargedBody {
    body: Body,
    call: Arc<OpenCall>,
    /// What is left of the latest chunk.
    rest: Option<(Bytes, Arc<Hold>)>,
}

/// A part of a long chunk, or several short ones that share a frame and a write.
pub struct Piece {
    /// None is empty.
    slices: SmallVec<[Bytes; 1]>,
    /// The chunks' memory is freed as one, with their last piece.
    _chunk: Arc<Hold>,
    _unsent: Unsent,
}

impl ChargedBody {
    pub fn new(body: Body, call: Arc<OpenCall>) -> Self {
        Self { body, call, rest: None }
    }

    /// A body that knows how much will come at least, but not at most, has a chunk of that length at hand.
    fn take_at_hand(&mut self, max_bytes: usize, context: &mut Context) -> Option<Bytes> {
        let hint = self.body.size_hint();
        if hint.upper().is_some() || !(1..=max_bytes as u64).contains(&hint.lower()) {
            return None;
        }
        let Poll::Ready(Some(Ok(Ok(chunk)))) =
            Pin::new(&mut self.body).poll_frame(context).map_ok(Frame::into_data)
        else {
            unreachable!("invariant: the chunk was at hand")
        };
        Some(chunk)
    }

    /// Of `first` and the chunks that follow it at once.
    fn join(&mut self, first: Bytes, context: &mut Context) -> Piece {
        let (mut bytes, mut slices): (_, SmallVec<_>) = (first.len(), smallvec![first]);
        while slices.len() < MAX_JOINED
            && let Some(next) = self.take_at_hand(PIECE_BYTES.saturating_sub(bytes), context)
        {
            bytes += next.len();
            slices.push(next);
        }
        let hold = Arc::new(self.call.hold(slices.len() * CHUNK_OVERHEAD + bytes));
        self.piece(slices, hold)
    }

    fn piece(&mut self, mut slices: SmallVec<[Bytes; 1]>, hold: Arc<Hold>) -> Piece {
        if let [chunk] = &mut slices[..]
            && chunk.len() > PIECE_BYTES
        {
            self.rest = Some((chunk.split_off(PIECE_BYTES), hold.clone()));
        }
        slices.retain(|slice| !slice.is_empty());
        Piece { slices, _chunk: hold, _unsent: self.call.send() }
    }
}

impl HttpBody for ChargedBody {
    type Data = Piece;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Piece>, axum::Error>>> {
        let piece = match self.rest.take() {
            Some((rest, hold)) => self.piece(smallvec![rest], hold),
            None => match ready!(Pin::new(&mut self.body).poll_frame(context)?).map(Frame::into_data) {
                Some(Ok(chunk)) => self.join(chunk, context),
                Some(Err(other)) => {
                    return Poll::Ready(other.into_trailers().ok().map(Frame::trailers).map(Ok));
                }
                None => return Poll::Ready(None),
            },
        };
        Poll::Ready(Some(Ok(Frame::data(piece))))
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
        self.slices.iter().map(Bytes::len).sum()
    }

    fn chunk(&self) -> &[u8] {
        self.slices.first().map_or(&[], |slice| slice)
    }

    fn chunks_vectored<'a>(&'a self, out: &mut [IoSlice<'a>]) -> usize {
        out.iter_mut().zip(&self.slices).map(|(out, slice)| *out = IoSlice::new(slice)).count()
    }

    fn advance(&mut self, mut bytes: usize) {
        while bytes > 0 {
            if bytes < self.slices[0].len() {
                return self.slices[0].advance(bytes);
            }
            bytes -= self.slices.remove(0).len();
        }
    }
}

#[tokio::test]
async fn a_messages_parts_leave_in_one_piece_and_their_buffers_stay_charged_until_that_is_sent() {
    use std::time::Duration;

    use crate::admission::{Admission, Budget, HouseholdId};
    use crate::outlet::Part;

    let admission = Admission::new(Budget { bytes: 1 << 30, ..Budget::EXAMPLE });
    let connection = admission.connect([10, 0, 0, 1].into(), Duration::ZERO);
    let call = Arc::new(connection.open_call(0, Duration::ZERO).unwrap());
    call.admit(Some(HouseholdId::UNLIMITED), 0, Duration::ZERO).unwrap();
    let (account, idle) =
        (admission.account(HouseholdId::UNLIMITED, Duration::ZERO), admission.usage().bytes);
    let lengths = [10, 20, 9000, 30, 40, 30_000, PIECE_BYTES + 7];
    let buffers = lengths.into_iter().zip(1..).map(|(length, byte)| {
        let mut buffer = Vec::with_capacity(2 * length);
        buffer.resize(length, byte);
        buffer
    });
    let message = buffers.clone().flatten().collect::<Vec<u8>>();
    let parts = Vec::from_iter(buffers.map(|buffer| Part::charged(buffer, &account)));
    let uncopied = parts[5].as_ptr();
    let response = crate::grpc::respond(futures_util::stream::iter([Ok(parts)]));
    let (mut body, mut pieces) = (ChargedBody::new(response.into_body(), call.clone()), Vec::new());
    while let Some(frame) = std::future::poll_fn(|context| Pin::new(&mut body).poll_frame(context)).await {
        pieces.extend(frame.unwrap().into_data().ok());
    }
    assert_eq!(Vec::from_iter(pieces.iter().map(Buf::remaining)), [39_105, PIECE_BYTES, 7]);
    assert_eq!(pieces[0].slices[3].as_ptr(), uncopied);
    assert!(admission.usage().bytes - idle >= 2 * (39_000 + PIECE_BYTES));
    let mut sent = Vec::<u8>::new();
    for mut piece in pieces {
        while piece.has_remaining() {
            let mut slices = [IoSlice::new(&[]); 3];
            let (count, before) = (piece.chunks_vectored(&mut slices), sent.len());
            sent.extend(slices[..count].iter().flat_map(|slice| slice.iter()).take(5000));
            piece.advance(sent.len() - before);
        }
    }
    assert_eq!(sent, [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat());
    assert_eq!(admission.usage().bytes, idle);
}
