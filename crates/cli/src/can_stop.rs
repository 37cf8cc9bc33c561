//! `trellis node can-stop`: whether the cluster can do without one node, as between two steps of a rolling restart.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use trellis_client::api::Member;
use trellis_node::NodeStatus;

use crate::admin::{Admin, in_parallel};
use crate::target::Target;

const ASKED_AT_ONCE: usize = 64;
const LOOK_EVERY: Duration = Duration::from_millis(500);
const EXIT_CODES: &str = "\
Exit codes:
  0  every other region is whole, so the node can stop, and the rest of its region with it
  1  the cluster could not be asked
  3  not now, for the reasons that it prints";

#[derive(clap::Args)]
#[command(after_help = EXIT_CODES)]
pub struct CanStopArgs {
    /// The node that is to stop next
    name: String,
    /// Keep asking for this long, such as 10m, until it can
    #[arg(long, value_name = "TIME", default_value = "0s", value_parser = humantime::parse_duration)]
    wait: Duration,
    #[command(flatten)]
    target: Target,
}

pub fn run(CanStopArgs { name, wait, target }: CanStopArgs) -> Result<ExitCode> {
    let began = Instant::now();
    loop {
        let is_late = began.elapsed() >= wait;
        // The node that `--nodes` names may be the one that has just been restarted.
        match Admin::connect(&target) {
            Err(error) if is_late => return Err(error),
            Err(_) => {}
            Ok(mut admin) => {
                admin.follow_newest_map(&target);
                let obstacles = obstacles(&admin, &name)?;
                if obstacles.is_empty() {
                    say!("{name} can stop.");
                    return Ok(ExitCode::SUCCESS);
                } else if is_late {
                    say!("{name} should not stop now:\n  {}", obstacles.join("\n  "));
                    return Ok(ExitCode::from(3));
                }
            }
        }
        std::thread::sleep(LOOK_EVERY);
    }
}

/// Nodes of one region share no shard while nothing moves, so only the other regions matter.
fn obstacles(admin: &Admin, name: &str) -> Result<Vec<String>> {
    let members = &admin.map.members;
    let next = members.iter().find(|it| it.name == name);
    let region = &next.with_context(|| format!("the cluster has no node named {name}"))?.region;
    let cluster = match admin.cluster() {
        Ok(cluster) => cluster,
        Err(error) => return Ok(vec![format!("{error}; this takes an admin's credential")]),
    };
    let is_replaced = |name: &str| {
        cluster.members.iter().any(|it| it.name == name && it.standing.is_absent() && it.shards == 0)
    };
    let others = Vec::from_iter(members.iter().filter(|it| it.region != *region && !is_replaced(&it.name)));
    let mut obstacles = Vec::new();
    if others.iter().all(|it| it.region == others[0].region) {
        obstacles.push("with fewer than three regions, claims need every node".into());
    }
    if !cluster.at_rest {
        obstacles.push("shards are moving".into());
    }
    let ask = |member: &Member| {
        let weakness = match admin.status(member) {
            Ok(status) if status.epoch > cluster.epoch.min(admin.map.epoch) => {
                "has a newer map of the cluster".into()
            }
            Ok(status) => weakness(&status, region, members)?,
            Err(error) => format!("does not answer: {error}"),
        };
        Some(format!("{} {weakness}", member.name))
    };
    obstacles.extend(in_parallel(others, ASKED_AT_ONCE, ask).into_iter().flatten());
    Ok(obstacles)
}

/// Why this node should not be relied on while `region` is away.
fn weakness(status: &NodeStatus, region: &str, members: &[Member]) -> Option<String> {
    let shards = |count: usize, state: &str| (count > 0).then(|| format!("has {count} shards that {state}"));
    let staying = || status.peers.iter().filter(|peer| peer.region != region);
    let cut_off = staying().find(|peer| peer.health == "down");
    let will_stop = |name: &&String| members.iter().any(|it| it.name == **name && it.region == region);
    let relayed = staying().find_map(|peer| Some((&peer.name, peer.via.iter().find(will_stop)?)));
    (status.not_ready.as_ref().map(|why| format!("takes no edits: {why}")))
        .or(cut_off.map(|peer| format!("cannot reach {}", peer.name)))
        .or(relayed.map(|(peer, relay)| format!("reaches {peer} only through {relay}")))
        .or(shards(status.rejoining, "have yet to rejoin"))
        .or(shards(status.unsettled, "have yet to settle"))
        .or(shards(status.refilling, "are refilling"))
        .or(shards(status.damaged, "are damaged"))
        .or(shards(status.catching_up, "are catching up"))
        .or((!status.takes_claims).then(|| "takes no claims".into()))
}
