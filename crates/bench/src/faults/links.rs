//! Links that work, but badly.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use trellis_demo::{Impairment, Network};

use crate::scenario::{Cluster, Scenario};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BadLinks {
    /// Two regions, or none for all links.
    #[serde(default)]
    pub between: Vec<String>,
    /// Each way. It shrinks with the scale.
    pub bandwidth_mbit: Option<f64>,
    #[serde(flatten)]
    impairment: Impairment,
}

impl BadLinks {
    pub fn validate(&self, scenario: &Scenario) -> Result<()> {
        let is_region = |name: &String| scenario.region_names().any(|region| region == *name);
        ensure!(
            matches!(self.between.len(), 0 | 2) && self.between.iter().all(is_region),
            "`between` names two regions"
        );
        ensure!(self.bandwidth_mbit.is_none_or(|mbit| mbit > 0.0), "bandwidth_mbit must be above 0");
        self.impairment.validate()
    }

    pub fn describe(&self) -> Vec<String> {
        self.impairment
            .describe()
            .chain(self.bandwidth_mbit.map(|mbit| format!("{mbit:.1} Mbit/s")))
            .collect()
    }

    /// Whatever this does not name goes back to what `cluster` says.
    pub fn impose(&self, network: &Network, cluster: &Cluster) -> Result<()> {
        let impairment =
            if self.impairment == Impairment::default() { cluster.links } else { self.impairment };
        let mbit = self.bandwidth_mbit.or(cluster.bandwidth_mbit);
        let [one, other] = &self.between[..] else {
            return network.impair(impairment).and(network.set_bandwidth(mbit));
        };
        Self::default().impose(network, cluster)?;
        network.impair_between(one, other, impairment).and(network.set_bandwidth_between(one, other, mbit))
    }
}
