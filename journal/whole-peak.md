# The whole peak on fifteen nodes

## The questions

The lattice, the transport and the claim protocol are new, and none has run beyond a fifth of the peak. One machine of
32 cores carries about a third of it, over a proxy and one disk. So these need separate machines:

1. Can a machine of 8 cores carry one node's share of the peak over real UDP, and hold a third of a region's lists?
   Five nodes at a third of the peak answer that, since each then has the work of one among fifteen.
2. Do fifteen nodes carry all of it on 40 million lists: healthy, while a node and then a region lose power, while a
   region returns with its backlog, and while an empty node refills? If not, what gives way first?
3. The first of those runs showed a catch-up that crawls under load. Does the changed window cure that? One machine
   cannot say, since the delays that closed the window come from five busy machines.

Every figure here is from a single run. The machines were virtual, had 8 cores, shared their hosts with other tenants, and
sent their traffic through tunnels that took 0.6 to 0.9 of a core.

## Loading

Forty million lists are 660 million items, and the loader sent an add for each. It now sends one batch for each list.
Five machines took a million items a second that way, which is the rate that we asked for, so a node's share takes four minutes.
The old loader was not timed on these machines.

Clients could not have packets of 1,500 bytes: a west node sends them 60 MB a second, and at that size a tunnel carries a few hundred Mbit/s.
So the network allowed 60,000. The nodes' own packets stayed under 1,500, since QUIC makes none larger.

## A catch-up that crawled

At a third of the peak, on five nodes (`6a055588`, the `quick` profile), one node lost power for 30 s. It came back 4 million edits behind,
and 100 s later was 6.9 million behind. It fetched 1,300 lists a second, and so did an emptied node beside it, which would have
taken three hours. Once the load stopped, the same code fetched 35,000.

The window of fetches shrank whenever a probe of the claims' or the edits' lane took 20 ms more than the round trip. That limit came from
[narrow links](jammed-lanes.md) on one machine. But a probe waits at each end for a turn and a sync, and in the edits' lane for a batch of 10 ms. We did not
record the probes, but edits themselves then waited 10 to 25 ms at the median. So the window took a busy machine for its own queue.

| Change | Why |
|---|---|
| The window tolerates 60 ms, and a fetch's delay counts only beyond that of the other lanes | QUIC now sends the claims' lane first, and a worker gives a catch-up only a slice of each turn. The window need not guard either again |
| A shard's second to fourth rounds go ahead of other shards' first | Without the load, a million lists were fetched and one shard became level. Each waited for its short second round behind all the first rounds |

| At a third of the peak | Before | After |
|---|---|---|
| Lists fetched a second, under load | 1,300 | 38,000 to 68,000 |
| A node that was down for 30 s is level after | never, while the load lasted: 220 s | 30 s |
| An empty node, after a minute | 24 of 1,024 shards level | 420 |
| It is full after | not in 210 s | 185 s, for 6.7 million lists |

The second run had half as many lists, and in the first both nodes were catching up at once. The two changes were not timed apart. Only the
first can change the rate, and only the second the order in which shards end.

Not tried: a baseline for the probes' delay, taken before the catch-up. A node that has just started has no such time.

## The store's rewrites came in storms

Both runs showed it. About every 90 s each node's store wrote 330 to 510 MB a second for 10 to 30 s, often all nodes at once. Claim p99 rose from about 180 to
250 or 300 ms, and the busiest node shed up to 100,000 calls a second. Checkpoints that had been put off stayed in phase, and on a half-full disk every rewrite ran
inside a write. Both were changed before the run at full size.

## A hundred nodes that never finished starting

`trellis demo --nodes-per-region 20` ran its proxy out of 20,000 files. On four busy cores, it had 11,000 connections whose diallers had given up.
A node that misses a neighbour asks a dozen others where it is, twice a second, and each answer carries the map. When a hundred start
at once and are slow to meet, that is 2,400 connections a second, which keep them too busy to meet. The pause between rounds now grows with the
cluster, by 40 ms for each member up to a hundred. With up to twelve members it is as it was.
The demo then started in seconds, though the machine was also less busy. Three hundred nodes behind the proxy still run it out of files; without a proxy they are ready in 3 s.

## A shard moves within its region

