//! Replays a list's ordered operations, position by position, and holds every verdict and every
//! shown `claims` and `round` against the replay.
//!
//! A position whose outcome no client learned was taken by one of the operations in doubt, or by an expiry. The
//! ledger then keeps every holder that an item may have, until an answer settles it.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use smallvec::{SmallVec, smallvec};

use super::expiry::TimedClaim;
use super::steps::{Step, Steps};
use super::timeline::Timeline;
use crate::circumstances::Circumstances;
use crate::history::{Attempt, Call, List, Outcome, Text, Verdict};
use crate::{Promise, Report};

/// Who may hold an item. `None` is no one.
type Holders<'a> = SmallVec<[Option<&'a Text>; 2]>;

/// All that is known of one position.
#[derive(Default)]
struct Page<'a> {
    step: Option<&'a Step<'a>>,
    lists: Vec<(&'a Attempt, &'a List)>,
}

#[derive(Default)]
struct Ledger<'a> {
    position: u64,
    round: u64,
    /// An item that is not here is free.
    holders: BTreeMap<&'a Text, Holders<'a>>,
    /// The answers that settled each item and the round, for proofs.
    settled_by: HashMap<&'a Text, &'a Attempt>,
    opened_by: Option<&'a Attempt>,
    /// The claims that are known to have won, may still stand and will expire, each with its answer.
    timed: BTreeMap<&'a Text, (TimedClaim<'a>, &'a Attempt)>,
    unexplained: u64,
}

/// What may have taken the positions whose outcomes are unknown.
struct Suspects<'a> {
    in_doubt: &'a [&'a Attempt],
    /// The claims whose time may have come: those that are known to have won, and those in doubt.
    due: BTreeSet<TimedClaim<'a>>,
    due_in_doubt: Vec<TimedClaim<'a>>,
}

pub fn check(timeline: &Timeline, steps: &Steps, run: &Circumstances, report: &mut Report) {
    let mut pages = BTreeMap::<u64, Page>::new();
    for (&position, step) in &steps.taken {
        pages.entry(position).or_default().step = Some(step);
        check_list_after(step, timeline, report);
    }
    for (_, attempt) in timeline.iter() {
        if let Some(list) = attempt.answer.list() {
            pages.entry(list.position).or_default().lists.push((attempt, list));
            if attempt.answer.outcome().is_some_and(|outcome| list.position < outcome.position) {
                report.violated(
                    Promise::ReadsAfterResults,
                    "the list is older than the outcome",
                    [attempt.clone()],
                );
            }
        }
    }

    let mut ledger = Ledger::default();
    // Of the operations and ordered reads so far, the one that was sent last. Every later position was taken after that.
    let mut last_sent: Option<(u64, &Attempt)> = None;
    for (position, page) in pages {
        let (witness, round, before) = match (page.step, page.lists.first()) {
            (Some(step), _) => {
                (timeline.attempts[step.answer], step.outcome.round, position.saturating_sub(1))
            }
            (None, Some(&(attempt, list))) => (attempt, list.round, position),
            (None, None) => continue,
        };
        let sent_in_time =
            steps.in_doubt.partition_point(|it| !run.precedes(witness.answered_us, it.sent_us));
        let in_doubt = &steps.in_doubt[..sent_in_time];
        let gap = before.saturating_sub(ledger.position);
        let is_due = |claim: &TimedClaim| claim.may_have_ended_for(witness, run);
        let mut suspects = Suspects { in_doubt, due: BTreeSet::new(), due_in_doubt: Vec::new() };
        if gap > 0 {
            suspects.due.extend(ledger.timed.values().map(|it| it.0).filter(is_due));
            suspects.due_in_doubt.extend(
                in_doubt.iter().filter_map(|it| TimedClaim::of(&it.call, &it.id, it.sent_us)).filter(is_due),
            );
        }
        if let Some((since_us, later)) = last_sent {
            let expiry = |it: &Attempt| {
                steps.expired.get(it.id.as_str()).copied().filter(|it| run.precedes(it.answered_us, since_us))
            };
            let mut too_late: Vec<_> =
                in_doubt.iter().filter(|_| gap > 0).filter_map(|it| expiry(it)).collect();
            if gap
                <= (in_doubt.len() - too_late.len() + suspects.due.len() + suspects.due_in_doubt.len()) as u64
            {
                too_late.clear();
            }
            too_late.extend(page.step.and_then(|_| expiry(witness)));
            if let Some(&expired) = too_late.first() {
                let proof = [expired, later, witness].map(Attempt::clone);
                report.violated(
                    Promise::RefusedMeansNever,
                    "an operation ran after it got `id_expired`",
                    proof,
                );
            }
        }
        let ordered_reads = page.lists.iter().filter(|(read, _)| read.call == Call::OrderedRead);
        let sent = ordered_reads
            .map(|&(read, _)| (read.sent_us, read))
            .chain(page.step.map(|step| (step.sent_us, witness)));
        last_sent = sent.chain(last_sent).max_by_key(|&(sent_us, _)| sent_us);
        ledger.account_for(gap, &suspects, witness, timeline, report);
        ledger.cross(gap, round, &suspects, witness, report);
        if let Some(step) = page.step {
            ledger.take(step, witness, report);
            if let Some(claim) = TimedClaim::of(step.call, &witness.id, step.sent_us)
                .filter(|_| matches!(step.outcome.verdict, Verdict::Won | Verdict::Kept))
            {
                ledger.timed.extend(claim.items.iter().map(|item| (item, (claim, witness))));
            }
        }
        ledger.position = position;
        for (attempt, list) in page.lists {
            let same_round = list.round == ledger.round;
            report.demand(Promise::OutcomesNeverChange, same_round, || {
                (format!("at position {position} the round is {}", ledger.round), [witness, attempt])
            });
            ledger.compare(&list.claims, attempt, report);
            for (item, (claim, won)) in ledger.timed.iter().filter(|_| attempt.is_final) {
                // Its shopper may have won the item anew, or kept it.
                let is_in_doubt = in_doubt.iter().any(|it| match &it.call {
                    Call::Claim { item: named, shopper, .. } => named == *item && shopper == claim.shopper,
                    Call::ClaimAll { items, shopper, .. } | Call::Keep { items, shopper, .. } => {
                        items.contains(item) && shopper == claim.shopper
                    }
                    _ => false,
                });
                report.demand(
                    Promise::OneWinner,
                    is_in_doubt || !claim.must_have_ended_for(attempt, won, run),
                    || (format!("the claim of {item} did not expire"), [*won, attempt]),
                );
            }
        }
    }
}

