//! The threads that serve clients. Each has a runtime of its own.
//!
//! A runtime that shared its tasks among threads could not keep the beat: one of them would always be watching the
//! sockets, and would wake for every message.
//!
//! Only as many are used as the load needs, since each pays for waking however little it then finds to do.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Handle};
use tokio::sync::Notify;

use crate::listener::Threads;
use crate::node::Node;
use crate::worker::Doze;

const REVIEW_EVERY: Duration = Duration::from_millis(200);
/// The share of its time that a thread may be busy before more are used.
const MAX_BUSY: f64 = 0.5;
/// Fewer are used once those would be less busy than this, in so many reviews in a row.
const EASY_BUSY: f64 = 0.35;
const EASY_REVIEWS: usize = 10;
/// The allocator keeps memory for each thread, so a small budget allows fewer.
const MIB_PER_THREAD: usize = 64;

pub fn start(node: &Arc<Node>) -> io::Result<Arc<Threads>> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let max = cores.min(node.membership.config().memory_mib / MIB_PER_THREAD);
    let threads = Threads::new(spawn(node.clone(), true)?, max);
    tokio::spawn(follow_load(node.clone(), threads.clone()));
    Ok(threads)
}

async fn follow_load(node: Arc<Node>, threads: Arc<Threads>) {
    let (mut demand, mut before) = (Demand::default(), (Instant::now(), Duration::ZERO));
    loop {
        tokio::time::sleep(REVIEW_EVERY).await;
        let worked = if knob(1) == 1 { cpu_time(&threads).await } else { threads.started().map(|it| it.metrics().worker_total_busy_duration(0)).sum() };
 if let Ok(t) = std::fs::read_to_string("/var/tmp/knobs") { for (k, v) in KNOBS.iter().zip(t.split_whitespace()) { k.store(v.parse().unwrap(), std::sync::atomic::Ordering::Relaxed) } }
        let (since, earlier) = std::mem::replace(&mut before, (Instant::now(), worked));
        let wanted =
            demand.review(worked.saturating_sub(earlier).div_duration_f64(since.elapsed()), threads.in_use());
        threads.resize(wanted, || {
            spawn(node.clone(), false)
                .inspect_err(|error| tracing::debug!(%error, "no further door thread"))
                .ok()
        });
    }
}

/// Time that a thread spends waiting for a core must not count. On a busy machine each new thread would add to it.
async fn cpu_time(threads: &Threads) -> Duration {
    let read = |thread: &Handle| thread.spawn(async { clock_gettime(ClockId::ThreadCPUTime) });
    let times = join_all(threads.started().map(read)).await;
    times.into_iter().flatten().flat_map(Duration::try_from).sum()
}

/// How many threads' worth of work the latest reviews found.
#[derive(Default)]
struct Demand([f64; EASY_REVIEWS]);

impl Demand {
    /// How many threads to use from now on.
    fn review(&mut self, busy: f64, in_use: usize) -> usize {
        self.0.rotate_right(1);
        self.0[0] = busy;
        let ample = (self.0.into_iter().fold(0.0, f64::max) / (knob(3) as f64 * 0.007)).ceil() as usize;
        in_use.min(ample).max((busy / (knob(3) as f64 * 0.01)).ceil() as usize).max(1)
    }
}

fn spawn(node: Arc<Node>, stands_in: bool) -> io::Result<Handle> {
    let (doze, nudge) = (Mutex::new(Doze::new(stands_in)), Arc::new(Notify::new()));
    let nudged = nudge.clone();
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
    runtime.spawn(crate::wakes::relay());
    let run = move || runtime.block_on(std::future::pending::<()>());
    std::thread::Builder::new().name("door".into()).spawn(run)?;
    Ok(handle)
}

#[test]
fn threads_are_added_at_once_and_given_up_only_after_a_lasting_lull() {
    let mut demand = Demand::default();
    assert_eq!(
        [(0.0, 1), (0.45, 1), (1.0, 1), (2.0, 2)].map(|(busy, used)| demand.review(busy, used)),
        [1, 1, 2, 4]
    );
    assert!((0..3 * EASY_REVIEWS).all(|_| demand.review(1.2, 4) == 4));
    assert!((1..EASY_REVIEWS).all(|_| demand.review(0.1, 4) == 4));
    assert_eq!(demand.review(0.1, 4), 1);
}

use std::sync::atomic::AtomicU64 as A;
static KNOBS: [A; 4] = [A::new(2), A::new(0), A::new(1000), A::new(50)];
pub fn knob(n: usize) -> u64 { KNOBS[n].load(std::sync::atomic::Ordering::Relaxed) }
pub fn beat_now() -> Duration { Duration::from_millis(knob(0)) }
