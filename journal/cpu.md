# CPU: fewer wake-ups, and fewer looks at cold memory

## The problem

The peak may cost 13 µs an operation, and cost 20 on five busy nodes. No function took over 5%. But each node's threads woke
10,000 times a second, and on a virtual machine a wake-up costs about 18 µs, and leaves the caches cold. Much of the rest was
waiting for memory: a node has a thousand shards and some hundred thousand lists, and each input finds both cold.

## How it was measured

Five machines of 8 cores each ran a node of two workers and its region's generator, 100 ms apart. At scale 0.2 a node has the load
that it would have at full size in a cluster of 25. The runs are [kept](reports/cpu.json). A wait below is the p99 of the
median second, which hides spikes.

One build differed by a fifth from minute to minute, which is more than most options gain. So options were tried as **two clusters
at once on the same machines**. Such pairs repeat to about 2%.

## What was gained

Each build in turn, three times:

| 244,000 operations a second | CPU, µs each | Claim p99, ms | Read p99, ms |
|---|---|---|---|
| `851c38e` | 20.6, 19.6, 19.5 | 114.1, 113.4, 113.3 | 4.4, 4.3, 4.4 |
| `61749b9`, with 1 and 2 below | 15.7, 15.5, 15.0 | 111.8, 112.5, 112.8 | 4.1, 4.2, 4.3 |
| `0bdab6a`, with all | 14.5, 14.3, 13.9 | 114.2, 114.3, 114.4 | 4.9, 4.8, 4.7 |
| **49,000 a second** | | | |
| `851c38e` | 45, 49, 49 | 111.4, 111.2, 110.8 | 3.9, 3.8, 3.8 |
| `0bdab6a` | 30, 33, 30 | 110.8, 111.9, 111.0 | 4.0, 4.1, 3.9 |

**The target is still missed.** Of the last step at the higher load, 0.8 µs is not the work below: the store now puts off its
rewrites, and these runs are too short to pay for them. One run after a warm-up of 90 s took **15.7 µs**, with no violation or failure.
The last step also costs a claim 2 ms and a read 0.6 ms, which gives back what the first had won.

Against Redis, an edit fell from 30–33 µs to 21. A claim fell from 1,200–1,500 µs to 700 at 2,000 a second, and from 150–175 to
115–145 at the highest rate ([report](reports/compare.json)). Those runs were not in turn, and include other changes.

## What was kept

1. **A whole turn's inputs wait for memory together** (`host/prefetch.rs`). That needed a table that can say where it would look
   (`object/slots.rs`). Raft is left alone when only objects have changed.
2. **The log's thread sends what a sync frees** (`worker/errand.rs`). Workers wake once a beat instead of twice, and share one
   write to each peer. With 1, a fifth of all CPU.
3. **Nobody looks at a claim that is going well.** Every waiting object was looked at each 25 ms, so six times for a claim. Now it
   says when its wait can first end. A shard with which all is well does its chores every 250 ms instead of 100.
4. **Raft records decided claims in batches.** If all five replicas hold an offer, nobody waits for its entry, which only ends the
   holds. The leader keeps up to 16 until its next chores, or until an entry comes that somebody does wait for. To the protocol this
   is a proposal that is slow to leave. A hot list's gaps while leaders failed were 533 to 629 ms, against 536 to 638 before.
5. **The door dozes until just before the beat** (`worker/doze.rs`), and is roused once for all workers' answers. Its wake-ups fell
   from 3,300 a second to 1,400. For that, each door thread has its own runtime and connections (`door_threads.rs`).
6. **The door stands in for workers that have little to do** (`worker/stand_in.rs`). One thread reads the requests, takes the turns
   and writes the answers, while the workers sleep. So spare workers cost next to nothing, and the default number could stay.

| Pairs | Cores, for five nodes | Claim p99, ms |
|---|---|---|
| 3 to 6 together, at scale 0.2 | 5.15 → 4.76 | 116.5 → 118.2 |
| The same with twelve generator threads for each node | 5.98 → 5.52 | 120.2 → 121.3 |
| The same with 8,000 claims and 8,000 edits a second | 3.81 → 3.40 | 115.5 → 115.6 |
| The same at scale 0.04 | 2.30 → 1.80 | 111.7 → 112.4 |
| 6 alone, at scale 0.04 | 1.96 → 1.70 | 111.8 → 112.1 |
| Rousing once instead of for each worker, with twelve threads | 5.25 → 5.12 | 118.8 → 118.2 |

3 and 4 were not measured apart from the others.

## What failed

| Tried | Cores | |
|---|---|---|
| Standing in for one worker of two | 4.52 → 4.50 | Nothing. So it is all of them, or at least two |
| Standing in for up to 1.1 ms a beat instead of 0.7, against no doze and no stand-in | 4.58 → 4.22 | Turns that ran side by side now queue. Claims were 2 ms slower, and 6 in a pair with one slow machine |
| Reading clients' sockets only on the beat, not when roused to write | 5.04 → 5.00, 5.24 → 5.21, 4.12 → 4.09 | Not worth a wrapper around every socket |
| Prefetching less of a shard for a read, and more for an edit | 4.27 → 4.27, 4.18 → 4.21 | |
| jemalloc; the C library's allocator | 3.94 → 3.99; 4.20 → 4.34 | The allocator's 6% looked like cold free lists, which theirs should avoid |
| Huge pages, for the third time | 4.30 → 4.21 | Nearly all on one machine of the five, and claims were 2 ms slower |
| One codegen unit for the hot crates | 4.34 → 4.22, 4.19 → 4.13 | Real, but the build takes nearly twice as long |

**Applying peers' edits lazily was not built.** Merging a change is 5% of the profile, and a lazy replica would still have to find
the list, keep the change, and merge it for the next claim or checkpoint. Sealing and opening tokens are under 3%.

The wrong guess was that wake-ups were the larger part at the peak. Halving the door's saved under 2%. They matter at light load.

## What is left

In the longer run: workers and door 73%, the log 12%, checkpoints and cold reads 7%, reading peers 3%. The first is flat, and led by
waits for memory. The log wakes four times for each sync. Writing it past the page cache might save 3%, but a restart would then read
it from the disk; that was not tried.