/// An outcome and the list that came with it tell one story.
fn check_list_after(step: &Step, timeline: &Timeline, report: &mut Report) {
    let Some(attempt) = step.first_hand.map(|at| timeline.attempts[at]) else { return };
    let Some(list) = attempt.answer.list() else { return };
    let agrees = match (step.call, step.outcome.verdict) {
        (Call::Claim { item, .. }, Verdict::Won) => list.items.get(item) == step.outcome.quantity.as_ref(),
        (Call::Claim { item, .. }, Verdict::Absent) => !list.items.contains_key(item),
        (Call::ClaimAll { items, .. }, verdict) => {
            let Outcome { quantities, item, .. } = step.outcome;
            claimable(items, step.outcome).all(|item| list.items.contains_key(item))
                && quantities.iter().all(|(item, quantity)| list.items.get(item) == Some(quantity))
                && (verdict != Verdict::Absent || item.iter().all(|item| !list.items.contains_key(item)))
        }
        (Call::Keep { items, for_s, .. }, Verdict::Kept) => {
            items.iter().all(|item| list.claim_ends.contains_key(item) == for_s.is_some())
        }
        (Call::Checkout { expect, .. }, Verdict::Changed) => expect.as_ref() != Some(&list.items),
        (Call::Checkout { .. }, Verdict::Won) => {
            let keeps_fields = step.outcome.receipt.as_ref().is_none_or(|it| it.fields == list.fields);
            list.items.is_empty() && list.item_fields.is_empty() && keeps_fields
        }
        (Call::Erase { .. }, _) => {
            list.items.is_empty() && list.item_fields.is_empty() && list.fields.is_empty()
        }
        _ => true,
    };
    report.demand(Promise::OneWinner, agrees && list.position == step.outcome.position, || {
        ("the list is not the one right after this outcome", [attempt])
    });
}

/// Those that a claim of several found free and on the list, or a keep found held: all before the one that it failed on.
fn claimable<'a>(items: &'a [Text], outcome: &'a Outcome) -> impl Iterator<Item = &'a Text> {
    items.iter().take_while(|item| outcome.item.as_ref() != Some(item))
}

