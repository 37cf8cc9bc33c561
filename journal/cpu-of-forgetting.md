# Winning back the CPU that named edits took

2027-01-05

## The problem

[Named edits](edit-names.md), the scrub and parity were allowed 5% more CPU at the peak than `3d5162d`, and took 23%. Every figure
here is from this command, on one machine over loopback. The warm-up must pass a minute, or nothing is forgotten yet.

```sh
trellis bench scenarios/peak.toml --scale 0.03 --set 'lists.count = 4000000' --warm-up 68 --duration 15
```

One build differs by a tenth from run to run. So builds were also run *side by side*, as clusters on the same quiet machine at the
same time, for 30 s. Their ratios repeat to about 2%, though the clusters then share a disk and wait longer for it.

**The workload explains none of it.** The decreases that hide an item (`mix.hides`) are off at the peak, and the nodes counted no
repeated edit. The side-by-side runs all used the scenario file of `3d5162d`, and the old generator gave the same figure as the new (below).

## The profile

`perf record -e cpu-clock -g` of all five nodes at `dbe0fd2`, built with frame pointers. The machine was overloaded, so that it took
40 µs an operation where a quiet one takes 77: fewer beats, and warmer caches. `3d5162d` beside it took 36.

| Cause | µs an operation | New? |
|---|---|---|
| Collecting: the pass over a list in an entry that forgets | 2.4 | all |
| Prefetching. A shard had grown to 5.5 KB, and most inputs asked for all of it | 3.9 | in part |
| Chores of 1,024 shards, checkpoints aside | 2.0 | 0.4, for the cut |
| Merging and making edits, with their rows | 2.0 | the id's search cost as much before |
| A scrape of the metrics each second | 0.7 | 0.2 |
| Checkpoints: encoding; writing, with parity | 0.6; 1.7 | 0.1, for the outcomes' index |
| Rewriting shards' files | 0.8 | in part: padding and parity make small files grow faster |
| Searching an empty set for each change; looking at four peers for each read | 0.25; 0.23 | all |
| Scrub and comparison | 0.3 | all |
| Sealing and opening tokens | 0.5 | |
| The log's thread | 5.1 | none yet; its parity came later |

Two more causes showed only on the quiet machine.

- **A cliff.** The door [stands in](cpu.md) for the workers while their usual turns fit 0.7 ms. A few long turns lifted the mean over
  that, and the workers woke. Such runs took 74 and 76 µs, and one in which the door kept standing in took 68.
- **Claims were slower too**: p99 224 to 268 ms against 163 to 170. A claim that meets an entry of the leader's own goes the slow
  way, and the leaders made 170 a second. Nearly 1% of claims met one or a rival, where 0.2% did before.

## Designs for collecting

After a warm-up of 150 s, on the overloaded machine. Its speed drifted, so the cost is given in units of what rendering and sending
answers took in the same run. One unit is about 5% of the server. Single runs.

| Design | Collecting | Collections at a node | Cached MB |
|---|---|---|---|
| As it was | 1.31 | 78,700 | 190.6 |
| Pass over items whose rows are all too young | 0.84 | 78,200 | 190.4 |
| That, and twice as many rows before a pass | 0.57 | 32,100 | 191.2 |
| That, and the leader's own entries only above 1,024 rows | 0.59 | 43,100 | 191.9 |
| That, and a cut that moves every 21 s instead of 8 | 0.55 | 56,100 | 191.1 |
| Never collect | 0 | 0 | 196.5, and rising |

The third to fifth rows each change one thing from the second.

**Spent rows in a file for each shard were not built.** "Never" is the most that they could gain, and waiting gains over half of
that without splitting a list in two. Forgetting on a list's next touch would let replicas differ, unless the touch is an entry;
that is the fourth row, and it lets an idle list keep 1,024 rows. A slower cut delays every list's last collection.

So the waiting is put where it breaks no bound:

- A pass waits until a quarter of what came since the last has aged (`is_ripe`). An entry takes a cut along above 32 young rows, not 16.
- The leader makes no entry for a list that had one lately, since the cut can ride on its next claim (`needs_own_entry`). Nor does it
  settle such a list early.
- A list that once had much garbage was collected after *each* later edit had aged, by an entry of its own. Now it gets one, when
  its edits have stopped.

A busy list keeps its removed rows up to about 40 s longer (worked out). An idle one keeps no more than before.

## What else was kept

- Each kind of input prefetches only what it reads. Asking for the whole shard again made no difference that showed side by side
  (69.8 and 71.3 µs, against 70.0 and 71.7), so the gain in the profile, 0.9 µs, may be particular to one processor.
- Reads, merges and chores no longer touch cold memory that cannot change their answer. A new id is looked for as bytes.
- A turn counts for at most the door's budget in the mean, so that one long turn does not wake the workers.
- The log asks the file system for its room every 20 ms, not after each sync.
- **On a roomy disk a small shard gathers 256 KiB of garbage before it is rewritten**, not 64. Rewrites took 2.9 µs. This flatters the
  command above, which now ends before the first is due: in the long run a quarter of them remain, about 0.7 µs (worked out). It
  takes up to 200 MiB more disk, and does nothing for shards of several MiB, such as those of the full size.
- **Releases are built as one unit of code**, which [was set aside before](cpu.md#what-failed). It would have helped `3d5162d` too.
  A build on 32 cores takes 290 s instead of 160, with two others beside it. Whole-program optimisation on top gained about 1% more,
  for 390 s, and was left out.

| Side by side, µs an operation | `3d5162d` | New | New, as one unit |
|---|---|---|---|
| Before the rules about the leader's own entries were complete | 72.1, 67.9, 66.8 | 74.9, 72.2, 71.8 | 72.0, 69.1, 69.2 |

## The result

Side by side on 32 cores, with the command above, three times:

| | CPU, µs | Edit p99, ms | Read p99, ms | Claim p99, ms | Memory, MiB |
|---|---|---|---|---|---|
| `3d5162d` | 70.3, 67.6, 68.9 | 14.2, 15.1, 13.8 | 4.9, 4.6, 4.8 | 174, 178, 173 | 334, 329, 330 |
| `f6133f1` | 70.7, 67.5, 69.2 | 14.7, 15.9, 14.9 | 6.5, 6.6, 6.9 | 176, 182, 181 | 334, 319, 324 |
| The same, under the generator of `3d5162d` | 70.6, 67.9, 69.0 | 14.5, 15.2, 14.8 | 6.6, 6.4, 6.6 | 248, 177, 179 | 322, 329, 325 |

The CPU is level. About 4% of that is owed to the build and 1% to rewrites that come later, so the code alone is near the 5% allowed.
Each alone, in turn, on a host that was not quiet: 70.5, 64.5 and 69.7 µs before, and 53.3, 70.1 and 67.1 after. An edit's p99 was then
6.0, 6.0 and 10.7 ms, and 5.7, 9.3 and 7.8; a claim's 162, 162 and 171, and 162, 170 and 166.

## Wrong guesses

- That the first round of fixes had done it. On the overloaded machine the two builds were then level, and on the quiet one still
  25% apart. A node that sleeps between beats pays for every cold line of code and data again, and a busy one does not.
- That ripeness could count rows. Every claim asks, and a list may have 50,000.
- That the leader's entries went to the busiest lists. Most seem to have gone to lists that had been large when they were loaded.

## What is left

**A read's p99 is nearly 2 ms above that of `3d5162d`**, and the cause is not known.
Bytes between regions are 11% above those of `3d5162d` (8.3 against 7.4 MB/s), as they were before this work; nobody has traced why.
Nothing here was measured at full size, where the shards' chores count for less and the rows for more.
