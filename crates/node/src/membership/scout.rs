//! What a running node keeps asking of the addresses around it: where its lost neighbours are now, whether it has
//! been started among another cluster's nodes, and whether a copy of it is running. At its start nobody may have been
//! there to say.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::StreamExt;
use rand::seq::IteratorRandom;
use tokio::time::sleep;
use trellis_map::{Change, Introduction, Role, Strangers};
use trellis_mesh::{Health, NodeId};

use super::arrival::{
    ASK_PATIENCE, configured_contacts, find_successor, find_twin, min_pause, rival_cluster, with_neighbours,
};
use super::message::Message;
use super::reception::{Contact, Plea, who_answered};
use super::{Membership, current, disk, gossip, lock};
use crate::map::ClusterMap;
use crate::node::Node;
use crate::worker::uptime;

/// Addresses change when nodes start, so the rounds begin fast.
const BETWEEN_ROUNDS: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(5));

const MAX_MEMBERS_FOR_ALL_SPARES: usize = 50;
const MOST_WITNESSES: usize = 4;
const CONFIRM_EVERY: Duration = Duration::from_millis(50);

pub async fn run(node: &Node) {
    let reception = &node.membership.reception;
    reception.found().iter().for_each(|(other, address)| node.transport.note_address(*other, address));
    let (mut strangers, mut rounds_with_a_loss) = (Strangers::default(), 0);
    while current(node).regions.len() > 1 {
        let map = current(node);
        reception.inquirer.set_members(map.members.len());
        let correction = map.correction(node.id, reception.config().me());
        let readdress = correction.filter(|change| matches!(change, Change::Readdress { .. }));
        if find_twin(reception, &map, node.id).await.is_some() {
            // An old machine may boot at the old address just after this node has been given the new one.
            if readdress.is_some() {
                look_around(node, &map, false, &mut strangers).await;
            }
            if current(node).member(node.id) != map.member(node.id) {
                continue;
            }
            step_aside();
        }
        // Only now, or a copy would take the address from the node that is serving.
        if let Some(readdress) = &readdress {
            Message::Wish(readdress.clone()).send_to_stewards(node);
        }
        let neighbours = map.neighbours(node.id);
        let lost = neighbours.iter().filter(|&&other| is_lost(node, other)).count();
        rounds_with_a_loss = if lost > 0 { rounds_with_a_loss + 1 } else { 0 };
        name_spare_relays(node, &current(node), rounds_with_a_loss);
        // Nodes that have the next map already take no new link from this one.
        let awaits_loss = disk::last_loss(&node.membership.folder, &map).epoch > map.last_loss;
        let mut is_urgent = readdress.is_some();
        let has_cause =
            lost > 0 || awaits_loss || readdress.is_some() || node.membership.is_astray.load(Relaxed);
        if has_cause || !spot_check(node, &map, &mut strangers).await {
            is_urgent |= look_around(node, &map, 2 * lost > neighbours.len(), &mut strangers).await;
        }
        let age = if is_urgent { Duration::ZERO } else { uptime() / 10 };
        sleep(age.clamp(BETWEEN_ROUNDS.0, BETWEEN_ROUNDS.1).max(min_pause(map.members.len()))).await;
    }
}

/// A large cluster tries one more in each round. After a start all its nodes may miss a neighbour, and ten more links
/// each would keep them too busy to find it.
pub fn name_spare_relays(node: &Node, map: &ClusterMap, rounds_with_a_loss: usize) {
    let count = if map.members.len() > MAX_MEMBERS_FOR_ALL_SPARES { rounds_with_a_loss } else { usize::MAX };
    node.transport.set_spare_relays(map.spare_relays(node.id).into_iter().take(count));
}

