//! Measures the log under a steady load from four hosts, and then its recovery.
//!
//!     cargo run --release -p trellis-storage --example measure_log -- FOLDER [MB_PER_SECOND] [SECONDS]
//!
//! Each host appends a batch every half millisecond, and releases what is a quarter of the run old.

use std::path::Path;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use trellis_storage::{DataFolder, Identity, LogEvent, LogOptions, LogWriter};

const HOSTS: usize = 4;
const BATCHES_A_SECOND: u32 = 2000;

fn main() -> anyhow::Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let number = |index: usize, default| arguments.get(index).map_or(Ok(default), |text| text.parse::<u32>());
    let path = arguments.get(1).ok_or_else(|| anyhow::anyhow!("name a folder"))?;
    let (megabytes, seconds) = (number(2, 10)?, number(3, 20)?);
    let folder =
        DataFolder::open(Path::new(path), &Identity { cluster: "measure".into(), node: "one".into() })?;

    let (log, _) = folder.open_log(LogOptions::new(HOSTS), &mut |_, _| {})?;
    let (sender, synced) = mpsc::channel();
    let writer = LogWriter::start(log, move |event| {
        if let LogEvent::Synced { batches, .. } = event
            && let Some(&(_, batch)) = batches.iter().find(|(host, _)| *host == 0)
        {
            let cpu = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
            let _ = sender.send((batch, Instant::now(), cpu));
        }
    })?;

    let batch = vec![7; megabytes as usize * 1_000_000 / HOSTS / BATCHES_A_SECOND as usize];
    let (began, batches) = (Instant::now(), seconds * BATCHES_A_SECOND);
    let mut appended_at = Vec::new();
    for id in 0..batches {
        std::thread::sleep(
            (Duration::from_secs(id.into()) / BATCHES_A_SECOND).saturating_sub(began.elapsed()),
        );
        appended_at.push(Instant::now());
        for host in 0..HOSTS {
            writer.append(host, id.into(), &batch);
            writer.release(host, id.saturating_sub(batches / 4).into());
        }
    }
    writer.stop();

    let (mut waits, mut cpu) = (Vec::new(), Vec::new());
    for (id, synced_at, cpu_so_far) in synced {
        waits.extend(appended_at[waits.len()..=id as usize].iter().map(|at| synced_at - *at));
        cpu.push(cpu_so_far);
    }
    let half = cpu.len() / 2;
    for (phase, waits, cpu) in [
        ("growing", &waits[..waits.len() / 2], &cpu[..half]),
        ("recycling", &waits[waits.len() / 2..], &cpu[half..]),
    ] {
        let mut waits = waits.to_vec();
        waits.sort();
        let [p50, p99, p999] = [500, 990, 999].map(|permille| waits[waits.len() * permille / 1000]);
        let each = (cpu[half - 1] - cpu[0]) / half as u32;
        println!(
            "{phase}: wait p50 {p50:.1?}, p99 {p99:.1?}, p99.9 {p999:.1?}; {each:.0?} of CPU for a sync"
        );
    }
    let stats = writer.stats();
    println!(
        "{} syncs a second, {:.0?} each; {stats:?}",
        stats.syncs / u64::from(seconds),
        stats.sync_time / stats.syncs as u32
    );

    let began = Instant::now();
    let (_, recovery) = folder.open_log(LogOptions::new(HOSTS), &mut |_, _| {})?;
    println!(
        "recovered {} MB at {:.1} GB/s",
        recovery.bytes / 1_000_000,
        recovery.bytes as f64 / 1e9 / began.elapsed().as_secs_f64()
    );
    Ok(())
}
