# CI in phases

CI took 37 minutes on 32 cores. Its suites ran one after another, and most of them wait for clusters rather than compute.

These were measured on three cores of an overloaded machine:

| Piece | Cost |
|---|---|
| The debug build, with tests | 20 minutes of CPU, with some dependencies already built |
| The last build of format 3 | 14 minutes of CPU |
| The test targets that have no real clock | 17 minutes of CPU, half of it in `bugs` |
| 3,000 seeds | 12 minutes of CPU, scaled up from 40 seeds on `e3f7f27` |
| The Python client's conformance suite | 170 s |
| The console | 55 s |

| Option | |
|---|---|
| Everything at once | Not tried. The cases have deadlines, and builds take every core |
| Phases, with lanes side by side in each | Chosen. What only computes runs beside the builds, what only checks answers runs together, and the cases run alone |

Test targets are chosen by name within `--workspace`. Choosing by package would change the features, and so build twice.
By `tests/cases/costs` the cases need about six minutes, which is modelled. The gain of each change by itself was not measured.

## From 27 minutes

A quiet run took 300 s to build, 82 for the crates' tests, 366 for the scenarios, 341 for the clusters and 507 for the cases.
Only the first phase is short of cores. The gains below are modelled from that run's log, except the first.

| Change | Gain |
|---|---|
| `tombstones`, the longest scenario, reads its 48 lists back at once | 41 s, measured |
| It uses under half a core on average, so it gets a lane of its own. The other scenarios, and then the crates' tests, run beside it | 82 s |
| Seven end-to-end clusters and three lanes of clients, where there were six and four | 48 s |
| The calm cases start in the order of their true lengths | 45 s |
| Clippy, the fuzzers' check and the build of format 3 run under `nice` | not modelled |

That makes about 23 minutes, so **the target of 20 is missed**. True lengths for the other cases gained nothing in the model: 266 s against 254.
What is left is waiting, and only more clusters at once would shorten it. That was not tried, since it might fail more tests by timing.
