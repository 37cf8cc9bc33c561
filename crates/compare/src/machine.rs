//! The machine under the test: which cores are the servers', and what the kernel says that they spent.

use std::fs::{self, File};
use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Two for each of five members.
const SERVER_CORES: usize = 10;
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Setup {
    pub binary: PathBuf,
    pub rounds: u32,
    pub scale: f64,
    pub server_cores: Vec<usize>,
    other_cores: CpuSet,
}

impl Setup {
    /// From here on, this thread and those that it starts keep off the servers' cores.
    pub fn new(binary: PathBuf, rounds: u32, scale: f64) -> Result<Self> {
        ensure!(scale > 0.0, "the scale must be above zero");
        let allowed = sched_getaffinity(None)?;
        let mut server_cores: Vec<usize> =
            (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).collect();
        ensure!(server_cores.len() >= 2, "the servers and their load need a core each");
        let other_cores = set_of(&server_cores.split_off(SERVER_CORES.min(server_cores.len() / 2)));
        sched_setaffinity(None, &other_cores)?;
        Ok(Self { binary, rounds, scale, server_cores, other_cores })
    }

    /// The processes that `start` starts inherit this many of the servers' cores, or all of them.
    pub fn on_server_cores<T>(&self, count: Option<usize>, start: impl FnOnce() -> Result<T>) -> Result<T> {
        let cores = &self.server_cores[..count.unwrap_or(self.server_cores.len())];
        sched_setaffinity(None, &set_of(cores))?;
        let started = start();
        sched_setaffinity(None, &self.other_cores)?;
        started
    }
}

fn set_of(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().for_each(|core| set.set(*core));
    set
}

/// User and system time so far.
pub fn cpu_seconds(pids: &[u32]) -> Result<f64> {
    let mut ticks = 0.0;
    for pid in pids {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat"))?;
        let (_, after_name) = stat.rsplit_once(") ").context("the kernel names each process")?;
        for field in after_name.split(' ').skip(11).take(2) {
            ticks += field.parse::<f64>()?;
        }
    }
    Ok(ticks / rustix::param::clock_ticks_per_second() as f64)
}

/// All that has been written to the disk of the temporary folders. `None` if they are on no block device.
pub fn device_bytes() -> Option<f64> {
    const SECTOR_BYTES: f64 = 512.0;
    let folder = File::open(std::env::temp_dir()).ok()?;
    rustix::fs::syncfs(&folder).ok()?;
    let device = rustix::fs::fstat(&folder).ok()?.st_dev;
    let path = format!("/sys/dev/block/{}:{}/stat", rustix::fs::major(device), rustix::fs::minor(device));
    Some(SECTOR_BYTES * fs::read_to_string(path).ok()?.split_whitespace().nth(6)?.parse::<f64>().ok()?)
}

/// Another system's process. Dropping it is `kill -9`.
pub struct Server(Child);

impl Server {
    pub fn start(command: &mut Command, log: &Path) -> Result<Self> {
        let log = File::create(log)?;
        let child = command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn();
        Ok(Self(child.with_context(|| format!("cannot run {}", command.get_program().display()))?))
    }

    pub fn pid(&self) -> u32 {
        self.0.id()
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        // These fail only if it has ended already.
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub fn free_addresses(count: usize) -> Result<Vec<SocketAddr>> {
    let listeners = (0..count).map(|_| TcpListener::bind("127.0.0.1:0")).collect::<Result<Vec<_>, _>>()?;
    Ok(listeners.iter().map(TcpListener::local_addr).collect::<Result<_, _>>()?)
}

/// Tries until it succeeds, and gives the last error if it never does.
pub fn eventually<T>(mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt() {
            Err(_) if Instant::now() < deadline => std::thread::sleep(Duration::from_millis(50)),
            result => return result,
        }
    }
}

pub fn folder_bytes(folder: &Path) -> Result<u64> {
    let size = |entry: std::io::Result<fs::DirEntry>| {
        let entry = entry?;
        let metadata = entry.metadata()?;
        if metadata.is_dir() { folder_bytes(&entry.path()) } else { Ok(metadata.len()) }
    };
    fs::read_dir(folder)?.map(size).sum()
}
