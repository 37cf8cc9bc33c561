//! A node's part in `trellis status --verify`: the digests of one shard, summed by bucket or object by object.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, oneshot};
use trellis_api::{Error, ErrorCode};
use trellis_lattice::{AnyObject, Key};
use trellis_replica::{Digest, Frontier, Refusal, ShardId};
use xxhash_rust::xxh3::xxh3_64;

use crate::errors;
use crate::node::Node;
use crate::worker::Event;

const BUCKETS: u64 = 1024;

/// Verifying must leave the disk and the cores to the shoppers.
static SCANS: Semaphore = Semaphore::const_new(2);

/// The body of `POST /v1/admin/digests`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DigestQuery {
    pub shard: ShardId,
    pub scope: DigestScope,
    /// The outcomes of older ids are left out, since replicas drop them at different times.
    pub oldest_id_millis: u64,
    /// So are those from this time on. Under clocks that were ahead, replicas may have dropped some whose time is yet to come.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub end_id_millis: Option<u64>,
}

impl DigestQuery {
    pub const HAS_DROPPED: &str =
        "it has dropped outcomes that were to be compared; check this machine's clock";
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DigestScope {
    /// All objects, and only their sums.
    Sums,
    Buckets(BTreeSet<u64>),
    Keys(BTreeSet<Key>),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Digests {
    /// How many objects are in the scope.
    pub count: usize,
    /// It began with an empty disk, and has yet to get every object.
    pub is_refilling: bool,
    /// Of each bucket that has any.
    pub sums: BTreeMap<u64, u64>,
    pub objects: BTreeMap<Key, Digest>,
}

fn bucket(key: &Key) -> u64 {
    // The low bits of a name's hash may be what put it in this shard.
    (xxh3_64(key.as_bytes()) >> 32) % BUCKETS
}

impl DigestScope {
    fn includes(&self, key: &Key) -> bool {
        match self {
            Self::Sums => true,
            Self::Buckets(buckets) => buckets.contains(&bucket(key)),
            Self::Keys(keys) => keys.contains(key),
        }
    }
}

pub async fn digests(node: Arc<Node>, query: DigestQuery) -> Result<Digests, Error> {
    let DigestQuery { shard, scope, oldest_id_millis, end_id_millis } = query;
    let id_millis = oldest_id_millis..end_id_millis.unwrap_or(u64::MAX);
    let permit = SCANS.acquire().await.expect("it is never closed");
    let (sender, unstored) = oneshot::channel();
    let inbox = &node.inboxes.all()[shard.host(node.inboxes.all().len())];
    inbox.post(Event::Visit(Box::new(move |host| drop(sender.send(host.unstored_digests(shard))))));
    let unstored = unstored.await.ok().flatten().ok_or_else(|| errors::refused(Refusal::NotHere))?;
    let damaged = || Error::new(ErrorCode::Behind, "its disk is damaged there; see the notes above");
    if unstored.is_damaged {
        return Err(damaged());
    }
    if unstored.forgotten.overlaps(&id_millis) {
        return Err(errors::invalid(DigestQuery::HAS_DROPPED));
    }
    let scan = move || {
        let _permit = permit;
        let wanted = |key: &Key| scope.includes(key);
        let objects =
            Digest::scan::<AnyObject, _>(&*node.disk.store, shard, unstored.objects, &id_millis, wanted);
        let mut objects =
            objects.map_err(|error| errors::overloaded(&error.to_string()))?.ok_or_else(damaged)?;
        objects.retain(|_, digest| digest.frontier != Frontier::default());
        let mut digests =
            Digests { count: objects.len(), is_refilling: unstored.is_refilling, ..Digests::default() };
        if matches!(scope, DigestScope::Sums) {
            for object in &objects {
                let bytes = postcard::to_stdvec(&object).expect("a digest can be written to memory");
                *digests.sums.entry(bucket(object.0)).or_default() ^= xxh3_64(&bytes);
            }
        } else {
            digests.objects = objects;
        }
        Ok(digests)
    };
    tokio::task::spawn_blocking(scan).await.expect("a panic ends the process")
}
