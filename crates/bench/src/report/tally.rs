//! The waits and counts of each second. A call belongs to the second in which it was planned.

use std::collections::BTreeMap;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_api::Verdict;
use trellis_api::response::Answer;

use super::Waits;
use crate::population::Region;

/// Counts the failed claims that had an attempt in doubt, and whose last was refused with `session_unreachable`.
pub const UNKNOWN_THEN_UNREACHABLE: &str = "unknown_then_unreachable";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Op {
    Edit,
    Read,
    Claim,
    Release,
    Checkout,
}

impl Op {
    pub const ALL: [Self; 5] = [Self::Edit, Self::Read, Self::Claim, Self::Release, Self::Checkout];
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// Counted from the start of the warm-up.
    pub seconds: BTreeMap<u32, Second>,
    /// Failures by their code, those of the warm-up included.
    pub errors: BTreeMap<String, u64>,
    /// Of those, the ones that the promises demand, given the faults.
    #[serde(default)]
    pub demanded: BTreeMap<String, u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    pub ops: [Waits; 5],
    /// By the region of the shopper.
    pub claims: BTreeMap<Region, Waits>,
    pub edits: BTreeMap<Region, Waits>,
    /// Of the failed `claims`, those for which the promises demand `session_unreachable`.
    pub unreachable: BTreeMap<Region, u64>,
    /// By the regions, as bits, in which the list shares its node with the hot list.
    pub claims_by_overlap: BTreeMap<u8, Waits>,
    /// The waits and counts of the scenario's cast.
    pub groups: BTreeMap<String, Waits>,
    pub counts: BTreeMap<String, u64>,
    /// In bytes, of the node that has the most.
    pub most_memory: u64,
    /// Summed over the nodes, as they judge it themselves.
    pub edits_behind: u64,
    #[serde(default)]
    pub remembered_bytes: u64,
    /// What the nodes spent in the second before.
    pub cpu_seconds: f64,
    #[serde(default)]
    pub wan_bytes: f64,
    #[serde(default)]
    pub log_bytes: f64,
    #[serde(default)]
    pub store_bytes: f64,
    /// Lists that a node looked for in its store.
    #[serde(default)]
    pub cold_loads: f64,
    /// Of the threads that send the shoppers' calls. Also how many calls left, and in how many messages.
    #[serde(default)]
    pub generator_cpu_seconds: f64,
    #[serde(default)]
    pub calls_sent: u64,
    #[serde(default)]
    pub messages: u64,
    /// How long after its planned time each call left the generator.
    pub lateness: Waits,
    /// Until an edit shows in every region.
    #[serde(default)]
    pub visible: Waits,
    pub claims_won: u64,
    pub claims_with_unheard: u64,
    pub items_read: u64,
    /// Calls that were answered after an attempt in doubt.
    pub repeated: u64,
    /// Failures of any kind that the promises demand.
    #[serde(default)]
    pub demanded: u64,
    /// Calls whose session was stranded, and those of them that were then answered.
    #[serde(default)]
    pub rescues: u64,
    #[serde(default)]
    pub rescued: u64,
}

impl Second {
    pub fn op(&self, op: Op) -> &Waits {
        &self.ops[op as usize]
    }

    /// Of shoppers in these regions, given as bits, and without the demanded refusals with `session_unreachable`.
    pub fn claims_in(&self, regions: u8) -> Waits {
        let mut waits = Waits::sum(of_regions(&self.claims, regions));
        waits.failed -= of_regions(&self.unreachable, regions).sum::<u64>();
        waits
    }

    pub fn edits_in(&self, regions: u8) -> Waits {
        Waits::sum(of_regions(&self.edits, regions))
    }

    pub fn group(&self, name: &str) -> Waits {
        self.groups.get(name).cloned().unwrap_or_default()
    }

    pub fn count(&mut self, name: &str, more: u64) {
        *self.counts.entry(name.into()).or_default() += more;
    }