impl<'a> Ledger<'a> {
    /// Each position without a known outcome needs an operation in doubt of its own.
    fn account_for(
        &mut self,
        gap: u64,
        Suspects { in_doubt, due, due_in_doubt }: &Suspects,
        witness: &Attempt,
        timeline: &Timeline,
        report: &mut Report,
    ) {
        let gap = gap.saturating_sub(due.len() as u64);
        if gap == 0 {
            return;
        }
        if self.unexplained.saturating_add(gap) <= (in_doubt.len() + due_in_doubt.len()) as u64 {
            self.unexplained += gap;
            report.coverage.unexplained_positions += gap;
            return;
        }
        let is_suspect = |it: &&Attempt| it.call.is_ordered() && it.sent_us <= witness.answered_us;
        let suspects = || timeline.attempts.iter().rev().copied().filter(is_suspect);
        let refused = suspects().find(|it| it.answer.is_refusal());
        let promise = if refused.is_some() { Promise::RefusedMeansNever } else { Promise::ExactlyOnce };
        let what = format!(
            "after position {}, more positions were taken than there are operations to take them: \
             one ran twice, or although it was refused",
            self.position
        );
        report.violated(promise, what, suspects().take(2).chain(refused).chain([witness]).cloned());
    }

    /// Passes over `gap` positions of unknown outcome, after which the round is known to be `round`.
    fn cross(
        &mut self,
        gap: u64,
        round: u64,
        suspects @ Suspects { in_doubt, .. }: &Suspects<'a>,
        witness: &'a Attempt,
        report: &mut Report,
    ) {
        let mut left = gap;
        if round != self.round {
            let closes = |closed| {
                in_doubt.iter().any(|it| matches!(it.call, Call::Checkout { round, .. } if round == closed))
            };
            let erases = in_doubt.iter().filter(|it| matches!(it.call, Call::Erase { .. })).count();
            let possible = round > self.round
                && round - self.round <= gap
                && (self.round..round).filter(|it| !closes(*it)).count() <= erases;
            report.demand(Promise::OneWinner, possible, || {
                let what = format!("the round went from {} to {round} without a checkout for it", self.round);
                (what, self.opened_by.into_iter().chain([witness]))
            });
            left = gap.saturating_sub(1);
            self.open(round, witness);
        }
        // Releases and expiries, and then a claim reach every holder that any longer run of them could.
        for _ in 0..left.min(2) {
            let widenings: Vec<_> = in_doubt
                .iter()
                .flat_map(|attempt| self.effects_of(&attempt.call))
                .chain(self.freed_by_time(suspects).map(|item| (item, None)))
                .collect();
            for (item, holder) in widenings {
                let holders = self.holders.entry(item).or_insert_with(|| smallvec![None]);
                if !holders.contains(&holder) {
                    holders.push(holder);
                }
            }
        }
    }

