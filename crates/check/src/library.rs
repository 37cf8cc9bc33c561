//! What a client library promises beyond what a node does.
//!
//! Its calls are turned into attempts, and then judged like any others. Two things differ. A library keeps the
//! session's tokens to itself, so stand-ins are made up here that cover what the session had been told. And its
//! "refused" speaks for every earlier attempt under the id, where a node's speaks for one.

use foldhash::{HashMap, HashMapExt};
use itertools::Itertools;
use trellis_api::ErrorCode;

use crate::circumstances::Circumstances;
use crate::history::{Attempt, Code, Ending, LibraryCall, Text};
use crate::{Promise, Report};

/// Returns the calls as attempts.
pub fn check(calls: &[LibraryCall], run: &Circumstances, report: &mut Report) -> Vec<Attempt> {
    let mut calls: Vec<_> = calls.iter().collect();
    calls.sort_by_key(|call| (&call.list, call.session, call.answered_us));
    let mut attempts = Vec::with_capacity(calls.len());
    for session in calls.chunk_by(|a, b| (&a.list, a.session) == (&b.list, b.session)) {
        let first = attempts.len();
        for (number, call) in session.iter().enumerate() {
            let Some(attempt) = call.as_attempt(format!("s{}.{number}", call.session).into()) else {
                continue;
            };
            check_ending(&call.result, &attempt, report);
            attempts.push(attempt);
        }
        give_tokens(&mut attempts[first..], session);
    }
    spread_refusals(&mut attempts, run, report);
    attempts
}

fn check_ending(ending: &Ending, attempt: &Attempt, report: &mut Report) {
    match ending {
        Ending::Refused(Code(code)) => {
            let is_final = !matches!(code, ErrorCode::NotFound | ErrorCode::Unknown);
            report.demand(Promise::RefusedMeansNever, is_final, || {
                (format!("`{}` rules nothing out, yet was called refused", code.name()), [attempt])
            });
        }
        Ending::Unknown(id) if attempt.call.is_edit() || attempt.call.is_ordered() => {
            let is_named = id.as_ref().is_some_and(|id| !id.is_empty());
            report.demand(Promise::WellFormed, is_named, || {
                ("`unknown` names no id to send it again under", [attempt])
            });
        }
        _ => {}
    }
}

/// Lets each attempt of one session send the tokens of all answers before it. Both slices are in the order of their ends.
fn give_tokens(attempts: &mut [Attempt], session: &[&LibraryCall]) {
    let forgettings: Vec<_> = session.iter().filter(|call| call.forgets()).collect();
    for at in 0..attempts.len() {
        let (sent_us, answered_us) = (attempts[at].sent_us, attempts[at].answered_us);
        // A call that is sent again after the session forgot may go without the token that it began with.
        let forgot = forgettings.iter().filter(|forget| forget.sent_us <= answered_us);
        let since_us = forgot.map(|forget| forget.answered_us).max();
        let earlier = &attempts[..attempts.partition_point(|it| it.answered_us < sent_us)];
        let (mut tokens, mut covered_until_us) = (Vec::new(), since_us.unwrap_or(0));
        for parent in earlier.iter().rev() {
            if parent.answered_us < covered_until_us {
                break;
            }
            if let Some(token) = parent.answer.token().filter(|_| Some(parent.sent_us) > since_us) {
                tokens.push(token);
                covered_until_us = covered_until_us.max(parent.sent_us);
            }
        }
        attempts[at].token = tokens.iter().join(",").into();
    }
}

/// Marks every earlier call of a refused request as refused too, so that any trace of it is a violation.
fn spread_refusals(attempts: &mut [Attempt], run: &Circumstances, report: &mut Report) {
    let mut by_id = HashMap::<(Text, Text), Vec<usize>>::new();
    for (at, attempt) in attempts.iter().enumerate() {
        if !attempt.id.is_empty() && (attempt.call.is_edit() || attempt.call.is_ordered()) {
            by_id.entry((attempt.list.clone(), attempt.id.clone())).or_default().push(at);
        }
    }
    for under_id in by_id.into_values().sorted() {
        for (&refusal, &earlier) in under_id.iter().cartesian_product(&under_id) {
            let (refused, other) = (&attempts[refusal], &attempts[earlier]);
            if !refused.answer.is_refusal()
                || !other.call.is_same_request(&refused.call)
                || !run.precedes(other.answered_us, refused.sent_us)
            {
                continue;
            }
            if other.answer.token().is_some() {
                let what = "a request that had taken effect was called refused";
                report.violated(Promise::RefusedMeansNever, what, [other.clone(), refused.clone()]);
            } else {
                attempts[earlier].answer = refused.answer.clone();
            }
        }
    }
}
