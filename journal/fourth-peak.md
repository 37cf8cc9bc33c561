# The peak at full size, on the short paths

## The questions

[Three runs at full size](whole-peak.md) ran out of CPU. Since then [an operation has become a quarter cheaper](short-paths-measured.md), but one machine
holds only an eighth of the lists, in its page cache, and carries a third of the rates. So these need fifteen servers:

1. Do they carry `peak.toml` at scale 1 for twenty minutes, and do the last five cost what the first five did?
2. Where does the CPU go when a node has 13 million lists, and what gives way first?
3. What do the failures cost under that load?

**They carried 73% of the peak.** The twenty minutes were not run, since the whole collapsed twice within three minutes. So the cost of the last five is still unknown.
[Scaling](../docs/scaling.md) has the tables, and [the reports](reports/fourth-peak.json) the runs that ended.

## The method

`b9bf9bc8`, a release build with frame pointers, on fifteen virtual machines of 8 AMD EPYC cores. Seven generators had 45 cores. The round trips were those of the demo, with TLS and 0.01% loss.
The only setting was `memory_mib = 12288`, since the default of 1,024 is not meant for 13 million lists. That gave five workers. Every figure is from one run, and all took 182 core-hours.

Each machine recorded its threads' CPU and the node's metrics every two seconds. A share of the peak kept all the lists: `--scale 0.5 --set lists.count=80000000`.
The steps of the load were `surges` below 1, which keep all the sessions too.

**The noise was worse than any effect that we looked for.** Other tenants took 12% of the servers' time in all, and 35 to 60% of single machines for minutes. It moved from machine to machine.
We replaced north-3 twice, south-1 once, and two generators, and each new one was noisy in its turn. Stolen time is not all of it: merging the same peers' edits took 0.84 cores on north-2, which lost none then, and 0.27 on east-1.
North-2 was overloaded at the time, so some of that may be ours. The generators took 20 to 24 µs a call, against 9 on a quiet machine, and sent up to 33 ms late at p99.

## Where the time goes

In the first minute at the whole peak, of 120 cores:

| | Cores | Least and most on a machine |
|---|---|---|
| Workers | 32.8 | 1.3, 2.8 |
| Doors | 8.4 | 0.3, 0.9 |
| Store | 4.2 | 0.2, 0.7 |
| Log | 3.6 | 0.2, 0.3 |
| Peers' packets | 3.5 | 0.2, 0.4 |
| The network's tunnels | 10.4 | 0.6, 0.9 |
| Stolen by other tenants | 10.3 | 0, 1.8 |
| Idle | 37.0 | 1.2, 4.7 |
| The rest: kernel threads, and our recorder | 9.8 | |

Workers also spent 17 cores' worth of time ready to run and not running, up to 2 on one machine, beside idle cores. The disks were busy 28 to 59% of the time, and a sync of the log took 1.5 ms on average.
An operation cost 43 µs, against a target of 12. Each further one, from 60% of the peak to the whole, cost 30. So a third of the CPU hardly depends on the load.

By work, in µs of an operation, from `perf` on three nodes of a group that kept up. They are scaled by those nodes' share of the calls, so take them as proportions.

| Transport | Requests | Ordered | Checkpoints | HTTP/2, TLS | Peers' edits | Reads | Own edits | Cold loads | Wake-ups | Log | Other |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 6.6 | 5.1 | 4.8 | 4.4 | 3.9 | 3.1 | 2.9 | 2.6 | 2.2 | 2.0 | 1.9 | 1.1 |

The kernel had 9.7 of those 41, and the allocator over 4. A node's store wrote 85 MB a second for 11,000 changed lists, which is nine times their size. A store grew from 12 GB to 20 in 50 minutes; we did not measure how much of that was garbage.

## What gave way

