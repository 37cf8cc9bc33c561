//! Starting the cluster that a scenario asks for, on this machine.

use anyhow::{Context, Result};
#[cfg(target_os = "linux")]
use rustix::thread::CpuSet;
use trellis_demo::{ClusterConfig, LocalCluster};

use crate::args::Args;
use crate::plan::join;
use crate::scenario::Scenario;

pub fn launch(args: &Args, scenario: &Scenario) -> Result<LocalCluster> {
    let mut config = ClusterConfig::new(args.trellis.clone().map_or_else(std::env::current_exe, Ok)?);
    config.secured = args.tls || scenario.cluster.tls;
    config.dir = args.dir.clone();
    config.first_port = args.port;
    config.regions = scenario.region_names().collect();
    config.nodes_per_region = args.nodes_per_region.unwrap_or(scenario.cluster.nodes_per_region);
    config.spares_per_region = scenario.cluster.spares_per_region;
    config.settings.extend(size(args.scale / config.nodes_per_region as f64));
    config.settings.extend(scenario.cluster.node_settings(args.scale)?);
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
    scenario.cluster.cores_per_node.map_or(Ok(()), |cores| share_out(&cluster, cores))?;
    Ok(cluster)
}

/// For a node with this share of a region's full-size work. Below a share of a sixteenth, it is the demo's node.
fn size(share: f64) -> [(String, toml::Value); 2] {
    [("threads", 12.0, 2.0), ("memory_mib", 16_384.0, 1024.0)]
        .map(|(key, whole, least)| (key.into(), ((share * whole).max(least).ceil() as i64).into()))
}

#[cfg(target_os = "linux")]
fn confine(cores: usize) -> Result<()> {
    let chosen = cores_of(allowed_cores()?.into_iter().rev().take(cores));
    rustix::thread::sched_setaffinity(None, &chosen).context("cannot confine the nodes to `cluster.cores`")
}

#[cfg(target_os = "linux")]
fn share_out(cluster: &LocalCluster, cores: usize) -> Result<()> {
    let pin = |process: u32, cores: CpuSet| {
        for thread in std::fs::read_dir(format!("/proc/{process}/task"))? {
            let thread = rustix::thread::Pid::from_raw(thread?.file_name().to_string_lossy().parse()?);
            // It may have ended.
            let _ = rustix::thread::sched_setaffinity(thread, &cores);
        }
        anyhow::Ok(())
    };
    let mut free = allowed_cores()?;
    let needed = cluster.founders().len() * cores + 1;
    anyhow::ensure!(cores > 0 && free.len() >= needed, "`cluster.cores_per_node` needs {needed} cores");
    for node in cluster.founders() {
        let process = cluster.pid(&node.name)?.with_context(|| format!("{} has ended", node.name))?;
        pin(process, cores_of(free.drain(free.len() - cores..)))?;
    }
    pin(std::process::id(), cores_of(free))
}

#[cfg(target_os = "linux")]
fn allowed_cores() -> Result<Vec<usize>> {
    let allowed = rustix::thread::sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).collect())
}

#[cfg(target_os = "linux")]
fn cores_of(cores: impl IntoIterator<Item = usize>) -> CpuSet {
    let mut set = CpuSet::new();
    cores.into_iter().for_each(|core| set.set(core));
    set
}

#[cfg(not(target_os = "linux"))]
fn share_out(_: &LocalCluster, _: usize) -> Result<()> {
    anyhow::bail!("`cluster.cores_per_node` needs Linux")
}

#[cfg(not(target_os = "linux"))]
fn confine(_: usize) -> Result<()> {
    anyhow::bail!("`cluster.cores` needs Linux")
}
