//! `trellis finalise`, at the node that is asked. The rules are `trellis_map`'s; this surveys the members and asks the stewards.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::StreamExt;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use trellis_api::{Error, ErrorCode};
use trellis_format::Format;
use trellis_map::{Introduction, NotReady};
use trellis_mesh::NodeId;

use super::arrival::SURVEY_PATIENCE;
use super::commands::{bring_about, latest};
use super::current;
use super::reception::Contact;
use crate::errors::invalid;
use crate::map::ClusterMap;
use crate::node::Node;

/// For every member to save the first of the two maps. Gossip repeats a lost one within this time.
const SAVE_TIMEOUT: Duration = Duration::from_secs(10);
const SURVEY_EVERY: Duration = Duration::from_millis(300);

/// The answer to `POST /v1/admin/finalise`: the format that nodes wrote, and the one that they write now.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Finalised {
    pub from: Format,
    pub to: Format,
}

/// Only the map says how far it has come, so it can be given again at any node.
pub async fn finalise(node: &Node) -> Result<Finalised, Error> {
    let (map, has_majority) = latest(node).await?;
    if !has_majority {
        let message = "cannot finalise, since the cluster's map has no majority; see `trellis status`";
        return Err(Error::new(ErrorCode::NoMajority, message));
    }
    let (from, deadline) = (map.format.written, Instant::now() + SAVE_TIMEOUT);
    loop {
        let map = current(node);
        if map.format.written > from {
            return Ok(Finalised { from, to: map.format.written });
        }
        match map.finalising_step(&survey(node, &map).await) {
            Ok(None) => return Ok(Finalised { from, to: from }),
            Ok(Some(change)) => bring_about(node, change).await?,
            Err(NotReady::Unfinished(..)) if Instant::now() < deadline => sleep(SURVEY_EVERY).await,
            Err(not_ready) => return Err(invalid(not_ready.to_string())),
        }
    }
}

async fn survey(node: &Node, map: &ClusterMap) -> BTreeMap<NodeId, Result<Introduction, String>> {
    let reception = &node.membership.reception;
    let others = map.members_to_upgrade().filter(|(other, _)| *other != node.id);
    let (numbers, contacts): (Vec<_>, Vec<_>) =
        others.map(|(number, member)| (number, Contact::Peer(member.peer.clone()))).unzip();
    let mut survey = BTreeMap::from([(node.id, Ok(reception.introduction()))]);
    let mut asked = reception.ask_all(&contacts, SURVEY_PATIENCE);
    while let Some((at, answer)) = asked.next().await {
        survey.insert(numbers[at], answer.map(|it| it.from).map_err(|error| error.to_string()));
    }
    survey
}
