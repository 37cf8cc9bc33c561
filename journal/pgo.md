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

## Single calls

`trellis-compare interfaces`, on the first two builds in turn. This time the host was quiet.

| Thousands a second (µs of CPU a call) | Stream | Unary gRPC | HTTP/1.1 |
|---|---|---|---|
| Plain | 445, 428, 438 (11.0, 11.6, 11.1) | 233, 243, 254 (30.5, 29.1, 27.8) | 121, 135, 143 (60.7, 54.3, 50.4) |
| PGO | 483, 459, 482 (9.0, 10.3, 9.0) | 266, 264, 280 (25.6, 25.4, 23.8) | 160, 166, 166 (45.1, 43.3, 43.6) |

The node used 6.7 of its 8 cores for unary calls and 7.2 for HTTP, so a faster load could add a fifth at most. On the stream it used only 4.4.

We changed nothing in the ingress. In a profile of HTTP on one busy core, the socket's writes took 18% and its reads 5%, the log's syncs 10%, the worker 14%,
and routing, checking and answering 18%. For unary calls, `h2`'s connection took 29%. The targets need a cheaper HTTP library and fewer system calls.

## Training

`scripts/build-pgo` runs the peak at a tenth of that scale with other seeds, then HTTP, unary gRPC, and a region's cut and heal.

- **A killed process writes no counts**, and the benchmark killed its nodes in the end. Hence `trellis bench --stop-nodes`.
- **The profile is made anew for each build.** A committed one would halve the build's time. But it is 2 MB packed, fits one version of the compiler, and silently loses each function that changes.
- The generator's counts are kept too. It is in the same binary, and would otherwise be compiled for size.
- Code that training never reaches may be slower. Filling and reading lists of 25,000 items was not, against a build without LTO on a busy machine. Backups and repairs were not timed.
- On three busy cores the counting nodes were overloaded for a part of the first run. The script still finished, in 31 minutes.
- Tests still run on the plain release build. The PGO build passed one run of `faults.toml`, of 90 s.

## Packing the hot code

The first training run is now the slice, which has the peak's cold loads. From 16 cores the runs go side by side, in about 100 s in place of 195.
`--train` and `--use` split the script in two, so that a machine that is dear needs only the last build. On five busy cores, the counting build took 24 minutes of CPU and the last one 19.

LLVM also moves the blocks that never ran out of each function (`-enable-split-machine-functions`). Of 30 MB of code, 2.7 MB are then hot and lie together, and 9.9 MB were split off.
**That was not timed by itself.** BOLT, `panic = "abort"` and a lower `opt-level` for cold crates were not tried.
