use trellis_lattice::list::List;

use super::*;
use crate::Tenant;
use crate::disk::job::{Loaded, Work};
use crate::object::task::Task;
use crate::rig::{ME, Rig};

/// Of a cluster with one region, so that its shards can settle and doze.
pub(super) fn lone_host(shards: u32) -> Host<List> {
    let settings = Rig::new(Tenant::founder(ME)).cx.settings;
    let settings = Settings { regions: 1, founder: true, cache_bytes: 1 << 30, ..settings };
    let mut host = Host::new(settings, Clock::default());
    let mut peers = trellis_mesh::Peers::default();
    peers.set(ME, trellis_mesh::Link { health: trellis_mesh::Health::Well, ..Default::default() });
    host.cx.peers = peers;
    (0..shards).for_each(|id| host.place(ShardId(id), &[Tenant::founder(ME)]));
    host
}

/// One tick, on an empty store and a disk that takes no time.
fn run_tick(host: &mut Host<List>) {
    host.set_clock(Clock { uptime: host.cx.now() + TICK, ..host.cx.clock });
    let mut out = Output::default();
    host.flush(&mut out);
    out.log.iter().for_each(|(batch, _)| host.synced(*batch));
    host.release(&mut out);
    for job in out.jobs {
        let (result, grant) = match job.work {
            Work::Read(Read::Load(keys), grant) => (
                JobResult::Loaded(keys.into_iter().map(|key| (key, Loaded::Sound(None))).collect()),
                Some(grant),
            ),
            Work::Checkpoint { .. } => (JobResult::Checkpointed, None),
            _ => continue,
        };
        host.finished(Done { shard: job.shard, result, holes: Vec::new(), grant, unread: Vec::new() });
    }
}

/// As after a refill. Each checkpoint takes the pace for 128 ms.
#[test]
fn quiet_shards_free_a_crowded_log_as_fast_as_the_pace_allows() {
    const SHARDS: u32 = 8;
    let mut host = lone_host(SHARDS);
    host.cx.settings.checkpoint_every = Duration::from_secs(3600);
    (0..1600).for_each(|_| run_tick(&mut host));
    assert!(host.schedules.iter().all(|it| it.dozes_until > Duration::ZERO));
    for id in (0..SHARDS).map(ShardId) {
        host.with(id, |shard, cx| {
            shard.replica.want_checkpoint(cx);
            for key in (0..4000).map(|n| Key::new('l', &n.to_string())) {
                shard.cache.park(cx, &key, Task::Touch);
                shard.cache.loaded(cx, id, &key, Loaded::Sound(None)).unwrap();
                shard.cache.lists.dirty.push_back(key);
            }
            shard.finished(cx, JobResult::Nothing);
        });
    }
    (0..160).for_each(|_| run_tick(&mut host));
    assert_eq!(host.cx.counters.objects_written, 0);
    host.set_log_crowded(true);
    (0..160).for_each(|_| run_tick(&mut host));
    assert_eq!(host.cx.counters.objects_written, u64::from(SHARDS) * 4000);
}
