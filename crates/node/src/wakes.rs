//! One wake-up of a door thread for all the answers that workers have for it.
//!
//! The runtime makes a system call for each task that another thread wakes. So workers put their wakers in a queue
//! instead, and only the first of them wakes the task that empties it.

use std::cell::Cell;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};

use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

type Queue = &'static UnboundedSender<Arc<Relayed>>;

thread_local! {
    static QUEUE: Cell<Option<Queue>> = const { Cell::new(None) };
}

struct Relayed {
    task: Waker,
    queue: Queue,
}

impl Wake for Relayed {
    fn wake(self: Arc<Self>) {
        // The queue lasts as long as the process.
        let _ = self.queue.send(self);
    }
}

/// For a thread that never ends to run.
pub async fn relay() {
    let ((queue, mut queued), mut due) = (unbounded_channel(), Vec::new());
    QUEUE.set(Some(Box::leak(Box::new(queue))));
    while queued.recv_many(&mut due, usize::MAX).await > 0 {
        due.drain(..).for_each(|relayed| relayed.task.wake_by_ref());
    }
}

/// Polls for something that another thread will bring.
pub fn poll_relayed<T>(context: &mut Context, poll: impl FnOnce(&mut Context) -> T) -> T {
    let Some(queue) = QUEUE.get() else { return poll(context) };
    poll(&mut Context::from_waker(&Arc::new(Relayed { task: context.waker().clone(), queue }).into()))
}
