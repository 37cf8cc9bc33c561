//! How long an edit takes to show in every region.
//!
//! A probe adds an item to a list of its own, and then reads that list in each region every few milliseconds,
//! without waiting for earlier reads. A read counts as made halfway between its sending and its answer. That takes
//! out the generator's own distance from the region, so the figure means the same on one machine and on many.

use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::task::JoinSet;
use trellis_client::{Client, Options, Route};

use crate::plan::{Plan, Timing};
use crate::report::Tally;

const PROBES_PER_SECOND: f64 = 10.0;
const SHORTEST_GAP: Duration = Duration::from_millis(5);
const GIVE_UP_AFTER: Duration = Duration::from_secs(10);
const READ_DEADLINE: Duration = Duration::from_secs(2);

pub async fn measure(plan: &Plan, timing: Timing) -> Result<Tally> {
    let client = Client::connect(&plan.nodes, Options { deadline: READ_DEADLINE, ..plan.options() }).await?;
    let routes = plan.routes(Route::Region);
    let sources: Vec<_> = (0..routes.len()).filter(|region| plan.stands_in(*region as u8)).collect();
    let gap = Duration::from_secs_f64(1.0 / (PROBES_PER_SECOND * plan.share()));
    let series: u32 = rand::random();
    let mut probes = JoinSet::new();
    for (number, source) in (0..).zip(sources.into_iter().cycle()) {
        let due = timing.warm + gap * number;
        if due >= timing.end {
            break;
        }
        tokio::time::sleep_until(due.into()).await;
        let probe = probe(client.clone(), format!("probe-{series:08x}-{number}"), routes.clone(), source);
        probes.spawn(async move { Some((due - timing.start, probe.await?)) });
    }
    let mut tally = Tally::default();
    for (planned, wait) in probes.join_all().await.into_iter().flatten() {
        let waits = &mut tally.second(planned).visible;
        match wait {
            Some(wait) => waits.record(wait),
            None => waits.fail(),
        }
    }
    Ok(tally)
}

/// `None` if the edit failed, and `Some(None)` if some region never showed it.
async fn probe(
    client: Client,
    list: String,
    mut routes: Vec<Route>,
    source: usize,
) -> Option<Option<Duration>> {
    client.session(list.as_str()).via(routes.swap_remove(source)).add("probe", 1).await.ok()?;
    let answered = Instant::now();
    let regions = routes.into_iter().map(|route| shown_after(client.clone(), list.clone(), route, answered));
    let waits = regions.collect::<JoinSet<_>>().join_all().await;
    Some(waits.into_iter().try_fold(Duration::ZERO, |longest, wait| Some(longest.max(wait?))))
}

async fn shown_after(client: Client, list: String, route: Route, answered: Instant) -> Option<Duration> {
    let (mut reads, mut next_read) = (JoinSet::new(), answered);
    while answered.elapsed() < GIVE_UP_AFTER {
        tokio::select! {
            () = tokio::time::sleep_until(next_read.into()) => {
                next_read = Instant::now() + SHORTEST_GAP.max(answered.elapsed() / 20);
                // A new session each time: a token would make the replica fetch the edit.
                let read = client.session(list.as_str()).via(route.clone()).read();
                reads.spawn(async move {
                    let sent = Instant::now();
                    let shown = read.await.ok()?.list?;
                    (!shown.items.is_empty()).then(|| sent - answered + sent.elapsed() / 2)
                });
            }
            Some(read) = reads.join_next() => {
                if let Ok(Some(wait)) = read {
                    return Some(wait);
                }
            }
        }
    }
    None
}
