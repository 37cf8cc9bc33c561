# The long checks

These are too long for CI, and each result holds only for its commit. [Testing](../docs/testing.md#long-checks) says how to run them, and [audits](audits.md) has the audit's runs.

| Check | Commit | Result |
|---|---|---|
| Seeds beyond CI's | `48923164` | 1 of 1,500 failed, by [a known issue](bugs/leader-that-loses-most-frames-stays.md). So did 1 of 2,250 with forced features, by [the simulator's fault](seeds-that-did-not-settle.md) |
| The lattice's search | `317cbc5` | 400,000 histories passed |
| Planted mistakes | `6f6516c` | All 95 were caught, [four of them by tests that an earlier run showed to be missing](mistakes-on-the-second-design.md) |
| Fuzzing | `6f6516c` | 90 s for each of 18 targets, with no finding. The machine was busy: `host_frame` got only 12,583 inputs |

## 20,500 fresh seeds

`trellis-sim --from N --seeds M`, on the commit of the moment. None showed a fork, a second winner or a lost edit. One gave a wrong `session_lost`.

| Code of | Seeds | Failed |
|---|---|---|
| `20a18e74` | 1,500 each from 410,000,000 and 411,000,000 | 2 |
| `df2955c6` | 6,000 from 410,001,500, and 4,000 from 411,001,500 | 1 |
| `11dd930e`, less `a0cb3b26` | 2,000 from 410,007,500 | 0 |
| `5b1e9b8f` | 3,000 from 410,009,500, and 2,500 from 413,000,000 | 3 |

| Seed | What failed | Now |
|---|---|---|
| 410012157 | [A wrong `session_lost`](bugs/note-of-loss-spanned-retired-edits.md) | Fixed, but for old lists |
| 411000987 | [A needless `behind`](bugs/removal-at-a-refilling-node-doubted-later-edits.md) | Fixed later |
| 410011421 | [A needless `id_expired`](bugs/imported-ids-from-ahead-barred-new-ones.md) | Open, with a story |
| 410000904, 411005278 | Claims stalled behind [narrow](bugs/nearly-blocked-leader-stays.md) and [flapping](bugs/flapping-relay-outranked-a-sound-link.md) links | Open, with stories |
| 410012356 | [A counter's position had no outcome](leads.md#a-counters-position-with-no-outcome) | Probably the simulator's fault. It has no story |

On `df2955c6`, 300 seeds from 412,000,000 `--with clock-leaps,total-loss` were clean. Of 300 from 412,001,000 `--with log-holes`, one failed by [the simulator's fault](bugs/simulator-misjudged-a-regions-vote.md).

## The upgrade from 3192f28e, on the code of 88957372

`tests/upgrade/prove` passed once with stops and once with `KILLS=1`, side by side. Each recorded 1.5 million attempts and excused no edit, and no replicas differed.
