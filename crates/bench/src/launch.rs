//! Starting the cluster that a scenario asks for, on this machine.

use anyhow::{Context, Result};
use trellis_demo::{ClusterConfig, LocalCluster};

use crate::args::Args;
use crate::plan::join;
use crate::scenario::Scenario;

pub fn launch(args: &Args, scenario: &Scenario) -> Result<LocalCluster> {
    let mut config = ClusterConfig::new(args.node_binary.clone().map_or_else(std::env::current_exe, Ok)?);
    config.secured = args.tls || scenario.cluster.tls;
    config.dir = args.dir.clone();
    config.regions = scenario.region_names().collect();
    config.nodes_per_region = args.nodes_per_region.unwrap_or(scenario.cluster.nodes_per_region);
    config.spares_per_region = scenario.cluster.spares_per_region;
    config.settings.extend(size(args.scale / config.nodes_per_region as f64));
    config.settings.extend(scenario.cluster.node.clone());
    for setting in &args.node_setting {
        config
            .settings
            .extend(setting.parse::<toml::Table>().with_context(|| format!("--node-setting {setting}"))?);
    }
    let cluster = LocalCluster::prepare(config)?;
    // A process inherits its cores from the thread that starts it.
    let start = || scenario.cluster.cores.map_or(Ok(()), confine).and_then(|()| cluster.start_all());
    std::thread::scope(|scope| join(scope.spawn(start)))?;
    cluster.wait_until_ready()?;
    Ok(cluster)
}

/// For a node with this share of a region's full-size work. Below a share of a sixteenth, it is the demo's node.
fn size(share: f64) -> [(String, toml::Value); 2] {
    [("threads", 12.0, 2.0), ("memory_mib", 16_384.0, 1024.0)]
        .map(|(key, whole, least)| (key.into(), ((share * whole).max(least).ceil() as i64).into()))
}

#[cfg(target_os = "linux")]
fn confine(cores: usize) -> Result<()> {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    let (allowed, mut chosen) = (sched_getaffinity(None)?, CpuSet::new());
    (0..CpuSet::MAX_CPU)
        .rev()
        .filter(|core| allowed.is_set(*core))
        .take(cores)
        .for_each(|core| chosen.set(core));
    sched_setaffinity(None, &chosen).context("cannot confine the nodes to `cluster.cores`")
}

#[cfg(not(target_os = "linux"))]
fn confine(_: usize) -> Result<()> {
    anyhow::bail!("`cluster.cores` needs Linux")
}
