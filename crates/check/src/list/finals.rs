//! The reads after healing agree with each other, and no answer ever showed a later position.

use super::timeline::Timeline;
use crate::{Promise, Report};

pub fn check(timeline: &Timeline, report: &mut Report) {
    let mut finals =
        timeline.iter().filter_map(|(_, read)| Some((read, read.answer.list().filter(|_| read.is_final)?)));
    let Some((first, list)) = finals.next() else {
        report.coverage.lists_without_final_reads += 1;
        return;
    };
    for (other, its_list) in finals {
        report.demand(Promise::ReplicasConverge, its_list == list, || ("final reads differ", [first, other]));
    }
    let furthest = timeline.links.iter().map(|link| link.reach).max().unwrap_or_default();
    report.demand(Promise::OutcomesNeverChange, list.position >= furthest.position, || {
        ("a position that was shown is gone in the end", [timeline.attempts[furthest.witness], first])
    });
}
