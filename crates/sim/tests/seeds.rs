//! The first few hundred seeds, and proof that they reach every rare path. CI runs thousands more.

use std::num::NonZeroUsize;

use trellis_sim::{Detail, run, sweep};

#[test]
fn the_first_seeds_are_clean_and_reach_every_path() {
    let sweep = sweep(0..400, std::thread::available_parallelism().map_or(1, NonZeroUsize::get));
    assert!(sweep.failures.is_empty(), "{sweep}");
    let paths = sweep.counts.iter().filter(|(name, _)| name.starts_with("replica: "));
    let missed: Vec<_> = paths.filter(|(_, count)| *count == 0).collect();
    assert!(missed.is_empty(), "no seed reached {missed:?}");
}

#[test]
fn a_seed_gives_one_trace_and_another_seed_another() {
    let digest = |seed| run(seed, Detail::Silent).digest;
    assert_eq!(digest(7), digest(7));
    assert_ne!(digest(7), digest(8));
}
