//! The first few hundred seeds. CI runs thousands, and demands that they reach every rare path.

use std::num::NonZeroUsize;

use trellis_sim::{Detail, Feature, run, sweep};

#[test]
fn the_first_seeds_are_clean() {
    let sweep = sweep(0..400, &[], std::thread::available_parallelism().map_or(1, NonZeroUsize::get));
    assert!(sweep.failures.is_empty(), "{sweep}");
}

#[test]
fn a_seed_gives_one_trace_and_another_seed_another() {
    let digest = |seed| run(seed, &[], Detail::Silent).digest;
    assert_eq!(digest(7), digest(7));
    assert_ne!(digest(7), digest(8));
}

#[test]
#[ignore = "scripts/mutate runs it: on one thread, and only as far as the first failure"]
fn no_seed_fails() {
    let seeds = std::env::var("SEEDS").map_or(60, |it| it.parse().expect("SEEDS is a number"));
    for seed in 0..seeds {
        if let Some(failure) = run(seed, &[], Detail::Silent).failure {
            panic!("seed {seed}: {failure}");
        }
    }
}

#[test]
fn seeds_with_erases_and_a_reader_of_the_feed_are_clean() {
    let sweep =
        sweep(0..150, &[Feature::Apps], std::thread::available_parallelism().map_or(1, NonZeroUsize::get));
    assert!(sweep.failures.is_empty(), "{sweep}");
}

#[test]
fn seeds_with_a_backup_and_an_import_are_clean() {
    let sweep =
        sweep(0..40, &[Feature::Backups], std::thread::available_parallelism().map_or(1, NonZeroUsize::get));
    assert!(
        sweep.failures.is_empty() && sweep.counts.get("demand: an import") > 100,
        "{}{sweep}",
        sweep.counts
    );
}
