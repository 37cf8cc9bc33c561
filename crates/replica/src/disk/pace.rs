//! Which of a host's shards may begin a checkpoint that nobody waits for.
//!
//! A crowded log, or a start, makes them all due in the same moment. Encoded at once, their objects would take the whole
//! thread for a second or two, and the node would shed its clients. See journal/restarts-under-load.md.

use std::collections::VecDeque;
use std::time::Duration;

use crate::BatchId;

/// Encoding one takes about 4 µs of the host's thread, and writing it 15 of another.
const MIN_PER_OBJECT: Duration = Duration::from_micros(32);
const MAX_PER_OBJECT: Duration = Duration::from_micros(256);
/// How much faster than objects have changed they may be written.
const HASTE: u32 = 2;
/// Small checkpoints may begin together, as far as they fit in this.
const BURST: Duration = Duration::from_millis(100);
/// A checkpoint of so many objects keeps others waiting.
const MIN_OBJECTS_OF_LARGE: usize = 1000;
/// Such a one is hurried only if it needs the oldest of so many parts of the log.
const PARTS_OF_LOG: u64 = 8;

#[derive(Default)]
pub struct CheckpointPace {
    busy_until: Duration,
    /// While the log is crowded: the batch that the present round of checkpoints is to free. Without rounds, some shards
    /// would be written again and again while the one that holds the log's oldest part waited.
    frees: Option<BatchId>,
    /// A round of large checkpoints can take a minute, and catch-ups stand still while the log is crowded. So those go
    /// oldest first, which frees it bit by bit. They go on to this batch, half way through the log as it was when last
    /// crowded, so that catch-ups and checkpoints work at the same time.
    large_free: Option<BatchId>,
    oldest_part_end: BatchId,
    /// While a start would have too much to replay: the mean of what the shards have.
    mean_to_replay: Option<usize>,
    /// The bytes of each checkpoint that waits in memory for the store, oldest first.
    unstored: VecDeque<usize>,
    unstored_bytes: usize,
}

impl CheckpointPace {
    pub fn allows(&self, now: Duration) -> bool {
        self.busy_until <= now + BURST
    }

    /// One of the host's `shards` writes the objects that have changed `over` so long.
    pub fn note_begun(&mut self, now: Duration, objects: usize, over: Duration, shards: usize) {
        let [min, max] = [MIN_PER_OBJECT, MAX_PER_OBJECT].map(|it| it.mul_f64(objects as f64));
        self.busy_until = self.busy_until.max(now) + (over / HASTE / shards.max(1) as u32).clamp(min, max);
    }

    pub fn note_cut(&mut self, bytes: usize) {
        self.unstored.push_back(bytes);
        self.unstored_bytes += bytes;
    }

    pub fn note_stored(&mut self) {
        self.unstored_bytes -= self.unstored.pop_front().unwrap_or(0);
    }

    pub fn unstored_bytes(&self) -> usize {
        self.unstored_bytes
    }

    /// The shards need the log from `first_needed` to `newest`.
    pub fn note_log(&mut self, is_crowded: bool, first_needed: BatchId, newest: BatchId) {
        self.frees = is_crowded.then(|| self.frees.filter(|it| first_needed <= *it).unwrap_or(newest));
        let end_of_part = |parts| BatchId(first_needed.0 + newest.0.saturating_sub(first_needed.0) / parts);
        self.large_free =
            is_crowded.then(|| end_of_part(2)).or(self.large_free.filter(|it| first_needed <= *it));
        self.oldest_part_end = end_of_part(PARTS_OF_LOG);
    }

    /// So many `shards` have `bytes` to replay in all.
    pub fn note_replay(&mut self, bytes: usize, max_bytes: usize, shards: usize) {
        self.mean_to_replay = (bytes > max_bytes).then(|| bytes.div_ceil(shards.max(1)));
    }

    /// Whether a shard with so much to replay must not wait for its usual time. Unlike room in the log, that is freed
    /// by each checkpoint alone, so a whole round would only write twice as fast as is needed.
    pub fn has_too_much_to_replay(&self, bytes: usize) -> bool {
        self.mean_to_replay.is_some_and(|mean| bytes >= mean)
    }

    /// Whether a shard that needs the log from this batch, and has so many changed objects, must not wait for its usual time.
    pub fn hurries(&self, first_batch: Option<BatchId>, objects: usize) -> bool {
        let is_large = objects >= MIN_OBJECTS_OF_LARGE;
        let frees = if is_large { self.large_free.min(Some(self.oldest_part_end)) } else { self.frees };
        first_batch.is_some() && first_batch <= frees
    }
}

