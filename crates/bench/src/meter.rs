//! What the servers spent between the end of the warm-up and the end of the run: CPU, and bytes between regions.
//!
//! A cluster that the benchmark started is measured from outside, by the kernel and the proxy. Any other is asked
//! for its metrics, each node by the first of the parts that stand in its region.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use trellis_api::Member;
use trellis_demo::LocalCluster;

use crate::nodes::Metrics;
use crate::plan::{Timing, join, sleep_until};
use crate::scene::Scene;

/// A restart loses what a node counted since it was last asked.
const SCRAPE_EVERY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Spent {
    pub cpu_seconds: f64,
    pub wan_bytes: f64,
}

impl Spent {
    pub fn plus(self, other: Self) -> Self {
        Self {
            cpu_seconds: self.cpu_seconds + other.cpu_seconds,
            wan_bytes: self.wan_bytes + other.wan_bytes,
        }
    }

    fn since(self, before: Self) -> Self {
        let restarted = self.cpu_seconds < before.cpu_seconds || self.wan_bytes < before.wan_bytes;
        if restarted {
            return self;
        }
        Self {
            cpu_seconds: self.cpu_seconds - before.cpu_seconds,
            wan_bytes: self.wan_bytes - before.wan_bytes,
        }
    }
}

pub fn from_outside(cluster: &LocalCluster, timing: Timing) -> Spent {
    let read_at = |moment| {
        sleep_until(moment);
        Spent {
            cpu_seconds: cluster.total_usage().cpu.as_secs_f64(),
            wan_bytes: cluster.network().wan_bytes() as f64,
        }
    };
    let before = read_at(timing.warm);
    read_at(timing.end).since(before)
}

/// `None` if some node never gave its metrics, since a partial sum would flatter.
pub fn from_metrics(scene: &Scene) -> Option<Spent> {
    std::thread::scope(|scope| {
        let followers: Vec<_> =
            scene.own_members().map(|member| scope.spawn(move || follow(scene, member))).collect();
        followers.into_iter().try_fold(Spent::default(), |sum, follower| Some(sum.plus(join(follower)?)))
    })
}

fn follow(scene: &Scene, member: &Member) -> Option<Spent> {
    let timing = scene.timing;
    let (mut total, mut last, mut due) = (None::<Spent>, None, timing.warm);
    loop {
        sleep_until(due);
        if let Some(now) =
            Metrics::of(&scene.http, member).ok().and_then(|metrics| parse(&metrics, &member.region))
            && let Some(before) = last.replace(now)
        {
            total = Some(total.unwrap_or_default().plus(now.since(before)));
        }
        if due >= timing.end {
            return total;
        }
        due = timing.end.min(Instant::now() + SCRAPE_EVERY);
    }
}

fn parse(metrics: &Metrics, own_region: &str) -> Option<Spent> {
    let wan_bytes = metrics.bytes_abroad("trellis_peer_sent_bytes_total", own_region);
    Some(Spent { cpu_seconds: metrics.value("process_cpu_seconds_total")?, wan_bytes })
}

#[test]
fn only_bytes_to_other_regions_count() {
    let metrics = "# HELP process_cpu_seconds_total CPU.\nprocess_cpu_seconds_total 1.5\n\
        trellis_peer_sent_bytes_total{region=\"west\"} 100\n\
        trellis_peer_sent_bytes_total{lane=\"live\",region=\"east\"} 20\n\
        trellis_peer_sent_bytes_total{lane=\"bulk\",region=\"east\"} 3\n";
    assert_eq!(parse(&Metrics(metrics.into()), "west"), Some(Spent { cpu_seconds: 1.5, wan_bytes: 23.0 }));
    assert_eq!(parse(&Metrics(String::new()), "west"), None);
}
