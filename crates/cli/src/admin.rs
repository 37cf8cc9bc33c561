//! Asking a cluster's nodes over HTTP, for the commands that operate it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use serde::Serialize;
use serde::de::DeserializeOwned;
use trellis_client::api::{CLUSTER_HEADER, Map, Member};
use trellis_format::Formats;
use trellis_node::{ClusterStatus, NodeStatus};
use trellis_security::{Access, Http, Refused};

use crate::target::Target;

const ASKED_AT_ONCE: usize = 64;
const CONNECT_PATIENCE: Duration = Duration::from_secs(2);
const GET_PATIENCE: Duration = Duration::from_secs(3);
const POST_PATIENCE: Duration = Duration::from_secs(30);
const LONGEST_ANSWER: u64 = 1 << 30;

#[derive(Debug, thiserror::Error)]
pub enum AskError {
    #[error("{0}")]
    Silent(String),
    #[error("{}", .0.message)]
    Refused(Refused),
    #[error("the node at its address calls itself {0:?}")]
    AnotherNode(String),
    #[error("the node at its address is of another cluster")]
    AnotherCluster,
}

pub struct Admin {
    pub map: Map,
    /// Of the map's members, those that the command line allows. The one that gave the map is first.
    allowed: Vec<usize>,
    http: Http,
}

impl Admin {
    pub fn connect(target: &Target) -> Result<Self> {
        Self::connect_through(&target.addresses()?, target)
    }

    fn connect_through(addresses: &[String], target: &Target) -> Result<Self> {
        let access = target.access()?;
        let map = fetch_map(addresses, &access)?;
        let mut allowed: Vec<_> =
            (0..map.members.len()).filter(|&at| target.includes(&map.members[at])).collect();
        anyhow::ensure!(!allowed.is_empty(), "the cluster has no such node or region");
        allowed.sort_by_key(|&at| at != map.answered_by as usize);
        Ok(Self { map, allowed, http: Http::new(&access, GET_PATIENCE)? })
    }

    /// Goes by the member with the newest map, since the node that was asked may be cut off. If that fails, nothing changes.
    pub fn follow_newest_map(&mut self, target: &Target) {
        let ask = |member: &Member| Some((self.status(member).ok()?.epoch, member.grpc.clone()));
        let newest =
            in_parallel(self.map.members.iter().collect(), ASKED_AT_ONCE, ask).into_iter().flatten().max();
        if let Some((_, address)) = newest.filter(|(epoch, _)| *epoch > self.map.epoch)
            && let Ok(newer) = Self::connect_through(&[address], target)
            && newer.map.cluster == self.map.cluster
        {
            *self = newer;
        }
    }

