# A thousand nodes

The results and their machines are [on their own page](thousand-nodes-results.md). Every figure here is from a single run.

## A tenth first

A node of the thousand has five shards, four neighbours and 1,200 requests a second. So has a node of a hundred, with
102 shards and at scale 0.1. That fits on five machines of 8 cores, at a tenth of the price.

Starting and idling were no problem at either size. The load was. The same work on the same machines cost three times
the CPU in 100 nodes as in five. The profile is flat: nearly two thirds of the time is the kernel's, and no function
of ours has 1%. Each node synced about 570 times a second, with little in each sync.

Two changes were built, and [measured](reports/thousand-rehearsal.json) for 20 s each:

| | Syncs a second, each node | µs an operation | Edit p50, ms | Claim p50, ms | Claim p99, ms |
|---|---|---|---|---|---|
| Five nodes | 850 | 50 | 3.7 | 148 | 161 |
| A hundred (2 runs) | 550–650 | 132, 146 | 4.6 | 151, 152 | 209, 324 |
| Peers' edits wait up to 10 ms for a sync that somebody needs | 390–480 | 145 | 5.0 | 153 | 189 |
| A beat of 5 ms instead of 2 | 200–265 | 120 | 6.7 | 158 | 198 |

**Neither was kept.** The first saves a quarter of the syncs and no CPU that could be measured. The second saves up to
a fifth, but its 6 ms on every claim are over a third of the margin, and small clusters would pay them too. The p99s
differ less than two runs of the same code do.

The wrong guess was that syncs were the limit. With a third as many, each machine's tunnel still took 90% or more of
the one core that it can use. It pays for each packet, and here nearly every request is one. So the thousand got 7 to
15 nodes on a machine instead of 20. That carried the rates, but left the machines three quarters busy, and the p99 at
270 ms. At scale 0.3 it was 186 ms, so most of the miss comes with the load, and not with the number of nodes.

## Fifty machines

At 793,000 operations a second the nodes used 41 to 81% of their core, so CPU had not run out. But six of the fifty
machines lost 7 to 40% of their time to other tenants, and every claim on their shards waits for them.

Each of the fifty also hears from up to eight generator threads, against one among five machines. So the same 13,000
requests a second come in more packets, and cost 44 µs each instead of 35. Halving the threads took claim p99 from 198
to 190 ms, and the CPU stayed.

Not built: no longer waiting for a replica that is only often late. That buys the p99 with claims that leave a region
unheard, which a healthy cluster must not do. Nor was a slower pace of moves tried on `grow.toml`, which misses by 2%.

## What the runs showed of the checks

- **A replaced node's last edits.** The ledger objected 36 times in the run with fifty deaths. The same objections came
  on one machine, by cutting a node off for 300 ms before its death, and there `trellis check` objected too: claims had
  named no region as unheard, yet lacked those edits. That is how replacing works, and the simulator allows for it, but
  the guarantees did not say so. The other way is to refuse every `sync: all` on the node's shards until it returns or is
  declared destroyed. We kept the behaviour and wrote the limit down. The fault `lose` now tells both checks, which still
  demand the edits in the end. With it, two such runs were clean, with every list in the history.
  That limit is past: a replaced node [now counts until it has handed over](succession.md).
- **Runs must not overlap.** Our first sweep began each run while the last was comparing its replicas. It reported
  thousands of items that nobody had added, and was done again.
- **Final reads are final once.** Two runs' histories, put together as they were, gave 10,367 violations. With the first
  run's final reads taken as ordinary ones there were none, and none in the first run alone.
- **Loading gave up** in a region whose node was so busy with its peers' edits that it shed nearly all of its own for 45 s.
  The loader now goes on. Such a node [has since been made to keep room for its clients](bugs/peers-before-clients.md).
