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
