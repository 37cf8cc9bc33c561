//! How long an emptied node took to refill, and how claims fared meanwhile against the time before.

use super::{Found, Run, STRUCK_AHEAD_S, ratio};
use crate::faults::Fault;
use crate::report::Second;

pub(super) fn figures(run: &Run) -> Found {
    let (_, refill) = run.spans().find(|(fault, _)| matches!(fault, Fault::Wipe(_)))?;
    let claims = |second: &Second| second.claims_in(u8::MAX);
    let usual = run.p99(0.0..refill.start - STRUCK_AHEAD_S, claims);
    let during = run.p99(refill.clone(), claims);
    Some(vec![
        ("usual_claim_p99_ms", usual),
        ("refill_claim_p99_ms", during),
        ("refill_claim_p99_ratio", ratio(during, usual)),
        ("refill_s", refill.end - refill.start),
    ])
}
