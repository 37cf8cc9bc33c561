//! Each answer by itself: whether it has the right shape, and whether an error had a cause.

use foldhash::{HashMap, HashMapExt, HashSet};
use trellis_api::ErrorCode;

use super::edits::{Ack, FOLD_AFTER, Name};
use super::timeline::{Timeline, position_shown};
use crate::circumstances::Circumstances;
use crate::history::{Answer, Attempt, Call, Code, Numbered, Outcome, SyncLevel, Verdict};
use crate::{Promise, Report};

const LONGEST_NAME: usize = 256;
const LONGEST_WRITER: usize = 64;
const NUMBERS: std::ops::Range<u64> = 1..1 << 53;
const LARGEST_AMOUNT: i64 = 1_000_000_000;
/// By how much a node's sound clock may be ahead of the recorder's.
const CLOCK_ERROR_US: u64 = 2_000_000;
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
                if attempt.id.is_empty() && attempt.numbered.is_some() {
                    causes.get_or_insert_with(|| Causes::new(timeline, run)).check_number(attempt, report);
                }
                let flaw = flaw(attempt);
                report.demand(Promise::WellFormed, flaw.is_none(), || (flaw.unwrap_or_default(), [attempt]));
            }
        }
    }
}

/// Whether the API lets the request in, leaving its id and token aside.
pub fn is_valid(attempt: &Attempt) -> bool {
    let is_name = |name: &str| (1..=LONGEST_NAME).contains(&name.len());
    let is_place =
        |it: &Numbered| (1..=LONGEST_WRITER).contains(&it.writer.len()) && NUMBERS.contains(&it.number);
    is_name(&attempt.list)
        && attempt.numbered.as_ref().is_none_or(is_place)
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
    by_name: HashMap<Name<'a>, Vec<&'a Attempt>>,
    may_be_full: bool,
}

impl<'a> Causes<'a> {
    fn new(timeline: &'a Timeline<'a>, run: &'a Circumstances) -> Self {
        let mut by_name = HashMap::<_, Vec<_>>::new();
        for (_, attempt) in timeline.iter() {
            Name::of(attempt).into_iter().for_each(|name| by_name.entry(name).or_default().push(attempt));
        }
        let items = || timeline.iter().filter_map(|(_, attempt)| attempt.call.item()).collect::<HashSet<_>>();
        let may_be_full = timeline.attempts.len() >= MOST_ITEMS && items().len() >= MOST_ITEMS;
        Self { timeline, run, by_name, may_be_full }
    }

    fn under_id(&self, attempt: &'a Attempt) -> &[&'a Attempt] {
        Name::of(attempt).and_then(|name| self.by_name.get(&name)).map_or(&[], Vec::as_slice)
    }

    /// An id is as old as the time in it says, or as its first sending if that is earlier.
    fn is_young(&self, attempt: &'a Attempt) -> bool {
        let made = uuid::Uuid::try_parse(&attempt.id).ok().and_then(|id| id.get_timestamp());
        let made_us =
            made.map(|time| time.to_unix()).map(|(s, ns)| s.saturating_mul(1_000_000) + u64::from(ns / 1000));
        let first_sent_us =
            self.under_id(attempt).iter().map(|other| other.sent_us).min().unwrap_or(attempt.sent_us);
        let since_1970 = |us: u64| us.saturating_add(self.run.zero_us);
        let born_us = made_us.unwrap_or(u64::MAX).min(since_1970(first_sent_us));
        let memory_us =
            if attempt.call.is_edit() { self.run.edit_memory_us } else { self.run.outcome_memory_us };
        // The id was made by another clock than the node's. No leap of any clock excuses more than this.
        let allowance_us =
            if self.run.node_clocks_skewed { memory_us / 2 } else { CLOCK_ERROR_US.min(memory_us / 20) };
        since_1970(self.run.latest(attempt.answered_us)).saturating_sub(born_us) < memory_us - allowance_us
    }

    /// Whether the id's outcome, or a later position, had been shown to the session or before the attempt was sent.
    fn was_decided(&self, index: usize) -> bool {
        let attempt = self.timeline.attempts[index];
        self.under_id(attempt).iter().find_map(|other| other.answer.outcome()).is_some_and(|outcome| {
            let mut earlier =
                self.timeline.attempts.iter().filter(|it| self.run.precedes(it.answered_us, attempt.sent_us));
            outcome.position <= self.timeline.links[index].floor.position
                || earlier.any(|it| position_shown(it) >= Some(outcome.position))
        })
    }

