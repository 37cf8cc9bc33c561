//! Each answer by itself: whether it has the right shape, and whether an error had a cause.

use super::refusals::Causes;
use super::timeline::Timeline;
use crate::circumstances::Circumstances;
use crate::history::{Answer, Attempt, Call, Code, Numbered, Outcome, SyncLevel, Text, Verdict};
use crate::{Promise, Report};

const LONGEST_NAME: usize = 256;
const LONGEST_WRITER: usize = 64;
const NUMBERS: std::ops::Range<u64> = 1..1 << 53;
const LARGEST_AMOUNT: i64 = 1_000_000_000;
const MAX_TEXT: usize = 4096;
const MAX_BATCH: usize = 100;
const MAX_CLAIMED: usize = 100;
const CLAIM_SECONDS: std::ops::RangeInclusive<u32> = 1..=604_800;
const MAX_AFTER: usize = 1000;

pub fn check(timeline: &Timeline, run: &Circumstances, report: &mut Report) {
    let mut causes = None;
    for (index, attempt) in timeline.iter() {
        report.attempts += 1;
        *report.calls.entry(attempt.call.name()).or_default() += 1;
        report.coverage.untraced_tokens += u64::from(!timeline.links[index].traced);
        match &attempt.answer {
            Answer::None => *report.failures.entry("no_answer").or_default() += 1,
            Answer::Error(Code(code)) => {
                *report.failures.entry(code.name()).or_default() += 1;
                let causes = causes.get_or_insert_with(|| Causes::new(timeline, run));
                let objection = causes.objection(index, *code);
                report.demand(Promise::ErrorsJustified, objection.is_none(), || {
                    let same_id = causes.under_id(attempt).iter().take(3).copied();
                    (
                        format!("`{}`, but {}", code.name(), objection.unwrap_or_default()),
                        same_id.chain([attempt]),
                    )
                });
            }
            _ => {
                if attempt.id.is_empty() && attempt.numbered.is_some() {
                    causes.get_or_insert_with(|| Causes::new(timeline, run)).check_number(attempt, report);
                }
                if !attempt.after.is_empty() {
                    causes.get_or_insert_with(|| Causes::new(timeline, run)).check_after(index, report);
                }
                let flaw = flaw(attempt);
                report.demand(Promise::WellFormed, flaw.is_none(), || (flaw.unwrap_or_default(), [attempt]));
            }
        }
    }
}

/// Whether the API lets the request in, leaving its id and token aside.
pub fn is_valid(attempt: &Attempt) -> bool {
    let is_writer = |it: &Numbered| {
        let has_name = NUMBERS.contains(&it.number) || it.number == 0 && !attempt.id.is_empty();
        (1..=LONGEST_WRITER).contains(&it.writer.len()) && has_name
    };
    is_name(&attempt.list)
        && attempt.numbered.as_ref().is_none_or(is_writer)
        && attempt.after.len() <= MAX_AFTER
        && is_valid_call(&attempt.call)
}

fn is_name(name: &str) -> bool {
    (1..=LONGEST_NAME).contains(&name.len())
}

fn is_valid_call(call: &Call) -> bool {
    call.item().is_none_or(|item| is_name(item))
        && call.timed_claim().is_none_or(|(.., seconds)| CLAIM_SECONDS.contains(&seconds))
        && match call {
            Call::Add { quantity, .. } | Call::Set { quantity, .. } => {
                (1..=LARGEST_AMOUNT).contains(quantity)
            }
            Call::Change { by, .. } => (-LARGEST_AMOUNT..=LARGEST_AMOUNT).contains(by),
            Call::Put { field, text, .. } => is_name(field) && text.len() <= MAX_TEXT,
            Call::Unset { field, .. } => is_name(field),
            Call::Batch(parts) => {
                let is_part = |it: &Call| it.is_edit() && !matches!(it, Call::Batch(_)) && is_valid_call(it);
                (1..=MAX_BATCH).contains(&parts.len()) && parts.iter().all(is_part)
            }
            Call::Checkout { shopper, expect: Some(items), .. } => {
                is_name(shopper) && items.iter().all(|(item, quantity)| is_name(item) && *quantity > 0)
            }
            Call::ClaimAll { items, shopper, .. } | Call::Keep { items, shopper, .. } => {
                let is_new_name = |(at, item): (usize, &Text)| is_name(item) && !items[..at].contains(item);
                is_name(shopper)
                    && (1..=MAX_CLAIMED).contains(&items.len())
                    && items.iter().enumerate().all(is_new_name)
            }
            Call::Claim { shopper, .. } | Call::Release { shopper, .. } | Call::Checkout { shopper, .. } => {
                is_name(shopper)
            }
            Call::Remove { .. }
            | Call::Erase { .. }
            | Call::Read
            | Call::OrderedRead
            | Call::GetOutcome
            | Call::GetReceipt { .. } => true,
        }
}

