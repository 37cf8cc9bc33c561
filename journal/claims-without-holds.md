# Claims without holds

## The problem

A claim took [one round trip](one-round-trip.md) only if all five replicas held it on disk at once. One stalled disk, one rival or one unseen
edit doubled its wait. In calm runs at a fifth of the peak, the p99 had risen from 170–174 ms to 239–254.
With a counter for each cause, the slow path's share in the runs below was 0.6 to 1%. So the p99 sat on the edge between the two paths, and
a little more stalling tipped it over. Which earlier change added that stalling was not bisected.

Holds also lived outside the Raft log. Recovering them, after a new leader, a restart, a move or a hole, had given most of the second winners.

## The options

Modelled p99 in ms, on the demo's five regions. The model has no queues, and assumes datagrams for all.

| | Holds | (1) Any four of five | (2) Holds, with a good slow path | (3) Raft after complete streams | (4) Tentative entries | (5) As (3), with marks |
|---|---|---|---|---|---|---|
| Calm | 165 | 165 | 165 | 175 | 173 | 175 |
| 5% loss | 270 | 173 | 225 | 246 | 196 | 188 |
| A fifth of households span regions | 325 | 238 | 233 | 175 | 258 | 175 |
| Hot list | 339 | 296 | 240 | 177 | 240 | 177 |
| One node of five freezes, and leads nothing | 333 | 174 | 246 | 238 | 175 | 196 |
| Worst 10 s as a region dies, with a quick takeover | 459 | 209 | 462 | 344 | 269 | 344 |
| Two regions dead | 354 | 296 | 320 | 247 | 199 | 247 |
| Equal delays of 100 ms | 118 | 118 | 118 | 176 | 167 | 176 |
| Synced records | 10 | 10 | 10 | 5 | 5 | 5 |

(3) and (5) let a claim miss an edit if both clocks and links are skewed, which the guarantees forbid. (1) makes holds more delicate still.
(4) needs no clock and deletes holds, so it was built. (2) was not built by itself: its placed leaders, cutoff and direct acknowledgements are part of (4).
[The protocol](../docs/protocol.md) describes the result.

## Measured

Holds on QUIC (`5f0ce4d`) against tentative entries (`2a5412a`), alternately, on a quiet machine with 32 cores:
`peak-few-lists` at scale 0.1 for 20 s, with 0.01% loss and no TLS. Builds had 16 codegen units and no LTO.

| | Holds | Tentative entries |
|---|---|---|
| p99; worst 10 s; p99.9, in ms | 176; 264; 340 | **1,483; 2,195; 2,736** |
| | 258; 272; 344 | 176; 177; 281 |
| | 198; 205; 352 | 172; 172; 281 |
| Claims on a slow path | 0.6–1% | about 0.2%, in the last two |
| CPU for an operation | 112–120 µs | 118–124 µs |
| Between regions | 34 MB/s | 32–33 MB/s |

In the bad run, 16% of claims left a region unheard, and local edits had a p99 of 334 ms. Those involve no peer, so the shared disk
probably stalled. That was not proved. Placement, the cutoff and direct acknowledgements were not measured one by one.
Equal delays, where the model has this design 49 ms slower, were not run.

## Through failures

One run each on that machine, with TLS and 0.01% loss, and no wrong answer. Waits are in ms.

| Scenario | Figure | `0ae3e0f` | With a quick takeover, `098e12c` | Target |
|---|---|---|---|---|
| `peak-few-lists`, scale 0.2 | p99; worst 10 s; p99.9 | 176; 177; 250, with 0.007% unheard and 55 µs of CPU an operation | | 180; 188; 260 |
| `spanning`, 0.05 | p99 | | 172, with 0.03% unheard | 265 |
| `frozen-node`, 0.05 | The other regions' p99; everybody's worst 10 s | 262; 369, with 2.1% unheard | 210; 487, with 3.0% | 190 |
| `silent-regions`, 0.05 | One region: worst 10 s; p99 afterwards | 627; 182 | 336; 179 | 350; 200 |
| | A second region | 897; 200 | 537; 202 | p99 215 |
| | p99 from 3 to 30 s after they return | 261 | 230 | as usual in 5 s |
| | Failed claims; other failed calls | 6; 420 | 0; 261 | |

[Taking over](taking-over.md) has what came of that, and the later figures.

## Wrong guesses

- **Half the synced records would save CPU.** They did not. Holds let an entry wait 250 ms for company, and now each claim has an append of its own.
- **A fixed cutoff of 15 ms would do.** On busy machines it would leave living regions unheard. The wait follows the second worst seat's lateness, so one frozen node does not lengthen it.
- **A rejoiner's bar could be where the leader's log ended.** That is safe, but the bar then outlived its leader, and four regions of five could not order.
  Now a coordinator commits only through its own entries, and the bar takes in those coordinators' logs.
- **A withdrawal need name only the edits that were newly missed.** If the leader had failed to fetch an edit for the first withdrawal, a second one called its witness heard.
  Restating the rule for the model showed it. It is the mistake `NameOnlyNewlyMissedEdits`, 16 steps long, and no seed had found it.
- **A second offer could start afresh.** The leader may settle the first one's entry, and the answer then named three living regions as unheard. Earlier reports are kept.

## What it costs

An answered claim is on three disks, where it was on five. Holes in two logs under an undecided claim now stop the shard until `vouch`; it took three.
