# Where load goes when a node fails

## The question

At 70% load, a node or a region should be able to go and return with no failed call, and with a claim p99 of at most 300 ms in the worst ten seconds.
The runs here had five nodes and the generator on four cores, in the `quick` profile, beside other work on the same disk. There is one of each. So they show where load goes and why calls fail, and their waits are rough.

    trellis bench scenarios/slice-power.toml --scale 0.02 --warm-up 20 --seed 1

## What failed, and who waited

That run had 35 failed calls of 3.6 million. The worst ten seconds' p99 was 365 ms. Both nodes were level within 8 s of their start.
The figure of a stretch understates that, since the slowest claims are sent just before its fault.
Two more runs recorded half of all attempts, with `--history`.

| Calls | Cause |
|---|---|
| 34 reads, `behind` | Their sessions had seen an edit that only the dead node had. The contract demands that |
| 1 edit, `unknown`; 7 more in the recorded runs | The three that were traced were each a `remove` that was its session's first call, sent in the 150 ms before the client noticed the silence. Without a token it gets `stale_token`, and once a copy is in doubt it may take no other token. That was [fixed later](bugs/first-remove-stayed-unknown.md) |
| Claims of 440 to 620 ms | They were under way at the dead node: up to 155 ms old, 150 until the client left, and 270 to 300 for the repeat. With west's 30% of the traffic, that is 0.5% of ten seconds |
| Claims of 300 to 570 ms | Their leader had died. They all ended 440 to 535 ms after it did |

**The target is missed for a region that leads half of the shards.** By those times, claims that enter during a quarter of a second wait over 300 ms, which is 1.25% of ten seconds, and its own clients add 0.2%. The takeover would have to end 100 ms sooner.

| Option | |
|---|---|
| Call a busy link silent 70 ms after its last frame, and not after its next heartbeat is due | 50 ms on average, and more stalls would pass for deaths. Not built |
| Let three regions lead | It adds 10 ms to east's slowest claims on every ordinary day. Not built |
| Settle an entry when its repeat comes and its coordinator is silent, and not only once that is down | Built. In a story the repeat took under 230 ms. But those claims still wait over 300 in all, and a stall would leave more regions unheard. Dropped |

A leader that is cut off could cost 1.5 s, by a [split vote](bugs/offer-waited-for-a-beaten-candidate.md). That is fixed.

## Clients all went to one region

Two regions were meant to share a failed one's lists. When west died, central and south shared its reads for six seconds, and then central had all: 9,900 a second against its own 4,500. North's all went to south from the start.

- A redial forgot the link's round trip. West then ranked last, central became the preferred region, and nobody shares with that.
- A caller who names its region got the client's nearest as the only fallback.

A failed region now keeps its rank. All regions that are about as near as the nearest other share, by a hash of shard and region. With the contract's distances, two share for west and central, three for north, four for south, and east's 10% go to south.
To use all four always would cost west's reads 150 ms in place of 60 or 80. A region that then sheds still passes lists on.

## A node with a stalled disk kept its clients

On a machine whose syncs took 1 to 12 s, a node took 30,000 calls a second, and 6,000 of them ended as `unknown`. The client left such a node only after three failed edits in a row, and some always succeeded.
It now counts, five times a second, the edits that have waited for a second. If they outnumber those just answered, and most other replicas have room, three tenths of the node's lists leave.
Only a unit test shows that, and only the Rust client does it. A refusal by the node would serve all clients, but would fail edits that a slow disk would have taken.

## Leaders

**A new cluster.** In four starts of four, one or two nodes led nearly all shards, and mostly not the best placed. The first election comes before the costs of leading are known, and an unknown cost reads as the lowest.
Under load the shards then moved over 75 to 150 s, while the claim p99 was about 190 ms in place of 170.

| Option | |
|---|---|
| Put off the first election | Every start of a whole cluster would take longer, and a node that starts late would still be left out |
| The first leader hands over after 3 s, whatever is under way | Seed 244 failed: the next leader settled a tentative entry, and a healthy cluster left regions unheard |
| **The same, as soon as no entry is tentative** | Chosen. It holds for 20 s after the node's start |

**A failed node.** When north went, south was the only best seat, and took all 34 shards. A seat that is away now counts as a shunned one does, so the best two of the others share. [All four](absences.md#spreading-a-failed-regions-leaders-rejected) was rejected before.

## The same run afterwards

| | Before | After |
|---|---|---|
| Failed calls that the contract does not demand | 1 | 0, by chance |
| Claim p99 in the worst ten seconds, ms | 365 | 334, though north now led 9 shards of 21 |
| While a node is away | 240 | 176 |
| In a second before the first fault | about 192 | about 165 |
| Reads a second at the busiest region while west is away | 9,900 | 6,800 |
| North away: shards at central and south | 2 and 11, with 8 at west | 4 and 17 |

The changes were not timed apart. The reads show the clients' share, and the second before the fault the first placement's.

## One budget for background work: not kept

A worker's copying, serving, sweeps and scrubs were held to a share of its time. That share grew while the worker was idle for over a fifth of the time, shrank otherwise, and never fell below a 24th.
Each message cost at least 40 µs, since loading its list is mostly not timed. It replaced the smaller slice that a catch-up gets while clients are late. The code is in commit `a3eee35e`.

North was cut off for 70 s in `slice-backlog.toml`, at scale 0.04. That fills about nine tenths of the four cores, and not 70%.

| | The share never shrinks | The budget |
|---|---|---|
| Level after, s | 23 | 61, of which the last 6 had no load |
| Calls shed during the merge | 0 | 156 |
| Claim p99 of a second during the merge, ms | 310 to 510 | 420 to 790 |

A compiler disturbed the first run's cut, but not its merge. A first version cut the share by three tenths whenever 100 ms had too little idle time. Hiccups then held it at the floor, and it took 59 s at scale 0.033.

**A slower merge made the bad time longer, and no better.** Until a region is level, its leader gathers for its claims, which then take 400 to 600 ms. And five nodes on shared cores cannot show what one node's idle time is worth.
The question is open for nodes with cores of their own. Without the budget, a cut of 140 s took 43 s to merge and shed 922 calls.

## Runs that say nothing

`slice-slow-node` and `slice-refill` ran once each at scale 0.02, while the nodes got only 1.4 to 1.7 cores where they usually take 2.2, and the generator was up to 160 ms late.
They shed 5,277 and 2,436 calls, and had no violation. The first shed none while north was slow. The refill took 35 s for 100,000 lists.

## Tokens during an absence

After 130 s of a cut, no function of tokens or names had 1% of west's samples, and west took 58% of a core against 53 at the start. Nothing was changed. A cut of ten minutes was not profiled.
At the full peak, `unreplicated_edits` took a tenth of the workers' time at the peers of a node that was 16 million edits behind.
