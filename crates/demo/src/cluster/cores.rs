//! Keeping processes to some of the machine's cores.

use std::process::{Child, Command};

use anyhow::Result;
#[cfg(target_os = "linux")]
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

pub(super) fn spawn_on(cores: &[usize], mut command: Command) -> Result<Child> {
    // A process inherits its cores from the thread that starts it.
    let spawn = || confine_this_thread(cores).and_then(|()| Ok(command.spawn()?));
    std::thread::scope(|scope| scope.spawn(spawn).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Those that the calling thread may use.
#[cfg(target_os = "linux")]
pub fn allowed() -> Result<Vec<usize>> {
    let allowed = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).collect())
}

#[cfg(target_os = "linux")]
fn confine_this_thread(cores: &[usize]) -> Result<()> {
    Ok(sched_setaffinity(None, &set_of(cores))?)
}

#[cfg(target_os = "linux")]
pub fn confine_this_process(cores: &[usize]) -> Result<()> {
    for thread in std::fs::read_dir("/proc/self/task")? {
        let thread = Pid::from_raw(thread?.file_name().to_string_lossy().parse()?);
        // It may have ended.
        let _ = sched_setaffinity(thread, &set_of(cores));
    }
    Ok(())
}

#[cfg(target_os = "linux")]
fn set_of(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().for_each(|core| set.set(*core));
    set
}

#[cfg(not(target_os = "linux"))]
pub fn allowed() -> Result<Vec<usize>> {
    anyhow::bail!("choosing cores needs Linux")
}

#[cfg(not(target_os = "linux"))]
fn confine_this_thread(_: &[usize]) -> Result<()> {
    allowed().map(drop)
}

#[cfg(not(target_os = "linux"))]
pub fn confine_this_process(_: &[usize]) -> Result<()> {
    allowed().map(drop)
}
