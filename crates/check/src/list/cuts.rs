//! What a noted cut rules out: an order agreed by its smaller side, and news crossing it or being said to.

use trellis_api::ErrorCode;

use super::steps::Steps;
use super::timeline::Timeline;
use crate::circumstances::{Circumstances, Side};
use crate::history::{Answer, Attempt, Call, Code, Text};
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
    let mut demand = |sent: &[&Attempt], answer: &Attempt, unheard: &[Text]| {
        let lasts = |side: &&Side| !side.is_minority() && run.precedes(answer.answered_us, side.until_us);
        let sides = sent.iter().take(1).flat_map(|first| run.sides_of(first)).filter(lasts);
        for side in sides.filter(|side| sent.iter().all(|it| run.is_sent_into(it, side))) {
            report.demand(
                Promise::UnheardIsTrue,
                side.others.iter().all(|region| unheard.contains(region)),
                || {
                    let same_id = timeline
                        .attempts
                        .iter()
                        .copied()
                        .filter(|it| !it.id.is_empty() && it.id == answer.id);
                    let what =
                        format!("{} lay across a cut, and cannot have been heard", side.others.join(", "));
                    (what, same_id.take(6).chain([answer]))
                },
            );
        }
    };
    for step in steps.taken.values() {
        let causes: Vec<_> = step.causes.iter().map(|&at| timeline.attempts[at]).collect();
        step.unheard.iter().for_each(|unheard| demand(&causes, timeline.attempts[step.answer], unheard));
    }
    for (_, read) in
        timeline.iter().filter(|(_, read)| read.call == Call::OrderedRead && read.answer.list().is_some())
    {
        demand(&[read], read, read.answer.unheard());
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
        let is_answered = attempt.token_given().is_some();
        if is_answered && run.precedes(attempt.answered_us, sent_us) {
            continue;
        }
        let is_across = side.others.contains(&attempt.route.region);
        let is_traced = link.traced && attempt.answered_token.is_empty();
        if !(is_answered && is_across && is_traced && run.precedes(attempt.answered_us, side.until_us)) {
            return false;
        }
        unvisited.extend(&link.parents);
    }
    false
}
