# Cadence: which work runs when

## The problem

After [the short paths](short-paths-measured.md), a call of the mix took 34 µs of server CPU against a target of 12, and reads missed their p99 of 5 ms (median 3.7, p99 6.8).
The profile was flat, and cutting instructions by a third had gained a tenth.

## What the cost is made of

Separate runs differ by 10%, so conditions were changed every six seconds within one run, and CPU was read for each thread from `/proc`. The switches and `trial.py` are in commit `ed440830`.
The slice ran at scale 0.25, with three workers a node, on 32 virtual cores that ran nothing else. The build was a release build with 16 codegen units. The machine's host disturbed three runs of six, and these are the other three.

| Condition | µs a call | Of that, workers |
|---|---|---|
| As it was: a beat of 2 ms, and 1,000 µs of work for each thread of the crew | 33.3 | 21.5 |
| 1,700 µs for each thread | 31.5 | 19.3 |
| A beat of 4 ms, and 2,000 µs | 26.3 | 16.7 |
| A beat of 1 ms, and 500 µs | 37.4 | 23.6 |
| Each node pinned to four cores | 29.9 | 19.2 |
| Idle cores kept spinning | 30.5 | 19.3 |

A build that allows huge pages took about 2 µs less, but nobody checked that its pages were huge. The other threads took: log 4.7, doors 3.6, peers' packets 2.3, store 1.3.

**The same work costs a fifth less when it runs half as often.** By these rows a thread's turn costs 270 to 390 µs whatever it carries, of 870 in all, and a further call about 12 µs.
The guess was that each kind of work finds its code and tables cold in every turn. The machine has no counters to show that.
A longer beat is no remedy, since it adds up to 2 ms to every read.

## The parts of a turn

A tracer in commit `a9c32f24` times each part. Its `trial.sh BINARY 0.25 60 3` changes the switches every five seconds, on the same machine and build.

| Part, with one worker on each thread | Mean, µs | p99 |
|---|---|---|
| Claims' messages | 91 | 400 |
| Requests, with their cold loads | 318 | 1,050 |
| Raft and steps | 124 | 600 |
| Handing on, and what a sync has freed meanwhile | 94 | 950 |
| Peers' edits | 156 | 875 |
| Timers | 37 | 1,050 |
| **The whole turn, with its writes to peers** | **941** | **3,075** |
| How late a door wakes | 141 | 775 |
| A commit of the log | 1,069 | 2,475 |

So a commit begins about 1 ms after the beat, and ends just as the next turns begin.

**The script's waits are one window late,** since the load begins some seconds after the line from which it counts. That showed only when the short waits of a 1 ms beat stood in the row before it.
CPU and the parts of a turn are not affected. Below, each wait is moved to the condition that two thirds of its seconds had, and is the median of those seconds. So trust only large differences.

## Slower beats for some kinds of work: not kept

The plan was to have the gain of the longer beat without its waits: reads on every beat and before anything else, and other work less often.

