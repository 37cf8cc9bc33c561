//! Threads for writing long answers. A full list takes milliseconds to render and tens of them as JSON, and on a worker
//! or a door thread every neighbour would wait for that.
//!
//! The queue is bounded by the accounts: whatever is in it holds the memory of its answer.

use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};
use tokio::sync::oneshot;

/// Anything shorter takes less time than the trip to another thread.
pub const LONG_BYTES: usize = 32 << 10;

pub struct SideThreads(ThreadPool);

impl SideThreads {
    pub fn start(count: usize) -> Result<Self, ThreadPoolBuildError> {
        ThreadPoolBuilder::new().num_threads(count).thread_name(|_| "render".into()).build().map(Self)
    }

    pub fn spawn(&self, work: impl FnOnce() + Send + 'static) {
        self.0.spawn_fifo(work);
    }

    /// Does work on so many bytes: here and now, if they are few.
    pub async fn run<T: Send + 'static>(&self, bytes: usize, work: impl FnOnce() -> T + Send + 'static) -> T {
        if bytes < LONG_BYTES {
            return work();
        }
        let (sender, result) = oneshot::channel();
        self.spawn(move || drop(sender.send(work())));
        result.await.expect("a panic ends the process")
    }
}
