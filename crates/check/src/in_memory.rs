//! Checking a history that fits in memory.

use rayon::prelude::*;

use crate::circumstances::Circumstances;
use crate::history::{Attempt, Fault, History};
use crate::stamps::{self, Stamped};
use crate::{Report, library, list};

/// Below this many attempts, threads cost more than they save.
const WORTH_THREADS: usize = 20_000;

/// Holds a history against every promise. The same history always gives the same report.
pub fn check(history: &History) -> Report {
    let run = Circumstances::new(&history.setup, &history.faults);
    let (mut report, stamped) = check_lists(history, &run, history.attempts.len() >= WORTH_THREADS);
    stamps::check(stamped, &run, &mut report);
    count_faults(&history.faults, &mut report);
    report
}

/// Checks whole lists, and returns their outcomes in the order of their stamps.
pub fn check_lists(history: &History, run: &Circumstances, in_parallel: bool) -> (Report, Vec<Stamped>) {
    let mut of_libraries = Report::default();
    let calls = library::check(&history.calls, run, &mut of_libraries);
    let mut attempts: Vec<_> = history.attempts.iter().chain(&calls).collect();
    attempts.sort_by_key(|attempt| &attempt.list);
    let same_list = |a: &&Attempt, b: &&Attempt| a.list == b.list;
    let add_list = |(mut report, mut stamped): (Report, Vec<Stamped>), attempts: &[&Attempt]| {
        list::check(attempts.to_vec(), run, &mut report, &mut stamped);
        (report, stamped)
    };
    let (mut report, mut stamped) = if in_parallel {
        let parts = attempts.par_chunk_by(same_list).fold(Default::default, add_list);
        parts.reduce(Default::default, |(mut report, mut stamped), other| {
            report.merge(other.0);
            stamped.extend(other.1);
            (report, stamped)
        })
    } else {
        attempts.chunk_by(same_list).fold(Default::default(), add_list)
    };
    report.merge(of_libraries);
    stamped.sort_by(|a, b| a.stamp.cmp(&b.stamp));
    (report, stamped)
}

pub fn count_faults(faults: &[Fault], report: &mut Report) {
    for fault in faults {
        let kind = match fault {
            Fault::DiskLost { .. } => "disk_lost",
            Fault::DiskAway { .. } => "disk_away",
            Fault::DiskDamaged { .. } => "disk_damaged",
            Fault::CopiesDestroyed { .. } | Fault::Refilled { .. } | Fault::Healthy { .. } => continue,
            Fault::Cut { .. } => "cut",
            Fault::Stopping { .. } => "stopping",
            Fault::Other { kind, .. } => kind,
        };
        *report.faults.entry(kind.into()).or_default() += 1;
    }
}
