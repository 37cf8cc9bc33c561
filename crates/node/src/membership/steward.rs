//! Writing the next map. A steward keeps nothing that it is not told again within moments, so another can take
//! over at any time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::Duration;

use bytes::Bytes;
use rand::seq::IteratorRandom;
use tokio::sync::Notify;
use tokio::time::sleep;
use trellis_api::Error;
use trellis_map::{Change, Progress, Silences};
use trellis_mesh::NodeId;

use super::message::{Message, probe};
use super::pace::Pace;
use super::{current, gossip, lock, register};
use crate::map::ClusterMap;
use crate::node::Node;
use crate::observe;
use crate::worker::{Report, uptime};

/// What has not been said again for this long is no longer meant.
const FRESH_FOR: Duration = Duration::from_secs(2);
const MOST_WISHES: usize = 4096;
/// Every node fetches and saves every map, so a large cluster gets fewer, each with more in it.
const BETWEEN_MAPS: Duration = Duration::from_millis(100);
const BETWEEN_MAPS_PER_MEMBER: Duration = Duration::from_millis(1);
/// Nodes tend to come and go in crowds. Waiting for the rest spares shards a second move.
const LULL: Duration = Duration::from_secs(1);
const LONGEST_WAIT_FOR_LULL: Duration = Duration::from_secs(10);
const WITNESSES_AT_HOME: usize = 8;

/// What a steward has been told lately, each with the uptime at which it was.
#[derive(Default)]
pub struct Desk {
    reports: Mutex<BTreeMap<NodeId, (Duration, Progress)>>,
    wishes: Mutex<Vec<(Duration, Change)>>,
    silent: Mutex<BTreeMap<NodeId, Duration>>,
    has_work: Notify,
    has_silent: Notify,
}

impl Desk {
    pub fn file_report(&self, from: NodeId, progress: Progress, silent: Vec<NodeId>) {
        lock(&self.reports).insert(from, (uptime(), progress));
        if !silent.is_empty() {
            lock(&self.silent).extend(silent.into_iter().map(|node| (node, uptime())));
            self.has_silent.notify_one();
        }
    }

    pub fn file_wish(&self, change: Change) {
        let mut wishes = lock(&self.wishes);
        if wishes.len() < MOST_WISHES {
            wishes.push((uptime(), change));
            self.has_work.notify_one();
        }
    }

    fn take_wishes(&self) -> Vec<Change> {
        let wishes = std::mem::take(&mut *lock(&self.wishes));
        wishes.into_iter().filter(|(at, _)| is_fresh(*at)).map(|(_, change)| change).collect()
    }

    fn progress(&self) -> BTreeMap<NodeId, Progress> {
        let mut reports = lock(&self.reports);
        reports.retain(|_, (at, _)| is_fresh(*at));
        reports.iter().map(|(&node, (_, progress))| (node, progress.clone())).collect()
    }
}

fn is_fresh(at: Duration) -> bool {
    uptime() < at + FRESH_FOR
}

/// The workers' reports, if this node leads the register's shard.
async fn if_in_office(node: &Node) -> Option<Vec<Report>> {
    let map = current(node);
    let shard = Some(register::shard(&map)).filter(|&shard| map.is_seated(node.id, shard))?;
    let reports = observe::reports(node).await?;
    let status =
        reports.iter().flat_map(|report| &report.host.shards).find(|status| status.shard == shard)?;
    (status.ordering && status.leader == status.seat).then_some(reports)
}

pub async fn run(node: &Node) {
    let (desk, mut maps) = (&node.membership.desk, node.map.subscribe());
    let mut steward = Steward {
        node,
        written: None,
        crowd: None,
        pace: Pace::new(node.membership.reception.config().moves_per_s),
    };
    loop {
        let map = maps.borrow_and_update().clone();
        if !map.is_seated(node.id, register::shard(&map)) || map.is_finished() {
            tokio::select! {
                () = desk.has_work.notified() => {}
                _ = maps.changed() => continue,
            }
        }
        let wishes = desk.take_wishes();
        if let Some(reports) = if_in_office(node).await
            && let Err(error) = steward.write_next_map(wishes, &reports).await
        {
            tracing::debug!(error.message, "the cluster map stays as it is for now");
        }
        sleep(BETWEEN_MAPS + BETWEEN_MAPS_PER_MEMBER * map.members.len() as u32).await;
    }
}

struct Steward<'a> {
    node: &'a Node,
    written: Option<Written>,
    /// The uptimes of the first and the last in a run of changes.
    crowd: Option<(Duration, Duration)>,
    pace: Pace,
}

/// This steward's latest write.
#[derive(Clone, Copy)]
struct Written {
    version: u64,
    epoch: u64,
    at: Duration,
}

/// What the next map must build on.
enum Basis {
    Version(u64),
    LaterMap(Box<ClusterMap>, Bytes),
}