A new node took each shard from one of five replicas, by the shard's number, so four fifths crossed the long links. It now asks the node whose seat it takes,
unless that one ails or has been left once, and waits up to 2 s for it to learn of the move.
In `grow.toml`, one new node then had 523 of its 580 catch-ups from its own region.

## The run at full size

Of its calls 16% failed, the median claim took 356 ms, and an operation 59 µs ([report](reports/first-peak-on-fifteen-nodes.json)). The machines were far busier with other tenants than those of the smaller runs. Two that lost 35 and 63% of their
time were exchanged before the measured load, and a third then lost 60% for three minutes of it.

That one showed something by itself. It went on acknowledging edits faster than it could hand them on, until about 3 million batches were on its disk alone. They
reached the others within three minutes of the load's end.

**The peak collapsed within five seconds.** Fifteen nodes are three groups of five that share shards. One group kept up, one never did, and the third did in part.

| Each second, on a node | The group that kept up | The one that did not |
|---|---|---|
| Peers' edits merged in order | 70,000 to 90,000 | 20 to 1,200 |
| Fetches for clients, each to four peers | 0 | 6,000 to 11,000 |
| Lists copied by catch-ups | 0 | 30 to 210 |
| Requests under way | 700 to 12,000 | 13,000 to 63,000 |
| Cores | 3.3 to 3.8 | 4.3 to 4.8 |

Our reading of it: every session opens a cold list at the start, and the slowest node sheds. Clients take those calls to other regions, whose replicas must
fetch what each token names. Fetches go in the claims' lane, which a worker takes whole, so the live edits wait and are dropped. Then no replica
covers any moved session, and every call fetches. The catch-up that would end it sees jammed lanes and closes its window. Two minutes after the load, all were level.

| Tried | Result |
|---|---|
| A fetch decoded every unapplied Raft entry of its shard, 5 to 6% of such a node's profile in `wire::decode` alone. It now reads only their keys | Kept, since it is only less work |
| Ask the replica that took the missing edits first, and the others after its round trip and queue | Added in `692ae47e`, removed in `6028b810` |

With both, in the `quick` profile, three minutes of the peak still failed 17% of calls. They were not timed apart, and the slower build may hide a gain.
Not tried: a limit on sessions that leave a shedding node, a slice of each turn for fetches, and refusing edits while a node is far ahead of its peers.

A run of the backlog at half the rates began well: in the seconds that we sampled in west, no call failed, and claim p99 was mostly 210 to 480 ms. We lost its results with the machines.

## The ledger's objections

Three overloaded runs had 78, 21 and 1, on ten items or more. Each showed more than the ledger expected, and three that we read afterwards still did.

The ledger took an edit that was never in doubt to have seen all that the answering replica had. But a `remove` can get `stale_token` at a replica that is behind,
take that token with `only_seen`, be shed there, and succeed at another. It then rightly leaves what only the second had. A test of the client shows that path,
the third run took it 12,890 times, and the ledger now allows for it.

**That does not prove it was the cause.** The third run's one list had two such removals, but so had over half of the lists that are as busy, and our
trace cut off the items' names. None of the lists was in the sampled history. [Smaller overloads with every list in the history](the-ledgers-objections.md) have since had 29 such items, all by that path.

## The second run at full size

