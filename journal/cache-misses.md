# Cache misses: five trials, and none kept

## The problem

An operation takes about 50 µs of server CPU at scale 0.2, against a target of 20. **That is still so.**

The profile is flat, both on the servers of [the full peak](whole-peak.md) and on one machine. On a full-size node that kept up, the allocator
took about 10%, copying 7%, and the kernel's switches and wake-ups about 8%. No function of ours took over 2.4%. That node read only
3,000 cold lists a second, and the store's own threads took 5%.

| % of the servers' CPU, at scale 0.06 with one worker, 64 shards and 70 s of warm-up | |
|---|---|
| Packets from and to peers, with their system calls | about 25, of which compression is 3 |
| Clients' connections, with decoding and tokens | 20 |
| Ordered operations and Raft | 12 |
| Reads, with writing their answers | 8 |
| Edits at the four peers; at their origin | 6.5; 4 |
| The allocator; copying. Both are spread over the rows above | 12; 4 |

## On a quiet machine

It had 32 cores, and the release builds had 16 codegen units and no LTO. Settings were the defaults, with TLS and 0.01% loss. Old and new
took turns. The runs are too short for collection. None had a violation or an error.

    trellis bench scenarios/peak-few-lists.toml --scale 0.2 --set lists.count=1200000 --warm-up 8 --duration 15

1. **Requests that allocate nothing at the door.** Reads and single edits were decoded into the strings of earlier ones. The worker decoded the verified token, into the last one's memory.
2. **Leaves of 1,024 bytes** in long lists, in place of 256, so that a read follows fewer pointers.
3. **Huge pages** for nodes of 2 GiB or more, returned to the system only whole (`MIMALLOC_ALLOW_THP=2`).

| | µs an operation | Claim p99, ms | The generator's lateness, p99 | Most memory, MiB |
|---|---|---|---|---|
| `68f85dda` | 53.9, 57.3, 57.1 | 216, 181, 178 | 44, 7, 4 | 718 to 724 |
| With 1, 2 and 3 | 53.9, 53.8, 54.7 | 200, 191, 200 | 13, 12, 20 | 871 to 898 |
| **Later** | | | | |
| `68f85dda` | 50.3, 51.8, 51.3 | 183, 218, 203 | 10, 49, 37 | 712 to 729 |
| With 1 and 2 | 52.1, 52.2, 51.3 | 177, 181, 181 | 6, 5, 9 | 718 to 728 |

**1 and 2 gained nothing**, though the allocator's share of a profile fell from 12% to 9%. They were not timed apart. Their better p99 follows the generator's lateness:
in the median second it was 174 to 175 ms, against 171 to 180.

**With huge pages the CPU fell by about 5%, which is within the old build's range, and a usual second's claim p99 rose by about 10 ms.** The likely cause is the
[slow first touch](checking-a-benchmark.md) of each page, but the generator was later too, and we did not separate the two. A node whose heap has stopped growing might keep the gain
without the wait. That was not measured. [Later, pages were made huge in the background](cold-memory.md).

The commits are "Give nodes with a budget of 2 GiB or more huge pages" and the three after it. "Take huge pages away again, …" and "Decode requests and size leaves as before, …" remove them.

## On a busy machine, by a method that misled

The five nodes of one cluster ran different builds on the same six cores, at scale 0.06 with the `quick` profile. The builds changed regions from run to run, and each node's CPU was fitted
as the product of a run's, a region's and a build's factor. The residual was 2%.

| CPU, against the first row of its group | |
|---|---|
| **Three runs:** as it was | 1 |
| 4. A stack of freed blocks for each thread and size, in front of the allocator | 1.01, and about 150 MiB more |
| Huge pages | 0.94 |
| **Five runs:** as it was | 1 |
| 1 and 2 | 0.89 |
| Those, with huge pages | 0.83 |
| The same, returned only whole | 0.79 |
| 5. As the row of 0.83, but with no compression on a link that merely loses packets | 0.83 |

**The 11% for 1 and 2 did not hold.** Four nodes ran the new file, and one the old. When four ran a mere copy of the old file, the lone node also took 5% more, in both of two runs.
Processes that run one file share its code in the processor's caches. The rest is not explained; the two builds also differed by some unrelated commits.
Give each node a copy of its own if you use this method. The last four rows share a file, so they can be compared with each other.

Trial 4 needed unsafe code, and 5 was one condition. Neither was committed.

## What follows

The wrong guess was that the allocator's share would go with the allocations. It is probably the first touch of cold memory, which then falls to the next function.

Since sharing code is worth 5%, cold code is a real cost. A build guided by a profile would pack the hot code together. [It did](pgo.md). One flush to each peer for all workers that turn at once was not tried.
