# Figures of the first design

These were measured with [the first lattice](lattice.md), [claims by holds](one-round-trip.md) and TCP between nodes, on links that lost no packets. All three designs are gone.
[Performance](../docs/performance.md) has today's figures.

*One machine* is a virtual one with 32 cores and one disk, on which nothing else ran. It held five nodes, the proxy that
delays their traffic, and the generator. Several figures in a cell are several runs. Reports are rounded extracts of `--json`, in which `1e9` is a failure.

## The targets

| What | Target | Measured | | Commit, scale, machines |
|---|---|---|---|---|
| **From end to end** | | | | |
| The peak at scale 0.02 | no violation or failure; p99 of edits under 25 ms, of claims under 480 | none; 6.8 ms; 162 ms | met | [`43361d4`](reports/baseline.json), 0.02, one machine |
| **Under faults** | | | | |
| Every promise, from outside | no violation in 100 million operations and 200 faults | none in 127.6 million attempts (103.9 million operations of the peak) and 530 faults. Two earlier rounds failed. See [the audit](../docs/audit.md), also for what is still open | met | [`1cca66e`](reports/audit-round-3.json), 0.036 on each of three clusters, 41 machines |
| The simulator | 100,000 seeds clean | 100,000 clean | met | [`1cca66e`](reports/simulation.json) |
| Planted mistakes | at least 8 caught | 18 of 18 | met | `1cca66e` |
| Three times the load that it can carry | memory bounded; 80% of the best rate succeeds | at most 195 MiB; 82% to 100% in nine runs at 3.1 to 3.7 times, median 94%. Drafts of it missed in 2 runs of 18, at 74% and 77% | met | [`1cca66e`](reports/overload.json), 0.0045 to 0.0065, three machines of 8 cores |
| After that load | waits normal in 5 s | 1, 2, 2, 12, 13, 16, 19, 19 and 20 s. Refusals end in 1 s, but edits' p99 [stays raised](shedding-overload.md#the-second-look), at up to 46 ms | **missed** | the same |
| **The peak at full size** | | | | |
| Ten minutes on separate machines | no violation, failure or growing queue | none in either run; nothing queued | met | [`1cca66e`](reports/peak-full-size.json), [twice](reports/peak-full-size-again.json), 1, 40 machines |
| Server CPU | at most 16 cores, 13 µs an operation | 25.4 and 29.4 cores; 21 and 24 µs. It was 34 µs on [`f801d11`](reports/peak-full-size-first.json) | **missed** | the same |
| Edit wait | p99 at most 5 ms above twice the disk's sync p99; p99.9 under 50 ms | p99 9.5 and 10.9 ms; p99.9 22 and 36. The disks were not timed alone, but sync in under 1 ms when idle | **missed**; met | the same |
| Read wait | p99 under 5 ms | 9.2 and 10.2 ms | **missed** | the same |
| An edit visible in every region | p99 under 150 ms | 240 and 239 ms; the median is 78. [The probe itself may be to blame](#at-full-size) | **missed** | the same |
| Memory | within its budget; 4 GiB a core | 1,764 and 2,789 MiB of 6,144, on 0.7 cores | met | the same |
| Taking edits after `kill -9` | under 5 s | at most 1.4 s, also with the kernel's caches dropped. After a loss of power, [1.2 to 2.8 s](reports/peak-failure-full-size-first.json) | met | `1cca66e`; `f801d11`, 1 |
| **Costs** | | | | |
| The peak's CPU on five nodes, each with the load of one of 25 | 13 µs | 15.7 µs. In shorter runs 13.9 to 14.5, down from 19.5 to 20.6 | **missed** | [`0bdab6a`](reports/cpu.json), 0.2 on a tenth of the lists, 5 machines |
| Scale 0.25 on one machine | the same waits | no violation; p99 of edits 119, 108, 25 ms; reads 95, 102, 21; claims 322, 289, 184, and 512, 473, 241 in the worst ten seconds. [The host was busy](#why-the-misses-are-misses) | **missed** | [`1cca66e`](reports/peak-one-machine.json), 0.25, one machine |
| An edit's CPU, against Redis | at most 1.0× | 1.7×, 1.7×, 2.0×: 21 µs against 11 to 13. Later, on a noisier host, 1.6× (worst 1.6×) | **missed** | [`dafb6ef`; `1cca66e`](reports/compare.json), one machine |
| A claim's CPU, against etcd | at most 0.2× | 0.29×, 0.31×, 0.29× at etcd's highest rate. Each at its own highest: 0.08× to 0.12×. Later, on a noisier host, 0.43× (worst 0.46×); 0.16× | **missed** | [`dafb6ef`; `1cca66e`](reports/compare.json), one machine |
| The most claims on ten cores, against etcd | at least 10× | 10× twice: 64,000 and 80,000 a second against 6,400 and 8,000. Once 20×, when etcd held only 3,300. Later, on a noisier host, 6.4× (worst 6.4×) | met, just; **missed** | [`dafb6ef`; `1cca66e`](reports/compare.json), one machine |
| Disk for a list at rest | at most twice its names plus 100 bytes | 474 to 478 bytes, of 620 allowed; and 64 MiB of log for each node | met | [`00c8583`](reports/compare.json), 200,000 lists, a busy machine |
| A list of 25,000 items against one of 12: CPU | at most 2× | edits 1.3×, 1.3×, 1.1×; claims 1.1×, 1.3×, 0.9× | met, [unless it is seldom used](#why-the-misses-are-misses) | [`dafb6ef`](reports/long-lists.json), `--periods 10`, 8 cores |
| The same: bytes written | at most 2× | edits 1.8× in all three; claims 1.2×, 1.3×, 1.1×. [Metered for only 31 s](long-lists.md#what-it-gave), claims came to 2.0× to 2.2× | met over five minutes | the same; `cae468e` |
| One node, from 1 to 8 cores | at least 6× | 7.1×, 7.9×, 6.3×, to 1.3 to 1.6 million reads and edits a second | met | [`b3f6b69`](reports/compare.json), one machine |
| **Tombstones** | | | | |
| One claim's bytes, also while a region is away | under 4 KiB to each replica; within 1.2× of a fresh list | 2,677 bytes; 1.05×. Away: 2,294; 1.05× | met | [`1cca66e`](reports/tombstones-scaled.json), 0.02, 8 cores |
| Stored size; token and vector after 200 restarts | within 2× of a fresh list | 1.01×. After restarts: stored 1.14×, token 1.38×, vector 1.5×. [Earlier](reports/tombstones-restarts.json), up to 2.0× | met | the same |
| An old replica, disk or token returns | nothing removed comes back | nothing did | met | the same |
| The same at full size, without restarts | as above | stored 1.01×, and no violation. Bytes: 10,836 and 1.41×; away 1,647 and 1.22×. These were counted by the nodes, and [are mostly noise](#at-full-size) | not shown | [`f5fb7d8`](reports/tombstones-full-size.json), 1, 40 machines |
| **A hot list** | | | | |
| 500 claims a second | p99 under 400 ms | 276 ms | met | [`f5fb7d8`](reports/hot-list-full-size.json), 1, 40 machines |
| Its highest rate | 5,000 a second | 4,999 of 5,000 sent, at p99 293 ms | met | the same |
| Its longest gap while leaders fail | under 1.2 s | 0.61 s | met | the same |
| The gap after a kill, against etcd | shorter | 0.61×, 0.47×, 0.55×: 0.75 s against 1.22 to 1.59. On many lists, not a hot one. Later, on a noisier host, 0.53× (worst 0.55×) | met | [`dafb6ef`; `1cca66e`](reports/compare.json), one machine |
| Other lists | p99 within 1.1×; those on the failed node normal in 2 s | 1.01×; 1 s | met | [`f5fb7d8`](reports/hot-list-full-size.json), 1, 40 machines |
| A flooded list | it is shed, its neighbours are not | 4,812,986 shed, and none of its neighbours' | met | the same |
| **A healed backlog** | | | | |
| 600 s cut off | 36 million edits at their usual wait; claims refused; memory in budget | 36.0 million, none failed, at 0.96×; refused; 2,539 MiB of 6,144 | met | [`f5fb7d8`](reports/backlog-full-size.json), 1, 40 machines |
| The others' worst ten seconds in the merge | claims within 1.25×, edits within 2× | 1.16×; 1.20×. Two runs of [earlier designs](backlog.md) missed | met | the same |
| The healed region's claims | the first in 3 s; p99 under 600 ms | 0.76 s; 268 ms | met | the same |
| All replicas alike, at 1 Gbit/s | in 120 s, with no edit lost | 27 s, none lost. The links had no cap | met | the same |
| Links with little room | claims hold their ratio, and the merge ends | it ends in 34 to 37 s. Claims 1.49× to 1.56× | **missed** | [a draft of `f5fb7d8`](reports/narrow-links.json), 0.02, 8 cores |
| A crash in mid-merge, on those links | the merge resumes | it ends under load, in 61 to 73 s. Claims 2.7× to 3.2×, in the seconds of the crash | met | [`1cca66e`](reports/jammed-lanes.json), 0.02, 8 cores |
| **Claims** | | | | |
| p50 in each region | within 1.1× of its floor | 1.06× to 1.08× in all five | met | [`1cca66e`](reports/peak-full-size.json), [twice](reports/peak-full-size-again.json), 1, 40 machines |
| p99, over the run and its worst ten seconds | at most 188 ms | **166 ms** over both runs; 401 and 293 in the worst ten seconds | met; **missed** | the same |
| p99, against etcd | lower | 0.70×, 0.71×, 0.71×: 159 ms against 224 to 228, at 2,000 claims a second. Later, on a noisier host, 0.72× (worst 0.83×) | met | [`dafb6ef`; `1cca66e`](reports/compare.json), one machine |
| p99.9 | under 350 ms | 360 and 285 ms | **missed** in one | [`1cca66e`](reports/peak-full-size.json), [twice](reports/peak-full-size-again.json), 1, 40 machines |
| `sync: session` | p99 no slower than the default; p50 at most 150 ms | p99 162, 162 ms against 165 to 174; p50 112, 113 ms | met | [`b893394`](reports/in-turn.json), 0.2 on a tenth of the lists, one machine |
| A node, then a region, loses power at the peak | worst ten seconds under 1 s; then p99 under 350 ms; none failed | 831 ms; 225 ms; 109 of 2.6 million [ended as `unknown`](returning-clients.md), 90 of them because their retries got `session_unreachable` | met; met; **missed** | [`1cca66e`](reports/peak-failure-full-size.json), 1, 40 machines |
| A slow node | after 3 s, no worse for others than a dead one | 1.01×; 1.00× and 0.94× in earlier runs | a tie | the same |
| **Many nodes** ([results](thousand-nodes-results.md)) | | | | |
| 1,000 nodes | ready in 60 s; the peak's rates, with claim p99 within 1.1×; checked while 5% are killed | ready in 1.8 s; all rates carried; claim p99 1.7×; history clean, but [36 objections by the ledger](thousand-nodes-results.md#while-fifty-die) | **missed** | [`00c8583`](reports/thousand.json), 1 on a tenth of the lists, 91 machines |
| An idle node among them | under 1% of a core and 100 MiB; connections do not grow | 0.66% at the median, but 17 took 1 to 1.5%; 24 MiB; 4 neighbours | **missed** by those 17 | the same |
| From 5 to 50 machines | at least 8× | 4.6× | **missed** | [`6c08e97`](reports/scaling.json), machines of 4 cores |
| Doubling and halving under load | no failure or violation; claim p99 and the fullest node within 1.25× | none; claim p99 1.28×; the fullest 1.00× | **missed** | [`6c08e97`](reports/grow.json), 0.03, 10 machines |
| The same on one machine | as above | none; 1.01× and 1.13×; 1.00× | met | [`1cca66e`](reports/grow-one-machine.json), 0.01, 8 cores |
| **In production** | | | | |
| The peak's CPU with TLS | under 15% more | 0.5%, 10%, 3% more | met | [`b893394`](reports/in-turn.json), 0.2 on a tenth of the lists, one machine |
| Open watches on one node | 50,000 | 50,000 over gRPC, in 382 MB | met | [a test](watches.md), one node |

The comparisons come from `scripts/compare` ([how they are taken](comparing.md)). The rows on disk, long lists and
cores come from `target/release/trellis-compare at-rest`, `long-list` and `cores`.

## At full size

Forty servers of 6 cores, eight to a region, with the round trips in the network between them; ten more machines sent the
load. Each node had two workers. The machines were virtual and shared their hosts, and their network was made of tunnels that they
ran themselves: measured from outside, the median machine used 3.4 cores, of which the node used 0.7. The ledger checked every
answer. Only the hot list's run also has a history worth checking: `trellis check` found nothing in its 277,473 attempts.
Each plot is of one run.

![Claims at the peak](reports/peak-full-size.svg)

In 37 and 36 of the 600 seconds, the claims' p99 was over 188 ms. A claim waits for five machines and four connections, and each has an
eighth of all claims, so a hiccup in any of them shows. We watched the second run for causes. Most of its slow seconds fell while
one machine was losing over a fifth of its time to other tenants, and TCP sent again more than twice as often in them as usual. Neither is proof.

The probe for `visible_p99_ms` dials far nodes as it needs them in a cluster of over 32, and a dial takes longer than the target.
We did not separate that from the store's own share. It was 101 ms in [an earlier run](reports/peak-full-size-first.json) on 35.

![Claims while a node and then a region fail](reports/peak-failure-full-size.svg)

Here a loss of power was a pause, a kill, and the kernel's caches dropped. In [an earlier run](reports/peak-failure-full-size-second.json),
the final check found one item at 12 where the ledger expected 9. Its edits were not recorded. What was stored has the shape of an
increase at a replica that was behind, which at that time cleared earlier decreases. 353 such objections
were [provoked afterwards](checking-a-benchmark.md), and that rule explained every one exactly. It gave 12 for `5 ‖ (-3, +7)`, and has been
replaced: [changes now add up](../docs/api.md#edits).

![Claims beside a hot list](reports/hot-list-full-size.svg)

![Claims while a region is cut off and heals](reports/backlog-full-size.svg)

![Claims while lists are churned and a region is away](reports/tombstones-full-size.svg)

A claim's bytes are what is left when an idle stretch is taken off. Forty nodes say too much when idle for that to work: the first
claim on a *fresh* list came to 31 KB in all, against 30 and 7 on churned ones. The scaled run counts outside the nodes.

## Against the baseline

[The baseline](baseline.md) took turns with two later commits on one machine, three times each, with three workers a node
([report](reports/in-turn.json)). No run had a violation or a failure.

    trellis bench scenarios/peak-few-lists.toml --scale 0.2 --duration 30        # and with --tls

| 244,000 operations a second | CPU, µs each | Claim p99, ms | Edit p99, ms | Read p99, ms | Visible p99, ms |
|---|---|---|---|---|---|
| Baseline | 48, 47, 45 | 168, 165, 165 | 9.5, 8.4, 8.3 | 5.7, 5.0, 4.9 | 82, 82, 82 |
| `b893394` | 43, 39, 46 | 167, 165, 174 | 8.7, 7.1, 12.9 | 5.4, 5.1, 7.6 | 89, 91, 91 |
| The same with TLS | 43, 43, 48 | 166, 165, 179 | 8.1, 7.2, 14.8 | 5.2, 5.1, 7.8 | 89, 91, 90 |
| **Later, on a noisier host** | | | | | |
| Baseline | 52, 47, 52 | 176, 171, 202 | 16, 11, 32 | 11, 7.2, 21 | 83, 82, 86 |
| `1cca66e` | 37, 39, 35 | 190, 191, 174 | 17, 22, 13 | 14, 13, 7.8 | 91, 94, 89 |

**CPU has fallen by over a quarter. The waits at this size are no better**, since the baseline already had the one round trip. In the
later runs they follow how late the generator itself was, by 1 to 8 ms at p99. An edit shows everywhere 8 ms later than it did.
Most [bottlenecks](peak.md) showed only on separate machines or at full size, where the baseline was not run.

## Wait against load

![Waits against load, on one machine](reports/load.svg)

    trellis bench scenarios/peak-few-lists.toml --scale S --duration 15 --json > S.json
    scripts/plot load journal/reports/load/*.json > load.svg

| Scale ([reports](reports/load)) | 0.05 | 0.1 | 0.2 | 0.3 | 0.4 | 0.5 |
|---|---|---|---|---|---|---|
| Answers a second | 61,000 | 122,000 | 244,000 | 366,000 | 483,000 | 558,000 |
| Claim p99, ms | 164 | 177 | 183 | 330 | 860 | shed |
| Cores, for all five nodes | 5.0 | 7.3 | 12.2 | 14.9 | 16.3 | 18.4 |
| CPU, µs each | 81 | 60 | 50 | 41 | 34 | 33 |

These are single runs of an earlier commit, before [the work on CPU](cpu.md), during which
the machine often waited for its host; the runs above show scale 0.2 on a calmer one.
From 0.3 the generator sent late too, so this is the limit of the whole machine. At 0.4, 1% of calls were shed, and at 0.5, 9%.
No answer was wrong.

## Why the misses are misses

- **A node pays for being awake.** Five nodes use 1.5 cores at 49,000 operations a second, and 3.8 at five times that
  ([on five machines](cpu.md)). At etcd's highest rate over half of a claim's 270 to 540 µs is this fixed cost; at its own,
  a claim takes 115 to 145.
- **An edit is applied five times, at 4 µs each.** The profile is flat, and the largest single part is waiting for memory.
  Other allocators, huge pages and finer prefetching [saved next to nothing](cpu.md#what-failed).
- **A checkpoint still looks at all of a changed list.** It writes only [a patch](long-lists.md), but making that takes 1.7 ms
  for 25,000 items, every 30 s. These runs gave each list 100 edits or 20 claims a second, and their CPU ratio is flattered by the fixed
  cost. On a busy node, a long list with fewer than two claims a second would miss it.
- **Scale 0.25 on one machine** puts 50 million copies of lists on one disk, and the log [queued behind the store](disk-stalls.md).
  That is much reduced: `b3f6b69`, in turn with the runs above, had a claim p99 of 438 ms, of 7,078, and once failed over 1% of calls.
  But the machine waited for its host, and in all runs but the first of `b3f6b69` the generator sent late. One earlier run of a draft,
  with the generator on time, had 167 ms for claims, 9.3 for edits and 6.6 for reads; the last two would still miss.

## Sizing a cluster

Every region applies every edit and claim, and serves only its own reads. So size each region for all writes. These are
rules of thumb from the runs above, which predate the present design of edits; try yours with `trellis bench --nodes`.

| For each region | Allow | From |
|---|---|---|
| Cores | 1 for each node, and 1 for each 150,000 edits, 35,000 ordered operations or 200,000 local reads a second. Then double it | 6 µs, 25 µs and 5 µs at one replica |
| Memory | 8 KiB for each open session anywhere, as `memory_mib`; at least 1 GiB for each 250,000 edits a second at a node, or it sheds; and room beyond it | At scale 0.25, 500,000 sessions ran in 4 GiB a node. In loads at full speed, a budget of 1,024 MiB [reached 904 and 1,060](disk-stalls.md#the-memory-budget) |
| Disk | Twice the bytes of all names, a third more for merging, and an hour of outcomes. Keep it under half full, or a heal is slower. A busy store uses spare room to rewrite less, up to about three times its size | 478 bytes for 12 items at rest |
| Links | 170 bytes for each operation, over all links together | 41 MB/s at scale 0.2 |

Take few large nodes, each with a disk of its own. A node [uses eight cores well](reports/compare.json), and
[many small ones](../docs/scaling.md#the-next-bottleneck) cost more for each operation.