impl Steward<'_> {
    async fn write_next_map(&mut self, wishes: Vec<Change>, reports: &[Report]) -> Result<(), Error> {
        let (node, map, now) = (self.node, current(self.node), uptime());
        let mut next = map.draft();
        // Whoever made a wish that is refused finds that out from the same map.
        let granted: Vec<Change> = wishes.into_iter().filter(|wish| next.apply(wish) == Ok(true)).collect();
        if !granted.is_empty() {
            self.crowd = Some((self.crowd.map_or(now, |(first, _)| first), now));
        }
        self.crowd.take_if(|(first, last)| now >= *last + LULL || now >= *first + LONGEST_WAIT_FOR_LULL);
        let edits = reports.iter().map(|it| it.host.counters.edits + it.host.counters.changes_merged).sum();
        let advance = |allowance: &mut usize| next.advance(&node.membership.desk.progress(), allowance);
        let has_moved = self.crowd.is_none() && self.pace.allow(now, edits, advance);
        if granted.is_empty() && !has_moved {
            return Ok(());
        }
        let version = match basis(self.written.take(), &map, register::read(node)).await? {
            Basis::Version(version) => version,
            Basis::LaterMap(later, encoded) => {
                gossip::adopt(node, *later, encoded);
                return Ok(());
            }
        };
        let encoded = next.encode();
        if !register::replace(node, version, &encoded).await? {
            return Ok(());
        }
        self.written = Some(Written { version: version + 1, epoch: next.epoch, at: uptime() });
        granted.iter().for_each(|change| log(&next, change));
        let (epoch, encoded) = (next.epoch, Bytes::from(encoded));
        gossip::adopt(node, next, encoded.clone());
        if current(node).epoch < epoch {
            // This node could not save it, so the others must hand it on.
            Message::Map(encoded).send_to_stewards(node);
        }
        Ok(())
    }
}

/// The register's version, unless it holds a later map than `known`.
///
/// An accepted loss takes the version back, and the epoch ahead. A steward that reckoned one from the other could
/// then overwrite a map that it has not seen, with another of the same epoch.
async fn basis(
    written: Option<Written>,
    known: &ClusterMap,
    read: impl Future<Output = Result<(u64, Vec<u8>), Error>>,
) -> Result<Basis, Error> {
    if let Some(last) = written.filter(|it| it.epoch == known.epoch && is_fresh(it.at)) {
        return Ok(Basis::Version(last.version));
    }
    let (version, bytes) = read.await?;
    Ok(match ClusterMap::decode(&bytes) {
        Ok(stored) if stored.epoch > known.epoch => Basis::LaterMap(Box::new(stored), bytes.into()),
        _ => Basis::Version(version),
    })
}

fn log(map: &ClusterMap, change: &Change) {
    let name = |node: &NodeId| map.member(*node).map_or("", |member| &member.name);
    let (node, what) = match change {
        Change::Join(member) => (&*member.name, "has joined"),
        Change::Replace { by, .. } => (&*by.name, "is now another machine, with an empty disk"),
        Change::Readdress { node, .. } => (name(node), "has new addresses"),
        Change::Retire(copy) => (&*copy.name, "is a second copy of a member, and only hands over its edits"),
        Change::Supplant { by, .. } => (name(by), "has moved, and takes its name back from an empty disk"),
        Change::ForgetAddresses(node) => (name(node), "may be replaced from an address that it has left"),
        Change::NoteLoss(_) => {
            return tracing::info!(
                epoch = map.epoch,
                "older copies of the shards that were given up are now void"
            );
        }
        Change::RequireFormat(format) => {
            return tracing::info!(format, epoch = map.epoch, "finalising: older builds are now refused");
        }
        Change::WriteFormat(format) => {
            return tracing::info!(format, epoch = map.epoch, "finalised: nodes now write the new format");
        }
        Change::RenameRegion { from, to } => {
            return tracing::info!(from, to, epoch = map.epoch, "a region has been renamed");
        }
        Change::Readmit(node) | Change::Return(node) => (name(node), "is back"),
        Change::Leave(node) => (name(node), "is leaving"),
        Change::Dismiss { node, .. } => (name(node), "is removed in its absence"),
        Change::Lose(node) => (name(node), "has been silent for too long, and is being replaced"),
    };
    tracing::info!(node, epoch = map.epoch, "a node {what}");
}

/// Probes the nodes that their neighbours miss, and others of their regions. Every steward keeps its own record, so
/// that a change of leader does not start the count again.
pub async fn hold_inquests(node: &Node) {
    let Some(mut silences) = node.membership.replace_after.map(Silences::new) else { return };
    let desk = &node.membership.desk;
    loop {
        desk.has_silent.notified().await;
        let silent = std::mem::take(&mut *lock(&desk.silent));
        let silent: BTreeSet<NodeId> =
            silent.into_iter().filter(|(_, at)| is_fresh(*at)).map(|(id, _)| id).collect();
        let map = current(node);
        let sample = |seat| {
            let others = map.active(seat).into_iter().filter(|other| !silent.contains(other));
            others.choose_multiple(&mut rand::rng(), WITNESSES_AT_HOME)
        };
        let regions: BTreeSet<_> = silent.iter().filter_map(|&missed| map.seat_of(missed)).collect();
        let asked = regions.into_iter().flat_map(sample).chain(silent.iter().copied()).collect();
        let answering = probe(node, asked).await;
        for dead in silences.probed(&map, uptime(), &silent, &answering) {
            desk.file_wish(Change::Lose(dead));
        }
        sleep(LULL).await;
    }
}

#[tokio::test]
async fn a_steward_replaces_no_map_that_it_has_not_seen_whatever_the_registers_version() {
    let known = ClusterMap::found(&["a,west,h:1,h:2,h:3".parse().unwrap()], 3).draft().draft();
    let find = async |written, version, stored: &ClusterMap| {
        basis(written, &known, async { Ok((version, stored.encode())) }).await.unwrap()
    };
    let earlier = Written { version: 1, epoch: known.epoch - 1, at: uptime() };
    for written in [None, Some(earlier)] {
        for version in 0..4 {
            assert!(matches!(find(written, version, &known.draft()).await, Basis::LaterMap(..)));
            assert!(matches!(find(written, version, &known).await, Basis::Version(it) if it == version));
        }
    }
}
