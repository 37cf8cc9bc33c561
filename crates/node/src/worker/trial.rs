//! Switches that are read from a file, and histograms of the parts of a turn for each setting of them.
#![allow(dead_code)]
use std::fmt::Write;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

static SWITCHES: [AtomicU64; 16] = [const { AtomicU64::new(0) }; 16];
/// What a sync frees shares the write of a turn that is under way.
pub const SHARE: usize = 0;
/// The log's thread lets go of the workers before it writes.
pub const LET_GO: usize = 1;
/// Equal frames are compressed once.
pub const ONCE: usize = 2;
/// Microseconds less in a beat.
pub const SHORTER: usize = 3;
/// The parts are timed by the thread's CPU clock.
pub const CPU: usize = 4;
/// Checkpoints and chores come in smaller slices.
pub const SLICES: usize = 5;

pub fn clock() -> Duration {
    if switch(CPU) == 0 {
        return super::uptime();
    }
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap()
}

pub fn beat() -> Duration {
    Duration::from_micros(2000 - switch(SHORTER))
}

const BUCKETS: usize = 400;
const WIDTH: u64 = 25;
const NAMES: [&str; 16] = [
    "late", "order", "requests", "loads1", "flush1", "hand1", "live", "loads2", "flush2", "first", "turn", "age",
    "door_late", "door_done", "sync", "send",
];
static COUNTS: [[AtomicU64; BUCKETS + 1]; 16] = [const { [const { AtomicU64::new(0) }; BUCKETS + 1] }; 16];

pub fn switch(at: usize) -> u64 {
    SWITCHES[at].load(Relaxed)
}

#[inline]
pub fn note(name: &str, took: Duration) {
    let (at, micros) = (NAMES.iter().position(|it| *it == name).unwrap(), took.as_micros() as u64);
    COUNTS[at][((micros / WIDTH) as usize).min(BUCKETS - 1)].fetch_add(1, Relaxed);
    COUNTS[at][BUCKETS].fetch_add(micros, Relaxed);
}

#[inline]
pub fn lap(name: &str, since: &mut Duration) {
    let now = clock();
    note(name, now.saturating_sub(std::mem::replace(since, now)).min(Duration::from_millis(50)));
}

pub fn start() {
    let Ok(path) = std::env::var("TRIAL") else { return };
    std::thread::spawn(move || {
        let mut last = String::new();
        loop {
            std::thread::sleep(Duration::from_millis(100));
            let text = std::fs::read_to_string(&path).unwrap_or_default();
            if text == last {
                continue;
            }
            let mut out = String::new();
            for (name, counts) in NAMES.iter().zip(&COUNTS) {
                let counts = Vec::from_iter(counts.iter().map(|it| it.swap(0, Relaxed).to_string()));
                writeln!(out, "{} {name} {}", last.split(' ').next().unwrap(), counts.join(" ")).unwrap();
            }
            let file = format!("{path}.{}", std::process::id());
            let mut file = std::fs::OpenOptions::new().create(true).append(true).open(file).unwrap();
            std::io::Write::write_all(&mut file, out.as_bytes()).unwrap();
            for (slot, word) in SWITCHES.iter().zip(text.split_whitespace().skip(1)) {
                slot.store(word.parse().unwrap(), Relaxed);
            }
            trellis_transport::ONCE.store(switch(ONCE) == 1, Relaxed);
            trellis_replica::SLICES.store(switch(SLICES) == 1, Relaxed);
            last = text;
        }
    });
}
