//! A node that has lost its copy of a list must get another or give an error. It may not pass the list off as new.
//!
//! A read without a token may be as old as its replica, so this can only object once every replica has shown more.

use foldhash::{HashMap, HashMapExt, HashSet};

use super::timeline::Timeline;
use crate::circumstances::Circumstances;
use crate::history::{Attempt, Call, Text};
use crate::{Promise, Report};

pub fn check(timeline: &Timeline, run: &Circumstances, report: &mut Report) {
    let reads = || {
        let reads = timeline.attempts.iter().copied().filter(|read| read.call == Call::Read);
        reads.filter_map(|read| Some((read, read.answer.list()?)))
    };
    if !reads().any(|(read, _)| run.may_lack_list(read)) {
        return;
    }
    if !reads().any(|(read, _)| read.is_final) {
        return;
    }
    // The final reads name every replica, and the others any node that once was one.
    let is_first_hand = |read: &Attempt| read.is_final || !read.route.passed_on;
    let nodes: HashSet<_> =
        reads().filter(|(read, _)| is_first_hand(read)).map(|(read, _)| &read.route.node).collect();
    let lowers = |part: &Call| matches!(part, Call::Change { by: ..0, .. } | Call::Remove { .. });
    let may_empty = |it: &&&Attempt| it.call.parts().iter().any(lowers);
    let emptied_us =
        timeline.attempts.iter().filter(may_empty).map(|it| it.sent_us).min().unwrap_or(u64::MAX);

    // The first read at each node that showed a position, and the first that showed an item.
    let (mut moved_on, mut filled) = (HashMap::<&Text, &Attempt>::new(), HashMap::<&Text, &Attempt>::new());
    for (read, list) in reads().filter(|(read, _)| !read.route.passed_on && !run.is_rolled_back(read)) {
        if list.position > 0 {
            moved_on.entry(&read.route.node).or_insert(read);
        }
        if !list.items.is_empty() {
            filled.entry(&read.route.node).or_insert(read);
        }
    }
    for (read, list) in reads().filter(|(read, _)| run.may_lack_list(read) && nodes.len() > 1) {
        let everywhere = |firsts: &HashMap<&Text, &Attempt>| {
            nodes
                .iter()
                .all(|node| firsts.get(node).is_some_and(|it| run.precedes(it.answered_us, read.sent_us)))
        };
        let never_emptied = run.precedes(read.answered_us, emptied_us);
        if let Some(firsts) = [Some(&moved_on), Some(&filled).filter(|_| never_emptied)]
            .into_iter()
            .flatten()
            .find(|it| everywhere(it))
        {
            report.demand(Promise::EditsSurvive, list.position > 0 || !list.items.is_empty(), || {
                (
                    "the list shows as untouched, although every replica had shown more",
                    firsts.values().copied().chain([read]),
                )
            });
        }
    }
}
