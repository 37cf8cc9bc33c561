//! Many seeds, side by side.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use clap::ValueEnum;

use crate::{Counts, Detail, Failure, Feature, Run, run};

/// One seed in so many is run twice, to show that it gives the same trace.
const REPEAT_EVERY: u64 = 32;
const SEEDS_SHOWN: usize = 8;

#[derive(Default)]
pub struct Sweep {
    pub seeds: u64,
    forced: Vec<Feature>,
    pub counts: Counts,
    pub failures: BTreeMap<u64, Failure>,
}

impl Sweep {
    /// The replicas' and the store's counters that stayed at zero.
    pub fn paths_missed(&self) -> Vec<&str> {
        let zeros = self.counts.iter().filter(|(_, count)| *count == 0);
        zeros
            .filter_map(|(name, _)| name.strip_prefix("replica: ").or(name.strip_prefix("store: ")))
            .filter(|name| !trellis_replica::Counters::ALARMS.contains(name))
            .collect()
    }
}

pub fn sweep(seeds: Range<u64>, forced: &[Feature], threads: usize) -> Sweep {
    let next = AtomicU64::new(seeds.start);
    let sweep = Mutex::new(Sweep { forced: forced.to_vec(), ..Sweep::default() });
    let work = || {
        let mine = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        for seed in mine.take_while(|seed| seeds.contains(seed)) {
            let run = run_and_repeat(seed, forced);
            let mut sweep = sweep.lock().expect("a run catches its own panics");
            sweep.seeds += 1;
            sweep.counts.add_all(&run.counts);
            sweep.failures.extend(run.failure.map(|failure| (seed, failure)));
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    sweep.into_inner().expect("a run catches its own panics")
}

fn run_and_repeat(seed: u64, forced: &[Feature]) -> Run {
    let mut first = run(seed, forced, Detail::Silent);
    if seed.is_multiple_of(REPEAT_EVERY) && run(seed, forced, Detail::Silent).digest != first.digest {
        first.failure = Some(Failure::new("one seed gave two traces", "compare two replays with --messages"));
    }
    first
}

impl fmt::Display for Sweep {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut kinds = BTreeMap::<&str, Vec<u64>>::new();
        for (seed, failure) in &self.failures {
            kinds.entry(&failure.what).or_default().push(*seed);
        }
        let names = self.forced.iter().filter_map(ValueEnum::to_possible_value);
        let with: String = names.map(|name| format!(" --with {}", name.get_name())).collect();
        for (what, seeds) in kinds {
            writeln!(f, "FAILED {} times: {what} {:?}", seeds.len(), &seeds[..seeds.len().min(SEEDS_SHOWN)])?;
            writeln!(f, "    cargo run --profile sweep -p trellis-sim -- --seed {}{with}", seeds[0])?;
        }
        write!(f, "{} seeds, {} failed ", self.seeds, self.failures.len())
    }
}
