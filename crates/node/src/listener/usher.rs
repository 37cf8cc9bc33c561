//! Which thread a connection's tasks run on.
//!
//! Slowing strangers one by one does not bound their sum, since each new connection starts afresh. So a stranger stays
//! on the thread that accepts connections, where the largest crowd delays only newcomers. Its first good credential
//! moves its tasks and its socket to a door thread.
//!
//! Whenever the number of door threads in use changes, each connection is dealt one anew, the next time that it has
//! something to do. So the busy ones are dealt in a row, and spread evenly.

use std::future::poll_fn;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::{Arc, OnceLock};
use std::task::Poll;

use futures_util::future::BoxFuture;
use tokio::runtime::Handle;

use crate::admission::Connection;

/// The door threads. The first few are in use.
pub struct Threads {
    started: Box<[OnceLock<Handle>]>,
    in_use: AtomicUsize,
    dealt: AtomicUsize,
}

impl Threads {
    pub fn new(first: Handle, max: usize) -> Arc<Self> {
        let started = std::iter::once(first.into()).chain((1..max).map(|_| OnceLock::new())).collect();
        Arc::new(Self { started, in_use: 1.into(), dealt: 0.into() })
    }

    pub fn get(&self, index: usize) -> &Handle {
        self.started[index].get().expect("a thread is started before it is used")
    }

    pub fn started(&self) -> impl Iterator<Item = &Handle> {
        self.started.iter().map_while(OnceLock::get)
    }

    pub fn in_use(&self) -> usize {
        self.in_use.load(Acquire)
    }

    /// Uses this many from now on, or as many as it may and `start` gives.
    pub fn resize(&self, count: usize, start: impl Fn() -> Option<Handle>) {
        let is_running =
            |slot: &&OnceLock<Handle>| slot.get().is_some() || start().is_some_and(|it| slot.set(it).is_ok());
        self.in_use.store(self.started.iter().take(count.max(1)).take_while(is_running).count(), Release);
    }
}

pub struct Usher {
    pub connection: Arc<Connection>,
    pub threads: Arc<Threads>,
    /// How many threads were in use when it was dealt one, times [`DEAL`], plus that one's index. Zero for a stranger.
    deal: AtomicUsize,
}

const DEAL: usize = 1 << 16;

impl Usher {
    pub fn new(connection: Arc<Connection>, threads: Arc<Threads>) -> Arc<Self> {
        Arc::new(Self { connection, threads, deal: 0.into() })
    }

    /// Its index. `None` until the connection has shown a credential.
    pub fn door_thread(&self) -> Option<usize> {
        let (old, in_use) = (self.deal.load(Acquire), self.threads.in_use());
        if old / DEAL == in_use {
            return Some(old % DEAL);
        }
        if old == 0 && self.connection.is_stranger() {
            return None;
        }
        let new = in_use * DEAL + self.threads.dealt.fetch_add(1, Relaxed) % in_use;
        Some(self.deal.compare_exchange(old, new, AcqRel, Acquire).err().unwrap_or(new) % DEAL)
    }

    /// The task follows the connection from thread to thread.
    pub fn spawn(self: &Arc<Self>, mut task: BoxFuture<'static, ()>) {
        let (usher, here) = (self.clone(), self.door_thread());
        let follow = async move {
            let ends_here = poll_fn(|context| match usher.door_thread() == here {
                true => task.as_mut().poll(context).map(|()| true),
                false => Poll::Ready(false),
            });
            let has_ended = match here {
                Some(_) => ends_here.await,
                None => tokio::select! {
                    biased;
                    () = usher.connection.introduced() => false,
                    has_ended = ends_here => has_ended,
                },
            };
            if !has_ended {
                usher.spawn(task);
            }
        };
        match here {
            Some(index) => self.threads.get(index).spawn(follow),
            None => tokio::spawn(follow),
        };
    }
}

/// For the task that HTTP/2 gives each call.
#[derive(Clone)]
pub struct CallExecutor(pub Arc<Usher>);

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for CallExecutor {
    fn execute(&self, task: F) {
        self.0.spawn(Box::pin(task));
    }
}

#[tokio::test]
async fn a_task_reaches_a_door_thread_only_with_a_credential() {
    use std::time::Duration;

    use crate::admission::{Admission, Budget, HouseholdId};

    let door = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let connection = Admission::new(Budget::EXAMPLE).connect([10, 0, 0, 1].into(), Duration::ZERO);
    let usher = Usher::new(connection.clone(), Threads::new(door.handle().clone(), 1));
    let (report, threads) = tokio::sync::oneshot::channel();
    let (_running, stopped) = tokio::sync::oneshot::channel::<()>();
    let door = std::thread::spawn(move || door.block_on(stopped)).thread().id();
    usher.spawn(Box::pin(async move {
        let before = std::thread::current().id();
        let call = connection.open_call(0, Duration::ZERO).unwrap();
        call.admit(Some(HouseholdId::UNLIMITED), 0, Duration::ZERO).unwrap();
        tokio::task::yield_now().await;
        report.send([before, std::thread::current().id()]).unwrap();
    }));
    assert_eq!(threads.await.unwrap(), [std::thread::current().id(), door]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_connection_loses_no_byte_while_it_moves_between_threads() {
    use std::collections::HashSet;
    use std::time::Duration;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use crate::admission::{Admission, Budget, HouseholdId};

    let start = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let handle = runtime.handle().clone();
        std::thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
        handle
    };
    let (threads, port) = (Threads::new(start(), 3), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let mut client = TcpStream::connect(port.local_addr().unwrap()).await.unwrap();
    let connection = Admission::new(Budget::EXAMPLE).connect([127, 0, 0, 1].into(), Duration::ZERO);
    let call = connection.open_call(0, Duration::ZERO).unwrap();
    call.admit(Some(HouseholdId::UNLIMITED), 0, Duration::ZERO).unwrap();
    let usher = Usher::new(connection, threads.clone());
    let mut socket = super::ChargedSocket::new(port.accept().await.unwrap().0, usher.clone());
    let (report, visited) = tokio::sync::oneshot::channel();
    usher.spawn(Box::pin(async move {
        let mut visited = HashSet::new();
        while let Ok(number) = socket.read_u32().await {
            visited.insert(std::thread::current().id());
            socket.write_u32(number).await.unwrap();
        }
        report.send(visited.len()).unwrap();
    }));
    for number in 0..1000 {
        threads.resize(1 + number as usize % 7 % 3, || Some(start()));
        client.write_u32(number).await.unwrap();
        assert_eq!(client.read_u32().await.unwrap(), number);
        threads.dealt.fetch_add(number as usize / 7, Relaxed);
    }
    drop(client);
    assert_eq!(visited.await.unwrap(), 3);
}
