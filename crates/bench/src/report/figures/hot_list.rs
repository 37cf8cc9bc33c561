//! What a hot list gets, and what it costs everyone else. "Usual" is the time before its first phase.

use std::ops::Range;

use super::{Found, Run, STRUCK_AHEAD_S, ratio};
use crate::cast::{FLOOD_OVERLOADED, HOT_CLAIMS, NEIGHBOUR_CLAIMS, NEIGHBOURS_OVERLOADED};
use crate::report::{Second, Waits};

/// With a replica gone, claims may take a second round trip.
const BACK_TO_NORMAL: f64 = 2.0;

pub(super) fn figures(run: &Run) -> Found {
    let hot_list = run.0.run.hot_list.as_ref()?;
    let (first, last) = (hot_list.phases.first()?, hot_list.phases.last()?);
    let failures: Vec<_> = run.spans().filter(|(fault, _)| !fault.is_repair()).collect();
    let usual = 0.0..first.from_s;
    let calm = first.from_s
        ..failures.first().map_or(first.until_s, |(_, span)| first.until_s.min(span.start - STRUCK_AHEAD_S));
    let (hot, neighbours) = (|it: &Second| it.group(HOT_CLAIMS), |it: &Second| it.group(NEIGHBOUR_CLAIMS));
    let overlapping = |second: &Second, wanted: &dyn Fn(u8) -> bool| {
        Waits::sum(second.claims_by_overlap.iter().filter(|(bits, _)| wanted(**bits)).map(|(_, waits)| waits))
    };
    let others = |second: &Second| second.claims_in(u8::MAX);
    let usual_p99 = run.p99(usual.clone(), others);
    let same_shard = ratio(run.p99(calm.clone(), neighbours), run.p99(usual, neighbours));
    let (mut apart, mut recovery_s) = (Waits::default(), 0.0f64);
    for (fault, span) in &failures {
        let failed = run.regions_of(fault.names());
        apart.merge(&run.waits(span.clone(), |second| overlapping(second, &|bits| bits & failed == 0)));
        let sharing = |second: &Second| overlapping(second, &|bits| bits & failed != 0);
        recovery_s = recovery_s.max(run.recovery_s(span.clone(), BACK_TO_NORMAL * usual_p99, sharing));
    }
    let apart = ratio(apart.quantile_ms(0.99), usual_p99);
    let fastest = run.waits(last.from_s..last.until_s, hot);
    // With `--duration`, the phase may cover its first and last second only in part.
    let whole = last.from_s.ceil()..last.until_s.floor();
    let per_s = run.waits(whole.clone(), hot).answered() as f64 / (whole.end - whole.start).max(1.0);
    let flood = hot_list.flood.from_s..hot_list.flood.until_s;
    Some(vec![
        ("hot_p99_ms", run.p99(calm, hot)),
        ("hot_worst_10s_p99_ms", run.worst_10s_p99(first.from_s..first.until_s, hot)),
        ("hot_gap_ms", longest_gap_ms(run, first.from_s..first.until_s)),
        ("hot_failed", run.waits(first.from_s..first.until_s, hot).failed as f64),
        (
            "hot_session_unreachable",
            run.count(0.0..run.end_s(), &format!("{HOT_CLAIMS}_session_unreachable")),
        ),
        ("hottest_per_s", per_s),
        ("hottest_p99_ms", fastest.quantile_ms(0.99)),
        ("bystander_p99_ratio", same_shard.max(apart)),
        ("others_p99_ratio", ratio(run.p99(first.from_s..last.until_s, others), usual_p99)),
        ("same_shard_p99_ratio", same_shard),
        ("other_nodes_p99_ratio", apart),
        ("sharers_recovery_s", recovery_s),
        (FLOOD_OVERLOADED, run.count(0.0..run.end_s(), FLOOD_OVERLOADED)),
        (NEIGHBOURS_OVERLOADED, run.count(0.0..run.end_s(), NEIGHBOURS_OVERLOADED)),
        ("flood_neighbours_p99_ms", run.p99(flood, neighbours)),
    ])
}

fn longest_gap_ms(run: &Run, span: Range<f64>) -> f64 {
    let (from, until) = ((span.start * 1e3) as u32, (span.end * 1e3) as u32);
    let moments = run.0.findings.decisions_ms.range(from..until.max(from)).copied().chain([until]);
    moments.fold((from, 0), |(last, longest), now| (now, longest.max(now.saturating_sub(last)))).1.into()
}
