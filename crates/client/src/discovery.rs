//! Learning which cluster runs at some addresses.

use std::time::Duration;

use tokio::task::JoinSet;
use trellis_api::cluster_client::ClusterClient;
use trellis_api::{Access, ErrorCode, Map, MapRequest};

use crate::Error;
use crate::dial::{Channel, dial};

const MAP_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the other addresses have to outvote the first that answers.
const VOTE_TIMEOUT: Duration = Duration::from_millis(700);

/// The map of the cluster that answers at most of these gRPC addresses, as told by the first of them.
pub async fn fetch_map(addresses: &[impl AsRef<str>], access: &Access) -> Result<Map, Error> {
    let mut asked = JoinSet::new();
    for address in addresses {
        let (address, access) = (address.as_ref().to_owned(), access.clone());
        asked.spawn(async move { map_at(&address, &access).await });
    }
    let mut last = tonic::Status::unavailable("no address was given");
    while let Some(Ok(answer)) = asked.join_next().await {
        match answer {
            Ok(map) => return Ok(most_told(map, asked, addresses.len()).await),
            // A node that is down says less than one that refuses.
            Err(_) if last.code() == tonic::Code::Unauthenticated => {}
            Err(status) => last = status,
        }
    }
    Err(match trellis_api::Error::from(last) {
        error if error.code().is_refusal() => Error::Refused(error),
        error => Error::refused(
            ErrorCode::NoReplica,
            format!("{}; is that the gRPC address of a running node, and does it use TLS?", error.message),
        ),
    })
}

async fn most_told(first: Map, mut asked: JoinSet<Result<Map, tonic::Status>>, addresses: usize) -> Map {
    let (mut told, until) = (vec![first], tokio::time::Instant::now() + VOTE_TIMEOUT);
    loop {
        let votes = |at: usize| {
            told.iter().filter(|it| !it.cluster.is_empty() && it.cluster == told[at].cluster).count()
        };
        let leader = (0..told.len()).rev().max_by_key(|&at| votes(at)).unwrap_or_default();
        if 2 * votes(leader) > addresses {
            return told.swap_remove(leader);
        }
        match tokio::time::timeout_at(until, asked.join_next()).await {
            Ok(Some(answer)) => told.extend(answer.into_iter().flatten()),
            _ => return told.swap_remove(leader),
        }
    }
}

/// Founds the cluster of the node at this gRPC address. If it fails with `unknown`, call it again.
pub async fn init(address: &str, access: &Access) -> Result<trellis_api::Founded, trellis_api::Error> {
    let mut cluster = ClusterClient::new(dial(address, access, None).await?);
    Ok(cluster.init(trellis_api::InitRequest {}).await?.into_inner())
}

pub(crate) async fn map_at(address: &str, access: &Access) -> Result<Map, tonic::Status> {
    ask_for_map(dial(address, access, None).await?).await
}

pub(crate) async fn ask_for_map(channel: Channel) -> Result<Map, tonic::Status> {
    let answer = tokio::time::timeout(MAP_TIMEOUT, ClusterClient::new(channel).get_map(MapRequest {})).await;
    Ok(answer.map_err(|_| tonic::Status::unavailable("no node answered in time"))??.into_inner())
}
