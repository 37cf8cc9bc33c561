# Three builds, measured in turn

## The problem

Since [the first short paths](short-paths-measured.md), [plain edits](short-edits.md) and [the log's writes](cadence.md) had changed, and the profile-guided build had never been timed on this design.

## The runs

32 virtual cores of AMD EPYC. The three builds took turns, all under the profile-guided build's generator. The newer two are of d46a98eb.

    trellis bench scenarios/slice.toml --scale 0.2 --duration 45 --trellis NODES --json

| | 3192f28e, plain | Plain | Profile-guided |
|---|---|---|---|
| µs an operation | 48.4, 45.8, 52.7 | 32.7, 29.7, 33.3 | 39.7, 31.3, 26.2 |
| Claim p99, ms | 182, 172, 196 | 167, 165, 167 | 387, 170, 165 |
| Edit p99 | 25, 16, 30 | 9.2, 8.1, 9.2 | 242, 11, 7.9 |
| Read p99 | 19, 13, 19 | 6.4, 6.2, 6.6 | 239, 6.9, 5.8 |
| Seconds that the cores waited for their host | 45, 30, 264 | 110, 3, 12 | 23, 106, 1 |

No call failed, and there was no violation. The plain build takes about a third less CPU than 3192f28e. Part of its better claim p99 may only be that [a new cluster places its leaders sooner](spreading-load.md).

**These runs do not show what the profile gains.** Its median is within the plain build's range. In its first run the generator was 230 ms late at p99, for a reason that was not traced.
The two runs that hardly waited for the host differ by 12%, which is one pair. 3192f28e was not built with a profile. Building and training took 13 minutes, beside two plain builds.

## What a full machine serves

One run each.

| Build | Scale | µs | Failed | Claim, edit and read p99 |
|---|---|---|---|---|
| 727b29ab, profile-guided | 0.35 | 28.3 | none | 173, 14, 8.8 |
| d46a98eb, profile-guided | 0.42 | 26.8 | none | 178, 16, 9.0 |
| 99784834, plain with 16 codegen units, four cores and four workers a node | 0.45 | 41.6 for each call served | a fifth | |

**The wrong guess was that threads which never sleep are cheap.** [Fewer turns cost less](cadence.md), so a saturated node should have been the cheapest. It was the dearest, and the generator's
cost rose too, from about 9 µs to 12.5. Shedding is dear in itself. Probably the 32 cores are also 16 cores' two threads, with one L3; the guest cannot tell.

## Against Valkey

With the profile-guided build of 727b29ab, two rounds: 1.5 times Valkey's CPU for edits, and 1.7 for the mix. [The manual](../docs/performance.md#against-valkey) has the figures.
The mix took 38 to 40 µs, where [3b732612](comparing.md#the-second-design) took 31 to 40 with Valkey at the same 23. So at 60,000 calls a second the short paths show no gain. That was not profiled; fixed costs are the suspect.

## What follows

Cadence, huge pages, the allocator and fewer messages for a claim each gave between nothing and 1.5 µs. The whole peak on this machine needs about half of today's cost, and no tuning that was tried leads there.
What is left is to touch fewer lists: four of five replicas load, merge, collect and store lists that nobody reads there.
