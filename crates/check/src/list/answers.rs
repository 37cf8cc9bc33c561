//! Each answer by itself: whether it has the right shape, and whether an error had a cause.

use foldhash::{HashMap, HashMapExt, HashSet};
use trellis_api::ErrorCode;

use super::timeline::Timeline;
use crate::circumstances::Circumstances;
use crate::history::{Answer, Attempt, Call, Code, Outcome, SyncLevel, Verdict};
use crate::{Promise, Report};

const LONGEST_NAME: usize = 256;
const LARGEST_AMOUNT: i64 = 1_000_000_000;
const MOST_ITEMS: usize = 50_000;
/// Longer tokens than this, in all, may fairly be turned away for their size.
const MODEST_TOKEN: usize = 4096;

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
                let flaw = flaw(attempt);
                report.demand(Promise::WellFormed, flaw.is_none(), || (flaw.unwrap_or_default(), [attempt]));
            }
        }
    }
}

/// Whether the API lets the request in, leaving its id and token aside.
pub fn is_valid(attempt: &Attempt) -> bool {
    let is_name = |name: &str| (1..=LONGEST_NAME).contains(&name.len());
    is_name(&attempt.list)
        && match &attempt.call {
            Call::Add { item, quantity } | Call::Set { item, quantity } => {
                is_name(item) && (1..=LARGEST_AMOUNT).contains(quantity)
            }
            Call::Change { item, by } => is_name(item) && (-LARGEST_AMOUNT..=LARGEST_AMOUNT).contains(by),
            Call::Remove { item } => is_name(item),
            Call::Claim { item, shopper, .. } | Call::Release { item, shopper, .. } => {
                is_name(item) && is_name(shopper)
            }
            Call::Checkout { shopper, .. } => is_name(shopper),
            Call::Read | Call::OrderedRead | Call::GetOutcome => true,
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
    let Outcome { verdict, position, stamp, holder, quantity, receipt, .. } = outcome;
    let fields_fit = match (call, verdict) {
        (Call::Claim { shopper, .. }, Verdict::Won) => {
            holder.as_ref() == Some(shopper) && *quantity > Some(0)
        }
        (Call::Claim { .. }, Verdict::Lost) => holder.is_some(),
        (Call::Claim { .. }, Verdict::Absent) => true,
        (Call::Release { .. }, Verdict::Released | Verdict::NotHeld) => true,
        (Call::Checkout { .. }, Verdict::Won | Verdict::Lost) => true,
        _ => false,
    };
    let buys = matches!((call, verdict), (Call::Checkout { .. }, Verdict::Won));
    fields_fit && receipt.is_some() == buys && *position > 0 && !stamp.is_empty()
}

/// What is known of a list that could justify an error.
struct Causes<'a> {
    timeline: &'a Timeline<'a>,
    run: &'a Circumstances,
    by_id: HashMap<&'a str, Vec<&'a Attempt>>,
    may_be_full: bool,
}

impl<'a> Causes<'a> {
    fn new(timeline: &'a Timeline<'a>, run: &'a Circumstances) -> Self {
        let mut by_id = HashMap::<_, Vec<_>>::new();
        for (_, attempt) in timeline.iter().filter(|(_, attempt)| !attempt.id.is_empty()) {
            by_id.entry(attempt.id.as_str()).or_default().push(attempt);
        }
        let items = || timeline.iter().filter_map(|(_, attempt)| attempt.call.item()).collect::<HashSet<_>>();
        let may_be_full = timeline.attempts.len() >= MOST_ITEMS && items().len() >= MOST_ITEMS;
        Self { timeline, run, by_id, may_be_full }
    }

    fn under_id(&self, attempt: &Attempt) -> &[&'a Attempt] {
        self.by_id.get(attempt.id.as_str()).map_or(&[], Vec::as_slice)
    }

    /// Why this error cannot be right.
    fn objection(&self, index: usize, code: ErrorCode) -> Option<&'static str> {
        let (attempt, link) = (self.timeline.attempts[index], &self.timeline.links[index]);
        let (call, same_id) = (&attempt.call, self.under_id(attempt));
        let plain_token = link.traced && attempt.token.len() <= MODEST_TOKEN;
        let memory_us = if call.is_edit() { self.run.edit_memory_us } else { self.run.outcome_memory_us };
        let first_sent_us = same_id.iter().map(|other| other.sent_us).min().unwrap_or(attempt.sent_us);
        // Half the memory, since an id is made a little before it is sent, and by another clock.
        let id_is_young = self.run.latest(attempt.answered_us).saturating_sub(first_sent_us) < memory_us / 2;
        let (unjustified, why) = match code {
            ErrorCode::Invalid => {
                let is_v7 = uuid::Uuid::try_parse(&attempt.id).is_ok_and(|id| id.get_version_num() == 7);
                let good_id = is_v7 || (attempt.id.is_empty() && *call != Call::GetOutcome);
                (is_valid(attempt) && plain_token && good_id, "the request is valid and its token is genuine")
            }
            ErrorCode::NotFound => {
                let mut outcomes = same_id.iter().filter_map(|other| other.answer.outcome());
                let covered = outcomes.any(|outcome| outcome.position <= link.floor.position);
                (*call != Call::GetOutcome || (covered && id_is_young), "the token covers what was asked for")
            }
            ErrorCode::IdReused => {
                let is_other = |other: &&Attempt| other.call != *call && other.call != Call::GetOutcome;
                (!same_id.iter().any(is_other), "no other request had that id")
            }
            ErrorCode::IdExpired => {
                let was_sent = same_id.iter().any(|other| other.call != Call::GetOutcome);
                (id_is_young && was_sent, "the id is young")
            }
            ErrorCode::TooLarge => (
                is_valid(attempt) && plain_token && !(call.is_edit() && self.may_be_full),
                "nothing is large",
            ),
            ErrorCode::SessionLost => {
                let disk_failed = self.run.any_disk_failed_by(attempt.answered_us);
                (
                    link.traced && (attempt.token.is_empty() || !disk_failed),
                    "no disk behind the token was lost",
                )
            }
            ErrorCode::NotAllHeard => (call.sync() != Some(SyncLevel::All), "`sync` was not `all`"),
            ErrorCode::NoMajority => (call.is_edit() || *call == Call::Read, "the request needs no majority"),
            ErrorCode::SessionUnreachable | ErrorCode::Behind if call.is_edit() => {
                (true, "an edit never waits")
            }
            ErrorCode::SessionUnreachable | ErrorCode::Behind => {
                let may_be_refilling = code == ErrorCode::Behind && self.run.may_lack_list(attempt);
                (
                    attempt.token.is_empty() && !may_be_refilling && !attempt.route.through_library,
                    "no token was sent",
                )
            }
            ErrorCode::NoReplica => {
                (!self.run.may_lack_replica(attempt), "the node holds a replica, and was not stopping")
            }
            ErrorCode::DiskFull => (*call == Call::Read, "a full disk still serves reads"),
            _ => return None,
        };
        unjustified.then_some(why)
    }
}
