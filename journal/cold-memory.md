# Cold memory: huge pages, spare blocks and placement

## The problem

A call of the slice takes about 33 µs of server CPU, and fewer instructions barely change that. Our machines are virtual, so a miss of the TLB walks two
page tables. Huge pages seemed to save 2 µs, but [had been rejected](cache-misses.md) for a stall at their first touch, and for 12 to 22% more memory.

**No change to the node was kept.** Only placement gained on a quiet machine.

## The method

Separate runs differ by 10%. So each node read its switches from a file, which changed every 0.5 to 2.5 s of one run, in random order (`trial.py` in commit `8aa898a4`).
Huge pages were split again for the conditions without them. The busy column is of the slice at scale 0.05, with the `quick` profile, on five cores.
A call takes 50 µs there, since fixed costs weigh more. A first run of eight rounds could tell nothing apart.

| CPU, against the same round without; mean ± its standard error | Busy | Rounds | Quiet, 4 rounds |
|---|---|---|---|
| Huge pages for about 90% of the heap | 0.971 ± 0.014 | 22 | 1.006 ± 0.013 |
| Huge pages for the program's text | 0.999 ± 0.008 | 60 | refused |
| `mi_malloc` in place of `mi_malloc_aligned` | 1.006 ± 0.008 | 60 | |
| That, and 32 spare blocks for each thread and size | 0.994 ± 0.008 | 60 | |
| That, with 255 | 0.984 ± 0.007 | 60 | 0.996 ± 0.014 |
| Huge pages and 255 spare blocks | 0.974 ± 0.013 | 22 | 0.979 ± 0.018 |
| Each node on four cores of its own | | | 0.945 ± 0.021 |
| Each worker on one core, which others may use too | | | 0.979 ± 0.006 |
| Both of those | | | **0.921 ± 0.013** |

The quiet machine had 32 cores, the release build and scale 0.25, and a call took 35.2 µs. An earlier run there was too uneven to tell anything (± 0.05).

## Huge pages

| Option | |
|---|---|
| The allocator asks for them | A worker waits at each first touch. Pages that are barely used, or partly freed, cost memory |
| Touch them ahead of use, in the background | Not built. It must guess where mimalloc goes next, and must stop it from returning memory |
| Leave it to `khugepaged` | It scans 1.6 MB a second by default, and the setting is the machine's |
| Copy ranges that are nearly full, in the background (`MADV_COLLAPSE`) | Built, in commit `e677f44c`. The allocator works and returns memory as before |

A thread that touched one range without a pause waited this long, in four runs of 300 or 400 ranges:

| ms | Median | p99 |
|---|---|---|
| The first touch of a huge page | 5.0 to 6.0 | 7.7 to 8.8 |
| While the range was copied | 0.7 to 1.3 | 1.4 to 2.0 |
| The same, after a huge page had been touched and freed for the copy to get | 0.7 to 1.1 | 1.3 to 1.8 |

The wrong guess was that the copy would pay for the first touch while it held its lock. The third row gains too little, and its code was deleted.

A range is copied once seven eighths of it have been resident in two scans, so it grows by a seventh at most. In one run at scale 0.04, a node had
473 of 553 MB in huge pages after 110 s. By then the thread took 0.4% of a core. While it did most of the copying, a second's read p99 was mostly 9 to 12 ms, and afterwards 8 to 9.
We did not separate that from the rest of the warm-up. On saturated cores a call to copy took 5 to 50 ms at the median; how much of that held up others was not measured.
The thread rests nine times as long as it has worked, which bounds the share of such waits.

It is not kept, since it gained nothing on the quiet machine, adds those waits, and would be the project's first unsafe code. Two doubts remain:

- A split page is still contiguous in physical memory, so the rounds "without" may have kept a part of the gain. Separate runs of the two builds would tell.
- The hosts of these virtual machines probably use small pages, which would limit any gain. Bare machines were not tried, nor heaps over 2.2 GB.

## The allocator

Half of its time is one load: the link in the block that it hands out, which is cold. A stack of the blocks that were freed last avoids that load.
It gained 1.6% at best, and nothing beside huge pages, for an allocator of our own in unsafe code. That agrees with [the earlier trial](cache-misses.md): the miss moves to whoever first uses the block.
A third run gave 1.000 ± 0.008, but a compiler had overloaded it. The branch commit `225aab7b` has a finished version, with tests.

mimalloc 3.3 serves `mi_malloc_aligned` by a slow path, and from the next larger class, when the size's own page has no free block. Going round that gained no CPU. Its memory was not measured.

## The text

With segments aligned to 2 MiB, `MADV_COLLAPSE` mapped 32 MB of the binary's file in huge pages. It gained nothing, and the kernel refused it on another machine.
[The release build](pgo.md#packing-the-hot-code) packs the hot code instead.

## Placement

Five nodes and a generator on one machine wake on the same beat, and their threads land on cores whose caches another has filled. Cores of their own save the nodes 5%, and saved 10% in an earlier run.
That is a cost of sharing the machine, which real nodes do not pay, and no gain of the product. `trellis bench --set cluster.cores_per_node=4` removes it for any build, and the report says so.
It is not the default, so that figures stay comparable with earlier ones.

Keeping each worker on one core saves another 2%. That was done from outside, by a script that knew which cores were free. **A node does not do it.** It cannot know that
a core is its own, and a pinned worker waits behind a stranger while other cores idle. Pinning that ends when the thread's run-queue wait rises was not built, and the waits of pinned workers were not measured.
