//! A frame for a host in a working cluster. The first byte says who gets it from whom.

#![no_main]

use trellis_fuzz::story;
use trellis_mesh::NodeId;

libfuzzer_sys::fuzz_target!(|input: &[u8]| run(input));

fn run(input: &[u8]) {
    let Some((&route, frame)) = input.split_first() else { return };
    if trellis_replica::describe_frame(frame).starts_with("shard") {
        let (mut cluster, to, from) = (story::under_way(), route % 3, route / 3 % 4);
        if to != from {
            let _ = cluster.hosts[usize::from(to)].receive(NodeId(from.into()), frame);
            story::tell(&mut cluster, &story::calls()[4..8]);
        }
    }
}
