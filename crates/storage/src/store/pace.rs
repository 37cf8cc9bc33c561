//! How much garbage the store may hold, and how fast it is rewritten.
//!
//! A sync of the log waits for whatever the disk was given before it. Checkpoints come in waves, so rewrites that ran as
//! soon as they were due would come in storms. Instead one thread rewrites all the time, at a pace that follows the
//! garbage of the whole store, which changes slowly. And the later a rewrite comes, the more it frees for the same work.

/// On a roomy disk.
const MAX_LOOSENESS: f64 = 10.0;
const MAX_REST_FOR_WORK: f64 = 60.0;
/// Erased text must go within a time, and every shard may have some. The same goes for damage and expired outcomes.
const MAX_REST_AFTER_PURGE: f64 = 15.0;

/// Of one shard, or of all.
#[derive(Clone, Copy, Default)]
pub(super) struct Totals {
    pub bytes: u64,
    pub garbage: u64,
    /// The garbage that makes a rewrite due.
    pub due_garbage: u64,
    /// In memory.
    pub filter_bytes: u64,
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
        self.filter_bytes = self.filter_bytes + new.filter_bytes - old.filter_bytes;
    }

    pub fn leeway(self, free_bytes: u64) -> Leeway {
        let [room, garbage] = [free_bytes as f64 + self.garbage as f64, self.garbage as f64]
            .map(|it| it / self.due_garbage.max(1) as f64);
        Leeway { mean: garbage, max: (room - 1.0).clamp(1.0, MAX_LOOSENESS) }
    }
}

/// In *looseness*: a shard's garbage as a multiple of its due garbage.
///
/// Shards take turns, so the loosest has about twice the mean. The bound on each is thus twice the bound on the mean,
/// and all shards together take less than half of the room that the disk would have without any garbage.
#[derive(Clone, Copy)]
pub(super) struct Leeway {
    mean: f64,
    max: f64,
}

impl Leeway {
    pub const NONE: Self = Self { mean: 0.0, max: 1.0 };

    pub fn is_none(self) -> bool {
        self.max <= 1.0
    }

    /// No write has to rewrite a shard that is less loose, whatever the others hold.
    pub fn assured(self) -> f64 {
        (self.max / 2.0).max(1.0)
    }

    /// Beyond this a write must rewrite its shard.
    pub fn limit(self) -> f64 {
        if self.mean > self.assured() { self.assured() } else { self.max }
    }

    /// How many times as long as a rewrite took the disk is then left alone.
    pub fn rest_for_work(self, was_only_for_room: bool) -> f64 {
        let pressure = 2.0 * self.mean / self.max;
        let rest = MAX_REST_FOR_WORK.powf((3.0 - 3.0 * pressure).clamp(0.0, 1.0));
        if was_only_for_room { rest } else { rest.min(MAX_REST_AFTER_PURGE) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1 << 30;

    #[test]
    fn garbage_may_take_half_the_room_and_is_freed_the_faster_the_nearer_it_comes_to_that() {
        let with = |garbage, free| {
            Totals {
                bytes: 12 * GB + garbage * GB,
                garbage: garbage * GB,
                due_garbage: 3 * GB,
                filter_bytes: 0,
            }
            .leeway(free * GB)
        };
        assert_eq!([0, 6, 21, 500].map(|free| with(0, free).limit()), [1.0, 1.0, 6.0, MAX_LOOSENESS]);
        let in_21_gb = |garbage| with(garbage, 21 - garbage);
        assert_eq!([4, 9, 10].map(|garbage| in_21_gb(garbage).limit()), [6.0, 6.0, 3.0]);
        assert_eq!(
            [0, 6, 7, 8, 9, 20].map(|it| in_21_gb(it).rest_for_work(true).round()),
            [60.0, 60.0, 15.0, 4.0, 1.0, 1.0]
        );
        assert_eq!(in_21_gb(0).rest_for_work(false), MAX_REST_AFTER_PURGE);
    }

    /// A node at the peak has 341 shards of 40 MB, whose checkpoints add 20 MB a second. It rewrites 400 in a second.
    /// Gives the bytes rewritten for each byte added, and the most garbage, in the second of two hours.
    fn in_steady_state(room: u64) -> (f64, u64) {
        const SHARD: u64 = 40 << 20;
        const CHECKPOINT: u64 = 4 << 20;
        let due = |shard: usize| SHARD / 100 * (10 + shard as u64 % 28);
        let (mut garbage, mut rests_until, mut rewrites, mut max_garbage) = ([0; 341], 0.0, 0, 0);
        let due_garbage = (0..garbage.len()).map(due).sum();
        for step in 0..36_000 {
            let (now, written) = (step as f64 / 5.0, step % garbage.len());
            garbage[written] += CHECKPOINT;
            let all = garbage.iter().sum();
            let leeway = Totals { garbage: all, due_garbage, ..Totals::default() }.leeway(room - all);
            let looseness = |shard: usize| garbage[shard] as f64 / due(shard) as f64;
            let by_write = Some(written).filter(|it| looseness(*it) > leeway.limit());
            let loosest = (0..garbage.len()).max_by(|a, b| looseness(*a).total_cmp(&looseness(*b)));
            let in_turn =
                loosest.filter(|it| now >= rests_until && looseness(*it) > 1.0 && Some(*it) != by_write);
            if in_turn.is_some() {
                rests_until = now + 0.1 * (1.0 + leeway.rest_for_work(true));
            }
            for shard in by_write.into_iter().chain(in_turn) {
                garbage[shard] = 0;
                rewrites += u64::from(step >= 18_000);
            }
            max_garbage = max_garbage.max(all);
        }
        ((rewrites * SHARD) as f64 / (18_000 * CHECKPOINT) as f64, max_garbage)
    }

    #[test]
    fn a_busy_store_uses_its_half_of_the_room_to_rewrite_less() {
        for (room, max_rewritten) in [(14 * GB, 2.0), (24 * GB, 1.0), (200 * GB, 0.7)] {
            let (rewritten, garbage) = in_steady_state(room);
            assert!(rewritten < max_rewritten && garbage < room / 2, "{room}: {rewritten}, {garbage}");
        }
    }
}