fn flaw(attempt: &Attempt) -> Option<&str> {
    let Attempt { call, answer, .. } = attempt;
    let fits = match answer {
        Answer::Malformed(how) => return Some(how),
        Answer::Edited { .. } => call.is_edit(),
        Answer::Decided { .. } => call.is_ordered(),
        Answer::Shown { .. } => matches!(call, Call::Read | Call::OrderedRead),
        Answer::Recorded { .. } => *call == Call::GetOutcome,
        Answer::Bought { outcome, .. } => {
            *call == Call::GetReceipt { round: outcome.round }
                && outcome.verdict == Verdict::Won
                && outcome.receipt.is_some()
        }
        Answer::None | Answer::Error(_) => true,
    };
    let url_safe = |byte: u8| byte.is_ascii_alphanumeric() || b"-._~".contains(&byte);
    let receipt = answer.outcome().and_then(|outcome| outcome.receipt.as_ref());
    let mut items = answer.list().map(|list| &list.items).into_iter().chain(receipt.map(|it| &it.items));
    if !fits {
        Some("the answer is of another kind than the request")
    } else if !is_valid(attempt) {
        Some("an invalid request was accepted")
    } else if answer.token().is_some_and(|token| token.is_empty() || !token.bytes().all(url_safe)) {
        Some("the token is empty or not URL-safe")
    } else if items.any(|items| items.values().any(|&quantity| quantity < 1)) {
        Some("an item shows with a quantity below 1")
    } else if call.is_ordered() && answer.outcome().is_some_and(|outcome| !outcome_fits(call, outcome)) {
        Some("the outcome's fields do not fit the request and the verdict")
    } else if call.sync() == Some(SyncLevel::All) && !answer.unheard().is_empty() {
        Some("`sync` was `all`, yet regions went unheard")
    } else {
        None
    }
}

fn outcome_fits(call: &Call, outcome: &Outcome) -> bool {
    let Outcome { verdict, position, stamp, holder, quantity, quantities, item, receipt, .. } = outcome;
    let blames_one_of =
        |items: &[Text]| item.as_ref().is_some_and(|it| items.contains(it)) && quantities.is_empty();
    let fields_fit = match (call, verdict) {
        (Call::ClaimAll { items, shopper, .. }, Verdict::Won) => {
            let has_each =
                quantities.len() == items.len() && items.iter().all(|it| quantities.get(it) > Some(&0));
            holder.as_ref() == Some(shopper) && has_each && item.is_none()
        }
        (Call::ClaimAll { items, .. }, Verdict::Lost) => holder.is_some() && blames_one_of(items),
        (Call::ClaimAll { items, .. }, Verdict::Absent) => holder.is_none() && blames_one_of(items),
        (Call::Keep { items, .. }, Verdict::NotHeld) => blames_one_of(items),
        _ if item.is_some() || !quantities.is_empty() => false,
        (Call::Claim { shopper, .. }, Verdict::Won) => {
            holder.as_ref() == Some(shopper) && *quantity > Some(0)
        }
        (Call::Claim { .. }, Verdict::Lost) => holder.is_some(),
        (Call::Claim { .. }, Verdict::Absent) => true,
        (Call::Release { .. }, Verdict::Released | Verdict::NotHeld) => true,
        (Call::Checkout { .. }, Verdict::Won | Verdict::Lost) => true,
        (Call::Keep { .. }, Verdict::Kept) | (Call::Checkout { expect: Some(_), .. }, Verdict::Changed) => {
            true
        }
        (Call::Erase { .. }, Verdict::Erased) => true,
        _ => false,
    };
    let buys = matches!((call, verdict), (Call::Checkout { .. }, Verdict::Won));
    fields_fit && receipt.is_some() == buys && *position > 0 && !stamp.is_empty()
}