    fn freed_by_time(&self, suspects: &Suspects<'a>) -> impl Iterator<Item = &'a Text> {
        let known =
            self.timed.iter().filter(|(_, (claim, _))| suspects.due.contains(claim)).map(|(item, _)| *item);
        let in_doubt = suspects
            .due_in_doubt
            .iter()
            .flat_map(|claim| claim.items.iter().filter(|item| self.may_hold(item, Some(claim.shopper))));
        known.chain(in_doubt)
    }

    fn effects_of(&self, call: &'a Call) -> Vec<(&'a Text, Option<&'a Text>)> {
        match call {
            Call::Claim { item, shopper, .. } if self.may_hold(item, None) => vec![(item, Some(shopper))],
            Call::ClaimAll { items, shopper, .. } if items.iter().all(|item| self.may_hold(item, None)) => {
                items.iter().map(|item| (item, Some(shopper))).collect()
            }
            Call::Release { item, shopper, .. } if self.may_hold(item, Some(shopper)) => vec![(item, None)],
            _ => Vec::new(),
        }
    }

    fn take(&mut self, step: &Step<'a>, answer: &'a Attempt, report: &mut Report) {
        let outcome = step.outcome;
        let (item, before, after) = match (step.call, outcome.verdict) {
            (Call::Claim { item, shopper, .. }, Verdict::Won) => (item, None, Some(shopper)),
            (Call::Claim { item, .. }, Verdict::Lost) => {
                (item, outcome.holder.as_ref(), outcome.holder.as_ref())
            }
            (Call::ClaimAll { items, shopper, .. }, verdict) => {
                let winner = (verdict == Verdict::Won).then_some(shopper);
                claimable(items, outcome).for_each(|item| self.pass(item, None, winner, answer, report));
                let Some(item) = &outcome.item else { return };
                (item, outcome.holder.as_ref(), outcome.holder.as_ref())
            }
            (Call::Release { item, shopper, .. }, Verdict::Released) => (item, Some(shopper), None),
            (Call::Release { item, shopper, .. }, Verdict::NotHeld) => {
                return self.demand_not_held(item, shopper, answer, report);
            }
            (Call::Keep { items, shopper, .. }, verdict) => {
                for item in claimable(items, outcome) {
                    self.pass(item, Some(shopper), Some(shopper), answer, report);
                    if verdict == Verdict::Kept {
                        self.timed.remove(item);
                    }
                }
                return outcome
                    .item
                    .iter()
                    .for_each(|item| self.demand_not_held(item, shopper, answer, report));
            }
            (Call::Checkout { round, expect, .. }, verdict) => {
                let won = verdict == Verdict::Won;
                report.demand(
                    Promise::OneWinner,
                    (verdict != Verdict::Lost) == (*round == self.round),
                    || {
                        (
                            format!("the current round was {}", self.round),
                            self.opened_by.into_iter().chain([answer]),
                        )
                    },
                );
                if let Some(receipt) = &outcome.receipt {
                    self.compare(&receipt.claims, answer, report);
                    report.demand(Promise::OneWinner, expect.iter().all(|it| *it == receipt.items), || {
                        ("it bought other items than it expected", [answer])
                    });
                }
                if won {
                    self.open(self.round.saturating_add(1), answer);
                }
                return;
            }
            (Call::Erase { .. }, _) => return self.open(self.round.saturating_add(1), answer),
            _ => return,
        };
        self.pass(item, before, after, answer, report);
    }

    fn demand_not_held(&self, item: &Text, shopper: &Text, answer: &'a Attempt, report: &mut Report) {
        let by_no_one_else = self.holders.get(item).is_some_and(|holders| holders[..] == [Some(shopper)]);
        report.demand(Promise::OneWinner, !by_no_one_else, || {
            (format!("{shopper} did hold {item}"), self.proof(item, answer))
        });
    }

    fn pass(
        &mut self,
        item: &'a Text,
        before: Option<&Text>,
        after: Option<&'a Text>,
        answer: &'a Attempt,
        report: &mut Report,
    ) {
        report.demand(Promise::OneWinner, self.may_hold(item, before), || {
            (format!("this verdict cannot be, as {}", self.describe(item)), self.proof(item, answer))
        });
        if before != after {
            self.timed.remove(item);
        }
        self.settle(item, after, answer);
    }

    fn compare(&mut self, claims: &'a BTreeMap<Text, Text>, shown_by: &'a Attempt, report: &mut Report) {
        let is_settled = |(ours, shown): ((&&Text, &Holders), (&Text, &Text))| {
            *ours.0 == shown.0 && ours.1[..] == [Some(shown.1)]
        };
        if self.holders.len() == claims.len() && self.holders.iter().zip(claims).all(is_settled) {
            return report.kept(Promise::OutcomesNeverChange, 1);
        }
        let items: Vec<_> = self.holders.keys().copied().chain(claims.keys()).collect();
        let wrong = items.iter().find(|item| !self.may_hold(item, claims.get(**item)));
        if let Some(item) = wrong {
            let what = format!("the claims shown cannot be, as {}", self.describe(item));
            return report.violated(Promise::OutcomesNeverChange, what, self.proof(item, shown_by).cloned());
        }
        report.kept(Promise::OutcomesNeverChange, 1);
        items.into_iter().for_each(|item| self.settle(item, claims.get(item), shown_by));
    }

    fn may_hold(&self, item: &Text, holder: Option<&Text>) -> bool {
        self.holders.get(item).map_or(holder.is_none(), |holders| holders.contains(&holder))
    }

    fn settle(&mut self, item: &'a Text, holder: Option<&'a Text>, answer: &'a Attempt) {
        if self.timed.get(item).is_some_and(|(claim, _)| holder != Some(claim.shopper)) {
            self.timed.remove(item);
        }
        let settled: Option<Holders> = holder.map(|_| smallvec![holder]);
        if self.holders.get(item) != settled.as_ref() {
            self.settled_by.insert(item, answer);
            match settled {
                Some(holders) => self.holders.insert(item, holders),
                None => self.holders.remove(item),
            };
        }
    }

    fn open(&mut self, round: u64, answer: &'a Attempt) {
        (self.round, self.opened_by) = (round, Some(answer));
        self.holders.clear();
        self.timed.clear();
        self.settled_by.clear();
    }

    fn describe(&self, item: &Text) -> String {
        let holders = self.holders.get(item).map_or(&[None][..], |holders| holders);
        let names: Vec<_> = holders.iter().map(|holder| holder.map_or("no one", Text::as_str)).collect();
        format!("{item} was held by {}", names.join(" or "))
    }

    fn proof(&self, item: &Text, answer: &'a Attempt) -> impl Iterator<Item = &'a Attempt> + use<'a> {
        self.settled_by.get(item).copied().or(self.opened_by).into_iter().chain([answer])
    }
}
