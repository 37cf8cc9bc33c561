//! Which thread a connection's tasks run on.
//!
//! Slowing strangers one by one does not bound their sum, since each new connection starts afresh. So a stranger stays
//! on the thread that accepts connections, where the largest crowd delays only newcomers. Its first good credential
//! moves its tasks and its socket to a door thread.

use std::sync::{Arc, OnceLock};

use tokio::runtime::Handle;

use crate::admission::Connection;

pub struct Usher {
    pub connection: Arc<Connection>,
    door_threads: Arc<[Handle]>,
    chosen: OnceLock<Handle>,
}

impl Usher {
    pub fn new(connection: Arc<Connection>, door_threads: Arc<[Handle]>) -> Arc<Self> {
        Arc::new(Self { connection, door_threads, chosen: OnceLock::new() })
    }

    /// The one that had the fewest tasks when the connection showed a credential. `None` until then.
    pub fn door_thread(&self) -> Option<&Handle> {
        if self.chosen.get().is_none() && self.connection.is_stranger() {
            return None;
        }
        let idlest = || self.door_threads.iter().min_by_key(|thread| thread.metrics().num_alive_tasks());
        Some(self.chosen.get_or_init(|| idlest().expect("there is one").clone()))
    }

    pub fn spawn(self: &Arc<Self>, task: impl Future<Output = ()> + Send + 'static) {
        if let Some(thread) = self.door_thread() {
            return drop(thread.spawn(task));
        }
        let (usher, mut task) = (self.clone(), Box::pin(task));
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = usher.connection.introduced() => {}
                () = &mut task => return,
            }
            usher.door_thread().expect("it is no stranger now").spawn(task);
        });
    }
}

/// For the task that HTTP/2 gives each call.
#[derive(Clone)]
pub struct CallExecutor(pub Arc<Usher>);

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for CallExecutor {
    fn execute(&self, task: F) {
        self.0.spawn(task);
    }
}

#[tokio::test]
async fn a_task_reaches_a_door_thread_only_with_a_credential() {
    use std::time::Duration;

    use crate::admission::{Admission, Budget, HouseholdId};

    let door = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let connection = Admission::new(Budget::EXAMPLE).connect([10, 0, 0, 1].into(), Duration::ZERO);
    let usher = Usher::new(connection.clone(), [door.handle().clone()].into());
    let (report, threads) = tokio::sync::oneshot::channel();
    let (_running, stopped) = tokio::sync::oneshot::channel::<()>();
    let door = std::thread::spawn(move || door.block_on(stopped)).thread().id();
    usher.spawn(async move {
        let before = std::thread::current().id();
        let call = connection.open_call(0, Duration::ZERO).unwrap();
        call.admit(Some(HouseholdId::UNLIMITED), 0, Duration::ZERO).unwrap();
        tokio::task::yield_now().await;
        report.send([before, std::thread::current().id()]).unwrap();
    });
    assert_eq!(threads.await.unwrap(), [std::thread::current().id(), door]);
}
