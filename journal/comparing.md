# Comparing with Redis and etcd

`scripts/compare` runs each in turn with Trellis, three times. [Performance](../docs/performance.md) has the figures.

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

## What went wrong

- **The driver hung once.** It sent a shed edit again at once, and a full pipeline sheds without asking a node, so two
  threads spun for ever. Now such an edit counts as failed, and the comparison stops.
