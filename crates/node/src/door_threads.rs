//! The threads that serve clients. Each has a runtime of its own, and keeps the connections that it is dealt.
//!
//! A runtime that shared its tasks among threads could not keep the beat: one of them would always be watching the
//! sockets, and would wake for every message.

use std::io;
use std::sync::{Arc, Mutex};

use tokio::runtime::{Builder, Handle};
use tokio::sync::Notify;

use crate::node::Node;
use crate::worker::Doze;

pub fn start(node: &Arc<Node>) -> io::Result<Arc<[Handle]>> {
    // Sockets cost up to half of what shards do.
    let count = node.inboxes.all().len().div_ceil(2);
    (0..count).map(|number| spawn(node.clone(), number == 0)).collect()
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
