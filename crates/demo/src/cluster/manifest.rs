//! `cluster.json`: how other programs find a running demo.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub nodes: Vec<ManifestNode>,
    /// Where the demo takes orders to cut, heal, kill and start.
    pub control: Option<SocketAddr>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ManifestNode {
    pub name: String,
    pub region: String,
    /// `null` while the node is down.
    pub pid: Option<u32>,
    pub http: SocketAddr,
    pub grpc: SocketAddr,
    pub data: PathBuf,
    pub log: PathBuf,
}

impl Manifest {
    pub fn path(dir: &Path) -> PathBuf {
        dir.join("cluster.json")
    }

    pub fn read(dir: &Path) -> Result<Self> {
        let path = Self::path(dir);
        let text = fs::read(&path).ok().with_context(|| {
            format!("no demo is running in {}; start one with `trellis demo`", dir.display())
        })?;
        serde_json::from_slice(&text).with_context(|| format!("cannot understand {}", path.display()))
    }

    /// A reader sees the old file or the new one, never a part.
    pub fn write(&self, dir: &Path) -> Result<()> {
        let draft = dir.join("cluster.json.new");
        fs::write(&draft, serde_json::to_string_pretty(self)? + "\n")
            .and_then(|()| fs::rename(&draft, Self::path(dir)))
            .with_context(|| format!("cannot write {}", Self::path(dir).display()))
    }
}
