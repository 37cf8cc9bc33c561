//! The body of `GET /v1/status/lists/{list}`: where a list lives, and what this node keeps of it.

use serde::Serialize;
use tokio::sync::oneshot;
use trellis_lattice::{Key, list};
use trellis_replica::{ObjectStatus, ShardId};

use super::REPORT_PATIENCE;
use crate::node::Node;
use crate::worker::Event;

#[derive(Serialize)]
pub struct ListStatus {
    shard: ShardId,
    replicas: Vec<String>,
    /// As far as this node knows.
    leader: Option<String>,
    /// These two are left out unless the list is in this node's memory, where a read puts it.
    #[serde(skip_serializing_if = "Option::is_none")]
    stored_bytes: Option<usize>,
    /// The entries of its version vector.
    #[serde(skip_serializing_if = "Option::is_none")]
    origins: Option<usize>,
    /// The index of the last entry of the shard's log that this node has applied.
    shard_applied: u64,
    shard_received_bytes: u64,
}

/// `None` if the list's worker is stuck.
pub async fn list_status(node: &Node, name: &str) -> Option<ListStatus> {
    let (map, inboxes) = (node.map.borrow().clone(), node.inboxes.all());
    let shard = ShardId(trellis_api::shard_of(name, map.shards.len() as u32));
    let (asker, answer) = oneshot::channel();
    inboxes[shard.host(inboxes.len())].post(Event::Inspect { shard, key: Key::new(list::KIND, name), asker });
    let ObjectStatus { leader, stored_bytes, origins, shard_applied, shard_received_bytes } =
        tokio::time::timeout(REPORT_PATIENCE, answer).await.ok()?.ok()?;
    let names =
        || map.tenants(shard).iter().map(|tenant| map.members.get(&tenant.node).map(|it| it.name.clone()));
    let leader = leader.and_then(|seat| names().nth(seat.index())?);
    Some(ListStatus {
        shard,
        replicas: names().flatten().collect(),
        leader,
        stored_bytes,
        origins,
        shard_applied,
        shard_received_bytes,
    })
}
