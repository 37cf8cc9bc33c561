//! What the machine allows this process. A node that would run out of it later, under load, refuses to start.

use anyhow::{Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Beside the store's file for each shard: the log, merges, peers, and the first clients.
const MIN_SPARE_FILES: usize = 192;
const FILES_PER_THREAD: usize = 8;

/// Each watch over HTTP takes a socket, and the usual soft limit is 1,024.
pub fn allow_many_files() {
    let limit = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }) {
        tracing::debug!(%error, "the limit on open files stays as it is");
    }
}

pub fn max_open_files() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize).min(1 << 30)
}

pub fn check_open_files(shards: usize, threads: usize) -> Result<()> {
    let (limit, needed) = (max_open_files(), shards + MIN_SPARE_FILES + FILES_PER_THREAD * threads);
    ensure!(
        limit >= needed,
        "the limit on open files is {limit}, and {shards} shards need at least {needed}; \
         raise it with `ulimit -n`, or LimitNOFILE under systemd"
    );
    Ok(())
}

/// The machine's memory, or its container's if that is less. Known only on Linux.
pub fn memory_mib() -> Option<usize> {
    let number = |path, word| std::fs::read_to_string(path).ok()?.split_whitespace().nth(word)?.parse().ok();
    let machine = number("/proc/meminfo", 1).map(|kib: usize| kib >> 10);
    let container = number("/sys/fs/cgroup/memory.max", 0).map(|bytes| bytes >> 20);
    machine.into_iter().chain(container).min()
}

pub fn check_memory(budget_mib: usize) -> Result<()> {
    let limit = memory_mib().unwrap_or(usize::MAX >> 20);
    ensure!(
        budget_mib <= limit,
        "memory_mib is {budget_mib}, but this machine or container has {limit} MiB; about half of that is right"
    );
    Ok(())
}
