//! Decoding a large stored object on another thread.
//!
//! Decoding counts every edit that an object remembers, which takes a second after a long absence, and every other object
//! of the host would wait for it. So a job does it. To the rest of the shard, that is only a slower read of the store.

use std::any::Any;

use bytes::Bytes;
use trellis_lattice::{Key, Malformed, Object};

use super::slot::{Slot, decode_row};
use crate::ShardId;
use crate::disk::job::{Job, Work};
use crate::host::context::Context;

pub struct Decoded {
    job: u64,
    pub key: Key,
    pub row: Bytes,
    object: Result<Box<dyn Any + Send>, Malformed>,
}

impl Decoded {
    pub fn into_slot<O: Object>(self) -> Result<Slot<O>, Malformed> {
        let object = *self.object?.downcast().expect("a host has one type of object");
        Slot::with(self.key, Some(&self.row), |_, _| Ok(object))
    }
}

/// The jobs that a cache waits for. One from before the shard was erased has a row that must not come back.
#[derive(Default)]
pub struct Decoding(Vec<(Key, u64)>);

impl Decoding {
    /// Says whether a job has taken the row. The rows that wait for jobs are outside the cache's budget, so only a few may.
    pub fn start<O: Object>(&mut self, cx: &mut Context, shard: ShardId, key: &Key, row: &Bytes) -> bool {
        if cx.decoding_bytes > cx.settings.cache_bytes / 4 {
            return false;
        }
        let (job, key, row) = (cx.counters.backlog_jobs, key.clone(), row.clone());
        cx.counters.backlog_jobs += 1;
        cx.decoding_bytes += row.len();
        self.0.push((key.clone(), job));
        let decode = move || {
            let object = decode_row(&row).and_then(|(_, bytes)| O::decode(&key, bytes));
            let object = object.map(|it| Box::new(it) as _);
            Box::new(Decoded { job, key, row, object })
        };
        cx.outbox.run(Job { shard, work: Work::Decode(Box::new(decode)) });
        true
    }

    pub fn cancel(&mut self, key: &Key) {
        self.0.retain(|(awaited, _)| awaited != key);
    }

    /// Says whether it was still awaited.
    pub fn end(&mut self, decoded: &Decoded) -> bool {
        self.0.extract_if(.., |(_, job)| *job == decoded.job).next().is_some()
    }
}

#[cfg(test)]
mod tests {
    use trellis_lattice::list::Edit;

    use super::*;
    use crate::disk::job::{JobResult, Loaded};
    use crate::object::task::Task;
    use crate::rig::{ME, Rig, key};
    use crate::{Action, Presence, RequestId, Tenant, Ticket};

    fn add(rig: &Rig, id: u128) -> Task {
        let action =
            Action::edit(RequestId(id.to_le_bytes()), Edit::Add { item: "milk", quantity: 1 }.encode());
        Task::request(Ticket(0), Default::default(), action, rig.cx.now())
    }

    /// A shard in which a repeat waits for a list with a backlog, that list's row, and the job that decodes it.
    fn loading() -> (Rig, Vec<u8>, impl FnOnce() -> Box<Decoded>) {
        let ([mut writer, mut rig], mut row) = ([(); 2].map(|()| Rig::new(Tenant::founder(ME))), Vec::new());
        for id in 0..30_000 {
            let task = add(&writer, id);
            writer.visit().run(task);
        }
        writer.slot.encode_row(&mut row);
        let repeat = add(&rig, 7);
        rig.shard.run(&mut rig.cx, &key(), repeat);
        rig.shard
            .finished(&mut rig.cx, JobResult::Loaded(vec![(key(), Loaded::Sound(Some(row.clone().into())))]));
        assert!(rig.shard.cache.get(&key()).is_none(), "decoding has held up the host's thread");
        let decode = |job: Job| if let Work::Decode(decode) = job.work { Some(decode) } else { None };
        let job = rig.output().jobs.into_iter().find_map(decode).unwrap();
        (rig, row, job)
    }

    #[test]
    fn a_backlog_is_decoded_by_a_job_and_then_takes_the_tasks_that_waited() {
        let (mut rig, row, job) = loading();
        rig.shard.finished(&mut rig.cx, JobResult::Decoded(job()));
        assert!(rig.shard.cache.get(&key()).unwrap().seen().covers(&decode_row(&row).unwrap().0.1));
        assert_eq!((rig.cx.counters.repeated_edits, rig.cx.parked_tasks), (1, 0));
    }

    #[test]
    fn a_row_that_cannot_be_decoded_counts_as_lost_and_stops_nothing() {
        for decoded_apart_bytes in [0, usize::MAX] {
            let (mut rig, mut row) = (Rig::new(Tenant::founder(ME)), Vec::new());
            rig.cx.settings.limits.decoded_apart_bytes = decoded_apart_bytes;
            let task = add(&rig, 1);
            rig.visit().run(task);
            rig.slot.encode_row(&mut row);
            row.truncate(row.len() - 9);
            rig.shard.run(&mut rig.cx, &key(), Task::Seek(Default::default()));
            rig.shard
                .finished(&mut rig.cx, JobResult::Loaded(vec![(key(), Loaded::Sound(Some(row.into())))]));
            for job in rig.output().jobs {
                if let Work::Decode(decode) = job.work {
                    rig.shard.finished(&mut rig.cx, JobResult::Decoded(decode()));
                }
            }
            assert!(rig.shard.replica.is_unusable(&key()) && rig.cx.parked_tasks == 0);
        }
    }

    #[test]
    fn a_list_that_was_being_decoded_when_its_shard_was_erased_does_not_come_back() {
        let (mut rig, _, job) = loading();
        rig.shard.cache.clear(&mut rig.cx, rig.shard.replica.id);
        rig.shard.run(&mut rig.cx, &key(), Task::Touch);
        rig.shard.finished(&mut rig.cx, JobResult::Decoded(job()));
        assert!(matches!(rig.shard.cache.presence(&key()), Presence::Loading));
    }
}
