//! What a run measured, in a form that can be joined with what other machines measured.

mod figures;
mod origin;
mod summary;
mod tally;
mod text;
mod waits;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::cast::{Findings, HotList};
use crate::faults::TimedFault;
use crate::feed::Receipts;
use crate::meter::Spent;
use crate::scenario::{Outage, Surge};
use crate::traffic::RaceResult;
pub use origin::Origin;
pub use summary::Summary;
pub use tally::{Op, Second, Tally, UNKNOWN_THEN_UNREACHABLE};
pub use text::{LIVE_HEADING, live_line};
pub use waits::{ENDLESS_MS, Waits};

const EXAMPLES: usize = 200;
const EXAMPLE_CHARS: usize = 5000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Violations {
    pub count: u64,
    /// The first few.
    pub examples: Vec<String>,
}

impl Violations {
    pub fn note(&mut self, what: fmt::Arguments<'_>) {
        self.count += 1;
        if self.examples.len() < EXAMPLES {
            self.examples.push(what.to_string().chars().take(EXAMPLE_CHARS).collect());
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.count += other.count;
        self.examples.extend(other.examples);
        self.examples.truncate(EXAMPLES);
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Loaded {
    pub lists: u64,
    pub items: u64,
    pub seconds: f64,
}

/// What all parts of one run have in common.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Identity {
    pub scenario: String,
    pub scale: f64,
    pub seed: u64,
    pub start_at_ms: u64,
    pub warm_up_s: u32,
    pub duration_s: u32,
    pub regions: Vec<String>,
    /// The region of each.
    pub nodes: BTreeMap<String, String>,
    pub hot_list: Option<HotList>,
    pub outage: Option<Outage>,
    pub surges: Vec<Surge>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Measured {
    pub run: Identity,
    /// The names of the parts in here, and their share of the scenario's traffic.
    pub parts: BTreeSet<String>,
    pub share: f64,
    pub loaded: Option<Loaded>,
    pub tally: Tally,
    pub visible: Waits,
    pub spent: Option<Spent>,
    pub faults: Vec<TimedFault>,
    pub findings: Findings,
    /// The report of `trellis check`, if this process had the whole history.
    pub history: Option<serde_json::Value>,
    pub origin: Origin,
    pub races: Vec<RaceResult>,
    #[serde(default)]
    pub receipts: Receipts,
    pub violations: Violations,
    pub items_due: u64,
    pub items_exact: u64,
    pub lists_compared: u64,
    /// The share of a core that each sending thread used.
    pub threads_busy: Vec<f64>,
    /// Those that carried the shoppers' calls.
    #[serde(default)]
    pub connections: u32,
    /// The load was even, and nothing was done to the cluster.
    #[serde(default)]
    pub is_calm: bool,
}

impl Measured {
    pub fn write(&self, path: &Path) -> Result<()> {
        std::fs::write(path, serde_json::to_vec(self)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn read(path: &Path) -> Result<Self> {
        let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        serde_json::from_slice(&bytes).with_context(|| format!("{} was not written by --out", path.display()))
    }

    pub fn merge(&mut self, other: Self) -> Result<()> {
        ensure!(self.run == other.run, "these are different runs: {:?} and {:?}", self.run, other.run);
        self.share += other.share;
        ensure!(self.parts.is_disjoint(&other.parts) && self.share < 1.001, "the parts overlap");
        self.parts.extend(other.parts);
        self.loaded = self.loaded.zip(other.loaded).map(|(ours, theirs)| Loaded {
            lists: ours.lists + theirs.lists,
            items: ours.items + theirs.items,
            seconds: ours.seconds.max(theirs.seconds),
        });
        self.tally.merge(other.tally);
        self.visible.merge(&other.visible);
        self.spent = self.spent.zip(other.spent).map(|(ours, theirs)| ours.plus(theirs));
        self.findings.merge(other.findings);
        self.races.extend(other.races);
        self.receipts.merge(other.receipts);
        self.violations.merge(other.violations);
        self.items_due += other.items_due;
        self.items_exact += other.items_exact;
        self.lists_compared += other.lists_compared;
        self.connections += other.connections;
        self.is_calm &= other.is_calm;
        self.threads_busy.extend(other.threads_busy);
        Ok(())
    }
}
