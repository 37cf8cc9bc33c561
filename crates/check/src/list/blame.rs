//! Names the promise and the attempts behind a quantity that cannot be explained.
//!
//! That the quantity is wrong is already certain. This looks for the simplest mistake that would
//! produce it, which is a guess when amounts are not distinct.

use super::answers::is_valid;
use super::edits::{Key, Kind};
use super::knowledge::Knowledge;
use super::quantity::{Part, Role, explain};
use super::view::{Judge, Sight};
use crate::history::{Answer, Attempt, Call, Text};
use crate::{Promise, Report};

const MOST_SUSPECTS: usize = 500;
const MOST_SHOWN: usize = 6;

struct Case<'a> {
    judge: &'a Judge<'a>,
    sight: &'a Sight<'a>,
    past: &'a Knowledge,
    item: &'a Text,
    quantity: Option<i64>,
    candidates: &'a [(usize, Part)],
    /// The item's edits that had been sent, latest first.
    edits: Vec<usize>,
}

/// The promise, what the item does wrong, and the attempts that show it.
type Finding = (Promise, &'static str, Vec<usize>);

pub fn blame(
    judge: &Judge,
    sight: &Sight,
    past: &Knowledge,
    item: &Text,
    quantity: Option<i64>,
    candidates: &[(usize, Part)],
    report: &mut Report,
) {
    let of_item =
        judge.edits.slot_of.get(&Key::quantity(item)).map_or(&[][..], |&at| &judge.edits.slots[at].edits);
    let was_sent = |index: &usize| !judge.run.precedes(sight.answered_us, judge.edits.all[*index].sent_us);
    let edits = of_item.iter().rev().copied().filter(was_sent).take(MOST_SUSPECTS).collect();
    let case = Case { judge, sight, past, item, quantity, candidates, edits };
    let (promise, how, proof) = (case.overdrawn())
        .or_else(|| case.missing())
        .or_else(|| case.returned())
        .or_else(|| case.doubled())
        .or_else(|| case.refused())
        .unwrap_or_else(|| case.unexplained());
    let state = quantity.map_or("absent".into(), |quantity| quantity.to_string());
    let proof = proof.into_iter().chain([sight.asker, sight.answer]);
    let proof = proof.map(|at| about(item, judge.timeline.attempts[at]));
    report.violated(promise, format!("{item} is {state}, {how}. (Other items are left out below.)"), proof);
}

/// The same for a field, which shows `text` or nothing.
pub fn blame_field(
    judge: &Judge,
    sight: &Sight,
    past: &Knowledge,
    key: Key,
    text: Option<&Text>,
    candidates: &[(usize, Part)],
    report: &mut Report,
) {
    let (edits, attempts) = (&judge.edits, &judge.timeline.attempts);
    let of_slot = edits.slot_of.get(&key).map_or(&[][..], |&at| &edits.slots[at].edits);
    let was_sent = |us: u64| !judge.run.precedes(sight.answered_us, us);
    let puts_it = |part: &Call| {
        matches!(part, Call::Put { item, field, text: its }
            if (item.as_ref(), Some(field), Some(its)) == (key.item, key.field, text))
    };
    let mut proof: Vec<_> = (0..attempts.len()).filter(|&at| was_sent(attempts[at].sent_us)).collect();
    proof.retain(|&at| attempts[at].call.parts().iter().any(puts_it));
    let (promise, how) = match candidates.iter().find(|(_, part)| part.certain && text.is_none()) {
        Some(&(index, _)) => {
            proof.extend(&edits.all[index].attempts);
            (judge.promise_to_show(sight, past, index), "although nothing can have removed or bought a put")
        }
        None if proof.is_empty() => (Promise::NothingInvented, "which no one had put there"),
        None if proof.iter().all(|&at| attempts[at].answer.is_refusal()) => {
            (Promise::RefusedMeansNever, "whose put was refused")
        }
        None => {
            let is_put = |taken: &usize| edits.all[*taken].text == text;
            let mut takers = of_slot.iter().map(|&at| &edits.all[at]);
            let taker = takers.find(|it| it.takes.iter().chain(&it.takes_in_the_end).any(is_put));
            proof.extend(taker.map(|taker| taker.attempts[0]));
            (Promise::RemovalsHold, "which was already gone")
        }
    };
    let (field, owner) = (key.field.map_or("", Text::as_str), key.item.map_or("the list", Text::as_str));
    let what =
        format!("{field} of {owner} is {}, {how}", text.map_or("absent".into(), |it| format!("{it:?}")));
    let proof = proof.into_iter().rev().take(MOST_SHOWN).chain([sight.asker, sight.answer]);
    report.violated(promise, what, proof.map(|at| attempts[at].clone()));
}

impl Case<'_> {
    /// It would be right if every decrease took its full amount from whatever is there.
    fn overdrawn(&self) -> Option<Finding> {
        let parts: Vec<_> = self.candidates.iter().map(|&(_, part)| part).collect();
        let roles =
            explain(&parts, None, self.quantity).filter(|_| parts.iter().any(|part| part.amount < 0))?;
        let counting = self.candidates.iter().zip(roles).filter(|(_, role)| *role != Role::DoesNotCount);
        let counting: Vec<_> = counting.map(|(&(index, _), _)| index).collect();
        let all = &self.judge.edits.all;
        if counting.iter().any(|&set| all[set].takes.iter().any(|taken| counting.contains(taken))) {
            return None;
        }
        let proof = counting.iter().rev().take(2 * MOST_SHOWN).map(|&index| all[index].attempts[0]);
        Some((
            Promise::EditsSurvive,
            "so a decrease took from an increase that it had no claim on",
            proof.collect(),
        ))
    }

    fn missing(&self) -> Option<Finding> {
        let roles = explain(&self.relaxed(), None, self.quantity)?;
        let lacking = |wanted| {
            self.candidates.iter().zip(&roles).find(|((_, part), role)| part.certain && **role == wanted)
        };
        let (&(index, _), _) = lacking(Role::DoesNotCount).or_else(|| lacking(Role::Either))?;
        let mut proof = self.attempts_of(index);
        if self.judge.agreed.arrived[index] {
            proof.extend(self.judge.witnesses[index].agreed);
        } else if self.past.arrived[index] {
            let id = &self.judge.timeline.attempts[proof[0]].id;
            proof.extend(self.ancestor(|it| it.id == *id || shows(it, self.item)));
        }
        let promise = self.judge.promise_to_show(self.sight, self.past, index);
        Some((promise, "which lacks an edit that nothing can have removed or bought", proof))
    }

    fn returned(&self) -> Option<Finding> {
        let all = &self.judge.edits.all;
        let is_open = |index| self.candidates.iter().any(|&(candidate, _)| candidate == index);
        let is_replaced = |index| self.candidates.iter().any(|&(set, _)| all[set].takes.contains(&index));
        let suspects = self
            .edits
            .iter()
            .copied()
            .filter(|&at| all[at].kind != Kind::Remove && (!is_open(at) || is_replaced(at)));
        let suspects: Vec<_> = suspects.collect();
        let part = |index: usize| Part {
            amount: all[index].amount,
            is_set: all[index].kind == Kind::Set,
            certain: false,
        };
        let mut parts: Vec<_> = suspects.iter().map(|&index| part(index)).collect();
        parts.extend(
            self.candidates.iter().filter(|(index, _)| !is_replaced(*index)).map(|&(index, _)| part(index)),
        );
        let roles = explain(&parts, None, self.quantity)?;
        let with = |wanted| suspects.iter().zip(&roles).find(|(_, role)| **role == wanted);
        let (&index, _) = with(Role::Counts).or_else(|| with(Role::Either))?;

        let mut proof = self.attempts_of(index);
        let witnesses = &self.judge.witnesses[index];
        if let Some(receipt) = witnesses.bought {
            proof.push(receipt);
            return Some((Promise::EditsCountOnce, "which counts an edit that was already bought", proof));
        }
        let takes = |taker: &&usize| {
            all[**taker].takes.contains(&index) || all[**taker].takes_in_the_end.contains(&index)
        };
        match self.edits.iter().rev().find(takes) {
            Some(&taker) => proof.extend(self.attempts_of(taker)),
            None => proof.extend(witnesses.gone.or_else(|| self.ancestor(|it| it.answer.list().is_some()))),
        }
        Some((Promise::RemovalsHold, "which counts an edit that was already gone", proof))
    }

    fn doubled(&self) -> Option<Finding> {
        let is_doubled = |part: &Part| !part.is_set && self.explained_with(Part { certain: true, ..*part });
        let &(index, _) = self.candidates.iter().take(MOST_SUSPECTS).find(|(_, part)| is_doubled(part))?;
        Some((Promise::EditsCountOnce, "which counts an edit twice", self.attempts_of(index)))
    }

    fn refused(&self) -> Option<Finding> {
        let refused = self.judge.timeline.iter().filter(|(_, it)| it.answer.is_refusal() && is_valid(it));
        let parts = refused.flat_map(|(at, it)| it.call.parts().iter().map(move |part| (at, part)));
        let mut suspects = parts.filter(|(_, part)| part.item() == Some(self.item)).take(MOST_SUSPECTS);
        let (at, _) = suspects.find(|(_, part)| match **part {
            Call::Add { quantity: amount, .. } | Call::Change { by: amount, .. } => {
                self.explained_with(Part { amount, is_set: false, certain: true })
            }
            Call::Set { quantity: amount, .. } => {
                self.explained_with(Part { amount, is_set: true, certain: true })
            }
            _ => false,
        })?;
        Some((Promise::RefusedMeansNever, "which counts an edit that was refused", vec![at]))
    }

    fn unexplained(&self) -> Finding {
        let proof = self.edits.iter().take(MOST_SHOWN).flat_map(|&index| self.attempts_of(index));
        (Promise::NothingInvented, "which no choice of the edits sent so far gives", proof.collect())
    }

    fn relaxed(&self) -> Vec<Part> {
        self.candidates.iter().map(|&(_, part)| Part { certain: false, ..part }).collect()
    }

    fn explained_with(&self, extra: Part) -> bool {
        let mut parts = self.relaxed();
        parts.push(extra);
        explain(&parts, None, self.quantity).is_some()
    }

    fn attempts_of(&self, edit: usize) -> Vec<usize> {
        self.judge.edits.all[edit].attempts.iter().copied().take(MOST_SHOWN).collect()
    }

    fn ancestor(&self, wanted: impl Fn(&Attempt) -> bool) -> Option<usize> {
        let timeline = self.judge.timeline;
        timeline.ancestors(self.sight.asker).find(|&at| wanted(timeline.attempts[at]))
    }
}

fn shows(attempt: &Attempt, item: &Text) -> bool {
    attempt.answer.list().is_some_and(|list| list.items.contains_key(item))
}

/// The attempt with every other item left out of its answer.
fn about(item: &Text, attempt: &Attempt) -> Attempt {
    let mut attempt = attempt.clone();
    let (list, outcome) = match &mut attempt.answer {
        Answer::Decided { list, outcome, .. } => (list.as_mut(), Some(outcome)),
        Answer::Shown { list, .. } => (Some(list), None),
        Answer::Recorded { outcome, .. } | Answer::Bought { outcome, .. } => (None, Some(outcome)),
        _ => (None, None),
    };
    let receipt =
        outcome.and_then(|outcome| outcome.receipt.as_mut()).map(|it| (&mut it.items, &mut it.claims));
    for (items, claims) in list.map(|list| (&mut list.items, &mut list.claims)).into_iter().chain(receipt) {
        items.retain(|name, _| name == item);
        claims.retain(|name, _| name == item);
    }
    attempt
}
