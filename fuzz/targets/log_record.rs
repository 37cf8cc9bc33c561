//! What a host reads at its start: a shard's base, a batch of the log, or one from behind damage.

#![no_main]

use trellis_fuzz::cluster::Cluster;
use trellis_fuzz::{door, story};

libfuzzer_sys::fuzz_target!(|input: &[u8]| trellis_fuzz::invariants::allowing_stops(|| run(input)));

fn run(input: &[u8]) {
    let Some((&kind, bytes)) = input.split_first() else { return };
    let mut cluster = Cluster::unstarted(1);
    let host = &mut cluster.hosts[0];
    let read = match kind % 3 {
        0 => host.restore(bytes),
        1 => host.replay(bytes),
        _ => {
            host.salvage(bytes);
            Ok(())
        }
    };
    if read.is_ok() {
        door::serve_at(cluster.start(), &story::calls()[..4]);
    }
}