It followed the changes for [one slow node](one-slow-node.md), and asked the second question again. [The table below](#the-figures-of-both) has its faults.
In ten minutes on fresh lists, `1bf1b578` failed 44,874 of 732 million calls, at 33 µs an operation. Claim p99 was 379 ms, and 1,065 in the worst ten seconds. Each machine lost 2 to 9% of its time to other tenants.
Ten more minutes after the faults, on `c794db6e`, failed 6.7% at 56 µs.

For three minutes, a usual second's claim p99 in west was 180 to 200 ms. From the fifth minute one group of five shed calls, beginning with west-3, and that figure was 300 to 700.
That group's CPU rose by a quarter to a half, while the other ten nodes' stayed level.

West-3 was then running eight door threads at twice the CPU of its neighbour's two. Their number goes by busy time, which includes waiting for a core, so a saturated machine adds threads.
We sized them by CPU time in `d0ef08b9`. West-3 then started five, and its doors took 0.6 to 1.0 cores where they had taken 1.1. But that run was the worst of all, so `2c319966` took the change back.
The run differed in much else: its lists were older, every node had restarted twice, the disks were 92 to 94% full, and the build had thin LTO. The change deserves a fair trial.

In that last run, an east node took 3.6 to 4.4 cores where it had taken about 2, and sent a third more bytes for each call. No function stood out. Our guess is longer version vectors, since each restart adds an origin to every list that is then edited.

In the backlog's run, each region's first generator was still waiting seven minutes after the load, and we stopped them. They probably awaited marks whose edits had been refused
during the cut, which the benchmark counts as violations.

## The third run at full size

It followed the changes for [restarts under load](restarts-under-load.md), with a [profile-guided build](pgo.md). Do fifteen nodes now carry the peak for ten minutes,
and then through power losses, a backlog and a refill?

**No, and it was worse than the second run.** [The table below](#the-figures-of-both) has the figures. In the 97th second, a crowded log began a round of checkpoints while central-1 was losing 30% of its time to other tenants.
That node shed, its shoppers went to the others, and within 20 s the links of all five of its group counted as full. Six minutes later each of the five was 11 to 23 million edits behind, and copied at most 450 lists a second.
All replicas were alike within a minute of the load's end.

We gave up the runs with faults, and used the machines to find [the controller's part in this](capped-links.md#the-eager-cuts-are-taken-back). It is not the whole cause: without those cuts, another group fell into the same state when one of its machines lost 60% of its time.

The machines differed far more than the builds. North's three nodes did the same work, on 3.1, 1.6 and 3.5 cores. The one with 1.6 lost no time to other tenants, and later served twice its usual calls without shedding.
So this run says nothing about what the profile-guided build or the other changes gain. A fair test needs machines of our own.

## The figures of both

Each row ran once ([reports](reports/second-and-third-peak.json)). [A fourth run](fourth-peak.md) followed.

| What | Commit | Target | Measured | |
|---|---|---|---|---|
| Ten minutes of the peak | `31dc609e` | no failure | 3.0% of the calls failed, and 2.3% of the claims, nearly all as `overloaded`. None failed in the first 90 s | **missed** |
| Claim p99, and its worst ten seconds | | 180 and 195 ms | endless, since over 1% failed. A usual second of those first 90 had 263 ms | **missed** |
| CPU for an operation | | 10 µs | 44 µs | **missed** |
| Every answer is right | | no violation | none by the benchmark's ledger. In the end 7.3 million lists were alike at all replicas | met |
| A node, then a region, loses power | `1bf1b578` | worst ten seconds 350 ms | 762 and 987 ms while they were down. Their return overloaded the cluster, and 5% of the run's calls failed | **missed** |
| The same | | nothing acknowledged is lost | no violation | met |
| A region returns with 36 million edits, and is cut again in mid-merge | `1bf1b578` | claims within 1.15×; alike in 60 s | up to a quarter of west's calls failed. All had caught up 155 s after the second heal, of which the last 60 were without load | **missed** |
| An empty node refills | | in 5 minutes, with claim p99 within 1.1× | | not measured |
| Three times the peak; from 5 to 50 machines | | the same waits; 9× | | not measured |

- `31dc609e`, a profile-guided build, had a congestion controller that [throttled busy machines](capped-links.md#the-eager-cuts-are-taken-back).
  `1bf1b578` lacked the changes for [restarts under load](restarts-under-load.md). On calmer machines it [answered 99.99% of the peak](#the-second-run-at-full-size).
- Other tenants took from none to 27% of each machine of `31dc609e`, and half for seconds on end. We had replaced the two worst machines before the run. The generators sent 35 ms late at p99, which is in the waits.
- Only half of the generators finished their checks of the backlog's run. Those found no violation.
- `trellis check` was not run on the histories.

The single runs on one machine that [Scaling](../docs/scaling.md#on-one-machine) gives were of `108d5686`.

## The soaks

Five nodes at scale 0.005 with five times the claims, and with `OUTCOME_LIFE` and the receipts' `LIFE_MILLIS` changed to three minutes in the source.

In the first, memory rose by 1 MiB a minute for 50 minutes. The benchmark's probe makes ten new lists a second, and the cache had not reached its budget. We also starved
that run for two minutes by starting a hundred nodes on its cores, and it had 428 refusals with `no_majority`, which count as violations.

The second had `memory_mib = 192`, and levelled off. It too failed requests, for 89 s, with 42 such refusals, while the machine's load was near 300. We did not trace that.
Memory rose from 130 to 186 MiB in those seconds, and did not fall again.
