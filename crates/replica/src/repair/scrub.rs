//! Reading the whole store over and over, so that rot is found while the other copies are still whole.
//!
//! A host scrubs one shard at a time, and then rests in proportion to what it read, or to the time that this and
//! the comparison after it took, if that is longer. On a slow disk they would otherwise leave little for requests.

use std::time::Duration;

use super::RepairWork;
use crate::ShardId;
use crate::disk::job::{Job, Work};
use crate::host::context::Context;

/// A node's hosts together keep its disk busy for at most one part in so many of the time.
const DISK_SHARE: u32 = 10;
/// A disk that was slow for a moment must not go unchecked for minutes. The pace by bytes may still ask for more.
const LONGEST_REST: Duration = Duration::from_secs(15);

/// `by_bytes` is the rest that the pace by bytes asks for. A large shard on a slow disk is no slow moment.
fn rest_after(took: Duration, by_bytes: Duration, hosts: usize) -> Duration {
    took.saturating_mul(DISK_SHARE * hosts as u32 - 1).min(LONGEST_REST.max(by_bytes * DISK_SHARE))
}

#[derive(Default)]
pub struct Scrubber {
    last: Option<ShardId>,
    is_reading: bool,
    began: Duration,
    rest_by_bytes: Duration,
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
            (self.is_reading, self.began) = (true, cx.now());
            cx.outbox.run(Job { shard, work: Work::Repair(Box::new(RepairWork::Scrub)) });
        }
    }

    pub fn note_read(&mut self, cx: &Context, bytes: u64) {
        let limits = &cx.settings.limits;
        let seconds = bytes as f64 * cx.settings.hosts as f64 / limits.scrub_bytes_per_second as f64;
        (self.is_reading, self.rest_by_bytes) = (false, Duration::from_secs_f64(seconds));
        self.next = Some(cx.now() + limits.scrub_pause.max(self.rest_by_bytes));
        self.note_work_done(cx);
    }

    /// The disk has been at work on the last shard until now.
    pub fn note_work_done(&mut self, cx: &Context) {
        self.next = self
            .next
            .max(Some(cx.now() + rest_after(cx.since(self.began), self.rest_by_bytes, cx.settings.hosts)));
    }
}

#[test]
fn all_hosts_together_take_a_tenth_of_a_slow_disk() {
    let took = Duration::from_millis(150);
    for hosts in [1, 8] {
        assert_eq!(took + rest_after(took, Duration::ZERO, hosts), 10 * took * hosts as u32);
    }
    assert_eq!(rest_after(Duration::from_secs(3600), Duration::ZERO, 1), LONGEST_REST);
    assert_eq!(rest_after(Duration::from_secs(10), Duration::from_secs(15), 1), Duration::from_secs(90));
}
