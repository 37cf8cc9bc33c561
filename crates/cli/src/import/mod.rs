//! `trellis import`: brings the edits that only one data folder has into a running cluster.

mod claims;
mod receipts;
mod report;

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use report::Report;
use tokio::runtime::Runtime;
use trellis_backup::protocol::SETTLE_PATH;
use trellis_backup::{Importer, Sent};
use trellis_client::Client;
use trellis_node::{StoppedFolder, fingerprint_of_folder};

use crate::admin::{Admin, in_parallel};
use crate::backup::{counted, showing};
use crate::target::{Target, cluster_millis};
use crate::verbs::json;

const NODES_AT_ONCE: usize = 64;
const UNFINISHED: &str = "the import is not finished, and can be run again";
const HELP: &str = "\
The folder is not changed, and a second run brings nothing more. Every node of the cluster must answer.
Claims and receipts cannot be imported. Each that the cluster lacks is printed, and so is whatever else still differs.

Exit codes:
  0  the cluster lacks no edit, claim or receipt of the folder, which may be deleted
  1  it did not finish; run it again
  3  the folder is damaged, or the objects that it names need your hand; the rest is imported";

#[derive(clap::Args)]
#[command(after_help = HELP)]
#[command(mut_arg("region", |it| it.hide(true)), mut_arg("node", |it| it.hide(true)))]
pub struct ImportArgs {
    /// A data folder on which no node runs, or a `given-up-N` inside any
    folder: PathBuf,
    // Gains the edits of another cluster's folder; there is nothing to measure. Off, since a mistyped path would mix two
    // clusters' lists for good. Give it if that folder took this cluster's edits. See journal/importing-a-folder.md.
    /// Take it though it is neither of this cluster nor of the one that this was restored from
    #[arg(long)]
    other_cluster: bool,
    // Gains the edits whose ids the cluster can no longer judge; there is nothing to measure. Off, since one that was also
    // sent to another node would count twice, or come back. Give it if that is the lesser harm. See journal/imports-in-doubt.md.
    /// Also take the edits of which a repeat may have been counted, and its id forgotten
    #[arg(long)]
    count_possible_repeats: bool,
    /// Import nothing, and stop `status` and `backup` from reporting this `given-up-N`
    #[arg(long, conflicts_with_all = ["other_cluster", "count_possible_repeats", "scratch"])]
    dismiss: bool,
    /// Where to keep a copy of the folder meanwhile [default: the system's temporary folder]
    #[arg(long, value_name = "FOLDER")]
    scratch: Option<PathBuf>,
    #[command(flatten)]
    target: Target,
}

#[derive(Default)]
struct Totals {
    objects: u64,
    changed: u64,
    edits: u64,
    differing: u64,
    doubted: u64,
}

pub fn run(args: ImportArgs) -> Result<ExitCode> {
    let (path, fingerprint) = (args.folder.display(), fingerprint_of_folder(&args.folder)?);
    let (mut admin, access) = (Admin::connect(&args.target)?, args.target.access()?);
    admin.follow_named_nodes(&args.target)?;
    admin.count_awaited_as_members()?;
    if args.dismiss {
        ensure!(settle(&admin, fingerprint)?, "no node of this cluster has set {path} aside");
        say!("Dismissed {path}. Its edits are not imported.");
        return Ok(ExitCode::SUCCESS);
    }
    admin.check_format()?;
    remark!("Reading a copy of {path}");
    let mut folder = StoppedFolder::open(&args.folder, &args.scratch.unwrap_or_else(std::env::temp_dir))?;
    let mut importer = Importer::connect(&admin.map.members, &access, folder.history.clone())?;
    importer.counts_possible_repeats = args.count_possible_repeats;
    ensure!(
        args.other_cluster || importer.continues(&folder.history.cluster_id),
        "{path} is of cluster {}, not {}; to merge its lists into this one for good, say --other-cluster",
        folder.history.cluster_id,
        admin.map.cluster
    );
    ensure!(
        folder.format <= importer.format(),
        "{path} has format {}, and the cluster {}; upgrade the cluster, and run `trellis finalise` first",
        folder.format,
        importer.format()
    );
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let (client, _) =
        runtime.block_on(args.target.connect(&args.target.addresses()?, access.clone(), None))?;
    let totals = showing("importing", folder.shards.len(), |progress| {
        let mut totals = Totals::default();
        for shard in folder.shards.clone() {
            folder.read(shard, |foreign, last_loss| {
                totals.report(importer.push(foreign, last_loss)?, &runtime, &client)
            })?;
            progress(&Default::default());
        }
        totals.report(importer.flush()?, &runtime, &client).map(|()| totals)
    });
    let Totals { objects, changed, edits, differing, doubted } = totals.context(UNFINISHED)?;
    importer.await_replicas().context(UNFINISHED)?;
    say!(
        "Imported {} into {changed} of {}. Still different: {differing}.",
        counted(edits, "edit"),
        counted(objects, "object")
    );
    if folder.is_damaged {
        remark!("warning: {path} is damaged, so it may have had more edits than could be read");
    }
    if doubted > 0 {
        remark!(
            "warning: {} could not be imported in full; keep {path} until you have put that right by hand",
            counted(doubted, "object")
        );
    }
    if folder.is_damaged || doubted > 0 {
        return Ok(ExitCode::from(3));
    }
    settle(&admin, fingerprint).context(UNFINISHED)?;
    Ok(ExitCode::SUCCESS)
}

/// Tells every node that the folder needs no import, and says whether any had set it aside.
fn settle(admin: &Admin, fingerprint: u64) -> Result<bool> {
    let answers = in_parallel(admin.map.members.iter().collect(), NODES_AT_ONCE, |member| {
        admin.post(member, SETTLE_PATH, &fingerprint).with_context(|| format!("cannot tell {}", member.name))
    });
    if answers.iter().any(|it| matches!(it, Ok(true))) {
        return Ok(true);
    }
    answers.into_iter().find(Result::is_err).unwrap_or(Ok(false))
}

impl Totals {
    fn report(&mut self, sent: Vec<Sent>, runtime: &Runtime, client: &Client) -> Result<()> {
        let (unix_millis, mut out) = (cluster_millis(client), std::io::stdout());
        let lacked = runtime.block_on(receipts::lacked(client, &sent, unix_millis))?;
        for (sent, receipts) in sent.iter().zip(lacked) {
            let Report { remarks, differences } = Report::of(sent, unix_millis)?;
            remarks.iter().chain(&differences).try_for_each(|line| writeln!(out, "{line}"))?;
            for receipt in &receipts {
                let (list, line) = (&receipt.list, json::printable(&json::fed_receipt(receipt)));
                writeln!(
                    out,
                    "list {list:?}: a receipt is LEFT OUT; give the next line to what reads the feed\n{line}"
                )?;
            }
            self.objects += 1;
            self.doubted += u64::from(!sent.imported.is_whole() || !receipts.is_empty());
            self.changed += u64::from(sent.imported.edits > 0);
            self.edits += sent.imported.edits;
            self.differing += u64::from(!differences.is_empty());
        }
        Ok(())
    }
}
