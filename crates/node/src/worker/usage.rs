//! What each worker takes of the budgets that all share. The others learn of it a little late.

use std::sync::Mutex;

use trellis_replica::Usage;

const SHARDS_PER_STALE: usize = 16;

pub struct SharedUsage(Mutex<Vec<Usage>>);

impl SharedUsage {
    pub fn new(workers: usize) -> Self {
        Self(Mutex::new(vec![Usage::UNKNOWN; workers]))
    }

    /// Whether so much is left of its first catch-up that clients are better served elsewhere.
    pub fn is_catching_up(&self) -> bool {
        let all = self.sum();
        all.stale_shards * SHARDS_PER_STALE > all.shards
    }

    /// The same of any catch-up, as after a cut.
    pub fn is_merging(&self) -> bool {
        let all = self.sum();
        all.shards_catching_up * SHARDS_PER_STALE > all.shards
    }

    fn sum(&self) -> Usage {
        self.0.lock().expect("a panic ends the process").iter().fold(Usage::default(), |sum, it| sum + *it)
    }

    /// Notes one worker's, and gives that of all the others.
    pub(super) fn exchange(&self, worker: usize, own: Usage) -> Usage {
        let mut all = self.0.lock().expect("a panic ends the process");
        all[worker] = Usage::default();
        let others = all.iter().fold(Usage::default(), |sum, usage| sum + *usage);
        all[worker] = own;
        others
    }
}
