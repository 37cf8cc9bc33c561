//! Which node to ask next for the copy of a shard.
//!
//! A backup may take hours, and all of a shard's seats may move meanwhile. Whoever makes a copy first comes up to the reaches of
//! the survey, so a node that has got its seat since then is as good a source as any.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use trellis_api::{Map, Member};
use trellis_replica::ShardId;

use crate::Source;

/// A node that has failed this many times in a row is asked only when no other has a copy.
const FAILURES_TO_SHUN: u32 = 3;
const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(1);
const MAX_ASKED_FOR_MAP: usize = 16;

pub(crate) struct Replicas<'a> {
    source: &'a Source<'a>,
    /// By HTTP address.
    failures: Mutex<BTreeMap<String, u32>>,
    /// None until some node has not given its copy.
    map: Mutex<Option<Map>>,
    /// Locked during a refresh, so that every shard which needs one waits for its result.
    refreshed_at: Mutex<Option<Instant>>,
}

impl<'a> Replicas<'a> {
    /// A member that has not `answered` the survey may hang, so it is shunned from the start.
    pub fn new(source: &'a Source<'a>, answered: &[&Member]) -> Self {
        let silent = source.members.iter().filter(|it| !answered.contains(it));
        let failures = Mutex::new(silent.map(|it| (it.http.clone(), FAILURES_TO_SHUN)).collect());
        Self { source, failures, map: Mutex::default(), refreshed_at: Mutex::default() }
    }

    /// The best whose HTTP address is not among the `asked`. Among equals each shard starts at another, which spreads the work.
    pub fn best(&self, shard: ShardId, surveyed: &[&Member], asked: &BTreeSet<String>) -> Option<Member> {
        let seated = self.seated(shard);
        let newly_seated = seated.iter().filter(|new| surveyed.iter().all(|it| it.http != new.http));
        let mut all = Vec::from_iter(surveyed.iter().copied().chain(newly_seated));
        let first = shard.0 as usize % all.len().max(1);
        all.rotate_left(first);
        let rank = |node: &&Member| {
            (
                (self.source.is_doubtful)(shard, node),
                self.is_shunned(node),
                seated.iter().all(|it| it.name != node.name),
                !(self.source.is_preferred)(node),
                !surveyed.contains(node),
            )
        };
        all.into_iter().filter(|node| !asked.contains(&node.http)).min_by_key(rank).cloned()
    }

    fn seated(&self, shard: ShardId) -> Vec<Member> {
        let Some(map) = &*lock(&self.map) else { return Vec::new() };
        let replicas = map.shards.get(shard.0 as usize).into_iter().flat_map(|it| &it.replicas);
        replicas.filter_map(|&at| map.members.get(at as usize).cloned()).collect()
    }

    /// Finds out where the shards are now.
    pub fn refresh(&self) {
        let mut refreshed_at = lock(&self.refreshed_at);
        if refreshed_at.is_some_and(|at| at.elapsed() < MIN_REFRESH_INTERVAL) {
            return;
        }
        let known = lock(&self.map).as_ref().map(|it| it.members.clone());
        let addresses =
            Vec::from_iter(known.as_deref().unwrap_or(self.source.members).iter().map(|it| it.grpc.clone()));
        let fetched = addresses.chunks(MAX_ASKED_FOR_MAP).find_map(self.source.fetch_map);
        let mut map = lock(&self.map);
        *map = map.take().into_iter().chain(fetched).max_by_key(|it| it.epoch);
        *refreshed_at = Some(Instant::now());
    }

    pub fn is_shunned(&self, node: &Member) -> bool {
        lock(&self.failures).get(&node.http).is_some_and(|failures| *failures >= FAILURES_TO_SHUN)
    }

    pub fn note_answer(&self, node: &Member, is_ok: bool) {
        let mut all = lock(&self.failures);
        let failures = all.entry(node.http.clone()).or_default();
        *failures = if is_ok { 0 } else { *failures + 1 };
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while holding it")
}
