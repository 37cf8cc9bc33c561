//! Reading the whole store over and over, so that rot is found while the other copies are still whole.
//!
//! A host scrubs one shard at a time, and then rests in proportion to what it read.

use std::time::Duration;

use super::RepairWork;
use crate::ShardId;
use crate::disk::job::{Job, Work};
use crate::host::context::Context;

#[derive(Default)]
pub struct Scrubber {
    last: Option<ShardId>,
    is_reading: bool,
    /// None until the first look at the clock.
    next: Option<Duration>,
}

impl Scrubber {
    /// `shards` are the host's, in rising order.
    pub fn tick(&mut self, cx: &mut Context, mut shards: impl Iterator<Item = ShardId> + Clone) {
        if self.is_reading || cx.now() < *self.next.get_or_insert(cx.now() + cx.settings.limits.scrub_pause) {
            return;
        }
        let next = shards.clone().find(|shard| Some(*shard) > self.last);
        cx.counters.scrub_passes += u64::from(next.is_none() && self.last.is_some());
        self.last = next.or_else(|| shards.next());
        if let Some(shard) = self.last {
            self.is_reading = true;
            cx.outbox.run(Job { shard, work: Work::Repair(Box::new(RepairWork::Scrub)) });
        }
    }

    pub fn note_read(&mut self, cx: &Context, bytes: u64) {
        let limits = &cx.settings.limits;
        let seconds = bytes as f64 * cx.settings.hosts as f64 / limits.scrub_bytes_per_second as f64;
        self.is_reading = false;
        self.next = Some(cx.now() + limits.scrub_pause.max(Duration::from_secs_f64(seconds)));
    }
}
