//! What a demo's folder remembers of its flags, so that a bare `trellis demo` resumes it.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::DemoArgs;

const DEFAULT_PORT: u16 = 7001;

#[derive(Serialize, Deserialize)]
pub struct Layout {
    pub port: u16,
    pub nodes_per_region: usize,
    /// The sample lists go in once, or each resumption would double them.
    pub has_samples: bool,
}

impl Layout {
    pub fn choose(args: &DemoArgs) -> Result<Self> {
        let Ok(text) = fs::read_to_string(path(&args.dir)) else {
            return Ok(Self {
                port: args.port.unwrap_or(DEFAULT_PORT),
                nodes_per_region: args.nodes_per_region.unwrap_or(1),
                has_samples: args.restore.is_some(),
            });
        };
        ensure!(
            args.restore.is_none(),
            "{} holds a demo already; restore into another --dir",
            args.dir.display()
        );
        let last: Self = toml::from_str(&text)
            .ok()
            .with_context(|| format!("cannot understand {}", path(&args.dir).display()))?;
        ensure!(
            args.nodes_per_region.is_none_or(|count| count == last.nodes_per_region),
            "{} holds a demo with --nodes-per-region {}; keep that, or choose another --dir",
            args.dir.display(),
            last.nodes_per_region
        );
        Ok(Self { port: args.port.unwrap_or(last.port), ..last })
    }

    pub fn save(&self, dir: &Path) -> Result<()> {
        fs::write(path(dir), toml::to_string(self)?)
            .with_context(|| format!("cannot write {}", path(dir).display()))
    }
}

fn path(dir: &Path) -> PathBuf {
    dir.join("demo.toml")
}
