# Comparing with Redis and etcd

`scripts/compare` runs each in turn with Trellis, three times. [Another entry](figures-of-earlier-formats.md#interfaces-and-peers) has the figures.

## The problem

A peer's own benchmark tool uses other keys, another loop and no delays, and reports no CPU. A ratio of two such
figures says more about the tools than about the stores. So one loop (`crates/compare/src/drive.rs`) drives all three,
with the same lists and items, and checks every answer. All five servers of a system share the same ten cores, the load
runs on the others, and CPU is read from the kernel. **Where a figure can be taken in two ways, the peer gets the kinder one.**

## Each peer's settings

| | Settings | What it does not do |
|---|---|---|
| Redis 7.0 | A primary and four replicas, all with `appendfsync always`. No snapshots and no rewrites of the log. `HINCRBY`, 1,024 deep on five connections. No delays | It takes writes in one place, merges nothing, keeps no ids for retries, and may lose answered edits when a replica takes over. All data is in memory |
| etcd 3.4 | Five members behind the demo's delays, the leader in `central`. `GOMAXPROCS=2`, `GOGC=800`, pre-vote, a commit of its store once a second, no compaction. Default timeouts for elections | It has no edits that merge or outlive a partition. Its compare-and-swap gathers nothing, checks no item, and keeps no outcome for a retry |
| Trellis | Five nodes behind the same delays, each with two workers and 4 GiB. Checkpoints and merges are charged | It has no transactions, ranges or leases, and none of their years in production |

## How each ratio is taken

| Ratio | The peer | Trellis |
|---|---|---|
| `edit_cpu_vs_redis` | Flat out, where it is cheapest | 200,000 a second for a period of checkpoints. Both on 250,000 lists of 12 items, until all five copies show the edits |
| `claim_cpu_vs_etcd` | At the most that it holds, where it is cheapest | At that same rate, where it is far from its cheapest. A second line gives each at its own most |
| `claim_rate_vs_etcd` | The highest rate, in steps of a quarter, with no failure and p99 under 480 ms for 5 s | The same. The steps make this ratio coarse: 6.4, 8, 10 |
| `claim_p99_vs_etcd` | 2,000 a second, from all regions alike, one in fifty with a rival | The same |
| `failover_gap_vs_etcd` | The longest time without any answer after its leader is killed. Claims that are lost are not held against it | The longest wait of any one claim, after the node in the same region is killed. None may fail |

## The second design

Three things have changed since those tables, so the ratios cannot be compared with earlier ones. Redis gets the same rate as Trellis. Trellis speaks TLS and loses 0.01% of its packets.
And `mix_cpu_vs_redis` has three reads to each edit, with `HGETALL` for a read. It has no claims, which is kinder to Trellis than the peak's mix, on which 0.1.0 took 2.5 times Valkey's CPU.

This is a [PGO build](pgo.md) of `3b732612`, against Valkey 9.1.0 and etcd 3.4.16. The host was busy in the third round, and time ran out before etcd's third.
Each figure is for one call, summed over five servers. The device's bytes are the kernel's count for the whole disk.

| Calls a second | µs of CPU | The peer's | Bytes between regions | Bytes to the device | The peer's |
|---|---|---|---|---|---|
| 200,000 edits | 25.6, 23.9, 28.7 | 16.1, 14.6, 16.0 | 183, 180, 190 | 1,332, 1,353, 1,253 | 528, 572, 537 |
| 60,000 of the mix | 33.6, 31.3, 39.8 | 22.6, 22.8, 22.8 | 114, 113, 114 | 1,282, 1,307, 1,319 | 893, 1,032, 865 |
| 2,000 claims | 959, 908 | 2,528, 2,430 | 2,459, 2,525 | 36,864, 36,660 | 18,773, 19,508 |
| etcd's most: 6,400, 8,000 claims | 468, 343 | 1,065, 880 | 1,995, 1,927 | 13,318, 11,106 | 5,110, 4,431 |
| Trellis's most: 80,000 claims | 121, 122 | | 1,741, 1,728 | 2,479, 2,137 | |

At 2,000 claims a second, p99 was 159 ms in both runs, against 229 and 226. A kill held claims up for 293 and 319 ms, against 1,516 and 1,163.

**At low rates the disk's load hardly follows the calls.** The device took about 75 MB a second, both for the mix and for 2,000 claims. In the mix the nodes counted a tenth of that.
The likely cause is that each sync writes whole pages, however little it adds.

## What went wrong

- **The driver hung once.** It sent a shed edit again at once, and a full pipeline sheds without asking a node, so two
  threads spun for ever. Now such an edit counts as failed, and the comparison stops.
