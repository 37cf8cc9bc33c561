//! Whether a run could go on as it is: what the nodes remember for each other, and how often they go to their disks.

use super::{Found, Run, ratio};
use crate::report::{Measured, Op, Second};

/// In a shorter run, a slow start of garbage collection could pass for none.
const SHORTEST_JUDGED_S: f64 = 60.0;
/// An edit that is never collected leaves about 30 bytes at each replica.
const MAX_BYTES_LEFT_BY_AN_EDIT: f64 = 15.0;

pub(super) fn figures(run: &Run) -> Found {
    let seconds = || run.seconds(0.0..run.end_s());
    let calls: u64 = seconds().flat_map(|second| &second.ops).map(|waits| waits.answered()).sum();
    let remembered = || seconds().map(|second| second.remembered_bytes as f64);
    let per_op = |part: fn(&Second) -> f64| ratio(seconds().map(part).sum(), calls as f64);
    Some(vec![
        ("cold_loads_per_100_ops", 100.0 * per_op(|second| second.cold_loads)),
        ("log_bytes_per_op", per_op(|second| second.log_bytes)),
        ("store_bytes_per_op", per_op(|second| second.store_bytes)),
        ("remembered_bytes_at_start", remembered().next()?),
        ("remembered_bytes_at_end", remembered().last()?),
    ])
}

/// In a long run in which nothing went wrong, the remembered bytes rose with the edits from each third to the next.
pub fn has_collection_stalled(measured: &Measured) -> bool {
    let run = Run(measured);
    let has_failures = |second: &Second| second.ops.iter().any(|waits| waits.failed > 0);
    if !measured.is_calm || run.end_s() < SHORTEST_JUDGED_S || run.seconds(0.0..run.end_s()).any(has_failures)
    {
        return false;
    }
    let third = |index: f64| run.seconds(index * run.end_s() / 3.0..(index + 1.0) * run.end_s() / 3.0);
    // The median, so that neither a stall nor a node that missed a scrape counts.
    let level = |index| {
        let mut levels: Vec<_> = third(index).map(|second| second.remembered_bytes).collect();
        levels.sort_unstable();
        levels.get(levels.len() / 2).map_or(0.0, |bytes| *bytes as f64)
    };
    let edits = |index| third(index).map(|second| second.op(Op::Edit).answered()).sum::<u64>() as f64;
    [1.0, 2.0].into_iter().all(|at| ratio(level(at) - level(at - 1.0), edits(at)) > MAX_BYTES_LEFT_BY_AN_EDIT)
}

#[test]
fn only_a_lasting_rise_in_a_long_calm_run_is_a_stall() {
    use std::time::Duration;

    let run = |duration_s, remembered: fn(u64) -> u64| {
        let run = crate::report::Identity { warm_up_s: 10, duration_s, ..Default::default() };
        let mut measured = Measured { run, is_calm: true, ..Default::default() };
        for at in 0..10 + u64::from(duration_s) {
            let second = measured.tally.second(Duration::from_secs(at));
            (0..100).for_each(|_| second.ops[Op::Edit as usize].record(Duration::from_millis(1)));
            second.remembered_bytes = remembered(at);
        }
        measured
    };
    let every_edit: fn(u64) -> u64 = |at| 15_000 * at;
    assert!(has_collection_stalled(&run(60, every_edit)));
    assert!(has_collection_stalled(&run(600, |at| 3000 * at)));
    assert!(!has_collection_stalled(&run(60, |at| 40_000 + at % 7 * 1000)));
    assert!(!has_collection_stalled(&run(60, |at| 15_000 * at.min(35))));
    assert!(!has_collection_stalled(&run(30, every_edit)));
    assert!(!has_collection_stalled(&Measured { is_calm: false, ..run(60, every_edit) }));
}