**First, a disk.** The first try began at the whole rate, and failed 5% of its calls in two minutes. All sessions opened their lists at once, 40,000 a second on each node, and many of those reads reached the disk.
North-2's disk took over 30 ms for a read, and its log's syncs then took up to 12 s. It fell 10 million edits behind and copied almost nothing, but was still sent 30,000 calls a second.
With 77,000 calls parked, a third of its workers' time went into scanning them (`Loads::take_ready`, `expire_parked`). South-1 lost 60% of its machine in the same minutes, and fell behind too.

**Then, CPU.** The second try rose in steps.

1. From 86%, nodes shed as `queue_late` when their five workers took 2.6 to 2.8 cores, with one or two cores idle.
2. Their clients went elsewhere, unevenly. East-2 went from 41,000 calls a second to 123,000, and shed in its turn. A node that served 25,000 spent as much in its doors as one that served 118,000.
3. In the third minute north-3, which was already shedding, lost 37% of its machine and fell behind. For four minutes it copied under 1,100 lists a second, and mostly none, and ended 16 million edits behind.
   It was still offered 90,000 calls a second, and fetched 2,000 lists a second for them.
4. Its peers' reads grew dearer: `unreplicated_edits` took a tenth of west-3's workers. They shed too.

Both times, all replicas had caught up about 25 s after the load ended.

## A catch-up that stands still

After the cut of ten minutes, north-2 copied up to 31,000 lists a second. But it stood still for 50 s and then for 40, with cores idle. The other two did the same, and central-1 for 90 s.
Each pause began when the log had reached 1.0 to 1.3 GB, and ended when the log fell to a third. A refill without load paused for 30 s, at 2.5 GB.
The host pulls nothing while the log is crowded, and the log stays crowded until every shard's checkpoint is written. The disks were 80% full, and the stores wrote 110 to 330 MB a second meanwhile.
Our first guess was the cache, which was at its budget. [What was changed](behind-a-slow-disk.md#catch-ups-that-stood-still) has not run at this size.

## The failures

Under the large load, a death was SIGSTOP for 30 s, then SIGKILL, an emptied page cache, and a start. The hot list's two leaders were killed or frozen for 10 s, and neither was cut off.
The backlog's region was cut off once. The refill began 30 s before its load, and outlasted it by 70 s. It has no ratio for claims, since the time before it had another machine.

The part of a disk that can lose power was too small for 13 million lists. So five machines of 2 cores took 1% of the peak on 80,000 lists, and lost power with their unsynced writes: one, then two, then all five, twice.
There was no violation, and a fifth of the lists went through `trellis check`. All five had caught up 6 to 10 s after each start.

The hot list's history has 300,000 attempts. The build's own checker found four violations in it: removals that got `stale_token` at east-1, half a second after it was thawed.
The checker has since learnt of [blurred tokens at a lagging replica](bugs/blurred-token-at-a-lagging-replica.md), independently of this run, and now finds none. It could not trace the tokens of 91,000 of those attempts.

Not traced: 422 calls failed with `behind` and 8 with `no_majority` that the benchmark could not put down to a fault. It allows a dead node 200 ms of unspread edits, and these nodes were often later than that.
The hot list's run had a claim p99 of about 450 ms even before the heat and the faults. It followed the backlog by under four minutes, but we do not know the cause.

## Faults of our own tools

- **`scripts/fleet` could not start a node after a loss of power**, which had left its pid file empty. The first run of power losses therefore kept its nodes down for minutes, and the benchmark
  counted one violation, that they had not caught up by its deadline. That was 10 s after their start. Its history passed the check, and its lists were alike. We fixed the script and ran again.
- **A backlog's generators waited ten minutes for two marks that had been refused** as `overloaded`, as [they probably had before](whole-peak.md#the-second-run-at-full-size). Exactly those two were missing, in every region.
  We added them by hand, so `drain_s` and `marks_spread_s` in that report mean nothing, and the times come from the nodes' metrics. Its two violations are those refusals. A refused mark is now sent again, and still counts as a violation.
- **A stopped benchmark leaves no report, and a history without an end.** So the sample of the 40 million lists was lost with the first try. The checked history is of 40,000 other lists, with a thousandth of the peak, beside the run in which a node and a region died.
