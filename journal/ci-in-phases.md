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

## From 35 minutes

More cases, and two more old builds, had brought CI to 35 minutes. The cases took 920 s of that, by a model of the runner.
Half of their costs were a guess of 0.5 cores, and the runner's own figure missed every node that its script had not waited for.

So the runner now samples all the processes of a case. These figures are from a machine whose every core was busy with other builds, so the averages are on the high side, and the bursts on the low.

| Suite | Seconds, one after another | Cores on average | In its busiest 5 s |
|---|---|---|---|
| 581 cases | 13,500 | 0.39 | about twice its average, and seldom over 2 |
| 18 calm cases | 1,230 | 1.0 | 2.0 at most |
| Seven of the scenarios, optimised, on three cores | 370 | 0.5 to 1.4 | 1.9 at most |
| 53 of the 271 end-to-end tests, on three cores | 300 | 0.37 | 1.2 |

A case that takes all it can got at most about two cores there, where a quiet machine had given some five. So the calm cases, and those near that ceiling, kept their earlier cost if it was higher.
Only the largest cases take 1 to 2 GiB, so memory is no limit. Ports are: 63 cases fit below the range of outgoing connections.

The cases ran 16 at a time, the calm ones too, at a load average of 130 to 310. One failed for it, `memory-02`, which demands a rate of edits.
In a second run `users-04` did too: its 24 nodes got under two cores, and never formed a cluster. It is now a calm case.
The rest bore it. That is the evidence that searches on idle cores harm no ordinary case, and that the disk bears eight calm ones.

| Change | Gain, modelled |
|---|---|
| The cases run by their measured costs, up to 60 at once and up to half the cores. None overtakes, and those under 30 s start in any order | 653 s to about 510 |
| The scenarios and the crates' tests run beside them, confined to 12 cores. A scenario is given 4 cores, where it had 10 | about 370 s |
| Up to eight calm cases at once. The longest takes 158 s | 319 s to 193 |
| The seeds and the tests without clocks take idle cores until the calm phase | about 110 s |
| Nine end-to-end clusters, and a lane each for the console and the example | about 90 s. It pays for the minute that `accept-loss` now waits |
| The old builds begin while the tools are installed, and rustc keeps nothing for a next time | not modelled. An old build takes over 12 minutes of CPU |

That adds up to 20 or 21 minutes. **It is a model: the phases had not been run together when this was written.**

| Not chosen | Why |
|---|---|
| The end-to-end tests beside the cases | Linux schedules each session as a group. Each case is a session, and all the other suites share one, so those would be the first to starve |
| Every suite on cores of its own | At the cores that each asks for, they need more than 32 |
| The old builds beside the cases | They write gigabytes to the disk that the nodes sync |
| The nodes' folders in memory | A sync would take no time, which changes what the cases test |

**A wrong guess:** that `nice` or `chrt -i` protects the cases. Priorities count only within a session. What protects them is that a session of 32 busy threads weighs no more than one case.

**Ports.** `trellis bench` and the end-to-end tests drew free ports from 12,000 to 32,000, and the cases take theirs from 20,000 without asking. The two ranges no longer meet.

**The fast check.** `scripts/check` builds in three ways. `--fast` builds only the `sweep` profile, and only the test targets that are named.
After a change to a constant in `replica`, 18 stories and the seeds took 56 s on three cores of that busy machine.

## Measured

On 32 cores, with two small builds beside it, a whole run took 26 minutes: 36 s to install, 422 to build, 544 for the cases, 374 for the clusters and 160 for the calm cases. The model was 130 s short on the builds, and 120 on the clusters.

**The scenario of tombstones failed in both runs in which it began with the cases.** Its nodes shed the churn, and edits waited a second. It shares one session with the other suites, so it starved as the table above foresaw for the end-to-end tests.
With the same binary and no cases beside it, it passed in 325 s. It now has a phase of its own, which brings a run to about 31 minutes, so **the target of 20 is missed**.

Not tried: giving it a session of its own, or letting it go on beside the cases once its churn has ended. Either would win back five minutes.

## A late report failed a run

One run failed because a claim behind a cut named a third region as unheard. A region is named if its report is 30 ms late, which the contract allows, and nine clusters of debug builds share one disk.
The harness already had a check for that: every answer must name the regions that are cut off, and some answer must name no other. Two tests still demanded both of a single answer. They now use that check.
