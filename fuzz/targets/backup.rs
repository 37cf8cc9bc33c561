//! A shard's stream before compression. One that is accepted must make a node that works.

#![no_main]

use trellis_backup::stream::{self, Destination};
use trellis_fuzz::cluster::{Cluster, SHARD};
use trellis_fuzz::{door, story};
use trellis_replica::store::Store;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let regions = ["west".to_owned()];
    let (format, mut rows) = (trellis_format::FORMAT_5, Vec::new());
    let to = Destination { shard: SHARD, shards: 1, old_regions: &[], regions: &regions, index: 9, format };
    let _ = stream::read(input, to, |_| Ok(()));
    let keep = |row| {
        rows.push(row);
        Ok(())
    };
    if stream::read(&*zstd::bulk::compress(input, 1).unwrap(), to, keep).is_ok() {
        let mut cluster = Cluster::unstarted(1);
        cluster.hosts[0].restore(rows.last().unwrap().value.as_ref().unwrap()).unwrap();
        let Ok(()) = cluster.machines[0].store.write(rows);
        door::serve_at(cluster.start(), &story::calls());
    }
});
