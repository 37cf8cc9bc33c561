//! Reads that found nothing new, and wait for their object to change. They cost nothing until it does.

use std::time::Duration;

use foldhash::HashMap;
use trellis_lattice::Key;
use trellis_replica::ShardId;

use super::replies::ReplyId;

/// An object stays watched for this long after its last read began, which is longer than any read takes.
const LINGER: Duration = Duration::from_secs(6);
const MOST_WAITERS: usize = 200_000;

pub struct Waiter {
    pub reply: ReplyId,
    pub tag: u64,
    pub until: Duration,
}

struct Watched {
    shard: ShardId,
    last_read: Duration,
    last_change: Option<Duration>,
    waiters: Vec<Waiter>,
}

/// Times are uptimes.
#[derive(Default)]
pub struct Waiting {
    objects: HashMap<Key, Watched>,
    waiters: usize,
}

impl Waiting {
    pub fn is_empty(&self) -> bool {
        self.objects.is_empty()
    }

    /// Notes a read that may have to wait. True if the host must be told to watch the object.
    pub fn expect(&mut self, shard: ShardId, key: &Key, now: Duration) -> bool {
        if let Some(watched) = self.objects.get_mut(key) {
            watched.last_read = now;
            return false;
        }
        self.objects
            .insert(key.clone(), Watched { shard, last_read: now, last_change: None, waiters: Vec::new() });
        true
    }

    /// Gives the waiter back if the object may have changed since its read arrived, or if there is no room.
    pub fn wait(&mut self, key: &Key, arrived: Duration, waiter: Waiter) -> Result<(), Waiter> {
        match self.objects.get_mut(key) {
            Some(watched) if watched.last_change < Some(arrived) && self.waiters < MOST_WAITERS => {
                watched.waiters.push(waiter);
                self.waiters += 1;
                Ok(())
            }
            _ => Err(waiter),
        }
    }

    pub fn changed(&mut self, key: &Key, now: Duration) -> Vec<Waiter> {
        let Some(watched) = self.objects.get_mut(key) else { return Vec::new() };
        watched.last_change = Some(now);
        self.waiters -= watched.waiters.len();
        std::mem::take(&mut watched.waiters)
    }

    /// Takes out the waiters that are `done`, and tells `unwatch` of each object that nobody wants any more.
    pub fn sweep(
        &mut self,
        now: Duration,
        done: impl Fn(ShardId, &Waiter) -> bool,
        mut unwatch: impl FnMut(ShardId, &Key),
    ) -> Vec<Waiter> {
        let mut taken = Vec::new();
        self.objects.retain(|key, watched| {
            taken.extend(watched.waiters.extract_if(.., |waiter| done(watched.shard, waiter)));
            let is_wanted = !watched.waiters.is_empty() || now < watched.last_read + LINGER;
            if !is_wanted {
                unwatch(watched.shard, key);
            }
            is_wanted
        });
        self.waiters -= taken.len();
        taken
    }
}
