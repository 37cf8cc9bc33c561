//! The first few hundred seeds. CI runs thousands, and demands that they reach every rare path.

use std::num::NonZeroUsize;

use trellis_sim::{Detail, Feature, run, sweep};

#[test]
fn the_first_seeds_are_clean() {
    let sweep = sweep(0..400, &[], std::thread::available_parallelism().map_or(1, NonZeroUsize::get));
    assert!(sweep.failures.is_empty(), "{sweep}");
}

/// Two logs have holes that nothing follows, and a third seat has just passed on from such a log. The shard then waits for
/// `accept-loss`, though every entry has a whole copy. Any change to the store draws this seed anew, so first replay it on
/// `fd61b69`, and mend the fault or tell it as a story.
#[test]
#[should_panic(expected = "a healthy cluster did not settle")]
fn known_issue_a_shard_whose_seats_moved_as_its_logs_rotted_goes_on_by_itself() {
    let sweep = sweep(111..112, &[Feature::Ageing, Feature::LogHoles, Feature::Moves], 1);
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
