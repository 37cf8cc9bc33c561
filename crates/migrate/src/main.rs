//! `trellis-migrate`: from the data folders or a backup of format 2 or 3, to a backup that `trellis restore` takes.
//!
//! Only the old build can say what its logs and holds come to. So it runs on copies of the [`folders`], as an
//! [`old_cluster`] that reaches nothing else, and takes a backup. Then [`convert`] rewrites that, or the one that was given.
//!
//! All the work is in a [`work_folder`], and the result gets its name only once it is whole.

// The standard macros panic in a closed pipe.
#[macro_use(eprintln, println)]
extern crate anstream;

mod convert;
mod folders;
mod old_cluster;
mod proxy;
mod work_folder;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use trellis_backup::Archive;

use crate::folders::Folders;
use crate::old_cluster::OldCluster;
use crate::work_folder::WorkFolder;

const EXIT_CODES: &str = "\
It never changes the old data, and may be interrupted and run again. docs/upgrading.md has the steps.

Exit codes:
  0  the new backup is whole
  1  there is no new backup
  3  it is usable, but lacks what was given up";

/// Turn what an earlier build stored into a backup that `trellis restore` takes
#[derive(Parser)]
#[command(version, after_help = EXIT_CODES)]
struct Args {
    /// An old backup, the folder of a stopped demo, or the data folders of all the nodes of a stopped cluster
    #[arg(required = true, value_name = "OLD")]
    sources: Vec<PathBuf>,
    /// The new backup. It must not exist yet
    #[arg(long, value_name = "FOLDER")]
    to: PathBuf,
    /// The `trellis` program of format 3. Data folders need it, and a backup does not
    #[arg(long, value_name = "FILE")]
    old_build: Option<PathBuf>,
    // Gains a migration when some old data is gone for good; there is nothing to measure. Off, since it gives that data
    // up. Turn it on only when the rest cannot be had. See journal/migration.md.
    /// Go on although the old data is incomplete. Edits may then be lost, and an item may get a second winner
    #[arg(long)]
    give_up_the_rest: bool,
    /// How long the old build may take to start on the folders, and to make them agree
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    timeout_s: u32,
}

fn main() -> ExitCode {
    migrate(&Args::parse()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}

fn migrate(args: &Args) -> Result<ExitCode> {
    let work = WorkFolder::create(&args.to, &args.sources)?;
    let (old_backup, mut unheard) = match &args.sources[..] {
        [source] if source.join("shards").is_dir() => (source.clone(), Vec::new()),
        _ => back_up_folders(args, work.path())?,
    };
    let old = Archive::open_older(&old_backup)?;
    unheard.extend(old.manifest().unheard.iter().cloned());
    let unheard = std::collections::BTreeSet::from_iter(unheard);
    let regions = Vec::from_iter(unheard.iter().cloned()).join(", ");
    ensure!(
        unheard.is_empty() || args.give_up_the_rest,
        "the old data may lack the latest from {regions}. Run the old cluster until `trellis backup` exits with 0, \
         and migrate that backup; or else add --give-up-the-rest"
    );
    let new_backup = work.path().join("new-backup");
    let contents = convert::backup(&old, &new_backup, unheard)?;
    work.finish(&new_backup)?;
    println!("{} holds {} objects and {} outcomes.", args.to.display(), contents.objects, contents.outcomes);
    let manifest = old.manifest();
    println!("Run `trellis restore` with it on each founder, with `shards` at {}.", manifest.shards);
    if regions.is_empty() {
        return Ok(ExitCode::SUCCESS);
    }
    println!("It may lack the latest from {regions}.");
    Ok(ExitCode::from(3))
}

/// A backup of format 3, and the regions of which something was given up before it was taken.
fn back_up_folders(args: &Args, work: &Path) -> Result<(PathBuf, Vec<String>)> {
    let folders = Folders::open(&args.sources)?;
    let old_build = args.old_build.as_deref().context(
        "only the old build can read its data folders; name its `trellis` program with --old-build",
    )?;
    let mut regions = give_up(args, folders.gaps()?)?;
    let mut cluster = OldCluster::start(old_build, &folders, work)?;
    let deadline = Instant::now() + Duration::from_secs(args.timeout_s.into());
    regions.extend(give_up(args, cluster.damage(deadline)?)?);
    Ok((cluster.back_up(deadline)?, regions))
}

/// Takes regions with the reasons why they may lack something, and gives the regions if the operator does without that.
fn give_up(args: &Args, gaps: Vec<(String, String)>) -> Result<Vec<String>> {
    let (regions, reasons): (Vec<_>, Vec<_>) = gaps.into_iter().unzip();
    ensure!(
        reasons.is_empty() || args.give_up_the_rest,
        "the old data is incomplete: {}. See docs/upgrading.md, or add --give-up-the-rest",
        reasons.join("; ")
    );
    Ok(regions)
}
