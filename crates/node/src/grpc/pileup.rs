//! What piles up in HTTP/2 while a pipeline takes no requests.
//!
//! The stream's window bounds only the payload. But each frame that waits keeps the whole buffer that it was read into,
//! and a client can fill the rest of that with frames that the window does not count. So all that its connection brings
//! while the pipeline waits counts as kept, until the pipeline has taken as much or has caught up.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use axum::body::Body;
use futures_util::{FutureExt, StreamExt, stream};
use tokio::time::timeout;
use trellis_api::Overload;

use crate::admission::{Account, OpenCall};
use crate::listener::WINDOW_BYTES;

/// Beyond the window. A stream that has more is ended, however much room there is.
const MAX_BYTES: usize = 16 << 20;
/// A socket brings a few megabytes in this time, at the most.
const CHECK_EVERY: Duration = Duration::from_millis(10);

pub struct Pileup {
    call: Arc<OpenCall>,
    account: Account,
    bytes: Arc<AtomicUsize>,
}

impl Pileup {
    /// The pipeline must read its requests from the body that comes back.
    pub fn of(body: Body, call: Arc<OpenCall>, account: Account) -> (Self, Body) {
        let pileup = Self { call, account, bytes: Arc::default() };
        let (bytes, mut chunks) = (pileup.bytes.clone(), body.into_data_stream());
        let counted = stream::poll_fn(move |context| {
            let polled = chunks.poll_next_unpin(context);
            let left = match &polled {
                Poll::Ready(Some(Ok(chunk))) => bytes.load(Relaxed).saturating_sub(chunk.len()),
                _ => 0,
            };
            bytes.store(left, Relaxed);
            polled
        });
        (pileup, Body::from_stream(counted))
    }

    /// Awaits something that keeps the pipeline from reading. Fails if too much piles up meanwhile.
    pub async fn during<T>(&self, wait: impl Future<Output = T>) -> Result<T, Overload> {
        let mut wait = pin!(wait);
        if let Some(at_once) = wait.as_mut().now_or_never() {
            return Ok(at_once);
        }
        let (mut counted, mut memory) = (self.call.connection_input(), self.account.hold(0));
        loop {
            let ended = timeout(CHECK_EVERY, &mut wait).await;
            let input = self.call.connection_input();
            let more = input.wrapping_sub(std::mem::replace(&mut counted, input));
            let excess = (self.bytes.fetch_add(more, Relaxed) + more).saturating_sub(WINDOW_BYTES as usize);
            memory.resize(excess.min(MAX_BYTES));
            if excess > MAX_BYTES {
                return Err(Overload::ConnectionMemory);
            } else if excess > 0 {
                self.account.check_household_room()?;
            }
            if let Ok(result) = ended {
                return Ok(result);
            }
        }
    }
}
