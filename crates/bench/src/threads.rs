//! How one process's traffic is shared among its sending threads.

use anyhow::{Result, ensure};

use crate::Protocol;
use crate::plan::{Part, Plan};
use crate::population::{Region, Side};

/// A thread that calls every region sends small messages, at up to 20 µs a call. One that is nearly full sends late.
const CALLS_PER_THREAD: f64 = 35_000.0;
/// One that calls a single region should take 7 to 8 µs, so this is under half a core. At 80% it falls a second
/// behind at times.
const CALLS_PER_REGIONAL_THREAD: f64 = 62_500.0;
/// With fewer, a thread might own no household at all.
const FEWEST_LISTS_PER_THREAD: f64 = 50.0;

/// One sending thread: a part of one region's shoppers, or of all regions'.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Thread {
    pub region: Option<Region>,
    pub part: Part,
}

impl Thread {
    pub fn owns(self, plan: &Plan, side: Side) -> bool {
        self.region.is_none_or(|own| own == side.region) && plan.owns(self.part, side)
    }

    /// Of the scenario's traffic.
    pub fn share(self, plan: &Plan) -> f64 {
        plan.share_of(self.region) / f64::from(self.part.of)
    }
}

/// `wanted` threads, or else enough for the rate as far as there are `cores`.
pub fn choose(plan: &Plan, wanted: Option<u32>, cores: u32) -> Result<Vec<Thread>> {
    let scenario = &plan.scenario;
    let (groups, per_thread) = if scenario.generator.by_region {
        let regions = (0..scenario.regions.len() as Region).filter(|region| plan.stands_in(*region));
        (regions.map(Some).collect(), CALLS_PER_REGIONAL_THREAD)
    } else {
        (vec![plan.region], CALLS_PER_THREAD)
    };
    // A request of its own for each call takes about three times as long as a small message.
    let per_thread =
        if plan.wires.protocol == Protocol::Stream { per_thread } else { CALLS_PER_THREAD / 3.0 };
    let surge = scenario.surges.iter().map(|surge| surge.times).fold(1.0, f64::max);
    let (calls, lists) = (scenario.per_second.total() * surge, f64::from(plan.population.count));
    let share = |&(region, of): &(Option<Region>, u32)| plan.share_of(region) / f64::from(of);
    let has_lists = |group| lists * share(&group) >= FEWEST_LISTS_PER_THREAD;

    let mut groups: Vec<_> = groups.into_iter().map(|region| (region, 1)).collect();
    ensure!(
        groups.iter().copied().all(has_lists),
        "this part has too few lists; use fewer parts or a larger scale"
    );
    let least = groups.len() as u32;
    ensure!(
        wanted.is_none_or(|wanted| wanted >= least),
        "`generator.by_region` needs at least {least} threads, one for each region"
    );
    for _ in least..wanted.unwrap_or(cores) {
        let busiest = groups.iter_mut().max_by(|a, b| share(a).total_cmp(&share(b))).expect("there is one");
        let is_enough = wanted.is_none() && calls * share(busiest) <= per_thread;
        if is_enough || !has_lists((busiest.0, busiest.1 + 1)) {
            break;
        }
        busiest.1 += 1;
    }
    let threads = |(region, of)| (0..of).map(move |index| Thread { region, part: Part { index, of } });
    Ok(groups.into_iter().flat_map(threads).collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::tests::shipped;

    fn plan(name: &str, scale: f64) -> Plan {
        Plan::new(shipped(name).scaled(scale).unwrap(), 1, Part::WHOLE).unwrap()
    }

    #[test]
    fn each_side_has_one_thread_and_the_threads_have_all_the_traffic() {
        for (plan, wanted) in
            [(plan("slice", 1.0), None), (plan("slice", 0.01), Some(7)), (plan("peak", 0.2), None)]
        {
            let threads = choose(&plan, wanted, 32).unwrap();
            assert!(threads.len() >= 7, "{threads:?}");
            assert!((threads.iter().map(|thread| thread.share(&plan)).sum::<f64>() - 1.0).abs() < 1e-9);
            let population = &plan.population;
            for side in (0..2000).flat_map(|n| [Some(population.home(n)), population.away(n)]).flatten() {
                assert_eq!(threads.iter().filter(|thread| thread.owns(&plan, side)).count(), 1);
            }
        }
    }

    #[test]
    fn a_busier_region_gets_more_threads_and_none_goes_without() {
        let threads = choose(&plan("slice", 1.0), Some(10), 32).unwrap();
        let count = |region| threads.iter().filter(|thread| thread.region == Some(region)).count();
        assert_eq!([0, 4].map(count), [3, 1]);
        assert!(choose(&plan("slice", 1.0), Some(4), 32).is_err());
    }
}
