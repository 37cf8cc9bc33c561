//! Hands a stranger's bytes to HTTP a few at a time. It lies above TLS.
//!
//! One record of TLS can hold 700 calls, and HTTP/2 would open them all before the first is charged or its credential
//! looked at. Between two sips the calls so far get their turn, so a client is known by then, and any other must wait.
//!
//! A known client's bytes come in gulps. After a stall megabytes may wait, and HTTP/2 would read them all before a pipeline
//! could take any. It ends a connection on which too many small frames wait.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::timeout;

use super::usher::Usher;
use crate::worker::uptime;

const SIP_BYTES: usize = 512;
const GULP_BYTES: usize = 32 << 10;

pub struct Sips<S> {
    stream: S,
    usher: Arc<Usher>,
    next_sip: Option<BoxFuture<'static, ()>>,
    /// What has been read since the thread's other tasks last had a turn.
    gulped: usize,
}

impl<S> Sips<S> {
    pub fn new(stream: S, usher: Arc<Usher>) -> Self {
        Self { stream, usher, next_sip: None, gulped: 0 }
    }
}

impl<S: AsyncRead + Unpin> Sips<S> {
    fn poll_gulp(&mut self, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let (gulped, before) = (std::mem::take(&mut self.gulped), buffer.filled().len());
        // A pipeline yields in this way too. A plain wake-up would go before it, dozens of times in a row.
        if gulped >= GULP_BYTES {
            ready!(pin!(tokio::task::yield_now()).poll(context));
        }
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        self.gulped = gulped + buffer.filled().len() - before;
        Poll::Ready(Ok(()))
    }
}

async fn await_turn(usher: Arc<Usher>) {
    tokio::task::yield_now().await;
    let pause = usher.connection.pause(uptime());
    if !pause.is_zero() {
        let _ = timeout(pause, usher.connection.introduced()).await;
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Sips<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.usher.door_thread().is_some() {
            self.next_sip = None;
            return self.poll_gulp(context, buffer);
        }
        if let Some(turn) = &mut self.next_sip {
            ready!(turn.poll_unpin(context));
            self.next_sip = None;
        }
        let mut sip = ReadBuf::new(buffer.initialize_unfilled_to(buffer.remaining().min(SIP_BYTES)));
        ready!(Pin::new(&mut self.stream).poll_read(context, &mut sip))?;
        let bytes = sip.filled().len();
        buffer.advance(bytes);
        self.next_sip = Some(await_turn(self.usher.clone()).boxed());
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Sips<S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
