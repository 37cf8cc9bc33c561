//! How claims fared from each fault to the next. Refusals with `session_unreachable` are counted apart if they
//! are the promised answer: the session has seen another's edit that only the failed node has.

use serde::Serialize;

use super::{Found, Run, STRUCK_AHEAD_S, ratio};
use crate::faults::Fault;
use crate::report::{Measured, Op, Second, UNKNOWN_THEN_UNREACHABLE};

/// What the cluster gets to notice a fault and to work around it.
const SETTLING_S: f64 = 3.0;

#[derive(Serialize)]
pub struct Stretch {
    pub fault: String,
    pub from_s: f64,
    pub until_s: f64,
    pub worst_10s_p99_ms: f64,
    /// After the first three seconds.
    pub settled_p99_ms: f64,
    /// The same, of shoppers outside the regions that the fault names.
    pub others_p99_ms: f64,
    /// Until an edit shows everywhere, after the first three seconds too.
    pub visible_p99_ms: f64,
    pub edit_p99_ms: f64,
    pub read_p99_ms: f64,
    pub server_cores: f64,
    pub wan_bytes_per_s: f64,
    pub failed_edits_and_reads: u64,
    /// Failed calls of all kinds, in two parts: those that the promises demand, and the rest.
    pub demanded_failures: u64,
    pub other_failures: u64,
    pub claims: u64,
    pub unheard: u64,
    pub failed: u64,
    /// Of `failed`: an attempt was in doubt, and the session's edits were then out of reach.
    pub unknown_then_unreachable: u64,
    pub session_unreachable: u64,
}

pub fn stretches(measured: &Measured) -> Vec<Stretch> {
    let run = Run(measured);
    let stretch = |(fault, span): (&Fault, std::ops::Range<f64>)| {
        let (all, struck) = (|second: &Second| second.claims_in(u8::MAX), run.regions_of(fault.names()));
        let settled = span.start + SETTLING_S..span.end - STRUCK_AHEAD_S;
        let mean = |part: fn(&Second) -> f64| {
            ratio(run.seconds(settled.clone()).map(part).sum(), run.seconds(settled.clone()).count() as f64)
        };
        let local_failures = |second: &Second| second.op(Op::Edit).failed + second.op(Op::Read).failed;
        let failures = run.seconds(span.clone()).flat_map(|second| &second.ops).map(|waits| waits.failed);
        let demanded_failures = run.seconds(span.clone()).map(|second| second.demanded).sum();
        Stretch {
            demanded_failures,
            other_failures: failures.sum::<u64>() - demanded_failures,
            fault: fault.describe(),
            from_s: span.start,
            until_s: span.end,
            worst_10s_p99_ms: run.worst_10s_p99(span.clone(), all),
            settled_p99_ms: run.p99(settled.clone(), all),
            visible_p99_ms: run.p99(settled.clone(), |second| second.visible.clone()),
            edit_p99_ms: run.p99(settled.clone(), |second| second.op(Op::Edit).clone()),
            read_p99_ms: run.p99(settled.clone(), |second| second.op(Op::Read).clone()),
            server_cores: mean(|second| second.cpu_seconds),
            wan_bytes_per_s: mean(|second| second.wan_bytes),
            failed_edits_and_reads: run.seconds(span.clone()).map(local_failures).sum(),
            claims: run.waits(span.clone(), all).answered(),
            unheard: run.seconds(span.clone()).map(|second| second.claims_with_unheard).sum(),
            others_p99_ms: run.p99(settled, |second| second.claims_in(!struck)),
            failed: run.waits(span.clone(), all).failed,
            unknown_then_unreachable: run.count(span.clone(), UNKNOWN_THEN_UNREACHABLE) as u64,
            session_unreachable: run.seconds(span).flat_map(|second| second.unreachable.values()).sum(),
        }
    };
    run.spans().map(stretch).collect()
}

pub(super) fn figures(run: &Run) -> Found {
    let all: Vec<_> = run.spans().map(|(fault, _)| fault).zip(stretches(run.0)).collect();
    if all.is_empty() || run.0.run.outage.is_some() || run.0.run.hot_list.is_some() {
        return None;
    }
    let down = || {
        all.iter().filter(|(fault, _)| {
            !fault.is_repair()
                && !matches!(fault, Fault::Stutter(_) | Fault::Freeze(_) | Fault::Slow(_) | Fault::Pauses(_))
        })
    };
    let mut figures = vec![
        ("failure_worst_10s_p99_ms", run.worst_10s_p99(0.0..run.end_s(), |second| second.claims_in(u8::MAX))),
        ("down_p99_ms", down().map(|(_, stretch)| stretch.settled_p99_ms).fold(0.0, f64::max)),
        ("failed_claims", all.iter().map(|(_, stretch)| stretch.failed as f64).sum()),
        (
            "unknown_then_unreachable_claims",
            all.iter().map(|(_, stretch)| stretch.unknown_then_unreachable as f64).sum(),
        ),
        (
            "session_unreachable_claims",
            all.iter().map(|(_, stretch)| stretch.session_unreachable as f64).sum(),
        ),
    ];
    let slow = all.iter().find(|(fault, _)| matches!(fault, Fault::Stutter(_)));
    let dead = slow.and_then(|(slow, _)| down().find(|(fault, _)| fault.names() == slow.names()));
    if let Some(((_, slow), (_, dead))) = slow.zip(dead) {
        figures.push(("slow_vs_dead_p99_ratio", ratio(slow.others_p99_ms, dead.others_p99_ms)));
    }
    Some(figures)
}
