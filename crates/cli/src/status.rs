//! `trellis status`: what every node says of itself, side by side.

use std::io::{self, Write};
use std::process::ExitCode;

use anstyle::{AnsiColor, Style};
use anyhow::{Result, ensure};
use serde_json::json;
use trellis_client::api::Member;
use trellis_node::{MemberStatus, NodeStatus, PeerStatus};

use crate::admin::{self, Admin, AskError};
use crate::members;
use crate::target::Target;

const ASKED_AT_ONCE: usize = 64;
const STALL_WORTH_A_NOTE_S: f64 = 5.0;
/// A node that has not rejoined by then is stuck, also if it reaches all its peers.
const TIME_TO_REJOIN_S: f64 = 5.0;
const HEADINGS: [&str; 10] =
    ["NODE", "REGION", "TAKES", "SHARDS", "LEADS", "BEHIND", "DISK", "UP", "BUILD", "NOTES"];

#[derive(clap::Args)]
pub struct StatusArgs {
    /// Print all that each node says, as JSON
    #[arg(long)]
    json: bool,
    // Finds replicas that differ; its cost was not measured. Off, since it reads every shard at every replica. Use it
    // after an upgrade, or when you suspect a difference. No journal entry covers the flag;
    // journal/bugs/upgrade-changes-an-outcome.md has a fault that it showed.
    /// Also compare the replicas of every list, name those that differ, and fail if any do
    #[arg(long)]
    verify: bool,
    #[command(flatten)]
    target: Target,
}

struct Asked {
    member: Member,
    in_map: Option<MemberStatus>,
    status: Result<NodeStatus, AskError>,
}

