//! The node's disk at work: the log, the object store, and what happens when either fails.

pub mod damaged_files;
mod jobs;
mod recovery;
mod spare_copies;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use trellis_replica::store::Store;
use trellis_replica::{BatchId, ShardId};
use trellis_storage::{DataFolder, LogEvent, LogWriter, ObjectStore, Scrubbed, StoreOptions};

use self::jobs::JobThreads;
pub use self::recovery::recover;
use crate::probes::HUNG_AFTER;
use crate::worker::{Event, Host, Inboxes, uptime};

const TIDY_EVERY: Duration = Duration::from_secs(1);
/// One rewrite that met a stalled disk must not put off the others for hours.
const LONGEST_REST: Duration = Duration::from_secs(30);

pub struct Disk {
    pub log: LogWriter,
    pub store: Arc<ObjectStore>,
    pub jobs: JobThreads,
    folder: Arc<DataFolder>,
    news: Arc<LogNews>,
}

#[derive(Default)]
struct LogNews {
    is_full: AtomicBool,
    /// Zero if no sync has ended since this was last taken.
    slowest_sync_nanos: AtomicU64,
    /// Until this uptime the disk counts as hung, so that it does not seem well between two very slow syncs.
    hung_until_millis: AtomicU64,
    times_damaged: AtomicU64,
}

impl Disk {
    /// Brings `hosts` back to where the last run left them.
    pub fn open(
        folder: Arc<DataFolder>,
        store_memory_bytes: usize,
        hosts: &mut [Host],
        inboxes: Arc<Inboxes>,
    ) -> Result<Self> {
        let store = Arc::new(folder.open_store(StoreOptions { memory_bytes: store_memory_bytes })?);
        let (log, found) = recovery::recover(&folder, &store, hosts)?;
        let asked = inboxes.clone();
        folder
            .unreadable()
            .give_up_shards_if(move |shard| spare_copies::await_spare_copies(&asked, ShardId(shard)));
        let jobs = JobThreads::start(&store, &inboxes)?;
        let news = Arc::new(LogNews::default());
        news.times_damaged.store(found.mended_pages + u64::from(found.damaged), Relaxed);
        let (writer_news, workers) = (news.clone(), inboxes.clone());
        let log = LogWriter::start(log, move |event| writer_news.take_in(event, &inboxes))?;
        store.defer_rewrites();
        let untidy = store.clone();
        std::thread::Builder::new().name("store-tidy".into()).spawn(move || {
            let mut told = Vec::new();
            loop {
                // Damage that a merge or a backup has met should not wait for the scrub.
                let holes = untidy.holes();
                if holes.iter().any(|hole| !told.contains(hole)) {
                    workers.tell_all(|| {
                        let holes = holes.clone();
                        Event::Visit(Box::new(|host| host.note_holes(holes)))
                    });
                }
                told = holes;
                let rest = untidy.tidy().unwrap_or_else(|error| stop(&error));
                std::thread::sleep(rest.map_or(TIDY_EVERY, |rest| rest.min(LONGEST_REST)));
            }
        })?;
        Ok(Self { log, store, jobs, folder, news })
    }

    pub fn is_full(&self) -> bool {
        self.news.is_full.load(Relaxed)
    }

    pub fn hangs(&self) -> bool {
        self.log.stats().waiting_for.max(self.jobs.longest_read()) > HUNG_AFTER
            || (uptime().as_millis() as u64) < self.news.hung_until_millis.load(Relaxed)
    }

    /// How often the start and the scrub have found wrong bytes in the log, whether parity mended them or not.
    pub fn times_log_was_damaged(&self) -> u64 {
        self.news.times_damaged.load(Relaxed)
    }

    /// The slowest of the syncs that have ended since the last call.
    pub fn take_slowest_sync(&self) -> Option<Duration> {
        Some(Duration::from_nanos(self.news.slowest_sync_nanos.swap(0, Relaxed)))
            .filter(|took| !took.is_zero())
    }
}

impl LogNews {
    fn take_in(&self, event: LogEvent, inboxes: &Inboxes) {
        match event {
            LogEvent::Synced { batches, took } => {
                crate::worker::trial::note("sync", took);
                self.slowest_sync_nanos.fetch_max(took.as_nanos() as u64, Relaxed);
                if took > HUNG_AFTER {
                    self.hung_until_millis.store((uptime() + HUNG_AFTER).as_millis() as u64, Relaxed);
                }
                inboxes.synced(batches.into_iter().map(|(host, batch)| (host, BatchId(batch))));
            }
            LogEvent::Full(is_full) => {
                if is_full {
                    tracing::error!("the disk is full, so this node takes no edits; make room on it");
                } else {
                    tracing::info!("the disk has room again");
                }
                self.is_full.store(is_full, Relaxed);
                inboxes.tell_all(|| Event::Look);
            }
            LogEvent::Crowded(is_crowded) => {
                inboxes.tell_all(|| Event::Visit(Box::new(move |host| host.set_log_crowded(is_crowded))));
            }
            LogEvent::RoomForBurst(bytes) => {
                inboxes.tell_all(|| Event::Visit(Box::new(move |host| host.set_room_for_burst(bytes))));
            }
            LogEvent::Rot(found) => {
                self.times_damaged.fetch_add(1, Relaxed);
                if found == Scrubbed::Hole {
                    tracing::error!("the log is damaged; storing all that it held from memory");
                    inboxes.tell_all(|| Event::Visit(Box::new(Host::outrun_log_damage)));
                } else {
                    tracing::warn!("mended a page of the log");
                }
            }
            LogEvent::Failed(error) => stop(&error),
        }
    }
}

/// After a failed write nobody knows what the disk holds, so nothing more may be answered from it.
fn stop(error: &dyn std::fmt::Display) -> ! {
    tracing::error!("stopping: {error}");
    crate::logging::exit(1)
}
