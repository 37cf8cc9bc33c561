# Behind a slow disk, and a crowded log

[The fourth run of the peak](fourth-peak.md) showed three faults that only the full size brings out. The causes below come from its profiles and counters.
**None of the fixes has run at that size.**

## Scanning all that waits

With 77,000 calls parked behind a slow disk, a node's workers spent 1.1 cores on looking at them.

| Where | Cores | Cause | Now |
|---|---|---|---|
| `Loads::take_ready` | 0.47 | It asked the host about every waiting list after any read | The host names the reads that have ended, but only while something waits. Each waiter is looked at twice |
| `Cache::expire_parked` | 0.31 | It went through all parked tasks, ten times a second | A heap of deadlines, which is emptied whenever nothing is parked |
| `on_early_change` | 0.33 | No scan, as we had thought. Half was two searches in cold trees, to rule out a repeat | A change beyond its stream's newest needs neither. One that is merged still searches once |

Polling only the oldest reads would have needed nothing from the host. But reads from the page cache end out of order.
The node still goes through all its waiting requests ten times a second, for their deadlines.

## Catch-ups that stood still

A refill stood still for 30 s, with the cache at its budget. That is the interval of checkpoints, but neither had anything to do with it.
The log had reached a quarter of the free disk, and a host pulls nothing while it is that crowded. Two things made the wait long.

- **Refilled shards dozed.** They woke together every 5 s, and the pace let one large checkpoint begin. The counter of written objects rose in just those steps for the last 20 s.
  A shard now stays awake while it has 64 changed objects or is hurried.
- **The log was freed only at the end of a round,** since shards went in any order. And pulling and writing took turns. Under load, that made pauses of up to 90 s.
  Large checkpoints now go oldest first, and go on through half of the log after it has ceased to be crowded.

| The model in `disk/pace.rs`, over 2,000 steps | Longest pause | Batches pulled |
|---|---|---|
| Whole rounds | 124 | 327 |
| Oldest first, beside the catch-up | 40 | 661 |

The pause is longer than we expected, because the shards that are written during one all need the log from the same batch.
Small checkpoints keep whole rounds: their shards may doze, and each part of the log would then take 5 s.

## What a cold load asks of the disk

A row of 1 KB cost the disk 13. We read 2,600 bytes at each of 10,000 random places in an uncached file of 64 MB, on Linux 7.3 and ext4.

| | Reads of the disk | Bytes for each |
|---|---|---|
| As it was | 5,041 | 13,300 |
| With `POSIX_FADV_RANDOM`, which the store now sets | 7,221 | 5,900 |

So the bytes fall by a third, but in so small a file there are more reads, since what was read ahead was soon wanted. The same may hold for a node's first seconds.
The rest is the block of 2 to 3 KB, which lies in one or two pages. Blocks of 1 KB would save a sixth, and were not tried.

The same trial showed that **a read with `RWF_NOWAIT` starts the disk's read** before it fails. So workers that only meant to look in the page cache could fill the disk's queue, past the limit of the reading threads.
They no longer look while the log has waited 25 ms for a sync. The slow disk of that run later gave 250 reads a second, and this would not have saved it.

| Not built | Why |
|---|---|
| Ask `cachestat` first | It needs unsafe code, and one more system call for each load |
| Stop looking once many reads are out | On a disk that is far away but wide, that lowers the rate just when it is needed |
