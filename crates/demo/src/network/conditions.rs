//! The cuts and bandwidth caps that are in force.

use std::collections::{BTreeMap, BTreeSet};

use super::directory::{Endpoint, Route};
use super::round_trips::pair;

/// Some nodes, named singly or by region; or all but those.
#[derive(Clone)]
pub struct Group {
    names: BTreeSet<String>,
    all_but: bool,
}

impl Group {
    pub fn of(names: impl Iterator<Item = String>) -> Self {
        Self { names: names.collect(), all_but: false }
    }

    pub fn complement(&self) -> Self {
        Self { names: self.names.clone(), all_but: !self.all_but }
    }

    fn contains(&self, node: &Endpoint) -> bool {
        (self.names.contains(&node.name) || self.names.contains(&node.region)) != self.all_but
    }
}

#[derive(Clone)]
pub struct Cut {
    pub from: Group,
    pub to: Group,
}

impl Cut {
    pub fn both_ways(these: Group, those: Group) -> [Self; 2] {
        [Self { from: these.clone(), to: those.clone() }, Self { from: those, to: these }]
    }
}

/// Caps are in bytes a second.
#[derive(Clone, Default)]
pub struct Conditions {
    pub cuts: Vec<Cut>,
    caps: BTreeMap<(String, String), Option<f64>>,
    other_caps: Option<f64>,
}

impl Conditions {
    pub fn is_cut(&self, from: &Endpoint, to: &Endpoint) -> bool {
        self.cuts.iter().any(|cut| cut.from.contains(from) && cut.to.contains(to))
    }

    pub fn cap(&self, route: &Route) -> Option<f64> {
        let between_regions = self.other_caps.filter(|_| route.from != route.to);
        self.caps.get(&pair(&route.from, &route.to)).copied().unwrap_or(between_regions)
    }

    pub fn cap_all(&mut self, cap: Option<f64>) {
        self.caps.clear();
        self.other_caps = cap;
    }

    pub fn cap_between(&mut self, region: &str, other: &str, cap: Option<f64>) {
        self.caps.insert(pair(region, other), cap);
    }
}
