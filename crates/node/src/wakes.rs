//! One wake-up of a door thread for all the answers that other threads have for it.
//!
//! The runtime makes a system call for each task that another thread wakes. So workers put their wakers in a queue
//! instead, and only the first of them wakes the task that empties it. A door thread that dozes sleeps on even then, until
//! the last answer has been written and it is [roused](rouse).

use std::cell::{Cell, RefCell};
use std::ptr;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};
use std::thread::Thread;

use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

struct DoorThread {
    queue: UnboundedSender<Arc<Relayed>>,
    thread: Thread,
}

thread_local! {
    static THIS_DOOR: Cell<Option<&'static DoorThread>> = const { Cell::new(None) };
    /// Those that this thread has had answers for.
    static TO_ROUSE: RefCell<Vec<&'static DoorThread>> = const { RefCell::new(Vec::new()) };
}

struct Relayed {
    task: Waker,
    door: &'static DoorThread,
}

impl Wake for Relayed {
    fn wake(self: Arc<Self>) {
        let door = self.door;
        if THIS_DOOR.get().is_some_and(|this| ptr::eq(this, door)) {
            return self.task.wake_by_ref();
        }
        TO_ROUSE.with_borrow_mut(|doors| {
            if !doors.iter().any(|known| ptr::eq(*known, door)) {
                doors.push(door);
            }
        });
        // The queue lasts as long as the process.
        let _ = door.queue.send(self);
    }
}

pub fn rouse() {
    TO_ROUSE.with_borrow_mut(|doors| doors.drain(..).for_each(|door| door.thread.unpark()));
}

/// For a thread that never ends to run.
pub async fn relay() {
    let ((queue, mut queued), mut due) = (unbounded_channel(), Vec::new());
    THIS_DOOR.set(Some(Box::leak(Box::new(DoorThread { queue, thread: std::thread::current() }))));
    while queued.recv_many(&mut due, usize::MAX).await > 0 {
        due.drain(..).for_each(|relayed| relayed.task.wake_by_ref());
    }
}

/// Polls for something that another thread may bring.
pub fn poll_relayed<T>(context: &mut Context, poll: impl FnOnce(&mut Context) -> T) -> T {
    let Some(door) = THIS_DOOR.get() else { return poll(context) };
    poll(&mut Context::from_waker(&Arc::new(Relayed { task: context.waker().clone(), door }).into()))
}
