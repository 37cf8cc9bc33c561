//! Holds what clients sent and got back against the promises of Trellis.

pub mod history;
mod report;
pub mod workload;

use std::collections::HashMap;

use history::{Answer, History};
pub use report::{Promise, Report, Tally, Violation};

pub fn check(history: &History) -> Report {
    let mut report = Report { attempts: history.attempts.len() as u64, ..Report::default() };
    let mut finals = HashMap::new();
    for attempt in &history.attempts {
        let sound = !matches!(attempt.answer, Answer::Malformed(_));
        report.demand(Promise::WellFormed, sound, "a malformed answer", &[attempt]);
        if attempt.is_final && attempt.answer.list().is_some() {
            let first = *finals.entry(&attempt.list).or_insert(attempt);
            let same = first.answer.list() == attempt.answer.list();
            report.demand(Promise::ReplicasConverge, same, "final reads differ", &[first, attempt]);
        }
    }
    report
}
