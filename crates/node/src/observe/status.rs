//! The body of `GET /v1/status`: one node's view of itself and of its neighbours.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trellis_format::{ClusterFormat, Formats};
use trellis_map::Standing;
use trellis_mesh::Health;
use trellis_replica::{Counters, ShardId, ShardStatus};

use crate::node::{Node, Phase};
use crate::worker::{Report, uptime};

const MAX_NAMES: usize = 100;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub region: String,
    pub cluster: String,
    pub version: String,
    /// Those that its build supports.
    #[serde(default)]
    pub formats: Formats,
    /// As its map has it.
    #[serde(default)]
    pub cluster_format: ClusterFormat,
    /// For how much longer it keeps the cluster from finalising an upgrade by itself. None if it holds that off.
    #[serde(default)]
    pub finalises_in_s: Option<u64>,
    pub uptime_s: f64,
    /// Of the cluster map.
    pub epoch: u64,
    /// Replaced or removed nodes that have yet to hand over their edits.
    pub awaited_nodes: usize,
    pub takes_edits: bool,
    /// Why it takes no edits, as `/readyz` says.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub not_ready: Option<String>,
    pub takes_claims: bool,
    pub stopping: bool,
    pub disk_full: bool,
    /// The shards in which it has a seat. The counts up to `refilling` are among those.
    pub shards: usize,
    pub leading: usize,
    pub ordering: usize,
    /// They do not count towards a majority yet, since the disk might be an old one.
    pub rejoining: usize,
    /// They have not yet made up for whatever the disk may have forgotten.
    pub unsettled: usize,
    pub catching_up: usize,
    /// Their log was damaged or is known to be an old one, or their store is older than their log. Nobody can vouch for this disk.
    pub forgetful: usize,
    /// Their folder is a copy, or the node has run on another since.
    pub in_doubt: usize,
    /// They cannot order until more regions answer them, or an operator vouches for the disk.
    pub awaiting_word: usize,
    /// Some of those are sound, and the node has lost nothing in its other shards but by rot.
    #[serde(default)]
    pub takes_a_word: bool,
    /// They began on an empty disk, and have yet to get every object.
    pub refilling: usize,
    /// Those of them whose seats have just passed to this node, which casts no doubt on its disk.
    #[serde(default)]
    pub filling_new_seats: usize,
    /// While any are forgetful or refilling: the settled ones that are neither. An accepted loss must spare those.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sound_shards: Vec<ShardId>,
    /// Those that go on only once `trellis accept-loss` has made their older copies void.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shards_to_give_up: Vec<ShardId>,
    /// Shards, with a seat or without, of which the disk has lost something that is not yet repaired.
    pub damaged: usize,
    /// Those in which some of that has no copy left anywhere.
    pub lost: usize,
    /// Shards in which rot has taken acknowledged edits, or may have, from lists that serve without them. No backup is
    /// whole until an operator has accepted that.
    pub lost_edits: usize,
    /// The objects that are known to be affected, and the names of the first few.
    pub damaged_objects: usize,
    pub damaged_names: Vec<String>,
    /// The shards that it is copying in or handing over. If it is to leave, each folder to import counts as one more.
    pub moving: usize,
    /// Edits that peers in reach have and this node still lacks.
    pub edits_behind: u64,
    /// Objects that its catch-ups have had listed, and have yet to copy.
    pub objects_to_copy: usize,
    /// The longest that one of its shards has been catching up with no page or object coming.
    pub catch_up_stalled_s: f64,
    /// Of messages too long for one frame: those that it keeps for peers, and what has yet to come of theirs.
    pub upload_bytes: usize,
    pub download_bytes: u64,
    /// About how much it stores for replicas that have not caught up, and the fullest shard's share of its limit.
    pub remembered_bytes: u64,
    pub remembered_share: f64,
    /// The shards that have stopped remembering for an absent replica.
    pub given_up: usize,
    /// The folders that it has set aside, which may have edits that the cluster lacks.
    #[serde(default)]
    pub folders_to_import: Vec<String>,
    pub requests_under_way: usize,
    pub cached_objects: usize,
    pub cached_bytes: usize,
    pub unsynced_bytes: usize,
    pub log_bytes: u64,
    pub store_bytes: u64,
    pub last_sync_ms: f64,
    pub peers: Vec<PeerStatus>,
    /// How often each path of the protocol has run. `/metrics` explains them.
    pub counters: BTreeMap<String, u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerStatus {
    pub name: String,
    pub region: String,
    /// `well`, `ailing` or `down`.
    pub health: String,
    pub round_trip_ms: f64,
    /// The nodes that carry its traffic around a dead or bad link.
    pub via: Vec<String>,
    /// The share of its packets that the direct link has lately lost, in the worse direction.
    #[serde(default)]
    pub loss: f64,
    /// By how much the direct link's round trip is longer than usual.
    #[serde(default)]
    pub added_delay_ms: f64,
    /// For how long frames wait because the direct link is full, in the worst lane and direction.
    #[serde(default)]
    pub backlog_ms: f64,
    /// What is bad about the direct link, in words.
    #[serde(default)]
    pub bad_link: Option<String>,
    /// Packets go over TCP, through a proxy or because UDP does not get through.
    #[serde(default)]
    pub tunnelled: bool,
}

