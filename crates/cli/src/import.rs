//! `trellis import`: brings the edits that only one data folder has into a running cluster.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use trellis_backup::protocol::SETTLE_PATH;
use trellis_backup::{Foreign, Importer, Sent};
use trellis_lattice::{AnyObject, Object, Point, counter, list};
use trellis_node::{StoppedFolder, fingerprint_of_folder};

use crate::admin::{Admin, in_parallel};
use crate::backup::{counted, showing};
use crate::target::Target;

const NODES_AT_ONCE: usize = 64;
const UNFINISHED: &str = "the import is not finished, and can be run again";
const HELP: &str = "\
The folder is not changed, and a second run brings nothing more. Every node of the cluster must answer.
Claims and checkouts are not imported, and what they took stays taken. Whatever still differs is printed.

Exit codes:
  0  every replica has all the folder's edits, and it may be deleted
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
    let totals = showing("importing", folder.shards.len(), |progress| {
        let mut totals = Totals::default();
        for shard in folder.shards.clone() {
            folder.read(shard, |foreign, last_loss| totals.report(importer.push(foreign, last_loss)?))?;
            progress(&Default::default());
        }
        totals.report(importer.flush()?).map(|()| totals)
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
    fn report(&mut self, sent: Vec<Sent>) -> Result<()> {
        for sent in sent {
            let differences = differences(&sent)?;
            remarks(&sent)
                .iter()
                .chain(&differences)
                .try_for_each(|line| writeln!(std::io::stdout(), "{line}"))?;
            self.objects += 1;
            self.doubted += u64::from(!sent.imported.is_whole());
            self.changed += u64::from(sent.imported.edits > 0);
            self.edits += sent.imported.edits;
            self.differing += u64::from(!differences.is_empty());
        }
        Ok(())
    }
}

/// What the import did to the object, or did not do, beside bringing edits.
fn remarks(Sent { foreign: Foreign { key, .. }, imported }: &Sent) -> Vec<String> {
    let object =
        format!("{} {:?}", if key.kind() == Some(counter::KIND) { "counter" } else { "list" }, key.name());
    let taken = imported.taken.iter().map(|item| {
        let what = str::from_utf8(item).map_or("its own fields".into(), |item| format!("{item:?}"));
        format!("{object}: took from {what} what was removed, bought or claimed in the folder")
    });
    let withheld = imported.withheld.iter().map(|item| {
        let item = String::from_utf8_lossy(item);
        format!("{object}: {item:?} is NOT IMPORTED, since it is not known how much of it a claim took")
    });
    let left_out = imported.left_out.iter().map(|item| {
        let item = String::from_utf8_lossy(item);
        format!("{object}: the claim of {item:?} is LEFT OUT, and so are the new edits that it won; add what is missing, and claim it again")
    });
    let doubt = imported.doubt.map(|doubt| format!("{object}: NOT IMPORTED, since {doubt}"));
    let claims = imported.still_claimed.iter().filter(|_| !imported.lacks_erase).map(|item| {
        let item = String::from_utf8_lossy(item);
        format!("{object}: NOT IMPORTED in full, since the folder may have ended the claim of {item:?}; release it unless it is newer")
    });
    let erase = imported.lacks_erase.then(|| {
        format!("{object}: NOT IMPORTED in full, since the folder has erased it, and its text, claims or receipts are still here; erase it again")
    });
    let race = imported.has_met_a_step.then(|| {
        format!("{object}: NOT IMPORTED in full, since an ordered operation ran meanwhile, and may have taken again what the folder's had taken; check it")
    });
    doubt
        .into_iter()
        .chain(race)
        .chain(erase)
        .chain(claims)
        .chain(withheld)
        .chain(left_out)
        .chain(taken)
        .collect()
}

/// What the folder shows and the cluster does not. What only the cluster has gained is no difference.
fn differences(Sent { foreign, imported }: &Sent) -> Result<Vec<String>> {
    let Foreign { key, object, .. } =
        foreign.logged.as_deref().filter(|_| !imported.is_log_outdated).unwrap_or(foreign);
    let (name, mut view) = (key.name(), Vec::new());
    AnyObject::decode(key, object)?.view(Point::Merged, &mut view);
    if view == imported.view {
        return Ok(Vec::new());
    }
    if key.kind() == Some(counter::KIND) {
        let (old, live) = (counter::View::decode(&view)?.value, counter::View::decode(&imported.view)?.value);
        return Ok(vec![format!("counter {name:?}: {old} in the folder, {live} in the cluster")]);
    }
    let (old, live, mut lines) =
        (list::View::decode(&view)?, list::View::decode(&imported.view)?, Vec::new());
    let mut compare = |what: String, old: String, live: String| {
        if old != live {
            lines.push(format!("list {name:?}: {what} {old} in the folder, {live} in the cluster"));
        }
    };
    let quoted = |text: Option<&&str>, none: &str| text.map_or(none.into(), |it| format!("{it:?}"));
    if old.round > live.round {
        compare("checkouts:".into(), old.round.to_string(), live.round.to_string());
    }
    let items = BTreeMap::from_iter(live.items());
    let gone = imported.gone.iter().filter_map(|item| Some((str::from_utf8(item).ok()?, 0)));
    for (item, quantity) in old.items().chain(gone) {
        compare(format!("{item:?} is"), quantity.to_string(), items.get(item).unwrap_or(&0).to_string());
    }
    let claims = BTreeMap::from_iter(live.claims());
    for (item, holder) in old.claims() {
        compare(format!("{item:?} is claimed by"), format!("{holder:?}"), quoted(claims.get(item), "nobody"));
    }
    let fields = BTreeMap::from_iter(live.fields().map(|(item, field, text)| ((item, field), text)));
    for (item, field, text) in old.fields() {
        let owner = item.map_or("the list".into(), |item| format!("{item:?}"));
        let live = quoted(fields.get(&(item, field)), "unset");
        compare(format!("{field:?} of {owner} is"), format!("{text:?}"), live);
    }
    Ok(lines)
}
