//! What a cluster carries as the load rises in steps, and how soon it is itself again after the last.

use super::{Found, Run, ratio};
use crate::report::{Op, Second, Waits};
use crate::scenario::Surge;

const BACK_TO_NORMAL: f64 = 1.5;

pub(super) fn figures(run: &Run) -> Found {
    let surges = &run.0.run.surges;
    let (first, last) = (surges.first()?, surges.last()?);
    // In a step's first second, queues are still filling.
    let per_second = |surge: &Surge| {
        let all = run.waits(surge.from_s + 1.0..surge.until_s, |second| Waits::sum(&second.ops));
        let seconds = run.seconds(surge.from_s + 1.0..surge.until_s).count().max(1) as f64;
        ((all.answered() + all.failed) as f64 / seconds, all.answered() as f64 / seconds)
    };
    let best = surges.iter().map(|surge| per_second(surge).1).fold(0.0, f64::max);
    let (offered, succeeded) = per_second(last);
    // On a shared machine the nodes' part of a core varies, and then these say more than the rates do.
    let cpu_us_each = |surge: &Surge| {
        let spent: Vec<_> =
            run.seconds(surge.from_s + 2.0..surge.until_s + 1.0).map(|it| it.cpu_seconds).collect();
        ratio(spent.iter().sum::<f64>() * 1e6, per_second(surge).1 * spent.len() as f64)
    };
    let least_cpu_us = surges.iter().map(cpu_us_each).fold(f64::INFINITY, f64::min);
    let recovery_s = |op: Op| {
        let pick = |second: &Second| second.op(op).clone();
        let usual =
            run.seconds(0.0..first.from_s).map(|second| pick(second).quantile_ms(0.99)).fold(0.0, f64::max);
        run.recovery_s(last.until_s..run.end_s(), BACK_TO_NORMAL * usual, pick)
    };
    Some(vec![
        ("best_per_s", best),
        ("best_cpu_us_per_success", least_cpu_us),
        ("overload_cpu_us_per_success", cpu_us_each(last)),
        ("overload_offered_vs_best", ratio(offered, best)),
        ("overload_succeeded_vs_best", ratio(succeeded, best)),
        (
            "overload_recovery_s",
            [Op::Edit, Op::Read, Op::Claim].map(recovery_s).into_iter().fold(0.0, f64::max),
        ),
    ])
}
