//! The owner of the memory for what a host reads from the store for its objects.
//!
//! A [`Read`] becomes a job only with a [`Grant`] of bytes, which only this module can make, and which lasts until the
//! host has taken in the result. Where the size is not known, the first grant is a short one. A job that would need more
//! says how much instead, and that read queues again.
//!
//! Reads queue in lanes by their class, so a short list never waits behind long ones. Each lane goes in order, has its own
//! budget, and may always have one read under way. So none starves. Writes need no grant, since they free memory.
//!
//! Most objects can leave the cache only once a checkpoint has stored them, which is far slower than reading. So longer
//! objects also wait for a full cache. See `journal/grants-for-reads.md`.

use std::collections::VecDeque;
use std::time::Duration;

use super::context::Context;
use crate::ShardId;
use crate::disk::job::{Job, Work};
use crate::disk::read::Read;

/// The grant for a read whose size is not known yet.
pub const SHORT_BYTES: usize = 64 << 10;
/// What fills the cache may be waiting for the very reads that it holds up. So a lane begins one this often in any case.
const MAX_PAUSE: Duration = Duration::from_millis(250);
/// The same while a checkpoint is being written. That will make room, unless the disk is full or has stalled.
const MAX_PAUSE_FOR_CHECKPOINT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
enum Class {
    Short,
    MediumObject,
    LongObject,
    /// They do not stay in memory.
    Outcomes,
}

impl Class {
    const ALL: [Self; 4] = [Self::Short, Self::MediumObject, Self::LongObject, Self::Outcomes];

    fn of(read: &Read, bytes: usize, short_bytes: usize) -> Self {
        match read {
            _ if bytes <= short_bytes => Self::Short,
            Read::Find { .. } | Read::History { .. } => Self::Outcomes,
            Read::Load(_) | Read::Ids(..) if bytes <= 4 * short_bytes => Self::MediumObject,
            Read::Load(_) | Read::Ids(..) => Self::LongObject,
        }
    }
}

/// Leave for one job to bring so many bytes into memory.
#[must_use]
pub struct Grant {
    class: Class,
    bytes: usize,
    is_guess: bool,
}

impl Grant {
    #[cfg(test)]
    pub const NONE: Self = Self { class: Class::Short, bytes: 0, is_guess: false };

    /// The most that the job may read. None if the grant was made for this read's own size.
    pub fn max_bytes(&self) -> Option<usize> {
        self.is_guess.then_some(self.bytes)
    }
}

#[derive(Default)]
pub struct Grants([Lane; Class::ALL.len()]);

#[derive(Default)]
struct Lane {
    waiting: VecDeque<(ShardId, Read, Grant)>,
    granted_bytes: usize,
    /// When the last read began, and the bytes in the cache then.
    last_begun: (Duration, usize),
}

impl Grants {
    pub fn has_waiting(&self) -> bool {
        self.0.iter().any(|lane| !lane.waiting.is_empty())
    }

    pub fn end(&mut self, grant: Grant) {
        self.0[grant.class as usize].granted_bytes -= grant.bytes;
    }

    /// Drops the reads of longer objects that are no longer wanted.
    pub fn retain_longer(&mut self, mut is_wanted: impl FnMut(ShardId, &Read) -> bool) {
        for lane in &mut self.0[Class::MediumObject as usize..=Class::LongObject as usize] {
            lane.waiting.retain(|(shard, read, _)| is_wanted(*shard, read));
        }
    }
}

impl Context {
    /// Has a job do the read, as soon as there is room for so many bytes. None if the size is not known.
    pub fn read(&mut self, shard: ShardId, read: Read, bytes: Option<usize>) {
        let short_bytes = SHORT_BYTES.min(self.settings.limits.read_bytes / 2);
        let (is_guess, bytes) = (bytes.is_none(), bytes.unwrap_or(short_bytes).max(1));
        let class = Class::of(&read, bytes, short_bytes);
        self.grants.0[class as usize].waiting.push_back((shard, read, Grant { class, bytes, is_guess }));
        self.grant_in(class);
    }

    pub fn grant_reads(&mut self) {
        Class::ALL.into_iter().for_each(|class| self.grant_in(class));
    }

    fn grant_in(&mut self, class: Class) {
        while self.may_begin_next(class) {
            let lane = &mut self.grants.0[class as usize];
            let (shard, read, grant) = lane.waiting.pop_front().expect("just seen");
            lane.granted_bytes += grant.bytes;
            lane.last_begun = (self.clock.uptime, self.cached_bytes);
            self.outbox.run(Job { shard, work: Work::Read(read, grant) });
        }
    }

    fn may_begin_next(&self, class: Class) -> bool {
        let lane = &self.grants.0[class as usize];
        let Some((.., grant)) = lane.waiting.front() else { return false };
        let (under_way, is_cache_full) = match class {
            Class::Short | Class::Outcomes => (lane.granted_bytes, false),
            Class::MediumObject => (lane.granted_bytes, self.is_full_for_clients()),
            Class::LongObject => {
                (lane.granted_bytes + self.decoding_bytes, self.is_full_for_clients() || self.long.is_full())
            }
        };
        if is_cache_full {
            // Objects that are in use can keep it full. A read may then still take the place of the one before it.
            let (at, cached_bytes) = lane.last_begun;
            let is_storing = self.checkpoint_pace.unstored_bytes() > 0;
            let max_pause = if is_storing { MAX_PAUSE_FOR_CHECKPOINT } else { MAX_PAUSE };
            under_way == 0 && (self.cached_bytes <= cached_bytes || self.since(at) >= max_pause)
        } else {
            under_way == 0 || under_way + grant.bytes <= self.settings.limits.read_bytes
        }
    }
}

#[cfg(test)]
pub(crate) mod tests;
