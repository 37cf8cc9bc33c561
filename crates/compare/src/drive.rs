//! The one loop that loads every system: a thread for each connection, and many operations under way on each.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use hdrhistogram::Histogram;
use serde_json::json;
use tokio::time::{MissedTickBehavior, interval};

use crate::machine::{cpu_seconds, device_bytes};
use crate::ratio::rounded;

const TURN: Duration = Duration::from_millis(1);
/// What has no answer this long after the last was sent has failed.
const DRAIN: Duration = Duration::from_secs(5);
/// A system holds a rate if nothing fails and 99% of claims are answered within this.
const LONGEST_P99_MS: f64 = 480.0;

pub trait Connection {
    /// Queues the operation of this number. They come in order from 0.
    fn send(&mut self, number: u64);
    /// Waits for at least one answer, and appends each one's number and whether it succeeded. Safe to cancel.
    /// A wrong answer is an error.
    async fn receive(&mut self, answers: &mut Vec<(u64, bool)>) -> Result<()>;
}

#[derive(Clone, Copy)]
pub enum Pace {
    /// On schedule whatever is unanswered, at this rate over all connections. A wait counts from the planned time.
    Open { per_s: f64, seconds: f64 },
    /// As fast as answers come, with this many under way on each connection.
    Closed { window: usize, seconds: f64 },
    /// The same, until each connection has sent `count`.
    Counted { window: usize, count: u64 },
}

pub struct Run {
    /// By each connection.
    pub sent: Vec<u64>,
    pub failed: u64,
    /// To the logs and stores of all nodes, if the system tells.
    pub written_bytes: Option<f64>,
    /// Between regions, likewise.
    pub wan_bytes: Option<f64>,
    /// To the disk, by anyone on this machine.
    device_bytes: Option<f64>,
    cpu_seconds: f64,
    elapsed: Duration,
    waits_us: Histogram<u64>,
    /// The milliseconds since the start in which some answer came.
    answered_at: Vec<u64>,
}

impl Run {
    fn new() -> Self {
        Self {
            sent: Vec::new(),
            failed: 0,
            written_bytes: None,
            wan_bytes: None,
            device_bytes: None,
            cpu_seconds: 0.0,
            elapsed: Duration::ZERO,
            waits_us: Histogram::new(3).expect("three digits are within the histogram's range"),
            answered_at: Vec::new(),
        }
    }

    pub fn per_s(&self) -> f64 {
        self.waits_us.len() as f64 / self.elapsed.as_secs_f64()
    }

    /// Of the operations that succeeded.
    pub fn wait_ms(&self, quantile: f64) -> f64 {
        self.waits_us.value_at_quantile(quantile) as f64 / 1000.0
    }

    pub fn cpu_us(&self) -> f64 {
        self.cpu_seconds * 1e6 / self.waits_us.len() as f64
    }

    pub fn disk_bytes(&self) -> f64 {
        self.written_bytes.unwrap_or(f64::NAN) / self.waits_us.len() as f64
    }

    pub fn is_held(&self) -> bool {
        self.failed == 0 && self.wait_ms(0.99) < LONGEST_P99_MS
    }

    pub fn longest_silence_ms(&self) -> f64 {
        let gaps = self.answered_at.windows(2).map(|pair| pair[1] - pair[0]);
        let last = self.answered_at.last().copied().unwrap_or_default();
        gaps.fold((self.elapsed.as_millis() as u64).saturating_sub(last), u64::max) as f64
    }

    pub fn without_failures(self) -> Result<Self> {
        ensure!(self.failed == 0, "{} operations failed; try a smaller --scale", self.failed);
        Ok(self)
    }

    pub fn told(self, name: &str) -> Self {
        let each =
            |bytes: Option<f64>| bytes.map(|bytes| (bytes / self.waits_us.len() as f64).round() as u64);
        let figures = json!({
            "per_s": self.per_s().round() as u64,
            "failed": self.failed,
            "p50_p99_max_ms": ([0.5, 0.99, 1.0].map(|quantile| self.wait_ms(quantile).round() as u64)),
            "cpu_us": rounded(self.cpu_us(), 1),
            "disk_bytes": each(self.written_bytes),
            "device_bytes": each(self.device_bytes),
            "wan_bytes": each(self.wan_bytes),
        });
        eprintln!("{}", json!({ name: figures }));
        self
    }
}

