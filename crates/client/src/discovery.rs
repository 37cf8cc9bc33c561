//! Learning which cluster runs at some addresses.

use std::collections::HashSet;
use std::time::Duration;

use tokio::task::JoinSet;
use trellis_api::cluster_client::ClusterClient;
use trellis_api::{Access, ErrorCode, Map, MapRequest};

use crate::Error;
use crate::dial::{Channel, dial};

const MAP_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the other addresses have to outvote the first that answers.
const VOTE_TIMEOUT: Duration = Duration::from_millis(700);
/// The same if that has only one region, as a rehearsal often has.
const LONG_VOTE_TIMEOUT: Duration = Duration::from_secs(3);

/// What a client, or an edit that it has stored, remembers of its cluster. The id is empty before any has answered.
#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct KnownCluster {
    #[prost(string, tag = "1")]
    pub id: String,
    #[prost(uint32, tag = "2")]
    regions: u32,
}

impl KnownCluster {
    pub fn of(map: &Map) -> Self {
        let regions: HashSet<_> = map.members.iter().map(|member| &member.region).collect();
        Self { id: map.cluster.clone(), regions: regions.len() as u32 }
    }

    /// A much smaller cluster may be a rehearsal, even if it answers at a client's only address.
    pub fn can_replace(&self, old: &Self) -> bool {
        2 * self.regions > old.regions
    }
}

pub(crate) struct Vote {
    pub map: Map,
    /// Its cluster answers at more than half of the addresses.
    pub is_majority: bool,
}

pub(crate) fn replaced() -> trellis_api::Error {
    let why = "another cluster has replaced the one that this call was meant for; read the list";
    trellis_api::Error::new(ErrorCode::SessionLost, why)
}

/// The map of the cluster that answers at most of these gRPC addresses, as told by the first of them.
pub async fn fetch_map(addresses: &[impl AsRef<str>], access: &Access) -> Result<Map, Error> {
    Ok(vote(addresses, access).await?.map)
}

pub(crate) async fn vote(addresses: &[impl AsRef<str>], access: &Access) -> Result<Vote, Error> {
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

async fn most_told(first: Map, mut asked: JoinSet<Result<Map, tonic::Status>>, addresses: usize) -> Vote {
    let timeout = if KnownCluster::of(&first).regions == 1 { LONG_VOTE_TIMEOUT } else { VOTE_TIMEOUT };
    let (mut told, until) = (vec![first], tokio::time::Instant::now() + timeout);
    loop {
        let votes = |at: usize| {
            told.iter().filter(|it| !it.cluster.is_empty() && it.cluster == told[at].cluster).count()
        };
        let leader = (0..told.len())
            .rev()
            .max_by_key(|&at| (votes(at), KnownCluster::of(&told[at]).regions))
            .unwrap_or_default();
        if 2 * votes(leader) > addresses {
            return Vote { map: told.swap_remove(leader), is_majority: true };
        }
        match tokio::time::timeout_at(until, asked.join_next()).await {
            Ok(Some(answer)) => told.extend(answer.into_iter().flatten()),
            _ => return Vote { map: told.swap_remove(leader), is_majority: false },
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
