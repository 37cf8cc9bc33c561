//! From attempts to ordered operations: each id has at most one outcome, and each position one id.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use smallvec::SmallVec;
use trellis_api::ErrorCode;

use super::timeline::Timeline;
use crate::circumstances::Circumstances;
use crate::history::{Answer, Attempt, Call, Code, Outcome, SyncLevel, Text};
use crate::{Promise, Report};

pub struct Steps<'a> {
    /// The operations whose outcome some client learned, by position.
    pub taken: BTreeMap<u64, Step<'a>>,
    /// Those that may or may not have taken effect, in the order of their sending.
    pub in_doubt: Vec<&'a Attempt>,
    /// The first `id_expired` for each id that got one. What has not run by then never may.
    pub expired: BTreeMap<&'a str, &'a Attempt>,
}

pub struct Step<'a> {
    pub call: &'a Call,
    pub outcome: &'a Outcome,
    /// The first attempt to learn the outcome.
    pub answer: usize,
    /// The attempts of which one was carried out.
    pub causes: SmallVec<[usize; 2]>,
    pub sent_us: u64,
    /// The attempt that was surely answered by the step itself and not from a record of it, so
    /// that its `list` is the step's own.
    pub first_hand: Option<usize>,
    /// The regions that every answer names as unheard, if there is one and every cause asked for more than its session.
    /// A repeat's `unheard` is as much a promise as the first answer's.
    pub unheard: Option<Vec<Text>>,
}

impl<'a> Steps<'a> {
    pub fn collect(timeline: &Timeline<'a>, run: &Circumstances, report: &mut Report) -> Self {
        let attempts = &timeline.attempts;
        let concerns_order =
            |attempt: &Attempt| attempt.call.is_ordered() || attempt.call == Call::GetOutcome;
        let mut ordered: Vec<_> = (0..attempts.len()).filter(|&at| concerns_order(attempts[at])).collect();
        ordered.sort_by_key(|&at| &attempts[at].id);
        let mut steps = Self { taken: BTreeMap::new(), in_doubt: Vec::new(), expired: BTreeMap::new() };
        let same_id = |&a: &usize, &b: &usize| !attempts[a].id.is_empty() && attempts[a].id == attempts[b].id;
        for under_id in ordered.chunk_by(same_id) {
            steps.add(under_id, attempts, run, report);
        }
        steps.in_doubt.sort_by_key(|attempt| attempt.sent_us);
        steps.check_stamps(attempts, report);
        steps
    }

    fn add(
        &mut self,
        under_id: &[usize],
        attempts: &[&'a Attempt],
        run: &Circumstances,
        report: &mut Report,
    ) {
        let requests = || under_id.iter().copied().filter(|&at| attempts[at].call.is_ordered());
        let is_expired = |it: &&Attempt| it.answer == Answer::Error(Code(ErrorCode::IdExpired));
        let expired = under_id.iter().map(|&at| attempts[at]).find(is_expired).filter(|it| !it.id.is_empty());
        self.expired.extend(expired.map(|it| (it.id.as_str(), it)));
        let is_too_late =
            |it: &Attempt| expired.is_some_and(|expired| run.precedes(expired.answered_us, it.sent_us));
        let unrefused =
            || requests().filter(|&at| !attempts[at].answer.is_refusal() && !is_too_late(attempts[at]));
        let mut answers = under_id.iter().filter_map(|&at| Some((at, attempts[at].answer.outcome()?)));
        let Some((answer, outcome)) = answers.next() else {
            let mut in_doubt: Vec<_> = unrefused().map(|at| attempts[at]).collect();
            in_doubt.sort_by_key(|attempt| attempt.sent_us);
            in_doubt.dedup_by(|later, earlier| later.call.is_same_request(&earlier.call));
            report.kept(Promise::RefusedMeansNever, (requests().count() - unrefused().count()) as u64);
            return self.in_doubt.extend(in_doubt);
        };
        let first = attempts[answer];
        for (at, again) in answers {
            let both = [first, attempts[at]];
            let once = again.position == outcome.position;
            report.demand(Promise::ExactlyOnce, once, || ("one id took two positions", both));
            if once {
                report.demand(Promise::OutcomesNeverChange, again == outcome, || {
                    ("one id has two outcomes", both)
                });
            }
        }

        let in_time = |&at: &usize| !run.precedes(first.answered_us, attempts[at].sent_us);
        let mut causes: SmallVec<[usize; 2]> = unrefused().filter(in_time).collect();
        let Some(&cause) = causes.first() else {
            let promise = if requests().next().is_some() {
                Promise::RefusedMeansNever
            } else {
                Promise::NothingInvented
            };
            let proof = requests().take(3).chain([answer]).map(|at| attempts[at].clone());
            return report.violated(promise, "an outcome is recorded that no attempt can have caused", proof);
        };
        let mut decided = requests().filter(|&at| attempts[at].answer.outcome().is_some());
        let request = attempts[decided.next().unwrap_or(cause)];
        if let Some(other) = decided.find(|&at| !attempts[at].call.is_same_request(&request.call)) {
            let proof = [request.clone(), attempts[other].clone()];
            report.violated(Promise::ExactlyOnce, "two different requests were answered under one id", proof);
        }
        let differs = |at: usize| !attempts[at].call.is_same_request(&request.call);
        if request.answer.outcome().is_none() && causes.iter().any(|&at| differs(at)) {
            // There is no telling which of the different requests the outcome is for.
            return self.in_doubt.extend(causes.iter().map(|&at| attempts[at]));
        }
        causes.retain(|at| !differs(*at));
        let sent_us = causes.iter().map(|&at| attempts[at].sent_us).min().unwrap_or(request.sent_us);
        let first_hand = match causes[..] {
            [only] if matches!(attempts[only].answer, Answer::Decided { .. }) => {
                Some(only).filter(|_| !attempts[only].route.through_library)
            }
            _ => None,
        };
        let gathers = |at: usize| attempts[at].call.sync() > Some(SyncLevel::Session);
        let told = requests().filter(|&at| gathers(at) && attempts[at].answer.outcome().is_some());
        let unheard = told.map(|at| attempts[at].answer.unheard().to_vec());
        let unheard =
            unheard.reduce(|ours, theirs| ours.into_iter().filter(|it| theirs.contains(it)).collect());
        let unheard = unheard.filter(|_| causes.iter().all(|&at| gathers(at)));
        match self.taken.entry(outcome.position) {
            Entry::Vacant(free) => {
                free.insert(Step {
                    call: &request.call,
                    outcome,
                    answer,
                    causes,
                    sent_us,
                    first_hand,
                    unheard,
                });
                report.kept(Promise::ExactlyOnce, 1);
            }
            Entry::Occupied(rival) => {
                let proof = [attempts[rival.get().answer].clone(), first.clone()];
                report.violated(Promise::OneOrder, "two operations took the same position", proof);
            }
        }
    }

    fn check_stamps(&self, attempts: &[&Attempt], report: &mut Report) {
        for (earlier, later) in self.taken.values().zip(self.taken.values().skip(1)) {
            report.demand(Promise::Stamps, earlier.outcome.stamp < later.outcome.stamp, || {
                ("stamps do not rise along the list", [attempts[earlier.answer], attempts[later.answer]])
            });
        }
    }
}
