//! A list from a backup, which `trellis import` merges into one that is in use.

#![no_main]

use trellis_fuzz::cluster::{Cluster, SHARD};
use trellis_fuzz::{door, story};
use trellis_lattice::{AnyObject, Key, Object};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let key = Key::new('l', "home");
    let Ok(object) = AnyObject::decode(&key, input) else { return };
    let (mut cluster, calls) = (Cluster::new(1), story::calls());
    story::tell(&mut cluster, &calls[..4]);
    let _ = cluster.hosts[0].import(SHARD, &key, &object);
    cluster.answers.clear();
    door::serve_at(cluster, &calls[4..]);
});
