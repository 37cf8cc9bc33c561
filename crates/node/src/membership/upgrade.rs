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

/// For every member to save one of the two maps. Gossip repeats a lost one within this time.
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
    while current(node).format.written == from {
        let map = current(node);
        match map.finalising_step(&introductions(survey(node, &map).await)) {
            Ok(None) => break,
            Ok(Some(change)) => bring_about(node, change).await?,
            Err(NotReady::Unfinished(..)) if Instant::now() < deadline => sleep(SURVEY_EVERY).await,
            Err(not_ready) => return Err(invalid(not_ready.to_string())),
        }
    }
    // A node refuses what the format brings until it has the second map.
    let (map, deadline) = (current(node), Instant::now() + SAVE_TIMEOUT);
    loop {
        match map.check_finalised(&introductions(survey(node, &map).await)) {
            Ok(()) => return Ok(Finalised { from, to: map.format.written }),
            Err(_) if Instant::now() < deadline => sleep(SURVEY_EVERY).await,
            Err(not_ready) => return Err(invalid(not_ready.to_string())),
        }
    }
}

pub async fn have_all_ended_probation(node: &Node, map: &ClusterMap) -> bool {
    let has_ended =
        |it: &Result<Surveyed, _>| it.as_ref().is_ok_and(|it| it.probation_left == Some(Duration::ZERO));
    survey(node, map).await.values().all(has_ended)
}

struct Surveyed {
    introduction: Introduction,
    probation_left: Option<Duration>,
}

fn introductions(
    survey: BTreeMap<NodeId, Result<Surveyed, String>>,
) -> BTreeMap<NodeId, Result<Introduction, String>> {
    survey.into_iter().map(|(node, answer)| (node, answer.map(|it| it.introduction))).collect()
}

async fn survey(node: &Node, map: &ClusterMap) -> BTreeMap<NodeId, Result<Surveyed, String>> {
    let reception = &node.membership.reception;
    let others = map.members_to_upgrade().filter(|(other, _)| *other != node.id);
    let (numbers, contacts): (Vec<_>, Vec<_>) =
        others.map(|(number, member)| (number, Contact::Peer(member.peer.clone()))).unzip();
    let own = Surveyed { introduction: reception.introduction(), probation_left: reception.probation_left() };
    let mut survey = BTreeMap::from([(node.id, Ok(own))]);
    let mut asked = reception.ask_all(&contacts, SURVEY_PATIENCE);
    while let Some((at, answer)) = asked.next().await {
        survey.insert(
            numbers[at],
            answer
                .map(|it| Surveyed { introduction: it.from, probation_left: it.probation_left })
                .map_err(|error| error.to_string()),
        );
    }
    survey
}
