# A profile-guided build

## The problem

A node's profile is flat, and [five trials](cache-misses.md) on its data gained nothing. But processes that shared their code took 5% less CPU, so cold code was a cost.
Profile-guided optimisation (PGO) inlines along the hot paths, and moves the rest out of their way.

## The options

All are builds of `3db13bd2` with the release profile: thin LTO and one codegen unit. They took turns on a virtual machine with 32 cores of AMD EPYC, under the plain build's generator.

    trellis bench scenarios/peak-few-lists.toml --scale 0.2 --set lists.count=1200000 --warm-up 6 --duration 14 --node-binary FILE

| | µs of CPU an operation | Claim p99, ms | The generator's lateness, p99 | Code, MB |
|---|---|---|---|---|
| Plain | 45.3, 45.5, 47.3 | 295, 252, 250 | 27, 15, 13 | 31.7 |
| **PGO, chosen** | 38.9, 32.7, 37.1 | 260, 167, 177 | 19, 1, 2 | 29.5 |
| PGO for `x86-64-v3` | 39.4, 40.3, 37.7 | 352, 212, 187 | 67, 8, 2 | 29.7 |
| PGO with fat LTO | not built after 9 minutes, where the others took 6 | | | |

No call failed and no answer was wrong. **The host was busy**: the cores waited 70 to 520 s for it in each round, and CPU rises with that.
The medians differ by 18%. The runs whose generators were about equally late differ by 14%.

`x86-64-v3` showed no gain, and would shut out old processors.

## Training

`scripts/build-pgo` runs the peak at a tenth of that scale with other seeds, then HTTP, unary gRPC, and a region's cut and heal.

- **A killed process writes no counts**, and the benchmark killed its nodes in the end. Hence `trellis bench --stop-nodes`.
- **The profile is made anew for each build.** A committed one would halve the build's time. But it is 2 MB packed, fits one version of the compiler, and silently loses each function that changes.
- The generator's counts are kept too. It is in the same binary, and would otherwise be compiled for size.
- Tests still run on the plain release build.
