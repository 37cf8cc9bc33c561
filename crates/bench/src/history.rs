//! Recording every attempt on a sample of the lists, for `trellis check`.
//!
//! The sample depends only on a list's name, so the files of a load and of all parts of a run can be put together.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, PoisonError, RwLock};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use trellis_check::history::{Attempt, Fault, Record, Route, Setup, Writer};
use trellis_client::{CallExt, Finished, Observer};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::names::{LIST_PREFIX, RECORDED_PREFIX};
use crate::plan::since_1970;

/// The attempts of this session are left out, unless the replicas were being compared.
pub const UNOBSERVED: u64 = u64::MAX;
const QUEUED_RECORDS: usize = 1 << 16;
/// Unlike the hash that picks a list's shard, so that the sample covers all shards.
const SAMPLE_SEED: u64 = 1;

pub struct Recorder {
    sink: Sink,
    writer: JoinHandle<std::io::Result<()>>,
}

#[derive(Clone)]
struct Sink {
    records: SyncSender<Record>,
    sample: f64,
    /// One moment on both clocks. Later ones are counted from it, in case the wall clock is stepped.
    epoch: (Instant, Duration),
    /// The regions in which shards have begun to move. There a client's map may be stale, so any node may have
    /// passed a request on.
    moving: Arc<RwLock<BTreeSet<String>>>,
}

impl Recorder {
    pub fn create(path: &Path, sample: f64, clock_error: Duration) -> Result<Self> {
        let mut file = Writer::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        let (records, queue) = sync_channel::<Record>(QUEUED_RECORDS);
        let writer = std::thread::spawn(move || {
            file.write(Setup { clock_uncertainty_us: clock_error.as_micros() as u64, ..Setup::default() })?;
            queue.into_iter().try_for_each(|record| file.write(record))?;
            file.finish().map(drop)
        });
        Ok(Self {
            sink: Sink { records, sample, epoch: (Instant::now(), since_1970()), moving: Arc::default() },
            writer,
        })
    }

    pub fn covers(&self, list: &str) -> bool {
        self.sink.covers(list)
    }

    pub fn observer(&self) -> Observer {
        let sink = self.sink.clone();
        Arc::new(move |attempt| {
            if attempt.session != UNOBSERVED && sink.covers(attempt.call.list()) {
                sink.send(sink.convert(attempt));
            }
        })
    }

    /// A read at one replica, when all were found alike. Those after the load show that no one disk held it alone.
    pub fn compared_read<T>(&self, read: &Finished<T>, sent: Instant, is_final: bool) {
        if let (Ok(answer), Some(node), true) = (&read.result, &read.node, self.covers(read.call.list())) {
            let attempt = trellis_client::Attempt {
                session: 0,
                node,
                passed_on: false,
                call: &read.call,
                answer,
                sent,
                ended: Instant::now(),
            };
            self.sink.send(Attempt { is_final, ..self.sink.convert(&attempt) });
        }
    }

    pub fn fault(&self, kind: &str, detail: String) {
        self.sink.send(Fault::Other { kind: kind.into(), detail, at_us: self.sink.micros(Instant::now()) });
    }

    /// A cut that parts whole regions, and is about to end.
    pub fn cut(&self, sides: [Vec<String>; 2], since: Instant) {
        let sides = sides.map(|side| side.into_iter().map(Into::into).collect());
        let (since_us, until_us) = (self.sink.micros(since) + 1, self.sink.micros(Instant::now()));
        self.sink.send(Fault::Cut { sides, since_us, until_us });
    }

    /// The node has just gone.
    pub fn stopped(&self, node: &str, asked: Instant) {
        let (since_us, until_us) = (self.sink.micros(asked), self.sink.micros(Instant::now()));
        self.sink.send(Fault::Stopping { node: node.into(), since_us, until_us });
    }

    pub fn nodes_may_stop_unnoted(&self) {
        self.sink.send(Setup { no_replica_excused: true, ..Setup::default() });
    }

    pub fn decreases_take_only_seen(&self) {
        self.sink.send(Setup { decreases_take_only_seen: true, ..Setup::default() });
    }

    pub fn shards_begin_to_move(&self, regions: impl IntoIterator<Item = String>) {
        self.sink.moving.write().unwrap_or_else(PoisonError::into_inner).extend(regions);
        self.sink.send(Setup { shards_move: true, ..Setup::default() });
    }

    pub fn disk_lost(&self, node: &str, since: Option<Instant>, at: Instant) {
        let since_us = since.map_or(0, |since| self.sink.micros(since));
        self.sink.send(Fault::DiskLost { node: node.into(), since_us, at_us: self.sink.micros(at) });
    }

    /// The benchmark cannot tell which of the node's edits had spread, so the checker is left to.
    pub fn disk_damaged(&self, node: &str, at: Instant) {
        self.sink.send(Fault::DiskDamaged { node: node.into(), since_us: 0, at_us: self.sink.micros(at) });
    }

    pub fn refilled(&self, node: &str, at: Instant) {
        self.sink.send(Fault::Refilled { node: node.into(), at_us: self.sink.micros(at) });
    }

    pub fn healthy(&self, since: Instant, until: Instant) {
        self.sink
            .send(Fault::Healthy { since_us: self.sink.micros(since), until_us: self.sink.micros(until) });
    }

    /// Waits for the file to be complete, which it is once every observer has been dropped.
    pub fn finish(self) -> Result<()> {
        drop(self.sink);
        self.writer.join().map_err(|_| anyhow!("its thread panicked"))?.context("cannot write the history")
    }
}

impl Sink {
    fn covers(&self, list: &str) -> bool {
        let is_sampled =
            || (xxh3_64_with_seed(list.as_bytes(), SAMPLE_SEED) >> 11) < (self.sample * 2f64.powi(53)) as u64;
        list.starts_with(RECORDED_PREFIX) || (list.starts_with(LIST_PREFIX) && is_sampled())
    }

    fn micros(&self, moment: Instant) -> u64 {
        (self.epoch.1 + (moment - self.epoch.0)).as_micros() as u64
    }

    fn convert(&self, attempt: &trellis_client::Attempt<'_>) -> Attempt {
        let (node, region) = (attempt.node.name.as_str().into(), attempt.node.region.as_str().into());
        let passed_on = attempt.passed_on
            || self.moving.read().unwrap_or_else(PoisonError::into_inner).contains(&attempt.node.region);
        let route = Route { session: attempt.session, node, region, passed_on, ..Route::default() };
        Attempt::sent(route, self.micros(attempt.sent), attempt.call)
            .answered(self.micros(attempt.ended) + 1, attempt.answer)
    }

    fn send(&self, record: impl Into<Record>) {
        // The writer stops only on an error, which `finish` reports.
        let _ = self.records.send(record.into());
    }
}
