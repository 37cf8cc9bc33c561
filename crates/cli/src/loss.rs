//! `trellis accept-loss`: giving up what the disks have lost and no replica has any more.

use std::collections::BTreeSet;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use trellis_client::api::{Member, Shard};
use trellis_format::FORMAT_6;
use trellis_node::{ClusterStatus, Loss, NodeStatus};
use trellis_replica::{MAX_ID_LEAD, ShardId};

use crate::admin::Admin;
use crate::target::Target;

/// Nodes that reach each other share a new map sooner.
const GOSSIP_TIMEOUT: Duration = Duration::from_secs(6);

/// A node's own clock may be that far from the others' before their vote overrules it.
const CLOCK_MARGIN: Duration = Duration::from_secs(1);

const WHAT_IT_DOES: &str = "\
A list whose every copy is damaged answers with an error until this is run. It then goes on from the best that any
replica still has, which may be an older state or nothing. Items that had been claimed may be won again, and a claim
that is sent again gets id_expired. If that is worse than going back in time everywhere, restore a backup instead.

A lost claim's id may be up to a minute ahead, so for that long new claims may get id_expired too. The command waits that out.

A list that has lost only some edits serves without them, but no backup counts as whole until this is run.

Whatever still has a whole copy is repaired as usual, so every node must answer. The damaged files are kept.

If most replicas of a shard have lost logs or stores, that shard is void in every data folder that is not running now,
with any edits that only that folder has. So first start any that you still hope for.

Never run this behind a cut. Machines that took the lost ones' seats may be at work beyond it. An item can then have a
winner on each side, and at the heal it is the other side that stops.";

#[derive(clap::Args)]
#[command(after_help = WHAT_IT_DOES)]
pub struct LossArgs {
    /// Do it. Without this, only say what is lost
    #[arg(long)]
    yes: bool,
    /// Do not wait out the minute in which new claims may get id_expired
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: LossArgs) -> Result<()> {
    let mut admin = Admin::connect(&args.target)?;
    let (mut is_damaged, mut statuses) = (false, Vec::new());
    let cluster = admin.cluster()?;
    admin.follow_moves(&cluster);
    let is_destroyed =
        |member: &Member| cluster.members.iter().any(|it| it.name == member.name && it.destroyed);
    for member in &admin.map.members {
        if is_destroyed(member) {
            statuses.push(None);
            continue;
        }
        let status = admin.status(member).with_context(|| {
            format!(
                "{} may still have a copy; bring it back, or remove it with `trellis node remove`, adding --destroyed if its disk is gone",
                member.name
            )
        })?;
        if status.damaged + status.forgetful > 0 {
            is_damaged = true;
            let NodeStatus { damaged, lost, forgetful, damaged_names, .. } = &status;
            say!(
                "{}: {damaged} shards damaged, {lost} of them with no copy left, and {forgetful} with a damaged, missing or outdated log. \
                 Lists known so far: {damaged_names:?}",
                member.name
            );
        }
        if status.lost_edits > 0 {
            is_damaged = true;
            say!(
                "{}: {} shards may lack acknowledged edits that no replica has.",
                member.name,
                status.lost_edits
            );
        }
        statuses.push(Some(status));
    }
    if !is_damaged {
        say!("No node knows of any damage.");
        return Ok(());
    }
    for name in &cluster.awaited {
        remark!(
            "warning: {name} is awaited, and may have edits or a copy that no member has; if its disk exists, start it first"
        );
    }
    if !args.yes {
        bail!("nothing has been changed; add --yes to give up what has no copy left");
    }
    // An empty disk counts as forgetful only once every peer has answered it, which may be before it is told.
    // A node that has taken a destroyed one's seats is stuck in those alone.
    let has_forgotten = |at: u32, shard: &ShardId| {
        statuses[at as usize].as_ref().is_none_or(|it| {
            is_stuck(it, |it| it.forgetful + it.refilling) && !it.sound_shards.contains(shard)
        })
    };
    let is_given_up = |(id, shard): &(ShardId, &Shard)| {
        2 * shard.replicas.iter().filter(|at| has_forgotten(**at, id)).count() > shard.replicas.len()
            || statuses.iter().flatten().any(|it| it.shards_to_give_up.contains(id))
    };
    let shards = (0..).map(ShardId).zip(&admin.map.shards).filter(is_given_up);
    let shards = Vec::from_iter(shards.map(|(id, _)| id));
    let members = admin.map.members.iter().filter(|it| !is_destroyed(it));
    let loss = match shards.is_empty() {
        true => None,
        false => Some(Loss { epoch: announce(&admin, &Vec::from_iter(members.clone()))?, shards }),
    };
    // A sound node too may be waiting for entries that only a damaged one has told it of.
    // All are told at once: each answers only when it has stored the word, and one that is told waits only so long for the others.
    let tell = |member: &Member| {
        let accepted = admin.post::<NodeStatus>(member, "/v1/admin/accept-loss", &loss);
        accepted.map(drop).with_context(|| format!("{} was not told; run this again", member.name))
    };
    std::thread::scope(|scope| {
        let calls = Vec::from_iter(members.map(|member| scope.spawn(|| tell(member))));
        calls.into_iter().try_for_each(|call| call.join().expect("a request does not panic"))
    })?;
    say!("Accepted. `trellis status` shows when the damage is gone.");
    let may_bar_ids = loss.is_some()
        || statuses.iter().flatten().any(|it| it.damaged + it.forgetful + it.shards_to_give_up.len() > 0);
    if may_bar_ids && cluster.format.required >= FORMAT_6 {
        say!("For a minute, new claims on what was given up may get id_expired.");
        if !args.no_wait {
            remark!("waiting for that minute; it is safe to interrupt this");
            std::thread::sleep(MAX_ID_LEAD + CLOCK_MARGIN);
        }
    }
    Ok(())
}

