//! Who sends what. Each side of each household belongs to exactly one thread of one part of the run, so that
//! thread knows all that the side ever did, and checks its answers without asking anyone.

use std::str::FromStr;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use trellis_api::Member;
use trellis_client::{Access, Options, Pipeline, Route};

use crate::faults::LostDisks;
use crate::history::Recorder;
use crate::population::{Population, Purpose, Region, Side};
use crate::scenario::Scenario;
use crate::wires::Wires;

/// How long the client keeps trying a call before it counts as failed.
pub const CALL_DEADLINE: Duration = Duration::from_secs(10);

/// One of several equal shares, counted from 0.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Part {
    pub index: u32,
    pub of: u32,
}

impl Part {
    pub const WHOLE: Self = Self { index: 0, of: 1 };
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers = text.split_once('/').and_then(|(k, n)| Some((k.parse::<u32>().ok()?, n.parse().ok()?)));
        let part = numbers.filter(|(k, n)| (1..=*n).contains(k)).map(|(k, of)| Self { index: k - 1, of });
        part.ok_or("write it like 2/4, from 1/N to N/N")
    }
}

pub struct Plan {
    pub scenario: Scenario,
    pub population: Population,
    /// gRPC addresses.
    pub nodes: Vec<String>,
    pub access: Access,
    /// The one region in which this process stands, if not in all.
    pub region: Option<Region>,
    pub part: Part,
    pub recorder: Option<Recorder>,
    pub lost_disks: LostDisks,
    /// The nodes whose disks someone else will destroy.
    pub doomed_disks: Vec<String>,
    /// Whoever does the damage also notes it for the history.
    pub own_notes: bool,
    pub wires: Wires,
}

/// When the traffic runs.
#[derive(Clone, Copy)]
pub struct Timing {
    pub start: Instant,
    pub warm: Instant,
    pub end: Instant,
    /// How many runs have used these lists since they were loaded.
    pub earlier_runs: u32,
}

impl Plan {
    pub fn new(scenario: Scenario, seed: u64, part: Part) -> Result<Self> {
        let population = Population::new(&scenario, seed)?;
        let (nodes, access, region, recorder, lost_disks, doomed_disks, own_notes) = Default::default();
        Ok(Self {
            scenario,
            population,
            nodes,
            access,
            region,
            part,
            recorder,
            lost_disks,
            doomed_disks,
            own_notes,
            wires: Wires::default(),
        })
    }

    /// This process's share of the scenario's traffic.
    pub fn share(&self) -> f64 {
        self.share_of(self.region)
    }

    /// The same, of what it sends for one region, or for all.
    pub fn share_of(&self, region: Option<Region>) -> f64 {
        let of_regions = region.map_or(1.0, |region| self.scenario.regions[usize::from(region)].share);
        of_regions / f64::from(self.part.of)
    }

    pub fn is_whole(&self) -> bool {
        self.region.is_none() && self.part == Part::WHOLE
    }

    pub fn stands_in(&self, region: Region) -> bool {
        self.region.is_none_or(|own| own == region)
    }

    /// Whether this is the one part that does whatever is to be done once for the region.
    pub fn speaks_for(&self, region: Region) -> bool {
        self.stands_in(region) && self.part.index == 0
    }

    pub fn owns(&self, thread: Part, side: Side) -> bool {
        self.stands_in(side.region) && {
            let hash = self.population.hash(Purpose::Part, side.household.into());
            hash as u32 % self.part.of == self.part.index && (hash >> 32) as u32 % thread.of == thread.index
        }
    }

    /// The home sides that a thread owns, which are the lists that it loads.
    pub fn homes(&self, thread: Part) -> impl DoubleEndedIterator<Item = Side> {
        let all = (0..self.population.count).map(|household| self.population.home(household));
        all.filter(move |side| self.owns(thread, *side))
    }

    pub fn region_named(&self, name: &str) -> Option<Region> {
        self.scenario.regions.iter().position(|region| region.name == name).map(|index| index as Region)
    }

    pub fn region_of(&self, node: Option<&Member>) -> Option<Region> {
        self.region_named(&node?.region)
    }

    /// One route for each region.
    pub fn routes(&self, route: fn(std::sync::Arc<str>) -> Route) -> Vec<Route> {
        self.scenario.regions.iter().map(|region| route(region.name.as_str().into())).collect()
    }

    pub fn options(&self) -> Options {
        Options { access: self.access.clone(), ..Options::default() }
    }

    /// For the calls that belong in the history.
    pub fn recorded(&self) -> Options {
        let observer = self.recorder.as_ref().map(Recorder::observer);
        Options { deadline: CALL_DEADLINE, max_in_flight: 1 << 18, observer, ..self.options() }
    }

    pub async fn connect<T>(&self) -> Result<Pipeline<T>> {
        self.connect_with(self.recorded()).await
    }

    pub async fn connect_with<T>(&self, options: Options) -> Result<Pipeline<T>> {
        Pipeline::connect(&self.nodes, options).await.context("cannot reach the cluster")
    }
}

/// Runs `work` on each input, with a thread and a runtime to each.
pub fn on_threads<I: Send, O: Send>(
    inputs: Vec<I>,
    work: impl AsyncFn(Part, I) -> Result<O> + Sync,
) -> Result<Vec<O>> {
    let (work, of) = (&work, inputs.len() as u32);
    std::thread::scope(|scope| {
        let spawn = |(index, input)| scope.spawn(move || block_on(work(Part { index, of }, input)));
        let threads: Vec<_> = (0..).zip(inputs).map(spawn).collect();
        threads.into_iter().map(join).collect()
    })
}

pub fn block_on<O>(work: impl Future<Output = Result<O>>) -> Result<O> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
}

pub fn join<O>(thread: std::thread::ScopedJoinHandle<'_, O>) -> O {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

pub fn sleep_until(moment: Instant) {
    std::thread::sleep(moment.saturating_duration_since(Instant::now()));
}

pub fn since_1970() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}

#[cfg(test)]
pub mod tests {
    use super::*;

    pub fn small_peak(region: Option<Region>, part: Part) -> Plan {
        let scenario = crate::scenario::tests::peak().scaled(0.001).unwrap();
        Plan { region, ..Plan::new(scenario, 1, part).unwrap() }
    }

    #[test]
    fn each_side_has_exactly_one_owner() {
        let parts = (0..5).flat_map(|region| (0..2).map(move |index| (region, Part { index, of: 2 })));
        let plans: Vec<_> = parts.map(|(region, part)| small_peak(Some(region), part)).collect();
        assert!((plans.iter().map(Plan::share).sum::<f64>() - 1.0).abs() < 1e-9);
        let population = &plans[0].population;
        for side in (0..2000).flat_map(|n| [Some(population.home(n)), population.away(n)]).flatten() {
            let threads =
                plans.iter().flat_map(|plan| (0..3).map(move |index| (plan, Part { index, of: 3 })));
            assert_eq!(threads.filter(|(plan, thread)| plan.owns(*thread, side)).count(), 1);
        }
    }
}
