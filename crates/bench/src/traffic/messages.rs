//! How many messages and connections carry one thread's calls. The nodes' cost for a call depends on both.
//!
//! The client sends what it is given for one node between two flushes as one message. Retries are not counted.

use trellis_api::shard_of;

use crate::nodes;
use crate::population::Region;
use crate::scene::Scene;

pub struct Messages {
    /// For each region and shard, the member that takes its calls by the map of the run's start.
    nodes: Vec<Vec<usize>>,
    /// For each member, the number of the last flush that had a call for it, or 0.
    last_flush: Vec<u64>,
    next_flush: u64,
    /// To each node, if the calls do not go on the client's own stream. Each call is then a message.
    other_connections: Option<u32>,
}

impl Messages {
    pub fn new(scene: &Scene, other_connections: Option<u32>) -> Self {
        let map = scene.map;
        let member = |region: &str, shard| {
            let name = &nodes::replicas_of_shard(map, shard).find(|member| member.region == region)?.name;
            map.members.iter().position(|member| member.name == *name)
        };
        let of_region =
            |region: String| (0..map.shards.len()).map(|shard| member(&region, shard).unwrap_or(0)).collect();
        let nodes = scene.plan.scenario.region_names().map(of_region).collect();
        Self { nodes, last_flush: vec![0; map.members.len()], next_flush: 1, other_connections }
    }

    /// Whether this call is the first of a message.
    pub fn add(&mut self, region: Region, list: &str) -> bool {
        let nodes = &self.nodes[usize::from(region)];
        let last_flush = &mut self.last_flush[nodes[shard_of(list, nodes.len() as u32) as usize]];
        std::mem::replace(last_flush, self.next_flush) != self.next_flush || self.other_connections.is_some()
    }

    pub fn flushed(&mut self) {
        self.next_flush += 1;
    }

    /// Those that have carried calls.
    pub fn connections(&self) -> u32 {
        self.last_flush.iter().filter(|flush| **flush > 0).count() as u32
            * self.other_connections.unwrap_or(1)
    }
}
