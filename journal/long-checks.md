# The long checks

These are too long for CI, and each result holds only for its commit. [Testing](../docs/testing.md#long-checks) says how to run them, and [audits](audits.md) has the audit's runs.

| Check | Commit | Result |
|---|---|---|
| Seeds beyond CI's | `48923164` | 1 of 1,500 failed, by [a known issue](bugs/leader-that-loses-most-frames-stays.md). So did 1 of 2,250 with forced features, by [the simulator's fault](seeds-that-did-not-settle.md) |
| The lattice's search | `317cbc5` | 400,000 histories passed |
| Planted mistakes | `6f6516c` | All 95 were caught, [four of them by tests that an earlier run showed to be missing](mistakes-on-the-second-design.md) |
| Fuzzing | `6f6516c` | 90 s for each of 18 targets, with no finding. The machine was busy: `host_frame` got only 12,583 inputs |

## The upgrade from 3192f28e, on the code of 88957372

`tests/upgrade/prove` passed once with stops and once with `KILLS=1`, side by side. Each recorded 1.5 million attempts and excused no edit, and no replicas differed.