/// Has every folder note the loss before any gives up a shard, and returns its epoch. A folder with no note drops those
/// shards at its next start, and may have their last copy.
///
/// A run that fails leaves notes behind. If a later run took the same epoch, a folder that had gone away meanwhile would
/// pass for having been in view, and bring its old claims back. So the epoch is announced twice, and only the second time
/// counts as a note. By then every other folder makes a later run go beyond it.
fn announce(admin: &Admin, members: &[&Member]) -> Result<u64> {
    let untold = |name: &str| format!("nothing is given up, since {name} was not told; run this again");
    let view_of = |member: &&Member| admin.get(member, "/v1/cluster").with_context(|| untold(&member.name));
    let views: Vec<ClusterStatus> = members.iter().map(view_of).collect::<Result<_>>()?;
    require_one_map(admin, members, &views)?;
    let latest = views.iter().map(|view| view.epoch.max(view.last_loss).max(view.announced_loss)).max();
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
    let notice = Loss { epoch: Loss::epoch_after(latest.unwrap_or(0), now), shards: Vec::new() };
    for member in members.iter().chain(members) {
        let noted = admin.post::<NodeStatus>(member, "/v1/admin/accept-loss", &notice);
        noted.with_context(|| untold(&member.name))?;
    }
    Ok(notice.epoch)
}

/// The nodes that count as lost may only be cut off from the one that gave the map. If another member knows a later
/// map, a majority may be at work under that one, and both sides would name winners.
fn require_one_map(admin: &Admin, members: &[&Member], views: &[ClusterStatus]) -> Result<()> {
    let deadline = Instant::now() + GOSSIP_TIMEOUT;
    for (member, view) in members.iter().zip(views) {
        while view.epoch > admin.map.epoch && view.epoch > admin.cluster()?.epoch {
            ensure!(
                Instant::now() < deadline,
                "nothing is given up, since {} has a later map of the cluster; run `trellis status` through that node",
                member.name
            );
            std::thread::sleep(GOSSIP_TIMEOUT / 50);
        }
    }
    Ok(())
}

/// One that has lost its store rejoins, and then votes for no log that lacks what the store had.
fn is_stuck(status: &NodeStatus, forgotten: fn(&NodeStatus) -> usize) -> bool {
    forgotten(status) > 0 && (status.rejoining > 0 || !status.takes_claims)
}

/// Whether most regions have a node that has `forgotten` some shards, and cannot go on. A minority makes up for that
/// from the others.
pub fn most_are_stuck<'a>(
    nodes: impl Iterator<Item = (&'a Member, Option<&'a NodeStatus>)>,
    forgotten: fn(&NodeStatus) -> usize,
) -> bool {
    let (mut all, mut stuck) = (BTreeSet::new(), BTreeSet::new());
    for (Member { region, .. }, status) in nodes {
        all.insert(region);
        if status.is_some_and(|it| is_stuck(it, forgotten)) {
            stuck.insert(region);
        }
    }
    2 * stuck.len() > all.len()
}
