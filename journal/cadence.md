# Cadence: which work runs when

## The problem

After [the short paths](short-paths-measured.md), a call of the mix took 34 µs of server CPU against a target of 12, and reads missed their p99 of 5 ms (median 3.7, p99 6.8).
The profile was flat, and cutting instructions by a third had gained a tenth.

## What the cost is made of

Separate runs differ by 10%, so conditions were changed every six seconds within one run, and CPU was read for each thread from `/proc`. The switches and `trial.py` are on the branch `kept/trial-beat`.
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

**The same instructions cost a fifth less when they run half as often.** By these rows a thread's turn costs 270 to 390 µs whatever it carries, of 870 in all, and a further call about 12 µs.
The likely reason is that each kind of work finds its code and tables cold in every turn. The machine has no counters to show that.
A longer beat is no remedy, since it adds up to 2 ms to every read.
