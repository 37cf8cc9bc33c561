//! The scenario's faults, each done at its time to a cluster that the benchmark started.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use trellis_demo::LocalCluster;

use crate::plan::{Plan, Timing, sleep_until};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TimedFault {
    /// Seconds after the warm-up.
    pub at_s: f64,
    #[serde(flatten)]
    pub fault: Fault,
}

/// Each names nodes or whole regions.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    Kill(Vec<String>),
    Start(Vec<String>),
    Pause(Vec<String>),
    Resume(Vec<String>),
    /// These on one side and the rest on the other, on top of earlier cuts.
    Cut(Vec<String>),
    /// These still hear the rest, in place of earlier cuts.
    CutOneWay(Vec<String>),
    /// Ends all cuts. Those named, if any, stay cut off.
    Heal(Vec<String>),
}

impl Fault {
    fn parts(&self) -> (&'static str, &[String]) {
        match self {
            Self::Kill(names) => ("kill", names),
            Self::Start(names) => ("start", names),
            Self::Pause(names) => ("pause", names),
            Self::Resume(names) => ("resume", names),
            Self::Cut(names) => ("cut", names),
            Self::CutOneWay(names) => ("cut_one_way", names),
            Self::Heal(names) => ("heal", names),
        }
    }

    fn strike(&self, cluster: &LocalCluster) -> Result<()> {
        let (names, network) = (self.parts().1, cluster.network());
        let mut nodes =
            cluster.nodes().iter().filter(|node| names.contains(&node.name) || names.contains(&node.region));
        match self {
            Self::Kill(_) => nodes.try_for_each(|node| cluster.kill(&node.name)),
            Self::Start(_) => nodes.try_for_each(|node| cluster.start(&node.name)),
            Self::Pause(_) => nodes.try_for_each(|node| cluster.pause(&node.name)),
            Self::Resume(_) => nodes.try_for_each(|node| cluster.resume(&node.name)),
            Self::Cut(_) => network.isolate(names),
            Self::CutOneWay(_) => network.partition_one_way(names),
            Self::Heal(_) if !names.is_empty() => network.partition(names),
            Self::Heal(_) => {
                network.heal();
                Ok(())
            }
        }
    }
}

/// Finds a misspelt name before the lists are loaded.
pub fn validate(faults: &[TimedFault], cluster: &LocalCluster) -> Result<()> {
    for TimedFault { at_s, fault } in faults {
        ensure!((0.0..1e6).contains(at_s), "a fault cannot come at {at_s} s");
        for name in fault.parts().1 {
            let is_known = cluster.nodes().iter().any(|node| node.name == *name || node.region == *name);
            ensure!(is_known, "a fault names {name}, which is no node or region of the cluster");
        }
    }
    Ok(())
}

/// Returns the faults that fell within the run, with the times at which they really began.
pub fn inflict(plan: &Plan, cluster: &LocalCluster, timing: Timing) -> Result<Vec<TimedFault>> {
    let mut faults = plan.scenario.faults.clone();
    faults.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    faults.retain(|fault| timing.warm + Duration::from_secs_f64(fault.at_s) < timing.end);
    for TimedFault { at_s, fault } in &mut faults {
        sleep_until(timing.warm + Duration::from_secs_f64(*at_s));
        *at_s = Instant::now().saturating_duration_since(timing.warm).as_secs_f64();
        fault.strike(cluster)?;
        let (kind, names) = fault.parts();
        eprintln!("-- {kind} {}", names.join(" "));
        if let Some(recorder) = &plan.recorder {
            recorder.fault(kind, names.join(" "));
        }
    }
    Ok(faults)
}

/// Ends every fault, and waits until all nodes take claims.
pub fn mend(cluster: &LocalCluster) -> Result<()> {
    cluster.network().heal();
    cluster.nodes().iter().try_for_each(|node| cluster.resume(&node.name))?;
    cluster.start_all()?;
    cluster.wait_until_ready()
}
