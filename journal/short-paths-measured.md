# The short paths, measured together

## The problem

An operation took 45 µs against a target of 12, and the profile was flat. So six parts were rewritten side by side: [requests](requests-in-place.md), [reads](short-reads.md),
[edits and collection](plain-edits.md), [steady Raft](cpu-of-claims.md), [the sender](one-sender.md), and [the pace of checkpoints](steady-rewrites.md#checkpoints-that-eviction-begins).
Each was timed by itself only on four busy cores, where a change under a tenth of a row does not show.

## The runs

32 virtual cores of AMD EPYC, plain release builds, in turn, all under the newer build's generator.

    trellis bench scenarios/slice.toml --scale 0.2 --trellis NODES --json

| | Nodes of 3192f28e | Nodes of a2f58d82 |
|---|---|---|
| µs an operation | 52.8, 46.1, 44.9 | 35.1, 36.0, 34.4 |
| Claim p99, ms | 200, 171, 171 | 167, 170, 174 |
| Its worst ten seconds | 245, 200, 232 | 167, 193, 184 |
| Edit p99 | 56, 15, 15 | 10, 12, 18 |
| Read p99 | 51, 9.8, 11 | 6.7, 6.8, 6.9 |
| Read p99.9 | 129, 107, 113 | 11, 13, 31 |
| Visible everywhere, p99 | 98, 118, 99 | 151, 124, 98 |
| MB/s between regions | 42 | 56 |
| Most memory of a node, MiB | 1,841, 1,908, 1,908 | 1,923, 2,099, 1,962 |

No call failed, and there was no violation. The first run of 3192f28e waited 182 s for its host's cores, and the others under 10. Without it the gain is 23%, and about 4% was there before any short path.
**The scale is still not carried:** reads miss 5 ms in every run. Their median is 3.6 ms, so the 2 ms beat leaves them little room.

An earlier series, of 88205ddb, had the requests, reads, edits and pace, but not the sender, steady Raft or old ids beside the row. Its host was disturbed:
40.2, 43.3 and 35.3 µs, against 47.7, 52.8 and 50.3, with waits for the host of 21 to 1,160 s. **Its best run equals the later build, so those three changes show no gain.**
Not compressing cost a third more bytes, and was taken back after these runs.

## Where the rest is

Cores by kind of thread at five nodes, from 15 s of `top -H`. The two columns for 0.2 are of the third runs.

| Threads | 3192f28e at 0.2 | a2f58d82 at 0.2 | a2f58d82 at 0.35 | µs for each further call |
|---|---|---|---|---|
| Workers | 6.6 | 5.2 | 9.5 | 24 |
| Doors | 1.8 | 1.0 | 1.5 | 2.6 |
| Log | 1.4 | 1.3 | 1.5 | 1.5 |
| Peers' packets | 0.7 | 0.6 | 0.8 | 1.3 |
| Store | 0.3 | 0.3 | 1.2 | 4.4 |

Scale 0.35 ran once: 33.6 µs, no failed call, claim p99 175 ms, edit p99 17 and read p99 10. At 0.45, 88205ddb shed 11% of its calls on the disturbed host.

## Wrong guesses

- **That cost would fall with load.** From 0.2 to 0.35 it fell by 1 µs. The fixed part is small now, and workers and store threads multiply with the scale, each with batches as small as before.
- **That instructions and allocations were the cost.** Instructions fell by a third and a claim's allocations by 43%, while the time of those rows fell by about a tenth. Workers mostly wait for memory.

## What to try next

Workers are over two thirds of the marginal cost, so the doors and the transport cannot bring the whole to 12. Untried: fewer and busier workers; fewer messages and records for a claim;
not merging peers' edits into lists that nobody reads there; and the profile-guided build, which gave 14 to 18% before. The store's share at 0.35 is unexplained, and may be one wave of checkpoints.
