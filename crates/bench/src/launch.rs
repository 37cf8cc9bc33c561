//! Starting the cluster that a scenario asks for, on this machine.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use trellis_demo::{ClusterConfig, LocalCluster, cores};

use crate::args::Args;
use crate::scenario::{Cluster, Scenario};

pub fn launch(args: &Args, scenario: &Scenario) -> Result<LocalCluster> {
    let mut config = ClusterConfig::new(args.trellis.clone().map_or_else(std::env::current_exe, Ok)?);
    config.secured = args.tls || scenario.cluster.tls;
    config.dir = args.dir.clone();
    config.first_port = args.port;
    config.regions = scenario.region_names().collect();
    config.nodes_per_region = args.nodes_per_region.unwrap_or(scenario.cluster.nodes_per_region);
    config.spares_per_region = scenario.cluster.spares_per_region;
    config.spares_farther = scenario.cluster.spares_farther_ms.map(Duration::from_millis);
    config.settings.extend(size(args.scale / config.nodes_per_region as f64));
    config.settings.extend(scenario.cluster.node_settings(args.scale)?);
    for setting in &args.node_setting {
        config
            .settings
            .extend(setting.parse::<toml::Table>().with_context(|| format!("--node-setting {setting}"))?);
    }
    let cluster = LocalCluster::prepare(config)?;
    share_out_cores(&cluster, &scenario.cluster)?;
    cluster.start_all()?;
    cluster.wait_until_ready()?;
    Ok(cluster)
}

/// For a node with this share of a region's full-size work. Below a share of a sixteenth, it is the demo's node.
fn size(share: f64) -> [(String, toml::Value); 2] {
    [("threads", 12.0, 2.0), ("memory_mib", 16_384.0, 1024.0)]
        .map(|(key, whole, least)| (key.into(), ((share * whole).max(least).ceil() as i64).into()))
}

/// Gives the nodes the last of the cores, for all their lives.
fn share_out_cores(cluster: &LocalCluster, wanted: &Cluster) -> Result<()> {
    if let Some(count) = wanted.cores {
        let shared = Vec::from_iter(cores::allowed()?.into_iter().rev().take(count));
        ensure!(count > 0, "`cluster.cores` must be at least 1");
        cluster.nodes().iter().try_for_each(|node| cluster.confine(&node.name, shared.clone()))?;
    }
    if let Some(count) = wanted.cores_per_node {
        let (mut free, needed) = (cores::allowed()?, cluster.founders().len() * count + 1);
        ensure!(count > 0 && free.len() >= needed, "`cluster.cores_per_node` needs {needed} cores");
        for node in cluster.founders() {
            cluster.confine(&node.name, free.split_off(free.len() - count))?;
        }
        cores::confine_this_process(&free)?;
    }
    Ok(())
}
