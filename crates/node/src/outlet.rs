//! The answers of one stream, between the workers that wrote them and the socket.
//!
//! Workers never wait for a client. What a client leaves unread is counted instead: first its stream stops
//! taking requests, and if those already taken would pile up more, they get short refusals in place of lists.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use tokio::sync::{Notify, mpsc};

const STOP_READING_AT: usize = 4 << 20;
const MOST_UNREAD: usize = 32 << 20;
/// Once all streams together are over their budget, each may have only this much.
const SHARE_UNREAD: usize = 256 << 10;
/// Well below the 4 MiB that gRPC clients take by default.
pub const MESSAGE_BYTES: usize = 256 << 10;

/// What all the streams of a node may leave unread.
pub struct Budget {
    most: usize,
    used: AtomicUsize,
}

impl Budget {
    pub fn new(most: usize) -> Arc<Self> {
        Arc::new(Self { most, used: AtomicUsize::new(0) })
    }
}

struct Account {
    unread: AtomicUsize,
    budget: Arc<Budget>,
    room: Notify,
}

impl Account {
    fn is_over(&self, limit: usize) -> bool {
        let unread = self.unread.load(Relaxed);
        unread > limit || (unread > SHARE_UNREAD && self.budget.used.load(Relaxed) > self.budget.most)
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.budget.used.fetch_sub(*self.unread.get_mut(), Relaxed);
    }
}

#[derive(Clone)]
pub struct Outlet {
    answers: mpsc::UnboundedSender<Vec<u8>>,
    account: Arc<Account>,
}

/// The socket's end. It ends when every [`Outlet`] is gone, which is when every request has its answer.
pub struct Outflow {
    answers: mpsc::UnboundedReceiver<Vec<u8>>,
    account: Arc<Account>,
}

impl Outlet {
    pub fn new(budget: Arc<Budget>) -> (Self, Outflow) {
        let account = Arc::new(Account { unread: AtomicUsize::new(0), budget, room: Notify::new() });
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self { answers: sender, account: account.clone() }, Outflow { answers: receiver, account })
    }

    pub fn send(&self, responses: Vec<u8>) {
        self.account.unread.fetch_add(responses.capacity(), Relaxed);
        self.account.budget.used.fetch_add(responses.capacity(), Relaxed);
        // If the client has gone, so has the need for its answers.
        let _ = self.answers.send(responses);
    }

    /// The same for all its clones, and no other's while any of them lives.
    pub fn identity(&self) -> usize {
        Arc::as_ptr(&self.account).addr()
    }

    pub fn is_clogged(&self) -> bool {
        self.account.is_over(MOST_UNREAD)
    }

    /// Waits until the client has read enough for more requests to be taken. False if it has gone.
    pub async fn has_room(&self) -> bool {
        while self.account.is_over(STOP_READING_AT) {
            tokio::select! {
                () = self.account.room.notified() => {}
                () = self.answers.closed() => return false,
            }
        }
        !self.answers.is_closed()
    }
}

impl Outflow {
    /// The next `Responses` message, in parts.
    pub fn poll_message(&mut self, context: &mut Context) -> Poll<Option<Vec<Vec<u8>>>> {
        let Some(first) = ready!(self.answers.poll_recv(context)) else { return Poll::Ready(None) };
        let (mut bytes, mut parts) = (first.capacity(), vec![first]);
        while bytes < MESSAGE_BYTES
            && let Ok(part) = self.answers.try_recv()
        {
            bytes += part.capacity();
            parts.push(part);
        }
        self.account.unread.fetch_sub(bytes, Relaxed);
        self.account.budget.used.fetch_sub(bytes, Relaxed);
        self.account.room.notify_one();
        Poll::Ready(Some(parts))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_stream_that_is_not_read_is_clogged_and_its_end_frees_the_budget() {
        let budget = Budget::new(1 << 20);
        let (unread, reading) = (Outlet::new(budget.clone()), Outlet::new(budget.clone()));
        unread.0.send(vec![0; 2 << 20]);
        reading.0.send(vec![0; 1000]);
        assert!(unread.0.is_clogged() && !reading.0.is_clogged());
        drop(unread);
        assert_eq!(budget.used.load(Relaxed), 1000);
    }
}
