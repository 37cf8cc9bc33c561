//! One established connection: any thread may write to it, and one task reads it and finishes the writes.

use std::io::{self, IoSlice, Write};
use std::net::Shutdown;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::AsyncReadExt;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::Notify;

use crate::frame::{Decoder, Envelope, Outgoing};
use crate::line::Track;
use crate::outbox::{Backlog, Outbox, Pushed};
use crate::peer::Counters;
use crate::tls::Session;

/// A peer that takes nothing for this long is given up, whatever its heartbeats say.
const STALLED_AFTER: Duration = Duration::from_secs(30);
/// After reading this much at once, let the thread's other connections have a turn.
const FAIR_SHARE: usize = 16 << 10;

/// What a handshake leaves behind.
pub(crate) struct Established {
    pub writer: OwnedWriteHalf,
    pub session: Option<Session>,
    pub peer_life: u64,
    pub dialled_by_lower: bool,
}

pub(crate) struct Connection {
    writer: OwnedWriteHalf,
    session: Option<Mutex<Session>>,
    pub peer_life: u64,
    /// The node with the lower number dialled it.
    pub dialled_by_lower: bool,
    pub opened: Instant,
    pub outbox: Outbox,
    counters: Arc<Counters>,
    /// Sweeps since it last carried a byte.
    idle_sweeps: AtomicU8,
    /// Passes the turn to write to the task.
    backed_up: Notify,
    abandoned: Notify,
}

/// Frames that have been queued and are written when this is dropped, with one system call for each connection.
/// Until then nobody else writes to those connections, so it must not be kept.
#[derive(Default)]
pub struct Writes(Vec<Arc<Connection>>);

impl Drop for Writes {
    fn drop(&mut self) {
        for connection in &self.0 {
            // The task meets any error again, and deals with it.
            if !connection.write_some().unwrap_or(false) {
                connection.backed_up.notify_one();
            }
        }
    }
}

impl Connection {
    pub fn new(established: Established, waiting: Backlog, counters: Arc<Counters>) -> Self {
        let Established { writer, session, peer_life, dialled_by_lower } = established;
        Self {
            writer,
            session: session.map(Mutex::new),
            peer_life,
            dialled_by_lower,
            opened: Instant::now(),
            outbox: Outbox::new(waiting),
            counters,
            idle_sweeps: AtomicU8::new(0),
            backed_up: Notify::new(),
            abandoned: Notify::new(),
        }
    }

    pub fn send(self: Arc<Self>, frame: Outgoing, room: usize, writes: &mut Writes) -> bool {
        match self.outbox.push(frame, room) {
            Pushed::Refused => return false,
            Pushed::Queued => {}
            Pushed::YourTurn => writes.0.push(self),
        }
        true
    }

    /// Closes it, and has the kernel forget what it has not delivered.
    pub fn abandon(&self) {
        let _ = SockRef::from(self.writer.as_ref()).set_linger(Some(Duration::ZERO));
        self.abandoned.notify_one();
    }

    /// Tells the peer to stop using it. What the peer sends until it learns that is still read.
    pub fn end_writes(&self) {
        let socket = SockRef::from(self.writer.as_ref());
        // However it ends from here on, the kernel must not go on offering old frames.
        let _ = socket.set_linger(Some(Duration::ZERO));
        let _ = socket.shutdown(Shutdown::Write);
        self.idle_sweeps.store(0, Relaxed);
    }

    /// Counts a sweep, and says how many have passed since it was last used.
    pub fn age(&self) -> u8 {
        self.idle_sweeps.fetch_add(1, Relaxed)
    }

    /// Runs until it is abandoned, which is `Ok`, or fails, or the peer closes it.
    pub async fn run(
        &self,
        reader: OwnedReadHalf,
        track: Track,
        deliver: impl Fn(Envelope),
    ) -> io::Result<()> {
        tokio::select! {
            biased;
            () = self.abandoned.notified() => Ok(()),
            result = self.finish_writes() => result,
            result = self.read(reader, track, deliver) => result,
        }
    }

    /// One non-blocking write. `true` means that nothing is left, and the turn has been given up.
    fn write_some(&self) -> io::Result<bool> {
        let mut socket = Socket(self);
        match &self.session {
            None => self.outbox.write(|slices| socket.write_vectored(slices))?,
            Some(session) => {
                let mut session = session.lock();
                self.outbox.write(|slices| session.encrypt(slices))?;
                session.flush(&mut socket)?;
            }
        }
        Ok(self.outbox.end_turn())
    }

    async fn finish_writes(&self) -> io::Result<()> {
        loop {
            match self.write_some() {
                Ok(true) => self.backed_up.notified().await,
                Ok(false) => tokio::task::yield_now().await,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    tokio::time::timeout(STALLED_AFTER, self.writer.writable()).await??;
                }
                Err(error) => return Err(error),
            }
        }
    }

    async fn read(
        &self,
        mut reader: OwnedReadHalf,
        track: Track,
        deliver: impl Fn(Envelope),
    ) -> io::Result<()> {
        let mut decoder = Decoder::new(track.longest_payload());
        let mut encrypted = Vec::new();
        loop {
            // First, since frames may have come in with the end of the handshake.
            if let Some(session) = &self.session {
                session.lock().decrypt(&encrypted, &mut decoder)?;
            }
            while let Some(envelope) = decoder.next()? {
                deliver(envelope);
            }
            let count = if self.session.is_some() {
                encrypted.clear();
                encrypted.reserve(track.longest_payload().min(4 * FAIR_SHARE));
                reader.read_buf(&mut encrypted).await?
            } else {
                reader.read_buf(decoder.room()).await?
            };
            if count == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.counters.received_bytes.fetch_add(count as u64, Relaxed);
            self.idle_sweeps.store(0, Relaxed);
            if count >= FAIR_SHARE {
                tokio::task::yield_now().await;
            }
        }
    }
}

/// The socket's writing side, as a `Write` that never blocks and counts its bytes.
struct Socket<'a>(&'a Connection);

impl Write for Socket<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        if slices.is_empty() {
            return Ok(0);
        }
        let count = self.0.writer.try_write_vectored(slices)?;
        self.0.counters.sent_bytes.fetch_add(count as u64, Relaxed);
        self.0.idle_sweeps.store(0, Relaxed);
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
