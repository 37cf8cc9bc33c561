//! What piles up in HTTP/2 while a pipeline takes no requests.
//!
//! The stream's window bounds only the payload. But each frame that waits keeps the whole buffer that it was read into,
//! and a client can fill the rest of that with frames that the window does not count. So all that its connection brings
//! while the pipeline waits counts as kept, until the pipeline has taken as much or has caught up.
//!
//! What waits there also uses up the connection's window. On a gateway's connection that would stop other households'
//! requests, so there a pipeline that waits goes on reading, into memory that its household pays for.
//!
//! So does one whose frames are small, as a generated client's are. HTTP/2 ends the whole connection if some 8,000 of those wait.
//! The frames that it has taken need not be like those that follow, so any pipeline that waits reads a little ahead.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use axum::body::{Body, BodyDataStream};
use bytes::Bytes;
use futures_util::stream::Fuse;
use futures_util::{FutureExt, StreamExt, stream};
use tokio::time::timeout;
use trellis_api::Overload;

use crate::admission::{Account, Hold, OpenCall};
use crate::listener::WINDOW_BYTES;

/// Beyond the window. A stream that has more is ended, however much room there is.
const MAX_BYTES: usize = 16 << 20;
/// A socket brings a few megabytes in this time, at the most.
const CHECK_EVERY: Duration = Duration::from_millis(10);
/// What a chunk that was read ahead takes beside its bytes.
const CHUNK_BYTES: usize = 128;
/// Chunks that are read ahead are joined, up to about this length.
const JOINED_BYTES: usize = 8 << 10;
/// HTTP/2 counts what a frame that waits lacks of this length, less what others have beyond it.
const SMALL_FRAME_BYTES: isize = 256;
/// Bounds that count here, so that it goes by the latest frames.
const MAX_SHORTFALL: isize = 16 * SMALL_FRAME_BYTES;

pub struct Pileup {
    call: Arc<OpenCall>,
    account: Account,
    chunks: Arc<Mutex<Chunks>>,
}

type Chunk = Option<Result<Bytes, axum::Error>>;

struct Chunks {
    body: Fuse<BodyDataStream>,
    /// What HTTP/2 may be keeping.
    kept_bytes: usize,
    /// Above zero while frames are small.
    shortfall: isize,
    read_ahead: VecDeque<Result<Vec<u8>, axum::Error>>,
    read_ahead_memory: Hold,
}

impl Chunks {
    fn poll_next(&mut self, context: &mut Context) -> Poll<Chunk> {
        let Some(chunk) = self.read_ahead.pop_front() else { return self.poll_body(context) };
        self.read_ahead_memory.resize(self.read_ahead_memory.bytes() - memory_of(&chunk));
        self.read_ahead.shrink_to(2 * self.read_ahead.len());
        Poll::Ready(Some(chunk.map(Bytes::from)))
    }

    fn poll_body(&mut self, context: &mut Context) -> Poll<Chunk> {
        let polled = self.body.poll_next_unpin(context);
        if let Poll::Ready(Some(Ok(chunk))) = &polled {
            self.kept_bytes = self.kept_bytes.saturating_sub(chunk.len());
            let shortfall = self.shortfall + SMALL_FRAME_BYTES - chunk.len().cast_signed();
            self.shortfall = shortfall.clamp(-MAX_SHORTFALL, MAX_SHORTFALL);
        } else {
            self.kept_bytes = 0;
        }
        polled
    }

    /// Takes what waits in HTTP/2, if its frames are small or if `takes_all`. It takes `sample_bytes` in any case.
    fn read_ahead(
        &mut self,
        context: &mut Context,
        takes_all: bool,
        sample_bytes: usize,
    ) -> Result<(), Overload> {
        while (takes_all || self.shortfall > 0 || self.read_ahead_memory.bytes() < sample_bytes)
            && let Poll::Ready(Some(chunk)) = self.poll_body(context)
        {
            let has_room =
                |last: &mut Result<Vec<u8>, _>| last.as_ref().is_ok_and(|it| it.len() < JOINED_BYTES);
            let last = self.read_ahead.pop_back_if(|last| chunk.is_ok() && has_room(last));
            let others = self.read_ahead_memory.bytes() - last.as_ref().map_or(0, memory_of);
            let mut joined = last.and_then(Result::ok).unwrap_or_default();
            let joined = chunk.map(|bytes| joined.extend_from_slice(&bytes)).map(|()| joined);
            self.read_ahead_memory.resize(others + memory_of(&joined));
            self.read_ahead.push_back(joined);
            if self.read_ahead_memory.bytes() > MAX_BYTES {
                return Err(Overload::ConnectionMemory);
            }
            if takes_all || self.read_ahead_memory.bytes() > WINDOW_BYTES as usize {
                self.read_ahead_memory.account().check_household_room()?;
            }
        }
        Ok(())
    }
}

