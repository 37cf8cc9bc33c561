//! Carries what is known of edits along tokens and along positions.
//!
//! A session knows the edits that it made or was shown, and which are gone. So does the agreed
//! state, of all that its steps saw. Attempts are visited by the position that they cover, a step
//! before all who have seen it, so that both kinds of past are complete when an answer is judged.

use std::collections::{BTreeMap, BTreeSet};

use fixedbitset::FixedBitSet;
use trellis_api::ErrorCode;

use super::edits::{Edits, Kind};
use super::staleness::{Refused, blurred_answers};
use super::steps::{Step, Steps};
use super::timeline::Timeline;
use super::view::{Contents, Judge, Sight, Sources};
use crate::circumstances::Circumstances;
use crate::history::{Answer, Call, Code, SyncLevel, Verdict};
use crate::{Promise, Report};

/// Sets of edits, by their index.
#[derive(Clone)]
pub struct Knowledge {
    pub arrived: FixedBitSet,
    /// Removed, replaced or bought. A remove is here too once all that it takes is.
    pub gone: FixedBitSet,
}

impl Knowledge {
    pub fn none(edits: usize) -> Self {
        Self { arrived: FixedBitSet::with_capacity(edits), gone: FixedBitSet::with_capacity(edits) }
    }

    pub fn join(&mut self, other: &Self) {
        self.arrived.union_with(&other.arrived);
        self.gone.union_with(&other.gone);
    }

    pub fn meet(mut self, other: Self) -> Self {
        self.arrived.intersect_with(&other.arrived);
        self.gone.intersect_with(&other.gone);
        self
    }
}

#[derive(Clone, Copy)]
enum Visit<'a> {
    Step(&'a Step<'a>),
    Attempt(usize),
}

impl Visit<'_> {
    /// The attempts whose tokens matter to this visit.
    fn senders(&self) -> &[usize] {
        match self {
            Self::Step(step) => &step.causes,
            Self::Attempt(index) => std::slice::from_ref(index),
        }
    }
}

struct Walk<'a> {
    timeline: &'a Timeline<'a>,
    steps: &'a Steps<'a>,
    judge: Judge<'a>,
    /// What each answer's token covers, for as long as a later visit needs it.
    covered: Vec<Option<Knowledge>>,
    /// What the answers to repeated ordered operations have shown. Later lists must show it, but no edit has seen it.
    shown_by_repeats: Vec<Option<Knowledge>>,
    uses_left: Vec<u32>,
    /// What a step showed to the attempt that it answered at first hand.
    shown_first_hand: BTreeMap<usize, Knowledge>,
    /// The edits that each `stale_token` added to its session, which had neither made nor read them.
    unread: BTreeMap<usize, Vec<usize>>,
    /// The edits that a resend has let go of, and those of them that each later read has covered all the same.
    let_go: BTreeSet<usize>,
    read_again: BTreeMap<usize, Vec<usize>>,
}

pub fn check(timeline: &Timeline, steps: &Steps, run: &Circumstances, report: &mut Report) {
    let taken = steps.taken.iter().map(|(&position, step)| (position, Visit::Step(step)));
    let attempts =
        timeline.links.iter().enumerate().map(|(at, link)| (link.reach.position, Visit::Attempt(at)));
    let mut visits: Vec<_> = taken.chain(attempts).collect();
    visits.sort_by_key(|&(position, _)| position);

    let parents = |visit: &Visit| -> smallvec::SmallVec<[usize; 4]> {
        visit.senders().iter().flat_map(|&sender| timeline.links[sender].givers()).collect()
    };
    let mut walk = Walk {
        timeline,
        steps,
        judge: Judge::new(timeline, Edits::collect(timeline, run, report), steps, run, report),
        covered: vec![None; timeline.attempts.len()],
        shown_by_repeats: vec![None; timeline.attempts.len()],
        uses_left: vec![0; timeline.attempts.len()],
        shown_first_hand: BTreeMap::new(),
        unread: BTreeMap::new(),
        let_go: BTreeSet::new(),
        read_again: BTreeMap::new(),
    };
    visits.iter().flat_map(|(_, visit)| parents(visit)).for_each(|parent| walk.uses_left[parent] += 1);
    for (position, visit) in visits {
        match visit {
            Visit::Step(step) => walk.visit_step(step, report),
            Visit::Attempt(index) => walk.visit_attempt(index, position, report),
        }
        for parent in parents(&visit) {
            walk.uses_left[parent] -= 1;
            if walk.uses_left[parent] == 0 {
                (walk.covered[parent], walk.shown_by_repeats[parent]) = (None, None);
            }
        }
    }
}

impl<'a> Walk<'a> {
    fn nothing(&self) -> Knowledge {
        Knowledge::none(self.judge.edits.all.len())
    }

