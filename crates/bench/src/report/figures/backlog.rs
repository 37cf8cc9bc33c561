//! The waits on both sides of a long cut: before it, during it, and while its backlog is merged.

use super::{Found, Run, STRUCK_AHEAD_S, WINDOW_S, ratio};
use crate::report::{ENDLESS_MS, Second};

/// The cut-off region's claims must be refused from this age of the cut, and succeed this long after the heal.
const NOTICED_S: f64 = 3.0;

pub(super) fn figures(run: &Run) -> Found {
    let outage = run.0.run.outage?;
    let drain_s = run.0.findings.figures.get("drain_s").map_or(0.0, |seconds| seconds.ceil());
    let (before, cut) =
        (0.0..outage.cut_s - STRUCK_AHEAD_S, outage.cut_s + NOTICED_S..outage.heal_s - STRUCK_AHEAD_S);
    let merge = outage.heal_s..(outage.heal_s + drain_s.max(WINDOW_S as f64)).min(run.end_s());
    let away = 1 << outage.region;
    let worst_vs_usual = |pick: &dyn Fn(&Second) -> _| {
        let usual = run.p99(before.clone(), pick).max(run.p99(cut.clone(), pick));
        ratio(run.worst_10s_p99(merge.clone(), pick), usual)
    };
    let (own_edits, own_claims) = (|it: &Second| it.edits_in(away), |it: &Second| it.claims_in(away));
    let buffered = run.waits(outage.cut_s..outage.heal_s, own_edits);
    let usually_remembered = run
        .seconds(-f64::from(run.0.run.warm_up_s)..outage.cut_s)
        .map(|it| it.remembered_bytes)
        .max()
        .unwrap_or(0);
    let is_uncollected = |second: &Second| second.remembered_bytes > 2 * usually_remembered;
    let after_heal = Vec::from_iter(run.seconds(outage.heal_s..run.end_s()).map(is_uncollected));
    let collected_s = after_heal.iter().rposition(|it| *it).map_or(0, |last| last + 1);
    Some(vec![
        ("collected_s", if collected_s < after_heal.len() { collected_s as f64 } else { ENDLESS_MS }),
        ("backlog_edits", buffered.answered() as f64),
        ("cut_edits_failed", buffered.failed as f64),
        ("cut_edit_p99_ratio", ratio(buffered.quantile_ms(0.99), run.p99(before.clone(), own_edits))),
        ("cut_claims_answered", run.waits(cut.clone(), own_claims).answered() as f64),
        ("cut_others_claim_p99_ms", run.p99(cut.clone(), |second| second.claims_in(!away))),
        ("merge_claim_p99_ratio", worst_vs_usual(&|second| second.claims_in(!away))),
        ("merge_claims_failed", run.waits(merge.clone(), |second| second.claims_in(!away)).failed as f64),
        ("merge_edit_p99_ratio", worst_vs_usual(&|second| second.edits_in(u8::MAX))),
        (
            "healed_claim_p99_ms",
            run.p99(merge.start + NOTICED_S..merge.end, |second| {
                let mut waits = own_claims(second);
                waits.merge(&second.group(crate::cast::HEALED_CLAIMS));
                waits
            }),
        ),
    ])
}
