//! Each node's memory, CPU, cold loads and backlog, once a second.

use std::time::{Duration, Instant};

use trellis_api::Member;

use crate::nodes::Metrics;
use crate::plan::sleep_until;
use crate::scene::Scene;

/// A process may have run for this long before it began to count its uptime.
const START_UP: Duration = Duration::from_millis(50);

pub fn watch(scene: &Scene) {
    std::thread::scope(|scope| {
        for member in scene.own_members() {
            scope.spawn(move || follow(scene, member));
        }
    });
}

/// The last value of a metric that only rises, but for a restart.
#[derive(Clone, Copy)]
struct Counter(Option<f64>);

impl Counter {
    fn rise_to(&mut self, value: f64) -> f64 {
        (value - self.0.replace(value).unwrap_or(value)).max(0.0)
    }
}

fn follow(scene: &Scene, member: &Member) {
    let (mut due, mut last_heard) = (scene.timing.start, None);
    let [mut cpu, mut sent, mut loads, mut logged, mut stored] = [Counter(None); 5];
    while due < scene.timing.end {
        sleep_until(due);
        if let Ok(metrics) = Metrics::of(&scene.http, member) {
            let value = |name| metrics.value(name).unwrap_or_default();
            scene.tally(due, |second| {
                second.cpu_seconds += cpu.rise_to(value("process_cpu_seconds_total"));
                second.wan_bytes +=
                    sent.rise_to(metrics.bytes_abroad("trellis_peer_sent_bytes_total", &member.region));
                second.cold_loads += loads.rise_to(value("trellis_cache_misses_total"));
                second.log_bytes += logged.rise_to(value("trellis_log_written_bytes_total"));
                second.store_bytes += stored.rise_to(value("trellis_store_written_bytes_total"));
                second.remembered_bytes += value("trellis_remembered_bytes") as u64;
                second.most_memory = second.most_memory.max(value("process_resident_memory_bytes") as u64);
                second.edits_behind += value("trellis_edits_behind") as u64;
            });
            let uptime = Duration::try_from_secs_f64(value("trellis_uptime_seconds")).unwrap_or_default();
            let started = Instant::now().checked_sub(uptime);
            if let Some(started) = started.filter(|started| last_heard.is_some_and(|heard| heard < *started))
            {
                restarted(scene, member, started - START_UP);
            }
            last_heard = Some(Instant::now());
        }
        due = scene.timing.start + Duration::from_secs(scene.timing.start.elapsed().as_secs() + 1);
    }
}

/// Faults that come from outside are known only by the restarts that they lead to.
fn restarted(scene: &Scene, member: &Member, at: Instant) {
    let must_guess = scene.cluster.is_none() && !scene.plan.own_notes;
    let Some(recorder) = scene.plan.recorder.as_ref().filter(|_| must_guess) else { return };
    recorder.fault("restart", member.name.clone());
    if scene.plan.doomed_disks.contains(&member.name) {
        recorder.disk_lost(&member.name, None, at);
    }
}
