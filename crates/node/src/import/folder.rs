//! A data folder's objects, as its node would have them after a start with no peer.
//!
//! Recovery writes, so it runs on a copy. It is the node's own, since the log has edits and claims that the store lacks.

use std::ops::ControlFlow;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use tempfile::TempDir;
use trellis_backup::protocol::FolderHistory;
use trellis_format::Format;
use trellis_lattice::register;
use trellis_map::{ClusterMap, History, Place};
use trellis_mesh::Clock;
use trellis_replica::{FilesId, Foreign, Limits, Output, Settings, ShardId};
use trellis_storage::{DataFolder, ObjectStore, StoreOptions};

use super::relation::history_of;
use crate::membership;
use crate::worker::Host;

const STORE: StoreOptions = StoreOptions { memory_bytes: 64 << 20 };
/// The host's clock stands still, so no such time ever passes.
const NEVER: Duration = Duration::from_secs(3600);

pub struct StoppedFolder {
    pub history: FolderHistory,
    /// The newest that its objects may have.
    pub format: Format,
    pub shards: Vec<ShardId>,
    map: ClusterMap,
    /// It may have had more edits than can be read. Reading finds more of that.
    pub is_damaged: bool,
    host: Host,
    store: ObjectStore,
    _copy: (DataFolder, TempDir),
}

impl StoppedFolder {
    /// The copy is made in `scratch`, and is removed when this is dropped.
    pub fn open(path: &Path, scratch: &Path) -> Result<Self> {
        let copy = TempDir::with_prefix_in("trellis-import-", scratch)
            .with_context(|| format!("cannot make a folder in {}", scratch.display()))?;
        let data = DataFolder::open_copy(path, copy.path())?;
        let History::Member(place) = membership::disk::load(&data)?.history else {
            bail!("{} has never served in a cluster, so it has no edits of its own", path.display());
        };
        let (store, mut hosts) = (data.open_store(STORE)?, [new_host(&place)]);
        store.stop_waiting();
        let (_, log) = crate::disk::recover(&data, &store, &mut hosts)?;
        let [mut host] = hosts;
        let kept = data.kept_shards();
        let is_kept = |shard: &ShardId| kept.as_ref().is_none_or(|kept| kept.contains(&shard.0));
        let shards = Vec::from_iter(place.map.shard_ids().filter(is_kept));
        let has_gap = |host: &Host| shards.iter().any(|shard| host.has_known_gap(*shard));
        // A lone node that has its seats soon makes up for a gap, since nobody can know better.
        let had_gap = log.damaged || has_gap(&host);
        let is_missing =
            |shard: &ShardId| place.map.is_seated(place.node, *shard) && !host.has_trace_of(*shard);
        let had_gap = had_gap || !place.is_founding && shards.iter().any(is_missing);
        place.map.shard_ids().for_each(|shard| host.place(shard, place.map.tenants(shard)));
        run_jobs(&mut host, &store)?;
        ensure!(
            !shards.iter().any(|it| host.is_replaying(*it)),
            "the log of {} cannot be replayed",
            path.display()
        );
        let is_damaged = had_gap || has_gap(&host);
        for &shard in &shards {
            while !host.salvage_alone(shard) {
                run_jobs(&mut host, &store)?;
            }
        }
        Ok(Self {
            history: history_of(&place.map, kept.is_some()),
            format: place.map.format.required,
            shards,
            map: place.map.clone(),
            is_damaged,
            host,
            store,
            _copy: (data, copy),
        })
    }

    /// Shows `take` each list and counter of the shard, with the epoch of the shard's last accepted loss.
    pub fn read(&mut self, shard: ShardId, mut take: impl FnMut(Foreign, u64) -> Result<()>) -> Result<()> {
        let mut result = Ok(());
        let present_millis = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
        self.is_damaged |= self.host.visit_objects(shard, &self.store, present_millis, |foreign| {
            if foreign.key.kind() != Some(register::KIND) {
                result = take(foreign, self.map.last_loss_of(shard));
            }
            if result.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        result
    }
}

fn new_host(place: &Place) -> Host {
    let settings = Settings {
        node: place.node,
        index: 0,
        hosts: 1,
        regions: place.map.regions.len(),
        founder: false,
        began_a_restore: false,
        files: FilesId(0),
        seed: rand::random(),
        // Only the objects that the log names are read in, and they must stay.
        cache_bytes: usize::MAX >> 16,
        checkpoint_every: NEVER,
        outcome_life: NEVER,
        limits: Limits { scrub_bytes_per_second: 0, ..Limits::default() },
    };
    Host::new(settings, Clock::default())
}

/// Until the host has no more work. What it logs or sends is dropped.
fn run_jobs(host: &mut Host, store: &ObjectStore) -> Result<()> {
    loop {
        let mut output = Output::default();
        host.flush(&mut output);
        if output.log.is_empty() && output.jobs.is_empty() {
            return Ok(());
        }
        output.log.iter().for_each(|(batch, _)| host.synced(*batch));
        for job in output.jobs {
            host.finished(job.run(store)?);
        }
    }
}
