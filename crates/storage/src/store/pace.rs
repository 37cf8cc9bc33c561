//! How much garbage the store may hold, and how fast it is rewritten.
//!
//! A sync of the log waits for whatever the disk was given before it. Checkpoints come in waves, so rewrites that ran as
//! soon as they were due would come in storms. Instead one thread rewrites all the time, at a pace that follows the
//! garbage of the whole store, which changes slowly. And the later a rewrite comes, the more it frees for the same work.

/// On a roomy disk.
const MAX_LEEWAY: f64 = 5.0;
const MAX_REST_FOR_WORK: f64 = 15.0;

/// Of one shard, or of all.
#[derive(Clone, Copy, Default)]
pub(super) struct Totals {
    pub bytes: u64,
    pub garbage: u64,
    /// The garbage that makes a rewrite due.
    pub due_garbage: u64,
}

impl Totals {
    pub fn plus(mut self, shard: Self) -> Self {
        self.replace(Self::default(), shard);
        self
    }

    pub fn replace(&mut self, old: Self, new: Self) {
        self.bytes = self.bytes + new.bytes - old.bytes;
        self.garbage = self.garbage + new.garbage - old.garbage;
        self.due_garbage = self.due_garbage + new.due_garbage - old.due_garbage;
    }

    /// How many times its due garbage a shard may hold before a write must rewrite it. Beyond the first time, all shards
    /// together then take less than half of the room that the disk would have without any garbage.
    pub fn leeway(self, free_bytes: u64) -> f64 {
        let room = free_bytes as f64 + self.garbage as f64;
        ((room / self.due_garbage.max(1) as f64 - 1.0) / 2.0).clamp(1.0, MAX_LEEWAY)
    }

    /// How many times as long as a rewrite took the disk is then left alone.
    pub fn rest_for_work(self, leeway: f64) -> f64 {
        // Shards take turns, so the loosest has about twice the mean. At 1 it is at the end of its leeway.
        let pressure = 2.0 * self.garbage as f64 / self.due_garbage.max(1) as f64 / leeway;
        MAX_REST_FOR_WORK.powf((2.0 - 2.0 * pressure).clamp(0.0, 1.0))
    }
}

#[test]
fn garbage_may_take_half_the_room_and_is_freed_the_faster_the_nearer_it_comes_to_that() {
    const GB: u64 = 1 << 30;
    let with = |garbage| Totals { bytes: 12 * GB + garbage, garbage, due_garbage: 3 * GB };
    assert_eq!([0, 6, 21, 500].map(|free| with(0).leeway(free * GB)), [1.0, 1.0, 3.0, MAX_LEEWAY]);
    assert_eq!(with(4 * GB).leeway(17 * GB), 3.0, "garbage itself takes no leeway");
    let rests = [0, 3, 4, 5, 6, 60].map(|garbage| with(garbage * GB).rest_for_work(4.0).round());
    assert_eq!(rests, [15.0, 15.0, 6.0, 2.0, 1.0, 1.0]);
}