/// If the original of a copied folder still runs, the cluster takes its word for the node, and `sync: all` and backups
/// would miss the copy's edits. So a copy that starts at a new address takes no requests until the map has that address,
/// or until it reaches most regions, which then hear from it.
pub async fn confirm_copy(node: &Node) {
    let Membership { is_unconfirmed, reception, folder, files, .. } = &node.membership;
    while is_unconfirmed.load(Relaxed) {
        let map = current(node);
        let in_reach = map.neighbours(node.id).into_iter().filter(|&other| !is_lost(node, other));
        let regions: BTreeSet<_> = in_reach.chain([node.id]).filter_map(|it| map.seat_of(it)).collect();
        let is_listed = map.member(node.id).is_some_and(|it| it.peer == reception.config().me().peer);
        if is_listed || 2 * regions.len() > map.regions.len() {
            is_unconfirmed.store(false, Relaxed);
        } else {
            sleep(CONFIRM_EVERY).await;
        }
    }
    disk::note_serving_on(folder, *files);
}

/// Edits that another cluster's folder takes never reach the cluster that the clients mean. Behind a cut nobody can say
/// whose the folder is. So one that last served under another secret and at another address takes no requests until a node of
/// its own cluster is heard. Either change alone is routine, and must not cost a replica its edits.
pub async fn confirm_cluster(node: &Node) {
    let Membership { is_unmet, reception, folder, answered_at, .. } = &node.membership;
    while is_unmet.load(Relaxed) && lock(answered_at).keys().all(|other| *other == node.id) {
        if current(node).neighbours(node.id).into_iter().any(|other| !is_lost(node, other)) {
            break;
        }
        sleep(CONFIRM_EVERY).await;
    }
    disk::note_secret(folder, &reception.secret_digest);
    is_unmet.store(false, Relaxed);
}

/// A machine's own name often resolves to itself, whatever the DNS tells the others. One that has been replaced under
/// that name would then never find its twin, and the two would push each other off every link for good. So whenever
/// a link is lost, a neighbour is asked to look.
pub async fn ask_for_a_second_look(node: &Node) {
    let reception = &node.membership.reception;
    loop {
        node.membership.has_lost_a_link.notified().await;
        // The first asks, and the second hears.
        for _ in 0..2 {
            let map = current(node);
            if map.member(node.id).is_some_and(|it| it.peer == reception.config().me().peer)
                && is_twin_seen_by_a_neighbour(node, &map).await
            {
                step_aside();
            }
            sleep(min_pause(map.members.len()).max(2 * ASK_PATIENCE)).await;
        }
    }
}

/// Both twins ask the same neighbour, since two that disagree about the name would send both aside.
async fn is_twin_seen_by_a_neighbour(node: &Node, map: &ClusterMap) -> bool {
    let neighbours = map.neighbours(node.id).into_iter().filter_map(|other| map.members.get(&other));
    for neighbour in neighbours.take(MOST_WITNESSES) {
        let contact = Contact::Peer(neighbour.peer.clone());
        if let Ok(answer) =
            node.membership.reception.ask(&contact, Some(Plea::LookForTwin), ASK_PATIENCE).await
        {
            // A twin on an old map is at its own address by that map, and gossip may never reach it between two pushes.
            let is_ours = |theirs: &ClusterMap| {
                (theirs.charter.id, theirs.last_loss) == (map.charter.id, map.last_loss)
            };
            if let Some(theirs) = answer.map().filter(is_ours) {
                // By an older map, it has looked at an address that this node has since left.
                if map.succeeds(&theirs) && theirs.member(node.id) != map.member(node.id) {
                    return false;
                }
                let encoded = theirs.encode().into();
                gossip::adopt(node, theirs, encoded);
            }
            return answer.has_seen_twin;
        }
    }
    false
}

fn step_aside() -> ! {
    tracing::warn!("another process runs as this node; starting again, to step aside");
    crate::serve::start_again_as_a_copy()
}

fn is_lost(node: &Node, other: NodeId) -> bool {
    node.transport.peers().link(other).health == Health::Down
}

fn is_lost_neighbour(node: &Node, other: &Introduction) -> bool {
    matches!(other.role, Role::Member { node: other, .. }
        if current(node).neighbours(node.id).contains(&other) && is_lost(node, other))
}

