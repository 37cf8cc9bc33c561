//! A list from a folder, which `trellis import` merges into one that is in use.

#![no_main]

use trellis_fuzz::cluster::{Cluster, SHARD};
use trellis_fuzz::{door, story};
use trellis_lattice::import::Migration;
use trellis_replica::{Descent, Foreign, Import, Relation};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Ok((flags, foreign)) = postcard::from_bytes::<(u8, Foreign)>(input) else { return };
    let flag = |bit: u8| flags >> bit & 1 == 1;
    let relation = Relation {
        history: 1,
        own_history: 2,
        is_same_history: flag(0),
        descent: [Descent::Same, Descent::Parent, Descent::Child, Descent::Sibling][usize::from(flags >> 6)],
        is_own_have_exact: flag(1),
        is_their_have_exact: flag(2),
        counts_possible_repeats: flag(3),
        migration: [Migration::Same, Migration::Repeated, Migration::Unknown][usize::from(flags >> 4) % 3],
    };
    let (mut cluster, calls) = (Cluster::new(1), story::calls());
    story::tell(&mut cluster, &calls[..4]);
    let Ok(import) = Import::new(foreign, relation, SHARD, &cluster.machines[0].store) else { return };
    let _ = cluster.hosts[0].import(SHARD, &import);
    cluster.answers.clear();
    door::serve_at(cluster, &calls[4..]);
});
