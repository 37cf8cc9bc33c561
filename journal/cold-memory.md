# Cold memory: huge pages without the stall

## The problem

A call of the slice takes about 33 µs of server CPU, and fewer instructions barely change that. Our machines are virtual, so a miss of the TLB walks two
page tables. Huge pages seemed to save 2 µs, but [had been rejected](cache-misses.md) for a stall at their first touch, and for 12 to 22% more memory.

## The method

Separate runs differ by 10%. So each node read its switches from a file, which changed every 0.5 to 2.5 s of one run, in random order (`trial.py` on the branch `kept/build-trial`).
Huge pages were split again for the conditions without them. The table is of the slice at scale 0.05, with the `quick` profile, on five cores of a busy machine.
A call takes 50 µs there, since fixed costs weigh more. A first run of eight rounds could tell nothing apart.

| CPU, against the same round without | Mean ± its standard error | Rounds | Kept |
|---|---|---|---|
| **Huge pages for 88% of the heap** | 0.971 ± 0.014 | 22 | Yes |
| Huge pages for the program's text | 0.999 ± 0.008 | 60 | No |
| `mi_malloc` in place of `mi_malloc_aligned` | 1.006 ± 0.008 | 60 | No |
| That, and 32 spare blocks for each thread and size | 0.994 ± 0.008 | 60 | No |
| That, with 255 | 0.984 ± 0.007 | 60 | No |
| Huge pages and 255 spare blocks | 0.974 ± 0.013 | 22 | No |

On a quiet machine at scale 0.25, huge pages with 32 spare blocks gave 0.944 ± 0.047 in four rounds.

## Huge pages

| Option | |
|---|---|
| The allocator asks for them | A worker waits at each first touch. Pages that are barely used, or partly freed, cost memory |
| Touch them ahead of use, in the background | Not built. It must guess where mimalloc goes next, and must stop it from returning memory |
| Leave it to `khugepaged` | It scans 1.6 MB a second by default, and the setting is the machine's |
| **Copy ranges that are nearly full, in the background** (`MADV_COLLAPSE`) | Chosen. The allocator works and returns memory as before |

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

## The allocator

Half of its time is one load: the link in the block that it hands out, which is cold. A stack of the blocks that were freed last avoids that load.
It gained 1.6% at best, and nothing beside huge pages, for an allocator of our own in unsafe code. That agrees with [the earlier trial](cache-misses.md): the miss moves to whoever first uses the block.
A third run gave 1.000 ± 0.008, but a compiler had overloaded it. The branch `kept/build-spares` has a finished version, with tests.

mimalloc 3.3 serves `mi_malloc_aligned` by a slow path, and from the next larger class, when the size's own page has no free block. Going round that gained no CPU. Its memory was not measured.

## The text

With segments aligned to 2 MiB, `MADV_COLLAPSE` mapped 32 MB of the binary's file in huge pages. It gained nothing, and the kernel refused it on another machine.
[The release build](pgo.md#packing-the-hot-code) packs the hot code instead.

## Placement

Keeping each local node to four cores of its own gave 0.90 ± 0.06 on the quiet machine, and 29.9 against 33.3 µs in an earlier run.
`trellis bench --set cluster.cores_per_node=4` does that for any build. A node does not pin its own threads.
