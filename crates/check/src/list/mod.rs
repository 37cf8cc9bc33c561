//! The checks of one list. Tokens, ids and positions are all about one list, so lists are judged
//! apart from each other; only stamps reach across.

mod answers;
mod blame;
mod causality;
mod cuts;
mod decreases;
mod edits;
mod emptiness;
mod erasures;
mod expiry;
mod finals;
mod knowledge;
mod ledger;
mod order;
mod quantity;
mod receipts;
mod refusals;
mod staleness;
mod steps;
mod timeline;
mod view;
mod waits;

use crate::Report;
use crate::circumstances::Circumstances;
use crate::history::Attempt;
use crate::stamps::Stamped;
use steps::Steps;
use timeline::Timeline;

/// Checks all the attempts on one list, and hands over its stamps.
pub fn check(attempts: Vec<&Attempt>, run: &Circumstances, report: &mut Report, stamps: &mut Vec<Stamped>) {
    report.lists += 1;
    let timeline = Timeline::new(attempts);
    answers::check(&timeline, run, report);
    let steps = Steps::collect(&timeline, run, report);
    order::check(&timeline, &steps, run, report);
    cuts::check_minorities(&timeline, &steps, run, report);
    cuts::check_unheard(&timeline, &steps, run, report);
    waits::count(&timeline, run, &mut report.waits);
    ledger::check(&timeline, &steps, run, report);
    receipts::check(&timeline, &steps, run, report);
    erasures::check(&timeline, &steps, report);
    knowledge::check(&timeline, &steps, run, report);
    emptiness::check(&timeline, run, report);
    finals::check(&timeline, report);
    stamps.extend(
        steps
            .taken
            .values()
            .map(|step| Stamped::new(step.sent_us, timeline.attempts[step.answer], step.outcome)),
    );
}
