# Where load goes when a node fails

## The question

At 70% load, a node or a region should be able to go and return with no failed call, and with a claim p99 of at most 300 ms in the worst ten seconds.
The runs here had five nodes and the generator on four cores, in the `quick` profile, beside other work on the same disk. There is one of each. So they show where load goes and why calls fail, and their waits are rough.

    trellis bench scenarios/slice-power.toml --scale 0.02 --warm-up 20 --seed 1

## What failed, and who waited

That run had 35 failed calls of 3.6 million. The worst ten seconds' p99 was 281 ms after north's loss, and 222 after west's. Neither led many shards. Both were level within 8 s of their start.
Two more runs recorded half of all attempts, with `--history`.

| Calls | Cause |
|---|---|
| 34 reads, `behind` | Their sessions had seen an edit that only the dead node had. The contract demands that |
| 1 edit, `unknown`; 7 more in the recorded runs | The three that were traced were each a `remove` that was its session's first call, sent in the 150 ms before the client noticed the silence. Without a token it gets `stale_token`, and once a copy is in doubt it may take no other token. That is [documented](../clients/README.md#edits-that-are-sent-again), and **not fixed** |
| Claims of 440 to 620 ms | They were under way at the dead node: up to 155 ms old, 150 until the client left, and 270 to 300 for the repeat. With west's 30% of the traffic, that is 0.5% of ten seconds |
| Claims of 300 to 570 ms | Their leader had died. They all ended 440 to 535 ms after it did |

**The target is missed for a region that leads half of the shards.** Claims that enter during a quarter of a second wait over 300 ms, which is 1.25% of ten seconds, and its own clients add 0.2%. The takeover would have to end 100 ms sooner.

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

## Tokens during an absence

After 130 s of a cut, no function of tokens or names had 1% of west's samples, and west took 58% of a core against 53 at the start. Nothing was changed. A cut of ten minutes was not profiled.
At the full peak, `unreplicated_edits` took a tenth of the workers' time at the peers of a node that was 16 million edits behind.
