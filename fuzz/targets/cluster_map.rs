//! A cluster map before compression, and what a node does with each one that it accepts.

#![no_main]

use trellis_map::{ClusterMap, Folder};
use trellis_mesh::{Link, NodeId};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let _ = (ClusterMap::decode(input), Folder::decode(input));
    let Ok(map) = ClusterMap::decode(&zstd::bulk::compress(input, 1).unwrap()) else { return };
    for node in (0..4).map(NodeId) {
        let _ = (map.neighbours(node), map.kin(node), map.seat_of(node), map.progress_of(node, &[]));
        map.shard_ids().for_each(|shard| _ = map.nearest_replica(node, shard, &[], |_| Link::default()));
    }
    let _ = (map.shares(), map.is_at_rest(), map.peer_addresses().count());
    map.draft().advance(&Default::default(), &mut 8);
});
