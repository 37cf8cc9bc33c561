//! The threads that do the hosts' work on the object store, so that no worker ever waits for a disk, and that collect
//! large objects.
//!
//! Each kind of job has threads of its own: a checkpoint or a scan never delays the read of a cold list.
//! The queues are bounded by the hosts, which grant bytes to reads, and limit how many other jobs they have out.

use std::io;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use crossbeam_channel::{Sender, unbounded};
use trellis_replica::{Done, Job, JobKind, ShardId};
use trellis_storage::ObjectStore;

use super::stop;
use crate::worker::{Event, Inboxes};

/// One wake-up serves this many reads, and a burst still spreads over all the threads.
const READS_AT_A_TIME: usize = 8;

/// A disk gives its best only with several reads at once, which a burst of cold objects needs.
const READS_IN_FLIGHT: usize = 8;

type Queue = Sender<(usize, Errand)>;

enum Errand {
    Run(Vec<Job>),
    /// The shard is erased, and this has now queued behind every write that the erasure overtook.
    Erased(ShardId, Box<Done>),
}

pub struct JobThreads {
    reads: Queue,
    bulk: Queue,
    background: Queue,
    compute: Queue,
    /// One thread each, which keeps a host's writes in order.
    writes: Vec<Queue>,
    /// Erasures have a thread of their own, since on a full disk the writes wait for them.
    erasures: Sender<(usize, ShardId, Job)>,
    readers: Vec<BusySince>,
}

/// When a thread began its present job.
type BusySince = Arc<Mutex<Option<Instant>>>;

impl JobThreads {
    pub fn start(store: &Arc<ObjectStore>, inboxes: &Arc<Inboxes>) -> io::Result<Self> {
        let pool = |name: &str, threads| -> io::Result<(Queue, Vec<BusySince>)> {
            let (queue, jobs) = unbounded::<(usize, Errand)>();
            let clocks: Vec<_> = (0..threads).map(|_| BusySince::default()).collect();
            for clock in clocks.clone() {
                let set_clock = move |since| *clock.lock().unwrap_or_else(PoisonError::into_inner) = since;
                let (jobs, store, inboxes) = (jobs.clone(), store.clone(), inboxes.clone());
                std::thread::Builder::new().name(name.into()).spawn(move || {
                    for (worker, errand) in jobs {
                        let jobs = match errand {
                            Errand::Run(jobs) => jobs,
                            Errand::Erased(shard, done) => {
                                store.lift_fence(shard.0);
                                inboxes.all()[worker].post(Event::Finished(*done));
                                continue;
                            }
                        };
                        for job in jobs {
                            set_clock(Some(Instant::now()));
                            let is_compute = job.kind() == JobKind::Compute;
                            let run = || job.run(&*store).unwrap_or_else(|error| stop(&error));
                            let done = if is_compute { on_fresh_thread(run) } else { run() };
                            inboxes.all()[worker].post(Event::Finished(done));
                        }
                        set_clock(None);
                    }
                })?;
            }
            Ok((queue, clocks))
        };
        let workers = inboxes.all().len();
        let (reads, readers) = pool("store-read", (2 * workers).max(READS_IN_FLIGHT))?;
        let writes = (0..workers.div_ceil(2)).map(|_| Ok(pool("store-write", 1)?.0));
        let writes: Vec<Queue> = writes.collect::<io::Result<_>>()?;
        Ok(Self {
            erasures: start_erasing(store.clone(), writes.clone())?,
            writes,
            reads,
            readers,
            bulk: pool("store-bulk", workers.div_ceil(4))?.0,
            background: pool("store-check", workers.div_ceil(4))?.0,
            compute: pool("collect", workers)?.0,
        })
    }

    /// How long the oldest read under way has taken. A node that waits for a stalled store writes nothing,
    /// so no slow sync would give it away.
    pub fn longest_read(&self) -> Duration {
        let began =
            self.readers.iter().filter_map(|since| *since.lock().unwrap_or_else(PoisonError::into_inner));
        began.min().map_or(Duration::ZERO, |since| since.elapsed())
    }

    pub fn run(&self, worker: usize, jobs: impl Iterator<Item = Job>) {
        let send =
            |queue: &Queue, jobs| queue.send((worker, Errand::Run(jobs))).expect("these threads never end");
        let mut reads = Vec::new();
        for job in jobs {
            if let Some(shard) = job.erases() {
                self.erasures.send((worker, shard, job)).expect("these threads never end");
                continue;
            }
            match job.kind() {
                JobKind::Read => reads.push(job),
                JobKind::Bulk => send(&self.bulk, vec![job]),
                JobKind::Background => send(&self.background, vec![job]),
                JobKind::Compute => send(&self.compute, vec![job]),
                JobKind::Write => send(&self.writes[worker % self.writes.len()], vec![job]),
            }
            if reads.len() == READS_AT_A_TIME {
                send(&self.reads, std::mem::take(&mut reads));
            }
        }
        if !reads.is_empty() {
            send(&self.reads, reads);
        }
    }
}

/// The allocator gives a thread's pages back only while that thread is at work, or when it ends. A job that builds a
/// large object, which its host frees later, would otherwise keep that memory for good.
fn on_fresh_thread<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let mut work = Some(work);
    let done = std::thread::scope(|scope| {
        let thread = std::thread::Builder::new()
            .name("collect".into())
            .spawn_scoped(scope, || work.take().map(|work| work()));
        thread.ok()?.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    });
    done.unwrap_or_else(|| work.expect("no thread could be started for it")())
}

fn start_erasing(store: Arc<ObjectStore>, writes: Vec<Queue>) -> io::Result<Sender<(usize, ShardId, Job)>> {
    let (queue, jobs) = unbounded::<(usize, ShardId, Job)>();
    store.fence_resets();
    std::thread::Builder::new().name("store-erase".into()).spawn(move || {
        for (worker, shard, job) in jobs {
            let done = job.run(&*store).unwrap_or_else(|error| stop(&error));
            let erased = (worker, Errand::Erased(shard, Box::new(done)));
            writes[worker % writes.len()].send(erased).expect("these threads never end");
        }
    })?;
    Ok(queue)
}
