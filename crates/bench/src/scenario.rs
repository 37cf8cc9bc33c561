//! A scenario file: the lists, the background traffic on them, and what goes wrong when.
//!
//! `scenarios/peak.toml` explains each field. Another scenario can name it as its `base`, and say only what differs.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use toml::{Table, Value};

use crate::faults::TimedFault;

/// A ledger keeps a set of regions in one byte.
const MOST_REGIONS: usize = 8;
const FEWEST_LISTS: u32 = 1000;
const MOST_BASES: usize = 8;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub name: String,
    pub warm_up_s: u32,
    pub duration_s: u32,
    pub converge_s: u32,
    pub regions: Vec<RegionShare>,
    pub lists: Lists,
    pub sessions: Sessions,
    pub per_second: Rates,
    pub mix: Mix,
    pub cluster: Cluster,
    #[serde(default)]
    pub faults: Vec<TimedFault>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RegionShare {
    pub name: String,
    pub share: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Lists {
    pub count: u32,
    pub median_items: f64,
    pub items_sigma: f64,
    pub most_items: u16,
    pub zipf: f64,
    pub spanning: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sessions {
    pub count: u32,
    pub mean_life_s: u32,
    pub away: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rates {
    pub edits: f64,
    pub reads: f64,
    pub claims: f64,
    pub releases: f64,
    pub checkouts: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mix {
    pub changes: f64,
    pub sets: f64,
    pub claims_after_add: f64,
    pub claims_after_claim: f64,
    pub claims_with_rival: f64,
    pub rival_within_ms: u32,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cluster {
    pub nodes_per_region: usize,
    pub bandwidth_mbit: Option<f64>,
    #[serde(default)]
    pub node: Table,
}

impl Rates {
    /// In the order of `Op::ALL`.
    pub fn each(&self) -> [f64; 5] {
        [self.edits, self.reads, self.claims, self.releases, self.checkouts]
    }

    pub fn total(&self) -> f64 {
        self.each().iter().sum()
    }
}

impl Scenario {
    pub fn read(path: &Path) -> Result<Self> {
        let parsed = read_with_bases(path, MOST_BASES)?.try_into::<Self>().map_err(anyhow::Error::from);
        parsed.and_then(Self::validated).with_context(|| format!("{} is no valid scenario", path.display()))
    }

    pub fn scaled(mut self, scale: f64) -> Result<Self> {
        ensure!(scale > 0.0 && scale <= 100.0, "--scale must be above 0 and at most 100");
        self.lists.count = (f64::from(self.lists.count) * scale).round() as u32;
        self.sessions.count = (f64::from(self.sessions.count) * scale).ceil() as u32;
        let Rates { edits, reads, claims, releases, checkouts } = &mut self.per_second;
        for rate in [edits, reads, claims, releases, checkouts] {
            *rate *= scale;
        }
        ensure!(self.lists.count >= FEWEST_LISTS, "that scale leaves fewer than {FEWEST_LISTS} lists");
        Ok(self)
    }

    fn validated(self) -> Result<Self> {
        let Self { lists, mix, regions, .. } = &self;
        ensure!((2..=MOST_REGIONS).contains(&regions.len()), "it needs 2 to {MOST_REGIONS} regions");
        let shares: f64 = regions.iter().map(|region| region.share).sum();
        let each_has_some = regions.iter().all(|region| region.share >= 0.01);
        ensure!(
            each_has_some && (shares - 1.0).abs() < 1e-6,
            "regions' shares are at least 0.01 and add up to 1"
        );
        for (name, shares) in [
            ("lists.spanning", [lists.spanning, 0.0]),
            ("sessions.away", [self.sessions.away, 0.0]),
            ("mix.changes with mix.sets", [mix.changes, mix.sets]),
            (
                "mix.claims_after_add with mix.claims_after_claim",
                [mix.claims_after_add, mix.claims_after_claim],
            ),
            ("mix.claims_with_rival", [mix.claims_with_rival, 0.0]),
        ] {
            let fits = shares.iter().all(|share| *share >= 0.0) && shares.iter().sum::<f64>() <= 1.0;
            ensure!(fits, "{name} must be between 0 and 1");
        }
        let total = self.per_second.total();
        let rates_fit =
            self.per_second.each().iter().all(|rate| *rate >= 0.0) && total > 0.0 && total.is_finite();
        ensure!(rates_fit, "no rate may be negative, and one must be above 0");
        ensure!(lists.median_items >= 1.0 && lists.most_items >= 1, "a list starts with at least one item");
        ensure!(self.sessions.count > 0 && self.sessions.mean_life_s > 0, "it needs sessions that last");
        Ok(self)
    }
}

fn read_with_bases(path: &Path, bases_left: usize) -> Result<Table> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut table: Table = text.parse().with_context(|| format!("{} is not TOML", path.display()))?;
    match table.remove("base") {
        None => Ok(table),
        Some(Value::String(base)) if bases_left > 0 => {
            let mut base = read_with_bases(&path.with_file_name(base), bases_left - 1)?;
            overlay(&mut base, table);
            Ok(base)
        }
        Some(_) => bail!("`base` in {} must name another scenario file, and not in a circle", path.display()),
    }
}

fn overlay(base: &mut Table, top: Table) {
    for (key, value) in top {
        match (base.get_mut(&key), value) {
            (Some(Value::Table(below)), Value::Table(above)) => overlay(below, above),
            (_, value) => drop(base.insert(key, value)),
        }
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;

    const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios");

    pub fn peak() -> Scenario {
        Scenario::read(&Path::new(FOLDER).join("peak.toml")).unwrap()
    }

    #[test]
    fn every_shipped_scenario_is_valid() {
        for entry in std::fs::read_dir(FOLDER).unwrap() {
            let path = entry.unwrap().path();
            if path.extension().is_some_and(|extension| extension == "toml") {
                Scenario::read(&path).unwrap();
            }
        }
    }

    #[test]
    fn a_scenario_changes_only_what_it_names_of_its_base() {
        let mut table = read_with_bases(&Path::new(FOLDER).join("peak.toml"), 0).unwrap();
        let top = "lists.zipf = 0.9\nfaults = [{ at_s = 5, kill = ['east'] }, { at_s = 9, heal = [] }]";
        overlay(&mut table, top.parse().unwrap());
        let scenario: Scenario = table.try_into().unwrap();
        assert_eq!((scenario.lists.zipf, scenario.lists.count, scenario.faults.len()), (0.9, 40_000_000, 2));
    }
}