    /// Takes each node that `--nodes` names at the address where it runs. While the map has no majority, it has the old one.
    ///
    /// Fails if two machines answer for one name. One of them runs on a copy of the folder, and nothing says which.
    pub fn follow_named_nodes(&mut self, target: &Target) -> Result<()> {
        let access = target.access()?;
        let ask = |address: String| fetch_map(&[address], &access).ok();
        let maps = in_parallel(target.addresses()?, ASKED_AT_ONCE, ask).into_iter().flatten();
        let mut doubled = Vec::new();
        for map in maps {
            let Some(Member { name, .. }) = map.members.get(map.answered_by as usize) else { continue };
            let Some(at) = self.map.members.iter().position(|it| it.name == *name) else { continue };
            let listed = &self.map.members[at];
            let moved = Member { http: map.answered_at, ..listed.clone() };
            if moved.http == listed.http || self.status(&moved).is_err() {
                continue;
            }
            // Both addresses may lead to one machine.
            let is_same = || ask(listed.grpc.clone()).is_some_and(|it| it.answered_at == moved.http);
            if self.status(listed).is_err() {
                self.map.members[at] = moved;
            } else if !is_same() {
                doubled.push(format!("{name} answers both at {} and at {}", listed.http, moved.http));
            }
        }
        anyhow::ensure!(
            doubled.is_empty(),
            "{}; stop the one that runs on a copy of the folder",
            doubled.join(", and ")
        );
        Ok(())
    }

    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.allowed.iter().map(|&at| &self.map.members[at])
    }

    /// As the first node that answers has it.
    pub fn cluster(&self) -> Result<ClusterStatus> {
        let mut failure = None;
        let found =
            self.members().find_map(|it| self.get(it, "/v1/cluster").map_err(|why| failure = Some(why)).ok());
        found.with_context(|| {
            failure.map_or("no node answers".into(), |why| format!("no node answers: {why}"))
        })
    }

    /// The awaited nodes that are no members any more, and run. One stays awaited while it has a folder to import.
    pub fn awaited_that_run(&self, cluster: &ClusterStatus) -> Vec<(Member, NodeStatus)> {
        let awaited = cluster.awaited_at.iter().map(|it| Member {
            name: it.name.clone(),
            region: it.region.clone(),
            http: it.http.clone(),
            grpc: it.grpc.clone(),
        });
        let ask = |member: Member| self.status(&member).ok().map(|status| (member, status));
        in_parallel(awaited.collect(), ASKED_AT_ONCE, ask).into_iter().flatten().collect()
    }

    /// An import needs their answers too, and may be of a folder of theirs.
    pub fn count_awaited_as_members(&mut self) -> Result<()> {
        let awaited = self.awaited_that_run(&self.cluster()?);
        self.map.members.extend(awaited.into_iter().map(|(member, _)| member));
        Ok(())
    }

    /// For the commands that handle the cluster's own bytes. If no node answers, their next step says so.
    pub fn check_format(&self) -> Result<()> {
        let Ok(ClusterStatus { format, .. }) = self.cluster() else { return Ok(()) };
        anyhow::ensure!(
            format != Default::default(),
            "the cluster runs a build from before format 4; use that one"
        );
        format.admits(Formats::SUPPORTED).map_err(|it| anyhow!("the cluster {it}"))
    }

    /// While the map has no majority, it keeps the old addresses of nodes that run elsewhere.
    pub fn follow_moves(&mut self, cluster: &ClusterStatus) {
        self.follow(cluster, |_| true);
    }

    /// The same among the map's own addresses only, where two members would otherwise both seem to be down.
    pub fn follow_swaps(&mut self, cluster: &ClusterStatus) {
        let listed = BTreeSet::from_iter(self.map.members.iter().map(|it| it.http.clone()));
        self.follow(cluster, |address| listed.contains(address));
    }

    fn follow(&mut self, cluster: &ClusterStatus, may_go_to: impl Fn(&String) -> bool) {
        for listed in &cluster.members {
            let Some(seen_at) = listed.seen_at.as_ref().filter(|it| may_go_to(it)) else { continue };
            let Some(at) = self.map.members.iter().position(|it| it.name == listed.name) else { continue };
            let moved = Member { http: seen_at.clone(), ..self.map.members[at].clone() };
            if self.status(&self.map.members[at]).is_err() && self.status(&moved).is_ok() {
                self.map.members[at] = moved;
            }
        }
    }

    /// Ask this before anything that is meant for one member alone. Another node may have taken over its address.
    pub fn status(&self, member: &Member) -> Result<NodeStatus, AskError> {
        let status: NodeStatus = self.get(member, "/v1/status")?;
        if status.name == member.name { Ok(status) } else { Err(AskError::AnotherNode(status.name)) }
    }

    pub fn get<T: DeserializeOwned>(&self, member: &Member, path: &str) -> Result<T, AskError> {
        self.read(self.http.get(&member.http, path).header(CLUSTER_HEADER, &self.map.cluster).call())
    }

    pub fn post<T: DeserializeOwned>(
        &self,
        member: &Member,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, AskError> {
        let request = self.http.post(&member.http, path).header(CLUSTER_HEADER, &self.map.cluster);
        let request = request.config().timeout_connect(Some(CONNECT_PATIENCE));
        self.read(request.timeout_global(Some(POST_PATIENCE)).build().send_json(body))
    }

    /// Another cluster may have taken over a member's address, and even its name. So each request names this one, and
    /// has no effect at another.
    fn read<T: DeserializeOwned>(
        &self,
        answer: Result<ureq::http::Response<ureq::Body>, ureq::Error>,
    ) -> Result<T, AskError> {
        let silent = |error: ureq::Error| AskError::Silent(error.to_string());
        let answer = answer.map_err(silent)?;
        if answer.headers().get(CLUSTER_HEADER).is_some_and(|it| *it != self.map.cluster) {
            return Err(AskError::AnotherCluster);
        }
        let mut body = Http::body(answer).map_err(AskError::Refused)?;
        body.with_config().limit(LONGEST_ANSWER).read_json().map_err(silent)
    }
}

/// From the first of these gRPC addresses that answers.
pub fn fetch_map(addresses: &[String], access: &Access) -> Result<Map> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    Ok(runtime.block_on(trellis_client::fetch_map(addresses, access))?)
}

/// The results come in the order of the inputs.
pub fn in_parallel<I: Send, T: Send>(inputs: Vec<I>, threads: usize, task: impl Fn(I) -> T + Sync) -> Vec<T> {
    let (threads, inputs) = (threads.min(inputs.len()), Mutex::new(inputs.into_iter().enumerate()));
    let next = || inputs.lock().expect("nothing panics while holding it").next();
    let work = || std::iter::from_fn(next).map(|(at, input)| (at, task(input))).collect::<Vec<_>>();
    std::thread::scope(|scope| {
        let workers: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        let results =
            workers.into_iter().flat_map(|worker| worker.join().expect("it has said why it panicked"));
        BTreeMap::from_iter(results).into_values().collect()
    })
}
