//! Gathers what HTTP writes while its connection's task runs, and sends it as one when the task is through. It lies
//! above TLS.
//!
//! HTTP/2 flushes after each body of over 256 bytes. That would be a system call and a record of TLS for every answer,
//! and another for its trailers.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// One record of TLS. A longer write is not copied.
const MAX_GATHERED_BYTES: usize = 16 << 10;

pub struct Cork<S>(Arc<Mutex<Corked<S>>>);

struct Corked<S> {
    stream: S,
    gathered: Vec<u8>,
    needs_flush: bool,
}

impl<S: AsyncWrite + Unpin> Cork<S> {
    /// One end for HTTP, and one to [run](Self::run) it with.
    pub fn pair(stream: S) -> (Self, Self) {
        let shared = Arc::new(Mutex::new(Corked { stream, gathered: Vec::new(), needs_flush: false }));
        (Self(shared.clone()), Self(shared))
    }

    /// Runs `writer` until it ends, or the stream fails.
    pub async fn run(&self, writer: impl Future<Output = ()>) {
        let mut writer = pin!(writer);
        poll_fn(|context| match (writer.as_mut().poll(context), self.lock().poll_flush(context)) {
            (_, Poll::Ready(Err(_))) => Poll::Ready(()),
            (polled, _) => polled,
        })
        .await;
    }

    fn lock(&self) -> MutexGuard<'_, Corked<S>> {
        self.0.lock().expect("a panic ends the process")
    }
}

impl<S: AsyncWrite + Unpin> Corked<S> {
    fn poll_send(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        while !self.gathered.is_empty() {
            match ready!(Pin::new(&mut self.stream).poll_write(context, &self.gathered))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => drop(self.gathered.drain(..written)),
            }
        }
        Poll::Ready(Ok(()))
    }

    fn poll_flush(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        if self.needs_flush {
            ready!(self.poll_send(context))?;
            self.gathered = Vec::new();
            ready!(Pin::new(&mut self.stream).poll_flush(context))?;
            self.needs_flush = false;
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for Cork<S> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.lock().stream).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Cork<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let (mut corked, bytes) = (self.lock(), slices.iter().map(|slice| slice.len()).sum::<usize>());
        corked.needs_flush = true;
        if corked.gathered.len() + bytes > MAX_GATHERED_BYTES {
            ready!(corked.poll_send(context))?;
        }
        if *crate::OFF == "cork" || bytes > MAX_GATHERED_BYTES {
            return Pin::new(&mut corked.stream).poll_write_vectored(context, slices);
        }
        corked.gathered.reserve(bytes);
        slices.iter().for_each(|slice| corked.gathered.extend_from_slice(slice));
        Poll::Ready(Ok(bytes))
    }

    /// [`Cork::run`] does it.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let mut corked = self.lock();
        ready!(corked.poll_flush(context))?;
        Pin::new(&mut corked.stream).poll_shutdown(context)
    }
}

#[tokio::test]
async fn a_slow_reader_gets_every_byte_in_order_from_a_writer_that_has_gone_idle() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let (near, mut far) = tokio::io::duplex(100);
    let (mut writer, cork) = Cork::pair(near);
    let lengths = [3, 9000, 9000, 2 * MAX_GATHERED_BYTES, 1, MAX_GATHERED_BYTES, 700];
    let chunks: Vec<_> = lengths.into_iter().zip(1..).map(|(length, byte)| vec![byte; length]).collect();
    let write = cork.run(async {
        for chunk in &chunks {
            writer.write_all(chunk).await.unwrap();
        }
        std::future::pending().await
    });
    let mut read = vec![0; lengths.iter().sum()];
    tokio::select! {
        () = write => unreachable!(),
        result = far.read_exact(&mut read) => assert!(result.is_ok()),
    }
    assert_eq!(read, chunks.concat());
}
