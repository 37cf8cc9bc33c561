# Figures of earlier formats

The runs of faults, bad links, interfaces and other stores on formats 4 and 5, with their commits. [Performance](../docs/performance.md) has today's figures, and says which of these have not been repeated.

Waits are in milliseconds. Several figures in a cell are several runs, in order. No run that ended gave a wrong answer.

## Other scenarios

| What | Target | Measured | |
|---|---|---|---|
| **A fifth of the peak's rates**: `d6e4a869` on a quiet host; then `af0dde06` on a busy one | | | |
| Claim p99 | 180 | 171, 176, 169; 207, 184, 182 | **missed** in the last three |
| Its worst 10 s | 188 | 174, 177, 171; 216, 186, 199 | **missed** in two |
| Claim p99.9 | 260 | 232, 234, 249; 270, 274, 301 | **missed** in the last three |
| Claims with a region unheard, % | 0.2 | up to 0.01 | |
| Server CPU for an operation, µs | 20 | 49, 48, 46; 52, 53, 51 | **missed** |
| Edit p99 | 7 | 12, 12, 11; 34, 23, 22 | **missed** |
| Read p99 | 2 | 8.4, 8.6, 7.1; 21, 18, 19 | **missed** |
| An edit visible everywhere, p99 | 120 | 92, 94, 90; 194, 141, 91 | **missed** in two |
| Failed calls | none | none | |
| **The same with more spanning households and rivals**, `d6e4a869` | | | |
| Claim p99 | 265 | 236, 170, 177, with under 0.01% unheard | |
| An edit visible everywhere, p99 | 120 | 90, 92, 133 | **missed** in one |
| **Claims while a node fails**, `9ba57768` | | | |
| A node freezes now and then: the other regions' p99 | 190 | 187, 185, 188, with 3.2 to 3.3% unheard | |
| A node falls silent: p99 of the worst 10 s | 230 | 179, 297, 182 | **missed** in one |
| Failed calls in those runs, of 1.6 million | | 0, 33, 26, nearly all `behind` | |
| **Claims while regions fail**, `d6e4a869` | | | |
| A region falls silent: p99 of the worst 10 s | 350 | 248, 225, 342 | |
| p99 while it is away and unheard | 200 | 174, 176, 177 | |
| A second region falls silent: p99 of the worst 10 s | | 416, 299, 553 | |
| p99 while both are away | 215 | 194, 198, 198 | |
| p99 from 3 s after they return | as usual | 187, 192, 193 | **missed** |
| p99 of the whole run's worst 10 s | | 487, 401, 610 | |
| Failed calls in those runs, of 4.9 million | | 124, 54, 235, mostly `behind` | |
| Failed claims among them | none | 0, 3, 3, all `session_unreachable` | **missed** in two |
| **A node loses power, then is slow, and then a region loses power**, `d6e4a869`, one run | | | |
| Claim p99 of the worst 10 s | 1,000 | 326 | |
| p99 while the node is down, and the region | 350 | 170 and 200, with 32% and 100% unheard | |
| Other regions' p99 with the node slow, against dead | 1× | 1.23× | **missed** |
| Failed calls, of 9.2 million | only those that need an edit on a dead disk | 304 `behind`, 3 `session_unreachable`, 5 `unknown` | **missed** |
| **A list with 500 claims a second**, on `3db13bd2` [with its fixes](hot-list.md#measured), beside other clusters | | | |
| p99 before any fault | 260 | 346, 309 | **missed** |
| p99 of the worst 10 s while its leaders fail | 700 | 938, 987 | **missed** |
| Longest time without a decision | 1,200 | 444, 385 | |
| Its claims a second in the last phase | 5,000 | 4,586, 4,395 | **missed** |
| Other lists' p99 through those failures | 1.1× | 2.3×, 2.7×; and 2.7× without the heat | **missed** |
| Other lists' failed calls | none | 444, 397, three quarters `session_unreachable` | **missed** |
| **Ten such lists that move and lose leaders**, likewise, one run | | | |
| Their p99 in the worst 10 s | 700 | 479 | |
| Other lists' p99 | 1.1× | 1.26× | **missed** |
| Other lists' failed claims | none | none, and 3 other calls | |

Three more figures are missing or missed. The cost of [the feed](feed.md) and of erasing to the peak has not been measured. Merging an edit into a small list
takes 0.9 to 1.4 µs on a busy machine, against a target of 0.72 to 0.9. Evicting an item with 600,000 edits takes 80 ms, against 10.
`cargo run --release -p trellis-lattice --example costs` times those.

## Bad links

These are of `8e2048b8`, built before it was rebased. Each cell has two runs at `--scale 0.1`, and then one at 0.2. No call failed in any of them.

    trellis bench scenarios/bad-network.toml --scale 0.1 --duration 165 --warm-up 6 --set lists.count=2000000

| Links | Claim p99 | Target | Visible everywhere, p99 | Target | Claims with a region unheard, % | MB/s |
|---|---|---|---|---|---|---|
| No loss | 165, 164; 176 | | 89, 90; 90 | | 0 | 22; 42 |
| 0.01% | 165, 165; 178 | 1.03× | **152, 247; 166** | 120 | under 0.1 | 23; 43 |
| 0.1% | 166, 165; **190** | 1.05× | 220, 197; 222 | 270 | under 0.1 | 24; 45 |
| The same in bursts of 4 ms | 167, **266; 205** | 1.05× | 159, 254; 193 | 270 | 0.01, **0.4**; 0.01 | 24; 46 |
| 1% | 169, 167; 189 | 1.08× | **422**, 295; **410** | 350 | 0.1 | 25; 47 |
| 5% | 173, 170; 241 | 1.7× | 410, 639; 518 | 650 | up to 0.1 | **33; 65** |
| 10 ms of jitter, and duplicates | **211, 198; 262** | 1.15× | 121, 120; 128 | 150 | under 0.1 | 27; 51 |
| 1% between west and east | 168, 165; **362** | 1.15× | 210, 283; 289 | 600 | 0.1 | 23; 44 |
| 10% there | 211, 211; **334** | 224 | 111, 114; 118 | 600 | 1.8, 0.03; 0.02 | 24; 47 |
| 30% there | 211, 211; **358** | 224 | 119, 112; 116 | 600 | 0 | 24; 47 |
| 40 ms more there | 211, 211; **309** | 218 | 113, 113; 116 | 600 | 0 | 24; 47 |

Misses are in bold. Up to 1% loss, 0.2% of claims may leave a region unheard, and otherwise 3%. Loss may cost 30% more bytes.

- A row lasts 12 s, and its waits leave out the first three.
- That commit's controller [cut its window more eagerly](capped-links.md#the-eager-cuts-are-taken-back) than the present one. Only the cap was measured again, once, at scale 0.1 with the `quick` profile and beside two other clusters.
  **At about 55% of the busiest link's traffic, claim p99 was 2,007 against a target of 450, and 69 of 42,000 claims failed.** From 3 s after the cap it was 192.
- The visible p99 is the worst of about 90 probes, so one lost packet can decide it.
- Local edits kept a p99 of 8 to 12 at scale 0.1, but for 89 in the second run's bursts. At 0.2 it rose as far as 244, and the generator was late by 71.
- In one run of that commit at 0.2, west returned from a cut of 27 s under the cap. Of 76,000 claims, 335 failed in the first 3 s, and the p99 was then 1,081. When the cap lifted, 5 claims and 529 edits and reads failed.

## Commands

    trellis bench scenarios/peak-few-lists.toml --scale 0.2 --duration 30
    trellis bench scenarios/spanning.toml --scale 0.2 --duration 30
    trellis bench scenarios/frozen-node.toml --scale 0.05
    trellis bench scenarios/silent-node.toml --scale 0.03
    trellis bench scenarios/silent-regions.toml --scale 0.05
    trellis bench scenarios/peak-failure.toml --scale 0.05
    trellis bench scenarios/hot-list.toml --scale 0.02 --duration 85 --nodes-per-region 1
    trellis bench scenarios/hot-lists.toml --scale 0.02 --duration 60

## Hardware and method

The machine is a virtual one with 32 cores of AMD EPYC, 128 GiB and one disk. It runs the nodes, the generator, and the proxy that gives the links
round trips of 60 to 150 ms. Packets are at most 1,500 bytes, and 0.01% are lost unless a row says otherwise. TLS is on.
There are five nodes, or fifteen in `silent-node`, `peak-failure` and `hot-lists`, with the benchmark's default settings. One cluster ran at a time, except in the runs of hot lists. The build had 16 codegen units and no LTO.

- `af0dde06` has the present congestion controller, and `d6e4a869` the one that cut more eagerly. They did not take turns, so the runs cannot tell the change's cost from the host's.
- The host has other tenants. They took 0.7 to 2.6 cores in the runs of `af0dde06`, and at most 0.2 in those of `d6e4a869`. They also disturbed those of `9ba57768`, the first most.
- The generator sent calls late in some runs, which is in the waits. At p99, that was 3 to 6 ms on `af0dde06`, 46 in the first run of `spanning`, 44 in the second of `silent-node`, and 33 in `peak-failure`.
- The runs of the peak's rates are too short to show the full cost of checkpoints and garbage collection.
- The benchmark's background sessions do not send their edits again when they are stranded, so their claims can get `session_unreachable` during a cut.

[Another entry](three-commits.md) compares this design with 0.1.0 and the baseline. It also has an earlier figure for four workers, which missed its target and was not measured again.

## Interfaces and peers

These rows are of [profile-guided builds](pgo.md) of the commits named, on the same kind of machine.

| What | Target | Measured | |
|---|---|---|---|
| **One node of 8 cores, `3db13bd2`** | | | |
| Thousands of calls a second: HTTP/1.1 | 400 | 160, 166, 166 | **missed** |
| Unary gRPC | 300 | 266, 264, 280 | **missed** |
| Streams | | 483, 459, 482 | |
| **One Python process with 500 callers, `1ba91784`** | | | |
| Thousands of adds a second: asyncio | 10 | 12.6, 12.7, 13.0 | |
| Threads | 10 | 5.0, 5.2, 5.5 | **missed** |
| **Five nodes, `3b732612`** | | | |
| CPU against Valkey 9.1, at 45,000 reads and 15,000 edits a second | 1.2× | 1.49, 1.37, 1.75 | **missed** |
| At 200,000 edits a second | 1× | 1.59, 1.64, 1.79 | **missed** |
| A claim's CPU against etcd 3.4, each at its highest rate | 0.15× | 0.11, 0.14 | |
| Both at etcd's highest rate | 0.2× | 0.44, 0.39 | **missed** |
| The highest rate of claims, against etcd's | 10× | 12.5, 10 | |
| Bytes between regions for an edit, at 15,000 a second | 450 | 456, 452, 456 | **missed** |
| For a claim, at 2,000 a second | 2,500 | 2,459, 2,525 | **missed** in one |
| KB that the five nodes write to the device for an edit, at 15,000 a second | 3 | 5.1, 5.2, 5.3 | **missed** |

The commands are `trellis-compare interfaces`, `clients/throughput/adds.py` and `scripts/compare`. Give the first and the last `--trellis target/pgo/trellis`.
The mix against Valkey has no claims, and all its lists fit in memory. Only Trellis has TLS and loses packets. [Another entry](comparing.md) has the method, and the bytes at higher rates, which are fewer.