/// In a large cluster, nodes that a restore has forgotten may lose no neighbour, and go on ordering among themselves.
/// So each round asks at one configured address and at one landmark. Says whether both are of this cluster.
async fn spot_check(node: &Node, map: &ClusterMap, strangers: &mut Strangers) -> bool {
    let (reception, own) = (&node.membership.reception, map.charter.id);
    let configured = configured_contacts(reception.config()).into_iter().choose(&mut rand::rng());
    let landmarks = map.landmarks().filter(|it| it.peer != reception.config().me().peer);
    let landmark = landmarks.choose(&mut rand::rng()).map(|it| Contact::Peer(it.peer.clone()));
    let contacts = Vec::from_iter(configured.into_iter().chain(landmark));
    let answers: Vec<_> = reception.ask_all(&contacts, ASK_PATIENCE).collect().await;
    let who = || answers.iter().map(|(_, answer)| who_answered(answer));
    if who().flatten().any(|it| Strangers::is_suspicious(own, it)) {
        // It notes what it finds in `strangers`, which `look_around` goes by.
        find_successor(reception, map, node.id, strangers).await;
    }
    who().all(|it| it.and_then(Introduction::cluster) == Some(own))
}

/// Says whether a restore seems to be under way, which this node must not outlast for long.
async fn look_around(
    node: &Node,
    map: &ClusterMap,
    is_mostly_alone: bool,
    strangers: &mut Strangers,
) -> bool {
    let (reception, own) = (&node.membership.reception, map.charter.id);
    let configured = configured_contacts(reception.config());
    let contacts = with_neighbours(&configured, map, node.id);
    let (mut asked, mut votes) = (reception.ask_all(&contacts, ASK_PATIENCE), Vec::new());
    let (mut is_suspicious, mut sees_restore) = (strangers.successor_of(map).is_some(), false);
    while let Some((at, answer)) = asked.next().await {
        if let Some(it) = who_answered(&answer) {
            is_suspicious |= Strangers::is_suspicious(own, it);
            sees_restore |= it.survivor.is_some() || matches!(it.role, Role::Founder { backup: Some(_), .. });
        }
        let Ok(answer) = answer else { continue };
        votes.extend((at < configured.len()).then(|| answer.from.clone()));
        if answer.from.cluster() != Some(own) {
            continue;
        }
        for (other, address) in answer.found.iter().filter(|(other, _)| is_lost(node, *other)) {
            node.transport.note_address(*other, address);
        }
        note_address(node, &answer.from);
        // A way that frames do not take says nothing of whether this node is cut off.
        if let (Contact::Peer(_), Some(map)) = (&contacts[at], answer.map()) {
            let accepted = disk::notices(&node.membership.folder, &map).in_view_through;
            if map.last_loss <= current(node).last_loss.max(accepted) {
                let encoded = map.encode().into();
                gossip::adopt(node, map, encoded);
            } else if is_mostly_alone || is_lost_neighbour(node, &answer.from) {
                // With that map it would pass the handshake. One that was there at the time has its links, and gets it by those.
                // Folders that return together have links too, but only to each other.
                tracing::warn!(
                    "shards were given up in this node's absence; starting again, to drop its copies"
                );
                crate::serve::start_again_after_a_loss();
            }
        }
    }
    let rival = rival_cluster(&reception.config().intent(), map, &votes).filter(|_| is_mostly_alone);
    let successor =
        if is_suspicious { find_successor(reception, map, node.id, strangers).await } else { None };
    let rival = rival.or(successor);
    // Silence changes nothing: edits taken here would still never reach the cluster that clients mean.
    if rival.is_none() && is_mostly_alone && votes.iter().all(|it| it.cluster() != Some(own)) {
        return sees_restore;
    }
    if node.membership.is_astray.swap(rival.is_some(), Relaxed) != rival.is_some() {
        match rival {
            Some(theirs) => tracing::error!(%own, %theirs, "{}", super::ASTRAY),
            None => tracing::info!("this node has found its own cluster again"),
        }
        node.membership.introduce(node.id, &current(node));
    }
    sees_restore
}

pub fn note_address(node: &Node, other: &Introduction) {
    if let Role::Member { cluster, node: number, .. } = other.role
        && cluster == node.map.borrow().charter.id
        && number != node.id
    {
        node.transport.note_address(number, &other.member.peer);
    }
}