impl NodeStatus {
    /// Why nobody can vouch for this node's disk, if so. What one shard has found out goes for all, unless it is rot.
    pub fn obstacle_to_vouching(&self) -> Option<String> {
        let losses = [
            (
                self.forgetful,
                "its log was damaged, or its store is older than its log, or the node has served on another disk since",
            ),
            (
                self.refilling.saturating_sub(self.filling_new_seats),
                "it began empty or lost its store, and is not yet filled",
            ),
            (self.damaged, "it has lost rows that are not yet repaired"),
        ];
        let (shards, why) = losses.into_iter().find(|(shards, _)| *shards > 0 && !self.takes_a_word)?;
        Some(format!("in {shards} shards {why}"))
    }

    pub(crate) fn of(node: &Node, reports: &[Report]) -> Self {
        let map = node.map.borrow().clone();
        let (folders_to_import, is_active) =
            (node.set_aside.paths(), map.standing(node.id) == Standing::Active);
        let me = map.member(node.id);
        let held = || reports.iter().flat_map(|report| &report.host.shards);
        let seated = |test: fn(&ShardStatus) -> bool| {
            held().filter(|shard| shard.seat.is_some() && test(shard)).count()
        };
        let sum = |part: fn(&Report) -> usize| reports.iter().map(part).sum();
        let (log, stopping) = (node.disk.log.stats(), *node.phase.borrow() != Phase::Serving);
        let (shards, ordering) = (seated(|_| true), seated(|shard| shard.ordering));
        let not_ready = crate::probes::obstacle_to_edits(node);
        let has_forgotten = |shard: &ShardStatus| shard.has_forgotten || shard.refilling;
        let sound = held().filter(|shard| shard.seat.is_some() && shard.settled && !has_forgotten(shard));
        Self {
            name: me.map(|me| me.name.clone()).unwrap_or_default(),
            region: me.map(|me| me.region.clone()).unwrap_or_default(),
            cluster: node.cluster.clone(),
            version: env!("CARGO_PKG_VERSION").into(),
            formats: Formats::SUPPORTED,
            cluster_format: map.format,
            finalises_in_s: node.membership.probation_left().map(|it| it.as_secs()),
            uptime_s: uptime().as_secs_f64(),
            epoch: map.epoch,
            awaited_nodes: map.awaited().len(),
            takes_edits: not_ready.is_none(),
            not_ready: not_ready.map(String::from),
            takes_claims: not_ready.is_none()
                && (shards == 0 || ordering > 0)
                && seated(|shard| shard.stalled) == 0,
            stopping,
            disk_full: node.disk.is_full(),
            shards,
            leading: seated(|shard| shard.leader == shard.seat),
            ordering,
            rejoining: seated(|shard| !shard.rejoined),
            unsettled: seated(|shard| !shard.settled),
            catching_up: seated(|shard| shard.catching_up),
            forgetful: seated(|shard| shard.has_forgotten),
            in_doubt: seated(|shard| shard.is_in_doubt),
            awaiting_word: held().filter(|shard| shard.awaits_word).count(),
            takes_a_word: ShardStatus::take_a_word(held()),
            refilling: seated(|shard| shard.refilling),
            filling_new_seats: seated(|shard| shard.filling_new_seat),
            sound_shards: if seated(has_forgotten) > 0 {
                sound.map(|it| it.shard).collect()
            } else {
                Vec::new()
            },
            shards_to_give_up: held().filter(|it| it.awaits_acceptance).map(|it| it.shard).collect(),
            damaged: held()
                .filter(|shard| shard.damage.holes + shard.damage.objects > 0 || shard.damage.is_lost)
                .count(),
            lost: held().filter(|shard| shard.damage.is_lost).count(),
            lost_edits: held().filter(|shard| shard.damage.lacks_edits).count(),
            damaged_objects: held().map(|shard| shard.damage.objects).sum(),
            damaged_names: held()
                .flat_map(|shard| &shard.damage.first_keys)
                .map(|key| key.name().into())
                .take(MAX_NAMES)
                .collect(),
            moving: held().count() - shards + if is_active { 0 } else { folders_to_import.len() },
            edits_behind: held().map(|shard| shard.edits_behind).sum(),
            objects_to_copy: held().map(|shard| shard.objects_to_copy).sum(),
            catch_up_stalled_s: held()
                .map(|shard| shard.catch_up_stalled_for.as_secs_f64())
                .fold(0.0, f64::max),
            upload_bytes: sum(|report| report.host.upload_bytes),
            download_bytes: reports.iter().map(|report| report.host.download_bytes).sum(),
            remembered_bytes: held().map(|shard| shard.remembered_bytes).sum(),
            remembered_share: held().map(|shard| shard.remembered_share).sum::<f64>()
                / held().count().max(1) as f64,
            given_up: seated(|shard| !shard.given_up.is_empty()),
            folders_to_import,
            requests_under_way: sum(|report| report.queued + report.under_way),
            cached_objects: sum(|report| report.host.cached_objects),
            cached_bytes: sum(|report| report.host.cached_bytes),
            unsynced_bytes: sum(|report| report.host.unsynced_bytes),
            log_bytes: log.live_bytes,
            store_bytes: node.disk.store.stats().disk_bytes,
            last_sync_ms: log.last_sync.as_secs_f64() * 1e3,
            peers: peers(node),
            counters: counters(reports)
                .all()
                .into_iter()
                .map(|(name, _, count)| (name.into(), count))
                .collect(),
        }
    }
}