    fn has_young_token(&self, index: usize) -> bool {
        let (attempt, link) = (self.timeline.attempts[index], &self.timeline.links[index]);
        let age_us = |&parent: &usize| {
            self.run.latest(attempt.answered_us).saturating_sub(self.timeline.attempts[parent].sent_us)
        };
        link.traced
            && link.parents.iter().map(age_us).max().is_some_and(|age_us| age_us <= self.run.edit_memory_us)
    }

    /// A replica knows the body of an increase that it took and that nothing can have removed, bought or summed.
    fn check_number(&self, accepted: &'a Attempt, report: &mut Report) {
        let is_known = |first: &&&Attempt| {
            let sent = self
                .timeline
                .attempts
                .iter()
                .filter(|it| !self.run.precedes(accepted.answered_us, it.sent_us));
            let related = sent
                .filter(|it| it.call.item() == first.call.item() || matches!(it.call, Call::Checkout { .. }));
            let only_adds = |it: &Attempt| matches!(it.call, Call::Add { .. } | Call::Change { by: 1.., .. });
            first.call != accepted.call
                && first.answer.token().is_some()
                && self.run.precedes(first.answered_us, accepted.sent_us)
                && accepted.answered_us - first.sent_us < self.run.number_memory_us
                && Ack { attempt: first, custody: self.run.custody(first) }.was_held_for(
                    accepted,
                    accepted.answered_us,
                    self.run,
                )
                && related.enumerate().all(|(count, it)| count < FOLD_AFTER && only_adds(it))
        };
        if let Some(first) = self.under_id(accepted).iter().find(is_known) {
            let what = "a replica took two different edits under one number";
            report.violated(Promise::EditsCountOnce, what, [Attempt::clone(first), accepted.clone()]);
        }
    }

    /// Why this error cannot be right.
    fn objection(&self, index: usize, code: ErrorCode) -> Option<&'static str> {
        let (attempt, link) = (self.timeline.attempts[index], &self.timeline.links[index]);
        let (call, same_id) = (&attempt.call, self.under_id(attempt));
        let plain_token = link.traced && attempt.token.len() <= MODEST_TOKEN;
        let (unjustified, why) = match code {
            ErrorCode::Invalid => {
                let is_v7 = uuid::Uuid::try_parse(&attempt.id).is_ok_and(|id| id.get_version_num() == 7);
                let good_id = is_v7 || (attempt.id.is_empty() && *call != Call::GetOutcome);
                (is_valid(attempt) && plain_token && good_id, "the request is valid and its token is genuine")
            }
            ErrorCode::NotFound => {
                (*call != Call::GetOutcome || self.was_decided(index), "the id had been decided")
            }
            ErrorCode::TokenTooOld
                if !matches!(call, Call::Remove { .. } | Call::Set { .. } | Call::Change { by: ..0, .. }) =>
            {
                (true, "the request takes nothing away")
            }
            ErrorCode::TokenTooOld if attempt.route.through_library => return None,
            ErrorCode::TokenTooOld if !attempt.only_seen => (true, "the edit is not `only_seen`"),
            ErrorCode::TokenTooOld => (self.has_young_token(index), "the token is young"),
            ErrorCode::IdReused => {
                let is_other = |other: &&Attempt| other.call != *call && other.call != Call::GetOutcome;
                (!same_id.iter().any(is_other), "no other request had that name")
            }
            // Such clocks may keep a young id from running. They may not hide that it has run.
            ErrorCode::IdExpired if attempt.route.misled_by_clocks => (
                same_id.iter().any(|other| other.answer.outcome().is_some()),
                "the id is young, and has an outcome",
            ),
            ErrorCode::IdExpired => {
                let was_sent = same_id.iter().any(|other| other.call != Call::GetOutcome);
                (self.is_young(attempt) && was_sent, "the id is young")
            }
            ErrorCode::TooLarge => (
                is_valid(attempt) && plain_token && !(call.is_edit() && self.may_be_full),
                "nothing is large",
            ),
            ErrorCode::SessionLost if attempt.route.through_library => {
                (!self.run.any_disk_failed_by(attempt.answered_us), "no disk was lost")
            }
            ErrorCode::SessionLost => {
                let disk_failed = self.run.any_disk_failed_by(attempt.answered_us);
                (
                    link.traced && (attempt.token.is_empty() || !disk_failed),
                    "no disk behind the token was lost",
                )
            }
            ErrorCode::NotAllHeard => (call.sync() != Some(SyncLevel::All), "`sync` was not `all`"),
            ErrorCode::NoMajority if self.run.was_healthy_for(attempt) => (true, "the cluster was healthy"),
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
