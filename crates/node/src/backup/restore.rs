//! Filling the empty data folder of one founder of a new cluster with its shards from a backup.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use trellis_backup::{Archive, Progress};
use trellis_map::{BackupId, DiskId, Folder, History, Role, Shape};
use trellis_replica::ShardId;
use trellis_replica::store::Store;
use trellis_storage::{DataFolder, Identity, ObjectStore, StoreOptions};

use crate::Config;
use crate::map::ClusterMap;
use crate::membership::{Reception, disk, running_members};
use crate::secret::Secret;
use crate::tls::Tls;

/// While a file of this name is in a data folder, some of its shards may be missing.
const UNFINISHED: &str = "restoring";
const WRITE_BYTES: usize = 16 << 20;
const STORE_MEMORY_BYTES: usize = 64 << 20;

pub struct Restore<'a> {
    archive: &'a Archive,
    data: PathBuf,
    identity: Identity,
    regions: Vec<String>,
    shape: Shape,
    backup: BackupId,
    pub shards: Vec<ShardId>,
}

impl<'a> Restore<'a> {
    /// Checks that the backup suits the node of this config, and writes nothing.
    pub fn plan(archive: &'a Archive, config: &Config) -> Result<Self> {
        let manifest = archive.manifest();
        ensure!(
            config.join.is_empty(),
            "restore the founders only; a node that joins is filled by its peers"
        );
        ensure!(config.shards == manifest.shards, "set `shards` to {}, as in the backup", manifest.shards);
        ensure!(
            !DataFolder::has_data_at(&config.data),
            "the data folder {} is not empty; stop the node, and empty it or choose another",
            config.data.display()
        );
        let map = ClusterMap::found(&config.members, config.shards);
        let me = map.node_named(&config.name).context("this node is not among the members")?;
        Ok(Self {
            archive,
            data: config.data.clone(),
            identity: Identity { cluster: config.cluster.clone(), node: config.name.clone() },
            regions: map.regions.clone(),
            backup: BackupId {
                cluster: manifest
                    .cluster_id
                    .parse()
                    .context("the backup does not say which cluster it is of")?,
                digest: archive.digest(),
                format: manifest.format,
            },
            shape: map.charter.shape.clone(),
            shards: map.shard_ids().filter(|shard| map.is_seated(me, *shard)).collect(),
        })
    }

    pub fn write(&self, progress: Progress) -> Result<()> {
        let folder = DataFolder::open_or_take_over(&self.data, &self.identity)?;
        // A node may have waited on it for `init`, which leaves no history.
        ensure!(
            disk::load(&folder)?.history == History::Blank,
            "the data folder {} has been part of a cluster; empty it, or choose another",
            self.data.display()
        );
        let (unfinished, sync_names) = (self.data.join(UNFINISHED), || File::open(&self.data)?.sync_all());
        File::create(&unfinished).and_then(|_| sync_names())?;
        let store = folder.open_store(StoreOptions { memory_bytes: STORE_MEMORY_BYTES })?;
        store.stop_waiting();
        self.shards.par_iter().try_for_each(|&shard| self.write_shard(&store, shard, progress))?;
        let history = History::Restored { backup: self.backup, shape: self.shape.clone() };
        // Under a new id, so that a founding which saw the folder empty cannot take it for empty.
        disk::save(&folder, &Folder { disk: DiskId(rand::random()), history }.encode())?;
        Ok(fs::remove_file(&unfinished).and_then(|()| sync_names())?)
    }

    fn write_shard(&self, store: &ObjectStore, shard: ShardId, progress: Progress) -> Result<()> {
        let (mut rows, mut bytes) = (Vec::new(), 0);
        let contents = self.archive.read(shard, &self.regions, |row| {
            if bytes >= WRITE_BYTES {
                store.write(std::mem::take(&mut rows))?;
                bytes = 0;
            }
            bytes += row.key.len() + row.value.as_ref().map_or(0, Vec::len);
            rows.push(row);
            Ok(())
        })?;
        store.write(rows)?;
        progress(&contents);
        Ok(())
    }
}

/// The other founders that still run as members of a cluster. An empty founder that met one would enter that cluster.
pub fn forgotten_founders(config: &Config) -> Result<BTreeSet<String>> {
    let Some(secret) = config.secret_file.as_deref().map(Secret::read).transpose()? else {
        return Ok(BTreeSet::new());
    };
    let tls = config.tls.as_ref().map(|files| Tls::load(files, config.me())).transpose()?;
    let for_peers = tls.as_ref().map(|tls| &tls.for_peers);
    let reception = Reception::new(config, &secret, for_peers, (DiskId(0), Role::Newcomer))?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let names = runtime.block_on(running_members(&reception));
    runtime.shutdown_background();
    Ok(names)
}

pub fn refuse_unfinished(data: &Path) -> Result<()> {
    ensure!(
        !data.join(UNFINISHED).exists(),
        "a restore into {} did not finish; empty the folder, and restore again",
        data.display()
    );
    Ok(())
}
