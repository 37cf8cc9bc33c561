# What the fixes of format 5 cost

`0a842926` and `7743f29c` ran `trellis bench scenarios/peak.toml --scale 0.2` in turn, on a machine of 32 cores (AMD EPYC) that ran nothing else, though its host had other tenants.
Both are release builds with `CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16`. Waits are in milliseconds.

| Run | Commit | Edit p50 | Edit p99 | Read p50 | Read p99 | Claim p50 | Claim p99 | Failed calls | CPU an operation (µs) | MB/s between regions | Memory (MiB) | Violations | Generator a limit |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0a842926 | 6.1 | 20.0 | 3.8 | 10.6 | 151.6 | 179.2 | 0 | 49.0 | 42.46 | 2468 | 0 | no |
| 1 | 7743f29c | 6.8 | 79.9 | 4.1 | 75.3 | 153.6 | 214.0 | 0 | 54.9 | 42.85 | 2199 | 0 | no |
| 2 | 0a842926 | 5.4 | 11.3 | 3.6 | 7.0 | 150.5 | 170.0 | 0 | 44.1 | 42.14 | 2686 | 0 | no |
| 2 | 7743f29c | 6.2 | 40.2 | 4.0 | 36.1 | 151.6 | 184.3 | 0 | 51.4 | 42.73 | 2213 | 0 | no |
| 3 | 0a842926 | 5.9 | 41.2 | 3.8 | 39.4 | 151.6 | 190.5 | 0 | 46.4 | 42.45 | 2611 | 0 | yes (24.3 ms late at p99) |
| 3 | 7743f29c | 6.6 | 189.4 | 4.1 | 180.2 | 152.6 | 297.0 | 2282 | 54.9 | 43.06 | 2263 | 0 | no |

The median CPU rose by 18%, and memory fell by 15%. Every p99 is worse in every pair. In the last run 624 edits and 1,658 reads got `overloaded`, with no fault.

None of this is traced, and no change was timed by itself. The first to try are the allocator's smaller pages and the checkpoints that are bounded in bytes,
both from [the fix for long edits](bug-long-edits-passed-the-budget.md), and the ids that lists now keep for a month.