pub fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
}

/// Runs `work`, and charges its run with all the CPU that these processes spent meanwhile.
pub fn metered(pids: &[u32], work: impl FnOnce() -> Result<Run>) -> Result<Run> {
    let (before, device_before) = (cpu_seconds(pids)?, device_bytes());
    let run = work()?;
    let device_bytes = device_bytes().zip(device_before).map(|(after, before)| after - before);
    Ok(Run { cpu_seconds: cpu_seconds(pids)? - before, device_bytes, ..run })
}

pub fn drive<C: Connection>(
    connections: usize,
    pace: Pace,
    connect: impl AsyncFn(usize) -> Result<C> + Sync,
) -> Result<Run> {
    let (connect, all_connected) = (&connect, &tokio::sync::Barrier::new(connections));
    let origin = Instant::now();
    let one = |index| {
        block_on(async move {
            let connection = connect(index).await;
            all_connected.wait().await;
            drive_one(connection?, pace, connections, origin).await
        })
    };
    let parts: Vec<Result<Run>> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..connections).map(|index| scope.spawn(move || one(index))).collect();
        threads.into_iter().map(|thread| thread.join().map_err(|_| anyhow!("a driver panicked"))?).collect()
    });
    let mut whole = Run::new();
    for part in parts {
        let part = part?;
        whole.sent.extend(part.sent);
        whole.failed += part.failed;
        whole.elapsed = whole.elapsed.max(part.elapsed);
        whole.waits_us.add(part.waits_us)?;
        whole.answered_at.extend(part.answered_at);
    }
    whole.answered_at.sort_unstable();
    Ok(whole)
}

async fn drive_one(mut connection: impl Connection, pace: Pace, of: usize, origin: Instant) -> Result<Run> {
    let (mut run, mut under_way, mut answers) = (Run::new(), HashMap::new(), Vec::new());
    let (started, mut sent, mut turns) = (Instant::now(), 0, interval(TURN));
    turns.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        let elapsed = started.elapsed();
        let room = |window: usize| sent + (window - under_way.len()) as u64;
        let (due, is_over) = match pace {
            Pace::Open { per_s, seconds } => {
                let so_far = elapsed.as_secs_f64().min(seconds);
                ((so_far * per_s / of as f64) as u64, so_far == seconds)
            }
            Pace::Closed { seconds, .. } if elapsed.as_secs_f64() >= seconds => (sent, true),
            Pace::Closed { window, .. } => (room(window), false),
            Pace::Counted { window, count } => (room(window).min(count), sent == count),
        };
        for number in sent..due {
            let planned = match pace {
                Pace::Open { per_s, .. } => Duration::from_secs_f64((number + 1) as f64 * of as f64 / per_s),
                _ => elapsed,
            };
            under_way.insert(number, planned);
            connection.send(number);
        }
        sent = due;
        if !is_over {
            run.elapsed = elapsed;
        } else if under_way.is_empty() || elapsed > run.elapsed + DRAIN {
            run.failed += under_way.len() as u64;
            return Ok(Run { sent: vec![sent], ..run });
        }
        tokio::select! {
            _ = turns.tick() => continue,
            received = connection.receive(&mut answers) => received?,
        }
        let (elapsed, at) = (started.elapsed(), origin.elapsed().as_millis() as u64);
        for (number, succeeded) in answers.drain(..) {
            let planned = under_way.remove(&number).ok_or_else(|| anyhow!("{number} has two answers"))?;
            if !succeeded {
                run.failed += 1;
                continue;
            }
            run.waits_us.record(elapsed.saturating_sub(planned).as_micros() as u64)?;
            if run.answered_at.last() != Some(&at) {
                run.answered_at.push(at);
            }
        }
    }
}
