# What the log was waiting for

**The problem.** At scale 0.25 on one machine, claim p99 was 737 ms and edit p99 297. With a tenth of the lists the waits were
fine, so we suspected the disk, but had not looked. All runs below are in [one report](reports/disk-stalls.json).

## The trace

`scripts/stalls` runs a benchmark, samples the kernel stacks of the log threads and the workers, and reads the disk's counters.

- No worker was among the longest blocked. They were 36% busy in the slow seconds and in the calm ones.
- The log threads were blocked in `fdatasync`, and for a while in `unlink`. The disk was 100% busy at 400 MB/s.
- Under a quarter of those bytes were the log's. The rest were the store's, and a rewrite copies five bytes for each one appended.
- The *median* edit took 60 to 90 ms for twenty seconds. So this was a standing queue and no hiccup. Ten writers with 4 MiB each
  in flight, at 400 MB/s, make just that queue.
- A minute after the load, the log gave back gigabytes. The file system tells the disk about freed blocks at once, on the
  thread that removes the file.

**A sync waits for whatever the disk was given before it.** So give it less, and in smaller pieces.

## The options

One run each, on 32 cores, with ten million lists.

| | Edit p99, ms | Claim p99 | Its worst ten seconds | Written, MB/s | CPU, µs | Memory, of 4,096 MiB |
|---|---|---|---|---|---|---|
| As it was | 166 | 473 | 561 | 375 to 550 | 35 | 4,260 |
| Steps of 1 MiB; gradual freeing; later rewrites, still by the writer; ids counted | 53 | 252 | 295 | 350 to 830 | 51 | 7,350 |
| Steps of 256 KiB; gradual freeing; rewrites in the background | 24 | 196 | 216 | 195 to 316 | 36 | 4,758 |
| The same without gradual freeing | 199 | 717 | 1,204 | 162 to 251 | 35 | 4,675 |
| The third, with the memory budget below (**kept**) | 9.3 | 167 | 169 | 224 to 326 | 31 | 3,191 |

The last row also has other work on CPU in it, and its bad seconds fell into the warm-up: edit p99 was 143 ms in the first.
The fourth row rests on one stall of two seconds. Small steps and background rewrites were not measured apart.

**The choice.**

- *The store syncs every 256 KiB.* That bounds the queue in front of the log.
- *One thread does the rewrites, the loosest shard first, and then rests fifteen times as long as that took.* So a slow disk is
  asked for less. Falling behind is no harm: the later a rewrite comes, the more it frees for the same work. A write rewrites
  its own shard only at five times the usual garbage. That leeway shrinks as the disk fills, and is gone while there is
  still room for the store twice over. A store at rest ends as tight as before.
- *A removed file is shortened by 2 MiB at a time*, on a thread of its own, unless the disk is short of room.

The price is disk: where there is room, a busy shard's file may reach 2.9 times its contents.

**Old against new**, in turn, three times each ([report](reports/peak-one-machine.json)). It did not repeat the last row.

| | Claim p99, ms | Edit p99 | Read p99 | Generator late, p99 | CPU, µs |
|---|---|---|---|---|---|
| `b3f6b69` | 438, failed, 7,078 | 142, failed, 3,146 | 15, failed, 2,523 | 2, 74, 105 | 45, 48, 43 |
| `1cca66e` | 322, 289, 184 | 119, 108, 25 | 95, 102, 21 | 64, 87, 7 | 37, 37, 38 |

The machine's cores often waited for their host. In the new runs, reads and the generator were nearly as late as edits, which points
at that and not at the log; but these runs were not traced. The third shed 1,868 calls, none of them a measured edit, read or claim.
The two commits differ in much besides the disk.

## The memory budget

A node with 1,024 MiB reached 1,386 after a load at full speed. The second row above, meant to cure that, made it worse.
A sampled heap profile, which was not kept, and a reading of the code gave four causes.

- *The ids of evicted lists were not counted.* A minute of them, at half a million edits a second, is most of a gigabyte.
- *They expired only at a timed checkpoint*, and each checkpoint made for lack of memory put the timed one off. So the shorter
  memory was, the longer they stayed. Counting them without mending this squeezed the cache, which wrote all the time.
- *Changes behind a gap were bounded for each shard*: 8,192 for each of 1,024. Once a full node began to drop changes, these took
  it to 2,915 MiB. Now they share an eighth of the cache's size.
- *The allocator.* With 487 MiB live, the process held 886. Purging at once gave 845 with 574 live, and was left off.
  Objects now get a third of the budget, not half.

| Most memory with a budget of 1,024 MiB | Before | Now | Seconds to load, before and now |
|---|---|---|---|
| 13 million edits at full speed | 1,386 | 904 | 24, 46 |
| 26 million | 1,794 (on 8 cores) | **1,060** | 61 (on 8 cores), 104 |

So the budget is still passed by 4% in the harder case. And it is held by going slower: a node that is full of ids sheds
calls on cold lists until they expire, which allows about 250,000 edits a second for each GiB.

## What failed: a catch-up that yields to a filling disk

A merge [filled the healed region's disks](backlog.md). We made a catch-up pause while it had as much in the log as the disk had
left. The test was `backlog.toml` at scale 0.02 with a cut of 200 s, and the healed node's disk sized just before the heal.

| Full at the heal | | Full for | Refused | All alike after | Others' claims |
|---|---|---|---|---|---|
| 72% | Either | never | none | 11 s | 1.01× |
| 80% | Without the pause | 29 s | 36,573 | 11 s | 1.36× |
| 80% | With it | 33 s | 11,620 | 141 s | 2.04×, and over 1% of the healed region's own failed |

The disk still filled, since the log of ordinary traffic also grows back fivefold at a heal. **Not kept.** An earlier checkpoint
cannot help either: the log is kept for 65 s for the sake of edit ids, whatever the store has. The cure is to keep ids apart
from the log. That has since been done, and [the pause is back](bugs/heal-filled-the-disk.md).

**Not tried:** checkpoints every 60 s in place of 30. That should nearly halve what is appended, but doubles what a restart replays.
