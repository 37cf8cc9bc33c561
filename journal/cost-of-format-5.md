# What the fixes of format 5 cost

`0a842926` and `7743f29c` ran `trellis bench scenarios/peak.toml --scale 0.2` in turn, on a machine of 32 cores (AMD EPYC) that ran nothing else, though its host had other tenants.
Both are release builds with `CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16`. Waits are in milliseconds.

| Run | Commit | Edit p50 | Edit p99 | Read p50 | Read p99 | Claim p50 | Claim p99 | Failed calls | CPU an operation (µs) | MB/s between regions | Memory (MiB) | Violations | Generator a limit |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0a842926 | 6.1 | 20.0 | 3.8 | 10.6 | 151.6 | 179.2 | 0 | 49.0 | 42.46 | 2468 | 0 | no |
| 1 | 7743f29c | 6.8 | 79.9 | 4.1 | 75.3 | 153.6 | 214.0 | 0 | 54.9 | 42.85 | 2199 | 0 | no |
| 2 | 0a842926 | 5.4 | 11.3 | 3.6 | 7.0 | 150.5 | 170.0 | 0 | 44.1 | 42.14 | 2686 | 0 | no |
| 2 | 7743f29c | 6.2 | 40.2 | 4.0 | 36.1 | 151.6 | 184.3 | 0 | 51.4 | 42.73 | 2213 | 0 | no |
| 3 | 0a842926 | 5.9 | 41.2 | 3.8 | 39.4 | 151.6 | 190.5 | 0 | 46.4 | 42.45 | 2611 | 0 | yes (24.3 ms late at p99) |
| 3 | 7743f29c | 6.6 | 189.4 | 4.1 | 180.2 | 152.6 | 297.0 | 2282 | 54.9 | 43.06 | 2263 | 0 | no |

The median CPU rose by 18%, and memory fell by 15%. Every p99 is worse in every pair. In the last run 624 edits and 1,658 reads got `overloaded`, with no fault.

## After a first attempt

**The stall is still there, and its cause is not known.** `c58a8e1e` ran three times in the same way, but without `0a842926` between its runs.

| Run | Edit p50 | Edit p99 | Read p99 | Claim p99 | Failed calls | CPU an operation (µs) | Memory (MiB) | Violations | Generator a limit |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 6.4 | 95.2 | 91.6 | 236.5 | 0 | 54.9 | 2172 | 0 | yes (53 ms late at p99) |
| 2 | 6.1 | 136.2 | 130.0 | 245.8 | 0 | 53.7 | 2224 | 0 | no |
| 3 | 6.6 | 131.1 | 124.4 | 240.6 | 0 | 55.2 | 2244 | 0 | no |

Seconds with a p99 of 10 to 30 ms alternate with runs of seconds at about 200, all through the minute. That is the wait at which a worker sheds, so retries may have hidden refusals.

## What was tried

The smaller runs had six cores of a busy machine, the `quick` profile and their data in memory. None had both a full cache and the same load for each worker.

| Guess | Result |
|---|---|
| One long step on the worker | Not at scale 0.025. In 69 s one node had 13 half-turns of over 15 ms, the longest about 30. They came when collections began |
| One dear function | No. With few reads at scale 0.06, a node took 22% more samples than with `0a842926`, spread over everything. The allocator's share was alike |
| All shards collect at once | A budget for each host changed nothing: a p99 of 37 ms against 34. Dropped |
| [The bound on what a start replays](bugs/logs-in-memory-were-bounded-by-count.md) brings rounds of checkpoints | They did begin at 42 s, against 57. Now only shards above the mean are hurried, and only while the bound is passed. Kept, but the table shows no gain |

Next, time the parts of each turn at scale 0.2 itself, on a real disk. Then build the allocator [with its large pages](bugs/long-edits-passed-the-budget.md), which was not tried.

A later pair of runs had one worker a node, a full cache and 341 shards, at scale 0.05 with 500,000 reads in place of 900,000. Both builds had the same tail, with a p99 of 25 to 200 ms from second to second, since the six cores were nearly full.
West's worker took 12% more samples than that of `0a842926`, which was a release build where the other was `quick`. The excess lay in the lattice, the tokens and the replica alike, and in no one function.
That worker was 45% busy at about half the load of one at scale 0.2. That suggested that the three workers there have no slack left.
But in one run of `0a842926` at scale 0.2, the busiest was only 50 to 64% busy. `--node-setting threads=4` would test the guess, and was not run.

## Second by second

One run each at scale 0.2 on 32 quiet cores, with the busiest worker's CPU read every second:

| | Busiest worker | Edit p99 in each second, ms |
|---|---|---|
| `0a842926` | 47 to 78% | 10 to 80 |
| `da1c87ba`, the first eight seconds | 99 to 100% | 48 to 110, and 146 and 401 just after |
| `da1c87ba`, the rest | 48 to 91%, about 59 on average | mostly 9 to 30, with six of 46 to 116 |

That run of `da1c87ba` failed no call. Its p99 was 64.8 ms for edits, 27.3 for reads and 245.8 for claims, at 51.5 µs an operation and 2,242 MiB.

So most of its tail came from a saturated worker at the start, probably with work left over from loading eight million lists. **Which work that is has not been traced.**
Nor have the later spikes, or the earlier runs' slow seconds, which came all through the minute.
