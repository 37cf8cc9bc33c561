//! The map on this node's disk, with which it starts and serves whether or not anyone else is in reach.

use anyhow::{Context, Result, bail, ensure};
use trellis_mesh::NodeId;
use trellis_storage::{DataFolder, FolderError};

use super::join::{JoinKey, join};
use crate::Config;
use crate::map::ClusterMap;

const MAP_FILE: &str = "map";
const SHAPE_FILE: &str = "shape";

/// This node's number, and the map to start with: the one that it last had, or else the founders', or else one
/// that it gets by joining.
pub fn first_map(config: &Config, folder: &DataFolder, key: &JoinKey) -> Result<(NodeId, ClusterMap)> {
    let saved = read(folder, MAP_FILE)?.map(|bytes| decode(&bytes)).transpose()?;
    let (id, map) = if config.join.is_empty() {
        let founding = ClusterMap::found(&config.members, config.shards);
        check_shape(&founding, folder)?;
        match saved {
            Some((id, map)) if map.epoch > 0 => return Ok((id, map)),
            // Until the first change, the config may give the founders new addresses.
            Some((_, map)) => ensure!(
                places(&map).eq(places(&founding)),
                "the data folder {} is of a cluster with other founders; put `members` back as it was, \
                 and start a new node with --join",
                folder.path().display()
            ),
            None => {}
        }
        (founding.node_named(&config.name).context("this node is not among the members")?, founding)
    } else if let Some(saved) = saved {
        return Ok(saved);
    } else {
        let map = join(config, key)?;
        check_shape(&map, folder)?;
        (map.node_named(&config.name).context("the cluster's answer does not name this node")?, map)
    };
    if let Err(error) = save(folder, id, &map.encode()) {
        tracing::warn!(%error, "cannot save the cluster map");
    }
    Ok((id, map))
}

fn places(map: &ClusterMap) -> impl Iterator<Item = (&str, &str)> {
    map.members.values().map(|member| (&*member.name, &*member.region))
}

pub fn save(folder: &DataFolder, id: NodeId, encoded: &[u8]) -> Result<(), FolderError> {
    folder.replace_file(MAP_FILE, &[&id.0.to_le_bytes(), encoded].concat())
}

fn decode(bytes: &[u8]) -> Result<(NodeId, ClusterMap)> {
    let (id, map) = bytes.split_first_chunk().ok_or(trellis_map::MalformedMap)?;
    Ok((NodeId(u16::from_le_bytes(*id)), ClusterMap::decode(map)?))
}

/// A damaged file is as good as none, since the cluster knows what was in it.
fn read(folder: &DataFolder, name: &str) -> Result<Option<Vec<u8>>, FolderError> {
    match folder.read_file(name) {
        Err(FolderError::Damaged(_)) => Ok(None),
        other => other,
    }
}

/// Refuses a data folder that was written under another shape.
fn check_shape(map: &ClusterMap, folder: &DataFolder) -> Result<()> {
    let shape = map.shape();
    match read(folder, SHAPE_FILE)? {
        Some(found) if found == shape.as_bytes() => Ok(()),
        Some(found) => bail!(
            "the data folder {} is of a cluster with {}, not {shape}; put `shards`, `members` and `join` back as they were",
            folder.path().display(),
            String::from_utf8_lossy(&found),
        ),
        None => Ok(folder.replace_file(SHAPE_FILE, shape.as_bytes())?),
    }
}
