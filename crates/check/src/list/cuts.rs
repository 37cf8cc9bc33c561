//! What a noted cut rules out: an order agreed by its smaller side, and news crossing it or being said to.

use trellis_api::ErrorCode;

use super::steps::Steps;
use super::timeline::Timeline;
use crate::circumstances::{Circumstances, Side};
use crate::history::{Answer, Attempt, Call, Code, SyncLevel};
use crate::{Promise, Report};

/// How far back a session's past is searched before it is taken to have heard the news.
const MOST_ANCESTORS: usize = 500;

pub fn check_minorities(timeline: &Timeline, steps: &Steps, run: &Circumstances, report: &mut Report) {
    let attempts = &timeline.attempts;
    let is_stranded = |attempt: &Attempt, answered_us| {
        run.sides_of(attempt).any(|side| side.is_minority() && run.precedes(answered_us, side.until_us))
    };
    for step in steps.taken.values() {
        let answer = attempts[step.answer];
        if step.causes.iter().all(|&cause| is_stranded(attempts[cause], answer.answered_us)) {
            let proof = step.causes.iter().map(|&cause| attempts[cause]).chain([answer]).cloned();
            report.violated(
                Promise::MinorityRefuses,
                "an operation was ordered on the smaller side of a cut",
                proof,
            );
        }
    }
    for &attempt in attempts {
        if let Answer::Error(Code(code @ (ErrorCode::NotFound | ErrorCode::IdExpired))) = attempt.answer
            && !attempt.call.is_edit()
        {
            report.demand(Promise::MinorityRefuses, !is_stranded(attempt, attempt.answered_us), || {
                (
                    format!("`{}` was said on the smaller side of a cut, which cannot know", code.name()),
                    [attempt],
                )
            });
        }
        if (attempt.call.is_ordered() || attempt.call == Call::OrderedRead)
            && is_stranded(attempt, attempt.answered_us)
        {
            report.demand(Promise::MinorityRefuses, !matches!(attempt.answer, Answer::Shown { .. }), || {
                ("an ordered read was answered on the smaller side of a cut", [attempt])
            });
        }
    }
}

/// Whatever was asked and answered during a cut cannot have heard the other side, and must say so.
pub fn check_unheard(timeline: &Timeline, steps: &Steps, run: &Circumstances, report: &mut Report) {
    let operations = steps.taken.values().filter_map(|step| step.first_hand).map(|at| timeline.attempts[at]);
    let reads = timeline.attempts.iter().copied();
    let reads = reads.filter(|read| read.call == Call::OrderedRead && read.answer.list().is_some());
    for attempt in operations.chain(reads).filter(|it| it.call.sync() != Some(SyncLevel::Session)) {
        let lasts = |side: &&Side| !side.is_minority() && run.precedes(attempt.answered_us, side.until_us);
        for side in run.sides_of(attempt).filter(lasts) {
            let named = side.others.iter().all(|region| attempt.answer.unheard().contains(region));
            report.demand(Promise::UnheardIsTrue, named, || {
                (
                    format!("{} lay across a cut, and cannot have been heard", side.others.join(", ")),
                    [attempt],
                )
            });
        }
    }
}

/// Whether all the `attempts` were served across the cut from `side`, with tokens that can cover
/// nothing that was sent to `side` from `sent_us` on.
pub fn never_heard(
    attempts: &[usize],
    side: &Side,
    sent_us: u64,
    timeline: &Timeline,
    run: &Circumstances,
) -> bool {
    let mut unvisited = attempts.to_vec();
    for _ in 0..MOST_ANCESTORS {
        let Some(at) = unvisited.pop() else { return true };
        let (attempt, link) = (timeline.attempts[at], &timeline.links[at]);
        let is_answered = attempt.answer.token().is_some();
        if is_answered && run.precedes(attempt.answered_us, sent_us) {
            continue;
        }
        let is_across = side.others.contains(&attempt.route.region);
        if !(is_answered && is_across && link.traced && run.precedes(attempt.answered_us, side.until_us)) {
            return false;
        }
        unvisited.extend(&link.parents);
    }
    false
}
