//! The one check that reaches across lists: no two outcomes share a stamp, and stamps follow real time.
//!
//! It takes outcomes in the order of their stamps and remembers two, so they can stream from disk.

use serde::{Deserialize, Serialize};

use crate::circumstances::Circumstances;
use crate::history::{Answer, Attempt, Outcome, Text};
use crate::{Promise, Report};

/// An ordered operation, slimmed down to what proves something about its stamp.
#[derive(Clone, Serialize, Deserialize)]
pub struct Stamped {
    pub stamp: Text,
    /// The first answer, as if sent when the operation first was.
    attempt: Attempt,
}

impl Stamped {
    pub fn new(sent_us: u64, first_answer: &Attempt, outcome: &Outcome) -> Self {
        let Attempt { route, answered_us, list, id, call, .. } = first_answer;
        let Outcome { verdict, position, round, ref stamp, .. } = *outcome;
        let outcome = Outcome {
            verdict,
            position,
            round,
            stamp: stamp.clone(),
            holder: None,
            quantity: None,
            quantities: Default::default(),
            item: None,
            receipt: None,
        };
        let attempt = Attempt {
            answered_us: *answered_us,
            id: id.clone(),
            answer: Answer::Recorded { token: Text::default(), outcome: Box::new(outcome) },
            ..Attempt::new(route.clone(), sent_us, list.clone(), call.clone())
        };
        Self { stamp: stamp.clone(), attempt }
    }
}

pub fn check(by_stamp: impl IntoIterator<Item = Stamped>, run: &Circumstances, report: &mut Report) {
    let mut previous: Option<Stamped> = None;
    let mut last_sent: Option<Attempt> = None;
    for current in by_stamp {
        if let Some(previous) = previous {
            report.demand(Promise::Stamps, previous.stamp != current.stamp, || {
                ("two outcomes have the same stamp", [&previous.attempt, &current.attempt])
            });
            if last_sent.as_ref().is_none_or(|last| last.sent_us < previous.attempt.sent_us) {
                last_sent = Some(previous.attempt);
            }
        }
        if let Some(lower) = last_sent.as_ref().filter(|_| !run.node_clocks_skewed) {
            report.demand(Promise::Stamps, !run.precedes(current.attempt.answered_us, lower.sent_us), || {
                (
                    "an operation was sent after another was answered, yet has the lower stamp",
                    [&current.attempt, lower],
                )
            });
        }
        previous = Some(current);
    }
}
