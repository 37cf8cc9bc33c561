//! Filling the empty data folder of one founder of a new cluster with its shards from a backup.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use trellis_backup::{Archive, Progress};
use trellis_replica::ShardId;
use trellis_replica::store::Store;
use trellis_storage::{DataFolder, Identity, ObjectStore, StoreOptions};

use crate::Config;
use crate::map::ClusterMap;

/// While a file of this name is in a data folder, some of its shards may be missing.
const UNFINISHED: &str = "restoring";
const WRITE_BYTES: usize = 16 << 20;
const STORE_MEMORY_BYTES: usize = 64 << 20;

pub struct Restore<'a> {
    archive: &'a Archive,
    data: PathBuf,
    identity: Identity,
    regions: usize,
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
        // The old cluster's tokens may name edits that came after the backup, and its nodes may still be running.
        ensure!(
            config.cluster != manifest.cluster,
            "a restore makes a new cluster; set `cluster` to another name than {}, on every node",
            manifest.cluster
        );
        ensure!(config.shards == manifest.shards, "set `shards` to {}, as in the backup", manifest.shards);
        // An empty file system has a `lost+found`.
        let is_in_use = fs::read_dir(&config.data).is_ok_and(|mut entries| {
            entries.any(|entry| entry.is_ok_and(|it| it.file_name() != "lost+found"))
        });
        ensure!(
            !is_in_use,
            "the data folder {} is not empty; empty it, or choose another",
            config.data.display()
        );
        let map = ClusterMap::found(&config.members, config.shards);
        let me = map.node_named(&config.name).context("this node is not among the members")?;
        Ok(Self {
            archive,
            data: config.data.clone(),
            identity: Identity { cluster: config.cluster.clone(), node: config.name.clone() },
            regions: map.regions.len(),
            shards: map.shard_ids().filter(|shard| map.is_seated(me, *shard)).collect(),
        })
    }

    pub fn write(&self, progress: Progress) -> Result<()> {
        let folder = DataFolder::open(&self.data, &self.identity)?;
        let (unfinished, sync_names) = (self.data.join(UNFINISHED), || File::open(&self.data)?.sync_all());
        File::create(&unfinished).and_then(|_| sync_names())?;
        let store = folder.open_store(StoreOptions { memory_bytes: STORE_MEMORY_BYTES })?;
        store.stop_waiting();
        self.shards.par_iter().try_for_each(|&shard| self.write_shard(&store, shard, progress))?;
        Ok(fs::remove_file(&unfinished).and_then(|()| sync_names())?)
    }

    fn write_shard(&self, store: &ObjectStore, shard: ShardId, progress: Progress) -> Result<()> {
        let (mut rows, mut bytes) = (Vec::new(), 0);
        let contents = self.archive.read(shard, self.regions, |row| {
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

pub fn refuse_unfinished(data: &Path) -> Result<()> {
    ensure!(
        !data.join(UNFINISHED).exists(),
        "a restore into {} did not finish; empty the folder, and restore again",
        data.display()
    );
    Ok(())
}
