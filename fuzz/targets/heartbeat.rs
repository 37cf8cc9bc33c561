//! Heartbeats from four neighbours in turn, each after its length.

#![no_main]

use std::time::Duration;

use trellis_fuzz::cluster::UNIX_MILLIS;
use trellis_mesh::{Mesh, NodeId, Now, Region, Settings};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let now = |step: u64| Now {
        uptime: Duration::from_millis(50 * step),
        system_micros: (UNIX_MILLIS + 50 * step) * 1000,
    };
    let mut mesh = Mesh::new(Settings { node: NodeId(0), region: Region(0), regions: 5, life: 1 }, now(0));
    let neighbours = [1, 2, 3, 4].map(NodeId);
    mesh.set_neighbours(&neighbours);
    let mut rest = input;
    for (step, from) in (1..).zip(neighbours.into_iter().cycle()) {
        let Some((heartbeat, after)) =
            rest.split_first().and_then(|(&length, it)| it.split_at_checked(length.into()))
        else {
            break;
        };
        rest = after;
        mesh.tick(now(step), &mut Vec::new());
        let _ = mesh.receive(now(step), from, heartbeat);
        mesh.tick(now(step), &mut Vec::new());
        mesh.clock(now(step));
        mesh.route(from);
    }
});
