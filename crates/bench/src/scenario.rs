//! A scenario file: the lists, the background traffic on them, and what goes wrong when.
//!
//! `scenarios/peak.toml` explains each field. Another scenario can name it as its `base`, and say only what differs.

use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use toml::{Table, Value};
use trellis_demo::Impairment;

use crate::cast::{Auditors, Backlog, HotList, Tombstones};
use crate::faults::{Fault, LEADER, RandomFaults, TimedFault};
use crate::feed::Feed;
use crate::population::Region;

/// A ledger keeps a set of regions in one byte.
pub const MOST_REGIONS: usize = 8;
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
    pub generator: Generator,
    #[serde(default)]
    pub faults: Vec<TimedFault>,
    /// What each `$name` in the faults stands for.
    #[serde(default)]
    roles: BTreeMap<String, String>,
    pub random_faults: Option<RandomFaults>,
    #[serde(default)]
    pub surges: Vec<Surge>,
    /// If given, a history is always recorded and checked: of the cast, and of this share of the other lists.
    pub history_sample: Option<f64>,
    pub feed: Option<Feed>,
    pub auditors: Option<Auditors>,
    pub hot_list: Option<HotList>,
    pub backlog: Option<Backlog>,
    pub tombstones: Option<Tombstones>,
}

/// A time in which all rates are multiplied.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Surge {
    pub from_s: f64,
    pub until_s: f64,
    pub times: f64,
}