#[test]
fn shards_that_are_due_together_are_written_in_half_the_time_that_their_changes_took() {
    let seconds_for = |shards, objects, seconds| {
        let (mut pace, mut now) = (CheckpointPace::default(), Duration::ZERO);
        for _ in 0..shards {
            while !pace.allows(now) {
                now += Duration::from_millis(25);
            }
            pace.note_begun(now, objects, Duration::from_secs(seconds), shards);
        }
        now.as_secs()
    };
    assert_eq!([seconds_for(70, 2000, 60), seconds_for(70, 2000, 1), seconds_for(70, 10, 60)], [29, 4, 0]);
}

#[test]
fn a_crowded_log_hurries_no_shard_twice_before_it_has_been_freed() {
    let mut pace = CheckpointPace::default();
    let mut hurried = |is_crowded, first_needed, newest| {
        pace.note_log(is_crowded, BatchId(first_needed), BatchId(newest));
        [None, Some(BatchId(5)), Some(BatchId(15))].map(|first_batch| pace.hurries(first_batch, 10))
    };
    assert_eq!(hurried(true, 1, 10), [false, true, false]);
    assert_eq!(hurried(true, 5, 20), [false, true, false]);
    assert_eq!(hurried(true, 11, 30), [false, true, true]);
    assert_eq!(hurried(false, 11, 40), [false; 3]);
}

/// In each step a catch-up adds a batch to the log unless that is crowded, and every other step has time for a checkpoint.
#[test]
fn large_checkpoints_free_a_crowded_log_oldest_first_and_go_on_beside_a_catch_up() {
    const SHARDS: u64 = 64;
    const MAX_BATCHES: u64 = 40;
    let (mut pace, mut newest) = (CheckpointPace::default(), MAX_BATCHES);
    let mut first_batches =
        Vec::from_iter((0..SHARDS).map(|shard| shard * 27 % SHARDS * MAX_BATCHES / SHARDS));
    let (mut stall, mut longest_stall, mut checkpoints) = (0, 0, 0);
    for step in 0..2000 {
        let first_needed = *first_batches.iter().min().unwrap();
        let is_crowded = newest - first_needed >= MAX_BATCHES;
        (newest, stall) = if is_crowded { (newest, stall + 1) } else { (newest + 1, 0) };
        longest_stall = longest_stall.max(stall);
        pace.note_log(is_crowded, BatchId(first_needed), BatchId(newest));
        let mut in_turn = (0..SHARDS).map(|nth| ((step * 7 + nth) % SHARDS) as usize);
        if let Some(shard) =
            in_turn.find(|it| step % 2 == 0 && pace.hurries(Some(BatchId(first_batches[*it])), 5000))
        {
            (first_batches[shard], checkpoints) = (newest + 1, checkpoints + 1);
        }
    }
    // A whole round takes twice as many steps as there are shards.
    assert!(longest_stall < SHARDS && checkpoints == 1000, "{longest_stall}, {checkpoints}");
    pace.note_log(false, BatchId(newest - 1), BatchId(newest));
    assert!(!pace.hurries(Some(BatchId(newest - 1)), 5000), "they stop once the log is short");
}

#[test]
fn only_as_many_shards_are_hurried_as_keep_the_replay_within_its_bound() {
    const MAX_BYTES: usize = 4000;
    let (mut pace, mut shards) = (CheckpointPace::default(), [0; 100]);
    for _ in 0..400 {
        shards.iter_mut().for_each(|bytes| *bytes += 1);
        let mut written = 0;
        for at in 0..shards.len() {
            pace.note_replay(shards.iter().sum(), MAX_BYTES, shards.len());
            if pace.has_too_much_to_replay(shards[at]) {
                (shards[at], written) = (0, written + 1);
            }
        }
        assert!(written <= 3 && shards.iter().sum::<usize>() <= MAX_BYTES);
    }
}

/// After a cut of a minute. A catch-up stands still for as long as this takes.
#[test]
#[should_panic(expected = "freed in 29 s")]
fn known_issue_a_crowded_log_is_freed_as_fast_as_its_objects_can_be_written() {
    let (mut pace, mut now) = (CheckpointPace::default(), Duration::ZERO);
    pace.note_log(true, BatchId(1), BatchId(100));
    for _ in 0..70 {
        while !pace.allows(now) {
            now += Duration::from_millis(25);
        }
        pace.note_begun(now, 2000, Duration::from_secs(60), 70);
    }
    assert!(now.as_secs() < 8, "freed in {} s", now.as_secs());
}
