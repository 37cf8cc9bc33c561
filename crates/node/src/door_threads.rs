//! The threads that serve clients. Each has a runtime of its own, and keeps the connections that it is dealt.
//!
//! A runtime that shared its tasks among threads could not keep the beat: one of them would always be watching the
//! sockets, and would wake for every message.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use axum::serve::Listener;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{Notify, mpsc};

use crate::node::Node;
use crate::worker::Doze;

/// Beyond this, new connections wait in the kernel's backlog.
const MOST_DEALT: usize = 256;

type Connection = (std::net::TcpStream, SocketAddr);

#[derive(Clone)]
pub struct DoorThreads(Vec<Handle>);

impl DoorThreads {
    pub fn start(node: &Arc<Node>) -> io::Result<Self> {
        // Sockets cost up to half of what shards do.
        let count = node.inboxes.all().len().div_ceil(2);
        (0..count).map(|number| spawn(node.clone(), number == 0)).collect::<io::Result<_>>().map(Self)
    }

    /// Runs a server on each thread, and deals each connection to the thread that has the fewest tasks.
    pub async fn serve<F>(self, mut socket: TcpListener, server: impl Fn(Dealt) -> F) -> anyhow::Result<()>
    where
        F: Future<Output = anyhow::Result<()>> + Send + 'static,
    {
        let (address, mut servers, mut threads) = (socket.local_addr()?, Vec::new(), Vec::new());
        for thread in self.0 {
            let (sender, connections) = mpsc::channel(MOST_DEALT);
            servers.push(thread.spawn(server(Dealt { connections, address })));
            threads.push((thread, sender));
        }
        let deal = async {
            loop {
                let (stream, from) = Listener::accept(&mut socket).await;
                let load = |(thread, sender): &&(Handle, mpsc::Sender<_>)| {
                    thread.metrics().num_alive_tasks() + MOST_DEALT - sender.capacity()
                };
                let (_, sender) = threads.iter().min_by_key(load).expect("there is a thread");
                // These fail only on a connection that is already gone.
                if let Ok(stream) = stream.set_nodelay(true).and_then(|()| stream.into_std()) {
                    let _ = sender.send((stream, from)).await;
                }
                // Tasks are counted late, so a burst of connections must not all go to the first of equals.
                threads.rotate_left(1);
            }
        };
        tokio::select! {
            (ended, ..) = futures_util::future::select_all(servers) => ended?,
            never = deal => never,
        }
    }
}

fn spawn(node: Arc<Node>, stands_in: bool) -> io::Result<Handle> {
    let (doze, nudge) = (Mutex::new(Doze::new(stands_in)), Arc::new(Notify::new()));
    let (inboxes, nudged) = (node.inboxes.clone(), nudge.clone());
    let before_waiting = move || {
        if doze.lock().expect("a panic ends the process").before_waiting(&node) {
            // With a task to run, the runtime looks at its sockets without waiting for them.
            nudge.notify_one();
        }
    };
    let runtime = Builder::new_current_thread().on_thread_park(before_waiting).enable_all().build()?;
    let handle = runtime.handle().clone();
    runtime.spawn(async move {
        loop {
            nudged.notified().await;
        }
    });
    let run = move || runtime.block_on(std::future::pending::<()>());
    let thread = std::thread::Builder::new().name("door".into()).spawn(run)?;
    inboxes.dozers.enlist(thread.thread().clone());
    Ok(handle)
}

/// The connections that one thread is dealt.
pub struct Dealt {
    connections: mpsc::Receiver<Connection>,
    address: SocketAddr,
}

impl Listener for Dealt {
    type Io = TcpStream;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (TcpStream, SocketAddr) {
        while let Some((stream, from)) = self.connections.recv().await {
            if let Ok(stream) = TcpStream::from_std(stream) {
                return (stream, from);
            }
        }
        std::future::pending().await
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.address)
    }
}