/// The first cut of a region, and the first heal after it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outage {
    pub region: Region,
    pub cut_s: f64,
    pub heal_s: f64,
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
    /// Sessions are drawn from this many, which share the `count` lists. Left out, each list is one household's.
    pub households: Option<u32>,
    pub median_items: f64,
    pub items_sigma: f64,
    pub most_items: u16,
    pub zipf: f64,
    pub spanning: f64,
    /// How many edits all households together have made before the run.
    #[serde(default)]
    pub past_edits: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sessions {
    pub count: u32,
    pub mean_life_s: u32,
    pub away: f64,
    // Makes a cut-off region build up a backlog; there is no gain to measure. Off, since clients fail over by
    // default. Turn it on to measure a heal, as backlog.toml does. No journal entry covers it.
    /// Shoppers reach only their own region, as they would if they were cut off with it.
    #[serde(default)]
    pub stay_in_region: bool,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Generator {
    // Larger messages save CPU in the generator and in the nodes. Off in peak.toml, so that its figures stay
    // comparable. Turn it on to reach a high rate on one machine, as slice.toml does. See journal/yardstick.md.
    /// Each thread sends for one region only.
    pub by_region: bool,
    // A longer turn gives a small run messages as large as the peak's, and adds half of itself to every wait. Left out
    // for any figure of waits. Set it to profile on a few cores, as `scripts/profile` does. See journal/yardstick.md.
    /// How often a thread wakes to send and to check, if not twice a millisecond.
    pub turn_us: Option<NonZeroU16>,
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
    // Gains a check of decreases near zero; its cost was not measured. 0 at the peak, for no recorded reason. Raise
    // it to look for wrong quantities, as faults.toml does. No journal entry covers it; journal/cpu-of-forgetting.md
    // only notes that it is off.
    /// Of the removals, those that are a decrease to zero instead.
    #[serde(default)]
    pub hides: f64,
    pub claims_after_add: f64,
    pub claims_after_claim: f64,
    pub claims_with_rival: f64,
    /// Of the sessions' claims, those with `for_s`.
    #[serde(default)]
    pub timed_claims: f64,
    pub rival_within_ms: u32,
    // Claims gather nothing: their p50 was 98 to 148 ms by region, against 127 to 159. Off in peak.toml, which
    // measures the default `sync`. Turn it on to measure `sync: session`. See journal/one-round-trip.md.
    pub sync_session: bool,
}

impl Mix {
    /// The `sync` field of the traffic's claims.
    pub fn sync(&self) -> i32 {
        if self.sync_session { trellis_api::Sync::Session } else { trellis_api::Sync::Reachable }.into()
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cluster {
    pub nodes_per_region: usize,
    /// Further nodes, for faults that `join` them.
    #[serde(default)]
    pub spares_per_region: usize,
    /// The spares are at other sites, which adds this to each of their round trips.
    pub spares_farther_ms: Option<u64>,
    /// Each way between two regions, once the lists are loaded. It shrinks with the scale.
    pub bandwidth_mbit: Option<f64>,
    /// Of all links between regions, once the lists are loaded.
    #[serde(default)]
    pub links: Impairment,
    // Gains figures of a cluster as it is deployed. Off where a scenario omits it, so that older files run as they did.
    // `peak.toml` turns it on, as any run for a figure should. journal/security.md has its cost.
    /// TLS everywhere, and credentials.
    #[serde(default)]
    pub tls: bool,
    /// All nodes together get only this many cores, so that one machine can overload them.
    pub cores: Option<usize>,
    /// Each founder gets this many cores to itself, as if it had a small machine. The benchmark takes the rest.
    pub cores_per_node: Option<usize>,
    #[serde(default)]
    pub node: Table,
    /// Settings that shrink with the scale. They are rounded up, and added to those of `node`.
    #[serde(default)]
    node_per_scale: BTreeMap<String, u32>,
}

impl Cluster {
    pub fn node_settings(&self, scale: f64) -> Result<Table> {
        let mut settings = self.node.clone();
        for (key, whole) in &self.node_per_scale {
            let fixed = settings.get(key).map_or(Some(0), Value::as_integer);
            let fixed = fixed.with_context(|| format!("cluster.node.{key} must be a whole number"))?;
            settings.insert(key.clone(), (fixed + (f64::from(*whole) * scale).ceil() as i64).into());
        }
        Ok(settings)
    }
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
    /// `lines` of TOML go over those of the file.
    pub fn read(path: &Path, lines: &[String]) -> Result<Self> {
        let mut table = read_with_bases(path, MOST_BASES)?;
        for line in lines {
            overlay(&mut table, line.parse().with_context(|| format!("--set {line} is not TOML"))?);
        }
        let parsed = table.try_into::<Self>().map_err(anyhow::Error::from).and_then(Self::with_roles_cast);
        parsed.and_then(Self::validated).with_context(|| format!("{} is no valid scenario", path.display()))
    }

    pub fn scaled(mut self, scale: f64) -> Result<Self> {
        ensure!(scale > 0.0 && scale <= 100.0, "--scale must be above 0 and at most 100");
        for count in self.lists.households.iter_mut().chain([&mut self.lists.count]) {
            *count = (f64::from(*count) * scale).round() as u32;
        }
        self.lists.past_edits *= scale;
        self.sessions.count = (f64::from(self.sessions.count) * scale).ceil() as u32;
        let Rates { edits, reads, claims, releases, checkouts } = &mut self.per_second;
        for rate in [edits, reads, claims, releases, checkouts] {
            *rate *= scale;
        }
        self.cluster.bandwidth_mbit.iter_mut().for_each(|mbit| *mbit *= scale);
        for timed in &mut self.faults {
            if let Fault::Links(links) = &mut timed.fault {
                links.bandwidth_mbit.iter_mut().for_each(|mbit| *mbit *= scale);
            }
        }
        ensure!(self.lists.count >= FEWEST_LISTS, "that scale leaves fewer than {FEWEST_LISTS} lists");
        Ok(self)
    }

    /// Everything that happens at a given time keeps its place in the whole.
    pub fn lasting(mut self, duration_s: u32) -> Self {
        let factor = f64::from(duration_s) / f64::from(self.duration_s);
        self.times().for_each(|time| *time *= factor);
        Self { duration_s, ..self }
    }

    pub fn has_faults(&self) -> bool {
        !self.faults.is_empty() || self.random_faults.is_some()
    }

    /// A shopper who reaches only its own region has nowhere to go.
    pub fn can_rescue(&self) -> bool {
        self.has_faults() && !self.sessions.stay_in_region
    }

    pub fn can_move_shards(&self) -> bool {
        self.cluster.spares_per_region > 0
            || self.faults.iter().any(|timed| matches!(timed.fault, Fault::Lose(_)))
    }

    pub fn region_names(&self) -> impl Iterator<Item = String> {
        self.regions.iter().map(|region| region.name.clone())
    }

    pub fn first_cut(&self) -> Option<(f64, Region)> {
        let cut = self.faults.iter().find(|timed| matches!(timed.fault, Fault::Cut(_)))?;
        let region = self.region_names().position(|name| cut.fault.names().contains(&name))?;
        Some((cut.at_s, region as Region))
    }

    pub fn outage(&self) -> Option<Outage> {
        let (cut_s, region) = self.first_cut().filter(|_| self.backlog.is_some())?;
        let heal =
            self.faults.iter().find(|timed| timed.at_s > cut_s && matches!(timed.fault, Fault::Heal(_)))?;
        Some(Outage { region, cut_s, heal_s: heal.at_s })
    }

    fn times(&mut self) -> impl Iterator<Item = &mut f64> {
        let surges = self.surges.iter_mut().flat_map(|surge| [&mut surge.from_s, &mut surge.until_s]);
        let hot = self.hot_list.iter_mut().flat_map(|HotList { phases, flood, .. }| {
            let phases = phases.iter_mut().flat_map(|phase| [&mut phase.from_s, &mut phase.until_s]);
            phases.chain([&mut flood.from_s, &mut flood.until_s])
        });
        self.faults.iter_mut().map(|timed| &mut timed.at_s).chain(surges).chain(hot)
    }

    fn with_roles_cast(mut self) -> Result<Self> {
        self.faults.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        for name in self.faults.iter_mut().flat_map(|timed| timed.fault.names_mut()) {
            if let Some(role) = name.strip_prefix('$').filter(|_| name != LEADER) {
                *name = self.roles.get(role).with_context(|| format!("`roles` lacks {role}"))?.clone();
            }
        }
        Ok(self)
    }

    fn validated(mut self) -> Result<Self> {
        let run = 0.0..=f64::from(self.duration_s);
        ensure!(
            self.duration_s > 0 && self.times().all(|time| run.contains(time)),
            "all times lie within duration_s"
        );
        let is_aimed = |TimedFault { fault, .. }: &TimedFault| {
            fault.is_repair()
                || matches!(fault, Fault::Links(_))
                || fault.is_about_spares()
                || !fault.names().is_empty()
        };
        ensure!(self.faults.iter().all(is_aimed), "a fault names a node or a region");
        self.cluster.links.validate()?;
        for timed in &self.faults {
            if let Fault::Links(links) = &timed.fault {
                links.validate(&self)?;
            }
        }
        ensure!(self.random_faults.iter().all(RandomFaults::is_valid), "last_s and rest_s are [least, most]");
        ensure!(
            self.surges.iter().all(|surge| (0.01..1e4).contains(&surge.times)),
            "a surge is 0.01 to 10,000 times"
        );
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
            ("mix.timed_claims", [mix.timed_claims, 0.0]),
        ] {
            let fits = shares.iter().all(|share| *share >= 0.0) && shares.iter().sum::<f64>() <= 1.0;
            ensure!(fits, "{name} must be between 0 and 1");
        }
        let total = self.per_second.total();
        let rates_fit =
            self.per_second.each().iter().all(|rate| *rate >= 0.0) && total > 0.0 && total.is_finite();
        ensure!(rates_fit, "no rate may be negative, and one must be above 0");
        ensure!(lists.median_items >= 1.0 && lists.most_items >= 1, "a list starts with at least one item");
        ensure!((0.0..1e15).contains(&lists.past_edits), "lists.past_edits must be from 0 to 1e15");
        let has_households = lists.households.is_none_or(|households| households >= lists.count);
        ensure!(has_households, "lists.households must be at least lists.count");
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

    pub fn shipped(name: &str) -> Scenario {
        Scenario::read(&Path::new(FOLDER).join(format!("{name}.toml")), &[]).unwrap()
    }

    pub fn peak() -> Scenario {
        shipped("peak")
    }

    #[test]
    fn the_slice_shrinks_its_nodes_with_its_traffic() {
        let settings = |scale| shipped("slice").cluster.node_settings(scale).unwrap();
        assert_eq!(settings(1.0), "shards = 1024\nthreads = 12\nmemory_mib = 16384".parse().unwrap());
        assert_eq!(settings(0.25), "shards = 256\nthreads = 3\nmemory_mib = 4192".parse().unwrap());
    }

    #[test]
    fn every_shipped_scenario_is_valid() {
        for entry in std::fs::read_dir(FOLDER).unwrap() {
            let path = entry.unwrap().path();
            if path.extension().is_some_and(|extension| extension == "toml") {
                Scenario::read(&path, &[]).unwrap();
            }
        }
    }

    #[test]
    fn bad_links_are_refused_with_a_reason() {
        for (links, reason) in [
            ("loss = 1", "unknown field `loss`"),
            ("loss_percent = 101", "from 0 to 100%"),
            ("bandwidth_mbit = 0", "above 0"),
            ("between = ['west']", "two regions"),
            ("between = ['west', 'mars']", "two regions"),
        ] {
            let line = format!("faults = [{{ at_s = 1, links = {{ {links} }} }}]");
            let error = Scenario::read(&Path::new(FOLDER).join("peak.toml"), &[line]).unwrap_err();
            assert!(format!("{error:#}").contains(reason), "{error:#}");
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
