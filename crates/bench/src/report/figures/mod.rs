//! The figures that only some scenarios have, worked out from the waits of each second.

mod backlog;
mod feed;
mod growth;
mod hot_list;
mod overload;
mod refill;
mod steadiness;
mod stretches;

use std::collections::BTreeMap;
use std::ops::Range;

use super::{Measured, Second, Waits};
use crate::population::Region;
pub use steadiness::has_collection_stalled;
pub use stretches::{Stretch, stretches};

const WINDOW_S: usize = 10;
/// A call counts in the second in which it was planned, and a fault strikes calls that were planned before it.
const STRUCK_AHEAD_S: f64 = 1.0;

pub type Named = BTreeMap<String, f64>;

pub fn of(measured: &Measured) -> Named {
    let (run, mut figures) = (Run(measured), measured.findings.figures.clone());
    let found = [
        feed::figures(&run),
        growth::figures(&run),
        hot_list::figures(&run),
        backlog::figures(&run),
        overload::figures(&run),
        refill::figures(&run),
        steadiness::figures(&run),
        stretches::figures(&run),
    ];
    figures.extend(found.into_iter().flatten().flatten().map(|(name, value)| (name.into(), value)));
    let most_memory = measured.tally.seconds.values().map(|second| second.most_memory).max();
    figures.extend(most_memory.map(|bytes| ("most_memory_mib".into(), (bytes >> 20) as f64)));
    figures
}

type Found = Option<Vec<(&'static str, f64)>>;

/// Times here are seconds after the warm-up, as in a scenario file.
struct Run<'a>(&'a Measured);

impl Run<'_> {
    fn end_s(&self) -> f64 {
        self.0.run.duration_s.into()
    }

    /// A second that the span covers only in part belongs to the span that has most of it.
    fn seconds(&self, span: Range<f64>) -> impl Iterator<Item = &Second> {
        let index = |seconds: f64| (seconds.round() + f64::from(self.0.run.warm_up_s)) as u32;
        let (from, until) = (index(span.start), index(span.end));
        self.0.tally.seconds.range(from..until.max(from)).map(|(_, second)| second)
    }

    fn waits(&self, span: Range<f64>, pick: impl Fn(&Second) -> Waits) -> Waits {
        Waits::sum(&self.seconds(span).map(pick).collect::<Vec<_>>())
    }

    fn p99(&self, span: Range<f64>, pick: impl Fn(&Second) -> Waits) -> f64 {
        self.waits(span, pick).quantile_ms(0.99)
    }

    fn worst_10s_p99(&self, span: Range<f64>, pick: impl Fn(&Second) -> Waits) -> f64 {
        let each: Vec<_> = self.seconds(span).map(pick).collect();
        let windows = each.windows(WINDOW_S.min(each.len()).max(1));
        windows.map(|window| Waits::sum(window).quantile_ms(0.99)).fold(0.0, f64::max)
    }

    /// How far into the span the last second reaches whose p99 is above the limit.
    fn recovery_s(&self, span: Range<f64>, limit_ms: f64, pick: impl Fn(&Second) -> Waits) -> f64 {
        let slow =
            (1..).zip(self.seconds(span)).filter(|(_, second)| pick(second).quantile_ms(0.99) > limit_ms);
        slow.last().map_or(0.0, |(seconds, _)| f64::from(seconds))
    }

    fn count(&self, span: Range<f64>, name: &str) -> f64 {
        self.seconds(span).filter_map(|second| second.counts.get(name)).sum::<u64>() as f64
    }

    /// Each fault, and the time until the next.
    fn spans(&self) -> impl Iterator<Item = (&crate::faults::Fault, Range<f64>)> {
        let faults = &self.0.faults;
        let ends = faults.iter().skip(1).map(|next| next.at_s).chain([self.end_s()]);
        faults.iter().zip(ends).map(|(timed, end)| (&timed.fault, timed.at_s..end))
    }

    /// The regions of these nodes or names, as bits.
    fn regions_of(&self, names: &[String]) -> u8 {
        let run = &self.0.run;
        let is_named =
            |region: &String| names.iter().any(|name| run.nodes.get(name).unwrap_or(name) == region);
        (0..)
            .zip(&run.regions)
            .filter(|(_, name)| is_named(name))
            .fold(0, |bits, (region, _): (Region, _)| bits | 1 << region)
    }
}

fn ratio(wait: f64, usual: f64) -> f64 {
    if usual > 0.0 { wait / usual } else { 0.0 }
}