    fn past_of(&self, attempt: usize) -> Knowledge {
        let mut parents =
            self.timeline.links[attempt].parents.iter().filter_map(|&at| self.covered[at].as_ref());
        let mut past = parents.next().cloned().unwrap_or_else(|| self.nothing());
        parents.for_each(|other| past.join(other));
        past
    }

    fn repeats_before(&self, attempt: usize) -> impl Iterator<Item = &Knowledge> {
        self.timeline.links[attempt].parents.iter().flat_map(|&at| &self.shown_by_repeats[at])
    }

    /// What a list must show to this attempt.
    fn owed_to(&self, attempt: usize) -> Knowledge {
        let mut owed = self.past_of(attempt);
        self.repeats_before(attempt).for_each(|shown| owed.join(shown));
        owed
    }

    fn visit_step(&mut self, step: &'a Step<'a>, report: &mut Report) {
        let attempts = &self.timeline.attempts;
        let first_hand = step.first_hand.map(|at| &attempts[at].answer);
        // Any of the causes may be the one that ran, so only what they all ask for is demanded.
        let pasts = step.causes.iter().map(|&cause| self.owed_to(cause));
        let past = pasts.reduce(Knowledge::meet).unwrap_or_else(|| self.nothing());
        let sources =
            match (step.causes.iter().filter_map(|&at| attempts[at].call.sync()).min(), &step.unheard) {
                (Some(SyncLevel::All), _) => Sources::Heard { unheard: &[] },
                (_, Some(unheard)) => Sources::Heard { unheard },
                _ => Sources::None,
            };
        let list = first_hand.and_then(Answer::list).filter(|list| list.position == step.outcome.position);
        let contents = match (&step.outcome.receipt, list, step.call, step.outcome.verdict) {
            (.., Verdict::Erased) => Contents::Erased,
            (Some(receipt), ..) => Contents::Receipt(receipt),
            (None, Some(list), ..) => Contents::List(list),
            (None, None, Call::Claim { item, .. }, Verdict::Won) => {
                Contents::Item(item, step.outcome.quantity)
            }
            (None, None, Call::Claim { item, .. }, Verdict::Absent) => Contents::Item(item, None),
            (None, None, Call::ClaimAll { .. }, Verdict::Won) => Contents::Items(&step.outcome.quantities),
            (None, None, Call::ClaimAll { .. }, Verdict::Absent) => {
                step.outcome.item.as_ref().map_or(Contents::Nothing, |item| Contents::Item(item, None))
            }
            _ => Contents::Nothing,
        };
        let sight = Sight {
            answer: step.first_hand.unwrap_or(step.answer),
            asker: step.causes.first().copied().unwrap_or(step.answer),
            sent_us: step.sent_us,
            answered_us: attempts[step.answer].answered_us,
            round: step.outcome.round,
            is_ordered: true,
            sources,
            contents,
        };
        let seen = self.judge.examine(&sight, &past, report);
        self.judge.agree(&sight, &seen);
        if let Some(attempt) = step.first_hand {
            let mut shown = if list.is_some() { self.judge.agreed.clone() } else { self.nothing() };
            shown.arrived.extend(seen.shown);
            self.shown_first_hand.insert(attempt, shown);
        }
    }

    /// Judges `stale_token` or `token_too_old`, and adds to `past` what a fresh token covers.
    fn check_refusal(&mut self, index: usize, code: ErrorCode, past: &mut Knowledge, report: &mut Report) {
        let attempt = self.timeline.attempts[index];
        let refused = Refused { attempt, past, edits: &self.judge.edits, run: self.judge.run };
        let (is_justified, why_not) = match code {
            ErrorCode::StaleToken => (refused.may_be_stale(), "covers all that could change the result"),
            _ => (refused.may_be_too_old(), "lacks too few edits for any to have been summed"),
        };
        let may_hide_too_much = super::refusals::HAS_TINY_BOUNDS
            && attempt.call.parts().iter().any(|it| matches!(it, Call::Put { .. }));
        let is_justified = is_justified
            || may_hide_too_much
            || blurred_answers(self.timeline, self.steps, index).any(|it| refused.may_depend_on(it, code));
        report.demand(Promise::ErrorsJustified, is_justified, || {
            let givers = self.timeline.links[index].parents.iter().map(|&at| self.timeline.attempts[at]);
            (format!("`{}`, but the token {why_not}", code.name()), givers.take(3).chain([attempt]))
        });
        let mut held = refused.held();
        held.retain(|&edit| !past.arrived.put(edit));
        self.unread.insert(index, held);
    }

