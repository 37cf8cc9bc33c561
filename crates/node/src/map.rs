//! The cluster map, as the parts of a node see it.
//!
//! Every part reads the current one from a [`SharedMap`], so publishing a new map there is all it takes to
//! change the cluster under them.

use std::sync::Arc;

use tokio::sync::watch;
pub use trellis_map::ClusterMap;
use trellis_map::Member;
use trellis_mesh::NodeId;
use trellis_replica::Tenant;

pub type SharedMap = watch::Sender<Arc<ClusterMap>>;

fn member(member: &Member) -> trellis_api::Member {
    let Member { name, region, http, grpc, .. } = member.clone();
    trellis_api::Member { name, region, grpc, http }
}

pub fn founded(map: &ClusterMap) -> trellis_api::Founded {
    trellis_api::Founded {
        id: map.charter.id.to_string(),
        members: map.members.values().map(member).collect(),
    }
}

pub fn for_clients(map: &ClusterMap, me: NodeId, my_http: &str) -> trellis_api::Map {
    let nodes: Vec<NodeId> = map.members.keys().copied().collect();
    let index = |node: NodeId| nodes.binary_search(&node).ok().map(|index| index as u32);
    let shard = |tenants: &Vec<Tenant>| trellis_api::Shard {
        replicas: tenants.iter().filter_map(|tenant| index(tenant.node)).collect(),
    };
    trellis_api::Map {
        cluster: map.charter.id.to_string(),
        epoch: map.epoch,
        members: map.members.values().map(member).collect(),
        shards: map.shards.iter().map(shard).collect(),
        answered_by: index(me).unwrap_or(u32::MAX),
        answered_at: my_http.into(),
    }
}
