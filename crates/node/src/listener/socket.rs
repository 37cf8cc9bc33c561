//! A client's socket, read no faster than its account allows. It lies beneath TLS, so no kind of frame escapes it.

use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};

use super::usher::Usher;
use crate::worker::uptime;

/// A household's many connections would otherwise all wake, each time that it may read from one.
const LONGEST_BACKOFF: Duration = Duration::from_millis(32);
/// What a client may send while it takes nothing. All that it sends may need an answer, if only a refusal.
const MAX_INPUT_WHILE_BLOCKED: usize = 64 << 10;
/// After so much the thread's other connections get their turn, so that no long answer holds them up.
const OUTPUT_AT_A_TIME: usize = 128 << 10;

pub struct ChargedSocket {
    stream: TcpStream,
    usher: Arc<Usher>,
    door_thread: Option<usize>,
    pause: Option<Pin<Box<Sleep>>>,
    backoff: Duration,
    /// What has been read since a write had to wait.
    input_while_blocked: Option<usize>,
    output: usize,
}

impl ChargedSocket {
    pub fn new(stream: TcpStream, usher: Arc<Usher>) -> Self {
        Self {
            stream,
            usher,
            door_thread: None,
            pause: None,
            backoff: Duration::ZERO,
            input_while_blocked: None,
            output: 0,
        }
    }

    /// A socket wakes the runtime that it was registered with, and so does a timer.
    fn follow_task(&mut self, context: &mut Context) {
        let Some(thread) = self.usher.door_thread().filter(|it| Some(*it) != self.door_thread) else {
            return;
        };
        let _runtime = self.usher.threads.get(thread).enter();
        // With no file to spare it stays where it is, which only costs a second thread's wake-up.
        if let Ok(moved) =
            self.stream.as_fd().try_clone_to_owned().and_then(|it| TcpStream::from_std(it.into()))
        {
            self.stream = moved;
        }
        if self.door_thread.replace(thread).is_none() {
            (self.pause, self.input_while_blocked) = (None, None);
        }
        // A read or a write may be waiting on the old registration.
        context.waker().wake_by_ref();
    }

    fn is_choked(&self) -> bool {
        self.input_while_blocked > Some(MAX_INPUT_WHILE_BLOCKED)
    }

    /// Gives the time once the socket may be read.
    fn poll_pause(&mut self, context: &mut Context) -> Poll<Duration> {
        loop {
            // Asked first, since a stranger's debt ends when it shows a credential.
            let now = uptime();
            let debt = self.usher.connection.pause(now);
            if debt.is_zero() {
                (self.pause, self.backoff) = (None, Duration::ZERO);
                return Poll::Ready(now);
            }
            if let Some(pause) = &mut self.pause {
                ready!(pause.as_mut().poll(context));
            }
            self.backoff = (2 * self.backoff).min(LONGEST_BACKOFF).max(debt);
            self.pause = Some(Box::pin(sleep(self.backoff)));
        }
    }
}

impl AsyncRead for ChargedSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.follow_task(context);
        if self.is_choked() {
            // The task that reads also writes, and the write that gets through wakes it.
            return Poll::Pending;
        }
        let (now, before) = (ready!(self.poll_pause(context)), buffer.filled().len());
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        let bytes = buffer.filled().len() - before;
        self.input_while_blocked = self.input_while_blocked.map(|input| input + bytes);
        self.usher.connection.note_read(bytes, now);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for ChargedSocket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.follow_task(context);
        if self.output >= OUTPUT_AT_A_TIME {
            self.output = 0;
            // Unlike a plain wake, this lets the runtime look at its other sockets first.
            ready!(pin!(tokio::task::yield_now()).poll(context));
        }
        let Poll::Ready(written) = Pin::new(&mut self.stream).poll_write_vectored(context, slices) else {
            self.input_while_blocked.get_or_insert(0);
            return Poll::Pending;
        };
        if self.is_choked() {
            context.waker().wake_by_ref();
        }
        self.input_while_blocked = None;
        Poll::Ready(written.inspect(|bytes| self.output += bytes))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
