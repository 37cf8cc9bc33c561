//! The cuts, bandwidth caps and impairments that are in force.

use std::collections::{BTreeMap, BTreeSet};

use super::directory::{Endpoint, Route};
use super::impairment::Impairment;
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

/// A value for each pair of regions. Within a region it is the default, unless that pair is named.
#[derive(Clone, Default)]
pub struct PerLink<T> {
    named: BTreeMap<(String, String), T>,
    others: T,
}

impl<T: Copy + Default> PerLink<T> {
    pub fn get(&self, route: &Route) -> T {
        self.between(&route.from, &route.to)
    }

    pub fn between(&self, region: &str, other: &str) -> T {
        let unnamed = if region == other { T::default() } else { self.others };
        self.named.get(&pair(region, other)).copied().unwrap_or(unnamed)
    }

    pub fn set_all(&mut self, value: T) {
        *self = Self { named: BTreeMap::new(), others: value };
    }

    pub fn set_between(&mut self, region: &str, other: &str, value: T) {
        self.named.insert(pair(region, other), value);
    }
}

#[derive(Clone, Default)]
pub struct Conditions {
    pub cuts: Vec<Cut>,
    /// In bytes a second.
    pub caps: PerLink<Option<f64>>,
    pub impairments: PerLink<Impairment>,
}

impl Conditions {
    pub fn is_cut(&self, from: &Endpoint, to: &Endpoint) -> bool {
        self.cuts.iter().any(|cut| cut.from.contains(from) && cut.to.contains(to))
    }
}
