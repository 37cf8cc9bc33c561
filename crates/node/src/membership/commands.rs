//! What an operator asks of any node about the members, and the answer to "how far has it come?".

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use trellis_api::{Error, ErrorCode, Founded};
use trellis_format::ClusterFormat;
use trellis_map::{Change, Member, Obstacle, Refusal, Standing};

use super::message::{Message, probe};
use super::namesakes::{self, split_number};
use super::{current, register};
use crate::errors::invalid;
use crate::map::ClusterMap;
use crate::node::Node;

const PATIENCE: Duration = Duration::from_secs(5);
const WISH_EVERY: Duration = Duration::from_millis(500);

/// The body of `POST /v1/admin/members`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum MemberCommand {
    /// Takes back a node that is leaving or was removed.
    Add { name: String },
    Remove {
        /// `NAME@NUMBER` picks one of several machines that have had the name.
        name: String,
        // Ends the wait for that node: `sync: all` and whole backups work again. There is nothing to measure. Off,
        // since it gives up the edits that only that disk has. Say it only when the disk is gone for good. See
        // journal/succession.md and journal/bugs/dead-machines-could-not-be-given-up.md.
        /// Its disk is gone for good.
        #[serde(default)]
        destroyed: bool,
    },
}

/// The body of `POST /v1/admin/rename-region`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RenameRegion {
    pub from: String,
    pub to: String,
}

/// The body of `GET /v1/cluster`: what this node's map says of each member.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// No other history has the same, not even one that was restored from this.
    pub id: String,
    pub epoch: u64,
    #[serde(default)]
    pub format: ClusterFormat,
    /// Not 0 once an accepted loss has made older copies of some shard void.
    pub last_loss: u64,
    /// The latest loss that was announced to this node, even if it was never accepted.
    #[serde(default)]
    pub announced_loss: u64,
    /// Every shard is where it ought to be.
    pub at_rest: bool,
    pub members: Vec<MemberStatus>,
    /// Replaced or removed nodes that may have edits which nobody else has. Their regions count as unheard.
    /// One that shares its name with another machine is given as `NAME@NUMBER`.
    pub awaited: Vec<String>,
    /// The same nodes with their addresses, but for those whose addresses members have taken.
    #[serde(default)]
    pub awaited_at: Vec<Member>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MemberStatus {
    pub name: String,
    /// No other machine of this name has had the same.
    #[serde(default)]
    pub number: u16,
    pub region: String,
    /// Where other nodes dial it.
    pub peer: String,
    /// The HTTP address at which it has last said that it is, if the map has another.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seen_at: Option<String>,
    pub standing: Standing,
    /// Its disk was declared destroyed. It stays listed until others have settled in its seats.
    pub destroyed: bool,
    pub shards: usize,
    /// Shards that it has yet to take on, and to give up.
    pub arriving: usize,
    pub departing: usize,
}

impl ClusterStatus {
    pub(crate) fn at(node: &Node) -> Self {
        let (map, reception) = (current(node), &node.membership.reception);
        let shares = map.shares();
        let members = map.members.iter().map(|(&node, member)| MemberStatus {
            name: member.name.clone(),
            number: node.0,
            region: member.region.clone(),
            peer: member.peer.clone(),
            seen_at: reception.last_seen(node).map(|it| it.http).filter(|http| *http != member.http),
            standing: map.standing(node),
            destroyed: map.destroyed.contains(&node),
            shards: shares[&node].seats,
            arriving: shares[&node].arriving,
            departing: shares[&node].departing,
        });
        let is_vacant = |it: &&Member| map.members.values().all(|member| member.http != it.http);
        let awaited_at = map.awaited().into_keys().filter_map(|it| map.member(it)).filter(is_vacant);
        Self {
            awaited_at: awaited_at.cloned().collect(),
            id: map.charter.id.to_string(),
            epoch: map.epoch,
            format: map.format,
            last_loss: map.last_loss,
            announced_loss: node.membership.announced_loss.load(Relaxed),
            at_rest: map.is_at_rest(),
            members: members.collect(),
            awaited: namesakes::awaited(&map),
        }
    }
}