/// Succeeds whenever the cluster could be asked, however it is doing, unless its replicas were to be compared.
pub fn run(args: StatusArgs) -> Result<ExitCode> {
    let mut admin = Admin::connect(&args.target)?;
    if let Err(error) = admin.follow_named_nodes(&args.target) {
        remark!("warning: {error}");
    }
    let cluster = admin.cluster().inspect(|cluster| admin.follow_swaps(cluster));
    let format = cluster.as_ref().ok().map(|cluster| cluster.format);
    let former = Vec::from_iter(cluster.iter().flat_map(|cluster| admin.awaited_that_run(cluster)));
    let (in_map, awaited) = cluster.map(|cluster| (cluster.members, cluster.awaited)).unwrap_or_default();
    let nodes = ask_all(&admin, &in_map);
    for node in &nodes {
        if let Err(AskError::Refused(refused)) = &node.status {
            ensure!(refused.code != "forbidden", "{refused}");
        }
    }
    let verdict = args.verify.then(|| crate::verify::verify(&admin));
    let mut out = anstream::stdout().lock();
    if args.json {
        let node = |Asked { member, in_map, status }: &Asked| {
            let mut node = match status {
                Ok(status) => json!(status),
                Err(error) => {
                    json!({"name": member.name, "region": member.region, "error": error.to_string()})
                }
            };
            node["in_map"] = json!(in_map);
            node
        };
        let mut all = json!({"nodes": nodes.iter().map(node).collect::<Vec<_>>(), "awaited": awaited, "format": format});
        all["awaited_nodes"] = json!(Vec::from_iter(former.iter().map(|(_, status)| status)));
        verdict.iter().for_each(|verdict| all["verify"] = json!(verdict));
        writeln!(out, "{all}")?;
    } else {
        write_table(&mut out, &nodes)?;
        let answers = nodes.iter().filter_map(|it| Some((&it.member, it.status.as_ref().ok()?)));
        let answers = answers.chain(former.iter().map(|(member, status)| (member, status)));
        awaited.iter().try_for_each(|name| writeln!(out, "{}", members::awaiting(name)))?;
        let advice = advice_on_rejoining(&nodes).into_iter().chain(advice_on_losses(&nodes));
        let imports = answers.flat_map(|(member, status)| advice_on_imports(&member.name, status));
        advice.chain(imports).try_for_each(|advice| writeln!(out, "{advice}"))?;
        verdict.iter().try_for_each(|verdict| verdict.write(&mut out))?;
    }
    Ok(if verdict.is_none_or(|verdict| verdict.is_clean()) { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn ask_all(admin: &Admin, in_map: &[MemberStatus]) -> Vec<Asked> {
    let mut members: Vec<&Member> = admin.members().collect();
    let all = || admin.map.members.iter();
    members.sort_by_cached_key(|&member| {
        (all().position(|it| it.region == member.region), all().position(|it| it == member))
    });
    admin::in_parallel(members, ASKED_AT_ONCE, |member| Asked {
        member: member.clone(),
        in_map: in_map.iter().find(|other| other.name == member.name).cloned(),
        status: admin.status(member),
    })
}

fn write_table(out: &mut impl Write, nodes: &[Asked]) -> io::Result<()> {
    let mut rows = vec![(Style::new().dimmed(), HEADINGS.map(String::from))];
    rows.extend(nodes.iter().map(row));
    let widths: [usize; HEADINGS.len()] =
        std::array::from_fn(|column| rows.iter().map(|(_, row)| row[column].len()).max().unwrap_or(0));
    for (style, row) in &rows {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        writeln!(out, "{style}{}{style:#}", cells.collect::<String>().trim_end())?;
    }
    let count = |test: fn(&NodeStatus) -> bool| {
        nodes.iter().flat_map(|node| &node.status).filter(|it| test(it)).count()
    };
    let (edits, claims) = (count(|node| node.takes_edits), count(|node| node.takes_claims));
    writeln!(out)?;
    let answers = Vec::from_iter(nodes.iter().flat_map(|node| &node.status));
    crate::finalise::summary(&answers, nodes.len()).iter().try_for_each(|line| writeln!(out, "{line}"))?;
    writeln!(out, "{edits} of {} nodes take edits, and {claims} take claims.", nodes.len())
}

fn row(Asked { member, in_map, status }: &Asked) -> (Style, [String; HEADINGS.len()]) {
    let progress = in_map.as_ref().and_then(members::progress);
    let (name, region, dash) = (member.name.clone(), member.region.clone(), || "-".to_owned());
    let status = match status {
        Ok(status) => status,
        Err(error) => {
            let note = progress.into_iter().chain([format!("no answer at {}: {error}", member.http)]);
            let note = note.collect::<Vec<_>>().join("; ");
            let cells = [name, region, "down".into(), dash(), dash(), dash(), dash(), dash(), dash(), note];
            return (AnsiColor::Red.on_default(), cells);
        }
    };
    let (style, takes) = match (status.takes_edits, status.takes_claims) {
        (true, true) => (Style::new(), "edits, claims"),
        (true, false) => (AnsiColor::Yellow.on_default(), "edits"),
        (false, _) => (AnsiColor::Red.on_default(), "reads"),
    };
    let cells = [
        name,
        region,
        takes.into(),
        status.shards.to_string(),
        status.leading.to_string(),
        status.edits_behind.to_string(),
        format!("{:.1} MiB", (status.log_bytes + status.store_bytes) as f64 / f64::from(1 << 20)),
        age(status.uptime_s as u64),
        format!("{}, {}", status.version, status.formats),
        progress.into_iter().chain(notes(status)).collect::<Vec<_>>().join("; "),
    ];
    (style, cells)
}

fn advice_on_losses(asked: &[Asked]) -> Option<String> {
    let nodes = asked.iter().map(|it| (&it.member, it.status.as_ref().ok()));
    crate::loss::most_are_stuck(nodes, |it| it.forgetful).then(|| {
        "Nodes in most regions have lost logs or stores, or parts of them, or have served on other folders since. If you have \
         those later folders, put them back; if they run on other machines, stop these. Otherwise, if claims do not resume, restore a backup, or see `trellis accept-loss --help`."
            .into()
    })
}

pub fn advice_on_imports(name: &str, status: &NodeStatus) -> Vec<String> {
    let advise = |folder| {
        format!(
            "{name} has set aside a folder that may have edits which the cluster lacks, so no backup is whole. \
             On its machine, run `trellis import {folder}`, or add --dismiss to do without them."
        )
    };
    status.folders_to_import.iter().map(advise).collect()
}

/// Only an operator can end this, if the regions that are missing stay away or cannot write.
fn advice_on_rejoining(asked: &[Asked]) -> Vec<String> {
    let mut statuses = asked.iter().filter_map(|it| it.status.as_ref().ok());
    let is_any_harmed = statuses.any(|it| it.forgetful > 0 && !it.takes_claims);
    let is_stuck = |status: &NodeStatus| {
        status.awaiting_word > 0
            && status.obstacle_to_vouching().is_none()
            && (is_any_harmed
                || status.uptime_s >= TIME_TO_REJOIN_S
                || status.peers.iter().any(|peer| peer.health == "down"))
    };
    let line = |Asked { member, .. }: &Asked| {
        format!(
            "{} has restarted, and counts once it hears from enough other regions. If those cannot be brought back, \
             or one has a damaged or empty disk and claims do not resume, and it has surely run on no other folder since this one was last written, POST /v1/admin/vouch to {}.",
            member.name, member.http
        )
    };
    let mut lines: Vec<_> =
        asked.iter().filter(|it| it.status.as_ref().is_ok_and(is_stuck)).map(line).collect();
    if !lines.is_empty() {
        lines.push("`trellis vouch` does that for every such node at once.".into());
    }
    lines
}

fn notes(status: &NodeStatus) -> Vec<String> {
    let peers = |what: &str, test: fn(&PeerStatus) -> bool| {
        let names: Vec<_> = status.peers.iter().filter(|peer| test(peer)).map(|peer| &*peer.name).collect();
        (!names.is_empty()).then(|| format!("{what} {}", names.join(", ")))
    };
    let shards = |count: usize, doing: &str| (count > 0).then(|| format!("{count} shards {doing}"));
    let notes = [
        status.stopping.then(|| "stopping".into()),
        status.disk_full.then(|| "disk full".into()),
        status.not_ready.clone().filter(|_| !status.stopping && !status.disk_full),
        peers("cannot reach", |peer| peer.health == "down"),
        peers("does not wait for", |peer| peer.health == "ailing"),
        peers("needs a relay to", |peer| !peer.via.is_empty()),
        shards(status.lost, "have lost data that no replica has: see `trellis accept-loss --help`"),
        shards(
            status.lost_edits,
            "may lack acknowledged edits, so no backup is whole: see `trellis accept-loss --help`",
        ),
        shards(status.damaged.saturating_sub(status.lost), "damaged, under repair"),
        shards(status.forgetful, "have a damaged or outdated log"),
        shards(status.in_doubt, "are on a copied or an old disk"),
        shards(status.rejoining, "rejoining"),
        shards(status.unsettled.saturating_sub(status.rejoining), "unsettled"),
        shards(status.catching_up, "catching up"),
        (status.objects_to_copy > 0).then(|| format!("{} lists to copy", status.objects_to_copy)),
        (status.download_bytes >= 1 << 20)
            .then(|| format!("{} MiB coming in pages", status.download_bytes >> 20)),
        (status.catch_up_stalled_s >= STALL_WORTH_A_NOTE_S).then(|| {
            format!("a catch-up has made no progress for {}", age(status.catch_up_stalled_s as u64))
        }),
        shards(status.moving, "moving"),
    ];
    notes.into_iter().flatten().chain(status.peers.iter().filter_map(bad_link)).collect()
}

fn bad_link(peer: &PeerStatus) -> Option<String> {
    let way = match &peer.via[..] {
        [] => "still the best way".into(),
        relays => format!("going round by {}", relays.join(" and ")),
    };
    Some(format!("the link to {} {} ({way})", peer.name, peer.bad_link.as_ref()?))
}

fn age(seconds: u64) -> String {
    match seconds {
        0..120 => format!("{seconds} s"),
        120..7200 => format!("{} min", seconds / 60),
        7200..172_800 => format!("{} h", seconds / 3600),
        _ => format!("{} days", seconds / 86_400),
    }
}

#[test]
fn a_majority_that_has_rejoined_without_its_stores_gets_advice_until_it_takes_claims() {
    let advice = |takes_claims| {
        advice_on_losses(&["west", "central", "east"].map(|region| Asked {
            member: Member { region: region.into(), ..Member::default() },
            in_map: None,
            status: Ok(NodeStatus { forgetful: 1, unsettled: 1, takes_claims, ..NodeStatus::default() }),
        }))
    };
    assert!(advice(false).is_some_and(|it| it.contains("accept-loss")));
    assert_eq!(advice(true), None);
}

#[test]
fn vouching_is_advised_for_a_node_that_waits_and_never_for_a_disk_that_lacks_something() {
    let is_advised = |change: fn(&mut NodeStatus)| {
        let mut status = NodeStatus { awaiting_word: 1, uptime_s: 60.0, ..NodeStatus::default() };
        change(&mut status);
        !advice_on_rejoining(&[Asked { member: Member::default(), in_map: None, status: Ok(status) }])
            .is_empty()
    };
    assert!(is_advised(|_| ()));
    assert!(is_advised(|it| (it.refilling, it.filling_new_seats) = (1, 1)));
    let changes: [fn(&mut NodeStatus); 5] = [
        |it| it.awaiting_word = 0,
        |it| it.uptime_s = 1.0,
        |it| it.refilling = 1,
        |it| it.forgetful = 1,
        |it| it.damaged = 1,
    ];
    assert_eq!(changes.map(is_advised), [false; 5]);
}

#[test]
fn vouching_is_advised_at_once_beside_a_harmed_disk() {
    let asked = |status| Asked { member: Member::default(), in_map: None, status: Ok(status) };
    for forgetful in [0, 1] {
        let restarted = asked(NodeStatus { awaiting_word: 1, ..NodeStatus::default() });
        let advice =
            advice_on_rejoining(&[restarted, asked(NodeStatus { forgetful, ..NodeStatus::default() })]);
        assert_eq!(advice.concat().contains("`trellis vouch`"), forgetful > 0);
    }
}
