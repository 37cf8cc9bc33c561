//! What nodes say of themselves over HTTP.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use trellis_api::{Map, Member, shard_of};
use trellis_format::ClusterFormat;
use trellis_security::Http;

use crate::plan::join;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// One by one, a thousand nodes in far regions would take minutes.
const ASKED_AT_ONCE: usize = 64;

#[derive(Debug, Deserialize)]
pub struct Status {
    pub takes_claims: bool,
    pub unsettled: u64,
    pub catching_up: u64,
    #[serde(default)]
    pub forgetful: u64,
    #[serde(default)]
    pub awaiting_word: u64,
    #[serde(default)]
    pub cluster_format: ClusterFormat,
    pub peers: Vec<Peer>,
}

#[derive(Debug, Deserialize)]
pub struct Peer {
    pub health: String,
}

impl Status {
    /// It has made up for whatever its disk may have forgotten, and hears all its peers.
    pub fn is_whole(&self) -> bool {
        self.takes_claims && self.unsettled == 0 && self.peers.iter().all(|peer| peer.health != "down")
    }
}

#[derive(Debug, Deserialize)]
pub struct ListStatus {
    pub leader: Option<String>,
    /// These two are absent unless the list is in memory.
    pub stored_bytes: Option<u64>,
    pub origins: Option<u64>,
    /// A node of 0.1.0 lacks these two.
    pub shard_applied: Option<u64>,
    pub shard_received_bytes: Option<u64>,
}

/// The text of `/metrics`.
pub struct Metrics(pub String);

impl Metrics {
    pub fn of(http: &Http, member: &Member) -> Result<Self> {
        get(http, member, "/metrics").map(Self)
    }

    /// Each sample's labels, as they are written, and its value.
    pub fn samples(&self, name: &'static str) -> impl Iterator<Item = (&str, f64)> {
        self.0.lines().filter_map(move |line| {
            let rest = line.strip_prefix(name).filter(|rest| rest.starts_with([' ', '{']))?;
            let (labels, value) = rest.rsplit_once(' ')?;
            Some((labels, value.parse().ok()?))
        })
    }

    pub fn value(&self, name: &'static str) -> Option<f64> {
        self.samples(name).next().map(|(_, value)| value)
    }

    /// Bytes that went to, or came from, other regions than the node's own.
    pub fn bytes_abroad(&self, name: &'static str, own_region: &str) -> f64 {
        let own = format!("region=\"{own_region}\"");
        self.samples(name).filter(|(labels, _)| !labels.contains(&own)).map(|(_, bytes)| bytes).sum()
    }
}

pub fn status(http: &Http, member: &Member) -> Result<Status> {
    get_json(http, member, "/v1/status")
}

pub fn list_status(http: &Http, member: &Member, list: &str) -> Result<ListStatus> {
    get_json(http, member, &format!("/v1/status/lists/{list}"))
}

pub fn replicas_of_shard(map: &Map, shard: usize) -> impl Iterator<Item = &Member> {
    map.shards[shard].replicas.iter().filter_map(|&member| map.members.get(member as usize))
}

pub fn shard(map: &Map, list: &str) -> usize {
    shard_of(list, map.shards.len() as u32) as usize
}

pub fn replicas<'a>(map: &'a Map, list: &str) -> impl Iterator<Item = &'a Member> + use<'a> {
    replicas_of_shard(map, shard(map, list))
}

/// The node that leads the list's shard, as the first replica that knows of one has it. Waits out an election.
pub fn leader(http: &Http, map: &Map, list: &str, deadline: Instant) -> Result<String> {
    loop {
        match replicas(map, list).find_map(|member| list_status(http, member, list).ok()?.leader) {
            Some(leader) => return Ok(leader),
            None if Instant::now() > deadline => bail!("no replica of {list} knows of a leader"),
            None => std::thread::sleep(ASK_AGAIN_AFTER),
        }
    }
}

/// Waits until each node's status has passed the test.
pub fn wait_for(
    http: &Http,
    members: &[Member],
    deadline: Instant,
    test: impl Fn(&Status) -> bool + Sync,
) -> Result<()> {
    let wait = |member: &Member| loop {
        match status(http, member) {
            Ok(status) if test(&status) => return Ok(()),
            last if Instant::now() > deadline => bail!("{} still says {last:?}", member.name),
            _ => std::thread::sleep(ASK_AGAIN_AFTER),
        }
    };
    std::thread::scope(|scope| {
        let shares = members.chunks(members.len().div_ceil(ASKED_AT_ONCE).max(1));
        let askers: Vec<_> = shares.map(|share| scope.spawn(|| share.iter().try_for_each(wait))).collect();
        askers.into_iter().try_for_each(join)
    })
}

/// The first answer to `GET /v1/cluster` that says that every shard is where it ought to be.
pub fn wait_for_rest(http: &Http, member: &Member, deadline: Instant) -> Option<Value> {
    while Instant::now() < deadline {
        match get_json::<Value>(http, member, "/v1/cluster") {
            Ok(view) if view["at_rest"] == true => return Some(view),
            _ => std::thread::sleep(10 * ASK_AGAIN_AFTER),
        }
    }
    None
}

fn get_json<T: DeserializeOwned>(http: &Http, member: &Member, path: &str) -> Result<T> {
    Ok(serde_json::from_str(&get(http, member, path)?)?)
}

fn get(http: &Http, member: &Member, path: &str) -> Result<String> {
    Ok(Http::body(http.get(&member.http, path).call()?)?.read_to_string()?)
}
