//! `trellis backup` and `trellis restore`.

use std::io::IsTerminal;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use indicatif::{ProgressBar, ProgressStyle};
use trellis_backup::{Archive, Manifest, Progress, Source};
use trellis_node::{Config, Restore, ServeArgs};

use crate::admin::{Admin, fetch_map};
use crate::target::Target;

const EXIT_CODES: &str = "\
Exit codes:
  0  it holds all that was acknowledged before it began
  1  there is no usable backup
  3  it is usable, but may lack the latest from the regions that it names,
     or lists or edits that `trellis status` reports as lost, or as yet to be imported";

#[derive(clap::Args)]
#[command(after_help = EXIT_CODES)]
#[command(mut_arg("region", |it| it.help("Copy from this region where it can")))]
#[command(mut_arg("node", |it| it.help("Copy from this node where it can")))]
pub struct BackupArgs {
    /// A new or empty folder
    folder: PathBuf,
    /// How many shards to copy at once
    #[arg(long, default_value_t = 8, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=256))]
    parallel: u16,
    /// Take no backup, but read the one in the folder as a restore would
    #[arg(long)]
    verify: bool,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// The backup
    folder: PathBuf,
    #[command(flatten, next_help_heading = "The node, as for `trellis serve`")]
    node: ServeArgs,
}

pub fn backup(args: BackupArgs) -> Result<ExitCode> {
    let manifest = if args.verify {
        let archive = Archive::open(&args.folder)?;
        verify(&archive)?;
        archive.manifest().clone()
    } else {
        let (mut admin, access) = (Admin::connect(&args.target)?, args.target.access()?);
        admin.follow_named_nodes(&args.target)?;
        admin.check_format()?;
        let (map, doubtful) = (&admin.map, crate::verify::doubtful_replicas(&admin));
        let source = Source {
            members: &map.members,
            access: &access,
            fetch_map: &|addresses| fetch_map(addresses, &access).ok().filter(|it| it.cluster == map.cluster),
            is_preferred: &|member| args.target.includes(member),
            is_doubtful: &|shard, member| doubtful.contains(&(shard, member.name.clone())),
            shards_at_once: args.parallel.into(),
        };
        showing("copying", map.shards.len(), |progress| {
            trellis_backup::take(&source, &args.folder, progress)
        })?
    };
    say!("{} holds {}", args.folder.display(), describe(&manifest));
    Ok(if manifest.unheard.is_empty() { ExitCode::SUCCESS } else { ExitCode::from(3) })
}

pub fn restore(args: RestoreArgs) -> Result<()> {
    let (archive, config) = (Archive::open(&args.folder)?, Config::load(args.node)?);
    let restore = Restore::plan(&archive, &config)?;
    verify(&archive)?;
    showing("restoring", restore.shards.len(), |progress| restore.write(progress))?;
    say!("{} has its {} shards of {}", config.name, restore.shards.len(), describe(archive.manifest()));
    if config.members.len() > 1 {
        say!("Restore the other founders too, then start them all. They need no `trellis init`.");
        // The folder is filled, so keys that are not yet in place are no failure.
        let running =
            Vec::from_iter(trellis_node::forgotten_founders(&config).unwrap_or_default()).join(", ");
        if !running.is_empty() {
            remark!(
                "warning: a cluster still runs on {running}; before you start any founder, stop those nodes and move their folders aside"
            );
        }
    }
    Ok(())
}

fn verify(archive: &Archive) -> Result<()> {
    showing("checking", archive.manifest().shards as usize, |progress| archive.verify(progress))
}

fn describe(Manifest { cluster, began_unix_seconds, unheard, contents, .. }: &Manifest) -> String {
    let began = SystemTime::UNIX_EPOCH + Duration::from_secs((*began_unix_seconds).into());
    let but = match Vec::from_iter(unheard.iter().cloned()).join(", ") {
        regions if regions.is_empty() => regions,
        regions => format!(
            ", but perhaps not the latest from {regions}, which could not be heard, had not settled after a start, or reported a loss or a folder to import"
        ),
    };
    format!(
        "{} and {}: all that {cluster} had acknowledged by {}{but}.",
        counted(contents.objects, "object"),
        counted(contents.outcomes, "outcome"),
        humantime::format_rfc3339_seconds(began)
    )
}

pub fn counted(count: u64, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

/// A bar on a terminal. Anywhere else, a line for each tenth, once it has taken long enough to need one.
pub fn showing<T>(doing: &'static str, shards: usize, work: impl FnOnce(Progress) -> Result<T>) -> Result<T> {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {pos}/{len} shards, {eta} left")?;
    let bar = ProgressBar::new(shards as u64).with_style(style).with_message(doing);
    let result = work(&|_| {
        bar.inc(1);
        let (done, is_slow) = (bar.position(), bar.elapsed() > Duration::from_secs(5));
        if !std::io::stderr().is_terminal() && is_slow && done.is_multiple_of(shards.div_ceil(10) as u64) {
            remark!("{doing}: {done} of {shards} shards");
        }
    });
    bar.finish_and_clear();
    result
}
