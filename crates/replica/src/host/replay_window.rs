//! Reading in the objects that a start has replayed records for, a few at a time.
//!
//! A busy node's log names a million. Asked for at once, they would stand before every client's and claim's object in the
//! store's queue, and come back in heaps that make one iteration last seconds. So they are deferred, and released here as
//! earlier ones arrive. Any other task for one of them has it read at once.

use std::collections::VecDeque;

use trellis_lattice::{Key, Object};

use super::Host;
use crate::shard::Stirred;
use crate::{Presence, ShardId};

#[derive(Default)]
pub struct ReplayWindow {
    /// They go one after another, since a shard can catch up only once its replay has ended.
    shards: VecDeque<ShardId>,
    released: Vec<(ShardId, Key)>,
}

impl<O: Object> Host<O> {
    /// For a shard that has not opened yet, and so has no task but the log's.
    pub(super) fn defer_replay(&mut self, id: ShardId) {
        if self.with(id, |shard, cx| !shard.replica.is_open() && shard.cache.defer_loads(cx)) == Some(true) {
            self.replay_window.shards.push_back(id);
        }
    }

    pub(super) fn continue_replay(&mut self) {
        if self.replay_window.shards.is_empty() {
            return;
        }
        let ReplayWindow { mut shards, mut released } = std::mem::take(&mut self.replay_window);
        released.retain(|(id, key)| {
            self.shard(*id).is_some_and(|shard| shard.cache.presence(key) == Presence::Loading)
        });
        while let room @ 1.. = self.cx.settings.limits.replay_window - released.len()
            && let Some(&id) = shards.front()
        {
            let keys = self.stir(id, Stirred::Objects, |shard, cx| shard.cache.release_deferred(cx, room));
            let keys = keys.expect("shards are never removed");
            if keys.len() < room {
                shards.pop_front();
            }
            released.extend(keys.into_iter().map(|key| (id, key)));
        }
        self.replay_window = ReplayWindow { shards, released };
    }
}

#[test]
fn a_clients_object_is_read_ahead_of_the_replay_which_goes_on_as_objects_arrive() {
    use trellis_lattice::list::List;
    use trellis_mesh::{Clock, NodeId};

    use crate::disk::job::{JobResult, Loaded, Work};
    use crate::disk::read::Read;
    use crate::object::task::Task;
    use crate::rig::{ME, Rig};
    use crate::{Action, Done, Output, Request, Tenant, Ticket};

    let (id, mut settings) = (ShardId(0), Rig::new(Tenant::founder(ME)).cx.settings);
    (settings.limits.replay_window, settings.limits.parked_tasks) = (10, 50);
    let mut host = Host::<List>::new(settings, Clock::default());
    let mut unread: Vec<_> = (0..100).map(|n| Key::new('l', &n.to_string())).collect();
    host.create(id);
    host.with(id, |shard, cx| unread.iter().for_each(|key| shard.run(cx, key, Task::Collect)));
    host.place(id, &Vec::from_iter((0..5).map(|node| Tenant::founder(NodeId(node)))));
    let loads = |host: &mut Host<List>, unread: &mut Vec<Key>| {
        let mut out = Output::default();
        host.flush(&mut out);
        let of_job =
            |work| if let Work::Read(Read::Load(keys), _) = work { keys } else { Default::default() };
        let keys: Vec<Key> = out.jobs.into_iter().flat_map(|job| of_job(job.work)).collect();
        unread.retain(|key| !keys.contains(key));
        keys
    };

    let mut reading = loads(&mut host, &mut unread);
    assert_eq!((reading.len(), loads(&mut host, &mut unread).len()), (10, 0));
    let (key, session) = (unread[50].clone(), Default::default());
    host.request(Request { ticket: Ticket(0), shard: id, key: key.clone(), session, action: Action::Read });
    assert_eq!(loads(&mut host, &mut unread), [key]);
    while !reading.is_empty() {
        let rows = reading.into_iter().map(|key| (key, Loaded::Sound(None))).collect();
        let (holes, grant, unread_rows) = Default::default();
        host.finished(Done { shard: id, result: JobResult::Loaded(rows), holes, grant, unread: unread_rows });
        reading = loads(&mut host, &mut unread);
        assert!(reading.len() <= 10);
    }
    assert_eq!(unread, []);
}