    pub fn merge(&mut self, other: &Self) {
        self.ops.iter_mut().zip(&other.ops).for_each(|(ours, theirs)| ours.merge(theirs));
        merge_by_key(&mut self.claims, &other.claims, Waits::merge);
        merge_by_key(&mut self.edits, &other.edits, Waits::merge);
        merge_by_key(&mut self.claims_by_overlap, &other.claims_by_overlap, Waits::merge);
        merge_by_key(&mut self.groups, &other.groups, Waits::merge);
        merge_by_key(&mut self.unreachable, &other.unreachable, |ours, theirs| *ours += theirs);
        merge_by_key(&mut self.counts, &other.counts, |ours, theirs| *ours += theirs);
        self.most_memory = self.most_memory.max(other.most_memory);
        self.edits_behind += other.edits_behind;
        self.cpu_seconds += other.cpu_seconds;
        self.wan_bytes += other.wan_bytes;
        self.remembered_bytes += other.remembered_bytes;
        self.log_bytes += other.log_bytes;
        self.store_bytes += other.store_bytes;
        self.cold_loads += other.cold_loads;
        self.generator_cpu_seconds += other.generator_cpu_seconds;
        self.calls_sent += other.calls_sent;
        self.messages += other.messages;
        self.lateness.merge(&other.lateness);
        self.claims_won += other.claims_won;
        self.visible.merge(&other.visible);
        self.claims_with_unheard += other.claims_with_unheard;
        self.items_read += other.items_read;
        self.repeated += other.repeated;
        self.demanded += other.demanded;
        self.rescues += other.rescues;
        self.rescued += other.rescued;
    }
}

fn of_regions<T>(by_region: &BTreeMap<Region, T>, regions: u8) -> impl Iterator<Item = &T> {
    by_region.iter().filter(move |(region, _)| regions & 1 << **region != 0).map(|(_, value)| value)
}

fn merge_by_key<K: Ord + Clone, V: Default>(
    ours: &mut BTreeMap<K, V>,
    theirs: &BTreeMap<K, V>,
    merge: fn(&mut V, &V),
) {
    theirs.iter().for_each(|(key, value)| merge(ours.entry(key.clone()).or_default(), value));
}

impl Tally {
    pub fn second(&mut self, planned: Duration) -> &mut Second {
        self.seconds.entry(planned.as_secs() as u32).or_default()
    }

    pub fn answer(
        &mut self,
        op: Op,
        region: Region,
        planned: Duration,
        wait: Duration,
        answer: &Answer,
        repeated: bool,
    ) {
        let second = self.second(planned);
        second.ops[op as usize].record(wait);
        second.repeated += u64::from(repeated);
        match answer {
            Answer::Decided(decided) if op == Op::Claim => {
                second.claims.entry(region).or_default().record(wait);
                second.claims_won += u64::from(
                    decided.outcome.as_ref().is_some_and(|outcome| outcome.verdict() == Verdict::Won),
                );
                second.claims_with_unheard += u64::from(!decided.unheard.is_empty());
            }
            Answer::Edited(_) => second.edits.entry(region).or_default().record(wait),
            _ => {}
        }
    }

    pub fn fail(&mut self, op: Op, region: Option<Region>, planned: Duration, code: &str) {
        *self.errors.entry(code.to_owned()).or_default() += 1;
        let second = self.second(planned);
        second.ops[op as usize].fail();
        match (op, region) {
            (Op::Claim, Some(region)) => second.claims.entry(region).or_default().fail(),
            (Op::Edit, Some(region)) => second.edits.entry(region).or_default().fail(),
            _ => {}
        }
    }

    /// Of a call that has been counted as failed.
    pub fn note_demanded(&mut self, planned: Duration, code: &str) {
        *self.demanded.entry(code.to_owned()).or_default() += 1;
        self.second(planned).demanded += 1;
    }

    pub fn merge(&mut self, other: Self) {
        other.seconds.iter().for_each(|(at, second)| self.seconds.entry(*at).or_default().merge(second));
        merge_by_key(&mut self.errors, &other.errors, |ours, theirs| *ours += theirs);
        merge_by_key(&mut self.demanded, &other.demanded, |ours, theirs| *ours += theirs);
    }

    pub fn hand_to(&mut self, shared: &Mutex<Self>) {
        shared.lock().unwrap_or_else(PoisonError::into_inner).merge(std::mem::take(self));
    }

    pub fn take_from(shared: &Mutex<Self>) -> Self {
        std::mem::take(&mut shared.lock().unwrap_or_else(PoisonError::into_inner))
    }

    pub fn sum_from(&self, first_second: u32) -> Second {
        let mut sum = Second::default();
        self.seconds.range(first_second..).for_each(|(_, second)| sum.merge(second));
        sum
    }
}
