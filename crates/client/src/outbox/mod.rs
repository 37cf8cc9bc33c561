//! Edits that are stored first, and sent when a node is in reach.

mod queue;
mod sender;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use prost::Message;
use tokio::sync::{Mutex, watch};
use tokio::task::JoinSet;
use trellis_api::{BatchEdit, List};

use crate::Session;
pub use queue::FailedEdit;
use queue::Queue;

/// Makes the new value of a key from its old one.
pub type Change<'a> = &'a mut dyn FnMut(Option<&[u8]>) -> io::Result<Vec<u8>>;

/// Where an outbox keeps its edits.
pub trait Store: Send + Sync + 'static {
    /// Replaces the value of `key` by what `change` makes of it, atomically, and returns once that is durable.
    /// If `change` fails, it stores nothing and gives that error. It may block.
    fn update(&self, key: &str, change: Change<'_>) -> io::Result<()>;
}

#[derive(Clone, Debug, PartialEq)]
pub struct View {
    /// The last list that a node showed, with the edits that were queued since.
    pub list: List,
    /// The items with an edit that no node has answered yet. The empty name stands for the list's own fields.
    pub pending: BTreeSet<String>,
    /// Each stays until it is dismissed.
    pub failed: Vec<FailedEdit>,
    /// Why the outbox's last try failed. It goes on trying.
    pub problem: Option<String>,
}

/// A durable queue of one list's edits. Each counts once, and takes away only what the view showed when it was queued.
///
/// Clones share it. It stops sending when the last one is dropped, and what is queued then stays in the store.
#[derive(Clone)]
pub struct Outbox {
    shared: Arc<Shared>,
    changes: watch::Receiver<State>,
    _sender: Arc<JoinSet<()>>,
}

#[derive(Default)]
struct State {
    queue: Arc<Queue>,
    problem: Option<String>,
}

struct Shared {
    session: Session,
    store: Arc<Mutex<dyn Store>>,
    state: watch::Sender<State>,
}

impl Outbox {
    pub(crate) async fn open(session: Session, store: impl Store) -> io::Result<Self> {
        let (state, mut changes) = watch::channel(State::default());
        let shared = Arc::new(Shared { session, store: Arc::new(Mutex::new(store)), state });
        shared.update(|_| {}).await?;
        changes.mark_changed();
        let mut sender = JoinSet::new();
        sender.spawn(sender::work(shared.clone()));
        Ok(Self { shared, changes, _sender: sender.into() })
    }

    /// Stores up to 100 [edits](crate::edit), which will all show or none. Gives their number.
    /// It fails if the store does, or with [`io::ErrorKind::QuotaExceeded`] if the queue is full.
    pub async fn queue(&self, edits: impl IntoIterator<Item = BatchEdit>) -> io::Result<u64> {
        let (edits, seen) = (Vec::from_iter(edits), self.shared.queue());
        let full = |error| io::Error::new(io::ErrorKind::QuotaExceeded, error);
        Ok(self.shared.try_update(move |queue| queue.push(&edits, &seen).map_err(full)).await?.queued)
    }

    pub fn view(&self) -> View {
        let State { queue, problem } = &*self.changes.borrow();
        let pending = queue.pending().flat_map(|entry| &entry.edits).map(|part| part.item().into()).collect();
        View { list: queue.expected(), pending, failed: queue.failed.clone(), problem: problem.clone() }
    }

    /// The view at once, and after that whenever it has changed. Safe to cancel.
    pub async fn next(&mut self) -> View {
        self.changes.changed().await.expect("the outbox holds the sending half");
        self.view()
    }

    /// Waits until each edit so far is answered or has failed, so that a claim sees them. Safe to cancel.
    pub async fn flush(&self) {
        let latest = self.shared.queue().queued;
        self.shared.until(|queue| queue.pending().all(|entry| entry.number > latest)).await;
    }

    /// Takes a failed edit out of the view.
    pub async fn dismiss(&self, number: u64) -> io::Result<()> {
        self.shared.update(move |queue| queue.failed.retain(|it| it.number != number)).await.map(drop)
    }
}

impl Shared {
    fn queue(&self) -> Arc<Queue> {
        self.state.borrow().queue.clone()
    }

    async fn until(&self, condition: impl Fn(&Queue) -> bool) {
        let _ = self.state.subscribe().wait_for(|state| condition(&state.queue)).await;
    }

    fn report(&self, problem: Option<String>) {
        self.state.send_if_modified(|state| std::mem::replace(&mut state.problem, problem) != state.problem);
    }

    async fn update(
        self: &Arc<Self>,
        change: impl Fn(&mut Queue) + Send + 'static,
    ) -> io::Result<Arc<Queue>> {
        self.try_update(move |queue| {
            change(queue);
            Ok(())
        })
        .await
    }

    /// Gives the new state. A write cannot be called back, so its result is taken even if nobody waits for it.
    async fn try_update(
        self: &Arc<Self>,
        change: impl Fn(&mut Queue) -> io::Result<()> + Send + 'static,
    ) -> io::Result<Arc<Queue>> {
        let (shared, store) = (self.clone(), self.store.clone().lock_owned().await);
        let storing = tokio::task::spawn_blocking(move || {
            let (mut queue, mut found) = (Queue::default(), String::new());
            store.update(&shared.session.list, &mut |stored| {
                queue = Queue::decode(stored.unwrap_or_default())?;
                found.clone_from(&queue.session);
                change(&mut queue).map(|()| queue.encode_to_vec())
            })?;
            // Another process has left it there.
            if !found.is_empty() && found != shared.queue().session {
                shared.session.past.resume(&found);
            }
            let queue = Arc::new(queue);
            shared
                .state
                .send_if_modified(|state| std::mem::replace(&mut state.queue, queue.clone()) != queue);
            Ok(queue)
        });
        storing.await?
    }
}
