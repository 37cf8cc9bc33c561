//! Fits the allocator to the memory budget, and gives a large node huge pages.

use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result};

use crate::Config;
use crate::memory::Memory;

/// With 0, the process has no huge pages. With 1, it has those that the kernel gives unasked.
const ALLOW_HUGE_PAGES: &str = "MIMALLOC_ALLOW_THP";

fn is_tight(config: &Config) -> bool {
    Memory::new(config.memory_mib, config.threads).is_tight
}

fn is_large(config: &Config) -> bool {
    config.memory_mib >= 2048 && !is_tight(config)
}

/// Variables of the environment, where the allocator's defaults do not suit the budget.
fn allocator_settings(config: &Config) -> impl Iterator<Item = (&'static str, &'static str)> {
    [
        // It keeps freed memory for a second, which in a flood is some 20 MiB for each worker.
        // With 8 workers and a budget of 256 MiB, this and a smaller slack of the cache took a flood's peak from 347 to
        // 233 MiB. Off once a worker has 256 MiB or more, since its CPU was not measured. Set the variable yourself if a
        // larger node overruns its budget. See journal/small-budgets.md.
        is_tight(config).then_some(("MIMALLOC_PURGE_DELAY", "10")),
        // It walks a thread's pages after every 10,000 slow allocations, which took up to 2% of a large node's CPU.
        // Off for smaller budgets, where the walk is short and returns memory sooner. See journal/fast-path.md.
        is_large(config).then_some(("MIMALLOC_GENERIC_COLLECT", "500000")),
        // Barely used ones would take much of a small budget, and a kernel that is set to `always` gives them unasked.
        (!is_large(config)).then_some((ALLOW_HUGE_PAGES, "0")),
    ]
    .into_iter()
    .flatten()
}

/// It reads its settings before `main`, so the process begins anew.
pub fn set_up_allocator(config: &Config) -> Result<()> {
    let unset =
        Vec::from_iter(allocator_settings(config).filter(|(name, _)| std::env::var_os(name).is_none()));
    if unset.is_empty() {
        return Ok(());
    }
    let mut args = std::env::args_os();
    let mut command = Command::new(std::env::current_exe()?);
    let error = command.arg0(args.next().unwrap_or_default()).args(args).envs(unset.iter().copied()).exec();
    let unset = Vec::from_iter(unset.iter().map(|(name, value)| format!("{name}={value}"))).join(" and ");
    Err(error).context(format!("the node cannot start itself again; set {unset}"))
}

pub fn start_making_huge_pages(config: &Config) -> Result<()> {
    #[cfg(target_os = "linux")]
    if is_large(config) && std::env::var_os(ALLOW_HUGE_PAGES).is_none() {
        let max_mib = config.memory_mib / 8 * 7;
        let has_room = move || crate::memory::resident_bytes().is_some_and(|bytes| bytes >> 20 < max_mib);
        std::thread::Builder::new().name("huge-pages".into()).spawn(move || {
            let Err(error) = trellis_heap::huge_pages::keep_collapsing(has_room);
            tracing::info!(%error, "this node gets no huge pages, which need Linux 6.7, and so takes a little more CPU");
        })?;
    }
    Ok(())
}
