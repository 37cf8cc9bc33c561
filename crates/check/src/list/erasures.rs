//! An erase takes the outcomes before it, and only an erase does. What it does to items is for [`view`](super::view).

use super::steps::Steps;
use super::timeline::Timeline;
use crate::circumstances::Circumstances;
use crate::history::{Answer, Attempt, Call, Verdict};
use crate::{Promise, Report};

/// No outcome from before an erase is shown under a token that covers the erase, or beside a list that has it.
pub fn check(timeline: &Timeline, steps: &Steps, report: &mut Report) {
    let erases: Vec<_> =
        steps.taken.values().filter(|step| step.outcome.verdict == Verdict::Erased).collect();
    for (index, attempt) in timeline.iter() {
        let (Answer::Decided { outcome, .. }
        | Answer::Recorded { outcome, .. }
        | Answer::Bought { outcome, .. }) = &attempt.answer
        else {
            continue;
        };
        let known =
            timeline.links[index].floor.position.max(attempt.answer.list().map_or(0, |it| it.position));
        if let Some(erase) = erases.iter().rfind(|it| it.outcome.position <= known) {
            report.demand(Promise::RemovalsHold, outcome.position >= erase.outcome.position, || {
                ("an outcome was shown after its list was erased", [timeline.attempts[erase.answer], attempt])
            });
        }
    }
}

pub fn may_have_erased(attempt: &Attempt, before: &Attempt, run: &Circumstances) -> bool {
    matches!(attempt.call, Call::Erase { .. })
        && !attempt.answer.is_refusal()
        && !run.precedes(before.answered_us, attempt.sent_us)
}

/// Why `outcome_erased` cannot be right. `same_id` are the attempts under the id of this one.
pub fn objection(
    timeline: &Timeline,
    run: &Circumstances,
    attempt: &Attempt,
    same_id: &[&Attempt],
) -> Option<&'static str> {
    let asked_for = |other: &&Attempt| match attempt.call {
        Call::GetReceipt { round } => {
            matches!(other.call, Call::Checkout { round: named, .. } if named == round)
        }
        _ => other.call.is_ordered() && same_id.iter().any(|it| std::ptr::eq(*it, *other)),
    };
    let requests: Vec<_> =
        timeline.attempts.iter().copied().filter(|it| asked_for(it) && !it.answer.is_refusal()).collect();
    let is_own = attempt.call.is_ordered();
    let position =
        requests.iter().find_map(|it| it.answer.outcome().filter(|it| is_own || it.verdict == Verdict::Won));
    let is_later = |erase: &&Attempt| {
        may_have_erased(erase, attempt, run)
            && (erase.id != attempt.id || attempt.id.is_empty())
            && erase.answer.outcome().zip(position).is_none_or(|(erase, own)| erase.position > own.position)
    };
    if requests.is_empty() {
        Some("nothing that it asks for can have run")
    } else {
        (!timeline.attempts.iter().any(is_later)).then_some("no erase can have followed it")
    }
}