    /// The answer to an edit with `answered` covers what those tokens do, but for the session's own edits that have
    /// yet to reach this replica, and what they took away. A new copy may also escape what had taken the old one.
    /// Edits that the session has only from a `stale_token`, with no read since, go the way of its own.
    fn carry_over(&mut self, index: usize, past: &mut Knowledge) {
        let (resent, edits) = (self.timeline.attempts[index], &self.judge.edits);
        self.timeline.links[index]
            .carried
            .iter()
            .flat_map(|&at| &self.covered[at])
            .for_each(|it| past.join(it));
        let mut slots = FixedBitSet::with_capacity(edits.slots.len());
        let mut was_read = FixedBitSet::with_capacity(index);
        let (mut unread_or_own, mut resent_before_reads) = (Vec::new(), Vec::new());
        let (mut precedes_a_read, mut read_again) = (was_read.clone(), BTreeSet::<usize>::new());
        for at in self.timeline.ancestors(index) {
            let attempt = self.timeline.attempts[at];
            if precedes_a_read[at] || attempt.answer.list().is_some() {
                precedes_a_read.extend(self.timeline.links[at].givers());
            }
            read_again.extend(self.read_again.get(&at).into_iter().flatten());
            // A read need show only what an earlier resend has not let go of.
            if was_read[at] && !attempt.answered_token.is_empty() {
                resent_before_reads.push(attempt);
            } else if was_read[at] || attempt.answer.list().is_some() {
                was_read.extend(self.timeline.links[at].givers());
            }
            let was_shown = |edit: usize| {
                was_read[at]
                    || precedes_a_read[at] && read_again.contains(&edit)
                    || resent_before_reads.iter().any(|it| edits.all[edit].was_held_for(it, self.judge.run))
            };
            let unread = self.unread.get(&at).into_iter().flatten().copied().filter(|edit| !was_shown(*edit));
            unread_or_own.extend(edits.of_attempt[at].clone().chain(unread));
        }
        for own in unread_or_own {
            let edit = &edits.all[own];
            if !edits.of_attempt[index].contains(&own) && !edit.was_held_for(resent, self.judge.run) {
                past.arrived.remove(own);
                self.let_go.insert(own);
                slots.extend((edit.kind != Kind::Amount).then_some(edit.slot));
            }
            if edit.copies > 1 {
                past.gone.remove(own);
            }
        }
        slots.ones().flat_map(|slot| &edits.slots[slot].edits).for_each(|&edit| past.gone.remove(edit));
    }

    fn visit_attempt(&mut self, index: usize, position: u64, report: &mut Report) {
        let attempt = self.timeline.attempts[index];
        let (mut past, edits) = (self.past_of(index), self.judge.edits.of_attempt[index].clone());
        let mut shown_by_repeats: Option<Knowledge> = None;
        if !edits.is_empty() {
            edits.for_each(|edit| self.judge.make(edit, index, &mut past));
            if !attempt.answered_token.is_empty() {
                self.carry_over(index, &mut past);
            }
        } else if let Answer::Error(Code(code @ (ErrorCode::StaleToken | ErrorCode::TokenTooOld))) =
            attempt.answer
        {
            self.check_refusal(index, code, &mut past, report);
        } else if let Some(shown) = self.shown_first_hand.remove(&index) {
            past.join(&shown);
        } else if let Some(list) = attempt.answer.list().filter(|list| list.position == position) {
            let sources = match attempt.call {
                _ if attempt.is_final => Sources::Everything,
                Call::Read => Sources::OwnDisk,
                Call::OrderedRead => Sources::Heard { unheard: attempt.answer.unheard() },
                _ => Sources::None,
            };
            let sight = Sight {
                answer: index,
                asker: index,
                sent_us: attempt.sent_us,
                answered_us: attempt.answered_us,
                round: list.round,
                is_ordered: attempt.call == Call::OrderedRead,
                sources,
                contents: Contents::List(list),
            };
            // A repeated ordered operation shows some agreed list, whatever its token covers.
            let owed = if attempt.call.is_ordered() { self.nothing() } else { self.owed_to(index) };
            let seen = self.judge.examine(&sight, &owed, report);
            if attempt.call == Call::Read && !attempt.is_final {
                self.judge.note_spread(attempt, &seen.shown);
            }
            // Only the first answer to an ordered operation adds to what its session has seen.
            if attempt.call.is_ordered() {
                shown_by_repeats = Some(seen.state);
            } else {
                past.join(&seen.state);
            }
        }
        if self.uses_left[index] > 0 {
            if attempt.answer.list().is_some() && !self.let_go.is_empty() && !self.unread.is_empty() {
                let covered = self.let_go.iter().copied().filter(|edit| past.arrived[*edit]);
                self.read_again.insert(index, covered.collect());
            }
            for shown in self.repeats_before(index) {
                shown_by_repeats.get_or_insert_with(|| self.nothing()).join(shown);
            }
            if !attempt.answered_token.is_empty() {
                // A new copy may escape what had taken the old one.
                shown_by_repeats.iter_mut().for_each(|shown| shown.gone.clear());
            }
            (self.covered[index], self.shown_by_repeats[index]) = (Some(past), shown_by_repeats);
        }
    }
}
