//! Answers between the workers that wrote them and the socket.
//!
//! Workers never wait for a client. What a client leaves unread is charged instead: first its stream stops
//! taking requests, and if those already taken would pile up more, they get short refusals in place of lists.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep};
use trellis_api::Overload;

use crate::admission::{Account, Hold};
use crate::listener::WINDOW_BYTES;

const STOP_READING_AT: usize = 4 << 20;
/// Once its account has no room.
const STOP_READING_EARLY_AT: usize = 16 << 10;
/// For how long a stream may stay stopped with no room for its window.
const STOPPED_TIMEOUT: Duration = Duration::from_secs(5);
/// Well below the 4 MiB that gRPC clients take by default.
pub const MESSAGE_BYTES: usize = 256 << 10;

/// Bytes for a client, which stay charged until the listener takes them over.
pub struct Part {
    bytes: Bytes,
    hold: Option<Hold>,
}

impl Part {
    pub fn charged(bytes: Vec<u8>, account: &Account) -> Self {
        Self { hold: Some(account.hold(bytes.capacity())), bytes: bytes.into() }
    }

    /// For what is handed to the listener at once.
    pub fn free(bytes: Vec<u8>) -> Self {
        Self { bytes: bytes.into(), hold: None }
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn into_bytes(self) -> Bytes {
        self.bytes
    }

    /// Whether it is short, or fills so little of its buffer that a copy would free most of that.
    pub fn is_worth_copying(&self) -> bool {
        const LONG_BYTES: usize = 4 << 10;
        self.len() < LONG_BYTES.max(self.memory() / 3)
    }

    /// The listener charges for the bytes. What the buffer has to spare stays charged here, until they are dropped.
    pub fn into_uncopied(mut self) -> Bytes {
        let spare = self.memory().saturating_sub(self.len());
        self.hold.iter_mut().for_each(|hold| hold.resize(spare));
        Bytes::from_owner(self)
    }

    /// Its last `bytes`.
    pub fn tail(self, bytes: usize) -> Self {
        Self { bytes: self.bytes.slice(self.bytes.len() - bytes..), ..self }
    }

    fn memory(&self) -> usize {
        self.hold.as_ref().map_or(0, Hold::bytes)
    }
}

impl AsRef<[u8]> for Part {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Deref for Part {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}

struct Backlog {
    account: Account,
    unread: AtomicUsize,
    room: Notify,
}

/// The workers' end of a stream's answers.
#[derive(Clone)]
pub struct Outlet {
    answers: mpsc::UnboundedSender<Part>,
    backlog: Arc<Backlog>,
}

/// The socket's end. It ends when every [`Outlet`] is gone, which is when every request has its answer.
pub struct Outflow {
    answers: mpsc::UnboundedReceiver<Part>,
    backlog: Arc<Backlog>,
}

impl Outlet {
    pub fn new(account: Account) -> (Self, Outflow) {
        let backlog = Arc::new(Backlog { account, unread: AtomicUsize::new(0), room: Notify::new() });
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self { answers: sender, backlog: backlog.clone() }, Outflow { answers: receiver, backlog })
    }

    pub fn send(&self, responses: Vec<u8>) {
        let part = Part::charged(responses, &self.backlog.account);
        self.backlog.unread.fetch_add(part.memory(), Relaxed);
        // If the client has gone, so has the need for its answers.
        let _ = self.answers.send(part);
    }

    pub fn account(&self) -> &Account {
        &self.backlog.account
    }

    /// The same for all its clones, and no other's while any of them lives.
    pub fn identity(&self) -> usize {
        Arc::as_ptr(&self.backlog).addr()
    }

    fn is_stopped(&self) -> bool {
        let Backlog { account, unread, .. } = &*self.backlog;
        let unread = unread.load(Relaxed);
        unread > STOP_READING_AT || (unread > STOP_READING_EARLY_AT && account.check_room().is_err())
    }

    /// Waits until the client has read enough for more requests to be taken. False if it has gone.
    ///
    /// Meanwhile its requests pile up in HTTP's window, so a stream whose household has no room for that is ended. One
    /// that is read at a limited pace cannot pile up much, and gets some time first.
    pub async fn has_room(&self) -> Result<bool, Overload> {
        let account = &self.backlog.account;
        let (mut window, mut since) = (None, None);
        while self.is_stopped() {
            if window.is_none() {
                let hold = account.hold(WINDOW_BYTES as usize);
                let has_time = account.is_limited()
                    && since.get_or_insert_with(Instant::now).elapsed() < STOPPED_TIMEOUT;
                match account.check_household_room() {
                    Ok(()) => window = Some(hold),
                    Err(_) if has_time => {}
                    Err(reason) => return Err(reason),
                }
            }
            tokio::select! {
                () = self.backlog.room.notified() => {}
                () = sleep(STOPPED_TIMEOUT / 4) => {}
                () = self.answers.closed() => return Ok(false),
            }
        }
        Ok(!self.answers.is_closed())
    }
}

impl Outflow {
    /// The next `Responses` message, in parts.
    pub fn poll_message(&mut self, context: &mut Context) -> Poll<Option<Vec<Part>>> {
        let polled = crate::wakes::poll_relayed(context, |context| self.answers.poll_recv(context));
        let Some(first) = ready!(polled) else { return Poll::Ready(None) };
        let (mut bytes, mut parts) = (first.memory(), vec![first]);
        while bytes < MESSAGE_BYTES
            && let Ok(part) = self.answers.try_recv()
        {
            bytes += part.memory();
            parts.push(part);
        }
        self.backlog.unread.fetch_sub(bytes, Relaxed);
        self.backlog.room.notify_one();
        Poll::Ready(Some(parts))
    }
}

#[test]
fn only_the_stream_that_is_not_read_stops_and_its_end_frees_the_budget() {
    use crate::admission::{Admission, Budget, HouseholdId};
    let admission = Admission::new(Budget { bytes: 1 << 30, ..Budget::EXAMPLE });
    let account = admission.account(HouseholdId::UNLIMITED, Duration::ZERO);
    let (unread, reading) = (Outlet::new(account.for_stream()), Outlet::new(account.for_stream()));
    unread.0.send(vec![0; 2 * STOP_READING_AT]);
    reading.0.send(vec![0; 1000]);
    assert!(unread.0.is_stopped() && !reading.0.is_stopped());
    drop(unread);
    assert_eq!(admission.usage().bytes, 1000);
}
