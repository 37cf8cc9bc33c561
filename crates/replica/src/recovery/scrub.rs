//! Reading the whole store over and over, so that rot is found while the other copies are still whole.
//!
//! A shard read at one go would hold up requests' reads, and its comparison the requests themselves. So a host scrubs
//! a slice at a time. It then rests in proportion to what it read, or to the time that this and any comparison after
//! it took, if that is longer. On a slow disk they would otherwise leave little for requests.

use std::time::Duration;

use super::RepairWork;
use crate::ShardId;
use crate::disk::job::{Job, Work};
use crate::host::context::Context;
use crate::store::{ScrubCursor, Scrubbed};

/// A node's hosts together keep its disk busy for at most one part in so many of the time.
const DISK_SHARE: u32 = 10;
/// A disk that was slow for a moment must not go unchecked for minutes. The pace by bytes may still ask for more.
const LONGEST_REST: Duration = Duration::from_secs(15);
/// A page of the shard is compared with a peer after so many slices, and after the last.
const SLICES_PER_COMPARISON: u32 = 8;

fn rest_after(took: Duration, hosts: usize) -> Duration {
    took.saturating_mul(DISK_SHARE * hosts as u32 - 1).min(LONGEST_REST)
}

#[derive(Default)]
pub struct Scrubber {
    shard: Option<ShardId>,
    /// Where that shard goes on, and after how many slices. None once it is done.
    rest: Option<(ScrubCursor, u32)>,
    is_reading: bool,
    began: Duration,
    /// None until the first look at the clock.
    next: Option<Duration>,
}

impl Scrubber {
    /// `shards` are the host's, in rising order.
    pub fn tick(&mut self, cx: &mut Context, mut shards: impl Iterator<Item = ShardId> + Clone) {
        if self.is_reading || cx.now() < *self.next.get_or_insert(cx.now() + cx.settings.limits.scrub_pause) {
            return;
        }
        if self.rest.is_none() {
            let next = shards.clone().find(|shard| Some(*shard) > self.shard);
            cx.counters.scrub_passes += u64::from(next.is_none() && self.shard.is_some());
            self.shard = next.or_else(|| shards.next());
        }
        if let Some(shard) = self.shard {
            (self.is_reading, self.began) = (true, cx.now());
            let (from, slices) = self.rest.get_or_insert_default();
            *slices += 1;
            let work = RepairWork::Scrub {
                from: from.clone(),
                max_bytes: cx.settings.limits.scrub_slice_bytes,
                then_compares: slices.is_multiple_of(SLICES_PER_COMPARISON),
                began: self.began,
            };
            cx.outbox.run(Job { shard, work: Work::Repair(Box::new(work)) });
        }
    }

    /// When the next slice of a shard that it has begun is due. An idle host would otherwise tick too seldom for it.
    pub fn next_slice(&self) -> Duration {
        self.next.filter(|_| self.rest.is_some() && !self.is_reading).unwrap_or(Duration::MAX)
    }

    pub fn note_read(&mut self, cx: &Context, scrubbed: &Scrubbed) {
        let limits = &cx.settings.limits;
        let seconds = scrubbed.bytes as f64 * cx.settings.hosts as f64 / limits.scrub_bytes_per_second as f64;
        self.rest = scrubbed.next.clone().zip(self.rest.as_ref().map(|(_, slices)| *slices));
        let pause = if self.rest.is_none() { limits.scrub_pause } else { Duration::ZERO };
        (self.is_reading, self.next) = (false, Some(cx.now() + pause.max(Duration::from_secs_f64(seconds))));
        self.note_work_done(cx);
    }

    /// The disk has been at work on the last slice until now.
    pub fn note_work_done(&mut self, cx: &Context) {
        self.next = self.next.max(Some(cx.now() + rest_after(cx.since(self.began), cx.settings.hosts)));
    }
}

#[test]
fn all_hosts_together_take_a_tenth_of_a_slow_disk() {
    let took = Duration::from_millis(150);
    for hosts in [1, 8] {
        assert_eq!(took + rest_after(took, hosts), 10 * took * hosts as u32);
    }
    assert_eq!(rest_after(Duration::from_secs(3600), 1), LONGEST_REST);
}
