//! Edits that are stored first, and sent when a node is in reach.
//!
//! Other processes may change the store at any time. So every decision is made inside a step of the store, and the copy
//! in memory only feeds the view and wakes the sender.

mod handover;
mod preview;
mod queue;
mod seen;
mod sender;

use std::collections::BTreeSet;
use std::io;
use std::sync::{self, Arc, MutexGuard, PoisonError};
use std::time::Duration;

use prost::Message;
use tokio::sync::{Mutex, watch};
use tokio::task::JoinSet;
use trellis_api::{BatchEdit, ErrorCode, List};

use crate::Session;
use handover::Handover;
pub use queue::FailedEdit;
use queue::Queue;
use seen::Seen;

/// A store tells nobody of a change.
const REREAD: Duration = Duration::from_secs(1);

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
    /// What `next` gave last.
    last: Option<View>,
    _tasks: Arc<Tasks>,
}

struct Tasks {
    shared: Arc<Shared>,
    _running: JoinSet<()>,
}

impl Drop for Tasks {
    fn drop(&mut self) {
        lock(&self.shared.seen).handover.close();
    }
}

#[derive(Default)]
struct State {
    queue: Arc<Queue>,
    problem: Option<String>,
    read_problem: Option<String>,
}

struct Shared {
    id: u64,
    session: Session,
    store: Arc<Mutex<dyn Store>>,
    state: watch::Sender<State>,
    seen: sync::Mutex<Seen>,
    /// The ids that the session may hold as unanswered.
    tried: sync::Mutex<BTreeSet<String>>,
}

impl Outbox {
    pub(crate) async fn open(session: Session, store: impl Store) -> io::Result<Self> {
        let (state, mut changes) = watch::channel(State::default());
        let (store, tried) = (Arc::new(Mutex::new(store)), Default::default());
        let seen = Seen::new(Handover::new(session.clone())).into();
        let shared = Arc::new(Shared { id: rand::random(), session, store, state, seen, tried });
        let queue = shared.update(|_| {}).await?;
        lock(&shared.seen).resume(&queue);
        changes.mark_changed();
        let mut tasks = JoinSet::new();
        tasks.spawn(sender::work(shared.clone()));
        tasks.spawn(shared.clone().keep_reading());
        let tasks = Tasks { shared: shared.clone(), _running: tasks };
        Ok(Self { shared, changes, last: None, _tasks: tasks.into() })
    }

    /// Stores up to 100 [edits](crate::edit), which will all show or none. Gives their number.
    /// It fails if the store does, with [`io::ErrorKind::QuotaExceeded`] if the queue is full, or with
    /// [`io::ErrorKind::InvalidInput`] if the last view is too old to tell what the edits should take away.
    pub async fn queue(&self, edits: impl IntoIterator<Item = BatchEdit>) -> io::Result<u64> {
        let saw = self.shared.session.past.log().answers();
        let viewed = {
            let state = self.shared.state.borrow();
            lock(&self.shared.seen).acted_on(&state.queue, self.shared.session.past.lists_given())
        };
        let sight = lock(&self.shared.seen).handover.sight_beyond(&viewed);
        let (edits, shared, queued_on) = (Vec::from_iter(edits), self.shared.clone(), Some(viewed.clone()));
        let (calls, lacks_calls) = {
            let handover = &lock(&self.shared.seen).handover;
            let calls = if sight.is_empty() { Vec::new() } else { handover.calls_about(&edits) };
            (calls, !handover.calls_since(&viewed, &edits).is_empty())
        };
        let push = move |queue: &mut Queue| {
            let seen = lock(&shared.seen).with_own(&viewed);
            queue.push(&edits, &seen, &sight, &calls, lacks_calls).map_err(|error| match error.code() {
                ErrorCode::TooLarge => io::Error::new(io::ErrorKind::QuotaExceeded, error),
                _ => io::Error::new(io::ErrorKind::InvalidInput, error),
            })
        };
        let number = self.shared.try_update(push, queued_on).await?.queued;
        lock(&self.shared.seen).handover.note_saw(number, saw);
        Ok(number)
    }

    /// The caller's next edits take away only what this shows.
    pub fn view(&self) -> View {
        let State { queue, problem, read_problem } = &*self.changes.borrow();
        let shown = lock(&self.shared.seen).view_of(queue, self.shared.session.past.lists_given());
        let pending = queue.pending().flat_map(|entry| &entry.edits).map(|part| part.item().into()).collect();
        View {
            list: shown.expected(),
            pending,
            failed: queue.failed.clone(),
            problem: problem.as_ref().or(read_problem.as_ref()).cloned(),
        }
    }

    /// The view at once, and after that whenever it has changed. Safe to cancel.
    pub async fn next(&mut self) -> View {
        loop {
            self.changes.changed().await.expect("the outbox holds the sending half");
            let view = self.view();
            if self.last.as_ref() != Some(&view) {
                return self.last.insert(view).clone();
            }
        }
    }

