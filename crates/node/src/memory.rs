//! How the memory budget is spent.
//!
//! A queue with a fixed bound would let a flood take more than a small budget, so every part follows from the budget.

/// What the process takes whatever its budget, with a long list being written out and another rendered.
const FIXED_BYTES: usize = 128 << 20;
const MIN_BYTES_FOR_CLIENTS: usize = 32 << 20;
/// What a burst may add to even a small cache, for all workers together.
pub const MIN_CACHE_SLACK_BYTES: usize = 32 << 20;
const MIN_LOG_BYTES: usize = 8 << 20;
const TIGHT_BYTES_PER_WORKER: usize = 256 << 20;

/// What is not named here is for the allocator: after much eviction, its pages hold little more than half of what they could.
#[derive(Clone, Copy)]
pub struct Memory {
    /// With their edit ids, and the changes that may have to be sent again. A burst can take a quarter more.
    pub objects: usize,
    pub store: usize,
    /// For each of the four lanes of reads of the store, until the workers have taken in the results.
    pub reads: usize,
    /// Their connections, calls, watches and answers.
    pub clients: usize,
    pub queues: QueueLimits,
    /// Applied entries of the shards' logs, for replicas that lag.
    pub raft_entries: usize,
    /// Of the log's records that the store lacks. A start takes up to three times that, while it has no clients.
    pub replayed: usize,
    /// The allocator must return freed memory at once, though that takes CPU.
    pub is_tight: bool,
}

/// For each worker.
#[derive(Clone, Copy)]
pub struct QueueLimits {
    /// In each line of its inbox, as many again under way, and as many again that wait for other regions.
    pub requests: usize,
    /// Of peers' frames in its inbox, as much in each of its queues of live and bulk frames, and as much that waits for the log.
    /// Writes under a credential for all lists are refused at half of that.
    pub bytes: usize,
}

impl QueueLimits {
    /// A longer queue would only be later.
    pub const MAX: Self = Self { requests: 65_536, bytes: 64 << 20 };
    const MIN: Self = Self { requests: 2048, bytes: 4 << 20 };

    fn within(bytes: usize) -> Self {
        Self {
            requests: (bytes / (8 << 10)).clamp(Self::MIN.requests, Self::MAX.requests),
            bytes: (bytes / 8).clamp(Self::MIN.bytes, Self::MAX.bytes),
        }
    }
}

/// Each worker costs CPU even with little to do, and one can serve the sessions that fill a GiB. A smaller budget gets
/// up to four, as far as that does not make it [tight](Memory::is_tight).
pub fn max_useful_workers(budget_mib: usize) -> usize {
    (budget_mib / (TIGHT_BYTES_PER_WORKER >> 20)).clamp(2, 4).max(budget_mib >> 10)
}

impl Memory {
    pub fn new(budget_mib: usize, workers: usize) -> Self {
        let bytes = budget_mib.saturating_mul(1 << 20);
        let spare = bytes.saturating_sub(FIXED_BYTES);
        Self {
            objects: (spare / 3).max(bytes / 6),
            store: bytes / 8,
            reads: bytes / 32,
            clients: (spare / 7 * 3).max(MIN_BYTES_FOR_CLIENTS),
            queues: QueueLimits::within(spare / workers),
            raft_entries: (spare / 8).max(MIN_LOG_BYTES),
            replayed: (spare / 6).max(MIN_LOG_BYTES),
            is_tight: bytes / workers < TIGHT_BYTES_PER_WORKER,
        }
    }
}

pub fn resident_bytes() -> Option<usize> {
    let pages: usize = std::fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size())
}
