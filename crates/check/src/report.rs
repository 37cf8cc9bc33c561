//! What a check found.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::history::Attempt;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    WellFormed,
    ReplicasConverge,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Tally {
    pub checked: u64,
    pub violated: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub what: String,
    /// The few attempts that prove it.
    pub proof: Vec<Attempt>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Report {
    pub attempts: u64,
    pub promises: BTreeMap<Promise, Tally>,
    /// The first few violations of each promise.
    pub violations: Vec<Violation>,
}

impl Report {
    pub fn is_clean(&self) -> bool {
        self.violation_count() == 0
    }

    pub fn violation_count(&self) -> u64 {
        self.promises.values().map(|tally| tally.violated).sum()
    }

    pub(crate) fn demand(&mut self, promise: Promise, kept: bool, what: &str, proof: &[&Attempt]) {
        let tally = self.promises.entry(promise).or_default();
        tally.checked += 1;
        if !kept {
            tally.violated += 1;
            if tally.violated <= 5 {
                let proof = proof.iter().copied().cloned().collect();
                self.violations.push(Violation { promise, what: what.into(), proof });
            }
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{} attempts, {} violations", self.attempts, self.violation_count())?;
        self.violations.iter().try_for_each(|violation| writeln!(f, "{violation:?}"))
    }
}
