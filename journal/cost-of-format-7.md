# What the fixes of format 7 cost

5a63d1f7 and 7014d9ae ran in turn, three times each, on a quiet machine of 32 cores (AMD EPYC). Both were release builds with 16 codegen units and no profile.

    trellis bench scenarios/slice.toml --scale 0.2 --duration 40 --json

| | 5a63d1f7 | 7014d9ae |
|---|---|---|
| CPU for an operation, µs | 35.9, 34.3, 31.1 | 35.2, 33.7, 33.9 |
| Claim p99, ms | 169.0, 167.9, 166.9 | 169.0, 169.0, 167.9 |
| The same in its worst ten seconds | 170, 169, 167 | 171, 193, 171 |
| Edit p99, ms | 10.9, 9.8, 8.9 | 10.2, 10.7, 9.7 |
| Read p99, ms | 7.2, 6.9, 6.4 | 6.8, 6.7, 6.6 |
| Until an edit shows everywhere, p99, ms | 96, 96, 95 | 96, 129, 126 |
| Between regions, MB/s | 40.0, 40.0, 39.8 | 40.4, 40.3, 40.9 |

No call failed, and there was no violation. CPU and claim p99 are within the old build's range. Traffic rose by 1 to 3%.
**Two of the three new runs took 30 ms longer to show an edit everywhere.** That is not traced. Cold reads, a run with faults and the Rust library's rates were not timed.