| Scale 0.25, three times each | µs a call | Read p50; p99, ms | Claim p50; p99 |
|---|---|---|---|
| As it was (the waits are of the next section's run) | 32.9, 33.4, 33.2 | 3.8; 7.0 | 151.6; 169 |
| 1. Reads are answered first, in a part of their own | 34.6, 34.8, 34.0 | 3.3; 7.0 | 150.5; 171 |
| 1, with a second look for late requests, which rouses the doors again | 35.6, 34.2, 34.8 | 3.2; 10.3 | 151.6; 174 |
| 2. As 1, with a second look that rouses nobody, and peers' edits every 8 ms | 34.6, 34.4, 34.6 | 3.2; 7.1 | 150.5; 169 |
| 2, and doors wake 150 µs sooner | 34.5, 34.2, 33.7 | 3.1; 8.6 | 150.5; 170 |
| 2, and 1,600 µs for each thread of the crew | 35.1, 33.7, 34.6 | 3.2; 8.4 | 151.6; 172 |
| 2, and claims' messages, peers' sockets and writes every 4 ms | 33.5, 33.0, 31.6 | 3.1; 6.9 | 155.6; 176 |
| The last two together | 32.7, 32.9, 31.2 | 3.2; 9.1 | 156.7; 178 |

At scale 0.3, with four workers, it took 31.2 and 33.6 µs as it was, 33.3 and 34.3 with 1, 32.2 and 32.4 with the fuller crew, and 30.5 and 30.4 for the last row.
Edits' p99 was 12 to 17 ms throughout. No run had a violation. Commit `5e35edd9` has 2 without switches.

**Reads first takes 0.5 ms off their median and nothing off their p99, for 1.3 µs. All of it together saves 1 to 2 µs, for 5 ms of every claim.**
The first wrong guess was that each kind's own code is what goes cold. Peers' edits took 165 µs a turn whether they ran in every turn or in every fourth. Claims' messages took 88 µs on every beat, and 159 on every second.
The fixed cost seems to belong to waking, whatever the thread then does. The second was that six busy cores would do for a first look: there, at scale 0.04, the last row but one seemed to gain 6 µs of 72.

Sorting frames by kind was not built. It changes only the order within a turn, so by these results it has nothing to gain.

## When a sync ends on the beat: kept

Each worker that was in its turn wrote its freed frames to all four peers by itself. That was 40% of the workers' time in the transport. One that was about to begin waited for the log's thread, which held its lock while it wrote.
The switches are in commit `fc2b9aaf`.

| Scale 0.25, three times each | µs a call | A turn begins after the beat, mean; p99, µs | Handing on and writing, µs a turn |
|---|---|---|---|
| As it was | 30.5, 33.3, 31.5 | 247; 1,450 | 130 |
| **A. Freed frames share the write of a turn that is under way** | 32.0, 31.4, 30.4 | | |
| **B. The log's thread lets go of the workers before it writes** | 31.4, 31.2, 31.4 | | |
| C. Equal frames for several peers are compressed once | 30.8, 31.6, 30.7 | | |
| A, B and C, with checkpoints and chores in slices a quarter as large | 31.3, 30.6, 30.5 | 146; 1,000 | 106 |
| The same with a beat of 1 ms | 36.3, 35.8, 35.9 | | |

**No gain in CPU stands out from the noise.** A and B are kept since turns begin sooner, which was traced only for all four changes together. No client's wait changed measurably, a claim's included.
With A, a freed frame can wait for the first half of a turn, but only on the beat.

`bad-network.toml --scale 0.003 --duration 110` ran once without A and B and once with them, side by side on six busy cores. Claim p99 was 178 and 180 ms at 1% loss, 195 and 185 at 5%, and 240 and 245 with jitter.
Under the cap, 272 and 295 claims failed. Neither run had a violation. An earlier run of the new code alone, with debug assertions, had a stall of 3.9 s at 0.01% loss, which was not traced.

C is not kept: by `perf` at scale 0.05, compressing fell only from 1.2% of the nodes' CPU to 0.9%. Nor are the smaller slices: the timers' p99 went from 1,150 µs to 1,025, and their p99.9 from 2,225 to 1,675.

## Why reads still miss 5 ms

With a beat of 1 ms a read's median was 2.6 ms, but its p99 was 22 in that one run, and a call took 5 µs more.

Long turns have no one cause. By the thread's own CPU clock a turn's p99 is 2,750 µs, against 2,875 by the wall clock, so it is not preemption inside the machine. That clock may count time that the machine's host takes.
Requests, timers, handing on, peers' edits and Raft each reach 0.5 to 1.2 ms in one turn of a hundred. The generator's own lateness has a p99 of 1.5 ms, and is part of every wait.

## How many threads

The default stays at two thirds of the cores, and at most one for each GiB. Threads still multiply with load, since the crew gives each only half a beat of work.
A fuller crew saved between nothing and 1.8 µs above, but together with the slower beats a turn's p99 rose from 3.4 ms to 5.3, and waits are what is missed. Nothing here was measured above scale 0.3.

One thing to try: with twelve workers, a crew of seven to eleven has threads that take two turns, as all do in a crew of six. So six should cost less, for similar waits.
