//! The shoppers that a scenario adds to the background traffic. Each kind has lists of its own and a thread.

mod auditors;
mod backlog;
mod claim_bytes;
mod flood;
mod hot_list;
mod tombstones;

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use trellis_api::{Decided, Verdict};

use crate::plan::{block_on, join};
use crate::report::Violations;
use crate::scene::Scene;
pub use auditors::Auditors;
pub use backlog::{Backlog, HEALED_CLAIMS};
pub use flood::FLOOD_OVERLOADED;
pub use hot_list::{HOT_CLAIMS, HotList, NEIGHBOUR_CLAIMS, NEIGHBOURS_OVERLOADED, hot_list_name, overlaps};
pub use tombstones::Tombstones;

/// Beyond this many, errands start late, which shows in their waits.
const MOST_ERRANDS: usize = 1 << 16;

/// What the cast has found out, apart from waits.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    pub violations: Violations,
    /// Of the figures that several parts find, the worst is the highest.
    pub figures: BTreeMap<String, f64>,
    /// The milliseconds, since the warm-up, in which a hot list decided something.
    pub decisions_ms: BTreeSet<u32>,
    /// To be compared at all replicas in the end.
    #[serde(skip)]
    pub lists: Vec<String>,
}

impl Findings {
    pub fn merge(&mut self, other: Self) {
        self.violations.merge(other.violations);
        other.figures.into_iter().for_each(|(name, value)| self.worst(&name, value));
        self.decisions_ms.extend(other.decisions_ms);
        self.lists.extend(other.lists);
    }

    fn worst(&mut self, name: &str, value: f64) {
        let worst = self.figures.entry(name.into()).or_insert(value);
        *worst = worst.max(value);
    }
}

/// Returns when the traffic is over.
pub fn perform(scene: &Scene) -> Result<Findings> {
    let scenario = &scene.plan.scenario;
    std::thread::scope(|scope| {
        let hot_list = scenario.hot_list.as_ref();
        let threads = [
            scenario.auditors.as_ref().map(|auditors| scope.spawn(|| block_on(auditors.perform(scene)))),
            hot_list.map(|hot_list| scope.spawn(|| block_on(hot_list.perform(scene)))),
            hot_list.map(|hot_list| scope.spawn(|| block_on(hot_list.call_on_neighbours(scene)))),
            hot_list.map(|hot_list| scope.spawn(|| block_on(hot_list.flood.perform(scene)))),
            scenario.backlog.as_ref().map(|backlog| scope.spawn(|| block_on(backlog.perform(scene)))),
            scenario
                .tombstones
                .as_ref()
                .map(|tombstones| scope.spawn(|| block_on(tombstones.perform(scene)))),
        ];
        let mut findings = Findings::default();
        for thread in threads.into_iter().flatten() {
            findings.merge(join(thread)?);
        }
        Ok(findings)
    })
}

/// What needs a quiet cluster. It begins with the faults still in force.
pub fn encore(scene: &Scene) -> Result<Findings> {
    let tombstones = scene.plan.scenario.tombstones.as_ref();
    tombstones.map_or(Ok(Findings::default()), |tombstones| block_on(tombstones.measure(scene)))
}

/// Starts an errand at each beat, whatever has become of the earlier ones, and waits for all.
async fn on_the_beat<F: Future<Output = ()>>(
    (from, until): (Instant, Instant),
    per_second: f64,
    mut errand: impl FnMut(u64, Instant) -> F,
) {
    let gap = Duration::try_from_secs_f64(1.0 / per_second).unwrap_or(Duration::MAX);
    // Parts that keep the same beat should not keep it in step.
    let mut due = from.checked_add(gap.mul_f64(rand::random::<f64>() * 0.99));
    let (mut under_way, mut number) = (FuturesUnordered::new(), 0);
    let mut alarm = pin!(tokio::time::sleep_until(from.into()));
    while let Some(planned) = due.filter(|due| *due < until) {
        if planned <= Instant::now() && under_way.len() < MOST_ERRANDS {
            under_way.push(errand(number, planned));
            (due, number) = (planned.checked_add(gap), number + 1);
            continue;
        }
        alarm.as_mut().reset(planned.into());
        tokio::select! {
            () = &mut alarm, if under_way.len() < MOST_ERRANDS => {}
            Some(()) = under_way.next() => {}
        }
    }
    under_way.collect().await
}

fn is_won(decided: &Decided) -> bool {
    decided.outcome.as_ref().is_some_and(|outcome| outcome.verdict() == Verdict::Won)
}
