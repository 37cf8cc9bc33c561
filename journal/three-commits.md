# The present design against 0.1.0 and the baseline

Version 0.2.0 replaced the lattice, the claims and the transport. Each was timed by itself. This asks what they come to together while nothing fails.

## Method

`9ba57768` took turns with 0.1.0 (`e3f7f27`), three times each, and then with [the baseline](baseline.md) (`43361d4`) on another machine of the same kind.
[Another entry](figures-of-earlier-formats.md#hardware-and-method) has the hardware and the build. Each run had a new seed, 244,000 operations a second, 800,000 lists, and 30 s after a warm-up of 10.

    trellis bench scenarios/peak-few-lists.toml --scale 0.2 --duration 30

The baseline lacks that file, and does not size its nodes by the scale. So both sides of the second pair ran this, whose node settings are today's defaults at that scale:

    sed 's/^count = 40_000_000/count = 4_000_000/' scenarios/peak.toml > scenarios/few.toml
    trellis bench scenarios/few.toml --scale 0.2 --duration 30 --threads 7 --node-setting threads=3 --node-setting memory_mib=3277

**The terms are not equal.** Each commit ran its own generator, proxy and scenario file. `9ba57768` has TLS and loses 0.01% of its packets, of at most 1,500 bytes. The old commits have neither TLS nor loss.

## Results

No call failed and no answer was wrong. Waits are in ms.

| | `e3f7f27` | `9ba57768` | `43361d4` | `9ba57768` |
|---|---|---|---|---|
| Claim p50 | 155, 155, 155 | 151, 151, 151 | 151, 159, 152 | 151, 161, 151 |
| Claim p99 | 248, 238, 189 | 176, 175, 169 | 170, 185, 172 | 172, 208, 173 |
| Claim p99.9 | 340, 338, 328 | 261, 264, 229 | 287, 336, 334 | 233, 243, 266 |
| Edit p99 | 20, 17, 18 | 11, 10, 10 | 12, 22, 12 | 18, 35, 15 |
| Read p50 | 3.5, 3.5, 3.6 | 3.8, 3.8, 3.9 | 2.2, 3.6, 2.3 | 3.8, 5.3, 3.9 |
| Read p99 | 15, 12, 13 | 7.6, 6.9, 6.9 | 7.0, 14, 6.8 | 15, 21, 12 |
| Visible everywhere, p99 | 97, 90, 91 | 96, 91, 91 | 82, 86, 82 | 94, 108, 90 |
| Server CPU for an operation, µs | 44.3, 43.7, 44.5 | 49.4, 48.0, 48.2 | 52.2, 49.1, 51.3 | 48.8, 51.0, 50.0 |
| Between regions, MB/s | 43.8, 43.4, 43.5 | 42.0, 42.6, 41.8 | 41.5, 41.3, 41.5 | 42.1, 42.1, 42.3 |
| Most memory of a node, MiB | 1,482, 1,491, 1,476 | 1,716, 1,753, 1,790 | not kept | not kept |
| The generator's lateness, p99 | 1.0, 1.0, 1.0 | 1.2, 1.2, 1.2 | 1.4, 4.6, 1.7 | 1.3, 6.0, 1.4 |

**Against 0.1.0, the median claim p99 fell by 26%, and that of edits and reads by over 40%. CPU rose by 9% and memory by 18%.** How much of that rise is TLS was not measured.

**Against the baseline, claim p99 and CPU show no gain, and edits and reads are slower.** Only the claims' p99.9 is better.
That pair's host was busy: the cores waited 9, 320 and 64 s for it in the baseline's runs, against under 1 s in each run of the first pair.

## Bad links

The [congestion controller had changed](one-slow-node.md) since [the rows of bad links](full-links.md) were measured. We ran two of them again at `--scale 0.2`, from a copy of `bad-network.toml` with these lines:

    duration_s = 80
    faults = [
        { at_s = 0, links = {} },
        { at_s = 15, links = { loss_percent = 1 } },
        { at_s = 35, links = { bandwidth_mbit = 70 } },
        { at_s = 60, links = {} },
        { at_s = 70, links = {} },
    ]

Claim p99 was 338, 171 and 189 ms without loss, and 1,286, 199 and 189 at 1%. The cap failed 13,000 to 27,000 claims, and 2,400 to 8,100 more failed in the ten seconds after it.
**In every run, over 1% of the local edits and reads failed too.** We did not keep the timelines, so we do not know in which stretch, and it was [traced later](capped-links.md).
The earlier rows came from a forwarder that drops what does not fit, while this proxy holds it back. So these runs do not say whether the controller's change did harm.

The scenarios with faults ran after each of the second pair's runs. In those three series, of 651, 609 and 459 s, the cores waited 1,603, 235 and 57 s for the host.
That may explain the first run, which was already slow without loss, but the wait was not recorded for each scenario.

## The figures that these replace

The runs with failures are of `0f019b4`, with two clusters at once on 16 cores each, and mostly with a late generator. So some of the gain since then is the method's.
The others are those of [turns in two halves](turns-in-two-halves.md), as recorded in `4d6d27e2`: 8 s on 600,000 lists, and `trellis-compare interfaces`.

| What | Target | Measured | |
|---|---|---|---|
| **A fifth of the peak's rates** | | | |
| Claim p99 | 180 | 212, 170, 213 | **missed** in two |
| Server CPU for an operation, µs | 20 | 50, 48, 49 | **missed** |
| The same with the default of four workers, against three | 1.1× | 1.15× | **missed** |
| Edit p99 | 7 | 48, 12, 13 | **missed** |
| Read p99 | 2 | 46, 7.8, 9.7 | **missed** |
| **Claims through failures** | | | |
| A node freezes now and then: the other regions' p99 | 190 | 185, 215, 216, with 2.4 to 3.2% unheard | **missed** in two |
| A node falls silent: p99 of the worst 10 s | 230 | 218, 203, 266 | **missed** in one |
| A region falls silent: p99 of the worst 10 s | 350 | 258, 295, 367 | **missed** in one |
| p99 while it is away | 200 | 220, 246, 270 | **missed** |
| p99 while two regions are away | 215 | 199, 230, 203 | **missed** in one |
| p99 from 3 s after they return | as usual | 614, 326, 430 | **missed** |
| Failed calls in those runs, of 4.9 million | | 125, 145, 330, nearly all `behind` | |
| **A list with 500 claims a second** | | | |
| p99 before any fault | 260 | 367, 379, 422 | **missed** |
| p99 of the worst 10 s while its leaders fail | 700 | 1,360, 1,393, 1,393 | **missed** |
| Other lists' p99 through those failures | 1.1× | 2.6×, 3.0×, 3.4× | **missed** |
| **Single calls a second, on a node of 8 cores** | | | |
| HTTP/1.1 | 400,000 | 109,000 | **missed** |
| Unary gRPC | 300,000 | 219,000 | **missed** |

## Later commits

Links, restarts and hot lists changed after `9ba57768`, so we timed `d6e4a869` in the same way, one cluster at a time. No run had a violation.
[That entry](figures-of-earlier-formats.md) and [scaling](../docs/scaling.md#on-one-machine) hold the runs against their targets.

### A fifth of the peak

`d6e4a869` took turns with 0.1.0, on the same unequal terms. Meanwhile [the controller's eager cuts were taken back](capped-links.md#the-eager-cuts-are-taken-back),
so `af0dde06` ran afterwards, by itself and on another host. No call failed.

| | `e3f7f27` | `d6e4a869` | `af0dde06` |
|---|---|---|---|
| Claim p50 | 157, 155, 155 | 151, 151, 151 | 160, 154, 152 |
| Claim p99 | 352, 205, 228 | 171, 176, 169 | 207, 184, 182 |
| Claim p99.9 | 477, 344, 340 | 232, 234, 249 | 270, 274, 301 |
| Edit p99 | 200, 20, 19 | 12, 12, 11 | 34, 23, 22 |
| Read p99 | 189, 15, 14 | 8.4, 8.6, 7.1 | 21, 18, 19 |
| Server CPU for an operation, µs | 47.0, 44.6, 43.7 | 48.7, 47.8, 46.0 | 52.2, 52.6, 50.7 |
| Most memory of a node, MiB | 1,484, 1,480, 1,480 | 1,709, 1,734, 1,768 | 1,664, 1,808, 1,796 |
| The generator's lateness, p99 | 1.7, 1.1, 1.0 | 1.4, 1.4, 1.1 | 6.3, 4.2, 3.0 |
| Seconds that the cores waited for the host | 4, 1, 0.5 | 2 or less | 179, 121, 42 |

**Against 0.1.0, the median claim p99 of `d6e4a869` is 25% lower, for 7% more CPU and 17% more memory.** That shows no gain over `9ba57768`.

**`af0dde06` missed the claims' target in all three runs.** Its host was busy, and a busy host gave `9ba57768` a p99 of 208 above.
But only runs in turn with `d6e4a869` could rule out the change itself, and we have none.

### Silent regions

`silent-regions.toml --scale 0.05` took turns with `3db13bd2`, of which we kept only the figures of whole runs.

| | `3db13bd2` | `d6e4a869` |
|---|---|---|
| Claim p99 | 268, 330, 287 | 231, 202, 322 |
| In the worst 10 s | 508, 758, 520 | 487, 401, 610 |
| While regions are away | 200, 196, 199 | 194, 198, 198 |
| Reads refused with `behind` | 603, 439, 480 | 120, 46, 227 |
| Failed claims, `session_unreachable` included | 9, 5, 7 | 0, 3, 3 |
| Failed edits | 5, 4, 4 | 4, 5, 5 |

A quarter as many reads fail. The ranges of the waits overlap, so they show no gain.
On `9ba57768`, the worst 10 s had been 309, 264 and 279 after the first region fell silent, and 475, 522 and 492 after the second. There 536, 239 and 190 calls failed, with 2, 0 and 1 claims among them.

### The other scenarios

These ran on `d6e4a869` only: `spanning` three times, `hundreds` twice, and `peak-failure` and `grow` once.

    trellis bench scenarios/hundreds.toml --scale 0.002
    trellis bench scenarios/grow.toml --scale 0.01 --duration 180 --node-setting moves_per_s=40

- **300 nodes start behind the proxy when they have the cores.** The whole runs took 96 and 99 s, and no node had over 41 MiB. At so light a load, an operation cost 5.4 and 5.8 ms of CPU.
- **Growing** raised claim p99 from 165 to 252. The earlier 2.6× was of `108d5686` beside two other clusters, so some of the gain is the method's.
- In **`peak-failure`**, a slow node did more harm than a dead one: the worst 10 s were 326 against 186, and 291 at the dead one's restart. All but four of the failed edits and reads were due while a node or a region was down.
