//! How claims fared while nodes joined and left, against the time before.

use super::{Found, Run, ratio};
use crate::faults::FULLEST;
use crate::report::{Second, Waits};

pub(super) fn figures(run: &Run) -> Found {
    let changes: Vec<_> = run.spans().filter(|(fault, _)| fault.is_about_spares()).collect();
    let claims = |second: &Second| second.claims_in(u8::MAX);
    let usual = run.p99(0.0..changes.first()?.1.start, claims);
    let during: Vec<_> = changes.iter().map(|(_, span)| run.waits(span.clone(), claims)).collect();
    let worst = during.iter().map(|waits: &Waits| waits.quantile_ms(0.99)).fold(0.0, f64::max);
    let fullest = run.0.tally.seconds.values().filter_map(|second| second.counts.get(FULLEST)).max();
    Some(vec![
        ("usual_claim_p99_ms", usual),
        ("change_claim_p99_ms", worst),
        ("change_claim_p99_ratio", ratio(worst, usual)),
        ("longest_change_s", changes.iter().map(|(_, span)| span.end - span.start).fold(0.0, f64::max)),
        ("fullest_node_ratio", fullest.map_or(0.0, |permille| *permille as f64 / 1000.0)),
    ])
}
