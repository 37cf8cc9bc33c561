# Format 6 against the last release and the baseline

## The problem

[The last timing](three-builds-measured.md) did not show what a profile gains, and the other interfaces had not been timed since the short paths. All runs here had 32 virtual cores of AMD EPYC to themselves, and the builds took turns.
They are of commits from `20a18e74` to `64031d5b`. So none has `5765aabd`, which concerns only items that have seen 64 restarts. [The manual](../docs/performance.md) has the newer side's figures.

## The slice

`8bb7ef7a`, with all three builds under the profile-guided build's generator.

    trellis bench scenarios/slice.toml --scale 0.2 --duration 45 --trellis NODES --json

| | 3192f28e, plain | Plain | Profile-guided |
|---|---|---|---|
| µs an operation | 49.8, 47.9, 49.7 | 32.4, 32.0, 34.1 | 29.0, 28.1, 26.0 |
| Claim p99, ms | 221, 279, 196 | 167, 167, 168 | 167, 166, 165 |
| Read p99 | 82, 129, 47 | 6.6, 6.6, 6.9 | 6.5, 6.2, 5.9 |
| The generator's lateness, p99 | 9, 75, 1.7 | 1.5, 1.5, 1.5 | 1.4, 1.4, 1.3 |

The plain build takes 35% less CPU than 3192f28e, and the profile takes off 13% more. 3192f28e was not built with one. Its waits are worse than in the last timing, and in two runs the generator was late too. That was not traced.
Nor were two runs of the profile-guided build in which an edit took 122 and 160 ms at p99 to show everywhere.

## The baseline

`43361d4` and `64031d5b` ran [the command of the earlier comparison](three-commits.md#method), each with its own generator, and both with 16 codegen units. Only the newer has TLS and loses packets.

| | `43361d4` | `64031d5b` |
|---|---|---|
| µs an operation | 44.5, 43.3, 42.5 | 35.7, 33.7, 35.0 |
| Claim p99, ms | 173, 167, 166 | 167, 166, 167 |
| Claim p99.9 | 326, 324, 307 | 232, 222, 218 |
| Edit p99 | 13.2, 9.3, 8.6 | 8.7, 8.4, 8.7 |
| Read p50; p99 | 2.0; 5.3, 4.7, 4.5 | 3.4; 5.5, 5.5, 5.6 |
| Visible everywhere, p99 | 83, 82, 82 | 91, 93, 120 |

So against the first version CPU is a fifth lower, claim p99 is the same, and reads and visibility are slower.

## Interfaces

Each commit ran its own Python and TypeScript library. The newer side is `20a18e74` twice, and then `5d70ae65`.

| Thousands a second | 3192f28e | Format 6 |
|---|---|---|
| gRPC pipelines | 396, 431, 433 | 493, 480, 506 |
| Unary gRPC | 205, 224, 223 | 238, 228, 243 |
| HTTP/1.1 | 112, 115, 118 | 147, 144, 141 |
| Python, asyncio | 6.9, 6.8, 7.3 | 7.7, 7.4, 7.5 |
| Python, threads | 3.2, 2.8, 3.6 | 3.5, 3.2, 3.5 |
| Python, one caller | 0.61, 0.65, 0.77 | 0.66, 0.66, 0.73 |
| TypeScript | 14.5, 12.9, 16.9 | 16.4, 16.5, 16.1 |

None is slower. Watches were not timed.

**`long-list` failed on both builds.** It filled each list with 51 adds at once, and some ended as `unknown` after refusals as `overloaded`. Their tokens had hundreds of gaps. It now sends four at once, and the store's behaviour under that load is unchanged.
Then it ran once on each side:

| µs; bytes written | 3192f28e | `5d70ae65` |
|---|---|---|
| An edit, 12 items, 10,000 a second | 264; 936 | 305; 927 |
| An edit, 25,000 items | 444; 4,485 | 456; 3,140 |
| A claim, 12 items, 2,000 a second | 997; 2,342 | 1,022; 2,440 |
| A claim, 25,000 items | 1,182; 8,960 | 1,128; 12,085 |

**So at low rates nothing was gained, and an edit may be dearer.** The five nodes take three cores for 10,000 edits a second, which is probably the beat's fixed cost.

## Failures

`peak-failure.toml` at 0.05 and `slice-power.toml` at 0.28 ran once on `64031d5b`, with no violation. The second is far from its targets, with a generator that was 940 ms late. We do not know whether the nodes or the generator gave way first.

## What stands in the way

Work on speed stops here, at over twice the target of 12 µs, and 1.5 times Valkey's CPU.

- **No part is large.** [At full size](where-the-time-goes.md#the-table-for-fifteen-servers) the largest is the transport, with 6 µs of 36.
- **A turn has a fixed cost,** of [270 to 390 µs](cadence.md). A longer beat saves a fifth, and makes every read later, when read p99 already misses its target.
- **Four replicas of five merge, collect and store lists that nobody reads there.** Keeping only their tails would avoid that, and was not built.
