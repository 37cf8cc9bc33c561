//! The threads that do the hosts' work on the object store, so that no worker ever waits for a disk.
//!
//! Each kind of job has threads of its own: a checkpoint or a scan never delays the read of a cold list.
//! The queues are bounded by the hosts, which limit how many jobs they have out.

use std::io;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use crossbeam_channel::{Sender, unbounded};
use trellis_replica::{Job, JobKind};
use trellis_storage::ObjectStore;

use super::stop;
use crate::worker::{Event, Inboxes};

/// One wake-up serves this many reads, and a burst still spreads over all the threads.
const READS_AT_A_TIME: usize = 8;

/// A disk gives its best only with several reads at once, which a burst of cold objects needs.
const READS_IN_FLIGHT: usize = 8;

type Queue = Sender<(usize, Vec<Job>)>;

pub struct JobThreads {
    reads: Queue,
    bulk: Queue,
    background: Queue,
    /// One thread each, which keeps a host's writes in order.
    writes: Vec<Queue>,
    readers: Vec<BusySince>,
}

/// When a thread began its present job.
type BusySince = Arc<Mutex<Option<Instant>>>;

impl JobThreads {
    pub fn start(store: &Arc<ObjectStore>, inboxes: &Arc<Inboxes>) -> io::Result<Self> {
        let pool = |name: &str, threads| -> io::Result<(Queue, Vec<BusySince>)> {
            let (queue, jobs) = unbounded::<(usize, Vec<Job>)>();
            let clocks: Vec<_> = (0..threads).map(|_| BusySince::default()).collect();
            for clock in clocks.clone() {
                let set_clock = move |since| *clock.lock().unwrap_or_else(PoisonError::into_inner) = since;
                let (jobs, store, inboxes) = (jobs.clone(), store.clone(), inboxes.clone());
                std::thread::Builder::new().name(name.into()).spawn(move || {
                    for (worker, jobs) in jobs {
                        for job in jobs {
                            set_clock(Some(Instant::now()));
                            let done = job.run(&*store).unwrap_or_else(|error| stop(&error));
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
        Ok(Self {
            reads,
            readers,
            bulk: pool("store-bulk", workers.div_ceil(4))?.0,
            background: pool("store-check", workers.div_ceil(4))?.0,
            writes: (0..workers.div_ceil(2))
                .map(|_| Ok(pool("store-write", 1)?.0))
                .collect::<io::Result<_>>()?,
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
        let send = |queue: &Queue, jobs| queue.send((worker, jobs)).expect("these threads never end");
        let mut reads = Vec::new();
        for job in jobs {
            match job.kind() {
                JobKind::Read => reads.push(job),
                JobKind::Bulk => send(&self.bulk, vec![job]),
                JobKind::Background => send(&self.background, vec![job]),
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
