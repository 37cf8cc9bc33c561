//! What the machine allows this process. A node that would run out of it later, under load, refuses to start.

use std::path::Path;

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

/// The machine's memory, or the limit of its container or service if that is less. Known only on Linux.
pub fn memory_mib() -> Option<usize> {
    let machine = number_in(Path::new("/proc/meminfo"), 1).map(|kib| kib >> 10);
    let groups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limit = cgroup_limit(Path::new("/sys/fs/cgroup"), &groups).map(|bytes| bytes >> 20);
    machine.into_iter().chain(limit).min()
}

fn number_in(file: &Path, word: usize) -> Option<usize> {
    std::fs::read_to_string(file).ok()?.split_whitespace().nth(word)?.parse().ok()
}

/// The least of the limits on the process's cgroup and those above it. A container may have its own group mounted as the root.
fn cgroup_limit(mount: &Path, groups: &str) -> Option<usize> {
    let limit = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let (root, file) = match controllers {
            "" => (mount.to_owned(), "memory.max"),
            "memory" => (mount.join("memory"), "memory.limit_in_bytes"),
            _ => return None,
        };
        Path::new(group).ancestors().filter_map(|it| number_in(&root.join(it).join(file), 0)).min()
    };
    groups.lines().filter_map(limit).min()
}

pub fn check_memory(budget_mib: usize) -> Result<()> {
    let limit = memory_mib().unwrap_or(usize::MAX >> 20);
    ensure!(
        budget_mib <= limit,
        "memory_mib is {budget_mib}, but this machine, container or service has {limit} MiB; about half of that is right"
    );
    Ok(())
}

#[test]
fn the_least_limit_above_the_process_counts_in_either_version_of_cgroups() {
    let limit = |groups, files: &[(&str, &str)]| {
        let mount = tempfile::tempdir().unwrap();
        for (file, text) in files.iter().map(|(file, text)| (mount.path().join(file), text)) {
            std::fs::create_dir_all(file.parent().unwrap()).unwrap();
            std::fs::write(file, text).unwrap();
        }
        cgroup_limit(mount.path(), groups)
    };
    let (service, own) = ("0::/system.slice/trellis.service\n", "system.slice/trellis.service/memory.max");
    assert_eq!(limit(service, &[(own, "7\n"), ("user.slice/memory.max", "1\n")]), Some(7));
    assert_eq!(limit(service, &[(own, "max\n"), ("system.slice/memory.max", "9\n")]), Some(9));
    assert_eq!(limit(service, &[(own, "max\n")]), None);
    assert_eq!(limit("0::/\n", &[("memory.max", "5\n")]), Some(5));
    let version_1 = "5:cpu:/other\n4:memory:/docker/ab\n0::/\n";
    assert_eq!(limit(version_1, &[("memory/docker/ab/memory.limit_in_bytes", "3\n")]), Some(3));
    assert_eq!(limit(version_1, &[("memory/memory.limit_in_bytes", "4\n")]), Some(4));
}
