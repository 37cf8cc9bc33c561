//! Handing the map on. A node that adopts one names its epoch to its neighbours and its kin, and whoever is
//! behind fetches it, so each node is sent each map about once.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use rand::seq::IteratorRandom;
use tokio::time::{Instant, sleep_until};
use trellis_mesh::{Health, NodeId};

use super::arrival::check_format;
use super::message::{Echo, Message};
use super::{Mailbox, current, lock};
use crate::map::ClusterMap;
use crate::node::Node;
use crate::worker::uptime;

/// Makes up for lost messages. A node that has just started, whose map may be old, does not wait so long.
const REMIND_EVERY: Duration = Duration::from_secs(5);
const NEWS_PATIENCE: Duration = Duration::from_millis(1500);
const ASK_FOR_NEWS_EVERY: Duration = Duration::from_millis(40);
const FETCH_PATIENCE: Duration = Duration::from_millis(400);

pub async fn run(node: &Node, mut mailbox: Mailbox) {
    let mut next_reminder = Instant::now();
    // The latest epoch heard of and who has it, and until when an earlier fetch may still be answered.
    let (mut ahead, mut fetching_until) = (None::<(u64, NodeId)>, Instant::now());
    loop {
        let wake = if ahead.is_some() { fetching_until.min(next_reminder) } else { next_reminder };
        let received = tokio::select! {
            received = mailbox.recv() => received,
            () = sleep_until(wake) => None,
        };
        if let Some((from, message)) = received {
            if let Message::Epoch { epoch, .. } = message {
                ahead = ahead.filter(|(latest, _)| *latest >= epoch).or(Some((epoch, from)));
            }
            if take_in(node, from, message) {
                fetching_until = Instant::now();
            }
        }
        ahead.take_if(|(epoch, _)| *epoch <= node.map.borrow().epoch);
        if let Some((_, source)) = ahead.take_if(|_| Instant::now() >= fetching_until) {
            Message::Fetch.send(node, [source]);
            fetching_until = Instant::now() + FETCH_PATIENCE;
        }
        if Instant::now() >= next_reminder {
            next_reminder = Instant::now() + uptime().clamp(FETCH_PATIENCE, REMIND_EVERY);
            remind(node);
        }
    }
}

/// Says whether the message was a map.
fn take_in(node: &Node, from: NodeId, message: Message) -> bool {
    let (membership, own) = (&node.membership, node.map.borrow().epoch);
    if let Message::Epoch { epoch, .. } = message {
        lock(&membership.epochs_heard).entry(from).and_modify(|it| *it = epoch.max(*it)).or_insert(epoch);
    }
    let asked = match message {
        // A later time is that of an earlier run.
        Message::Epoch { echo: Echo::Reply(asked), .. } if asked <= uptime() => asked,
        _ => Duration::ZERO,
    };
    lock(&membership.answered_at).entry(from).and_modify(|at| *at = asked.max(*at)).or_insert(asked);
    membership.reception.note_alive(from);
    match message {
        Message::Epoch { echo: Echo::Request(asked), .. } => {
            Message::Epoch { epoch: own, echo: Echo::Reply(asked) }.send(node, [from]);
        }
        Message::Epoch { epoch, .. } if epoch < own => {
            Message::Epoch { epoch: own, echo: Echo::None }.send(node, [from]);
        }
        Message::Epoch { .. } => {}
        Message::Fetch => Message::Map(membership.reception.encoded_map()).send(node, [from]),
        Message::Map(bytes) => {
            match ClusterMap::decode(&bytes) {
                Ok(map) => adopt(node, map, bytes),
                Err(_) => node.malformed_frames.note(from),
            }
            return true;
        }
        Message::Report { progress, silent } => membership.desk.file_report(from, progress, silent),
        Message::Wish(change) => membership.desk.file_wish(change),
    }
    false
}

/// Goes by `map` from now on, if it is newer, and says so to others. Only the membership thread calls this.
///
/// A node that handed its seats over by a map that it could not save would take edits for them again after a restart,
/// and nobody would wait for those. So it keeps the old map, and is offered the new one again with the next reminder.
pub fn adopt(node: &Node, map: ClusterMap, encoded: Bytes) {
    let old = current(node);
    if !map.succeeds(&old) {
        return;
    }
    if let Err(error) = check_format(&map) {
        tracing::error!("stopping, since {error}");
        crate::logging::exit(1);
    }
    if let Err(error) = node.membership.save(node.id, &encoded) {
        return tracing::warn!(%error, "cannot save the new cluster map, so this node keeps the old one");
    }
    let standing = map.standing(node.id);
    if standing != old.standing(node.id) {
        tracing::info!(?standing, epoch = map.epoch, "this node's standing in the cluster has changed");
    }
    // Those whom the new map lets go are told too.
    let told = &contacts(&map, node.id) | &contacts(&old, node.id);
    let news = Message::Epoch { epoch: map.epoch, echo: Echo::None };
    node.membership.reception.set_map(encoded);
    node.adopt(map);
    // Whoever hears this epoch may tell clients to rely on the map.
    node.membership.introduce(node.id, &current(node));
    news.send(node, told);
}

/// A node may have lost seats while it was down, or its map with its disk. Edits that it took for those shards
/// would merge, but claims would not wait for them. So it hears of the map before it opens its doors, if it can.
/// It has `waited` already, on arrival.
pub async fn await_news(node: &Node, waited: Duration) {
    let patience = NEWS_PATIENCE.saturating_sub(waited).max(NEWS_PATIENCE / 3);
    let (map, deadline) = (current(node), Instant::now() + patience);
    let contacts = contacts(&map, node.id);
    let is_current = || {
        lock(&node.membership.epochs_heard).values().max().is_some_and(|&epoch| epoch <= current(node).epoch)
    };
    let is_open = || !node.membership.is_unconfirmed.load(Relaxed) && !node.membership.is_unmet.load(Relaxed);
    while !(contacts.is_empty() || is_current() && is_open()) && Instant::now() < deadline {
        Message::Epoch { epoch: map.epoch, echo: Echo::Request(uptime()) }
            .send(node, contacts.iter().copied());
        tokio::time::sleep(ASK_FOR_NEWS_EVERY).await;
    }
}

fn contacts(map: &ClusterMap, me: NodeId) -> BTreeSet<NodeId> {
    map.neighbours(me).into_iter().chain(map.kin(me)).collect()
}

fn remind(node: &Node) {
    let (map, peers) = (current(node), node.transport.peers());
    let neighbours = map.neighbours(node.id);
    let in_reach = neighbours.iter().filter(|&&other| peers.link(other).health != Health::Down);
    // A node that has been away for long may find that everyone it knew best has gone.
    let stranger = || map.members.keys().filter(|&&other| other != node.id).choose(&mut rand::rng());
    let other = in_reach.choose(&mut rand::rng()).or_else(stranger).copied();
    let reminder = Message::Epoch { epoch: map.epoch, echo: Echo::None };
    reminder.send(node, map.kin(node.id).into_iter().chain(other));
}