impl MemberCommand {
    /// Returns once the map has it. The shards follow by themselves.
    pub(crate) async fn run(&self, node: &Node) -> Result<ClusterStatus, Error> {
        let (Self::Add { name } | Self::Remove { name, .. }) = self;
        let (map, has_majority) = latest(node).await?;
        let subject = match self {
            Self::Add { .. } => map.node_once_named(name),
            Self::Remove { destroyed, .. } => namesakes::to_remove(&map, name, *destroyed)?,
        };
        let subject = subject.ok_or_else(|| refused(Refusal::NoSuchNode))?;
        let (name, _) = split_number(name);
        let change = match *self {
            Self::Add { .. } if probe(node, [subject].into()).await.is_empty() => {
                bring_about(node, Change::ForgetAddresses(subject)).await?;
                return Err(Error::new(
                    ErrorCode::NotFound,
                    format!("{name} does not answer; start it first"),
                ));
            }
            Self::Add { .. } => Change::Readmit(subject),
            Self::Remove { destroyed, .. } => {
                let answering = probe(node, &map.neighbours(subject) | &[subject].into()).await;
                let is_gone = destroyed && !answering.contains(&subject) && !map.standing(subject).is_out();
                // The first read may only have met an election.
                if is_gone && !has_majority && register::read(node).await.is_err() {
                    node.membership.reception.give_up(subject, map.epoch);
                    return Err(awaiting_new_machine(name, &node.membership.config().me().http));
                }
                map.draft().apply(&Change::Leave(subject)).map_err(refused)?;
                // A destroyed disk has no vote left to lose, and its seats must pass on before a loss can be accepted.
                if !destroyed {
                    map.check_removal(subject, &answering).map_err(refused)?;
                }
                match (answering.contains(&subject), destroyed) {
                    (true, true) => {
                        return Err(invalid(format!(
                            "{name} is running, so its disk is not destroyed; remove it plainly"
                        )));
                    }
                    (true, false) => Change::Leave(subject),
                    (false, _) => Change::Dismiss { node: subject, destroyed },
                }
            }
        };
        bring_about(node, change.clone()).await?;
        // This node's map may be old, and show the change as made although it has since been undone.
        if !has_majority {
            if !latest(node).await?.1 {
                return Err(not_taken());
            }
            bring_about(node, change).await?;
        }
        Ok(ClusterStatus::at(node))
    }
}

impl RenameRegion {
    /// Returns once the map has it.
    pub(crate) async fn run(self, node: &Node) -> Result<ClusterStatus, Error> {
        // This node's own map may be old, and show a name that has since been changed again.
        if !latest(node).await?.1 {
            let message = "cannot rename, since the cluster's map has no majority; see `trellis status`";
            return Err(Error::new(ErrorCode::NoMajority, message));
        }
        bring_about(node, Change::RenameRegion { from: self.from, to: self.to }).await?;
        Ok(ClusterStatus::at(node))
    }
}

/// `trellis init`, at a node that has its cluster. That is no mistake while the founding is unfinished.
pub async fn init_again(node: &Node) -> Result<Founded, Error> {
    let membership = &node.membership;
    let is_by_init = current(node).charter.backup.is_none();
    if is_by_init && membership.reception.is_founding() && !super::has_founded(node).await {
        return Ok(crate::map::founded(&current(node)));
    }
    Err(already_founded(&membership.reception.config().name, &current(node)))
}

pub fn already_founded(name: &str, map: &ClusterMap) -> Error {
    invalid(Obstacle::Founded { name: name.into(), id: map.charter.id }.to_string())
}

/// An operator may know of a change sooner than gossip brings it here. Without a majority, this node's map must do.
/// Also says whether there was one. Fails if this node cannot go by the majority's map, as on a full disk.
pub(super) async fn latest(node: &Node) -> Result<(Arc<ClusterMap>, bool), Error> {
    let read = register::read(node).await;
    let has_majority = read.is_ok();
    if let Ok((_, bytes)) = read
        && let Ok(stored) = ClusterMap::decode(&bytes)
    {
        Message::Map(bytes.into()).send(node, [node.id]);
        let mut maps = node.map.subscribe();
        if timeout(PATIENCE, maps.wait_for(|map| map.epoch >= stored.epoch)).await.is_err() {
            return Err(Error::new(
                ErrorCode::Behind,
                "this node cannot save the cluster's latest map; see to its disk, or ask another",
            ));
        }
    }
    Ok((current(node), has_majority))
}

fn awaiting_new_machine(name: &str, here: &str) -> Error {
    let message = format!(
        "{name} cannot be removed yet, since the nodes that store the cluster's map have no majority. If they are \
         only cut off or restarting, wait for them. If they are gone for good, start a new machine as {name}, on an empty folder and \
         with `--join {here}`, which now takes its place. Do the same for the others, and run `trellis accept-loss`"
    );
    Error::new(ErrorCode::Unknown, message)
}

fn refused(refusal: Refusal) -> Error {
    let code = match refusal {
        Refusal::NoSuchNode => ErrorCode::NotFound,
        Refusal::Majority { .. } => ErrorCode::NoMajority,
        Refusal::BeingReplaced(_) => ErrorCode::Overloaded,
        _ => ErrorCode::Invalid,
    };
    Error::new(code, refusal.to_string())
}

/// Asks the stewards for a change until this node's own map shows it.
pub(super) async fn bring_about(node: &Node, change: Change) -> Result<(), Error> {
    let (mut maps, deadline) = (node.map.subscribe(), Instant::now() + PATIENCE);
    maps.mark_changed();
    while Instant::now() < deadline {
        if timeout(WISH_EVERY, maps.changed()).await.is_ok() {
            let (map, change) = (maps.borrow_and_update().clone(), change.clone());
            // Trying a change plans a region, which is too long for a thread that faces clients.
            let tried = tokio::task::spawn_blocking(move || map.draft().apply(&change)).await;
            if !tried.expect("a panic ends the process").map_err(refused)? {
                return Ok(());
            }
        }
        Message::Wish(change.clone()).send_to_stewards(node);
    }
    Err(not_taken())
}

fn not_taken() -> Error {
    let message = "the cluster map has not taken this change, though it still may; \
                   it needs a majority of the regions, so see `trellis status`, and ask again";
    Error::new(ErrorCode::Unknown, message)
}
