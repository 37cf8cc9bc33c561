//! A round has one receipt: that of the checkout which won it. It can be had for a day.

use std::collections::BTreeMap;

use trellis_api::ErrorCode;

use super::steps::Steps;
use super::timeline::Timeline;
use crate::circumstances::Circumstances;
use crate::history::{Answer, Attempt, Call, Verdict};
use crate::{Promise, Report};

const KEPT_US: u64 = 24 * 3600 * 1_000_000;

pub fn check(timeline: &Timeline, steps: &Steps, run: &Circumstances, report: &mut Report) {
    let mut by_round = BTreeMap::new();
    for step in steps.taken.values().filter(|step| step.outcome.verdict == Verdict::Won) {
        if let Call::Checkout { shopper, round, .. } = step.call {
            by_round.insert(*round, ((shopper, step.outcome), timeline.attempts[step.answer]));
        }
    }
    for (_, attempt) in timeline.iter() {
        let Answer::Bought { shopper, outcome, .. } = &attempt.answer else { continue };
        let items = outcome.receipt.as_ref().map(|it| &it.items);
        let may_have_won = |it: &&Attempt| {
            matches!(&it.call, Call::Checkout { shopper: buyer, round, expect, .. }
                if buyer == shopper && *round == outcome.round && (expect.is_none() || expect.as_ref() == items))
                && !run.precedes(attempt.answered_us, it.sent_us)
        };
        if !by_round.contains_key(&outcome.round) {
            let has_cause =
                !steps.taken.contains_key(&outcome.position) && steps.in_doubt.iter().any(may_have_won);
            report.demand(Promise::NothingInvented, has_cause, || {
                ("no checkout can have this receipt", [attempt])
            });
        }
        let shown = (shopper, &**outcome);
        let (known, first) = *by_round.entry(outcome.round).or_insert((shown, attempt));
        report.demand(Promise::OutcomesNeverChange, known == shown, || {
            ("a round has two receipts", [first, attempt])
        });
    }
}

/// Why `not_found` or `id_expired` cannot be right.
pub fn objection(
    timeline: &Timeline,
    run: &Circumstances,
    lookup: &Attempt,
    round: u64,
    code: ErrorCode,
) -> Option<&'static str> {
    let mut attempts = timeline.attempts.iter();
    if code == ErrorCode::NotFound {
        let shows_its_end = |answer: &Answer| {
            answer.list().is_some_and(|list| list.round > round)
                || answer.outcome().is_some_and(|it| it.round > round || it.round == round && it.ends_round())
        };
        let had_ended =
            attempts.any(|it| run.precedes(it.answered_us, lookup.sent_us) && shows_its_end(&it.answer));
        return had_ended.then_some("the round had ended");
    }
    // A round that an erase has ended has no receipt.
    let may_have_erased = |it: &&Attempt| {
        super::erasures::may_have_erased(it, lookup, run)
            && it.answer.outcome().is_none_or(|it| it.round == round)
    };
    if timeline.attempts.iter().any(may_have_erased) {
        return None;
    }
    let may_be_old = attempts.any(|it| {
        matches!(it.call, Call::Checkout { round: named, .. } if named == round)
            && !it.answer.is_refusal()
            && run.is_aged(run.born_us(it, it.sent_us), lookup.answered_us, KEPT_US)
    });
    (!may_be_old).then_some("no checkout of that round is a day old")
}