fn memory_of(chunk: &Result<Vec<u8>, axum::Error>) -> usize {
    CHUNK_BYTES + chunk.as_ref().map_or(0, Vec::capacity)
}

fn lock(chunks: &Mutex<Chunks>) -> MutexGuard<'_, Chunks> {
    chunks.lock().expect("a panic ends the process")
}

impl Pileup {
    /// The pipeline must read its requests from the body that comes back.
    pub fn of(body: Body, call: Arc<OpenCall>, account: Account) -> (Self, Body) {
        let chunks = Arc::new(Mutex::new(Chunks {
            body: body.into_data_stream().fuse(),
            kept_bytes: 0,
            shortfall: 0,
            read_ahead: VecDeque::new(),
            read_ahead_memory: account.hold(0),
        }));
        let pileup = Self { call, account, chunks: chunks.clone() };
        (pileup, Body::from_stream(stream::poll_fn(move |context| lock(&chunks).poll_next(context))))
    }

    /// Awaits something that keeps the pipeline from reading. Fails if too much piles up meanwhile.
    pub async fn during<T>(&self, wait: impl Future<Output = T>) -> Result<T, Overload> {
        let mut wait = pin!(wait);
        let mut wait = poll_fn(|context| {
            let polled = wait.as_mut().poll(context);
            lock(&self.chunks).read_ahead(
                context,
                false,
                if polled.is_pending() { JOINED_BYTES } else { 0 },
            )?;
            polled.map(Ok)
        });
        if let Some(at_once) = (&mut wait).now_or_never() {
            return at_once;
        }
        let (mut counted, mut memory) = (self.call.connection_input(), self.account.hold(0));
        loop {
            let ended = timeout(CHECK_EVERY, &mut wait).await;
            let input = self.call.connection_input();
            let more = input.wrapping_sub(std::mem::replace(&mut counted, input));
            let mut chunks = lock(&self.chunks);
            chunks.kept_bytes += more;
            if self.call.is_on_gateway() {
                chunks.read_ahead(&mut Context::from_waker(Waker::noop()), true, 0)?;
            }
            let excess = chunks.kept_bytes.saturating_sub(WINDOW_BYTES as usize);
            memory.resize(excess.min(MAX_BYTES));
            if excess > MAX_BYTES {
                return Err(Overload::ConnectionMemory);
            } else if excess > 0 {
                self.account.check_household_room()?;
            }
            if let Ok(result) = ended {
                return result;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;
    use crate::admission::{Admission, Budget};

    /// A pipeline takes the first of some long frames, and waits. How many of the small ones behind them stay in HTTP/2?
    async fn small_frames_left(long_frames: usize) -> usize {
        let connection = Admission::new(Budget::EXAMPLE).connect([10, 0, 0, 1].into(), Duration::ZERO);
        let call = Arc::new(connection.open_call(0, Duration::ZERO).unwrap());
        let left = Arc::new(AtomicUsize::new(9000));
        let counted = left.clone();
        let frames = stream::iter([vec![16_384; long_frames], vec![20; 9000]].concat()).map(move |length| {
            counted.fetch_sub(usize::from(length == 20), Relaxed);
            Ok::<_, std::convert::Infallible>(vec![0; length])
        });
        let (pileup, body) = Pileup::of(Body::from_stream(frames), call, Account::exempt());
        body.into_data_stream().next().await.unwrap().unwrap();
        pileup.during(tokio::task::yield_now()).await.unwrap();
        left.load(Relaxed)
    }

    #[tokio::test]
    async fn small_frames_that_follow_a_long_one_do_not_wait_in_http() {
        assert_eq!(small_frames_left(1).await, 0);
    }

    /// See journal/bugs/reset-streams-were-in-no-account.md.
    #[tokio::test]
    #[should_panic(expected = "small frames wait")]
    async fn known_issue_small_frames_behind_long_ones_that_wait_are_taken_too() {
        assert_eq!(small_frames_left(2).await, 0, "small frames wait");
    }
}