pub(super) fn counters(reports: &[Report]) -> Counters {
    let mut counters = Counters::default();
    reports.iter().for_each(|report| counters.add(&report.host.counters));
    counters
}

fn peers(node: &Node) -> Vec<PeerStatus> {
    let (map, peers, traffic) = (node.map.borrow().clone(), node.transport.peers(), node.transport.traffic());
    let status = |peer| {
        let (member, link) = (map.members.get(&peer)?, peers.link(peer));
        let (traffic, quality) = (traffic.iter().find(|it| it.node == peer), node.transport.quality(peer));
        let relays = traffic.iter().filter_map(|it| it.relays.as_ref());
        let health = match link.health {
            Health::Well => "well",
            Health::Ailing => "ailing",
            Health::Down => "down",
        };
        Some(PeerStatus {
            name: member.name.clone(),
            region: member.region.clone(),
            health: health.into(),
            round_trip_ms: link.round_trip.as_secs_f64() * 1e3,
            via: relays.flatten().filter_map(|relay| Some(map.members.get(relay)?.name.clone())).collect(),
            loss: quality.loss(),
            added_delay_ms: quality.added_delay().as_millis() as f64,
            backlog_ms: quality.waits().edits.max(quality.waits().claims).as_millis() as f64,
            bad_link: quality.is_bad().then(|| quality.to_string()),
            tunnelled: traffic.is_some_and(|it| it.is_tunnelled),
        })
    };
    map.neighbours(node.id).into_iter().filter_map(status).collect()
}