    /// Waits until each edit in the store is answered or has failed, so that a claim sees them. Safe to cancel.
    pub async fn flush(&self) {
        let latest = self.shared.read().await.queued;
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

    fn forgotten(&self) -> String {
        let queue = self.queue();
        lock(&self.seen).handover.forgotten(&queue)
    }

    async fn until(&self, condition: impl Fn(&Queue) -> bool) {
        let _ = self.state.subscribe().wait_for(|state| condition(&state.queue)).await;
    }

    fn report(&self, problem: Option<String>) {
        self.state.send_if_modified(|state| std::mem::replace(&mut state.problem, problem) != state.problem);
    }

    /// Outlasts a store that fails.
    async fn read(self: &Arc<Self>) -> Arc<Queue> {
        loop {
            let read = self.update(|_| {}).await;
            let problem = read.as_ref().err().map(ToString::to_string);
            self.state
                .send_if_modified(|it| std::mem::replace(&mut it.read_problem, problem) != it.read_problem);
            if let Ok(queue) = read {
                return queue;
            }
            tokio::time::sleep(REREAD).await;
        }
    }

    async fn keep_reading(self: Arc<Self>) {
        loop {
            tokio::time::sleep(REREAD).await;
            self.read().await;
        }
    }

    async fn update(
        self: &Arc<Self>,
        change: impl Fn(&mut Queue) + Send + 'static,
    ) -> io::Result<Arc<Queue>> {
        let change = move |queue: &mut Queue| {
            change(queue);
            Ok(())
        };
        self.try_update(change, None).await
    }

    /// Gives the new state. A write cannot be called back, so its result is taken even if nobody waits for it.
    /// `viewed` is given with a change that queues an edit.
    async fn try_update(
        self: &Arc<Self>,
        change: impl Fn(&mut Queue) -> io::Result<()> + Send + 'static,
        viewed: Option<Arc<Queue>>,
    ) -> io::Result<Arc<Queue>> {
        let (shared, store) = (self.clone(), self.store.clone().lock_owned().await);
        let storing = tokio::task::spawn_blocking(move || {
            let (last, mut queue, mut found) = (shared.queue(), Queue::default(), None);
            change_if_different(&*store, &shared.session.list, &mut |stored| {
                queue = Queue::parse(stored)?;
                let session = queue.session.clone();
                found = (!session.is_empty() && session != last.session)
                    .then(|| (session.clone(), queue.answered_since(&last)));
                queue.follow_on(&last);
                queue.note_reader(shared.id, &last);
                let token = queue.shown.token.clone();
                change(&mut queue)?;
                if queue.shown.token != token {
                    queue.reader = Some(shared.id);
                }
                queue.mixed +=
                    u64::from(queue.session != session && shared.session.past.log().may_have_edited);
                Ok(queue.encode_to_vec())
            })?;
            if queue == *last {
                shared.release_settled(&queue);
                return Ok(last);
            }
            Ok(shared.take(queue.into(), viewed, found))
        });
        storing.await?
    }

    /// `found` has the tokens that another process had left in the store, with their new edits.
    fn take(
        &self,
        queue: Arc<Queue>,
        viewed: Option<Arc<Queue>>,
        found: Option<(String, Option<Vec<String>>)>,
    ) -> Arc<Queue> {
        self.state.send_modify(|state| {
            let mut seen = lock(&self.seen);
            if let Some(viewed) = viewed {
                seen.note_queued(&queue, &viewed);
            }
            seen.note_state(&queue);
            let forgotten = seen.handover.forgotten(&state.queue);
            if let Some((session, edits)) = found {
                seen.handover.note_found(&session, edits, &forgotten);
            }
            self.release_settled(&queue);
            state.queue = queue.clone();
        });
        queue
    }

    /// Else the session's next edit of the item would send an edit that the view reports as failed.
    fn release_settled(&self, queue: &Queue) {
        lock(&self.tried).retain(|id| {
            let mut log = self.session.past.log();
            let stays = queue.open(id).is_some() || log.known_queued.contains(id);
            if !stays {
                log.unanswered.retire(id);
            }
            stays
        });
    }
}

/// If the new value is the old one, it makes the step fail, so that a mere look costs no write.
fn change_if_different(store: &dyn Store, key: &str, change: Change<'_>) -> io::Result<()> {
    let mut is_same = false;
    let result = store.update(key, &mut |old| {
        is_same = false;
        let new = change(old)?;
        is_same = old == Some(&new);
        if is_same {
            Err(io::Error::other("the outbox is unchanged, so there is nothing to store"))
        } else {
            Ok(new)
        }
    });
    if is_same { Ok(()) } else { result }
}

fn lock<T>(mutex: &sync::Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
