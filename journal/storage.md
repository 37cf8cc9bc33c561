# Storage: a log and an object store of our own

All figures are from one shared 32-core virtual machine with ext4, while other work ran on it (load average
8 to 36). CPU figures moved by up to a factor of two with that load, so trust the ratios and the byte counts.
`measure_store` and `measure_log` in `crates/storage/examples` repeat them.

## The object store

**The problem.** At the peak a node holds 8 million objects of about 700 bytes and an hour of outcomes, and
writes back 15,000 objects a second. Server CPU is the second most important number, so the store was given
8 µs for a write-back, merging included, and 8 GiB of disk. It must also open in a second after `kill -9`,
keep to a memory budget, and survive a full disk.

**The measurement.** `measure_store` fills 205 shards with 39,000 objects and 72,000 outcomes each. Then it
runs 30 rounds of checkpoints (2,000 objects by Zipf 0.6 and 600 outcomes for each shard) as fast as they go:
the size is full, the time is compressed. Values are random bytes, and all files fit in the kernel's cache,
so the reads below cost no disk access. The memory budget is 256 MiB. CPU includes making the rows.

| | fjall 3.1 | Sorted runs, rewritten at 15–45% growth | The same at 10–38% (**kept**) |
|---|---|---|---|
| Load average during the run | 5 to 16 | about 16 | 19 to 36 |
| CPU for a write-back | 23.7 µs | 3.8 µs | 7.0 µs |
| Bytes written for a write-back | 4,607 | 2,920 | 3,554 |
| Most disk | 12.2 GiB | 7.9 GiB | 7.6 GiB |
| CPU for a get | 19.9 µs | 6.7 µs | 8.7 µs |
| CPU for a get of an absent key | 2.4 µs | 4.4 µs | 4.6 µs |
| CPU for a scanned object | 1.28 µs | 0.13 µs | 0.14 µs |
| Slowest write | 580 ms | 221 ms | 618 ms |
| Peak resident memory | 504 MiB | 51 MiB | 51 MiB |
| Opening after an unclean exit | 3.5 s | 6 ms | 7 ms; 98 ms with nothing cached |

The last column writes 22% more than the middle one; its CPU was measured once, on a busier machine. With a
budget of 16 MiB the process peaked at 19 MiB, and a get cost 6.8 µs.

**fjall** (commit `3063392`) ran with leveled compaction, two workers, and no compression. It was tuned once,
not exhaustively: neither key-value separation nor bulk ingestion was tried. It missed the goals for CPU, disk,
memory and opening together, and it refuses all writes after one has failed. Much of its work is of no use
here: a journal beside our log, and a memory table that sorts what is already sorted.

**The choice.** Every write is one shard's checkpoint, so it is appended to that shard's file as a sorted run.
When the file has grown by about a quarter, the writer merges that one shard into a new file. Nothing else
runs: no journal, no memory table, no thread. A write commits by overwriting a 64-byte slot in a catalog after
its data is synced, so there is no torn tail to judge, and any failed checksum is damage. On a file system
that really filled up, writes waited, and went on by themselves when room was made.

Merges have since [moved to a thread that paces them](disk-stalls.md).

**What it gives up.**
- A write holds rows of one shard only, and each shard keeps a file open.
- A merge is as large as its shard. That is 35 MB here; a cluster with few shards and much data would hold up
  its checkpoints for seconds at a time, and need room for a second copy of a shard.
- A get asks each run in turn (12 at most), so absent keys cost twice what they cost in fjall.
- It relies on a disk writing one sector whole. A disk that does not is seen as damaged, never misread.
- Damage is found when a piece is read or merged. Nothing scrubs shards that nobody touches.

The last two have [since changed](damage.md).

## The log

**The problem.** Every edit waits for one sync, shared by all hosts. Recovery must tell a torn tail from
damage, and the simulator must be able to run that very code.

One 15 kB write and sync every 1.5 ms, two runs of a throwaway loop; pacing alone cost 22–27 µs of the CPU:

| | CPU for a sync | Median time of a sync |
|---|---|---|
| `raft-engine` 0.4, default settings without compression | 204, 185 µs | 407, 407 µs |
| A prepared file, `pwrite` and `fdatasync` (**kept**) | 104, 147 µs | 185, 275 µs |
| The same, after the file has left the kernel's cache | 160, 242 µs | 282, 457 µs |
| A prepared file, `O_DIRECT` and `O_DSYNC` | 71, 111 µs | 142, 272 µs |

`raft-engine` is not much slower. But it does its own file I/O, so it cannot run on the simulated disk, and it
keeps an index of entries that we never look up: our log is only ever read at start, from end to end.

**The choice.** One frame for each sync, under one checksum, and never more than one frame unsynced. Then any
intact frame after an unreadable one proves damage. A head file notes how far the log got when it falls quiet,
so the last frame is covered too. That left out damage to the last frames before a loss of power, which
[now costs a second sync](bugs/last-write-damaged.md).

A sync costs about the same whatever it carries, so the writer starts one every 1.5 ms at most. At 10 MB/s
from four hosts that was about 620 syncs a second at 180–260 µs of CPU each, a median wait of 1.2–2.7 ms, and a
p99 of 2.4–22 ms as the shared disk allowed. Recovery read 1.5–1.9 GB/s from the kernel's cache.

**What failed.**
- *Direct writes.* Built into the real log, they cost 170–230 µs a sync against 180–260, within the noise.
  Recovery of 20 MB fell to 0.3–0.6 GB/s, since after a crash of the process nothing was cached. Not kept.
- *Beginning a new segment whenever a frame did not fit.* While the log grew, it took spares before they were
  prepared, and the work of changing segments left no time to prepare any: one file for each frame, and 400 to
  800 µs a sync. Now a segment grows until a spare is ready.
- *Salvaging everything after damage, later runs included.* The simulator showed that a node then forgets its
  promises again at each restart. Only the stretch up to the next start is salvaged now.

## A node that keeps crashing

The log of earlier runs is freed only once every shard has been stored within one run. With lives of 12 s that never happened, and the
log was at 33 MB after 15 of them. A shard that still needs an earlier run's log is now stored eight times sooner, and the same run
ends at 3 MB (one run each, five processes on one machine). The writes that this adds just after a start were not timed.
